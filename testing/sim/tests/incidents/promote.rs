//! An operator makes a copy the volume.

use twinvol_mirror::{Answer, Command, CopyId, Export, Refusal, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{
    copies, diff, diverged_pair, doubt_copies, heals_into_divergence, image, is_kept, millis,
    only_copy, paused_resync, promote, volume,
};

#[test]
fn a_wrong_decision_can_be_reversed_and_nothing_sold_since_is_lost() {
    for side in Side::BOTH {
        let mut pair = diverged_pair(1);
        let losers = volume(&mut pair, B);
        let copy = pair.resolve(A, false).unwrap().unwrap();
        pair.write(B, 9);
        let winners = volume(&mut pair, A);
        let former = promote(&mut pair, side, copy, false).unwrap().unwrap();
        pair.heal_until(State::Diverged);
        assert_eq!(volume(&mut pair, side.peer()), winners);
        pair.resolve(side, false).unwrap();
        pair.heal_and_settle();
        for side in Side::BOTH {
            assert_eq!(volume(&mut pair, side), losers);
            assert_eq!(image(&mut pair, side, Export::Copy(former)), winners);
        }
    }
}

#[test]
fn a_partial_replica_is_promoted_only_by_force() {
    let mut pair = paused_resync(2, A);
    let sale = pair.write(A, 9);
    pair.lose_power(A);
    pair.separate();
    let (replica, old) = (only_copy(&pair, B).id, volume(&mut pair, B));
    assert_eq!(promote(&mut pair, B, replica, false), Err(Refusal::CopyIsPartial));
    assert_eq!(promote(&mut pair, B, CopyId(replica.0 ^ 1), true), Err(Refusal::NoSuchCopy));
    assert_eq!(volume(&mut pair, B), old);

    promote(&mut pair, B, replica, true).unwrap();
    pair.lose_power_and_all_in_flight(B);
    pair.start(B);
    assert_eq!((pair.read(B, 9), &volume(&mut pair, B)[..9]), (sale, &old[..9]));
}

/// The promoted replica has the source's latest write, but not all that came before it.
#[test]
fn if_its_source_comes_back_after_all_the_sales_that_never_arrived_are_not_overwritten() {
    for writes_on in [false, true] {
        let mut pair = paused_resync(3, A);
        pair.write(A, 9);
        let sales = volume(&mut pair, A);
        pair.separate();
        let replica = only_copy(&pair, B).id;
        promote(&mut pair, B, replica, true).unwrap();
        if writes_on {
            pair.write(B, 10);
        }
        pair.limit_resync(None);
        pair.heal_until(State::Diverged);
        assert_eq!(volume(&mut pair, A), sales);
        pair.resolve(B, false).unwrap();
        pair.heal_and_settle();
        (1..=3).for_each(|block| assert!(is_kept(&mut pair, B, block, sales[block as usize])));
    }
}

#[test]
fn if_the_source_of_a_whole_replica_comes_back_it_is_merely_behind() {
    let mut pair = diverged_pair(4);
    pair.run_for(millis(500));
    let [a, b] = Side::BOTH.map(|side| volume(&mut pair, side));
    pair.separate();
    let replica = only_copy(&pair, B).id;
    let former = promote(&mut pair, B, replica, false).unwrap().unwrap();
    let sale = pair.write(B, 31);
    pair.heal_and_settle();
    assert_eq!((&volume(&mut pair, A)[..31], pair.read(A, 31)), (&a[..31], sale));
    assert_eq!(image(&mut pair, A, Export::Copy(former)), b);
}

/// The node owes nothing for a `promote` that it never answered.
#[test]
fn a_promote_on_a_hung_disk_is_lost_whole() {
    let mut pair = diverged_pair(5);
    pair.separate();
    let (own, listed) = (volume(&mut pair, B), only_copy(&pair, B));
    pair.run_for(millis(500));
    pair.hang_disk(B, true);
    let order = pair.start_command(B, Command::Promote { copy: listed.id, force: false });
    pair.run_for(millis(100));
    assert!(pair.take_answer(order).is_none());
    pair.kill_with_all_in_flight(B);
    pair.start(B);
    assert_eq!((volume(&mut pair, B), copies(&pair, B)), (own, vec![listed]));
    pair.heal_until(State::Diverged);
}

#[test]
fn a_copy_that_has_not_arrived_is_never_promoted() {
    let mut pair = diverged_pair(6);
    let losers = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.split_writing(B, &[9], &[]);
    let former = promote(&mut pair, B, losers, false).unwrap().unwrap();
    pair.heal_link();
    pair.until(|world| world.node(A).unwrap().copies().iter().any(|copy| copy.id == former));
    pair.separate();
    assert!(copies(&pair, A).iter().any(|copy| copy.id == former && !copy.complete));
    assert_eq!(promote(&mut pair, A, former, true), Err(Refusal::CopyNotHere));
    pair.settle();
}

/// The peer lacks the sale only because `promote` has set it aside, in a copy.
#[test]
fn a_promotion_on_the_peer_does_not_make_an_acknowledged_sale_pass_for_one_in_flight() {
    let mut pair = diverged_pair(6);
    let losers = pair.resolve(A, false).unwrap().unwrap();
    let former = promote(&mut pair, A, losers, false).unwrap().unwrap();
    pair.heal_until(State::Diverged);
    pair.resolve(B, false).unwrap();
    pair.heal_until(State::Connected);

    // B has not yet recorded that A has the sale.
    let sale = pair.write(B, 20);
    pair.lose_power_and_all_in_flight(B);
    pair.separate();
    promote(&mut pair, A, former, false).unwrap();
    pair.start(B);
    let is_diverged = heals_into_divergence(&mut pair);
    let read = pair.read(B, 20);
    assert!(is_diverged || doubt_copies(&pair, B).is_empty(), "it reads {read} for {sale}");
    assert!(is_kept(&mut pair, B, 20, sale));
}

/// B's marks count from the copy, which A's volume never was, so they lack what B wrote before it.
#[test]
fn diff_leaves_out_no_block_of_a_promoted_copy_beside_a_full_disk() {
    let mut pair = Pair::level_with(Setup::new(1, Layout::dense(400)));
    pair.split_writing(A, &[1], &[2]);
    pair.heal_until(State::Diverged);
    let losers = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    pair.separate();
    promote(&mut pair, B, losers, false).unwrap();
    (10..300).for_each(|block| _ = pair.write(B, block));
    pair.limit_disk(A, Some(0));
    pair.heal_link();
    pair.run_for(millis(3000));
    // The marks were sent before A found its disk full. Those of the next promotion are not.
    pair.separate();
    let sales = (300..400).take_while(|&block| pair.try_write(A, block).is_ok()).count() as u64;
    promote(&mut pair, B, losers, false).unwrap();
    (10..300).for_each(|block| _ = pair.write(B, block));
    pair.heal_link();
    pair.run_for(millis(1000));
    match pair.command(B, Command::Compare) {
        Ok(Answer::Compared(diff)) => assert!(diff.sides()[1].changed.contains(2), "B wrote it"),
        answer => assert_eq!(answer.err(), Some(Refusal::NoSpace)),
    }
    assert_eq!(pair.resolve(A, false), Err(Refusal::NoSpace));

    pair.limit_disk(A, None);
    pair.run_for(millis(10_000));
    assert!(diff(&mut pair)[1].contains(&2));
    let copy = pair.resolve(A, false).unwrap().unwrap();
    let listed = copies(&pair, B).into_iter().find(|it| it.id == copy).unwrap();
    assert_eq!(listed.changed_blocks, 292 + sales);
}

/// Until the whole copy has arrived, that is the only second home of its writes. The next test needs it.
#[test]
fn a_promote_during_a_paused_resync_keeps_the_partial_replica_until_the_whole_copy_has_arrived() {
    let mut pair = diverged_pair(8);
    let losers = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    pair.limit_resync(Some(0));
    pair.split_writing(A, &[8], &[9]);
    pair.heal_until(State::Diverged);
    pair.run_for(millis(1000));
    promote(&mut pair, B, losers, false).unwrap();
    let new_in_a_cut = |pair: &mut Pair, side| {
        pair.heal_link();
        pair.run_for(millis(3000));
        pair.separate();
        let new = copies(pair, side).into_iter().filter(|it| it.id != losers && !it.replica);
        Vec::from_iter(new.map(|it| (it.partial, it.unreadable_blocks > 0)))
    };
    assert_eq!(new_in_a_cut(&mut pair, A), [(false, false), (true, true)]);
    pair.limit_resync(None);
    for side in Side::BOTH {
        assert_eq!(new_in_a_cut(&mut pair, side), [(false, false)]);
    }
}

/// The replica has a sale, and lacks a later one in the same block. `B` promotes, and its disk then dies.
#[test]
fn a_sale_that_had_reached_a_partial_replica_outlasts_the_promoting_nodes_disk() {
    let mut pair = diverged_pair(8);
    let losers = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    pair.split_writing(A, &[8], &[9]);
    let sale = pair.write(B, 10);
    crate::heal_until_both_versions_are_whole(&mut pair);
    pair.limit_resync(Some(0));
    pair.separate();
    pair.write(B, 10);
    pair.heal_until(State::Diverged);
    pair.run_for(millis(1000));
    promote(&mut pair, B, losers, false).unwrap();
    pair.run_for(millis(1000));
    pair.set_memo_goes_too(false);
    pair.empty_disk(B);
    pair.start(B);
    pair.limit_resync(None);
    pair.run_for(millis(5000));
    assert!(crate::is_kept(&mut pair, A, 10, sale), "the sale is gone");
}

/// `B` has promoted its losing copy, and both nodes have every version. Its memo outlasts its data disk.
fn promoted_pair(seed: u64) -> Pair {
    let mut pair = diverged_pair(seed);
    let losers = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_and_settle();
    promote(&mut pair, B, losers, false).unwrap();
    pair.run_for(millis(3000));
    assert!(pair.both_are(State::Diverged));
    pair.set_memo_goes_too(false);
    pair
}

fn losses_after_a_start(pair: &mut Pair) -> [usize; 2] {
    [B, A].into_iter().for_each(|side| pair.start(side));
    pair.run_for(millis(5000));
    Side::BOTH.map(|side| pair.status(side).losses.len())
}

/// N162. Only the memo of `B` still names the version that it had in common with `A`.
#[test]
fn a_new_data_disk_after_a_promote_is_no_loss_beside_a_node_that_was_down() {
    let mut pair = promoted_pair(7);
    pair.kill(A);
    pair.empty_disk(B);
    assert_eq!(losses_after_a_start(&mut pair), [0, 0]);
}

#[test]
fn a_sale_that_went_with_a_data_disk_after_a_promote_is_a_loss() {
    for memo_goes_too in [false, true] {
        let mut pair = promoted_pair(7);
        pair.kill(A);
        pair.write(B, 9);
        pair.set_memo_goes_too(memo_goes_too);
        pair.empty_disk(B);
        assert_eq!(losses_after_a_start(&mut pair), [1, 1]);
    }
}

/// The memo of the backup names every copy, but not the sale that `A` has seen since.
#[test]
fn a_machine_that_goes_back_to_just_after_the_promote_is_a_loss() {
    let mut pair = promoted_pair(7);
    pair.set_memo_goes_too(true);
    let backup = pair.back_up(B);
    pair.write(B, 8);
    pair.run_for(millis(1500));
    pair.kill(A);
    pair.write(B, 9);
    pair.restore(&backup);
    pair.set_memo_goes_too(false);
    pair.empty_disk(B);
    assert_eq!(losses_after_a_start(&mut pair), [1, 1]);
}

/// B had fetched a part of A's hundred sales when A promoted a snapshot.
fn promoted_in_a_resync(seed: u64) -> (Pair, Vec<twinvol_sim::WriteId>) {
    let mut pair = Pair::level_with(twinvol_sim::Setup::new(seed, twinvol_sim::Layout::dense(100)));
    let night = crate::snapshots::take(&mut pair, A, "night");
    pair.separate();
    let sales = Vec::from_iter((0..100).map(|block| pair.write(A, block)));
    pair.limit_resync(Some(64 << 10));
    pair.heal_link();
    pair.until(|world| (1..80).contains(&crate::missing_blocks(world, B)));
    pair.limit_resync(Some(0));
    pair.command(A, Command::Promote { copy: night, force: false }).unwrap();
    pair.run_for(millis(3000));
    (pair, sales)
}

/// T69.
#[test]
fn a_half_fetched_replica_goes_on_as_the_copy_that_a_promotion_has_made() {
    for seed in 0..6 {
        let (mut pair, sales) = promoted_in_a_resync(seed);
        if seed % 2 == 1 {
            pair.power_cycle(B);
        }
        pair.limit_resync(None);
        crate::heal_until_both_versions_are_whole(&mut pair);
        pair.resolve(A, false).unwrap();
        pair.heal_until(State::Connected);
        pair.separate();
        let copies = crate::copies(&pair, B);
        assert!(
            copies.iter().all(|it| it.unreadable_blocks == 0 && !it.partial),
            "a partial copy stays"
        );
        let copy = copies.iter().find(|it| it.changed_blocks == 100).unwrap().id;
        assert_eq!(crate::image(&mut pair, B, twinvol_mirror::Export::Copy(copy)), sales);
    }
}

/// U5. `sells_on`: A has sold more in a second cut, so its copy is not the version that B was fetching.
#[test]
fn a_new_disk_after_a_promotion_in_a_fetch_is_no_loss() {
    for (seed, fetched, sells_on) in [(0, 1..80, false), (1, 1..80, true), (2, 0..1, true)] {
        let mut pair =
            Pair::level_with(twinvol_sim::Setup::new(seed, twinvol_sim::Layout::dense(100)));
        let night = crate::snapshots::take(&mut pair, A, "night");
        pair.split_writing(A, &Vec::from_iter(0..100), &[7]);
        pair.limit_resync(Some(64 << 10));
        pair.heal_until(State::Diverged);
        pair.until(|world| crate::missing_blocks(world, B) > 80);
        pair.until(|world| fetched.contains(&crate::missing_blocks(world, B)));
        pair.limit_resync(Some(0));
        if sells_on {
            pair.split_writing(A, &[0, 99], &[]);
        }
        let sales = crate::volume(&mut pair, A);
        let copy = crate::promote(&mut pair, A, night, false).unwrap().unwrap();
        pair.heal_until(State::Diverged);
        pair.run_for(millis(3000));
        let listed = Side::BOTH
            .map(|side| Vec::from_iter(crate::copies(&pair, side).iter().map(|it| it.id)));
        assert_eq!(listed, [[copy], [copy]]);

        pair.empty_disk(B);
        pair.start(B);
        pair.limit_resync(None);
        pair.heal_until(State::Connected);
        pair.run_for(millis(3000));
        for side in Side::BOTH {
            // B's own sale may not have reached A.
            assert!(pair.status(side).losses.iter().all(|it| it.node == B.name()));
            let answer = pair.command(side, Command::Verify(0..u32::MAX));
            let Ok(twinvol_mirror::Answer::Verified(found)) = answer else { panic!("{answer:?}") };
            assert_eq!((found.differing_blocks, found.damaged_copy_blocks), (0, 0));
            assert_eq!(crate::image(&mut pair, side, twinvol_mirror::Export::Copy(copy)), sales);
        }
    }
}

fn former_replica(pair: &Pair) -> Option<twinvol_mirror::CopyId> {
    crate::copies(pair, B).into_iter().find(|it| it.part_of.is_some()).map(|it| it.id)
}

/// G11.
#[test]
fn a_former_replica_is_listed_while_the_peer_is_away_and_can_be_promoted() {
    let (mut pair, sales) = promoted_in_a_resync(0);
    assert_eq!(former_replica(&pair), None);
    pair.kill(A);
    pair.power_cycle(B);
    pair.run_for(millis(5000));
    let former = former_replica(&pair).unwrap();
    let export = twinvol_mirror::Export::Copy(former);
    let arrived = Vec::from_iter((0..100).filter(|&it| pair.try_read(B, export, it).is_ok()));
    assert!(arrived.len() >= 20);
    assert_eq!(
        crate::promote(&mut pair, B, former, false),
        Err(twinvol_mirror::Refusal::CopyIsPartial)
    );
    crate::promote(&mut pair, B, former, true).unwrap();
    assert!(arrived.into_iter().all(|block| pair.read(B, block) == sales[block as usize]));
}

#[test]
fn a_former_replica_goes_with_a_release_of_its_copy() {
    let (mut pair, _) = promoted_in_a_resync(0);
    let copy = crate::only_copy(&pair, A).id;
    pair.command(A, Command::Release(copy)).unwrap();
    pair.separate();
    assert_eq!(former_replica(&pair), None);
    assert!(crate::copies(&pair, B).iter().all(|it| it.replica));
}

#[test]
fn a_former_replica_becomes_a_copy_if_its_copy_arrives_with_a_hole() {
    let (mut pair, sales) = promoted_in_a_resync(0);
    pair.separate();
    let former = former_replica(&pair).unwrap();
    assert_eq!(pair.read_copy(B, former, 0), sales[0]);
    pair.run_for(millis(1500));
    assert!(pair.damage_block(A, 99, true));
    pair.limit_resync(None);
    pair.heal_link();
    pair.run_for(millis(10_000));
    for side in Side::BOTH {
        assert!(
            crate::copies(&pair, side).iter().any(|it| it.id == former && it.part_of.is_none())
        );
    }
}

#[test]
fn what_had_arrived_of_that_copy_outlasts_the_other_disk_and_the_rest_is_a_loss() {
    let (mut pair, sales) = promoted_in_a_resync(0);
    pair.empty_disk(A);
    pair.run_for(millis(3000));
    let copy = former_replica(&pair).unwrap();
    let kept = |pair: &mut Pair| {
        (0..100).zip(&sales).filter(|&(block, &sale)| crate::is_kept(pair, B, block, sale)).count()
    };
    let before = kept(&mut pair);
    assert!((20..100).contains(&before), "{before}");
    pair.start(A);
    pair.limit_resync(None);
    pair.run_for(millis(10_000));
    assert!(!pair.status(B).losses.is_empty());
    pair.command(B, Command::Promote { copy, force: true }).unwrap();
    pair.run_for(millis(3000));
    assert_eq!(kept(&mut pair), before);
}

/// Q11.
#[test]
fn a_node_that_is_being_filled_follows_a_promote_with_no_loss() {
    for is_cut in [false, true] {
        let mut pair = diverged_pair(1);
        let copy = pair.resolve(A, false).unwrap().unwrap();
        pair.heal_and_settle();
        pair.empty_disk(B);
        pair.start(B);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        let sale = pair.write(B, 7);
        is_cut.then(|| pair.cut_link());
        promote(&mut pair, A, copy, false).unwrap();
        let promoted = volume(&mut pair, A);
        pair.limit_resync(None);
        pair.heal_until(State::Connected);
        pair.heal_and_settle();
        for side in Side::BOTH {
            assert_eq!(volume(&mut pair, side), promoted);
            assert!(is_kept(&mut pair, side, 7, sale));
            assert!(pair.status(side).losses.is_empty());
        }
    }
}
