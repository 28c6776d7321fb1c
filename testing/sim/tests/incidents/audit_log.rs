//! What is in the two audit logs when a disk fails under a decision.

use twinvol_mirror::{Act, Command, CopyId, State};
use twinvol_sim::Pair;
use twinvol_sim::Side::{self, A, B};

use crate::{filled_with, heal_until_both_versions_are_whole, millis};

fn count(pair: &Pair, wanted: fn(&Act) -> bool) -> [usize; 2] {
    Side::BOTH.map(|side| pair.audit_log(side).iter().filter(|it| wanted(&it.act)).count())
}

fn diverged() -> Pair {
    let mut setup = crate::audited(1);
    (setup.audit_log_is_stuck, setup.memo_goes_too) = (false, [0, 0]);
    let mut pair = filled_with(setup);
    pair.split_writing(A, &[1], &[2]);
    heal_until_both_versions_are_whole(&mut pair);
    pair.run_for(millis(2000));
    pair
}

#[test]
fn a_decision_that_went_with_the_losers_disk_is_in_neither_log() {
    let mut pair = diverged();
    pair.break_disk(B);
    pair.resolve(A, false).unwrap_err();
    pair.run_for(millis(2000));
    assert_eq!(count(&pair, |act| matches!(act, Act::Resolve { .. })), [0, 0]);
}

#[test]
fn a_decision_is_not_logged_again_for_the_winners_new_disk() {
    let mut pair = diverged();
    pair.hang_disk(A, true);
    pair.resolve(A, false).unwrap_err();
    pair.cut_link();
    pair.hang_disk(A, false);
    pair.run_for(millis(2000));
    pair.empty_disk(A);
    pair.start(A);
    pair.heal_until(State::Connected);
    assert_eq!(count(&pair, |act| matches!(act, Act::Resolve { .. })), [1, 1]);
}

#[test]
fn a_release_that_meets_a_dead_disk_is_in_both_logs_once() {
    for (dead, is_replaced) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = diverged();
        let copy = pair.resolve(A, false).unwrap().unwrap();
        pair.heal_until(State::Connected);
        pair.run_for(millis(2000));
        pair.break_disk(dead);
        pair.command(A, Command::Release(copy)).unwrap_err();
        pair.run_for(millis(2000));
        assert!(pair.attach(dead, is_replaced));
        pair.heal_until(State::Connected);
        pair.run_for(millis(2000));
        assert_eq!(count(&pair, |act| matches!(act, Act::Release { .. })), [1, 1]);
    }
}

fn with_a_copy() -> (Pair, CopyId) {
    let mut pair = diverged();
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.run_for(millis(2000));
    (pair, copy)
}

fn releases_after_a_new_disk(pair: &mut Pair, side: Side) -> [usize; 2] {
    pair.lose_power_and_all_in_flight(side);
    pair.hang_memo(side, false);
    pair.hang_audit_logs(false);
    pair.empty_disk(side);
    pair.start(side);
    pair.heal_until(State::Connected);
    pair.run_for(millis(2000));
    count(pair, |act| matches!(act, Act::Release { .. }))
}

/// As a daemon does, it waits for the records before it says that the release is done.
#[test]
fn a_release_that_is_reported_as_done_is_in_both_logs_once_though_a_disk_then_goes() {
    for (side, is_log_slow) in [(A, false), (B, false), (B, true)] {
        let (mut pair, copy) = with_a_copy();
        pair.hang_audit_logs(is_log_slow);
        pair.hang_memo(side, !is_log_slow);
        pair.command(A, Command::Release(copy)).unwrap();
        let wait = if side == A { Command::AwaitMemo } else { Command::AwaitPeersRecords };
        let wait = pair.start_command(A, wait);
        pair.run_for(millis(200));
        assert!(pair.take_answer(wait).is_none());
        if is_log_slow {
            pair.write(B, 9);
        }
        pair.hang_audit_logs(false);
        pair.hang_memo(side, false);
        pair.until(|world| world.take_answer(wait).is_some());
        assert_eq!(releases_after_a_new_disk(&mut pair, side), [1, 1]);
    }
}

