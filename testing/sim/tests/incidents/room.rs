//! Room goes to sales first, and nothing is dropped without proof.

use twinvol_mirror::{Command, CopyId, Export, Notice, Problem, Refusal, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, WriteId};

use crate::{
    blocks_copied, copies, has_problem, heal_until_both_versions_are_whole, image, is_kept, millis,
    noticed, only_copy, promote, volume,
};

/// A and B are apart, and `side`'s peer has written blocks 0 to 99.
fn split(side: Side, reserve_blocks: Option<u32>) -> Pair {
    let mut pair = Pair::level_with(Setup { reserve_blocks, ..Setup::new(1, Layout::dense(400)) });
    pair.split_writing(side.peer(), &Vec::from_iter(0..100), &[]);
    pair
}

/// `side` sells until its disk is full. Returns each block that it wrote, with its sale.
fn sell_out(pair: &mut Pair, side: Side) -> Vec<(u32, WriteId)> {
    let sales = (101..400).map_while(|block| Some((block, pair.try_write(side, block).ok()?)));
    let sales = Vec::from_iter(sales);
    assert_eq!(pair.try_write(side, 399), Err(RequestError::NoSpace));
    sales
}

#[test]
fn a_fetch_that_does_not_fit_beside_the_reserve_waits_and_leaves_the_room_to_sales() {
    for side in Side::BOTH {
        let mut pair = split(side, Some(150));
        pair.write(side, 100);
        pair.limit_disk(side, Some(150));
        pair.run_for(millis(1500));
        pair.heal_until(State::Diverged);
        pair.run_for(millis(3000));
        assert!(has_problem(&pair, side, Problem::DiskFull));
        assert_eq!(pair.status(side).counters.resync_bytes_received_total, 0);
        pair.separate();
        (101..221).for_each(|block| _ = pair.write(side, block));

        pair.limit_disk(side, None);
        heal_until_both_versions_are_whole(&mut pair);
        assert!(!has_problem(&pair, side, Problem::DiskFull));
        pair.settle();
    }
}

#[test]
fn a_fetch_that_ends_in_a_switch_may_use_the_reserve() {
    for side in Side::BOTH {
        let mut pair = split(side, Some(150));
        pair.limit_disk(side, Some(150));
        pair.run_for(millis(1500));
        pair.heal_until(State::Connected);
        assert_eq!(blocks_copied(&pair), 100);
    }
}

/// `side` has a whole replica of its peer's hundred blocks, and its disk grows no more.
fn full_beside_a_replica(side: Side) -> Pair {
    let mut pair = split(side, None);
    pair.write(side, 100);
    heal_until_both_versions_are_whole(&mut pair);
    pair.limit_disk(side, Some(0));
    pair
}

fn is_given_up(notice: &Notice) -> bool {
    matches!(notice, Notice::ReplicaGivenUp { .. })
}

#[test]
fn a_replica_is_given_up_before_a_sale_fails() {
    for side in Side::BOTH {
        let mut pair = full_beside_a_replica(side);
        let theirs = volume(&mut pair, side.peer());
        let sales = sell_out(&mut pair, side);
        assert!(sales.len() >= 100 && noticed(&mut pair, is_given_up), "{} sales", sales.len());
        assert!(pair.status(side.peer()).unmirrored_blocks >= 100);

        pair.limit_disk(side, None);
        heal_until_both_versions_are_whole(&mut pair);
        pair.resolve(side, true).unwrap();
        pair.heal_and_settle();
        assert_eq!(volume(&mut pair, side)[..100], theirs[..100]);
        assert!(sales.into_iter().all(|(block, sale)| pair.read(side.peer(), block) == sale));
    }
}

/// The smallest frames, which the other tests have, can make a snapshot alone outgrow its reserve.
#[test]
fn a_replica_is_given_up_however_the_journal_stands_when_the_disk_fills() {
    for seed in 1..=40 {
        let mut setup = Setup::new(seed, Layout::dense(400));
        setup.config.store.dump_frame_bytes = 4096;
        let mut pair = Pair::level_with(setup);
        pair.split_writing(B, &Vec::from_iter(0..100), &[100]);
        heal_until_both_versions_are_whole(&mut pair);
        pair.limit_disk(A, Some(0));
        let sales = sell_out(&mut pair, A).len();
        assert!(sales >= 100, "{sales} sales with seed {seed}");
    }
}

