//! Acting on many pairs: first a list of steps to show, and then those steps and no others.
//!
//! A step names the very divergence or copy that it is about, and the node refuses it if that is
//! gone. So whatever appears while the operator is thinking is left alone.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinvol_host::directory::changes::Assignment;
use twinvol_host::directory::keys::SecretKey;
use twinvol_host::units::blocks;
use twinvol_mirror::{CopyId, LosersClients, Preview, Refusal, Resolution, State};
use wildmatch::WildMatch;

use super::ask::ask_all;
use super::condition::are_diverging;
use super::survey::Pair;
use crate::control::admin::client::{Endpoint, Failure};
use crate::control::{Query, Response};
use crate::report::health::REPLICA_HELD;
use crate::report::{CopyReport, Report};

/// Comparing or merging millions of blocks takes seconds.
const DECISION_LIMIT: Duration = Duration::from_secs(60);
/// A resolve first waits for both replicas to be whole, and is allowed this slow a resync: 1 MiB/s.
const SLOWEST_BLOCKS_PER_SECOND: u64 = 256;
/// In place of a name, in a step that is about no one pair.
const NO_PAIR: &str = "-";

/// What `--json` prints, and `--plan` reads. Add fields, and never rename one.
#[derive(Serialize, Deserialize)]
pub struct Step {
    pub pair: String,
    pub outcome: Outcome,
    /// Names the divergence or copy, and all of the decision. It holds no count that may grow, so
    /// that a later run can tell whether it would do the same.
    pub action: Option<String>,
    /// What it does or did, or why not.
    pub detail: String,
    #[serde(skip)]
    order: Option<(Endpoint, Query)>,
    /// What must cross the pair's link before the order is answered.
    #[serde(skip)]
    awaited_blocks: u64,
    #[serde(skip)]
    rest: Rest,
}

/// What is left of a release once the first node has done it. In a cut, a node does that only for itself.
#[derive(Default)]
enum Rest {
    #[default]
    Nothing,
    Ask(Endpoint, CopyId),
    OutOfReach,
    /// The order that is under way is the second node's.
    Asked,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Failed,
    /// It was asked for, but no answer came.
    Unknown,
    Planned,
    Done,
    /// The saved plan does not have it.
    Skipped,
    /// There was nothing to do.
    Unchanged,
}

impl Outcome {
    pub fn name(self) -> &'static str {
        match self {
            Outcome::Failed => "failed",
            Outcome::Unknown => "unknown",
            Outcome::Planned => "planned",
            Outcome::Done => "done",
            Outcome::Skipped => "skipped",
            Outcome::Unchanged => "unchanged",
        }
    }
}

impl Step {
    pub fn none(pair: &str, outcome: Outcome, detail: impl ToString) -> Step {
        let (pair, detail) = (pair.into(), detail.to_string());
        let (order, rest) = (None, Rest::Nothing);
        Step { pair, outcome, action: None, detail, order, awaited_blocks: 0, rest }
    }

    fn planned(pair: &str, action: String, detail: String, order: (Endpoint, Query)) -> Step {
        let (action, order) = (Some(action), Some(order));
        Step { action, order, ..Step::none(pair, Outcome::Planned, detail) }
    }

    fn is_release(&self) -> bool {
        matches!(self.order, Some((_, Query::Release(_))))
    }

    fn hear(&mut self, answer: Result<Response, Failure>) {
        const HALF: &str = "it is gone from one node, and goes from the other when the two meet";
        let is_gone = matches!(&answer, Err(Failure::Refused(why)) if *why == Refusal::NoSuchCopy.to_string());
        let (outcome, detail) = conclude(answer, &self.detail);
        (self.outcome, self.detail) = match (std::mem::take(&mut self.rest), outcome) {
            (Rest::Ask(other, id), Outcome::Done) => {
                (self.order, self.rest) = (Some((other, Query::Release(id))), Rest::Asked);
                return;
            }
            (Rest::OutOfReach, Outcome::Done) => (Outcome::Unknown, HALF.into()),
            (Rest::Asked, _) if is_gone => (Outcome::Done, self.detail.clone()),
            (Rest::Asked, Outcome::Failed | Outcome::Unknown) => {
                (Outcome::Unknown, format!("{HALF}: {detail}"))
            }
            _ => (outcome, detail),
        };
    }
}

