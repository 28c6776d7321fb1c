//! A decision and its entry for the audit log are one commit: no power loss parts them.
//!
//! Nothing takes the deeds here, as if the log's disk were full, so the store must keep them all.

use twinvol_mirror::{Act, Command, CopyId, LosersClients, Refusal, Resolution, State};
use twinvol_sim::{Layout, Pair, Setup, Side};

fn audited_pair(seed: u64) -> Pair {
    Pair::level_with(Setup { audit_log_is_stuck: true, ..Setup::new(seed, Layout::dense(32)) })
}

fn diverged(seed: u64) -> Pair {
    let mut pair = audited_pair(seed);
    pair.split_writing(Side::A, &[1, 2], &[2, 3]);
    pair.heal_until(State::Diverged);
    pair
}

fn acts(pair: &Pair, side: Side) -> Vec<Act> {
    pair.node(side).unwrap().witness().deeds.into_iter().map(|deed| deed.act).collect()
}

fn count(pair: &Pair, side: Side, wanted: fn(&Act) -> bool) -> usize {
    acts(pair, side).into_iter().filter(wanted).count()
}

fn copies(pair: &Pair, side: Side) -> usize {
    pair.node(side).unwrap().copies().len()
}

/// Cuts both nodes' power after each step of the command in turn. `in_step` says whether it took
/// effect on a node, having checked that the deeds say the same.
fn at_every_step(scene: impl Fn(u64) -> (Pair, Side, Command), in_step: fn(&Pair, Side) -> bool) {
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
            let took_effect = Side::BOTH.map(|side| in_step(&pair, side));
            assert!(!answered || took_effect[side]);
            outcomes.push(took_effect[side]);
            // An adoption that only one node made is undone at the meeting.
            pair.run_for(crate::millis(1500));
            Side::BOTH.into_iter().for_each(|side| _ = in_step(&pair, side));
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
        let (winner, clients) = (Side::A.name().into(), LosersClients::Keep);
        let resolution = Resolution { winner, merge: false, force: false, clients };
        (diverged(seed), Side::BOTH[usize::from(seed % 2 == 0)], Command::Resolve(resolution))
    };
    at_every_step(scene, |pair, side| {
        let resolves = count(pair, side, |act| matches!(act, Act::Resolve { .. }));
        let undone = count(pair, side, |act| matches!(act, Act::Undone { .. }));
        assert_eq!(resolves - undone, copies(pair, side));
        resolves > undone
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
        assert_eq!(made - released, copies(pair, side));
        released > 0
    });
}

#[test]
fn a_revert_is_in_the_outbox_exactly_if_it_took_effect() {
    let scene = |seed| {
        let mut pair = audited_pair(seed);
        pair.interrupt_resync(Side::A, &[1, 2, 3, 4, 5, 6, 7, 8]);
        (pair, Side::B, Command::Revert)
    };
    at_every_step(scene, |pair, side| {
        let reverted = count(pair, side, |act| matches!(act, Act::Revert { .. })) == 1;
        assert_eq!(side == Side::B && !reverted, pair.status(side).missing_blocks > 0);
        reverted
    });
}

#[test]
fn a_log_that_takes_nothing_stops_decisions_in_the_end_but_never_writes() {
    let mut pair = audited_pair(1);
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
