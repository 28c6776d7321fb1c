//! The promises that this drill checks, and the score.

use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Promise {
    NoSaleLost,
    VolumeKeepsSales,
    MountShowsSales,
    Sound,
    OneWriter,
    HoldFollows,
    Fenced,
    Serves,
    SaysIfBehind,
    ReportsLoss,
    NoOldOrBlankAnswers,
    GuardsDecisions,
    Logged,
    Settles,
    OpensOrRefuses,
    Unattended,
    ListsExactly,
    AppliesOnce,
}

const PROMISES: [(Promise, &str); 18] = [
    (Promise::NoSaleLost, "every committed sale is in the volume or a copy"),
    (Promise::VolumeKeepsSales, "... and in the volume, unless its side lost"),
    (Promise::MountShowsSales, "a new mount shows every sale that reached its node"),
    (Promise::Sound, "volumes and copies pass fsck and the databases' checks"),
    (Promise::OneWriter, "a second mount is refused, and status says who holds"),
    (Promise::HoldFollows, "after an unmount, the other node can mount"),
    (Promise::Fenced, "a client that lost the hold commits nothing more"),
    (Promise::Serves, "the service starts, and sells, wherever it may"),
    (Promise::SaysIfBehind, "a node that was down does not pass for a survivor"),
    (Promise::ReportsLoss, "a loss is reported, and is critical until accepted"),
    (Promise::NoOldOrBlankAnswers, "old and empty disks serve nothing alone"),
    (Promise::GuardsDecisions, "resolve neither merges nor switches under a mount"),
    (Promise::Logged, "a forced hold and an accepted loss are in the audit log"),
    (Promise::Settles, "once faults stop, the runbook makes the pair level"),
    (Promise::OpensOrRefuses, "an opening sells, or is refused within 10 s"),
    (Promise::Unattended, "a power loss ends with health OK, and no command"),
    (Promise::ListsExactly, "recover lists exactly what the loser did"),
    (Promise::AppliesOnce, "... and its SQL gives the expected rows, once"),
];

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let index = PROMISES.iter().position(|(promise, _)| promise == self).ok_or(fmt::Error)?;
        f.pad(&format!("D{:<2} {}", index + 1, PROMISES[index].1))
    }
}

#[derive(Default)]
pub(crate) struct Score {
    /// Observations that could have broken a promise, and those that did.
    promises: BTreeMap<Promise, (usize, usize)>,
    reached: BTreeMap<String, usize>,
    pub(crate) evidence: Vec<String>,
}

impl Score {
    pub(crate) fn observe(&mut self, promise: Promise, tested: usize, broken: usize) {
        let counts = self.promises.entry(promise).or_default();
        *counts = (counts.0 + tested, counts.1 + broken);
    }

    pub(crate) fn reach(&mut self, situation: &str, times: usize) {
        *self.reached.entry(situation.to_owned()).or_default() += times;
    }

    pub(crate) fn reached(&self, situation: &str) -> usize {
        self.reached.get(situation).copied().unwrap_or(0)
    }

    pub(crate) fn passed(&self) -> bool {
        self.promises.values().all(|&(_, broken)| broken == 0)
    }

    pub(crate) fn add(&mut self, other: Score) {
        other
            .promises
            .into_iter()
            .for_each(|(p, (tested, broken))| self.observe(p, tested, broken));
        other.reached.into_iter().for_each(|(situation, times)| self.reach(&situation, times));
        self.evidence.extend(other.evidence);
    }
}

/// The report; its last line is the summary.
impl fmt::Display for Score {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (situation, times) in &self.reached {
            writeln!(f, "{situation:<64} {times:>11}")?;
        }
        writeln!(f, "\n{:<64} {:>11} {:>8}", "promise", "tested", "broken")?;
        let counts = |promise| self.promises.get(&promise).copied().unwrap_or_default();
        for (promise, _) in PROMISES {
            let (tested, broken) = counts(promise);
            writeln!(f, "{promise:<64} {tested:>11} {broken:>8}")?;
        }
        self.evidence.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        write!(
            f,
            "{}: {} rounds, {} failed; {} sales committed, {} lost",
            if self.passed() { "PASS" } else { "FAIL" },
            self.reached("rounds"),
            self.reached("rounds that failed"),
            self.reached("sales committed"),
            counts(Promise::NoSaleLost).1,
        )
    }
}
