//! A write goes to the replica beside its own commit, so its source may lose what the replica has.

use twinvol_mirror::{Command, Export, Notice, State};
use twinvol_sim::Pair;
use twinvol_sim::Side::{self, A, B};

use crate::{
    blocks_copied, copies, diverged_pair, doubt_copies, image, is_kept, is_switch, millis, noticed,
    only_copy, paused_resync, promote, until_notice, volume,
};

/// B's replica of A takes writes early, since it has confirmed one.
fn feeding(seed: u64, is_diverged: bool) -> Pair {
    let mut pair = if is_diverged { diverged_pair(seed) } else { paused_resync(seed, A) };
    pair.write(A, 1);
    pair.run_for(millis(100));
    pair
}

/// Only B's replica has these writes, and A is down.
fn lose_on_source(pair: &mut Pair, blocks: &[u32]) {
    pair.hang_both_disks(A);
    blocks.iter().for_each(|&block| _ = pair.begin_write(A, block));
    pair.run_for(millis(100));
    pair.lose_power_and_all_in_flight(A);
    pair.hang_disk(A, false);
}

fn has_taken_back(pair: &mut Pair) -> bool {
    noticed(pair, |it| matches!(it, Notice::TakenBack { .. }))
}

fn meet(pair: &mut Pair) {
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.limit_resync(None);
    pair.heal_link();
    pair.run_for(millis(3000));
}

fn reports(pair: &Pair) -> [usize; 2] {
    Side::BOTH.map(|side| pair.status(side)).map(|it| it.losses.len() + it.possible_losses.len())
}

#[test]
fn a_write_that_its_source_has_lost_is_taken_back_and_costs_only_its_blocks() {
    let befalls_target: [fn(&mut Pair); 3] = [
        |_| {},
        |pair| pair.lose_power(B),
        |pair| {
            pair.run_for(millis(3000));
            pair.lose_memo(B, true);
        },
    ];
    for (seed, befalls) in (0..).zip(befalls_target.repeat(2)) {
        let is_diverged = seed >= 3;
        let mut pair = feeding(seed, is_diverged);
        let before = volume(&mut pair, A);
        lose_on_source(&mut pair, &[5, 6]);
        befalls(&mut pair);
        meet(&mut pair);
        assert!(has_taken_back(&mut pair), "{seed}");
        assert!(blocks_copied(&pair) <= 6, "{seed}");
        assert_eq!(reports(&pair), [0, 0], "{seed}");
        assert!(doubt_copies(&pair, B).is_empty());
        assert!(copies(&pair, A).is_empty() || is_diverged);
        if is_diverged {
            pair.resolve(A, false).unwrap();
        }
        pair.heal_until(State::Connected);
        pair.kill(A);
        assert_eq!(volume(&mut pair, B), before, "{seed}");
    }
}

/// Nothing is fetched, so the meeting itself must put back what the lost write lay over.
#[test]
fn the_answered_write_under_it_stays_on_both_disks() {
    let mut pair = feeding(6, true);
    let before = volume(&mut pair, A);
    pair.limit_resync(Some(0));
    lose_on_source(&mut pair, &[1, 5]);
    pair.start(A);
    pair.heal_until(State::Diverged);
    pair.run_for(millis(1000));
    assert!(has_taken_back(&mut pair));
    pair.set_memo_goes_too(false);
    pair.empty_disk(A);
    meet(&mut pair);
    assert_eq!(reports(&pair), [0, 0]);
    let copy = only_copy(&pair, B).id;
    assert_eq!(image(&mut pair, B, Export::Copy(copy)), before);
}

#[test]
fn a_block_that_the_source_has_written_since_is_missed_from_the_same_commit_on() {
    let mut pair = feeding(11, true);
    lose_on_source(&mut pair, &[5, 6]);
    pair.separate();
    pair.start(A);
    pair.write(A, 5);
    pair.heal_link();
    until_notice(&mut pair, B, |it| matches!(it, Notice::TakenBack { .. }));
    assert_eq!(pair.status(B).missing_blocks, 1);
}

/// The target's memo could not tell a start whether it had been named.
#[test]
fn the_first_write_of_a_feed_waits_until_it_is_named() {
    let mut pair = diverged_pair(12);
    lose_on_source(&mut pair, &[5]);
    pair.lose_power(B);
    meet(&mut pair);
    assert_eq!((has_taken_back(&mut pair), reports(&pair)), (false, [0, 0]));
}

