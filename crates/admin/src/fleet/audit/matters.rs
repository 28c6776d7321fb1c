//! A pair's divergences and losses. The logs say what happened, and the nodes what is still open.

use std::collections::BTreeMap;

use twinvol_host::units::{blocks, date, moment};
use twinvol_mirror::{Act, Asker, Means, State};

use super::case::{Case, Kind, Standing};
use crate::audit::{Event, words};
use crate::fleet::condition::are_diverging;
use crate::fleet::survey::Pair;
use crate::report::Report;
use crate::report::access::{lost_writes, unheard_writes};
use crate::report::health::MEMO_LOST;

#[derive(Clone, Copy, PartialEq)]
enum Effect {
    Begins,
    /// A copy is gone, whether or not anybody has dealt with its sales.
    Destroys,
    Ends,
}

/// What an entry does to the matter with its `id`.
struct Bearing {
    kind: Kind,
    id: String,
    effect: Effect,
    by: Option<Asker>,
}

fn of_copy(copy: &str) -> String {
    format!("copy {copy}")
}

fn of_loss(kind: Kind, writer: &str, since: Option<u64>) -> String {
    format!("{} of {writer} since {}", <&str>::from(kind), since.unwrap_or(0))
}

fn bearings(node: &str, event: &Event) -> Vec<Bearing> {
    let begins = |kind, id| Bearing { kind, id, effect: Effect::Begins, by: None };
    let ends = |kind, id, by| Bearing { kind, id, effect: Effect::Ends, by };
    let own = || format!("{} on {node} at {}", event.name, event.time);
    let memo = || format!("memo of {node}");
    let Some(act) = event.act() else { return Vec::new() };
    vec![match act {
        Act::Resolve { copy: Some(copy), .. } | Act::OldResolve { copy: Some(copy), .. } => {
            begins(Kind::Divergence, of_copy(&copy))
        }
        Act::Resolve { decision: Some(it), asker, .. } => {
            ends(Kind::Divergence, format!("decision {it}"), asker)
        }
        Act::Resolve { asker, .. } | Act::OldResolve { asker, .. } => {
            ends(Kind::Divergence, own(), asker)
        }
        Act::Switch { by: Means::AutoMerge, generation, .. } => {
            ends(Kind::Divergence, format!("merge {generation}"), None)
        }
        Act::Promote { promoted, copy, asker, .. } => {
            let left = copy.map(|it| begins(Kind::Copy, of_copy(&it)));
            return left.into_iter().chain([ends(Kind::Copy, of_copy(&promoted), asker)]).collect();
        }
        Act::Copy { copy, .. } | Act::Import { copy: Some(copy), .. } => {
            begins(Kind::Copy, of_copy(&copy))
        }
        Act::Settle { copy, asker, .. } => ends(Kind::Copy, of_copy(&copy), asker),
        Act::Release { copy, .. } | Act::OldRelease { copy, .. } => {
            Bearing { effect: Effect::Destroys, ..begins(Kind::Copy, of_copy(&copy)) }
        }
        Act::Loss { node, since_unix_seconds: since, .. } => {
            begins(Kind::Loss, of_loss(Kind::Loss, &node, since))
        }
        Act::AcceptLoss { node, since_unix_seconds: since, asker, .. } => {
            ends(Kind::Loss, of_loss(Kind::Loss, &node, since), asker)
        }
        Act::Found { node, since_unix_seconds: since, .. } => {
            ends(Kind::Loss, of_loss(Kind::Loss, &node, since), None)
        }
        Act::PossibleLoss { node, since_unix_seconds: since } => {
            begins(Kind::PossibleLoss, of_loss(Kind::PossibleLoss, &node, since))
        }
        Act::AcceptPossibleLoss { node, since_unix_seconds: since, asker } => {
            ends(Kind::PossibleLoss, of_loss(Kind::PossibleLoss, &node, since), asker)
        }
        Act::MemoLost {} => begins(Kind::MemoLost, memo()),
        Act::AcceptMemoLoss { asker } => ends(Kind::MemoLost, memo(), asker),
        Act::Lost { .. } => begins(Kind::Unreadable, own()),
        Act::Accept { asker } => ends(Kind::OldVolume, own(), asker),
        _ => return Vec::new(),
    }]
}

pub(super) fn has_bearing(event: &Event) -> bool {
    !bearings("", event).is_empty()
}

struct Matters<'a> {
    pair: &'a str,
    cases: BTreeMap<String, Case>,
}

