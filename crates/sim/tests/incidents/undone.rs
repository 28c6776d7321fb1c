//! Steps that are taken back: an adoption that only one node made, a resync, a copy.

use twinvol_mirror::{
    Answer, Command, Export, LosersClients, Notice, RequestError, Resolution, State,
};
use twinvol_sim::Pair;
use twinvol_sim::Side::{A, B};

use crate::{filled_pair, millis, until_notice};

/// Lets B adopt, and takes A's power before it can do the same.
fn only_b_adopts(pair: &mut Pair) {
    until_notice(pair, B, |notice| matches!(notice, Notice::Adopted { .. }));
    pair.cut_link();
    pair.lose_power(A);
    pair.run_for(millis(1000));
    pair.start(A);
}

#[test]
fn a_resolve_that_was_undone_does_not_cost_its_loser_anything_in_a_later_merge() {
    let mut pair = filled_pair(1);
    pair.split_writing(A, &[1], &[3]);
    let sale = pair.read(B, 3);
    pair.heal_until(State::Diverged);
    let (winner, clients) = (A.name().into(), LosersClients::Keep);
    let resolution = Resolution { winner, merge: false, force: false, clients };
    pair.start_command(A, Command::Resolve(resolution));
    only_b_adopts(&mut pair);
    pair.write(B, 9);

    pair.heal_until(State::Diverged);
    let Ok(Answer::Compared(diff)) = pair.command(B, Command::Compare) else { panic!() };
    assert_eq!(diff.sides().map(|side| side.changed.len()), [1, 2]);
    assert_eq!(pair.resolve(A, true), Ok(None));
    pair.heal_and_settle();
    assert_eq!(pair.read(A, 3), sale);
}

#[test]
fn an_old_disk_whose_adoption_is_undone_still_knows_that_it_is_old() {
    let mut pair = filled_pair(2);
    let backup = pair.back_up(B);
    let newer = pair.write(A, 1);
    pair.separate();
    pair.restore(&backup);
    pair.start(B);
    pair.heal_link();
    only_b_adopts(&mut pair);
    pair.heal_link();
    until_notice(&mut pair, B, |notice| *notice == Notice::Settled { undone: true });
    pair.separate();
    assert_eq!(pair.try_read(B, Export::Volume, 1), Err(RequestError::Unavailable));
    pair.heal_and_settle();
    assert_eq!(pair.read(B, 1), newer);
}

/// Seed 550807889 with `--restores`. The node owes nothing for a `revert` that it never answered.
#[test]
fn a_revert_on_a_hung_disk_is_lost_with_the_adoption_before_it() {
    let mut setup = twinvol_sim::Setup::new(4, twinvol_sim::Layout::dense(32));
    // So that B's write goes on top of the adoption, and the revert has something to set aside.
    setup.config.auto_merge = true;
    let mut pair = Pair::level_with(setup);
    pair.separate();
    let sale = pair.write(A, 1);
    pair.heal_link();
    until_notice(&mut pair, B, |notice| matches!(notice, Notice::Adopted { .. }));
    pair.hang_disk(B, true);
    pair.run_for(millis(100));
    pair.separate();
    pair.begin_write(B, 9);
    pair.run_for(millis(100));
    let revert = pair.start_command(B, Command::Revert);
    pair.run_for(millis(100));
    assert_eq!(pair.node(B).unwrap().copies().len(), 1);
    assert!(pair.take_answer(revert).is_none());

    pair.kill_with_all_in_flight(B);
    pair.start(B);
    assert_eq!((pair.status(B).missing_blocks, pair.node(B).unwrap().copies().len()), (0, 0));
    pair.heal_and_settle();
    assert_eq!(pair.read(B, 1), sale);
}

/// The other half: from its answer on, a `revert` and its copy outlast a power loss.
#[test]
fn a_revert_that_was_answered_outlasts_a_power_loss() {
    let mut pair = filled_pair(5);
    pair.split_writing(A, &[1], &[]);
    pair.limit_resync(Some(0));
    pair.heal_until(State::Resyncing);
    let sale = pair.write(B, 9);
    pair.separate();
    let Ok(Answer::Reverted { copy: Some(copy) }) = pair.command(B, Command::Revert) else {
        panic!()
    };
    pair.lose_power_and_all_in_flight(B);
    pair.start(B);
    assert_eq!(pair.read_copy(B, copy, 9), sale);
}

#[test]
fn a_revert_past_the_nodes_own_sale_does_not_take_it_from_the_peer() {
    revert_past_a_sale(&[]);
}

/// With a lone write, only the image's own record says that the sale is more than doubt.
#[test]
fn a_revert_past_the_nodes_own_sale_after_a_lone_write_does_not_take_it_either() {
    revert_past_a_sale(&[10]);
}

fn revert_past_a_sale(written_alone: &[u32]) {
    // Some writes reach only B's disk, so A becomes a target though neither side wrote alone.
    let mut pair = filled_pair(3);
    pair.limit_resync(Some(0));
    pair.hang_disk(A, true);
    (1..6).for_each(|block| _ = pair.begin_write(A, block));
    pair.run_for(millis(100));
    pair.lose_power(A);
    pair.hang_disk(A, false);
    pair.start(A);
    pair.heal_until(State::Resyncing);
    // A fetches all of them before it serves anyone, so one must be beyond B to supply.
    pair.until(|world| world.damage_block(B, 5, true));
    pair.read(A, 1);
    assert!(pair.status(A).missing_blocks > 0);

    pair.separate();
    let sale = pair.write(A, 9);
    pair.heal_until(State::Resyncing);
    assert_eq!(pair.read(B, 9), sale);
    pair.separate();
    for &block in written_alone {
        pair.write(A, block);
    }
    pair.command(A, Command::Revert).unwrap();
    pair.heal_link();
    pair.run_for(millis(2000));
    assert!(pair.both_are(State::Diverged));
    assert_eq!(pair.read(B, 9), sale);
}

#[test]
fn a_pair_comes_to_rest_when_a_copy_is_released_while_it_is_being_replicated() {
    for seed in 0..40 {
        let mut setup = twinvol_sim::Setup::new(seed, twinvol_sim::Layout::dense(4));
        setup.link_latency = millis(5);
        let mut pair = Pair::level_with(setup);
        pair.split_writing(A, &[1], &[1]);
        pair.heal_until(State::Diverged);
        pair.limit_resync(Some(0));
        let copy = pair.resolve(A, false).unwrap().unwrap();
        // This leaves B nothing to wait for, and the release leaves A nothing.
        pair.begin_write(B, 1);
        pair.start_command(A, Command::Release(copy));
        pair.heal_until(State::Connected);
        pair.run_for(millis(500));

        let limit = pair.now() + millis(100);
        let steps = std::iter::from_fn(|| pair.step(limit).then_some(())).count();
        assert!(steps < 100, "{steps} steps in an idle tenth of a second, with seed {seed}");
    }
}
