//! A holder may write only while the volume has gained nothing, since it opened, that it did not write.

use std::time::Duration;

use twinvol_mirror::{Access, Command, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, WriteId};

use crate::{
    exclusive, exclusive_and_remote, filled_with, is_kept, is_switch, millis, until_notice,
};

/// An exclusive volume that only B's clients use from now on.
fn used_on_b(seed: u64) -> Pair {
    let mut pair = filled_with(exclusive(seed));
    pair.leave(A);
    pair.write(B, 0);
    pair.run_for(millis(1500));
    pair
}

/// A new client of B caches block 1 during the cut, and writes it back after the link has returned.
/// Returns whether `sale`, which it never saw, is still anywhere.
fn outlasts_a_new_holder(mut pair: Pair, sale: WriteId, restarts: bool) -> bool {
    pair.use_client(B, 1);
    pair.connect(B);
    assert_ne!(pair.read(B, 1), sale, "it is served the old volume");
    if restarts {
        pair.kill(B);
        pair.start(B);
    }
    pair.heal_link();
    pair.run_for(millis(5000));
    _ = pair.try_write(B, 1);
    pair.run_for(millis(5000));
    is_kept(&mut pair, A, 1, sale)
}

#[test]
fn a_holder_that_opened_after_an_accept_does_not_overwrite_the_sales_that_come_back() {
    let kept = Vec::from_iter((0..16).map(|seed| {
        let mut pair = used_on_b(seed);
        pair.break_disk(B);
        pair.write(B, 2);
        let sale = pair.write(B, 1);
        pair.leave(B);
        pair.separate();
        assert!(pair.attach(B, false));
        pair.run_for(millis(3000));
        pair.command(B, Command::Accept).unwrap();
        outlasts_a_new_holder(pair, sale, seed % 2 == 1)
    }));
    assert_eq!(kept, [true; 16]);
}

#[test]
fn a_holder_that_opened_on_a_rolled_back_machine_overwrites_no_sales_that_come_back() {
    let kept = Vec::from_iter((0..16).map(|seed| {
        let mut pair = used_on_b(seed);
        pair.leave(B);
        pair.run_for(millis(1500));
        let snapshot = pair.back_up(B);
        let sale = pair.write(B, 1);
        pair.leave(B);
        pair.run_for(millis(1500));
        pair.separate();
        pair.restore(&snapshot);
        pair.start(B);
        pair.run_for(millis(3000));
        outlasts_a_new_holder(pair, sale, seed % 2 == 1)
    }));
    assert_eq!(kept, [true; 16]);
}

/// B has sold through A. That disk is on the shelf while a new client opens the volume without the sale.
#[test]
fn a_holder_overwrites_no_sales_when_the_peers_old_disk_comes_back_under_it() {
    for seed in 0..4 {
        let mut pair = used_on_b(seed);
        pair.leave(B);
        pair.run_for(millis(1500));
        let before = [A, B].map(|side| pair.back_up(side));
        pair.break_disk(B);
        pair.write(B, 2);
        let sale = pair.write(B, 1);
        pair.leave(B);
        pair.run_for(millis(1500));
        let shelved = pair.back_up(A);
        pair.set_memo_goes_too(true);
        before.iter().for_each(|backup| pair.restore(backup));
        pair.heal_and_settle();
        pair.use_client(B, 1);
        pair.leave(B);
        pair.connect(B);
        assert_ne!(pair.read(B, 1), sale);

        pair.restore(&shelved);
        pair.start(A);
        pair.run_for(millis(5000));
        assert_eq!(pair.try_write(B, 1), Err(RequestError::Fenced));
        assert_eq!(pair.read(A, 1), sale);
    }
}

#[test]
fn a_holder_overwrites_no_sales_when_its_nodes_newer_disk_comes_back_under_it() {
    for seed in 0..4 {
        let mut pair = used_on_b(seed);
        pair.separate();
        let old = pair.back_up(B);
        let sale = pair.write(B, 1);
        pair.leave(B);
        pair.run_for(millis(1500));
        let new = pair.back_up(B);
        pair.set_memo_goes_too(false);
        pair.restore(&old);
        pair.start(B);
        pair.run_for(millis(3000));
        pair.command(B, Command::Accept).unwrap();
        pair.connect(B);
        assert_ne!(pair.read(B, 1), sale);

        pair.run_for(millis(1500));
        pair.restore(&new);
        pair.start(B);
        assert_eq!(pair.try_write(B, 1), Err(RequestError::Fenced));
    }
}

