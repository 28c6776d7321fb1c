//! Whether a node has been retired. That takes away its right to write, on any volume.

use serde::{Deserialize, Serialize};

/// As one node knows it. See `session/retiring.rs`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Retired {
    #[default]
    Neither,
    /// This node lets no client of its own write.
    Own,
    /// The peer has that in its memo, and had nothing then that this node lacked.
    Peer,
}

impl Retired {
    /// Either of two memos may be this node's true past, so the stricter holds.
    pub(super) fn joined(self, other: Retired) -> Retired {
        match (self, other) {
            (Retired::Own, _) | (_, Retired::Own) => Retired::Own,
            (Retired::Peer, Retired::Peer) => Retired::Peer,
            _ => Retired::Neither,
        }
    }
}
