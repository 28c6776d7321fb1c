//! The store by itself, on a disk in memory. Crashes at every step are the simulator's business.

mod bench;
mod golden;
mod model;
mod no_room;
mod recovery;

use std::time::Duration;

use self::bench::{Bench, FIRST, data};
use crate::disk::{Disk, DiskError, File, Op};
use crate::{Mark, Record, Set, SetOp, offset_of};

#[test]
fn overwriting_reuses_slots_and_leaves_the_files_bounded() {
    let mut bench = Bench::new();
    let mut overwrite = |rounds| {
        (0..rounds).for_each(|round: u32| bench.write(round % 4, round + 1));
        File::RESIDENT.map(|file| bench.disk.file(file).len())
    };
    let early = overwrite(200);
    assert_eq!(overwrite(2000), early);
    assert!(early[0] as u64 <= offset_of(64), "{early:?}");
    bench.rest();
    assert_eq!(bench.store.used_bytes(), offset_of(4));
    assert_eq!(bench.disk.values(4), [1997, 1998, 1999, 2000]);
}

#[test]
fn a_version_holds_its_slots_until_it_is_dropped() {
    let mut bench = Bench::new();
    (0..3).for_each(|block| bench.write(block, 1));
    let image = bench.store.branch(FIRST);
    (0..100).for_each(|round| bench.write(round % 2, 2));
    bench.rest();
    assert_eq!(bench.disk.values_in(image, 3), [1, 1, 1]);
    assert_eq!(bench.store.used_bytes(), offset_of(5));
    bench.store.log(Record::Drop(image));
    bench.rest();
    assert_eq!(bench.store.used_bytes(), offset_of(3));
}

#[test]
fn a_version_that_is_dropped_in_a_long_dump_frees_its_slots_before_the_end_of_that() {
    for steps in 0..40 {
        let mut bench = Bench::new();
        (0..256).for_each(|block| bench.write(block << 12, 1));
        let image = bench.store.branch(FIRST);
        bench.write(0, 2);
        // So that some of the steps fall in the sets, and the rest in the maps.
        let blocks = (0..30 * 256).into();
        bench.store.log(Record::Edit { set: Set::Staged, op: SetOp::Union, blocks });
        bench.rest();
        while !bench.store.contents().is_in_a_dump() {
            bench.write(0, 2);
        }
        let dumps = bench.store.totals().dumps + 1;
        (0..steps).for_each(|_| bench.run());
        bench.store.log(Record::Drop(image));
        (0..5).for_each(|_| bench.write(0, 2));
        assert_eq!(bench.store.used_bytes(), offset_of(257), "after {steps} steps");
        assert!(bench.store.contents().is_in_a_dump(), "it was too short for {steps} steps");

        while bench.store.totals().dumps < dumps {
            bench.run();
        }
        let bench = Bench::open(bench.disk);
        assert_eq!(bench.store.used_bytes(), offset_of(256));
        assert_eq!(bench.store.contents().set(Set::Staged).len(), 30 * 256);
    }
}

#[test]
fn an_excerpt_holds_only_its_own_slots_through_checkpoints_and_restarts() {
    let mut bench = Bench::new();
    (0..3).for_each(|block| bench.write(block, 1));
    let image = bench.store.excerpt(FIRST, [1, 3].into_iter().collect());
    bench.run();
    let mut bench = Bench::open(bench.disk);
    (0..1000).for_each(|round| bench.write(round % 4, 2));
    assert!(bench.store.totals().dumps > 0, "no dump was made");
    let mut bench = Bench::open(bench.disk);
    assert_eq!(bench.disk.values_in(image, 4), [0, 1, 0, 0]);
    assert_eq!(bench.store.used_bytes(), offset_of(5));
    bench.store.log(Record::Drop(image));
    bench.rest();
    assert_eq!(bench.store.used_bytes(), offset_of(4));
}

