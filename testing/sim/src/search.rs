//! A bounded, exhaustive search on the real code: for each kind of meeting on a three-block volume,
//! every fault (or every two) at every step from the link's return until the pair is level.
//!
//! A step is one delivery, disk completion or poll; for pairs of faults, only a poll. The order of
//! the other steps is one seed's; the random schedules cover other orders.

use std::time::Duration;

use twinvol_mirror::{Command, Export, LosersClients, Node, Resolution, State};

use crate::Side::{self, A, B};
use crate::{Coverage, Layout, Pair, Setup};

#[derive(Clone, Copy, Debug)]
enum Fault {
    Reset,
    /// A silent cut, during which these sides write.
    Cut([bool; 2]),
    Kill(Side),
    PowerLoss(Side),
    /// Both lose power and come back separated, and then this side writes.
    Blackout(Side),
    Write(Side),
    Read(Side),
}

/// Pairs are drawn from the first seven, to keep their number in the millions.
const FAULTS_IN_PAIRS: usize = 7;
const FAULTS: [Fault; 15] = [
    Fault::Cut([false, false]),
    Fault::Cut([true, false]),
    Fault::Cut([false, true]),
    Fault::PowerLoss(A),
    Fault::PowerLoss(B),
    Fault::Write(A),
    Fault::Write(B),
    Fault::Reset,
    Fault::Cut([true, true]),
    Fault::Kill(A),
    Fault::Kill(B),
    Fault::Blackout(A),
    Fault::Blackout(B),
    Fault::Read(A),
    Fault::Read(B),
];

/// Leads a level pair up to the first step that is searched. The side is the one that it is about.
type Situation = fn(&mut Pair, Side);

const SITUATIONS: [(&str, Situation); 14] = [
    ("writes are being mirrored", |pair, side| {
        pair.begin_write(side, 0);
        pair.begin_write(side.peer(), 0);
        pair.begin_write(side, 1);
    }),
    ("neither wrote", |pair, _| pair.separate()),
    ("a write was in flight at a crash", |pair, side| {
        pair.block_towards(side.peer(), true);
        pair.begin_write(side, 0);
        pair.run_for(Duration::from_millis(20));
        pair.power_cycle(side);
        pair.separate();
    }),
    ("one wrote", |pair, side| pair.split_writing(side, &[0, 1], &[])),
    ("a resync was cut short", |pair, side| pair.interrupt_resync(side, &[0, 1, 2])),
    ("the operator picks a winner", |pair, side| {
        pair.split_writing(side, &[0, 1], &[1, 2]);
        resolve(pair, side, false);
    }),
    ("the operator merges", |pair, side| {
        pair.split_writing(side, &[0, 1], &[1, 2]);
        resolve(pair, side, true);
    }),
    ("a resync's target wrote, and wins", |pair, side| {
        pair.interrupt_resync(side.peer(), &[0, 1]);
        pair.write(side, 2);
        resolve(pair, side, false);
    }),
    ("a resync's target wrote, and is merged", |pair, side| {
        pair.interrupt_resync(side.peer(), &[0, 1]);
        pair.write(side, 2);
        resolve(pair, side, true);
    }),
    ("a disk is empty", |pair, side| {
        pair.empty_disk(side);
        pair.start(side);
    }),
    ("a disk is old", |pair, side| {
        let backup = pair.back_up(side);
        pair.write(side, 0);
        pair.split_writing(side.peer(), &[1], &[]);
        pair.restore(&backup);
        pair.start(side);
    }),
    ("a resync's target has clients", |pair, side| {
        pair.split_writing(side.peer(), &[0, 1, 2], &[]);
        pair.heal_until(State::Resyncing);
        pair.begin_write(side, 0);
        pair.start_read(side, Export::Volume, 3..6);
    }),
    ("a failed disk is replaced", |pair, side| {
        pair.break_disk(side);
        pair.write(side, 0);
        assert!(pair.attach(side, true));
    }),
    ("a write sat through a pause", |pair, side| {
        pair.pause(side, true);
        pair.begin_write(side, 0);
        pair.write(side.peer(), 0);
        pair.pause(side, false);
    }),
];

fn resolve(pair: &mut Pair, winner: Side, merge: bool) {
    pair.heal_until(State::Diverged);
    let (winner, clients) = (winner.name().into(), LosersClients::Keep);
    pair.start_command(A, Command::Resolve(Resolution { winner, merge, force: false, clients }));
}

pub struct Search {
    faults: u8,
    /// Each situation and side, with the steps that it takes without a fault.
    starts: Vec<(usize, Side, u64)>,
}

