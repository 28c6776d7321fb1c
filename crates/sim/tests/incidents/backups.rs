//! Backups that the histories alone would not give away.

use twinvol_mirror::{Answer, Command, CopyId, Export, MAX_DOUBT_COPIES, Notice, Refusal, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Backup, Layout, Pair, Setup, World, WriteId};

use crate::{filled_pair, millis, until_notice};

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

fn doubt_copies(pair: &Pair, side: Side) -> Vec<CopyId> {
    pair.status(side).doubt_copies.iter().map(|copy| copy.id.parse().unwrap()).collect()
}

/// A crashes with a write to `block` that only B's disk has, and comes back without the link.
fn crash_with_a_write_in_flight(pair: &mut Pair, block: u32) {
    pair.hang_disk(A, true);
    pair.begin_write(A, block);
    pair.run_for(millis(100));
    pair.cut_link();
    pair.lose_power_and_all_in_flight(A);
    pair.start(A);
    pair.separate();
}

#[test]
fn copied_files_that_lack_only_the_last_sale_are_an_old_disk() {
    for (side, (mut pair, backup, sale)) in unconfirmed_sales(1) {
        pair.restore_by_copying(&backup);
        pair.start(side);
        let lone = pair.write(side, 2);
        pair.heal_until(State::Diverged);
        let copy = pair.resolve(side.peer(), false).unwrap().unwrap();
        pair.heal_and_settle();
        assert_eq!((pair.read(side, 1), pair.read_copy(side, copy, 2)), (sale, lone));
    }
}