#[test]
fn empty_fences_the_holder_of_the_old_volume() {
    for seed in 0..4 {
        let mut pair = filled_with(Setup { layout: Layout::dense(100), ..exclusive(seed) });
        pair.limit_disk(A, Some(0));
        pair.split_writing(B, &Vec::from_iter(0..100), &[]);
        let sale = pair.write(B, 1);
        pair.leave(B);
        pair.heal_link();
        pair.run_for(millis(5000));
        assert!(pair.status(A).switch_waits);

        pair.command(A, Command::Empty).unwrap();
        if seed % 2 == 1 {
            pair.kill(A);
            pair.start(A);
        }
        pair.limit_disk(A, None);
        pair.heal_until(State::Connected);
        assert_eq!(pair.try_write(A, 1), Err(RequestError::Fenced));
        assert_eq!(pair.read(B, 1), sale);
    }
}

/// The service has been started again elsewhere, against the same node.
#[test]
fn a_holder_that_is_away_is_fenced_when_a_new_client_of_its_own_node_writes() {
    for away_millis in [100, 40_000] {
        let mut pair = filled_with(Setup { programs: [0, 1, 2], ..exclusive(1) });
        pair.close_connection(A);
        pair.run_for(millis(away_millis));
        pair.use_client(A, 1);
        pair.write(A, 1);
        pair.use_client(A, 0);
        assert_eq!(pair.try_write(A, 1), Err(RequestError::Fenced));
    }
}

#[test]
fn a_holder_that_is_away_is_fenced_if_the_new_client_or_its_node_dies_before_the_reply() {
    let mut landed = 0;
    for (side, crashes) in [(A, false), (A, true), (B, false), (B, true)] {
        for steps in 0..40 {
            let mut pair = Pair::level_with(exclusive_and_remote(steps));
            let sale = pair.write(side, 1);
            pair.close_connection(side);
            pair.use_client(side, 1);
            pair.connect(side);
            pair.run_for(millis(1500));
            pair.begin_write(side, 1);
            (0..steps).for_each(|_| _ = pair.step(Duration::MAX));
            if crashes {
                pair.lose_power_and_all_in_flight(side);
                pair.start(side);
            }
            pair.close_connection(side);
            pair.run_for(millis(3000));
            if pair.read(side, 1) != sale {
                landed += 1;
                pair.use_client(side, 0);
                let outcome = pair.try_write(side, 2);
                assert_eq!(outcome, Err(RequestError::Fenced), "{side}, {crashes}, {steps} steps");
            }
        }
    }
    assert!(landed > 40, "only {landed} such writes landed");
}

#[test]
fn clients_that_hold_together_both_come_back_after_a_restart() {
    let mut pair = filled_with(Setup { programs: [0, 1, 2], ..exclusive(1) });
    for _ in 0..2 {
        for client in [1, 0] {
            pair.use_client(A, client);
            pair.write(A, 1);
        }
        pair.kill(A);
        pair.start(A);
    }
}

/// A still has marks, since it never heard of B's switch. So its holder may write in the meeting.
/// In every other seed, B's holder is away meanwhile.
#[test]
fn a_write_between_the_hello_and_the_verdict_fences_the_other_nodes_holder() {
    let kept = Vec::from_iter((0..8).map(|seed| {
        let mut pair = filled_with(exclusive(seed));
        pair.split_writing(A, &[2], &[]);
        pair.heal_link();
        until_notice(&mut pair, B, is_switch);
        pair.separate();
        pair.run_for(millis(3000));
        pair.connect(B);
        pair.read(B, 1);
        if seed % 2 == 1 {
            pair.close_connection(B);
            pair.run_for(millis(40_000));
        }

        // B's hello waits for its disk.
        pair.set_disk_latency(B, millis(100));
        pair.start_command(B, Command::Unfence);
        pair.heal_until_dialled();
        pair.run_for(millis(5));
        let sale = pair.write(A, 1);
        pair.leave(A);
        pair.set_disk_latency(B, millis(1));
        pair.run_for(millis(5000));
        _ = pair.try_write(B, 1);
        pair.run_for(millis(5000));
        is_kept(&mut pair, A, 1, sale)
    }));
    assert_eq!(kept, [true; 8]);
}

