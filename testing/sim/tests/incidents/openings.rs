//! The hold begins when the cache does, at the opening of a connection.

use twinvol_mirror::RequestError::{Fenced, Held, Unavailable};
use twinvol_mirror::{Command, Export, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Pair, Setup, WriteId};

use crate::{exclusive, exclusive_and_remote, filled_with, millis, paused_resync};

#[test]
fn of_two_simultaneous_openings_exactly_one_takes_the_hold() {
    let mut winners = std::collections::BTreeSet::new();
    for (first, steps) in Side::BOTH.into_iter().flat_map(|side| (0..12).map(move |n| (side, n))) {
        let mut pair = Pair::level_with(exclusive(steps));
        let early = pair.begin_write(first, 1);
        (0..steps).for_each(|_| _ = pair.step(millis(60_000)));
        let late = pair.begin_write(first.peer(), 2);
        let winner = match [early, late].map(|request| pair.wait_for(request)) {
            [Ok(_), Err(Held)] => first,
            [Err(Held), Ok(_)] => first.peer(),
            outcomes => panic!("{outcomes:?}"),
        };
        assert!(Side::BOTH.iter().all(|&side| pair.status(side).holders == [winner.name()]));
        winners.insert(winner);
    }
    assert_eq!(winners.len(), 2);
}

#[test]
fn a_probes_clean_disconnect_at_the_holders_address_does_not_end_the_hold() {
    for side in Side::BOTH {
        let mut pair = Pair::level_with(Setup { programs: [0, 0, 2], ..exclusive_and_remote(1) });
        let sale = pair.write(side, 1);
        pair.close_connection(side);
        pair.use_client(side, 1);
        pair.connect(side);
        assert_eq!(pair.read(side, 1), sale);
        pair.leave(side);
        pair.run_for(millis(100));
        assert_eq!(pair.try_write(side.peer(), 2), Err(Held));

        pair.run_for(millis(31_000));
        pair.write(side.peer(), 2);
        pair.leave(side.peer());
        pair.use_client(side, 0);
        assert_eq!(pair.try_write(side, 3), Err(Fenced));
    }
}

#[test]
fn a_volume_that_turns_exclusive_closes_the_other_nodes_writable_connections() {
    for side in Side::BOTH {
        let mut pair = Pair::level(2);
        pair.write(side, 1);
        let sale = pair.write(side.peer(), 2);
        let connection = pair.connection(side);
        let format = pair.start_format(side);
        pair.wait_for(format).unwrap();
        pair.run_for(millis(100));
        assert_eq!([side, side.peer()].map(|side| pair.connection(side)), [connection, None]);
        assert!(pair.try_write(side.peer(), 2).is_err());
        assert_eq!(pair.read(side.peer(), 2), sale, "the read-only export opens");
        pair.write(side, 3);
        assert_eq!(pair.status(side.peer()).holders, [side.name()]);
    }
}

/// It has the writable export open, so it holds, although it has written nothing.
#[test]
fn a_read_only_mount_that_is_remounted_does_not_write_with_a_stale_cache() {
    for side in Side::BOTH {
        let mut pair = filled_with(exclusive(7));
        pair.leave(A);
        pair.connect(side);
        let cached = pair.read(side, 1);
        assert_eq!(pair.try_write(side.peer(), 1), Err(Held));

        pair.separate();
        assert_ne!(pair.write(side.peer(), 1), cached);
        pair.leave(side.peer());
        pair.heal_until(State::Connected);
        assert_eq!(pair.try_write(side, 1), Err(Fenced), "it overwrites a sale that it never saw");
    }
}

/// A has made a sale in block 1 alone, and B is behind by that, in a resync that does not move.
fn behind_by_a_sale() -> (Pair, WriteId) {
    let mut pair = filled_with(exclusive(6));
    pair.separate();
    let sale = pair.write(A, 1);
    pair.leave(A);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    (pair, sale)
}

#[test]
fn a_mount_on_a_node_that_is_behind_is_refused_within_ten_seconds_or_let_in_once_it_is_level() {
    let (mut pair, sale) = behind_by_a_sale();
    let write = pair.begin_write(B, 2);
    pair.run_for(millis(10_000));
    assert_eq!(pair.take_outcome(write), Some(Err(Unavailable)));
    assert_eq!(pair.read(B, 1), sale, "the read-only export opens");

    let write = pair.begin_write(B, 2);
    pair.run_for(millis(1000));
    pair.limit_resync(None);
    pair.wait_for(write).unwrap();
    assert_eq!(pair.read(B, 1), sale);
}

