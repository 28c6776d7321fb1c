//! What a start makes of the superblocks, the checkpoint and the last commit.

use std::time::Duration;

use bytes::Bytes;

use super::disk::{Chaos, Ruin};
use super::format_7::has_twins;
use super::rig::{Rig, data, value_in};
use crate::disk::{Disk, File, Op};
use crate::entry::{Address, Source, TWIN_SUPERBLOCK};
use crate::format::{self, RING_START, SUPERBLOCK_SEED, VERSION};
use crate::opening::read_superblock;
use crate::{Mark, OpenError, Set, Tuning, VersionId, offset_of, recover};

const VOLUME: VersionId = VersionId(0);

fn written() -> Rig {
    let mut rig = Rig::new(64, Tuning::tiny());
    (1..=60).for_each(|value| rig.write([(value % 3, value)]));
    rig
}

fn overwrite(disk: &mut Chaos, file: File, block: u32, parts: Vec<Bytes>) {
    disk.run(Op::WriteDurably { file, offset: offset_of(block), parts }).unwrap();
}

#[test]
fn a_newer_format_is_refused_with_its_number_and_the_remedy() {
    for copy in 0..RING_START {
        let mut disk = written().disk;
        let (frame, _) = format::frame(SUPERBLOCK_SEED, &(VERSION + 1), b"a layout yet to come");
        overwrite(&mut disk, File::Blocks, copy, vec![frame]);
        let error = recover(&mut disk).err().unwrap().to_string();
        assert!(error.contains(&format!("format {}", VERSION + 1)), "{error}");
        assert!(error.ends_with("upgrade twinvol"), "{error}");
    }
}

#[test]
fn either_superblock_is_enough_and_a_start_mends_the_other_first() {
    for copy in 0..RING_START {
        let mut disk = written().disk;
        disk.unreadable.insert(Address { file: File::Blocks, block: copy });
        let good = |disk: &Chaos| disk.image(File::Blocks).blocks[&(1 - copy)].clone();
        for steps in 0..20 {
            let mut dying = Chaos { life: Some(steps), ..disk.clone() };
            let _ = recover(&mut dying).unwrap().start(&mut dying, Tuning::tiny());
            assert!(dying.unreadable.is_empty() || good(&dying) == good(&disk));
        }
        let mut disk = Rig::open(disk, Tuning::tiny()).disk;
        overwrite(&mut disk, File::Blocks, 1 - copy, vec![data(1)]);
        assert_eq!(Rig::open(disk.clone(), Tuning::tiny()).read(0..1), [(0, Some(60))]);
        overwrite(&mut disk, File::Blocks, copy, vec![data(1)]);
        if has_twins() {
            assert_eq!(Rig::open(disk.clone(), Tuning::tiny()).read(0..1), [(0, Some(60))]);
            overwrite(&mut disk, TWIN_SUPERBLOCK.file, TWIN_SUPERBLOCK.block, vec![data(1)]);
        }
        assert!(matches!(recover(&mut disk), Err(OpenError::Damaged("superblock"))));
    }
}

#[test]
fn a_checkpoint_that_has_lost_any_whole_frame_is_refused() {
    let mut whole = written().disk;
    let checkpoint = read_superblock(&mut whole).unwrap().0.checkpoint;
    let blocks = whole.image(checkpoint.file()).blocks.iter();
    let frames = blocks
        .filter(|it| offset_of(*it.0) < checkpoint.bytes && format::frame_bytes(it.1).is_some());
    assert!(frames.clone().count() > 1);
    for (&block, _) in frames {
        let mut disk = whole.clone();
        overwrite(&mut disk, checkpoint.file(), block, vec![data(1), data(2)]);
        if let Some(twin) = checkpoint.file().twin().filter(|_| has_twins()) {
            assert_eq!(Rig::open(disk.clone(), Tuning::tiny()).read(0..1), [(0, Some(60))]);
            overwrite(&mut disk, twin, block, vec![data(1), data(2)]);
        }
        assert!(matches!(recover(&mut disk), Err(OpenError::Damaged("checkpoint"))));
    }
}

