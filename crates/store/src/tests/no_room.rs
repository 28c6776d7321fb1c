//! Each write, sync and reservation in turn finds no room.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::bench::{Bench, FIRST, MemoryDisk, data};
use crate::disk::{Disk, DiskError, File, Op};
use crate::{Mark, Record, Room, Store, Tuning};

/// Enough to wrap the ring, grow the file and make a snapshot.
const WRITES: u32 = 70;
const BLOCKS: u32 = 20;

/// A disk that keeps only what was synced, and whose refused syncs drop all that they cover.
struct Forgetful {
    durable: MemoryDisk,
    unsynced: [Vec<Op>; 3],
}

impl Forgetful {
    fn run(&mut self, op: Op, is_refused: bool) {
        match op {
            Op::Sync { file } => {
                for op in self.unsynced[file as usize].drain(..).filter(|_| !is_refused) {
                    self.durable.run(op).unwrap();
                }
            }
            Op::Write { file, .. } | Op::Reserve { file, .. } if !is_refused => {
                self.unsynced[file as usize].push(op);
            }
            _ => {}
        }
    }
}

/// Refuses the operations with these numbers, and loses power after every acknowledgement.
/// Returns how many operations there were, and adds what was refused to `seen`.
fn write_through(refused: &[u32], seen: &mut BTreeSet<&'static str>) -> u32 {
    let Bench { disk, mut store, mut now } = Bench::new();
    let mut disk = Forgetful { durable: disk, unsynced: Default::default() };
    let (mut operations, mut expected) = (0, vec![0; BLOCKS as usize]);
    for value in 1..=WRITES {
        let (give_up, mut is_written) = (now + Duration::from_secs(10), false);
        while !is_written || store.durable() < store.ticket() {
            assert!(now < give_up && store.failure().is_none(), "stuck after {refused:?}");
            if !is_written && store.room(1) == Room::Yes {
                store.write(FIRST, value % BLOCKS, data(value), Mark::Alone);
                is_written = true;
            }
            now += Duration::from_millis(3);
            for (id, op) in store.poll(now).collect::<Vec<_>>() {
                let is_refused = refused.contains(&operations);
                operations += 1;
                seen.extend(match op {
                    _ if !is_refused => None,
                    Op::Reserve { .. } => Some("a reservation"),
                    Op::Write { file, .. } if file != File::Blocks => Some("a checkpoint's write"),
                    Op::Sync { file } if file != File::Blocks => Some("a checkpoint's sync"),
                    _ => None,
                });
                disk.run(op, is_refused);
                let outcome = if is_refused { Err(DiskError::NoSpace) } else { Ok([].as_slice()) };
                store.complete(now, id, outcome.map(Into::into));
                seen.extend(store.blocked_by());
            }
        }
        expected[(value % BLOCKS) as usize] = value;
        assert_eq!(disk.durable.values(BLOCKS), expected, "after {refused:?}");
    }
    operations
}

#[test]
fn whichever_operation_finds_no_room_the_store_goes_on_and_loses_nothing() {
    let mut seen = BTreeSet::new();
    for first in 0..write_through(&[], &mut seen) {
        write_through(&[first], &mut seen);
        // The second refusal often meets the second attempt.
        write_through(&[first, first + 1 + first % 4], &mut seen);
    }
    for operation in [
        "a checkpoint's sync",
        "a checkpoint's write",
        "a reservation",
        "a sync",
        "a write of a commit",
        "a write of a superblock",
        "a write of zeros to fresh slots",
    ] {
        assert!(seen.contains(operation), "{operation} was never refused");
    }
}

#[test]
fn a_snapshot_whose_sync_finds_no_room_is_not_made_again_at_once() {
    let Bench { mut disk, mut store, mut now } = Bench::new();
    let mut refusals = 0;
    for value in 1..=3000 {
        if store.room(1) == Room::Yes {
            store.write(FIRST, value % BLOCKS, data(value), Mark::Alone);
        }
        now += Duration::from_millis(1);
        for (id, op) in store.poll(now).collect::<Vec<_>>() {
            let is_refused = matches!(op, Op::Sync { file } if file != File::Blocks);
            refusals += u32::from(is_refused);
            store.complete(
                now,
                id,
                if is_refused { Err(DiskError::NoSpace) } else { disk.run(op) },
            );
        }
    }
    // In these three seconds: the journal four times a second, a snapshot once, and one at once.
    assert_eq!(refusals, 3 * (4 + 1) + 1);
}

/// A small append may fit where a snapshot does not, and a large snapshot outlasts the journal's pause.
#[test]
fn a_slow_snapshot_that_finds_no_room_pauses_though_the_journal_finds_some() {
    let Bench { mut disk, mut store, mut now } = Bench::new();
    let (mut under_way, mut last_refusal, mut pauses) = (Vec::new(), None, Vec::new());
    for value in 1..=10_000 {
        if store.room(1) == Room::Yes {
            store.write(FIRST, value % BLOCKS, data(value), Mark::Alone);
        }
        now += Duration::from_millis(1);
        for (id, op) in store.poll(now).collect::<Vec<_>>() {
            // The journal stays in the first file, since no snapshot succeeds.
            let is_frame = matches!(op, Op::Write { file: File::CheckpointB, .. });
            pauses.extend(last_refusal.take_if(|_| is_frame).map(|refused| now - refused));
            under_way.push((now + Duration::from_millis(if is_frame { 20 } else { 0 }), id, op));
        }
        for (_, id, op) in under_way.extract_if(.., |(due, ..)| *due <= now) {
            if matches!(op, Op::Sync { file: File::CheckpointB }) {
                last_refusal = Some(now);
                store.complete(now, id, Err(DiskError::NoSpace));
            } else {
                store.complete(now, id, disk.run(op));
            }
        }
    }
    let is_whole = |pause: &Duration| *pause >= Duration::from_secs(1);
    assert!(pauses.len() > 2 && pauses[1..].iter().all(is_whole), "{pauses:?}");
}

/// Each copy has an entry of its own for each block that is written or trimmed after it was made.
#[test]
fn a_checkpoint_stays_within_its_reserve_however_many_copies_there_are() {
    let Bench { mut disk, mut now, .. } = Bench::new();
    let tuning = Tuning { min_journal_bytes: 64 << 10, ..Tuning::default() };
    let mut store = crate::recover(&mut disk).unwrap().start(&mut disk, tuning).unwrap();
    let mut write = |store: &mut Store, blocks: Range<u32>| {
        for block in blocks {
            while store.room(1) != Room::Yes
                || (block % 64 == 0 && store.durable() < store.ticket())
            {
                now += Duration::from_millis(3);
                for (id, op) in store.poll(now).collect::<Vec<_>>() {
                    let before = disk.0.each_ref().map(Vec::len);
                    let is_write = matches!(op, Op::Write { .. });
                    store.complete(now, id, disk.run(op));
                    assert!(
                        !is_write || disk.0.each_ref().map(Vec::len) == before,
                        "it outgrew it"
                    );
                }
            }
            store.write(FIRST, block, data(1), Mark::Common);
        }
    };
    write(&mut store, 0..8192);
    (0..16).for_each(|_| _ = store.branch(FIRST));
    for first in (0..8192).step_by(64) {
        let blocks = (first..first + 64).into();
        store.log(Record::Zero { version: FIRST, blocks, mark: Mark::Common });
        write(&mut store, 10_000..10_001);
    }
    let snapshots = store.totals().snapshots;
    while store.totals().snapshots < snapshots + 3 {
        write(&mut store, 10_000..18_192);
    }
}
