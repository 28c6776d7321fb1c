//! Windows that random schedules seldom hit. Each was found by reading the core.

use std::time::Duration;

use twinvol_mirror::RequestError::{Fenced, NoSpace};
use twinvol_mirror::{Command, CopyId, Export, LosersClients, Refusal, Resolution, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{exclusive, exclusive_and_remote, filled_pair, filled_with, millis, promote, wins};

#[test]
fn a_full_node_that_has_led_a_resync_has_no_replica_to_give_up() {
    let mut pair = Pair::level_with(Setup::new(1, Layout::dense(100)));
    pair.separate();
    let backup = pair.back_up(B);
    pair.write(A, 1);
    (0..100).for_each(|block| _ = pair.write(B, block));
    pair.limit_disk(A, Some(0));
    pair.heal_link();
    pair.run_for(millis(3000));
    pair.set_memo_goes_too(true);
    pair.restore(&backup);
    pair.start(B);
    pair.run_for(millis(3000));
    for _ in 0..3 {
        let writes = Vec::from_iter((0..100).map(|block| pair.begin_write(A, block)));
        for write in writes {
            assert!(matches!(pair.wait_for(write), Ok(_) | Err(NoSpace)));
        }
    }
}

#[test]
fn empty_does_not_forget_the_sales_that_were_made_through_the_peer() {
    let mut pair = filled_with(Setup::new(10, Layout::dense(100)));
    pair.limit_disk(B, Some(0));
    pair.split_writing(A, &Vec::from_iter(0..100), &[]);
    pair.heal_link();
    pair.run_for(millis(5000));
    let backup = pair.back_up(A);
    pair.write(B, 1);
    let connection = pair.connection(B);
    pair.start_command(B, Command::Empty);
    crate::until_notice(&mut pair, B, |it| matches!(it, twinvol_mirror::Notice::LinkLost { .. }));
    pair.separate();
    pair.set_memo_goes_too(true);
    pair.restore(&backup);
    pair.start(A);
    pair.heal_until(State::Connected);
    assert_ne!(pair.connection(B), connection, "it would see its sale go away");
}

#[test]
fn a_holders_first_write_in_the_middle_of_a_meeting_fences_the_other_holder() {
    let mut pair = filled_with(exclusive(2));
    pair.break_disk(A);
    _ = pair.try_write(A, 1);
    pair.until(|world| world.node(A).unwrap().status().serving_through_peer);
    pair.write(A, 1);
    pair.separate();
    pair.run_for(millis(3000));
    pair.connect(B);
    pair.run_for(millis(100));
    pair.heal_until_dialled();
    pair.block_towards(B, true);
    let write = pair.begin_write(B, 2);
    pair.run_for(millis(50));
    pair.heal_link();
    let is_sold = pair.wait_for(write).is_ok();
    pair.leave(B);
    pair.run_for(millis(500));
    assert_ne!(is_sold, pair.try_write(A, 2).is_ok());
}

#[test]
fn a_probe_that_opened_first_does_not_end_the_hold_of_a_mount_that_has_dropped() {
    for side in Side::BOTH {
        let mut pair = Pair::level_with(Setup { programs: [0, 0, 2], ..exclusive_and_remote(1) });
        pair.connect(side);
        pair.run_for(millis(100));
        pair.use_client(side, 1);
        pair.write(side, 1);
        pair.close_connection(side);
        pair.use_client(side, 0);
        pair.leave(side);
        pair.run_for(millis(31_000));
        pair.write(side.peer(), 1);
        pair.leave(side.peer());
        pair.use_client(side, 1);
        assert_eq!(pair.try_write(side, 1), Err(Fenced));
    }
}

/// `side` has sold block 2 alone, and then been given a backup of its disk that has only block 1.
fn outdated_and_diverged(mut pair: Pair, side: Side) -> Pair {
    pair.split_writing(side, &[1], &[3]);
    pair.run_for(millis(1500));
    let backup = pair.back_up(side);
    pair.write(side, 2);
    pair.break_disk(side);
    _ = pair.try_write(side, 4);
    assert!(pair.attach_backup(&backup));
    pair
}

#[test]
fn a_decision_closes_the_connections_whose_sales_it_gives_up() {
    for (side, auto_merge) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut setup = Setup::new(3, Layout::dense(32));
        setup.config.auto_merge = auto_merge;
        let mut pair = outdated_and_diverged(filled_with(setup), side);
        let connection = pair.connection(side);
        pair.heal_until(State::Diverged);
        assert_eq!(pair.resolve_with(wins(side, true)), Err(Refusal::CannotMerge));
        pair.resolve_with(wins(side, false)).unwrap();
        pair.heal_until(State::Connected);
        assert!(connection.is_some() && pair.connection(side) != connection, "{side} {auto_merge}");
    }
}

