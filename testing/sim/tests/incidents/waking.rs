//! A node that wakes from a pause looks for its peer, whatever its link was doing when that began.

use twinvol_mirror::{Export, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Pair, WriteId};

use crate::{
    diverged_pair, filled_pair, heal_until_both_versions_are_whole, heals_into_divergence,
    is_switch, millis, until_notice,
};

/// `side` is paused, with a read of block 1 and a write in its sockets. Its peer has sold `sale` there.
#[track_caller]
fn wakes_to_the_newest(pair: &mut Pair, side: Side, sale: WriteId) {
    pair.run_for(millis(2000));
    let cells = pair.layout().block(1);
    let (read, write) = (pair.start_read(side, Export::Volume, cells), pair.begin_write(side, 9));
    pair.pause(side, false);
    assert_eq!(pair.wait_for(read).unwrap()[0], sale);
    _ = pair.wait_for(write);
    assert!(!heals_into_divergence(pair));
    assert_eq!(pair.read(side, 1), sale);
}

#[test]
fn a_node_that_had_no_link_when_it_was_paused_looks_for_its_peer() {
    for (side, restarts) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = filled_pair(1);
        pair.read(side, 1);
        if restarts {
            pair.kill(side.peer())
        } else {
            pair.cut_link()
        }
        pair.run_for(millis(5000));
        pair.pause(side, true);
        pair.heal_link();
        pair.start(side.peer());
        let sale = pair.write(side.peer(), 1);
        wakes_to_the_newest(&mut pair, side, sale);
    }
}

/// The leader still has its marks, and so looks like a node whose peer is behind it.
#[test]
fn a_paused_leader_that_has_not_heard_of_its_followers_switch_looks_for_its_peer() {
    for (side, is_cut_first) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = filled_pair(2);
        pair.split_writing(side, &[1, 2, 3], &[]);
        pair.heal_link();
        until_notice(&mut pair, side.peer(), is_switch);
        if is_cut_first {
            pair.cut_link();
            pair.run_for(millis(5000));
        }
        pair.pause(side, true);
        assert!(pair.status(side).changed_blocks > 0);
        pair.heal_link();
        let sale = pair.write(side.peer(), 1);
        wakes_to_the_newest(&mut pair, side, sale);
    }
}

#[test]
fn a_node_that_has_sold_since_the_cut_has_nothing_to_wait_for_when_it_wakes() {
    let mut pair = filled_pair(3);
    pair.split_writing(A, &[1], &[]);
    pair.pause(A, true);
    pair.run_for(millis(3000));
    pair.pause(A, false);
    let woke = pair.now();
    pair.write(A, 2);
    assert!(pair.now() < woke + millis(500));
    pair.heal_until(State::Connected);
}

#[test]
fn a_node_that_is_behind_reads_no_old_data_while_its_peer_still_hears_its_last_life() {
    for seed in 0..8 {
        let mut pair = Pair::level(seed);
        pair.write(A, 0);
        pair.limit_resync(Some(0));
        pair.separate();
        let sale = pair.write(B, 0);
        pair.heal_until(State::Resyncing);
        pair.set_link_time_per_block(millis(200));
        pair.start_write(A, 6..96);
        pair.run_for(millis(1000));
        pair.power_cycle(A);
        assert_eq!(pair.read(A, 0), sale, "seed {seed}");
    }
}

#[test]
fn the_calls_of_a_copy_of_the_peer_do_not_end_a_link_that_works() {
    for (side, sells) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = filled_pair(1);
        for block in (0..32).cycle().take(100) {
            pair.call_as_peer(side);
            sells.then(|| pair.write(A, block));
            pair.run_for(millis(50));
        }
        assert_eq!(pair.status(side).counters.separations_total, 0);
    }
}

/// Q219. The write that it could not record has begun a generation, which the disk does not know when it is back.
#[test]
fn a_node_that_was_given_its_disk_again_and_has_written_nothing_since_looks_for_its_peer() {
    for (side, seed) in Side::BOTH.into_iter().flat_map(|side| (0..8).map(move |it| (side, it))) {
        let mut pair = diverged_pair(seed);
        pair.separate();
        heal_until_both_versions_are_whole(&mut pair);
        pair.refuse_on_disk(side, 100);
        assert!(pair.try_write(side, 4).is_err());
        pair.run_for(millis(100));
        pair.separate();
        pair.refuse_on_disk(side, 0);
        assert!(pair.attach(side, false));
        pair.read(side, 1);
        pair.pause(side, true);
        pair.run_for(millis(1000));
        pair.pause(side, false);
        let woke = pair.now();
        pair.write(side, 5);
        assert!(pair.now() > woke + millis(1500), "it has not looked for its peer");
    }
}
