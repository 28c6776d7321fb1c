//! What shows that the peer is there, and how well the link carries.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use strum::{EnumCount, EnumDiscriminants};

/// The heartbeat of a session. It is also sent whenever more than its counts of blocks change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Pulse {
    /// Of the receiver's volume, and of copies.
    #[n(0)]
    pub(crate) missing_blocks: [u64; 2],
    /// The sender has all of the receiver's marks.
    #[n(1)]
    pub(crate) has_started: bool,
    /// The sender's disk has all of the receiver's volume.
    #[n(2)]
    pub(crate) is_whole: bool,
    /// The sender's holes: in its volume, and in all its versions. The receiver may have those blocks.
    /// The second counts what its copies have given up, too.
    #[n(3)]
    pub(crate) holes: [u64; 2],
    /// The copies of which it has all that there is.
    #[n(4)]
    pub(crate) whole_copies: usize,
    /// Of all messages on this link, which shows the sender how fast the link carries them.
    #[n(5)]
    pub(crate) received_bytes: u64,
    #[n(6)]
    pub(crate) is_short_of_space: bool,
    /// What all of the sender's versions take.
    #[n(7)]
    pub(crate) used_bytes: u64,
    #[n(8)]
    pub(crate) last_own_write_unix_seconds: Option<u64>,
    /// The sender may leave at any hiccup, and is then back at once.
    #[n(9)]
    #[cbor(default)]
    pub(crate) is_impatient: bool,
    /// The sender's writes wait for the receiver's feed to start.
    #[n(10)]
    #[cbor(default)]
    pub(crate) wants_feed: bool,
    /// By the sender's own clock. See `liveness::way_out`.
    #[n(11)]
    pub(crate) at_micros: Option<u64>,
    /// How long the sender waits for a disk, if that is less than 0.2.0 does by default.
    #[n(12)]
    pub(crate) short_peer_patience_micros: Option<u64>,
    /// See `session::disk_proof`: the sender's question, and the receiver's that it has answered.
    #[n(13)]
    pub(crate) asks_for_commit: Option<u64>,
    #[n(14)]
    pub(crate) has_committed_for: Option<u64>,
    /// See `session::echo`.
    #[n(15)]
    pub(crate) echo_micros: Option<u64>,
    #[n(16)]
    pub(crate) wants_echo: Option<bool>,
    /// The sender is a guest, and notices any longer pause of its own. See `liveness::roll_call`.
    #[n(17)]
    pub(crate) pause_limit_micros: Option<u64>,
    /// The sender's memo is late, and may come to name a write that no disk has a digest of.
    #[n(18)]
    pub(crate) memo_is_out: Option<bool>,
    /// How far the sender's audit log is synced. The receiver's log keeps that, out of its root's reach.
    #[n(19)]
    pub(crate) log_head: Option<minicbor::bytes::ByteArray<32>>,
    /// The sender's. An earlier release does not tell it.
    #[n(20)]
    pub(crate) link_timeout_micros: Option<u64>,
}

/// It is answered at once, with a heartbeat.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ping;

/// See `liveness::lease`.
#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum LeaseMessage {
    /// By the sender's own clock. Unless it is urgent, the answer may wait for the next heartbeat.
    #[n(0)]
    Ask {
        #[n(0)]
        at_micros: u64,
        #[n(1)]
        is_urgent: bool,
    },
    /// The sender acknowledges nothing alone for so long after it heard that ask.
    #[n(1)]
    Grant {
        #[n(0)]
        asked_at_micros: u64,
        #[n(1)]
        length_micros: u64,
    },
    /// The sender has let go of this link, and of its lease.
    #[n(2)]
    Goodbye,
}

/// See `liveness::width`.
#[derive(Debug, Serialize, Deserialize, EnumCount, EnumDiscriminants)]
pub(crate) enum ProbeMessage {
    /// It is answered at once, with `bytes_back` of ballast.
    Ask {
        ballast: Bytes,
        bytes_back: u64,
    },
    Answer {
        ballast: Bytes,
    },
}
