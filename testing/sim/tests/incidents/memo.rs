//! What a node knows outlasts its data disk.

use twinvol_mirror::{Act, Command, Export, Notice, Problem, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Pair, WriteId};

use crate::last_disk::assert_fail_at_the_limit;
use crate::{
    copies, diverged_pair, filled_pair, filled_with, has_problem, millis, noticed, only_copy,
    with_two_syncs,
};

/// Both nodes report one loss, of at least so many blocks that `writer` wrote. With `None`, its size is unknown.
#[track_caller]
fn assert_both_report(pair: &Pair, writer: Side, blocks: Option<u64>) {
    for side in Side::BOTH {
        let [loss] = &pair.status(side).losses[..] else {
            panic!("{:?}", pair.status(side).losses)
        };
        let is_right = loss.blocks >= blocks && loss.blocks.is_some() == blocks.is_some();
        assert!(loss.node == writer.name() && is_right, "{side}: {loss:?}");
        assert!(has_problem(pair, side, Problem::WritesLost));
    }
}

#[test]
fn a_node_that_replaces_the_only_disk_with_its_lone_sales_reports_a_loss() {
    let mut pair = filled_pair(4);
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.break_disk(A);
    _ = pair.try_write(A, 4);
    assert!(pair.attach(A, true));
    pair.heal_until(State::Connected);
    assert_both_report(&pair, A, Some(3));
}

#[test]
fn a_loss_outlasts_the_next_disk_and_accepting_it_on_one_node_clears_it_on_both() {
    for (accepter, is_linked) in [(A, true), (A, false), (B, true), (B, false)] {
        let mut pair = filled_pair(5);
        pair.split_writing(A, &[1, 2, 3], &[]);
        pair.run_for(millis(1000));
        for side in Side::BOTH {
            pair.empty_disk(side);
            pair.start(side);
            pair.heal_until(State::Connected);
            assert_both_report(&pair, A, None);
        }
        if !is_linked {
            pair.separate();
        }
        pair.command(accepter, Command::Accept).unwrap();
        pair.heal_until(State::Connected);
        pair.run_for(millis(100));
        assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
        Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
        pair.heal_and_settle();
        assert!(Side::BOTH.iter().all(|&side| pair.status(side).problems.is_empty()));
    }
}

/// A copy that was never fetched counts as a loss. One that was fetched in part should too.
#[test]
fn a_copy_whose_source_dies_half_way_is_a_loss() {
    let mut pair = diverged_pair(5);
    pair.resolve(A, false).unwrap();
    pair.heal_until(State::Connected);
    pair.empty_disk(B);
    pair.start(B);
    pair.limit_resync(Some(8 << 10));
    pair.until(|world| {
        let node = world.node(B).unwrap();
        let status = node.status();
        node.state() == State::Resyncing && !status.serving_through_peer
    });
    pair.limit_resync(Some(0));
    pair.run_for(millis(200));
    assert!(!only_copy(&pair, B).complete);
    pair.empty_disk(A);
    pair.start(A);
    pair.limit_resync(None);
    pair.heal_until(State::Connected);
    let (holes, status) = (copies(&pair, B)[0].unreadable_blocks, pair.status(B));
    assert!(holes == 0 || !status.losses.is_empty(), "{holes} are gone: {:?}", status.problems);
}

#[test]
fn a_guest_that_restarts_with_its_disk_working_and_no_link_serves_no_old_data() {
    for side in Side::BOTH {
        let mut pair = filled_pair(6);
        pair.break_disk(side);
        let sale = pair.write(side, 1);
        pair.cut_link();
        pair.power_cycle(side);
        assert!(pair.status(side).outdated);
        assert_eq!(pair.try_read(side, Export::Volume, 1), Err(RequestError::Unavailable));
        pair.heal_and_settle();
        assert_eq!(pair.read(side, 1), sale);
    }
}

#[test]
fn a_guest_is_not_served_by_a_peer_that_has_been_rolled_back_to_before_its_sale() {
    for side in Side::BOTH {
        let mut pair = filled_pair(7);
        pair.break_disk(side);
        pair.write(side, 2);
        pair.run_for(millis(1500));
        let backup = pair.back_up(side.peer());
        pair.write(side, 1);
        pair.restore(&backup);
        pair.start(side.peer());
        pair.run_for(millis(3000));
        assert!(pair.status(side).linked && !pair.status(side).serving_through_peer);
        assert!(pair.try_read(side, Export::Volume, 1).is_err());
        assert!(pair.try_write(side, 3).is_err());

        assert!(pair.attach(side, false));
        pair.heal_until(State::Connected);
        assert!(Side::BOTH.iter().all(|&side| has_problem(&pair, side, Problem::WritesLost)));
    }
}