/// The source's watermark has it, though the target has never heard that.
#[test]
fn it_stays_if_the_sources_data_disk_has_gone_back() {
    let mut pair = feeding(13, true);
    let backup = pair.back_up(A);
    pair.hang_disk(A, true);
    pair.begin_write(A, 5);
    pair.run_for(millis(20));
    pair.cut_link();
    pair.hang_disk(A, false);
    pair.run_for(millis(20));
    pair.lose_power(A);
    pair.separate();
    pair.set_memo_goes_too(false);
    pair.restore(&backup);
    meet(&mut pair);
    assert_eq!((has_taken_back(&mut pair), reports(&pair)), (false, [0, 0]));
}

/// The target's store hears only with its next commit that a write was named.
#[test]
fn a_source_that_goes_back_by_one_answered_write_is_reported_and_the_write_is_kept() {
    let befalls_memo: [fn(&mut Pair); 4] = [
        |_| {},
        |pair| pair.hang_memo(B, true),
        |pair| pair.fail_memo(B, true),
        |pair| {
            // Once the write is in the replica, so that a later commit vouches for it before it is named.
            pair.hang_memo(A, true);
            pair.run_for(millis(20));
            pair.fail_memo(B, true);
            pair.begin_write(B, 9);
            pair.run_for(millis(150));
            pair.hang_memo(A, false);
        },
    ];
    for (seed, befalls) in (0..).zip(befalls_memo.repeat(4)) {
        let mut pair = feeding(seed, true);
        let backup = pair.back_up(A);
        let request = pair.begin_write(A, 5);
        befalls(&mut pair);
        let sale = pair.wait_for(request).unwrap()[0];
        pair.lose_power_and_all_in_flight(B);
        pair.hang_memo(B, false);
        pair.fail_memo(B, false);
        pair.cut_link();
        if seed >= 8 {
            pair.lose_memo(B, seed >= 12);
        }
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        meet(&mut pair);
        assert!(!has_taken_back(&mut pair), "{seed}");
        assert!(reports(&pair).iter().all(|&it| it > 0), "{seed}");
        assert!(is_kept(&mut pair, B, 5, sale), "{seed}");
    }
}

#[test]
fn a_source_whose_data_disk_dies_under_such_a_write_is_no_backup_and_the_replica_stays_whole() {
    let mut pair = feeding(7, true);
    lose_on_source(&mut pair, &[5, 6]);
    pair.set_memo_goes_too(false);
    pair.empty_disk(A);
    meet(&mut pair);
    assert!(!has_taken_back(&mut pair));
    assert_eq!(reports(&pair), [0, 0]);
    assert!(copies(&pair, B).iter().all(|it| !it.partial));
}

#[test]
fn a_replica_that_is_promoted_with_such_a_write_has_it_in_doubt() {
    let mut pair = feeding(8, true);
    lose_on_source(&mut pair, &[5]);
    pair.separate();
    let replica = copies(&pair, B)[0].id;
    promote(&mut pair, B, replica, false).unwrap();
    pair.start(A);
    let sale = pair.write(A, 7);
    pair.heal_and_settle();
    assert_eq!((reports(&pair), pair.read(B, 7)), ([0, 0], sale));
    assert_eq!(doubt_copies(&pair, B).len(), 1);
}

#[test]
fn a_replica_that_such_a_write_makes_whole_does_not_switch_until_it_is_named() {
    let mut pair = feeding(9, false);
    pair.write(A, 2);
    pair.take_notices();
    lose_on_source(&mut pair, &[3]);
    assert_eq!(pair.status(B).missing_blocks, 0);
    assert!(!noticed(&mut pair, is_switch));
    meet(&mut pair);
    assert!(has_taken_back(&mut pair));
    pair.heal_and_settle();
}

/// The source does not wait for its disk to say that it is ready.
#[test]
fn a_decision_waits_until_the_writes_before_it_are_named() {
    let mut pair = feeding(14, true);
    pair.hang_both_disks(A);
    pair.begin_write(A, 5);
    pair.run_for(millis(20));
    pair.start_command(A, Command::Resolve(crate::wins(A, false)));
    lose_on_source(&mut pair, &[6]);
    meet(&mut pair);
    assert!(has_taken_back(&mut pair));
    assert_eq!(reports(&pair), [0, 0]);
}

#[test]
fn a_resolve_ends_under_a_stream_of_them() {
    let mut pair = feeding(10, true);
    let resolve = pair.start_command(A, Command::Resolve(crate::wins(A, false)));
    let answer = (0..2000).find_map(|turn| {
        pair.begin_write(A, turn % 32);
        pair.run_for(millis(1) / 10);
        pair.take_answer(resolve)
    });
    answer.expect("it has ended").unwrap();
    pair.heal_and_settle();
}
