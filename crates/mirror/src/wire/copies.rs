//! Copies, as they are listed, fetched and released.

use minicbor::{Decode, Encode};
use strum::{EnumCount, EnumDiscriminants};
use twinvol_store::BlockSet;

use super::forms::packed;
use super::twins::Listing;
use crate::api::{Asker, CopyId};

#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum CopiesMessage {
    /// A copy that was made since the hello, and is durable.
    #[n(0)]
    Listed(#[n(0)] Listing),
    #[n(1)]
    Release(#[n(0)] CopyId, #[n(1)] Option<Asker>),
    /// The release is durable.
    #[n(2)]
    Released(#[n(0)] CopyId),
    /// From the follower: please order a branch for this copy.
    #[n(3)]
    Want(#[n(0)] CopyId),
    /// The next slice of the survey may come.
    #[n(4)]
    Surveyed,
    /// In a diverged pair: please order a branch of your volume, which the sender has as its replica.
    #[n(5)]
    WantBesideReplica(#[n(0)] CopyId),
    /// That cannot be done, so the copy must wait until the pair is level.
    #[n(6)]
    Declined,
    /// The sender has branched the second snapshot. Please do the same, and survey the first.
    #[n(7)]
    WantBeside(#[n(0)] CopyId, #[n(1)] CopyId),
}

/// Where a copy differs from the branch, and what its side wrote. It comes in slices.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Survey {
    #[cbor(n(0), with = "packed")]
    pub(crate) differing: BlockSet,
    /// At most so many of those hold data in the copy, and so need room.
    #[n(1)]
    pub(crate) data_blocks: u64,
    #[cbor(n(2), with = "packed")]
    pub(crate) changed: BlockSet,
    #[n(3)]
    pub(crate) is_last: bool,
    /// It differs in these blocks too, but has there what that older snapshot has.
    #[n(4)]
    pub(crate) as_in_older: Option<Box<AsInOlder>>,
}

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct AsInOlder {
    #[n(0)]
    pub(crate) snapshot: CopyId,
    #[cbor(n(1), with = "packed")]
    pub(crate) blocks: BlockSet,
}
