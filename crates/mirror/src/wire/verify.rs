//! Reading both disks: for an operator, or before a node gives up a version or a disk.

use std::ops::Range;

use minicbor::{Decode, Encode};
use strum::{EnumCount, EnumDiscriminants};
use twinvol_store::BlockSet;

use super::basics::Hash;
use super::forms::packed;
use crate::api::{CopyId, Verification};

#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum VerifyMessage {
    /// From the follower, whose operator asked.
    #[n(0)]
    Start(#[n(0)] Range<u32>),
    #[n(1)]
    Checked {
        #[n(0)]
        start: u32,
        #[cbor(n(1), with = "packed")]
        hashes: Vec<(u32, Option<Hash>)>,
        #[n(2)]
        repaired: u64,
    },
    #[n(2)]
    Finished(#[n(0)] Verification, #[n(1)] Range<u32>),
    /// From the leader.
    #[n(3)]
    ReadCopies(#[n(0)] Range<u32>),
    #[n(4)]
    CopiesRead {
        #[n(0)]
        repaired: u64,
        #[n(1)]
        damaged: u64,
    },
}

/// See `session::readable`.
#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum ReadableMessage {
    /// Read these blocks of your volume.
    #[n(0)]
    Ask(#[cbor(n(0), with = "packed")] BlockSet),
    #[n(1)]
    Answer {
        #[n(0)]
        is_readable: bool,
    },
}

/// See `session::surroundings`.
#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum SurroundingsMessage {
    /// Read these blocks of this copy.
    #[n(0)]
    Ask(#[n(0)] CopyId, #[cbor(n(1), with = "packed")] BlockSet),
    /// Those of them that could be read.
    #[n(1)]
    Sound(#[cbor(n(0), with = "packed")] BlockSet),
}

/// See `session::leaving`.
#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum LeavingMessage {
    #[n(0)]
    Ask,
    #[n(1)]
    Answer {
        #[n(0)]
        is_granted: bool,
    },
}