#[test]
fn a_merge_with_an_old_disk_keeps_a_trim_that_it_overwrote_only_after_the_verdict() {
    for side in Side::BOTH {
        let mut pair = filled_pair(1);
        let trim = |pair: &mut Pair, side| {
            let cells = pair.layout().block(1);
            let request = pair.start_zero(side, cells);
            pair.wait_for(request).unwrap();
        };
        let backup = pair.back_up(side);
        trim(&mut pair, side.peer());
        pair.run_for(millis(500));
        pair.separate();
        pair.restore_by_copying(&backup);
        pair.start(side);
        // So that neither node has data in the block when they list what they hold.
        trim(&mut pair, side);
        pair.heal_until(State::Diverged);
        let late = pair.write(side, 1);
        let copy = pair.resolve(side, true).unwrap().expect("both sides wrote the block");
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
    pair.start(B);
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
    crash_with_a_write_in_flight(&mut pair, 1);
    pair.write(A, 2);
    pair.heal_and_settle();
}

#[test]
fn a_rollback_that_passes_for_a_crash_leaves_the_last_sale_in_a_doubt_copy() {
    for (side, (mut pair, backup, sale)) in unconfirmed_sales(3) {
        pair.restore(&backup);
        pair.start(side);
        pair.write(side, 2);
        pair.heal_and_settle();
        let [copy] = doubt_copies(&pair, side.peer())[..] else { panic!("no doubt copy") };
        (0..200).for_each(|round| _ = pair.write(side, round % 4));
        pair.power_cycle(side.peer());
        assert_eq!(pair.read_copy(side.peer(), copy, 1), sale);
        assert_eq!(pair.read_copy(side.peer(), copy, 2), 0);
    }
}

#[test]
fn so_does_one_that_meets_its_peer_and_forks_before_the_sale_arrives() {
    for (side, (mut pair, backup, sale)) in unconfirmed_sales(4) {
        pair.restore(&backup);
        pair.start(side);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.separate();
        pair.write(side, 2);
        pair.heal_and_settle();
        let [copy] = doubt_copies(&pair, side.peer())[..] else { panic!("no doubt copy") };
        assert_eq!(pair.read_copy(side.peer(), copy, 1), sale);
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
    pair.until(|world| world.node(A).unwrap().status().missing_blocks < 3);
    pair.separate();
    (pair, sales)
}

fn fork_and_find_in_a_doubt_copy(mut pair: Pair, sales: [(u32, WriteId); 3]) {
    assert!(pair.status(A).serving_whole_image);
    pair.write(A, 2);
    pair.heal_and_settle();
    let [copy] = doubt_copies(&pair, B)[..] else { panic!("no doubt copy") };
    sales.into_iter().for_each(|(block, sale)| assert_eq!(pair.read_copy(B, copy, block), sale));
}

#[test]
fn and_one_that_forks_when_only_some_of_the_last_sales_have_arrived() {
    let (pair, sales) = rolled_back_and_cut_off(14);
    fork_and_find_in_a_doubt_copy(pair, sales);
}

/// At that second verdict neither node doubts the sales: B has passed its doubt on, and A takes it
/// up only when it forks.
#[test]
fn and_one_that_meets_its_peer_once_more_before_it_forks() {
    let (mut pair, sales) = rolled_back_and_cut_off(14);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.separate();
    fork_and_find_in_a_doubt_copy(pair, sales);
}

/// `revert` is for a peer that is gone for good, so what had arrived may be nowhere else.
#[test]
fn a_revert_keeps_a_copy_even_of_blocks_that_seemed_to_be_in_flight() {
    let mut pair = filled_pair(15);
    let backup = pair.back_up(A);
    let requests = [1, 5, 9].map(|block| (block, pair.begin_write(B, block)));
    let sales = requests.map(|(block, request)| (block, pair.wait_for(request).unwrap()[0]));
    pair.lose_power_and_all_in_flight(B);
    pair.restore(&backup);
    Side::BOTH.into_iter().for_each(|side| pair.start(side));
    pair.limit_resync(Some(8 << 10));
    pair.heal_until(State::Resyncing);
    let missing = |world: &World| world.node(A).unwrap().status().missing_blocks;
    let owed = missing(&pair);
    pair.until(|world| missing(world) < owed);
    pair.separate();
    let arrived = owed - missing(&pair);
    let Ok(Answer::Reverted { copy: Some(copy) }) = pair.command(A, Command::Revert) else {
        panic!("no copy")
    };
    let kept = sales.into_iter().filter(|&(block, sale)| {
        pair.try_read(A, Export::Copy(copy), block) == Ok(sale) && pair.read(A, block) != sale
    });
    assert_eq!((owed, kept.count() as u64), (3, arrived));

    // The peer comes back after all. Nobody wrote alone, so the sales must not leave its volume.
    pair.heal_until(State::Diverged);
    pair.resolve(B, false).unwrap();
    pair.heal_and_settle();
    sales.into_iter().for_each(|(block, sale)| assert_eq!(pair.read(A, block), sale));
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

#[test]
fn a_writer_that_keeps_crashing_needs_no_operator_and_only_the_newest_doubt_copies_stay() {
    let (mut pair, mut made) = (filled_pair(6), Vec::new());
    for block in 0..16 {
        crash_with_a_write_in_flight(&mut pair, block);
        pair.write(A, 20);
        pair.heal_and_settle();
        made.extend(doubt_copies(&pair, B).last());
    }
    made.dedup();
    assert_eq!(made.len(), 16, "one for each crash");
    assert_eq!(doubt_copies(&pair, B), made[made.len() - MAX_DOUBT_COPIES..]);
    assert_eq!(pair.node(B).unwrap().copies(), []);
    pair.check_no_leaks();
}

#[test]
fn a_cut_alone_leaves_no_doubt_copy() {
    let mut pair = filled_pair(7);
    pair.block_towards(B, true);
    pair.begin_write(A, 1);
    pair.run_for(millis(100));
    pair.cut_link();
    pair.power_cycle(A);
    pair.write(B, 2);
    pair.heal_and_settle();
    assert_eq!(Side::BOTH.map(|side| doubt_copies(&pair, side)), [[], []]);
}

#[test]
fn a_fork_that_gives_up_only_blocks_in_flight_is_no_divergence() {
    let mut pair = filled_pair(8);
    crash_with_a_write_in_flight(&mut pair, 1);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.separate();
    assert!(pair.status(A).serving_whole_image);
    pair.write(A, 2);
    pair.heal_and_settle();
    assert_eq!(pair.node(A).unwrap().copies(), []);
}

#[test]
fn a_revert_of_many_lone_writes_does_not_make_a_large_doubt_copy() {
    let mut setup = Setup::new(13, Layout::wide());
    // Such a target stays on the new data, and so can write alone before an operator reverts it.
    setup.config.auto_merge = true;
    let mut pair = Pair::level_with(setup);
    pair.write(A, 0);
    crash_with_a_write_in_flight(&mut pair, 0);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.separate();
    let all_but_the_first = pair.layout().block(1).start..pair.layout().cells();
    let trim = pair.start_zero(A, all_but_the_first);
    pair.wait_for(trim).unwrap();
    pair.command(A, Command::Revert).unwrap();
    pair.heal_and_settle();
    assert_eq!(Vec::from_iter(pair.status(B).doubt_copies.iter().map(|copy| copy.blocks)), [1]);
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
    for (generations, merge) in [(0, false), (0, true), (40, false)] {
        let (mut pair, backup, sale) = backed_up_during_a_resync(9);
        pair.empty_disk(A);
        pair.separate();
        pair.write(B, 2);
        pair.heal_and_settle();
        for _ in 0..generations {
            pair.separate();
            pair.heal_and_settle();
        }
        // The other disk must know as well.
        pair.empty_disk(B);
        pair.heal_and_settle();

        pair.restore(&backup);
        pair.start(A);
        pair.heal_until(State::Diverged);
        let copy = pair.resolve(B, merge).unwrap().unwrap();
        pair.heal_and_settle();
        assert_eq!(pair.read_copy(B, copy, 1), sale);
    }
}

#[test]
fn a_backup_from_a_resync_that_ended_needs_no_operator_even_if_the_target_forked() {
    let (mut pair, backup, sale) = backed_up_during_a_resync(10);
    pair.separate();
    assert!(matches!(pair.command(B, Command::Revert), Ok(Answer::Reverted { .. })));
    pair.heal_until(State::Diverged);
    pair.resolve(A, true).unwrap();
    pair.heal_and_settle();
    pair.restore(&backup);
    pair.heal_and_settle();
    assert_eq!(pair.read(A, 1), sale);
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

/// The backup was still owed block 1, and the pair has since trimmed it, so neither disk has data there.
#[test]
fn an_old_disk_that_lacks_a_block_since_trimmed_wins_only_by_force() {
    let mut pair = Pair::level(1);
    pair.split_writing(B, &[1], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.write(A, 5);
    pair.run_for(millis(500));
    let backup = pair.back_up(A);
    pair.limit_resync(None);
    pair.heal_until(State::Connected);
    let cells = pair.layout().block(1);
    let trim = pair.start_zero(B, cells);
    pair.wait_for(trim).unwrap();
    pair.run_for(millis(500));
    pair.separate();
    pair.restore(&backup);
    pair.start(A);
    pair.write(A, 6);
    pair.heal_until(State::Diverged);
    assert_eq!(pair.resolve(A, false), Err(Refusal::WinnerIncomplete { blocks: 1 }));
    pair.settle();
}

/// The sale that the backup was still owed is on no disk any more, so only the later one can fill the block.
#[test]
fn a_last_sale_stays_in_the_volume_if_the_rollback_was_still_owed_its_block() {
    for side in Side::BOTH {
        let mut pair = filled_pair(16);
        pair.split_writing(side.peer(), &[1, 3], &[]);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        // So that it stays on the new data.
        pair.write(side, 5);
        pair.run_for(millis(500));
        let (backup, older) = (pair.back_up(side), pair.read(side, 7));
        // The peer saves both before it hears either confirmed, or it would recognise the backup.
        pair.hang_disk(side, true);
        let requests = [1, 7].map(|block| pair.begin_write(side.peer(), block));
        pair.run_for(millis(20));
        pair.hang_disk(side, false);
        let [owed, other] = requests.map(|request| pair.wait_for(request).unwrap()[0]);
        pair.lose_power_and_all_in_flight(side.peer());
        pair.separate();
        pair.restore(&backup);
        pair.start(side);
        pair.write(side, 2);
        pair.heal_and_settle();
        assert_eq!((pair.read(side, 1), pair.read(side, 7)), (owed, older));
        let [copy] = doubt_copies(&pair, side.peer())[..] else { panic!("no doubt copy") };
        assert_eq!(pair.read_copy(side.peer(), copy, 7), other);
    }
}
