//! A random run: each seed picks a plan and some kinds of fault. Once they end, one node must sell.

use std::time::Duration;

use twinvol_mirror::{Data, LosersClients, Resolution, State};
use twinvol_service::{Ask, Plan, Problem};

use super::Depot;
use super::runner::Ailments;
use crate::{Coverage, Extra, Side};

type Step = fn(&mut Depot, Side);

const FAULTS: &[(&str, Step)] = &[
    ("cut", |depot, _| depot.pair.cut_link()),
    ("cut one way", |depot, side| depot.pair.block_towards(side, true)),
    ("cut both networks", |depot, _| {
        depot.pair.cut_link();
        depot.tills_are_cut = true;
    }),
    ("flap", |depot, _| {
        for _ in 0..depot.rng.u8(1..6) {
            depot.pair.heal_link();
            linger(depot, 1500);
            depot.pair.cut_link();
            linger(depot, 3000);
        }
    }),
    ("reset", |depot, _| depot.pair.reset_link()),
    ("crash", Depot::kill_daemon),
    ("restart", |depot, side| {
        depot.stop_daemon(side);
        linger(depot, 40_000);
        depot.start(side);
    }),
    ("pause", |depot, side| {
        depot.pause_daemon(side, true);
        linger(depot, 40_000);
        depot.pause_daemon(side, false);
    }),
    ("power cut", Depot::lose_power),
    ("blackout", |depot, side| {
        Side::BOTH.into_iter().for_each(|side| depot.lose_power(side));
        depot.start(side);
    }),
    ("shutdown", Depot::shut_down),
    ("unit fails", |depot, side| depot.ailments[side].unit_fails = true),
    ("busy mount", |depot, side| depot.ailments[side].mount_is_busy = true),
    ("fence fails", |depot, side| depot.ailments[side].fence_fails = true),
    ("move here", |depot, side| depot.begin_asking(side, Ask::Move(side.name().into()))),
    ("move away", |depot, side| depot.begin_asking(side, Ask::Move(side.peer().name().into()))),
    ("stop", |depot, side| depot.begin_asking(side, Ask::Stop)),
    ("start", |depot, side| depot.begin_asking(side, Ask::Start { force: false })),
    ("force", |depot, side| depot.begin_asking(side, Ask::Start { force: true })),
];

const LATER_FAULTS: &[(&str, Step)] = &[
    ("start hangs", |depot, side| depot.ailments[side].start_hangs = true),
    ("stranger", |depot, _| depot.has_stranger = true),
    ("disk fails", |depot, side| {
        depot.pair.break_disk(side);
        depot.broken_disks.push(side);
    }),
    ("disk hangs", |depot, side| {
        depot.pair.hang_disk(side, true);
        linger(depot, 20_000);
        depot.pair.hang_disk(side, false);
    }),
];

const COMBINED_FAULTS: &[(&str, Step)] = &[
    ("unit crashes", |depot, side| depot.ailments[side].unit_crashes = true),
    ("unit fails in a busy mount", |depot, side| {
        let side = depot.sellers().pop().unwrap_or(side);
        (depot.ailments[side].unit_fails, depot.ailments[side].mount_is_busy) = (true, true);
    }),
    ("outage in a cut", |depot, side| {
        depot.pair.cut_link();
        depot.tills_are_cut = depot.rng.bool();
        depot.pause_daemon(side, true);
        linger(depot, 50_000);
        depot.pause_daemon(side, false);
        linger(depot, 10_000);
        depot.tills_are_cut = true;
        linger(depot, 50_000);
        depot.tills_are_cut = false;
    }),
];

const TILLS_FAULTS: &[(&str, Step)] = &[
    ("no till", |depot, side| depot.ailments[side].has_no_till = true),
    ("housekeeping", |depot, side| depot.ailments[side].keeps_house = true),
    ("early sales", |depot, side| {
        (depot.ailments[side].start_hangs, depot.ailments[side].sells_early) = (true, true);
    }),
    ("two sellers and one till", |depot, side| {
        depot.ailments[side].has_no_till = false;
        let other = &mut depot.ailments[side.peer()];
        (other.has_no_till, other.keeps_house) = (true, true);
        depot.pair.cut_link();
        depot.tills_are_cut = true;
        linger(depot, 70_000);
        depot.tills_are_cut = depot.rng.bool();
    }),
];

const REPAIRS: &[(&str, Step)] = &[
    ("heal", |depot, _| {
        depot.pair.heal_link();
        depot.tills_are_cut = false;
    }),
    ("boot", Depot::start),
    ("boot the other", |depot, side| depot.start(side.peer())),
    ("mend", |depot, _| {
        (depot.ailments, depot.has_stranger) = Default::default();
        for side in std::mem::take(&mut depot.broken_disks) {
            depot.stop_daemon(side);
            depot.start(side);
        }
    }),
];

