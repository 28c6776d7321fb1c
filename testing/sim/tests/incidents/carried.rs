//! The memo carries a lone node's small commits beside the data's sync.

use std::collections::BTreeSet;
use std::time::Duration;

use twinvol_mirror::{Export, Notice, RequestError, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Backup, Layout, Pair, Setup};

use crate::{filled_with, millis, with_two_syncs};

/// The seller, the node that is struck, and whether the two are separated.
const CASES: [(Side, Side, bool); 6] =
    [(A, A, true), (B, B, true), (A, A, false), (A, B, false), (B, A, false), (B, B, false)];

fn usual(seed: u64) -> Setup {
    Setup::new(seed, Layout::dense(32))
}

/// `seller` has sold block 1, and its next commit has no note of the memo.
fn selling(setup: Setup, seller: Side, is_cut: bool) -> Pair {
    let mut pair = filled_with(setup);
    pair.set_memo_goes_too(false);
    is_cut.then(|| pair.separate());
    pair.write(seller, 1);
    pair.run_for(millis(3000));
    pair
}

fn has_put_back(pair: &mut Pair, side: Side) -> bool {
    pair.take_notices().iter().any(|it| it.0 == side && matches!(it.1, Notice::PutBack { .. }))
}

fn goes_back(pair: &mut Pair, side: Side, backup: &Backup) {
    pair.lose_power(side);
    pair.cut_link();
    pair.restore(backup);
    pair.start(side);
}

fn losses(pair: &Pair) -> [usize; 2] {
    Side::BOTH.map(|side| pair.status(side).losses.len() + pair.status(side).possible_losses.len())
}

fn has_one_certain_loss(pair: &Pair) -> bool {
    losses(pair) == [1; 2] && Side::BOTH.map(|side| pair.status(side).losses.len()) == [1; 2]
}

#[test]
fn a_disk_that_goes_back_by_a_carried_sale_is_mended_and_says_so() {
    for (seed, (seller, struck, is_cut)) in (0..30).zip(CASES.into_iter().filter(|it| it.2).cycle())
    {
        let mut pair = selling(usual(seed), seller, is_cut);
        let backup = pair.back_up(struck);
        let sale = pair.write(seller, 1);
        goes_back(&mut pair, struck, &backup);
        assert_eq!(pair.read(struck, 1), sale);
        assert!(has_put_back(&mut pair, struck), "seed {seed}");
        pair.heal_and_settle();
        assert_eq!((pair.read(struck.peer(), 1), losses(&pair)), (sale, [0; 2]));
    }
}

#[test]
fn a_disk_that_goes_back_by_a_mirrored_sale_serves_nothing_until_it_has_that_again() {
    for (seed, (seller, struck, _)) in (0..20).zip(CASES.into_iter().filter(|it| !it.2).cycle()) {
        let mut pair = selling(usual(seed), seller, false);
        let backup = pair.back_up(struck);
        let sale = pair.write(seller, 1);
        goes_back(&mut pair, struck, &backup);
        assert_eq!(pair.try_read(struck, Export::Volume, 1), Err(RequestError::Unavailable));
        pair.heal_and_settle();
        assert_eq!((pair.read(struck, 1), losses(&pair)), (sale, [0; 2]));
    }
}

#[test]
fn a_carried_sale_is_not_put_back_on_a_backup_that_has_run_elsewhere() {
    for (seed, (seller, struck, is_cut)) in (0..).zip(CASES) {
        let mut pair = selling(usual(seed), seller, is_cut);
        let before = pair.back_up(struck);
        pair.write(seller, 1);
        pair.cut_link();
        let after = pair.back_up(struck);
        pair.set_memo_goes_too(true);
        goes_back(&mut pair, struck, &before);
        pair.run_for(millis(100));
        let elsewhere = pair.back_up(struck);
        pair.restore(&after);
        pair.set_memo_goes_too(false);
        goes_back(&mut pair, struck, &elsewhere);
        assert_eq!(pair.try_read(struck, Export::Volume, 1), Err(RequestError::Unavailable));
        assert!(pair.status(struck).outdated && !has_put_back(&mut pair, struck), "seed {seed}");
    }
}

#[test]
fn a_disk_that_goes_back_by_more_than_is_carried_is_outdated() {
    for (seed, (seller, struck, is_cut)) in (0..12).zip(CASES.into_iter().cycle()) {
        let mut pair = selling(usual(seed), seller, is_cut);
        let backup = pair.back_up(struck);
        let sales: &[u32] = if seed < 6 { &[1, 1] } else { &[12] };
        for &blocks in sales {
            let cells = 0..pair.layout().block(blocks).start;
            let sale = pair.start_write(seller, cells);
            pair.wait_for(sale).unwrap();
        }
        goes_back(&mut pair, struck, &backup);
        assert!(pair.status(struck).outdated, "seed {seed}");
    }
}

