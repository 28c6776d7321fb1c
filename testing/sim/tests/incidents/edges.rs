//! Faults that last, errors that pass, and counts that outlive a process.

use twinvol_mirror::{Answer, Command, Export, Notice, Problem, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{
    copies, exclusive, filled_pair, has_problem, heal_until_both_versions_are_whole, millis,
    missing_blocks,
};

/// B has sold 1,900 blocks alone. Its disk drops out while A fetches them, and comes back sound.
fn disk_drops_out_in_a_fetch(seed: u64, diverged: bool) -> Pair {
    let mut setup = Setup::new(seed, Layout::dense(2000));
    setup.config.resync_batch_blocks = 64;
    setup.config.store.growth_blocks = 1024;
    let mut pair = Pair::level_with(setup);
    pair.separate();
    let sales = pair.start_write(B, 0..1900 * 3);
    pair.wait_for(sales).unwrap();
    if diverged {
        pair.write(A, 1999);
    }
    pair.run_for(millis(3000));
    pair.limit_resync(Some(4 << 20));
    pair.heal_link();
    pair.until(|world| missing_blocks(world, A) > 1500);
    pair.until(|world| missing_blocks(world, A) < 1200);
    pair.break_disk(B);
    pair.until(|world| world.state(B) == Some(State::Failed));
    pair.run_for(millis(1000));
    assert!(pair.attach(B, false));
    pair
}

#[test]
fn a_disk_that_drops_out_in_a_fetch_leaves_no_hole_in_a_replica_that_is_called_whole() {
    let mut holes = Vec::new();
    for seed in 0..8 {
        let mut pair = disk_drops_out_in_a_fetch(seed, true);
        heal_until_both_versions_are_whole(&mut pair);
        // Both nodes have said that nothing is on one disk only, so either disk may die.
        pair.empty_disk(B);
        pair.run_for(millis(3000));
        holes.push(copies(&pair, A)[0].unreadable_blocks);
    }
    assert_eq!(holes, [0; 8], "acknowledged blocks that no disk has, for each seed");
}

fn meetings_in_five_seconds(pair: &mut Pair) -> usize {
    pair.take_notices();
    pair.run_for(millis(5000));
    pair.take_notices().iter().filter(|it| matches!(it, (A, Notice::Judged { .. }))).count()
}

#[test]
fn a_diverged_pair_comes_to_rest_if_neither_disk_has_room_for_a_replica() {
    for seed in 0..8 {
        let mut setup = Setup { reserve_blocks: Some(4), ..Setup::new(seed, Layout::dense(200)) };
        setup.disk_latency[B] *= 10;
        let mut pair = Pair::level_with(setup);
        pair.split_writing(A, &Vec::from_iter(0..90), &Vec::from_iter(100..190));
        Side::BOTH.into_iter().for_each(|side| pair.limit_disk(side, Some(40)));
        pair.run_for(millis(1500));
        pair.heal_link();
        pair.run_for(millis(1000));
        assert_eq!(meetings_in_five_seconds(&mut pair), 0, "seed {seed}");
        assert!(pair.both_are(State::Diverged));

        Side::BOTH.into_iter().for_each(|side| pair.limit_disk(side, None));
        pair.run_for(millis(2000));
        heal_until_both_versions_are_whole(&mut pair);
        pair.settle();
    }
}

#[test]
fn a_holder_that_keeps_the_old_volume_on_a_full_disk_gets_an_answer() {
    for seed in 0..8 {
        let mut pair = Pair::level_with(Setup { reserve_blocks: Some(0), ..exclusive(seed) });
        pair.write(B, 0);
        pair.separate();
        pair.run_for(millis(3000));
        (1..30).for_each(|block| _ = pair.write(A, block));
        pair.leave(A);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.limit_disk(B, Some(0));
        pair.command(A, Command::LimitResync { bytes_per_second: None }).unwrap();
        pair.run_for(millis(3000));

        let write = pair.begin_write(B, 0);
        let meetings = meetings_in_five_seconds(&mut pair);
        let outcome = pair.take_outcome(write);
        let is_answered = matches!(outcome, Some(Ok(_) | Err(RequestError::NoSpace)));
        assert!(is_answered, "seed {seed}: {outcome:?} after {meetings} meetings");
    }
}

#[test]
fn a_restart_does_not_forget_that_an_empty_peer_has_yet_to_be_filled() {
    let mut pair = filled_pair(1);
    pair.empty_disk(B);
    pair.start(B);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.run_for(millis(2500));
    pair.separate();
    assert_eq!(pair.status(A).unmirrored_blocks, 32);
    pair.power_cycle(A);
    pair.run_for(millis(3000));
    assert_eq!(pair.status(A).unmirrored_blocks, 32);
    (0..20).for_each(|block| _ = pair.write(A, block));
    assert_eq!(pair.status(A).unmirrored_blocks, 32);
}

#[test]
fn a_write_that_a_short_hang_held_up_does_not_land_on_the_peers() {
    for side in Side::BOTH {
        let mut pair = filled_pair(1);
        pair.hang_disk(side, true);
        // Only the peer finds the link silent.
        pair.block_towards(side.peer(), true);
        let held_up = pair.begin_write(side, 1);
        pair.run_for(millis(760));
        let newer = pair.write(side.peer(), 1);
        pair.heal_link();
        pair.run_for(millis(50));
        pair.hang_disk(side, false);
        let outcome = pair.wait_for(held_up);
        pair.run_for(millis(2000));
        assert_eq!(pair.read(side.peer(), 1), newer, "the held-up write got {outcome:?}");
    }
}

#[test]
fn a_second_loss_of_earlier_writes_of_one_generation_is_reported_too() {
    let mut pair = filled_pair(1);
    pair.set_memo_goes_too(false);
    pair.separate();
    (0..5).for_each(|block| _ = pair.write(A, block));
    pair.run_for(millis(2000));
    let backup = pair.back_up(A);
    (5..10).for_each(|block| _ = pair.write(A, block));
    pair.run_for(millis(2000));
    pair.restore(&backup);
    pair.start(A);
    pair.run_for(millis(4000));
    pair.command(A, Command::Accept).unwrap();
    pair.run_for(millis(2000));

    pair.empty_disk(A);
    pair.start(A);
    pair.heal_until(State::Connected);
    assert_eq!(Side::BOTH.map(|side| pair.status(side).losses.len()), [1, 1]);
}

#[test]
fn an_empty_node_may_start_afresh_once_its_peers_failed_disk_is_replaced() {
    let mut pair = filled_pair(1);
    pair.set_memo_goes_too(false);
    pair.break_disk(B);
    pair.write(A, 1);
    pair.run_for(millis(2000));
    pair.empty_disk(A);
    pair.start(A);
    pair.run_for(millis(6000));
    assert!(pair.status(A).linked);
    let refusal = pair.command(A, Command::Accept).unwrap_err();
    assert_eq!(refusal, twinvol_mirror::Refusal::PeerHasVolumeOnFailedDisk);
    assert!(pair.attach(B, true));
    pair.run_for(millis(6000));
    pair.command(A, Command::Accept).unwrap();
    pair.heal_until(State::Connected);
}

#[test]
fn a_node_that_lacked_room_for_a_replica_tries_again_when_its_peer_restarts() {
    for down_for in [0, 3000] {
        let setup = Setup { reserve_blocks: Some(4), ..Setup::new(1, Layout::dense(200)) };
        let mut pair = Pair::level_with(setup);
        pair.split_writing(A, &[0], &Vec::from_iter(100..190));
        pair.limit_disk(A, Some(40));
        pair.run_for(millis(1500));
        pair.heal_link();
        pair.run_for(millis(3000));
        assert!(has_problem(&pair, A, Problem::DiskFull));

        let trim = pair.start_zero(B, 100 * 3..190 * 3);
        pair.wait_for(trim).unwrap();
        pair.kill(B);
        pair.run_for(millis(down_for));
        assert!(down_for == 0 || !has_problem(&pair, A, Problem::DiskFull));
        pair.start(B);
        heal_until_both_versions_are_whole(&mut pair);
    }
}

#[test]
fn a_slow_sync_does_not_make_a_cut_last_longer() {
    for seed in 0..4 {
        let mut pair = filled_pair(seed);
        pair.cut_link();
        pair.hang_disk(A, true);
        let (began, sale) = (pair.now(), pair.begin_write(A, 1));
        pair.run_for(millis(600));
        pair.hang_disk(A, false);
        pair.wait_for(sale).unwrap();
        assert!(pair.now() < began + millis(1000), "{:?}", pair.now() - began);
    }
}

#[test]
fn short_trims_in_a_cut_need_no_room() {
    let setup = Setup { reserve_blocks: Some(0), ..Setup::new(1, Layout::dense(1000)) };
    let mut pair = Pair::level_with(setup);
    let sales = pair.start_write(A, 0..300 * 3);
    pair.wait_for(sales).unwrap();
    pair.separate();
    for block in (300..990).step_by(8) {
        let trim = pair.start_zero(A, block * 3..(block + 7) * 3);
        pair.wait_for(trim).unwrap();
    }
    pair.limit_disk(B, Some(100));
    pair.run_for(millis(1500));
    pair.heal_until(State::Connected);
}

#[test]
fn a_write_that_fails_on_a_full_disk_does_not_end_an_export_that_holds_nothing() {
    let mut pair = Pair::level_with(Setup::new(1, Layout::dense(400)));
    pair.separate();
    pair.limit_disk(A, Some(0));
    assert!((0..400).any(|block| pair.try_write(A, block).is_err()));
    let Ok(Answer::Frozen(image, _)) = pair.command(A, Command::Freeze) else {
        panic!("it serves")
    };
    assert_eq!(pair.try_write(A, 399), Err(RequestError::NoSpace));
    assert!(pair.try_read(A, image, 0).is_ok());
}

#[test]
fn a_disk_that_drops_out_in_a_resync_leaves_no_hole_in_a_volume_that_is_called_level() {
    for seed in 0..8 {
        let mut pair = disk_drops_out_in_a_fetch(seed, false);
        pair.until(|world| world.both_are(State::Connected));
        pair.separate();
        let holes = (0..1900).filter(|&block| pair.try_read(A, Export::Volume, block).is_err());
        assert_eq!(holes.count(), 0, "seed {seed}");
    }
}
