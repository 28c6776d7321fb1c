//! After a long cut the marks take many round trips. Here the link is slow and the slices are small.

use std::time::Duration;

use twinvol_mirror::State;
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};
use twinvol_store::CHUNK_BLOCKS;

use crate::{diff, heal_until_both_versions_are_whole, millis, volume};

const BLOCKS: u32 = 200;
const ROUND_TRIP: Duration = Duration::from_millis(4);

/// These sides have each written nearly all blocks alone, and the resync is paused.
fn after_a_long_cut(writers: &[Side]) -> Pair {
    let blocks = Vec::from_iter((0..BLOCKS).map(|index| index * CHUNK_BLOCKS));
    let mut setup = Setup::new(1, Layout { volume_blocks: BLOCKS * CHUNK_BLOCKS, blocks });
    (setup.config.slice_blocks, setup.link_latency) = (1, ROUND_TRIP / 2);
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

/// An open bug: its writes must go into both volumes, and so wait for the feed.
#[test]
#[should_panic = "the write has waited for the feed"]
fn a_node_that_is_behind_writes_before_all_the_marks_have_crossed() {
    let mut pair = after_a_long_cut(&[A]);
    pair.heal_link();
    pair.until(|world| world.node(B).unwrap().status().serving_through_peer);
    pair.write(B, 0);
    assert_eq!(pair.state(B), Some(State::Separated), "the write has waited for the feed");
}
