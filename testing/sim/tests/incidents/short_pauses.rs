//! A node stands still for less than its own link timeout, and its peer goes on all the same.

use twinvol_mirror::{Config, Export, Notice, Problem, RequestError, RequestId, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, WriteId};

use crate::{exclusive, filled_pair, has_problem, millis, until_notice};

/// With each seller, and each link timeout.
fn sellers(setup: fn(u64) -> Setup) -> impl Iterator<Item = (Pair, Side)> {
    (0..12).map(move |seed| {
        let (mut setup, side) = (setup(seed), Side::BOTH[usize::from(seed % 2 == 1)]);
        setup.config.patience = Config::impatient().patience;
        setup.config.peer_patience = Config::impatient().peer_patience;
        setup.config.link_timeout = millis(if seed % 4 < 2 { 700 } else { 5000 });
        let mut pair = Pair::level_with(setup);
        pair.write(side, 0);
        pair.run_for(millis(6000 + seed * 57));
        (pair, side)
    })
}

fn shared(seed: u64) -> Setup {
    Setup::new(seed, Layout::dense(32))
}

#[track_caller]
fn gives_way(pair: &mut Pair, older: RequestId, newer: WriteId) {
    assert_eq!(pair.wait_for(older), Err(RequestError::Overtaken));
    pair.heal_and_settle();
    assert_eq!(Side::BOTH.map(|side| pair.read(side, 1)), [newer; 2]);
}

#[test]
fn a_write_gives_way_however_soon_the_only_writer_has_left_its_paused_node() {
    for (mut pair, side) in sellers(shared) {
        pair.pause(side.peer(), true);
        let older = pair.begin_write(side.peer(), 1);
        let newer = pair.write(side, 1);
        pair.pause(side.peer(), false);
        gives_way(&mut pair, older, newer);
    }
}

/// A guest's write waits through a hiccup, a second after its host has written that block alone.
fn guests_write_after_a_hiccup(has_written: bool) -> Result<Vec<WriteId>, RequestError> {
    let (mut pair, host) = sellers(shared).next().unwrap();
    pair.break_disk(host.peer());
    pair.write(host, 1);
    pair.run_for(millis(1000));
    has_written.then(|| pair.write(host.peer(), 2));
    pair.run_for(millis(200));
    pair.pause(host.peer(), true);
    let write = pair.begin_write(host.peer(), 1);
    pair.run_for(millis(50));
    pair.pause(host.peer(), false);
    pair.wait_for(write)
}

#[test]
fn a_hiccup_fails_no_write_of_a_guest_that_is_selling() {
    guests_write_after_a_hiccup(true).unwrap();
}

/// Q486, which is open.
#[test]
#[should_panic(expected = "Overtaken")]
fn a_hiccup_fails_no_first_write_of_a_guest() {
    guests_write_after_a_hiccup(false).unwrap();
}

#[test]
fn a_write_that_sat_through_a_pause_gives_way_to_a_discard_of_its_hole() {
    for (side, sells) in Side::BOTH.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut pair = Pair::level(1);
        pair.pause(side, true);
        let older = pair.begin_write(side, 1);
        pair.run_for(millis(3000));
        let cells = pair.layout().block(1);
        let discard = pair.start_discard(side.peer(), cells);
        pair.wait_for(discard).unwrap();
        sells.then(|| pair.write(side.peer(), 2));
        let zeros = pair.read(side.peer(), 1);
        pair.pause(side, false);
        gives_way(&mut pair, older, zeros);
    }
}

#[test]
fn a_write_that_a_hung_memo_held_up_gives_way() {
    for (mut pair, side) in sellers(shared) {
        pair.hang_memo(side.peer(), true);
        for _ in 0..1000 {
            (pair.status(side).counters.separations_total == 0).then(|| pair.write(side, 2));
        }
        let older = pair.begin_write(side.peer(), 1);
        // The oracle does not count a hung memo as a standstill. The node cannot see a pause of no length.
        [true, false].into_iter().for_each(|is_paused| pair.pause(side.peer(), is_paused));
        let newer = pair.write(side, 1);
        pair.run_for(millis(50));
        pair.hang_memo(side.peer(), false);
        gives_way(&mut pair, older, newer);
    }
}

