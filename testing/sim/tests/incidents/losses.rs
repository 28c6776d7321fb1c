//! What is said of a loss is true, and both nodes say and log the same.

use twinvol_mirror::{Act, Command, Export, Loss, Refusal, RequestError, State, Status};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Backup, Pair, WriteId};

use crate::{
    acts, audited, diff, filled_pair, filled_with, heal_until_both_versions_are_whole, millis,
    only_copy, paused_resync, trim,
};

/// The one loss that both nodes report, in the same words.
#[track_caller]
fn the_loss(pair: &Pair) -> Loss {
    let [ours, theirs] = Side::BOTH.map(|side| pair.status(side).losses);
    let ([ours], [theirs]) = (&ours[..], &theirs[..]) else { panic!("{ours:?} and {theirs:?}") };
    assert_eq!(*ours, Loss { seen_unix_seconds: ours.seen_unix_seconds, ..theirs.clone() });
    ours.clone()
}

/// By the clock of `B`, which is fast.
fn unix_seconds(pair: &Pair) -> u64 {
    1000 + pair.now().as_secs()
}

/// 30 mirrored sales and a lone one go, and what is left is a backup of `B`.
#[test]
fn a_loss_is_not_understated_if_the_other_disk_went_back_too() {
    for (writer, whole_machine) in [(A, false), (A, true), (B, false)] {
        let mut pair = filled_pair(1);
        pair.run_for(millis(5000));
        pair.write(A, 0);
        pair.run_for(millis(500));
        let (backup, backed_up) = (pair.back_up(B), unix_seconds(&pair));
        pair.run_for(millis(3000));
        (0..30).for_each(|block| _ = pair.write(A, block));
        pair.run_for(millis(2000));
        pair.kill(writer.peer());
        pair.write(writer, 31);
        pair.run_for(millis(3000));
        pair.set_memo_goes_too(whole_machine);
        pair.restore(&backup);
        pair.set_memo_goes_too(false);
        pair.empty_disk(A);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.run_for(millis(5000));
        let [ours, theirs] = Side::BOTH.map(|side| pair.status(side).losses);
        assert!(!ours.is_empty() && ours.len() == theirs.len(), "{ours:?} and {theirs:?}");
        for loss in ours.iter().chain(&theirs) {
            assert_eq!(loss.blocks, None, "{loss:?}");
            assert!(
                (backed_up - 1..=backed_up).contains(&loss.since_unix_seconds.unwrap()),
                "{loss:?} {backed_up}"
            );
        }
    }
}

/// N131. Both machines go back and are level again, within the second in which the first life last was.
#[test]
fn a_backup_of_another_life_from_the_same_second_gives_no_time() {
    for tenths in 0..10 {
        let mut pair = filled_pair(1);
        pair.run_for(millis(2000));
        let before = Side::BOTH.map(|side| pair.back_up(side));
        pair.write(A, 0);
        let written = unix_seconds(&pair);
        pair.run_for(millis(3000 + 100 * tenths));
        pair.write(B, 1);
        // A new client has the memo saved, with the time.
        pair.use_client(B, 1);
        pair.read(B, 1);
        pair.run_for(millis(50));
        let first_life = pair.back_up(B);
        pair.set_memo_goes_too(true);
        before.iter().for_each(|backup| pair.restore(backup));
        rejoin(&mut pair);
        pair.write(B, 2);
        let second_life = pair.back_up(B);
        pair.empty_disk(A);
        pair.restore(&first_life);
        pair.set_memo_goes_too(false);
        pair.restore(&second_life);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.run_for(millis(5000));
        let losses = pair.status(B).losses;
        let is_true = losses.iter().any(|it| it.since_unix_seconds <= Some(written));
        assert!(is_true, "a sale is gone that is older than its loss says: {losses:?}");
    }
}

#[test]
fn a_loss_keeps_its_size_while_the_other_disk_is_current() {
    let mut pair = filled_pair(2);
    pair.run_for(millis(3000));
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.run_for(millis(3000));
    pair.break_disk(A);
    assert!(pair.try_write(A, 3).is_err() && pair.attach(A, true));
    pair.heal_until(State::Connected);
    let loss = the_loss(&pair);
    assert_eq!((&loss.node[..], loss.blocks), (A.name(), Some(3)));
}

