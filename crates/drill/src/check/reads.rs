//! The promises about what a read may return.

use super::floors::Floors;
use super::timeline::Timeline;
use super::writes::{OPENING, Write, Writes};
use crate::content::{SECTORS_PER_BLOCK, Value};
use crate::promise::{Promise, Tally};
use crate::record::{Action, Ending, NEVER, NODES, Node, Request, Round, Time, What, peer};

pub(super) fn check(round: &Round, timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    let served = &served_in_flight(round, timeline, writes);
    for node in NODES {
        let mut reads: Vec<Read> = (round.requests.iter())
            .filter(|request| request.node == node && request.acknowledged())
            .filter_map(|request| match &request.action {
                Action::Read(values) => Some(Read { request, values }),
                Action::Write(_) => None,
            })
            .collect();
        reads.sort_by_key(|read| read.request.end);
        let reader = Reader { round, timeline, writes, served, node };
        let resolved = reads.partition_point(|read| read.request.end < timeline.first_resolve());
        let sightings = reader.sightings(&reads);
        reader.check_age(&reads[..resolved], &sightings, false, tally);
        reader.check_age(&reads[resolved..], &sightings, true, tally);
        reader.check_kept_apart(&reads[..resolved], tally);
        reads.iter().for_each(|read| reader.check_atomic(read, tally));
    }
}

/// The writes that a connected node served before they were acknowledged, if they ever were.
fn served_in_flight(round: &Round, timeline: &Timeline, writes: &Writes) -> Floors {
    let mut steps = Vec::new();
    for request @ &Request { node, start, end, .. } in &round.requests {
        let Action::Read(values) = &request.action else { continue };
        for (sector, &value) in request.span().zip(values) {
            if let Some(write) = writes.with_stamp(value)
                && write.shared > end
                && timeline.shared_at(node, start, end) == end
            {
                steps.push((sector, end, write.start));
            }
        }
    }
    Floors::from_steps(steps)
}

struct Read<'a> {
    request: &'a Request,
    values: &'a [Value],
}

impl Read<'_> {
    fn sectors(&self) -> impl Iterator<Item = (u32, Value)> {
        self.request.span().zip(self.values.iter().copied())
    }
}

/// `(when a read ended, when the newest of the peer's writes seen so far was sent)`, both rising.
type Sightings = Vec<(Time, Time)>;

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
        let sent = |(sector, value): (u32, Value)| match self.writes.with_stamp(value) {
            Some(write) => (write.node != self.node).then_some(write.start),
            // Zeros do not say who wrote them.
            None if value == Value::ZERO => None,
            None => outdated.is_some_and(|old| old[sector as usize] != value).then_some(OPENING),
        };
        let mut sightings = Sightings::new();
        for read in reads {
            let newest = read.sectors().filter_map(sent).max();
            if newest > sightings.last().map(|sighting| sighting.1) {
                sightings.extend(newest.map(|newest| (read.request.end, newest)));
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
        // To serve one of the peer's writes is to vouch for all that the peer acknowledged earlier.
        let vouched = floors(peer(node), &|write| {
            let next = sightings.partition_point(|sighting| sighting.1 <= write.end);
            sightings.get(next).map_or(NEVER, |sighting| sighting.0)
        });
        let peers = floors(peer(node), &|write| write.end);

        // A diverged node has nothing to catch up with.
        let undivided =
            matches!(self.round.ending, Ending::Level { .. }) && timeline.first_resolve() == NEVER;
        let returns = if undivided { timeline.returns_to_peer(node) } else { Vec::new() };
        let outdated = &self.round.opening.outdated;
        let opening_overruled = resolved && outdated.iter().any(Option::is_some);
        let opening_from = |time: Time, read: &Request| {
            (!opening_overruled && time < read.start).then_some(OPENING)
        };
        // What a node said before it was given an old disk says nothing about that disk.
        let swap = timeline.next(0, |what| what == What::Start(node));
        let swap = swap.filter(|_| self.round.opening.disk_replaced).map_or(0, |event| event.start);
        let level_from =
            outdated[node].as_ref().map_or(0, |_| timeline.connected_after(node, swap));
        let first_sighting = sightings.first().map_or(NEVER, |sighting| sighting.0);

        for read in reads {
            let request @ &Request { start, end, .. } = read.request;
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
                require(Promise::NeverAMix, vouched.at(sector, start));
                if let Some(due) = returned.map(|&(_, back)| back.min(start)) {
                    let replaced = self.round.opening.disk_replaced.then_some(OPENING);
                    require(Promise::CatchesUpFirst, peers.at(sector, due).or(replaced));
                }
                let superseded = |old: &Vec<Value>| {
                    old[sector as usize] != self.round.opening.image[sector as usize]
                };
                if outdated.iter().flatten().any(superseded) {
                    let replaced = self.round.opening.disk_replaced;
                    let promise =
                        if replaced { Promise::CatchesUpFirst } else { Promise::Resolves };
                    require(promise, opening_from(level_from, request));
                    require(Promise::NeverAMix, opening_from(first_sighting, request));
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
            for write in runs.filter_map(|run| self.writes.with_stamp(run[0].1)) {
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
                let write = self.writes.with_stamp(value);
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
type Breach = (u32, Value, Time);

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
