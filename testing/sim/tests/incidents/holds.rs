//! Exclusive volumes, and what a node knows to be lost.

use std::time::Duration;

use twinvol_mirror::RequestError::{Fenced, Held};
use twinvol_mirror::{Command, LosersClients, Notice, Refusal, Resolution, Rule, State, Whose};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, World};

use crate::{
    exclusive, exclusive_and_remote, heal_until_both_versions_are_whole, is_switch, millis,
    until_notice, wins,
};

/// A client of `side` has written block 1, and is still there.
fn held_by(seed: u64, side: Side) -> Pair {
    held_with(exclusive(seed), side)
}

fn held_with(setup: Setup, side: Side) -> Pair {
    let mut pair = Pair::level_with(setup);
    pair.write(side, 1);
    pair.run_for(millis(500));
    pair
}

fn steps(pair: &mut Pair, count: u32) {
    let limit = pair.now() + millis(1000);
    (0..count).for_each(|_| _ = pair.step(limit));
}

#[test]
fn the_hold_passes_as_soon_as_the_news_of_a_clean_leave_arrives() {
    for side in Side::BOTH {
        let mut pair = held_by(1, side);
        assert_eq!(pair.try_write(side.peer(), 2), Err(Held));
        pair.leave(side);
        pair.run_for(millis(10));
        pair.write(side.peer(), 2);
        assert_eq!(pair.try_write(side, 3), Err(Held));
        pair.heal_and_settle();
    }
}

#[test]
fn a_remote_hold_outlasts_a_power_loss_and_then_its_client_by_the_grace_period() {
    for side in Side::BOTH {
        let mut pair = held_with(exclusive_and_remote(2), side);
        pair.power_cycle(side);
        pair.run_for(Duration::from_secs(29));
        assert_eq!(pair.try_write(side.peer(), 2), Err(Held));
        pair.run_for(Duration::from_secs(2));
        pair.write(side.peer(), 2);
        pair.leave(side.peer());
        pair.run_for(millis(10));
        assert_eq!(pair.try_write(side, 3), Err(Fenced));
    }
}

#[test]
fn a_local_hold_or_fence_outlasts_its_node_but_not_its_process_or_the_boot() {
    let ends: [fn(&mut Pair, Side); 2] = [|pair, side| pair.end_process(side), Pair::power_cycle];
    for (side, end) in Side::BOTH.into_iter().flat_map(|side| ends.map(|end| (side, end))) {
        let mut pair = held_by(2, side);
        let restart = |pair: &mut Pair| {
            pair.kill(side);
            pair.start(side);
            pair.heal_until(State::Connected);
        };
        restart(&mut pair);
        assert_eq!(pair.try_write(side.peer(), 2), Err(Held));
        end(&mut pair, side);
        pair.heal_until(State::Connected);
        pair.write(side.peer(), 2);
        pair.leave(side.peer());

        pair.write(side, 3);
        pair.command(side.peer(), Command::Evict(Whose::Peers)).unwrap();
        restart(&mut pair);
        assert_eq!(pair.try_write(side, 4), Err(Fenced));
        end(&mut pair, side);
        pair.write(side, 4);
        assert!(pair.status(side).fenced.is_empty());
    }
}

#[test]
fn an_evicted_client_may_reconnect_but_never_writes_until_it_is_unfenced() {
    for side in Side::BOTH {
        let mut pair = held_with(exclusive_and_remote(3), side);
        pair.command(side.peer(), Command::Evict(Whose::Peers)).unwrap();
        pair.power_cycle(side);
        pair.separate();
        assert_eq!(pair.try_write(side, 2), Err(Fenced));
        pair.command(side, Command::Unfence).unwrap();
        pair.write(side, 2);
        pair.heal_and_settle();
    }
}

/// Its write then came back from the leader, and used to make it the holder, fenced as it was.
#[test]
fn an_evicted_client_that_is_back_late_with_a_write_on_the_link_stays_fenced() {
    for side in Side::BOTH {
        let mut pair = held_by(12, side);
        pair.close_connection(side);
        pair.run_for(Duration::from_secs(31));
        let take = pair.start_command(side.peer(), Command::Evict(Whose::Peers));
        pair.begin_write(side, 2);
        pair.until(|world| world.take_answer(take).is_some());
        pair.run_for(millis(10));
        pair.write(side.peer(), 3);
    }
}

