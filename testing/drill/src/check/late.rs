//! A write that nobody waits for, or that sat through a stall, never replaces the peer's later one.
//!
//! It is the peer's reads that show it. The stalled node may have gone on alone when it woke, and
//! then rightly holds the write, in a version of its own.

use std::collections::HashMap;

use super::floors::Floors;
use super::reads::answered_on;
use super::timeline::Timeline;
use super::writes::{Write, Writes};
use crate::promise::{Promise, Tally};
use crate::record::{NEVER, NODES, Node, Round, Time, peer};

/// A node with a hung disk may already be serving through its peer, unknown to the record. A write
/// that waited this long for the first sign of that was certainly held up.
const HELD_UP: Time = 500_000;
/// Such a node still passes its writes on. One that is sent this soon after may cross it on the link.
/// That settles their order at once, so it must not change after a later read has shown the rival.
const CROSSING: Time = 20_000;

pub(super) fn check(round: &Round, timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    let record = (round, timeline, writes);
    for node in NODES {
        let deadline = |write: &Write| write.abandoned.then_some(write.end);
        check_overtaken(record, node, &deadline, 0, &|_| true, tally);
    }
    for stall in &timeline.stalls {
        let (margin, crossing) = if stall.paused { (0, 0) } else { (HELD_UP, CROSSING) };
        let period = &stall.period;
        let held_up = |write: &Write| write.start + margin < period.end && write.end > period.start;
        let meanwhile = |write: &Write| period.start < write.start && write.end < period.end;
        let deadline = |write: &Write| held_up(write).then_some(write.start);
        check_overtaken(record, stall.node, &deadline, crossing, &meanwhile, tally);
    }
}

/// A write of `node` that has a `deadline` may not replace a `rival` that was sent after it.
fn check_overtaken(
    (round, timeline, writes): (&Round, &Timeline, &Writes),
    node: Node,
    deadline: &dyn Fn(&Write) -> Option<Time>,
    crossing: Time,
    rival: &dyn Fn(&Write) -> bool,
    tally: &mut Tally,
) {
    let suspects = writes.all.iter().filter(|write| write.node == node);
    let steps = suspects.filter_map(|write| Some((write, deadline(write)?)));
    let steps: Vec<_> =
        steps.flat_map(|(w, time)| w.span.clone().map(move |s| (s, time, time))).collect();
    if steps.is_empty() {
        return;
    }
    let suspects = Floors::from_steps(steps);
    let rivals = Floors::new(writes, |w| if w.node != node && rival(w) { w.end } else { NEVER });
    let reads = answered_on(round, peer(node));
    // When a read that showed each rival in each sector was sent and answered.
    let mut shown = HashMap::<_, Vec<(Time, Time)>>::new();
    for read in reads.iter().take_while(|read| read.request.end < timeline.first_resolve()) {
        let mut at_stake = (read.sectors())
            .filter_map(|(sector, value)| {
                Some((sector, value, rivals.at(sector, read.request.start)?))
            })
            .filter(|&(sector, _, sent)| suspects.at(sector, sent).is_some())
            .peekable();
        if at_stake.peek().is_none() {
            continue;
        }
        let late = at_stake.find(|&(sector, value, sent)| {
            let Some(write) = writes.with_tag(value) else { return false };
            let shown = shown.entry((sector, sent)).or_default();
            if write.node != node {
                shown.extend(
                    (write.start == sent).then_some((read.request.start, read.request.end)),
                );
                return false;
            }
            let earlier = shown.iter().filter(|(_, end)| *end < read.request.start);
            let stood_until = earlier.map(|(start, _)| *start).fold(sent, Time::max);
            deadline(write).is_some_and(|it| it < sent && it + crossing < stood_until)
        });
        tally.observe(Promise::NoLateWrites, late.is_none(), || {
            late.map_or_else(String::new, |(sector, value, sent)| {
                format!(
                    "sector {sector}: {} replaced the peer's write sent at {sent}",
                    writes.describe(value)
                )
            })
        });
    }
}
