//! What one room found. Its size does not depend on the rate, and is bounded for any duration.

use std::fs;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use twinvol_rig::Side;

use crate::histogram::{Coarse, Fine};
use crate::meter;
use crate::plan::Plan;
use crate::witness::Testimony;

pub(crate) const EXTENSION: &str = "outcome";
const MAX_EXAMPLES: usize = 8;
const MAX_EXAMPLE_CHARS: usize = 300;

/// The ways in which a promise can break.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Breach {
    LostWrite,
    WrongRead,
    FailedRequest,
    NeedlessDivergence,
    FullCopy,
    NotHeld,
    NeverWhole,
    ResolveMovedData,
    NeverLevel,
    Crash,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Breaches {
    counts: [u64; Breach::Crash as usize + 1],
    /// The first of each kind, and a few more.
    pub examples: Vec<String>,
}

impl Breaches {
    pub(crate) fn add(&mut self, breach: Breach, what: impl std::fmt::Display) {
        if self.count(breach) == 0 || self.examples.len() < MAX_EXAMPLES {
            let example = format!("{breach:?}: {what}");
            self.examples.push(example.chars().take(MAX_EXAMPLE_CHARS).collect());
        }
        self.counts[breach as usize] += 1;
    }

    pub(crate) fn absorb(&mut self, other: Breaches) {
        self.counts.iter_mut().zip(other.counts).for_each(|(sum, count)| *sum += count);
        self.examples.extend(other.examples);
    }

    pub(crate) fn count(&self, breach: Breach) -> u64 {
        self.counts[breach as usize]
    }

    pub(crate) fn total(&self) -> u64 {
        self.counts.iter().sum()
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub plan: Plan,
    pub pair: u16,
    /// The index of its side.
    pub side: usize,
    /// The index of its machine.
    pub machine: u16,
    /// Why the node could not be checked to the end.
    pub trouble: Option<String>,
    pub breaches: Breaches,
    pub figures: Figures,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Figures {
    /// The latency of all acknowledged writes.
    pub all: Fine,
    /// Without those that waited out a cut.
    pub unheld: Fine,
    pub calm: Fine,
    /// From a verdict until level, and likewise.
    pub resyncing: Fine,
    /// In the two seconds after each heal, whatever this pair was doing, and likewise.
    pub after_heals: Fine,
    /// When the slowest write was due.
    pub slowest_at: f64,
    pub slowest_unheld_at: f64,
    /// Writes acknowledged before the load was due to end.
    pub writes_in_time: u64,
    pub reads: u64,
    pub blocks_read_back: u64,
    /// From a kill or a power loss to the node's next answer, at most.
    pub outage_seconds: f64,

    /// From a kill or a power loss until its store was open again.
    pub downs: Vec<Range<f64>>,
    /// From the end of the last idle spell until it had been read back.
    pub check_seconds: f64,

    pub tally: Tally,
    /// For each flap, if the pair is cut.
    pub recoveries: Vec<Recovery>,
    pub kills: u64,
    pub kills_mid_resync: u64,
    pub power_losses: u64,
    /// Those that found writes in the disk's cache.
    pub power_losses_with_stakes: u64,
    /// The first of its splits, if the pair is never cut.
    pub partings: Vec<Parting>,
    /// Likewise, the first spans in which some write was in a wait of over 0.1 s.
    pub freezes: Vec<Range<f64>>,
    /// Of the machine that it ran on.
    pub testimony: Testimony,
    pub was_diverged: bool,
    /// From the last heal; `None` if the pair was not level when the load's last idle spell ended.
    pub level_seconds: Option<f64>,
    /// The same until it was first level, since a stall may split it again.
    pub first_level_seconds: Option<f64>,
    pub firewall_late_seconds: f64,

    /// As in [`Timeline::idle`](crate::plan::Timeline::idle).
    pub idle: [Option<Cost>; 3],
    /// At even steps through the storm.
    pub sizes: Vec<Size>,
    pub slots: Vec<Slot>,
    pub machine: meter::Record,
}

/// How a node came through one flap, in seconds. What the next cut forestalled took for ever.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// From the cut until it left its peer. NaN if it did not, or had done so before.
    pub alone: f64,
    /// From the heal until it mirrored,
    pub met: f64,
    /// and until it was level.
    pub level: f64,
    /// That it set out to send by then.
    pub blocks: u64,
}

/// From a split until the pair mirrored again.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Parting {
    pub span: Range<f64>,
    pub cause: Cause,
}

/// Why a node says that it is separated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    TooSlow,
    Other,
}

/// From the node's log, while the load ran.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub splits: u64,
    pub meetings_cut: u64,
    pub resyncs: u64,
    pub resyncs_cut: u64,
    pub blocks_to_send: u64,
    pub resync_seconds: f64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Cost {
    pub cores: f64,
    pub rss_bytes: u64,
    /// Without the program, which all nodes share.
    pub own_bytes: u64,
    /// With the kernel's io_uring workers.
    pub threads: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Size {
    pub at: f64,
    pub generations: u64,
    /// All the node's files but the one that holds the blocks.
    pub metadata_bytes: u64,
    pub disk_bytes: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Slot {
    /// Of the writes that were due in it.
    pub latency: Coarse,
    pub was_apart: bool,
    pub was_resyncing: bool,
    pub cpu_millis: usize,
    pub rss_kib: u64,
}

impl Outcome {
    pub(crate) fn new(plan: &Plan, pair: u16, side: Side, machine: u16) -> Outcome {
        let (breaches, figures) = Default::default();
        Outcome {
            plan: plan.clone(),
            pair,
            side: side.index(),
            machine,
            trouble: None,
            breaches,
            figures,
        }
    }

    pub(crate) fn name(&self) -> String {
        format!("{}{}", self.pair, Side::BOTH[self.side].name())
    }

    pub(crate) fn save(&self, dir: &Path) -> Result<()> {
        let path = dir.join(self.name()).with_extension(EXTENSION);
        fs::write(&path, postcard::to_stdvec(self)?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// All the results of one kind at or below `path`.
pub(crate) fn load_all<T: DeserializeOwned>(path: &Path, extension: &str) -> Result<Vec<T>> {
    let mut all = Vec::new();
    if path.is_dir() {
        for entry in fs::read_dir(path)? {
            all.extend(load_all(&entry?.path(), extension)?);
        }
    } else if path.extension().is_some_and(|it| it == extension) {
        // A damaged file costs one node's result, which the report then says is missing.
        match postcard::from_bytes(&fs::read(path)?) {
            Ok(result) => all.push(result),
            Err(error) => eprintln!("{} is not of this version: {error}", path.display()),
        }
    }
    Ok(all)
}