impl Matters<'_> {
    fn get(&mut self, kind: Kind, id: String) -> &mut Case {
        let (pair, standing) = (self.pair.into(), Standing::Unexplained);
        let new =
            Case { pair, kind, id: id.clone(), standing, settled_by: None, steps: Vec::new() };
        let case = self.cases.entry(id).or_insert(new);
        case.kind = case.kind.min(kind);
        case
    }

    /// All the entries of one matter, each with its node.
    fn read(&mut self, mut entries: Vec<(&str, &Event, Bearing)>) {
        // Snapshots and writes in flight are promoted or released too, and are no matter by themselves.
        if entries.iter().all(|(.., it)| it.kind == Kind::Copy && it.effect != Effect::Begins) {
            return;
        }
        entries.sort_by_key(|(_, event, _)| &event.time);
        let (mut repeats, mut begun, mut ended) =
            (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for (node, event, Bearing { kind, id, effect, by }) in entries {
            let (case, text) = (self.get(kind, id), words::sentence(event));
            // Both nodes log most steps. What one node logs twice has happened twice.
            let nth = *repeats.entry((node, text.clone())).and_modify(|it| *it += 1).or_insert(1);
            case.add_nth(Some(&event.time), &text, nth);
            *begun.entry(node).or_insert(0) += usize::from(effect == Effect::Begins);
            *ended.entry(node).or_insert(0) += usize::from(effect == Effect::Ends);
            case.settled_by = by.map(|it| it.to_string()).or(case.settled_by.take());
            // Several entries announce one copy, but each loss has its own.
            let is_copy = matches!(case.kind, Kind::Copy | Kind::Divergence);
            let needed = if is_copy { 1 } else { begun.values().copied().fold(1, usize::max) };
            let has_ended = ended.values().any(|&it| it >= needed);
            case.standing = if has_ended { Standing::Closed } else { Standing::Unexplained };
        }
    }

    /// `what` stands in for the logs, if they lack it.
    fn keep_open(&mut self, kind: Kind, id: String, what: (Option<u64>, &str), step: &str) {
        let case = self.get(kind, id);
        if case.steps.is_empty() {
            case.add(what.0.map(|it| moment(it.saturating_mul(1000))).as_deref(), what.1);
        }
        case.add(None, step);
        (case.standing, case.settled_by) = (Standing::Open, None);
    }

    fn hear(&mut self, report: &Report) {
        const ACCEPT: &str = "nobody has run `twinvol accept`";
        for copy in report.copies.iter().filter(|it| it.needs_settling() && it.settled.is_none()) {
            let (id, held) = (of_copy(&copy.id), blocks(copy.changed_blocks));
            let what = format!("{id} keeps {}'s version of {held}", copy.node);
            let what = (Some(copy.created_unix_seconds), &*what);
            self.keep_open(Kind::Copy, id, what, "nobody has run `twinvol settle`");
        }
        let status = &report.status;
        for (kind, losses) in
            [(Kind::Loss, &status.losses), (Kind::PossibleLoss, &status.possible_losses)]
        {
            for loss in losses {
                let (writer, since) = (&loss.node, loss.since_unix_seconds);
                let what = match kind {
                    Kind::Loss => format!("{} are gone", lost_writes(writer, loss.blocks, since)),
                    _ => format!("{} is gone", unheard_writes(writer, since)),
                };
                let what = (Some(loss.seen_unix_seconds), &*what);
                self.keep_open(kind, of_loss(kind, writer, since), what, ACCEPT);
            }
        }
        if report.has(MEMO_LOST) {
            let id = format!("memo of {}", status.node);
            self.keep_open(Kind::MemoLost, id, (None, "the memo was lost"), ACCEPT);
        }
    }
}

/// `logs` has each node's name and events.
pub(super) fn cases(pair: &Pair, logs: &[(String, Vec<Event>)]) -> Vec<Case> {
    let mut matters = Matters { pair: &pair.pair, cases: BTreeMap::new() };
    let mut by_id = BTreeMap::<String, Vec<_>>::new();
    for (node, event) in logs.iter().flat_map(|(node, log)| log.iter().map(move |it| (&**node, it)))
    {
        for bearing in bearings(node, event) {
            by_id.entry(bearing.id.clone()).or_default().push((node, event, bearing));
        }
    }
    by_id.into_values().for_each(|entries| matters.read(entries));
    let reports = Vec::from_iter(pair.answering().map(|(_, report)| report));
    reports.iter().for_each(|report| matters.hear(report));
    if reports.iter().any(|it| it.status.state == State::Diverged) || are_diverging(&reports) {
        let since = reports.iter().flat_map(|it| it.state_since_unix_seconds).min();
        let what = (since, "both nodes have written alone");
        matters.keep_open(Kind::Divergence, "now".into(), what, "nobody has run `twinvol resolve`");
    }
    for case in matters.cases.values_mut().filter(|it| it.standing == Standing::Unexplained) {
        if reports.len() < 2 {
            case.standing = Standing::Open;
        }
        case.settled_by = None;
        case.add(None, "no log shows that anybody has settled this");
    }
    matters.cases.into_values().collect()
}

/// What both nodes must log, in words that are the same for both.
pub(super) fn shared_decision(event: &Event) -> Option<String> {
    Some(match event.act()? {
        Act::Resolve { decision: Some(it), .. } => format!("resolve {it}"),
        Act::Release { copy, .. } => format!("release of copy {copy}"),
        Act::Loss { node, since_unix_seconds: since, .. } => {
            format!("loss of {node}'s writes since {}", date(since.unwrap_or(0)))
        }
        _ => return None,
    })
}
