//! Backups that the histories alone would not give away.

use twinvol_mirror::{Command, Export, Notice, Problem, Refusal, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Backup, Layout, Pair, Setup, WriteId};

use crate::in_flight::crash_with_a_write_only_on_the_peer;
use crate::{
    copies, diverged_pair, filled_pair, has_problem, is_kept, is_set_aside, millis, missing_blocks,
    only_copy, trim, until_notice,
};

/// A backup of `side`, and then a sale of block 1 through it, which the peer never hears confirmed.
fn last_sale_before_a_cut(seed: u64, side: Side) -> (Pair, Backup, WriteId) {
    let mut pair = filled_pair(seed);
    let backup = pair.back_up(side);
    pair.hang_disk(side, true);
    let request = pair.begin_write(side, 1);
    pair.run_for(millis(50));
    pair.block_towards(side.peer(), true);
    pair.hang_disk(side, false);
    let sale = pair.wait_for(request).unwrap()[0];
    pair.separate();
    (pair, backup, sale)
}

/// The same through the peer, which loses power before it has logged the confirmation.
fn last_sale_before_a_power_loss(seed: u64, side: Side) -> (Pair, Backup, WriteId) {
    let mut pair = filled_pair(seed);
    let backup = pair.back_up(side);
    let sale = pair.write(side.peer(), 1);
    pair.lose_power(side.peer());
    pair.separate();
    pair.start(side.peer());
    (pair, backup, sale)
}

fn unconfirmed_sales(seed: u64) -> impl Iterator<Item = (Side, (Pair, Backup, WriteId))> {
    let ways = [last_sale_before_a_cut, last_sale_before_a_power_loss];
    ways.into_iter().flat_map(move |way| Side::BOTH.map(|side| (side, way(seed, side))))
}

/// Files that are copies serve nothing alone until an operator says so.
fn start_and_accept(pair: &mut Pair, side: Side) {
    pair.start(side);
    assert_eq!(pair.try_write(side, 2), Err(RequestError::Unavailable));
    pair.command(side, Command::Accept).unwrap();
}

#[test]
fn copied_files_that_lack_only_the_last_sale_are_an_old_disk() {
    for (side, (mut pair, backup, sale)) in unconfirmed_sales(1) {
        pair.restore_by_copying(&backup);
        start_and_accept(&mut pair, side);
        let lone = pair.write(side, 2);
        pair.heal_until(State::Diverged);
        let copy = pair.resolve(side.peer(), false).unwrap().unwrap();
        pair.heal_and_settle();
        assert_eq!((pair.read(side, 1), pair.read_copy(side, copy, 2)), (sale, lone));
    }
}

#[test]
fn an_old_disk_that_wins_leaves_a_trim_that_it_never_had_in_the_copy() {
    for side in Side::BOTH {
        let mut pair = filled_pair(1);
        let backup = pair.back_up(side);
        trim(&mut pair, side.peer(), 1);
        pair.run_for(millis(500));
        pair.separate();
        pair.restore_by_copying(&backup);
        start_and_accept(&mut pair, side);
        // So that neither node has data in the block when they compare what they hold.
        trim(&mut pair, side, 1);
        pair.heal_until(State::Diverged);
        let late = pair.write(side, 1);
        assert_eq!(pair.resolve(side, true), Err(Refusal::CannotMerge));
        let copy = pair.resolve(side, false).unwrap().expect("both sides wrote the block");
        pair.heal_and_settle();
        assert_eq!((pair.read(side.peer(), 1), pair.read_copy(side, copy, 1)), (late, 0));
    }
}

#[test]
fn files_that_were_moved_and_lack_nothing_are_not_an_old_disk() {
    let mut pair = filled_pair(2);
    pair.separate();
    pair.write(B, 1);
    pair.kill(B);
    let files = pair.back_up(B);
    pair.restore_by_copying(&files);
    start_and_accept(&mut pair, B);
    let lone = pair.write(B, 2);
    pair.heal_and_settle();
    assert_eq!(pair.read(A, 2), lone);
}

#[test]
fn a_crash_after_a_restore_is_only_a_crash_however_soon_it_comes() {
    let mut pair = filled_pair(12);
    let backup = pair.back_up(A);
    pair.restore_by_copying(&backup);
    pair.start(A);
    until_notice(&mut pair, A, |notice| *notice == Notice::Mirroring);
    crash_with_a_write_only_on_the_peer(&mut pair, A, 1);
    pair.write(A, 2);
    pair.heal_and_settle();
}

