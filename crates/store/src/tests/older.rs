//! The table at the top of `older::recovery`, and frames whose hashes hold but whose contents cannot.

use bytes::Bytes;
use fastrand::Rng;

use super::conversion::open;
use super::disk::Chaos;
use super::formats::unpack;
use super::rig::{data, value_in};
use crate::disk::{Disk, File, Op};
use crate::entry::Address;
use crate::format::{self, CommitHead, RING_START};
use crate::older::block_map::{Entry, Slot};
use crate::{Mark, Record, Set, SetOp, Tuning, VersionId, offset_of, older};

const VOLUME: VersionId = VersionId(0);
const FIRST_SLOT: u32 = 26;

/// Commit `n` is in blocks `2n` and `2n + 1` of the ring. It puts `n + 1` in block `n`, and that in slot `n`.
/// Each vouches for the one before it.
fn three_commits() -> Chaos {
    unpack("three-commits-6")
}

fn found(mut disk: Chaos) -> older::Recovered {
    older::recover_through(&mut disk, None).unwrap()
}

fn with(mut disk: Chaos, file: File, block: u32, parts: Vec<Bytes>) -> Chaos {
    disk.run(Op::WriteDurably { file, offset: offset_of(block), parts }).unwrap();
    disk
}

/// Beyond what its parity can mend.
fn without_commit(disk: Chaos, commit: u32) -> Chaos {
    with(disk, File::Blocks, RING_START + 2 * commit, vec![data(98), data(99)])
}

fn without_data(block: u32) -> Chaos {
    with(three_commits(), File::Blocks, FIRST_SLOT + block, vec![data(99)])
}

/// `blocks` ends just before this block's slot.
fn cut_at(block: u32) -> Chaos {
    let (whole, mut disk) = (three_commits(), three_commits());
    disk.files[File::Blocks as usize] = Default::default();
    let kept = whole.image(File::Blocks).blocks.range(..FIRST_SLOT + block);
    with(disk, File::Blocks, 0, kept.map(|it| it.1.clone()).collect())
}

/// With a fourth commit, as a forger or a bug would leave it.
fn ending_with(record: &Record) -> Chaos {
    let older::Recovered { superblock, end, .. } = found(three_commits());
    let head = CommitHead { start: end, synced: end.block, boot: superblock.revision };
    let body = postcard::to_stdvec(record).unwrap();
    let (frame, _) = format::frame_with_parity(superblock.store_id, &head, &body);
    let mut disk = with(three_commits(), File::Blocks, RING_START + 6, vec![frame]);
    let vouching = format::Superblock { synced: end.block + 2, ..superblock }.rewrite_durably(1);
    crate::opening::run_all(&mut disk, vouching).unwrap();
    disk
}

fn put_in_slot(slot: u32) -> Record {
    let entry = Entry { slot: Slot::at(slot), checksum: 0 };
    Record::Put { version: VOLUME, block: 9, entry, mark: Mark::Alone }
}

/// The first three blocks after a start, those that are marked, and the damage that it reports: to
/// data, and to the rest.
fn start(mut disk: Chaos, durable: Option<u64>) -> ([Option<u32>; 3], u64, bool, u64) {
    let store = open(&mut disk, durable, &[]).unwrap().start(&mut disk, Tuning::tiny()).unwrap();
    let (contents, flaws) = (store.contents(), store.flaws());
    assert_eq!(flaws.damaged_metadata, flaws.mended_metadata);
    let values = [0, 1, 2].map(|block| value_in(contents, &mut disk, VOLUME, block));
    (
        values,
        contents.set(Set::Changed(VOLUME)).len(),
        !flaws.data.is_empty(),
        flaws.damaged_metadata,
    )
}

/// That must come before any write.
#[track_caller]
fn refusal(disk: Chaos, durable: Option<u64>) -> String {
    format!("{:?}", open(&mut Chaos { life: Some(0), ..disk }, durable, &[]).err().unwrap())
}

#[test]
fn formats_1_to_3_are_named_and_not_taken_for_damage() {
    for format in 1..=3 {
        assert_eq!(
            refusal(unpack(&format!("format-{format}")), None),
            format!("Version({format})")
        );
    }
}

