//! Each write, sync and reservation in turn finds no room.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use super::bench::{Bench, FIRST, MemoryDisk, data};
use crate::disk::{Disk, DiskError, File, Op, Outcome};
use crate::older::Store;
use crate::{BLOCK_BYTES, Mark, Record, Room, Set, Tuning};

/// Enough to wrap the ring, grow the file and make a dump.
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
fn a_dump_whose_sync_finds_no_room_is_not_made_again_at_once() {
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
    // In these three seconds: the journal four times a second, a dump once, and one at once.
    assert_eq!(refusals, 3 * (4 + 1) + 1);
}

#[test]
fn writes_wait_for_the_dump_that_replaces_a_full_journal_but_not_for_long() {
    for (frame_millis, fails) in [(0, false), (2000, true)] {
        let Bench { mut disk, mut store, mut now } = Bench::new();
        let (mut under_way, mut first_no, mut refused_at) = (Vec::new(), None, None);
        for value in 1..=3000 {
            match store.room(1) {
                Room::Yes => store.write(FIRST, value % BLOCKS, data(value), Mark::Alone),
                Room::Later => {}
                Room::No => first_no = first_no.or(Some(now)),
            }
            now += Duration::from_millis(1);
            for (id, op) in store.poll(now).collect::<Vec<_>>() {
                let is_frame = matches!(op, Op::Write { file: File::CheckpointB, .. });
                let delay = Duration::from_millis(if is_frame { frame_millis } else { 0 });
                under_way.push((now + delay, id, op));
            }
            for (_, id, op) in under_way.extract_if(.., |(due, ..)| *due <= now) {
                let is_first_journal = store.totals().dumps == 0
                    && matches!(op, Op::Write { file: File::CheckpointA, .. });
                refused_at = refused_at.or(is_first_journal.then_some(now));
                let outcome = if is_first_journal { Err(DiskError::NoSpace) } else { disk.run(op) };
                store.complete(now, id, outcome);
            }
        }
        let waited = first_no.map(|at| (at - refused_at.unwrap()).as_secs());
        assert_eq!(waited, fails.then_some(1));
    }
}

