//! A separated machine that is restored with its memory numbers its writes as it did before.

use twinvol_mirror::{Command, Export, Problem, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Backup, Layout, Pair, Setup, World};
use twinvol_store::NoteKey;

use crate::{copies, filled_pair, has_problem, heals_into_divergence, is_kept, millis};

/// It makes three sales in its first life, which reach A, and `count` in its second. Then `restart`.
fn keeps_every_sale(count: u32, restart: fn(&mut Pair)) {
    let mut pair = filled_pair(5);
    pair.separate();
    pair.kill(B);
    let snapshot = pair.back_up(B);
    let live = |pair: &mut Pair, blocks: std::ops::Range<u32>| {
        pair.start_in_generation(B, 7);
        Vec::from_iter(blocks.map(|block| (block, pair.write(B, block))))
    };
    let first = live(&mut pair, 1..4);
    pair.heal_until(State::Connected);
    pair.separate();
    pair.restore(&snapshot);
    let second = live(&mut pair, 9..9 + count);
    pair.run_for(millis(1500));
    restart(&mut pair);

    if heals_into_divergence(&mut pair) {
        pair.resolve(A, false).unwrap();
    }
    pair.heal_and_settle();
    for (block, sale) in first.into_iter().chain(second) {
        assert!([A, B].into_iter().all(|side| is_kept(&mut pair, side, block, sale)));
    }
    assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
}

#[test]
fn a_second_lifes_sales_are_no_loss_if_the_disk_is_out_at_the_first_meeting() {
    let is_out_at_a_meeting = |pair: &mut Pair| {
        pair.break_disk(B);
        assert!(pair.try_write(B, 20).is_err());
        pair.heal_link();
        pair.run_for(millis(3000));
        assert!(pair.attach(B, false));
    };
    for count in [1, 3, 5] {
        keeps_every_sale(count, |_| {});
        keeps_every_sale(count, is_out_at_a_meeting);
    }
}

#[test]
fn the_loss_of_a_second_lifes_sales_ends_when_the_disk_comes_back() {
    keeps_every_sale(3, |pair| {
        let disk = pair.back_up(B);
        pair.set_memo_goes_too(false);
        pair.empty_disk(B);
        pair.start(B);
        reports_a_loss(pair);
        pair.restore(&disk);
        pair.start(B);
    });
}

#[test]
fn fewer_sales_than_in_its_first_life_outlast_a_restart() {
    keeps_every_sale(1, |pair| pair.power_cycle(B));
}

#[test]
fn as_many_sales_outlast_a_restart() {
    keeps_every_sale(3, |pair| pair.power_cycle(B));
}

#[test]
fn more_sales_outlast_a_restart() {
    keeps_every_sale(5, |pair| pair.power_cycle(B));
}

#[test]
fn more_sales_outlast_many_restarts_with_sales_between() {
    keeps_every_sale(3, |pair| {
        for block in 20..25 {
            pair.power_cycle(B);
            pair.write(B, block);
        }
    });
}

#[test]
fn more_sales_outlast_a_disk_that_drops_out_and_is_attached_again() {
    keeps_every_sale(2, |pair| {
        pair.break_disk(B);
        assert!(pair.try_write(B, 20).is_err() && pair.attach(B, false));
    });
}

/// Copied files may as well be a backup, whose lone writes the peer has.
#[test]
fn more_sales_outlast_a_move_of_the_files_to_another_disk() {
    for count in [3, 2, 5] {
        keeps_every_sale(count, |pair| {
            pair.kill(B);
            let files = pair.back_up(B);
            pair.restore_by_copying(&files);
            pair.start(B);
        });
    }
}

/// A pair whose `B` is down, and two lives of that: one of four sales and `more`, and one of three.
/// Only the first has reached `A`. Each has a backup from after every one of its first sales.
struct TwoLives {
    pair: Pair,
    backups: [Vec<Backup>; 2],
    sales: [Vec<(u32, u32)>; 2],
}

fn two_lives(more: u32) -> TwoLives {
    let mut pair = filled_pair(5);
    pair.separate();
    pair.kill(B);
    let snapshot = pair.back_up(B);
    let (mut backups, mut sales) = <([Vec<_>; 2], [Vec<_>; 2])>::default();
    for (life, blocks) in [1..5, 9..12].into_iter().enumerate() {
        pair.restore(&snapshot);
        pair.start_in_generation(B, 7);
        for block in blocks {
            sales[life].push((block, pair.write(B, block)));
            backups[life].push(pair.back_up(B));
        }
        if life == 0 {
            (0..more).for_each(|_| _ = pair.write(B, 20));
            pair.heal_until(State::Connected);
            pair.separate();
        }
    }
    pair.set_memo_goes_too(false);
    TwoLives { pair, backups, sales }
}

#[track_caller]
fn reports_a_loss(pair: &mut Pair) {
    pair.heal_link();
    pair.run_for(millis(3000));
    assert!([A, B].iter().all(|&side| !pair.status(side).losses.is_empty()), "nothing is reported");
}

/// The peer has the numbers that the memo names, and other writes under them.
#[test]
fn sales_of_a_second_life_that_go_with_their_disk_are_reported_as_lost() {
    for case in 0..6 {
        let TwoLives { mut pair, backups, .. } = two_lives(if case < 3 { 0 } else { 4200 });
        if case % 3 == 2 {
            pair.break_disk(B);
            assert!(pair.try_write(B, 21).is_err() && pair.attach(B, true));
        } else {
            if case % 3 == 0 {
                pair.empty_disk(B)
            } else {
                pair.restore(&backups[1][1])
            }
            pair.start(B);
            pair.run_for(millis(100));
            pair.power_cycle(B);
        }
        reports_a_loss(&mut pair);
    }
}

#[test]
fn a_disk_of_the_first_life_does_not_pass_for_one_with_the_sales_of_the_second() {
    let TwoLives { mut pair, backups, .. } = two_lives(0);
    pair.restore(&backups[0][3]);
    pair.start(B);
    assert_eq!(pair.try_read(B, Export::Volume, 9), Err(RequestError::Unavailable));
    reports_a_loss(&mut pair);
}

#[test]
fn a_node_whose_disk_fails_in_its_second_life_is_not_served_the_first() {
    let TwoLives { mut pair, .. } = two_lives(0);
    pair.break_disk(B);
    assert!(pair.try_write(B, 21).is_err());
    pair.heal_link();
    pair.run_for(millis(3000));
    assert!(pair.try_read(B, Export::Volume, 9).is_err());
}

