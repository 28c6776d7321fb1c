//! Clients of a node that is behind, which serves them through its peer.

use twinvol_mirror::{Export, Freshness, State};
use twinvol_sim::Side::{self, A, B};

use crate::{
    copies, diff, filled_pair, heals_into_divergence, millis, missing_blocks, paused_resync, trim,
    volume,
};

#[test]
fn nobody_reads_old_data_while_the_new_is_in_reach() {
    for source in Side::BOTH {
        let (mut pair, target) = (paused_resync(1, source), source.peer());
        pair.write(source, 9);
        assert_eq!(volume(&mut pair, target), volume(&mut pair, source));
        let status = pair.status(target);
        assert!(status.serving_through_peer && status.freshness == Freshness::Behind);
        assert_eq!((status.missing_blocks, pair.status(source).freshness), (3, Freshness::Current));
    }
}

#[test]
fn nobody_reads_old_data_while_the_link_is_up_and_the_meeting_stalls() {
    for source in Side::BOTH {
        let (mut pair, target) = (filled_pair(5), source.peer());
        pair.separate();
        let sale = pair.write(source, 1);
        pair.run_for(millis(3000));
        pair.heal_until_dialled();
        pair.block_towards(target, true);
        assert!(pair.status(target).linked);
        let read = pair.start_read(target, Export::Volume, 3..4);
        pair.run_for(millis(300));
        pair.heal_link();
        assert_eq!(pair.wait_for(read), Ok(vec![sale]));
    }
}

#[test]
fn a_write_through_the_peer_is_in_both_volumes_and_counts_as_written_by_neither() {
    for source in Side::BOTH {
        let (mut pair, target) = (paused_resync(2, source), source.peer());
        let sales = [pair.write(target, 2), pair.write(target, 9), 0];
        trim(&mut pair, target, 10);
        pair.cut_link();
        for side in Side::BOTH {
            pair.lose_power_and_all_in_flight(side);
            pair.start(side);
            assert_eq!([2, 9, 10].map(|block| pair.read(side, block)), sales);
        }
        assert_eq!(pair.status(target).changed_blocks, 0);
        pair.heal_and_settle();
        assert_eq!([2, 9, 10].map(|block| pair.read(target, block)), sales);
        assert_eq!(copies(&pair, target), []);
    }
}

#[test]
fn a_write_through_the_peer_is_no_overlap_when_either_side_later_writes_that_block_alone() {
    for rewriter in Side::BOTH {
        let mut pair = paused_resync(3, A);
        pair.write(B, 9);
        pair.run_for(millis(500));
        pair.split_writing(B, &[20], &[]);
        let sale = pair.write(rewriter, 9);
        pair.limit_resync(None);
        pair.heal_until(State::Diverged);
        assert!(!diff(&mut pair)[rewriter.peer()].contains(&9));
        assert_eq!(pair.resolve(rewriter.peer(), true), Ok(None));
        pair.heal_and_settle();
        assert_eq!(pair.read(rewriter.peer(), 9), sale);
    }
}

#[test]
fn a_partial_write_lands_on_the_peers_version_of_its_block() {
    let mut pair = paused_resync(4, A);
    let (around, request) = (pair.read(A, 2), pair.start_write(B, 7..8));
    let middle = pair.wait_for(request).unwrap()[0];
    for cut in [true, false] {
        if cut {
            pair.separate()
        } else {
            pair.heal_and_settle()
        }
        for side in Side::BOTH {
            let read = pair.start_read(side, Export::Volume, 6..9);
            assert_eq!(pair.wait_for(read).unwrap(), [around, middle, around]);
        }
    }
}

