//! A full volume in miniature, with a lap of scattered writes in its log, when the load turns to a small part.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::rig::{Rig, data};
use crate::{Geometry, Mark, Record, Room, Set, SetOp, Tuning};

const ALL: Range<u32> = 0..160_000;
const BUSY: Range<u32> = 9000..9380;
/// It is written all the time, though it never has more than one recent change.
const JOURNAL: u32 = 100_000;
const LOG_BLOCKS: u64 = 4000;
const TICK: Duration = Duration::from_millis(10);
/// The disk has time for so many of the sweep's reads of the log.
const READS_PER_TICK: usize = 4;

struct LivedIn {
    rig: Rig,
    ticks: u32,
    reads_per_tick: usize,
    written: BTreeMap<u32, u32>,
}

impl LivedIn {
    fn new() -> LivedIn {
        LivedIn::with_burst_of(50)
    }

    fn with_burst_of(ticks: u32) -> LivedIn {
        let mut tuning = Tuning::default();
        let paging = &mut tuning.paging;
        (paging.geometry, paging.page_bytes) = (Geometry { zone_blocks: 4, cell_blocks: 2 }, 800);
        (paging.min_log_blocks, paging.max_log_blocks) = (LOG_BLOCKS, LOG_BLOCKS / 4 * 5);
        (paging.record_reserve_blocks, paging.unjournaled_blocks) = (64, 32);
        paging.burst = ticks * TICK;
        let mut rig = Rig::new(ALL.end, tuning);
        ALL.step_by(200).for_each(|first| rig.write((first..first + 200).map(|it| (it, 1))));
        rig.sweep_all();
        let mut store =
            LivedIn { rig, ticks: 1, reads_per_tick: READS_PER_TICK, written: BTreeMap::new() };
        (0..2000).for_each(|_| store.tick(2, ALL));
        store
    }

    fn tick(&mut self, writes: usize, among: Range<u32>) {
        let rig = &mut self.rig;
        self.ticks += 1;
        for index in 0..writes {
            assert_eq!(rig.store.room(1), Room::Yes, "a write waits in tick {}", self.ticks);
            let block = if index == 7 { JOURNAL } else { rig.rng.u32(among.clone()) };
            rig.store.write(rig.store.contents().volume(), block, data(self.ticks), Mark::Common);
            self.written.insert(block, self.ticks);
        }
        rig.tick_on_slow_disk(TICK, self.reads_per_tick, |it| _ = it.store.settle_deposits());
    }

    fn scattered_puts(&self) -> usize {
        let puts = self.rig.store.contents.recent.steps(ALL).flat_map(|it| &it.0.puts);
        puts.filter(|it| !BUSY.contains(&it.block) && it.block != JOURNAL).count()
    }
}

#[test]
fn a_busy_part_does_not_drive_the_sweep_through_older_writes_but_those_go_in_the_end() {
    let mut store = LivedIn::new();
    let backlog = store.scattered_puts();
    (0..LOG_BLOCKS / 8).for_each(|_| store.tick(8, BUSY));
    assert!(store.scattered_puts() > backlog / 3, "{} of {backlog}", store.scattered_puts());
    (0..2 * LOG_BLOCKS).for_each(|_| store.tick(8, BUSY));
    assert_eq!(store.scattered_puts(), 0);
}

/// Each deposit has a visit come by, which used to make the part pass for an ordinary one.
#[test]
fn a_fetch_of_the_busy_part_does_not_drive_the_sweep_through_older_writes() {
    let mut store = LivedIn::new();
    store.reads_per_tick = 12;
    let (backlog, volume) = (store.scattered_puts(), store.rig.store.contents().volume());
    let (replica, blocks) = (store.rig.store.branch(volume), BUSY.into());
    store.rig.store.log(Record::Edit { set: Set::Missing(replica), op: SetOp::Union, blocks });
    (0..100).for_each(|_| store.tick(8, BUSY));
    for index in 0..32 {
        store.rig.store.deposit(replica, vec![(BUSY.start + index * 97 % 380, data(0))]);
        (0..5).for_each(|_| store.tick(8, BUSY));
    }
    assert!(store.rig.store.contents().set(Set::Missing(replica)).len() < 360);
    assert!(store.scattered_puts() > backlog / 3, "{} of {backlog}", store.scattered_puts());
}

/// U14. The log cannot hold what a burst's time brings, on top of its lap.
#[test]
fn a_busy_part_is_swept_sooner_rather_than_let_the_log_run_short() {
    let mut store = LivedIn::with_burst_of(330);
    store.reads_per_tick = 12;
    for _ in 0..LOG_BLOCKS / 4 {
        store.tick(8, BUSY.start..BUSY.start + 5000);
        assert!(!store.rig.store.sweep.pace.is_pressed(), "in tick {}", store.ticks);
    }
}

#[test]
fn zones_that_are_freed_before_older_ones_lose_nothing_in_power_losses() {
    let mut store = LivedIn::new();
    for ticks in 200..206 {
        (0..ticks).for_each(|_| store.tick(8, BUSY));
        store.rig.restart();
        assert!(store.rig.has_room(8));
    }
    for first in ALL.step_by(1000) {
        let blocks = first..first + 1000;
        let expected = blocks.clone().map(|it| (it, Some(*store.written.get(&it).unwrap_or(&1))));
        assert_eq!(store.rig.read(blocks), Vec::from_iter(expected));
    }
}