/// The peer has the digests of only the last 4,096 writes.
#[test]
fn sales_whose_numbers_cannot_be_compared_are_kept() {
    let TwoLives { mut pair, backups, sales } = two_lives(4200);
    pair.restore_by_copying(&backups[1][2]);
    pair.start(B);
    pair.heal_until(State::Diverged);
    pair.resolve(A, false).unwrap();
    pair.heal_and_settle();
    assert!(sales.concat().into_iter().all(|(block, sale)| is_kept(&mut pair, A, block, sale)));
}

#[test]
fn a_disk_that_fails_while_its_writes_are_numbered_anew_takes_none_with_it_in_silence() {
    for operations in 0..8 {
        let TwoLives { mut pair, .. } = two_lives(0);
        pair.run_for(millis(3000));
        pair.fail_disk(B, Some(operations));
        pair.heal_link();
        pair.run_until(millis(3000), |world| world.state(B) == Some(State::Failed));
        pair.run_for(millis(500));
        pair.empty_disk(B);
        pair.start(B);
        pair.run_for(millis(3000));
        let is_in_copy = copies(&pair, A).iter().any(|copy| !copy.partial);
        assert!(is_in_copy || !pair.status(A).losses.is_empty(), "after {operations} operations");
    }
}

/// It was restored while it led a connected pair, and took a write before it saw that the link was dead.
#[test]
fn a_mirrored_sale_is_not_taken_for_a_write_of_the_second_life() {
    let mut pair = filled_pair(5);
    pair.run_for(millis(1500));
    Side::BOTH.into_iter().for_each(|side| pair.kill(side));
    let snapshots = Side::BOTH.map(|side| pair.back_up(side));
    let begin_life = |pair: &mut Pair| {
        snapshots.iter().for_each(|it| pair.restore(it));
        Side::BOTH.into_iter().for_each(|side| pair.start_in_generation(side, 7));
        pair.heal_until(State::Connected);
    };
    // Only the leader makes a write that the link does not carry.
    for side in Side::BOTH {
        begin_life(&mut pair);
        pair.cut_link();
        pair.begin_write(side, 9);
        pair.run_for(millis(50));
        let second_life = pair.back_up(side);
        begin_life(&mut pair);
        let sale = pair.write(side, 1);
        pair.separate();
        pair.restore(&second_life);
        pair.start(side);
        if heals_into_divergence(&mut pair) {
            pair.resolve(side.peer(), false).unwrap();
        }
        pair.heal_until(State::Connected);
        assert_eq!(Side::BOTH.map(|side| pair.read(side, 1)), [sale; 2]);
    }
}

/// So many later generations that no node has the digests of the earlier ones.
fn crowd_out_digests(pair: &mut Pair) {
    for _ in 0..64 {
        pair.kill(B);
        pair.start(B);
        pair.write(B, 4);
    }
}

/// Whichever life its writes are of, it lacks some that it has acknowledged.
#[test]
fn a_machine_that_has_gone_back_to_its_lone_writes_serves_nothing_once_it_has_met_its_peer() {
    let mut pair = filled_pair(6);
    pair.split_writing(B, &[1, 2], &[]);
    let snapshot = pair.back_up(B);
    let sale = pair.write(B, 1);
    crowd_out_digests(&mut pair);
    pair.heal_and_settle();
    pair.restore(&snapshot);
    pair.start(B);
    assert_eq!(pair.try_read(B, Export::Volume, 1), Err(RequestError::Unavailable));
    pair.heal_until(State::Diverged);
    assert!(has_problem(&pair, B, Problem::OldDisk));
    pair.resolve(A, false).unwrap();
    pair.heal_and_settle();
    assert_eq!(pair.read(B, 1), sale);
}

/// The peer may have heard of its writes by the numbers that they had before.
#[test]
fn writes_that_are_numbered_anew_are_not_reported_as_lost() {
    for seed in 0..48 {
        let (mut pair, both_write, writes_again) = (filled_pair(seed), seed % 2 == 0, seed % 3 > 0);
        pair.split_writing(B, &[1, 2], &[3][..usize::from(both_write)]);
        let snapshot = pair.back_up(B);
        pair.write(B, 4);
        crowd_out_digests(&mut pair);
        if heals_into_divergence(&mut pair) {
            pair.resolve(A, false).unwrap();
        }
        pair.heal_and_settle();
        pair.separate();
        pair.restore(&snapshot);
        pair.start(B);
        if writes_again {
            pair.write(B, 5);
            pair.heal_link();
            // Some are under way at the meeting.
            for _ in 0..200 {
                pair.begin_write(B, 5);
                pair.run_for(std::time::Duration::from_micros(300));
            }
        }
        pair.heal_until(State::Diverged);
        pair.resolve(A, false).unwrap();
        pair.heal_until(State::Connected);
        for copy in copies(&pair, A) {
            pair.command(A, Command::Release(copy.id)).unwrap();
        }
        pair.run_for(millis(seed % 4 * 400));
        for side in [A, B] {
            pair.power_cycle(side);
            pair.write(side.peer(), 6);
            pair.heal_and_settle();
            assert_eq!([A, B].map(|side| pair.status(side).losses), [[], []], "seed {seed}");
        }
    }
}

/// N20. The memo knows that those writes were sent.
#[test]
fn a_data_disk_that_goes_back_to_a_snapshot_with_every_write_needs_no_operator() {
    for peer_writes in [false, true] {
        let mut pair = filled_pair(7);
        pair.separate();
        let mut sales = Vec::from_iter((1..4).map(|block| (block, pair.write(B, block))));
        pair.run_for(millis(1500));
        let snapshot = pair.back_up(B);
        pair.heal_and_settle();
        pair.run_for(millis(1500));
        pair.set_memo_goes_too(false);
        pair.restore(&snapshot);
        if peer_writes {
            sales.push((9, pair.write(A, 9)));
        }
        pair.start(B);
        assert!(!heals_into_divergence(&mut pair));
        pair.heal_and_settle();
        sales.into_iter().for_each(|(block, sale)| assert_eq!(pair.read(B, block), sale));
        assert!(copies(&pair, A).is_empty());
    }
}

/// Its memory says that it never answered that write, so only the peer's memo can show that it did.
#[test]
fn a_sale_that_a_restored_machine_had_acknowledged_does_not_pass_for_a_write_in_flight() {
    for seed in 0..40 {
        let (mut pair, seller) = (filled_pair(seed), Side::BOTH[usize::from(seed % 2 == 1)]);
        pair.run_for(millis(1500));
        let snapshot = pair.back_up(seller);
        let write = pair.begin_write(seller, 1);
        pair.run_for(std::time::Duration::from_micros(seed * 50));
        pair.block_towards(seller.peer(), true);
        pair.run_for(crate::twins::short_cut());
        if pair.take_outcome(write).is_none() {
            continue;
        }
        pair.separate();
        let sale = pair.read(seller, 1);
        pair.restore(&snapshot);
        pair.start(seller);
        pair.write(seller, 2);
        pair.heal_until(State::Diverged);
        assert_eq!(pair.read(seller.peer(), 1), sale);
    }
}

