//! The promises about what a read may return.

use std::collections::HashMap;

use twinvol_load::{SECTORS_PER_BLOCK, Tag};

use super::floors::Floors;
use super::timeline::Timeline;
use super::writes::{OPENING, Write, Writes};
use crate::promise::{Promise, Tally};
use crate::record::{
    Action, Connection, Ending, NEVER, NODES, Node, Request, Round, State, Time, What, peer,
};

pub(super) fn check(round: &Round, timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    let served = &served_in_flight(round, timeline, writes);
    for node in NODES {
        let reads = answered_on(round, node);
        let reader = Reader { round, timeline, writes, served, node };
        let resolved = reads.partition_point(|read| read.request.end < timeline.first_resolve());
        let sightings = reader.sightings(&reads);
        reader.check_age(&reads[..resolved], &sightings, false, tally);
        reader.check_age(&reads[resolved..], &sightings, true, tally);
        reader.check_kept_apart(&reads[..resolved], tally);
        reads.iter().for_each(|read| reader.check_atomic(read, tally));
    }
}

/// In the order of their replies.
pub(super) fn answered_on(round: &Round, node: Node) -> Vec<Read<'_>> {
    let mut reads: Vec<Read> = (round.requests.iter())
        .filter(|request| request.node == node && request.acknowledged())
        .filter_map(|request| match &request.action {
            Action::Read(values) => Some(Read { request, values }),
            Action::Write(_) => None,
        })
        .collect();
    reads.sort_by_key(|read| read.request.end);
    reads
}

/// The writes that a connected node served before they were acknowledged, if they ever were.
fn served_in_flight(round: &Round, timeline: &Timeline, writes: &Writes) -> Floors {
    let mut steps = Vec::new();
    for request @ &Request { node, start, end, .. } in &round.requests {
        let Action::Read(values) = &request.action else { continue };
        for (sector, &value) in request.span().zip(values) {
            if let Some(write) = writes.with_tag(value)
                && write.shared > end
                && timeline.connected_throughout(node, start, end)
            {
                steps.push((sector, end, write.start));
            }
        }
    }
    Floors::from_steps(steps)
}

pub(super) struct Read<'a> {
    pub(super) request: &'a Request,
    values: &'a [Tag],
}

impl Read<'_> {
    pub(super) fn sectors(&self) -> impl Iterator<Item = (u32, Tag)> {
        self.request.span().zip(self.values.iter().copied())
    }
}

/// `(when a read ended, when the newest of the peer's writes seen so far was sent)`, both rising.
///
/// What a connection has seen may have come over the link, and binds only that connection. Under
/// `None` is what the node served without its peer, and so from its own volume.
#[derive(Default)]
struct Sightings(HashMap<Option<Connection>, Vec<(Time, Time)>>);

impl Sightings {
    fn add(&mut self, by: Option<Connection>, at: Time, sent: Time) {
        let seen = self.0.entry(by).or_default();
        if seen.last().is_none_or(|last| last.1 < sent) {
            seen.push((at, sent));
        }
    }

    fn newest_before(&self, read: &Request) -> Option<Time> {
        let newest = |by| {
            let seen = self.0.get(&by)?;
            seen[..seen.partition_point(|s| s.0 < read.start)].last().map(|sighting| sighting.1)
        };
        newest(None).max(newest(Some(read.connection)))
    }
}

struct Reader<'a> {
    round: &'a Round,
    timeline: &'a Timeline<'a>,
    writes: &'a Writes<'a>,
    served: &'a Floors,
    node: Node,
}

