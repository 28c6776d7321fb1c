//! Twenty-six faults that DRBD, md, Longhorn and Crucible have had, retold for two nodes.
//!
//! Number 9, a cut or crash at every step of a meeting, is the search in `tests/random.rs`.

use twinvol_mirror::{Answer, Command, Export, Notice, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{
    blocks_copied, filled_pair, filled_with, is_mirroring, is_switch, millis, missing_blocks,
    noticed, until_notice, volume,
};

#[test]
fn s01_a_crash_in_the_middle_of_a_write_loses_nothing_acknowledged() {
    for steps in 0..16 {
        let mut pair = Pair::level(steps);
        let sale = pair.write(A, 1);
        pair.begin_write(A, 2);
        (0..steps).for_each(|_| _ = pair.step(millis(60_000)));
        pair.power_cycle(A);
        pair.heal_and_settle();
        assert_eq!(pair.read(A, 1), sale);
    }
}

#[test]
fn s02_a_source_that_never_heard_the_resync_end_does_not_become_the_source_again() {
    let mut pair = Pair::level(2);
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.heal_link();
    until_notice(&mut pair, B, is_switch);
    pair.separate();
    let newer = pair.write(B, 2);
    pair.power_cycle(A);
    pair.take_notices();
    pair.heal_and_settle();
    assert_eq!(pair.read(A, 2), newer);
    let verdicts =
        pair.take_notices().into_iter().filter(|(_, n)| matches!(n, Notice::Judged { .. }));
    assert_eq!(verdicts.count(), 2, "one meeting is enough");
}

#[test]
fn s03_marks_are_not_cleared_just_because_the_generations_are_equal() {
    let mut pair = Pair::level(3);
    pair.write(A, 0);
    pair.run_for(millis(500));
    pair.cut_link();
    pair.begin_write(A, 4);
    pair.run_for(millis(50));
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    assert_eq!(
        pair.status(A).history.last().unwrap().id,
        pair.status(B).history.last().unwrap().id
    );
    pair.heal_and_settle();
    assert_eq!(blocks_copied(&pair), 1);
}

#[test]
fn s04_equal_counts_of_writes_and_restarts_do_not_hide_a_divergence() {
    let mut pair = Pair::level(4);
    pair.split_writing(A, &[7], &[7]);
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    pair.heal_until(State::Diverged);
    assert_ne!(pair.read(A, 7), pair.read(B, 7));
}

#[test]
fn s05_writing_more_and_later_wins_nothing() {
    for slow_clock in Side::BOTH {
        let mut pair = Pair::level(5);
        // A simulated clock starts again from zero with its process.
        pair.run_for(millis(120_000));
        pair.power_cycle(slow_clock);
        pair.heal_and_settle();
        pair.split_writing(slow_clock, &[1], &[]);
        pair.heal_and_settle();

        pair.separate();
        let early = pair.write(A, 0);
        pair.run_for(millis(30_000));
        (0..32).for_each(|block| _ = pair.write(B, block));
        let before = Side::BOTH.map(|side| volume(&mut pair, side));
        pair.take_notices();
        pair.heal_until(State::Diverged);
        pair.run_for(millis(30_000));
        assert!(pair.both_are(State::Diverged) && !noticed(&mut pair, is_switch));
        assert_eq!(Side::BOTH.map(|side| volume(&mut pair, side)), before);
        assert_eq!(before[A][0], early);
    }
}

#[test]
fn s06_both_nodes_name_the_same_rule() {
    for (ours, theirs) in [(&[][..], &[][..]), (&[1], &[]), (&[], &[1]), (&[1], &[1]), (&[1], &[2])]
    {
        let mut pair = Pair::level(6);
        pair.split_writing(A, ours, theirs);
        pair.heal_link();
        pair.run_for(millis(1000));
        assert!(pair.status(A).rule.is_some());
        assert_eq!((pair.status(A).rule, pair.state(A)), (pair.status(B).rule, pair.state(B)));
    }
}

#[test]
fn s07_power_lost_at_the_first_lone_acknowledgement_leaves_the_node_separated() {
    for seed in 0..20 {
        let mut pair = Pair::level(seed);
        pair.separate();
        let sale = pair.write(A, 1);
        pair.power_cycle(A);
        let status = pair.status(A);
        assert_eq!((status.state, status.changed_blocks), (State::Separated, 1));
        assert_eq!(status.history.last().unwrap().node.as_deref(), Some("a"));
        assert_eq!(pair.read(A, 1), sale);
    }
}

#[test]
fn s08_a_write_whose_new_generation_cannot_be_saved_is_not_acknowledged() {
    let mut pair = Pair::level(8);
    pair.separate();
    pair.run_for(millis(1000));
    pair.fail_disk(A, Some(0));
    assert_eq!(pair.try_write(A, 1), Err(RequestError::DiskFailed));
    pair.heal_and_settle();
}

#[test]
fn s10_ten_thousand_flaps_with_one_writer_stay_automatic_and_bounded() {
    let mut setup = Setup::new(10, Layout::dense(32));
    setup.config.history_generations = 32;
    let mut pair = filled_with(setup);
    let mut early = None;
    for flap in 0..10_000_u32 {
        pair.reset_link();
        pair.run_for(millis(5));
        pair.separate();
        pair.write(A, flap % 4);
        pair.heal_until_dialled();
        // Many meetings are cut short, each at another point.
        (0..flap % 150).for_each(|_| _ = pair.step(millis(u64::MAX)));
        assert_ne!(pair.state(A), Some(State::Diverged));
        pair.take_notices();
        if flap == 1000 {
            early = Some(Side::BOTH.map(|side| pair.file_blocks(side)));
        }
    }
    pair.heal_and_settle();
    for side in Side::BOTH {
        let (before, after) = (early.unwrap()[side], pair.file_blocks(side));
        assert!(pair.status(side).remembered_generations <= 32);
        // The main files, and then the twins.
        let main = twinvol_store::disk::File::MAIN.len();
        for files in [0..main, main..after.len()] {
            let [was, is] = [before, after].map(|it| it[files.clone()].iter().sum::<usize>());
            assert!(is <= was + 16, "{side}'s files keep growing: {before:?} to {after:?}");
        }
    }
    assert!(blocks_copied(&pair) <= 2 * 10_000, "more was copied than written");
}

#[test]
fn s10_one_write_on_the_quiet_side_outlasts_any_number_of_flaps() {
    let mut pair = Pair::level(10);
    pair.separate();
    let quiet = pair.write(B, 9);
    for flap in 0..300 {
        pair.write(A, flap % 4);
        pair.heal_until(State::Diverged);
        pair.separate();
    }
    pair.heal_until(State::Diverged);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    assert_eq!(pair.read_copy(A, copy, 9), quiet);
}

#[test]
fn s11_more_abandoned_meetings_than_the_history_holds_leave_the_pair_related() {
    let mut setup = Setup::new(11, Layout::dense(32));
    setup.config.history_generations = 32;
    let mut pair = filled_with(setup);
    pair.separate();
    for round in 0..300 {
        pair.write(A, 1);
        pair.heal_link();
        until_notice(&mut pair, Side::BOTH[round % 2], |n| matches!(n, Notice::Judged { .. }));
        pair.separate();
    }
    let before = blocks_copied(&pair);
    pair.heal_and_settle();
    assert!(blocks_copied(&pair) - before <= 1);
}

#[test]
fn s12_a_backup_from_any_number_of_generations_ago_is_never_the_source() {
    for generations in [1, 33, 1000] {
        let mut pair = filled_pair(12);
        let backup = pair.back_up(B);
        let mut sale = 0;
        for _ in 0..generations {
            pair.separate();
            sale = pair.write(A, 5);
            pair.heal_until(State::Connected);
        }
        pair.restore(&backup);
        pair.start(B);
        assert_eq!(pair.read(B, 5), sale, "it catches up before it answers");
        pair.heal_and_settle();
        assert_eq!(pair.status(B).counters.resync_bytes_received_total, 4096, "only what differs");
    }
}

#[test]
fn s13_a_blank_disk_is_filled_although_the_pair_was_never_separated() {
    let mut pair = filled_pair(13);
    pair.empty_disk(A);
    pair.heal_and_settle();
    assert_eq!(blocks_copied(&pair), 32);
}

#[test]
fn s14_a_backup_from_the_current_generation_is_noticed() {
    for side in Side::BOTH {
        let mut pair = filled_pair(14);
        let backup = pair.back_up(side);
        let sale = pair.write(A, 5);
        pair.run_for(millis(500));
        pair.restore(&backup);
        pair.heal_and_settle();
        assert_eq!(pair.read(side, 5), sale);
    }
}

#[test]
fn s15_marks_survive_torn_records_and_a_second_power_loss_during_recovery() {
    for seed in 0..100 {
        let mut pair = Pair::level(seed);
        pair.split_writing(A, &[0], &[]);
        (1..8).for_each(|block| _ = pair.begin_write(A, block));
        (0..seed % 10).for_each(|_| _ = pair.step(millis(60_000)));
        pair.lose_power(A);
        pair.lose_power_while_starting(A);
        pair.heal_and_settle();
    }
}

#[test]
fn s16_writes_made_while_the_peers_disk_is_dead_reach_it_later() {
    let mut pair = filled_pair(16);
    pair.fail_disk(B, Some(0));
    let sales = [3, 17, 31].map(|block| pair.write(A, block));
    assert_eq!(pair.state(B), Some(State::Failed));
    pair.power_cycle(A);
    pair.heal_and_settle();
    assert_eq!([3, 17, 31].map(|block| pair.read(B, block)), sales);
}

#[test]
fn s17_writes_throughout_a_meeting_all_arrive() {
    let mut pair = Pair::level(17);
    pair.split_writing(A, &[0], &[]);
    pair.heal_until_dialled();
    for block in (0..32).cycle().take(200) {
        pair.begin_write(A, block);
        pair.run_for(millis(1) / 4);
    }
    assert!(is_mirroring(&pair, A), "the meeting ends under load");
    pair.heal_and_settle();
}

#[test]
fn s18_a_block_written_again_after_its_resync_stays_marked() {
    let mut pair = Pair::level(18);
    pair.split_writing(A, &[6], &[]);
    pair.heal_until(State::Resyncing);
    pair.until(|world| missing_blocks(world, B) == 0);
    pair.block_towards(A, true);
    let newer = pair.write(A, 6);
    assert_eq!(pair.status(A).changed_blocks, 1);
    pair.heal_and_settle();
    assert_eq!(pair.read(B, 6), newer);
}

#[test]
fn s19_writes_on_both_sides_of_the_resyncs_position_are_never_overwritten_by_it() {
    for seed in 0..20 {
        let mut pair = Pair::level(seed);
        pair.split_writing(A, &Vec::from_iter(0..32), &[]);
        pair.heal_until(State::Resyncing);
        let newest = [0, 31, 4, 27, 8, 23, 12]
            .map(|block| (block, pair.write(Side::BOTH[block as usize % 2], block)));
        pair.heal_and_settle();
        newest.into_iter().for_each(|(block, write)| assert_eq!(pair.read(B, block), write));
    }
}

#[test]
fn s20_a_resync_ends_although_messages_of_earlier_connections_arrive_late() {
    for seed in 0..20 {
        let mut pair = Pair::level(seed);
        pair.split_writing(A, &Vec::from_iter(0..32), &[]);
        for _ in 0..3 {
            pair.heal_link();
            until_notice(&mut pair, B, |notice| *notice == Notice::Mirroring);
            pair.run_for(millis(1));
            // What is held up here is delivered once the node has given up on that connection.
            pair.separate();
        }
        pair.heal_and_settle();
    }
}

#[test]
fn s21_a_resync_ends_under_a_load_that_never_lets_up() {
    let mut pair = Pair::level_with(Setup::new(21, Layout::dense(120)));
    pair.split_writing(A, &Vec::from_iter(8..120), &[]);
    pair.heal_link();
    for block in (0..8).cycle().take(7500) {
        pair.begin_write(A, block);
        pair.run_for(millis(1) / 15);
        if pair.both_are(State::Connected) {
            return pair.heal_and_settle();
        }
    }
    panic!("half a second at 15,000 writes/s, and {} blocks to go", pair.status(B).missing_blocks);
}

#[test]
fn s22_a_resync_that_saturates_a_slow_link_causes_no_timeout() {
    let mut setup = Setup::new(22, Layout::dense(64));
    (setup.link_time_per_block, setup.config.resync_batch_blocks) = (millis(100), 16);
    let mut pair = Pair::level_with(setup);
    pair.split_writing(A, &Vec::from_iter(0..64), &[]);
    pair.take_notices();
    pair.heal_and_settle();
    assert!(!noticed(&mut pair, |notice| matches!(notice, Notice::LinkLost { .. })));
}

#[test]
fn s23_freezing_either_node_in_a_resync_stops_neither_writes_nor_the_resync() {
    for frozen in Side::BOTH {
        let mut pair = Pair::level(23);
        pair.split_writing(A, &Vec::from_iter(0..32), &[]);
        let mut sales = volume(&mut pair, A);
        pair.heal_until(State::Resyncing);
        sales[0] = pair.write(frozen.peer(), 0);
        pair.pause(frozen, true);
        sales[1] = pair.write(frozen.peer(), 1);
        pair.pause(frozen, false);
        // The target wrote on its old volume, so both sides wrote.
        if frozen == A {
            pair.heal_until(State::Diverged);
            pair.resolve(B, true).unwrap();
        }
        pair.heal_and_settle();
        assert_eq!(volume(&mut pair, frozen), sales);
    }
}

#[test]
fn s24_a_burst_of_scattered_writes_on_both_nodes_does_not_deadlock() {
    let blocks = Vec::from_iter((0..120).map(|n| n * 1024));
    let mut pair =
        Pair::level_with(Setup::new(24, Layout { volume_blocks: 1 << 30, blocks: blocks.clone() }));
    let burst = Vec::from_iter(
        blocks.iter().flat_map(|&b| Side::BOTH.map(|side| pair.begin_write(side, b))),
    );
    burst.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
    assert!(pair.both_are(State::Connected));
    pair.heal_and_settle();
}

#[test]
fn s25_the_last_block_alone_is_resynced_at_any_size() {
    for volume_blocks in [1, 4096, 4097, 65_536, 65_537, 1 << 20, 1 << 30, 1 << 31] {
        let last = volume_blocks - 1;
        let mut pair =
            Pair::level_with(Setup::new(25, Layout { volume_blocks, blocks: vec![last] }));
        pair.split_writing(A, &[last], &[]);
        pair.heal_until_dialled();
        let began = pair.now();
        pair.heal_until(State::Connected);
        assert!(pair.now() - began < millis(150), "{volume_blocks} blocks");
        assert_eq!(blocks_copied(&pair), 1);
        pair.heal_and_settle();
    }
}

#[test]
fn s26_verify_under_load_finds_planted_damage_and_nothing_else() {
    let mut pair = filled_pair(26);
    assert!(pair.damage_block(B, 20, true));
    let (verify, mut blocks) =
        (pair.start_command(A, Command::Verify(0..u32::MAX)), (0..8).cycle());
    let answer = loop {
        Side::BOTH.into_iter().for_each(|side| _ = pair.begin_write(side, blocks.next().unwrap()));
        pair.run_for(millis(1));
        if let Some(answer) = pair.take_answer(verify) {
            break answer;
        }
        assert!(pair.now() < millis(5000), "verify never ends");
    };
    let Ok(Answer::Verified(found)) = answer else { panic!("{answer:?}") };
    assert_eq!((found.differing_blocks, found.repaired_blocks), (0, 1));
    pair.separate();
    assert!(pair.try_read(B, Export::Volume, 20).is_ok());
}

#[test]
fn parts_that_both_nodes_verify_at_once_each_get_their_own_answer() {
    let mut pair = filled_pair(26);
    assert!(pair.damage_block(B, 20, true));
    let parts = [(A, 0..3), (B, 3..20), (A, 20..21), (B, 21..25)];
    let asked = parts.map(|(side, blocks)| pair.start_command(side, Command::Verify(blocks)));
    pair.run_for(millis(500));
    let found = asked.map(|id| match pair.take_answer(id) {
        Some(Ok(Answer::Verified(it))) => (it.compared_blocks, it.repaired_blocks),
        other => panic!("{other:?}"),
    });
    assert_eq!(found, [(3, 0), (17, 0), (1, 1), (4, 0)]);
}
