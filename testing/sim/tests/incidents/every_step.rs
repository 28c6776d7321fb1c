//! A cut, a crash or a power loss at every step of each way in which a volume is replaced.
//!
//! After each, both nodes are read in full without the link: a volume is one whole version or the
//! other, and what it was is in a copy. The search in `tests/random.rs` tries more faults at each
//! step, and leaves the judging to the oracle.

use std::collections::BTreeSet;
use std::thread;
use std::time::Duration;

use twinvol_mirror::{Command, CommandId, CopyId, Export, State};
use twinvol_sim::Side::{self, A, B};
use twinvol_sim::{Layout, Pair, Setup};

use crate::snapshots::take;
use crate::{
    Image, copies, doubt_copies, filled_with, heal_until_both_versions_are_whole,
    heals_into_divergence, image, millis, only_copy, volume, wins,
};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Cut,
    Crash(Side),
    PowerLoss(Side),
    Blackout,
}

impl Fault {
    const ALL: [Fault; 6] = [
        Fault::Cut,
        Fault::Crash(A),
        Fault::Crash(B),
        Fault::PowerLoss(A),
        Fault::PowerLoss(B),
        Fault::Blackout,
    ];

    /// Leaves both nodes running, and separated.
    fn inflict(self, pair: &mut Pair) {
        pair.cut_link();
        match self {
            Fault::Cut => {}
            Fault::Crash(side) => pair.kill(side),
            Fault::PowerLoss(side) => pair.lose_power(side),
            Fault::Blackout => Side::BOTH.into_iter().for_each(|side| pair.lose_power(side)),
        }
        Side::BOTH.into_iter().for_each(|side| pair.start(side));
        pair.separate();
        pair.run_for(millis(100));
    }
}

/// Runs `scene` for one more step each time, until the pair is at rest in the state `end` before
/// the fault comes. `check` names the outcome, and all the names are returned.
/// Each fault has a thread of its own, which is named after it.
pub(crate) fn at_every_step<Known, Outcome: Ord + Send>(
    scene: impl Fn() -> (Pair, Known) + Sync,
    end: impl Fn(&mut Pair, &Known) -> bool,
    check: impl Fn(&mut Pair, Known) -> Outcome + Sync,
) -> Vec<Outcome> {
    let (mut pair, known) = scene();
    let at_rest = |pair: &Pair| Side::BOTH.iter().all(|&s| pair.node(s).unwrap().is_at_rest());
    let mut last = 0;
    while !end(&mut pair, &known) {
        pair.step(Duration::MAX);
        last += 1;
        assert!(last < 2000, "it never ends");
    }
    while !at_rest(&pair) {
        pair.step(Duration::MAX);
        last += 1;
    }
    let strike = &|fault: Fault, steps| {
        println!("{fault:?} after {steps} steps");
        let (mut pair, known) = scene();
        (0..steps).for_each(|_| _ = pair.step(Duration::MAX));
        fault.inflict(&mut pair);
        check(&mut pair, known)
    };
    let outcomes = thread::scope(|scope| {
        let threads = Fault::ALL.map(|fault| {
            let work = move || Vec::from_iter((0..=last).map(|steps| strike(fault, steps)));
            thread::Builder::new().name(format!("{fault:?}")).spawn_scoped(scope, work).unwrap()
        });
        BTreeSet::from_iter(threads.into_iter().flat_map(|it| it.join().unwrap()))
    });
    Vec::from_iter(outcomes)
}

fn is_level<Known>(pair: &mut Pair, _: &Known) -> bool {
    pair.both_are(State::Connected)
}

/// Of six blocks, `writer` has written 0 to 2, and its peer `theirs`. Returns their volumes too.
fn split(seed: u64, writer: Side, theirs: &[u32]) -> (Pair, [Image; 2]) {
    let mut setup = Setup::new(seed, Layout::dense(6));
    (setup.config.resync_batch_blocks, setup.config.slice_blocks) = (1, 2);
    let mut pair = filled_with(setup);
    pair.split_writing(writer, &[0, 1, 2], theirs);
    let images = Side::BOTH.map(|side| volume(&mut pair, side));
    (pair, images)
}

fn set_aside(pair: &Pair, side: Side) -> Vec<CopyId> {
    copies(pair, side).into_iter().filter(|copy| !copy.replica).map(|copy| copy.id).collect()
}

fn was_obeyed(pair: &mut Pair, order: CommandId) -> bool {
    pair.take_answer(order).is_some_and(|answer| answer.is_ok())
}

