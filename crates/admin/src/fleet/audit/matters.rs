//! A pair's divergences and losses. The logs say what happened, and the nodes what is still open.

use std::collections::{BTreeMap, BTreeSet};

use twinvol_host::units::{blocks, date, moment, unix_millis};
use twinvol_mirror::{Act, Asker, Means, State};

use super::archive::Opening;
use super::case::{Case, Kind, Standing};
use super::ending::{Effect, ending};
use crate::audit::{Event, words};
use crate::fleet::condition::are_diverging;
use crate::fleet::survey::Pair;
use crate::report::Report;
use crate::report::access::{lost_writes, unheard_writes};
use crate::report::health::{BLOCKS_LOST, MEMO_LOST, OLD_DISK, REPLICA_HELD, WRITES_OUT_OF_REACH};

/// The id of a divergence that nobody has resolved yet. Its resolve gives it another.
const NOW: &str = "now";
/// The same for writes that a disk may yet bring back. Otherwise they become a loss.
const OUT_OF_REACH: &str = "writes out of reach";

/// What an entry does to the matter with its `id`.
struct Bearing {
    kind: Kind,
    id: String,
    effect: Effect,
    by: Option<Asker>,
}

impl Bearing {
    fn with(self, effect: Effect) -> Bearing {
        Bearing { effect, ..self }
    }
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
            let promoted = ends(Kind::Copy, of_copy(&promoted), asker);
            return left.into_iter().chain([promoted.with(Effect::Promotes)]).collect();
        }
        Act::Copy { copy, .. } | Act::Import { copy: Some(copy), .. } => {
            begins(Kind::Copy, of_copy(&copy))
        }
        Act::Settle { copy, asker, .. } => ends(Kind::Copy, of_copy(&copy), asker),
        Act::DoubtCopy { copy, .. } => begins(Kind::Copy, of_copy(&copy)).with(Effect::IsInFlight),
        Act::Release { copy, asker, .. } | Act::OldRelease { copy, asker, .. } => {
            ends(Kind::Copy, of_copy(&copy), asker).with(Effect::Destroys)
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
    /// The ids of those whose beginning a log has.
    logged: BTreeSet<String>,
    /// Those that are open, and that no log has begun.
    unlogged: Vec<Opening>,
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

    /// All the entries of one matter, each with its node, and in the order of that node's log.
    fn read(&mut self, id: &str, entries: Vec<(&str, &Event, Bearing)>, was_open: bool) {
        let is_begun = entries.iter().any(|(.., it)| it.effect == Effect::Begins);
        let Some(kind) = entries.iter().map(|(.., it)| it.kind).min() else { return };
        // Snapshots and writes in flight are promoted or released too, and are no matter by themselves.
        if kind == Kind::Copy && !is_begun && !was_open {
            return;
        }
        if is_begun {
            self.logged.insert(id.into());
        }
        let (case, mut repeats) = (self.get(kind, id.into()), BTreeMap::new());
        let mut by_time = Vec::from_iter(&entries);
        by_time.sort_by_key(|(_, event, _)| &event.time);
        for &(node, event, _) in by_time {
            let mut text = words::sentence(event);
            let is_confirmed = || {
                (entries.iter())
                    .any(|it| it.0 != node && it.1.name == event.name && it.1.facts == event.facts)
            };
            if event.name == "settle" && !is_confirmed() {
                text = format!("only {node}'s log says that {text}");
            }
            // Both nodes log most steps. What one node logs twice has happened twice.
            let nth = *repeats.entry((node, text.clone())).and_modify(|it| *it += 1).or_insert(1);
            case.add_nth(Some(&event.time), &text, nth);
        }
        let effects =
            Vec::from_iter(entries.iter().map(|it| (it.0, it.2.effect, it.2.by.as_ref())));
        if let Some(by) = ending(matches!(kind, Kind::Copy | Kind::Divergence), &effects) {
            (case.standing, case.settled_by) = (Standing::Closed, by.map(Asker::to_string));
        }
    }

    /// An earlier audit found it open, by a node's word alone.
    fn recall(&mut self, Opening { kind, id, time, text }: &Opening) {
        if !self.logged.contains(id) {
            self.get(*kind, id.clone())
                .add(Some(time), &format!("the audit of {time} found: {text}"));
        }
    }

    /// `what` stands in for the logs, if they lack it.
    fn keep_open(&mut self, kind: Kind, id: String, what: (Option<u64>, &str), step: &str) {
        if !self.logged.contains(&id)
            && ![NOW, OUT_OF_REACH].contains(&&*id)
            && self.unlogged.iter().all(|it| it.id != id)
        {
            let time = moment(unix_millis());
            self.unlogged.push(Opening { kind, id: id.clone(), time, text: what.1.into() });
        }
        let case = self.get(kind, id);
        if case.steps.is_empty() {
            case.add(what.0.map(|it| moment(it.saturating_mul(1000))).as_deref(), what.1);
        }
        case.add(None, step);
        (case.standing, case.settled_by) = (Standing::Open, None);
    }

    fn hear(&mut self, report: &Report) {
        const ACCEPT: &str = "nobody has run `twinvol accept`";
        for copy in report.copies.iter().filter(|it| it.awaits_operator()) {
            let (id, held) = (of_copy(&copy.id), blocks(copy.changed_blocks));
            let what = format!("{id} keeps {}'s version of {held}", copy.node);
            let what = (Some(copy.created_unix_seconds), &*what);
            let step = match copy.in_flight {
                true => "it may hold a sale, and nobody has looked at it and run `twinvol release`",
                false => "nobody has run `twinvol settle`",
            };
            self.keep_open(Kind::Copy, id, what, step);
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
        if report.has(BLOCKS_LOST) {
            let what = format!("{} cannot read blocks of the volume or of a copy", status.node);
            let step = "they are still unreadable; see `twinvol status` there";
            let id = format!("unreadable blocks on {}", status.node);
            self.keep_open(Kind::Unreadable, id, (None, &what), step);
        }
        if report.has(MEMO_LOST) {
            let id = format!("memo of {}", status.node);
            self.keep_open(Kind::MemoLost, id, (None, "the memo was lost"), ACCEPT);
        }
    }
}

/// Why sales may be missing that no log can have as a loss yet, since that takes a meeting of two disks.
fn out_of_reach(reports: &[&Report]) -> Option<&'static str> {
    let any = |holds: fn(&Report) -> bool| reports.iter().any(|it| holds(it));
    if any(|it| it.has(WRITES_OUT_OF_REACH)) {
        Some("acknowledged writes are only on a disk that is out of reach")
    } else if any(|it| it.has(OLD_DISK) && !it.status.serving_through_peer) {
        Some("a disk is old or empty, and nothing shows that another has its acknowledged writes")
    } else if any(|it| it.status.state == State::Failed && !it.status.linked) {
        Some("a disk is out of service in a cut, and may have writes that the other lacks")
    } else if reports.iter().filter(|it| it.status.state == State::Failed).count() > 1 {
        Some("both disks are out of service")
    } else if any(|it| it.status.state == State::Failed) && any(|it| it.has(REPLICA_HELD)) {
        Some("a disk is out of service, and a replica has writes that the volume lacks")
    } else {
        None
    }
}