/// `side` has made a sale alone, its disk has died, and its peer is back. Returns what block 1 held
/// before, and the sale.
fn only_disk_is_out(side: Side) -> (Pair, WriteId, WriteId) {
    let mut pair = filled_pair(8);
    let old = pair.read(side, 1);
    pair.separate();
    let sale = pair.write(side, 1);
    pair.break_disk(side);
    _ = pair.try_write(side, 2);
    pair.heal_link();
    pair.run_for(millis(3000));
    assert_eq!(pair.try_read(side, Export::Volume, 1), Err(RequestError::DiskFailed));
    (pair, old, sale)
}

#[test]
fn accept_lets_a_node_whose_disk_is_out_serve_through_a_peer_that_lacks_its_writes() {
    for side in Side::BOTH {
        let (mut pair, old, _) = only_disk_is_out(side);
        pair.command(side, Command::Accept).unwrap();
        assert_eq!(pair.connection(side), None, "its clients know of the sale");
        pair.until(|world| world.node(side).unwrap().status().serving_through_peer);
        assert_eq!(pair.read(side, 1), old);
        let later = pair.write(side, 3);
        assert!(pair.attach(side, true));
        pair.heal_and_settle();
        assert_eq!(pair.read(side, 3), later);
        assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
    }
}

/// N58: the volume then lacks the peer's version in two generations.
#[test]
fn accept_lets_a_guest_serve_although_it_had_a_write_in_flight_at_the_cut() {
    let mut pair = Pair::level(1);
    let old = pair.write(A, 1);
    pair.cut_link();
    pair.write(A, 1);
    pair.break_disk(A);
    pair.try_write(A, 2).unwrap_err();
    pair.heal_link();
    pair.run_for(millis(1000));
    pair.command(A, Command::Accept).unwrap();
    pair.until(|world| world.node(A).unwrap().status().serving_through_peer);
    assert_eq!(pair.read(A, 1), old);
}

#[test]
fn a_disk_that_comes_back_after_an_accept_keeps_its_sale() {
    for side in Side::BOTH {
        let (mut pair, _, sale) = only_disk_is_out(side);
        pair.command(side, Command::Accept).unwrap();
        pair.until(|world| world.node(side).unwrap().status().serving_through_peer);
        let later = pair.write(side, 3);
        assert!(pair.attach(side, false));
        pair.heal_until(State::Diverged);
        let copy = pair.resolve(side.peer(), false).unwrap().unwrap();
        pair.heal_and_settle();
        assert_eq!((pair.read(side, 3), pair.read_copy(side.peer(), copy, 1)), (later, sale));
    }
}

#[test]
fn a_late_memo_holds_up_one_sale_for_half_a_second_and_raises_an_alarm() {
    for side in Side::BOTH {
        let mut pair = filled_pair(9);
        pair.separate();
        pair.run_for(millis(3000));
        pair.hang_memo(side, true);
        let [first, second] = [1, 2].map(|block| {
            let began = pair.now();
            pair.write(side, block);
            pair.now() - began
        });
        assert!(millis(500) <= first && first < millis(510) && second < millis(10));
        assert!(noticed(&mut pair, |notice| *notice == Notice::MemoLate));
        assert!(has_problem(&pair, side, Problem::MemoLate));

        pair.hang_memo(side, false);
        pair.run_for(millis(100));
        assert!(!has_problem(&pair, side, Problem::MemoLate));
        pair.empty_disk(side);
        pair.start(side);
        pair.heal_until(State::Connected);
        assert_both_report(&pair, side, None);
    }
}

