//! The store by itself, on a disk in memory. Crashes at every step are the simulator's business.

mod bench;
mod golden;
mod recovery;

use self::bench::{Bench, data};
use crate::disk::File;
use crate::{Mark, Record, View, offset_of};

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
fn an_excerpt_holds_only_its_own_slots_through_checkpoints_and_restarts() {
    let mut bench = Bench::new();
    (0..3).for_each(|block| bench.write(block, 1));
    let image = bench.store.excerpt([1, 3].into_iter().collect());
    bench.run();
    let mut bench = Bench::open(bench.disk);
    (0..1000).for_each(|round| bench.write(round % 4, 2));
    assert!(bench.store.totals().2 > 0, "no snapshot was made");
    let mut bench = Bench::open(bench.disk);
    assert_eq!(bench.disk.values(View::Image(image), 4), [0, 1, 0, 0]);
    assert_eq!(bench.store.used_bytes(), offset_of(5));
    bench.store.log(Record::Drop(image));
    bench.rest();
    assert_eq!(bench.store.used_bytes(), offset_of(4));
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
fn a_freed_slot_waits_for_a_commit_that_vouches_for_its_freeing() {
    let mut bench = Bench::new();
    bench.write(0, 1);
    bench.write(0, 2);
    assert_eq!(bench.store.used_bytes(), offset_of(2), "the old slot may not be written yet");
    bench.write(1, 1);
    assert_eq!(bench.store.used_bytes(), offset_of(2), "now it is free");
}
