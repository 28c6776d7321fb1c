//! A database's peak, on a disk that serves one operation at a time. The clock is the model's own.
//!
//! The traffic is the benchmark's. The store's figures come out the same on any machine: see journal/no-backlog.md.

#![expect(clippy::cast_possible_truncation, reason = "the traffic need not be exact")]

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::disk::written_by;
use super::rig::{Rig, data};
use crate::disk::{File, Op, OpId};
use crate::{BLOCK_BYTES, Mark, Record, Room, Ticket, Tuning, VersionId, hashes};

const TURN: Duration = Duration::from_micros(100);
/// Two nodes share a disk that makes 70,000 short transfers a second, or moves 1.7 GB.
const PER_OPERATION: Duration = Duration::from_micros(24);
const PER_BLOCK: Duration = Duration::from_nanos(4800);
const PAGES_A_SECOND: f64 = 13_500.0;
const CHECKPOINTS_PAGES_A_SECOND: f64 = 15_000.0;
const READS_A_SECOND: f64 = 3750.0;
const PLACE_BLOCKS: u32 = 16;

/// What a phase has cost.
#[derive(Default)]
struct Figures {
    latencies: Vec<Duration>,
    /// For so long there was a write that the store had no room for.
    refused: Duration,
}

impl Figures {
    fn p99(&self) -> Duration {
        self.latencies[self.latencies.len() / 100 * 99]
    }
}

struct Peak {
    rig: Rig,
    /// All times, and the database, are so many times smaller than the real ones.
    scale: u32,
    /// The disk takes so many times as long.
    slowness: f64,
    /// Each block has the same data, so only the other files are stored. By length, with the hashes.
    reads: BTreeMap<usize, Bytes>,
    /// Each with the time at which the disk has done it, and whether a flush must follow.
    queue: VecDeque<(Duration, OpId, Op, bool)>,
    busy_until: Duration,
    /// Each with its due time, its first block and its length.
    due: VecDeque<(Duration, VersionId, u32, u32)>,
    logged: VecDeque<(Duration, Ticket)>,
}

impl Peak {
    fn new(scale: u32, slowness: f64) -> Peak {
        let mut tuning = Tuning::default();
        let paging = &mut tuning.paging;
        (paging.burst, paging.tidy_after) = (paging.burst / scale, paging.tidy_after / scale);
        paging.visit_moves /= scale as usize;
        paging.homecomings /= scale as usize;
        let mut rig = Rig::new(1 << 30, tuning);
        rig.pass(Duration::from_secs(1));
        rig.store.disk_has_room_for((80 << 30) / u64::from(scale));
        let (reads, queue, due, logged) = Default::default();
        Peak { busy_until: rig.now, rig, scale, slowness, reads, queue, due, logged }
    }

    /// The database writes to each of these versions, for so many of the real seconds.
    fn run(&mut self, versions: &[VersionId], seconds: u32) -> Figures {
        let until = self.rig.now + Duration::from_secs(seconds.into()) / self.scale;
        let (mut figures, block) = (Figures::default(), data(1));
        while self.rig.now < until {
            self.rig.now += TURN;
            self.serve();
            versions.iter().for_each(|&it| self.draw(it));
            let Rig { store, now, .. } = &mut self.rig;
            while let Some((due, version, first, blocks)) =
                self.due.pop_front_if(|it| store.room(it.3 as usize) == Room::Yes)
            {
                for number in first..first + blocks {
                    store.write(version, number, block.clone(), Mark::Common);
                }
                self.logged.push_back((due, store.ticket()));
            }
            figures.refused += TURN * u32::from(!self.due.is_empty());
            while let Some((due, _)) = self.logged.pop_front_if(|it| it.1 <= store.durable()) {
                figures.latencies.push(*now - due);
            }
            for (id, op) in Vec::from_iter(store.poll(*now)) {
                let written = written_by(&op).map_or(0, |it| it.1.len());
                let read = if let Op::Read { bytes, .. } = op { bytes / BLOCK_BYTES } else { 0 };
                let (done, flushes) =
                    (self.occupy(read + written), matches!(op, Op::WriteDurably { .. }));
                self.queue.push_back((done, id, op, flushes));
            }
        }
        figures.latencies.sort_unstable();
        figures
    }

