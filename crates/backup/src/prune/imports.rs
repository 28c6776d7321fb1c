//! A record without a lineage may claim to follow a backup whose data an import has replaced.
//! And a backup without one does not show that the next is of a new pair, which was restored from it.
//! The later tip then has a new generation, and its audit log an entry about another volume.

use anyhow::Result;
use twinvol_host::units::date;

use crate::catalogue::Catalogue;
use crate::format::Record;
use crate::store::{Damaged, Store};

/// The one node logs the import, and the other that it has switched to its peer's volume.
const EVENTS: [&str; 2] = ["import", "switch"];
/// Between the two nodes' clocks.
const SKEW_SECONDS: u64 = 3600;
/// From the end of a log.
const MOST_PIECES: usize = 64;

/// The backups that such a claim is made of, in the records that no prune has seen yet.
pub(super) fn may_be_replaced(store: &Store, catalogue: &Catalogue) -> Result<Vec<String>> {
    let mut found = Vec::new();
    for backup in catalogue.backups() {
        let new = &backup.record.plan;
        if catalogue.ledger.seen.contains_key(&new.name) {
            continue;
        }
        for Record { plan: old, .. } in new.follows.iter().filter_map(|it| catalogue.get(it)) {
            if new.lineage.is_some() && old.lineage.is_some() {
                continue;
            }
            let is_known = |generation| old.tip.iter().any(|it| it.generation == generation);
            if old.tip.is_empty() || new.tip.iter().all(|it| is_known(it.generation)) {
                continue;
            }
            let since = old.created_unix_seconds.min(new.created_unix_seconds);
            let is_calm = is_calm_since(store, &backup.record, since.saturating_sub(SKEW_SECONDS));
            if !Damaged::catch(is_calm)?.unwrap_or(false) {
                found.push(old.name.clone());
            }
        }
    }
    Ok(found)
}

/// Whether that record's audit log shows that the volume has not been replaced since then.
fn is_calm_since(store: &Store, record: &Record, unix_seconds: u64) -> Result<bool> {
    let Some(log) = record.files.iter().find(|it| it.name == "audit.log") else { return Ok(false) };
    let (since, mut rest) = (date(unix_seconds), Vec::new());
    for (place, key) in log.pieces.iter().enumerate().rev().take(MOST_PIECES) {
        let text = [store.load_piece(key)?, rest].concat();
        let mut lines = text.split(|&it| it == b'\n');
        // That line begins in the piece before.
        rest = if place > 0 { lines.next().unwrap_or_default().to_vec() } else { Vec::new() };
        for entry in
            lines.rev().filter_map(|it| serde_json::from_slice::<serde_json::Value>(it).ok())
        {
            if entry["time"].as_str().is_some_and(|it| it < since.as_str()) {
                return Ok(true);
            }
            if EVENTS.iter().any(|it| entry["event"] == *it) {
                return Ok(false);
            }
        }
    }
    Ok(log.pieces.len() <= MOST_PIECES)
}
