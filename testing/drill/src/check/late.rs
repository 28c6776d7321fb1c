//! A write that nobody waits for, or that sat through a stall, never replaces the peer's later one.
//!
//! It is the peer's reads that show it. The stalled node may have gone on alone when it woke, and
//! then rightly holds the write, in a version of its own.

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
const CROSSING: Time = 20_000;

pub(super) fn check(round: &Round, timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    let mut require =
        |node, deadline: &dyn Fn(&Write) -> Option<Time>, rival: &dyn Fn(&Write) -> bool| {
            check_overtaken(round, timeline, writes, node, deadline, rival, tally);
        };
    for node in NODES {
        require(node, &|write| write.abandoned.then_some(write.end), &|_| true);
    }
    for stall in &timeline.stalls {
        let (margin, crossing) = if stall.paused { (0, 0) } else { (HELD_UP, CROSSING) };
        let period = &stall.period;
        let held_up = |write: &Write| write.start + margin < period.end && write.end > period.start;
        let meanwhile = |write: &Write| period.start < write.start && write.end < period.end;
        require(stall.node, &|write| held_up(write).then_some(write.start + crossing), &meanwhile);
    }
}

/// A write of `node` that has a `deadline` may not replace a `rival` that was sent after it.
fn check_overtaken(
    round: &Round,
    timeline: &Timeline,
    writes: &Writes,
    node: Node,
    deadline: &dyn Fn(&Write) -> Option<Time>,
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
        let late = at_stake.find(|&(_, value, sent)| {
            let write = writes.with_tag(value).filter(|write| write.node == node);
            write.and_then(deadline).is_some_and(|deadline| deadline < sent)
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
