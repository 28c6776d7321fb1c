//! While connected, at a cut, and while separated.

use twinvol_mirror::{Export, LinkLoss, Notice, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{blocks_copied, filled_pair, heal_until_both_versions_are_whole, millis, noticed};

#[test]
fn a_write_waits_for_the_peers_disk() {
    for side in Side::BOTH {
        let mut pair = Pair::level(1);
        pair.hang_disk(side.peer(), true);
        let write = pair.begin_write(side, 1);
        pair.run_for(crate::twins::short_hang());
        assert_eq!(pair.take_outcome(write), None);
        pair.hang_disk(side.peer(), false);
        let sale = pair.wait_for(write).unwrap()[0];
        pair.cut_link();
        pair.power_cycle(side.peer());
        assert_eq!(pair.read(side.peer(), 1), sale);
    }
}

#[test]
fn overlapping_partial_writes_from_both_nodes_end_the_same_on_both() {
    for seed in 0..20 {
        let mut pair = Pair::level(seed);
        let writes = [pair.start_write(A, 0..2), pair.start_write(B, 1..5)];
        let [from_a, from_b] = writes.map(|write| pair.wait_for(write).unwrap()[0]);
        let [on_a, on_b] = Side::BOTH.map(|side| {
            let read = pair.start_read(side, Export::Volume, 0..6);
            pair.wait_for(read).unwrap()
        });
        assert_eq!(on_a, on_b);
        assert_eq!((on_a[0], on_a[2], on_a[5]), (from_a, from_b, 0));
    }
}

#[test]
fn a_trimmed_block_is_zeros_on_both_nodes_and_takes_no_space() {
    let mut pair = filled_pair(2);
    let trim = pair.start_zero(B, 0..96);
    pair.wait_for(trim).unwrap();
    pair.run_for(millis(500));
    for side in Side::BOTH {
        assert_eq!((pair.read(side, 9), pair.status(side).used_bytes), (0, 0));
    }
}

#[test]
fn overwriting_for_ever_does_not_grow_the_files() {
    let mut pair = filled_pair(3);
    // The log follows the load, so the files breathe.
    let mut overwrite = |times| {
        let sizes = (0..32).cycle().take(times).flat_map(|block| {
            pair.write(B, block);
            Side::BOTH.map(|side| pair.disk_blocks(side))
        });
        let most = sizes.max().unwrap();
        pair.run_for(millis(5000));
        (most, Side::BOTH.map(|side| pair.disk_blocks(side)))
    };
    let ((early, early_at_rest), (late, late_at_rest)) = (overwrite(500), overwrite(5000));
    assert!(late <= early + 32, "{early} blocks have become {late}");
    assert_eq!(early_at_rest, late_at_rest);
}

#[test]
fn a_write_in_flight_at_a_cut_is_marked_as_changed_before_its_reply() {
    for side in Side::BOTH {
        let mut pair = Pair::level(4);
        pair.cut_link();
        let sale = pair.write(side, 1);
        pair.power_cycle(side);
        assert_eq!(pair.status(side).changed_blocks, 1);
        pair.heal_and_settle();
        assert_eq!(pair.read(side.peer(), 1), sale);
    }
}

#[test]
fn writes_that_were_only_in_flight_never_cause_a_divergence() {
    let mut pair = Pair::level(5);
    pair.cut_link();
    Side::BOTH.into_iter().for_each(|side| _ = pair.begin_write(side, 1));
    pair.run_for(millis(100));
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    pair.heal_and_settle();
}

#[test]
fn a_peer_whose_disk_hangs_is_separated_from() {
    for hung in Side::BOTH {
        let mut pair = Pair::level(6);
        pair.hang_disk(hung, true);
        pair.write(hung.peer(), 1);
        assert_eq!(pair.state(hung.peer()), Some(State::Separated));
        assert!(noticed(&mut pair, |n| matches!(
            n,
            Notice::LinkLost { cause: LinkLoss::DiskHung, .. }
        )));
        pair.heal_and_settle();
    }
}

#[test]
fn a_peer_whose_disk_is_only_slow_is_not() {
    let mut setup = Setup::new(7, Layout::dense(8));
    setup.disk_latency[B] = millis(300);
    let mut pair = Pair::level_with(setup);
    (0..8).for_each(|block| Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, block)));
    assert!(!noticed(&mut pair, |notice| matches!(notice, Notice::LinkLost { .. })));
}

#[test]
fn a_reset_connection_does_not_split_two_writers() {
    for seed in 0..20 {
        let mut pair = Pair::level(seed);
        let writes = Side::BOTH.map(|side| pair.begin_write(side, 1));
        pair.reset_link();
        writes.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
        Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 2));
        pair.heal_and_settle();
    }
}

#[test]
fn a_node_that_reboots_catches_up_before_it_answers() {
    for side in Side::BOTH {
        let mut pair = Pair::level(8);
        pair.lose_power(side);
        let sale = pair.write(side.peer(), 1);
        pair.start(side);
        let write = pair.begin_write(side, 2);
        assert_eq!(pair.read(side, 1), sale);
        pair.wait_for(write).unwrap();
        pair.heal_and_settle();
    }
}

#[test]
fn a_node_that_wakes_from_a_pause_catches_up_before_it_answers() {
    for side in Side::BOTH {
        let mut pair = Pair::level(9);
        pair.pause(side, true);
        let sale = pair.write(side.peer(), 1);
        pair.pause(side, false);
        assert_eq!(pair.read(side, 1), sale);
    }
}

