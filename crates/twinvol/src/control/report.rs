//! What `--json` prints. Scripts rely on these fields: add to them, and never rename one.

use serde::{Deserialize, Serialize};
use twinvol_mirror::{BlockSet, Comparison, CopyInfo, Rule, Status};
use twinvol_store::offset_of;

use crate::keys::PublicKey;
use crate::settings::Settings;

#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    #[serde(flatten)]
    pub status: Status,
    pub version: String,
    pub key: PublicKey,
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

#[derive(Debug, Serialize, Deserialize)]
pub struct Diff {
    pub rule: Rule,
    pub sides: [SideReport; 2],
    /// What both sides wrote.
    pub overlap: Changes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct SideReport {
    pub node: String,
    pub clients: u32,
    pub first_write_unix_seconds: Option<u64>,
    #[serde(flatten)]
    pub changes: Changes,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Changes {
    pub changed_blocks: u64,
    pub ranges: Vec<Range>,
    /// There are more ranges than were asked for.
    pub ranges_truncated: bool,
}

/// In bytes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Range {
    pub offset: u64,
    pub length: u64,
}

impl Diff {
    pub(super) fn new(comparison: &Comparison, max_ranges: usize) -> Diff {
        let sides = comparison.sides.each_ref().map(|side| SideReport {
            node: side.node.clone(),
            clients: side.clients,
            first_write_unix_seconds: side.first_write_unix_seconds,
            changes: Changes::new(&side.changed, max_ranges),
        });
        Diff {
            rule: comparison.rule,
            sides,
            overlap: Changes::new(&comparison.overlap(), max_ranges),
        }
    }
}

impl Changes {
    fn new(blocks: &BlockSet, max_ranges: usize) -> Changes {
        let mut all = blocks.ranges().map(|range| Range {
            offset: offset_of(range.start),
            length: offset_of(range.end - range.start),
        });
        let ranges = all.by_ref().take(max_ranges).collect();
        Changes { changed_blocks: blocks.len(), ranges, ranges_truncated: all.next().is_some() }
    }
}

/// What a resolution would do, if nothing more were written.
#[derive(Debug, Serialize, Deserialize)]
pub struct Plan {
    pub winner: String,
    pub loser: String,
    pub losers_clients: u32,
    pub to_loser_blocks: u64,
    pub to_winner_blocks: u64,
    pub copy_blocks: u64,
}
