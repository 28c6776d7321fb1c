//! Runs with two to five kinds of fault, each about as frequent as writes.
//!
//! Faults that come at random times mostly find a pair at rest, or a node that is down already. So
//! these are short, and most seeds *chase* the pair: they end each fault, and strike again a few
//! events after one of the notices of the recovery.
//!
//! To add a kind of fault, give it an [`Act`] and a case in `inflict`, and name it in a list below.

use std::time::Duration;

use fastrand::Rng;
use twinvol_mirror::{Command, CopyId, Export, State};

use super::Act::{self, *};
use super::faults::Mend;
use super::{MOST_OUTSTANDING, Schedule, episodes, holds, pick};
use crate::{Layout, Setup, Side};

const SPLITS: &[Act] = &[Split, Split, Cut, FlapInResync, CutDecision];
const CRASHES: &[Act] = &[Kill, PowerLoss, Blackout, Stop, CrashInBurst];
const INTERRUPTIONS: &[Act] = &[Cut, CutOneWay, Reset, Pause, LateWrite, GiveUp, HangMemo];
const DISKS_OUT: &[Act] = &[BreakDisk, BreakDisk, FailDisk, HangDisk, FillDisk, LoseDisk];
const DISKS_REPLACED: &[Act] = &[BackUpOrRestore, RollBack, EmptyDisk];
const DISKS_FULL: &[Act] = &[FillDisk, FillDisk, NoRoomToFetch];
const DAMAGE: &[Act] = &[DamageBlock, BadSector, FailReads, BlindResync];
const PROMOTIONS: &[Act] = &[PromoteAndCompare, PromoteAndCompare, PromoteListed];
const DECISIONS: &[Act] = &[Resolve, OppositeResolves, Accept, Empty, ReleaseListed, Withdraw];
const CHORES: &[Act] = &[LimitResync, Freeze, Verify, Compare, Clients];

const ALL: &[&[Act]] = &[
    SPLITS,
    CRASHES,
    INTERRUPTIONS,
    DISKS_OUT,
    DISKS_REPLACED,
    DISKS_FULL,
    DAMAGE,
    PROMOTIONS,
    DECISIONS,
    CHORES,
];

/// A seed takes its first two kinds from one of these pairs, since many faults find nothing to act
/// on by themselves. The others are any.
const PAIRS: &[[&[Act]; 2]] = &[
    [SPLITS, CRASHES],
    [SPLITS, DISKS_OUT],
    [SPLITS, DISKS_REPLACED],
    [SPLITS, DISKS_FULL],
    [SPLITS, PROMOTIONS],
    [SPLITS, DECISIONS],
    [CRASHES, INTERRUPTIONS],
    [DISKS_OUT, CRASHES],
    [DISKS_OUT, INTERRUPTIONS],
    [DISKS_OUT, DISKS_REPLACED],
    [DISKS_REPLACED, CRASHES],
    [DISKS_REPLACED, PROMOTIONS],
    [DAMAGE, SPLITS],
];

const REQUESTS: &[Act] = &[Write, PartialWrite, Zero, Read, ReadAll, ReadImage, Extents, Snapshot];

/// Chooses the settings for such a run, and all of its acts.
pub(super) fn choose(setup: &mut Setup, rng: &mut Rng) -> Vec<(Act, u32)> {
    // Large volumes would cost most of the time, and a short history turns checks off.
    if setup.layout.volume_blocks > 8 {
        setup.layout = Layout::dense(pick(rng, &[2, 3, 4, 6]));
    }
    setup.config.history_generations = 4096;
    let mut faults = Vec::from(pick(rng, PAIRS).map(|kinds| pick(rng, kinds)));
    let count = rng.usize(2..=5);
    faults.dedup();
    while faults.len() < count {
        let kinds = pick(rng, ALL);
        faults.extend(Some(pick(rng, kinds)).filter(|it| !faults.contains(it)));
    }
    let mut acts = vec![(Write, rng.u32(10..30)), (Read, rng.u32(5..20)), (ReadAll, rng.u32(1..8))];
    for act in [PartialWrite, Zero, ReadImage, Extents] {
        acts.extend(rng.bool().then(|| (act, rng.u32(1..10))));
    }
    acts.extend(faults.into_iter().map(|fault| (fault, rng.u32(5..25))));
    if rng.u8(..4) == 0 {
        // The clients of an exclusive volume come and go, but that adds no kinds of fault.
        acts.extend(holds::choose(setup, rng).into_iter().filter(|(it, _)| matches!(it, Hold(_))));
        acts.push((Hold(holds::HoldAct::Mount), rng.u32(1..12)));
    }
    acts
}

