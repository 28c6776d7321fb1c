//! Disks that are empty, old, wrong, damaged or full.

use twinvol_mirror::{
    Answer, Command, Export, Identity, LosersClients, Notice, Refusal, RequestError, Resolution,
    State,
};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{blocks_copied, filled_pair, is_mirroring, millis, noticed};

/// Heals the link, and checks that the nodes meet, say why they refuse, and copy nothing.
#[track_caller]
fn assert_refused(pair: &mut Pair) {
    pair.take_notices();
    pair.heal_link();
    pair.run_for(millis(5000));
    assert!(!noticed(pair, |notice| matches!(notice, Notice::Adopted { .. })));
    for side in Side::BOTH {
        assert!(!is_mirroring(pair, side) && !pair.status(side).problems.is_empty());
    }
}

#[test]
fn an_empty_disk_answers_nobody_until_it_has_met_its_peer() {
    let mut pair = filled_pair(1);
    pair.cut_link();
    pair.empty_disk(B);
    pair.start(B);
    let read = pair.start_read(B, Export::Volume, 0..3);
    pair.run_for(millis(8000));
    assert_eq!((pair.state(B), pair.take_outcome(read)), (Some(State::Joining), None));
    pair.heal_link();
    assert_eq!(pair.wait_for(read).unwrap()[0], pair.read(A, 0));
}

#[test]
fn an_old_disk_that_wrote_alone_has_diverged_and_its_writes_are_kept() {
    let mut pair = filled_pair(2);
    let backup = pair.back_up(B);
    let newer = pair.write(A, 1);
    pair.separate();
    pair.restore(&backup);
    pair.start(B);
    let lone = pair.write(B, 2);
    pair.heal_until(State::Diverged);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    assert_eq!((pair.read(B, 1), pair.read_copy(A, copy, 2)), (newer, lone));
}

#[test]
fn an_old_disk_whose_lone_writes_the_peer_already_has_needs_no_operator() {
    let mut pair = filled_pair(3);
    pair.split_writing(B, &[1], &[]);
    let backup = pair.back_up(B);
    pair.heal_and_settle();
    let newer = pair.write(A, 1);
    pair.restore(&backup);
    pair.heal_and_settle();
    assert_eq!(pair.read(B, 1), newer);
}

