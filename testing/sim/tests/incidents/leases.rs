//! A link ends at different moments for the two nodes. The one that notices last is never wrong for that.

use std::time::Duration;

use twinvol_mirror::{Command, Export, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::millis;

#[track_caller]
fn assert_not_fooled_by_a_sale(pair: &mut Pair, seller: Side) {
    let sale = pair.write(seller, 1);
    let state = pair.state(seller.peer());
    assert_ne!(state, Some(State::Connected), "it says connected, and lacks a sale");
    let is_old = pair.read(seller.peer(), 1) != sale;
    assert!(!is_old || pair.state(seller.peer()) != Some(State::Connected), "it reads old data");
}

fn time_of_a_sale(pair: &mut Pair, side: Side) -> Duration {
    let began = pair.now();
    pair.write(side, 1);
    pair.now() - began
}

/// Heartbeats go on arriving long after they were sent.
#[test]
fn a_node_behind_a_link_that_is_backed_up_does_not_stay_connected() {
    for side in Side::BOTH {
        let mut pair = Pair::level(1);
        pair.narrow_towards(side.peer(), millis(200));
        pair.block_towards(side, true);
        let long = pair.start_write(side, 6..32 * 3);
        pair.wait_for(long).unwrap();
        assert_not_fooled_by_a_sale(&mut pair, side);
    }
}

/// The pause is too short for the node to give up the link by itself.
#[test]
fn a_node_that_stood_still_through_a_reset_does_not_stay_connected() {
    for (side, pause) in [(A, 300), (B, 450), (A, 590)] {
        let mut pair = Pair::level(2);
        pair.pause(side.peer(), true);
        pair.block_towards(side.peer(), true);
        pair.reset_link();
        pair.begin_write(side, 1);
        pair.run_for(millis(pause));
        pair.pause(side.peer(), false);
        pair.read(side.peer(), 1);
        assert_not_fooled_by_a_sale(&mut pair, side);
    }
}

#[test]
fn a_node_that_starts_waits_out_the_lease_that_it_may_have_granted() {
    let mut setup = Setup::new(3, Layout::dense(32));
    setup.config.peer_search = Duration::ZERO;
    let mut pair = Pair::level_with(setup);
    pair.cut_link();
    pair.power_cycle(A);
    assert_not_fooled_by_a_sale(&mut pair, A);
}

#[test]
fn the_lease_adds_nothing_to_the_stall_at_a_silent_cut() {
    for (seed, side) in (0..20).zip(Side::BOTH.into_iter().cycle()) {
        let mut pair = Pair::level(seed);
        pair.run_for(millis(300 + 7 * seed));
        pair.cut_link();
        assert!(time_of_a_sale(&mut pair, side) < millis(730));
    }
}

#[test]
fn a_long_link_timeout_makes_no_long_lease() {
    let mut setup = Setup::new(5, Layout::dense(32));
    setup.config.link_timeout = millis(60_000);
    let mut pair = Pair::level_with(setup);
    assert!(!pair.run_until(millis(30_000), |world| !world.both_are(State::Connected)));
    pair.cut_link();
    pair.power_cycle(A);
    assert!(time_of_a_sale(&mut pair, A) < millis(5100));
    assert_eq!(pair.state(B), Some(State::Separated));
}

#[test]
fn a_peer_that_has_said_goodbye_is_not_waited_for() {
    // The simulator loses the tail of a connection at random, and with it some goodbyes.
    let stalls = Vec::from_iter((0..20).map(|seed| {
        let mut pair = Pair::level(seed);
        pair.run_for(millis(300));
        pair.start_command(B, Command::Stop);
        time_of_a_sale(&mut pair, A)
    }));
    assert!(stalls.iter().any(|&it| it < millis(250)), "{stalls:?}");
    assert!(stalls.iter().all(|&it| it < millis(730)), "{stalls:?}");
}

#[test]
fn a_read_waits_only_for_a_round_trip_when_that_is_longer_than_a_lease() {
    let mut pair = Pair::level(4);
    let sale = pair.write(A, 1);
    pair.narrow_towards(B, millis(100));
    for _ in 0..4 {
        let long = pair.start_write(A, 6..20 * 3);
        pair.run_for(millis(1000));
        assert_eq!(pair.state(B), Some(State::Separated));
        assert_eq!(pair.try_read(B, Export::Volume, 1), Ok(sale));
        pair.wait_for(long).unwrap();
        pair.run_for(millis(3000));
    }
    assert!(pair.both_are(State::Connected));
    assert_eq!(pair.status(B).counters.separations_total, 0);
}