/// The survivor has heard of a few sales, and cannot know of the others.
#[test]
fn a_loss_is_not_understated_if_its_writer_went_on_unheard() {
    for comes_back in [true, false] {
        let mut pair = paused_resync(3, A);
        pair.separate();
        (0..32).for_each(|block| _ = pair.write(A, block));
        pair.set_memo_goes_too(true);
        pair.empty_disk(A);
        pair.take_notices();
        if comes_back {
            pair.start(A);
            pair.limit_resync(None);
            pair.heal_until(State::Connected);
        } else {
            pair.command(B, Command::Accept).unwrap();
        }
        let sizes = pair.take_notices().into_iter().filter_map(|(side, notice)| match notice {
            twinvol_mirror::Notice::WritesLost { blocks, .. } if side == B => Some(blocks),
            _ => None,
        });
        assert_eq!(Vec::from_iter(sizes), [None]);
    }
}

/// `loss`, `accept_loss` and `found`, as that node's store has them.
fn logged(pair: &Pair, side: Side) -> Vec<&'static str> {
    let name = |act| match act {
        Act::Loss { .. } => Some("loss"),
        Act::AcceptLoss { .. } => Some("accept_loss"),
        Act::Found { .. } => Some("found"),
        _ => None,
    };
    acts(pair, side).into_iter().filter_map(name).collect()
}

/// `A` has made three sales alone, and `B` has heard of them and has none.
fn audited_resync(seed: u64) -> Pair {
    let mut pair = filled_with(audited(seed));
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.run_for(millis(1500));
    pair
}

fn rejoin(pair: &mut Pair) {
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.limit_resync(None);
    pair.heal_until(State::Connected);
    pair.run_for(millis(100));
}

#[test]
fn a_new_server_shows_and_logs_the_loss_of_the_old_one_and_accept_on_either_ends_it() {
    for (was_heard, accepter) in [(true, A), (true, B), (false, A), (false, B)] {
        let mut pair = if was_heard { audited_resync(4) } else { filled_with(audited(4)) };
        if !was_heard {
            pair.kill(B);
            pair.write(A, 1);
        }
        pair.set_memo_goes_too(true);
        pair.empty_disk(A);
        rejoin(&mut pair);
        assert_eq!(the_loss(&pair).node, A.name());
        pair.command(accepter, Command::Accept).unwrap();
        pair.run_for(millis(100));
        for side in Side::BOTH {
            assert_eq!(pair.status(side).losses, []);
            assert_eq!(logged(&pair, side), ["loss", "accept_loss"]);
        }
    }
}

#[test]
fn accepting_a_loss_on_a_writer_that_remembers_less_clears_it_on_the_survivor() {
    let mut pair = filled_pair(6);
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.run_for(millis(1500));
    pair.hang_memo(A, true);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.write(A, 5);
    pair.run_for(millis(150));
    pair.lose_power_and_all_in_flight(A);
    pair.hang_memo(A, false);
    pair.empty_disk(A);
    rejoin(&mut pair);
    the_loss(&pair);
    pair.command(A, Command::Accept).unwrap();
    pair.run_for(millis(100));
    assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
}

#[test]
fn a_loss_that_was_accepted_without_the_link_reaches_the_other_nodes_log() {
    let mut pair = audited_resync(5);
    pair.separate();
    pair.empty_disk(A);
    pair.command(B, Command::Accept).unwrap();
    rejoin(&mut pair);
    for side in Side::BOTH {
        assert_eq!(pair.status(side).losses, []);
        assert_eq!(logged(&pair, side), ["loss", "accept_loss"]);
    }
}

#[test]
fn writes_that_come_back_after_an_accept_are_logged_as_found_and_can_be_lost_again() {
    for accepter in Side::BOTH {
        let mut pair = audited_resync(7);
        pair.separate();
        pair.command(B, Command::Accept).unwrap();
        pair.heal_until(State::Resyncing);
        pair.run_for(millis(100));
        assert_eq!(logged(&pair, B), ["loss", "accept_loss", "found"]);

        pair.empty_disk(A);
        rejoin(&mut pair);
        the_loss(&pair);
        pair.separate();
        pair.command(accepter, Command::Accept).unwrap();
        rejoin(&mut pair);
        assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
    }
}

#[test]
fn a_new_disk_knows_how_much_it_lacks_also_after_its_replica_is_promoted() {
    let mut pair = filled_pair(8);
    pair.limit_resync(Some(0));
    pair.run_for(millis(1500));
    pair.empty_disk(B);
    pair.start(B);
    pair.heal_until(State::Resyncing);
    pair.separate();
    let copy = only_copy(&pair, B).id;
    pair.command(B, Command::Promote { copy, force: true }).unwrap();
    assert_eq!(pair.status(B).peer_unmirrored_blocks, 32);
}