#[test]
fn a_node_that_gave_up_its_replica_knows_what_is_lost_if_the_peers_disk_dies() {
    for side in Side::BOTH {
        let mut pair = full_beside_a_replica(side);
        sell_out(&mut pair, side);
        pair.set_memo_goes_too(true);
        pair.empty_disk(side.peer());
        pair.heal_and_settle();
        // With the peer's memo gone, nothing shows that it had written no more than this node knew.
        let losses = pair.status(side).losses;
        assert!(losses.iter().any(|it| it.node == side.peer().name() && it.blocks.is_none()));
    }
}

#[test]
fn without_the_link_the_replica_stays() {
    for side in Side::BOTH {
        let mut pair = full_beside_a_replica(side);
        let theirs = volume(&mut pair, side.peer());
        pair.separate();
        sell_out(&mut pair, side);
        assert!(!noticed(&mut pair, is_given_up) && copies(&pair, side)[0].replica);
        pair.empty_disk(side.peer());
        pair.heal_and_settle();
        for (block, sale) in (0..100).zip(theirs) {
            assert!(is_kept(&mut pair, side.peer(), block, sale));
        }
    }
}

/// The copy used to give up all but its marked blocks, though nothing proved that only those were
/// its own.
#[test]
fn a_full_disk_keeps_a_sale_that_only_a_copy_has() {
    let mut pair = Pair::level_with(Setup::new(4, Layout::dense(128)));
    let fill = |pair: &mut Pair, side| {
        pair.limit_disk(side, Some(0));
        assert!((2..128).any(|block| pair.try_write(side, block).is_err()));
    };
    let backup = pair.back_up(B);
    let sale = pair.write(A, 0);
    (0..4).for_each(|_| _ = pair.write(A, 1));
    pair.run_for(millis(500));

    // B goes back to before the sale, and sells alone until its disk is so full that a sync fails.
    pair.separate();
    pair.restore(&backup);
    pair.start(B);
    fill(&mut pair, B);
    pair.refuse_on_disk(B, 100);
    pair.start_command(B, Command::Unfence);
    pair.run_for(millis(100));
    pair.refuse_on_disk(B, 0);
    pair.run_for(millis(3000));
    pair.heal_link();
    pair.run_for(millis(3000));

    // `resolve` is refused for lack of room, so the operator chooses B's version with `promote`.
    assert_eq!(pair.resolve(B, false), Err(Refusal::NoSpace));
    pair.separate();
    let replica = only_copy(&pair, A).id;
    promote(&mut pair, A, replica, false).unwrap();
    assert!(is_kept(&mut pair, A, 0, sale));
    fill(&mut pair, A);
    assert!(Side::BOTH.iter().any(|&side| is_kept(&mut pair, side, 0, sale)), "it is on no disk");
}

/// A has won, and both nodes have the copy of B's version.
fn with_a_copy(seed: u64) -> (Pair, CopyId, Vec<WriteId>) {
    given_a_copy(crate::tight_pair(seed))
}

fn given_a_copy(mut pair: Pair) -> (Pair, CopyId, Vec<WriteId>) {
    pair.split_writing(A, &[1, 2], &[2, 3]);
    heal_until_both_versions_are_whole(&mut pair);
    let losers = volume(&mut pair, B);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.run_for(millis(100));
    (pair, copy, losers)
}

/// Returns whether every write was taken.
fn overwrite_on_a_full_disk(pair: &mut Pair, side: Side) -> bool {
    pair.limit_disk(side, Some(0));
    let sales = Vec::from_iter((0..32).map(|block| pair.try_write(side, block)));
    assert!(sales.iter().all(|it| matches!(it, Ok(_) | Err(RequestError::NoSpace))), "{sales:?}");
    sales.iter().all(Result::is_ok)
}

#[test]
fn of_two_full_disks_one_keeps_the_whole_copy() {
    for (seed, is_linked) in (0..20).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut pair, copy, losers) = with_a_copy(seed);
        if !is_linked {
            pair.separate();
        }
        pair.limit_disk(B, Some(0));
        // What the second node gives up is room for sales, through either node if they are linked.
        let seller = if is_linked { A } else { B };
        for side in Side::BOTH {
            assert!(overwrite_on_a_full_disk(&mut pair, side) || side != seller, "seed {seed}");
        }
        assert!(noticed(&mut pair, |it| matches!(it, Notice::SurroundingsGivenUp { .. })));
        if is_linked {
            pair.run_for(millis(1500));
        }
        pair.write(seller, 31);
        Side::BOTH.into_iter().for_each(|side| pair.limit_disk(side, None));
        pair.separate();
        assert_eq!(image(&mut pair, A, Export::Copy(copy)), losers);
    }
}