/// The survivor has heard of a later generation than the writer's own memo names.
#[test]
fn accepting_a_loss_on_the_survivor_clears_it_on_a_writer_that_remembers_less() {
    for writer in Side::BOTH {
        let mut pair = crate::paused_resync(6, writer);
        pair.run_for(millis(1500));
        pair.write(writer, 5);
        pair.run_for(millis(150));
        pair.lose_power_and_all_in_flight(writer);
        pair.empty_disk(writer);
        pair.start(writer);
        pair.limit_resync(None);
        pair.heal_until(State::Connected);
        for side in Side::BOTH {
            let [loss] = &pair.status(side).losses[..] else { panic!("{side} has not one loss") };
            assert!(loss.node == writer.name() && loss.blocks.is_none_or(|it| it >= 3), "{loss:?}");
        }
        pair.command(writer.peer(), Command::Accept).unwrap();
        pair.run_for(millis(100));
        for side in Side::BOTH {
            assert!(pair.status(side).losses.is_empty(), "{side} still reports the loss");
        }
    }
}

/// `side` makes two sales, and `ends`. Its data disk then goes back to between the two.
fn goes_back_by_one_sale(pair: &mut Pair, side: Side, ends: impl Fn(&mut Pair)) -> WriteId {
    pair.set_memo_goes_too(false);
    pair.write(side, 1);
    let backup = pair.back_up(side);
    let sale = pair.write(side, 1);
    ends(pair);
    pair.cut_link();
    pair.restore(&backup);
    pair.start(side);
    assert!(pair.status(side).outdated, "{side} takes its disk for current");
    assert_eq!(pair.try_read(side, Export::Volume, 1), Err(RequestError::Unavailable));
    sale
}

#[test]
fn a_data_disk_that_goes_back_by_one_lone_sale_serves_nothing_and_the_loss_is_reported() {
    for (side, seed) in Side::BOTH.into_iter().flat_map(|side| (0..8).map(move |it| (side, it))) {
        let mut pair = filled_with(with_two_syncs(seed));
        pair.separate();
        goes_back_by_one_sale(&mut pair, side, |pair| pair.lose_power_and_all_in_flight(side));
        pair.heal_link();
        pair.until(|world| {
            Side::BOTH.iter().all(|&it| has_problem(world, it, Problem::WritesLost))
        });
    }
}

#[test]
fn a_data_disk_that_goes_back_by_one_mirrored_sale_gets_it_from_the_peer() {
    for (side, seed) in Side::BOTH.into_iter().flat_map(|side| (0..8).map(move |it| (side, it))) {
        let mut pair = filled_with(with_two_syncs(seed));
        let sale = goes_back_by_one_sale(&mut pair, side, |pair| pair.lose_power(side));
        pair.heal_and_settle();
        assert_eq!(pair.read(side, 1), sale);
    }
}

#[test]
fn while_the_memos_syncs_hang_a_rollback_is_still_found_if_the_machine_stays_up() {
    for side in Side::BOTH {
        let mut pair = filled_with(with_two_syncs(10));
        pair.separate();
        pair.hang_memos_syncs(side, true);
        goes_back_by_one_sale(&mut pair, side, |pair| {
            assert!(has_problem(pair, side, Problem::MemoLate));
        });
    }
}

/// K15.
#[test]
#[should_panic(expected = "A takes its disk for current")]
fn a_rollback_is_found_although_the_memos_disk_was_out() {
    let mut pair = filled_with(with_two_syncs(10));
    pair.separate();
    pair.hang_memo(A, true);
    goes_back_by_one_sale(&mut pair, A, |pair| pair.lose_power(A));
}

#[test]
fn a_power_loss_at_any_moment_of_a_sale_is_not_taken_for_a_rollback() {
    for (micros, is_alone) in (0..3000).step_by(50).flat_map(|it| [(it, false), (it, true)]) {
        let mut pair = filled_pair(micros);
        if is_alone {
            pair.separate();
        }
        pair.write(A, 1);
        pair.begin_write(A, 2);
        pair.run_for(std::time::Duration::from_micros(micros));
        pair.lose_power_and_all_in_flight(A);
        pair.start(A);
        assert!(!pair.status(A).outdated, "after {micros} microseconds");
    }
}

#[test]
fn a_memo_that_fails_holds_up_no_sale_to_a_working_disk_and_raises_an_alarm() {
    for (side, is_alone) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = filled_pair(11);
        if is_alone {
            pair.separate();
            pair.run_for(millis(3000));
        }
        pair.fail_memo(side, true);
        let began = pair.now();
        (1..4).for_each(|block| _ = pair.write(side, block));
        assert!(pair.now() - began < millis(30) && has_problem(&pair, side, Problem::MemoLate));
        pair.fail_memo(side, false);
        pair.run_for(millis(10));
        assert!(!has_problem(&pair, side, Problem::MemoLate));
    }
}

