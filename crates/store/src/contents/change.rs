//! What a commit holds. Stored with `postcard`, so variants may be added at the end but never reordered.

use serde::{Deserialize, Serialize};

use super::directory::Segment;
use super::parked::Lot;
use crate::disk::File;
use crate::entry::Units;
use crate::{BlockSet, Mark, Record, VersionId};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Its data is the commit's next block.
    Put(Written, Mark),
    /// The same, but that block only keeps the place for a repair.
    PutLost(Written),
    /// Any but those that name a slot, or need the map.
    Owners(Record),
    Swept(Box<Swept>),
    /// The file system has given these units, durably.
    Reserved(File, BlockSet),
    /// These free units go back to the file system.
    Released(File, BlockSet),
    /// The volume has so many blocks from now on.
    Grown(u32),
    /// How far the volume has been put in order, if that is under way.
    Ordered(Option<Frontier>),
    /// These marks have left memory.
    Parked(Lot),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Written {
    pub(crate) version: VersionId,
    pub(crate) block: u32,
    #[serde(with = "postcard::fixint::le")]
    pub(crate) checksum: u32,
}

/// The end of a visit.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Swept {
    /// They replace those that covered the same blocks.
    pub(crate) segments: Vec<Segment>,
    /// Up to this block, they hold all that was logged before `cut`.
    pub(crate) until: u32,
    pub(crate) cut: u64,
    pub(crate) taken: Units,
    pub(crate) freed: Units,
}

/// The blocks before `block` lie in order, in the slots of `blocks` before `slot`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Frontier {
    pub(crate) block: u32,
    pub(crate) slot: u32,
}

impl Change {
    pub(crate) fn written(&self) -> Option<Written> {
        match *self {
            Change::Put(written, _) | Change::PutLost(written) => Some(written),
            _ => None,
        }
    }
}