#[test]
fn a_write_gives_way_if_its_node_was_paused_between_the_verdict_and_the_feed() {
    for side in Side::BOTH {
        let mut pair = filled_pair(1);
        pair.split_writing(side, &[2], &[]);
        pair.heal_link();
        until_notice(&mut pair, side.peer(), |it| matches!(it, Notice::Judged { .. }));
        pair.pause(side.peer(), true);
        let older = pair.begin_write(side.peer(), 1);
        let newer = pair.write(side, 1);
        pair.run_for(millis(400));
        pair.pause(side.peer(), false);
        gives_way(&mut pair, older, newer);
    }
}

fn with_a_as_the_only_writer() -> Pair {
    let (mut setup, usual) = (shared(1), Config::default());
    (setup.config.patience, setup.config.peer_patience) = (usual.patience, usual.peer_patience);
    let mut pair = Pair::level_with(setup);
    pair.write(A, 0);
    pair.run_for(millis(6000));
    pair
}

#[track_caller]
fn is_overtaken_in_a_short_pause(mut pair: Pair) {
    pair.pause(B, true);
    let (older, began) = (pair.begin_write(B, 1), pair.now());
    let newer = pair.write(A, 1);
    pair.run_for(millis(50));
    assert!(pair.now() < began + millis(300), "the pause was to be short");
    pair.pause(B, false);
    pair.limit_resync(None);
    gives_way(&mut pair, older, newer);
}

/// Q360. Earlier stalls have used up its peer's patience, and it has no lease that would show that.
#[test]
fn a_write_gives_way_after_a_short_pause_in_a_resync() {
    let mut pair = with_a_as_the_only_writer();
    pair.split_writing(A, &Vec::from_iter(2..32), &[]);
    pair.limit_resync(Some(8 << 10));
    pair.heal_until(State::Resyncing);
    use_up_patience(&mut pair, 240, 50);
    is_overtaken_in_a_short_pause(pair);
}

fn use_up_patience(pair: &mut Pair, stall_millis: u64, millis_between: u64) {
    for _ in 0..4 {
        pair.pause(B, true);
        let sale = pair.begin_write(A, 0);
        pair.run_for(millis(stall_millis));
        pair.pause(B, false);
        pair.wait_for(sale).unwrap();
        pair.run_for(millis(millis_between));
    }
}

/// Q380. Its last lease must not be from before the stalls.
#[test]
fn a_write_gives_way_after_a_few_stalls_although_heartbeats_are_rare() {
    for phase in 0..10 {
        let mut setup = shared(1);
        (setup.config.patience, setup.config.peer_patience) = (millis(700), millis(1000));
        setup.config.link_timeout = millis(10_000);
        let mut pair = Pair::level_with(setup);
        pair.write(A, 0);
        pair.run_for(millis(6000 + phase * 140));
        use_up_patience(&mut pair, 220, 10);
        is_overtaken_in_a_short_pause(pair);
    }
}

/// Q381.
#[test]
fn a_write_gives_way_if_the_peer_becomes_the_only_writer_in_the_pause() {
    let mut setup = shared(1);
    (setup.config.patience, setup.config.peer_patience) = (millis(30), millis(100));
    let mut pair = Pair::level_with(setup);
    pair.split_writing(A, &Vec::from_iter(2..32), &[]);
    pair.limit_resync(Some(4 << 10));
    pair.heal_until(State::Resyncing);
    pair.write(B, 0);
    pair.run_for(millis(2500));
    assert_eq!(pair.status(B).state, State::Resyncing);
    is_overtaken_in_a_short_pause(pair);
}