#[test]
fn an_incomplete_node_does_not_fill_an_empty_one_until_it_is_reverted() {
    let mut pair = filled_pair(4);
    pair.split_writing(A, &[1, 2], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    let sale = pair.write(B, 9);
    pair.empty_disk(A);
    pair.start(A);
    assert_refused(&mut pair);
    let Ok(Answer::Reverted { copy: Some(copy) }) = pair.command(B, Command::Revert) else {
        panic!()
    };
    pair.heal_and_settle();
    assert_eq!(pair.read_copy(A, copy, 9), sale);
}

#[test]
fn another_volumes_node_is_refused() {
    let mut pair = filled_pair(5);
    let cameras = Identity { volume: "cameras".into(), ..pair.identity(B) };
    pair.replace_disk(B, &cameras);
    pair.start(B);
    assert_refused(&mut pair);
}

#[test]
fn a_clone_of_the_same_node_is_refused() {
    let mut pair = filled_pair(6);
    pair.clone_peers_disk(B);
    pair.start(B);
    assert_refused(&mut pair);
}

#[test]
fn a_damaged_block_is_repaired_from_the_peer_when_read() {
    let mut pair = filled_pair(7);
    assert!(pair.damage_block(B, 4, true));
    let sale = pair.read(B, 4);
    pair.separate();
    pair.power_cycle(B);
    assert_eq!(pair.read(B, 4), sale);
}

#[test]
fn the_scrub_repairs_a_block_that_nobody_reads() {
    let mut setup = Setup::new(8, Layout::dense(8));
    setup.config.scrub_bytes_per_second = 64 << 10;
    let mut pair = Pair::level_with(setup);
    pair.write(A, 4);
    pair.until(|world| world.damage_block(A, 4, true));
    // The scrub rests for a minute between passes.
    pair.run_for(millis(61_000));
    assert!(noticed(&mut pair, |notice| *notice == Notice::Damaged { block: 4, repaired: true }));
}

#[test]
fn a_damaged_block_is_not_replaced_by_another_version() {
    let mut pair = filled_pair(9);
    pair.split_writing(A, &[4], &[5]);
    pair.heal_until(State::Diverged);
    pair.until(|world| world.damage_block(A, 4, true));
    assert_eq!(pair.try_read(A, Export::Volume, 4), Err(RequestError::Unavailable));
}

#[test]
fn damaged_records_are_either_harmless_or_stop_the_node_from_starting() {
    let mut refused = 0;
    for seed in 0..100 {
        let mut pair = filled_pair(seed);
        assert!(pair.damage_records(A));
        pair.power_cycle(A);
        refused += u32::from(pair.node(A).is_none());
        pair.heal_and_settle();
    }
    assert!(refused > 0);
}

#[test]
fn a_full_disk_refuses_writes_while_its_peer_goes_on_and_recovers_once_there_is_room() {
    let mut pair = Pair::level_with(Setup::new(10, Layout::dense(100)));
    pair.limit_disk(B, Some(0));
    (0..99).for_each(|block| _ = pair.write(A, block));
    assert_eq!(pair.try_write(B, 99), Err(RequestError::NoSpace));
    pair.heal_and_settle();
    assert!(blocks_copied(&pair) > 0);
}

#[track_caller]
fn assert_resolves_only_with_room(pair: &mut Pair, full: Side, winner: Side) {
    assert_eq!(pair.resolve(winner, false), Err(Refusal::NoSpace), "{full:?} is full");
    assert!(pair.both_are(State::Diverged));

    pair.limit_disk(full, None);
    pair.run_for(millis(2000));
    assert!(pair.resolve(winner, false).unwrap().is_some());
    pair.heal_and_settle();
}

#[test]
fn resolve_refuses_while_either_disk_is_full_and_works_once_there_is_room() {
    for (full, winner) in [(A, A), (A, B), (B, A), (B, B)] {
        let mut pair = Pair::level_with(Setup::new(15, Layout::dense(100)));
        pair.split_writing(A, &[1], &[2]);
        pair.heal_until(State::Diverged);
        pair.limit_disk(full, Some(0));
        assert!((3..100).any(|block| pair.try_write(full, block) == Err(RequestError::NoSpace)));
        assert_resolves_only_with_room(&mut pair, full, winner);
    }
}

fn diverged_after_restart_on_full_disk(full: Side) -> Pair {
    let mut pair = Pair::level_with(Setup::new(15, Layout::dense(100)));
    pair.split_writing(A, &[1, 3], &[2, 4]);
    pair.limit_disk(full, Some(0));
    assert!((5..100).any(|block| pair.try_write(full, block) == Err(RequestError::NoSpace)));
    pair.kill(full);
    pair.start(full);
    pair.heal_until(State::Diverged);
    pair
}

#[test]
fn resolve_finds_out_that_a_disk_is_full_though_no_write_has_failed_since_the_node_started() {
    for (full, winner) in [(A, A), (A, B), (B, A), (B, B)] {
        let mut pair = diverged_after_restart_on_full_disk(full);
        assert_resolves_only_with_room(&mut pair, full, winner);
    }
}

#[test]
fn a_dry_run_foresees_that_a_node_which_restarted_on_a_full_disk_cannot_resolve() {
    for (full, asked) in [(A, A), (A, B), (B, A), (B, B)] {
        let mut pair = diverged_after_restart_on_full_disk(full);
        // The news takes a moment to reach the peer.
        if asked != full {
            pair.run_for(millis(1));
        }
        let Ok(Answer::Compared(diff)) = pair.command(asked, Command::Compare) else { panic!() };
        let (winner, clients) = ("a".into(), LosersClients::Keep);
        let resolution = Resolution { winner, merge: false, force: false, clients };
        assert_eq!(diff.preview(&resolution).err(), Some(Refusal::NoSpace), "{full:?} is full");
    }
}

#[test]
fn a_full_disk_gives_up_a_copys_surroundings_but_never_the_losers_blocks() {
    let mut pair = filled_pair(11);
    pair.split_writing(A, &[1], &[2]);
    let sale = pair.read(B, 2);
    pair.heal_until(State::Diverged);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    pair.separate();
    pair.limit_disk(B, Some(0));
    (0..32).for_each(|block| _ = pair.try_write(B, block));
    assert!(noticed(&mut pair, |notice| matches!(notice, Notice::SurroundingsGivenUp { .. })));
    assert_eq!(pair.try_read(B, Export::Copy(copy), 9), Err(RequestError::Unavailable));
    assert_eq!(pair.read_copy(B, copy, 2), sale);
}

#[test]
fn a_block_of_a_copy_that_its_holder_once_failed_to_read_is_replicated_at_the_next_meeting() {
    let mut pair = filled_pair(14);
    pair.split_writing(A, &[1], &[2]);
    let sale = pair.read(B, 2);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Diverged);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    // Once B has fetched what it lacks, all that is left for its disk to do is to read the copy.
    (1..=2).for_each(|block| _ = pair.read(B, block));
    pair.run_for(millis(1000));
    pair.fail_disk(B, Some(0));
    // One read at a time, since it is the first to finish that fails.
    pair.limit_resync(Some(8 << 10));
    pair.heal_until(State::Connected);
    assert_eq!(pair.try_read(A, Export::Copy(copy), 2), Err(RequestError::Unavailable));

    pair.separate();
    pair.heal_until(State::Connected);
    assert_eq!(pair.read_copy(A, copy, 2), sale);
}