/// A small append may fit where a dump does not, and a large dump outlasts the journal's pause.
#[test]
fn a_slow_dump_that_finds_no_room_pauses_though_the_journal_finds_some() {
    let Bench { mut disk, mut store, mut now } = Bench::new();
    let (mut under_way, mut last_refusal, mut pauses) = (Vec::new(), None, Vec::new());
    for value in 1..=10_000 {
        if store.room(1) == Room::Yes {
            store.write(FIRST, value % BLOCKS, data(value), Mark::Alone);
        }
        now += Duration::from_millis(1);
        for (id, op) in store.poll(now).collect::<Vec<_>>() {
            // The journal stays in the first file, since no dump succeeds.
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
    let mut store = crate::older::recover(&mut disk).unwrap().start(&mut disk, tuning).unwrap();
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
    let dumps = store.totals().dumps;
    while store.totals().dumps < dumps + 3 {
        write(&mut store, 10_000..18_192);
    }
}

/// A disk of just the size that the files have now, which only a hole makes room on.
struct Brimful {
    disk: MemoryDisk,
    room: usize,
    holes: BTreeSet<usize>,
    can_punch: bool,
    /// Another program takes all the room at once.
    is_robbed: bool,
}

impl Brimful {
    /// With 2,000 free slots, and then 16 copies.
    fn with_store() -> (Brimful, Store) {
        let mut bench = Bench::new();
        bench.store = Brimful::start(&mut bench.disk);
        (0..2000).for_each(|block| bench.write(block, 1));
        bench.store.log(Record::Zero {
            version: FIRST,
            blocks: (0..2000).into(),
            mark: Mark::Common,
        });
        bench.rest();
        let mut store = bench.store;
        let holes = BTreeSet::new();
        let disk = Brimful { disk: bench.disk, room: 0, holes, can_punch: true, is_robbed: false };
        (0..16).for_each(|_| _ = store.branch(FIRST));
        (disk, store)
    }

    fn start(disk: &mut MemoryDisk) -> Store {
        let tuning = Tuning { dump_frame_bytes: 64 << 10, ..Tuning::tiny() };
        crate::older::recover(disk).unwrap().start(disk, tuning).unwrap()
    }

    fn run(&mut self, op: Op) -> Outcome {
        let blocks = |offset: u64, bytes: u64| {
            let at = |bytes| usize::try_from(bytes).unwrap() / BLOCK_BYTES;
            at(offset)..at(offset + bytes)
        };
        let (file, covered) = match &op {
            Op::Write { file, offset, parts } => {
                (*file, blocks(*offset, parts.concat().len() as u64))
            }
            &Op::Reserve { file, offset, bytes } => (file, blocks(offset, bytes)),
            Op::Punch { .. } if !self.can_punch => return Err(DiskError::NoSpace),
            &Op::Punch { offset, bytes, .. } => {
                let recovered = crate::older::recover(&mut self.disk).unwrap();
                for slot in blocks(offset, bytes) {
                    let recorded = recovered.contents.set(Set::GivenBack);
                    assert!(recorded.contains(slot.try_into().unwrap()), "a start would use it");
                    self.room += usize::from(self.holes.insert(slot) && !self.is_robbed);
                }
                return self.disk.run(op);
            }
            _ => return self.disk.run(op),
        };
        let is_on_hole = file == File::Blocks && self.holes.range(covered.clone()).next().is_some();
        assert!(!is_on_hole, "a slot that was given back is used");
        let growth = covered.end.saturating_sub(self.disk.file(file).len() / BLOCK_BYTES);
        self.room = self.room.checked_sub(growth).ok_or(DiskError::NoSpace)?;
        self.disk.run(op)
    }

    fn pass(&mut self, store: &mut Store, now: &mut Duration, millis: u64) {
        *now += Duration::from_millis(millis);
        for (id, op) in store.poll(*now).collect::<Vec<_>>() {
            store.complete(*now, id, self.run(op));
        }
    }

    /// Returns whether all were written.
    fn write(
        &mut self,
        store: &mut Store,
        now: &mut Duration,
        blocks: Range<u32>,
        value: u32,
    ) -> bool {
        for block in blocks {
            while store.room(1) != Room::Yes || (block % 8 == 0 && store.durable() < store.ticket())
            {
                if store.room(1) == Room::No {
                    return false;
                }
                self.pass(store, now, 3);
            }
            store.write(FIRST, block, data(value), Mark::Common);
        }
        true
    }
}

#[test]
fn copies_get_room_for_their_entries_from_free_slots_wherever_a_crash_falls() {
    for crash_after in (0..12).chain([100, 1000]) {
        let ((mut disk, mut store), mut now) = (Brimful::with_store(), Duration::from_secs(60));
        (0..=crash_after + 3).for_each(|_| disk.pass(&mut store, &mut now, 3));
        store = Brimful::start(&mut disk.disk);
        for value in 1..=6 {
            assert!(disk.write(&mut store, &mut now, 0..1500, value), "no room in round {value}");
        }
        (0..100).for_each(|_| disk.pass(&mut store, &mut now, 3));
        assert!(store.totals().dumps > 0 && !disk.holes.is_empty());
        assert_eq!(disk.disk.values(1500), [6; 1500]);
    }
}

#[test]
fn slots_are_not_given_back_for_ever_if_that_makes_no_room() {
    for (can_punch, most) in [(true, 800), (false, 16)] {
        let ((mut disk, mut store), mut now) = (Brimful::with_store(), Duration::from_secs(60));
        (disk.can_punch, disk.is_robbed) = (can_punch, true);
        (0..3000).for_each(|_| disk.pass(&mut store, &mut now, 100));
        let given = store.contents().set(Set::GivenBack).len();
        assert!((1..=most).contains(&given), "{given} slots");
    }
}

#[test]
fn nor_again_after_each_start() {
    let ((mut disk, mut store), mut now) = (Brimful::with_store(), Duration::from_secs(60));
    disk.is_robbed = true;
    for _ in 0..5 {
        (0..1000).for_each(|_| disk.pass(&mut store, &mut now, 100));
        store = Brimful::start(&mut disk.disk);
    }
    let given = store.contents().set(Set::GivenBack).len();
    assert!((1..=800).contains(&given), "{given} slots");
}
