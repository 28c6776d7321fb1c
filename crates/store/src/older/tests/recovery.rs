//! The table at the top of `recovery`, and frames whose hashes hold but whose contents cannot.

use super::bench::{Bench, FIRST, MemoryDisk, VOLUME_BLOCKS, data};
use crate::disk::{Disk, DiskError, File, Op, Outcome};
use crate::format::{self, RING_START, SUPERBLOCK_SEED, VERSION};
use crate::older::{Entry, recover};
use crate::{Mark, OpenError, Record, Set, SetOp, Tuning};

/// Commit `n` is in blocks `2n` and `2n + 1` of the ring, and puts `n + 1` in block `n`. Each vouches for the one
/// before it.
fn three_commits() -> Bench {
    let mut bench = Bench::new();
    (0..3).for_each(|block| bench.write(block, block + 1));
    bench
}

fn spoil(disk: &mut MemoryDisk, file: File, block: u32) {
    disk.block(file, block)[17] ^= 1;
}

/// Beyond what its parity can mend.
fn spoil_commit(disk: &mut MemoryDisk, commit: u32) {
    (0..2).for_each(|block| spoil(disk, File::Blocks, RING_START + 2 * commit + block));
}

fn spoil_data(bench: &mut Bench, block: u32) {
    let slot = bench.entry(block).slot.index();
    spoil(&mut bench.disk, File::Blocks, slot);
}

#[track_caller]
fn assert_damaged(disk: &mut MemoryDisk, part: &str) {
    let error = recover(disk).and_then(|found| found.start(disk, Tuning::tiny())).err();
    assert!(matches!(error, Some(OpenError::Damaged(found)) if found == part), "{error:?}");
}

#[test]
fn a_newer_format_is_refused_with_its_number_and_the_remedy() {
    for copy in 0..RING_START {
        let mut disk = three_commits().disk;
        let (frame, _) = format::frame(SUPERBLOCK_SEED, &(VERSION + 1), b"a layout yet to come");
        disk.block(File::Blocks, copy).copy_from_slice(&frame);
        let error = recover(&mut disk).err().unwrap().to_string();
        assert!(error.contains(&format!("format {}", VERSION + 1)), "{error}");
        assert!(error.ends_with("upgrade twinvol"), "{error}");
    }
}

#[test]
fn either_superblock_is_enough_and_a_start_mends_the_other() {
    let mut bench = Bench::new();
    (1..=100).for_each(|value| bench.write(0, value));
    for copy in 0..RING_START {
        let mut disk = bench.disk.clone();
        spoil(&mut disk, File::Blocks, copy);
        let mut mended = Bench::open(disk.clone()).disk;
        spoil(&mut mended, File::Blocks, 1 - copy);
        assert_eq!(mended.values(1), [100]);
        spoil(&mut disk, File::Blocks, 1 - copy);
        assert_damaged(&mut disk, "superblock");
    }
}

/// Loses power in its first write, and garbles that block.
struct Tearing(MemoryDisk);

impl Disk for Tearing {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        self.0.length(file)
    }

    fn run(&mut self, op: Op) -> Outcome {
        let Op::Write { file, offset, .. } = op else { return self.0.run(op) };
        self.0.run(Op::Write { file, offset, parts: vec![data(1)] })?;
        Err(DiskError::Io("the power is gone".into()))
    }
}

#[test]
fn a_power_loss_at_a_start_spares_the_only_good_superblock() {
    for copy in 0..RING_START {
        let mut disk = Tearing(three_commits().disk);
        spoil(&mut disk.0, File::Blocks, copy);
        assert!(recover(&mut disk).unwrap().start(&mut disk, Tuning::tiny()).is_err());
        assert_eq!(disk.0.values(3), [1, 2, 3]);
    }
}

#[test]
fn a_last_commit_with_a_torn_frame_or_torn_data_is_dropped_with_its_mark() {
    let (mut torn_frame, mut torn_data) = (three_commits(), three_commits());
    spoil_commit(&mut torn_frame.disk, 2);
    spoil_data(&mut torn_data, 2);
    for disk in [torn_frame.disk, torn_data.disk] {
        let mut bench = Bench::open(disk);
        assert_eq!(*bench.store.contents().set(Set::Changed(FIRST)), (0..2).into());
        bench.write(3, 4);
        assert_eq!(bench.disk.values(4), [1, 2, 0, 4]);
    }
}