/// Closing a mount that had read the new version through the peer would not empty its cache, so it
/// reads nothing until it holds.
#[test]
fn a_mount_that_reconnects_after_a_cut_does_not_write_on_an_older_volume() {
    let (mut pair, _) = behind_by_a_sale();
    pair.connect(B);
    let cells = pair.layout().block(1);
    let read = pair.start_read(B, Export::Volume, cells);
    let first = pair.begin_write(B, 2);
    pair.run_for(millis(1000));
    pair.separate();
    let (cached, _) = (pair.wait_for(read), pair.wait_for(first));
    pair.write(B, 2);
    let now = pair.read(B, 1);
    assert!(cached.ok().is_none_or(|it| it[0] == now), "it writes beside blocks that went back");
}

#[test]
fn a_remount_on_a_node_that_is_being_refilled_can_write() {
    let mut pair = filled_with(exclusive(2));
    pair.leave(A);
    pair.run_for(millis(100));
    pair.write(B, 1);
    pair.break_disk(B);
    pair.write(B, 2);
    pair.leave(B);
    pair.run_for(millis(100));
    pair.write(B, 3); // With no disk at all, a new mount takes the hold at once.
    pair.command(A, Command::LimitResync { bytes_per_second: Some(0) }).unwrap();
    assert!(pair.attach(B, true));
    pair.heal_until(State::Resyncing);
    pair.write(B, 4); // The holder goes on.
    pair.leave(B);
    pair.run_for(millis(100));
    let write = pair.begin_write(B, 5);
    pair.run_for(millis(10_000));
    assert!(pair.take_outcome(write).unwrap().is_ok());
}

/// A's client reads its sale in block 1, or nothing, both before and after it tries to write.
#[track_caller]
fn assert_does_not_undo(pair: &mut Pair, sale: WriteId) {
    let before = pair.try_read(A, Export::Volume, 1);
    let write = pair.try_write(A, 2);
    let after = pair.try_read(A, Export::Volume, 1);
    let is_right = [before, after].iter().flatten().all(|&read| read == sale);
    assert!(is_right, "it reads {before:?} and {after:?} for {sale}, and writes {write:?}");
    assert!(write.is_err() || after.is_ok(), "it writes on a volume that it cannot read");
}

/// A's client holds the volume. A's disk fails, and the client makes a sale in block 1 through B.
fn sale_through_the_peer(seed: u64) -> (Pair, WriteId) {
    let mut pair = filled_with(exclusive(seed));
    pair.break_disk(A);
    pair.write(A, 0);
    let sale = pair.write(A, 1);
    assert!(pair.status(A).serving_through_peer && pair.status(A).outdated);
    (pair, sale)
}

/// "A disk that missed such writes is outdated", and "serves nothing alone" once it has met its peer.
#[test]
fn a_guest_that_restarts_and_is_cut_off_in_its_resync_does_not_undo_its_holders_sale() {
    let (mut pair, sale) = sale_through_the_peer(1);
    pair.limit_resync(Some(0));
    pair.kill(A);
    pair.start(A);
    pair.heal_until(State::Resyncing);
    assert_eq!(pair.read(A, 1), sale);
    pair.separate();
    // The connection has seen newer data. The same process connects again.
    assert!(pair.try_read(A, Export::Volume, 1).is_err());
    assert_does_not_undo(&mut pair, sale);
}

/// The same, with the link up.
#[test]
fn a_holder_is_not_pinned_to_a_volume_that_lacks_its_own_sale() {
    let (mut pair, sale) = sale_through_the_peer(2);
    pair.kill(A);
    pair.separate();
    pair.write(B, 9);
    pair.leave(B);
    pair.start(A);
    pair.heal_until(State::Resyncing);
    assert_does_not_undo(&mut pair, sale);
}

/// The pair has never been level, so nothing says that the empty disk is an old one.
#[test]
fn a_holder_is_not_pinned_to_an_empty_disk() {
    let mut pair = Pair::unmet(exclusive(3));
    pair.break_disk(A);
    let sale = pair.write(A, 1);
    pair.separate();
    pair.write(B, 9);
    pair.leave(B);
    assert!(pair.attach(A, true));
    pair.heal_until(State::Resyncing);
    assert_does_not_undo(&mut pair, sale);
}

/// "No connection ever sees a block go back." No disk fails here.
#[test]
fn a_holder_is_not_pinned_to_a_volume_that_is_older_than_what_it_has_read() {
    let mut pair = paused_resync(7, B);
    // Or the format would fence it.
    pair.leave(B);
    let sale = pair.read(A, 1);
    let format = pair.start_format(A);
    pair.wait_for(format).unwrap();
    pair.split_writing(B, &[9], &[]);
    pair.heal_until(State::Resyncing);
    assert_does_not_undo(&mut pair, sale);
}
