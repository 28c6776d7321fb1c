//! Incidents, each told in a few lines. Beyond what a test asserts, the oracle checks every reply.

mod audit;
mod backups;
mod costs;
mod disks;
mod divergence;
mod mirroring;
mod other_systems;
mod own_partitions;
mod resync;
mod undone;

use std::time::Duration;

use twinvol_mirror::{Notice, State};
use twinvol_sim::{Pair, Side, World};

fn millis(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Blocks that the two nodes have sent each other in resyncs, since they started.
fn blocks_copied(pair: &Pair) -> u64 {
    Side::BOTH.iter().map(|&side| pair.status(side).counters.resync_bytes_sent_total / 4096).sum()
}

/// A level pair whose 32 blocks all hold data, long enough ago to be in nobody's doubt.
fn filled_pair(seed: u64) -> Pair {
    let mut pair = Pair::level(seed);
    (0..32).for_each(|block| _ = pair.write(Side::A, block));
    pair.run_for(millis(500));
    pair
}

/// What `begin` starts on `side` reaches only its peer's disk, since `side` then loses power.
fn restart_without_its_last_writes(pair: &mut Pair, side: Side, begin: impl FnOnce(&mut Pair)) {
    pair.hang_disk(side, true);
    begin(pair);
    pair.run_for(millis(100));
    pair.lose_power_and_all_in_flight(side);
    pair.hang_disk(side, false);
    pair.start(side);
}

/// Runs until `side` gives a notice that `wanted` accepts.
#[track_caller]
fn until_notice(pair: &mut Pair, side: Side, wanted: impl Fn(&Notice) -> bool) {
    pair.take_notices();
    pair.until(|world| world.take_notices().iter().any(|(from, n)| *from == side && wanted(n)));
}

fn noticed(pair: &mut Pair, wanted: impl Fn(&Notice) -> bool) -> bool {
    pair.take_notices().iter().any(|(_, notice)| wanted(notice))
}

fn is_mirroring(world: &World, side: Side) -> bool {
    matches!(world.state(side), Some(State::Connected | State::Resyncing))
}