/// `B` dies, `A` sells alone and is lost, and last night's backup of all of `A` takes its place.
#[test]
fn a_restored_server_beside_a_node_that_was_down_is_a_loss() {
    for by_copying in [false, true] {
        let mut pair = filled_pair(9);
        let backup = pair.back_up(A);
        pair.write(A, 1);
        pair.run_for(millis(500));
        pair.kill(B);
        pair.write(A, 2);
        pair.set_memo_goes_too(true);
        if by_copying {
            pair.restore_by_copying(&backup)
        } else {
            pair.restore(&backup)
        }
        rejoin(&mut pair);
        let loss = the_loss(&pair);
        assert_eq!((&loss.node[..], loss.blocks), (A.name(), None));
    }
}

/// The backup has all that the two ever shared, so only its copied files give it away.
#[test]
fn a_server_copied_back_from_when_its_peer_was_down_already_is_a_loss() {
    for side in Side::BOTH {
        let mut pair = filled_pair(9);
        pair.set_memo_goes_too(true);
        // The second time, the first `accept` must not cover it.
        for _ in 0..2 {
            pair.kill(side.peer());
            pair.write(side, 1);
            pair.run_for(millis(500));
            let backup = pair.back_up(side);
            pair.write(side, 2);
            pair.restore_by_copying(&backup);
            rejoin(&mut pair);
            let loss = the_loss(&pair);
            assert_eq!((&loss.node[..], loss.blocks), (side.name(), None));
            pair.command(side, Command::Accept).unwrap();
            pair.run_for(millis(500));
            assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
        }
    }
}

#[test]
fn a_newer_backup_does_not_end_the_loss_of_a_server_that_sold_on_after_it() {
    for side in Side::BOTH {
        let mut pair = filled_pair(9);
        let monday = pair.back_up(side);
        pair.split_writing(side, &[1], &[]);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.run_for(millis(1500));
        pair.kill(side.peer());
        pair.run_for(millis(1500));
        let tuesday = pair.back_up(side);
        pair.write(side, 2);
        pair.set_memo_goes_too(true);
        for backup in [monday, tuesday] {
            pair.restore_by_copying(&backup);
            rejoin(&mut pair);
            assert_eq!(the_loss(&pair).blocks, None);
        }
    }
}

/// `B` was rebuilt beside a node that was down, which is a loss. Now it gets back the data of its
/// backup, with the sale that is returned, and does not run yet.
fn rebuilt_server_with_a_sale_back() -> (Pair, WriteId) {
    let mut pair = filled_with(audited(9));
    let older = pair.back_up(B);
    pair.kill(A);
    let sale = pair.write(B, 1);
    pair.run_for(millis(1500));
    let night = pair.back_up(B);
    pair.write(B, 2);
    pair.set_memo_goes_too(true);
    pair.restore(&night);
    pair.set_memo_goes_too(false);
    pair.restore_by_copying(&older);
    rejoin(&mut pair);
    pair.limit_resync(Some(0));
    pair.restore_by_copying(&night);
    (pair, sale)
}

#[test]
fn sales_that_came_back_before_such_a_loss_was_accepted_can_be_lost_anew() {
    for accepter in Side::BOTH {
        let (mut pair, sale) = rebuilt_server_with_a_sale_back();
        pair.start(B);
        pair.limit_resync(Some(0));
        pair.run_for(millis(3000));
        assert_eq!(pair.read(A, 1), sale);
        pair.command(accepter, Command::Accept).unwrap();
        pair.run_for(millis(3000));
        assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
        pair.empty_disk(B);
        rejoin(&mut pair);
        assert!(!pair.status(A).losses.is_empty(), "they are lost in silence");
        the_loss(&pair);
    }
}

#[test]
fn sales_that_came_back_and_were_accepted_without_the_link_can_be_lost_anew() {
    for is_lost_anew in [true, false] {
        let (mut pair, sale) = rebuilt_server_with_a_sale_back();
        pair.separate();
        pair.start(B);
        pair.run_for(millis(3000));
        pair.command(B, Command::Accept).unwrap();
        assert_eq!(pair.read(B, 1), sale);
        pair.run_for(millis(3000));
        if is_lost_anew {
            pair.empty_disk(B);
        }
        rejoin(&mut pair);
        let open = Side::BOTH.map(|side| !pair.status(side).losses.is_empty());
        assert_eq!(open, [is_lost_anew; 2]);
    }
}

