//! What an operator can ask of a node, and the answers and refusals that come back.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::meeting::verdict::{Flags, Standing};
use crate::{Comparison, Export, Side};

#[derive(Clone, Debug)]
pub enum Command {
    /// What each side wrote, up to now. Needs a diverged pair.
    Compare,
    /// What this node has written alone. Needs no link.
    OwnSide,
    /// One block of a side's volume, as that side serves it while the two are apart.
    Peek {
        whose: Whose,
        block: u32,
    },
    /// Answered once both nodes hold the decision.
    Resolve(Resolution),
    /// The same, but refused unless this is still the divergence that the operator looked at.
    ResolveExactly(Resolution, DivergenceId),
    /// Answered once both nodes have dropped the copy.
    Release(CopyId),
    /// Compares the two nodes' contents, repairing damaged blocks on the way. Needs a level pair.
    Verify,
    /// Goes back to the last whole image, for a peer that is gone for good. Disconnects clients.
    Revert,
    /// Holds the volume still as an [`Export::Frozen`], until `Thaw` or a restart.
    Freeze,
    Thaw(u64),
    /// Caps the resync that this pair runs, until a restart. `Some(0)` pauses it; blocks that a
    /// client is waiting for still move.
    LimitResync {
        bytes_per_second: Option<u64>,
    },
    /// Takes no more requests, finishes the rest, and is answered once the process may exit.
    Stop,
}

impl Command {
    /// The audit log must say who asked for it.
    pub fn is_decision(&self) -> bool {
        use Command::{Release, Resolve, ResolveExactly, Revert};
        matches!(self, Resolve(_) | ResolveExactly(..) | Release(_) | Revert)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whose {
    Own,
    Peers,
}

#[derive(Debug)]
pub enum Answer {
    Done,
    Compared(Box<Comparison>),
    OwnSide(Box<Side>),
    /// `None` if the block is missing or damaged there.
    Peeked(Option<Bytes>),
    Resolved {
        copy: Option<CopyId>,
    },
    Reverted {
        copy: Option<CopyId>,
    },
    Verified(Verification),
    Frozen(Export),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolution {
    /// A node's name.
    pub winner: String,
    pub merge: bool,
    /// Accept that blocks which the winner lacks, and the loser overwrote, come from the loser.
    pub force: bool,
    pub clients: LosersClients,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LosersClients {
    /// Refuse while there are any.
    Refuse,
    Keep,
    Disconnect,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verification {
    /// Blocks that hold data on either node.
    pub compared_blocks: u64,
    /// Blocks that differ, or that are damaged beyond repair.
    pub differing_blocks: u64,
    /// The first few of them.
    pub examples: Vec<u32>,
    /// Blocks that were damaged on one node and have been rewritten from the other.
    pub repaired_blocks: u64,
}

/// Why a command was not carried out. Each message ends with the next step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the pair has not diverged, so there is nothing to decide; see `twinvol status`")]
    NotDiverged,
    #[error("this needs the link to the other node; restore the link and try again")]
    NoLink,
    #[error("the link was lost before both nodes confirmed; once it is back, see `twinvol status`")]
    Interrupted,
    #[error("the pair is not level; `twinvol status` says what it needs to become connected")]
    NotLevel,
    #[error("another such command is in progress; see `twinvol status` when it has finished")]
    Busy,
    #[error("neither node is called {0}; `twinvol status` shows their names")]
    NoSuchNode(String),
    #[error("there is no such divergence copy; `twinvol copies` lists them")]
    NoSuchCopy,
    #[error(
        "{node} has {clients} client(s), whose caches could corrupt the winner's data; stop them, \
         or pass --disconnect-clients or --keep-clients"
    )]
    LoserHasClients { node: String, clients: u32 },
    #[error(
        "the winner never received {blocks} block(s) that the loser has since overwritten, so it \
         cannot be made whole; choose the other winner, or pass --force to take them from the loser"
    )]
    WinnerIncomplete { blocks: u64 },
    #[error("too many divergence copies are held; release one first")]
    TooManyCopies,
    #[error("a node's disk is full; make room and try again")]
    NoSpace,
    #[error("this node holds no last whole image to go back to; see `twinvol status`")]
    NoWholeImage,
    #[error("the other node is reachable and can complete this one; see `twinvol status`")]
    PeerReachable,
    #[error("this node is not serving; see `twinvol status`")]
    NotServing,
    #[error("this is no longer the divergence that was shown; look again, and decide afresh")]
    AnotherDivergence,
    #[error("the audit log cannot be written, and too much awaits it; see `twinvol status`")]
    AuditBacklog,
    #[error(
        "one node was still owed {blocks} block(s) when the other went back to its last whole \
         image, so a merge would lack their latest writes; look for those in `twinvol copies`, \
         and pass --force to merge without them"
    )]
    MergeIncomplete { blocks: u64 },
}

/// Names a divergence copy on both nodes. Written as eight hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CopyId(pub u32);

impl fmt::Display for CopyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

impl FromStr for CopyId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u32::from_str_radix(text, 16).map(CopyId)
    }
}

/// Names a divergence by the generation in which each side began to write alone. More writes,
/// cuts and restarts leave it as it is; the next divergence has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DivergenceId(pub u32, pub u32);

impl DivergenceId {
    pub(crate) fn of(nodes: &[Standing; 2], flags: &[Flags; 2]) -> DivergenceId {
        let [first, second] = [0, 1].map(|seat| {
            // A standing lacks a generation that began during this meeting.
            let earliest = nodes[seat].history.since_base().first().map(|generation| generation.id);
            // Generations' ids are random, so half of each will do.
            earliest.or(flags[seat].tip).map_or(0, |id| (id.0 >> 32) as u32)
        });
        DivergenceId(first, second)
    }
}

impl fmt::Display for DivergenceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}/{:08x}", self.0, self.1)
    }
}
