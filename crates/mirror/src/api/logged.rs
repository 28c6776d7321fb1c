//! A node may be told of a resolve or release any number of times. Its log takes only the first.

use std::collections::BTreeSet;

use super::act::Act;

/// The decisions in a log, as far as it has been read.
#[derive(Clone, Debug, Default)]
pub struct Logged {
    resolves: BTreeSet<u32>,
    /// The copies that have been released since they were last listed.
    released: BTreeSet<String>,
}

impl Logged {
    /// The names of the only events that count here.
    pub const EVENTS: [&str; 4] = ["resolve", "release", "copy", "doubt_copy"];

    /// Takes the log's next entry. False if that only repeats a decision.
    pub fn take(&mut self, act: &Act) -> bool {
        match act {
            Act::Resolve { decision: Some(id), .. } => return self.resolves.insert(*id),
            // Backups may bring a copy back without an entry, so a release that is made now is never a repeat.
            Act::Release { copy, heard, .. } => {
                return self.released.insert(copy.clone()) || !heard;
            }
            Act::OldRelease { copy, .. } => _ = self.released.insert(copy.clone()),
            Act::Copy { copy, .. } | Act::DoubtCopy { copy, .. } => _ = self.released.remove(copy),
            _ => {}
        }
        true
    }
}
