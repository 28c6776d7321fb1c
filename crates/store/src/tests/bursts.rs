//! Sales after a burst of scattered writes, which the sweep takes far longer to move than it lasted.

use std::ops::Range;
use std::time::Duration;

use super::rig::{Rig, data};
use crate::disk::File;
use crate::{Geometry, Mark, Record, Room, Set, SetOp, Tuning};

const ALL: Range<u32> = 0..1 << 20;
const TICK: Duration = Duration::from_millis(10);
const BURST_TICKS: u32 = 50;
const BURST_WRITES_PER_TICK: usize = 400;
const SWEPT_PER_TICK: usize = 32;
const SALES_PER_TICK: usize = 8;
/// Enough for the sweep to catch up.
const SELLING_TICKS: usize = 1500;

fn store_with_log_of(max_log_blocks: u64) -> Rig {
    let mut tuning = Tuning::default();
    let paging = &mut tuning.paging;
    (paging.geometry, paging.page_bytes) = (Geometry { zone_blocks: 64, cell_blocks: 8 }, 800);
    (paging.min_log_blocks, paging.max_log_blocks) = (512, max_log_blocks);
    (paging.record_reserve_blocks, paging.unjournaled_blocks) = (256, 256);
    (paging.burst, paging.visit_moves) = (BURST_TICKS * TICK, 512);
    Rig::new(ALL.end, tuning)
}

/// Returns how many of the writes were taken.
fn tick(rig: &mut Rig, writes: usize) -> usize {
    let mut taken = 0;
    rig.tick_on_slow_disk(TICK, SWEPT_PER_TICK, |rig| {
        while taken < writes && rig.store.room(1) == Room::Yes {
            rig.store.write(rig.store.contents().volume(), rig.rng.u32(ALL), data(1), Mark::Common);
            taken += 1;
        }
    });
    taken
}

/// How many were taken in each tick.
fn sales_after_a_burst(rig: &mut Rig, burst_ticks: u32) -> Vec<usize> {
    (0..burst_ticks).for_each(|_| _ = tick(rig, BURST_WRITES_PER_TICK));
    let backlog = rig.store.contents.recent.counts.puts;
    assert!(backlog > 4 * u64::from(BURST_TICKS) * SWEPT_PER_TICK as u64, "only {backlog}");
    (0..SELLING_TICKS).map(|_| tick(rig, SALES_PER_TICK)).collect()
}

fn longest_stop(sales: &[usize]) -> usize {
    sales.split(|&it| it > 0).map(<[usize]>::len).max().unwrap()
}

#[test]
fn no_sale_waits_after_a_burst_and_the_log_shrinks_again() {
    let mut rig = store_with_log_of(1 << 24);
    let sales = sales_after_a_burst(&mut rig, BURST_TICKS);
    assert_eq!(sales.iter().filter(|&&it| it < SALES_PER_TICK).count(), 0);
    rig.pass(Duration::from_secs(120));
    let log = rig.store.contents.reserved[File::Log].len() * 64;
    assert!(log <= 2 * rig.tuning.paging.min_log_blocks, "the log keeps {log} blocks");
}

#[test]
fn sales_go_on_after_a_burst_that_was_itself_rationed() {
    let sales = sales_after_a_burst(&mut store_with_log_of(1 << 24), 4 * BURST_TICKS);
    assert!(longest_stop(&sales) <= 5, "none for {} ticks", longest_stop(&sales));
    let sold = sales.iter().sum::<usize>();
    assert!(sold >= SELLING_TICKS * SALES_PER_TICK / 10 * 9, "only {sold}");
}

#[test]
fn a_log_that_cannot_grow_slows_sales_but_does_not_stop_them() {
    let sales = sales_after_a_burst(&mut store_with_log_of(20_000), BURST_TICKS);
    assert!(longest_stop(&sales) <= 10, "none for {} ticks", longest_stop(&sales));
}

/// U90.
#[test]
fn a_log_that_cannot_grow_stops_no_sales_whichever_blocks_they_write() {
    for seed in 0..40 {
        let mut rig = store_with_log_of(20_000);
        rig.rng.seed(seed);
        let stop = longest_stop(&sales_after_a_burst(&mut rig, BURST_TICKS));
        assert!(stop <= 10, "none for {stop} ticks with seed {seed}");
    }
}

