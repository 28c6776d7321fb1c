//! A write that nobody waits for, or that sat through a pause, must not land late.

use std::time::Duration;

use twinvol_mirror::{RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, World};

use crate::{filled_pair, filled_with, heals_into_divergence, millis, paused_resync, volume};

/// Stops a node, or lets it go on.
type Stall = fn(&mut World, Side, bool);

fn stalls() -> impl Iterator<Item = (Side, Stall)> {
    [World::pause, World::hang_disk].into_iter().flat_map(|stall| [(A, stall), (B, stall)])
}

/// `side` is sent writes to blocks 1 to 4, and stalls after `steps`. Four more follow, to 5 to 8.
fn stall_among_writes(pair: &mut Pair, side: Side, stall: Stall, steps: u64) -> Vec<u64> {
    let mut writes = Vec::from_iter((1..=4).map(|block| pair.begin_write(side, block)));
    (0..steps).for_each(|_| _ = pair.step(Duration::MAX));
    stall(pair, side, true);
    writes.extend((5..=8).map(|block| pair.begin_write(side, block)));
    pair.run_for(millis(100));
    writes
}

/// At 3511fa8 the abandoned writes replaced the new ones on both nodes.
#[test]
fn writes_that_a_client_gave_up_never_replace_those_made_since_on_the_other_node() {
    for (steps, (side, stall)) in (0..40).flat_map(|steps| stalls().map(move |it| (steps, it))) {
        let mut setup = Setup::new(steps, Layout::dense(32));
        // The driver may be slow to read what a paused process has left in its sockets.
        setup.socket_delay = millis(steps % 2 * 500);
        let mut pair = filled_with(setup);
        stall_among_writes(&mut pair, side, stall, steps);
        pair.close_connection(side);
        let sales = Vec::from_iter((1..=8).map(|block| pair.write(side.peer(), block)));
        stall(&mut pair, side, false);
        pair.run_for(millis(10_000));
        pair.heal_and_settle();
        pair.separate();
        for side in Side::BOTH {
            assert_eq!(volume(&mut pair, side)[1..=8], sales, "after {steps} steps");
        }
    }
}

#[test]
fn abandoned_writes_make_no_divergence_if_the_node_wakes_without_its_link() {
    for (steps, (side, stall)) in (0..40).flat_map(|steps| stalls().map(move |it| (steps, it))) {
        let mut pair = filled_pair(steps);
        stall_among_writes(&mut pair, side, stall, steps);
        pair.close_connection(side);
        let sales = Vec::from_iter((1..=8).map(|block| pair.write(side.peer(), block)));
        pair.cut_link();
        stall(&mut pair, side, false);
        pair.run_for(millis(10_000));
        assert!(!heals_into_divergence(&mut pair), "after {steps} steps");
        assert_eq!(volume(&mut pair, side)[1..=8], sales);
    }
}

#[test]
fn abandoned_writes_do_not_land_late_after_a_stall_too_short_to_separate_the_nodes() {
    let cut: Stall = |world, side, blocked| world.block_towards(side.peer(), blocked);
    for (side, stall) in stalls().chain([(A, cut), (B, cut)]) {
        for steps in 0..20 {
            let mut pair = filled_pair(steps);
            stall_among_writes(&mut pair, side, stall, steps);
            pair.close_connection(side);
            pair.run_for(millis(10));
            let writes = Vec::from_iter((1..=8).map(|block| pair.begin_write(side.peer(), block)));
            pair.run_for(crate::twins::short_cut());
            stall(&mut pair, side, false);
            let sales = Vec::from_iter(writes.into_iter().map(|id| pair.wait_for(id).unwrap()[0]));
            pair.heal_and_settle();
            assert_eq!(volume(&mut pair, side)[1..=8], sales, "after {steps} steps");
            assert!(pair.status(side).counters.separations_total <= crate::twins::is_twin().into());
        }
    }
}

#[test]
fn if_the_client_still_waits_only_the_writes_that_were_overtaken_fail() {
    for side in Side::BOTH {
        let mut pair = filled_pair(1);
        let writes = stall_among_writes(&mut pair, side, World::pause, 0);
        let sales = [2, 6].map(|block| (block, pair.write(side.peer(), block)));
        pair.pause(side, false);
        for (block, write) in (1..).zip(writes) {
            let (outcome, found) = (pair.wait_for(write), pair.read(side.peer(), block));
            match sales.iter().find(|(theirs, _)| *theirs == block) {
                Some(&(_, sale)) => {
                    assert_eq!((outcome, found), (Err(RequestError::Overtaken), sale))
                }
                None => assert_eq!(outcome, Ok(vec![found])),
            }
        }
        // What it sends from now on is in time.
        let again = pair.write(side, 2);
        assert_eq!(pair.read(side.peer(), 2), again);
        pair.heal_and_settle();
    }
}