/// Open: what is left of S9.
#[test]
#[should_panic = "the first node fails a sale"]
fn a_waiting_copy_stops_no_sale_in_a_cut() {
    let (mut pair, ..) = with_a_copy(3);
    pair.separate();
    assert!(overwrite_on_a_full_disk(&mut pair, A), "the first node fails a sale");
}

/// N490.
#[test]
fn one_node_keeps_the_whole_copy_if_either_is_rolled_back_in_a_cut() {
    for restored in Side::BOTH {
        let setup = Setup { reserve_blocks: Some(64), ..crate::tight(3) };
        let (mut pair, ..) = given_a_copy(crate::filled_with(setup));
        pair.write(A, 1);
        pair.run_for(millis(5000));
        let backup = pair.back_up(restored);
        Side::BOTH.into_iter().for_each(|side| pair.limit_disk(side, Some(0)));
        pair.run_for(millis(3000));
        pair.write(A, 1);
        pair.separate();
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        pair.start(restored);
        pair.run_for(millis(3000));
        Side::BOTH.into_iter().for_each(|side| _ = overwrite_on_a_full_disk(&mut pair, side));
        let given_up = Side::BOTH.map(|side| only_copy(&pair, side).unreadable_blocks);
        assert!(given_up.contains(&0) && given_up != [0, 0], "{given_up:?} blocks were given up");
    }
}

#[test]
fn the_room_that_a_copy_gives_up_serves_sales_without_a_pause() {
    for seed in 0..40 {
        let (mut pair, ..) = with_a_copy(seed);
        pair.limit_disk(B, Some(0));
        Side::BOTH.into_iter().for_each(|side| _ = overwrite_on_a_full_disk(&mut pair, side));
        let sale = pair.try_write(A, 31);
        assert_ne!(sale, Err(RequestError::NoSpace), "a sale is refused beside free slots");
    }
}

/// B's disk is full, and its copy has given up its surroundings.
fn with_a_shrunk_copy(seed: u64) -> (Pair, CopyId, Vec<WriteId>) {
    let setup = Setup { reserve_blocks: Some(4), ..crate::tight(seed) };
    let mut pair = Pair::level_with(setup);
    (0..32).for_each(|block| _ = pair.write(A, block));
    pair.split_writing(A, &[1], &[2]);
    heal_until_both_versions_are_whole(&mut pair);
    let (losers, copy) = (volume(&mut pair, B), pair.resolve(A, false).unwrap().unwrap());
    pair.heal_until(State::Connected);
    pair.run_for(millis(100));
    overwrite_on_a_full_disk(&mut pair, B);
    pair.run_for(millis(3000));
    (pair, copy, losers)
}

#[test]
fn what_a_copy_gave_up_counts_as_on_one_disk_until_there_is_room_to_fetch_it_again() {
    for (seed, restarts) in [(13, false), (14, true)] {
        let (mut pair, copy, losers) = with_a_shrunk_copy(seed);
        let given_up = only_copy(&pair, B).unreadable_blocks;
        assert!(given_up > 0);
        assert!(pair.status(A).unmirrored_blocks >= given_up);
        assert!(pair.status(B).peer_unmirrored_blocks >= given_up);
        assert!(has_problem(&pair, A, Problem::PeerBlocksLost));
        if restarts {
            pair.separate();
            Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
            pair.run_for(millis(3000));
            assert!(pair.status(A).unmirrored_blocks >= given_up);
            pair.heal_link();
        }

        pair.limit_disk(B, None);
        pair.run_for(millis(5000));
        (0..32).for_each(|block| _ = pair.write(A, block));
        assert_eq!(
            (pair.status(A).unmirrored_blocks, pair.status(B).peer_unmirrored_blocks),
            (0, 0)
        );
        assert!(!has_problem(&pair, A, Problem::PeerBlocksLost));
        pair.separate();
        pair.power_cycle(B);
        assert_eq!(image(&mut pair, B, Export::Copy(copy)), losers);
    }
}

#[test]
fn to_ask_a_new_disk_for_them_in_vain_is_a_loss_but_no_bar_to_a_promotion() {
    for promotes in [false, true] {
        let (mut pair, copy, losers) = with_a_shrunk_copy(15);
        pair.limit_resync(Some(0));
        pair.limit_disk(B, None);
        pair.until(|world| world.node(B).unwrap().status().missing_blocks > 0);
        assert_eq!(pair.status(B).peer_unmirrored_blocks, only_copy(&pair, B).unreadable_blocks);
        pair.empty_disk(A);
        pair.run_for(millis(2000));
        if promotes {
            promote(&mut pair, B, copy, true).unwrap();
            assert_eq!(pair.read(B, 2), losers[2]);
        }
        pair.start(A);
        pair.limit_resync(None);
        pair.heal_until(State::Connected);
        pair.run_for(millis(1000));
        for side in Side::BOTH {
            assert_eq!(pair.read_copy(side, copy, 2), losers[2]);
            let losses = pair.status(side).losses;
            let listed = crate::copies(&pair, side).into_iter().find(|it| it.id == copy).unwrap();
            assert!(losses.len() == 1 && losses[0].blocks >= Some(listed.unreadable_blocks));
        }
    }
}

