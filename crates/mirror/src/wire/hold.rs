//! Who may write.

use minicbor::{Decode, Encode};
use strum::{EnumCount, EnumDiscriminants};
use twinvol_history::Tip;

use super::twins::Client;
use crate::api::Asker;

/// These go in the lane of the writes, behind those that the sender has forwarded.
#[derive(Debug, Encode, Decode, EnumCount, EnumDiscriminants)]
#[cbor(map)]
pub(crate) enum HoldMessage {
    /// Sent whenever it changes.
    #[n(0)]
    Clients {
        #[n(0)]
        clients: Vec<Client>,
        #[n(1)]
        layout: Option<String>,
    },
    /// From the follower.
    #[n(1)]
    Claim,
    /// Its holders' caches begin with `watermark`. It comes unasked if one of them made the volume exclusive.
    #[n(2)]
    Granted {
        #[n(0)]
        watermark: Tip,
        #[n(1)]
        layout: Option<String>,
    },
    #[n(3)]
    Declined,
    #[n(4)]
    Released,
    #[n(5)]
    Evict(#[n(0)] Option<Asker>),
    /// That is durable, and none of those clients' writes is under way.
    #[n(6)]
    Evicted,
    /// `Evict`, unless a client holds the volume that is not among these.
    #[n(7)]
    EvictOnly {
        #[n(0)]
        clients: Vec<String>,
        #[n(1)]
        asker: Option<Asker>,
    },
    /// In place of `Evicted`: there was such a client, and nothing was done.
    #[n(8)]
    Spared,
    /// The sender's holders and fences. The receiver keeps them unread, and shows them in each hello.
    #[n(9)]
    Deposit(#[cbor(n(0), with = "minicbor::bytes")] Vec<u8>),
}