impl Reader<'_> {
    fn sightings(&self, reads: &[Read]) -> Sightings {
        let outdated = self.round.opening.outdated[self.node].as_ref();
        let sent = |(sector, value): (u32, Tag)| match self.writes.with_tag(value) {
            Some(write) => (write.node != self.node).then_some(write.start),
            // Zeros do not say who wrote them.
            None if value == Tag::ZEROS => None,
            None => outdated.is_some_and(|old| old[sector as usize] != value).then_some(OPENING),
        };
        let mut written_here: HashMap<u32, Time> = HashMap::new();
        for write in self.writes.all.iter().filter(|write| write.node == self.node) {
            // A write through the peer to part of a block brings the rest of that block with it.
            let partial = |&edge: &u32| !edge.is_multiple_of(SECTORS_PER_BLOCK);
            for edge in [write.span.start, write.span.end].into_iter().filter(partial) {
                let first = written_here.entry(edge / SECTORS_PER_BLOCK).or_insert(NEVER);
                *first = write.start.min(*first);
            }
        }
        let mut sightings = Sightings::default();
        for read in reads {
            let &Request { start, end, connection, .. } = read.request;
            let untouched = |&(sector, _): &(u32, Tag)| {
                written_here.get(&(sector / SECTORS_PER_BLOCK)).is_none_or(|&first| first > end)
            };
            if let Some(newest) = read.sectors().filter(untouched).filter_map(sent).max() {
                let alone = self.timeline.separation_around(start, end).is_some();
                sightings.add((!alone).then_some(connection), end, newest);
            }
        }
        sightings
    }

    fn check_age(&self, reads: &[Read], sightings: &Sightings, resolved: bool, tally: &mut Tally) {
        if reads.is_empty() {
            return;
        }
        let (node, timeline) = (self.node, self.timeline);
        let floors = |writer: Node, binding: &dyn Fn(&Write) -> Time| {
            Floors::new(self.writes, |write| {
                let counts = write.node == writer && !(resolved && write.overruled);
                if counts { binding(write) } else { NEVER }
            })
        };
        let own = floors(node, &|write| write.end);
        let shared = floors(peer(node), &|write| write.shared);
        let peers = floors(peer(node), &|write| write.end);

        // A diverged node has nothing to catch up with.
        let undivided =
            matches!(self.round.ending, Ending::Level { .. }) && timeline.first_resolve() == NEVER;
        let returns = if undivided { timeline.returns_to_peer(node) } else { Vec::new() };
        let outdated = &self.round.opening.outdated;
        let opening_overruled = resolved && outdated.iter().any(Option::is_some);
        // What a node said before it was given an old disk says nothing about that disk.
        let swap = timeline.next(0, |what| what == What::Start(node));
        let swap = swap.filter(|_| self.round.opening.disk_replaced).map_or(0, |event| event.start);
        let met =
            timeline.said(node, swap, |s| matches!(s.state, State::Resyncing | State::Connected));

        for read in reads {
            let request @ &Request { start, end, .. } = read.request;
            let sighting = sightings.newest_before(request);
            let through_peer = timeline.through_peer(node, start, end);
            let returned =
                returns.iter().find(|(period, _)| period.start <= start && end <= period.end);
            let power_loss = timeline.last(start, |what| what == What::PowerLoss(node));
            let outlived =
                |floor: Option<Time>| floor.zip(power_loss).is_some_and(|(f, e)| f < e.end);
            let mut verdicts = Verdicts::default();
            for (sector, value) in read.sectors() {
                let written = self.writes.written_by(sector, value, end);
                verdicts.note(Promise::OnlyWrittenData, written.is_some(), (sector, value, 0));
                let Some(written) = written else { continue };
                let mut require = |promise, floor: Option<Time>| {
                    if let Some(floor) = floor {
                        verdicts.note(promise, written >= floor, (sector, value, floor));
                    }
                };
                let floor = own.at(sector, start);
                let promise = if outlived(floor) {
                    Promise::OwnWritesDurable
                } else {
                    Promise::ReadsOwnWrites
                };
                require(promise, floor);
                let floor = shared.at(sector, start);
                let promise =
                    if outlived(floor) { Promise::OnBothDisks } else { Promise::OnBothNodes };
                require(promise, floor);
                if let Some(power_loss) = power_loss.filter(|_| !resolved) {
                    require(Promise::NoDirtyReads, self.served.at(sector, power_loss.end));
                }
                // To serve one of the peer's writes is to vouch for all that it acknowledged earlier.
                require(Promise::NeverAMix, sighting.and_then(|sent| peers.at(sector, sent)));
                if through_peer {
                    require(Promise::ReadsThroughPeer, peers.at(sector, start));
                }
                if let Some(due) = returned.map(|&(_, back)| back.min(start)) {
                    let replaced = self.round.opening.disk_replaced.then_some(OPENING);
                    require(Promise::CatchesUpFirst, peers.at(sector, due).or(replaced));
                }
                let superseded = |old: &Vec<Tag>| {
                    old[sector as usize] != self.round.opening.image[sector as usize]
                };
                if outdated.iter().flatten().any(superseded) && !opening_overruled {
                    // Once a meeting has shown that the disk is old, it is never served again.
                    let known = outdated[node].is_none() || met < start;
                    require(Promise::CatchesUpFirst, known.then_some(OPENING));
                    require(Promise::NeverAMix, sighting.map(|_| OPENING));
                }
            }
            for (promise, breach) in verdicts.0 {
                tally.observe(promise, breach.is_none(), || self.explain(request, breach));
            }
        }
    }

    /// Where a block shows a write, none of that write's part of the block may be older.
    fn check_atomic(&self, read: &Read, tally: &mut Tally) {
        let sectors: Vec<_> = read.sectors().collect();
        let mut verdicts = Verdicts::default();
        for block in sectors.chunk_by(|a, b| a.0 / SECTORS_PER_BLOCK == b.0 / SECTORS_PER_BLOCK) {
            let runs = block.chunk_by(|a, b| a.1 == b.1);
            for write in runs.filter_map(|run| self.writes.with_tag(run[0].1)) {
                for &(sector, value) in block.iter().filter(|(s, _)| write.span.contains(s)) {
                    let written = self.writes.written_by(sector, value, read.request.end);
                    let held = written.is_none_or(|written| written >= write.start);
                    verdicts.note(Promise::AtomicBlocks, held, (sector, value, write.start));
                }
            }
        }
        for (promise, breach) in verdicts.0 {
            tally.observe(promise, breach.is_none(), || self.explain(read.request, breach));
        }
    }

    /// Once both have written alone, nothing new may cross until an operator decides.
    fn check_kept_apart(&self, reads: &[Read], tally: &mut Tally) {
        let Some(alone_from) = self.writes.both_wrote_alone() else { return };
        let private_from = alone_from[peer(self.node)];
        for read in reads.iter().filter(|read| read.request.start > private_from) {
            let crossed = read.sectors().find(|&(_, value)| {
                let write = self.writes.with_tag(value);
                write.is_some_and(|write| write.node != self.node && write.start > private_from)
            });
            tally.observe(Promise::DivergedKeptApart, crossed.is_none(), || {
                self.explain(read.request, crossed.map(|(sector, value)| (sector, value, 0)))
            });
        }
    }

    fn explain(&self, read: &Request, breach: Option<Breach>) -> String {
        let Some((sector, value, floor)) = breach else { return String::new() };
        let wanted = match floor {
            0 => String::new(),
            OPENING => ", older than the round's opening".into(),
            _ => format!(", older than the write sent at {floor}"),
        };
        let Request { node, start, end, .. } = read;
        let found = self.writes.describe(value);
        format!("node {node}, read {start}..{end}, sector {sector}: got {found}{wanted}")
    }
}

/// A sector, what it held, and its floor.
type Breach = (u32, Tag, Time);

/// The promises that one read tested, each with its first breach, so that a read counts once.
#[derive(Default)]
struct Verdicts(Vec<(Promise, Option<Breach>)>);

impl Verdicts {
    fn note(&mut self, promise: Promise, held: bool, breach: Breach) {
        let breach = (!held).then_some(breach);
        match self.0.iter_mut().find(|verdict| verdict.0 == promise) {
            Some(verdict) => verdict.1 = verdict.1.or(breach),
            None => self.0.push((promise, breach)),
        }
    }
}
