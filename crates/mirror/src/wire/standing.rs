//! The second half of a meeting: how each node stands to the other.

use minicbor::{Decode, Encode};
use twinvol_history::WriteNumber;

use super::resync::ResyncLimit;

/// What a node's disk can do. If that changes, the nodes meet again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum DiskState {
    /// It has failed, hangs, or is too full to record anything.
    #[n(0)]
    Out,
    /// It has no room for the peer's writes.
    #[n(1)]
    Full,
    #[n(2)]
    Working,
}

/// What a node's volume is good for, by its own store and its memo.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Fitness {
    #[n(0)]
    New,
    /// It is new, though its node has had a volume.
    #[n(1)]
    Emptied,
    /// It is being filled from the peer.
    #[n(2)]
    Filling,
    #[n(3)]
    Outdated,
    #[n(4)]
    Current,
}

impl Fitness {
    pub(crate) fn is_new(self) -> bool {
        self <= Fitness::Emptied
    }
}

/// The best that can be said of any of a node's holders. The better claim keeps the hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub(crate) enum Claim {
    #[n(0)]
    None,
    #[n(1)]
    Away,
    #[n(2)]
    Open,
    #[n(3)]
    WroteAndAway,
    #[n(4)]
    Writing,
}

/// How a node stands to its peer, by its own history and the peer's hello.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Standing {
    #[n(0)]
    pub(crate) disk: DiskState,
    #[n(1)]
    pub(crate) fitness: Fitness,
    /// Its files are copies, and so may be a backup.
    #[n(2)]
    pub(crate) has_moved: bool,
    /// Its volume has a write that the peer's lacks, and that may have been acknowledged.
    #[n(3)]
    pub(crate) wrote: Option<FirstWrite>,
    /// It has any write that the peer's lacks, even one that was only in flight.
    #[n(4)]
    pub(crate) has_more: bool,
    /// It has seen the peer with writes that the peer now lacks.
    #[n(5)]
    pub(crate) saw_more: bool,
    /// Which of its marks cover all that the peer's volume, or the peer's replica, lacks.
    #[n(6)]
    pub(crate) changed_covers_volume: bool,
    #[n(7)]
    pub(crate) changed_covers_replica: bool,
    #[n(8)]
    pub(crate) unsent_covers_replica: bool,
    #[n(9)]
    pub(crate) has_replica: bool,
    #[n(10)]
    pub(crate) has_clients: bool,
    #[n(11)]
    pub(crate) claim: Claim,
    /// The peer's clients have written what its own have not seen, or what they have seen is gone.
    #[n(12)]
    pub(crate) is_superseded: bool,
    /// Its operator has taken the hold from the peer.
    #[n(13)]
    pub(crate) evicts: bool,
    #[n(14)]
    pub(crate) auto_merge: bool,
    #[n(15)]
    pub(crate) changed_blocks: u64,
    #[n(16)]
    pub(crate) resync_limit: ResyncLimit,
    /// What its disk could take beside its reserve.
    #[n(17)]
    pub(crate) spare_blocks: Option<u64>,
}

/// The generation in which a side began to write. Only ever shown to people.
#[derive(Clone, Copy, Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct FirstWrite {
    #[n(0)]
    pub(crate) generation: u32,
    #[n(1)]
    pub(crate) unix_seconds: Option<u64>,
}

/// The answer to a hello's questions, unless the sender's trails give it. It comes before the standing.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Disowned {
    /// Those that it has others under the numbers of.
    #[n(0)]
    pub(crate) writes: Vec<WriteNumber>,
}

/// The spans of a long history that the two hellos show to differ. It comes before the standing.
#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Generations {
    #[n(0)]
    pub(crate) generations: Vec<super::twins::Generation>,
}