#[test]
fn a_last_commit_that_is_known_to_be_durable_loses_only_its_damaged_block() {
    let mut rig = Rig::new(64, Tuning::tiny());
    rig.write([(0, 1)]);
    let earlier = rig.store.durable_commit();
    rig.write([(3, 7), (4, 7), (5, 7)]);
    let entries =
        recover(&mut rig.disk).unwrap().contents.load_now(&mut rig.disk, 4..5).entries(VOLUME);
    let Source::Disk(Address { file, block }) = entries[0].1.source else {
        panic!("it is written")
    };
    overwrite(&mut rig.disk, file, block, vec![data(9)]);
    let kept = [Some(7), None, Some(7)];
    for (durable, expected) in [(rig.store.durable_commit(), kept), (earlier, [Some(0); 3])] {
        let mut disk = rig.disk.clone();
        let found = crate::recover_through(&mut disk, Some(durable)).unwrap();
        let store = found.start(&mut disk, Tuning::tiny()).unwrap();
        assert_eq!([3, 4, 5].map(|it| value_in(store.contents(), &mut disk, VOLUME, it)), expected);
        assert_eq!(store.contents().set(Set::Changed(VOLUME)).contains(4), expected == kept);
        assert_eq!(store.flaws().data.len(), usize::from(expected == kept));
    }
}

#[test]
fn carried_commits_are_put_back_through_a_power_loss_at_every_step() {
    let mut rig = Rig::new(64, Tuning::default());
    rig.pass(Duration::from_secs(1));
    let (earlier, mut carried) = (rig.disk.clone(), Vec::new());
    for block in 0..3 {
        rig.store.write(VOLUME, block, data(block + 1), Mark::Alone);
        rig.poll();
        carried.push(rig.store.hand_out(usize::MAX).unwrap().1);
        rig.commit();
    }
    let durable = rig.store.durable_commit();
    let start = |disk: &mut Chaos| {
        let mut found = crate::recover_through(disk, Some(durable))?;
        found.put_back(&carried)?;
        found.start(disk, Tuning::default())
    };
    for steps in (0..16).cycle().take(64) {
        let mut disk = Chaos { life: Some(steps), ..earlier.clone() };
        let _ = start(&mut disk);
        disk.life = None;
        disk.lose_power(&mut rig.rng);
        let store = start(&mut disk).unwrap_or_else(|error| panic!("after {steps} steps: {error}"));
        let values = [0, 1, 2].map(|it| value_in(store.contents(), &mut disk, VOLUME, it));
        assert_eq!(values, [1, 2, 3].map(Some), "after {steps} steps");
    }
}

/// And the echoes of those blocks.
fn spoil_log(rig: &Rig, positions: std::ops::Range<u64>) -> Chaos {
    let mut disk = rig.disk.clone();
    let blocks = positions.map(|it| rig.store.contents.recent.zones.address(it).unwrap());
    for (Address { file, block }, value) in rig.all_copies(blocks).into_iter().zip(90..) {
        overwrite(&mut disk, file, block, vec![data(value)]);
    }
    disk
}

#[test]
fn a_mended_commit_is_reported_unless_a_crash_may_have_torn_it() {
    let mut rig = Rig::new(64, Tuning::default());
    rig.pass(Duration::from_secs(1));
    let heads = [1, 2].map(|value| {
        rig.write([(value, value)]);
        rig.store.commits.durable_end.block - 3
    });
    for (head, reported) in heads.into_iter().zip([1, 0]) {
        for position in [head, head + 1] {
            let mut opened = Rig::open(spoil_log(&rig, position..position + 1), Tuning::default());
            assert_eq!(opened.store.flaws().damaged_metadata, reported);
            assert_eq!(opened.read(0..3), [(1, Some(1)), (2, Some(2))]);
        }
    }
}

