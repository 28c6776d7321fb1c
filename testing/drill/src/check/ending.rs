//! The promises about where a round ends: level or diverged, and with what in volume and copies.

use std::collections::HashSet;

use twinvol_load::{SECTORS_PER_BLOCK, Tag};

use super::floors::Floors;
use super::timeline::{Timeline, stops};
use super::writes::{OPENING, Write, Writes};
use crate::promise::{Promise, Tally};
use crate::record::{
    CopyReading, Ending, Image, NEVER, NODES, ReplicaReading, Round, State, Time, What, peer,
};

const BLOCK: usize = SECTORS_PER_BLOCK as usize;

pub(super) fn check(round: &Round, timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    for copy in &round.copies {
        check_copy(copy, writes, tally);
    }
    for replica in &round.replicas {
        check_replica(replica, timeline, writes, tally);
    }
    let resolved = timeline.first_resolve() != NEVER;
    match &round.ending {
        Ending::Abandoned | Ending::Inspected => {}
        Ending::Diverged { .. } => check_verdict(round, timeline, writes, true, tally),
        Ending::Level { images, new_copies } => {
            check_verdict(round, timeline, writes, resolved, tally);
            let difference = images[0].iter().zip(&images[1]).position(|(a, b)| a != b);
            tally.observe(Promise::LevelIsIdentical, difference.is_none(), || {
                let sector = difference.unwrap_or(0);
                let [a, b] = NODES.map(|node| writes.describe(images[node][sector]));
                format!("sector {sector}: node 0 has {a}, node 1 has {b}")
            });
            check_nothing_lost(round, resolved, writes, &images[0], tally);
            if resolved {
                check_overruled_kept(
                    writes,
                    timeline.first_resolve(),
                    &images[0],
                    new_copies,
                    tally,
                );
            }
            check_resync_size(round, timeline, writes, tally);
        }
    }
}

fn check_verdict(
    round: &Round,
    timeline: &Timeline,
    writes: &Writes,
    diverged: bool,
    tally: &mut Tally,
) {
    if timeline.any(|what| what == What::UnknownFaults) {
        return;
    }
    if let Some(times) = writes.both_wrote_alone() {
        tally.observe(Promise::BothWroteDiverges, diverged, || {
            format!("the nodes acknowledged writes alone at {times:?}, yet became level")
        });
    }
    let resolve = timeline.first_resolve();
    let cut = timeline.any(|what| matches!(what, What::Cut | What::Lossy));
    let may_have_written_alone = NODES.map(|node| {
        let mut own = writes.all.iter().filter(|w| w.node == node && (cut || !w.abandoned));
        own.any(|w| w.start < resolve && w.shared > resolve.min(NEVER - 1))
    });
    // An outdated node's peer is ahead from the start.
    let outdated = &round.opening.outdated;
    let quiet = NODES.iter().any(|&n| !may_have_written_alone[n] && outdated[peer(n)].is_none());
    let only_reboots = NODES.iter().any(|&node| {
        let reboot = |what| stops(what, node) || what == What::Start(node);
        outdated[peer(node)].is_none()
            && !timeline.any(|what| !reboot(what) && !matches!(what, What::Resolve { .. }))
    });
    let other_cause = timeline.any(|what| matches!(what, What::SetBack(_) | What::Unrecorded));
    if (quiet || only_reboots) && !other_cause {
        let why = if quiet { "one node wrote nothing alone" } else { "one node only rebooted" };
        tally.observe(Promise::NoFalseDivergence, !diverged, || format!("diverged, though {why}"));
    }
}

fn check_nothing_lost(
    round: &Round,
    resolved: bool,
    writes: &Writes,
    image: &Image,
    tally: &mut Tally,
) {
    let floors = Floors::new(writes, |write| if write.overruled { NEVER } else { write.end });
    let outdated = round.opening.outdated.iter().any(Option::is_some);
    let oldest = if resolved && outdated { 0 } else { OPENING };
    for (first, block) in (0..).step_by(BLOCK).zip(image.chunks(BLOCK)) {
        let mut written = false;
        let lost = (first..).zip(block).find(|&(sector, &value)| {
            let floor = floors.at(sector, NEVER);
            written |= floor.is_some();
            writes.written_by(sector, value, NEVER).is_none_or(|end| end < floor.unwrap_or(oldest))
        });
        if written || lost.is_some() {
            tally.observe(Promise::NothingLost, lost.is_none(), || {
                let (sector, &value) = lost.unwrap_or((first, &block[0]));
                let (found, floor) = (writes.describe(value), floors.at(sector, NEVER));
                format!("sector {sector} has {found}; last acknowledged write sent at {floor:?}")
            });
        }
    }
}

