//! A fetch that is many times as long as the target's log.

use std::time::Duration;

use twinvol_mirror::State;
use twinvol_sim::Side::{A, B};
use twinvol_sim::{Layout, Pair, Setup, World};

use crate::{millis, missing_blocks};

const BLOCKS: u32 = 2048;
const VISIT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blocks {
    Dense,
    /// Too few for each page of the map to be worth a visit of their own.
    Sparse,
}

/// A has written every block alone. Its sweep lags as a real one does.
fn split(seed: u64, blocks: Blocks, visit: usize) -> Pair {
    let mut setup = Setup::new(seed, Layout::dense(BLOCKS));
    let paging = &mut setup.config.store.paging;
    (paging.burst, paging.visit_moves) = (Duration::from_secs(15), visit);
    if blocks == Blocks::Dense {
        (paging.least_deposits, paging.deposits_per_page) = (16, 0);
    }
    setup.config.resync_batch_blocks = 8;
    let mut pair = Pair::level_with(setup);
    pair.separate();
    for first in (0..BLOCKS).step_by(16) {
        let writes = Vec::from_iter((first..first + 16).map(|block| pair.begin_write(A, block)));
        writes.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
    }
    pair
}

fn assert_short_log_until(pair: &mut Pair, blocks: Blocks, done: impl Fn(&World) -> bool) {
    while !pair.run_until(millis(20), |world| done(world)) {
        let logged = pair.data_in_log(B);
        assert!(logged < BLOCKS as usize / 3, "{blocks:?}: {logged} blocks are in the log");
        assert!(pair.now() < Duration::from_secs(120), "{blocks:?}: it has not ended");
    }
}

#[test]
fn a_replica_stays_out_of_the_log_through_crashes() {
    for blocks in [Blocks::Dense, Blocks::Sparse] {
        let mut pair = split(1, blocks, VISIT);
        pair.heal_until(State::Resyncing);
        for left in [1500, 1000, 500] {
            let has_come = |world: &World| (1..=left).contains(&missing_blocks(world, B));
            assert_short_log_until(&mut pair, blocks, has_come);
            pair.power_cycle(B);
        }
        assert_short_log_until(&mut pair, blocks, |it| it.both_are(State::Connected));
        let sent = pair.status(A).counters.resync_bytes_sent_total / 4096;
        assert!(sent < u64::from(BLOCKS) + 3 * 150, "{blocks:?}: {sent} blocks were sent");
        pair.settle();
    }
}

#[test]
fn a_copy_stays_out_of_the_log() {
    for blocks in [Blocks::Dense, Blocks::Sparse] {
        let mut pair = split(2, blocks, VISIT);
        pair.write(B, 0);
        pair.heal_until(State::Diverged);
        pair.resolve(B, false).unwrap().expect("A's version is kept");
        pair.heal_and_settle();
        pair.kill(B);
        pair.empty_disk(B);
        pair.start(B);
        assert_short_log_until(&mut pair, blocks, |it| it.both_are(State::Connected));
        assert!(pair.status(A).counters.copy_bytes_sent_total >= u64::from(BLOCKS - 1) * 4096);
        pair.settle();
    }
}

/// The log can hardly grow, so what the fetch put there would be what the sales wait for.
#[test]
fn sales_do_not_wait_for_a_fetch_onto_a_disk_that_only_just_holds_it() {
    for blocks in [Blocks::Dense, Blocks::Sparse] {
        let mut pair = split(3, blocks, VISIT);
        pair.limit_disk(B, Some(BLOCKS as usize + 700));
        pair.heal_until(State::Resyncing);
        let mut longest = Duration::ZERO;
        while !pair.both_are(State::Connected) {
            let began = pair.now();
            pair.write(A, 0);
            longest = longest.max(pair.now() - began);
            pair.run_for(millis(20));
        }
        assert!(longest < millis(30), "{blocks:?}: a sale waited {longest:?}");
        pair.settle();
    }
}

#[test]
fn flaps_undo_nothing_that_has_arrived() {
    let mut pair = split(4, Blocks::Dense, BLOCKS as usize);
    let received =
        |world: &World| world.node(B).unwrap().status().counters.resync_bytes_received_total / 4096;
    pair.heal_link();
    for flap in 1..=10 {
        pair.until(|world| received(world) >= flap * 150);
        pair.kill(A);
        pair.start(A);
    }
    pair.heal_and_settle();
    assert!(received(&pair) <= u64::from(BLOCKS) + 10 * 8, "{} blocks came", received(&pair));
}

/// A disk that refuses space which it has reserved may have dropped any of them.
#[test]
fn deposits_that_the_disk_drops_are_fetched_again() {
    for seed in 0..6 {
        let mut pair = split(seed, Blocks::Dense, VISIT);
        pair.heal_until(State::Resyncing);
        pair.until(|world| (1..=1500).contains(&missing_blocks(world, B)));
        pair.refuse_on_disk(B, 20);
        pair.run_for(millis(1));
        pair.refuse_on_disk(B, 0);
        pair.heal_and_settle();
    }
}
