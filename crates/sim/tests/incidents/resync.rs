//! Meetings that need no operator, and cuts in the middle of their resyncs.

use twinvol_mirror::{Answer, Command, Export, LinkLoss, Notice, Refusal, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, WriteId};

use crate::{
    blocks_copied, filled_pair, millis, noticed, restart_without_its_last_writes, until_notice,
};

/// B is being sent blocks 1 to 3, and the resync is paused before it has any.
fn paused_resync(seed: u64) -> Pair {
    let mut pair = filled_pair(seed);
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair
}

#[test]
fn only_the_changed_blocks_are_copied_whichever_side_wrote() {
    for source in Side::BOTH {
        let mut pair = filled_pair(1);
        pair.split_writing(source, &[4, 9, 4, 30], &[]);
        pair.heal_and_settle();
        assert_eq!(pair.status(source).counters.resync_bytes_sent_total, 3 * 4096);
        assert_eq!(blocks_copied(&pair), 3);
    }
}

#[test]
fn a_resync_resumes_after_a_crash() {
    let mut pair = Pair::level(2);
    pair.split_writing(A, &Vec::from_iter(0..32), &[]);
    pair.limit_resync(Some(64 << 10));
    pair.heal_until(State::Resyncing);
    pair.until(|world| world.node(B).unwrap().status().missing_blocks <= 12);
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    pair.heal_and_settle();
    assert!((1..=16).contains(&blocks_copied(&pair)), "{} blocks", blocks_copied(&pair));
}

#[test]
fn a_machine_without_budget_holds_up_the_resync_but_no_client() {
    for crowded in Side::BOTH {
        // A target holds back only its confirmations, so it may still be sent one window of 16.
        let mut setup = Setup::new(20, Layout::dense(32));
        setup.config.resync_batch_blocks = 1;
        let mut pair = Pair::level_with(setup);
        pair.split_writing(A, &Vec::from_iter(0..32), &[]);
        pair.use_up_budget(crowded, true, true);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.limit_resync(None);
        pair.run_for(millis(5000));
        let missing = pair.status(B).missing_blocks;
        assert!(missing >= [32, 16][crowded], "{missing} are left, with {crowded} crowded");

        assert_eq!(pair.read(B, 31), pair.read(A, 31));
        assert_eq!(pair.status(B).missing_blocks, missing - 1);
        pair.write(B, 30);
        pair.use_up_budget(crowded, false, false);
        pair.until(|world| world.both_are(State::Connected));
    }
}

#[test]
fn a_missing_block_is_fetched_for_a_read_or_a_partial_write() {
    let mut pair = paused_resync(3);
    assert_eq!(pair.read(B, 1), pair.read(A, 1));
    let (before, middle) = (pair.read(A, 2), pair.start_write(B, 7..8));
    pair.wait_for(middle).unwrap();
    assert_eq!((pair.read(B, 2), pair.status(B).missing_blocks), (before, 1));
}

#[test]
fn a_write_on_the_target_during_the_meeting_changes_the_verdict() {
    let mut pair = Pair::level(4);
    pair.split_writing(A, &[], &[2]);
    pair.heal_link();
    until_notice(&mut pair, A, |notice| matches!(notice, Notice::Judged { .. }));
    pair.separate();
    pair.write(A, 1);
    pair.heal_until(State::Diverged);
}

#[test]
fn an_adoption_that_only_one_node_made_is_undone() {
    let mut undone = 0;
    for first in Side::BOTH {
        let mut pair = Pair::level(5);
        pair.split_writing(A, &[1], &[]);
        pair.heal_link();
        until_notice(&mut pair, first, |notice| matches!(notice, Notice::Adopted { .. }));
        pair.lose_power(first.peer());
        pair.run_for(millis(1000));
        pair.heal_and_settle();
        undone += u32::from(noticed(&mut pair, |n| *n == Notice::Settled { undone: true }));
        assert_eq!(pair.read(B, 1), pair.read(A, 1));
    }
    assert!(undone > 0);
}

#[test]
fn a_target_that_nobody_used_serves_its_last_whole_image() {
    let mut pair = filled_pair(6);
    let old = [1, 2, 3].map(|block| pair.read(B, block));
    pair.interrupt_resync(A, &[1, 2, 3]);
    assert_eq!([1, 2, 3].map(|block| pair.read(B, block)), old);
    pair.power_cycle(B);
    assert_eq!([1, 2, 3].map(|block| pair.read(B, block)), old);
    pair.heal_and_settle();
    assert!(!pair.status(B).has_whole_image);
}

