//! A *flood* is a large set on its way in, as at the meeting after a long cut.
//!
//! A dump keeps in memory all commits that are made meanwhile, and the sets as they were. In a flood that
//! would triple their size, for a dump that is out of date when it ends. So none is made then.

use std::time::Duration;

use super::layout::Commit;

/// A commit is part of one if its records exceed what its writes need by this much.
const LEAST_COMMIT_BYTES: usize = 16 << 10;
const BYTES_PER_WRITE: usize = 128;
const LEAST_BYTES: usize = 4 << 20;
/// It has ended after so long without such a commit.
const PAUSE: Duration = Duration::from_millis(250);
/// Two sets of a whole volume of 4 TiB, and a half. They take no longer to replay than to load.
const LONGEST_JOURNAL_BYTES: u64 = 320 << 20;

#[derive(Default)]
pub(super) struct Flood {
    bytes: usize,
    /// `None` until the poll after a commit of it.
    ends: Option<Duration>,
}

impl Flood {
    pub(super) fn add(&mut self, commit: &Commit) {
        if commit.changes.len() > LEAST_COMMIT_BYTES + commit.data.len() * BYTES_PER_WRITE {
            *self = Flood { bytes: self.bytes.saturating_add(commit.changes.len()), ends: None };
        }
    }

    pub(super) fn puts_dumps_off(&mut self, now: Duration, journal_bytes: u64) -> bool {
        if now >= *self.ends.get_or_insert(now + PAUSE) {
            self.bytes = 0;
        }
        self.bytes >= LEAST_BYTES && journal_bytes < LONGEST_JOURNAL_BYTES
    }
}
