//! A decision and its entry for the audit log are one commit: no power loss parts them.
//!
//! Nothing takes the deeds here, as if the log's disk were full, so the store must keep them all.

use twinvol_mirror::{Act, Command, CopyId, Export, Refusal, State};
use twinvol_sim::{Pair, Side};

use crate::{acts, audited, copies, heal_until_both_versions_are_whole, wins};

fn diverged(seed: u64) -> Pair {
    let mut pair = Pair::level_with(audited(seed));
    pair.split_writing(Side::A, &[1, 2], &[2, 3]);
    heal_until_both_versions_are_whole(&mut pair);
    pair
}

fn count(pair: &Pair, side: Side, wanted: fn(&Act) -> bool) -> usize {
    acts(pair, side).into_iter().filter(wanted).count()
}

/// A replica is listed too while its source is away, but no decision made it.
fn copies_made(pair: &Pair, side: Side) -> usize {
    copies(pair, side).iter().filter(|copy| !copy.replica).count()
}

/// Cuts both nodes' power after each step of the command in turn. `in_step` says whether it took
/// effect on a node, having checked that the deeds say the same.
fn at_every_step(
    scene: impl Fn(u64) -> (Pair, Side, Command),
    in_step: fn(&mut Pair, Side) -> bool,
) {
    let mut outcomes = Vec::new();
    for steps in 0.. {
        let mut answered = false;
        for seed in 0..8 {
            let (mut pair, side, command) = scene(seed);
            let id = pair.start_command(side, command);
            (0..steps).for_each(|_| _ = pair.step(std::time::Duration::MAX));
            answered = pair.take_answer(id).is_some_and(|answer| answer.is_ok());
            let told = Side::BOTH.map(|side| acts(&pair, side).into_iter().filter(Act::is_grave));
            Side::BOTH.into_iter().for_each(|side| pair.lose_power(side));
            Side::BOTH.into_iter().for_each(|side| pair.start(side));
            for (side, mut told) in Side::BOTH.into_iter().zip(told) {
                let kept = acts(&pair, side);
                assert!(
                    told.all(|act| kept.contains(&act)),
                    "a deed was told before it was durable"
                );
            }
            let took_effect = Side::BOTH.map(|side| in_step(&mut pair, side));
            assert!(!answered || took_effect[side]);
            outcomes.push(took_effect[side]);
            // A node that missed the decision learns of it at the meeting.
            pair.run_for(crate::millis(1500));
            Side::BOTH.into_iter().for_each(|side| _ = in_step(&mut pair, side));
        }
        if answered {
            break;
        }
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_resolve_is_in_the_outbox_exactly_if_it_took_effect() {
    let scene = |seed| {
        let asked = Side::BOTH[usize::from(seed % 2 == 0)];
        (diverged(seed), asked, Command::Resolve(wins(Side::A, seed % 4 < 2)))
    };
    at_every_step(scene, |pair, side| {
        let resolves = count(pair, side, |act| matches!(act, Act::Resolve { .. }));
        // The winner may hear of the loser's copy before its own commit makes that whole.
        let whole = copies(pair, side).iter().filter(|it| it.complete && !it.replica).count();
        assert_eq!(resolves, whole);
        assert!(copies_made(pair, side) <= if side == Side::A { 1 } else { whole });
        resolves > 0
    });
}

#[test]
fn a_release_is_in_the_outbox_exactly_if_it_took_effect() {
    let scene = |seed| {
        let mut pair = diverged(seed);
        let copy = pair.resolve(Side::A, false).unwrap().unwrap();
        pair.heal_until(State::Connected);
        (pair, Side::A, Command::Release(copy))
    };
    at_every_step(scene, |pair, side| {
        let made = count(pair, side, |act| matches!(act, Act::Copy { .. }));
        let released = count(pair, side, |act| matches!(act, Act::Release { .. }));
        assert_eq!(made - released, copies_made(pair, side));
        released > 0
    });
}

#[test]
fn a_promote_is_in_the_outbox_exactly_if_it_took_effect() {
    let scene = |seed| {
        let mut pair = diverged(seed);
        let copy = pair.resolve(Side::A, false).unwrap().unwrap();
        pair.heal_until(State::Connected);
        pair.separate();
        (pair, Side::B, Command::Promote { copy, force: false })
    };
    at_every_step(scene, |pair, side| {
        let promoted = count(pair, side, |act| matches!(act, Act::Promote { .. })) == 1;
        // Only the loser ever wrote block 3.
        assert_eq!(promoted, pair.try_read(side, Export::Volume, 3) != Ok(0));
        promoted
    });
}

#[test]
fn a_switch_is_in_the_outbox_exactly_if_it_took_effect() {
    let scene = |seed| {
        let mut pair = Pair::level_with(audited(seed));
        pair.split_writing(Side::A, &[1, 2], &[]);
        pair.limit_resync(Some(0));
        pair.heal_until(State::Resyncing);
        pair.start_command(Side::A, Command::LimitResync { bytes_per_second: None });
        pair
    };
    let mut outcomes = Vec::new();
    for steps in 0.. {
        let mut pair = scene(steps % 8);
        (0..steps).for_each(|_| _ = pair.step(std::time::Duration::MAX));
        let ended = pair.both_are(State::Connected);
        pair.cut_link();
        pair.power_cycle(Side::B);
        // The first switch was to the blank volume, when the two nodes first met.
        let switched = count(&pair, Side::B, |act| matches!(act, Act::Switch { .. })) == 2;
        assert_eq!(switched, pair.read(Side::B, 1) != 0, "after {steps} steps");
        outcomes.push(switched);
        if ended {
            break;
        }
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn a_log_that_takes_nothing_stops_decisions_in_the_end_but_never_writes() {
    let mut pair = Pair::level_with(audited(1));
    let mut decided = 0;
    let refusal = loop {
        pair.split_writing(Side::A, &[1], &[1]);
        pair.heal_until(State::Diverged);
        let release = |pair: &mut Pair, copy: Option<CopyId>| {
            pair.command(Side::A, Command::Release(copy.unwrap()))
        };
        let resolved = pair.resolve(Side::A, false).inspect(|_| decided += 1);
        match resolved.and_then(|copy| release(&mut pair, copy)) {
            Ok(_) => pair.heal_until(State::Connected),
            Err(refusal) => break refusal,
        }
    };
    assert_eq!(refusal, Refusal::AuditBacklog);
    for side in Side::BOTH {
        pair.power_cycle(side);
        assert_eq!(count(&pair, side, |act| matches!(act, Act::Resolve { .. })), decided);
        pair.write(side, 2);
    }
}

/// Q242. News of the second waits for the next pass over the holes, and either write would hide it from that.
#[test]
fn a_second_lone_sale_that_goes_bad_is_logged_although_one_is_written_over_at_once() {
    for overwritten in [1, 2] {
        let mut pair = Pair::level_with(audited(1));
        pair.split_writing(Side::A, &[1, 2, 3], &[]);
        pair.run_for(crate::millis(3000));
        assert!([1, 2].iter().all(|&block| pair.damage_block(Side::A, block, true)));
        for block in [1, 2] {
            assert!(pair.try_read(Side::A, Export::Volume, block).is_err());
        }
        pair.write(Side::A, overwritten);
        pair.run_for(crate::millis(3000));
        assert_eq!(count(&pair, Side::A, |it| matches!(it, Act::Lost { blocks: 2 })), 1);
    }
}