/// B need not crash at that very moment. It may have gone down at any time before.
#[test]
fn a_client_that_was_away_when_the_volume_turned_exclusive_is_fenced() {
    let kept = Vec::from_iter((0..8).map(|seed| {
        let mut pair = Pair::level_with(Setup::new(seed, Layout::dense(32)));
        pair.write(B, 1);
        pair.kill(B);
        pair.run_for(millis(10_000));
        let format = pair.start_format(A);
        pair.wait_for(format).unwrap();
        let sale = pair.write(A, 1);
        pair.leave(A);
        pair.start(B);
        pair.heal_until(State::Connected);
        _ = pair.try_write(B, 1);
        is_kept(&mut pair, A, 1, sale)
    }));
    assert_eq!(kept, [true; 8]);
}

/// The two are never connected at once. The first is remembered, whether or not its hold has ended.
#[test]
fn a_holder_that_is_away_is_fenced_when_a_client_from_before_it_writes() {
    for away_millis in [100, 40_000] {
        let mut pair = filled_with(Setup { programs: [0, 1, 2], ..exclusive(1) });
        pair.close_connection(A);
        pair.run_for(millis(away_millis));
        pair.use_client(A, 1);
        pair.connect(A);
        pair.read(A, 1);
        pair.close_connection(A);
        pair.use_client(A, 0);
        pair.write(A, 1);
        pair.leave(A);
        pair.use_client(A, 1);
        assert_eq!(pair.try_write(A, 1), Err(RequestError::Fenced));
    }
}

/// Only B's disk has the last write, of a client of `writer` that was never answered and has gone.
/// A's disk has failed, and a new client holds there through B.
fn holding_on_a_write_in_doubt(seed: u64, writer: Side) -> (Pair, WriteId) {
    let mut pair = used_on_b(seed);
    let old = pair.read(B, 1);
    // So B leads.
    pair.separate();
    pair.write(B, 0);
    pair.heal_until(State::Connected);
    if writer == A {
        pair.leave(B);
    }
    pair.write(writer, 2);
    pair.run_for(millis(1500));
    pair.hang_both_disks(A);
    pair.begin_write(writer, 1);
    pair.run_for(millis(100));
    pair.end_process(writer);
    pair.lose_power_and_all_in_flight(A);
    pair.kill(B);
    pair.hang_disk(A, false);
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.limit_resync(Some(0));
    pair.run_for(millis(3000));
    pair.break_disk(A);
    pair.limit_resync(None);
    pair.run_for(millis(3000));
    pair.use_client(A, 1);
    pair.connect(A);
    assert_ne!(pair.read(A, 1), old, "B has the write");
    (pair, old)
}

#[test]
fn a_holder_is_fenced_if_an_old_disk_takes_back_what_it_has_read_through_the_peer() {
    for writer in Side::BOTH {
        let taken_back = (0..8).filter(|&seed| {
            let (mut pair, old) = holding_on_a_write_in_doubt(seed, writer);
            pair.separate();
            assert!(pair.attach(A, false));
            pair.run_for(millis(5000));
            let is_fenced = pair.try_write(A, 3) == Err(RequestError::Fenced);
            // The disk may have got the write just before it failed.
            pair.use_client(A, 2);
            assert_eq!(is_fenced, pair.read(A, 1) == old, "{seed}, {writer}");
            is_fenced
        });
        assert_ne!(taken_back.count(), 0);
    }
}

/// N159. The machine is new, or is restored to before that holder came. Its peer restarts meanwhile.
#[test]
fn a_holder_that_only_the_peer_remembers_does_not_come_back_with_its_stale_cache() {
    let mut let_in = Vec::new();
    for (seed, is_new) in (0..8).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut pair = filled_with(exclusive_and_remote(seed));
        pair.leave(A);
        pair.run_for(millis(1500));
        let backup = pair.back_up(A);
        pair.use_client(A, 1);
        pair.write(A, 1);
        pair.set_memo_goes_too(true);
        if is_new {
            pair.empty_disk(A)
        } else {
            pair.restore(&backup)
        }
        pair.power_cycle(B);
        pair.start(A);
        pair.heal_until(State::Connected);
        pair.use_client(A, 2);
        pair.write(A, 1);
        pair.leave(A);
        pair.use_client(A, 1);
        let_in
            .extend((pair.try_write(A, 1) != Err(RequestError::Fenced)).then_some((seed, is_new)));
    }
    assert_eq!(let_in, []);
}

