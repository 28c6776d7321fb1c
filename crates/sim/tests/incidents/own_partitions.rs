//! A volume that merges by itself: `A` keeps to blocks 0 to 15, and `B` to the rest.

use twinvol_mirror::{Command, Export, Notice, Refusal, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::{millis, restart_without_its_last_writes, until_notice};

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

/// The nodes meet and adopt, and the link is cut again before any block has moved.
fn meet_briefly(pair: &mut Pair) {
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    pair.separate();
    pair.limit_resync(None);
}

#[test]
fn a_side_that_was_quiet_during_one_cut_does_not_fork_in_the_next() {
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
        assert_eq!(pair.node(A).unwrap().copies(), []);
    }
}

/// The last write before a cut is acknowledged by one node, while the other has not yet heard so.
#[test]
fn a_merge_never_makes_a_node_wait_for_a_block_that_it_wrote_itself() {
    let mut in_doubt = 0;
    for (seed, side) in (0..40).zip(Side::BOTH.into_iter().cycle()) {
        let mut pair = two_offices(seed);
        pair.run_for(millis(100));
        let sale = pair.write(side, own(side, 1));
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
        pair.hang_disk(office, true);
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
/// has. After the next cut an operator reverts A, so that block's sale is in neither volume.
#[test]
fn a_merge_that_would_need_force_is_left_to_an_operator() {
    let (mut pair, block) = (two_offices(1), own(B, 1));
    let old = pair.write(B, block);
    pair.run_for(millis(500));
    pair.split_writing(B, &[block, own(B, 2)], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    restart_without_its_last_writes(&mut pair, B, |pair| {
        pair.begin_write(B, block);
    });
    until_notice(&mut pair, A, |notice| matches!(notice, Notice::Adopted { .. }));
    pair.separate();
    pair.command(A, Command::Revert).unwrap();
    pair.limit_resync(None);
    pair.heal_link();
    pair.run_for(millis(2000));
    assert_ne!(pair.try_read(B, Export::Volume, block), Ok(old), "B's sale is undone");
    assert!(pair.both_are(State::Diverged));
    assert_eq!(pair.resolve(B, true), Err(Refusal::MergeIncomplete { blocks: 1 }));
    pair.settle();
}
