//! Every change to a store's contents. The same code applies a record live and at recovery.
//!
//! Records are stored with `postcard`, so variants may be added at the end but never reordered.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BlockSet, Entry};

/// Names a frozen image within one store. Never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ImageId(pub u64);

/// A version of the volume that can be read: the present one, or a frozen image.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum View {
    Volume,
    Image(ImageId),
}

/// Why a block is written, which decides how it is marked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    /// By a client, on both nodes. It stays unconfirmed until the peer has it.
    Mirrored,
    /// By a client, without the peer. It joins [`Set::Changed`].
    Alone,
    /// From the peer, because this view was missing it.
    Resync(View),
}

/// The persistent sets of blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Set {
    /// Written alone since the last shared generation. Only this means "this side wrote".
    Changed,
    /// May differ from the peer, though not by a lone write. Mostly, it was in flight at a cut or
    /// crash.
    Doubt,
    /// Written by the peer, and given up by going back to the last whole image.
    Forgone,
    /// Owed by the peer. Any write takes its block out.
    Missing(View),
    /// What the volume's four sets were before an adoption that is not yet settled.
    SealedChanged,
    SealedDoubt,
    SealedForgone,
    SealedMissing,
    /// Saved ahead of an adoption, which makes them the missing set and a copy's own blocks.
    StagedMissing,
    StagedOwn,
    /// The blocks that an image exists to keep. It never gives them up.
    Own(ImageId),
    /// Blocks that an image has no content for, and never will.
    Lost(ImageId),
    /// Blocks that are zeros in an image, though the volume has moved on.
    Blank(ImageId),
    /// Lost blocks that the peer has, but failed to read. They are worth asking for again.
    Unread(ImageId),
    /// Missing blocks that zeros have filled since an image was made. Where nothing was stored,
    /// they replaced no entry, and yet going back to the image undoes them.
    Zeroed(ImageId),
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
    /// Made only by [`Store::write`](crate::Store::write), which supplies the slot.
    Put {
        block: u32,
        entry: Entry,
        mark: Mark,
    },
    Zero {
        blocks: BlockSet,
        mark: Mark,
    },
    /// The mirrored blocks that follow belong to the next write in the pair's order.
    NextWrite,
    /// The peer has every write up to this number.
    Confirm(u64),
    /// Moves what the peer has not confirmed into [`Set::Doubt`].
    DoubtUnconfirmed,
    /// Sets the count of mirrored writes, which starts again in each shared generation.
    Renumber {
        last_write: u64,
        confirmed: u64,
    },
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
    /// Makes an image of the volume. What the volume is missing is lost to it.
    Freeze,
    /// The image is gone at once, and its slots are freed a slice at a time.
    Drop(ImageId),
    /// From now on the image keeps only its own blocks, to make room on a full disk.
    GiveUpSurroundings(ImageId),
    /// The volume becomes the image again. The blocks that this changes are put in `changed`.
    /// Only found in old logs: it works block by block, and [`Record::GoBack`] has replaced it.
    Revert {
        image: ImageId,
        changed: Set,
    },
    /// The owner's own state, which means nothing to the store.
    Ledger(Bytes),
    /// Makes an image of only these blocks, which are its own. It has zeros everywhere else, so
    /// it never grows.
    Excerpt(BlockSet),
    /// Makes an image of the volume, as `Freeze` does, and then the volume becomes this older image
    /// again. The blocks that this changes are the new image's own.
    GoBack(ImageId),
}