/// `wish.winner` is a pattern, since each pair may have its own names for its nodes.
pub fn plan_resolutions(pairs: &[Pair], wish: &Resolution, key: &SecretKey) -> Vec<Step> {
    let (mut steps, mut candidates) = (Vec::new(), Vec::new());
    for pair in pairs {
        match resolution_for(pair, wish) {
            Ok((node, resolution)) => candidates.push((&pair.pair, node, resolution)),
            Err((outcome, detail)) => steps.push(Step::none(&pair.pair, outcome, detail)),
        }
    }
    let previews = (candidates.iter())
        .map(|(_, node, resolution)| (node.clone(), Query::Preview(resolution.clone())));
    let answers = ask_all(key, previews.collect(), DECISION_LIMIT);
    for ((pair, node, resolution), answer) in candidates.into_iter().zip(answers) {
        steps.push(match answer {
            Ok(Response::Plan(plan)) => {
                let (action, detail) = describe(&plan, &resolution);
                let query = Query::ResolveExactly(resolution, plan.divergence);
                let awaited_blocks = plan.to_loser_blocks.saturating_add(plan.to_winner_blocks);
                Step { awaited_blocks, ..Step::planned(pair, action, detail, (node, query)) }
            }
            Ok(_) => Step::none(pair, Outcome::Failed, Failure::Nonsense),
            Err(failure) => Step::none(pair, Outcome::Failed, failure),
        });
    }
    steps
}

fn resolution_for(
    pair: &Pair,
    wish: &Resolution,
) -> Result<(Endpoint, Resolution), (Outcome, String)> {
    if let Some(obstacle) = pair.obstacle() {
        return Err((Outcome::Failed, obstacle));
    }
    let diverged = pair.answering().find(|(_, report)| report.status.state == State::Diverged);
    let Some((node, report)) = diverged else {
        let reports = Vec::from_iter(pair.answering().map(|(_, report)| report));
        return Err(match pair.condition {
            // Its condition may be a worse one.
            _ if are_diverging(&reports) => (Outcome::Failed, Refusal::NoLink.to_string()),
            other if pair.all_seen && pair.answering().any(|(_, it)| may_hide_a_divergence(it)) => {
                let detail =
                    format!("it is {}, and may have diverged; mend that first", other.name());
                (Outcome::Failed, detail)
            }
            other => nothing_to_do(pair, format!("it is {}, not diverged", other.name())),
        });
    };
    let names = [report.status.node.clone(), report.status.peer.clone().unwrap_or_default()];
    let pattern = WildMatch::new(&wish.winner);
    let winner = match names.each_ref().map(|name| pattern.matches(name)) {
        [true, false] => names[0].clone(),
        [false, true] => names[1].clone(),
        _ => {
            let [one, other] = names;
            let detail = format!("its nodes are {one} and {other}; make --winner match just one");
            return Err((Outcome::Failed, detail));
        }
    };
    Ok((node.clone(), Resolution { winner, ..wish.clone() }))
}

fn may_hide_a_divergence(node: &Report) -> bool {
    node.status.state == State::Failed || node.has(REPLICA_HELD)
}

/// A node that is out of sight may have written, or made a copy.
fn nothing_to_do(pair: &Pair, reason: String) -> (Outcome, String) {
    if pair.all_seen {
        return (Outcome::Unchanged, reason);
    }
    let problems = pair.problems.join(". ");
    (Outcome::Failed, format!("only one node could be asked, and it has no link. {problems}"))
}

fn describe(plan: &Preview, resolution: &Resolution) -> (String, String) {
    let Resolution { winner, merge, force, clients } = resolution;
    let Preview { divergence, loser, losers_clients, .. } = plan;
    let action = format!(
        "{winner} wins divergence {divergence}{}{}",
        match (merge, force) {
            (true, true) => ", merging by force",
            (true, false) => ", merging",
            (false, _) => "",
        },
        match clients {
            LosersClients::Refuse => "",
            LosersClients::Keep => ", keeping the loser's clients",
            LosersClients::Disconnect => ", disconnecting the loser's clients",
        }
    );
    let mut parts = Vec::new();
    if plan.winner_is_old_disk {
        parts.push(format!("{winner}'s disk is an old one, and all later writes leave the volume"));
    } else if plan.winner_is_promoted {
        parts
            .push(format!("{winner} has promoted a copy, and all that it lacks leaves the volume"));
    }
    for (node, count) in [(loser, plan.to_loser_blocks), (winner, plan.to_winner_blocks)] {
        if count > 0 {
            parts.push(format!("it waits until {node} has fetched {}", blocks(count)));
        }
    }
    if plan.copy_blocks == 0 {
        parts.push("no copy is needed so far".into());
    } else {
        parts.push(format!("a copy keeps {loser}'s version of {}", blocks(plan.copy_blocks)));
    }
    if *losers_clients > 0 {
        parts.push(format!("{loser} has {losers_clients} client(s)"));
    }
    (action, parts.join("; "))
}

