//! Who may write.

use std::fmt;

use serde::{Deserialize, Serialize};

/// In order of strictness. If the two nodes' settings differ, the stricter holds on both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Access {
    /// Both nodes take writes, in one order.
    Shared,
    /// Shared, until the volume is seen to hold something that only one host may use.
    #[default]
    Auto,
    /// While linked, only the node with a writing client takes writes.
    Exclusive,
}

impl fmt::Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Access::Shared => "shared",
            Access::Auto => "auto",
            Access::Exclusive => "exclusive",
        })
    }
}

/// Who is at the other end of a connection, as far as the driver can tell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Client {
    /// The same for each connection of one client, also after it has reconnected.
    pub key: String,
    /// The key names one process. Otherwise it is an address, which a later client may have too.
    pub is_process: bool,
    /// For people.
    pub name: String,
}

/// A client of the volume, as `status` shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientInfo {
    pub node: String,
    pub name: String,
    /// None if it has gone without a clean disconnect, and keeps the hold for the grace period.
    pub connections: u32,
    /// It has written to an exclusive volume, and so its node holds that.
    pub holds: bool,
}

/// Writes that the peer had, that this node never got, and that went with the peer's disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub node: String,
    /// At most this many. `None` if this node was down, and so cannot know whether there were any.
    pub blocks: Option<u64>,
    /// When this node last saw the peer with them, or else found its disk gone.
    pub seen_unix_seconds: u64,
}
