//! What `--json` prints. Scripts rely on these fields: add to them, and never rename one.

use serde::{Deserialize, Serialize};
use twinvol_mirror::{CopyInfo, DivergenceId, Status};

use crate::keys::PublicKey;
use crate::settings::Settings;

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    pub status: Status,
    pub version: String,
    pub key: PublicKey,
    pub trusted_keys: Vec<PublicKey>,
    pub uri: String,
    /// Why the last attempt to reach the other node failed.
    pub dial_error: Option<String>,
    pub resync_bytes_per_second: Option<u64>,
    pub copies: Vec<CopyReport>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CopyReport {
    pub id: String,
    /// Whose writes it holds.
    pub node: String,
    pub changed_blocks: u64,
    pub uri: String,
    pub created_unix_seconds: u64,
    pub complete: bool,
    pub unreadable_blocks: u64,
}

impl CopyReport {
    pub fn new(copy: CopyInfo, settings: &Settings) -> CopyReport {
        CopyReport {
            id: copy.id.to_string(),
            node: copy.node,
            changed_blocks: copy.changed_blocks,
            uri: settings.nbd_uri(Some(copy.id)),
            created_unix_seconds: copy.created_unix_seconds,
            complete: copy.complete,
            unreadable_blocks: copy.unreadable_blocks,
        }
    }
}

/// In bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Range {
    pub offset: u64,
    pub length: u64,
}

/// What a resolution would do, if nothing more were written.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    pub divergence: DivergenceId,
    pub winner: String,
    pub loser: String,
    pub losers_clients: u32,
    pub to_loser_blocks: u64,
    pub to_winner_blocks: u64,
    pub copy_blocks: u64,
}
