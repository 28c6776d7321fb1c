//! A request that has only a hung disk to go to waits for it.

use std::time::Duration;

use twinvol_mirror::{Command, Export, Problem, RequestError, State};
use twinvol_sim::Pair;
use twinvol_sim::Side::{self, A, B};

use crate::{diverged_pair, filled_pair, has_problem, millis, paused_resync};

pub(crate) const LIMIT: Duration = Duration::from_secs(120);
const NEARLY: Duration = Duration::from_secs(115);

/// They have all just been made.
#[track_caller]
pub(crate) fn assert_fail_at_the_limit(pair: &mut Pair, requests: &[u64]) {
    pair.run_for(LIMIT - millis(200));
    requests.iter().for_each(|&it| assert_eq!(pair.take_outcome(it), None));
    pair.run_for(millis(500));
    for &request in requests {
        assert_eq!(pair.take_outcome(request), Some(Err(RequestError::DiskFailed)));
    }
}

fn hang_with_memo(pair: &mut Pair, side: Side, hangs: bool) {
    pair.hang_memo(side, hangs);
    pair.hang_disk(side, hangs);
}

fn separated(seed: u64) -> Pair {
    let mut pair = filled_pair(seed);
    pair.split_writing(A, &[1], &[]);
    pair
}

#[test]
fn a_long_stall_of_the_last_disk_costs_no_error() {
    for memo_too in [false, true] {
        for mut pair in [separated(1), diverged_pair(2), paused_resync(3, A)] {
            pair.hang_memo(A, memo_too);
            pair.hang_disk(A, true);
            let early = [pair.begin_write(A, 1), pair.start_read(A, Export::Volume, 15..18)];
            pair.run_for(millis(8000));
            let later = [pair.begin_write(A, 8), pair.start_read(A, Export::Volume, 0..6)];
            pair.run_for(NEARLY - millis(8000));
            assert!(has_problem(&pair, A, Problem::DiskHung));
            hang_with_memo(&mut pair, A, false);
            early.into_iter().chain(later).for_each(|it| _ = pair.wait_for(it).unwrap());
            pair.power_cycle(A);
            pair.settle();
        }
    }
}

#[test]
fn two_disks_that_stall_together_cost_no_error_and_no_divergence() {
    for first in Side::BOTH {
        let mut pair = filled_pair(4);
        Side::BOTH.into_iter().for_each(|side| hang_with_memo(&mut pair, side, true));
        let writes = [pair.begin_write(A, 1), pair.begin_write(B, 2)];
        for side in [first, first.peer()] {
            pair.run_for(millis(20_000));
            hang_with_memo(&mut pair, side, false);
        }
        writes.into_iter().for_each(|it| _ = pair.wait_for(it).unwrap());
        pair.until(|world| world.both_are(State::Connected));
    }
}

#[test]
fn writes_wait_for_a_memo_that_hangs_with_the_data_disk_while_reads_go_through_the_peer() {
    for (side, has_sold_as_guest) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = filled_pair(5);
        let sale = pair.write(side, 9);
        pair.hang_disk(side, true);
        has_sold_as_guest.then(|| pair.write(side, 3));
        pair.hang_memo(side, true);
        let first = pair.begin_write(side, 1);
        pair.run_for(millis(15_000));
        let second = pair.begin_write(side, 1);
        assert_eq!(pair.read(side, 9), sale);
        pair.write(side.peer(), 20);
        pair.run_for(NEARLY - millis(15_000));
        pair.hang_disk(side, false);
        pair.run_for(millis(300));
        pair.hang_memo(side, false);
        [first, second].into_iter().for_each(|it| _ = pair.wait_for(it).unwrap());
        pair.until(|world| world.both_are(State::Connected));
    }
}

#[test]
fn a_waiting_write_goes_through_the_peer_as_soon_as_that_is_back_and_the_disk_rejoins_later() {
    let mut pair = filled_pair(6);
    pair.hang_disk(A, true);
    let began = pair.now();
    pair.write(A, 1);
    assert!(pair.now() < began + millis(5500));
    // The limit is each request's own.
    pair.run_for(LIMIT);
    pair.cut_link();
    pair.run_for(millis(3000));
    let write = pair.begin_write(A, 2);
    pair.run_for(millis(30_000));
    pair.heal_link();
    let healed = pair.now();
    pair.wait_for(write).unwrap();
    assert!(pair.now() < healed + millis(1000));
    pair.hang_disk(A, false);
    pair.until(|world| world.both_are(State::Connected));
}

#[test]
fn a_write_that_has_waited_for_a_hung_disk_does_not_land_on_the_peers_newer_one() {
    for disk_is_first in [false, true] {
        let mut pair = filled_pair(7);
        pair.separate();
        pair.hang_disk(A, true);
        pair.start_read(A, Export::Volume, 15..18);
        pair.run_for(millis(10_000));
        let old = pair.begin_write(A, 1);
        pair.run_for(millis(30_000));
        let new = pair.write(B, 1);
        pair.hang_disk(A, !disk_is_first);
        pair.heal_link();
        assert_eq!(pair.wait_for(old), Err(RequestError::Overtaken));
        assert_eq!(pair.read(B, 1), new);
        pair.settle();
    }
}

#[test]
fn a_stop_or_an_error_of_the_disk_ends_the_wait_for_it() {
    for stops in [false, true] {
        let mut pair = separated(8);
        pair.hang_disk(A, true);
        let logged = pair.begin_write(A, 1);
        pair.run_for(millis(10_000));
        let queued = pair.begin_write(A, 2);
        pair.run_for(millis(1000));
        if stops {
            pair.start_command(A, Command::Stop);
        } else {
            pair.break_disk(A);
            pair.hang_disk(A, false);
        }
        pair.run_for(millis(100));
        for write in [logged, queued] {
            assert_eq!(pair.take_outcome(write), Some(Err(RequestError::DiskFailed)));
        }
    }
}
