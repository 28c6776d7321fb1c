//! What a node tells its driver to put in the log.

use serde::{Deserialize, Serialize};

use crate::Rule;

/// Something worth a line in the log. There is never one for an ordinary write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Notice {
    Recovered {
        commits: u64,
        torn_commits: u64,
    },
    LinkLost {
        cause: LinkLoss,
        was_mirroring: bool,
        writes_in_flight: usize,
    },
    WritingAlone {
        generation: String,
    },
    /// An adoption that the link interrupted: both nodes had made it, or it is now undone.
    Settled {
        undone: bool,
    },
    Judged {
        rule: Rule,
    },
    /// The peer's history shows this disk to be an old one. It serves nothing until it catches up.
    Outdated,
    /// Writes during the meeting changed the verdict, so the plan was dropped.
    JudgedAgain,
    Adopted {
        generation: String,
        rule: Rule,
        missing_blocks: u64,
        peer_missing_blocks: u64,
    },
    Mirroring,
    Level,
    /// A client used the incomplete volume, so it can no longer fall back by itself.
    Used,
    /// Went back to the last whole image. `behind`: the image lacks acknowledged writes.
    Forked {
        behind: bool,
        by_operator: bool,
    },
    CopyMade {
        id: String,
        node: String,
        changed_blocks: u64,
    },
    /// See [`DoubtCopyInfo`](crate::DoubtCopyInfo).
    DoubtCopyMade {
        id: String,
        blocks: u64,
    },
    CopyReleased {
        id: String,
    },
    SurroundingsGivenUp {
        id: String,
    },
    WholeImageGivenUp,
    Damaged {
        block: u32,
        repaired: bool,
    },
    DiskFull,
    /// The disk is so full that no commit can be made until this operation succeeds.
    DiskBlocked {
        operation: &'static str,
    },
    DiskHasRoom,
    DiskFailed {
        error: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkLoss {
    Silent,
    Closed,
    /// This process did not run for longer than the peer waits.
    Paused,
    DiskHung,
    DiskFull,
    DiskFailed,
    /// The peer answers, but the meeting has stopped moving.
    Stuck,
    /// What this node told the peer is no longer true, so they must meet afresh.
    Forked,
    BadMessage,
    Stopping,
}
