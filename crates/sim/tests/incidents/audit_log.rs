//! What is in the two audit logs when a disk fails under a decision.

use twinvol_mirror::{Act, Command, State};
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