#[test]
fn a_backup_of_lone_writes_that_the_pair_then_lost_is_not_overwritten() {
    let mut pair = filled_pair(12);
    pair.separate();
    let sale = pair.write(A, 1);
    let backup = pair.back_up(A);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.run_for(millis(100));
    pair.empty_disk(A);
    pair.separate();
    pair.write(B, 2);
    pair.heal_and_settle();

    pair.restore(&backup);
    pair.start(A);
    pair.heal_until(State::Diverged);
    assert_eq!(pair.read(A, 1), sale);
}

#[test]
fn a_failed_write_or_sync_is_never_retried() {
    // A commit is its data, its frame and a sync. The disk fails one of them, and then works again.
    for operations in 0..3 {
        let mut pair = filled_pair(13);
        pair.separate();
        pair.run_for(millis(1000));
        pair.fail_disk(A, Some(operations));
        assert_eq!(pair.try_write(A, 1), Err(RequestError::DiskFailed));
        let syncs = pair.status(A).counters.disk_syncs_total;
        pair.run_for(millis(30_000));
        assert_eq!(pair.try_write(A, 2), Err(RequestError::DiskFailed));
        assert_eq!(pair.status(A).counters.disk_syncs_total, syncs);
        pair.heal_and_settle();
    }
}

#[test]
fn a_disk_with_no_room_for_reserved_space_holds_up_nobody_and_the_node_rejoins() {
    let mut pair = filled_pair(14);
    pair.refuse_on_disk(A, 100);
    let began = pair.now();
    assert_eq!(pair.try_write(A, 1), Err(RequestError::NoSpace));
    let sale = pair.write(B, 2);
    assert!(pair.now() < began + millis(1000));
    pair.run_for(millis(30_000));
    assert_eq!(pair.status(A).state, State::Failed);
    assert_eq!(pair.try_write(A, 3), Err(RequestError::NoSpace));

    pair.limit_disk(A, None);
    pair.heal_until(State::Connected);
    assert_eq!(pair.read(A, 2), sale);
}

#[test]
fn what_is_acknowledged_between_refused_writes_and_syncs_survives_power_loss() {
    for seed in 0..40 {
        let mut pair = filled_pair(seed);
        pair.separate();
        pair.refuse_on_disk(A, 10);
        let mut sales = Vec::new();
        for block in 0..32 {
            sales.extend(pair.try_write(A, block).map(|sale| (block, sale)));
            pair.until(|world| world.node(A).is_some_and(|node| node.state() != State::Failed));
        }
        pair.limit_disk(A, None);
        pair.power_cycle(A);
        assert!((1..32).contains(&sales.len()), "{} sales", sales.len());
        sales.into_iter().for_each(|(block, sale)| assert_eq!(pair.read(A, block), sale));
        pair.heal_and_settle();
    }
}

#[test]
fn a_write_that_failed_for_lack_of_room_is_not_read_before_it_is_durable() {
    let mut setup = Setup::new(15, Layout::dense(32));
    setup.config.store.overlap_blocks = 32;
    let mut pair = Pair::level_with(setup);
    pair.separate();
    pair.write(A, 0);
    pair.run_for(millis(1000));
    // The second write is in the store, waiting for the commit of the first.
    pair.hang_disk(A, true);
    for block in [1, 2] {
        pair.begin_write(A, block);
        pair.run_for(millis(1));
    }
    pair.refuse_on_disk(A, 100);
    pair.hang_disk(A, false);
    pair.run_for(millis(100));
    pair.limit_disk(A, None);
    pair.until(|world| world.node(A).unwrap().inspect().blocked_by().is_none());
    let store = pair.node(A).unwrap().inspect();
    assert!(store.durable() < store.ticket());

    pair.hang_disk(A, true);
    pair.run_for(millis(3000));
    assert_eq!(pair.try_read(A, Export::Volume, 2), Err(RequestError::NoSpace));
    pair.heal_and_settle();
}