#[test]
fn a_connection_that_has_read_newer_data_is_closed_rather_than_shown_the_older() {
    let mut pair = filled_pair(5);
    let old = pair.read(B, 1);
    pair.split_writing(A, &[1], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    assert!(pair.read(B, 1) > old);
    pair.separate();
    let read = pair.start_read(B, Export::Volume, 3..6);
    assert!(pair.wait_for(read).is_err() && pair.connection(B).is_none());
    assert_eq!(pair.read(B, 1), old);
}

#[test]
fn a_connection_that_has_read_only_what_the_volume_also_holds_stays_open() {
    let mut pair = paused_resync(6, A);
    pair.use_client(B, 1);
    pair.read(B, 1);
    pair.use_client(B, 0);
    let (sale, connection) = (pair.write(B, 9), pair.connection(B));
    assert_eq!((pair.read(B, 9), pair.read(B, 20)), (sale, 21));
    pair.separate();
    assert_eq!((pair.read(B, 9), pair.read(B, 1), pair.connection(B)), (sale, 2, connection));
}

#[test]
fn a_connection_that_asks_for_nothing_until_the_link_is_back_stays_open() {
    let mut pair = paused_resync(7, A);
    let (new, connection) = (pair.read(B, 1), pair.connection(B));
    pair.separate();
    pair.run_for(millis(5000));
    pair.heal_until(State::Resyncing);
    assert_eq!((pair.read(B, 1), pair.connection(B)), (new, connection));
    pair.heal_and_settle();
    pair.separate();
    assert_eq!((pair.read(B, 1), pair.connection(B)), (new, connection));
}

#[test]
fn a_client_that_reads_and_writes_throughout_the_switch_notices_nothing() {
    for (seed, source) in (0..40).zip(Side::BOTH.into_iter().cycle()) {
        let (mut pair, target) = (paused_resync(seed, source), source.peer());
        let mut expected = volume(&mut pair, target);
        let connection = pair.connection(target);
        pair.limit_resync(Some(256 << 10));
        for round in 0..60 {
            let (writer, block) = (Side::BOTH[round % 2], 3 + round % 5);
            expected[block] = pair.write(writer, u32::try_from(block).unwrap());
            let read = pair.start_read(target, Export::Volume, 0..96);
            assert_eq!(
                Vec::from_iter(pair.wait_for(read).unwrap().into_iter().step_by(3)),
                expected
            );
        }
        assert!(pair.both_are(State::Connected) && pair.connection(target) == connection);
    }
}

#[test]
fn a_write_through_the_peer_is_kept_wherever_the_cut_falls() {
    let mut outcomes = Vec::new();
    for (steps, source) in (0..60).flat_map(|steps| Side::BOTH.map(|side| (steps, side))) {
        let (mut pair, target) = (paused_resync(steps, source), source.peer());
        pair.run_for(millis(100));
        let request = pair.begin_write(target, 2);
        (0..steps).for_each(|_| _ = pair.step(millis(60_000)));
        pair.separate();
        let sale = pair.wait_for(request).unwrap()[0];
        assert_eq!(pair.read(target, 2), sale);
        pair.limit_resync(None);
        let diverged = heals_into_divergence(&mut pair);
        if diverged {
            pair.resolve(target, true).unwrap();
        }
        pair.heal_and_settle();
        assert_eq!(pair.read(source, 2), sale);
        outcomes.push(diverged);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_node_with_an_empty_disk_serves_through_its_peer_while_it_is_filled() {
    let mut pair = filled_pair(8);
    pair.limit_resync(Some(0));
    pair.empty_disk(B);
    pair.start(B);
    let sale = pair.write(B, 9);
    assert_eq!((volume(&mut pair, B), pair.read(A, 9)), (volume(&mut pair, A), sale));
    assert!(missing_blocks(&pair, B) >= 31, "nothing has been fetched");
    pair.heal_and_settle();
}

#[test]
fn a_node_says_whether_it_knows_that_it_is_behind() {
    let freshness = |pair: &twinvol_sim::Pair| Side::BOTH.map(|side| pair.status(side).freshness);
    let mut pair = filled_pair(9);
    assert_eq!(freshness(&pair), [Freshness::Current; 2]);
    pair.split_writing(A, &[1], &[]);
    assert_eq!(freshness(&pair), [Freshness::PossiblyBehind; 2]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    assert_eq!(freshness(&pair), [Freshness::Current, Freshness::Behind]);
    pair.separate();
    assert_eq!(freshness(&pair), [Freshness::PossiblyBehind, Freshness::Behind]);
}
