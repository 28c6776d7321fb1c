//! A node may be told of a decision any number of times, since its disk may be new or old. Its log takes only the first.

use std::collections::{BTreeMap, BTreeSet};

use super::act::Act;
use super::snapshot::SnapshotStep;

/// The decisions in a log, as far as it has been read.
#[derive(Clone, Debug, Default)]
pub struct Logged {
    resolves: BTreeSet<u32>,
    /// The copies and snapshots that have been released since they were last listed.
    released: BTreeSet<String>,
    /// How each copy that has not been released was listed.
    copies: BTreeMap<String, Act>,
    /// The same for [`Act::DoubtCopy`], since one copy may have both entries.
    doubt_copies: BTreeMap<String, Act>,
    /// What the volume has grown to.
    sizes_bytes: BTreeSet<u64>,
    /// The latest for each copy.
    settlements: BTreeMap<String, Act>,
    /// By their ids, the latest names of the snapshots that have not been released.
    snapshots: BTreeMap<String, String>,
    /// The latest change of each.
    settings: BTreeMap<String, [Option<String>; 2]>,
}

impl Logged {
    /// The names of the only events that count here.
    pub const EVENTS: [&str; 8] =
        ["resolve", "release", "copy", "doubt_copy", "settle", "snapshot", "grow", "setting"];

    /// Takes the log's next entry. False if that only repeats a decision.
    pub fn take(&mut self, act: &Act) -> bool {
        match act {
            Act::Resolve { decision: Some(id), .. } => return self.resolves.insert(*id),
            // Backups may bring a copy back without an entry, so a release that is made now is never a repeat.
            Act::Release { copy, heard, .. } => {
                self.copies.remove(copy);
                self.doubt_copies.remove(copy);
                return self.released.insert(copy.clone()) || !heard;
            }
            Act::OldRelease { copy, .. } => {
                self.copies.remove(copy);
                self.doubt_copies.remove(copy);
                self.released.insert(copy.clone());
            }
            Act::Copy { copy, .. } | Act::DoubtCopy { copy, .. } => {
                self.released.remove(copy);
                let listed = match act {
                    Act::Copy { .. } => &mut self.copies,
                    _ => &mut self.doubt_copies,
                };
                return listed.insert(copy.clone(), act.clone()).as_ref() != Some(act);
            }
            Act::Grow { asker, size_bytes, .. } => {
                return self.sizes_bytes.insert(*size_bytes) || asker.is_some();
            }
            Act::Setting { asker, key, old, new } => {
                let change = [old.clone(), new.clone()];
                return self.settings.insert(key.clone(), change.clone()) != Some(change)
                    || asker.is_some();
            }
            Act::Settle { copy, .. } => {
                return self.settlements.insert(copy.clone(), act.clone()).as_ref() != Some(act);
            }
            Act::Snapshot { step: SnapshotStep::Take, id, snapshot, .. } => {
                self.released.remove(id);
                return self.snapshots.insert(id.clone(), snapshot.clone()).is_none();
            }
            Act::Snapshot { step: SnapshotStep::Rename, id, snapshot, .. } => {
                return self.snapshots.insert(id.clone(), snapshot.clone()).as_ref()
                    != Some(snapshot);
            }
            // Who asked is forgotten once both disks have had it, so only a repeat lacks that.
            Act::Snapshot { step: SnapshotStep::Release, id, asker, .. } => {
                self.snapshots.remove(id);
                return self.released.insert(id.clone()) || asker.is_some();
            }
            Act::Snapshot { step: SnapshotStep::Lose, id, .. } => _ = self.snapshots.remove(id),
            _ => {}
        }
        true
    }
}
