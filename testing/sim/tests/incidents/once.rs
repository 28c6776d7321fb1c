//! A write takes effect once, however often a cut has it applied.

use std::ops::Range;

use twinvol_mirror::{Export, Notice, RequestId, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, WriteId};

use crate::{
    filled_pair, filled_with, heal_until_both_versions_are_whole, millis, paused_resync,
    until_notice,
};

/// What is interrupted, and the cells that are then overwritten: whole blocks, parts of blocks, trims.
const SHAPES: [(bool, Range<usize>, Range<usize>); 6] = [
    (false, 12..15, 12..15),
    (false, 12..21, 15..18),
    (false, 13..17, 14..16),
    (false, 12..18, 13..14),
    (true, 12..21, 15..18),
    (true, 13..20, 13..16),
];
const AROUND: Range<usize> = 9..24;

fn begin(pair: &mut Pair, side: Side, is_trim: bool, cells: Range<usize>) -> RequestId {
    if is_trim { pair.start_zero(side, cells) } else { pair.start_write(side, cells) }
}

fn read(pair: &mut Pair, side: Side) -> Vec<WriteId> {
    let read = pair.start_read(side, Export::Volume, AROUND);
    pair.wait_for(read).unwrap()
}

/// A client of `side` finds that the interrupted write has changed the volume, and overwrites some of
/// it. Returns what the volume then holds.
fn overwrite(pair: &mut Pair, side: Side, before: &[WriteId], cells: Range<usize>) -> Vec<WriteId> {
    assert_ne!(read(pair, side), before, "the first try has not arrived");
    let newer = pair.start_write(side, cells);
    pair.wait_for(newer).unwrap();
    read(pair, side)
}

#[track_caller]
fn ends_as(pair: &mut Pair, interrupted: RequestId, image: &[WriteId]) {
    pair.wait_for(interrupted).unwrap();
    pair.limit_resync(None);
    pair.heal_and_settle();
    Side::BOTH
        .into_iter()
        .for_each(|side| assert_eq!(read(pair, side), image, "it took effect twice"));
}

/// The write of `side`'s client reaches the peer, and nothing comes back. `side` stands still while
/// `then` happens to the peer, and while that goes on alone.
fn is_overwritten_on_the_peer(pair: impl Fn() -> Pair, side: Side, then: fn(&mut Pair, Side)) {
    for (is_trim, first, second) in SHAPES {
        let mut pair = pair();
        let before = read(&mut pair, side.peer());
        pair.block_towards(side, true);
        let interrupted = begin(&mut pair, side, is_trim, first);
        pair.run_for(millis(50));
        pair.pause(side, true);
        pair.reset_link();
        then(&mut pair, side.peer());
        let image = overwrite(&mut pair, side.peer(), &before, second);
        pair.heal_link();
        pair.pause(side, false);
        ends_as(&mut pair, interrupted, &image);
    }
}

#[test]
fn a_write_that_a_cut_interrupts_takes_effect_once() {
    let mut pair = Pair::level(1);
    pair.block_towards(B, true);
    let interrupted = pair.begin_write(B, 1);
    pair.run_for(millis(50));
    pair.pause(B, true);
    pair.reset_link();
    pair.until(|world| world.state(A) == Some(State::Separated));
    let first = pair.read(A, 1);
    let newer = pair.write(A, 1);

    pair.heal_link();
    pair.pause(B, false);
    assert_eq!(pair.wait_for(interrupted).unwrap(), [first]);
    pair.heal_until(State::Connected);
    assert_eq!(pair.read(A, 1), newer, "it took effect twice");
}

#[test]
fn interrupted_trims_and_writes_of_parts_of_blocks_take_effect_once() {
    is_overwritten_on_the_peer(|| filled_pair(2), B, |_, _| {});
}

#[test]
fn an_interrupted_write_whose_leader_restarts_in_between_takes_effect_once() {
    is_overwritten_on_the_peer(|| filled_pair(3), B, Pair::power_cycle);
}

#[test]
fn the_leaders_interrupted_write_takes_effect_once_when_the_follower_leads_next() {
    is_overwritten_on_the_peer(|| filled_pair(4), A, |_, _| {});
    is_overwritten_on_the_peer(|| filled_pair(4), A, Pair::power_cycle);
}

#[test]
fn an_interrupted_write_through_a_node_that_is_behind_takes_effect_once() {
    is_overwritten_on_the_peer(|| paused_resync(5, A), B, Pair::power_cycle);
}