#[test]
fn a_first_lone_write_waits_for_a_meeting_that_is_slow_but_moving() {
    let mut setup = Setup::new(10, Layout::dense(8));
    setup.disk_latency[A] = millis(400);
    let mut pair = Pair::level_with(setup);
    pair.lose_power(B);
    pair.write(A, 1);
    pair.start(B);
    pair.write(B, 2);
    pair.heal_and_settle();
}

#[test]
fn a_node_that_restarts_while_separated_mirrors_nothing_until_a_verdict() {
    let mut pair = Pair::level(11);
    pair.split_writing(A, &[1], &[2]);
    pair.power_cycle(A);
    assert_eq!(pair.state(A), Some(State::Separated));
    pair.take_notices();
    pair.heal_link();
    pair.begin_write(A, 4);
    let is_verdict = |(_, notice): &(Side, Notice)| matches!(notice, Notice::Judged { .. });
    while !pair.take_notices().iter().any(is_verdict) {
        assert_eq!((blocks_copied(&pair), pair.state(A)), (0, Some(State::Separated)));
        pair.step(millis(60_000));
    }
    // What crosses the link from then on goes beside B's volume, and not into it.
    heal_until_both_versions_are_whole(&mut pair);
    pair.write(A, 3);
    assert_eq!([1, 3, 4].map(|block| pair.read(B, block)), [0; 3]);
}

#[test]
fn only_the_first_lone_write_after_a_cut_or_a_restart_begins_a_generation() {
    let mut pair = Pair::level(12);
    let generations = |pair: &Pair| pair.status(A).history.len();
    let shared = generations(&pair);
    pair.separate();
    pair.power_cycle(A);
    assert_eq!(generations(&pair), shared);
    for restarts in 1..=2 {
        (0..3).for_each(|block| _ = pair.write(A, block));
        pair.power_cycle(A);
        assert_eq!(generations(&pair), shared + restarts);
    }
    pair.heal_and_settle();
    pair.write(B, 0);
    let [ours, theirs] = Side::BOTH.map(|side| pair.status(side).history.pop().unwrap());
    assert_eq!((generations(&pair), ours.node, ours.id), (shared + 3, None, theirs.id));
}

/// A has let go of the link, and B has yet to hear of that.
fn only_a_has_parted(pair: &mut Pair) {
    pair.run_for(millis(50));
    pair.reset_link();
    pair.until(|world| world.state(A) == Some(State::Separated));
}

#[test]
fn a_node_that_says_connected_has_every_acknowledged_write() {
    let mut pair = Pair::level(1);
    pair.block_towards(B, true);
    only_a_has_parted(&mut pair);
    let sale = pair.write(A, 1);
    let is_old = pair.read(B, 1) != sale && pair.state(B) == Some(State::Connected);
    assert!(!is_old, "it says connected, and reads old data");
}

/// N201.
#[test]
#[should_panic = "the newer write fails: [Overtaken"]
fn a_write_that_follows_the_peers_lone_one_outlasts_a_stall_in_the_meeting() {
    let mut errors = Vec::new();
    for steps in 0..20 {
        let mut pair = Pair::level(7);
        pair.split_writing(A, &[5], &[]);
        let lone = pair.read(A, 5);
        pair.heal_until_dialled();
        (0..steps).for_each(|_| _ = pair.step(millis(100_000)));
        Side::BOTH.into_iter().for_each(|side| pair.hang_disk(side, true));
        let write = pair.begin_write(B, 5);
        pair.run_for(millis(500));
        Side::BOTH.into_iter().for_each(|side| pair.hang_disk(side, false));
        let error = pair.wait_for(write).err();
        pair.settle();
        assert!(error.is_none() || [A, B].map(|side| pair.read(side, 5)) == [lone; 2]);
        errors.extend(error);
    }
    assert!(errors.is_empty(), "the newer write fails: {errors:?}");
}

#[test]
fn a_write_that_is_sent_after_the_peer_has_spoken_outlasts_a_stall_in_the_meeting() {
    let mut pair = Pair::level(7);
    pair.split_writing(A, &[5], &[]);
    pair.hang_disk(A, true);
    let lone = pair.begin_write(A, 6);
    pair.heal_until_dialled();
    pair.run_for(millis(150));
    pair.pause(B, true);
    let write = pair.begin_write(B, 5);
    pair.run_for(millis(400));
    pair.pause(B, false);
    pair.hang_disk(A, false);
    [lone, write].into_iter().for_each(|it| _ = pair.wait_for(it).unwrap());
}

/// Q94.
#[test]
fn a_follower_stops_beside_steady_sales() {
    let mut pair = filled_pair(1);
    Side::BOTH.into_iter().for_each(|side| pair.set_disk_latency(side, millis(5)));
    let (mut sales, mut stop) = (Vec::new(), None);
    let has_stopped = (0..1000).any(|tick| {
        let block = pair.layout().block(tick % 32);
        sales.push(pair.start_write(A, block));
        pair.run_for(millis(1));
        if tick == 100 {
            stop = Some(pair.start_command(B, twinvol_mirror::Command::Stop));
        }
        stop.is_some_and(|it| pair.take_answer(it).is_some())
    });
    assert!(has_stopped);
    sales.into_iter().for_each(|it| _ = pair.wait_for(it).unwrap());
    pair.power_cycle(B);
    pair.heal_and_settle();
}
