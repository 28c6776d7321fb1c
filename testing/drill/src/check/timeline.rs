//! What the faults and status samples prove about the pair at each moment.

use std::ops::Range;

use crate::record::{
    Action, Event, Freshness, NEVER, NODES, Node, Outcome, Request, Round, Sample, State, Time,
    What, peer,
};

pub(super) struct Timeline<'a> {
    events: &'a [Event],
    /// By node, in order of start.
    samples: [Vec<&'a Sample>; 2],
    connected: [Vec<&'a Sample>; 2],
    /// Periods in which no message can have gone there and back. Disjoint and in order.
    pub(super) separations: Vec<Range<Time>>,
    pub(super) stalls: Vec<Stall>,
}

/// A pause or a hung disk, during which a node can finish no write.
pub(super) struct Stall {
    pub(super) node: Node,
    /// From just before the fault was applied.
    pub(super) began: Time,
    /// The part of it that is certain.
    pub(super) period: Range<Time>,
    pub(super) paused: bool,
}

impl<'a> Timeline<'a> {
    pub(super) fn new(round: &'a Round) -> Self {
        let samples = NODES.map(|node| {
            let mut samples: Vec<_> = round.samples.iter().filter(|s| s.node == node).collect();
            samples.sort_by_key(|sample| sample.start);
            samples
        });
        let connected = NODES.map(|node| {
            samples[node].iter().copied().filter(|s| s.state == State::Connected).collect()
        });
        let (separations, stalls) = (separations(round), stalls(round));
        Timeline { events: &round.events, samples, connected, separations, stalls }
    }

    pub(super) fn samples(&self, node: Node) -> &[&'a Sample] {
        &self.samples[node]
    }

    pub(super) fn separation_around(&self, start: Time, end: Time) -> Option<usize> {
        self.separations.iter().position(|period| period.start <= start && end <= period.end)
    }

    /// The first time after `time` at which `node` is known to have said `connected`.
    pub(super) fn connected_after(&self, node: Node, time: Time) -> Time {
        let samples = &self.connected[node];
        samples.get(samples.partition_point(|s| s.start < time)).map_or(NEVER, |s| s.end)
    }

    /// The first status that `node` gave after `time` and that is `wanted`.
    pub(super) fn said(&self, node: Node, time: Time, wanted: impl Fn(&Sample) -> bool) -> Time {
        let samples = &self.samples[node];
        let later = &samples[samples.partition_point(|s| s.start < time)..];
        later.iter().find(|sample| wanted(sample)).map_or(NEVER, |sample| sample.end)
    }

    /// Whether one unbroken link to a peer that is ahead, or has the only disk, spans this period.
    pub(super) fn through_peer(&self, node: Node, start: Time, end: Time) -> bool {
        let samples = &self.samples[node];
        let next = samples.partition_point(|s| s.start < end);
        let before = samples[..next].iter().rfind(|s| s.end <= start);
        let through = |s: &Sample| {
            s.through_peer || (s.state == State::Resyncing && s.freshness == Freshness::Behind)
        };
        before.zip(samples.get(next)).is_some_and(|(before, after)| {
            through(before)
                && through(after)
                && before.separations == after.separations
                // A link that is lost before it has begun to mirror is not counted as a separation.
                && (before.state == State::Resyncing
                    || self.during(before.start, after.end, |what| reunites(what, node)).is_none())
                && self.during(before.start, after.end, |what| stops(what, node)).is_none()
        })
    }

    /// Whether `node` was `connected` before and after this period, over one link.
    pub(super) fn connected_throughout(&self, node: Node, start: Time, end: Time) -> bool {
        let samples = &self.connected[node];
        let next = samples.partition_point(|s| s.start < end);
        let before = samples[..next].iter().rfind(|s| s.end <= start);
        before.zip(samples.get(next)).is_some_and(|(before, after)| {
            before.history_digest.is_some()
                && (before.history_digest, before.separations)
                    == (after.history_digest, after.separations)
                && self.during(before.start, after.end, |what| stops(what, node)).is_none()
        })
    }

    /// From when a write that `node` acknowledged is known to be in both volumes.
    ///
    /// A node stops saying `connected` before it acknowledges alone, and says it again only when
    /// level. A lone write would also have added to its history. So between two `connected` samples
    /// with one history, the acknowledgement itself is the proof, unless the node lost a `resolve`
    /// in between, which takes its lone writes out of the history again. A write through the peer is in the
    /// peer's volume too.
    pub(super) fn shared_at(&self, node: Node, start: Time, acknowledged: Time) -> Time {
        if self.through_peer(node, start, acknowledged) {
            return acknowledged;
        }
        let samples = &self.connected[node];
        let next = samples.partition_point(|s| s.start < acknowledged);
        let Some(after) = samples.get(next) else { return NEVER };
        let before = samples[..next].iter().rev().find(|s| s.end <= start);
        let overrules = |what| matches!(what, What::Resolve { loser: Some(n), .. } if n == node);
        let unbroken = before.is_some_and(|before| {
            before.history_digest.is_some()
                && before.history_digest == after.history_digest
                && self.during(before.start, after.end, overrules).is_none()
        });
        if unbroken { acknowledged } else { after.end }
    }

    /// The time after which a write that was not acknowledged can no longer come into effect. That
    /// is when its client stopped waiting, unless its node died: the peer cannot know of that until
    /// it lets go of the connection that might still carry the write.
    pub(super) fn expiry(&self, write: &Request) -> Time {
        if write.outcome == Outcome::TimedOut || self.any(|what| what == What::UnknownFaults) {
            return NEVER;
        }
        let node = write.node;
        self.during(write.start, write.end, |what| stops(what, node)).map_or(write.end, |death| {
            let let_go = self.said(peer(node), death.end, |s| s.state == State::Separated);
            let_go.min(self.connected_after(node, death.end)).max(write.start)
        })
    }

    pub(super) fn next(&self, time: Time, wanted: impl Fn(What) -> bool) -> Option<&'a Event> {
        self.events.iter().find(|event| event.start >= time && wanted(event.what))
    }

    pub(super) fn last(&self, time: Time, wanted: impl Fn(What) -> bool) -> Option<&'a Event> {
        self.events.iter().rfind(|event| event.start < time && wanted(event.what))
    }

    pub(super) fn during(
        &self,
        start: Time,
        end: Time,
        wanted: impl Fn(What) -> bool,
    ) -> Option<&'a Event> {
        self.events.iter().find(|e| e.start <= end && start <= e.end && wanted(e.what))
    }

    pub(super) fn any(&self, wanted: impl Fn(What) -> bool) -> bool {
        self.next(0, wanted).is_some()
    }

    pub(super) fn first_resolve(&self) -> Time {
        self.next(0, |what| matches!(what, What::Resolve { .. })).map_or(NEVER, |e| e.start)
    }

    /// Each return of `node` at which its peer was there to be found: the period in which its
    /// answers must be up to date, which lasts until the next fault, and the moment of the return.
    pub(super) fn returns_to_peer(&self, node: Node) -> Vec<(Range<Time>, Time)> {
        let until = |event: &Event| self.next(event.end, |_| true).map_or(NEVER, |e| e.start);
        let starts = self.events.iter().filter(|event| event.what == What::Start(node));
        let mut returns: Vec<_> = starts
            .filter(|event| self.link_whole(event.start) && self.serving(peer(node), event.start))
            .map(|event| (event.start..until(event), event.start))
            .collect();
        // Requests sent to a paused node are answered after it wakes, so they count too.
        if let [pause, resume, ..] = self.events
            && (pause.what, resume.what) == (What::Pause(node), What::Resume(node))
        {
            returns.push((pause.end..until(resume), resume.start));
        }
        returns
    }

    pub(super) fn link_whole(&self, time: Time) -> bool {
        self.last(time, |what| matches!(what, What::Cut | What::Lossy | What::Heal))
            .is_none_or(|event| event.what == What::Heal)
    }

    fn serving(&self, node: Node, time: Time) -> bool {
        let changes = [What::Start, What::Pause, What::Resume, What::DiskFault, What::DiskHang]
            .map(|f| f(node));
        self.last(time, |what| stops(what, node) || changes.contains(&what)).is_none_or(|event| {
            [What::Start(node), What::Resume(node)].contains(&event.what)
                && self.samples[node].iter().any(|s| s.start >= event.end && s.end <= time)
        })
    }
}