/// K10. The second node takes the keeper's death for a cut.
#[test]
fn what_a_copy_gives_up_after_its_keeper_has_died_is_a_loss_and_fails_verify() {
    let (mut pair, _, _) = with_a_copy(17);
    pair.empty_disk(A);
    pair.run_for(millis(3000));
    overwrite_on_a_full_disk(&mut pair, B);
    pair.limit_disk(B, None);
    pair.start(A);
    pair.heal_until(State::Connected);
    pair.run_for(millis(3000));
    for side in Side::BOTH {
        let (gone, losses) = (only_copy(&pair, side).unreadable_blocks, pair.status(side).losses);
        assert!(gone > 1 && losses.len() == 1 && losses[0].blocks >= Some(gone), "{losses:?}");
        let answer = pair.command(side, twinvol_mirror::Command::Verify(0..u32::MAX));
        let Ok(twinvol_mirror::Answer::Verified(found)) = answer else { panic!("{answer:?}") };
        assert_eq!(found.damaged_copy_blocks, gone);
    }
}

#[test]
fn a_shrunk_copy_gives_up_no_more_once_its_keepers_disk_is_known_to_be_out() {
    let mut pair = Pair::level_with(Setup { reserve_blocks: Some(4), ..crate::tight(18) });
    (0..32).for_each(|block| _ = pair.write(A, block));
    pair.split_writing(A, &[1], &[2]);
    heal_until_both_versions_are_whole(&mut pair);
    let (losers, copy) = (volume(&mut pair, B), pair.resolve(A, false).unwrap().unwrap());
    pair.heal_until(State::Connected);
    pair.limit_disk(B, Some(0));
    (0..31).for_each(|block| _ = pair.try_write(B, block));
    pair.run_for(millis(3000));
    assert!(only_copy(&pair, B).unreadable_blocks > 0);
    pair.break_disk(A);
    _ = pair.try_write(B, 0);
    pair.run_for(millis(3000));
    pair.limit_disk(B, None);
    pair.run_for(millis(3000));
    pair.write(B, 31);
    pair.run_for(millis(100));
    assert_eq!(pair.read_copy(B, copy, 31), losers[31]);
}

/// K10.
#[test]
fn a_copy_gives_up_nothing_while_its_keeper_is_known_to_have_a_damaged_block() {
    let (mut pair, copy, losers) = with_a_copy(16);
    crate::trim(&mut pair, A, 31);
    pair.run_for(millis(3000));
    assert!(pair.damage_block(A, 31, true));
    pair.fail_reads_of_data(B, true);
    pair.try_read(A, Export::Copy(copy), 31).unwrap_err();
    pair.run_for(millis(1000));
    pair.separate();
    pair.fail_reads_of_data(B, false);
    pair.power_cycle(B);
    overwrite_on_a_full_disk(&mut pair, B);
    assert_eq!(pair.read_copy(B, copy, 31), losers[31]);
}

#[test]
fn a_shrunk_copy_gives_up_no_more_once_there_is_room() {
    let (mut pair, copy, losers) = with_a_copy(18);
    pair.separate();
    pair.limit_disk(B, Some(0));
    (0..31).for_each(|block| _ = pair.write(B, block));
    assert!(only_copy(&pair, B).unreadable_blocks > 0);
    pair.limit_disk(B, None);
    pair.run_for(millis(3000));
    pair.write(B, 31);
    pair.run_for(millis(100));
    assert_eq!(pair.read_copy(B, copy, 31), losers[31]);
}

/// Open: what is left of K10.
#[test]
#[should_panic = "the copy has holes"]
fn a_copy_outlasts_a_full_disk_and_a_dead_one() {
    let (mut pair, ..) = with_a_copy(17);
    pair.empty_disk(A);
    pair.run_for(millis(3000));
    overwrite_on_a_full_disk(&mut pair, B);
    assert_eq!(only_copy(&pair, B).unreadable_blocks, 0, "the copy has holes");
}

/// Open: what is left of K18.
#[test]
#[should_panic = "neither node has it"]
fn a_block_outlasts_rot_after_a_full_disk_has_given_it_up() {
    let mut pair = full_beside_a_replica(B);
    sell_out(&mut pair, B);
    pair.until(|world| world.damage_block(A, 5, true));
    assert!(pair.try_read(A, Export::Volume, 5).is_ok(), "neither node has it");
}

