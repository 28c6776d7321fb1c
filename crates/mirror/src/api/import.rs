//! An import fills a *draft*, which is a branch of the volume, and then switches to it in one commit.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use twinvol_store::BlockSet;

use super::ids::CopyId;

/// Random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct DraftId(#[n(0)] pub(crate) u64);

#[derive(Clone, Debug)]
pub enum DraftStep {
    /// Runs of whole blocks, each with the number of its first.
    Write(Vec<(u32, Bytes)>),
    Zero(BlockSet),
    /// The draft is the whole image, and becomes the volume.
    Finish(Image),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Image {
    pub source: String,
    pub bytes: u64,
    /// The same for each pass over one disk or file. `None` if nothing tells it from another.
    pub identity: Option<u64>,
    /// It was changing while it was read, so it is no image of any one instant.
    pub in_use: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Imported {
    pub changed_blocks: u64,
    /// It keeps what the volume was, unless that was blank, or a pass over this source while it was in use.
    pub copy: Option<CopyId>,
}