pub(super) fn stops(what: What, node: Node) -> bool {
    what == What::Kill(node) || what == What::PowerLoss(node)
}

/// Gives `node` its peer back.
pub(super) fn reunites(what: What, node: Node) -> bool {
    [What::Heal, What::Start(peer(node)), What::Resume(peer(node))].contains(&what)
}

fn separations(round: &Round) -> Vec<Range<Time>> {
    let mut merged: Vec<Range<Time>> = Vec::new();
    for (index, event) in round.events.iter().enumerate() {
        let ends = |later: What| match event.what {
            What::Kill(node) | What::PowerLoss(node) => later == What::Start(node),
            What::Pause(node) => later == What::Resume(node) || later == What::Start(node),
            // Changing one cut for another may let packets through in between.
            _ => matches!(later, What::Heal | What::Lossy | What::Cut),
        };
        if matches!(event.what, What::Cut | What::Kill(_) | What::PowerLoss(_) | What::Pause(_)) {
            let ending = round.events[index + 1..].iter().find(|later| ends(later.what));
            let end = ending.map_or(NEVER, |later| later.start);
            match merged.last_mut() {
                Some(last) if event.end < last.end => last.end = last.end.max(end),
                _ => merged.push(event.end..end),
            }
        }
    }
    merged
}

fn stalls(round: &Round) -> Vec<Stall> {
    let stall = |(index, event): (usize, &Event)| {
        let (What::Pause(node) | What::DiskHang(node)) = event.what else { return None };
        let paused = event.what == What::Pause(node);
        let over = if paused { What::Resume(node) } else { What::DiskBack(node) };
        let mut later = round.events[index + 1..].iter();
        let mut end =
            later.find(|e| e.what == over || stops(e.what, node)).map_or(NEVER, |e| e.start);
        if !paused {
            // The node may give up its disk, and go on through the peer.
            let writes = round.requests.iter().filter(|r| matches!(r.action, Action::Write(_)));
            let served =
                writes.filter(|r| r.node == node && r.start > event.end && r.acknowledged());
            end = served.map(|request| request.end).fold(end, Time::min);
        }
        Some(Stall { node, began: event.start, period: event.end..end, paused })
    };
    round.events.iter().enumerate().filter_map(stall).collect()
}
