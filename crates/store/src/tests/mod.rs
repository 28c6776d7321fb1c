//! The store by itself, on a disk in memory. Crashes at every step are the simulator's business.

mod bench;
mod golden;
mod no_room;
mod recovery;

use std::time::Duration;

use self::bench::{Bench, data};
use crate::block_map::BlockMap;
use crate::disk::{File, Op};
use crate::{Mark, Record, Set, SetOp, View, offset_of};

#[test]
fn overwriting_reuses_slots_and_leaves_the_files_bounded() {
    let mut bench = Bench::new();
    let mut overwrite = |rounds| {
        (0..rounds).for_each(|round: u32| bench.write(round % 4, round + 1));
        File::ALL.map(|file| bench.disk.file(file).len())
    };
    let early = overwrite(200);
    assert_eq!(overwrite(2000), early);
    assert!(early[0] as u64 <= offset_of(64), "{early:?}");
    bench.rest();
    assert_eq!(bench.store.used_bytes(), offset_of(4));
    assert_eq!(bench.disk.values(View::Volume, 4), [1997, 1998, 1999, 2000]);
}

#[test]
fn an_image_holds_its_slots_until_it_is_dropped() {
    let mut bench = Bench::new();
    (0..3).for_each(|block| bench.write(block, 1));
    let image = bench.store.freeze();
    (0..100).for_each(|round| bench.write(round % 2, 2));
    bench.rest();
    assert_eq!(bench.disk.values(View::Image(image), 3), [1, 1, 1]);
    assert_eq!(bench.store.used_bytes(), offset_of(5));
    bench.store.log(Record::Drop(image));
    bench.rest();
    assert_eq!(bench.store.used_bytes(), offset_of(3));
}

#[test]
fn an_image_that_is_dropped_in_a_long_snapshot_frees_its_slots_before_the_end_of_that() {
    for steps in 0..40 {
        let mut bench = Bench::new();
        (0..256).for_each(|block| bench.write(block << 12, 1));
        let image = bench.store.freeze();
        bench.write(0, 2);
        // So that some of the steps fall in the sets, and the rest in the volume's map.
        let blocks = (0..30 * 256).into();
        bench.store.log(Record::Edit { set: Set::Doubt, op: SetOp::Union, blocks });
        let is_scanning = |bench: &Bench| bench.store.contents().maps().all(BlockMap::is_scanning);
        while !is_scanning(&bench) {
            bench.write(0, 2);
        }
        let snapshots = bench.store.totals().snapshots + 1;
        (0..steps).for_each(|_| bench.run());
        bench.store.log(Record::Drop(image));
        (0..5).for_each(|_| bench.write(0, 2));
        assert_eq!(bench.store.contents().maps().count(), 1, "after {steps} steps");
        assert!(is_scanning(&bench), "the snapshot was too short for {steps} steps");

        while bench.store.totals().snapshots < snapshots {
            bench.run();
        }
        let bench = Bench::open(bench.disk);
        assert_eq!(bench.store.used_bytes(), offset_of(256));
        assert_eq!(bench.store.contents().set(Set::Doubt).len(), 30 * 256);
    }
}

#[test]
fn an_excerpt_holds_only_its_own_slots_through_checkpoints_and_restarts() {
    let mut bench = Bench::new();
    (0..3).for_each(|block| bench.write(block, 1));
    let image = bench.store.excerpt([1, 3].into_iter().collect());
    bench.run();
    let mut bench = Bench::open(bench.disk);
    (0..1000).for_each(|round| bench.write(round % 4, 2));
    assert!(bench.store.totals().snapshots > 0, "no snapshot was made");
    let mut bench = Bench::open(bench.disk);
    assert_eq!(bench.disk.values(View::Image(image), 4), [0, 1, 0, 0]);
    assert_eq!(bench.store.used_bytes(), offset_of(5));
    bench.store.log(Record::Drop(image));
    bench.rest();
    assert_eq!(bench.store.used_bytes(), offset_of(4));
}

#[test]
fn going_back_at_any_step_of_a_snapshot_is_recovered_at_every_later_one() {
    let mut interrupted = 0;
    for steps in 0..160 {
        let mut bench = Bench::new();
        (0..40).for_each(|block| bench.write(block << 12, 1));
        let image = bench.store.freeze();
        bench.write(0, 2);
        bench.write(1, 2);
        (0..steps / 2).for_each(|_| bench.write(2, 2));
        // Every other time, with a frame still on its way to the disk.
        bench.now += Duration::from_millis(3);
        let under_way = if steps % 2 == 1 { bench.store.poll(bench.now).collect() } else { vec![] };
        interrupted += u32::from(bench.store.contents().maps().any(BlockMap::is_scanning));
        let aside = bench.store.go_back(image);
        bench.store.log(Record::Drop(image));
        bench.complete(under_way);
        let snapshots = bench.store.totals().snapshots;
        while bench.store.totals().snapshots == snapshots {
            bench.write(3, 3);
            let found = crate::recover(&mut bench.disk).unwrap().contents;
            let mut value = |view, block| bench.disk.value(block, found.place(view, block));
            assert_eq!([0, 1].map(|block| value(View::Volume, block)), [Some(1), Some(0)]);
            assert_eq!([0, 1].map(|block| value(View::Image(aside), block)), [Some(2); 2]);
        }
    }
    assert!(interrupted >= 4, "{interrupted}");
}

#[test]
fn a_slot_is_not_reused_under_a_read() {
    let mut bench = Bench::new();
    bench.write(0, 1);
    let entry = bench.store.contents().underlying(0).unwrap();
    bench.store.read(vec![(0, entry)]);
    let slow: Vec<_> = bench.store.poll(bench.now).collect();
    for value in 2..100 {
        bench.store.write(0, data(value), Mark::Alone);
        bench.run();
    }
    bench.complete(slow);
    assert_eq!(bench.store.finished_reads()[0].1[0].data, Some(data(1)));
}

#[test]
fn an_early_sync_waits_for_its_writes_and_leaves_the_open_batch_alone() {
    let mut bench = Bench::new();
    bench.write(0, 1);
    bench.store.write(1, data(1), Mark::Alone);
    let (first, mut writes) = (bench.store.ticket(), Vec::from_iter(bench.store.poll(bench.now)));
    let last = writes.split_off(1);
    bench.complete(writes);
    assert_eq!(bench.store.start_sync().count(), 0);
    bench.complete(last);
    bench.store.write(2, data(1), Mark::Alone);
    let sync = Vec::from_iter(bench.store.start_sync());
    assert!(matches!(sync[..], [(_, Op::Sync { file: File::Blocks })]), "{sync:?}");
    bench.complete(sync);
    assert_eq!(bench.store.durable(), first);
    assert_eq!(bench.disk.values(View::Volume, 3), [1, 1, 0]);
}

#[test]
fn a_freed_slot_waits_for_a_commit_that_vouches_for_its_freeing() {
    let mut bench = Bench::new();
    bench.write(0, 1);
    bench.write(0, 2);
    assert_eq!(bench.store.used_bytes(), offset_of(2), "the old slot may not be written yet");
    bench.write(1, 1);
    assert_eq!(bench.store.used_bytes(), offset_of(2), "now it is free");
}
