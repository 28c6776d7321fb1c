//! Blocks that are fetched, because they are missing or damaged.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use strum::{EnumCount, EnumDiscriminants};
use twinvol_store::BlockSet;

use super::basics::Hash;
use crate::api::CopyId;

/// An operator's cap on the resync. Of two, the later holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct ResyncLimit {
    /// By the clock of the node that was asked, but after any order that it knew of. Zero if none was given.
    #[n(0)]
    pub(crate) ordered_unix_millis: u64,
    /// It was given since the nodes last met, so it is later than one that both know, whatever the clocks say.
    #[n(1)]
    pub(crate) is_unheard: bool,
    #[n(2)]
    pub(crate) bytes_per_second: Option<u64>,
}

/// What a resync fills: the replica of the sender's volume, or a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Target {
    Volume,
    Copy(CopyId),
}

#[derive(Debug, Serialize, Deserialize, EnumCount, EnumDiscriminants)]
pub(crate) enum ResyncMessage {
    /// The sender wants these blocks next, of so many that it is missing.
    Claim {
        target: Target,
        blocks: BlockSet,
        by_hash: bool,
        missing_blocks: u64,
    },
    Batch(Box<Batch>),
    /// Stands in for a batch of the volume, where the receiver probably has most of it.
    Hashes {
        batch: u64,
        hashes: Vec<(u32, Hash)>,
    },
    /// The blocks whose hashes differed.
    Want {
        batch: u64,
        blocks: BlockSet,
    },
    /// The batch is durable. `held_back`: saying so had to wait for the machine's budget.
    Received {
        batch: u64,
        held_back: bool,
    },
    /// Answered at once, to time the link.
    Ping,
    Pong,
    /// The sender's clients can bear only so many lots under way to it. `None` ends that limit.
    Window {
        lots: Option<u16>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub(crate) id: u64,
    pub(crate) target: Target,
    pub(crate) data: Vec<(u32, Bytes)>,
    pub(crate) zeros: BlockSet,
    /// Blocks that no disk can read, each with its checksum.
    pub(crate) lost: Vec<(u32, u32)>,
    /// Blocks of a copy that the sender does not have either.
    pub(crate) unknown: BlockSet,
}

#[derive(Debug, Serialize, Deserialize, EnumCount, EnumDiscriminants)]
pub(crate) enum RepairMessage {
    /// Send any version of these blocks that has these checksums.
    Ask {
        token: u64,
        blocks: Vec<(u32, u32)>,
    },
    Found {
        token: u64,
        data: Vec<(u32, Bytes)>,
    },
}