#[test]
fn a_node_that_is_behind_takes_its_own_write_and_not_the_newer_one() {
    let mut pair = paused_resync(5, A);
    pair.block_towards(B, true);
    let interrupted = pair.begin_write(B, 9);
    pair.run_for(millis(50));
    pair.pause(B, true);
    pair.reset_link();
    let (first, newer) = (pair.read(A, 9), pair.write(A, 9));
    pair.heal_link();
    pair.pause(B, false);
    assert_eq!(pair.wait_for(interrupted).unwrap(), [first]);
    pair.separate();
    assert_eq!(pair.read(B, 9), first);
    pair.write(B, 20);
    pair.limit_resync(None);
    heal_until_both_versions_are_whole(&mut pair);
    pair.resolve(B, true).unwrap();
    assert_eq!(pair.read(B, 9), newer);
}

#[test]
fn a_guests_write_takes_effect_once() {
    let with_guest = || {
        let mut pair = filled_pair(6);
        pair.break_disk(B);
        pair.write(B, 0);
        pair
    };
    is_overwritten_on_the_peer(with_guest, B, |_, _| {});
    is_overwritten_on_the_peer(with_guest, B, Pair::power_cycle);
}

/// The leader has acknowledged the newer write, and the follower has both. It has only not had the
/// leader's last word on the first.
#[test]
fn a_write_that_the_follower_then_applies_alone_takes_effect_once() {
    for (is_trim, first, second) in SHAPES {
        let mut pair = filled_pair(7);
        pair.hang_memo(A, true);
        let interrupted = begin(&mut pair, B, is_trim, first);
        pair.run_for(millis(20));
        let newer = pair.start_write(A, second);
        pair.run_for(millis(100));
        pair.block_towards(B, true);
        pair.hang_memo(A, false);
        pair.wait_for(newer).unwrap();
        assert_eq!((pair.state(A), pair.take_outcome(interrupted)), (Some(State::Connected), None));
        let image = read(&mut pair, A);
        pair.cut_link();
        pair.wait_for(interrupted).unwrap();
        assert_eq!(read(&mut pair, B), image, "it took effect twice");
        pair.heal_and_settle();
        assert_eq!(read(&mut pair, A), image);
    }
}

#[test]
fn an_interrupted_write_that_never_arrived_lands_on_the_peers_earlier_one() {
    let mut pair = filled_pair(8);
    pair.write(B, 1);
    pair.cut_link();
    pair.reset_link();
    pair.until(|world| world.state(A) == Some(State::Separated));
    pair.write(A, 1);
    pair.heal_until_dialled();
    pair.until(|world| world.state(B) == Some(State::Resyncing));
    pair.block_towards(A, true);
    let interrupted = pair.begin_write(B, 1);
    pair.run_for(millis(20));
    pair.reset_link();
    pair.heal_link();
    let write = pair.wait_for(interrupted).unwrap()[0];
    pair.heal_and_settle();
    assert_eq!(pair.read(A, 1), write);
}

/// Both are in the follower's volume, and the leader has lost them. The first, made again, brings the
/// leader's version of their block, without the second.
#[test]
fn a_try_that_only_the_followers_old_volume_has_does_not_count() {
    for moment in 0..30 {
        let mut pair = Pair::level(9);
        pair.limit_resync(Some(0));
        pair.hang_both_disks(A);
        let writes = [pair.start_write(B, 3..4), pair.start_write(B, 4..5)];
        pair.run_for(millis(50));
        pair.pause(B, true);
        pair.lose_power_and_all_in_flight(A);
        pair.hang_disk(A, false);
        pair.start(A);
        pair.write(A, 9);
        pair.narrow_towards(B, millis(5));
        pair.pause(B, false);
        until_notice(&mut pair, B, |it| *it == Notice::Mirroring);
        pair.run_for(millis(moment));
        pair.cut_link();
        let writes = writes.map(|write| pair.wait_for(write).unwrap()[0]);
        pair.use_client(B, 1);
        let read = pair.start_read(B, Export::Volume, 3..5);
        assert_eq!(pair.wait_for(read).unwrap(), writes);
    }
}

/// Its trims are done in pieces of four blocks, and its disks are slow.
fn with_short_pieces(seed: u64) -> Pair {
    let mut setup = Setup::new(seed, Layout::dense(32));
    setup.config.store.batch_entries = 1;
    let mut pair = filled_with(setup);
    Side::BOTH.into_iter().for_each(|side| pair.set_disk_latency(side, millis(5)));
    pair
}