pub fn run(extras: &[Extra], seed: u64, trace: bool) -> Coverage {
    let mut rng = fastrand::Rng::with_seed(!seed);
    let plan = Plan {
        address: Depot::usual_plan().address.filter(|_| rng.u8(..3) > 0),
        takeover_seconds: rng.choice([None, Some(5), Some(5), Some(30)]).flatten(),
        alone_after_seconds: rng.choice([None, Some(4), Some(4), Some(60)]).flatten(),
        has_fence: rng.u8(..4) == 0,
        ..Plan::default()
    };
    let mut depot = Depot::serving_with(extras, seed, plan);
    depot.pair.setup.trace |= trace;
    depot.pair.trace(format_args!("{:?}", depot.plan));
    // On a long link the two nodes' notes cross.
    depot.pair.set_link_latency(Duration::from_micros(if rng.bool() { 300 } else { 8000 }));
    let later = LATER_FAULTS.iter().filter(|_| extras.contains(&Extra::Shipped));
    let later = later.chain(COMBINED_FAULTS.iter().filter(|_| extras.contains(&Extra::Combined)));
    let later = later.chain(TILLS_FAULTS.iter().filter(|_| extras.contains(&Extra::Tills)));
    let faults = Vec::from_iter(FAULTS.iter().chain(later).filter(|_| rng.u8(..5) < 2));
    for _ in 0..rng.u8(10..40) {
        let fault = rng.choice(&faults).copied().filter(|_| rng.bool());
        let (name, step) = fault.or(rng.choice(REPAIRS)).expect("there are repairs");
        let side = Side::any(&mut rng);
        depot.pair.trace(format_args!("step on {side}: {name}"));
        depot.pair.coverage.count("step", name);
        step(&mut depot, side);
        linger(&mut depot, rng.choice([0, 400, 4000, 12_000, 70_000]).unwrap_or_default());
    }
    if extras.contains(&Extra::Combined) {
        check_beside_lasting_faults(&mut depot);
    }
    // Twice, since a fence that is under way still switches its victim off.
    for _ in 0..2 {
        REPAIRS.iter().for_each(|(_, repair)| repair(&mut depot, Side::A));
        depot.run_for(10);
    }
    check_rest(&mut depot);
    std::mem::take(&mut depot.pair.coverage)
}

fn linger(depot: &mut Depot, most_millis: u64) {
    let time = Duration::from_millis(depot.rng.u64(..=most_millis));
    depot.run_until(time, |_| false);
}

/// Neither a failed disk nor a busy mount keeps a node with the newest data from selling.
fn check_beside_lasting_faults(depot: &mut Depot) {
    depot.pair.heal_link();
    (depot.tills_are_cut, depot.has_stranger) = (false, false);
    for side in Side::BOTH {
        let mount_is_busy = depot.ailments[side].mount_is_busy;
        depot.ailments[side] = Ailments { mount_is_busy, ..Ailments::default() };
        depot.start(side);
    }
    depot.run_for(10);
    depot.until(|depot| {
        let should_sell = |side| {
            depot.pair.node(side).is_some_and(|it| it.outlook().data == Data::Current)
                && !depot.problems(side).contains(&Problem::Stopped)
        };
        depot.sellers().len() == 1 || !Side::BOTH.into_iter().any(should_sell)
    });
}

/// One node sells without an operator, diverged or not. A resolve for either then ends in one seller too.
fn check_rest(depot: &mut Depot) {
    if depot.problems(Side::A).contains(&Problem::Stopped) {
        depot.ask(Side::A, Ask::Start { force: false }).expect("nothing is in its way");
    }
    await_sales(depot);
    if depot.pair.both_are(State::Diverged) {
        depot.pair.coverage.count("step", "resolve");
        let winner = Side::any(&mut depot.rng).name().into();
        let resolution =
            Resolution { winner, merge: false, force: false, clients: LosersClients::Disconnect };
        depot.pair.resolve_with(resolution).expect("the pair is diverged");
    }
    depot.until(|depot| depot.pair.both_are(State::Connected));
    await_sales(depot);
    let starts = depot.starts.len();
    depot.run_for(10);
    assert_eq!(depot.starts.len(), starts, "the service does not come to rest");
    for side in Side::BOTH {
        let problems = depot.problems(side);
        assert!(problems.iter().all(|it| *it == Problem::NoStandby), "{side} says {problems:?}");
    }
}

fn await_sales(depot: &mut Depot) {
    let mut earlier = depot.sales();
    depot.until(|depot| {
        if depot.sellers().len() != 1 {
            earlier = depot.sales();
        }
        depot.sales() > earlier + 2
    });
}
