//! A node that has lost only its data disk never passes for a restored machine.

use std::time::Duration;

use twinvol_mirror::State;
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Backup, Pair};

use crate::{filled_pair, heal_until_both_versions_are_whole, millis, paused_resync};

#[track_caller]
fn assert_no_loss(pair: &Pair, case: u64) {
    for status in Side::BOTH.map(|side| pair.status(side)) {
        assert_eq!([status.losses, status.possible_losses], [[], []], "case {case}");
    }
}

/// A write of `B`'s was in flight at its crash, and only `A` has it. No stamp will ever name it.
/// Returns a backup of `A` from before.
fn rejoining_after_a_write_in_flight(seed: u64) -> (Pair, Backup) {
    let mut pair = filled_pair(seed);
    pair.set_memo_goes_too(false);
    let backup = pair.back_up(A);
    pair.block_towards(B, true);
    pair.begin_write(B, 1);
    pair.run_for(millis(20));
    pair.kill(B);
    pair.separate();
    pair.start(B);
    pair.heal_until_dialled();
    (pair, backup)
}

/// `B` restarts meanwhile, so it would take any gap in the memo of `A` for a loss.
fn replace_data_of_a(pair: &mut Pair, backup: Option<&Backup>) {
    pair.lose_power_and_all_in_flight(A);
    match backup {
        Some(backup) => pair.restore(backup),
        None => pair.empty_disk(A),
    }
    pair.kill(B);
    pair.start(B);
    pair.write(B, 3);
    pair.start(A);
    pair.heal_until(State::Connected);
}

#[test]
fn a_write_that_was_once_in_flight_does_not_make_a_later_change_of_disk_a_loss() {
    for case in 0..20 {
        let (mut pair, backup) = rejoining_after_a_write_in_flight(case);
        pair.heal_until(State::Connected);
        if case % 2 == 0 {
            pair.write(B, 2);
        }
        pair.run_for(millis(3000));
        replace_data_of_a(&mut pair, Some(&backup).filter(|_| case % 4 > 1));
        assert_no_loss(&pair, case);
    }
}

/// A replica that is not whole is a loss by itself, which ends once the disk is back.
#[test]
fn a_disk_that_goes_while_a_write_in_flight_is_resynced_leaves_no_loss_once_it_is_back() {
    for case in 0..300 {
        let (mut pair, _) = rejoining_after_a_write_in_flight(case);
        (0..case / 2).for_each(|_| _ = pair.step(Duration::MAX));
        pair.lose_power_and_all_in_flight(A);
        let disk = pair.back_up(A);
        replace_data_of_a(&mut pair, None);
        pair.restore(&disk);
        pair.start(A);
        pair.run_for(millis(3000));
        assert_no_loss(&pair, case);
    }
}

#[test]
fn a_loss_ends_when_a_disk_comes_back_that_failed_as_both_nodes_lost_power() {
    for case in 0..12 {
        let mut pair = paused_resync(case, B);
        pair.set_memo_goes_too(false);
        (0..case % 3).for_each(|_| _ = pair.write(B, 5));
        // This one reaches both data disks, and not the memo.
        pair.hang_memo(B, true);
        pair.begin_write(if case % 2 == 0 { B } else { A }, 6);
        pair.run_for(millis(100));
        Side::BOTH.into_iter().for_each(|side| pair.lose_power_and_all_in_flight(side));
        pair.hang_memo(B, false);
        pair.start(A);
        pair.run_for(millis(500));
        let disk = pair.back_up(B);
        pair.empty_disk(B);
        pair.start(B);
        pair.run_for(millis(3000));
        pair.restore(&disk);
        pair.start(B);
        pair.run_for(millis(5000));
        assert_no_loss(&pair, case);
    }
}

/// The replica is the only evidence, and its feed never ends in good order.
#[test]
fn a_crash_does_not_forget_which_writes_of_the_replica_the_peer_had_confirmed() {
    let mut pair = filled_pair(1);
    pair.split_writing(A, &[3], &[4]);
    heal_until_both_versions_are_whole(&mut pair);
    pair.write(A, 5);
    pair.run_for(millis(1500));
    let backup = pair.back_up(A);
    pair.write(A, 6);
    pair.run_for(millis(200));
    pair.lose_power_and_all_in_flight(B);
    pair.write(A, 7);
    pair.set_memo_goes_too(true);
    pair.restore(&backup);
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.run_for(millis(3000));
    assert_eq!(pair.status(B).losses.len(), 1);
}

#[test]
fn a_machine_that_goes_back_by_one_sale_is_reported_though_its_peer_crashed_at_the_reply() {
    for seed in 0..5 {
        let mut pair = filled_pair(seed);
        pair.split_writing(A, &[3], &[4]);
        heal_until_both_versions_are_whole(&mut pair);
        pair.run_for(millis(1500));
        let backup = pair.back_up(A);
        pair.write(A, 6);
        pair.lose_power_and_all_in_flight(B);
        pair.write(A, 7);
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.run_for(millis(3000));
        assert_eq!(pair.status(B).losses.len(), 1, "seed {seed}");
    }
}
