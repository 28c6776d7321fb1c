//! After a long cut the marks take many round trips. Here the link is slow and the slices are small.

use std::time::Duration;

use twinvol_mirror::State;
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup, WriteId};
use twinvol_store::CHUNK_BLOCKS;

use crate::{diff, heal_until_both_versions_are_whole, millis, volume};

const BLOCKS: u32 = 200;
const ROUND_TRIP: Duration = Duration::from_millis(4);

/// These sides have each written nearly all blocks alone, and the resync is paused.
fn after_a_long_cut(writers: &[Side]) -> Pair {
    after_a_long_cut_with_format(writers, twinvol_store::FORMAT)
}

fn after_a_long_cut_with_format(writers: &[Side], format: u32) -> Pair {
    let blocks = Vec::from_iter((0..BLOCKS).map(|index| index * CHUNK_BLOCKS));
    let mut setup = Setup::new(1, Layout { volume_blocks: BLOCKS * CHUNK_BLOCKS, blocks });
    (setup.config.slice_blocks, setup.link_latency) = (1, ROUND_TRIP / 2);
    setup.config.store.newest_format = format;
    let mut pair = Pair::level_with(setup);
    pair.limit_resync(Some(0));
    pair.separate();
    for &side in writers {
        (2..BLOCKS).for_each(|index| _ = pair.write(side, index * CHUNK_BLOCKS));
    }
    pair
}

fn time_to_meet(pair: &mut Pair, state: State) -> Duration {
    pair.heal_until_dialled();
    let began = pair.now();
    pair.heal_until(state);
    pair.now() - began
}

#[test]
fn a_node_that_is_behind_reads_its_peers_sales_before_all_the_marks_have_crossed() {
    let mut pair = after_a_long_cut(&[A]);
    let sale = pair.write(A, 0);
    pair.heal_link();
    pair.until(|world| world.node(B).unwrap().status().serving_through_peer);
    assert_eq!(pair.read(B, 0), sale);
    assert_eq!(pair.state(B), Some(State::Separated), "the read has waited for the feed");
}

#[test]
fn a_flap_after_a_long_cut_sends_only_its_own_marks() {
    for (writers, state) in [(&[A][..], State::Resyncing), (&[A, B], State::Diverged)] {
        let mut pair = after_a_long_cut(writers);
        let first = time_to_meet(&mut pair, state);
        pair.write(B, CHUNK_BLOCKS);
        pair.run_for(millis(100));
        pair.separate();
        pair.write(A, 0);
        let second = time_to_meet(&mut pair, state);
        assert!(2 * second < first, "{second:?} against {first:?}");
        if state == State::Diverged {
            assert_eq!(diff(&mut pair).map(|it| it.len()), [BLOCKS as usize - 1; 2]);
        }
    }
}

/// A backup from before the fetch has a replica that misses everything, and the peer has merged since.
#[test]
fn a_replica_that_misses_much_goes_on_as_the_peers_merge() {
    let mut pair = after_a_long_cut(&[]);
    let write = |index: u32| pair.write([A, B][index as usize % 2], index * CHUNK_BLOCKS);
    let sales = Vec::from_iter((0..BLOCKS).map(write));
    pair.heal_until(State::Diverged);
    pair.run_for(millis(100));
    pair.separate();
    let backup = pair.back_up(A);
    pair.limit_resync(None);
    heal_until_both_versions_are_whole(&mut pair);
    assert_eq!(pair.resolve(A, true), Ok(None));
    pair.separate();
    pair.set_memo_goes_too(false);
    pair.restore(&backup);
    pair.start(A);
    pair.heal_until(State::Connected);
    assert_eq!(volume(&mut pair, A), sales);
}

fn meet_until_b_has_written(pair: &mut Pair, block: u32) -> WriteId {
    pair.heal_link();
    pair.until(|world| world.node(B).unwrap().status().serving_through_peer);
    let sale = pair.write(B, block);
    assert_eq!(pair.state(B), Some(State::Separated), "the write has waited for the feed");
    sale
}

#[test]
fn a_node_that_is_behind_writes_before_all_the_marks_have_crossed() {
    let mut pair = after_a_long_cut(&[A]);
    let last = (BLOCKS - 1) * CHUNK_BLOCKS;
    let sale = meet_until_b_has_written(&mut pair, last);
    while pair.state(B) == Some(State::Separated) {
        [A, B].into_iter().for_each(|side| _ = pair.write(side, 0));
    }
    pair.limit_resync(None);
    pair.heal_until(State::Connected);
    pair.separate();
    assert_eq!(pair.read(B, last), sale);
    assert_eq!(volume(&mut pair, A), volume(&mut pair, B));
}

#[test]
fn a_cut_among_the_marks_leaves_such_a_write_in_both_volumes_and_no_divergence() {
    for has_replica in [false, true] {
        let mut pair = after_a_long_cut(&[A]);
        if has_replica {
            pair.heal_until(State::Resyncing);
            pair.separate();
            (2..BLOCKS).for_each(|index| _ = pair.write(A, index * CHUNK_BLOCKS));
        }
        let sale = meet_until_b_has_written(&mut pair, 0);
        pair.separate();
        assert_eq!([A, B].map(|side| pair.read(side, 0)), [sale; 2]);
        pair.limit_resync(None);
        pair.heal_until(State::Connected);
        assert_eq!(pair.read(B, 0), sale);
    }
}

#[test]
fn a_leader_that_has_restarted_sends_no_mark_twice() {
    for (format, syncs_per_commit) in [(7, 1), (8, 2)] {
        let mut pair = after_a_long_cut_with_format(&[A], format);
        pair.heal_until(State::Resyncing);
        pair.run_for(millis(100));
        pair.separate();
        pair.power_cycle(A);
        let syncs = |pair: &Pair| pair.status(B).counters.disk_syncs_total;
        let before = syncs(&pair);
        pair.heal_until(State::Resyncing);
        let commits = (syncs(&pair) - before) / syncs_per_commit;
        assert!(commits < u64::from(BLOCKS) / 16, "{commits}");
    }
}