    /// Returns when the disk has done an operation that joins its queue now.
    fn occupy(&mut self, blocks: usize) -> Duration {
        let cost = (PER_OPERATION + PER_BLOCK * blocks as u32).mul_f64(self.slowness);
        self.busy_until = self.busy_until.max(self.rig.now) + cost;
        self.busy_until
    }

    fn serve(&mut self) {
        while let Some((_, id, op, flushes)) = self.queue.pop_front_if(|it| it.0 <= self.rig.now) {
            let outcome = match op {
                _ if flushes => {
                    let done = self.occupy(0);
                    self.queue.push_back((done, id, op, false));
                    continue;
                }
                Op::Read { file: File::Log | File::Blocks, bytes, .. } => {
                    let read = self.reads.entry(bytes).or_insert_with(|| {
                        let blocks = data(1).repeat(bytes / BLOCK_BYTES);
                        [&blocks[..], &Vec::from_iter(hashes(&blocks).flatten())].concat().into()
                    });
                    Ok(read.clone())
                }
                _ if written_by(&op)
                    .is_some_and(|it| [File::Log, File::Blocks].contains(&it.0)) =>
                {
                    Ok(Bytes::new())
                }
                _ => self.rig.disk.complete(&op, self.rig.disk.moment),
            };
            self.rig.store.complete(self.rig.now, id, outcome);
        }
    }

    /// What falls due in one turn.
    fn draw(&mut self, version: VersionId) {
        let Rig { rng, now, .. } = &mut self.rig;
        let places = (1 << 15) / self.scale;
        let mut count = |rate: f64| (rate * TURN.as_secs_f64() + rng.f64()) as u32;
        let is_checkpoint = (*now * self.scale).as_secs() % 8 < 2;
        let even = if is_checkpoint { count(CHECKPOINTS_PAGES_A_SECOND) } else { 0 };
        // Only one node's client reads from each disk.
        let reads = count(READS_A_SECOND / 2.0);
        for page in 0..even + count(PAGES_A_SECOND) {
            // Zipf's distribution, with an exponent of 1.1.
            let rank = (1.0 - rng.f64() * (1.0 - f64::from(places).powf(-0.1))).powi(-10) as u32;
            let place = if page < even { rng.u32(..places) } else { rank * 7919 % places };
            let blocks = match rng.u8(..100) {
                ..60 => 1,
                60..86 => 2,
                86..98 => 4,
                _ => PLACE_BLOCKS,
            };
            self.due.push_back((*now, version, place * PLACE_BLOCKS, blocks));
        }
        (0..reads).for_each(|_| _ = self.occupy(2));
    }
}

/// Q99. The pass that follows a drop keeps the disk's queue from ever emptying.
#[test]
fn the_sweep_does_not_take_its_own_queue_for_a_distant_disk() {
    let mut peak = Peak::new(2, 1.3);
    let volume = peak.rig.store.contents().volume();
    peak.run(&[volume], 24);
    let base = peak.rig.store.branch(volume);
    peak.run(&[volume], 32);
    peak.rig.store.log(Record::Drop(base));
    let figures = peak.run(&[volume], 24);
    assert_eq!(figures.refused, Duration::ZERO);
    assert!(figures.p99() < Duration::from_millis(10), "{:?}", figures.p99());
}

/// Q99. A diverged node has the writes of both sides, and so the disk has little time for the sweep.
#[test]
fn no_write_is_rationed_while_most_of_the_log_is_overwritten() {
    let mut peak = Peak::new(2, 1.3);
    let volume = peak.rig.store.contents().volume();
    peak.run(&[volume], 24);
    let replica = peak.rig.store.branch(volume);
    for versions in [&[volume, replica][..], &[volume]] {
        let figures = peak.run(versions, 24 * versions.len() as u32);
        assert_eq!(figures.refused, Duration::ZERO);
        assert!(figures.p99() < Duration::from_millis(25), "{:?}", figures.p99());
    }
}