/// Each node's last word on a sector must be in a copy or in the volume, unless it was overwritten.
fn check_overruled_kept(
    writes: &Writes,
    resolve: Time,
    volume: &Image,
    copies: &[Image],
    tally: &mut Tally,
) {
    let alone_from = writes.both_wrote_alone().unwrap_or([NEVER; 2]);
    for node in NODES {
        let floors = Floors::new(writes, |w| if w.node == node { w.end } else { NEVER });
        let last_words = writes.all.iter().filter(|w| w.node == node && w.overruled);
        for write in last_words.filter(|write| write.acknowledged.is_some()) {
            let mut sectors =
                write.span.clone().filter(|&s| floors.at(s, NEVER) == Some(write.start)).peekable();
            if sectors.peek().is_none() {
                continue;
            }
            // Until the decision, the peer cannot overwrite what it has never seen.
            let unseen = write.alone_in.is_some() && write.end >= alone_from[node];
            let holds = |image: &Image, sector: u32| {
                let value = image[sector as usize];
                let rival =
                    writes.with_tag(value).is_some_and(|w| w.node != node && w.end < resolve);
                let recent = writes.written_by(sector, value, NEVER) >= Some(write.start);
                recent && !(unseen && rival)
            };
            // Where a trim found a hole, a merge takes the other node's write.
            let gave_way = |sector: u32| {
                let standing = writes.with_tag(volume[sector as usize]);
                standing.is_some_and(|it| it.node != node && it.shared > write.start)
                    && !writes.changes(write, sector / SECTORS_PER_BLOCK)
            };
            let lost = sectors
                .filter(|&sector| !gave_way(sector))
                .find(|&sector| !holds(volume, sector) && !copies.iter().any(|c| holds(c, sector)));
            tally.observe(Promise::CopyKeepsLoser, lost.is_none(), || {
                format!("sector {lost:?} of {write:?} is in neither the volume nor a copy")
            });
        }
    }
}

fn check_replica(
    replica: &ReplicaReading,
    timeline: &Timeline,
    writes: &Writes,
    tally: &mut Tally,
) {
    let ReplicaReading { of, linked, whole, found } = replica;
    // On a starved machine the link can time out by itself, and then the node says so.
    let went_alone = timeline.said(*of, linked.start, |s| s.state == State::Separated);
    if went_alone < linked.end {
        return;
    }
    let floors = Floors::new(writes, |write| {
        let sent = write.node == *of && (*whole || write.start > linked.start);
        if sent { write.end } else { NEVER }
    });
    for (first, block) in (0..).step_by(BLOCK).zip(found.chunks(BLOCK)) {
        let mut owed = (first..)
            .zip(block)
            .filter_map(|(sector, &value)| Some((sector, value, floors.at(sector, linked.end)?)))
            .peekable();
        if owed.peek().is_some() {
            let lost =
                owed.find(|&(s, value, floor)| writes.written_by(s, value, NEVER) < Some(floor));
            tally.observe(Promise::ReplicaHasWrites, lost.is_none(), || {
                let (sector, value, floor) = lost.unwrap_or((first, block[0], 0));
                let found = writes.describe(value);
                format!("node {of} acknowledged a write to sector {sector}, sent at {floor}; its peer has {found}")
            });
        }
    }
}

fn check_copy(copy: &CopyReading, writes: &Writes, tally: &mut Tally) {
    let on_loser = copy.read_on == copy.holds_writes_of;
    let promise = if on_loser { Promise::CopyKeepsLoser } else { Promise::CopyOnWinner };
    let blocks = copy.expected.chunks(BLOCK).zip(copy.found.chunks(BLOCK));
    for (block, (expected, found)) in blocks.enumerate() {
        if !expected.contains(&Tag::UNKNOWN) {
            tally.observe(promise, expected == found, || {
                let at = expected.iter().zip(found).position(|(a, b)| a != b).unwrap_or(0);
                let (id, node) = (&copy.id, copy.read_on);
                let (expected, found) = (writes.describe(expected[at]), writes.describe(found[at]));
                format!(
                    "copy {id} on node {node}, sector {}: {found}, not {expected}",
                    block * BLOCK + at
                )
            });
        }
    }
}

/// Each meeting may send a block once, if a write to it was not known to be mirrored.
fn check_resync_size(round: &Round, timeline: &Timeline, writes: &Writes, tally: &mut Tally) {
    // The counter starts afresh with the process, and filling a disk takes unrecorded writes.
    let restarted = timeline.any(|w| {
        matches!(
            w,
            What::Start(_)
                | What::DiskFault(_)
                | What::DiskHang(_)
                | What::Resolve { .. }
                | What::UnknownFaults
        )
    });
    if restarted || round.opening.outdated.iter().any(Option::is_some) {
        return;
    }
    let mut sent = 0;
    let mut meetings = HashSet::new();
    for node in NODES {
        let samples = timeline.samples(node);
        let (Some(first), Some(last)) = (samples.first(), samples.last()) else { return };
        sent += last.resync_bytes_sent.saturating_sub(first.resync_bytes_sent);
        let mirroring = |state| matches!(state, State::Connected | State::Resyncing);
        meetings.extend(samples.iter().filter(|s| mirroring(s.state)).map(|s| s.history_digest));
    }
    let reunions = round.events.iter().filter(|e| matches!(e.what, What::Heal | What::Resume(_)));
    let meetings = reunions.count().max(meetings.len().saturating_sub(1)).max(1) as u64;
    let blocks: HashSet<u32> = (writes.all.iter())
        .filter(|write| Some(write.shared) != write.acknowledged)
        .flat_map(Write::blocks)
        .collect();
    // A tenth for framing, and 1 MiB for mirrored writes that one node had not yet seen confirmed.
    let allowed = meetings * (blocks.len() as u64 * 4096 * 11 / 10 + (1 << 20));
    let in_use = round.opening.image.iter().filter(|&&value| value != Tag::ZEROS).count() as u64;
    if sent > 0 && allowed < in_use * 512 {
        tally.observe(Promise::CopiesOnlyChanges, sent <= allowed, || {
            format!("{sent} bytes sent in {meetings} meetings for {} blocks", blocks.len())
        });
    }
}