/// How long a fault may last, if it would otherwise be `usual_millis`.
pub(super) fn shorten(rng: &mut Rng, usual_millis: u64) -> u64 {
    pick(rng, &[2, 10, 30, 100, 300, usual_millis, usual_millis])
}

impl Schedule {
    pub(super) fn play_swarm(&mut self) {
        let chases = self.rng.u8(..4) > 0;
        let (length, mut acts) = (pick(&mut self.rng, &[40, 80, 150]), 0);
        while acts < length {
            let act = self.roll();
            acts += if episodes::is_one(act) { 8 } else { 1 };
            self.act(act);
            self.play_operator();
            if !chases {
                self.wait();
            } else if REQUESTS.contains(&act) {
                let most = pick(&mut self.rng, &[1, 4, 12, 40]);
                self.steps(0..most);
            } else {
                self.chase();
            }
        }
        if self.rng.u8(..4) == 0 {
            self.world.check_answers_alone();
            self.read_all();
            self.steps(20..40);
        }
    }

    /// Lets the pair get some way into its recovery, or now and then all the way.
    fn chase(&mut self) {
        self.steps(0..8);
        match self.rng.u8(..8) {
            // The next fault comes on top of this one.
            0 => return,
            // It lasts until somebody has noticed it, and clients go on meanwhile.
            1..5 => {
                self.follow_notices(1);
                for _ in 0..self.rng.u8(..4) {
                    let act = pick(&mut self.rng, &[Write, Write, PartialWrite, Read, ReadAll]);
                    self.act(act);
                }
                let notices = self.rng.u8(..3);
                self.follow_notices(notices);
                self.steps(0..20);
            }
            _ => {}
        }
        for (_, mend) in std::mem::take(&mut self.mends) {
            self.mend(mend);
        }
        let notices = self.rng.u8(..12);
        self.follow_notices(notices);
        self.steps(0..6);
    }

    /// Runs until there have been so many, or until there has long been none.
    fn follow_notices(&mut self, how_many: u8) {
        self.world.take_notices();
        for _ in 0..how_many {
            let is_at_rest = self.mends.is_empty()
                && (self.world.oracle.is_level() || self.world.both_are(State::Diverged));
            let limit = self.world.now() + Duration::from_millis(if is_at_rest { 30 } else { 900 });
            while self.world.take_notices().is_empty() {
                if !self.world.step(limit) {
                    return;
                }
            }
        }
    }

    /// Aims a command at a copy that its node lists now, or at its replica. Most others are refused.
    pub(super) fn act_on_listed_copy(&mut self, act: Act) {
        let side = Side::any(&mut self.rng);
        let Some(copy) = self.listed_copy(side) else { return };
        let force = self.rng.bool();
        match act {
            ReleaseListed => self.world.start_command(side, Command::Release(copy)),
            PromoteListed => {
                self.world.start_command(side, Command::Promote { copy, force });
                self.steps(0..20);
                self.read_all();
            }
            _ => {
                self.world.promote_and_compare(side, copy, force, self.rng.u8(..3) == 0);
                self.later(&Side::BOTH.map(Mend::Link));
            }
        }
    }

    pub(super) fn listed_copy(&mut self, side: Side) -> Option<CopyId> {
        let copies = self.world.node(side)?.copies();
        let newest = copies.iter().rev().take(pick(&mut self.rng, &[1, 2, 6]));
        self.rng.choice(Vec::from_iter(newest.map(|copy| copy.id)))
    }

    pub(super) fn read_all(&mut self) {
        for side in [self.side(100), self.side(0)] {
            if self.world.oracle.outstanding_requests(side) < MOST_OUTSTANDING {
                self.world.start_read(side, Export::Volume, 0..self.world.layout().cells());
            }
        }
    }
}