#[test]
fn a_last_commit_that_is_known_to_be_durable_loses_only_its_damaged_block() {
    let mut bench = three_commits();
    let earlier = bench.store.durable_commit();
    (3..6).for_each(|block| bench.store.write(FIRST, block, data(7), Mark::Alone));
    bench.run();
    spoil_data(&mut bench, 4);
    let kept = [Some(7), None, Some(7)];
    for (durable, expected) in [(bench.store.durable_commit(), kept), (earlier, [Some(0); 3])] {
        let mut disk = bench.disk.clone();
        let found = crate::older::recover_through(&mut disk, Some(durable)).unwrap();
        let store = found.start(&mut disk, Tuning::tiny()).unwrap();
        let value = |block| disk.value(block, store.contents().place(FIRST, block));
        assert_eq!([3, 4, 5].map(value), expected);
        assert_eq!(store.flaws().data.len(), usize::from(expected == kept));
    }
}

#[test]
fn a_last_commit_that_was_durable_may_lie_beyond_the_files_end_but_no_earlier_one() {
    let bench = three_commits();
    let start_without = |block| {
        let mut disk = bench.disk.clone();
        disk.file(File::Blocks).truncate(bench.entry(block).slot.offset().try_into().unwrap());
        let found =
            crate::older::recover_through(&mut disk, Some(bench.store.durable_commit())).unwrap();
        found.start(&mut disk, Tuning::tiny()).map(|store| (store, disk))
    };
    assert!(matches!(start_without(1), Err(OpenError::CutShort)));
    let (store, mut disk) = start_without(2).unwrap();
    assert!(!store.flaws().data.is_empty());
    let again = Bench::open(disk.clone());
    let value = |block| disk.value(block, again.store.contents().place(FIRST, block));
    assert_eq!([0, 1, 2].map(value), [Some(1), Some(2), None]);
}

#[test]
fn damage_to_a_commit_that_is_vouched_for_is_refused() {
    let (by_a_later_write, mut by_an_idle_commit) = (three_commits(), three_commits());
    by_an_idle_commit.rest();
    let by_a_start = Bench::open(three_commits().disk);
    for (mut bench, commit) in [(by_a_later_write, 1), (by_an_idle_commit, 2), (by_a_start, 2)] {
        spoil_commit(&mut bench.disk, commit);
        assert_damaged(&mut bench.disk, "commit log");
    }
}

#[test]
fn damage_to_data_that_is_vouched_for_costs_only_that_block() {
    let mut bench = three_commits();
    spoil_data(&mut bench, 1);
    let contents = recover(&mut bench.disk).unwrap().contents;
    let value = |block| bench.disk.value(block, contents.place(FIRST, block));
    assert_eq!([0, 1, 2].map(value), [Some(1), None, Some(3)]);
}

#[test]
fn damage_to_the_commit_that_vouched_for_damaged_data_does_not_pass_for_a_torn_write() {
    let mut bench = three_commits();
    bench.rest();
    spoil_data(&mut bench, 2);
    spoil_commit(&mut bench.disk, 3);
    assert_damaged(&mut bench.disk, "commit log");
}

#[test]
fn damage_to_any_frame_of_the_checkpoint_is_refused() {
    let mut bench = Bench::new();
    (1..=60).for_each(|value| bench.write(value % 8, value));
    let checkpoint = bench.disk.superblock().checkpoint;
    assert!(checkpoint.number > 0);
    for block in (0..).step_by(2).take_while(|&block| crate::offset_of(block) < checkpoint.bytes) {
        let mut disk = bench.disk.clone();
        (block..block + 2).for_each(|block| disk.block(checkpoint.file(), block)[16] ^= 1);
        assert_damaged(&mut disk, "checkpoint");
    }
}

/// Fails every read that covers this block.
struct BadSector(MemoryDisk, File, u64);

impl Disk for BadSector {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        self.0.length(file)
    }

    fn run(&mut self, op: Op) -> Outcome {
        match op {
            Op::Read { file, offset, bytes }
                if file == self.1 && (offset..offset + bytes as u64).contains(&self.2) =>
            {
                Err(DiskError::Io("unreadable".into()))
            }
            op => self.0.run(op),
        }
    }
}

