//! Random walks through divergences, with promotions and new disks in the middle of their fetches. The oracle
//! judges every read.

use twinvol_mirror::{Answer, Command, Export, State};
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