/// Its second life goes on alone from the same feed, and has never seen the write that `A` has in doubt.
#[test]
fn a_connection_that_has_read_a_sale_of_the_first_life_does_not_see_it_go() {
    let mut pair = filled_pair(14);
    pair.run_for(millis(1500));
    Side::BOTH.into_iter().for_each(|side| pair.kill(side));
    let snapshots = Side::BOTH.map(|side| pair.back_up(side));
    let begin_life = |pair: &mut Pair| {
        snapshots.iter().for_each(|it| pair.restore(it));
        pair.start_with_seed(A, 7);
        pair.start(B);
        pair.heal_until(State::Connected);
    };
    begin_life(&mut pair);
    pair.separate();
    pair.write(B, 2);
    let second_life = pair.back_up(B);
    begin_life(&mut pair);
    pair.block_towards(B, true);
    let request = pair.begin_write(B, 1);
    pair.run_for(millis(50));
    pair.cut_link();
    let sale = pair.wait_for(request).unwrap()[0];
    pair.run_for(millis(1000));
    assert_eq!(pair.read(A, 1), sale);
    let connection = pair.connection(A);
    pair.restore(&second_life);
    pair.start(B);
    pair.heal_until(State::Connected);
    assert_ne!(pair.connection(A), connection);
}

/// `A` has no disk to fetch them to, so it has only their numbers.
#[test]
fn sales_that_the_peer_had_only_heard_of_are_missed_although_their_numbers_come_again() {
    for linked in [false, true] {
        let mut pair = filled_pair(5);
        pair.separate();
        pair.break_disk_under_lost_write(A, 20);
        pair.kill(B);
        let snapshot = pair.back_up(B);
        pair.start_in_generation(B, 7);
        pair.write(B, 1);
        if linked {
            pair.heal_link();
            pair.run_for(millis(500));
        }
        pair.write(B, 2);
        pair.heal_link();
        pair.run_for(millis(500));
        pair.cut_link();
        pair.restore(&snapshot);
        pair.start_in_generation(B, 7);
        (9..12).for_each(|block| _ = pair.write(B, block));
        assert!(pair.attach(A, false));
        reports_a_loss(&mut pair);
    }
}

/// More writes than a trail has digests.
fn write_on_and_on(pair: &mut Pair) {
    (0..4200).for_each(|_| _ = pair.write(B, 20));
}

/// `B`'s memo names three sales of a short life, and its disk is that of a long one. `A` has met neither.
fn misses_the_short_life(is_short_first: bool, long_life: fn(&mut Pair)) {
    let mut pair = filled_pair(5);
    pair.separate();
    pair.kill(B);
    let snapshot = pair.back_up(B);
    let mut lives = [is_short_first, !is_short_first].map(|is_short| {
        pair.restore(&snapshot);
        pair.start_in_generation(B, 7);
        match is_short {
            true => (9..12).for_each(|block| _ = pair.write(B, block)),
            false => long_life(&mut pair),
        }
        pair.run_for(millis(1500));
        pair.back_up(B)
    });
    lives.rotate_left(usize::from(!is_short_first));
    pair.restore(&lives[0]);
    pair.set_memo_goes_too(false);
    pair.restore(&lives[1]);
    pair.start(B);
    assert!(has_problem(&pair, B, Problem::OldDisk), "the disk passes for one with those sales");
    reports_a_loss(&mut pair);
}

#[test]
fn a_disk_that_went_far_beyond_them_does_not_pass_for_one_with_the_sales_of_a_later_life() {
    misses_the_short_life(false, write_on_and_on);
}

/// A second life whose clock has gone back with it looks the same.
#[test]
fn a_disk_that_went_far_on_does_not_pass_for_one_with_the_sales_of_an_earlier_life() {
    misses_the_short_life(true, write_on_and_on);
}

fn write_and_crowd_out(pair: &mut Pair) {
    (0..5).for_each(|_| _ = pair.write(B, 20));
    crowd_out_digests(pair);
}

#[test]
fn a_disk_whose_digests_have_been_crowded_out_does_not_pass_for_another_lifes() {
    for is_short_first in [false, true] {
        misses_the_short_life(is_short_first, write_and_crowd_out);
    }
}

/// `A` has no disk, and has heard of two sales. Then `B` goes on, in that life or in another.
fn heard_of_and_left_far_behind(is_restored: bool, go_on: fn(&mut Pair)) -> Pair {
    let mut pair = filled_pair(5);
    pair.separate();
    pair.break_disk_under_lost_write(A, 20);
    pair.kill(B);
    let snapshot = pair.back_up(B);
    pair.start_in_generation(B, 7);
    (1..3).for_each(|block| _ = pair.write(B, block));
    pair.heal_link();
    pair.run_for(millis(500));
    pair.cut_link();
    if is_restored {
        pair.restore(&snapshot);
        pair.start_in_generation(B, 7);
    }
    go_on(&mut pair);
    pair.power_cycle(B);
    assert!(pair.attach(A, false));
    pair
}

#[test]
fn sales_that_the_peer_had_only_heard_of_are_missed_however_far_the_second_life_goes() {
    reports_a_loss(&mut heard_of_and_left_far_behind(true, write_on_and_on));
}

/// Each of its hellos names a higher number, and none arrives.
fn greet_in_vain(pair: &mut Pair) {
    (0..3).for_each(|_| _ = pair.write(B, 20));
    pair.separate();
    for _ in 0..70 {
        pair.write(B, 20);
        pair.heal_link();
        pair.until(|world| world.node(B).is_some_and(|node| !node.wants_link()));
        pair.cut_link();
        pair.run_for(millis(20));
        // A reset loses all that a slow link has yet to carry.
        pair.set_link_time_per_block(millis(100));
        pair.reset_link();
        pair.set_link_time_per_block(millis(0));
        pair.separate();
    }
    write_on_and_on(pair);
}

#[test]
fn sales_that_were_only_heard_of_are_missed_however_often_the_second_life_greets_in_vain() {
    reports_a_loss(&mut heard_of_and_left_far_behind(true, greet_in_vain));
}

#[test]
fn sales_that_were_only_heard_of_are_missed_when_the_digests_have_been_crowded_out() {
    reports_a_loss(&mut heard_of_and_left_far_behind(true, write_and_crowd_out));
}

#[track_caller]
fn ends_level_without_a_loss(pair: &mut Pair) {
    pair.heal_until(State::Connected);
    pair.run_for(millis(3000));
    assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
}

#[test]
fn in_one_life_they_are_not_missed() {
    for go_on in [write_on_and_on, greet_in_vain, write_and_crowd_out] {
        ends_level_without_a_loss(&mut heard_of_and_left_far_behind(false, go_on));
    }
}

