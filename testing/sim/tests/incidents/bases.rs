//! A divergence keeps its base: the version that both sides had when they parted.

use twinvol_mirror::{BaseInfo, Command, CopyId, Export, Notice, Problem, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{
    Image, copies, filled_pair, filled_with, heal_until_both_versions_are_whole, image, millis,
    only_copy, paused_resync, promote, restart_without_its_last_writes, tight_pair, volume, wins,
};

#[track_caller]
fn assert_base(pair: &mut Pair, side: Side, base: BaseInfo, expected: &Image) {
    let BaseInfo::Whole(id) = base else { panic!("{side} has {base:?}") };
    assert_eq!(pair.image_on_disk(side, Export::Copy(id)), *expected, "on {side}");
}

#[track_caller]
fn assert_base_of_sides(pair: &mut Pair, expected: &Image) {
    pair.run_for(millis(500));
    for side in Side::BOTH {
        let base = pair.node(side).unwrap().base_of_sides().expect("it has diverged");
        assert_base(pair, side, base, expected);
    }
}

#[track_caller]
fn assert_base_of_copy(pair: &mut Pair, copy: CopyId, expected: &Image) {
    for side in Side::BOTH {
        let base = copies(pair, side).iter().find(|it| it.id == copy).unwrap().base;
        assert_base(pair, side, base, expected);
    }
}

#[track_caller]
fn assert_base_outlasts_resolve(mut pair: Pair, winner: Side, expected: &Image) {
    heal_until_both_versions_are_whole(&mut pair);
    assert_base_of_sides(&mut pair, expected);
    let copy = pair.resolve(winner, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    assert_base_of_copy(&mut pair, copy, expected);
    pair.check_no_leaks();
}

/// A has written blocks 1 and 2, and B blocks 2 and 3. They have not met since.
fn split(seed: u64) -> (Pair, Image) {
    let mut pair = filled_pair(seed);
    let base = volume(&mut pair, A);
    pair.split_writing(A, &[1, 2], &[2, 3]);
    (pair, base)
}

fn used_blocks(pair: &Pair, side: Side) -> u64 {
    pair.status(side).used_bytes / 4096
}

#[test]
fn a_base_outlasts_power_losses_flaps_a_second_divergence_and_two_new_disks() {
    let (mut pair, first_base) = split(1);
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    for block in 4..8 {
        heal_until_both_versions_are_whole(&mut pair);
        pair.split_writing(A, &[block], &[block + 1]);
    }
    heal_until_both_versions_are_whole(&mut pair);
    let first = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    (0..32).for_each(|block| _ = pair.write(B, block));

    let second_base = volume(&mut pair, A);
    pair.split_writing(A, &[1, 9], &[9, 10]);
    heal_until_both_versions_are_whole(&mut pair);
    let second = pair.resolve(B, true).unwrap().unwrap();
    for side in Side::BOTH {
        pair.heal_until(State::Connected);
        pair.empty_disk(side);
        pair.start(side);
    }
    pair.heal_until(State::Connected);
    assert_base_of_copy(&mut pair, first, &first_base);
    pair.command(A, Command::Release(first)).unwrap();
    assert_base_of_copy(&mut pair, second, &second_base);
    pair.check_no_leaks();
}

#[test]
fn a_write_in_flight_that_only_one_disk_got_is_in_neither_nodes_base() {
    for (seed, (side, winner)) in (0..).zip([(A, A), (A, B), (B, A), (B, B)]) {
        let mut pair = filled_pair(seed);
        let base = volume(&mut pair, A);
        restart_without_its_last_writes(&mut pair, side, |pair| {
            pair.begin_write(A, 5);
            pair.run_for(millis(50));
            pair.cut_link();
        });
        pair.split_writing(A, &[1, 2], &[2, 3]);
        assert_eq!(pair.read(side, 5), base[5]);
        assert_ne!(pair.read(side.peer(), 5), base[5], "the write was to reach one disk");
        assert_base_outlasts_resolve(pair, winner, &base);
    }
}

/// U600.
#[test]
fn a_base_that_a_full_disk_cannot_complete_does_not_end_each_link() {
    for (seed, reserve_blocks) in (0..).zip([None, Some(0), Some(20), Some(200)]) {
        let setup = Setup { reserve_blocks, ..Setup::new(seed, Layout::dense(300)) };
        let mut pair = filled_with(setup);
        // B will write only where the base is empty, so to give that up would free nothing.
        crate::trim(&mut pair, B, 7);
        let base = volume(&mut pair, A);
        restart_without_its_last_writes(&mut pair, A, |pair| {
            pair.begin_write(A, 5);
            pair.run_for(millis(50));
            pair.cut_link();
        });
        pair.split_writing(A, &Vec::from_iter(100..250), &[7]);
        pair.heal_link();
        crate::until_notice(&mut pair, B, |it| matches!(it, Notice::Judged { .. }));
        pair.limit_disk(B, Some(0));
        pair.run_for(millis(5000));
        pair.take_notices();
        pair.run_for(millis(3000));
        let is_lost = |it: &Notice| matches!(it, Notice::LinkLost { .. });
        assert!(!crate::noticed(&mut pair, is_lost), "the nodes meet for ever");

        pair.limit_disk(B, None);
        heal_until_both_versions_are_whole(&mut pair);
        assert_base_of_sides(&mut pair, &base);
    }
}

#[test]
fn a_write_through_the_peer_in_a_resync_is_in_the_base_of_a_later_divergence() {
    for winner in Side::BOTH {
        let mut pair = paused_resync(2, A);
        let through = pair.write(B, 7);
        pair.run_for(millis(500));
        pair.separate();
        // A client that has seen the peer's volume is not served from this one.
        pair.power_cycle(B);
        let base = volume(&mut pair, B);
        assert_eq!(base[7], through);
        pair.split_writing(A, &[7, 8], &[2, 9]);
        pair.limit_resync(None);
        assert_base_outlasts_resolve(pair, winner, &base);
    }
}

#[test]
fn a_power_loss_at_any_step_of_a_resolve_leaves_the_base_on_both_disks() {
    for steps in 0..150 {
        let (mut pair, base) = split(steps);
        heal_until_both_versions_are_whole(&mut pair);
        pair.start_command(
            A,
            Command::Resolve(wins(Side::BOTH[usize::from(steps % 4 > 1)], steps % 3 == 0)),
        );
        let limit = pair.now() + millis(1000);
        (0..steps).for_each(|_| _ = pair.step(limit));
        pair.power_cycle(Side::BOTH[usize::from(steps % 2 == 1)]);
        pair.settle();
        let copy = only_copy(&pair, A).id;
        assert_base_of_copy(&mut pair, copy, &base);
    }
}

#[test]
fn a_node_whose_peer_is_gone_has_the_base_of_its_replica_and_of_what_a_promotion_sets_aside() {
    let (mut pair, base) = split(3);
    heal_until_both_versions_are_whole(&mut pair);
    pair.separate();
    let replica = only_copy(&pair, A);
    assert_base(&mut pair, A, replica.base, &base);
    let own = volume(&mut pair, A);
    let copy = promote(&mut pair, A, replica.id, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    assert_eq!(image(&mut pair, B, Export::Copy(copy)), own);
    assert_base_of_copy(&mut pair, copy, &base);
}

#[test]
fn flaps_keep_one_base_and_it_goes_once_the_pair_is_level() {
    let mut pair = paused_resync(4, A);
    for _ in 0..20 {
        pair.split_writing(A, &[1, 2, 3], &[]);
        pair.heal_until(State::Resyncing);
    }
    pair.until(|world| world.node(A).unwrap().is_at_rest());
    assert_eq!(pair.versions_on_disk(A), 2);
    pair.limit_resync(None);
    pair.heal_until(State::Connected);
    pair.run_for(millis(3000));
    assert_eq!((pair.versions_on_disk(A), used_blocks(&pair, A)), (1, 32));
}

#[test]
fn a_full_disk_gives_up_its_base_before_a_snapshot_or_a_sale_and_says_so() {
    let mut pair = tight_pair(5);
    let base = volume(&mut pair, A);
    pair.split_writing(A, &Vec::from_iter(0..32), &[2]);
    pair.command(A, Command::Snapshot("kept".into())).unwrap();
    pair.run_for(millis(3000));
    pair.limit_disk(A, Some(0));
    let versions = pair.versions_on_disk(A);
    (0..24).for_each(|block| _ = pair.write(A, block));
    // How much room the store had reserved by then depends on its timing.
    for block in (24..32).cycle().take(200) {
        if pair.versions_on_disk(A) == versions {
            pair.write(A, block);
        }
    }
    assert_eq!(pair.snapshots(A).len(), 1);

    pair.limit_disk(A, None);
    heal_until_both_versions_are_whole(&mut pair);
    pair.resolve(A, false).unwrap();
    pair.heal_until(State::Connected);
    assert_eq!(only_copy(&pair, A).base, BaseInfo::GivenUp);
    let on_b = only_copy(&pair, B).base;
    assert_base(&mut pair, B, on_b, &base);
}

/// Q95. Each disk has room for the volume and the replica, but not for the base as well.
#[test]
fn a_base_gives_way_to_the_replica_before_any_disk_counts_as_full() {
    let setup = Setup { reserve_blocks: Some(20), ..Setup::new(1, Layout::dense(600)) };
    let (mut pair, all) = (filled_with(setup), Vec::from_iter(0..600));
    Side::BOTH.into_iter().for_each(|side| pair.limit_disk(side, Some(1000)));
    pair.split_writing(A, &all, &all);
    pair.run_for(millis(1000));
    heal_until_both_versions_are_whole(&mut pair);
    assert!(!crate::noticed(&mut pair, |it| matches!(it, Notice::DiskFull)));
    pair.resolve(A, false).unwrap();
    pair.heal_until(State::Connected);
    assert_eq!(only_copy(&pair, A).base, BaseInfo::GivenUp);
}

/// The same disks, and a divergence of one block that both have fetched.
fn diverged_without_room_for_base(has_snapshot: bool) -> (Pair, Vec<u32>) {
    let setup = Setup { reserve_blocks: Some(20), ..Setup::new(1, Layout::dense(600)) };
    let mut pair = filled_with(setup);
    Side::BOTH.into_iter().for_each(|side| pair.limit_disk(side, Some(1000)));
    if has_snapshot {
        pair.command(A, Command::Snapshot("night".into())).unwrap();
    }
    pair.split_writing(A, &[0], &[0]);
    heal_until_both_versions_are_whole(&mut pair);
    pair.run_for(millis(1000));
    (pair, Vec::from_iter(0..600))
}

#[track_caller]
fn assert_both_versions_arrive_with_no_disk_full(mut pair: Pair) {
    let [on_a, on_b] = Side::BOTH.map(|side| volume(&mut pair, side));
    heal_until_both_versions_are_whole(&mut pair);
    assert!(!crate::noticed(&mut pair, |it| matches!(it, Notice::DiskFull)));
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    for side in Side::BOTH {
        assert_eq!(volume(&mut pair, side), on_a);
        assert_eq!(image(&mut pair, side, Export::Copy(copy)), on_b);
    }
}

/// Q95. The replica shares the base's blocks, so it frees nothing at first to give that up.
#[test]
fn a_base_gives_way_to_the_replica_after_a_second_cut() {
    let (mut pair, all) = diverged_without_room_for_base(false);
    pair.split_writing(A, &all, &all);
    pair.run_for(millis(1000));
    assert_both_versions_arrive_with_no_disk_full(pair);
}

/// Q95.
#[test]
fn a_base_gives_way_to_a_replica_that_grows_while_the_link_is_up() {
    let (mut pair, all) = diverged_without_room_for_base(false);
    for block in all {
        Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, block));
    }
    pair.run_for(millis(1000));
    assert_both_versions_arrive_with_no_disk_full(pair);
}

/// Q95. The snapshot shares its blocks with the replica too, so it holds no room of its own at first.
#[test]
fn a_snapshot_gives_way_to_the_replica_after_a_second_cut() {
    let (mut pair, all) = diverged_without_room_for_base(true);
    pair.split_writing(A, &all, &all);
    pair.heal_link();
    pair.run_for(millis(20_000));
    assert_eq!(pair.status(A).missing_blocks, 0, "the disks stay full");
    assert_both_versions_arrive_with_no_disk_full(pair);
}

/// Q95.
#[test]
fn a_snapshot_gives_way_to_a_replica_that_grows_while_the_link_is_up() {
    let (mut pair, all) = diverged_without_room_for_base(true);
    for block in all {
        Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, block));
    }
    pair.run_for(millis(1000));
    assert_both_versions_arrive_with_no_disk_full(pair);
}

