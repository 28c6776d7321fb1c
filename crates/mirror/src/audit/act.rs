//! What the audit log records. docs/audit-log.md explains each act and field.
//!
//! These are stored in the ledger by position, and in the log by name: add variants at the end,
//! and change none. The same goes for [`Rule`] and [`LinkLoss`].

use serde::{Deserialize, Serialize};

use crate::{Asker, LinkLoss, Rule};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deed {
    pub unix_millis: u64,
    pub act: Act,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    Start {
        changed_blocks: u64,
        in_flight_blocks: u64,
        missing_blocks: u64,
    },
    Stop {},
    Cut {
        cause: LinkLoss,
        was_mirroring: bool,
        changed_blocks: u64,
        in_flight_blocks: u64,
        missing_blocks: u64,
    },
    /// This node began to write alone.
    LoneGeneration {
        generation: String,
        parent: Option<String>,
    },
    Verdict {
        rule: Rule,
        outcome: Outcome,
        changed_blocks: u64,
        peer_changed_blocks: u64,
    },
    SharedGeneration {
        generation: String,
        parent: Option<String>,
        by: Means,
        source: String,
        receive_blocks: u64,
        send_blocks: u64,
    },
    Level {
        moved_blocks: u64,
    },
    Resolve {
        asker: Option<Asker>,
        generation: String,
        winner: String,
        loser: String,
        merge: bool,
        force: bool,
        to_loser_blocks: u64,
        to_winner_blocks: u64,
        copy: Option<String>,
        copy_blocks: u64,
    },
    /// Only this node had adopted the generation, so it, and any resolve behind it, never was.
    Undone {
        generation: String,
        copy: Option<String>,
    },
    Revert {
        asker: Option<Asker>,
        /// What this node was still owed, and now does without.
        missing_blocks: u64,
        copy: Option<String>,
        copy_blocks: u64,
    },
    /// The same without an operator, to take a write.
    Fork {
        missing_blocks: u64,
        copy: Option<String>,
        copy_blocks: u64,
    },
    Copy {
        copy: String,
        writer: String,
        copy_blocks: u64,
    },
    Release {
        asker: Option<Asker>,
        copy: String,
        writer: String,
        copy_blocks: u64,
    },
    /// This node's version of blocks that were in flight, which a resync is about to replace.
    DoubtCopy {
        copy: String,
        copy_blocks: u64,
    },
    /// For lack of space: a copy's surroundings, or with no copy, the last whole image.
    GivenUp {
        copy: Option<String>,
    },
    /// So many deeds found the outbox full.
    Missed {
        entries: u64,
    },
    /// The log ended in a write that a crash had interrupted, which was cut off.
    Torn {
        bytes: u64,
    },
    /// The log no longer reached the store's anchor: it was cut short, replaced or removed.
    Break {
        expected_entries: u64,
        expected_head: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Automatic,
    Diverged,
    Refused,
}

/// How a shared generation came about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Means {
    Resync,
    Resolve,
    AutoMerge,
}

impl Act {
    /// It changes what the store holds, so it is saved in the same commit as that change.
    pub(super) fn changes_store(&self) -> bool {
        self.is_grave()
            || matches!(
                self,
                Act::LoneGeneration { .. } | Act::SharedGeneration { .. } | Act::DoubtCopy { .. }
            )
    }

    /// It bears on whose writes survive. The others come with every flap of the link.
    pub fn is_grave(&self) -> bool {
        match self {
            Act::Resolve { .. }
            | Act::Undone { .. }
            | Act::Revert { .. }
            | Act::Fork { .. }
            | Act::Copy { .. }
            | Act::Release { .. }
            | Act::GivenUp { .. } => true,
            Act::Start { .. }
            | Act::Stop {}
            | Act::Cut { .. }
            | Act::LoneGeneration { .. }
            | Act::Verdict { .. }
            | Act::SharedGeneration { .. }
            | Act::DoubtCopy { .. }
            | Act::Level { .. }
            | Act::Missed { .. }
            | Act::Torn { .. }
            | Act::Break { .. } => false,
        }
    }
}
