//! What happened in one round, as seen from outside the nodes.
//!
//! All times come from one monotonic clock. A start is read before the action is begun and an end
//! after it is over, so the true moment always lies between the two.

use std::path::Path;
use std::{fmt, fs};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
pub use twinvol_load::Outcome;
use twinvol_load::{SECTORS_PER_BLOCK, Tag};

use crate::promise::Promise;

/// Microseconds since the round began, plus [`FIRST_MOMENT`].
pub type Time = u64;
/// The times below this are kept for content that is older than the round.
pub const FIRST_MOMENT: Time = 10;
pub const NEVER: Time = Time::MAX;

/// 0 or 1.
pub type Node = usize;
pub const NODES: [Node; 2] = [0, 1];

pub fn peer(node: Node) -> Node {
    1 - node
}

/// One value for each sector under test.
pub type Image = Vec<Tag>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Round {
    pub title: String,
    pub opening: Opening,
    pub requests: Vec<Request>,
    pub denials: Vec<Denial>,
    /// In order of start.
    pub events: Vec<Event>,
    pub samples: Vec<Sample>,
    pub ending: Ending,
    pub copies: Vec<CopyReading>,
    pub replicas: Vec<ReplicaReading>,
    /// Promises that need no reasoning: the operator looks, and they hold or do not.
    pub inspections: Vec<Inspection>,
}

/// What the volume holds when the round begins.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Opening {
    pub image: Image,
    /// What is on the old disk that a node is given. It may serve this until it has met its peer.
    pub outdated: [Option<Image>; 2],
    /// A node starts on an old or empty disk, so more than the round's writes must be copied.
    pub disk_replaced: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub node: Node,
    pub connection: Connection,
    pub sector: u32,
    pub sectors: u32,
    pub start: Time,
    pub end: Time,
    pub action: Action,
    /// Unlike any other write, it leaves a hole unchanged.
    pub is_trim: bool,
    pub outcome: Outcome,
}

/// A node refused to open the volume for a client, or never answered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Denial {
    pub node: Node,
    pub start: Time,
    pub end: Time,
    /// `None` if no answer came.
    pub reason: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Connection {
    pub id: u32,
    pub opened: Time,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Action {
    /// Trims and zeroings write [`Tag::ZEROS`].
    Write(Tag),
    /// Empty unless acknowledged.
    Read(Vec<Tag>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub start: Time,
    pub end: Time,
    pub what: What,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum What {
    /// Nothing passes, in at least one direction.
    Cut,
    Lossy,
    Heal,
    Kill(Node),
    PowerLoss(Node),
    Start(Node),
    Pause(Node),
    Resume(Node),
    /// The disk fails or is full, at most until the node is next started.
    DiskFault(Node),
    DiskHang(Node),
    /// The fault that follows is of a disk which holds the node's memo too.
    OnlyDisk(Node),
    /// The disk works again, or the running node is given another.
    DiskBack(Node),
    /// Lasts until the loser is seen to follow the decision. No loser: it is not known.
    Resolve {
        loser: Option<Node>,
        disconnects: bool,
    },
    /// Someone else applies faults that the record does not show.
    UnknownFaults,
    /// The operator puts the node back to earlier data, which may diverge the pair.
    SetBack(Node),
    /// Both nodes take writes that the record does not show.
    Unrecorded,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    #[default]
    Joining,
    Connected,
    Resyncing,
    Separated,
    Diverged,
    Failed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Freshness {
    Current,
    Behind,
    #[default]
    PossiblyBehind,
}

/// One answer to `twinvol status`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub node: Node,
    pub start: Time,
    pub end: Time,
    pub state: State,
    pub freshness: Freshness,
    pub linked: bool,
    pub through_peer: bool,
    pub separations: u64,
    /// Equal in two samples only if the generations are. `None` if the history was not shown.
    pub history_digest: Option<u64>,
    pub history_len: usize,
    pub changed_blocks: u64,
    pub missing_blocks: u64,
    /// `None` if it was not shown.
    pub unmirrored_blocks: Option<u64>,
    pub resync_bytes_sent: u64,
}

/// How the round ended, with the link whole, both nodes up and the load stopped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub enum Ending {
    /// The drill could not go on; an inspection says why.
    #[default]
    Abandoned,
    Level {
        images: [Image; 2],
        /// The copies that resolutions within the round made.
        new_copies: Vec<Image>,
    },
    Diverged {
        images: [Image; 2],
    },
    /// The area was not used, and the scenario's own inspections are all that there is.
    Inspected,
}

/// A divergence copy that was read back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyReading {
    pub id: String,
    pub read_on: Node,
    pub holds_writes_of: Node,
    pub expected: Image,
    pub found: Image,
}

/// What a node held of its peer's volume, after that peer had lost power.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReading {
    pub of: Node,
    /// The link was whole from the status that `of` gave before this period until its end.
    pub linked: std::ops::Range<Time>,
    /// That status also said that none of the volume was on one disk only.
    pub whole: bool,
    pub found: Image,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub promise: Promise,
    pub failure: Option<String>,
}

