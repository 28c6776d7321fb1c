//! A copy is on both disks even while the pair is diverged.

use twinvol_mirror::{Command, CopyId, Export, State};
use twinvol_sim::{Pair, Side};

use crate::{
    Image, copies, diverged_pair, heal_until_both_versions_are_whole, image, millis, promote,
    volume, wins,
};

/// In a cut, `side` sets its own version aside, with sales that the peer has never seen. Both then
/// sell again, so that they are diverged at the next meeting.
fn set_aside_in_a_cut(seed: u64, side: Side) -> (Pair, CopyId, Image) {
    let mut pair = diverged_pair(seed);
    pair.split_writing(side, &[10, 11, 12], &[12, 13]);
    let (replica, own) = (copies(&pair, side)[0].id, volume(&mut pair, side));
    let copy = promote(&mut pair, side, replica, false).unwrap().unwrap();
    pair.write(side, 20);
    (pair, copy, own)
}

#[test]
fn a_copy_that_is_made_in_a_divergence_outlives_its_disk() {
    for side in Side::BOTH {
        let (mut pair, copy, own) = set_aside_in_a_cut(1, side);
        pair.heal_until(State::Diverged);
        // Sales go on while it is fetched, also into its blocks.
        for block in 8..16 {
            Side::BOTH.into_iter().for_each(|side| _ = pair.write(side, block));
        }
        pair.run_for(millis(3000));
        let is_on_one_disk = copies(&pair, side).iter().any(|it| it.on_one_disk);

        pair.empty_disk(side);
        pair.start(side);
        pair.heal_until(State::Connected);
        assert_eq!(image(&mut pair, side, Export::Copy(copy)), own);
        assert!(!is_on_one_disk);
        assert_eq!(pair.status(side).losses, []);
    }
}

#[test]
fn a_decision_or_a_cut_at_any_step_of_that_fetch_leaves_the_copy_right() {
    for steps in 0..120 {
        for side in Side::BOTH {
            let (mut pair, copy, own) = set_aside_in_a_cut(steps, side);
            pair.heal_until(State::Diverged);
            let limit = pair.now() + millis(1000);
            (0..steps).for_each(|_| _ = pair.step(limit));
            if steps % 5 == 4 {
                pair.separate();
                heal_until_both_versions_are_whole(&mut pair);
            } else {
                let (winner, merge) = (Side::BOTH[usize::from(steps % 2 == 1)], steps % 5 >= 2);
                pair.command(side, Command::Resolve(wins(winner, merge))).unwrap();
                pair.heal_until(State::Connected);
                assert_eq!(pair.status(side).counters.separations_total, 2, "the link was lost");
            }
            pair.separate();
            assert_eq!(image(&mut pair, side.peer(), Export::Copy(copy)), own);
        }
    }
}
