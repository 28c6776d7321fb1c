//! The promises that the drill checks, and the score. `PROMISES.md` explains each, by number.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! promises {
    ($($name:ident: $text:literal,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        pub enum Promise { $($name,)* }

        impl Promise {
            pub const ALL: &[Promise] = &[$(Promise::$name,)*];

            pub fn text(self) -> &'static str {
                match self { $(Promise::$name => $text,)* }
            }
        }
    };
}

promises! {
    OnBothNodes: "a write acknowledged while connected is on the peer",
    OnBothDisks: "... and still is after the peer loses power",
    ReadsOwnWrites: "a read returns the node's latest acknowledged write",
    OwnWritesDurable: "... also after the node loses power",
    OnlyWrittenData: "a read returns only what was written to that place",
    AtomicBlocks: "a write is atomic for each block",
    NoDirtyReads: "what a connected node serves is on both disks",
    NeverAMix: "a client gets the old volume or the new, never a mix",
    CatchesUpFirst: "a returning node catches up before it answers",
    StaysWritable: "a node without its peer goes on writing",
    NoUnexplainedErrors: "requests fail only where no right answer is in reach",
    NothingLost: "once level, the volume has every acknowledged write",
    LevelIsIdentical: "level nodes are identical, and verify agrees",
    Settles: "once faults stop, the pair settles by itself",
    CopiesOnlyChanges: "resync copies only what changed",
    MarksCover: "status counts what was acknowledged alone",
    BothWroteDiverges: "if both wrote, the pair says diverged",
    DivergedKeptApart: "... and neither side is overwritten meanwhile",
    NoFalseDivergence: "no divergence unless both wrote alone",
    DiffShowsWrites: "diff shows every block that each side wrote",
    Resolves: "resolve gives the winner's volume, or the merge",
    CopyKeepsLoser: "the loser's writes stay readable in a copy",
    CopyOnWinner: "... and on the winner too",
    CopiesUntilReleased: "both nodes list a copy until it is released",
    GuardsClients: "resolve refuses while the loser has clients",
    KnowsSeparated: "a node restarted without its peer knows it",
    HonestStatus: "no node says connected after writing alone",
    HistoryBounded: "the history stays bounded",
    RepairsDamage: "a block with flipped bits is repaired from the peer",
    NeverCrashes: "a node never exits unasked, and always starts",
    LogVerifies: "the audit log verifies, after any power loss",
    DecisionsLogged: "... and lists just the decisions that took effect",
    Promotes: "promote makes a copy the volume, and keeps the old one",
    CopiedBackup: "a backup that is copied in costs no acknowledged write",
    RolledBack: "... nor does a rollback, or the original disk's return",
    MergesByItself: "auto_merge keeps both sides' writes, unattended",
    NoLateWrites: "a write that was given up or held up never lands late",
    NeverGoesBack: "no connection sees an acknowledged write go away",
    ReadsThroughPeer: "a node that is behind reads through its peer",
    ReplicaHasWrites: "while diverged or resyncing, writes are on both disks",
    DeadDiskCostsNothing: "a dead or full disk costs a linked node's clients nothing",
    ResolveMovesNothing: "with whole replicas, resolve moves no data",
    ReportsLoss: "writes lost with a data disk are reported until accepted",
    NoFalseLoss: "no loss is reported unless a disk went with its writes",
    Unattended: "everyday faults leave no alarm and need no command",
    InFlightKept: "a copy of writes in flight is logged, and stays",
    CountsCopies: "\"nothing on one disk only\" holds for copies too",
    SalesBeforeFetch: "a fetch never makes a sale fail",
    OutlastsDamage: "read errors and damaged files cost no sale",
    WholeCopies: "two full disks each keep all of a copy",
    NoStaleHolder: "a holder never writes over sales that it has not seen",
    ActsAsShown: "a command does what it showed, or nothing",
    NoBlankBesideData: "accept starts no blank volume beside a disk with data",
    HonestExport: "export passes off no old or blank image",
    AdviceLeadsOut: "status says which disk is the old one",
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{:>2} {}", *self as usize + 1, self.text()))
    }
}

/// One bad block can break a promise thousands of times; the first few tell the story.
const EXAMPLES_PER_PROMISE: usize = 5;

#[derive(Clone, Debug, Default)]
pub struct Score {
    /// Observations that could have broken the promise.
    pub tested: u64,
    pub broken: u64,
    pub examples: Vec<String>,
}

#[derive(Clone, Debug, Default)]
pub struct Tally {
    scores: BTreeMap<Promise, Score>,
    /// How often each fault and situation was reached.
    reached: BTreeMap<String, u64>,
}

impl Tally {
    pub fn observe(&mut self, promise: Promise, held: bool, evidence: impl FnOnce() -> String) {
        let score = self.scores.entry(promise).or_default();
        score.tested += 1;
        if !held {
            score.broken += 1;
            if score.examples.len() < EXAMPLES_PER_PROMISE {
                score.examples.push(evidence());
            }
        }
    }

    pub fn reach(&mut self, situation: impl Into<String>, times: u64) {
        *self.reached.entry(situation.into()).or_default() += times;
    }

    pub fn reached(&self, situation: &str) -> u64 {
        self.reached.get(situation).copied().unwrap_or(0)
    }

    pub fn tested(&self, promise: Promise) -> u64 {
        self.scores.get(&promise).map_or(0, |score| score.tested)
    }

    pub fn broken(&self) -> Vec<Promise> {
        self.scores.iter().filter(|(_, score)| score.broken > 0).map(|(&p, _)| p).collect()
    }

    pub fn evidence(&self) -> impl Iterator<Item = String> {
        self.scores.iter().flat_map(|(promise, score)| {
            score.examples.iter().map(move |example| format!("BROKEN {promise}: {example}"))
        })
    }

    pub fn add(&mut self, other: Tally) {
        for (promise, theirs) in other.scores {
            let ours = self.scores.entry(promise).or_default();
            ours.tested += theirs.tested;
            ours.broken += theirs.broken;
            ours.examples.extend(theirs.examples);
            ours.examples.truncate(EXAMPLES_PER_PROMISE);
        }
        for (situation, times) in other.reached {
            self.reach(situation, times);
        }
    }
}

/// The report; its last line is the summary.
impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (situation, times) in &self.reached {
            writeln!(f, "{situation:<64} {times:>11}")?;
        }
        writeln!(f, "\n{:<64} {:>11} {:>8}", "promise", "tested", "broken")?;
        for promise in Promise::ALL {
            let Score { tested, broken, .. } =
                self.scores.get(promise).cloned().unwrap_or_default();
            writeln!(f, "{promise:<64} {tested:>11} {broken:>8}")?;
        }
        for line in self.evidence() {
            writeln!(f, "{line}")?;
        }
        let broken = self.broken().len();
        write!(
            f,
            "{}: {broken} promises broken, {} of {} tested; {} rounds, {} acknowledged writes, \
             {} power losses",
            if broken == 0 { "PASS" } else { "FAIL" },
            self.scores.len(),
            Promise::ALL.len(),
            self.reached("rounds"),
            self.reached("writes acknowledged"),
            self.reached("power losses"),
        )
    }
}