#[test]
fn a_carried_sale_is_answered_only_after_both_syncs_on_each_node() {
    for (seed, (seller, struck, is_cut)) in (0..).zip(CASES) {
        let mut pair = selling(usual(seed), seller, is_cut);
        for hang in [twinvol_sim::World::hang_disk, twinvol_sim::World::hang_memos_syncs] {
            hang(&mut pair, struck, true);
            let sale = pair.begin_write(seller, 1);
            pair.run_for(millis(15));
            assert!(pair.take_outcome(sale).is_none(), "seed {seed}");
            hang(&mut pair, struck, false);
            pair.wait_for(sale).unwrap();
        }
    }
}

#[test]
fn a_power_loss_at_any_step_of_a_sale_never_looks_like_a_rollback() {
    for (seed, (seller, struck, is_cut)) in (0..).zip(CASES) {
        let mut pair = selling(usual(seed), seller, is_cut);
        let mut outcomes = BTreeSet::new();
        for steps in (0..36).cycle().take(4 * 36) {
            (0..2).for_each(|_| _ = pair.write(seller, 1));
            let sale = pair.begin_write(seller, 1);
            (0..steps).for_each(|_| _ = pair.step(Duration::MAX));
            outcomes.insert(pair.take_outcome(sale).is_some());
            pair.power_cycle(struck);
            assert!(!pair.status(struck).outdated, "seed {seed}, after {steps} steps");
            (!is_cut).then(|| pair.heal_until(State::Connected));
        }
        assert!(
            outcomes.len() == 2 && has_put_back(&mut pair, struck) == is_cut,
            "seed {seed}: {outcomes:?}"
        );
        pair.heal_and_settle();
    }
}

/// The first is too large to be carried, so the second could not be put back.
#[test]
fn nor_does_one_while_a_small_commit_overlaps_a_large_one() {
    let mut setup = usual(0);
    setup.config.store.overlap_blocks = 1;
    let mut pair = selling(setup, A, true);
    let large = pair.layout().block(8).start..pair.layout().block(24).start;
    for (apart, steps) in (0..8).flat_map(|apart| (0..24).map(move |steps| (apart, steps))) {
        (0..2).for_each(|_| _ = pair.write(A, 1));
        pair.start_write(A, large.clone());
        (0..apart).for_each(|_| _ = pair.step(Duration::MAX));
        pair.begin_write(A, 1);
        (0..steps).for_each(|_| _ = pair.step(Duration::MAX));
        pair.power_cycle(A);
        assert!(!pair.status(A).outdated, "after {apart} and {steps} steps");
    }
}

#[test]
fn a_write_that_never_reached_the_peer_is_no_loss_when_its_disk_goes() {
    for setup in [usual(1), with_two_syncs(1)] {
        let mut pair = selling(setup, A, false);
        pair.block_towards(B, true);
        pair.begin_write(A, 1);
        pair.run_for(millis(10));
        pair.lose_power(A);
        pair.separate();
        pair.empty_disk(A);
        pair.heal_and_settle();
        assert_eq!(losses(&pair), [0; 2]);
    }
}

#[test]
fn a_sale_that_both_disks_lose_is_reported_though_neither_watermark_had_it() {
    for seller in Side::BOTH {
        let mut pair = selling(with_two_syncs(2), seller, false);
        let backups = Side::BOTH.map(|side| pair.back_up(side));
        pair.write(seller, 1);
        Side::BOTH.into_iter().for_each(|side| pair.lose_power(side));
        Side::BOTH.into_iter().for_each(|side| goes_back(&mut pair, side, &backups[side]));
        pair.run_for(millis(100));
        Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
        pair.heal_link();
        pair.run_for(millis(3000));
        assert_eq!(losses(&pair), [1; 2]);
    }
}

#[test]
fn a_rollback_after_the_restart_is_found_out_though_the_watermark_never_had_the_sale() {
    let mut pair = selling(usual(3), A, false);
    let backup = pair.back_up(A);
    pair.write(A, 1);
    pair.lose_power(A);
    pair.cut_link();
    pair.start(A);
    pair.run_for(millis(3000));
    goes_back(&mut pair, A, &backup);
    assert!(pair.status(A).outdated);
}

