//! T106. No fault at the end of a burst hides its last sale.

use std::time::Duration;

use twinvol_mirror::State;
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Backup, Layout, Pair, Setup};

use crate::{filled_with, millis};

/// The seller, and the node that is struck.
const CASES: [(Side, Side); 4] = [(A, A), (A, B), (B, A), (B, B)];

fn idle(setup: Setup) -> Pair {
    let mut pair = filled_with(setup);
    pair.set_memo_goes_too(false);
    pair.run_for(millis(3000));
    pair
}

fn usual(seed: u64) -> Setup {
    Setup::new(seed, Layout::dense(32))
}

fn in_burst(setup: Setup, seller: Side) -> Pair {
    let mut pair = idle(setup);
    (0..3).for_each(|_| _ = pair.write(seller, 1));
    pair
}

fn is_found_out(pair: &mut Pair, side: Side, backup: &Backup) -> bool {
    pair.cut_link();
    pair.restore(backup);
    pair.start(side);
    pair.status(side).outdated
}

fn alarms(pair: &Pair) -> usize {
    let count = |side| pair.status(side).losses.len() + pair.status(side).possible_losses.len();
    count(A) + count(B)
}

#[test]
fn a_kill_in_a_burst_hides_no_rollback() {
    for (seed, (seller, struck)) in (0..20).zip(CASES.into_iter().cycle()) {
        let mut pair = in_burst(usual(seed), seller);
        let backup = pair.back_up(struck);
        pair.write(seller, 1);
        pair.kill(struck);
        assert!(is_found_out(&mut pair, struck, &backup), "seed {seed}");
    }
}

#[test]
fn a_disk_that_dies_with_the_power_in_a_burst_raises_no_alarm() {
    for (seed, (seller, struck)) in (0..40).zip(CASES.into_iter().cycle()) {
        let mut pair = in_burst(usual(seed), seller);
        pair.lose_power(struck);
        pair.empty_disk(struck);
        pair.start(struck);
        pair.heal_until(State::Connected);
        assert_eq!(alarms(&pair), 0, "seed {seed}");
    }
}

/// Sells on that node before the two meet. Returns whether each copy of writes in flight may hold sales.
fn copies_after(setup: Setup, seller: Side, steps: u64, down: &[Side], first: Side) -> Vec<bool> {
    let mut pair = in_burst(setup, seller);
    pair.begin_write(seller, 1);
    (0..steps).for_each(|_| _ = pair.step(Duration::MAX));
    pair.cut_link();
    down.iter().for_each(|&side| pair.lose_power(side));
    down.iter().for_each(|&side| pair.start(side));
    pair.write(first, 2);
    pair.heal_until(State::Connected);
    pair.run_for(millis(1000));
    assert_eq!(alarms(&pair), 0);
    let [ours, theirs] = Side::BOTH.map(|it| pair.status(it).doubt_copies);
    assert_eq!(ours, theirs);
    Vec::from_iter(ours.iter().map(|it| it.may_hold_sales))
}

#[test]
fn a_blackout_at_any_step_needs_no_operator_and_marks_its_copy() {
    for is_blackout in [true, false] {
        let cases = (0..24).flat_map(|steps| CASES.map(|case| (steps, case)));
        let copies = Vec::from_iter(cases.flat_map(|(steps, (seller, first))| {
            let down = if is_blackout { &Side::BOTH[..] } else { &[seller] };
            let first = if is_blackout { first } else { seller.peer() };
            copies_after(usual(steps), seller, steps, down, first)
        }));
        assert!(!copies.is_empty() && copies.iter().all(|&it| it));
    }
}

#[test]
fn in_a_cut_no_power_loss_hides_a_rollback_by_one_sale() {
    for (seed, seller) in (0..20).zip(Side::BOTH.into_iter().cycle()) {
        let mut pair = in_burst(usual(seed), seller);
        pair.separate();
        (0..seed % 3).for_each(|_| _ = pair.write(seller, 1));
        let backup = pair.back_up(seller);
        let sale = pair.write(seller, 1);
        pair.lose_power(seller);
        let is_known = is_found_out(&mut pair, seller, &backup) || pair.read(seller, 1) == sale;
        assert!(is_known, "seed {seed}");
    }
}

#[test]
fn in_a_cut_no_flipped_bit_drops_the_last_sale_unreported() {
    for seed in 0..8 {
        let mut setup = usual(seed);
        (setup.config.carried_bytes_per_day, setup.config.store.paging) = (0, Default::default());
        let mut pair = in_burst(setup, A);
        pair.separate();
        pair.write(A, 1);
        let sale = pair.write(A, 1);
        pair.lose_power(A);
        let data = pair.last_logged_data(A).unwrap();
        pair.flip_bit_in_log(A, data);
        pair.start(A);
        let read = pair.try_read(A, twinvol_mirror::Export::Volume, 1);
        assert!(!read.is_ok_and(|it| it != sale), "seed {seed}");
    }
}

/// The oracle must not object in any of 16 runs.
fn holds(run: fn(&mut Pair, Side, Side)) {
    for (seed, (seller, struck)) in (0..16).zip(CASES.into_iter().cycle()) {
        let mut setup = usual(seed);
        setup.config.store.paging = Default::default();
        let play = || run(&mut in_burst(setup, seller), seller, struck);
        let failures = twinvol_sim::failure::judge(play).1;
        assert!(failures.is_empty(), "seed {seed}: {}", failures[0].kind);
    }
}

#[test]
fn a_data_disk_that_goes_back_to_the_last_moment_before_a_power_loss_is_found_out() {
    holds(|pair, seller, struck| {
        let backup = pair.back_up(struck);
        pair.write(seller, 1);
        pair.lose_power(struck);
        assert!(is_found_out(pair, struck, &backup), "it is not found out");
    });
}

/// Flips a bit in so many `blocks` of the last sale, which has two, after a power loss and a cut.
fn damage_last_sale(pair: &mut Pair, seller: Side, struck: Side, blocks: usize) {
    let request = pair.start_write(seller, 3..9);
    while pair.take_outcome(request).is_none() {
        pair.step(Duration::MAX);
    }
    let sale = pair.read(seller, 2);
    pair.lose_power(struck);
    pair.cut_link();
    let last = pair.last_logged_data(struck).unwrap();
    (0..blocks).for_each(|back| pair.flip_bit_in_log(struck, last - back));
    pair.start(struck);
    let read = pair.try_read(struck, twinvol_mirror::Export::Volume, 2);
    assert!(!read.is_ok_and(|it| it != sale), "it reads the older write");
}

#[test]
fn one_or_two_damaged_blocks_in_the_last_commit_do_not_drop_it() {
    holds(|pair, seller, struck| damage_last_sale(pair, seller, struck, 1));
    holds(|pair, seller, struck| damage_last_sale(pair, seller, struck, 2));
}

#[test]
fn a_machine_that_goes_back_just_before_a_blackout_and_sells_makes_a_divergence() {
    for (seed, (seller, struck)) in (0..16).zip(CASES.into_iter().cycle()) {
        let mut pair = in_burst(usual(seed), seller);
        let backup = pair.back_up(struck);
        pair.write(seller, 1);
        Side::BOTH.into_iter().for_each(|side| pair.lose_power(side));
        pair.set_memo_goes_too(true);
        is_found_out(&mut pair, struck, &backup);
        pair.start(struck.peer());
        pair.write(struck, 2);
        pair.heal_link();
        pair.run_for(millis(3000));
        assert!(pair.both_are(State::Diverged), "seed {seed}");
    }
}