/// The memo is that of a backup, which may have been started before the original disk turned up.
#[test]
fn a_disk_that_went_far_beyond_the_memo_of_its_own_life_serves_and_has_lost_nothing() {
    for is_started in [false, true] {
        let mut pair = filled_pair(5);
        pair.separate();
        (9..12).for_each(|block| _ = pair.write(B, block));
        let backup = pair.back_up(B);
        write_on_and_on(&mut pair);
        let sale = pair.write(B, 1);
        let original = pair.back_up(B);
        pair.run_for(millis(3000));
        pair.restore(&backup);
        if is_started {
            pair.start(B);
            pair.run_for(millis(3000));
        }
        pair.set_memo_goes_too(false);
        pair.restore(&original);
        pair.start(B);
        assert_eq!(pair.read(B, 1), sale);
        ends_level_without_a_loss(&mut pair);
    }
}

/// The memo is intact, and knows that it has sent those numbers. That says nothing of the backup's writes.
#[test]
fn a_backup_of_the_data_alone_may_be_of_a_life_that_the_memo_never_had() {
    let mut pair = filled_pair(5);
    pair.separate();
    pair.kill(B);
    let snapshot = pair.back_up(B);
    pair.start_in_generation(B, 7);
    let sales = Vec::from_iter((9..12).map(|block| (block, pair.write(B, block))));
    let backup = pair.back_up(B);
    pair.restore(&snapshot);
    pair.start_in_generation(B, 7);
    write_on_and_on(&mut pair);
    pair.heal_until(State::Connected);
    pair.set_memo_goes_too(false);
    pair.restore(&backup);
    pair.start(B);
    pair.heal_until(State::Diverged);
    pair.resolve(A, false).unwrap();
    pair.heal_and_settle();
    assert!(sales.into_iter().all(|(block, sale)| is_kept(&mut pair, A, block, sale)));
}

/// K40.
#[test]
#[should_panic(expected = "the backup waits for a resolve")]
fn a_backup_from_a_long_cut_needs_no_operator() {
    let mut pair = filled_pair(5);
    pair.separate();
    (9..12).for_each(|block| _ = pair.write(B, block));
    let backup = pair.back_up(B);
    write_on_and_on(&mut pair);
    pair.heal_until(State::Connected);
    let sales = crate::volume(&mut pair, A);
    pair.set_memo_goes_too(false);
    pair.restore(&backup);
    pair.start(B);
    pair.run_for(millis(5000));
    let waits = pair.status(B).state == State::Diverged;
    if waits {
        assert_eq!(pair.try_read(B, Export::Volume, 20), Err(RequestError::Unavailable));
        assert_eq!(crate::volume(&mut pair, A), sales);
        pair.resolve(A, false).unwrap();
    }
    pair.heal_and_settle();
    assert_eq!(crate::volume(&mut pair, B), sales);
    assert!(!waits, "the backup waits for a resolve");
}

/// Its replies went out without the memo, which is no sign of another life.
#[test]
fn a_node_that_has_left_its_failed_memo_far_behind_serves_after_a_power_loss() {
    let mut pair = filled_pair(5);
    pair.separate();
    (9..12).for_each(|block| _ = pair.write(B, block));
    pair.fail_memo(B, true);
    write_on_and_on(&mut pair);
    let sale = pair.write(B, 1);
    pair.lose_power(B);
    pair.fail_memo(B, false);
    pair.start(B);
    assert_eq!(pair.read(B, 1), sale);
    ends_level_without_a_loss(&mut pair);
}

/// A power loss may leave what the memo's disk had synced, or anything that it had been given since.
#[test]
fn a_node_that_has_restarted_many_times_beside_its_failed_memo_still_serves() {
    let faults: [fn(&mut World, Side, bool); 3] =
        [World::fail_memo, World::hang_memo, World::hang_memos_syncs];
    for fault in faults {
        let mut pair = filled_pair(5);
        pair.separate();
        (9..12).for_each(|block| _ = pair.write(B, block));
        fault(&mut pair, B, true);
        write_and_crowd_out(&mut pair);
        let sale = pair.write(B, 1);
        pair.lose_power(B);
        fault(&mut pair, B, false);
        pair.start(B);
        assert_eq!(pair.read(B, 1), sale);
        ends_level_without_a_loss(&mut pair);
    }
}

/// The memo names a write only once that is durable, and more than a trail has may be waiting by then.
#[test]
fn a_power_loss_under_a_very_deep_queue_is_no_loss() {
    let mut pair = filled_pair(5);
    pair.separate();
    (9..12).for_each(|block| _ = pair.write(B, block));
    let first = pair.begin_write(B, 1);
    pair.run_for(std::time::Duration::from_micros(20));
    (0..4200).for_each(|count| _ = pair.begin_write(B, 2 + count % 30));
    let sale = pair.wait_for(first).unwrap()[0];
    pair.hang_memo(B, true);
    pair.run_for(millis(400));
    pair.lose_power(B);
    pair.hang_memo(B, false);
    pair.start(B);
    assert_eq!(pair.read(B, 1), sale);
    ends_level_without_a_loss(&mut pair);
}

/// `A` has no disk, and is told of each of `B`'s writes.
fn told_of_each_write(seed: u64) -> Pair {
    let mut pair = filled_pair(seed);
    pair.break_disk(A);
    (1..4).for_each(|block| _ = pair.write(B, block));
    pair.run_for(millis(1500));
    pair
}

#[test]
fn a_peer_whose_memo_is_far_behind_what_it_was_told_misses_nothing() {
    let mut pair = told_of_each_write(5);
    pair.hang_memo(A, true);
    write_on_and_on(&mut pair);
    pair.lose_power(A);
    pair.hang_memo(A, false);
    pair.empty_disk(A);
    pair.start(A);
    ends_level_without_a_loss(&mut pair);
}

/// The last number that the peer hears may be in no commit of the writer's as one that it has told.
#[test]
fn a_peer_that_was_told_of_a_write_just_before_the_power_failed_misses_nothing() {
    for moment in 0..12 {
        let mut pair = told_of_each_write(moment);
        for _ in 0..10 + moment {
            pair.begin_write(B, 5);
            pair.run_for(std::time::Duration::from_micros(150));
        }
        pair.lose_power(B);
        pair.run_for(millis(100));
        pair.separate();
        crowd_out_digests(&mut pair);
        assert!(pair.attach(A, false));
        ends_level_without_a_loss(&mut pair);
    }
}