#[test]
fn a_write_on_that_image_forks_and_all_that_it_lacks_counts_as_the_peers() {
    let mut pair = filled_pair(7);
    pair.interrupt_resync(A, &[1, 2, 3]);
    let (theirs, ours) = ([1, 2, 3].map(|block| pair.read(A, block)), pair.write(B, 9));
    let set_aside = pair.node(B).unwrap().copies()[0].id;
    let kept = [1, 2, 3].map(|block| pair.try_read(B, Export::Copy(set_aside), block));
    assert!(kept.iter().zip(theirs).any(|(kept, write)| *kept == Ok(write)));

    pair.heal_until(State::Diverged);
    let Ok(Answer::Compared(diff)) = pair.command(B, Command::Compare) else { panic!() };
    assert_eq!(diff.sides().map(|side| side.changed.len()), [3, 1]);
    pair.resolve(B, true).unwrap();
    pair.heal_and_settle();
    assert_eq!(([1, 2, 3].map(|block| pair.read(B, block)), pair.read(A, 9)), (theirs, ours));
}

#[test]
fn a_target_that_a_client_has_used_stays_on_the_new_data() {
    let mut pair = paused_resync(8);
    let new = pair.read(B, 1);
    pair.cut_link();
    pair.power_cycle(B);
    assert_eq!(pair.read(B, 1), new);
    assert_eq!(pair.try_read(B, Export::Volume, 2), Err(RequestError::Unavailable));
    let replaced = pair.write(B, 2);
    assert_eq!(pair.read(B, 2), replaced);
    pair.heal_and_settle();
}

#[test]
fn reading_what_the_image_also_holds_does_not_use_the_target() {
    let mut pair = paused_resync(9);
    pair.read(B, 20);
    pair.separate();
    assert!(pair.status(B).serving_whole_image);
}

#[test]
fn a_request_for_a_missing_block_waits_for_the_link() {
    let mut pair = paused_resync(10);
    pair.write(B, 9);
    pair.separate();
    let read = pair.start_read(B, Export::Volume, 3..6);
    pair.run_for(millis(5000));
    pair.heal_link();
    assert_eq!(pair.wait_for(read).unwrap()[0], pair.read(A, 1));
}

#[test]
fn an_operator_can_revert_a_used_target_whose_peer_is_gone() {
    let mut pair = paused_resync(11);
    let sale = pair.write(B, 9);
    assert_eq!(pair.command(B, Command::Revert).unwrap_err(), Refusal::PeerReachable);
    pair.lose_power(A);
    pair.separate();
    let Ok(Answer::Reverted { copy: Some(copy) }) = pair.command(B, Command::Revert) else {
        panic!()
    };
    assert_eq!((pair.read(B, 1), pair.read(B, 9)), (2, 10), "as first filled");
    assert_eq!(pair.read_copy(B, copy, 9), sale);
}

#[test]
fn a_block_that_was_only_in_flight_comes_from_the_longer_log() {
    let mut pair = filled_pair(12);
    // The second node's log is the longer one only if the first loses what it has sent.
    pair.hang_disk(A, true);
    pair.begin_write(A, 1);
    pair.run_for(millis(100));
    pair.cut_link();
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    let longer = pair.read(B, 1);
    assert_ne!(pair.read(A, 1), longer);
    pair.heal_and_settle();
    assert_eq!(pair.read(A, 1), longer);
}

#[test]
fn the_only_node_with_clients_does_not_wait_for_blocks_that_were_only_in_flight() {
    let mut pair = filled_pair(5);
    let acknowledged = pair.read(B, 7);
    pair.set_clients(B, 1);
    pair.limit_resync(Some(0));
    // The first node's log is the longer one, by a write that nobody was told is saved.
    pair.block_towards(B, true);
    pair.begin_write(A, 7);
    pair.run_for(millis(100));
    pair.cut_link();
    pair.power_cycle(A);
    pair.separate();
    pair.heal_until(State::Resyncing);
    pair.write(B, 0);
    pair.separate();
    assert_eq!(pair.try_read(B, Export::Volume, 7), Ok(acknowledged));
}

/// The only writer is killed with writes to blocks 1 to 3 in flight, and is back as the target of a
/// resync that would never move by itself.
fn writer_restarted(seed: u64, writer: Side) -> Pair {
    let mut pair = filled_pair(seed);
    pair.limit_resync(Some(0));
    pair.hang_disk(writer, true);
    (1..=3).for_each(|block| _ = pair.begin_write(writer, block));
    pair.run_for(millis(100));
    pair.kill_with_all_in_flight(writer);
    pair.start(writer);
    pair.heal_until(State::Resyncing);
    assert_eq!(pair.status(writer).missing_blocks, 3);
    pair
}

#[test]
fn a_restarted_writer_can_read_everything_wherever_the_next_cut_falls() {
    for (writer, micros) in (0..30).flat_map(|step| Side::BOTH.map(|side| (side, step * 200))) {
        let mut pair = writer_restarted(13, writer);
        let sale = pair.begin_write(writer, 9);
        pair.run_for(std::time::Duration::from_micros(micros));
        pair.separate();
        pair.wait_for(sale).unwrap();
        (1..=3).for_each(|block| _ = pair.read(writer, block));
        pair.heal_and_settle();
        assert_eq!(pair.node(writer).unwrap().copies(), []);
    }
}