/// K18. B has overwritten 300 old blocks, which go before any of A's sales.
#[test]
fn one_sale_costs_a_full_disk_only_a_part_of_its_replica() {
    let setup = Setup { reserve_blocks: Some(100), ..Setup::new(1, Layout::dense(2000)) };
    let mut pair = Pair::level_with(setup);
    (1000..1300).for_each(|block| _ = pair.write(A, block));
    pair.split_writing(A, &Vec::from_iter(0..300), &Vec::from_iter(1000..1300));
    heal_until_both_versions_are_whole(&mut pair);
    let sales = Vec::from_iter((0..300).map(|block| pair.read(A, block)));
    pair.limit_disk(B, Some(0));
    pair.run_for(millis(1500));
    let mut blocks = 1300..2000;
    assert!(blocks.any(|block| {
        pair.write(B, block);
        noticed(&mut pair, is_given_up)
    }));
    pair.run_for(millis(3000));
    assert!(copies(&pair, B).iter().any(|it| it.replica), "all of the replica has gone");

    // There is room for a cut, and what is left outlasts the other disk.
    pair.separate();
    let missing = pair.status(B).missing_blocks;
    blocks.by_ref().take(100).for_each(|block| _ = pair.write(B, block));
    assert!(blocks.any(|block| pair.try_write(B, block) == Err(RequestError::NoSpace)));
    assert_eq!(pair.status(B).missing_blocks, missing, "more has gone in the cut");
    pair.power_cycle(B);
    pair.empty_disk(A);
    pair.heal_and_settle();
    let copy = only_copy(&pair, A);
    assert!(copy.partial && !pair.status(A).losses.is_empty());
    assert_eq!(Vec::from_iter((0..300).map(|block| pair.read_copy(A, copy.id, block))), sales);
}

/// T134.
#[test]
fn a_copy_gives_up_no_block_that_has_rotted_unread_on_its_linked_keeper() {
    for (seed, seller) in (10..20).flat_map(|seed| [(seed, B), (seed, A)]) {
        let (mut pair, copy, losers) = with_a_copy(seed);
        pair.run_for(millis(3000));
        assert!(pair.damage_block(A, 5, true));
        pair.limit_disk(B, Some(0));
        (0..32).for_each(|block| _ = pair.write(seller, block));
        assert!(only_copy(&pair, B).unreadable_blocks > 0);
        pair.limit_disk(B, None);
        pair.run_for(millis(5000));
        assert!(pair.try_read(A, Export::Copy(copy), 5).is_ok(), "neither node has it");
        assert_eq!(pair.read_copy(A, copy, 5), losers[5]);
    }
}

/// T134. What was about to be asked must not go unasked between two meetings.
#[test]
fn a_copy_gives_up_no_rotten_block_if_the_link_is_reset_while_its_keeper_reads() {
    for rotten in 8..32 {
        let (mut pair, copy, losers) = with_a_copy(16);
        pair.run_for(millis(3000));
        assert!(pair.damage_block(A, rotten, true));
        pair.limit_disk(B, Some(0));
        pair.set_disk_latency(A, millis(5));
        for block in 0..32 {
            let write = pair.begin_write(B, block);
            pair.run_for(millis(2));
            pair.reset_link();
            _ = pair.wait_for(write);
            pair.run_for(millis(500));
        }
        pair.limit_disk(B, None);
        pair.run_for(millis(5000));
        assert_eq!(image(&mut pair, A, Export::Copy(copy)), losers);
    }
}

/// T161.
#[test]
fn a_copy_makes_room_for_a_resync_but_only_as_much_as_helps() {
    for (behind, helps) in [(40, true), (1000, false)] {
        let mut setup = Setup { reserve_blocks: Some(4), ..Setup::new(1, Layout::dense(1400)) };
        setup.config.slice_blocks = 256;
        let mut pair = Pair::level_with(setup);
        let rewrite = |pair: &mut Pair| (0..400).for_each(|block| _ = pair.write(A, block));
        rewrite(&mut pair);
        let (mut pair, copy, losers) = given_a_copy(pair);
        rewrite(&mut pair);
        pair.limit_disk(B, Some(0));
        pair.run_for(millis(5000));
        let spare = u32::try_from(pair.node(B).unwrap().spare_bytes() / 4096).unwrap();
        pair.split_writing(A, &Vec::from_iter(400..1400.min(400 + spare + behind)), &[]);
        pair.heal_link();
        pair.run_for(millis(20_000));
        let given_up = only_copy(&pair, B).unreadable_blocks;
        assert_eq!([pair.both_are(State::Connected), given_up > 0], [helps; 2]);
        assert!(given_up < 300, "{given_up}");
        assert_eq!(image(&mut pair, A, Export::Copy(copy)), losers);
    }
}