/// Only `A`'s memo is left of the first life, which had reached its disk.
#[test]
fn sales_that_go_with_the_peers_disk_are_missed_although_their_numbers_come_again() {
    for second_life in [|_: &mut Pair| {}, write_on_and_on, write_and_crowd_out] {
        let TwoLives { mut pair, .. } = two_lives(0);
        (0..3).for_each(|_| _ = pair.write(B, 20));
        second_life(&mut pair);
        pair.empty_disk(A);
        pair.start(A);
        reports_a_loss(&mut pair);
    }
}

/// The second life's write was only in flight, under the number of a sale that both had confirmed.
#[test]
fn a_mirrored_sale_is_missed_although_its_number_comes_again() {
    let mut pair = filled_pair(5);
    pair.run_for(millis(1500));
    Side::BOTH.into_iter().for_each(|side| pair.kill(side));
    let snapshots = Side::BOTH.map(|side| pair.back_up(side));
    let begin_life = |pair: &mut Pair| {
        snapshots.iter().for_each(|it| pair.restore(it));
        pair.start_with_seed(A, 7);
        pair.start(B);
        pair.heal_until(State::Connected);
    };
    begin_life(&mut pair);
    pair.cut_link();
    (9..12).for_each(|block| _ = pair.begin_write(A, block));
    pair.run_for(millis(50));
    let second_life = pair.back_up(A);
    begin_life(&mut pair);
    (1..3).for_each(|block| _ = pair.write(A, block));
    pair.separate();
    pair.restore(&second_life);
    pair.start(A);
    pair.set_memo_goes_too(false);
    pair.empty_disk(B);
    pair.start(B);
    reports_a_loss(&mut pair);
}

/// How `B`'s lone writes come to be only on disks that have fetched them.
#[derive(Clone, Copy, Default)]
struct Fetched {
    /// They are of a second life, and `A`'s memo is a backup from the first.
    is_restored: bool,
    /// After the three that this memo names.
    more: u32,
    /// `A` had no disk then, so it has only heard of those.
    was_heard: bool,
    /// `B`'s next disk is a backup with the first of them, and not an empty one.
    has_backup: bool,
    /// `A` gets that memo back beside its disk, and not with an empty one.
    keeps_disk: bool,
}

fn only_fetched(how: Fetched) -> Pair {
    let mut pair = filled_pair(5);
    pair.separate();
    pair.kill(B);
    let snapshots = Side::BOTH.map(|side| pair.back_up(side));
    let sell = |pair: &mut Pair, blocks: [u32; 2]| {
        pair.start_in_generation(B, 7);
        pair.write(B, 1);
        let backup = pair.back_up(B);
        blocks.into_iter().for_each(|block| _ = pair.write(B, block));
        backup
    };
    if how.was_heard {
        pair.break_disk_under_lost_write(A, 20);
    }
    let mut backup = sell(&mut pair, [2, 3]);
    pair.heal_link();
    pair.run_for(millis(3000));
    let memo = pair.back_up(A);
    if how.is_restored {
        pair.cut_link();
        snapshots.iter().for_each(|it| pair.restore(it));
        pair.fail_disk(A, None);
        pair.start(A);
        backup = sell(&mut pair, [9, 10]);
    }
    sell_on(&mut pair, how.more);
    assert!(how.is_restored || !how.was_heard || pair.attach(A, false));
    ends_level_without_a_loss(&mut pair);

    pair.set_memo_goes_too(false);
    if how.has_backup {
        pair.restore(&backup)
    } else {
        pair.empty_disk(B)
    }
    pair.start(B);
    ends_level_without_a_loss(&mut pair);
    pair.separate();
    pair.power_cycle(B);
    let disk = pair.back_up(A);
    pair.set_memo_goes_too(true);
    pair.restore(&memo);
    pair.set_memo_goes_too(false);
    if how.keeps_disk {
        pair.restore(&disk)
    } else {
        pair.empty_disk(A)
    }
    pair.start(A);
    pair
}

/// The oracle is slow if many writes go to one block.
fn sell_on(pair: &mut Pair, count: u32) {
    (0..count).for_each(|it| _ = pair.write(B, 12 + it % 20));
}

#[test]
fn a_new_disk_that_has_fetched_its_nodes_second_life_does_not_pass_for_one_with_the_first() {
    reports_a_loss(&mut only_fetched(Fetched { is_restored: true, ..Fetched::default() }));
}

#[test]
fn a_backup_that_has_fetched_the_rest_of_a_second_life_does_not_pass_for_the_first() {
    let how = Fetched { is_restored: true, has_backup: true, ..Fetched::default() };
    reports_a_loss(&mut only_fetched(how));
}

#[test]
fn the_peers_disk_with_a_second_life_does_not_pass_for_the_first_beside_a_memo_of_that() {
    for (more, was_heard) in [(0, false), (0, true), (9, false), (9, true)] {
        let how = Fetched { is_restored: true, keeps_disk: true, ..Fetched::default() };
        reports_a_loss(&mut only_fetched(Fetched { more, was_heard, ..how }));
    }
}

/// A disk has no pins for what it has fetched, and that is no sign of another life.
#[test]
fn in_one_life_a_write_that_has_only_been_fetched_is_not_missed() {
    for has_backup in [false, true] {
        let how = Fetched { has_backup, ..Fetched::default() };
        ends_level_without_a_loss(&mut only_fetched(how));
        for (more, was_heard) in [(0, false), (0, true), (9, false), (9, true)] {
            let how = Fetched { more, was_heard, keeps_disk: true, ..how };
            ends_level_without_a_loss(&mut only_fetched(how));
        }
    }
    // The trail only just reaches back to it.
    let how = Fetched { more: 4090, was_heard: true, keeps_disk: true, ..Fetched::default() };
    ends_level_without_a_loss(&mut only_fetched(how));
}

/// No disk has kept the digests that would tell the two apart, so both get the alarm.
#[test]
fn a_fetched_life_that_went_far_beyond_a_restored_memo_is_reported_in_either_life() {
    for (is_restored, keeps_disk) in [(true, true), (true, false), (false, true)] {
        let how = Fetched { is_restored, keeps_disk, was_heard: true, ..Fetched::default() };
        reports_a_loss(&mut only_fetched(Fetched { more: 4200, ..how }));
    }
}

/// The peer sells through enough restarts to crowd out any trail. The new disk is filled while the memo is out.
#[test]
fn a_disk_that_is_replaced_long_after_it_died_raises_no_false_loss() {
    let mut pair = filled_pair(5);
    pair.separate();
    (1..4).for_each(|block| _ = pair.write(B, block));
    pair.heal_until(State::Connected);
    pair.run_for(millis(1500));
    pair.set_memo_goes_too(false);
    pair.empty_disk(B);
    for _ in 0..70 {
        pair.power_cycle(A);
        pair.write(A, 20);
    }
    pair.fail_memo(B, true);
    pair.start(B);
    ends_level_without_a_loss(&mut pair);
    pair.power_cycle(B);
    ends_level_without_a_loss(&mut pair);
}

