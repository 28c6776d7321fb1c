//! When a request may fail. Every excuse is here, each with the reason that it cannot be avoided.

use std::collections::HashMap;

use super::timeline::{Timeline, reunites, stops};
use super::writes::Writes;
use crate::promise::{Promise, Tally};
use crate::record::{
    Action, Connection, Denial, Event, NEVER, Node, Outcome, Request, Round, State, Time, What,
    peer,
};

const EIO: u32 = 5;
/// A hang that is shorter costs no error.
const DISK_TIMEOUT: Time = 5_000_000;
/// A node takes no longer to notice a cut.
const NOTICING_TIME: Time = 1_000_000;
/// For the first save of the memo once its disk is back.
const SAVING_TIME: Time = 2_000_000;

pub(super) fn check(round: &Round, timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    if timeline.any(|what| what == What::UnknownFaults) {
        return;
    }
    let mut answered: HashMap<Connection, Vec<&Request>> = HashMap::new();
    for request in round.requests.iter().filter(|request| request.acknowledged()) {
        answered.entry(request.connection).or_default().push(request);
    }
    let judge = Judge { round, timeline, writes, answered };
    for request in round.requests.iter().filter(|r| r.outcome != Outcome::Abandoned) {
        let excuse = (!request.acknowledged()).then(|| judge.excuse(request)).flatten();
        let promise = if judge.disk_is_out(request.node, request.end) {
            Promise::DeadDiskCostsNothing
        } else {
            Promise::NoUnexplainedErrors
        };
        tally.observe(promise, request.acknowledged() || excuse.is_some(), || {
            format!("{request:?}")
        });
        if let Some(excuse) = excuse {
            tally.reach(format!("requests that failed: {excuse}"), 1);
        }
    }
    for denial @ &Denial { node, start, end, .. } in &round.denials {
        let excused = denial.reason.as_ref().is_some_and(|reason| !reason.is_empty())
            && (judge.lacks_a_volume(node, start, end) || judge.awaits_refill(node, start))
            && judge.peer_out_of_reach(node, start, end);
        tally.observe(Promise::NoUnexplainedErrors, excused, || format!("{denial:?}"));
        tally.reach("openings refused: no usable disk, and no peer", excused.into());
    }
}

struct Judge<'a> {
    round: &'a Round,
    timeline: &'a Timeline<'a>,
    writes: &'a Writes<'a>,
    answered: HashMap<Connection, Vec<&'a Request>>,
}

