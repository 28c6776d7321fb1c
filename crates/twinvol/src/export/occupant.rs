//! Whether a name still means the file that it meant when an export began.

use std::fs::{File, Metadata, OpenOptions};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::SystemTime;

use rustix::fs::OFlags;

/// A file that holds something.
pub(super) struct Occupant {
    /// exFAT, sshfs and their like number an inode afresh once the kernel has dropped it. This keeps it there.
    _pin: Option<File>,
    marks: Marks,
}

type Marks = (u64, u64, Option<SystemTime>);

fn marks_of(file: &Metadata) -> Marks {
    (file.ino(), file.len(), file.modified().ok())
}

impl Occupant {
    pub(super) fn of(path: &Path) -> Option<Occupant> {
        // A server never hears of such an opening, so it hinders nobody's rename.
        let only_the_inode = OFlags::PATH.bits().cast_signed();
        let pin = OpenOptions::new().read(true).custom_flags(only_the_inode).open(path).ok();
        let found = path.metadata().ok().filter(|it| it.len() > 0)?;
        Some(Occupant { _pin: pin, marks: marks_of(&found) })
    }
}

impl PartialEq for Occupant {
    fn eq(&self, other: &Occupant) -> bool {
        self.marks == other.marks
    }
}