/// K29.
#[test]
fn a_memo_that_failed_in_a_long_cut_is_no_loss_beside_a_new_disk() {
    let mut pair = filled_pair(5);
    pair.separate();
    (1..4).for_each(|block| _ = pair.write(B, block));
    pair.hang_memo(B, true);
    sell_on(&mut pair, 4200);
    ends_level_without_a_loss(&mut pair);
    pair.set_memo_goes_too(false);
    pair.break_disk(B);
    pair.write(A, 1);
    assert!(pair.attach(B, true));
    for _ in 0..3 {
        ends_level_without_a_loss(&mut pair);
        restart_beside_hung_memo(&mut pair, B);
    }
}

/// K29.
#[test]
fn a_memo_that_failed_beside_a_full_disk_is_no_loss_once_that_has_caught_up() {
    let mut pair = filled_pair(5);
    pair.refuse_on_disk(A, 100);
    (1..4).for_each(|block| _ = pair.write(B, block));
    pair.run_for(millis(3000));
    pair.hang_memo(A, true);
    sell_on(&mut pair, 4200);
    pair.run_for(millis(3000));
    pair.limit_disk(A, None);
    for _ in 0..3 {
        ends_level_without_a_loss(&mut pair);
        restart_beside_hung_memo(&mut pair, A);
    }
}

/// K29.
#[test]
fn a_memo_that_keeps_a_save_from_the_middle_of_its_outage_is_no_loss() {
    restart_after_a_long_outage_of_the_memo(5, false, |pair| pair.kill(B));
}

/// K29. No record can name that save, so the loss is possible, but nothing stops.
#[test]
fn a_memo_that_keeps_any_unsynced_save_through_a_power_loss_is_at_most_a_possible_loss() {
    for (seed, is_aimed) in (0..16).map(|seed| (seed, false)).chain([(0, true)]) {
        let mut pair = restart_after_a_long_outage_of_the_memo(seed, is_aimed, |pair| {
            pair.allow_possible_loss();
            pair.lose_power(B);
        });
        pair.write(B, 1);
        restart_beside_hung_memo(&mut pair, B);
        ends_level_without_a_loss(&mut pair);
        assert!(!is_aimed || !pair.status(B).possible_losses.is_empty());
    }
}

/// K29. That disk has only fetched the writes that the memo names, on either node.
#[test]
fn a_memo_that_keeps_any_save_of_its_outage_beside_a_new_disk_is_at_most_a_possible_loss() {
    for (seed, side) in (0..8).zip([B, A].into_iter().cycle()) {
        let mut pair = filled_pair(seed);
        pair.allow_possible_loss();
        pair.separate();
        pair.hang_memos_syncs(side, true);
        sell_on(&mut pair, 100);
        if side == A {
            ends_level_without_a_loss(&mut pair);
            pair.separate();
        }
        pair.hang_memo(side, true);
        sell_on(&mut pair, 4200);
        ends_level_without_a_loss(&mut pair);
        pair.set_memo_goes_too(false);
        pair.break_disk(side);
        pair.write(side.peer(), 1);
        assert!(pair.attach(side, true));
        for _ in 0..3 {
            ends_level_without_a_loss(&mut pair);
            restart_beside_hung_memo(&mut pair, side);
        }
    }
}

/// K29. The disk that knew of the outage has gone too, so only the peer can say that no pin was due.
#[test]
fn a_memo_that_was_long_out_is_no_certain_loss_if_the_data_disk_dies_with_the_power() {
    let meanwhile: [fn(&mut Pair); 4] = [
        |_| {},
        |pair| pair.power_cycle(A),
        |pair| restart_beside_hung_memo(pair, B),
        |pair| pair.separate(),
    ];
    for (meanwhile, stays_out) in meanwhile.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut pair = filled_pair(5);
        pair.allow_possible_loss();
        pair.separate();
        let sales = Vec::from_iter((1..4).map(|block| (block, pair.write(B, block))));
        pair.hang_memo(B, true);
        sell_on(&mut pair, 4200);
        ends_level_without_a_loss(&mut pair);
        meanwhile(&mut pair);
        ends_level_without_a_loss(&mut pair);
        pair.set_memo_goes_too(false);
        for _ in 0..2 {
            pair.lose_power(B);
            pair.empty_disk(B);
            pair.hang_memo(B, false);
            pair.start(B);
            pair.hang_memo(B, stays_out);
            ends_level_without_a_loss(&mut pair);
            assert!(Side::BOTH.iter().all(|&it| !pair.status(it).possible_losses.is_empty()));
            sales.iter().for_each(|&(block, sale)| assert_eq!(pair.read(B, block), sale));
        }
    }
}

/// K29. The link is up, and the sales reach the peer's replica as they are made.
#[test]
fn a_memo_that_was_long_out_in_a_divergence_is_no_certain_loss() {
    let mut setup = Setup::new(5, Layout::dense(32));
    // Or the peer would still have the pin that it made for its own memo.
    setup.config.pins_in_list = 64;
    let mut pair = crate::filled_with(setup);
    pair.allow_possible_loss();
    pair.split_writing(B, &[1, 2], &[3]);
    pair.heal_until(State::Diverged);
    pair.run_for(millis(3000));
    (4..8).for_each(|block| _ = pair.write(B, block));
    pair.hang_memo(B, true);
    sell_on(&mut pair, 4200);
    pair.run_for(millis(3000));
    pair.set_memo_goes_too(false);
    pair.lose_power(B);
    pair.empty_disk(B);
    pair.start(B);
    pair.run_for(millis(5000));
    assert_eq!(Side::BOTH.map(|side| pair.status(side).losses), [[], []]);
    assert!(!pair.status(B).possible_losses.is_empty());
}

/// `A` has fetched `more` sales of the first life while `B`'s memo was out. The second life's go with their disk.
fn second_life_after_an_outage(more: u32, catches_up: bool) -> Pair {
    let mut pair = filled_pair(5);
    pair.allow_possible_loss();
    pair.separate();
    pair.kill(B);
    let snapshot = pair.back_up(B);
    pair.start_in_generation(B, 7);
    (1..5).for_each(|block| _ = pair.write(B, block));
    pair.hang_memo(B, true);
    sell_on(&mut pair, more);
    ends_level_without_a_loss(&mut pair);
    if catches_up {
        pair.hang_memo(B, false);
        pair.write(B, 5);
        pair.run_for(millis(3000));
    }
    pair.separate();
    pair.hang_memo(B, false);
    pair.restore(&snapshot);
    pair.start_in_generation(B, 7);
    (9..12).for_each(|block| _ = pair.write(B, block));
    pair.run_for(millis(1500));
    pair.set_memo_goes_too(false);
    pair.empty_disk(B);
    pair.start(B);
    pair
}