/// Q381.
#[test]
fn a_write_gives_way_after_a_pause_in_a_meeting_with_long_timeouts_although_both_nodes_write() {
    let mut setup = shared(1);
    (setup.config.patience, setup.config.link_timeout) = (millis(0), millis(10_000));
    let mut pair = Pair::level_with(setup);
    pair.split_writing(A, &[2], &[]);
    pair.heal_link();
    until_notice(&mut pair, B, |it| matches!(it, Notice::Judged { .. }));
    pair.pause(B, true);
    let older = pair.begin_write(B, 1);
    let newer = pair.write(A, 1);
    pair.run_for(millis(500));
    pair.pause(B, false);
    gives_way(&mut pair, older, newer);
}

/// Q360.
#[test]
fn a_write_gives_way_after_a_short_pause_in_a_meeting() {
    let mut pair = with_a_as_the_only_writer();
    pair.split_writing(A, &[2], &[]);
    pair.heal_until_dialled();
    is_overtaken_in_a_short_pause(pair);
}

/// `side` has just started, and stands still in its search while its peer writes the same block alone.
fn paused_after_a_start(side: Side, last_writer: Side) -> (Pair, RequestId, WriteId) {
    let mut pair = Pair::level_with(shared(1));
    pair.write(last_writer, 0);
    pair.run_for(millis(3000));
    pair.cut_link();
    pair.write(side.peer(), 2);
    pair.power_cycle(side);
    pair.pause(side, true);
    let (older, newer) = (pair.begin_write(side, 1), pair.write(side.peer(), 1));
    pair.run_for(millis(100));
    pair.pause(side, false);
    pair.heal_link();
    (pair, older, newer)
}

/// Q382.
#[test]
fn a_write_gives_way_after_a_short_pause_just_after_a_start() {
    for side in Side::BOTH {
        let (mut pair, older, newer) = paused_after_a_start(side, side.peer());
        gives_way(&mut pair, older, newer);
    }
}

/// What is left of Q381 and Q382.
#[test]
#[should_panic = "it has landed on the newer one"]
fn a_short_pause_of_a_restarted_writer_lets_no_write_land_late() {
    let (mut pair, older, _) = paused_after_a_start(B, B);
    assert!(pair.wait_for(older).is_err(), "it has landed on the newer one");
}

fn is_overtaken_in_a_pause_and_read_after(delay: fn(&mut Pair, Side)) {
    for side in Side::BOTH {
        let mut pair = filled_pair(1);
        Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 0));
        pair.run_for(millis(300));
        let (elsewhere, older) = (pair.begin_write(side, 2), pair.begin_write(side, 1));
        let unread = pair.leave_unread(side, older);
        pair.pause(side, true);
        let newer = pair.begin_write(side.peer(), 1);
        pair.run_for(millis(500));
        pair.pause(side, false);
        let newer = pair.wait_for(newer).unwrap()[0];
        delay(&mut pair, side);
        pair.read_at_last(side, unread);
        pair.wait_for(elsewhere).unwrap();
        gives_way(&mut pair, older, newer);
    }
}

#[test]
fn a_write_gives_way_after_a_pause_that_the_link_has_outlasted() {
    is_overtaken_in_a_pause_and_read_after(|_, _| ());
}

#[test]
fn so_does_one_that_waits_through_a_second_pause() {
    is_overtaken_in_a_pause_and_read_after(|pair, side| {
        pair.pause(side, true);
        pair.run_for(millis(450));
        pair.pause(side, false);
        pair.run_for(millis(5));
    });
}

#[test]
fn so_does_one_whose_second_pause_lasts_for_minutes() {
    is_overtaken_in_a_pause_and_read_after(|pair, side| {
        pair.pause(side, true);
        pair.run_for(millis(130_000));
        pair.pause(side, false);
        pair.run_for(millis(3000));
    });
}