#[test]
fn any_one_block_of_the_ring_or_the_checkpoint_may_be_lost_and_a_start_mends_it() {
    let (mut bench, key, mut rng) =
        (Bench::new(), crate::NoteKey(7, 7), fastrand::Rng::with_seed(1));
    for value in 1..=60 {
        // Frames of one to three blocks, some of which wrap.
        let note = Vec::from_iter((0..rng.usize(1..9000)).map(|_| rng.u8(..)));
        bench.store.log(Record::Note { key, bytes: note.clone().into() });
        bench.write(value % 8, value);
        let (values, checkpoint) = (bench.disk.values(8), bench.disk.superblock().checkpoint);
        let ring = (RING_START..bench.disk.superblock().first_slot()).map(|it| (File::Blocks, it));
        let frames = (0..).take_while(|&block| crate::offset_of(block) < checkpoint.bytes);
        for (file, block) in ring.chain(frames.map(|it| (checkpoint.file(), it))) {
            let mut disk = BadSector(bench.disk.clone(), file, crate::offset_of(block));
            assert_eq!(recover(&mut disk).unwrap().contents.note(key), note);
            let (mut disk, was_needed) = (disk.0, bench.disk.block(file, block).to_vec());
            match rng.u8(..3) {
                0 => disk.block(file, block).fill(0),
                1 => rng.fill(disk.block(file, block)),
                _ => disk.block(file, block)[rng.usize(..20)] ^= 1 << rng.u8(..8),
            }
            let mut opened = Bench::open(disk);
            assert_eq!(opened.store.contents().note(key), note);
            assert_eq!(opened.disk.values(8), values);
            let flaws = opened.store.flaws();
            assert_eq!(flaws.damaged_metadata, flaws.mended_metadata);
            if file != File::Blocks {
                assert_eq!(flaws.damaged_metadata, 1);
                assert!(opened.disk.block(file, block) == was_needed);
            }
            assert_eq!(Bench::open(opened.disk).store.flaws().damaged_metadata, 0);
        }
    }
}

#[test]
fn a_mended_commit_is_reported_unless_a_crash_may_have_torn_it() {
    for (commit, reported) in [(1, 1), (2, 0)] {
        for block in 0..2 {
            let mut disk = three_commits().disk;
            spoil(&mut disk, File::Blocks, RING_START + 2 * commit + block);
            let mut opened = Bench::open(disk);
            assert_eq!(opened.store.flaws().damaged_metadata, reported);
            assert_eq!(opened.disk.values(3), [1, 2, 3]);
        }
    }
}

/// A store whose log ends with this record, as a forger or a bug would leave it.
fn ending_with(record: impl FnOnce(Entry) -> Record) -> MemoryDisk {
    let mut bench = three_commits();
    bench.store.log(record(bench.entry(0)));
    bench.rest();
    bench.disk
}

fn put_in_slot(slot: u32) -> Record {
    let entry = Entry { slot: crate::Slot::at(slot), checksum: 0 };
    Record::Put { version: FIRST, block: 9, entry, mark: Mark::Alone }
}

#[test]
fn a_slot_that_two_blocks_share_or_that_lies_in_the_ring_is_refused() {
    assert_damaged(&mut ending_with(|taken| put_in_slot(taken.slot.index())), "map");
    assert_damaged(&mut ending_with(|_| put_in_slot(RING_START)), "map");
}

#[test]
fn a_file_that_ends_before_its_last_slot_can_be_read_but_not_started() {
    let mut disk = ending_with(|_| put_in_slot(u32::MAX - 1));
    assert_eq!(disk.values(3), [1, 2, 3]);
    let started = recover(&mut disk).unwrap().start(&mut disk, Tuning::tiny());
    assert!(matches!(started, Err(OpenError::CutShort)));
}

#[test]
fn marks_outside_the_volume_are_refused() {
    let blocks = (VOLUME_BLOCKS..VOLUME_BLOCKS + 1).into();
    let outside = Record::Edit { set: Set::Changed(FIRST), op: SetOp::Union, blocks };
    assert_damaged(&mut ending_with(|_| outside), "commit log");
}