/// `logs` has each node's name and events, and `earlier` what the archive remembers. Also returns the open
/// cases that only a node's status shows, since nothing else would be left of those.
pub(super) fn cases(
    pair: &Pair,
    logs: &[(String, Vec<Event>)],
    earlier: &[Opening],
) -> (Vec<Case>, Vec<Opening>) {
    let (cases, logged, unlogged) = Default::default();
    let mut matters = Matters { pair: &pair.pair, cases, logged, unlogged };
    let mut by_id = BTreeMap::<String, Vec<_>>::new();
    for (node, event) in logs.iter().flat_map(|(node, log)| log.iter().map(move |it| (&**node, it)))
    {
        for bearing in bearings(node, event) {
            by_id.entry(bearing.id.clone()).or_default().push((node, event, bearing));
        }
    }
    for (id, entries) in by_id {
        matters.read(&id, entries, earlier.iter().any(|it| it.id == id));
    }
    earlier.iter().for_each(|it| matters.recall(it));
    let reports = Vec::from_iter(pair.answering().map(|(_, report)| report));
    reports.iter().for_each(|report| matters.hear(report));
    if let Some(what) = out_of_reach(&reports) {
        let step = "nobody has brought that disk back, or run `twinvol accept`";
        matters.keep_open(Kind::PossibleLoss, OUT_OF_REACH.into(), (None, what), step);
    }
    if reports.iter().any(|it| it.status.state == State::Diverged) || are_diverging(&reports) {
        let since = reports.iter().flat_map(|it| it.state_since_unix_seconds).min();
        let what = (since, "both nodes have written alone");
        matters.keep_open(Kind::Divergence, NOW.into(), what, "nobody has run `twinvol resolve`");
    }
    for case in matters.cases.values_mut().filter(|it| it.standing == Standing::Unexplained) {
        if reports.len() < 2 {
            case.standing = Standing::Open;
        }
        case.settled_by = None;
        case.add(None, "the logs do not both show that anybody has settled this");
    }
    (matters.cases.into_values().collect(), matters.unlogged)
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