/// Only the data disk of `B` has gone back, and it is accepted while `A` is down.
fn accepted_in_a_divergence() -> Pair {
    let mut pair = filled_pair(9);
    pair.split_writing(B, &[1], &[]);
    let backup = pair.back_up(B);
    pair.set_memo_goes_too(false);
    pair.empty_disk(B);
    rejoin(&mut pair);
    pair.command(A, Command::Accept).unwrap();
    pair.write(A, 2);
    pair.run_for(millis(1500));
    pair.restore(&backup);
    pair.start(B);
    pair.run_for(millis(3000));
    assert_eq!(pair.status(A).state, State::Diverged);
    assert_eq!(pair.status(A).losses, []);
    pair.kill(A);
    pair.run_for(millis(3000));
    pair.command(B, Command::Accept).unwrap();
    pair
}

/// N132.
#[test]
fn an_old_disk_that_is_accepted_in_a_divergence_does_not_pass_for_a_restored_server() {
    for restarts in [false, true] {
        let mut pair = accepted_in_a_divergence();
        for _ in 0..2 {
            if restarts {
                pair.write(B, 3);
                pair.lose_power(B);
                pair.start(B);
            }
            pair.start(A);
            pair.run_for(millis(3000));
            assert!(
                pair.status(A).losses.is_empty(),
                "a loss is reported although nothing has gone"
            );
            assert_eq!(pair.status(A).state, State::Diverged);
            pair.kill(A);
            pair.run_for(millis(3000));
        }
    }
}

/// The backup has the stamp that was replaced, and the pair has no later write than that names.
#[test]
fn a_server_that_is_restored_to_just_after_such_an_accept_is_still_found() {
    let mut pair = accepted_in_a_divergence();
    pair.run_for(millis(1500));
    let backup = pair.back_up(B);
    pair.start(A);
    pair.run_for(millis(3000));
    pair.resolve(A, false).unwrap();
    pair.heal_until(State::Connected);
    pair.run_for(millis(100));
    pair.kill(A);
    pair.run_for(millis(3000));
    pair.write(B, 5);
    pair.set_memo_goes_too(true);
    pair.restore(&backup);
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.run_for(millis(3000));
    assert!(!pair.status(A).losses.is_empty(), "the sale has gone in silence");
}

/// `B` has only heard of a volume, so it has no stamp to show to the new `A`.
#[test]
fn either_of_two_empty_nodes_can_start_a_blank_volume() {
    for accepter in Side::BOTH {
        let mut pair = filled_pair(9);
        pair.limit_resync(Some(0));
        pair.empty_disk(A);
        pair.set_memo_goes_too(true);
        for side in [B, A] {
            pair.empty_disk(side);
            Side::BOTH.into_iter().for_each(|side| pair.start(side));
            pair.run_for(millis(3000));
        }
        pair.kill(B);
        pair.start(B);
        pair.run_for(millis(3000));
        assert_eq!(pair.status(accepter).rule, Some(twinvol_mirror::Rule::BothEmptied));
        pair.command(accepter, Command::Accept).unwrap();
        rejoin(&mut pair);
    }
}

#[test]
fn files_that_are_moved_beside_a_running_peer_are_no_loss_even_if_that_restarts_later() {
    let mut pair = filled_pair(9);
    pair.kill(A);
    let files = pair.back_up(A);
    pair.restore_by_copying(&files);
    rejoin(&mut pair);
    pair.kill(B);
    rejoin(&mut pair);
    assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
}

#[test]
fn two_restored_servers_do_not_vouch_for_each_other_and_one_accept_is_enough() {
    for accepter in Side::BOTH {
        let mut pair = filled_pair(9);
        let backups = Side::BOTH.map(|side| pair.back_up(side));
        pair.write(A, 1);
        pair.set_memo_goes_too(true);
        backups.iter().for_each(|backup| pair.restore_by_copying(backup));
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.run_for(millis(5000));
        assert!(Side::BOTH.iter().all(|&side| pair.try_read(side, Export::Volume, 1).is_err()));
        assert_eq!(Side::BOTH.map(|side| pair.status(side).losses.len()), [2, 2]);
        pair.command(accepter, Command::Accept).unwrap();
        pair.heal_until(State::Connected);
        pair.run_for(millis(500));
        assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
    }
}

