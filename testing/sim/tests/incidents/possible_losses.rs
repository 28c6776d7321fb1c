//! A server may have sold since it was last heard. So one that comes back new or restored is reported.

use twinvol_mirror::{Act, Command, Problem, State};
use twinvol_sim::Pair;
use twinvol_sim::Side::{self, A, B};

use crate::{acts, audited, exclusive, filled_pair, filled_with, has_problem, millis};

pub(crate) fn rejoin(pair: &mut Pair) {
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.heal_until(State::Connected);
    pair.run_for(millis(100));
}

pub(crate) fn destroy(pair: &mut Pair, side: Side) {
    pair.set_memo_goes_too(true);
    pair.empty_disk(side);
}

/// Both nodes report one possible loss of `side`'s, and no other.
#[track_caller]
pub(crate) fn assert_reported(pair: &Pair, side: Side) {
    for node in Side::BOTH {
        let status = pair.status(node);
        let possible = status.possible_losses.iter().map(|it| (&it.node[..], it.blocks));
        assert_eq!(Vec::from_iter(possible), [(side.name(), None)], "on {node}");
        assert!(status.losses.is_empty() && has_problem(pair, node, Problem::WritesMayBeLost));
    }
}

#[track_caller]
fn accept_on(pair: &mut Pair, side: Side) {
    pair.command(side, Command::Accept).unwrap();
    pair.run_for(millis(100));
    assert!(Side::BOTH.iter().all(|&it| pair.status(it).problems.is_empty()));
}

#[test]
fn a_server_that_sold_through_a_cut_and_is_rebuilt_is_a_possible_loss() {
    // `A` has the hold, and `B` takes it over.
    for (seller, is_restored) in [(A, false), (A, true), (B, false), (B, true)] {
        for survivor_restarts in [false, true] {
            let mut pair = filled_with(exclusive(1));
            let backup = pair.back_up(seller);
            pair.run_for(millis(5000));
            pair.write(A, 1);
            let last_shared = 1000 + pair.now().as_secs();
            pair.run_for(millis(2000));
            pair.split_writing(seller, &[2], &[]);
            destroy(&mut pair, seller);
            if is_restored {
                pair.restore(&backup);
            }
            if survivor_restarts {
                pair.run_for(millis(500));
                pair.power_cycle(seller.peer());
            }
            rejoin(&mut pair);
            assert_reported(&pair, seller);
            let since = pair.status(A).possible_losses[0].since_unix_seconds.unwrap();
            assert!((last_shared..=last_shared + 1).contains(&since), "{since} {last_shared}");
        }
    }
}

#[test]
fn a_standby_that_left_idle_may_have_come_back_in_a_cut_and_sold() {
    let mut pair = filled_pair(2);
    pair.kill(B);
    pair.run_for(millis(1000));
    pair.separate();
    pair.start(B);
    pair.write(B, 1);
    destroy(&mut pair, B);
    rejoin(&mut pair);
    assert_reported(&pair, B);
}

#[test]
fn copied_data_beside_its_own_memo_is_a_possible_loss_and_a_new_data_disk_is_not() {
    for is_new in [true, false] {
        let mut pair = filled_pair(4);
        let backup = pair.back_up(A);
        pair.write(A, 1);
        pair.separate();
        pair.set_memo_goes_too(false);
        if is_new {
            pair.empty_disk(A)
        } else {
            pair.restore_by_copying(&backup)
        }
        rejoin(&mut pair);
        if !is_new {
            assert_reported(&pair, A);
            accept_on(&mut pair, B);
        }
        assert!(Side::BOTH.iter().all(|&it| pair.status(it).problems.is_empty()));
    }
}

#[test]
fn a_possible_loss_stops_no_sale_and_lasts_until_one_accept_which_both_nodes_log() {
    for accepter in Side::BOTH {
        let mut pair = filled_with(audited(5));
        pair.split_writing(A, &[1], &[2]);
        destroy(&mut pair, A);
        for _ in 0..2 {
            rejoin(&mut pair);
            assert_reported(&pair, A);
            Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 3));
            Side::BOTH.into_iter().for_each(|side| pair.lose_power(side));
        }
        rejoin(&mut pair);
        accept_on(&mut pair, accepter);
        for side in Side::BOTH {
            let mut acts = acts(&pair, side);
            acts.retain(Act::is_grave);
            let is_logged =
                matches!(acts[..], [Act::PossibleLoss { .. }, Act::AcceptPossibleLoss { .. }]);
            assert!(is_logged, "{acts:?}");
        }
    }
}

#[test]
fn a_rebuilt_server_is_reported_once_wherever_the_first_meeting_is_cut_short() {
    for (events, fault) in (0..80).flat_map(|it| [(it, None), (it, Some(A)), (it, Some(B))]) {
        let mut pair = filled_pair(events);
        pair.split_writing(A, &[1], &[]);
        destroy(&mut pair, A);
        pair.start(A);
        pair.run_for(millis(500));
        pair.heal_until_dialled();
        (0..events).for_each(|_| _ = pair.step(millis(100_000)));
        match fault {
            Some(side) => pair.power_cycle(side),
            None => pair.reset_link(),
        }
        rejoin(&mut pair);
        assert_reported(&pair, A);
    }
}

#[test]
fn a_server_that_is_rebuilt_twice_from_one_blank_image_is_reported_twice() {
    let mut pair = filled_pair(6);
    pair.separate();
    destroy(&mut pair, A);
    let image = pair.back_up(A);
    for _ in 0..2 {
        pair.restore(&image);
        rejoin(&mut pair);
        assert_reported(&pair, A);
        accept_on(&mut pair, B);
        pair.run_for(millis(2000));
        pair.split_writing(A, &[1], &[]);
    }
}

/// `A` judges the same backup of `B` in two lives, and accepts that in the first.
#[test]
fn what_a_backup_had_written_off_does_not_end_a_later_loss_of_the_same_machine() {
    let mut pair = filled_pair(7);
    let old = pair.back_up(B);
    pair.write(A, 1);
    pair.run_for(millis(1500));
    let before = pair.back_up(A);
    pair.restore(&old);
    rejoin(&mut pair);
    _ = pair.command(A, Command::Accept);
    pair.run_for(millis(1500));
    let after = pair.back_up(A);

    [&before, &old].into_iter().for_each(|backup| pair.restore(backup));
    rejoin(&mut pair);
    assert_eq!(pair.status(B).losses.len(), 1);
    pair.restore(&after);
    rejoin(&mut pair);
    for side in Side::BOTH {
        assert_eq!(pair.status(side).losses.len(), 1, "it has ended unasked on {side}");
    }
}

/// N470.
#[test]
fn a_node_whose_list_is_full_of_possible_losses_still_hears_of_a_certain_one() {
    let mut pair = filled_pair(6);
    for block in 0..16 {
        pair.write(B, block);
        destroy(&mut pair, A);
        rejoin(&mut pair);
    }
    let backup = pair.back_up(A);
    pair.run_for(millis(2000));
    pair.write(A, 1);
    pair.run_for(millis(2000));
    assert!(Side::BOTH.iter().all(|&it| pair.status(it).losses.is_empty()));
    pair.kill(B);
    pair.write(A, 2);
    destroy(&mut pair, A);
    pair.restore(&backup);
    rejoin(&mut pair);
    for node in Side::BOTH {
        assert!(has_problem(&pair, node, Problem::WritesLost), "on {node}");
    }
    accept_on(&mut pair, B);
}