/// `side` has been rolled back, and now writes alone. The pair must need no operator, and each sale
/// must be where an auditor looks, and stay there.
#[track_caller]
fn write_alone_and_find(mut pair: Pair, side: Side, sales: &[(u32, WriteId)]) {
    pair.limit_resync(None);
    let lone = pair.write(side, 2);
    pair.heal_and_settle();
    assert_eq!(pair.read(side.peer(), 2), lone);
    (0..200).for_each(|round| _ = pair.write(side, round % 4));
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    sales.iter().for_each(|&(block, sale)| assert_survives(&mut pair, side.peer(), block, sale));
}

/// A sale that passed for a write in flight stays on the node that had it. Any other is on both.
#[track_caller]
pub(crate) fn assert_survives(pair: &mut Pair, holder: Side, block: u32, sale: WriteId) {
    let is_on_both = Side::BOTH.into_iter().all(|side| is_kept(pair, side, block, sale));
    assert!(is_on_both || is_set_aside(pair, holder, block, sale), "block {block} is lost");
}

/// Only the last moment may pass for a crash, even if no later write has confirmed the sale.
#[test]
fn a_rollback_that_hides_an_older_sale_is_found_out() {
    for (side, seller) in [(A, A), (A, B), (B, A), (B, B)] {
        for memo_goes_too in [false, true] {
            let mut pair = filled_pair(3);
            let backup = pair.back_up(side);
            let sale = pair.write(seller, 1);
            pair.run_for(millis(250));
            pair.cut_link();
            pair.lose_power_and_all_in_flight(side.peer());
            pair.set_memo_goes_too(memo_goes_too);
            pair.restore(&backup);
            Side::BOTH.into_iter().for_each(|side| pair.start(side));
            // With its own memo it may know that it is outdated, and refuse.
            if pair.try_write(side, 2).is_ok() {
                pair.heal_until(State::Diverged);
                pair.resolve(side, false).unwrap();
            }
            pair.heal_and_settle();
            assert!(Side::BOTH.into_iter().all(|side| is_kept(&mut pair, side, 1, sale)));
        }
    }
}

#[test]
fn a_rollback_that_passes_for_a_crash_leaves_the_last_sale_in_a_copy() {
    for side in Side::BOTH {
        let (mut pair, backup, sale) = last_sale_before_a_cut(3, side);
        pair.restore(&backup);
        pair.start(side);
        write_alone_and_find(pair, side, &[(1, sale)]);
    }
}

/// The seller's memo names the sale, though its store had yet to log the confirmation.
#[test]
fn a_rollback_that_hides_the_peers_last_sale_does_not_pass_for_a_crash() {
    let cases = [(A, false), (A, true), (B, false), (B, true)].into_iter();
    for ((side, meets), is_whole_machine) in cases.flat_map(|it| [(it, false), (it, true)]) {
        let (mut pair, backup, sale) = last_sale_before_a_power_loss(3 + u64::from(meets), side);
        pair.set_memo_goes_too(is_whole_machine);
        pair.restore(&backup);
        pair.start(side);
        if meets {
            pair.limit_resync(Some(0));
            pair.heal_until(State::Resyncing);
            pair.separate();
            pair.limit_resync(None);
        }
        // Once it has met its peer, it may know that it is outdated, and refuse.
        if pair.try_write(side, 2).is_ok() {
            pair.heal_until(State::Diverged);
            pair.resolve(side, false).unwrap();
        }
        pair.heal_and_settle();
        assert!(Side::BOTH.into_iter().all(|side| is_kept(&mut pair, side, 1, sale)));
    }
}

#[test]
fn a_lone_sale_does_not_make_the_last_mirrored_one_pass_for_a_write_in_flight() {
    for (side, restarts) in [(A, false), (B, false), (A, true), (B, true)] {
        let (mut pair, backup, sale) = last_sale_before_a_power_loss(3, side);
        pair.restore(&backup);
        pair.start(side);
        pair.write(side.peer(), 2);
        restarts.then(|| pair.power_cycle(side.peer()));
        pair.write(side, 1);
        pair.heal_until(State::Diverged);
        if pair.resolve(side.peer(), true).is_err() {
            pair.resolve(side.peer(), false).unwrap();
        }
        pair.heal_and_settle();
        assert_eq!(pair.read(side, 1), sale);
    }
}