/// U310. The fetch adds segments ahead of the cursor, and most of the sales lie in the one that it has yet to reach.
#[test]
fn a_fetch_into_an_empty_map_does_not_let_a_log_that_cannot_grow_run_short() {
    let mut tuning = store_with_log_of(6000).tuning;
    (tuning.paging.burst, tuning.paging.visit_moves) = (10 * BURST_TICKS * TICK, 2048);
    let mut rig = Rig::new(ALL.end, tuning);
    let replica = rig.store.branch(rig.store.contents().volume());
    let mut missing = ALL.step_by(16);
    let blocks = missing.clone().collect();
    rig.store.log(Record::Edit { set: Set::Missing(replica), op: SetOp::Union, blocks });
    while missing.len() > 0 {
        for _ in 0..SALES_PER_TICK {
            assert!(rig.store.room(1) == Room::Yes || rig.has_room(1));
            rig.store.write(replica, rig.rng.u32(ALL) | 1, data(1), Mark::Common);
        }
        if rig.store.room(32) == Room::Yes {
            rig.store.deposit(replica, missing.by_ref().take(32).map(|it| (it, data(2))).collect());
        }
        rig.tick_on_slow_disk(TICK, 2 * SWEPT_PER_TICK, |it| _ = it.store.settle_deposits());
        let has_begun = missing.len() < 59_000;
        assert!(!(has_begun && rig.store.sweep.pace.is_pressed()), "{} to go", missing.len());
    }
}

/// T73. The zones that a visit has yet to read are freed by the overwrites, and used again.
#[test]
fn data_that_is_overwritten_under_a_visit_is_not_taken_for_damaged() {
    let mut rig = store_with_log_of(1 << 24);
    let mut value = 0;
    for _ in 0..200 {
        rig.tick_on_slow_disk(TICK, 0, |rig| {
            if rig.store.room(1) == Room::Yes {
                value += 1;
                rig.store.write(
                    rig.store.contents().volume(),
                    value % 100,
                    data(value),
                    Mark::Common,
                );
            }
        });
    }
    for _ in 0..200 {
        tick(&mut rig, 0);
        assert_eq!(rig.store.contents.notes(crate::notes::NOTES).count(), 0);
    }
    assert!(rig.store.sweep.visits_made > 0);
}

/// U10. Each operation takes 2.5 ms, however many there are at once.
#[test]
fn a_distant_disk_carries_the_peak_without_a_wait() {
    const LATENCY: Duration = Duration::from_micros(2500);
    /// 16,000 a second.
    const WRITES: usize = 40;
    let mut tuning = Tuning::default();
    (tuning.paging.burst, tuning.paging.page_bytes) = (200 * LATENCY, 800);
    tuning.paging.geometry.cell_blocks = 16;
    let (mut rig, places) = (Rig::new(ALL.end, tuning), 30_000);
    (0..places).step_by(200).for_each(|it| rig.write((it..it + 200).map(|block| (block, 1))));
    rig.sweep_all();
    rig.restart();
    let (mut waiting, block) = (0, data(2));
    for turn in 0..2000 {
        waiting += WRITES;
        while waiting > 0 && rig.store.room(1) == Room::Yes {
            let volume = rig.store.contents().volume();
            rig.store.write(volume, rig.rng.u32(..places), block.clone(), Mark::Common);
            waiting -= 1;
        }
        (0..64).for_each(|_| rig.poll());
        rig.now += LATENCY;
        (0..rig.outstanding.len()).for_each(|_| rig.complete(0));
        let (is_steady, pace) = (turn >= 400, &rig.store.sweep.pace);
        assert!(!is_steady || !pace.is_pressed(), "the log has run short in turn {turn}");
        assert!(!is_steady || waiting == 0, "{waiting} writes wait in turn {turn}");
    }
}

/// U100.
#[test]
fn a_log_that_was_refused_room_grows_again_once_the_disk_has_some() {
    let mut rig = store_with_log_of(1 << 24);
    rig.sweep_all();
    rig.store.disk_has_room_for(1 << 40);
    let sales = sales_after_a_burst(&mut rig, BURST_TICKS);
    assert_eq!(sales.iter().filter(|&&it| it < SALES_PER_TICK).count(), 0);
}
