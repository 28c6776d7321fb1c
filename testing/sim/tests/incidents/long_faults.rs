//! Many flaps, deep queues and large trims: what only shows at a size that random schedules never reach.

use std::time::Duration;

use twinvol_mirror::{Problem, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, World, failure};

use crate::{
    doubt_copies, filled_pair, has_problem, heal_until_both_versions_are_whole,
    heals_into_divergence, millis,
};

fn roomy(seed: u64, blocks: u32) -> Setup {
    let mut setup = Setup { reserve_blocks: Some(0), ..Setup::new(seed, Layout::dense(blocks)) };
    setup.lengthen_log(256);
    setup.config.store.dump_frame_bytes = 64 << 10;
    setup
}

/// Blocks 0 to 299 hold data, and the other 700 never have.
fn partly_used() -> Pair {
    let mut pair = Pair::level_with(roomy(1, 1000));
    let sales = pair.start_write(A, 0..300 * 3);
    pair.wait_for(sales).unwrap();
    pair.run_for(millis(2000));
    pair
}

#[test]
fn a_hundred_flaps_in_one_resync_that_each_catch_a_write_of_the_follower_do_no_harm() {
    let mut pair = filled_pair(1);
    pair.split_writing(A, &[1, 2, 3], &[]);
    pair.limit_resync(Some(0));
    for _ in 0..100 {
        pair.heal_until(State::Resyncing);
        pair.run_for(millis(150));
        pair.write(B, 5);
        // This one reaches only the leader.
        pair.block_towards(B, true);
        pair.begin_write(B, 6);
        pair.run_for(millis(20));
        pair.kill(B);
        pair.heal_link();
        pair.start(B);
    }
    Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
    pair.heal_and_settle();
}

/// K26.
#[test]
fn one_writer_does_not_diverge_however_many_flaps_of_one_resync_catch_its_writes() {
    for flaps in [9, 12, 30] {
        let mut pair = filled_pair(1);
        pair.limit_resync(Some(0));
        for flap in 0..flaps {
            if flap > 0 {
                pair.heal_until(State::Resyncing);
                pair.run_for(millis(150));
                pair.write(B, 31);
            }
            pair.block_towards(B, true);
            pair.begin_write(B, flap);
            pair.run_for(millis(20));
            pair.kill(B);
            pair.cut_link();
            pair.start(B);
        }
        pair.write(B, 31);
        pair.limit_resync(None);
        pair.heal_until(State::Connected);
        pair.heal_and_settle();
    }
}

#[test]
fn one_writer_does_not_diverge_however_many_writes_are_in_flight_at_a_cut() {
    let mut pair = Pair::level_with(roomy(2, 32));
    pair.block_towards(B, true);
    let writes =
        Vec::from_iter((0..2200).map(|it| pair.start_zero(B, it % 32 * 3..(it % 32 + 1) * 3)));
    pair.run_for(millis(500));
    pair.cut_link();
    writes.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
    pair.heal_until(State::Connected);
}

/// The writes in doubt of two sessions add up.
#[test]
fn one_writer_does_not_diverge_if_two_cuts_in_a_row_each_catch_very_many_writes() {
    let mut pair = Pair::level_with(roomy(2, 32));
    pair.block_towards(B, true);
    let writes =
        Vec::from_iter((0..2000).map(|it| pair.start_zero(B, it % 32 * 3..(it % 32 + 1) * 3)));
    pair.run_for(millis(300));
    pair.reset_link();
    pair.heal_link();
    pair.until(|world| world.node(A).unwrap().status().doubt_blocks > 0);
    pair.until(|world| world.state(B) == Some(State::Resyncing));
    pair.block_towards(B, true);
    pair.run_for(millis(300));
    pair.cut_link();
    writes.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
    pair.heal_link();
    let is_diverged = |world: &mut World| world.both_are(State::Diverged);
    let (diverged, _) = failure::judge(|| pair.run_until(millis(5000), is_diverged));
    assert!(!diverged.expect("nothing graver happens"), "one writer has diverged");
}