#[test]
fn a_pause_is_not_taken_for_a_memo_that_is_late() {
    let mut pair = filled_pair(12);
    pair.separate();
    pair.write(A, 1);
    pair.hang_memo(A, true);
    let sale = pair.begin_write(A, 2);
    pair.run_for(millis(20));
    pair.pause(A, true);
    pair.run_for(millis(8000));
    pair.pause(A, false);
    pair.run_for(millis(20));
    assert!(pair.take_outcome(sale).is_none() && !has_problem(&pair, A, Problem::MemoLate));
}

/// The memo is on the disk that fails or hangs, so nothing can record a write through the peer.
#[test]
fn a_node_with_one_disk_refuses_writes_when_that_fails_and_never_reads_older_data() {
    for (side, hangs) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = filled_pair(13);
        let sale = pair.write(side, 1);
        if hangs {
            pair.hang_memo(side, true);
            pair.hang_disk(side, true);
        } else {
            pair.fail_memo(side, true);
            pair.break_disk(side);
        }
        for limit in [100, 1] {
            if hangs {
                let write = pair.begin_write(side, 2);
                assert_fail_at_the_limit(&mut pair, &[write]);
                continue;
            }
            let began = pair.now();
            assert_eq!(pair.try_write(side, 2), Err(RequestError::DiskFailed));
            assert!(pair.now() - began < millis(limit), "{:?}", pair.now() - began);
        }
        assert!(pair.status(side).refusing_writes && has_problem(&pair, side, Problem::MemoLate));
        assert_eq!(pair.read(side, 1), sale);

        pair.cut_link();
        pair.lose_power(side);
        pair.hang_memo(side, false);
        pair.fail_memo(side, false);
        pair.start(side);
        assert_eq!(pair.read(side, 1), sale);
        pair.heal_and_settle();
    }
}

#[test]
fn a_guest_waits_out_a_slow_memo_and_writes_again_once_a_failed_one_is_back() {
    let mut pair = filled_pair(14);
    pair.break_disk(B);
    pair.write(B, 1);
    pair.hang_memos_syncs(B, true);
    let sale = pair.begin_write(B, 2);
    pair.run_for(millis(4000));
    assert!(pair.take_outcome(sale).is_none());
    pair.hang_memos_syncs(B, false);
    pair.wait_for(sale).unwrap();

    pair.fail_memo(B, true);
    assert_eq!(pair.try_write(B, 3), Err(RequestError::DiskFailed));
    pair.fail_memo(B, false);
    pair.write(B, 3);
}

/// The first half of the story: the memo has gone back with the machine, and the peer's history knows.
#[test]
fn a_guest_that_has_forgotten_its_sales_learns_of_them_at_the_meeting() {
    let mut pair = filled_pair(15);
    pair.set_memo_goes_too(true);
    let backup = pair.back_up(B);
    pair.break_disk(B);
    (1..4).for_each(|block| _ = pair.write(B, block));
    pair.restore(&backup);
    pair.start(B);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.separate();
    assert_eq!(pair.try_read(B, Export::Volume, 1), Err(RequestError::Unavailable));
}

#[test]
fn a_node_that_starts_or_wakes_says_at_once_that_it_was_down() {
    let mut pair = filled_pair(16);
    pair.separate();
    pair.power_cycle(A);
    pair.run_for(millis(1));
    assert!(has_problem(&pair, A, Problem::WasDown));

    pair.heal_until(State::Connected);
    pair.pause(A, true);
    pair.cut_link();
    pair.run_for(millis(3000));
    pair.pause(A, false);
    pair.run_for(millis(1));
    assert!(has_problem(&pair, A, Problem::WasDown));
}

#[test]
fn a_damaged_or_missing_memo_is_a_problem_and_an_audit_entry_until_it_is_accepted() {
    for is_damaged in [false, true] {
        let mut pair = crate::filled_with(crate::audited(17));
        pair.lose_memo(A, is_damaged);
        pair.start(A);
        for _ in 0..2 {
            pair.heal_and_settle();
            assert!(has_problem(&pair, A, Problem::MemoLost));
            pair.power_cycle(A);
        }
        pair.heal_and_settle();
        pair.command(A, Command::Accept).unwrap();
        pair.power_cycle(A);
        pair.heal_and_settle();
        assert_eq!(pair.status(A).problems, [""; 0]);
        let mut acts = crate::acts(&pair, A);
        acts.retain(|it| matches!(it, Act::MemoLost {} | Act::AcceptMemoLoss { .. }));
        assert!(matches!(acts[..], [Act::MemoLost {}, Act::AcceptMemoLoss { .. }]), "{acts:?}");
    }
}