#[test]
fn a_meeting_that_crawls_is_given_up_and_the_write_that_it_held_goes_ahead() {
    let mut stuck = 0;
    for seed in 0..20 {
        let mut setup = Setup::new(seed, Layout::dense(32));
        setup.config.disk_timeout = millis(1000);
        let mut pair = Pair::level_with(setup);
        pair.split_writing(B, &[1], &[]);
        // Too slow for a meeting, but it mostly completes something in time not to count as hung.
        pair.set_disk_latency(B, millis(550));
        (0..32).for_each(|block| _ = pair.begin_write(B, block));
        pair.run_for(millis(100));
        (0..32).for_each(|block| _ = pair.begin_write(B, block));
        pair.heal_until_dialled();
        pair.write(A, 2);
        let is_stuck = |n: &Notice| matches!(n, Notice::LinkLost { cause: LinkLoss::Stuck, .. });
        stuck += u32::from(noticed(&mut pair, is_stuck));
        pair.set_disk_latency(B, millis(1));
        pair.settle();
    }
    assert!(stuck > 0);
}

/// A's sale in block 2 is trimmed. The trim is never answered and reaches only B, whose image is
/// blank there. B then reverts.
fn reverted_past_a_trim() -> (Pair, WriteId) {
    let mut pair = Pair::level(31);
    pair.split_writing(A, &[1, 2], &[]);
    let sale = pair.read(A, 2);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    restart_without_its_last_writes(&mut pair, A, |pair| {
        let cells = pair.layout().block(2);
        pair.start_zero(A, cells);
    });
    pair.limit_resync(Some(0));
    until_notice(&mut pair, B, |notice| matches!(notice, Notice::Adopted { .. }));
    pair.separate();
    pair.command(B, Command::Revert).unwrap();
    (pair, sale)
}

#[test]
fn an_unanswered_trim_does_not_outlast_a_revert() {
    for winner in Side::BOTH {
        let (mut pair, sale) = reverted_past_a_trim();
        pair.heal_until(State::Diverged);
        pair.resolve(winner, true).unwrap();
        pair.heal_and_settle();
        assert_eq!(pair.read(B, 2), sale);
    }
}

/// The trim reaches B as a resync's zeros, and B's image is blank there.
#[test]
fn a_sale_is_kept_if_both_nodes_revert_past_a_trim_that_a_resync_brought() {
    for winner in Side::BOTH {
        let mut pair = Pair::level(31);
        pair.split_writing(A, &[1, 2], &[5]);
        let sale = pair.read(A, 2);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Diverged);
        pair.resolve(A, true).unwrap();
        pair.heal_until(State::Resyncing);
        pair.separate();
        let cells = pair.layout().block(2);
        let trim = pair.start_zero(A, cells);
        pair.wait_for(trim).unwrap();
        pair.heal_until(State::Resyncing);
        assert_eq!(pair.read(B, 2), 0);
        pair.separate();
        for side in Side::BOTH {
            pair.command(side, Command::Revert).unwrap();
        }
        assert_eq!(pair.read(A, 2), sale);

        pair.limit_resync(None);
        pair.heal_until(State::Diverged);
        let copy = pair.resolve(winner, true).unwrap();
        pair.heal_and_settle();
        let kept = if winner == A { pair.read(B, 2) } else { pair.read_copy(B, copy.unwrap(), 2) };
        assert_eq!(kept, sale);
    }
}

#[test]
fn a_sale_that_such_a_trim_overtook_is_kept_through_two_rounds_of_reverts() {
    for writes_again in [false, true] {
        let (mut pair, sale) = reverted_past_a_trim();
        let newer = pair.write(B, 2);
        pair.heal_until(State::Diverged);
        let first = pair.resolve(B, true).unwrap().expect("the sale is displaced");
        pair.separate();
        for side in [B, A] {
            pair.command(side, Command::Revert).unwrap();
        }
        assert_eq!(pair.read(A, 2), sale);
        let later = writes_again.then(|| pair.write(A, 2));

        pair.limit_resync(None);
        pair.heal_until(State::Diverged);
        let copy = pair.resolve(B, true).unwrap();
        pair.heal_and_settle();
        assert_eq!(pair.read(A, 2), newer);
        assert_eq!(pair.read_copy(A, first, 2), sale);
        assert_eq!(copy.map(|copy| pair.read_copy(A, copy, 2)), later);
    }
}

#[test]
fn a_trim_that_revert_undid_does_not_take_the_peers_write_in_a_merge() {
    let mut pair = Pair::level(30);
    pair.separate();
    let sale = pair.write(A, 1);
    pair.write(A, 2);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.write(B, 9);
    pair.separate();
    let cells = pair.layout().block(1);
    let trim = pair.start_zero(B, cells);
    pair.wait_for(trim).unwrap();
    pair.command(B, Command::Revert).unwrap();

    pair.limit_resync(None);
    pair.heal_until(State::Diverged);
    pair.resolve(A, true).unwrap();
    pair.heal_and_settle();
    assert_eq!(pair.read(B, 1), sale);
}