/// T134. In a cut the keeper cannot be asked.
#[test]
fn a_block_that_one_node_gave_up_and_the_other_cannot_read_raises_the_alarm() {
    let setup = Setup { reserve_blocks: Some(4), ..crate::tight(16) };
    let (mut pair, ..) = given_a_copy(crate::filled_with(setup));
    pair.run_for(millis(3000));
    assert!(pair.damage_block(A, 5, true));
    pair.separate();
    overwrite_on_a_full_disk(&mut pair, B);
    pair.limit_disk(B, None);
    pair.heal_until(State::Connected);
    pair.run_for(millis(5000));
    for side in Side::BOTH {
        pair.power_cycle(side);
        pair.heal_until(State::Connected);
        assert!(has_problem(&pair, side, Problem::BlocksLost));
    }
}

/// T84.
#[test]
fn copies_share_their_blocks_again_when_they_grow_back() {
    for is_interrupted in [false, true] {
        let setup = Setup { reserve_blocks: Some(4), ..Setup::new(1, Layout::dense(200)) };
        let mut pair = crate::filled_with(setup);
        for round in 0..5 {
            pair.split_writing(A, &[round], &[round + 10]);
            heal_until_both_versions_are_whole(&mut pair);
            pair.resolve(A, false).unwrap();
            pair.heal_until(State::Connected);
        }
        pair.run_for(millis(100));
        pair.separate();
        pair.limit_disk(B, Some(0));
        (0..200).for_each(|block| _ = pair.write(B, block));
        assert!(copies(&pair, B).iter().all(|it| it.unreadable_blocks > 100));
        pair.limit_disk(B, Some(700));
        pair.limit_resync(Some(1 << 20));
        pair.heal_link();
        for _ in (0..10).filter(|_| is_interrupted) {
            pair.run_for(millis(400));
            pair.power_cycle(B);
        }
        pair.run_for(millis(10_000));
        let used = Side::BOTH.map(|side| pair.status(side).used_bytes);
        assert!(pair.both_are(State::Connected) && used[1] < used[0] * 11 / 10, "{used:?}");
        pair.separate();
        for export in copies(&pair, A).into_iter().map(|it| Export::Copy(it.id)) {
            assert_eq!(image(&mut pair, B, export), image(&mut pair, A, export));
        }
    }
}

fn advice_on_the_copy(pair: &Pair, side: Side) -> String {
    let mut problems = pair.status(side).problems.into_iter();
    problems.find(|it| it.contains("cannot be read here")).expect("the copy has no holes")
}

/// N156.
#[test]
fn while_they_come_back_the_advice_is_to_try_the_other_node() {
    let (mut pair, copy, losers) = with_a_shrunk_copy(16);
    pair.limit_resync(Some(0));
    pair.limit_disk(B, None);
    pair.until(|world| world.node(B).unwrap().status().missing_blocks > 0);
    let linked = advice_on_the_copy(&pair, B);
    pair.separate();
    pair.power_cycle(B);
    assert_eq!(image(&mut pair, A, Export::Copy(copy)), losers);
    for advice in [linked, advice_on_the_copy(&pair, B)] {
        assert!(advice.contains("try the other node") && !advice.contains("lacks them too"));
    }
}

#[test]
fn a_block_of_a_copy_that_rots_in_a_cut_gets_the_advice_to_try_the_other_node() {
    let (mut pair, copy, losers) = with_a_copy(16);
    pair.write(A, 31);
    pair.separate();
    pair.run_for(millis(3000));
    assert!((0..32).filter(|&block| pair.damage_block(B, block, true)).count() > 0);
    (0..32).for_each(|block| _ = pair.try_read(B, Export::Copy(copy), block));
    assert_eq!(image(&mut pair, A, Export::Copy(copy)), losers);
    assert!(advice_on_the_copy(&pair, B).contains("try the other node"));
}

