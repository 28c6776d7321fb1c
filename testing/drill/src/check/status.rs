//! The promises about what a node says of itself.

use std::collections::HashSet;

use super::timeline::Timeline;
use super::writes::Writes;
use crate::promise::{Promise, Tally};
use crate::record::{Freshness, NODES, Node, Sample, State, What};

/// As many as `status` lists. A node remembers more than a drill can make.
const MAX_HISTORY: usize = 32;

pub(super) fn check(timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    for node in NODES {
        for sample in timeline.samples(node).iter().filter(|s| s.history_digest.is_some()) {
            let bounded = sample.history_len <= MAX_HISTORY;
            tally.observe(Promise::HistoryBounded, bounded, || format!("{sample:?}"));
        }
        for separation in 0..timeline.separations.len() {
            check_separated(node, separation, timeline, writes, tally);
        }
    }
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
            blocks.extend(write.blocks().filter(|&block| writes.changes(write, block)));
        }
        let mirroring =
            matches!(sample.state, State::Connected | State::Resyncing | State::Diverged)
                || sample.freshness == Freshness::Current;
        if restart.is_some_and(|restart| restart.start <= sample.start) {
            tally.observe(Promise::KnowsSeparated, !mirroring, || format!("{sample:?}"));
        }
        if !blocks.is_empty() {
            let evidence = || format!("{} blocks were written alone, yet {sample:?}", blocks.len());
            tally.observe(Promise::HonestStatus, sample.state != State::Connected, evidence);
            if sample.state != State::Failed {
                let covered =
                    sample.changed_blocks.min(sample.unmirrored_blocks.unwrap_or(u64::MAX))
                        >= blocks.len() as u64;
                tally.observe(Promise::MarksCover, covered, evidence);
            }
        }
    }
}