/// Both have overwritten so many blocks in a second cut, and the disks have too little room for two whole volumes.
fn full_beside_snapshot(blocks: usize) -> Pair {
    let (mut pair, all) = diverged_without_room_for_base(true);
    pair.split_writing(A, &all[..blocks], &all[..blocks]);
    pair.run_for(millis(10_000));
    Side::BOTH.into_iter().for_each(|side| pair.limit_disk(side, Some(80)));
    pair.run_for(millis(1500));
    pair.heal_link();
    pair.run_for(millis(20_000));
    for side in Side::BOTH {
        assert!(crate::has_problem(&pair, side, Problem::DiskFull));
        assert_eq!(pair.snapshots(side).len(), 1);
    }
    pair
}

/// Q95. With 300 more they hold two volumes, and not three.
#[test]
fn a_replica_with_a_snapshot_in_its_way_is_fetched_once_the_disks_have_more_room() {
    for (room, snapshots) in [(None, 1), (Some(300), 0)] {
        let mut pair = full_beside_snapshot(400);
        Side::BOTH.into_iter().for_each(|side| pair.limit_disk(side, room));
        pair.run_for(millis(3000));
        pair.take_notices();
        heal_until_both_versions_are_whole(&mut pair);
        assert_eq!(pair.snapshots(A).len(), snapshots);
        assert_both_versions_arrive_with_no_disk_full(pair);
    }
}

