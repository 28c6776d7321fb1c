//! The counterexamples that a model of fetch-then-switch found in its first draft.

use twinvol_mirror::{Command, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Pair, World};

use crate::in_flight::{crash_with_a_write_only_here, crash_with_a_write_only_on_the_peer};
use crate::{
    copies, diff, diverged_pair, doubt_copies, filled_pair, heal_until_both_versions_are_whole,
    heals_into_divergence, is_kept, is_switch, millis, missing_blocks,
    restart_without_its_last_writes, until_notice, volume,
};

/// Runs a slow resync until `target` lacks at most `left` blocks, and its source knows it.
fn fetch_all_but(pair: &mut Pair, target: Side, left: u64) {
    pair.limit_resync(Some(16 << 10));
    pair.heal_link();
    let lacks = |world: &World| missing_blocks(world, target);
    pair.until(|world| {
        world.node(target).unwrap().status().linked && (1..=left).contains(&lacks(world))
    });
    pair.limit_resync(Some(0));
    pair.run_for(millis(500));
    assert!(lacks(pair) > 0, "the resync was too quick to interrupt");
    pair.separate();
}

/// Fetching never changed the target's volume, so its backup has the very same history.
#[test]
fn m1_a_restored_target_gets_again_the_blocks_that_it_had_confirmed() {
    for (source, left_at_backup) in [(A, None), (B, None), (A, Some(24)), (B, Some(24))] {
        let (mut pair, target) = (filled_pair(1), source.peer());
        pair.split_writing(source, &Vec::from_iter(0..32), &[]);
        let sales = volume(&mut pair, source);
        left_at_backup.inspect(|&left| fetch_all_but(&mut pair, target, left));
        let backup = pair.back_up(target);
        fetch_all_but(&mut pair, target, 8);
        pair.restore(&backup);
        pair.heal_and_settle();
        pair.separate();
        assert_eq!(volume(&mut pair, target), sales);
    }
}

#[test]
fn m1_so_does_a_restored_loser() {
    for winner in Side::BOTH {
        let (mut pair, loser) = (diverged_pair(1), winner.peer());
        let backup = pair.back_up(loser);
        pair.write(winner, 9);
        pair.split_writing(winner, &[10], &[]);
        heal_until_both_versions_are_whole(&mut pair);
        let sales = volume(&mut pair, winner);
        pair.restore(&backup);
        pair.start(loser);
        pair.heal_until(State::Diverged);
        pair.resolve(winner, false).unwrap();
        pair.separate();
        assert_eq!(volume(&mut pair, loser), sales);
    }
}

/// Two disks of the target take turns. Each has blocks that the other lacks, under the same history.
#[test]
fn m1_what_one_disk_of_the_target_confirmed_says_nothing_of_another() {
    let mut pair = filled_pair(2);
    pair.split_writing(A, &Vec::from_iter(0..32), &[]);
    let mut other = pair.back_up(B);
    for left in [24, 16, 12, 8] {
        fetch_all_but(&mut pair, B, left);
        pair.write(A, 0);
        let this = pair.back_up(B);
        pair.restore(&std::mem::replace(&mut other, this));
        pair.start(B);
    }
    let sales = volume(&mut pair, A);
    pair.heal_and_settle();
    pair.separate();
    assert_eq!(volume(&mut pair, B), sales);
}

/// The merge descends from all of the loser's generations, yet lacks the block that it lost.
#[test]
fn m2_a_merge_proves_nothing_about_a_generation_that_lost_blocks() {
    for winner in Side::BOTH {
        let (mut pair, loser) = (diverged_pair(3), winner.peer());
        let (backup, sale) = (pair.back_up(loser), pair.read(loser, 2));
        let copy = pair.resolve(winner, true).unwrap().unwrap();
        pair.heal_and_settle();
        pair.command(A, Command::Release(copy)).unwrap();
        pair.restore(&backup);
        pair.start(loser);
        if heals_into_divergence(&mut pair) {
            crate::accept_restored(&mut pair, loser);
        }
        assert!(is_kept(&mut pair, loser, 2, sale));
        pair.settle();
    }
}

