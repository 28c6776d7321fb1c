//! Meetings that need no operator, and cuts in the middle of their resyncs.

use twinvol_mirror::{Export, Freshness, LinkLoss, Notice, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{
    blocks_copied, copies, diff, filled_pair, millis, missing_blocks, noticed, only_copy,
    paused_resync, restart_without_its_last_writes, trim, until_notice, volume,
};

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
    pair.until(|world| (1..=12).contains(&missing_blocks(world, B)));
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
        assert_eq!(pair.status(B).missing_blocks, missing);
        pair.write(B, 30);
        pair.use_up_budget(crowded, false, false);
        pair.until(|world| world.both_are(State::Connected));
    }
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
fn a_cut_in_a_resync_leaves_the_targets_volume_as_it_was() {
    let mut pair = filled_pair(6);
    let old = volume(&mut pair, B);
    pair.interrupt_resync(A, &[1, 2, 3]);
    for _ in 0..2 {
        assert_eq!(volume(&mut pair, B), old);
        assert_eq!(pair.status(B).freshness, Freshness::Behind);
        pair.power_cycle(B);
    }
    pair.heal_and_settle();
    assert_eq!((pair.status(B).freshness, copies(&pair, B)), (Freshness::Current, vec![]));
}

#[test]
fn a_write_on_that_volume_is_a_divergence_and_what_had_arrived_stays() {
    let mut pair = filled_pair(7);
    pair.interrupt_resync(A, &[1, 2, 3]);
    let (theirs, ours) = ([1, 2, 3].map(|block| pair.read(A, block)), pair.write(B, 9));
    let replica = only_copy(&pair, B);
    assert!(replica.replica && replica.partial);
    let kept = [1, 2, 3].map(|block| pair.try_read(B, Export::Copy(replica.id), block));
    assert!(kept.iter().zip(theirs).any(|(kept, write)| *kept == Ok(write)));

    pair.heal_until(State::Diverged);
    assert_eq!(diff(&mut pair), [vec![1, 2, 3], vec![9]]);
    assert_eq!(pair.resolve(B, true), Ok(None));
    pair.heal_and_settle();
    assert_eq!(([1, 2, 3].map(|block| pair.read(B, block)), pair.read(A, 9)), (theirs, ours));
}

#[test]
fn a_write_during_a_resync_is_on_the_targets_disk_before_its_reply() {
    for source in Side::BOTH {
        let (mut pair, target) = (paused_resync(8, source), source.peer());
        let sale = pair.write(source, 9);
        pair.lose_power(source);
        pair.lose_power_and_all_in_flight(target);
        pair.start(target);
        let replica = only_copy(&pair, target).id;
        assert_eq!(pair.read_copy(target, replica, 9), sale);
    }
}

#[test]
fn a_write_that_waits_for_a_meeting_with_a_slow_disk_goes_ahead() {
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
        pair.set_disk_latency(B, millis(1));
        pair.settle();
    }
}

#[test]
fn a_meeting_that_crawls_is_given_up_and_the_write_that_it_held_goes_ahead() {
    for seed in 0..20 {
        let mut setup = Setup::new(seed, Layout::dense(32));
        setup.config.disk_timeout = millis(1000);
        let mut pair = Pair::level_with(setup);
        pair.split_writing(B, &[1], &[]);
        pair.hang_disk(B, true);
        for first in [0, 8] {
            (first..first + 4).for_each(|block| _ = pair.begin_write(B, block));
            pair.run_for(millis(10));
        }
        pair.heal_until_dialled();
        let write = pair.begin_write(A, 2);
        // Too slow for a meeting, but it completes something in time not to count as hung.
        for _ in 0..4 {
            pair.run_for(millis(800));
            pair.set_disk_latency(B, millis(0));
            pair.hang_disk(B, false);
            pair.set_disk_latency(B, millis(10));
            pair.run_for(millis(0));
            pair.hang_disk(B, true);
        }
        let is_stuck = |n: &Notice| matches!(n, Notice::LinkLost { cause: LinkLoss::Stuck, .. });
        assert!(noticed(&mut pair, is_stuck), "seed {seed}");
        pair.wait_for(write).unwrap();
        pair.settle();
    }
}

/// The trim reaches only B's replica, and B's own volume is blank there.
#[test]
fn an_unanswered_trim_in_the_replica_does_not_take_the_sale_in_a_merge() {
    for winner in Side::BOTH {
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
        until_notice(&mut pair, B, |notice| matches!(notice, Notice::Judged { .. }));
        pair.split_writing(B, &[9], &[]);
        pair.limit_resync(None);
        pair.heal_until(State::Diverged);
        assert_eq!(pair.resolve(winner, true), Ok(None));
        pair.heal_and_settle();
        assert_eq!(pair.read(B, 2), sale);
    }
}

#[test]
fn a_trim_of_a_block_that_had_not_arrived_is_an_overlap_like_any_write() {
    for winner in Side::BOTH {
        let mut pair = Pair::level(30);
        pair.split_writing(A, &[1, 2], &[]);
        let sale = pair.read(A, 1);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.write(B, 9);
        pair.separate();
        trim(&mut pair, B, 1);

        pair.limit_resync(None);
        pair.heal_until(State::Diverged);
        let copy = pair.resolve(winner, true).unwrap().expect("both sides wrote the block");
        pair.heal_and_settle();
        let kept = [pair.read(B, 1), pair.read_copy(B, copy, 1)];
        assert_eq!(kept, if winner == A { [sale, 0] } else { [0, sale] });
    }
}

#[test]
fn of_two_orders_about_the_pace_the_later_holds_even_if_it_is_given_in_a_cut() {
    for (side, restarts) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut pair = crate::paused_resync(1, A);
        pair.separate();
        if restarts {
            pair.power_cycle(side);
        }
        let resume = twinvol_mirror::Command::LimitResync { bytes_per_second: None };
        pair.command(side, resume).unwrap();
        pair.heal_link();
        pair.run_for(millis(3000));
        assert!(pair.both_are(State::Connected), "the pause is back");
    }
}