#[test]
fn a_write_that_had_reached_the_peer_is_not_overtaken_by_itself() {
    for (steps, (side, stall)) in (0..40).flat_map(|steps| stalls().map(move |it| (steps, it))) {
        let mut pair = filled_pair(steps);
        let writes = stall_among_writes(&mut pair, side, stall, steps);
        pair.write(side.peer(), 20);
        stall(&mut pair, side, false);
        let sales = Vec::from_iter(writes.into_iter().map(|id| pair.wait_for(id).unwrap()[0]));
        pair.heal_and_settle();
        assert_eq!(volume(&mut pair, side.peer())[1..=8], sales, "after {steps} steps");
    }
}

#[test]
fn the_same_holds_on_a_node_that_is_behind() {
    for (side, stall) in stalls() {
        let mut pair = paused_resync(2, side.peer());
        stall_among_writes(&mut pair, side, stall, 0);
        pair.close_connection(side);
        let sales = Vec::from_iter((1..=8).map(|block| pair.write(side.peer(), block)));
        stall(&mut pair, side, false);
        pair.heal_and_settle();
        assert_eq!(volume(&mut pair, side)[1..=8], sales);
    }
}

#[test]
fn a_write_that_waits_out_a_cut_is_dropped_with_its_client() {
    for side in Side::BOTH {
        let mut pair = filled_pair(3);
        pair.cut_link();
        pair.begin_write(side, 1);
        pair.run_for(crate::twins::short_cut());
        pair.close_connection(side);
        let sale = pair.write(side.peer(), 1);
        pair.heal_until(State::Connected);
        assert_eq!(pair.read(side, 1), sale);
    }
}

#[test]
fn one_client_that_goes_takes_no_write_of_another_with_it() {
    for (side, stall) in stalls() {
        let mut pair = filled_pair(4);
        stall(&mut pair, side, true);
        let stays = pair.begin_write(side, 1);
        pair.use_client(side, 1);
        pair.begin_write(side, 2);
        pair.close_connection(side);
        let theirs = pair.write(side.peer(), 2);
        stall(&mut pair, side, false);
        let ours = pair.wait_for(stays).unwrap()[0];
        pair.heal_and_settle();
        assert_eq!(volume(&mut pair, side)[1..=2], [ours, theirs]);
    }
}

/// An empty node forwards writes as soon as it has its verdict. Its peer may have yet to get that
/// far, and writes alone meanwhile.
#[test]
fn a_write_from_a_dead_node_does_not_land_after_a_meeting_that_a_short_cut_held_up() {
    for (steps, side) in (0..60).flat_map(|steps| Side::BOTH.map(|side| (steps, side))) {
        let mut pair = filled_pair(steps);
        pair.split_writing(side.peer(), &[1], &[]);
        pair.empty_disk(side);
        pair.start(side);
        pair.heal_until_dialled();
        (0..steps).for_each(|_| _ = pair.step(Duration::MAX));
        pair.block_towards(side.peer(), true);
        pair.begin_write(side, 2);
        pair.run_for(millis(20));
        pair.lose_power(side);
        let sale = pair.begin_write(side.peer(), 2);
        pair.run_for(millis(20));
        pair.heal_link();
        let sale = pair.wait_for(sale).unwrap()[0];
        pair.heal_and_settle();
        assert_eq!(pair.read(side, 2), sale, "after {steps} steps");
    }
}

/// "A write never lands on top of a newer one." Both write part of one block, so each must read the
/// rest first. If the two reads end in one turn, the later to end goes first.
#[test]
fn an_abandoned_write_of_part_of_a_block_does_not_land_on_a_newer_one() {
    for seed in 0..20 {
        let mut pair =
            filled_with(Setup { burst: millis(2), ..Setup::new(seed, Layout::dense(4)) });
        let cell = pair.layout().block(1).start;
        pair.cut_link();
        pair.start_write(B, cell..cell + 1);
        pair.run_for(millis(20));
        pair.close_connection(B);
        pair.run_for(millis(20));

        pair.hang_disk(A, true);
        let request = pair.start_write(A, cell..cell + 1);
        pair.heal_link();
        pair.run_for(millis(300));
        pair.hang_disk(A, false);
        let sale = pair.wait_for(request).unwrap()[0];
        pair.run_for(millis(100));
        assert_eq!(pair.read(A, 1), sale);
    }
}