/// Since each copy was made, A has overwritten 100 blocks. B has a new disk, with so much room.
fn with_a_new_disk_beside(copies: u32, room: Option<usize>) -> (Pair, Vec<CopyId>) {
    let setup = Setup { reserve_blocks: Some(4), ..Setup::new(17, Layout::dense(200)) };
    let mut pair = Pair::level_with(setup);
    (0..100).for_each(|block| _ = pair.write(A, block));
    let make = |_| {
        pair.split_writing(A, &[1], &[2]);
        heal_until_both_versions_are_whole(&mut pair);
        let copy = pair.resolve(A, false).unwrap().unwrap();
        pair.heal_until(State::Connected);
        (0..100).for_each(|block| _ = pair.write(A, block));
        copy
    };
    let copies = Vec::from_iter((0..copies).map(make));
    pair.separate();
    pair.empty_disk(B);
    pair.start(B);
    pair.limit_disk(B, room);
    pair.run_for(millis(1500));
    pair.heal_link();
    (pair, copies)
}

/// N157.
#[test]
fn a_disk_is_no_longer_full_once_the_copies_that_did_not_fit_are_released() {
    for side in Side::BOTH {
        let (mut pair, copies) = with_a_new_disk_beside(2, Some(170));
        for copy in copies {
            pair.run_for(millis(5000));
            assert!(has_problem(&pair, B, Problem::DiskFull));
            pair.command(side, Command::Release(copy)).unwrap();
        }
        pair.run_for(millis(3000));
        assert_eq!(pair.status(B).state, State::Connected);
        assert!(!has_problem(&pair, B, Problem::DiskFull), "it is still said to be full");
    }
}

/// The room that the copy wanted would keep the node from mirroring, too.
#[test]
fn a_disk_that_had_filled_up_meanwhile_is_no_longer_full_once_the_copies_are_released() {
    let (mut pair, copies) = with_a_new_disk_beside(1, Some(170));
    pair.run_for(millis(5000));
    pair.limit_disk(B, Some(0));
    assert!((100..200).any(|block| {
        pair.write(A, block);
        pair.status(A).changed_blocks > 0
    }));
    pair.run_for(millis(3000));
    assert!(has_problem(&pair, A, Problem::PeerDiskFull));
    pair.limit_disk(B, Some(60));
    pair.start_command(B, Command::Release(copies[0]));
    pair.run_for(millis(5000));
    assert_eq!(crate::copies(&pair, A), []);
    assert_eq!((pair.status(B).state, pair.status(A).unmirrored_blocks), (State::Connected, 0));
    assert!(!has_problem(&pair, B, Problem::DiskFull));
}

/// N158.
#[test]
fn all_that_a_new_disk_has_yet_to_fetch_of_a_copy_counts_as_on_one_disk() {
    let (mut pair, _) = with_a_new_disk_beside(1, Some(170));
    pair.run_for(millis(5000));
    let lacking = pair.status(B).peer_unmirrored_blocks;
    assert_eq!((lacking, pair.status(A).unmirrored_blocks), (100, 100));
    pair.separate();
    pair.power_cycle(A);
    pair.run_for(millis(3000));
    assert!(pair.status(A).unmirrored_blocks >= lacking);
    pair.limit_disk(B, None);
    pair.heal_and_settle();
    assert_eq!(pair.status(A).unmirrored_blocks, 0);
}

#[test]
fn a_copy_counts_as_on_one_disk_while_the_other_is_out_or_has_yet_to_get_it() {
    for (is_replaced, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut pair, copy, losers) = with_a_copy(12);
        pair.limit_resync(Some(0));
        pair.break_disk(A);
        pair.write(B, 1);
        if is_replaced {
            assert!(pair.attach(A, true));
        }
        pair.run_for(millis(3000));
        pair.separate();
        if restarts {
            pair.power_cycle(B);
        }
        overwrite_on_a_full_disk(&mut pair, B);
        assert_eq!(image(&mut pair, B, Export::Copy(copy)), losers);
    }
}

#[test]
fn a_volume_is_not_emptied_for_one_that_would_not_fit() {
    let mut pair =
        Pair::level_with(Setup { reserve_blocks: Some(4), ..Setup::new(1, Layout::dense(400)) });
    let sale = pair.write(A, 399);
    pair.split_writing(A, &Vec::from_iter(0..300), &[]);
    pair.limit_disk(B, Some(20));
    pair.run_for(millis(1500));
    pair.heal_link();
    pair.run_for(millis(5000));
    assert_eq!(pair.command(B, Command::Empty).map(drop), Err(Refusal::TooSmallToRefill));
    pair.separate();
    assert_eq!(pair.read(B, 399), sale);
}

