//! At a meeting: what the source has in the place of early writes that it has lost.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use strum::{EnumCount, EnumDiscriminants};
use twinvol_history::Tip;
use twinvol_store::BlockSet;

#[derive(Debug, Serialize, Deserialize, EnumCount, EnumDiscriminants)]
pub(crate) enum EarlyMessage {
    Lost(Box<Lost>),
    Instead(Box<Instead>),
}

/// The blocks of those writes, and the replica's tip without them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lost {
    pub(crate) blocks: BlockSet,
    pub(crate) tip: Tip,
}

/// It leaves out what cannot be read.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Instead {
    pub(crate) data: Vec<(u32, Bytes)>,
    pub(crate) zeros: BlockSet,
    /// These may have writes from after that tip.
    pub(crate) newer: BlockSet,
}