#[test]
fn a_restored_data_disk_beside_a_node_that_was_down_is_no_loss_if_its_memo_misses_nothing() {
    let mut pair = filled_pair(9);
    let backup = pair.back_up(A);
    pair.write(A, 1);
    pair.run_for(millis(500));
    pair.kill(B);
    pair.set_memo_goes_too(false);
    pair.restore(&backup);
    rejoin(&mut pair);
    assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
}

/// The volume that is accepted has them, so they are not given up with the writes that it lacks.
#[test]
fn accepting_an_old_disk_does_not_give_up_the_lost_writes_that_it_brings_back() {
    let mut pair = filled_with(audited(10));
    pair.split_writing(A, &[1], &[]);
    let original = pair.back_up(A);
    pair.set_memo_goes_too(false);
    pair.empty_disk(A);
    rejoin(&mut pair);
    pair.write(A, 2);
    pair.separate();
    pair.restore(&original);
    pair.start(A);
    pair.command(A, Command::Accept).unwrap();
    pair.run_for(millis(100));
    assert_eq!(logged(&pair, A), ["found", "loss", "accept_loss"]);
}

#[test]
fn a_partial_copy_gives_what_had_arrived_and_no_older_data_in_place_of_the_rest() {
    let mut pair = filled_pair(11);
    pair.split_writing(A, &[1], &[2]);
    heal_until_both_versions_are_whole(&mut pair);
    let (arrived, common) = (pair.read(B, 2), pair.read(B, 4));
    pair.limit_resync(Some(0));
    pair.split_writing(B, &[2, 3], &[]);
    pair.heal_until(State::Diverged);
    pair.run_for(millis(100));
    pair.separate();
    let check = |pair: &mut Pair, side| {
        let copy = only_copy(pair, side);
        let read = [2, 3, 4].map(|block| pair.try_read(side, Export::Copy(copy.id), block));
        assert_eq!(read, [Ok(arrived), Err(RequestError::Unavailable), Ok(common)]);
        assert!(copy.partial && copy.unreadable_blocks > 0);
    };
    check(&mut pair, A);
    pair.empty_disk(B);
    rejoin(&mut pair);
    Side::BOTH.into_iter().for_each(|side| check(&mut pair, side));
}

#[test]
fn diff_beside_an_old_disk_shows_what_was_trimmed_since_its_backup() {
    for old in Side::BOTH {
        let mut pair = filled_pair(12);
        let backup = pair.back_up(old);
        trim(&mut pair, old, 7);
        pair.run_for(millis(500));
        pair.separate();
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        pair.start(old);
        pair.write(old, 1);
        heal_until_both_versions_are_whole(&mut pair);
        let newer = usize::from(old == A);
        assert!(diff(&mut pair)[newer].contains(&7));
    }
}

/// Its volume has gone back by an operator's order, and no version on its disk has what it had.
#[test]
fn a_promotion_whose_copy_is_released_does_not_pass_for_a_restored_server() {
    let mut pair = crate::diverged_pair(13);
    let older = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.write(A, 5);
    pair.run_for(millis(500));
    pair.separate();
    let left = crate::promote(&mut pair, A, older, false).unwrap().unwrap();
    heal_until_both_versions_are_whole(&mut pair);
    pair.command(A, Command::Release(left)).unwrap();
    pair.write(B, 6);
    pair.power_cycle(B);
    pair.heal_until(State::Diverged);
    assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
}

/// The backup has the system and its memo, and leaves the mirrored data disk out.
#[test]
fn a_restored_memo_beside_a_new_data_disk_is_a_loss() {
    let mut pair = filled_pair(15);
    let backup = pair.back_up(A);
    pair.write(A, 1);
    pair.run_for(millis(500));
    pair.kill(B);
    pair.write(A, 2);
    pair.restore(&backup);
    pair.empty_disk(A);
    rejoin(&mut pair);
    assert_eq!(the_loss(&pair).blocks, None);
}

