//! Every change to a store's contents. The same code applies a record live and at recovery.
//!
//! These are the store's whole interface for versions. Each says what a version holds afterwards,
//! and nothing of how that is laid out. None needs the map to be applied, except those that are only
//! replayed from older logs.
//!
//! Records are stored with `postcard`, so variants may be added at the end but never reordered.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::BlockSet;
use crate::older::block_map::Entry;

/// Names a version within one store. Never used twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionId(pub u64);

/// Names a note: a kind and a number, both of the owner's choosing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NoteKey(pub u8, pub u64);

/// The sets that a written block joins, in the very record that writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// None: it is a client's write to both volumes.
    Common,
    /// [`Set::Changed`].
    Changed,
    /// [`Set::Changed`] and [`Set::Unsent`].
    Alone,
    /// None, and no client waits for it.
    Fetched,
}

/// The persistent sets of blocks. A version's sets go when it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Set {
    /// What this version's side wrote since the common version.
    Changed(VersionId),
    /// Blocks that have yet to arrive, and hold older data meanwhile. Any write takes its block out.
    Missing(VersionId),
    /// Blocks that cannot be read, since what they hold is not this version's. Any write takes its
    /// block out.
    Unknown(VersionId),
    /// Blocks whose checksum is known, but whose data no disk could read when last asked. Any write
    /// takes its block out.
    Lost(VersionId),
    /// What the peer has yet to hear of.
    Unsent,
    /// A large set on its way in, a slice at a time.
    Staged,
    /// Slots, not blocks: those whose space went back to the file system, for the checkpoints. They
    /// are never used again. Only the store edits it.
    GivenBack,
}

impl Set {
    /// A set for the owner's own use, which no write changes. It is of a version that never exists.
    pub const fn scratch(number: u8) -> Set {
        Set::Missing(VersionId(u64::MAX - number as u64))
    }

    /// What becomes untrue of a block when it is written.
    pub(crate) const ENDED_BY_WRITES: [fn(VersionId) -> Set; 3] =
        [Set::Missing, Set::Unknown, Set::Lost];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SetOp {
    Assign,
    Union,
    Subtract,
    Intersect,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Record {
    /// A write, with its slot. Only in older logs.
    Put {
        version: VersionId,
        block: u32,
        entry: Entry,
        mark: Mark,
    },
    /// The same, but the slot was not written. Only in older logs.
    PutLost {
        version: VersionId,
        block: u32,
        entry: Entry,
    },
    Zero {
        version: VersionId,
        blocks: BlockSet,
        mark: Mark,
    },
    /// `to` takes what `from` has in these blocks. No data is copied.
    Share {
        from: VersionId,
        to: VersionId,
        blocks: BlockSet,
    },
    /// Makes a version with the same blocks as this one, and none of them changed.
    Branch(VersionId),
    /// Makes a version of only these blocks, which are its changed ones. It has zeros everywhere
    /// else and cannot be written, so it never grows.
    Excerpt {
        from: VersionId,
        blocks: BlockSet,
    },
    /// This version is now the volume. The one that was stays until it is dropped.
    Switch(VersionId),
    /// The version is gone at once, and its slots are freed a slice at a time. Never the volume.
    Drop(VersionId),
    /// The version gives up its own slots among these blocks, and takes none from now on, but for its
    /// changed blocks. What it gives up becomes unknown. Only in older logs.
    ShrinkWithin {
        version: VersionId,
        blocks: Range<u32>,
    },
    /// Drops every version but the excerpts, and makes a new volume of zeros.
    Clear,
    Edit {
        set: Set,
        op: SetOp,
        blocks: BlockSet,
    },
    Combine {
        set: Set,
        op: SetOp,
        with: Set,
    },
    /// The blocks in which `of` differs from `from` join its changed ones. Only in older logs.
    MarkDifferences {
        of: VersionId,
        from: VersionId,
    },
    /// The owner's own state, which means nothing to the store. An empty note is removed.
    Note {
        key: NoteKey,
        bytes: Bytes,
    },
    /// Adds to the end of a note.
    Append {
        key: NoteKey,
        bytes: Bytes,
    },
}