impl Search {
    pub fn new(faults: u8) -> Search {
        let measure = |(situation, side)| {
            let (mut pair, mut steps) = (Search::start(situation, side, false), 1);
            while !is_level(&pair) {
                assert!(steps < 2000, "{} never ends", SITUATIONS[situation].0);
                step(&mut pair, faults);
                steps += 1;
            }
            (situation, side, steps)
        };
        let starts = (0..SITUATIONS.len()).flat_map(|index| Side::BOTH.map(|side| (index, side)));
        Search { faults, starts: starts.map(measure).collect() }
    }

    fn kinds(&self) -> u64 {
        (if self.faults == 1 { FAULTS.len() } else { FAULTS_IN_PAIRS }) as u64
    }

    fn cases_in(&self, steps: u64) -> u64 {
        (steps * self.kinds()).pow(self.faults.into())
    }

    pub fn cases(&self) -> u64 {
        self.starts.iter().map(|&(.., steps)| self.cases_in(steps)).sum()
    }

    fn start(situation: usize, side: Side, trace: bool) -> Pair {
        let mut setup = Setup::new(0, Layout::dense(3));
        setup.config.resync_batch_blocks = 1;
        setup.trace |= trace;
        let mut pair = Pair::level_with(setup);
        pair.write(A, 0);
        pair.write(B, 2);
        pair.trace(format_args!("--- {}, for {side}", SITUATIONS[situation].0));
        SITUATIONS[situation].1(&mut pair, side);
        pair.heal_until_dialled();
        pair
    }

    /// Runs one case, and panics if a promise is broken.
    pub fn run(&self, case: u64, trace: bool) -> Coverage {
        let mut rest = case;
        let reaches = |&&(.., steps): &&(usize, Side, u64)| {
            rest.checked_sub(self.cases_in(steps)).map(|beyond| rest = beyond).is_none()
        };
        let &(situation, side, steps) = self.starts.iter().find(reaches).expect("no such case");
        let mut pair = Search::start(situation, side, trace);
        let mut digit = |base: u64| {
            let digit = rest % base;
            rest /= base;
            digit
        };
        for left in (0..self.faults).rev() {
            let (at, fault) = (digit(steps), digit(self.kinds()));
            (0..at).for_each(|_| step(&mut pair, self.faults));
            // How a power loss tears, and whom an operator picks, differ from case to case.
            if left == 0 {
                pair.rng.seed(case);
            }
            inflict(&mut pair, FAULTS[usize::try_from(fault).expect("it is an index")]);
        }
        pair.settle();
        pair.check_no_leaks();
        std::mem::take(&mut pair.coverage)
    }
}

fn step(pair: &mut Pair, faults: u8) {
    let polls = pair.polls;
    while pair.step(Duration::MAX) && faults > 1 && pair.polls == polls {}
}

fn is_level(pair: &Pair) -> bool {
    pair.oracle.is_level()
        && Side::BOTH.iter().all(|&side| pair.oracle.unanswered(side).is_none())
        && Side::BOTH.iter().all(|&side| pair.node(side).is_some_and(Node::is_at_rest))
}

fn inflict(pair: &mut Pair, fault: Fault) {
    pair.trace(format_args!("--- {fault:?}"));
    let everything = 0..pair.layout().cells();
    let writers = match fault {
        Fault::Write(side) => {
            pair.begin_write(side, 1);
            return;
        }
        Fault::Read(side) => {
            pair.start_read(side, Export::Volume, everything);
            return;
        }
        Fault::Reset => return pair.reset_link(),
        Fault::Kill(side) => {
            pair.kill(side);
            pair.start(side);
            return pair.heal_until_dialled();
        }
        Fault::PowerLoss(side) => {
            pair.power_cycle(side);
            return pair.heal_until_dialled();
        }
        Fault::Cut(writers) => writers,
        Fault::Blackout(writer) => {
            Side::BOTH.into_iter().for_each(|side| pair.power_cycle(side));
            Side::BOTH.map(|side| side == writer)
        }
    };
    pair.separate();
    let serving = Side::BOTH.map(|side| pair.state(side) != Some(State::Joining));
    for side in Side::BOTH.into_iter().filter(|&side| serving[side]) {
        pair.start_read(side, Export::Volume, everything.clone());
        if writers[side] {
            // A disk that is known to be old may refuse. The oracle rules on that.
            let _ = pair.try_write(side, 1);
        }
    }
    pair.run_for(Duration::from_millis(20));
    pair.heal_until_dialled();
}