#[test]
fn a_loss_that_was_accepted_long_ago_does_not_explain_a_restored_server() {
    let mut pair = filled_pair(16);
    pair.separate();
    for _ in 0..8 {
        pair.write(A, 1);
        pair.power_cycle(A);
    }
    pair.empty_disk(A);
    rejoin(&mut pair);
    pair.command(A, Command::Accept).unwrap();
    pair.write(A, 2);
    pair.run_for(millis(1500));

    let backup = pair.back_up(A);
    pair.write(A, 3);
    pair.run_for(millis(500));
    pair.kill(B);
    pair.write(A, 4);
    pair.restore(&backup);
    rejoin(&mut pair);
    assert_eq!(the_loss(&pair).blocks, None);
}

/// R1a. The memo is a backup from the middle of its node's lone sales.
#[test]
fn a_loss_is_not_understated_if_the_writers_memo_is_a_backup() {
    let mut pair = filled_pair(17);
    pair.kill(B);
    pair.write(A, 0);
    pair.run_for(millis(2500));
    let backup = pair.back_up(A);
    (1..32).for_each(|block| _ = pair.write(A, block));
    pair.restore(&backup);
    pair.empty_disk(A);
    rejoin(&mut pair);
    assert!(the_loss(&pair).blocks.is_none_or(|it| it >= 32), "the loss is understated");
}

/// The same with a survivor that was only cut off, and with a restored node that sells on until its disk fails.
#[test]
fn a_loss_is_not_understated_if_the_writers_memo_is_a_backup_that_has_run() {
    for sells_on in [false, true] {
        let mut pair = filled_pair(18);
        pair.split_writing(A, &[0], &[]);
        pair.run_for(millis(2500));
        let backup = pair.back_up(A);
        (1..31).for_each(|block| _ = pair.write(A, block));
        pair.restore(&backup);
        if sells_on {
            pair.start(A);
            pair.write(A, 31);
            pair.break_disk(A);
            assert!(pair.try_write(A, 31).is_err() && pair.attach(A, true));
        } else {
            pair.empty_disk(A);
        }
        rejoin(&mut pair);
        assert_eq!(the_loss(&pair).blocks, None);
    }
}

/// N35. A memo that lacked the last second of A's sales would pass for a restored one.
#[test]
fn a_restore_of_the_standbys_data_alone_is_no_loss_if_the_seller_was_down_too() {
    let mut pair = filled_pair(1);
    pair.set_memo_goes_too(false);
    let backup = pair.back_up(B);
    (0..8).for_each(|block| _ = pair.write(A, block));
    pair.lose_power(B);
    pair.restore(&backup);
    pair.write(A, 9);
    pair.power_cycle(A);
    pair.start(B);
    pair.heal_until(State::Connected);
    assert!(pair.status(A).losses.is_empty(), "a loss is reported, though nothing is lost");
}

/// The same at every moment of a sale, or of the switch that ends a resync, and whoever leads.
#[test]
fn a_restore_of_the_standbys_data_alone_is_no_loss_at_any_other_moment() {
    for case in 0..200 {
        let (standby, resyncs) = (Side::BOTH[case % 2], case % 4 > 1);
        let (mut pair, seller) = (filled_pair(case as u64), standby.peer());
        pair.set_memo_goes_too(false);
        let backup = pair.back_up(standby);
        pair.run_for(millis(1500));
        if resyncs {
            pair.split_writing(seller, &[1], &[]);
            pair.heal_link();
            crate::until_notice(&mut pair, standby, crate::is_switch);
        } else {
            pair.begin_write(seller, 1);
        }
        pair.run_for(std::time::Duration::from_micros(case as u64 * 12));
        pair.lose_power_and_all_in_flight(standby);
        pair.restore(&backup);
        pair.run_for(millis(1500));
        pair.power_cycle(seller);
        pair.start(standby);
        pair.heal_until(State::Connected);
        assert_eq!(pair.status(seller).losses, [], "case {case}");
    }
}

/// `A` sells alone while `B` is down, and is then put back to `backup` with its memo.
fn lose_the_sellers_machine(pair: &mut Pair, backup: &Backup) {
    pair.write(A, 1);
    pair.run_for(millis(500));
    pair.kill(B);
    pair.write(A, 2);
    pair.set_memo_goes_too(true);
    pair.restore(backup);
    pair.set_memo_goes_too(false);
}

#[track_caller]
fn assert_unknown_loss_of_a(pair: &Pair) {
    for side in Side::BOTH {
        let losses = pair.status(side).losses;
        let of_a = losses.iter().filter(|it| it.node == A.name() && it.blocks.is_none());
        assert_eq!(of_a.count(), 1, "{side}: {losses:?}");
    }
}

