//! A volume that merges by itself: `A` keeps to blocks 0 to 15, and `B` to the rest.

use twinvol_mirror::{Notice, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{copies, millis, restart_without_its_last_writes, until_notice, volume};

fn two_offices(seed: u64) -> Pair {
    let mut setup = Setup::new(seed, Layout::dense(32));
    setup.config.auto_merge = true;
    let mut pair = Pair::level_with(setup);
    Side::BOTH.into_iter().for_each(|side| pair.set_clients(side, 1));
    pair
}

fn own(side: Side, block: u32) -> u32 {
    if side == A { block } else { 16 + block }
}

/// The nodes meet, and the link is cut again before any block has moved.
fn meet_briefly(pair: &mut Pair) {
    pair.limit_resync(Some(0));
    pair.heal_link();
    pair.until(|world| world.both_are(State::Resyncing) || world.both_are(State::Diverged));
    pair.separate();
    pair.limit_resync(None);
}

#[test]
fn a_side_that_was_quiet_during_one_cut_may_write_in_the_next() {
    for quiet in Side::BOTH {
        let (mut pair, busy) = (two_offices(1), quiet.peer());
        pair.split_writing(busy, &[1, 2, 3].map(|block| own(busy, block)), &[]);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.write(busy, own(busy, 4));
        pair.separate();
        pair.limit_resync(None);
        pair.write(quiet, own(quiet, 1));
        pair.heal_and_settle();
        assert_eq!(copies(&pair, A), []);
    }
}

/// The last write before a cut is acknowledged by one node, while the other has not yet heard so.
#[test]
fn a_merge_never_makes_a_node_wait_for_a_block_that_it_wrote_itself() {
    let mut in_doubt = 0;
    for (seed, side) in (0..200).zip(Side::BOTH.into_iter().cycle()) {
        let mut pair = two_offices(seed);
        pair.run_for(millis(100));
        // The reply waits for the memo, so the confirmation is seldom still on the link. Here it is lost.
        let is_unconfirmed = seed >= 160;
        pair.hang_disk(side, is_unconfirmed);
        let sale = pair.begin_write(side, own(side, 1));
        if is_unconfirmed {
            pair.run_for(millis(20));
            pair.block_towards(side.peer(), true);
            pair.hang_disk(side, false);
        }
        let sale = pair.wait_for(sale).unwrap()[0];
        // Either both write alone, or only the other side does.
        let ours = [own(side, 2)];
        pair.split_writing(side, &ours[..usize::from(seed % 4 < 2)], &[own(side.peer(), 2)]);
        in_doubt += pair.status(side.peer()).doubt_blocks;
        meet_briefly(&mut pair);
        assert_eq!(pair.read(side, own(side, 1)), sale, "seed {seed}");
        pair.write(side, own(side, 1));
        pair.heal_and_settle();
    }
    assert!(in_doubt >= 5, "the cut came too late to leave any doubt: {in_doubt}");
}

#[test]
fn rewriting_the_last_block_before_a_cut_after_a_brief_meeting_is_no_overlap() {
    for (seed, quiet) in (0..20).zip(Side::BOTH.into_iter().cycle()) {
        let mut pair = two_offices(seed);
        pair.write(quiet, own(quiet, 1));
        pair.split_writing(quiet.peer(), &[own(quiet.peer(), 1)], &[]);
        meet_briefly(&mut pair);
        pair.write(quiet, own(quiet, 1));
        pair.heal_and_settle();
    }
}

#[test]
fn a_restarted_office_that_has_served_a_client_can_read_its_blocks_after_the_next_cut() {
    for office in Side::BOTH {
        let mut pair = two_offices(2);
        pair.limit_resync(Some(0));
        pair.hang_both_disks(office);
        (1..=3).for_each(|block| _ = pair.begin_write(office, own(office, block)));
        pair.run_for(millis(100));
        pair.lose_power_and_all_in_flight(office);
        pair.start(office);
        pair.heal_until(State::Resyncing);
        assert_eq!(pair.status(office).missing_blocks, 3);
        pair.write(office, own(office, 9));
        pair.separate();
        (1..=3).for_each(|block| _ = pair.read(office, own(office, block)));
        pair.heal_and_settle();
    }
}

/// B's sales are on their way to A when B loses power, with a newer write to one of them that only A
/// has. After the next cut A writes too.
#[test]
fn a_sale_under_a_write_that_only_the_replica_had_survives_the_merge() {
    let (mut pair, block) = (two_offices(1), own(B, 1));
    pair.write(B, block);
    pair.run_for(millis(500));
    pair.split_writing(B, &[block, own(B, 2)], &[]);
    let sale = pair.read(B, block);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    restart_without_its_last_writes(&mut pair, B, |pair| {
        pair.begin_write(B, block);
    });
    until_notice(&mut pair, A, |notice| matches!(notice, Notice::Judged { .. }));
    pair.separate();
    let other = pair.write(A, own(A, 1));
    pair.heal_and_settle();
    for side in Side::BOTH {
        assert_eq!((pair.read(side, block), pair.read(side, own(A, 1))), (sale, other));
    }
}

/// The peer has the first write, and never hears it confirmed. It is not the peer's for that.
#[test]
fn rewriting_a_block_that_was_in_flight_at_a_one_way_cut_is_no_overlap() {
    for office in Side::BOTH {
        let mut pair = two_offices(4);
        pair.block_towards(office, true);
        pair.write(office, own(office, 1));
        pair.split_writing(office, &[own(office, 1)], &[own(office.peer(), 1)]);
        let sale = pair.read(office, own(office, 1));
        pair.heal_and_settle();
        assert_eq!(pair.read(office.peer(), own(office, 1)), sale);
    }
}

#[test]
fn both_offices_sell_through_flaps_that_cut_every_step_of_a_merge() {
    let (mut pair, mut sales) = (two_offices(3), [0; 32]);
    for flap in 0..400 {
        pair.separate();
        for (side, block) in Side::BOTH.map(|side| (side, own(side, flap % 16))) {
            assert_eq!(pair.read(side, block), sales[block as usize]);
            sales[block as usize] = pair.write(side, block);
        }
        pair.heal_until_dialled();
        (0..flap).for_each(|_| _ = pair.step(millis(u64::MAX)));
    }
    pair.heal_and_settle();
    assert_eq!((volume(&mut pair, A), copies(&pair, A)), (sales.to_vec(), vec![]));
}
