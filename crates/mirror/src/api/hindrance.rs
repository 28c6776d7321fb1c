//! What kept a node's writes from its peer.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hindrance {
    /// Nothing got through, or the peer's daemon was gone.
    Cut,
    LossyLink,
    /// It carried less than the clients were writing.
    NarrowLink,
    /// The link delivered, and the peer's process or disk was late.
    SlowPeer,
}

impl Hindrance {
    pub const ALL: [Hindrance; 4] =
        [Hindrance::Cut, Hindrance::LossyLink, Hindrance::NarrowLink, Hindrance::SlowPeer];

    pub fn describe(self) -> &'static str {
        match self {
            Hindrance::Cut => "the link was cut or the other node's daemon ended",
            Hindrance::LossyLink => "the link loses packets",
            Hindrance::NarrowLink => "the link is too narrow for the load",
            Hindrance::SlowPeer => "the other node is slow",
        }
    }

    /// As in the JSON.
    pub fn name(self) -> &'static str {
        match self {
            Hindrance::Cut => "cut",
            Hindrance::LossyLink => "lossy_link",
            Hindrance::NarrowLink => "narrow_link",
            Hindrance::SlowPeer => "slow_peer",
        }
    }
}
