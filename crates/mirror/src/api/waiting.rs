//! Why a node holds its clients' writes back.

use serde::{Deserialize, Serialize};

/// What must happen before a write gets its place in the order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Awaited {
    /// The node has been away, or its link has just closed, and the peer may be about to answer.
    Peer,
    /// The meeting may yet find that the peer leads.
    Verdict,
    /// The disk is empty, so only the peer can bring the volume.
    Volume,
    /// The peer may still take itself for connected.
    EndOfLease,
    /// The marks must cross the link before any write does.
    Feed,
    /// A switch that an operator has ordered is under way.
    Decision,
    /// A node without a disk must first see its memo work.
    Memo,
    /// A later release has named something else.
    #[serde(other)]
    Unknown,
}

impl Awaited {
    /// It completes "Writes wait for".
    pub fn describe(self) -> &'static str {
        match self {
            Awaited::Peer => "the other node to answer",
            Awaited::Verdict => "the two nodes to compare their histories",
            Awaited::Volume => "the other node, since this disk is empty",
            Awaited::EndOfLease => "the other node to notice that the link is down",
            Awaited::Feed => "the list of changed blocks to cross the link",
            Awaited::Decision => "an operator's decision to take effect",
            Awaited::Memo => "the memo to be saved",
            Awaited::Unknown => "something that this release cannot name",
        }
    }
}
