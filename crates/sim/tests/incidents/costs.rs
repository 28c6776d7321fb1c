//! What a write costs, and who waits for whom. Simulated time does not depend on the machine.

use twinvol_mirror::{Export, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, World};
use twinvol_store::Tuning;

use crate::{blocks_copied, filled_pair, millis};

/// A pair whose files need neither growth nor a checkpoint, so that every sync is a commit's.
fn roomy_pair() -> Pair {
    let mut setup = Setup::new(1, Layout::dense(32));
    setup.config.store = Tuning { ring_blocks: 2048, ..setup.config.store };
    let mut pair = Pair::level_with(setup);
    (0..32).for_each(|block| _ = pair.write(A, block));
    let trim = pair.start_zero(A, 0..96);
    pair.wait_for(trim).unwrap();
    pair.run_for(millis(2000));
    pair
}

fn syncs(pair: &Pair, side: Side) -> u64 {
    pair.status(side).counters.disk_syncs_total
}

#[test]
fn a_lone_write_with_its_mark_and_its_new_generation_costs_one_sync_and_no_wait() {
    let mut pair = roomy_pair();
    pair.separate();
    pair.run_for(millis(5000));
    let (before, began) = (syncs(&pair, A), pair.now());
    pair.write(A, 1);
    assert_eq!((syncs(&pair, A) - before, pair.status(A).changed_blocks), (1, 1));
    assert!(pair.now() - began < millis(5), "{:?}", pair.now() - began);
}

#[test]
fn writes_that_arrive_together_share_a_sync() {
    let mut pair = roomy_pair();
    let before = syncs(&pair, A);
    let burst = Vec::from_iter((0..24).map(|block| pair.begin_write(A, block)));
    burst.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
    assert!(syncs(&pair, A) - before <= 4, "{} syncs", syncs(&pair, A) - before);
}

#[test]
fn a_mirrored_write_costs_one_round_trip_on_either_node() {
    for side in Side::BOTH {
        let mut pair = roomy_pair();
        let last_write =
            |world: &World| world.node(side.peer()).unwrap().inspect().contents().last_write();
        let (before, write) = (last_write(&pair), pair.begin_write(side, 1));
        pair.until(|world| last_write(world) > before);
        // The write has crossed once, and nothing more may go that way.
        pair.block_towards(side.peer(), true);
        pair.run_for(millis(100));
        assert!(pair.take_outcome(write).is_some_and(|outcome| outcome.is_ok()));
        assert!(pair.both_are(State::Connected));
    }
}

#[test]
fn a_fetch_can_overtake_the_resync() {
    let fetch_takes = |seed| {
        let mut setup = Setup::new(seed, Layout::dense(120));
        setup.link_time_per_block = millis(20);
        let mut pair = Pair::level_with(setup);
        pair.split_writing(A, &Vec::from_iter(0..120), &[]);
        pair.heal_until(State::Resyncing);
        // After this, the link has more than a second of resync queued.
        pair.run_for(millis(200));
        let began = pair.now();
        pair.read(B, 119);
        pair.now() - began
    };
    // The simulated link lets an earlier lane pass all of a later one only half the time.
    assert!((0..8).map(fetch_takes).any(|time| time < millis(200)));
}

#[test]
fn a_resync_keeps_less_under_way_while_clients_write() {
    let sent_at_once = |writing: bool| {
        let mut setup = Setup::new(4, Layout::dense(120));
        setup.config.resync_batch_blocks = 64;
        let mut pair = Pair::level_with(setup);
        pair.split_writing(A, &Vec::from_iter(1..120), &[]);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        // A resync starts as if there were clients.
        pair.run_for(millis(200));
        if writing {
            pair.write(A, 0);
        }
        // No batch is confirmed, so all that is sent stays under way.
        pair.hang_disk(B, true);
        pair.limit_resync(None);
        pair.run_for(millis(30));
        blocks_copied(&pair)
    };
    let (busy, idle) = (sent_at_once(true), sent_at_once(false));
    assert!(0 < busy && busy * 2 <= idle, "{busy} and {idle} blocks");
}

/// The test above sees only the size of the batches. This one sees how many are under way.
#[test]
fn an_idle_resync_soon_opens_its_whole_window() {
    let mut setup = Setup::new(4, Layout::dense(120));
    setup.config.resync_batch_blocks = 1;
    let mut pair = Pair::level_with(setup);
    pair.split_writing(A, &Vec::from_iter(1..120), &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.run_for(millis(200));
    // No batch is confirmed, so all that is sent stays under way.
    pair.hang_disk(B, true);
    pair.limit_resync(None);
    pair.run_for(millis(300));
    assert_eq!(blocks_copied(&pair), 16);
}

#[test]
fn blocks_that_were_in_flight_are_resynced_first() {
    let mut pair = filled_pair(3);
    pair.cut_link();
    let in_flight = pair.write(A, 31);
    pair.split_writing(A, &Vec::from_iter(0..31), &[]);
    // Written again, it is the last in the order of blocks and no longer the first in that of slots.
    assert_ne!(pair.write(A, 31), in_flight);
    pair.limit_resync(Some(8 << 10));
    pair.heal_until(State::Resyncing);
    pair.until(|world| world.node(B).unwrap().status().missing_blocks < 32);
    pair.write(B, 0);
    pair.separate();
    assert!(pair.status(B).missing_blocks > 24);
    assert_eq!(pair.try_read(B, Export::Volume, 31), Ok(pair.read(A, 31)));
}