/// The confirmation of the first used to answer both.
#[test]
fn each_of_two_evictions_is_answered_only_once_it_has_happened() {
    let mut pair = held_by(14, B);
    pair.block_towards(A, true);
    pair.start_command(A, Command::Evict(Whose::Peers));
    pair.run_for(millis(50));
    pair.block_towards(B, true);
    let second = pair.start_command(A, Command::Evict(Whose::Peers));
    pair.block_towards(A, false);
    pair.run_for(millis(50));
    assert!(pair.take_answer(second).is_none());
    pair.heal_link();
    pair.until(|world| world.take_answer(second).is_some());
}

/// `side`'s mount is idle while the peer's client writes block 1 alone, and leaves.
fn idle_mount(seed: u64, side: Side) -> Pair {
    let mut pair = held_by(seed, side);
    let old = pair.read(side, 1);
    pair.split_writing(side.peer(), &[1], &[]);
    pair.leave(side.peer());
    pair.heal_link();
    pair.run_for(millis(3000));
    assert!(pair.status(side).switch_waits);
    assert_eq!(pair.read(side, 1), old);
    pair
}

/// The holder's host may have restarted, and its old connection only seems to be there.
#[test]
fn a_new_mount_at_a_waiting_holders_address_is_not_given_the_old_volume() {
    for side in Side::BOTH {
        let mut pair = held_with(Setup { programs: [0, 0, 2], ..exclusive_and_remote(4) }, side);
        pair.split_writing(side.peer(), &[1], &[]);
        pair.leave(side.peer());
        pair.heal_link();
        pair.run_for(millis(3000));
        pair.use_client(side, 1);
        assert!(pair.try_write(side, 2).is_err());
        assert!(pair.status(side).switch_waits);
    }
}

#[test]
fn a_resync_does_not_change_the_volume_under_an_idle_mount() {
    for side in Side::BOTH {
        let mut pair = idle_mount(4, side);
        pair.leave(side);
        pair.heal_and_settle();
    }
}

#[test]
fn a_mount_that_writes_on_an_older_volume_diverges_and_a_decision_sends_it_away() {
    for side in Side::BOTH {
        let mut pair = idle_mount(5, side);
        pair.write(side, 2);
        heal_until_both_versions_are_whole(&mut pair);
        let held = Refusal::Held { node: side.name().into() };
        assert_eq!(pair.resolve(side.peer(), false), Err(held));
        assert!(matches!(pair.resolve(side, true), Err(Refusal::MergeNeedsForce { .. })));
        let clients = LosersClients::Disconnect;
        pair.resolve_with(Resolution { clients, ..wins(side.peer(), false) }).unwrap();
        assert_eq!(pair.try_write(side, 3), Err(Fenced));
        pair.heal_and_settle();
    }
}

/// The follower's news of its new client used to cancel the hold that its first write had just won.
#[test]
fn the_write_that_makes_a_volume_exclusive_takes_the_hold_on_either_node() {
    for side in Side::BOTH {
        let mut pair = Pair::level(6);
        let format = pair.start_format(side);
        pair.wait_for(format).unwrap();
        assert_eq!(pair.try_write(side.peer(), 2), Err(Held));
        pair.write(side, 2);
    }
}

/// The news that the volume is exclusive used to overtake it, so that it took the hold as well.
#[test]
fn a_write_that_came_just_before_that_one_takes_no_hold() {
    for (side, count) in Side::BOTH.into_iter().flat_map(|side| (0..12).map(move |n| (side, n))) {
        let mut pair =
            Pair::level_with(Setup { burst: millis(1), ..Setup::new(6, Layout::dense(32)) });
        pair.begin_write(side.peer(), 2);
        steps(&mut pair, count);
        pair.start_format(side);
        pair.run_for(millis(100));
        assert!(pair.status(side).holders.len() <= 1);
    }
}