#[test]
fn a_rolled_back_node_that_meets_its_peer_and_then_writes_alone_loses_no_sale() {
    for side in Side::BOTH {
        let (mut pair, backup, sale) = last_sale_before_a_cut(4, side);
        pair.restore(&backup);
        pair.start(side);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.separate();
        write_alone_and_find(pair, side, &[(1, sale)]);
    }
}

/// That write lands on the rolled-back node's version of the block, in both volumes.
#[test]
fn a_partial_write_before_the_switch_does_not_take_that_sale_from_its_copy() {
    for (side, (mut pair, backup, sale)) in unconfirmed_sales(3) {
        pair.restore(&backup);
        pair.start(side);
        pair.write(side, 2);
        pair.limit_resync(Some(0));
        pair.heal_link();
        pair.run_for(millis(500));
        let middle = pair.start_write(side.peer(), 4..5);
        pair.wait_for(middle).unwrap();
        pair.limit_resync(None);
        pair.settle();
        assert_survives(&mut pair, side.peer(), 1, sale);
    }
}

/// A is rolled back to before three sales, and is cut off when only some have come back to it.
fn rolled_back_and_cut_off(seed: u64) -> (Pair, [(u32, WriteId); 3]) {
    let mut pair = filled_pair(seed);
    let backup = pair.back_up(A);
    pair.hang_disk(A, true);
    let requests = [1, 5, 9].map(|block| (block, pair.begin_write(A, block)));
    pair.run_for(millis(50));
    pair.block_towards(B, true);
    pair.hang_disk(A, false);
    let sales = requests.map(|(block, request)| (block, pair.wait_for(request).unwrap()[0]));
    pair.separate();
    pair.restore(&backup);
    pair.start(A);
    pair.limit_resync(Some(8 << 10));
    pair.heal_until(State::Resyncing);
    pair.until(|world| (1..3).contains(&missing_blocks(world, A)));
    pair.separate();
    (pair, sales)
}

#[test]
fn a_rolled_back_node_that_writes_alone_when_only_some_last_sales_have_arrived_loses_none() {
    let (pair, sales) = rolled_back_and_cut_off(14);
    write_alone_and_find(pair, A, &sales);
}

#[test]
fn a_rolled_back_node_that_meets_its_peer_once_more_before_it_writes_loses_no_sale() {
    let (mut pair, sales) = rolled_back_and_cut_off(14);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.separate();
    write_alone_and_find(pair, A, &sales);
}

/// If the peer is gone for good, what had arrived may be nowhere else.
#[test]
fn a_replica_is_kept_even_if_its_blocks_seemed_to_be_in_flight() {
    let (mut pair, sales) = rolled_back_and_cut_off(15);
    let (arrived, replica) = (3 - missing_blocks(&pair, A), only_copy(&pair, A).id);
    let kept = Vec::from_iter(sales.into_iter().filter(|&(block, sale)| {
        pair.try_read(A, Export::Copy(replica), block) == Ok(sale) && pair.read(A, block) != sale
    }));
    assert_eq!(kept.len() as u64, arrived);
    pair.empty_disk(B);
    pair.heal_and_settle();
    kept.into_iter().for_each(|(block, sale)| assert_survives(&mut pair, A, block, sale));
}

#[test]
fn a_meeting_that_came_to_nothing_still_confirms_the_last_sale() {
    for (side, (mut pair, backup, sale)) in unconfirmed_sales(5) {
        pair.heal_link();
        until_notice(&mut pair, side.peer(), |notice| matches!(notice, Notice::Judged { .. }));
        pair.separate();
        pair.restore(&backup);
        pair.start(side);
        pair.write(side, 2);
        pair.heal_until(State::Diverged);
        assert_eq!(pair.read(side.peer(), 1), sale);
    }
}

/// A is backed up while it owes B a sale of block 1.
fn backed_up_during_a_resync(seed: u64) -> (Pair, Backup, WriteId) {
    let mut pair = filled_pair(seed);
    pair.separate();
    let sale = pair.write(A, 1);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.run_for(millis(100));
    let backup = pair.back_up(A);
    (pair, backup, sale)
}