#[test]
fn damage_to_the_commit_that_vouched_for_damaged_data_does_not_pass_for_a_torn_write() {
    let mut rig = Rig::new(64, Tuning::default());
    rig.pass(Duration::from_secs(1));
    rig.write([(1, 1)]);
    let its_data = rig.store.commits.durable_end.block - 1;
    rig.pass(Duration::from_secs(1));
    let mut disk = spoil_log(&rig, its_data..rig.store.commits.durable_end.block);
    assert!(matches!(recover(&mut disk), Err(OpenError::Damaged("commit log"))));
}

#[test]
fn a_commit_that_takes_several_writes_is_found_whole() {
    let mut rig = Rig::new(600, Tuning::default());
    rig.write((0..600).zip(1..));
    rig.restart();
    assert_eq!(rig.read(0..600), Vec::from_iter((0..600).zip((1..).map(Some))));
}

#[test]
fn a_commit_that_outlived_a_torn_one_does_not_follow_that_ones_replacement() {
    let tuning = Tuning { overlap_blocks: 1, ..Tuning::default() };
    let mut rig = Rig::new(64, tuning.clone());
    rig.pass(Duration::from_secs(1));
    let head = rig.store.commits.end.block;
    for block in [1, 2] {
        rig.store.write(VOLUME, block, data(block), Mark::Alone);
        rig.poll();
    }
    assert_eq!(rig.store.commits.in_flight(), 2);
    rig.commit();

    let mut rig = Rig::open(spoil_log(&rig, head..head + 2), tuning);
    rig.write([(3, 3)]);
    assert_eq!(rig.store.commits.end.block, head + 3);
    rig.restart();
    assert_eq!(rig.read(0..64), [(3, Some(3))]);
}

#[test]
fn a_lost_page_that_spans_a_sparse_volume_is_gone_through_in_small_slices() {
    const LAST: u32 = (1 << 21) - 1;
    let mut rig = Rig::new(LAST + 1, Tuning::tiny());
    rig.write([(0, 1), (LAST, 2)]);
    rig.sweep_all();
    for file in [File::Map, File::MapTwin] {
        rig.disk.files[file as usize].visible.blocks.clear();
    }
    let (found, before) = (recover(&mut rig.disk).unwrap(), crate::lookups());
    assert!(matches!(found.start(&mut rig.disk, Tuning::tiny()), Err(OpenError::Damaged("map"))));
    assert!(crate::lookups() - before < u64::from(LAST / 4));
}

/// U520. The owner's copy of the older data is in the first commit after the start, and that is torn.
#[test]
fn a_commit_that_is_dropped_does_not_end_the_doubt_about_the_one_before() {
    let mut rig = Rig::new(1000, Tuning::default());
    let write = |rig: &mut Rig, block, value| {
        rig.write([(block, value)]);
        let entry = rig.look_up(|map| map.load(block..block + 1)?.entry(VOLUME, block));
        let Source::Disk(address) = entry.source else { panic!("it is durable") };
        address
    };
    let restart = |rig: &mut Rig| {
        rig.kill(true);
        let recovered = recover(&mut rig.disk).unwrap();
        let older = recovered.doubts.covered.iter().map(|&(block, _, old)| (block, old)).collect();
        let older = crate::read_now(&mut rig.disk, older).0;
        let torn_commits = recovered.torn_commits;
        rig.start(recovered);
        (Vec::from_iter(older.into_iter().map(|it| (it.number, it.data))), torn_commits)
    };
    write(&mut rig, 7, 1);
    let unreadable = write(&mut rig, 7, 2);
    rig.disk.unreadable.insert(unreadable);
    assert_eq!(restart(&mut rig), (vec![(7, Some(data(1)))], 0));
    let torn = write(&mut rig, 8, 3);
    rig.disk.ruin(torn.file, torn.block..torn.block + 1, Ruin::Zeros);
    assert_eq!(restart(&mut rig), (vec![(7, Some(data(1)))], 1));
    write(&mut rig, 8, 4);
    assert_eq!(restart(&mut rig), (vec![], 0));
}
