//! Signs that something else writes to a source.

use std::fs::{self, File};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use rustix::fs::{Mode, OFlags, major, minor};
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, fcntl_getlk};

/// QEMU locks this byte of a disk that it may write.
const WRITERS_BYTE: u64 = 101;

pub(super) fn is_locked(file: &File) -> bool {
    let probe = Flock { start: WRITERS_BYTE, length: 1, ..FlockType::WriteLock.into() };
    fcntl_getlk(file, &probe).is_ok_and(|holder| holder.is_some())
}

/// It lies under a writable loop device that is mounted, or part of another device.
pub(super) fn has_busy_loop(source: &Path) -> bool {
    let Ok(source) = source.canonicalize() else { return false };
    fs::read_dir("/sys/block").into_iter().flatten().flatten().any(|device| {
        let read = |name| fs::read_to_string(device.path().join(name)).unwrap_or_default();
        let path = Path::new("/dev").join(device.file_name());
        Path::new(read("loop/backing_file").trim_end_matches('\n')) == source
            && read("ro").trim() == "0"
            && rustix::fs::open(path, OFlags::EXCL, Mode::empty()).err() == Some(Errno::BUSY)
    })
}

/// Of a block device, with those that were still in its cache.
pub(super) fn written_sectors(file: &File) -> Option<u64> {
    const COLUMN: usize = 6;
    let device = file.metadata().ok().filter(|it| it.file_type().is_block_device())?.rdev();
    let _or_a_read_flushes_them = file.sync_data();
    let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
    fs::read_to_string(path).ok()?.split_whitespace().nth(COLUMN)?.parse().ok()
}
