//! A copy's changed blocks, on their way out of memory and back.

use std::time::Duration;

use super::rig::Rig;
use crate::disk::File;
use crate::entry::Address;
use crate::{BlockSet, CHUNK_BLOCKS, Record, Set, SetOp, Tuning, VersionId};

const BLOCKS: u32 = 8 * CHUNK_BLOCKS;

fn with_a_copy(tuning: Tuning, marks: &BlockSet) -> (Rig, VersionId) {
    add_a_copy(Rig::new(BLOCKS, tuning), marks)
}

fn add_a_copy(mut rig: Rig, marks: &BlockSet) -> (Rig, VersionId) {
    let copy = rig.store.branch(rig.store.contents().volume());
    let mut left = marks.clone();
    while !left.is_empty() {
        assert!(rig.has_room(0));
        let blocks = left.take_front(1);
        rig.store.log(Record::Edit { set: Set::Changed(copy), op: SetOp::Union, blocks });
        rig.commit();
    }
    (rig, copy)
}

fn few_marks() -> BlockSet {
    (0..1000).step_by(3).chain((0..BLOCKS).step_by(200_003)).collect()
}

fn read_back(rig: &mut Rig, copy: VersionId) -> BlockSet {
    let (mut all, mut from) = (BlockSet::new(), 0);
    while from < BLOCKS {
        let (part, end) =
            rig.look_up(|map| map.changed_from(copy, from).map(|it| (it.0.clone(), it.1)));
        all.union_with(&part.within(from..end));
        from = end;
    }
    all
}

fn park(rig: &mut Rig, copy: VersionId) {
    rig.store.park(copy);
    rig.pass(Duration::from_secs(1));
    let in_memory = rig.store.contents().set(Set::Changed(copy)).len();
    assert!(in_memory <= rig.tuning.paging.unparked_blocks, "{in_memory}");
}

#[test]
fn dense_and_sparse_marks_leave_memory_and_read_back_the_same() {
    let (dense, sparse) = (0..3 * CHUNK_BLOCKS, 3 * CHUNK_BLOCKS..BLOCKS);
    let marks = dense.step_by(2).chain(sparse.step_by(60)).collect();
    let (mut rig, copy) = with_a_copy(Tuning::default(), &marks);
    park(&mut rig, copy);
    assert_eq!(read_back(&mut rig, copy), marks);
}

#[test]
fn marks_outlast_a_power_loss_at_any_step_of_parking_and_their_cells_are_freed_with_the_copy() {
    for steps in 0..40 {
        let (mut rig, copy) = with_a_copy(Tuning::tiny(), &few_marks());
        rig.store.park(copy);
        for _ in 0..steps {
            rig.store.demand_commit();
            rig.poll();
            if !rig.outstanding.is_empty() {
                rig.complete(0);
            }
        }
        rig.restart();
        assert_eq!(read_back(&mut rig, copy), few_marks());
        park(&mut rig, copy);
        let dumps = rig.store.totals().dumps;
        while steps == 0 && rig.store.totals().dumps == dumps {
            rig.write((0..8).map(|block| (block, 1)));
            rig.pass(Duration::from_millis(5));
        }
        rig.restart();
        assert_eq!(read_back(&mut rig, copy), few_marks());
        let cells = BlockSet::from_iter(rig.store.contents.parked.lots().map(|it| it.cell));
        assert!(
            cells.len() > 2 && rig.store.space.usable[File::Map].intersection(&cells).is_empty()
        );
        rig.store.log(Record::Drop(copy));
        rig.pass(Duration::from_secs(2));
        let kept = cells.intersection(&rig.store.contents.reserved[File::Map]);
        let segments = rig.store.contents.directory.len();
        assert!(kept.without(&rig.store.space.usable[File::Map]).len() <= segments);
    }
}

#[test]
fn the_scrub_mends_any_one_block_of_parked_marks() {
    let (mut rig, copy) = with_a_copy(Tuning::tiny(), &few_marks());
    park(&mut rig, copy);
    let lot = rig.store.contents.parked.lots().next().unwrap();
    for index in 0..lot.length {
        let block = lot.cell * rig.tuning.paging.geometry.cell_blocks + index;
        rig.disk.flip(Address { file: File::Map, block }, &mut rig.rng);
        (0..100).for_each(|_| _ = rig.pass(Duration::from_secs(1)));
        assert_eq!(rig.store.flaws().mended_metadata, u64::from(index) + 1);
    }
    assert_eq!(read_back(&mut rig, copy), few_marks());
}

#[test]
fn reads_that_fail_or_lie_for_a_moment_only_delay_parked_marks() {
    for lies in [false, true] {
        let (mut rig, copy) = with_a_copy(Tuning::tiny(), &few_marks());
        park(&mut rig, copy);
        rig.disk.flaky = Some((100, lies, rig.rng.fork()));
        assert!(rig.store.map().changed_from(copy, 0).is_none());
        rig.pass(Duration::from_secs(1));
        rig.disk.flaky = None;
        assert_eq!(read_back(&mut rig, copy), few_marks());
        assert_eq!(rig.store.failure(), None);
    }
}

/// K20. Some are parked before the conversion, and some after.
#[test]
fn parked_marks_outlast_a_bad_stretch_of_the_map_and_then_one_of_its_twin() {
    for is_parked_first in [false, true] {
        let (mut rig, copy) = add_a_copy(Rig::of_format_7(BLOCKS, Tuning::tiny()), &few_marks());
        is_parked_first.then(|| park(&mut rig, copy));
        rig.convert();
        park(&mut rig, copy);
        assert_eq!(rig.store.take_metadata_flaws(), [0, 0]);
        for file in [File::Map, File::MapTwin, File::Map] {
            rig.restart();
            rig.disk.ruin(file, 0..256, super::disk::Ruin::Errors);
            assert_eq!(read_back(&mut rig, copy), few_marks());
            rig.pass(Duration::from_secs(1));
        }
    }
}
