//! Snapshots, as they are taken, listed and released. They are fetched as copies are.

use minicbor::{Decode, Encode};
use strum::{EnumCount, EnumDiscriminants};

use crate::api::CopyId;
use crate::versions::{ReleasedSnapshot, SnapshotListing, Wish};

#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum SnapshotMessage {
    /// Before the first pulse, unless they are empty, and whenever they change.
    #[n(0)]
    Holdings(#[n(0)] Holdings),
    /// The last that were sent are durable.
    #[n(1)]
    Saved,
    /// From the follower of a level pair: please order one. The answer has this token.
    #[n(2)]
    Take(#[n(0)] u64, #[n(1)] Box<Wish>),
}

#[derive(Debug, Default, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Holdings {
    #[n(0)]
    pub(crate) whole: Vec<SnapshotListing>,
    /// Those of them that this session's feed brings, or has brought.
    #[n(1)]
    pub(crate) in_feed: Vec<CopyId>,
    #[n(2)]
    pub(crate) given_up: Vec<SnapshotListing>,
    #[n(3)]
    pub(crate) released: Vec<ReleasedSnapshot>,
}

/// Both nodes keep their volume as this snapshot.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Taken {
    /// If the follower asked for it.
    #[n(0)]
    pub(crate) token: Option<u64>,
    /// `None`: that was refused, for a reason which the follower can see by now.
    #[n(1)]
    pub(crate) listing: Option<SnapshotListing>,
}

impl Holdings {
    pub(crate) fn has(&self, id: CopyId) -> bool {
        self.whole.iter().any(|it| it.id == id)
    }
}