#[test]
fn a_resync_and_its_switch() {
    for (source, target_writes) in [(A, false), (B, false), (A, true), (B, true)] {
        let target = source.peer();
        let scene = || {
            let (mut pair, before) = split(1, source, &[]);
            pair.heal_until_dialled();
            (pair, before)
        };
        let switched = at_every_step(scene, is_level, |pair, before| {
            let (found, mut end) = (volume(pair, target), before[source].clone());
            let switched = found == before[source];
            assert!(switched || found == before[target], "a mix: {found:?}");
            assert_eq!(volume(pair, source), before[source]);
            if target_writes {
                end[5] = pair.write(target, 5);
                assert_eq!(heals_into_divergence(pair), !switched);
                if !switched {
                    assert_eq!(pair.resolve(source, true), Ok(None));
                }
            }
            pair.heal_and_settle();
            assert_eq!((volume(pair, target), copies(pair, target)), (end, vec![]));
            switched
        });
        assert_eq!(switched, [false, true]);
    }
}

/// Returns the outcomes: whether the loser, and whether the winner, had the decided volume.
fn a_decision(winner: Side, merge: bool) -> Vec<[bool; 2]> {
    let loser = winner.peer();
    let scene = || {
        let (mut pair, before) = split(2, winner, &[2, 3, 4]);
        heal_until_both_versions_are_whole(&mut pair);
        let order = pair.start_command(A, Command::Resolve(wins(winner, merge)));
        (pair, (before, order))
    };
    at_every_step(scene, is_level, |pair, (before, order)| {
        let mut decided = before[winner].clone();
        if merge {
            decided[3..5].copy_from_slice(&before[loser][3..5]);
        }
        let has_it = [loser, winner].map(|side| {
            let found = volume(pair, side);
            assert!(found == decided || found == before[side], "a mix on {side}: {found:?}");
            found == decided
        });
        assert!(has_it == [true; 2] || !was_obeyed(pair, order));
        assert_eq!(set_aside(pair, loser).len(), usize::from(has_it[0]));
        if let [copy] = set_aside(pair, loser)[..] {
            assert_eq!(image(pair, loser, Export::Copy(copy)), before[loser]);
        }

        assert_eq!(heals_into_divergence(pair), !has_it[0]);
        if !has_it[0] {
            pair.resolve(winner, merge).unwrap();
        }
        pair.heal_and_settle();
        pair.separate();
        for side in Side::BOTH {
            let copy = Export::Copy(only_copy(pair, side).id);
            assert_eq!(volume(pair, side), decided);
            assert_eq!(image(pair, side, copy), before[loser]);
        }
        has_it
    })
}

#[test]
fn a_resolve_and_the_losers_switch() {
    for winner in Side::BOTH {
        assert_eq!(a_decision(winner, false), [[false, true], [true, true]]);
    }
}

#[test]
fn a_merge_and_both_its_switches() {
    for winner in Side::BOTH {
        assert_eq!(a_decision(winner, true), [[false, false], [true, false], [true, true]]);
    }
}

/// A level pair on which A has won, with the volumes from before that and the copy of B's.
fn resolved(seed: u64) -> (Pair, [Image; 2], CopyId) {
    let (mut pair, before) = split(seed, A, &[2, 3, 4]);
    pair.heal_until(State::Diverged);
    let copy = pair.resolve(A, false).unwrap().unwrap();
    pair.heal_until(State::Connected);
    pair.run_for(millis(500));
    (pair, before, copy)
}

#[test]
fn a_promote_and_its_switch() {
    for side in Side::BOTH {
        let scene = || {
            let (mut pair, before, copy) = resolved(3);
            let order = pair.start_command(side, Command::Promote { copy, force: false });
            (pair, (before, order))
        };
        let end = |pair: &mut Pair, _: &_| pair.both_are(State::Diverged);
        let promoted = at_every_step(scene, end, |pair, ([won, lost], order)| {
            let found = volume(pair, side);
            let promoted = found == lost;
            assert!(promoted || found == won, "a mix: {found:?}");
            assert!(promoted || !was_obeyed(pair, order));
            assert_eq!(volume(pair, side.peer()), won);
            let other = if promoted { &won } else { &lost };
            let kept = set_aside(pair, side);
            assert!(kept.into_iter().any(|copy| image(pair, side, Export::Copy(copy)) == *other));

            assert_eq!(heals_into_divergence(pair), promoted);
            if promoted {
                pair.resolve(side, false).unwrap();
            }
            pair.heal_and_settle();
            assert_eq!(volume(pair, side.peer()), found);
            promoted
        });
        assert_eq!(promoted, [false, true]);
    }
}

#[test]
fn the_filling_of_a_new_disk_with_the_volume_and_a_copy() {
    for side in Side::BOTH {
        let scene = || {
            let (mut pair, before, copy) = resolved(4);
            pair.separate();
            pair.empty_disk(side);
            pair.start(side);
            pair.heal_until_dialled();
            (pair, (before, copy))
        };
        let whole = at_every_step(scene, is_level, |pair, ([won, lost], copy)| {
            let listed = copies(pair, side).into_iter().find(|listed| listed.id == copy);
            let whole = listed.as_ref().is_some_and(|listed| listed.complete);
            for (block, &sale) in (0..).zip(&lost).filter(|_| listed.is_some()) {
                let found = pair.try_read(side, Export::Copy(copy), block);
                assert!(found == Ok(sale) || found.is_err() && !whole, "block {block}: {found:?}");
            }
            pair.heal_and_settle();
            pair.lose_power(side.peer());
            pair.power_cycle(side);
            assert_eq!((volume(pair, side), image(pair, side, Export::Copy(copy))), (won, lost));
            whole
        });
        assert_eq!(whole, [false, true]);
    }
}

