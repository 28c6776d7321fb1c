//! What a write costs, and who waits for whom. Simulated time does not depend on the machine.

use std::time::Duration;

use twinvol_mirror::{Config, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};
use twinvol_store::Tuning;

use crate::{
    blocks_copied, diverged_pair, filled_pair, heal_until_both_versions_are_whole, millis,
    missing_blocks,
};

/// A pair whose files need neither growth nor a checkpoint, so that every sync is a commit's.
fn roomy_pair() -> Pair {
    roomy_pair_with_format(twinvol_store::FORMAT)
}

fn roomy_pair_with_format(newest_format: u32) -> Pair {
    let mut setup = Setup::new(1, Layout::dense(32));
    setup.config.store = Tuning { newest_format, ..Tuning::default() };
    let mut pair = Pair::level_with(setup);
    (0..32).for_each(|block| _ = pair.write(A, block));
    // The map keeps spare cells once it has had a second version, as in any cut.
    pair.split_writing(A, &[0], &[]);
    pair.run_for(millis(100));
    pair.heal_until(State::Connected);
    let trim = pair.start_zero(A, 0..96);
    pair.wait_for(trim).unwrap();
    pair.run_for(millis(2000));
    pair
}

fn syncs(pair: &Pair, side: Side) -> u64 {
    pair.status(side).counters.disk_syncs_total
}

/// In format 8 its echo is one more, which begins at the same moment.
#[test]
fn a_lone_write_with_its_mark_and_its_new_generation_costs_one_sync_and_no_wait() {
    for (format, side_by_side) in [(7, 1), (8, 2)] {
        let mut pair = roomy_pair_with_format(format);
        pair.separate();
        pair.run_for(millis(5000));
        let (before, began) = (syncs(&pair, A), pair.now());
        let write = pair.begin_write(A, 1);
        pair.until(|world| world.node(A).unwrap().status().counters.disk_syncs_total > before);
        assert_eq!(syncs(&pair, A) - before, side_by_side);
        pair.wait_for(write).unwrap();
        assert_eq!((syncs(&pair, A) - before, pair.status(A).changed_blocks), (side_by_side, 1));
        assert!(pair.now() - began < millis(5), "{:?}", pair.now() - began);
    }
}

#[test]
fn writes_that_arrive_together_share_a_sync() {
    let mut pair = roomy_pair();
    let before = syncs(&pair, A);
    let burst = Vec::from_iter((0..24).map(|block| pair.begin_write(A, block)));
    burst.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
    assert!(syncs(&pair, A) - before <= 4, "{} syncs", syncs(&pair, A) - before);
}

/// Each is a turn of a node, a message that arrives, or the end of a disk's operation.
fn steps_in(pair: &mut Pair, time: Duration) -> usize {
    let end = pair.now() + time;
    std::iter::repeat_with(|| pair.step(end)).take_while(|&has_stepped| has_stepped).count()
}

/// U340. Or else a machine whose disk is slow would run out of processors too.
#[test]
fn a_write_that_waits_for_the_peers_disk_seldom_wakes_the_nodes() {
    let (mut setup, shipped) = (Setup::new(1, Layout::dense(32)), Config::default());
    (setup.config.patience, setup.config.peer_patience) = (shipped.patience, shipped.peer_patience);
    let mut pair = Pair::level_with(setup);
    pair.write(A, 0);
    pair.run_for(millis(3000));
    let when_idle = steps_in(&mut pair, millis(600));
    pair.hang_disk(B, true);
    let write = pair.begin_write(A, 1);
    let steps = steps_in(&mut pair, millis(600));
    assert!(steps < when_idle + 200, "{steps} steps, and {when_idle} when idle");
    pair.hang_disk(B, false);
    pair.wait_for(write).unwrap();
    assert_eq!(pair.status(A).counters.separations_total, 0);
}

/// The link is so slow that nothing else counts. Its delays vary, so this takes the mean.
#[test]
fn a_mirrored_write_costs_one_round_trip_on_the_leader_and_two_on_the_follower() {
    let mut setup = Setup::new(1, Layout::dense(32));
    (setup.link_latency, setup.disk_latency) = (millis(4), [Duration::from_micros(50); 2]);
    let mut pair = Pair::level_with(setup);
    let mut crossings = Side::BOTH.map(|side| {
        let mut time = Duration::ZERO;
        for _ in 0..200 {
            pair.run_for(millis(50));
            let began = pair.now();
            pair.write(side, 1);
            time += pair.now() - began;
        }
        time.div_duration_f64(200 * millis(4))
    });
    crossings.sort_by(f64::total_cmp);
    assert!(crossings[0] < 3.5 && crossings[1] < 5.5, "{crossings:?}");
    assert!(pair.both_are(State::Connected));
}

#[test]
fn the_two_memos_are_saved_at_the_same_time() {
    for side in Side::BOTH {
        let mut pair = roomy_pair();
        pair.run_for(millis(3000));
        Side::BOTH.into_iter().for_each(|side| pair.hang_memo(side, true));
        let began = pair.now();
        pair.write(side, 1);
        // Each holds it up for half a second.
        assert!((millis(500)..millis(600)).contains(&(pair.now() - began)));
    }
}

#[test]
fn a_read_through_the_peer_can_overtake_the_resync() {
    let read_takes = |seed| {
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
    assert!((0..8).map(read_takes).any(|time| time < millis(200)));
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
    // Three echoes, and the reads that the last sets off.
    pair.run_for(millis(305));
    assert_eq!(blocks_copied(&pair), 16);
}

#[test]
fn a_flap_in_a_resync_resends_only_what_changed_in_it() {
    let mut pair = filled_pair(3);
    pair.split_writing(A, &Vec::from_iter(0..32), &[]);
    pair.limit_resync(Some(64 << 10));
    pair.heal_until(State::Resyncing);
    pair.until(|world| (1..=12).contains(&missing_blocks(world, B)));
    pair.limit_resync(Some(0));
    pair.run_for(millis(500));
    let (sent, left) = (blocks_copied(&pair), missing_blocks(&pair, B));
    assert!(left > 0 && sent + left == 32, "{sent} sent, and {left} left");
    // Writes that were mirrored into the replica are not sent again either.
    pair.write(A, 1);
    pair.run_for(millis(500));

    pair.split_writing(A, &[0], &[]);
    pair.heal_and_settle();
    assert_eq!(blocks_copied(&pair), 33);
}

#[test]
fn a_flap_while_diverged_resends_only_what_changed_in_it() {
    let mut pair = diverged_pair(4);
    Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 8));
    pair.run_for(millis(500));
    // Each side fetches the blocks that the other wrote.
    assert_eq!(blocks_copied(&pair), 4);
    pair.split_writing(A, &[9], &[10, 11]);
    heal_until_both_versions_are_whole(&mut pair);
    assert_eq!(blocks_copied(&pair), 7);
}

#[test]
fn with_whole_replicas_a_resolve_moves_no_data() {
    for (winner, merge) in [(A, false), (B, false), (A, true), (B, true)] {
        let mut pair = diverged_pair(5);
        pair.resolve(winner, merge).unwrap().unwrap();
        pair.heal_and_settle();
        let of_copies = Side::BOTH.map(|side| pair.status(side).counters.copy_bytes_sent_total);
        assert_eq!((blocks_copied(&pair), of_copies), (4, [0, 0]), "{winner} wins; merge: {merge}");
    }
}
