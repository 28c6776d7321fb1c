//! Room for the files that a start makes: its sockets, and now and then a new lock.
//!
//! They hold no data, but a full XFS refuses even an empty file. So there the node keeps some space in
//! a file of its own, and lets go of it for a moment when it must.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};

use rustix::fs::{FallocateFlags, FsWord, OFlags};

use super::{BALLAST, Directory};

const XFS: FsWord = 0x5846_5342;
/// A new file needs a few hundred KiB to be free. The rest is for others who take that first.
const BALLAST_BYTES: u64 = 4 << 20;
const STEP_BYTES: u64 = 64 << 10;

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

impl Directory {
    /// Takes as much as it can get.
    pub fn keep_ballast(&self) {
        if rustix::fs::statfs(&self.path).is_ok_and(|found| found.f_type == XFS) {
            let _the_next_start_tries_again = self.ballast(true).map(|it| grow(&it, BALLAST_BYTES));
        }
    }

    /// Runs `make`, and again with more of the ballast's room for as long as the disk is too full.
    pub fn with_room<T>(&self, make: impl Fn() -> io::Result<T>) -> io::Result<T> {
        let mut made = make();
        if made.as_ref().is_err_and(is_full)
            && let Ok(ballast) = self.ballast(false)
        {
            let before = ballast.metadata()?.len().min(BALLAST_BYTES);
            let mut left = before;
            while left > 0 && made.as_ref().is_err_and(is_full) {
                left = left.saturating_sub(STEP_BYTES);
                made = ballast.set_len(left).and_then(|()| make());
            }
            grow(&ballast, before);
        }
        made
    }

    fn ballast(&self, create: bool) -> io::Result<File> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
        let mut options = OpenOptions::new();
        options.write(true).create(create).mode(0o600).custom_flags(flags);
        options.open(self.path.join(BALLAST))
    }
}

fn grow(ballast: &File, bytes: u64) {
    let take = |step| {
        rustix::fs::fallocate(ballast, FallocateFlags::empty(), step * STEP_BYTES, STEP_BYTES)
    };
    let held = ballast.metadata().map_or(0, |found| found.len().min(found.blocks() * 512));
    let _the_disk_is_full = (held / STEP_BYTES..bytes / STEP_BYTES).try_for_each(take);
}