pub fn plan_releases(
    pairs: &[Pair],
    is_by_age: bool,
    is_named: impl Fn(&Pair, &CopyReport) -> bool,
    is_wanted: impl Fn(&Pair, &CopyReport) -> bool,
) -> Vec<Step> {
    let mut steps = Vec::new();
    for pair in pairs {
        let copies: Vec<_> = pair
            .copies()
            .into_iter()
            .filter(|copy| is_wanted(pair, copy) && (!copy.replica || is_named(pair, copy)))
            .collect();
        if let Some(obstacle) = pair.obstacle() {
            steps.push(Step::none(&pair.pair, Outcome::Failed, obstacle));
        } else if is_by_age && pair.answering().count() < 2 && !pair.copies().is_empty() {
            let detail = "only one node could be asked, and an age needs both nodes' clocks";
            steps.push(Step::none(&pair.pair, Outcome::Failed, detail));
        } else if copies.is_empty() {
            let (outcome, detail) = nothing_to_do(pair, "it holds no copy that matches".into());
            steps.push(Step::none(&pair.pair, outcome, detail));
        } else {
            steps.extend(copies.into_iter().map(|copy| {
                if copy.replica {
                    let detail = format!("copy {} is a replica, which cannot be released; it goes once the pair is level", copy.id);
                    return Step::none(&pair.pair, Outcome::Failed, detail);
                }
                if is_named(pair, copy) || !(copy.awaits_operator() || copy.is_settled_in_part()) {
                    return release(pair, copy);
                }
                let reason = match copy.in_flight {
                    _ if copy.is_settled_in_part() => "was settled with evidence that may lack sales; settle it again, or name it with --copy",
                    true => "may hold a sale; look at it, and name it with --copy",
                    false => "is unsettled; recover its sales and run `twinvol settle` on a node, or name it with --copy",
                };
                Step::none(&pair.pair, Outcome::Skipped, format!("copy {} {reason}", copy.id))
            }));
        }
    }
    steps
}

/// A step for each node.
pub fn plan_settings(pairs: &[Pair], assignments: &[Assignment]) -> Vec<Step> {
    let words = Vec::from_iter(assignments.iter().map(Assignment::to_string)).join(" ");
    let mut steps = Vec::new();
    for pair in pairs {
        for (node, report) in pair.answering() {
            let action = format!("set {words} on {}", report.status.node);
            let order = (node.clone(), Query::Set(assignments.to_vec()));
            steps.push(Step::planned(&pair.pair, action, "with no restart".into(), order));
        }
        if pair.nodes.len() < 2 {
            let reason = "its other node is not in the inventory; add it, and run this again";
            steps.push(Step::none(&pair.pair, Outcome::Failed, reason));
        }
        steps.extend(pair.nodes.iter().filter_map(|node| {
            let reason = format!("{}: {}", node.name(), node.error.as_ref()?);
            Some(Step::none(&pair.pair, Outcome::Failed, reason))
        }));
    }
    steps
}

/// A failure for each copy that was asked for by name, and that none of these pairs has.
pub fn unknown_copies(pairs: &[Pair], ids: &[CopyId]) -> Vec<Step> {
    let is_held = |id: &String| pairs.iter().flat_map(Pair::copies).any(|copy| copy.id == *id);
    let failure = |id| {
        let reason = format!("no node that answered has copy {id}; check the id and the pair");
        Step::none(NO_PAIR, Outcome::Failed, reason)
    };
    ids.iter().map(CopyId::to_string).filter(|id| !is_held(id)).map(failure).collect()
}

/// A saved plan is matched by this text, so it does not cover gaps that are found after it.
fn destruction_of(copy: &CopyReport) -> String {
    let gaps = if copy.is_settled_in_part() { ", whose evidence may lack sales" } else { "" };
    format!("destroy copy {}{gaps}", copy.id)
}

pub fn plans_release(saved: &[Step], pair: &Pair, copy: &CopyReport) -> bool {
    is_planned(saved, &pair.pair, Some(&destruction_of(copy)))
}

fn is_planned(saved: &[Step], pair: &str, action: Option<&String>) -> bool {
    saved
        .iter()
        .any(|it| (it.outcome, &*it.pair, it.action.as_ref()) == (Outcome::Planned, pair, action))
}