/// The follower's client sends 2,000 writes in each of five sessions, and none gets its answer. The
/// resync is paused, so no switch ends the doubt.
fn five_cuts_each_catch_two_thousand() -> Pair {
    let mut pair = Pair::level_with(roomy(2, 32));
    pair.write(B, 0);
    pair.limit_resync(Some(0));
    for _ in 0..5 {
        pair.block_towards(B, true);
        (0..2000).for_each(|it| _ = pair.start_zero(B, it % 32 * 3..(it % 32 + 1) * 3));
        pair.run_for(millis(300));
        pair.power_cycle(B);
        pair.heal_link();
        pair.until(|world| world.both_are(State::Resyncing));
    }
    pair
}

#[test]
fn one_writer_does_not_diverge_after_any_number_of_cuts_that_catch_very_many_writes() {
    let mut pair = five_cuts_each_catch_two_thousand();
    pair.separate();
    pair.write(B, 1);
    pair.limit_resync(None);
    assert!(!heals_into_divergence(&mut pair), "one writer has diverged");
}

#[test]
fn a_paused_resync_then_holds_no_write_for_good() {
    let mut pair = five_cuts_each_catch_two_thousand();
    let (began, sale) = (pair.now(), pair.write(B, 1));
    assert!(pair.now() < began + millis(8000));
    pair.limit_resync(None);
    assert!(!heals_into_divergence(&mut pair), "one writer has diverged");
    assert_eq!(pair.read(A, 1), sale);
}

#[test]
fn a_diverged_nodes_own_trims_need_no_room() {
    let mut pair = partly_used();
    pair.split_writing(A, &[0], &[]);
    let trim = pair.start_zero(B, 300 * 3..990 * 3);
    pair.wait_for(trim).unwrap();
    pair.limit_disk(B, Some(100));
    pair.run_for(millis(1500));
    heal_until_both_versions_are_whole(&mut pair);
    assert!(!has_problem(&pair, B, Problem::DiskFull));
}

#[test]
fn a_fetch_does_not_begin_if_the_peer_has_too_much_data_where_this_side_trimmed() {
    let mut pair = partly_used();
    pair.split_writing(B, &[0], &[]);
    for request in [pair.start_zero(B, 300 * 3..990 * 3), pair.start_write(A, 300 * 3..600 * 3)] {
        pair.wait_for(request).unwrap();
    }
    pair.limit_disk(B, Some(100));
    pair.run_for(millis(1500));
    pair.heal_link();
    pair.run_for(millis(3000));
    assert!(has_problem(&pair, B, Problem::DiskFull));
    assert_eq!(pair.status(A).counters.resync_bytes_sent_total, 0);
}

#[test]
fn a_trim_that_a_cut_interrupted_does_not_keep_a_small_disk_from_getting_level() {
    let mut pair = partly_used();
    pair.limit_disk(B, Some(100));
    pair.run_for(millis(1500));
    pair.cut_link();
    let trim = pair.start_zero(A, 300 * 3..990 * 3);
    pair.wait_for(trim).unwrap();
    pair.heal_until(State::Connected);
}

#[test]
fn a_copy_of_trims_that_were_in_flight_fits_on_a_small_disk() {
    let mut pair = partly_used();
    pair.block_towards(B, true);
    pair.start_zero(A, 300 * 3..990 * 3);
    pair.run_for(crate::twins::short_cut());
    pair.lose_power(A);
    pair.write(B, 0);
    pair.limit_disk(B, Some(100));
    pair.run_for(millis(1500));
    pair.start(A);
    pair.heal_until(State::Connected);
    assert_eq!(doubt_copies(&pair, B).len(), 1);
    assert!(!has_problem(&pair, B, Problem::DiskFull));
}

/// What this thread has had of a processor, which does not depend on the machine's load.
fn processor_time() -> Duration {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(stat.split(' ').next().unwrap().parse().unwrap())
}