#[test]
fn so_does_one_that_lies_unread_for_minutes_whether_or_not_the_link_held() {
    for (side, pause) in Side::BOTH.into_iter().flat_map(|it| [(it, 500), (it, 5000)]) {
        let mut pair = filled_pair(1);
        Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 0));
        let older = pair.begin_write(side, 1);
        let unread = pair.leave_unread(side, older);
        pair.pause(side, true);
        let newer = pair.begin_write(side.peer(), 1);
        pair.run_for(millis(pause));
        pair.pause(side, false);
        let newer = pair.wait_for(newer).unwrap()[0];
        pair.run_for(millis(130_000));
        pair.read_at_last(side, unread);
        gives_way(&mut pair, older, newer);
    }
}

#[test]
fn so_does_one_that_waits_through_a_new_meeting() {
    is_overtaken_in_a_pause_and_read_after(|pair, _| {
        pair.run_for(millis(100));
        pair.separate();
        pair.heal_until(State::Connected);
    });
}

#[test]
fn so_does_one_that_is_forwarded_as_its_node_wakes() {
    for side in Side::BOTH {
        let mut pair = filled_pair(1);
        Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 0));
        pair.run_for(millis(300));
        pair.pause(side, true);
        let (older, newer) = (pair.begin_write(side, 1), pair.begin_write(side.peer(), 1));
        pair.block_towards(side, true);
        pair.run_for(millis(450));
        pair.pause(side, false);
        pair.run_for(millis(5));
        pair.heal_link();
        let newer = pair.wait_for(newer).unwrap()[0];
        _ = pair.wait_for(older);
        assert_eq!(pair.read(side, 1), newer);
        assert_eq!(pair.status(side).counters.separations_total, 0);
    }
}

#[test]
fn a_standby_that_was_left_in_a_short_pause_says_that_it_was_down() {
    for (mut pair, side) in sellers(exclusive) {
        pair.pause(side.peer(), true);
        pair.write(side, 1);
        pair.kill(side);
        pair.pause(side.peer(), false);
        pair.run_for(millis(8000));
        assert!(has_problem(&pair, side.peer(), Problem::WasDown));
    }
}

#[test]
fn a_standby_that_has_had_a_lease_since_its_pause_was_not_down() {
    for (mut pair, side) in sellers(exclusive) {
        pair.pause(side.peer(), true);
        pair.run_for(millis(200));
        pair.pause(side.peer(), false);
        pair.run_for(millis(10));
        pair.kill(side);
        pair.run_for(millis(8000));
        assert!(!has_problem(&pair, side.peer(), Problem::WasDown));
    }
}

/// A virtual server stands still, and its network comes back a moment after it.
fn read_on_waking(clock_stands_still: bool) {
    let mut pair = filled_pair(1);
    pair.run_for(millis(10_000));
    // With a short patience, only a node that is being read keeps a lease.
    let cells = pair.layout().block(1);
    let read = pair.start_read(B, Export::Volume, cells.start..cells.start + 1);
    pair.wait_for(read).unwrap();
    let began = pair.now();
    pair.pause(B, true);
    pair.cut_link();
    let sale = pair.write(A, 1);
    pair.run_for(millis(3000));
    if clock_stands_still {
        let paused = pair.now().saturating_sub(began);
        pair.hold_clock_back(B, paused);
    }
    pair.pause(B, false);
    let read = pair.start_read(B, Export::Volume, cells.start..cells.start + 1);
    pair.run_for(millis(10));
    pair.heal_link();
    assert_eq!(pair.wait_for(read), Ok(vec![sale]), "it answers with old data");
}

#[test]
fn a_server_that_was_paused_without_its_clocks_gives_no_old_data() {
    read_on_waking(false);
}

/// Open: L13's rest.
#[test]
#[should_panic(expected = "it answers with old data")]
fn a_server_that_was_paused_with_its_clocks_gives_no_old_data() {
    read_on_waking(true);
}