#[test]
fn a_loss_ends_when_a_disk_comes_back_without_the_commit_that_only_the_memo_got() {
    for is_attached in [false, true] {
        let mut pair = selling(usual(4), A, true);
        pair.hang_disk(A, true);
        pair.begin_write(A, 1);
        pair.run_for(millis(10));
        pair.lose_power_and_all_in_flight(A);
        let disk = pair.back_up(A);
        pair.empty_disk(A);
        pair.start(A);
        pair.heal_until(State::Connected);
        pair.power_cycle(A);
        pair.heal_until(State::Connected);
        assert_eq!(losses(&pair), [1; 2]);
        if is_attached {
            pair.break_disk(A);
            pair.begin_write(B, 9);
            pair.run_for(millis(1000));
            assert!(pair.attach_backup(&disk));
        } else {
            pair.restore(&disk);
            pair.start(A);
        }
        pair.run_for(millis(5000));
        assert_eq!(losses(&pair), [0; 2]);
    }
}

#[test]
fn carrying_gives_way_to_a_spent_budget_and_beside_a_much_faster_data_disk() {
    let mut spent = usual(5);
    spent.config.carried_bytes_per_day = 4_000_000;
    for setup in [spent, Setup { disk_latency: [Duration::from_micros(5); 2], ..usual(5) }] {
        let mut pair = selling(setup, A, false);
        let backup = pair.back_up(A);
        pair.write(A, 1);
        goes_back(&mut pair, A, &backup);
        assert!(pair.status(A).outdated);
    }
}

#[test]
fn a_stopped_node_exports_a_sale_that_only_its_memo_has_and_the_memo_does_not_show_it() {
    let mut pair = selling(usual(6), A, true);
    let backup = pair.back_up(A);
    pair.write(A, 1);
    let volume = pair.export(A);
    pair.restore(&backup);
    assert!(pair.export(A) == volume);
    let (memo, sale) = (pair.memo(A).unwrap(), volume[1].as_ref().unwrap());
    assert!(memo.len() > sale.len());
    assert!(sale.chunks(64).all(|part| memo.windows(64).all(|it| it != part)));
}

#[test]
fn a_sale_is_a_loss_if_its_disk_dies_at_the_reply_and_the_peers_machine_goes_back() {
    for (setup, seller) in [(usual(7), A), (usual(7), B), (with_two_syncs(7), A)] {
        let mut pair = selling(setup, seller, false);
        let backup = pair.back_up(seller.peer());
        pair.write(seller, 1);
        pair.lose_power(seller);
        pair.empty_disk(seller);
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.run_for(millis(3000));
        assert!(has_one_certain_loss(&pair));
    }
}

#[test]
fn a_last_sale_is_a_loss_although_the_nodes_first_meet_while_its_disk_is_out() {
    let mut unreported = Vec::new();
    for (seed, seller) in (0..6).flat_map(|seed| Side::BOTH.map(|side| (seed, side))) {
        let mut pair = selling(usual(seed), seller, false);
        let backup = pair.back_up(seller.peer());
        pair.write(seller, 1);
        pair.lose_power(seller);
        pair.fail_disk(seller, Some(0));
        pair.fail_reads(seller, true);
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.run_for(millis(3000));
        assert_eq!(pair.state(seller), Some(State::Failed));
        if seed % 2 == 1 {
            _ = pair.try_write(seller, 2);
        }
        pair.fail_disk(seller, None);
        pair.fail_reads(seller, false);
        assert!(pair.attach(seller, true));
        pair.run_for(millis(3000));
        unreported.extend((!has_one_certain_loss(&pair)).then_some((seed, seller)));
    }
    assert_eq!(unreported, []);
}

#[test]
fn a_last_sale_is_a_loss_if_its_disk_dies_before_a_restored_peer_has_fetched_it() {
    let (mut unreported, mut lost) = (Vec::new(), 0);
    for (steps, seller) in (0..100).step_by(4).flat_map(|it| Side::BOTH.map(|side| (it, side))) {
        let mut pair = selling(usual(steps), seller, false);
        let backup = pair.back_up(seller.peer());
        let sale = pair.write(seller, 1);
        pair.lose_power(seller);
        pair.set_memo_goes_too(true);
        pair.restore(&backup);
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        (0..steps).for_each(|_| _ = pair.step(millis(u64::MAX)));
        pair.set_memo_goes_too(false);
        pair.empty_disk(seller);
        pair.start(seller);
        pair.run_for(millis(3000));
        if !crate::is_kept(&mut pair, seller.peer(), 1, sale) {
            lost += 1;
            unreported.extend(losses(&pair).contains(&0).then_some((steps, seller)));
        }
    }
    assert_eq!(unreported, []);
    assert!(lost > 10, "the peer fetches it too soon");
}