#[test]
fn a_switch_at_any_step_of_a_dump_is_recovered_at_every_later_one() {
    let mut interrupted = 0;
    for steps in 0..160 {
        let mut bench = Bench::new();
        (0..40).for_each(|block| bench.write(block << 12, 1));
        let image = bench.store.branch(FIRST);
        bench.write(0, 2);
        bench.write(1, 2);
        (0..steps / 2).for_each(|_| bench.write(2, 2));
        // Every other time, with a frame still on its way to the disk.
        bench.now += Duration::from_millis(3);
        let under_way = if steps % 2 == 1 { bench.store.poll(bench.now).collect() } else { vec![] };
        interrupted += u32::from(bench.store.contents().is_in_a_dump());
        bench.store.log(Record::Switch(image));
        bench.complete(under_way);
        let dumps = bench.store.totals().dumps;
        while bench.store.totals().dumps == dumps {
            bench.write(3, 3);
            let found = crate::older::recover(&mut bench.disk).unwrap().contents;
            let mut value = |version, block| bench.disk.value(block, found.place(version, block));
            assert_eq!([0, 1].map(|block| value(found.volume(), block)), [Some(1), Some(0)]);
            assert_eq!([0, 1].map(|block| value(FIRST, block)), [Some(2); 2]);
        }
    }
    assert!(interrupted >= 4, "{interrupted}");
}

#[test]
fn one_unreadable_sector_costs_only_its_own_block() {
    let mut bench = Bench::new();
    (0..15).for_each(|block| bench.write(block, block + 1));
    let bad = bench.entry(7).slot.offset();
    bench.store.read((0..15).map(|block| (block, bench.entry(block))).collect());
    while let ops = Vec::from_iter(bench.store.poll(bench.now))
        && !ops.is_empty()
    {
        for (id, op) in ops {
            let outcome = match op {
                Op::Read { offset, bytes, .. }
                    if (offset..offset + bytes as u64).contains(&bad) =>
                {
                    Err(DiskError::Io("unreadable".into()))
                }
                op => bench.disk.run(op),
            };
            bench.store.complete(bench.now, id, outcome);
        }
    }
    let found = bench.store.finished_reads().remove(0).1.into_iter().map(|block| block.data);
    assert!(found.eq((0..15).map(|block| (block != 7).then(|| data(block + 1)))));
}

#[test]
fn a_lost_block_does_not_pass_for_a_torn_write_and_can_be_repaired() {
    let mut bench = Bench::new();
    bench.write(0, 1);
    bench.store.write_lost(FIRST, 1, crate::checksum(1, &data(5)));
    bench.run();
    let mut bench = Bench::open(bench.disk);
    assert_eq!(*bench.store.contents().set(Set::Lost(FIRST)), (1..2).into());
    assert!(bench.store.repair(1, bench.entry(1).checksum, data(6)).is_none());
    assert!(bench.store.repair(1, bench.entry(1).checksum, data(5)).is_some());
    bench.run();
    assert_eq!(bench.disk.values(2), [1, 5]);
}

#[test]
fn a_slot_is_not_reused_under_a_read() {
    let mut bench = Bench::new();
    bench.write(0, 1);
    let entry = bench.entry(0);
    bench.store.read(vec![(0, entry)]);
    let slow: Vec<_> = bench.store.poll(bench.now).collect();
    for value in 2..100 {
        bench.store.write(FIRST, 0, data(value), Mark::Alone);
        bench.run();
    }
    bench.complete(slow);
    assert_eq!(bench.store.finished_reads()[0].1[0].data, Some(data(1)));
}

#[test]
fn an_early_sync_waits_for_its_writes_and_leaves_the_open_batch_alone() {
    let mut bench = Bench::new();
    bench.write(0, 1);
    bench.store.write(FIRST, 1, data(1), Mark::Alone);
    let (first, mut writes) = (bench.store.ticket(), Vec::from_iter(bench.store.poll(bench.now)));
    let last = writes.split_off(1);
    bench.complete(writes);
    assert_eq!(bench.store.start_sync().count(), 0);
    bench.complete(last);
    bench.store.write(FIRST, 2, data(1), Mark::Alone);
    let sync = Vec::from_iter(bench.store.start_sync());
    assert!(matches!(sync[..], [(_, Op::Sync { file: File::Blocks })]), "{sync:?}");
    bench.complete(sync);
    assert_eq!(bench.store.durable(), first);
    assert_eq!(bench.disk.values(3), [1, 1, 0]);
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