fn is_trimmed(pair: &mut Pair, side: Side, block: u32) -> bool {
    pair.read(side, block) == 0
}

#[test]
fn a_long_trim_that_ends_mirrored_is_on_both_disks_and_spares_what_was_written_since() {
    let mut pair = with_short_pieces(10);
    pair.split_writing(A, &[0], &[]);
    pair.limit_resync(Some(0));
    pair.set_disk_latency(A, millis(100));
    let trim = pair.start_zero(A, 0..96);
    pair.use_client(A, 1);
    while !is_trimmed(&mut pair, A, 1) {}
    let sale = pair.write(A, 1);
    pair.heal_until(State::Resyncing);
    assert_eq!(pair.take_outcome(trim), None, "it was too quick");
    pair.wait_for(trim).unwrap();
    assert_eq!(pair.status(B).missing_blocks, 0);
    assert_eq!(pair.read(A, 1), sale);
}

#[test]
fn a_long_trim_on_the_loser_of_a_merge_spares_what_was_written_since() {
    let mut pair = with_short_pieces(11);
    pair.split_writing(A, &[31], &[31]);
    heal_until_both_versions_are_whole(&mut pair);
    pair.set_disk_latency(B, millis(50));
    let trim = pair.start_zero(B, 0..90);
    pair.use_client(B, 1);
    while !is_trimmed(&mut pair, B, 1) {}
    let sale = pair.write(B, 1);
    assert_eq!(pair.take_outcome(trim), None, "it was too quick");
    pair.resolve(A, true).unwrap();
    pair.wait_for(trim).unwrap();
    pair.heal_until(State::Connected);
    assert_eq!([1, 2, 29].map(|block| pair.read(A, block)), [sale, 0, 0]);
}

/// A has applied its guest's write, and overwritten it. Its history then gains a generation in each of many
/// links, none of which lasts until the next try arrives.
#[test]
fn a_write_whose_first_try_is_older_than_the_history_takes_effect_once() {
    // Only about half of the seeds show the planted bug `try-is-forgotten`.
    (1..=16).for_each(outlast_the_history);
}

fn outlast_the_history(seed: u64) {
    let mut setup = Setup::new(seed, Layout::dense(32));
    setup.config.history_generations = 8;
    let mut pair = Pair::level_with(setup);
    pair.fail_disk(B, Some(0));
    (0..2).for_each(|_| _ = pair.write(B, 0));
    // So that nothing else has a reason to remember its generation.
    for _ in 0..20 {
        pair.write(A, 0);
        pair.kill(A);
        pair.start(A);
        pair.run_for(millis(200));
    }
    let interrupted = pair.begin_write(B, 1);
    pair.block_towards(B, true);
    pair.run_for(millis(10));
    let newer = pair.write(A, 1);
    pair.narrow_towards(A, millis(40));
    pair.heal_link();
    for _ in 0..30 {
        pair.kill(A);
        pair.start(A);
        pair.begin_write(A, 2);
        pair.until(|world| world.node(A).unwrap().writes_in_flight() > 0);
        pair.run_for(millis(10));
    }
    pair.wait_for(interrupted).unwrap();
    assert_eq!(pair.read(A, 1), newer, "it took effect twice");
}

/// U120. In about half of the runs, B hears the verdict that it leads only together with the end of that link.
#[test]
fn a_first_try_on_a_disk_that_was_out_at_one_meeting_still_counts_at_the_next() {
    for seed in 0..16 {
        let mut pair =
            filled_with(Setup { burst: millis(1), ..Setup::new(seed, Layout::dense(32)) });
        let mut image = read(&mut pair, A);
        pair.block_towards(B, true);
        let interrupted = pair.start_write(B, 12..15);
        pair.run_for(millis(30));
        pair.break_disk(A);
        pair.reset_link();
        pair.block_towards(B, false);
        pair.take_notices();
        until_notice(&mut pair, A, |it| matches!(it, Notice::ServingThroughPeer));
        pair.pause(B, true);
        pair.run_for(millis(10));
        assert!(pair.attach(A, false));
        let newer = pair.start_write(A, 12..15);
        pair.run_for(millis(5));
        pair.pause(B, false);
        image[3..6].fill(pair.wait_for(newer).unwrap()[0]);
        ends_as(&mut pair, interrupted, &image);
    }
}