#[test]
fn a_peers_log_that_is_behind_is_not_waited_for() {
    let (mut pair, copy) = with_a_copy();
    pair.hang_audit_logs(true);
    pair.command(A, Command::Release(copy)).unwrap();
    let wait = pair.start_command(A, Command::AwaitPeersRecords);
    pair.run_for(millis(11_000));
    assert!(pair.take_answer(wait).is_some());
}

/// N135: the power fails before the command could have been reported as done.
#[test]
fn a_release_that_is_cut_short_is_in_both_logs_though_a_disk_then_goes() {
    let (mut pair, copy) = with_a_copy();
    pair.hang_audit_logs(true);
    pair.command(A, Command::Release(copy)).unwrap();
    pair.run_for(millis(10));
    assert_eq!(releases_after_a_new_disk(&mut pair, B), [1, 1], "the entry went with the disk");
}

/// N135: the log is ahead of the memo, or behind it, on either node, and the disk comes back new or old.
#[test]
fn a_decision_that_is_cut_short_is_in_both_logs_once_whichever_record_is_slow() {
    for case in 0..16 {
        let [on_a, is_log_slow, is_release, is_old] = [1, 2, 4, 8].map(|bit| case & bit != 0);
        let side = if on_a { A } else { B };
        let (mut pair, copy) = if is_release { with_a_copy() } else { (diverged(), CopyId(0)) };
        let backup = pair.back_up(side);
        pair.hang_audit_logs(is_log_slow);
        pair.hang_memo(side, !is_log_slow);
        if is_release {
            pair.command(A, Command::Release(copy)).unwrap();
        } else {
            pair.resolve(A, false).unwrap();
        }
        pair.run_for(millis(50));
        pair.lose_power_and_all_in_flight(side);
        pair.hang_memo(side, false);
        pair.hang_audit_logs(false);
        if is_old {
            pair.restore(&backup)
        } else {
            pair.empty_disk(side)
        }
        pair.start(side);
        pair.run_for(millis(5000));
        let entries = match is_release {
            true => count(&pair, |act| matches!(act, Act::Release { .. })),
            false => count(&pair, |act| matches!(act, Act::Resolve { .. })),
        };
        assert_eq!(entries, [1, 1], "case {case}");
    }
}

/// N135: the log has stopped waiting for the memo.
#[test]
fn a_release_is_logged_once_though_the_memo_is_late_and_a_disk_then_goes() {
    let (mut pair, copy) = with_a_copy();
    pair.hang_memo(B, true);
    pair.command(A, Command::Release(copy)).unwrap();
    pair.run_for(millis(1000));
    assert_eq!(releases_after_a_new_disk(&mut pair, B), [1, 1], "it is logged twice");
}

/// N135: the wait for the other node's records ends with the link, and the command then says done.
#[test]
fn a_resolve_that_is_reported_as_done_is_in_the_log_of_a_peer_that_lost_power_and_its_disk() {
    let mut pair = diverged();
    pair.hang_audit_logs(true);
    pair.hang_memo(B, true);
    pair.resolve(A, false).unwrap();
    let wait = pair.start_command(A, Command::AwaitPeersRecords);
    pair.run_for(millis(50));
    pair.lose_power_and_all_in_flight(B);
    pair.hang_memo(B, false);
    pair.hang_audit_logs(false);
    pair.run_for(millis(11_000));
    assert!(pair.take_answer(wait).is_some(), "the daemon would still be waiting");
    pair.empty_disk(B);
    pair.start(B);
    pair.heal_until(State::Connected);
    pair.run_for(millis(2000));
    let entries = count(&pair, |act| matches!(act, Act::Resolve { .. }));
    assert_eq!(entries, [1, 1], "the resolve is in one log only");
}