/// The verdict used to keep the follower's hold, since the leader's standing had named no holder.
#[test]
fn a_first_write_in_the_middle_of_a_meeting_does_not_make_a_second_holder() {
    for count in 0..24 {
        let mut pair = held_by(7, B);
        // B's holder writes through A, which has thus written alone, and need not wait for a verdict.
        pair.break_disk(B);
        pair.write(B, 2);
        pair.separate();
        pair.heal_until_dialled();
        steps(&mut pair, count);
        let _ = pair.try_write(A, 3);
        pair.run_for(millis(500));
        assert_eq!(pair.status(A).holders.len(), 1);
    }
}

/// The winner then follows the loser, whose last write used to pass for the winner's own.
#[test]
fn a_merge_that_is_cut_short_does_not_reach_the_winners_holder_either() {
    for (winner, is_killed) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = Pair::level_with(exclusive(8));
        pair.split_writing(A, &[1], &[2]);
        heal_until_both_versions_are_whole(&mut pair);
        let order =
            Resolution { force: true, clients: LosersClients::Disconnect, ..wins(winner, true) };
        pair.start_command(A, Command::Resolve(order));
        until_notice(&mut pair, winner.peer(), is_switch);
        if is_killed {
            pair.kill(winner)
        } else {
            pair.separate()
        }
        pair.run_for(millis(500));
        pair.start(winner);
        pair.heal_link();
        pair.run_for(millis(3000));
        // Only a holder that still has its connection keeps the old volume.
        assert_eq!(pair.status(winner).switch_waits, !is_killed);
        match is_killed {
            true => assert_eq!(pair.try_write(winner, 3), Err(Fenced)),
            false => assert_eq!(pair.read(winner, if winner == A { 2 } else { 1 }), 0),
        }
        pair.settle();
    }
}

/// The failed disk could not record the eviction, and the next client's write used to hide A's.
#[test]
fn a_restart_does_not_give_the_hold_back_to_a_client_that_lost_it_while_the_disk_was_out() {
    let mut pair = held_with(exclusive_and_remote(13), B);
    pair.break_disk(B);
    pair.split_writing(A, &[2], &[]);
    pair.command(B, Command::Unfence).unwrap();
    pair.leave(A);
    pair.heal_link();
    pair.run_for(millis(500));
    pair.use_client(B, 1);
    pair.write(B, 3);
    pair.power_cycle(B);
    pair.heal_until(State::Connected);
    pair.use_client(B, 0);
    assert_eq!(pair.try_write(B, 4), Err(Fenced));
}

/// A node without a disk does not see the leader's writes, and used to let that client back in.
#[test]
fn a_client_whose_grace_period_has_ended_is_fenced_on_a_guest_too() {
    let mut pair = held_by(15, B);
    pair.break_disk(B);
    pair.write(B, 2);
    pair.close_connection(B);
    pair.run_for(Duration::from_secs(31));
    pair.write(A, 3);
    pair.leave(A);
    pair.run_for(millis(10));
    assert_eq!(pair.try_write(B, 4), Err(Fenced));
}

/// The daemon gives a client with a certificate `is_process: false`, as it does an address.
#[test]
fn a_client_with_a_certificate_is_fenced_once_the_other_node_has_written() {
    let mut pair = Pair::level_with(exclusive_and_remote(8));
    pair.write(A, 1);
    pair.close_connection(A);
    pair.run_for(Duration::from_secs(40));
    pair.write(B, 1);
    pair.leave(B);
    pair.run_for(millis(100));
    assert_eq!(pair.try_write(A, 1), Err(Fenced), "it overwrites a sale that it never saw");
}

/// A local client's fence has long ended. A remote one's cannot, and `status` has shown it all along.
#[test]
fn a_failover_to_the_loser_of_an_old_resolve_can_write() {
    for is_remote in [false, true] {
        let mut pair = Pair::level_with(Setup { known_by_address: is_remote, ..exclusive(3) });
        pair.split_writing(A, &[1], &[2]);
        heal_until_both_versions_are_whole(&mut pair);
        let clients = LosersClients::Disconnect;
        let copy = pair.resolve_with(Resolution { clients, ..wins(A, false) }).unwrap().unwrap();
        pair.heal_until(State::Connected);
        pair.command(A, Command::Release(copy)).unwrap();
        pair.end_process(B);
        pair.power_cycle(B);
        pair.heal_until(State::Connected);
        pair.run_for(Duration::from_secs(3600));
        assert_eq!(pair.status(B).fenced.len(), usize::from(is_remote));
        pair.lose_power(A);
        pair.run_for(millis(3000));
        if is_remote {
            assert_eq!(pair.try_write(B, 3), Err(Fenced));
            pair.command(B, Command::Unfence).unwrap();
        }
        pair.write(B, 3);
    }
}