impl Judge<'_> {
    fn excuse(&self, request: &Request) -> Option<&'static str> {
        let &Request { node, connection, start, end, outcome, .. } = request;
        // A client may learn only with its next request that its connection is gone.
        let befell = |wanted: &dyn Fn(What) -> bool| {
            self.timeline.during(connection.opened, end, wanted).is_some()
        };
        if outcome == Outcome::TimedOut {
            None
        } else if outcome == Outcome::Lost && befell(&|what| stops(what, node)) {
            Some("the node died")
        } else if befell(&|what| what == What::Resolve { loser: Some(node), disconnects: true }) {
            Some("the operator sent the client away")
        } else if self.lacks_a_volume(node, start, end) && self.peer_out_of_reach(node, start, end)
        {
            Some("no usable disk, and no peer")
        } else if self.cannot_be_remembered(request) {
            Some("no disk for the write, nor for the memo")
        } else if self.overtaken(request) {
            Some("held up, and overtaken by the peer")
        } else if self.closed_after(request, |read| self.came_over_the_link(read, request)) {
            Some("closed, after reading through the peer")
        } else if self.closed_after(request, |read| self.was_in_flight(read, request)) {
            Some("closed, after reading a write in flight")
        } else {
            None
        }
    }

    /// From a fault of the disk until the node is level again.
    fn disk_is_out(&self, node: Node, time: Time) -> bool {
        let fault = |what| what == What::DiskFault(node) || what == What::DiskHang(node);
        self.timeline.last(time, fault).is_some_and(|fault| {
            let back = |what| what == What::DiskBack(node) || what == What::Start(node);
            let back = self.timeline.next(fault.start, back);
            back.is_none_or(|back| time < self.timeline.connected_after(node, back.end))
        })
    }

    /// If the peer made this write, the node would not know after a restart that its volume lacks it.
    fn cannot_be_remembered(&self, request: &Request) -> bool {
        let (&Request { node, start, end, .. }, timeline) = (request, self.timeline);
        let only_disk = timeline.last(end, |what| what == What::OnlyDisk(node));
        let fault = |what| what == What::DiskFault(node) || what == What::DiskHang(node);
        let Some(fault) = only_disk.and_then(|it| timeline.next(it.start, fault)) else {
            return false;
        };
        let back = |what| what == What::DiskBack(node) || what == What::Start(node);
        let back = timeline.next(fault.start, back).map_or(NEVER, |back| back.end);
        let wait = if fault.what == What::DiskHang(node) { DISK_TIMEOUT } else { 0 };
        matches!((&request.action, request.outcome), (Action::Write(_), Outcome::Refused(EIO)))
            && end.min(back) >= fault.start + wait
            && start < back.saturating_add(SAVING_TIME)
    }

    /// Its disk is out of use, empty or known to be old, so any answer from there would be wrong.
    fn lacks_a_volume(&self, node: Node, start: Time, end: Time) -> bool {
        let swap = self.timeline.next(0, |what| what == What::Start(node));
        let being_filled = swap.filter(|_| self.round.opening.disk_replaced).is_some_and(|swap| {
            let met = self.timeline.said(node, swap.end, |s| s.state != State::Separated);
            met < end && start < self.timeline.connected_after(node, swap.end)
        });
        being_filled || self.disk_is_out(node, start) || self.disk_is_out(node, end)
    }

    /// It was given an old or empty disk. An opening can be refused before any status shows that.
    fn awaits_refill(&self, node: Node, time: Time) -> bool {
        let swap = self.timeline.next(0, |what| what == What::Start(node));
        swap.filter(|_| self.round.opening.disk_replaced)
            .is_some_and(|swap| time < self.timeline.connected_after(node, swap.end))
    }

    fn peer_out_of_reach(&self, node: Node, start: Time, end: Time) -> bool {
        let last = self.timeline.last(end, |what| parts(what, node) || reunites(what, node));
        last.is_some_and(|last| {
            let linked = self.timeline.said(node, last.end, |s| s.through_peer);
            parts(last.what, node) || start < linked
        })
    }

    /// The write may not land after the peer's, and may not be acknowledged without landing. A node
    /// cannot tell how long a write has lain in its socket, so this lasts until the two have met.
    fn overtaken(&self, request: &Request) -> bool {
        let refused_write =
            matches!((&request.action, request.outcome), (Action::Write(_), Outcome::Refused(_)));
        let mut stalls = self.timeline.stalls.iter().filter(|stall| stall.node == request.node);
        refused_write
            && stalls.any(|stall| {
                let met = self.timeline.said(peer(stall.node), stall.period.end, |s| s.linked);
                let mut rivals = request.blocks().flat_map(|block| self.writes.to_block(block));
                stall.began < request.end
                    && request.start < met
                    && rivals.any(|w| {
                        w.node != stall.node && w.start < request.end && w.shared > stall.began
                    })
            })
    }

    /// Whether the connection was answered no more, and had made such a read.
    fn closed_after(&self, request: &Request, such: impl Fn(&Request) -> bool) -> bool {
        let answered = self.answered.get(&request.connection).map_or(&[][..], Vec::as_slice);
        answered.iter().all(|other| other.start < request.end)
            && answered.iter().any(|other| matches!(other.action, Action::Read(_)) && such(other))
    }

    /// It read a block of a write that was cut off for good as the nodes parted, and they have met
    /// since. That write may leave the volume, and after a rollback it could have been a sale.
    fn was_in_flight(&self, read: &Request, failed: &Request) -> bool {
        let (timeline, node) = (self.timeline, read.node);
        let Some(met) = timeline.last(failed.end, |what| may_meet(what, node)) else {
            return false;
        };
        let mut partings = self.round.events.iter().filter(|event| {
            (parts(event.what, node) || stops(event.what, node) || event.what == What::Pause(node))
                && event.start < read.end.min(met.end)
                && !self.outlasted_meeting(read, event)
        });
        partings.any(|event| {
            read.blocks().flat_map(|block| self.writes.to_block(block)).any(|write| {
                // One that its client gave up on may also have been sent into the cut link.
                write.acknowledged.is_none()
                    && write.start < read.end.min(event.end + NOTICING_TIME)
                    && write.end > event.start
            })
        })
    }

    /// The pair has been level since both, and the connection was still answered then.
    fn outlasted_meeting(&self, read: &Request, parting: &Event) -> bool {
        let met = self.timeline.next(parting.end, |what| may_meet(what, read.node));
        met.is_some_and(|met| {
            let noticed = read.end.max(met.end).max(parting.end + NOTICING_TIME);
            let level = self.timeline.connected_after(read.node, noticed);
            self.answered[&read.connection].iter().any(|later| later.start > level)
        })
    }

    /// The node may have been behind, and then lost its peer. What the client saw is not here.
    fn came_over_the_link(&self, read: &Request, failed: &Request) -> bool {
        let (timeline, node) = (self.timeline, read.node);
        let behind = timeline.last(read.end, |what| may_meet(what, node)).is_some_and(|event| {
            event.what == What::Lossy || read.start < timeline.connected_after(node, event.end)
        });
        let interrupts = |what| parts(what, node) || what == What::Pause(node);
        behind
            && timeline.separation_around(read.start, read.end).is_none()
            && (timeline.during(read.start, failed.end, interrupts).is_some()
                || !timeline.link_whole(read.start))
    }
}

/// Takes the peer from `node`.
fn parts(what: What, node: Node) -> bool {
    stops(what, peer(node)) || [What::Cut, What::Lossy, What::Pause(peer(node))].contains(&what)
}

fn may_meet(what: What, node: Node) -> bool {
    reunites(what, node) || [What::Lossy, What::Start(node), What::Resume(node)].contains(&what)
}