/// `B` has an empty disk, which has got nothing yet.
fn unfilled_pair() -> Pair {
    let mut pair = filled_pair(1);
    pair.empty_disk(B);
    pair.start(B);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.run_for(millis(2500));
    pair
}

#[test]
fn all_is_on_one_disk_if_the_peers_new_disk_fails_before_it_is_filled() {
    let mut pair = unfilled_pair();
    pair.break_disk(B);
    pair.write(A, 0);
    pair.run_for(millis(2500));
    assert_eq!(pair.status(A).unmirrored_blocks, 32);
}

#[test]
fn all_is_still_on_one_disk_after_a_restart_however_much_was_written_since() {
    for written in [0, 1, 20] {
        let mut pair = unfilled_pair();
        pair.separate();
        (0..written).for_each(|block| _ = pair.write(A, block));
        pair.power_cycle(A);
        pair.run_for(millis(2500));
        assert_eq!(pair.status(A).unmirrored_blocks, 32);
    }
}

#[test]
fn nothing_is_after_a_restart_just_after_the_resync() {
    let mut pair = unfilled_pair();
    pair.limit_resync(None);
    pair.heal_until(State::Connected);
    pair.run_for(millis(20));
    pair.cut_link();
    pair.power_cycle(A);
    assert_eq!(pair.status(A).unmirrored_blocks, 0);
}

/// `export` asks for the status before and after it freezes the volume, and that shows no loss until it is saved.
#[test]
fn no_image_is_given_while_a_loss_has_been_found_and_is_not_yet_shown() {
    for is_cut in [false, true] {
        let mut pair = filled_pair(5);
        pair.interrupt_resync(B, &[1, 2, 3, 4, 5, 6]);
        pair.write(A, 9);
        pair.empty_disk(B);
        pair.start(B);
        pair.run_for(millis(3000));
        pair.hang_memo(A, true);
        pair.heal_link();
        pair.until(|world| {
            world.take_notices().iter().any(|it| matches!(it, (A, Notice::WritesLost { .. })))
        });
        if is_cut {
            pair.reset_link();
            pair.cut_link();
            pair.run_for(millis(20));
        }
        let is_given = pair.command(A, Command::Freeze).is_ok();
        assert!(!is_given || !pair.status(A).losses.is_empty(), "nothing warns of the loss");
        pair.hang_memo(A, false);
        pair.heal_until(State::Connected);
        assert!(pair.command(A, Command::Freeze).is_ok() && !pair.status(A).losses.is_empty());
    }
}

#[test]
fn a_disk_that_goes_back_by_one_sale_is_found_out_though_the_power_failed_at_the_reply() {
    for (seed, is_cut) in (0..20).flat_map(|seed| [(seed, false), (seed, true)]) {
        for (seller, struck) in [(A, A), (B, B), (A, B), (B, A)] {
            let mut pair = Pair::level_with(with_two_syncs(seed));
            pair.set_memo_goes_too(false);
            if is_cut && seller == struck {
                pair.separate();
            }
            pair.write(seller, 1);
            pair.run_for(millis(1500));
            let backup = pair.back_up(struck);
            pair.write(seller, 1);
            pair.lose_power(struck);
            pair.cut_link();
            pair.restore(&backup);
            pair.start(struck);
            assert!(pair.status(struck).outdated, "seed {seed}: {seller} sold, {struck} went back");
        }
    }
}

#[test]
fn a_power_loss_between_the_write_of_the_memo_and_its_sync_raises_no_alarm() {
    for (seed, side) in (0..40).flat_map(|seed| Side::BOTH.map(|side| (seed, side))) {
        let mut pair = Pair::level(seed);
        let sale = pair.write(side, 1);
        pair.begin_write(side, 2);
        pair.until(|world| world.memo_is_syncing(side));
        pair.cut_link();
        pair.power_cycle(side);
        assert_eq!(pair.read(side, 1), sale);
        assert!(!has_problem(&pair, side, Problem::MemoLost), "seed {seed}");
        pair.heal_and_settle();
        assert_eq!(pair.status(side).losses, []);
    }
}