/// T44. Each of the copies would fit by itself.
#[test]
fn copies_share_their_blocks_on_a_new_disk_too() {
    let setup = Setup { reserve_blocks: Some(200), ..Setup::new(1, Layout::dense(400)) };
    let mut pair = Pair::level_with(setup);
    let rewrite = |pair: &mut Pair| (0..200).for_each(|block| _ = pair.write(B, block));
    rewrite(&mut pair);
    for round in 0..6 {
        pair.split_writing(A, &[round], &[round + 10]);
        heal_until_both_versions_are_whole(&mut pair);
        pair.resolve(A, false).unwrap();
        pair.heal_until(State::Connected);
    }
    rewrite(&mut pair);
    pair.kill(A);
    pair.empty_disk(A);
    pair.limit_disk(A, Some(1100));
    pair.start(A);
    pair.limit_resync(Some(1 << 20));
    pair.run_for(millis(30_000));
    assert_eq!(pair.status(A).state, State::Connected);
    pair.separate();
    (0..100).for_each(|block| _ = pair.write(A, block));
}

/// T62.
#[test]
fn a_full_disk_mirrors_again_if_the_peer_has_trimmed_what_did_not_fit() {
    let mut pair = Pair::level_with(Setup::new(1, Layout::dense(400)));
    pair.limit_disk(B, Some(150));
    (0..400).for_each(|block| _ = pair.write(A, block));
    pair.run_for(millis(3000));
    assert_eq!(pair.status(A).state, State::Separated);
    let cells = pair.layout().block(20).start..pair.layout().cells();
    let trim = pair.start_zero(A, cells);
    pair.wait_for(trim).unwrap();
    pair.heal_until(State::Connected);
    (0..100).for_each(|block| _ = pair.write(A, block));
    assert!(pair.both_are(State::Connected));
}

/// Open: what is left of T62.
#[test]
#[should_panic = "it stays full"]
fn a_trim_on_the_peer_makes_room_on_a_disk_that_is_too_full_to_mirror() {
    let mut pair = Pair::level_with(Setup::new(1, Layout::dense(400)));
    pair.limit_disk(B, Some(150));
    (0..400).for_each(|block| _ = pair.write(A, block));
    assert_eq!(pair.status(A).state, State::Separated);
    let cells = pair.layout().cells();
    let trim = pair.start_zero(A, 0..cells);
    pair.wait_for(trim).unwrap();
    (0..10).for_each(|block| _ = pair.write(A, block));
    pair.run_for(millis(90_000));
    assert_eq!(pair.status(A).state, State::Connected, "it stays full");
}

/// T160.
#[test]
fn a_node_whose_writes_fail_on_its_peers_full_disk_says_so() {
    let mut unaware = 0;
    for (seed, side) in (0..20).flat_map(|seed| [(seed, A), (seed, B)]) {
        let mut setup = Setup::new(seed, Layout::dense(400));
        setup.config.store.growth_blocks = 64;
        let mut pair = Pair::level_with(setup);
        Side::BOTH.into_iter().for_each(|it| pair.limit_disk(it, usize::try_from(5 * seed).ok()));
        assert!((0..400).any(|block| {
            pair.run_for(millis(20));
            pair.try_write(side, block).is_err()
        }));
        pair.run_for(millis(300));
        let is_full = has_problem(&pair, side, Problem::DiskFull);
        assert!(is_full || has_problem(&pair, side, Problem::PeerDiskFull), "seed {seed}");
        unaware += u32::from(!is_full);
        Side::BOTH.into_iter().for_each(|it| pair.limit_disk(it, None));
        pair.run_for(millis(3000));
        assert!(!has_problem(&pair, side, Problem::PeerDiskFull));
    }
    assert!(unaware > 0);
}

/// T65.
#[test]
fn a_full_disk_takes_a_trim_that_covers_two_blocks_in_part() {
    for (seed, side) in (0..4).flat_map(|seed| [(seed, A), (seed, B)]) {
        let mut pair = Pair::level_with(Setup::new(seed, Layout::dense(400)));
        match side {
            A => pair.separate(),
            B => pair.break_disk(B),
        }
        pair.limit_disk(A, Some(200));
        let sales = sell_out(&mut pair, A);
        let cells = pair.layout().cells() / 400;
        let trim = pair.start_zero(side, 102 * cells + 1..160 * cells + 1);
        pair.wait_for(trim).unwrap();
        (101..162).for_each(|block| _ = pair.try_read(side, Export::Volume, block).unwrap());
        assert_eq!(pair.read(side, 101), sales[0].1);
        pair.write(side, 399);
    }
}

/// Open: K36.
#[test]
#[should_panic = "the sale fails"]
fn a_diverged_node_sells_from_its_replica_when_its_disk_fails() {
    let mut pair = split(A, None);
    pair.write(A, 100);
    heal_until_both_versions_are_whole(&mut pair);
    pair.break_disk(A);
    assert!(pair.try_write(A, 101).is_ok(), "the sale fails");
}
