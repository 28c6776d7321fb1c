//! Where the audit log ended at a clean stop. Nothing writes to it until the next start, so whatever follows
//! was added. The store cannot tell that much, since it may be an old one.
//!
//! The note names the births of [that stop's files](super::stopped), so it is void once any release has
//! started the node, and in a backup.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;

use super::stopped::read_note;
use super::{Directory, LOG_END};

impl Directory {
    /// Follows [`Self::note_stop`].
    pub fn note_logs_end(&self, bytes: u64) -> Option<()> {
        let (note, path) = (format!("{}{bytes}", self.describe_births()?), self.path.join(LOG_END));
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
        file.ok()?.write_all(note.as_bytes()).ok()
    }

    /// `None` unless the node has not run since a clean stop.
    pub fn logs_end_at_stop(&self) -> Option<u64> {
        read_note(&self.path.join(LOG_END))?.strip_prefix(&self.describe_births()?)?.parse().ok()
    }

    /// At a start, since a snapshot of another disk could bring those births back.
    pub fn forget_logs_end(&self) {
        let _it_is_void_anyway = fs::remove_file(self.path.join(LOG_END));
    }
}
