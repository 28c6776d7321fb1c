//! A record without a lineage may claim to follow a backup whose data an import has replaced.
//! And a backup without one does not show that the next is of a new pair, which was restored from it.
//! The later tip then has a new generation, and its audit log an entry about another volume.
//!
//! Between two records with a lineage, the sender may have forgotten an earlier release's import, or never have
//! heard of it. Its log then has the import, or a copy that no decision accounts for and a switch after that.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::Value;
use twinvol_history::GenerationId;
use twinvol_host::units::date;

use crate::catalogue::Catalogue;
use crate::depot::RESTORED;
use crate::format::Record;
use crate::store::{Damaged, Store};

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
            let is_known = |generation| old.tip.iter().any(|it| it.generation == generation);
            if old.tip.is_empty() || new.tip.iter().all(|it| is_known(it.generation)) {
                continue;
            }
            let since = old.created_unix_seconds.min(new.created_unix_seconds);
            let signs = signs_since(store, &backup.record, since.saturating_sub(SKEW_SECONDS));
            let is_calm = |it: Signs| match new.lineage.and(old.lineage) {
                Some(_) => it.copies.is_subset(&it.explained),
                None => !it.has_switch && !it.has_import,
            };
            if !Damaged::catch(signs)?.ok().flatten().is_some_and(is_calm) {
                found.push(old.name.clone());
            }
        }
    }
    Ok(found)
}

/// The one node logs an import, and the other that it has switched to its peer's volume.
#[derive(Default)]
struct Signs {
    has_import: bool,
    has_switch: bool,
    /// The next switch is to a generation that is not marked, as this release's import would be.
    is_before_unmarked: bool,
    /// The import before this was a restore, so its successor rightly follows the backup that was restored.
    is_before_restored: bool,
    /// The ids of the copies that an import made or that came before such a switch, and of those that another
    /// decision accounts for.
    copies: BTreeSet<String>,
    explained: BTreeSet<String>,
}

impl Signs {
    /// The last entry comes first.
    fn note(&mut self, entry: &Value) {
        let copy = entry["copy"].as_str().map(String::from);
        match entry["event"].as_str() {
            Some("switch") => {
                let random = entry["generation"].as_str().map(|it| u64::from_str_radix(it, 16));
                let id =
                    random.and_then(Result::ok).map(|random| GenerationId { depth: 0, random });
                self.has_switch = true;
                self.is_before_unmarked = !id.is_some_and(|it| it.is_marked());
            }
            Some("copy") if self.is_before_unmarked => self.copies.extend(copy),
            Some("snapshot") if entry["step"] == "take" => {
                let name = entry["snapshot"].as_str().unwrap_or_default();
                self.is_before_restored |= name.starts_with(RESTORED);
            }
            Some("import") => {
                self.has_import = true;
                match std::mem::take(&mut self.is_before_restored) {
                    true => self.explained.extend(copy),
                    false => self.copies.extend(copy),
                }
            }
            Some("resolve" | "promote" | "doubt_copy") => self.explained.extend(copy),
            _ => {}
        }
    }
}

/// In that record's audit log. `None` if that cannot be read so far back.
fn signs_since(store: &Store, record: &Record, unix_seconds: u64) -> Result<Option<Signs>> {
    let Some(log) = record.files.iter().find(|it| it.name == "audit.log") else { return Ok(None) };
    let (since, mut rest, mut signs) = (date(unix_seconds), Vec::new(), Signs::default());
    for (place, key) in log.pieces.iter().enumerate().rev().take(MOST_PIECES) {
        let text = [store.load_piece(key)?, rest].concat();
        let mut lines = text.split(|&it| it == b'\n');
        // That line begins in the piece before.
        rest = if place > 0 { lines.next().unwrap_or_default().to_vec() } else { Vec::new() };
        for entry in lines.rev().filter_map(|it| serde_json::from_slice::<Value>(it).ok()) {
            if entry["time"].as_str().is_some_and(|it| it < since.as_str()) {
                return Ok(Some(signs));
            }
            signs.note(&entry);
        }
    }
    Ok((log.pieces.len() <= MOST_PIECES).then_some(signs))
}