#[test]
fn a_fence_outlasts_its_nodes_disk() {
    for side in Side::BOTH {
        let mut pair = held_by(16, side);
        pair.command(side.peer(), Command::Evict(Whose::Peers)).unwrap();
        pair.empty_disk(side);
        pair.start(side);
        pair.heal_until(State::Connected);
        assert_eq!(pair.try_write(side, 2), Err(Fenced));
    }
}

/// A meeting that was cut before its verdict used to make A forget what it had yet to fetch.
#[test]
fn a_loss_is_reported_however_the_last_meeting_with_the_lost_disk_ended() {
    for count in 0..16 {
        let mut pair = Pair::level(11);
        pair.interrupt_resync(B, &[1, 2, 3, 4, 5, 6]);
        pair.limit_resync(Some(0));
        pair.heal_until_dialled();
        steps(&mut pair, count);
        pair.separate();
        pair.empty_disk(B);
        pair.heal_and_settle();
        assert!(has_a_loss(&pair));
    }
}

/// A has just met an empty peer, and the link is cut before it can begin to fill that.
fn filling(seed: u64) -> Pair {
    let mut pair = Pair::level(seed);
    pair.write(A, 1);
    pair.empty_disk(B);
    pair.start(B);
    until_notice(&mut pair, A, |notice| matches!(notice, Notice::Judged { .. }));
    pair.separate();
    pair
}

fn has_a_loss(world: &World) -> bool {
    !world.node(A).unwrap().status().losses.is_empty()
}

#[test]
fn a_restart_after_an_empty_disk_has_been_met_is_no_loss() {
    let mut pair = filling(9);
    pair.power_cycle(A);
    pair.heal_and_settle();
    assert!(!has_a_loss(&pair));
}

#[test]
fn a_second_empty_disk_is_no_loss_if_its_node_remembers_that_it_wrote_nothing() {
    let mut pair = Pair::level(10);
    pair.write(A, 1);
    pair.empty_disk(B);
    pair.start(B);
    // B has nothing to remember before its own verdict.
    let rule = |world: &World, side| world.node(side).unwrap().status().rule;
    pair.until(|world| Side::BOTH.iter().all(|&side| rule(world, side) == Some(Rule::EmptyDisk)));
    pair.separate();
    pair.kill(A);
    pair.empty_disk(B);
    pair.heal_and_settle();
    assert!(!has_a_loss(&pair));
}

/// Which kind of loss that is depends on whether the memo has the parting yet.
#[test]
fn a_new_machine_is_reported_by_a_node_that_was_killed_as_it_noticed_the_cut() {
    for seed in 8..16 {
        let mut pair = filling(seed);
        pair.kill(A);
        pair.set_memo_goes_too(true);
        pair.empty_disk(B);
        pair.heal_and_settle();
        let status = pair.status(A);
        assert_eq!(status.losses.len() + status.possible_losses.len(), 1, "seed {seed}");
    }
}

#[test]
fn a_new_machine_is_a_possible_loss_until_it_is_accepted() {
    let mut pair = filling(10);
    pair.until(|world| world.node(A).unwrap().is_at_rest());
    pair.kill(A);
    pair.set_memo_goes_too(true);
    pair.empty_disk(B);
    pair.heal_and_settle();
    pair.power_cycle(A);
    pair.heal_and_settle();
    // `A` saw the old machine go, so that loss is a possible one.
    assert_eq!(pair.status(A).possible_losses.len(), 1);
    pair.command(A, Command::Accept).unwrap();
    assert!(!has_a_loss(&pair) && pair.status(A).possible_losses.is_empty());
}
