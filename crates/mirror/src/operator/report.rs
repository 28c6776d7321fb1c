//! What `status` and `copies` show. The names of these fields are those of the JSON.

use serde::{Deserialize, Serialize};

use crate::{CopyId, Rule};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum State {
    /// New or emptied, and not serving yet. Requests wait.
    Joining,
    /// Mirroring, and level: divergence copies included.
    Connected,
    Resyncing,
    Separated,
    /// Linked, and both sides wrote.
    Diverged,
    Failed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub state: State,
    pub volume: String,
    pub node: String,
    /// The other node's name, once the two have met.
    pub peer: Option<String>,
    pub size_bytes: u64,
    pub linked: bool,
    /// The rule behind the last verdict since this node started.
    pub rule: Option<Rule>,
    /// Things that need an operator, each a sentence that ends with the next step.
    pub problems: Vec<String>,
    pub clients: u32,
    pub changed_blocks: u64,
    pub doubt_blocks: u64,
    pub missing_blocks: u64,
    /// Separated in the middle of a resync, and serving the last whole image.
    pub serving_whole_image: bool,
    pub has_whole_image: bool,
    /// The other node has shown this disk to be an old one, and it has not begun to catch up.
    #[serde(default)]
    pub outdated: bool,
    /// Oldest first.
    #[serde(default)]
    pub doubt_copies: Vec<DoubtCopyInfo>,
    /// While resyncing: blocks to move in both directions, divergence copies included.
    pub resync_total_blocks: u64,
    pub resync_remaining_blocks: u64,
    pub resync_limit_bytes_per_second: Option<u64>,
    /// Blocks that hold data, in the volume and in frozen images.
    pub used_bytes: u64,
    /// Oldest first.
    pub history: Vec<GenerationInfo>,
    #[serde(flatten)]
    pub counters: Counters,
}

/// The kinds of [`Status::problems`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Problem {
    DiskFailed,
    DiskHung,
    DiskFull,
    PeerDiskFull,
    OldDisk,
    MirroringRefused,
    BlocksMissing,
    BlocksLost,
    CopyUnreadable,
}

/// Since this node started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counters {
    pub client_writes_total: u64,
    pub client_reads_total: u64,
    pub resync_bytes_sent_total: u64,
    pub resync_bytes_received_total: u64,
    pub copy_bytes_sent_total: u64,
    pub separations_total: u64,
    pub damaged_blocks_total: u64,
    pub repaired_blocks_total: u64,
    pub disk_syncs_total: u64,
    pub disk_written_bytes_total: u64,
    pub checkpoints_total: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GenerationInfo {
    pub id: String,
    pub parent: Option<String>,
    /// The node that wrote alone in it; `None` for a shared generation.
    pub node: Option<String>,
    pub began_unix_seconds: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CopyInfo {
    pub id: CopyId,
    /// Whose writes it holds.
    pub node: String,
    pub changed_blocks: u64,
    pub created_unix_seconds: u64,
    /// This node has all of it that the other node can supply.
    pub complete: bool,
    /// Blocks that read as EIO here: given up for space, or never received by the loser.
    pub unreadable_blocks: u64,
}

/// What this node had in blocks that were in flight when its peer crashed, before the peer's
/// version replaced them. It matters only if the peer was in fact rolled back to a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DoubtCopyInfo {
    /// It is read like the divergence copy of this name.
    pub id: String,
    pub blocks: u64,
    pub created_unix_seconds: u64,
}
