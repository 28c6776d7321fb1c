//! The log's stock of written zones.

use std::time::Duration;

use super::disk::written_by;
use super::rig::{Rig, data};
use crate::disk::{File, Op};
use crate::{Geometry, Mark, Tuning, offset_of};

const DATA_BLOCKS: u32 = 32_000;
const ZONE_BLOCKS: u32 = 8;
const REST: Duration = Duration::from_secs(5);
const PLENTY: u64 = 1 << 40;

/// Its log is as short as after an import.
fn filled() -> Rig {
    let mut tuning = Tuning::tiny();
    tuning.paging.geometry = Geometry { zone_blocks: ZONE_BLOCKS, cell_blocks: 16 };
    (tuning.paging.page_bytes, tuning.paging.file_slots) = (800, 1 << 20);
    (tuning.paging.visit_moves, tuning.paging.cached_pages) = (512, 1024);
    let mut rig = Rig::new(2 * DATA_BLOCKS, tuning);
    (0..DATA_BLOCKS).step_by(100).for_each(|at| rig.write((at..at + 100).map(|it| (it, 1))));
    rig.sweep_all();
    rig.store.disk_has_room_for(0);
    rig.pass(REST);
    assert!(log_blocks(&rig) < 400, "{}", log_blocks(&rig));
    rig
}

fn stocked() -> Rig {
    let mut rig = filled();
    rig.store.disk_has_room_for(PLENTY);
    rig.pass(REST);
    rig
}

fn log_blocks(rig: &Rig) -> u64 {
    rig.store.contents.reserved[File::Log].len() * u64::from(ZONE_BLOCKS)
}

#[test]
fn a_peak_finds_written_zones_and_so_does_the_next() {
    let mut rig = stocked();
    let length = log_blocks(&rig);
    assert!((850..=1000).contains(&length), "{length}");
    for value in 2..4 {
        let (log, free) = (rig.disk.image(File::Log), &rig.store.space.usable[File::Log]);
        let written = free.iter().filter(|zone| log.blocks.contains_key(&(zone * ZONE_BLOCKS)));
        assert!(written.count() * ZONE_BLOCKS as usize >= 750);
        rig.disk.reservations.clear();
        (0..6).for_each(|at| rig.write((0..50).map(|it| (at * 50 + it, value))));
        assert!(rig.disk.reservations.iter().all(|it| it.0 != File::Log));
        rig.pass(REST);
        assert!(log_blocks(&rig) >= length);
        // It has yet to hear how much room the disk has.
        rig.restart();
        rig.pass(REST);
    }
    assert_eq!(rig.read(299..301), [(299, Some(3)), (300, Some(1))]);
}

#[test]
fn no_stock_is_made_while_commits_follow_each_other() {
    let mut rig = filled();
    for block in 0..200 {
        rig.write([(block, 2)]);
        rig.store.disk_has_room_for(PLENTY);
        rig.pass(rig.tuning.idle_commit_after / 2);
    }
    assert!(log_blocks(&rig) < 500, "{}", log_blocks(&rig));
}

#[test]
fn the_stock_keeps_within_a_fifth_of_the_free_space() {
    let mut rig = stocked();
    rig.store.disk_has_room_for(offset_of(1000));
    let share = rig.store.contents.free.slots() / 5 + (1000 + log_blocks(&rig)) / 5;
    rig.pass(REST);
    assert!(log_blocks(&rig) <= share + u64::from(ZONE_BLOCKS), "{} of {share}", log_blocks(&rig));
}

#[test]
fn the_stock_gives_way_to_data_on_a_disk_that_is_full_unannounced() {
    let mut rig = stocked();
    rig.disk.capacity = Some(rig.disk.allocated());
    let mut block = DATA_BLOCKS;
    while rig.has_room(1) {
        rig.write([(block, 2)]);
        block += 1;
    }
    assert!(block - DATA_BLOCKS > 600 && log_blocks(&rig) < 200, "{block} {}", log_blocks(&rig));
}

#[test]
fn zeros_are_spread_among_the_commits_and_still_come_before_them() {
    let mut rig = Rig::new(1 << 16, Tuning::default());
    let (volume, mut pieces, mut unwritten) = (rig.store.contents().volume(), Vec::new(), 0);
    let is_commit = |op: &Op| matches!(op, Op::WriteDurably { file: File::Log, .. });
    for first in (0..30_000).step_by(10) {
        assert!(rig.has_room(10));
        (first..first + 10).for_each(|it| _ = rig.store.write(volume, it, data(1), Mark::Alone));
        rig.poll();
        let (_, blocks) = rig
            .outstanding
            .iter()
            .find(|it| is_commit(&it.1))
            .and_then(|it| written_by(&it.1))
            .unwrap();
        unwritten += u32::from(
            first >= 15_000 && !rig.disk.image(File::Log).blocks.contains_key(&blocks.start),
        );
        // The commit is the slowest of all.
        let mut beside = 0;
        while let Some(at) = rig.outstanding.iter().position(|it| !is_commit(&it.1)) {
            beside += u32::from(matches!(rig.outstanding[at].1, Op::Write { file: File::Log, .. }));
            rig.complete(at);
            rig.poll();
        }
        pieces.push(beside);
        while !rig.outstanding.is_empty() {
            rig.complete(0);
        }
        rig.now += Duration::from_micros(700);
    }
    assert_eq!((pieces.iter().max(), unwritten), (Some(&1), 0));
}