fn release(pair: &Pair, copy: &CopyReport) -> Step {
    let action = destruction_of(copy);
    let has_it = |report: &Report| report.copies.iter().any(|held| held.id == copy.id);
    let needs_no_link = |report: &Report| report.status.nearly_full || !copy.is_volume();
    let able =
        pair.answering().find(|(_, it)| (it.status.linked || needs_no_link(it)) && has_it(it));
    let obstacle = match (able, copy.id.parse::<CopyId>()) {
        (Some((node, report)), Ok(id)) => {
            let rest = match pair.answering().find(|(_, it)| !std::ptr::eq(*it, report)) {
                Some((other, it)) if has_it(it) && needs_no_link(report) => {
                    Rest::Ask(other.clone(), id)
                }
                None if !report.status.linked => Rest::OutOfReach,
                _ => Rest::Nothing,
            };
            let order = (node.clone(), Query::Release(id));
            return Step { rest, ..Step::planned(&pair.pair, action, copy.describe(), order) };
        }
        (None, _) => Refusal::NoLink.to_string(),
        (_, Err(_)) => Failure::Nonsense.to_string(),
    };
    Step { action: Some(action), ..Step::none(&pair.pair, Outcome::Failed, obstacle) }
}

/// Leaves planned only what an earlier dry run planned too.
pub fn keep_to(steps: &mut [Step], saved: &[Step]) {
    for step in steps.iter_mut().filter(|step| step.outcome == Outcome::Planned) {
        if !is_planned(saved, &step.pair, step.action.as_ref()) {
            (step.outcome, step.order) = (Outcome::Skipped, None);
            step.detail = "the saved plan does not have this; make a new one to include it".into();
        }
    }
}

/// The pairs that are to lose a copy. A node cannot tell that its evidence has changed since it was shown.
pub fn releasing(steps: &[Step]) -> BTreeSet<&String> {
    steps.iter().filter(|it| it.is_release()).map(|it| &it.pair).collect()
}

/// Leaves planned only the releases that are still planned `now`.
pub fn keep_releases_to(steps: &mut [Step], now: &[Step]) {
    for step in steps.iter_mut().filter(|it| it.is_release()) {
        if !is_planned(now, &step.pair, step.action.as_ref()) {
            (step.outcome, step.order) = (Outcome::Failed, None);
            step.detail =
                "the copy or its pair has changed since this was shown; run this again".into();
        }
    }
}

/// All pairs at once, but a pair's steps one after another.
pub fn carry_out(steps: &mut [Step], key: &SecretKey) {
    loop {
        let mut round: Vec<&mut Step> = Vec::new();
        for step in steps.iter_mut().filter(|step| step.order.is_some()) {
            if round.iter().all(|other| other.pair != step.pair) {
                round.push(step);
            }
        }
        if round.is_empty() {
            return;
        }
        let awaited = round.iter().map(|step| step.awaited_blocks).fold(0, u64::max);
        // The count is the node's word, and no volume has more blocks than this.
        let awaited = awaited.min(u32::MAX.into());
        let limit = DECISION_LIMIT + Duration::from_secs(awaited / SLOWEST_BLOCKS_PER_SECOND);
        let orders = round.iter_mut().filter_map(|step| step.order.take()).collect();
        let mut silent = Vec::new();
        for (step, answer) in round.into_iter().zip(ask_all(key, orders, limit)) {
            if answer.as_ref().is_err_and(|failure| !matches!(failure, Failure::Refused(_))) {
                silent.push(step.pair.clone());
            }
            step.hear(answer);
        }
        // Each further step would wait out the whole limit.
        for step in steps.iter_mut().filter(|step| silent.contains(&step.pair)) {
            if step.order.take().is_some() {
                step.outcome = Outcome::Failed;
                step.detail = "not tried, as the node stopped answering; run this again".into();
            }
        }
    }
}

fn conclude(answer: Result<Response, Failure>, planned: &str) -> (Outcome, String) {
    match answer {
        Ok(Response::Done) => (Outcome::Done, planned.into()),
        Ok(Response::Decided { copy: None }) => (Outcome::Done, "no copy was needed".into()),
        Ok(Response::Decided { copy: Some(id) }) => {
            (Outcome::Done, format!("copy {id} keeps what the loser wrote"))
        }
        Ok(_) => (Outcome::Unknown, Failure::Nonsense.to_string()),
        Err(failure) if failure.leaves_doubt() => (Outcome::Unknown, failure.to_string()),
        Err(failure) => (Outcome::Failed, failure.to_string()),
    }
}