/// The peer is killed at the reply to a later holder's first write, before its watermark names that.
#[test]
fn an_idle_holder_that_a_restore_brings_back_is_fenced_although_the_peer_has_crashed() {
    let mut let_in = Vec::new();
    let cases = (0..4).flat_map(|seed| Side::BOTH.map(|side| (seed, side)));
    // Their first meeting may end after so many steps.
    let ends = [None, Some(4), Some(9), Some(12), Some(17), Some(22)];
    for ((seed, side), end) in cases.flat_map(|case| ends.map(|end| (case, end))) {
        let mut pair = filled_with(exclusive(seed));
        pair.write(A, 0);
        pair.leave(A);
        pair.write(side, 0);
        pair.leave(side);
        pair.use_client(side, 1);
        pair.connect(side);
        pair.run_for(millis(1500));
        let backup = pair.back_up(side);
        pair.leave(side);
        pair.use_client(side, 2);
        pair.write(side, 1);
        pair.kill(side.peer());
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        if let Some(steps) = end {
            pair.cut_link();
            pair.run_for(millis(20));
            pair.heal_until_dialled();
            (0..steps).for_each(|_| _ = pair.step(millis(u64::MAX)));
            if steps < 10 {
                pair.reset_link();
            } else {
                pair.kill(side);
                pair.start(side);
            }
        }
        pair.run_for(millis(1000));
        pair.use_client(side, 1);
        let is_fenced = pair.try_write(side, 1) == Err(RequestError::Fenced);
        let_in.extend((!is_fenced).then_some((seed, side, end)));
    }
    assert_eq!(let_in, []);
}

/// K47.
#[test]
fn a_holder_is_not_fenced_if_its_node_dies_with_its_disk_within_its_first_write() {
    let mut fenced = Vec::new();
    let cases = (0..3).flat_map(|seed| Side::BOTH.map(|side| (seed, side)));
    for ((seed, side), steps) in cases.flat_map(|case| (0..40).map(move |steps| (case, steps))) {
        let mut pair = filled_with(exclusive_and_remote(seed));
        pair.leave(A);
        pair.use_client(side, 1);
        pair.connect(side);
        pair.run_for(millis(1500));
        pair.hang_memo(side, true);
        pair.start_write(side, 0..3);
        let before_it_is_late = pair.now() + millis(100);
        (0..steps).for_each(|_| _ = pair.step(before_it_is_late));
        pair.lose_power(side);
        pair.hang_memo(side, false);
        pair.set_memo_goes_too(false);
        pair.empty_disk(side);
        pair.start(side);
        pair.run_for(millis(1000));
        fenced.extend(pair.try_write(side, 1).is_err().then_some((seed, side, steps)));
    }
    assert_eq!(fenced, []);
}

#[test]
fn a_holders_first_write_waits_no_longer_for_a_hung_disk_than_its_second() {
    for side in Side::BOTH {
        let [first, second] = [0, 1].map(|earlier| {
            let mut setup = exclusive_and_remote(1);
            (setup.config.patience, setup.config.peer_patience) = (millis(700), millis(1000));
            let mut pair = filled_with(setup);
            pair.leave(A);
            pair.use_client(side, 1);
            pair.connect(side);
            (0..earlier).for_each(|block| _ = pair.write(side, block));
            pair.run_for(millis(1500));
            pair.hang_disk(side, true);
            let began = pair.now();
            pair.write(side, 1);
            pair.now() - began
        });
        assert!(first < second + millis(100), "{first:?} against {second:?} on {side}");
    }
}

#[test]
fn a_restored_holder_is_not_fenced_while_the_peer_goes_on_serving_it() {
    for (seed, writer) in (0..8).flat_map(|seed| Side::BOTH.map(|side| (seed, side))) {
        let (mut pair, old) = holding_on_a_write_in_doubt(seed, writer);
        assert!(pair.attach(A, false));
        pair.heal_until(State::Connected);
        assert_ne!(pair.read(A, 1), old);
        pair.write(A, 1);
    }
}