#[test]
fn a_backup_from_a_resync_whose_source_then_died_is_not_overwritten() {
    for generations in [0, 40] {
        let (mut pair, backup, sale) = backed_up_during_a_resync(9);
        pair.empty_disk(A);
        pair.separate();
        pair.write(B, 2);
        pair.heal_and_settle();
        for _ in 0..generations {
            pair.split_writing(B, &[2], &[]);
            pair.heal_and_settle();
        }
        // The other disk must know as well.
        pair.empty_disk(B);
        pair.heal_and_settle();

        pair.restore(&backup);
        pair.start(A);
        pair.heal_until(State::Diverged);
        assert_eq!(pair.resolve(B, true), Err(Refusal::CannotMerge));
        let copy = pair.resolve(B, false).unwrap().unwrap();
        pair.heal_and_settle();
        assert_eq!(pair.read_copy(B, copy, 1), sale);
    }
}

#[test]
fn a_backup_from_a_resync_needs_no_operator_once_a_merge_has_all_of_its_writes() {
    let (mut pair, backup, sale) = backed_up_during_a_resync(10);
    pair.split_writing(B, &[2], &[]);
    pair.limit_resync(None);
    pair.heal_until(State::Diverged);
    pair.resolve(A, true).unwrap();
    pair.heal_and_settle();
    pair.restore(&backup);
    pair.heal_and_settle();
    assert_eq!((pair.read(A, 1), copies(&pair, A)), (sale, vec![]));
}

#[test]
fn a_backup_from_before_the_lost_writes_needs_no_operator() {
    let mut pair = filled_pair(11);
    let backup = pair.back_up(A);
    pair.interrupt_resync(A, &[1, 2, 3]);
    pair.empty_disk(A);
    pair.write(B, 9);
    pair.heal_and_settle();
    pair.restore(&backup);
    pair.heal_and_settle();
}