#[test]
fn a_restored_server_is_a_loss_wherever_the_first_meeting_is_cut_short() {
    for (events, loses_power) in (0..60).flat_map(|it| [(it, false), (it, true)]) {
        let mut pair = filled_pair(9);
        let backup = pair.back_up(A);
        lose_the_sellers_machine(&mut pair, &backup);
        pair.cut_link();
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.run_for(millis(100));
        pair.heal_until_dialled();
        (0..events).for_each(|_| _ = pair.step(millis(100_000)));
        if loses_power {
            pair.power_cycle(B)
        } else {
            pair.reset_link()
        }
        pair.heal_until(State::Connected);
        assert_unknown_loss_of_a(&pair);
    }
}

#[test]
fn a_restored_server_whose_disk_is_out_at_the_first_meeting_is_a_loss() {
    let mut pair = filled_pair(9);
    let backup = pair.back_up(A);
    lose_the_sellers_machine(&mut pair, &backup);
    pair.cut_link();
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.run_for(millis(3000));
    pair.break_disk(A);
    pair.try_read(A, Export::Volume, 0).unwrap_err();
    pair.heal_link();
    pair.until(|world| world.node(A).unwrap().status().serving_through_peer);
    assert!(pair.attach(A, false));
    pair.heal_until(State::Connected);
    assert_unknown_loss_of_a(&pair);
}

#[test]
fn a_restored_server_whose_backup_was_taken_during_a_divergence_is_a_loss() {
    for is_released in [false, true] {
        let mut pair = filled_pair(9);
        pair.split_writing(A, &[3], &[4]);
        heal_until_both_versions_are_whole(&mut pair);
        pair.run_for(millis(1500));
        let backup = pair.back_up(A);
        if is_released {
            let copy = pair.resolve(B, false).unwrap().unwrap();
            pair.heal_until(State::Connected);
            pair.command(B, Command::Release(copy)).unwrap();
        }
        lose_the_sellers_machine(&mut pair, &backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.run_for(millis(3000));
        assert_unknown_loss_of_a(&pair);
    }
}

#[test]
fn a_small_loss_of_the_other_node_does_not_hide_that_of_a_replaced_server() {
    for is_new in [false, true] {
        let mut pair = filled_pair(9);
        let backup = pair.back_up(A);
        pair.write(A, 1);
        pair.run_for(millis(1500));
        let snapshot = pair.back_up(B);
        pair.split_writing(B, &[5], &[2]);
        pair.set_memo_goes_too(false);
        pair.restore(&snapshot);
        pair.set_memo_goes_too(true);
        if is_new {
            pair.empty_disk(A)
        } else {
            pair.restore(&backup)
        }
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.heal_link();
        pair.run_for(millis(3000));
        assert_unknown_loss_of_a(&pair);
    }
}

#[test]
fn a_server_that_is_restored_into_a_divergence_serves_nothing_until_an_operator_decides() {
    for (is_resolved, by_copying) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut pair = filled_pair(9);
        pair.split_writing(A, &[3], &[4]);
        heal_until_both_versions_are_whole(&mut pair);
        pair.run_for(millis(1500));
        let backup = pair.back_up(A);
        if is_resolved {
            pair.resolve(B, false).unwrap();
            pair.heal_until(State::Connected);
        }
        pair.write(A, 1);
        pair.run_for(millis(500));
        pair.set_memo_goes_too(true);
        if by_copying {
            pair.restore_by_copying(&backup)
        } else {
            pair.restore(&backup)
        }
        pair.start(A);
        for _ in 0..2 {
            pair.run_for(millis(1000));
            pair.heal_until(State::Diverged);
            assert_eq!(pair.try_read(A, Export::Volume, 1), Err(RequestError::Unavailable));
            assert_eq!(pair.resolve(A, true), Err(Refusal::CannotMerge));
            pair.power_cycle(A);
        }
        // The operator's word lasts.
        pair.heal_until(State::Diverged);
        pair.command(A, Command::Accept).unwrap();
        for _ in 0..3 {
            pair.separate();
            pair.heal_until(State::Diverged);
            pair.write(A, 5);
        }
    }
}