#[test]
fn a_disk_that_comes_back_after_accept_does_not_change_the_volume_under_a_holder() {
    for side in Side::BOTH {
        let mut pair = Pair::level_with(exclusive(8));
        pair.separate();
        pair.write(side, 1);
        pair.break_disk(side);
        _ = pair.try_write(side, 2);
        pair.end_process(side);
        pair.heal_link();
        pair.run_for(millis(3000));
        pair.command(side, Command::Accept).unwrap();
        pair.connect(side);
        assert_eq!(pair.try_read(side, Export::Volume, 1), Ok(0));
        assert!(pair.attach(side, false));
        pair.heal_until(State::Connected);
        assert_eq!(pair.try_write(side, 1), Err(Fenced));
    }
}

#[test]
fn a_new_machine_may_be_a_loss_although_an_older_one_has_not_been_accepted() {
    let mut pair = filled_pair(5);
    pair.split_writing(A, &[1], &[]);
    pair.empty_disk(A);
    pair.start(A);
    pair.heal_until(State::Connected);
    pair.kill(A);
    pair.write(B, 2);
    pair.set_memo_goes_too(true);
    pair.empty_disk(B);
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.heal_until(State::Connected);
    let losses = pair.status(A).losses;
    assert_eq!(Vec::from_iter(losses.iter().map(|loss| &loss.node[..])), [A.name(), B.name()]);
}

fn loses_a_copy() -> Pair {
    let mut pair = filled_pair(6);
    pair.split_writing(A, &[1], &[2, 3]);
    pair.run_for(millis(1500));
    let backup = pair.back_up(A);
    pair.heal_until(State::Diverged);
    pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.run_for(millis(1500));
    pair.set_memo_goes_too(false);
    pair.restore(&backup);
    pair.empty_disk(B);
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.heal_until(State::Connected);
    pair
}

#[test]
fn a_copy_that_neither_disk_lists_any_more_is_a_loss() {
    let pair = loses_a_copy();
    for side in Side::BOTH {
        let losses = pair.status(side).losses;
        let [loss] = &losses[..] else { panic!("{side} reports {losses:?}") };
        assert_eq!((&loss.node[..], loss.blocks), (B.name(), Some(2)));
    }
}

#[test]
fn the_memo_keeps_such_a_loss_when_the_next_disk_fails_too() {
    let mut pair = loses_a_copy();
    pair.run_for(millis(1500));
    pair.separate();
    pair.break_disk(B);
    _ = pair.try_write(B, 5);
    pair.until(|world| world.state(B) == Some(State::Failed));
    pair.run_for(millis(1500));
    pair.empty_disk(B);
    pair.start(B);
    pair.run_for(millis(1500));
    let losses = pair.status(B).losses;
    assert!(losses.iter().any(|it| it.blocks == Some(2)), "it reports {losses:?}");
}

/// A guest's first write is sent twice, and waits for the memo in between. The later ones wait only here.
#[test]
fn a_guests_later_sales_are_not_acknowledged_without_its_memo() {
    let mut pair = filled_pair(11);
    pair.break_disk(B);
    _ = pair.try_write(B, 1);
    pair.until(|world| world.node(B).unwrap().status().serving_through_peer);
    pair.write(B, 1);
    pair.run_for(millis(1500));
    pair.hang_memo(B, true);
    let sale = pair.begin_write(B, 2);
    pair.run_for(millis(300));
    assert!(pair.take_outcome(sale).is_none(), "it is answered, and no memo names it");
    pair.hang_memo(B, false);
    pair.wait_for(sale).unwrap();
}

/// B loses block 2 to a copy.
fn make_copy(pair: &mut Pair) -> CopyId {
    pair.split_writing(A, &[1], &[2]);
    pair.heal_until(State::Diverged);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    copy
}

#[test]
fn a_copy_keeps_its_surroundings_if_a_promotion_has_taken_them_from_the_volume() {
    for side in Side::BOTH {
        let mut pair = Pair::level_with(Setup::new(7, Layout::dense(100)));
        let older = make_copy(&mut pair);
        let sale = pair.write(A, 5);
        pair.run_for(millis(500));
        let newer = make_copy(&mut pair);
        // Only the second node shrinks a copy, and only once it knows that the first has it.
        pair.run_for(millis(1500));
        pair.separate();
        promote(&mut pair, side, older, false).unwrap();
        pair.limit_disk(side, Some(0));
        assert!((6..100).any(|block| pair.try_write(side, block) == Err(NoSpace)));
        assert_eq!(pair.read_copy(side, newer, 5), sale);
    }
}

#[test]
fn a_resolve_does_not_fail_the_losers_reads_of_an_older_copy() {
    let mut pair = filled_pair(9);
    let older = make_copy(&mut pair);
    pair.split_writing(A, &[3], &[4]);
    pair.heal_until(State::Diverged);
    let resolution = Resolution { clients: LosersClients::Disconnect, ..wins(A, false) };
    pair.start_command(A, Command::Resolve(resolution));
    let (cells, mut reads) = (pair.layout().block(2), Vec::new());
    while !pair.both_are(State::Connected) {
        assert!(reads.len() < 10_000, "the resolve does not end");
        reads.push(pair.start_read(B, Export::Copy(older), cells.clone()));
        pair.run_for(Duration::from_micros(100));
    }
    reads.into_iter().for_each(|read| _ = pair.wait_for(read).unwrap());
}
