//! Random walks through divergences, with promotions and new disks in the middle of their fetches. The oracle
//! judges every read.

use std::time::Duration;

use twinvol_mirror::{Answer, Command, CopyId, Export, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{copies, millis, promote, volume};

const BLOCKS: u32 = 24;

/// Set `WALKS` for more.
fn seeds() -> std::ops::Range<u64> {
    0..std::env::var("WALKS").map_or(12, |it| it.parse().expect("a number"))
}

/// One step: a cut with sales, perhaps a promotion, and a fetch that may be left half done.
fn step(pair: &mut Pair, rng: &mut fastrand::Rng) {
    pair.separate();
    for side in Side::BOTH {
        (0..rng.u32(0..6)).for_each(|_| _ = pair.try_write(side, rng.u32(0..BLOCKS)));
    }
    pair.limit_resync(rng.choice([None, Some(0), Some(16 << 10)]).unwrap());
    if rng.bool() {
        pair.heal_link();
        pair.run_for(millis(rng.u64(0..1500)));
    }
    let side = rng.choice(Side::BOTH).unwrap();
    if let Some(copy) = rng.choice(copies(pair, side)).filter(|_| rng.u8(..3) > 0) {
        _ = promote(pair, side, copy.id, false);
    }
    pair.heal_link();
    pair.run_for(millis(rng.u64(0..1500)));
}

fn finish_fetching(pair: &mut Pair) {
    pair.limit_resync(None);
    pair.run_for(millis(4000));
}

#[test]
fn after_promotions_both_nodes_show_one_diff_that_has_every_differing_block() {
    for seed in seeds() {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut pair = crate::filled_with(Setup::new(seed, Layout::dense(BLOCKS)));
        for round in 0..6 {
            step(&mut pair, &mut rng);
            finish_fetching(&mut pair);
            if !pair.both_are(State::Diverged) {
                continue;
            }
            let [on_a, on_b] = Side::BOTH.map(|side| match pair.command(side, Command::Compare) {
                Ok(Answer::Compared(diff)) => {
                    diff.sides().map(|it| Vec::from_iter(it.changed.iter()))
                }
                other => panic!("seed {seed}: {other:?}"),
            });
            let volumes = Side::BOTH.map(|side| volume(&mut pair, side));
            let differing = Vec::from_iter(
                (0..BLOCKS).filter(|&it| volumes[A][it as usize] != volumes[B][it as usize]),
            );
            assert_eq!(on_a, on_b, "seed {seed}");
            assert!(differing.iter().all(|it| on_a.concat().contains(it)), "seed {seed}");
            if round == 0 || rng.bool() {
                pair.resolve(rng.choice(Side::BOTH).unwrap(), false).unwrap();
                pair.heal_until(State::Connected);
            }
        }
    }
}

#[test]
fn no_old_value_is_read_after_a_disk_was_swapped_in_a_divergence() {
    for seed in seeds() {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut pair = crate::filled_with(Setup::new(seed, Layout::dense(BLOCKS)));
        for _ in 0..4 {
            step(&mut pair, &mut rng);
            let side = rng.choice(Side::BOTH).unwrap();
            pair.set_memo_goes_too(rng.u8(..4) == 0);
            pair.empty_disk(side);
            pair.start(side);
            for _ in 0..rng.u32(0..40) {
                let (side, block) = (rng.choice(Side::BOTH).unwrap(), rng.u32(0..BLOCKS));
                match rng.u8(..3) {
                    0 => _ = pair.try_write(side, block),
                    _ => _ = pair.try_read(side, Export::Volume, block),
                }
            }
            finish_fetching(&mut pair);
            pair.settle();
            assert_eq!(volume(&mut pair, A), volume(&mut pair, B), "seed {seed}");
        }
    }
}

/// Each side that is running sells up to so many blocks in a cut, and half the time only `side` does.
fn sell_in_a_cut(pair: &mut Pair, rng: &mut fastrand::Rng, side: Side, most: u32) {
    pair.cut_link();
    pair.run_for(millis(1500));
    let both = rng.bool();
    for side in Side::BOTH.into_iter().filter(|&it| both || it == side) {
        for _ in 0..rng.u32(0..most) * u32::from(pair.node(side).is_some()) {
            let id = pair.begin_write(side, rng.u32(0..BLOCKS));
            pair.run_until(millis(300), |world| world.take_outcome(id).is_some());
        }
    }
}

fn copy_or_snapshot(pair: &Pair, rng: &mut fastrand::Rng, side: Side) -> Option<CopyId> {
    let copies = copies(pair, side).into_iter().map(|it| it.id);
    rng.choice(Vec::from_iter(copies.chain(pair.snapshots(side).iter().map(|it| it.id))))
}

fn any_resolve(rng: &mut fastrand::Rng) -> Command {
    Command::Resolve(crate::wins(rng.choice(Side::BOTH).unwrap(), rng.bool()))
}

/// It may be refused.
fn order(pair: &mut Pair, side: Side, command: Option<Command>) {
    if let Some(id) = command.map(|it| pair.start_command(side, it)) {
        pair.run_until(millis(3000), |world| world.take_answer(id).is_some());
    }
}

/// About half of these walks have a former replica, and one in five a copy under holes.
#[test]
fn nothing_is_lost_among_slow_fetches_promotions_rot_full_disks_and_restores() {
    for seed in seeds() {
        let mut rng = fastrand::Rng::with_seed(seed);
        let [rots, fills, restores] = [1, 2, 4].map(|bit| seed & bit != 0);
        let mut setup = Setup::new(seed, Layout::dense(BLOCKS));
        setup.config.store.growth_blocks = 4;
        let (mut pair, mut backups) = (crate::filled_with(setup), Vec::new());
        let (pair, rng) = (&mut pair, &mut rng);
        crate::snapshots::take(pair, A, "night");
        for _ in 0..rng.u32(20..50) {
            let side = rng.choice(Side::BOTH).unwrap();
            Side::BOTH.into_iter().for_each(|it| pair.start(it));
            let copy = copy_or_snapshot(pair, rng, side);
            match rng.u8(..16) {
                0..4 => {
                    sell_in_a_cut(pair, rng, side, 24);
                    pair.run_for(millis(1500));
                    for _ in 0..rng.u32(0..8) * u32::from(rots && rng.bool()) {
                        pair.damage_block(side, rng.u32(0..BLOCKS), rng.u8(..4) == 0);
                    }
                    let bytes_per_second = rng.choice([None, Some(0), Some(8 << 10)]).unwrap();
                    for side in Side::BOTH {
                        order(pair, side, Some(Command::LimitResync { bytes_per_second }));
                    }
                    pair.heal_link();
                    pair.run_for(millis(rng.u64(0..3000)));
                    let copy = copy.filter(|_| rng.bool());
                    order(pair, side, copy.map(|copy| Command::Promote { copy, force: false }));
                }
                4 | 5 => {
                    order(pair, side, copy.map(|copy| Command::Promote { copy, force: rng.bool() }))
                }
                6 => order(pair, side, copy.map(Command::Release)),
                7 => order(pair, side, Some(any_resolve(rng))),
                8 => pair.power_cycle(side),
                9 => pair.cut_link(),
                10 => pair.heal_link(),
                11 if rots => pair.run_for(millis(22_000)),
                12 if fills => pair.limit_disk(side, rng.choice([None, Some(0), Some(8)]).unwrap()),
                13 if restores => backups.push(pair.back_up(side)),
                14 if !backups.is_empty() => {
                    pair.set_memo_goes_too(rng.u8(..4) == 0);
                    pair.restore(rng.choice(&backups).unwrap());
                }
                15 if rng.u8(..3) == 0 => {
                    pair.set_memo_goes_too(false);
                    pair.empty_disk(side);
                }
                _ => {}
            }
            pair.run_for(millis(rng.u64(0..1500)));
        }
        for side in Side::BOTH {
            pair.limit_disk(side, None);
            pair.start(side);
        }
        pair.limit_resync(None);
        pair.settle();
    }
}

/// T116, T151. The power goes in the middle of decisions and sales, perhaps as the memo begins to hang.
#[test]
fn no_loss_follows_a_start_that_cannot_read_the_logs_end() {
    for seed in seeds() {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut setup = Setup::new(seed, Layout::dense(BLOCKS));
        setup.config.store.newest_format = if seed & 1 == 0 { 7 } else { twinvol_store::FORMAT };
        setup.config.carried_bytes_per_day *= (seed >> 1) & 1;
        if seed & 4 != 0 {
            setup.config.store.paging = Default::default();
        }
        let (pair, rng) = (&mut crate::filled_with(setup), &mut rng);
        crate::snapshots::take(pair, A, "night");
        for round in 0..8 {
            let side = rng.choice(Side::BOTH).unwrap();
            if rng.u8(..3) > 0 {
                sell_in_a_cut(pair, rng, side, 6);
                pair.heal_link();
                let waits = rng.bool();
                pair.run_until(millis(1500), |it| !waits && it.node(side).unwrap().status().linked);
                pair.run_for(millis(rng.u64(0..20)));
            }
            pair.hang_memo(side, rng.bool());
            for nth in 0..rng.u32(1..4) {
                let at = rng.choice([A, B, side]).unwrap();
                match (rng.u8(..8), copy_or_snapshot(pair, rng, at)) {
                    (0, _) => pair.start_command(at, Command::Snapshot(format!("s{round}"))),
                    // The oracle follows one at a time.
                    (1, Some(copy)) if nth == 0 => {
                        pair.start_command(at, Command::Promote { copy, force: false })
                    }
                    (2, Some(copy)) => pair.start_command(at, Command::Release(copy)),
                    (3 | 4, _) => pair.start_command(at, any_resolve(rng)),
                    _ => pair.begin_write(at, rng.u32(0..BLOCKS)),
                };
                let most = rng.choice([1500, 6000, 20_000, 700_000]).unwrap();
                pair.run_for(Duration::from_micros(rng.u64(0..most)));
            }
            pair.lose_power(side);
            pair.hang_memo(side, false);
            if let Some(data) = pair.last_logged_data(side) {
                let first = (data + rng.usize(0..16)).saturating_sub(3);
                pair.fail_reads_in_log(side, first, rng.usize(1..6));
            }
            pair.start(side);
            pair.fail_reads(side, false);
            pair.start(side);
            pair.run_for(millis(3000));
            assert_eq!([A, B].map(|side| pair.status(side).losses.len()), [0, 0], "seed {seed}");
        }
        pair.settle();
    }
}