#[test]
fn no_holder_is_fenced_for_an_unanswered_write_that_went_with_a_disk_before_the_pair_was_level() {
    for seed in 0..8 {
        let mut pair = filled_with(exclusive(seed));
        pair.leave(A);
        pair.write(B, 0);
        pair.run_for(millis(1500));
        pair.hang_both_disks(B);
        pair.begin_write(B, 1);
        pair.run_for(millis(100));
        pair.end_process(B);
        pair.lose_power_and_all_in_flight(B);
        pair.hang_disk(B, false);
        pair.run_for(millis(3000));
        pair.use_client(A, 1);
        pair.connect(A);
        pair.read(A, 1);
        pair.break_disk(A);
        pair.start(B);
        pair.run_for(millis(3000));
        assert!(pair.attach(A, true));
        pair.heal_until(State::Connected);
        pair.write(A, 3);
        if seed % 2 == 1 {
            pair.kill(A);
            pair.start(A);
        }
        pair.separate();
        pair.write(A, 4);
    }
}

#[test]
fn no_holder_is_fenced_for_a_write_that_failed_with_the_disk_and_is_on_neither() {
    let kept = (0..8).filter(|&seed| {
        let mut pair = filled_with(exclusive(seed));
        let old = pair.read(A, 1);
        pair.cut_link();
        pair.break_disk(A);
        assert!(pair.try_write(A, 1).is_err());
        pair.end_process(A);
        pair.heal_link();
        pair.run_for(millis(5000));
        pair.use_client(A, 1);
        pair.connect(A);
        assert_eq!(pair.read(A, 1), old);
        pair.separate();
        assert!(pair.attach(A, false));
        pair.run_for(millis(5000));
        let is_kept = pair.try_write(A, 3).is_ok();
        // The disk may have got the write just before it failed.
        pair.use_client(A, 2);
        assert!(is_kept || pair.read(A, 1) != old, "{seed}");
        is_kept
    });
    assert_ne!(kept.count(), 0);
}

#[test]
fn no_holder_is_fenced_for_its_own_unanswered_writes_before_a_start_without_the_disk() {
    for seed in 0..8 {
        let mut pair = filled_with(exclusive_and_remote(seed));
        pair.set_memo_goes_too(false);
        pair.run_for(millis(3000));
        pair.cut_link();
        (8..16).for_each(|block| _ = pair.begin_write(A, block));
        pair.run_for(millis(100));
        pair.close_connection(A);
        pair.kill(B);
        pair.command(A, Command::Stop).unwrap();
        let disk = pair.back_up(A);
        pair.empty_disk(A);
        pair.start(A);
        pair.run_for(millis(3000));
        pair.restore(&disk);
        pair.start(A);
        pair.run_for(millis(3000));
        assert!(pair.try_write(A, 4).is_ok(), "{seed}");
    }
}

/// N185.
#[test]
fn a_restart_does_not_hide_that_an_earlier_clients_write_is_taken_back() {
    for seed in 0..8 {
        let (mut pair, old) = holding_on_a_write_in_doubt(seed, A);
        pair.separate();
        pair.kill(A);
        pair.start(A);
        pair.run_for(millis(5000));
        let is_fenced = pair.try_write(A, 3) == Err(RequestError::Fenced);
        pair.use_client(A, 2);
        let is_safe = is_fenced || pair.read(A, 1) != old;
        assert!(is_safe, "it has been taken back under an unfenced holder");
    }
}

/// A program writes and goes away, another overwrites that, and the volume is set exclusive.
fn assert_fenced_once_set_exclusive(before: Access) {
    let mut setup = Setup { programs: [0, 1, 2], has_rivals: true, ..exclusive(1) };
    setup.config.access = before;
    let mut pair = Pair::level_with(setup);
    pair.write(A, 1);
    pair.close_connection(A);
    pair.use_client(A, 1);
    pair.write(A, 1);
    pair.leave(A);
    pair.run_for(millis(1500));
    pair.set_access(Access::Exclusive);
    pair.heal_until(State::Connected);
    pair.use_client(A, 0);
    assert_eq!(pair.try_write(A, 1), Err(RequestError::Fenced), "its stale cache is let in");
}

/// Q6.
#[test]
fn a_program_that_was_away_from_an_auto_volume_is_fenced_once_that_is_set_exclusive() {
    assert_fenced_once_set_exclusive(Access::Auto);
}

/// Q340.
#[test]
fn a_program_that_was_away_from_a_shared_volume_is_fenced_once_that_is_set_exclusive() {
    assert_fenced_once_set_exclusive(Access::Shared);
}
