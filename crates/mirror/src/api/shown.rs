//! What an operator is shown before a command asks. The request then carries it, and the node
//! refuses if it is no longer true.

use serde::{Deserialize, Serialize};

use super::access::Loss;

/// All that an `Accept` would do now.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acceptance {
    pub losses: Vec<Loss>,
    #[serde(default)]
    pub possible_losses: Vec<Loss>,
    /// What the peer wrote and this node has yet to get. It has no date, since it is no loss yet.
    pub out_of_reach: Option<Loss>,
    /// The losses that this `accept` will record and accept at once. They have no date yet either.
    pub new_losses: Vec<Loss>,
    pub adoption: Option<Adoption>,
    /// See [`Problem::MemoLost`](crate::Problem::MemoLost).
    pub lost_memo: bool,
    /// Tells apart two that read alike, but are about other disks or other writes.
    pub subject: u64,
}

/// The volume that a node is to serve from now on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Adoption {
    /// Its disk is empty.
    Blank,
    /// Its own, which is outdated, or whose files are copies.
    Old,
    /// Its own, which it serves already, though it was down and may have missed writes.
    PossiblyBehind,
    /// The peer's, which lacks writes that are on this node's disk. That disk is out.
    Peers,
    /// The peer's, which lacks writes that this node made while it was being filled.
    Refill,
}

/// The clients that a change of the hold was said to affect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ShownClients {
    /// By name. Some may have gone since, but no other may have come.
    Only(Vec<String>),
    /// There is no link, so it is whichever client of the peer holds the volume at the next meeting.
    OutOfReach,
}

impl ShownClients {
    pub(crate) fn covers<'a>(&self, mut clients: impl Iterator<Item = &'a String>) -> bool {
        matches!(self, ShownClients::Only(names) if clients.all(|name| names.contains(name)))
    }
}