/// The backup had yet to fetch block 1, and the pair has since trimmed it, so neither disk has data there.
#[test]
fn an_old_disk_that_lacks_a_block_since_trimmed_can_win() {
    let mut pair = Pair::level(1);
    pair.split_writing(B, &[1], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    let through_peer = pair.write(A, 5);
    pair.run_for(millis(500));
    let backup = pair.back_up(A);
    pair.limit_resync(None);
    pair.heal_until(State::Connected);
    trim(&mut pair, B, 1);
    pair.run_for(millis(500));
    pair.separate();
    pair.restore(&backup);
    pair.start(A);
    let lone = pair.write(A, 6);
    pair.heal_until(State::Diverged);
    pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    assert_eq!([1, 5, 6].map(|block| pair.read(B, block)), [0, through_peer, lone]);
}

#[test]
fn the_last_sales_stay_in_the_volume_if_the_rollback_was_still_behind() {
    for side in Side::BOTH {
        let mut pair = filled_pair(16);
        pair.split_writing(side.peer(), &[1, 3], &[]);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.write(side, 5);
        pair.run_for(millis(500));
        let backup = pair.back_up(side);
        // The peer saves both before it hears either confirmed.
        pair.hang_disk(side, true);
        let requests = [1, 7].map(|block| pair.begin_write(side.peer(), block));
        pair.run_for(millis(20));
        pair.hang_disk(side, false);
        let sales = requests.map(|request| pair.wait_for(request).unwrap()[0]);
        pair.lose_power_and_all_in_flight(side.peer());
        pair.separate();
        pair.restore(&backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        let lone = pair.write(side, 2);
        pair.heal_until(State::Diverged);
        assert_eq!([1, 7].map(|block| pair.read(side.peer(), block)), sales);
        let copy = pair.resolve(side.peer(), false).unwrap().unwrap();
        pair.heal_and_settle();
        assert_eq!([1, 7].map(|block| pair.read(side, block)), sales);
        assert_eq!(pair.read_copy(side.peer(), copy, 2), lone);
    }
}

/// B has met its peer, and the link is cut before anything has been fetched. Returns the sale that
/// it lacks, in block 1.
fn known_to_be_old(seed: u64) -> (Pair, WriteId) {
    let mut pair = filled_pair(seed);
    let backup = pair.back_up(B);
    let newer = pair.write(A, 1);
    pair.run_for(millis(500));
    pair.separate();
    pair.restore(&backup);
    pair.start(B);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.separate();
    pair.power_cycle(B);
    (pair, newer)
}

#[test]
fn a_disk_that_a_meeting_showed_to_be_old_serves_nothing_alone() {
    let (mut pair, newer) = known_to_be_old(2);
    assert!(pair.status(B).outdated);
    let requests = [pair.start_read(B, Export::Volume, 3..6), pair.begin_write(B, 2)];
    pair.run_for(millis(15_000));
    for request in requests {
        assert_eq!(pair.take_outcome(request), Some(Err(RequestError::Unavailable)));
    }
    pair.heal_and_settle();
    assert_eq!((pair.read(B, 1), pair.status(B).outdated), (newer, false));
}

#[test]
fn an_old_disk_serves_once_accepted_and_its_writes_are_a_divergence() {
    let (mut pair, newer) = known_to_be_old(2);
    // All that `A` has to accept is what `B` may have sold before it was restored.
    assert_eq!((pair.status(A).possible_losses.len(), pair.status(A).problems.len()), (1, 1));
    pair.command(A, Command::Accept).unwrap();
    assert_eq!(pair.command(A, Command::Accept).unwrap_err(), Refusal::NotOutdated);
    pair.command(B, Command::Accept).unwrap();
    pair.lose_power_and_all_in_flight(B);
    pair.start(B);
    assert_eq!(pair.read(B, 1), 2, "as first filled");
    let lone = pair.write(B, 2);
    pair.heal_until(State::Diverged);
    assert_eq!((pair.read(A, 1), pair.read(B, 2)), (newer, lone));
    pair.settle();
}

/// It goes on in the generation that it was in, and so uses the numbers of its first life again.
#[test]
fn a_machine_that_is_restored_with_its_memory_keeps_the_sales_that_it_then_makes() {
    for (side, count) in Side::BOTH.into_iter().flat_map(|side| [1, 3, 5].map(|n| (side, n))) {
        let mut pair = filled_pair(5);
        pair.separate();
        pair.kill(side);
        let snapshot = pair.back_up(side);
        let live = |pair: &mut Pair, blocks: std::ops::Range<u32>| {
            pair.start_in_generation(side, 7);
            let sales = Vec::from_iter(blocks.map(|block| (block, pair.write(side, block))));
            (pair.status(side).history.pop().unwrap().id, sales)
        };
        let (generation, first) = live(&mut pair, 1..4);
        pair.heal_until(State::Connected);
        pair.separate();
        pair.restore(&snapshot);
        let (reused, second) = live(&mut pair, 9..9 + count);
        assert_eq!(reused, generation);

        pair.heal_until(State::Diverged);
        pair.resolve(side.peer(), false).unwrap();
        pair.heal_and_settle();
        for (block, sale) in first.into_iter().chain(second) {
            assert!(Side::BOTH.into_iter().all(|side| is_kept(&mut pair, side, block, sale)));
        }
    }
}

#[test]
fn a_backup_does_not_bring_back_a_released_copy() {
    for (side, memo_goes_too) in [(A, false), (A, true), (B, false), (B, true)] {
        let mut pair = diverged_pair(17);
        let copy = pair.resolve(A, false).unwrap().unwrap();
        pair.heal_until(State::Connected);
        pair.run_for(millis(1500));
        let backup = pair.back_up(side);
        pair.command(A, Command::Release(copy)).unwrap();
        let sale = pair.write(A, 9);
        pair.run_for(millis(1500));
        pair.power_cycle(side.peer());
        pair.set_memo_goes_too(memo_goes_too);
        pair.restore(&backup);
        pair.heal_and_settle();
        // The peer has been down, so nothing says what the restored machine did meanwhile.
        if memo_goes_too {
            let losses = pair.status(side).losses;
            assert!(losses.len() == 1 && losses[0].blocks.is_none(), "{losses:?}");
            pair.command(side, Command::Accept).unwrap();
            pair.run_for(millis(100));
        }
        for side in Side::BOTH {
            assert_eq!((copies(&pair, side), pair.status(side).problems), (vec![], vec![]));
            assert_eq!(pair.read(side, 9), sale);
        }
    }
}

/// N170. The backup has the loser's version as its replica, under a name that nobody released.
#[test]
fn the_winners_backup_from_the_divergence_does_not_bring_back_a_released_copy() {
    let mut pair = diverged_pair(17);
    pair.run_for(millis(1500));
    let backup = pair.back_up(A);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.command(A, Command::Release(copy)).unwrap();
    let sale = pair.write(A, 9);
    pair.run_for(millis(1500));
    pair.set_memo_goes_too(false);
    pair.restore(&backup);
    pair.heal_and_settle();
    for side in Side::BOTH {
        assert_eq!(pair.read(side, 9), sale);
        assert_eq!(copies(&pair, side), [], "the released copy is back");
    }
}

#[test]
fn a_backup_from_before_the_losers_last_sale_does_not_bring_back_a_released_copy() {
    for memo_goes_too in [false, true] {
        let mut pair = diverged_pair(17);
        pair.run_for(millis(1500));
        let backup = pair.back_up(A);
        pair.write(B, 10);
        let copy = pair.resolve(A, false).unwrap().unwrap();
        pair.heal_until(State::Connected);
        pair.command(A, Command::Release(copy)).unwrap();
        pair.run_for(millis(1500));
        pair.set_memo_goes_too(memo_goes_too);
        pair.restore(&backup);
        pair.heal_and_settle();
        for side in Side::BOTH {
            assert_eq!((copies(&pair, side), pair.status(side).problems), (vec![], vec![]));
        }
    }
}

/// Its volume has only that sale, and the other lacks it, so neither can be the source.
#[test]
fn a_half_filled_node_whose_sale_the_restored_peer_lacks_is_filled_afresh_after_an_accept() {
    let mut pair = filled_pair(3);
    pair.set_memo_goes_too(true);
    let (old, backup) = (crate::volume(&mut pair, A), pair.back_up(A));
    pair.empty_disk(B);
    pair.start(B);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    let sale = pair.write(B, 1);
    pair.restore(&backup);
    pair.start(A);
    pair.limit_resync(None);
    pair.run_for(millis(3000));
    for side in Side::BOTH {
        let advice = format!("`twinvol accept` on {}", B.name());
        assert!(pair.status(side).problems.iter().any(|it| it.contains(&advice)));
    }

    pair.command(B, Command::Accept).unwrap();
    pair.heal_and_settle();
    for side in Side::BOTH {
        assert_eq!(crate::volume(&mut pair, side), old);
        assert!(is_kept(&mut pair, side, 1, sale));
    }
}

/// The commit lies in so many pieces of the log that the store hands the last out only after the backup.
#[test]
fn a_disk_that_is_restored_to_the_middle_of_a_commit_reports_what_it_lacks() {
    const LOT: u32 = 12;
    let start = |pair: &mut Pair, lot: u32| {
        let [first, last] = [0, LOT - 1].map(|it| pair.layout().block(lot * LOT + it));
        pair.start_write(B, first.start..last.end)
    };
    let mut most_lost = 0;
    for seed in 0..16 {
        let mut setup = Setup::new(seed, Layout::dense(24 * LOT));
        setup.config.store.paging.min_log_blocks = 2048;
        (setup.config.store.growth_blocks, setup.disk_latency) = (2048, [millis(5); 2]);
        let mut pair = Pair::level_with(setup);
        pair.set_memo_goes_too(false);
        pair.separate();
        // Every other lot's zones are then free.
        for stride in [1, 2] {
            let requests = Vec::from_iter((0..24).step_by(stride).map(|it| start(&mut pair, it)));
            requests.into_iter().for_each(|it| _ = pair.wait_for(it).unwrap());
            pair.run_for(millis(200));
        }
        let requests = Vec::from_iter((0..12).map(|lot| start(&mut pair, lot)));
        pair.run_for(millis(seed));
        let backup = pair.back_up(B);
        let sale = pair.wait_for(requests[11]).unwrap()[0];
        pair.restore(&backup);
        pair.start(B);
        most_lost = most_lost.max(pair.status(B).lost_blocks);
        let last = pair.try_read(B, Export::Volume, 12 * LOT - 1);
        let problems = [Problem::BlocksLost, Problem::OldDisk];
        let is_reported = problems.into_iter().any(|it| has_problem(&pair, B, it));
        assert!(last == Ok(sale) || (last.is_err() && is_reported), "{last:?}");
    }
    assert!(most_lost > u64::from(6 * LOT), "{most_lost}");
}