/// K29.
#[test]
fn an_outage_of_the_memo_excuses_no_digest_that_differs_and_nothing_once_it_is_over() {
    reports_a_loss(&mut second_life_after_an_outage(100, false));
    reports_a_loss(&mut second_life_after_an_outage(4200, true));
}

/// K29. Both nodes hold what they would if that memo's disk had kept an early save of the first life.
/// This is a limit: the sales are lost, and the oracle takes only a certain report for that.
#[test]
#[should_panic(expected = "disk has the acknowledged w")]
fn a_second_life_that_looks_like_an_outage_of_the_memo_is_a_possible_loss() {
    let mut pair = second_life_after_an_outage(4200, false);
    pair.heal_link();
    pair.until(|world| world.node(B).is_some_and(|it| !it.status().possible_losses.is_empty()));
    ends_level_without_a_loss(&mut pair);
    pair.heal_and_settle();
}

/// `is_aimed`: its disk keeps a save that is neither among the first of the outage nor the last.
fn restart_after_a_long_outage_of_the_memo(
    seed: u64,
    is_aimed: bool,
    crash: fn(&mut Pair),
) -> Pair {
    let mut setup = twinvol_sim::Setup::new(seed, twinvol_sim::Layout::dense(32));
    setup.config.pins_in_list = 64;
    let mut pair = crate::filled_with(setup);
    pair.separate();
    pair.hang_memos_syncs(B, true);
    sell_on(&mut pair, 100);
    if is_aimed {
        pair.memo_keeps_this_save(B);
        sell_on(&mut pair, 100);
    }
    pair.hang_memo(B, true);
    sell_on(&mut pair, 4200);
    crash(&mut pair);
    pair.start(B);
    pair.run_for(millis(100));
    pair
}

fn restart_beside_hung_memo(pair: &mut Pair, side: Side) {
    pair.lose_power(side);
    pair.start(side);
    pair.hang_memo(side, true);
    assert!(!pair.status(side).outdated, "{side} takes its disk for an old one");
}

/// `A` hears of three sales in a hello. Its memo still names those when it has fetched thousands more.
#[test]
fn a_crash_after_fetching_far_more_than_the_memo_has_heard_of_raises_no_false_loss() {
    let mut pair = filled_pair(5);
    pair.separate();
    (1..4).for_each(|block| _ = pair.write(B, block));
    pair.heal_link();
    pair.until(|world| world.node(B).is_some_and(|node| !node.wants_link()));
    pair.block_towards(B, true);
    pair.run_for(millis(1500));
    pair.separate();
    pair.fail_memo(A, true);
    sell_on(&mut pair, 4200);
    ends_level_without_a_loss(&mut pair);
    pair.power_cycle(A);
    ends_level_without_a_loss(&mut pair);
}

/// `B`'s memo names three mirrored sales, and both disks have gone far beyond those numbers.
fn mirrored_far_beyond_a_memo(is_restored: bool, more: u32) -> Pair {
    let mut pair = with_a_memo_put_back(is_restored, more);
    pair.start(B);
    pair
}

/// The same, before `B` has started.
fn with_a_memo_put_back(is_restored: bool, more: u32) -> Pair {
    let mut pair = filled_pair(5);
    pair.run_for(millis(1500));
    Side::BOTH.into_iter().for_each(|side| pair.kill(side));
    let snapshots = Side::BOTH.map(|side| pair.back_up(side));
    let live = |pair: &mut Pair, blocks: std::ops::Range<u32>| {
        snapshots.iter().for_each(|it| pair.restore(it));
        pair.start_with_seed(A, 7);
        pair.start(B);
        pair.heal_until(State::Connected);
        blocks.for_each(|block| _ = pair.write(A, block));
    };
    live(&mut pair, 1..4);
    pair.run_for(millis(1500));
    let memo = pair.back_up(B);
    if is_restored {
        live(&mut pair, 9..12);
    }
    (0..more).for_each(|it| _ = pair.write(A, 12 + it % 20));
    pair.separate();
    let disk = pair.back_up(B);
    pair.set_memo_goes_too(true);
    pair.restore(&memo);
    pair.set_memo_goes_too(false);
    pair.restore(&disk);
    pair
}

#[test]
fn in_one_life_an_old_memo_beside_mirrored_sales_raises_no_loss() {
    ends_level_without_a_loss(&mut mirrored_far_beyond_a_memo(false, 4200));
}

#[test]
fn a_crash_beside_a_memo_that_failed_long_ago_raises_no_loss() {
    let mut pair = filled_pair(5);
    (1..4).for_each(|block| _ = pair.write(B, block));
    pair.fail_memo(B, true);
    sell_on(&mut pair, 4200);
    pair.power_cycle(B);
    assert!(!has_problem(&pair, B, Problem::OldDisk), "its own life is taken for another");
    ends_level_without_a_loss(&mut pair);
    assert_eq!(possible_losses(&pair), [0, 0]);
}

fn possible_losses(pair: &Pair) -> [usize; 2] {
    Side::BOTH.map(|side| pair.status(side).possible_losses.len())
}

/// The trail is crowded out, or goes with its disk, before the crash.
#[test]
fn a_failed_memo_is_no_possible_loss_after_many_sessions_or_beside_a_new_disk() {
    for (side, has_new_disk) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut pair = filled_pair(5);
        (1..4).for_each(|block| _ = pair.write(B, block));
        pair.run_for(millis(1500));
        pair.fail_memo(side, true);
        if has_new_disk {
            pair.set_memo_goes_too(false);
            pair.empty_disk(side);
            pair.start(side);
        }
        for _ in 0..12 {
            pair.heal_until(State::Connected);
            sell_on(&mut pair, 3);
            pair.power_cycle(side);
        }
        ends_level_without_a_loss(&mut pair);
        assert_eq!(possible_losses(&pair), [0, 0], "{side} {has_new_disk}");
    }
}

#[test]
fn mirrored_sales_of_an_abandoned_life_are_missed_when_its_memo_comes_back() {
    reports_a_loss(&mut mirrored_far_beyond_a_memo(true, 9));
}

/// No bounded record tells the two runs apart, so both get the answer that is true of both.
#[test]
fn a_memo_that_comes_back_far_behind_mirrored_sales_is_a_possible_loss_in_either_life() {
    for is_restored in [true, false] {
        let mut pair = mirrored_far_beyond_a_memo(is_restored, 4200);
        pair.heal_link();
        pair.run_for(millis(3000));
        for status in Side::BOTH.map(|side| pair.status(side)) {
            assert_eq!((status.state, status.losses), (State::Connected, vec![]));
        }
        assert_eq!(possible_losses(&pair), [1, 1]);
        pair.write(B, 1);
        pair.command(A, Command::Accept).unwrap();
        pair.run_for(millis(1500));
        pair.power_cycle(B);
        ends_level_without_a_loss(&mut pair);
        assert_eq!(possible_losses(&pair), [0, 0]);
    }
}

