//! The promises about what a node says of itself, and about when it may refuse a request.

use std::collections::HashSet;

use super::timeline::{Timeline, stops};
use super::writes::Writes;
use crate::content::SECTORS_PER_BLOCK;
use crate::promise::{Promise, Tally};
use crate::record::{Action, NEVER, NODES, Node, Outcome, Round, Sample, State, Time, What};

const MAX_HISTORY: usize = 32;
/// A little under the documented 10 s.
const MISSING_WAIT: Time = 9_500_000;

pub(super) fn check(round: &Round, timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    for node in NODES {
        for sample in timeline.samples(node).iter().filter(|s| s.history_digest.is_some()) {
            let bounded = sample.history_len <= MAX_HISTORY;
            tally.observe(Promise::HistoryBounded, bounded, || format!("{sample:?}"));
        }
        for separation in 0..timeline.separations.len() {
            check_separated(node, separation, timeline, writes, tally);
        }
    }
    check_errors(round, timeline, tally);
}

fn check_separated(
    node: Node,
    separation: usize,
    timeline: &Timeline,
    writes: &Writes,
    tally: &mut Tally,
) {
    let period = &timeline.separations[separation];
    let restart = timeline.next(period.start, |what| what == What::Start(node));
    let mut alone: Vec<_> =
        writes.all.iter().filter(|w| w.node == node && w.alone_in == Some(separation)).collect();
    alone.sort_by_key(|write| write.end);
    let mut alone = alone.into_iter().peekable();
    let mut blocks = HashSet::new();
    let within = |sample: &&&Sample| period.start <= sample.start && sample.end <= period.end;
    for sample in timeline.samples(node).iter().filter(within) {
        while let Some(write) = alone.next_if(|write| write.end < sample.start) {
            blocks.extend(write.span.clone().map(|sector| sector / SECTORS_PER_BLOCK));
        }
        let mirroring = matches!(sample.state, State::Connected | State::Resyncing);
        if restart.is_some_and(|restart| restart.start <= sample.start) {
            tally.observe(Promise::KnowsSeparated, !mirroring, || format!("{sample:?}"));
        }
        if !blocks.is_empty() {
            let evidence = || format!("{} blocks were written alone, yet {sample:?}", blocks.len());
            tally.observe(Promise::HonestStatus, sample.state != State::Connected, evidence);
            if sample.state != State::Failed {
                let covered = sample.changed_blocks >= blocks.len() as u64;
                tally.observe(Promise::MarksCover, covered, evidence);
            }
        }
    }
}

/// A request may fail on a node whose disk has failed, or whose clients the operator sends away, or
/// after waiting for a block that a cut resync has not brought yet. A write of whole blocks needs
/// none.
fn check_errors(round: &Round, timeline: &Timeline, tally: &mut Tally) {
    if timeline.any(|what| what == What::UnknownFaults) {
        return;
    }
    let opening = &round.opening;
    let began_behind = opening.disk_replaced || opening.outdated.iter().any(Option::is_some);
    let first_fault = round.events.first().map_or(NEVER, |event| event.end);
    let reunites =
        |what| matches!(what, What::Heal | What::Lossy | What::Start(_) | What::Resume(_));
    let first_reunion = timeline.next(first_fault, reunites).map_or(NEVER, |event| event.start);
    for request in &round.requests {
        let node = request.node;
        let disk_failed = || {
            let last = |time| {
                timeline.last(time, |w| w == What::DiskFault(node) || w == What::Start(node))
            };
            [request.start, request.end]
                .into_iter()
                .filter_map(last)
                .any(|e| e.what != What::Start(node))
        };
        let whole = |sector: u32| sector.is_multiple_of(SECTORS_PER_BLOCK);
        let needs_blocks = matches!(request.action, Action::Read(_))
            || !whole(request.sector)
            || !whole(request.sectors);
        let disconnects = What::Resolve { loser: Some(node), disconnects: true };
        let disconnection = timeline.last(request.end, |what| what == disconnects);
        let explained = match request.outcome {
            Outcome::Acknowledged => true,
            Outcome::TimedOut => false,
            Outcome::Refused(_) => {
                disk_failed()
                    || disconnection.is_some_and(|event| request.start < event.end)
                    || (needs_blocks
                        && request.end - request.start >= MISSING_WAIT
                        && (began_behind || first_reunion < request.end))
            }
            // A client may learn only with its next request that its connection is gone.
            Outcome::Lost => {
                let stopped = timeline.last(request.end, |what| stops(what, node));
                disk_failed() || stopped.or(disconnection).is_some()
            }
        };
        tally.observe(Promise::NoUnexplainedErrors, explained, || format!("{request:?}"));
        if matches!(request.outcome, Outcome::Refused(_)) {
            tally.reach("requests refused", 1);
        }
    }
}