#[test]
fn m3_a_replica_that_is_ahead_of_its_crashed_source_is_set_right_before_the_switch() {
    for (source, flaps) in [(A, 0), (B, 0), (A, 3), (B, 3)] {
        let mut pair = diverged_pair(4);
        let sales = volume(&mut pair, source);
        restart_without_its_last_writes(&mut pair, source, |pair| {
            [2, 7].into_iter().for_each(|block| _ = pair.begin_write(source, block));
        });
        for _ in 0..flaps {
            pair.limit_resync(Some(0));
            pair.heal_until(State::Diverged);
            // The source's count of writes passes the replica's again.
            (0..3).for_each(|_| _ = pair.write(source, 31));
            pair.separate();
        }
        pair.limit_resync(None);
        pair.heal_until(State::Diverged);
        pair.resolve(source, false).unwrap();
        pair.separate();
        assert_eq!(volume(&mut pair, source.peer())[..31], sales[..31]);
    }
}

#[test]
fn m3_a_confirmation_clears_only_the_write_that_it_names() {
    for source in Side::BOTH {
        let mut pair = diverged_pair(5);
        pair.block_towards(source, true);
        let first = pair.begin_write(source, 7);
        pair.run_for(millis(50));
        pair.block_towards(source.peer(), true);
        let second = pair.begin_write(source, 7);
        pair.run_for(millis(50));
        pair.block_towards(source, false);
        pair.wait_for(first).unwrap();
        let sale = pair.wait_for(second).unwrap()[0];
        pair.separate();
        pair.power_cycle(source);
        pair.heal_until(State::Diverged);
        pair.resolve(source, false).unwrap();
        pair.separate();
        assert_eq!(pair.read(source.peer(), 7), sale);
    }
}

/// The target has switched, and its source has lost power without hearing of it.
#[test]
fn m4_a_source_that_missed_the_switch_counts_only_its_later_writes_as_its_own() {
    for (seed, source) in (0..20).zip(Side::BOTH.into_iter().cycle()) {
        let (mut pair, target) = (filled_pair(seed), source.peer());
        pair.split_writing(source, &[1, 2, 3], &[]);
        pair.heal_link();
        until_notice(&mut pair, target, is_switch);
        pair.cut_link();
        pair.lose_power_and_all_in_flight(source);
        pair.start(source);
        pair.split_writing(source, &[3], &[1]);
        let sales = [pair.read(target, 1), pair.read(source, 2), pair.read(source, 3)];

        pair.heal_until(State::Diverged);
        let written = diff(&mut pair);
        assert_eq!((&written[source][..], &written[target][..]), (&[3][..], &[1][..]));
        assert_eq!(pair.resolve(source, true), Ok(None));
        pair.heal_and_settle();
        assert_eq!(volume(&mut pair, target)[1..4], sales);
    }
}

#[test]
fn m5_an_ordinary_crash_drops_nothing() {
    for side in Side::BOTH {
        let mut pair = filled_pair(6);
        let old = pair.read(side, 1);
        restart_without_its_last_writes(&mut pair, side, |pair| _ = pair.begin_write(side, 1));
        let sale = pair.write(side, 2);
        pair.heal_and_settle();
        for side in Side::BOTH {
            assert!(pair.read(side, 1) > old && pair.read(side, 2) == sale);
            assert_eq!((copies(&pair, side), doubt_copies(&pair, side)), (vec![], vec![]));
        }
    }
}

#[test]
fn m5_a_write_that_a_restarted_node_lacks_goes_into_a_doubt_copy_on_its_peer() {
    for side in Side::BOTH {
        let mut pair = filled_pair(7);
        let old = pair.read(side, 1);
        let write = crash_with_a_write_only_on_the_peer(&mut pair, side, 1);
        let sale = pair.write(side, 2);
        pair.heal_and_settle();
        let [copy] = doubt_copies(&pair, side.peer())[..] else { panic!("no doubt copy") };
        assert_eq!(pair.read_copy(side.peer(), copy, 1), write);
        for side in Side::BOTH {
            assert_eq!([1, 2].map(|block| pair.read(side, block)), [old, sale]);
            assert_eq!((copies(&pair, side), pair.status(side).problems), (vec![], vec![]));
        }
    }
}

#[test]
fn m5_one_that_a_running_node_lacks_goes_into_a_doubt_copy_and_raises_no_alarm() {
    for side in Side::BOTH {
        let mut pair = filled_pair(8);
        let old = pair.read(side, 1);
        let write = crash_with_a_write_only_here(&mut pair, side, 1);
        let sale = pair.write(side.peer(), 2);
        pair.heal_and_settle();
        let [copy] = doubt_copies(&pair, side)[..] else { panic!("no doubt copy") };
        assert_eq!([1, 2].map(|block| pair.read(side, block)), [old, sale]);
        assert_eq!(pair.read_copy(side, copy, 1), write);
        assert_eq!((copies(&pair, A), pair.status(side).problems), (vec![], vec![]));
        assert_eq!(copies(&pair, B), []);
    }
}