/// No disk judges that memo, but the peer knows that its machine has had more.
#[test]
fn a_memo_that_comes_back_far_behind_is_a_possible_loss_beside_an_empty_disk_too() {
    let mut pair = with_a_memo_put_back(true, 4200);
    pair.empty_disk(B);
    pair.start(B);
    pair.heal_until(State::Connected);
    pair.run_for(millis(3000));
    assert_eq!(possible_losses(&pair), [1, 1]);
}

/// K31.
#[test]
fn so_it_is_beside_a_failed_disk() {
    let mut pair = with_a_memo_put_back(true, 4200);
    pair.kill(B);
    pair.fail_disk(B, Some(0));
    pair.fail_reads(B, true);
    pair.start(B);
    pair.heal_link();
    pair.run_for(millis(3000));
    assert_eq!((pair.state(B), possible_losses(&pair)), (Some(State::Failed), [1, 1]));
}

/// The notes with `B`'s lists of pins.
const MEMOS_PINS: [NoteKey; 2] = [NoteKey(0, 6), NoteKey(0, 7)];
const PEERS_PINS: [NoteKey; 2] = [NoteKey(0, 8), NoteKey(0, 9)];
/// The oracle would take many minutes for the usual 32,768.
const PINS_IN_LIST: usize = 128;

fn pair_with_short_lists() -> Pair {
    let mut setup = Setup::new(5, Layout::dense(32));
    setup.config.pins_in_list = PINS_IN_LIST;
    Pair::level_with(setup)
}

fn room_in(pair: &Pair, list: NoteKey) -> usize {
    PINS_IN_LIST.saturating_sub(pair.note_bytes(B, list) / 8)
}

fn sell_until_room_is(pair: &mut Pair, list: NoteKey, room: std::ops::Range<usize>) {
    let mut rooms = (0..500).map(|count| {
        pair.write(B, 12 + count % 20);
        room_in(pair, list)
    });
    assert!(rooms.any(|it| room.contains(&it)), "the list does not fill, or is never emptied");
}

/// Each kind of crash, at a moment that moves through a commit, until both lists have rolled over.
fn crash_through_rollovers(pair: &mut Pair, lists: [NoteKey; 2]) {
    let crashes = [World::kill, World::lose_power, World::lose_power_and_all_in_flight];
    let (mut rollovers, mut was_full) = (0, room_in(pair, lists[0]) == 0);
    for (moment, crash) in (0..600).zip(crashes.iter().cycle()) {
        sell_on(pair, 2);
        pair.begin_write(B, 11);
        pair.run_for(std::time::Duration::from_micros(moment % 11 * 150));
        crash(pair, B);
        pair.start(B);
        assert!(!has_problem(pair, B, Problem::OldDisk), "its own life is taken for another");
        let is_full = room_in(pair, lists[0]) == 0;
        rollovers += u32::from(std::mem::replace(&mut was_full, is_full) != is_full);
        // By then the first trails have been crowded out.
        if rollovers >= 3 && moment > 70 {
            return;
        }
    }
    panic!("the lists do not roll over");
}

/// The memo fails just before a rollover, so in the end only the list that is full has the write that it names.
#[test]
fn a_cut_that_fills_a_list_of_pins_raises_no_loss_and_needs_no_operator() {
    for list in MEMOS_PINS {
        let mut pair = pair_with_short_lists();
        pair.separate();
        sell_on(&mut pair, 4200);
        sell_until_room_is(&mut pair, list, 8..12);
        pair.fail_memo(B, true);
        sell_until_room_is(&mut pair, list, 0..1);
        sell_on(&mut pair, 4200);
        let sale = pair.write(B, 1);
        pair.lose_power(B);
        pair.fail_memo(B, false);
        pair.start(B);
        assert!(!has_problem(&pair, B, Problem::OldDisk), "its own life is taken for another");
        ends_level_without_a_loss(&mut pair);
        assert_eq!((pair.read(A, 1), copies(&pair, A).len()), (sale, 0));
    }
}

#[test]
fn crashes_all_through_the_rollovers_of_the_lists_of_pins_raise_no_loss() {
    for memo_fails in [false, true] {
        let mut pair = pair_with_short_lists();
        pair.separate();
        let sale = pair.write(B, 1);
        sell_on(&mut pair, 3);
        pair.fail_memo(B, memo_fails);
        crash_through_rollovers(&mut pair, MEMOS_PINS);
        pair.fail_memo(B, false);
        ends_level_without_a_loss(&mut pair);
        assert_eq!((pair.read(A, 1), copies(&pair, A).len()), (sale, 0));
    }
}

/// `A` has no disk, and its memo hangs just before a rollover.
#[test]
fn the_pins_for_a_peer_that_is_told_of_each_write_raise_no_loss_as_they_roll_over() {
    for list in PEERS_PINS {
        let mut pair = pair_with_short_lists();
        pair.break_disk(A);
        sell_on(&mut pair, 3);
        crash_through_rollovers(&mut pair, PEERS_PINS);
        pair.run_for(millis(3000));
        sell_until_room_is(&mut pair, list, 8..12);
        pair.run_for(millis(1500));
        pair.hang_memo(A, true);
        sell_until_room_is(&mut pair, list, 0..1);
        let sale = pair.write(B, 1);
        pair.lose_power(A);
        pair.hang_memo(A, false);
        pair.power_cycle(B);
        crowd_out_digests(&mut pair);
        pair.empty_disk(A);
        pair.start(A);
        ends_level_without_a_loss(&mut pair);
        assert_eq!(pair.read(A, 1), sale);
    }
}

/// Q213. Nobody has heard of the sale of the second cut, so only the restore itself shows that it may be lost.
#[test]
fn a_second_life_from_within_a_cut_is_a_possible_loss() {
    let mut pair = filled_pair(5);
    pair.separate();
    pair.kill(B);
    let snapshot = pair.back_up(B);
    let live = |pair: &mut Pair, block| {
        pair.start_in_generation(B, 7);
        pair.write(B, 1);
        pair.write(B, block);
    };
    live(&mut pair, 2);
    pair.heal_until(State::Connected);
    pair.write(B, 3);
    pair.separate();
    pair.write(B, 4);
    pair.restore(&snapshot);
    live(&mut pair, 5);
    assert!(heals_into_divergence(&mut pair));
    pair.resolve(A, false).unwrap();
    pair.heal_until(State::Connected);
    for status in Side::BOTH.map(|side| pair.status(side)) {
        assert_eq!(status.losses.len() + status.possible_losses.len(), 1, "{status:?}");
    }
}
