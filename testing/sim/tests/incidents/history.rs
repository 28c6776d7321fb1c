//! Far more flaps and restarts than the history holds.

use twinvol_mirror::{Answer, Command, Export, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{
    blocks_copied, copies, diff, filled_with, heal_until_both_versions_are_whole, image, millis,
    volume,
};

const REMEMBERED: usize = 16;

fn forgetful_pair(seed: u64) -> Pair {
    let mut setup = Setup::new(seed, Layout::dense(32));
    setup.config.history_generations = REMEMBERED;
    filled_with(setup)
}

#[track_caller]
fn assert_bounded(pair: &Pair) {
    for side in Side::BOTH {
        assert!(pair.status(side).remembered_generations <= REMEMBERED as u64);
    }
}

#[test]
fn a_lone_writer_that_restarts_two_thousand_times_still_sends_only_what_it_changed() {
    for side in Side::BOTH {
        let mut pair = forgetful_pair(1);
        pair.separate();
        for restart in 0..2000 {
            pair.write(side, restart % 4);
            pair.power_cycle(side);
        }
        assert_bounded(&pair);
        let sales = volume(&mut pair, side);
        pair.heal_and_settle();
        assert_eq!((volume(&mut pair, side.peer()), copies(&pair, A)), (sales, vec![]));
        assert_eq!(blocks_copied(&pair), 4);
    }
}

#[test]
fn two_such_writers_still_know_what_each_wrote() {
    let mut pair = forgetful_pair(2);
    pair.split_writing(A, &[8], &[9]);
    for restart in 0..1000 {
        for (side, first) in [(A, 0), (B, 2)] {
            pair.write(side, first + restart % 2);
            pair.power_cycle(side);
        }
    }
    assert_bounded(&pair);
    let [a, b] = Side::BOTH.map(|side| volume(&mut pair, side));
    pair.heal_until(State::Diverged);
    assert_eq!(diff(&mut pair), [[0, 1, 8], [2, 3, 9]]);
    assert_eq!(pair.resolve(A, true), Ok(None));
    pair.heal_and_settle();
    let merged = Vec::from_iter(a.into_iter().zip(b).map(|(a, b)| a.max(b)));
    assert_eq!(volume(&mut pair, B), merged);
}

#[test]
fn a_resync_that_two_thousand_flaps_interrupt_ends_without_an_operator() {
    let mut pair = forgetful_pair(3);
    pair.split_writing(A, &[8, 9, 10], &[]);
    pair.limit_resync(Some(0));
    for flap in 0..2000 {
        pair.write(A, flap % 4);
        pair.heal_until(State::Resyncing);
        let (side, block) = (Side::BOTH[flap as usize % 2], 4 + flap % 3);
        let sale = pair.write(side, block);
        pair.separate();
        assert_eq!(pair.read(side, block), sale);
    }
    assert_bounded(&pair);
    let sales = volume(&mut pair, A);
    pair.heal_and_settle();
    assert_eq!((volume(&mut pair, B), copies(&pair, B)), (sales, vec![]));
    assert!(blocks_copied(&pair) <= 10, "{} blocks", blocks_copied(&pair));
}

#[test]
fn a_divergence_outlasts_two_thousand_flaps_and_each_costs_only_its_own_writes() {
    let mut pair = forgetful_pair(4);
    pair.split_writing(A, &[8], &[9]);
    for flap in 0..1000 {
        pair.split_writing(A, &[flap % 2], &[2 + flap % 2]);
        pair.heal_until(State::Diverged);
        pair.run_for(millis(u64::from(flap % 20)));
    }
    pair.separate();
    heal_until_both_versions_are_whole(&mut pair);
    let copied = blocks_copied(&pair);
    for flap in 0..1000 {
        pair.split_writing(A, &[flap % 2], &[2 + flap % 2]);
        heal_until_both_versions_are_whole(&mut pair);
    }
    assert_bounded(&pair);
    assert_eq!(diff(&mut pair), [[0, 1, 8], [2, 3, 9]]);
    let [a, b] = Side::BOTH.map(|side| volume(&mut pair, side));
    let copy = pair.resolve(B, false).unwrap().unwrap();
    pair.heal_and_settle();
    assert_eq!((volume(&mut pair, A), image(&mut pair, B, Export::Copy(copy))), (b, a));
    assert_eq!(blocks_copied(&pair) - copied, 2 * 1000);
}

/// The usual divergence: the service has been stopped on one side, and goes on selling on the other.
#[test]
fn a_divergence_in_which_one_side_stands_still_is_never_taken_for_an_old_disk() {
    for side in Side::BOTH {
        let mut pair = forgetful_pair(4);
        pair.split_writing(A, &[8], &[9]);
        heal_until_both_versions_are_whole(&mut pair);
        for _ in 0..4 * REMEMBERED {
            pair.separate();
            pair.write(side, if side == A { 8 } else { 9 });
            heal_until_both_versions_are_whole(&mut pair);
        }
        assert_bounded(&pair);
        assert_eq!(diff(&mut pair), [[8], [9]]);
        assert_eq!(pair.resolve(A, true), Ok(None));
    }
}

/// So many meetings in a row come to nothing that each node forgets what its replica stands for.
#[test]
fn a_divergence_with_an_idle_side_loses_no_sale_if_most_meetings_are_cut_short() {
    let mut pair = forgetful_pair(4);
    pair.split_writing(A, &[8], &[9]);
    for flap in 0..1000 {
        pair.split_writing(A, &[flap % 2], &[2 + flap % 2]);
        pair.heal_until_dialled();
        (0..flap % 150).for_each(|_| _ = pair.step(millis(u64::MAX)));
    }
    assert_bounded(&pair);
    pair.heal_until(State::Diverged);
    assert_eq!(diff(&mut pair), [[0, 1, 8], [2, 3, 9]]);
    let [a, b] = Side::BOTH.map(|side| volume(&mut pair, side));
    let copy = pair.resolve(B, false).unwrap().unwrap();
    pair.heal_and_settle();
    assert_eq!((volume(&mut pair, A), image(&mut pair, B, Export::Copy(copy))), (b, a));
}

#[test]
fn two_thousand_failovers_in_turn_never_diverge() {
    let mut pair = forgetful_pair(5);
    for (round, side) in (0..2000).zip(Side::BOTH.into_iter().cycle()) {
        pair.lose_power(side);
        let sale = pair.write(side.peer(), round % 32);
        pair.start(side);
        assert_eq!(pair.read(side, round % 32), sale);
        pair.heal_until(State::Connected);
    }
    assert_bounded(&pair);
    pair.heal_and_settle();
    assert_eq!(copies(&pair, A), []);
}

#[test]
fn flaps_and_restarts_without_a_write_use_up_no_history() {
    let mut pair = forgetful_pair(6);
    let backup = pair.back_up(B);
    let sale = pair.write(A, 1);
    for (flap, side) in (0..2000).zip(Side::BOTH.into_iter().cycle()) {
        pair.separate();
        if flap % 3 == 0 {
            pair.power_cycle(side);
        }
        pair.heal_until(State::Connected);
    }
    pair.restore(&backup);
    pair.heal_and_settle();
    assert_eq!(pair.read(B, 1), sale);
}

/// Nothing proves any longer that the pair has all of its writes, or that it has any of them.
#[test]
fn a_backup_from_beyond_the_history_is_left_to_an_operator() {
    for side in Side::BOTH {
        let mut pair = forgetful_pair(7);
        let (backup, old) = (pair.back_up(side), volume(&mut pair, side));
        for _ in 0..4 * REMEMBERED {
            pair.split_writing(A, &[5], &[]);
            pair.heal_until(State::Connected);
        }
        let sales = volume(&mut pair, A);
        pair.restore(&backup);
        pair.start(side);
        pair.run_for(millis(5000));
        assert!(Side::BOTH.iter().all(|&side| !crate::is_mirroring(&pair, side)));
        // The node that has everything must not pass for the old one.
        let Ok(Answer::Compared(found)) = pair.command(A, Command::Compare) else { panic!() };
        assert_eq!(found.sides().map(|it| it.is_old_disk), Side::BOTH.map(|it| it == side));
        crate::accept_restored(&mut pair, side);
        assert_eq!((volume(&mut pair, side.peer()), volume(&mut pair, side)), (sales, old));
    }
}

/// Most meetings end before a replica is begun, so only the volumes name the idle side's last write.
#[test]
fn a_long_divergence_whose_meetings_come_to_nothing_keeps_both_versions() {
    for side in Side::BOTH {
        let mut pair = forgetful_pair(8);
        pair.split_writing(A, &[8], &[9]);
        pair.limit_resync(Some(0));
        for flap in 0..4 * REMEMBERED {
            pair.separate();
            pair.write(side, if side == A { 8 } else { 9 });
            pair.heal_until_dialled();
            (0..flap % 40).for_each(|_| _ = pair.step(millis(u64::MAX)));
        }
        pair.limit_resync(None);
        heal_until_both_versions_are_whole(&mut pair);
        assert_bounded(&pair);
        assert_eq!(diff(&mut pair), [[8], [9]]);
    }
}

/// The meeting is cut at each of its steps. By some of them the peer has heard of a sale, and the
/// seller does not know that.
#[test]
fn a_sale_that_the_peer_has_only_heard_of_does_not_come_to_pass_for_lost() {
    let moments = (0..60).step_by(3).map(|steps| (8, steps));
    // The hello crosses within the first few steps, and the latencies decide which node hears one.
    for (seed, steps) in moments.chain((0..40).flat_map(|seed| [(seed, 3), (seed, 6)])) {
        let mut pair = forgetful_pair(seed);
        pair.split_writing(A, &[8], &[]);
        pair.heal_until_dialled();
        (0..steps).for_each(|_| _ = pair.step(millis(u64::MAX)));
        pair.separate();
        assert_no_loss_once_the_history_has_turned_over(&mut pair);
    }
}

/// The seller's hello does not name that sale. The peer hears of it afterwards, and not of the next.
#[test]
fn a_sale_made_during_a_meeting_does_not_come_to_pass_for_lost() {
    for steps in (0..120u32).step_by(4) {
        let mut pair = forgetful_pair(steps.into());
        pair.split_writing(A, &[8], &[]);
        pair.power_cycle(A);
        pair.run_for(millis(5000));
        pair.heal_until_dialled();
        pair.pause(B, true);
        pair.write(A, 7);
        pair.pause(B, false);
        for step in 0..steps {
            if step % 8 == 0 {
                pair.begin_write(A, 10 + step / 8);
            }
            pair.step(millis(u64::MAX));
        }
        pair.cut_link();
        pair.write(A, 6);
        pair.separate();
        assert_no_loss_once_the_history_has_turned_over(&mut pair);
    }
}

#[test]
fn a_sale_that_was_told_to_a_peer_without_a_disk_does_not_come_to_pass_for_lost() {
    for seed in 0..10 {
        let mut pair = forgetful_pair(seed);
        pair.break_disk(B);
        pair.write(A, 7);
        pair.power_cycle(A);
        pair.run_for(millis(3000));
        pair.write(A, 8);
        pair.run_for(millis(1500));
        pair.lose_power(A);
        pair.separate();
        assert!(pair.attach(B, false));
        assert_no_loss_once_the_history_has_turned_over(&mut pair);
    }
}

/// `B` hears of one sale among many that were offered to it in vain, and `A`'s history then turns over.
fn heard_of_one_sale_among_many(goes_back: bool) -> Pair {
    let (mut setup, remembered) = (Setup::new(8, Layout::dense(32)), 3 * REMEMBERED);
    setup.config.history_generations = remembered;
    let mut pair = filled_with(setup);
    let sell_and_greet = |pair: &mut Pair, block, deaf: &[Side]| {
        pair.separate();
        pair.power_cycle(A);
        pair.write(A, block);
        pair.heal_until_dialled();
        deaf.iter().for_each(|&side| pair.block_towards(side, true));
        pair.run_for(millis(1500));
        pair.separate();
    };
    (0..10).for_each(|_| sell_and_greet(&mut pair, 7, &[A, B]));
    let backup = pair.back_up(A);
    sell_and_greet(&mut pair, 8, &[A]);
    if goes_back {
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        pair.start(A);
    }
    (0..10).for_each(|_| sell_and_greet(&mut pair, 7, &[A, B]));
    for _ in 0..2 * remembered {
        pair.power_cycle(A);
        pair.write(A, 9);
    }
    pair.heal_until(State::Connected);
    pair.run_for(millis(1500));
    pair
}

#[test]
fn a_heard_of_sale_that_went_with_a_restore_is_reported_after_the_history_has_turned_over() {
    let pair = heard_of_one_sale_among_many(true);
    assert_eq!(Side::BOTH.map(|side| pair.status(side).possible_losses.len()), [1, 1]);
}

/// N57. No bounded record tells this run from the one above, so both are a possible loss. The oracle
/// knows more than the nodes can, and objects.
#[test]
#[should_panic(expected = "reports a possible loss, but nobody replaced a disk")]
fn a_heard_of_sale_that_its_seller_has_only_forgotten_is_no_certain_loss() {
    heard_of_one_sale_among_many(false);
}

#[track_caller]
fn assert_no_loss_once_the_history_has_turned_over(pair: &mut Pair) {
    for _ in 0..2 * REMEMBERED {
        pair.power_cycle(A);
        pair.write(A, 9);
    }
    pair.heal_and_settle();
    assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
}

/// The writes in doubt are siblings, and the oldest generation that is left takes them all over as its
/// parents. That is saved, so a restart would not help.
#[test]
fn the_nodes_still_meet_when_a_generation_has_taken_over_very_many_parents() {
    let mut setup = Setup::new(9, Layout::dense(32));
    setup.config.history_generations = 200;
    let mut pair = filled_with(setup);
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.limit_resync(Some(0));
    for _ in 0..80 {
        pair.heal_until(State::Resyncing);
        pair.run_for(millis(150));
        pair.write(A, 4);
        // This one reaches only the leader.
        pair.block_towards(B, true);
        pair.begin_write(B, 6);
        pair.run_for(millis(20));
        pair.kill(B);
        pair.heal_link();
        pair.start(B);
    }
    pair.heal_until(State::Resyncing);
    for _ in 0..70 {
        pair.split_writing(A, &[1], &[9]);
        pair.heal_until(State::Diverged);
    }
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    pair.limit_resync(None);
    heal_until_both_versions_are_whole(&mut pair);
    let [a, b] = Side::BOTH.map(|side| volume(&mut pair, side));
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    assert_eq!((volume(&mut pair, B), image(&mut pair, A, Export::Copy(copy))), (a, b));
}

/// The peer needs the whole history, which here takes longer than a peer may stay stuck.
#[test]
fn a_long_history_does_not_keep_the_nodes_from_meeting_over_a_narrow_link() {
    for emptied in [false, true] {
        let mut setup = Setup::new(10, Layout::dense(2));
        (setup.config.history_generations, setup.config.disk_timeout) = (400, millis(1000));
        let mut pair = filled_with(setup);
        pair.separate();
        for _ in 0..400 {
            pair.write(A, 0);
            pair.power_cycle(A);
        }
        if emptied {
            pair.empty_disk(B);
            pair.start(B);
        }
        let sale = pair.write(A, 1);
        pair.set_link_time_per_block(millis(500));
        pair.heal_until(State::Connected);
        assert_eq!(pair.read(B, 1), sale);
    }
}

/// T118. The leader's hello names older generations too, and those of the session crowd them out.
#[test]
fn a_client_that_read_through_the_peer_stays_although_the_history_is_full() {
    for seed in 0..16 {
        let mut setup = Setup::new(seed, Layout::dense(16));
        setup.config.history_generations = 4;
        let mut pair = Pair::level_with(setup);
        pair.limit_resync(Some(0));
        pair.break_disk(B);
        pair.write(B, 0);
        pair.write(A, 9);
        assert!(pair.attach(B, false));
        for _ in 0..3 {
            pair.cut_link();
            pair.write(A, 1);
            let guests = pair.begin_write(B, 2);
            pair.heal_link();
            pair.wait_for(guests).unwrap();
            pair.run_for(millis(seed % 4 * 5));
        }
        pair.read(B, 9);
        let client = pair.connection(B);
        Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 3));
        pair.limit_resync(None);
        pair.heal_until(State::Connected);
        pair.read(B, 9);
        assert_eq!(pair.connection(B), client);
    }
}
