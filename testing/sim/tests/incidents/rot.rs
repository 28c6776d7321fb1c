//! A bit that has flipped on one disk, unread, while snapshots come and go.

use twinvol_mirror::{Command, Notice, State};
use twinvol_sim::Side::{A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::snapshots::take;
use crate::{filled_pair, filled_with, millis, noticed};

#[test]
fn the_scrub_reads_the_volume_and_a_kept_snapshot_although_others_come_and_go() {
    let mut setup = Setup::new(1, Layout::dense(600));
    setup.config.scrub_bytes_per_second = 256 << 10;
    let mut pair = filled_with(setup);
    take(&mut pair, A, "kept");
    pair.write(A, 590);
    let mut last = take(&mut pair, A, "night");
    for night in 0..95 {
        pair.run_for(millis(2000));
        let older = std::mem::replace(&mut last, take(&mut pair, A, &format!("night{night}")));
        pair.command(A, Command::Release(older)).unwrap();
        if night == 45 {
            pair.until(|world| world.damage_block(A, 590, true));
        }
    }
    assert!(noticed(&mut pair, |it| *it == Notice::Damaged { block: 590, repaired: true }));
    assert_eq!(pair.status(A).counters.repaired_blocks_total, 2);
}

/// With the write that block 5 has.
fn rotten_on_a(seed: u64) -> (Pair, twinvol_sim::WriteId) {
    let mut pair = filled_pair(seed);
    let sale = pair.write(A, 5);
    pair.run_for(millis(3000));
    pair.until(|world| world.damage_block(A, 5, true));
    (pair, sale)
}

#[test]
fn a_switch_keeps_the_only_sound_block_of_a_snapshot_that_is_yet_to_come() {
    for seed in 0..4 {
        let (mut pair, sale) = rotten_on_a(seed);
        pair.separate();
        let night = take(&mut pair, A, "night");
        pair.write(A, 5);
        pair.heal_until(State::Connected);
        pair.run_for(millis(3000));
        assert_eq!([A, B].map(|side| pair.read_copy(side, night, 5)), [sale; 2]);
        pair.check_no_leaks();
    }
}

#[test]
fn a_promoted_snapshot_that_is_released_still_repairs_the_volume() {
    for restarts in [false, true] {
        let (mut pair, sale) = rotten_on_a(0);
        let id = take(&mut pair, A, "night");
        pair.write(A, 5);
        pair.limit_resync(Some(0));
        pair.command(A, Command::Promote { copy: id, force: false }).unwrap();
        pair.until(|world| world.both_are(State::Diverged));
        pair.command(A, Command::Release(id)).unwrap();
        pair.run_for(millis(1000));
        if restarts {
            pair.power_cycle(B);
        }
        pair.limit_resync(None);
        pair.until(|world| world.both_are(State::Diverged));
        pair.resolve(A, false).unwrap();
        pair.heal_until(State::Connected);
        assert_eq!([A, B].map(|side| pair.read(side, 5)), [sale; 2]);
        pair.settle();
        pair.check_no_leaks();
    }
}

#[test]
fn what_verify_has_repaired_outlasts_a_power_loss() {
    let (mut pair, sale) = rotten_on_a(0);
    pair.command(A, Command::Verify(0..u32::MAX)).unwrap();
    pair.cut_link();
    pair.power_cycle(A);
    pair.until(|world| world.state(A) == Some(State::Separated));
    assert_eq!(pair.read(A, 5), sale);
}

#[test]
fn health_names_a_snapshot_that_has_lost_a_block() {
    let (mut pair, _) = rotten_on_a(0);
    pair.separate();
    let night = take(&mut pair, A, "night");
    pair.write(A, 5);
    pair.try_read(A, twinvol_mirror::Export::Copy(night), 5).unwrap_err();
    assert!(format!("{:?}", pair.status(A)).contains("1 block(s) of snapshot night"));
}

/// T67. B cannot know of the promotion.
#[test]
fn a_snapshot_that_is_released_in_a_cut_still_repairs_the_volume_that_the_peer_made_of_it() {
    for (others, restarts) in [(0, false), (6, true)] {
        let (mut pair, sale) = rotten_on_a(0);
        let id = take(&mut pair, A, "night");
        pair.write(A, 5);
        let others = Vec::from_iter((0..others).map(|it| take(&mut pair, A, &format!("day{it}"))));
        pair.separate();
        pair.command(A, Command::Promote { copy: id, force: false }).unwrap();
        for id in others.into_iter().chain([id]) {
            pair.command(B, Command::Release(id)).unwrap();
        }
        pair.run_for(millis(3000));
        if restarts {
            pair.power_cycle(B);
        }
        pair.heal_until(State::Diverged);
        pair.resolve(A, false).unwrap();
        pair.heal_until(State::Connected);
        assert_eq!([A, B].map(|side| pair.read(side, 5)), [sale; 2]);
        pair.settle();
        pair.check_no_leaks();
    }
}

/// T86.
#[test]
fn a_promoted_copy_that_is_released_still_repairs_the_volume() {
    for restarts in [false, true] {
        let mut pair = filled_pair(0);
        pair.split_writing(A, &[5], &[9]);
        let sale = pair.read(A, 5);
        crate::heal_until_both_versions_are_whole(&mut pair);
        let copy = pair.resolve(B, false).unwrap().unwrap();
        pair.run_for(millis(3000));
        pair.until(|world| world.damage_block(A, 5, true));
        pair.limit_resync(Some(0));
        pair.command(A, Command::Promote { copy, force: false }).unwrap();
        pair.until(|world| world.both_are(State::Diverged));
        pair.command(A, Command::Release(copy)).unwrap();
        if restarts {
            pair.power_cycle(B);
        }
        pair.limit_resync(None);
        pair.until(|world| world.both_are(State::Diverged));
        pair.resolve(A, false).unwrap();
        pair.heal_until(State::Connected);
        assert_eq!([A, B].map(|side| pair.read(side, 5)), [sale; 2]);
        pair.settle();
        pair.check_no_leaks();
    }
}

/// T87.
#[test]
fn snapshots_that_were_released_in_a_cut_do_not_crowd_out_the_old_volume() {
    let mut pair = filled_pair(0);
    let old = Vec::from_iter((0..8).map(|it| take(&mut pair, A, &format!("day{it}"))));
    let sale = pair.write(A, 5);
    pair.run_for(millis(3000));
    pair.until(|world| world.damage_block(A, 5, true));
    pair.separate();
    old.into_iter().for_each(|id| _ = pair.command(A, Command::Release(id)).unwrap());
    let night = take(&mut pair, A, "night");
    pair.write(A, 5);
    pair.heal_until(State::Connected);
    pair.run_for(millis(3000));
    assert_eq!([A, B].map(|side| pair.read_copy(side, night, 5)), [sale; 2]);
}

/// T100.
#[test]
fn a_released_snapshot_with_many_holes_does_not_stop_the_start() {
    const BLOCKS: usize = 4200;
    let mut setup = Setup::new(1, Layout::dense(BLOCKS.try_into().unwrap()));
    setup.config.store.paging.cached_pages = 1024;
    (setup.config.resync_batch_blocks, setup.config.store.growth_blocks) = (64, 1024);
    let mut pair = Pair::level_with(setup);
    let cells = pair.layout().cells() / BLOCKS;
    pair.separate();
    for first in (0..BLOCKS).step_by(100) {
        let write = pair.start_write(A, first * cells..(first + 100) * cells);
        pair.wait_for(write).unwrap();
    }
    let night = take(&mut pair, A, "night");
    let trim = pair.start_zero(A, 0..BLOCKS * cells);
    pair.wait_for(trim).unwrap();
    pair.run_for(millis(3000));
    pair.fail_reads_of_data(A, true);
    pair.heal_until(State::Connected);
    pair.run_for(millis(3000));
    pair.limit_resync(Some(0));
    pair.split_writing(A, &[0], &[]);
    pair.heal_until(State::Resyncing);
    pair.command(B, Command::Release(night)).unwrap();
    pair.run_for(millis(3000));
    pair.power_cycle(B);
    pair.heal_until(State::Resyncing);
}