/// Q95. It stays as a spare, which shares its blocks with the replica in the same way.
#[test]
fn a_replica_with_a_snapshot_in_its_way_is_fetched_once_that_is_released() {
    let mut pair = full_beside_snapshot(400);
    let id = pair.snapshots(A)[0].id;
    pair.command(A, Command::Release(id)).unwrap();
    pair.run_for(millis(10_000));
    pair.take_notices();
    assert_both_versions_arrive_with_no_disk_full(pair);
}

/// Q95. So does a copy.
#[test]
fn a_replica_with_a_copy_in_its_way_is_fetched_once_that_is_released() {
    let (mut pair, all) = diverged_without_room_for_base(false);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.split_writing(A, &[0], &[0]);
    heal_until_both_versions_are_whole(&mut pair);
    pair.split_writing(A, &all, &all);
    pair.heal_link();
    pair.run_for(millis(20_000));
    assert!(Side::BOTH.iter().all(|&side| crate::has_problem(&pair, side, Problem::DiskFull)));
    pair.command(A, Command::Release(copy)).unwrap();
    pair.run_for(millis(10_000));
    pair.take_notices();
    assert_both_versions_arrive_with_no_disk_full(pair);
}

#[track_caller]
fn assert_no_base_before_or_after_resolve(mut pair: Pair, winner: Side) {
    heal_until_both_versions_are_whole(&mut pair);
    pair.run_for(millis(500));
    assert_eq!(Side::BOTH.map(|it| pair.node(it).unwrap().base_of_sides()), [None; 2]);
    let copy = pair.resolve(winner, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    for side in Side::BOTH {
        let base = copies(&pair, side).iter().find(|it| it.id == copy).unwrap().base;
        assert_eq!(base, BaseInfo::NeverHad);
    }
}

/// U360. Both sides have B's block 3, which the first base lacks.
#[test]
fn a_merge_and_its_promoted_loser_have_no_base() {
    let (mut pair, first_base) = split(6);
    heal_until_both_versions_are_whole(&mut pair);
    let loser = pair.resolve(A, true).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.separate();
    promote(&mut pair, B, loser, false).unwrap();
    pair.write(A, 9);
    assert_eq!(pair.read(A, 3), pair.read(B, 3));
    assert_base_of_copy(&mut pair, loser, &first_base);
    assert!(copies(&pair, B).iter().all(|it| it.id == loser || it.base == BaseInfo::NeverHad));
    assert_no_base_before_or_after_resolve(pair, A);
}

#[test]
fn a_winner_and_its_promoted_loser_have_their_base_again() {
    let (mut pair, base) = split(7);
    heal_until_both_versions_are_whole(&mut pair);
    let loser = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.separate();
    promote(&mut pair, A, loser, false).unwrap();
    pair.write(B, 9);
    assert_base_outlasts_resolve(pair, A, &base);
}

/// U360. Both lives have the write to block 1, which the other node's cut lacks.
#[test]
fn the_two_lives_of_a_machine_that_is_restored_with_its_memory_have_no_base() {
    for (side, winner) in [(A, A), (A, B), (B, A), (B, B)] {
        let mut pair = filled_pair(8);
        pair.separate();
        pair.write(side.peer(), 20);
        pair.kill(side);
        let snapshot = pair.back_up(side);
        let live = |pair: &mut Pair, block| {
            pair.start_in_generation(side, 7);
            [1, block].into_iter().for_each(|it| _ = pair.write(side, it));
        };
        live(&mut pair, 2);
        heal_until_both_versions_are_whole(&mut pair);
        pair.separate();
        pair.restore(&snapshot);
        live(&mut pair, 3);
        assert_no_base_before_or_after_resolve(pair, winner);
    }
}

/// U360 and U362. The history still shows that both sides have the first base, and no longer that they have block 5.
#[test]
fn a_backup_that_the_history_has_forgotten_has_no_base_on_either_node() {
    let mut setup = Setup::new(9, Layout::dense(32));
    setup.config.history_generations = 8;
    let mut pair = Pair::level_with(setup);
    pair.split_writing(A, &[1, 2], &[2, 3]);
    heal_until_both_versions_are_whole(&mut pair);
    pair.resolve(A, false).unwrap();
    let sell_in_cuts = |pair: &mut Pair, cuts, block| {
        for _ in 0..cuts {
            pair.heal_until(State::Connected);
            pair.split_writing(A, &[block], &[]);
        }
        pair.heal_until(State::Connected);
    };
    sell_in_cuts(&mut pair, 2, 5);
    let backup = pair.back_up(B);
    sell_in_cuts(&mut pair, 20, 6);
    pair.separate();
    pair.restore(&backup);
    pair.start(B);
    let _if_it_knows_of_the_restore = pair.command(B, Command::Accept);
    pair.write(B, 7);
    assert_no_base_before_or_after_resolve(pair, A);
}

/// U601. The write brings along the rest of the source's block 1, which the volume from before the cut lacks.
#[test]
fn sides_have_no_base_if_one_has_lost_a_write_that_the_other_made_through_it() {
    for (source, winner) in [(A, A), (A, B), (B, A), (B, B)] {
        let mut pair = paused_resync(3, source);
        pair.run_for(millis(1500));
        let (backup, cell) = (pair.back_up(source), pair.layout().block(1).start);
        let through = pair.start_write(source.peer(), cell..cell + 1);
        pair.wait_for(through).unwrap();
        pair.run_for(millis(1500));
        pair.separate();
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        pair.start(source);
        pair.limit_resync(None);
        assert_no_base_before_or_after_resolve(pair, winner);
    }
}