#[test]
fn a_meeting_does_not_take_longer_with_each_flap_for_each_write_in_doubt() {
    let flap_takes = |in_doubt: usize| {
        let mut pair = Pair::level_with(roomy(5, 32));
        pair.cut_link();
        let writes = Vec::from_iter((0..in_doubt).map(|_| pair.start_zero(A, 0..3)));
        writes.into_iter().for_each(|write| _ = pair.wait_for(write).unwrap());
        pair.write(B, 2);
        let mut took = Duration::MAX;
        for flap in 0..200 {
            let began = processor_time();
            pair.heal_until(State::Diverged);
            took = if flap < 190 { took } else { took.min(processor_time() - began) };
            Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, 1));
            pair.split_writing(A, &[1], &[2]);
        }
        took
    };
    let (few, many) = (flap_takes(1), flap_takes(1000));
    assert!(many < 4 * few, "{few:?} with one write in doubt, and {many:?} with 1,000");
}

/// In one commit, its marks would be larger than the ring.
#[test]
fn a_new_disk_takes_a_copy_with_very_many_marks_where_it_does_not_differ() {
    const MARKS: u32 = 12_000;
    let layout = Layout {
        volume_blocks: MARKS << 16,
        blocks: Vec::from_iter((0..MARKS).map(|it| it << 16)),
    };
    let mut setup = Setup::new(3, layout);
    setup.config.slice_blocks = 256;
    let mut pair = Pair::level_with(setup);
    pair.split_writing(A, &[0], &[]);
    for first in (0..MARKS as usize).step_by(100) {
        let trims = (first..first + 100).map(|it| pair.start_zero(B, it * 3..(it + 1) * 3));
        Vec::from_iter(trims).into_iter().for_each(|trim| _ = pair.wait_for(trim).unwrap());
    }
    pair.heal_until(State::Diverged);
    pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.empty_disk(B);
    pair.start(B);
    pair.heal_until(State::Connected);
}

/// The seconds that a resync takes beside 200 writes a second, if the machine was `slowed` in the cut.
fn resync_seconds(slow: impl Fn(&mut Pair)) -> f64 {
    let mut setup = roomy(4, 4100);
    setup.config.resync_batch_blocks = 64;
    setup.lengthen_log(2048);
    setup.config.store.growth_blocks = 4096;
    let mut pair = Pair::level_with(setup);
    let sell = |pair: &mut Pair| {
        let write = pair.start_zero(A, 4099 * 3..4100 * 3);
        pair.run_for(millis(5));
        pair.take_outcome(write);
    };
    (0..2000).for_each(|_| sell(&mut pair));
    pair.separate();
    for first in (0..4000).step_by(500) {
        let sales = pair.start_write(A, first * 3..(first + 500) * 3);
        pair.wait_for(sales).unwrap();
    }
    slow(&mut pair);
    pair.heal_until(State::Resyncing);
    let began = pair.now();
    while !pair.both_are(State::Connected) {
        sell(&mut pair);
    }
    (pair.now() - began).as_secs_f64()
}

#[test]
fn a_resync_does_not_crawl_because_the_disks_or_the_link_got_slower_during_the_cut() {
    let disks = |pair: &mut Pair, micros| {
        for side in Side::BOTH {
            pair.set_disk_latency(side, Duration::from_micros(micros));
        }
    };
    let link = |pair: &mut Pair| pair.set_link_latency(Duration::from_micros(1300));
    let seconds = [
        resync_seconds(|_| {}),
        resync_seconds(|pair| disks(pair, 2000)),
        resync_seconds(|pair| disks(pair, 10_000)),
        resync_seconds(link),
        resync_seconds(|pair| (disks(pair, 2000), link(pair)).1),
    ];
    // At the slowest pace it would take 13 s.
    assert!(seconds.iter().all(|&it| it < 7.0), "{seconds:?}");
}