impl Request {
    pub fn span(&self) -> std::ops::Range<u32> {
        self.sector..self.sector + self.sectors
    }

    pub fn blocks(&self) -> std::ops::Range<u32> {
        self.sector / SECTORS_PER_BLOCK..self.span().end.div_ceil(SECTORS_PER_BLOCK)
    }

    /// What it did to one of its sectors.
    pub fn describe(&self, sector: u32) -> String {
        let Request { node, connection: Connection { id, .. }, start, end, outcome, .. } = self;
        let action = match &self.action {
            Action::Write(value) => format!("write {value:?}"),
            Action::Read(values) => {
                format!("read {:?}", values.get((sector - self.sector) as usize))
            }
        };
        format!("{start:>10}..{end} node {node} client {id} {:?} {action} {outcome:?}", self.span())
    }

    pub fn acknowledged(&self) -> bool {
        self.outcome == Outcome::Acknowledged
    }
}

impl Round {
    /// Whether a node was put back to earlier data.
    pub fn went_back(&self) -> bool {
        self.opening.outdated.iter().any(Option::is_some)
            || self.events.iter().any(|event| matches!(event.what, What::SetBack(_)))
    }

    /// Whether a disk failed, filled up, or was exchanged for another.
    pub fn befell_a_disk(&self) -> bool {
        let befalls = |what| matches!(what, What::DiskFault(_) | What::DiskHang(_));
        self.opening.disk_replaced
            || self.went_back()
            || self.events.iter().any(|event| befalls(event.what))
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        fs::write(path, postcard::to_stdvec(self)?).with_context(|| path.display().to_string())
    }

    pub fn load(path: &Path) -> Result<Round> {
        let bytes = fs::read(path).with_context(|| path.display().to_string())?;
        postcard::from_bytes(&bytes).with_context(|| format!("{} is no record", path.display()))
    }
}

/// The story of the round: its faults, and each change in what a node said.
impl fmt::Display for Round {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lines: Vec<(Time, String)> = self
            .events
            .iter()
            .map(|e| (e.start, format!("{:?} until {}", e.what, e.end)))
            .collect();
        for node in NODES {
            let mut samples: Vec<_> = self.samples.iter().filter(|s| s.node == node).collect();
            samples
                .dedup_by_key(|sample| (sample.state, sample.through_peer, sample.history_digest));
            lines.extend(samples.iter().map(|s| {
                let Sample { state, freshness, changed_blocks, missing_blocks, .. } = s;
                let through = if s.through_peer { ", through its peer" } else { "" };
                let counts = format!("{changed_blocks} changed, {missing_blocks} missing");
                (s.end, format!("    node {node} says {state:?}, {freshness:?}, {counts}{through}"))
            }));
        }
        lines.sort();
        let outdated = self.opening.outdated.each_ref().map(Option::is_some);
        writeln!(f, "{}\nnodes that began outdated: {outdated:?}; times are in us", self.title)?;
        lines.iter().try_for_each(|(time, line)| writeln!(f, "{time:>10} {line}"))
    }
}