#[test]
fn a_switch_that_sets_a_write_in_flight_aside() {
    for side in Side::BOTH {
        let scene = || {
            let mut pair = filled_with(Setup::new(5, Layout::dense(6)));
            crate::in_flight::crash_with_a_write_only_on_the_peer(&mut pair, side, 1);
            pair.write(side, 2);
            let before = Side::BOTH.map(|side| volume(&mut pair, side));
            pair.heal_until_dialled();
            (pair, before)
        };
        let switched = at_every_step(scene, is_level, |pair, before| {
            let switched = !doubt_copies(pair, side.peer()).is_empty();
            assert_eq!(
                volume(pair, side.peer()),
                before[if switched { side } else { side.peer() }]
            );
            pair.heal_and_settle();
            pair.separate();
            assert!(Side::BOTH.into_iter().all(|holder| volume(pair, holder) == before[side]));
            let [copy] = doubt_copies(pair, side.peer())[..] else { panic!("no doubt copy") };
            assert_eq!(pair.read_copy(side.peer(), copy, 1), before[side.peer()][1]);
            switched
        });
        assert_eq!(switched, [false, true]);
    }
}

#[test]
fn the_taking_of_a_snapshot_and_the_release_of_another() {
    for side in Side::BOTH {
        let scene = || {
            let mut pair = filled_with(Setup::new(9, Layout::dense(3)));
            let old = take(&mut pair, side, "mon");
            pair.begin_write(side.peer(), 1);
            let commands = [Command::Snapshot("tue".into()), Command::Release(old)];
            let commands = commands.map(|it| pair.start_command(side, it));
            (pair, commands)
        };
        let is_done = |pair: &mut Pair, _: &_| {
            let has_new =
                |it| matches!(&pair.snapshots(it)[..], [it] if it.name == "tue" && !it.on_one_disk);
            Side::BOTH.into_iter().all(has_new)
        };
        let outcomes = at_every_step(scene, is_done, |pair, commands| {
            let [was_taken, was_released] = commands.map(|it| was_obeyed(pair, it));
            pair.heal_until(State::Connected);
            let [tue, mon] =
                ["tue", "mon"].map(|name| pair.snapshots(A).iter().any(|it| it.name == name));
            assert!((tue || !was_taken) && !(mon && was_released));
            [tue, mon]
        });
        assert!(outcomes.contains(&[false, true]) && outcomes.contains(&[true, false]));
    }
}

#[test]
fn the_fetching_of_two_snapshots_that_were_taken_in_a_cut() {
    let scene = || {
        let mut pair = filled_with(Setup::new(10, Layout::dense(3)));
        let taken = ["mon", "tue", "wed"].map(|name| {
            let taken = (take(&mut pair, B, name), volume(&mut pair, B));
            pair.split_writing(B, &[0, 1 + u32::from(name == "wed")], &[]);
            taken
        });
        pair.heal_until(State::Resyncing);
        (pair, taken)
    };
    let outcomes = at_every_step(scene, is_level, |pair, taken| {
        let arrived = pair.snapshots(A).iter().filter(|it| it.complete).count();
        pair.heal_until(State::Connected);
        for (id, then) in taken {
            assert_eq!(image(pair, A, Export::Copy(id)), then);
        }
        arrived
    });
    assert_eq!(outcomes, [1, 2, 3]);
}

#[test]
fn a_growth_under_writes_is_on_both_nodes_or_on_neither_once_they_have_met() {
    use crate::growth::{grow_to, sizes, small_pair};
    for side in Side::BOTH {
        let scene = || {
            let mut pair = small_pair(6);
            pair.begin_write(side.peer(), 0);
            let order = pair.start_command(side, grow_to(8));
            (pair, order)
        };
        let end = |pair: &mut Pair, _: &_| sizes(pair) == [8; 2];
        let grown = at_every_step(scene, end, |pair, order| {
            let grown = [side.peer(), side].map(|it| sizes(pair)[it] == 8);
            assert!(grown == [true; 2] || !was_obeyed(pair, order));
            let sale = grown[0].then(|| pair.write(side.peer(), 7));
            pair.heal_until(State::Connected);
            assert_eq!(sizes(pair), [if grown == [false; 2] { 4 } else { 8 }; 2]);
            assert!(sale.is_none_or(|it| pair.read(side, 7) == it));
            grown
        });
        assert!([[false, false], [true, false], [true, true]].iter().all(|it| grown.contains(it)));
    }
}