#[test]
fn a_server_restored_into_a_divergence_serves_nothing_after_a_short_meeting_or_a_peer_that_was_down()
 {
    for (events, restarts) in (0..40).flat_map(|it| [(it, None), (it, Some(A)), (it, Some(B))]) {
        let mut pair = filled_pair(9);
        pair.split_writing(A, &[3], &[4]);
        heal_until_both_versions_are_whole(&mut pair);
        pair.run_for(millis(1500));
        let backup = pair.back_up(A);
        pair.write(A, 1);
        pair.run_for(millis(500));
        pair.separate();
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        pair.power_cycle(B);
        pair.start(A);
        pair.run_for(millis(100));
        pair.heal_until_dialled();
        (0..events).for_each(|_| _ = pair.step(millis(100_000)));
        match restarts {
            Some(side) => pair.power_cycle(side),
            None => pair.reset_link(),
        }
        pair.run_for(millis(2000));
        pair.heal_until(State::Diverged);
        let read = pair.try_read(A, Export::Volume, 1);
        assert_eq!(read, Err(RequestError::Unavailable), "{events} {restarts:?}");
    }
}

#[test]
fn a_restore_that_cost_nothing_does_not_explain_the_next() {
    for was_down in [false, true] {
        let mut pair = filled_pair(9);
        let backup = pair.back_up(A);
        pair.write(A, 1);
        pair.run_for(millis(1500));
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        if was_down {
            pair.kill(B);
        }
        rejoin(&mut pair);
        let Status { losses, possible_losses, .. } = pair.status(A);
        assert_eq!((losses.is_empty(), possible_losses.is_empty()), (!was_down, was_down));
        pair.command(A, Command::Accept).unwrap();
        pair.run_for(millis(1500));
        pair.kill(B);
        pair.write(A, 2);
        pair.restore(&backup);
        rejoin(&mut pair);
        assert_unknown_loss_of_a(&pair);
    }
}

/// The node finds it by itself if the disk was replaced, and hears of it if the whole machine was.
#[test]
fn a_loss_that_has_been_shown_outlasts_a_power_loss() {
    for (side, whole_machine) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut pair = filled_pair(1);
        let backup = pair.back_up(A);
        pair.write(A, 1);
        pair.run_for(millis(2000));
        pair.lose_power(B);
        pair.write(A, 2);
        pair.set_memo_goes_too(whole_machine);
        pair.restore(&backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.until(|world| !world.node(side).unwrap().status().losses.is_empty());
        pair.cut_link();
        pair.lose_power_and_all_in_flight(side);
        pair.start(side);
        assert_eq!(pair.status(side).losses.len(), 1);
    }
}

#[test]
fn an_accept_in_a_snapshot_does_not_excuse_the_rollback_to_it() {
    let mut pair = filled_pair(9);
    pair.separate();
    let files = pair.back_up(A);
    pair.restore_by_copying(&files);
    pair.start(A);
    pair.run_for(millis(3000));
    // All of this takes less than a second, as with a client that has been waiting.
    pair.command(A, Command::Accept).unwrap();
    pair.split_writing(A, &[3], &[4]);
    pair.run_for(millis(200));
    let snapshot = pair.back_up(A);
    heal_until_both_versions_are_whole(&mut pair);
    pair.write(A, 1);
    pair.run_for(millis(500));
    pair.set_memo_goes_too(true);
    pair.restore(&snapshot);
    pair.start(A);
    pair.run_for(millis(1000));
    pair.heal_until(State::Diverged);
    assert_eq!(pair.try_read(A, Export::Volume, 1), Err(RequestError::Unavailable));
}

/// N188.
#[test]
fn a_loss_ends_when_a_disk_that_failed_under_load_comes_back() {
    for steps in (0..150).step_by(5) {
        let mut pair = Pair::level(4);
        pair.set_memo_goes_too(false);
        pair.kill(A);
        (0..6).for_each(|block| _ = pair.write(B, block));
        pair.start(A);
        for step in 0..steps {
            if step % 10 == 0 {
                pair.begin_write(B, 6 + step / 10);
            }
            pair.step(std::time::Duration::MAX);
        }
        pair.hang_disk(B, true);
        pair.begin_write(B, 30);
        pair.run_for(millis(1));
        pair.kill(B);
        pair.lose_power_and_all_in_flight(B);
        pair.hang_disk(B, false);
        pair.run_for(millis(500));
        let disk = pair.back_up(B);
        pair.empty_disk(B);
        pair.start(B);
        pair.run_for(millis(3000));
        _ = pair.try_write(A, 31);
        pair.restore(&disk);
        pair.start(B);
        pair.run_for(millis(5000));
        assert!(pair.status(A).losses.is_empty(), "the loss is still shown");
    }
}