#[test]
fn an_older_stores_last_commit_with_a_torn_frame_or_torn_data_is_dropped_with_its_mark() {
    for disk in [without_commit(three_commits(), 2), without_data(2)] {
        assert_eq!(start(disk, None), ([Some(1), Some(2), Some(0)], 2, false, 0));
    }
}

#[test]
fn an_older_stores_last_commit_that_is_known_to_be_durable_loses_only_its_damaged_block() {
    let durable = Some(found(three_commits()).end.hash);
    for disk in [without_data(2), cut_at(2)] {
        assert_eq!(start(disk, durable), ([Some(1), Some(2), None], 3, true, 0));
    }
}

#[test]
fn an_older_store_that_was_cut_short_can_be_read_but_not_converted() {
    let (mut disk, durable) = (cut_at(1), Some(found(three_commits()).end.hash));
    assert_eq!(refusal(disk.clone(), durable), "CutShort");
    assert_eq!(refusal(ending_with(&put_in_slot(u32::MAX - 1)), None), "CutShort");
    let with_a_gap = with(three_commits(), File::Blocks, FIRST_SLOT, vec![data(0)]);
    assert_eq!(start(with_a_gap, None), ([None, Some(2), Some(3)], 3, true, 0));

    let old = older::recover_through(&mut disk, durable).unwrap();
    let contents = crate::convert_to_read(&mut disk, old).unwrap().contents;
    assert_eq!(
        [0, 1, 2].map(|it| value_in(&contents, &mut disk, VOLUME, it)),
        [Some(1), None, None]
    );
}

#[test]
fn damage_to_what_an_older_store_has_vouched_for_does_not_pass_for_a_torn_write() {
    assert_eq!(start(without_data(1), None).0, [Some(1), None, Some(3)]);
    let by_the_superblocks = without_commit(ending_with(&Record::Branch(VOLUME)), 3);
    for disk in [without_commit(three_commits(), 1), by_the_superblocks] {
        assert_eq!(refusal(disk, None), r#"Damaged("commit log")"#);
    }
}

#[test]
fn an_older_stores_mended_commit_is_reported_unless_a_crash_may_have_torn_it() {
    for block in 2..6 {
        let disk = with(three_commits(), File::Blocks, RING_START + block, vec![data(99)]);
        assert_eq!(
            start(disk, None),
            ([Some(1), Some(2), Some(3)], 3, false, u64::from(block < 4))
        );
    }
}

#[test]
fn any_one_block_of_an_older_stores_ring_or_checkpoint_may_be_lost_but_not_a_whole_frame() {
    let (whole, mut rng) = (unpack("format-6"), Rng::with_seed(1));
    let (superblock, expected) = (found(whole.clone()).superblock, start(whole.clone(), None));
    let checkpoint = superblock.checkpoint;
    let frames = (0..).take_while(|&block| offset_of(block) < checkpoint.bytes);
    let ring = (0..superblock.first_slot()).map(|it| (File::Blocks, it));
    for (file, block) in ring.chain(frames.clone().map(|it| (checkpoint.file(), it))) {
        let mut disk = whole.clone();
        disk.damage(Address { file, block }, &mut rng);
        assert_eq!(found(disk.clone()).end, found(whole.clone()).end);
        let (values, marks, _, reported) = start(disk, None);
        assert_eq!((values, marks), (expected.0, expected.1));
        assert!(reported == 1 || (file == File::Blocks && block >= RING_START));
    }
    for block in frames.step_by(2) {
        let disk = with(whole.clone(), checkpoint.file(), block, vec![data(98), data(99)]);
        assert_eq!(refusal(disk, None), r#"Damaged("checkpoint")"#);
    }
}

#[test]
fn an_older_stores_slot_that_two_blocks_share_or_that_lies_in_the_ring_is_refused() {
    for slot in [FIRST_SLOT, RING_START] {
        assert_eq!(refusal(ending_with(&put_in_slot(slot)), None), r#"Damaged("map")"#);
    }
}

#[test]
fn an_older_stores_marks_outside_the_volume_are_refused() {
    let end = found(three_commits()).volume_blocks();
    let outside =
        Record::Edit { set: Set::Unsent, op: SetOp::Union, blocks: (end..end + 1).into() };
    assert_eq!(refusal(ending_with(&outside), None), r#"Damaged("commit log")"#);
}
