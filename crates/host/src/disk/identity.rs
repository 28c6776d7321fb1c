//! Telling a file from every other, and from a copy of it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

/// An attribute of each copy: its own [`birth`], and that of the file which it has replaced. Without
/// it the copy would pass for a restored backup. It says nothing of a copy that someone else makes.
pub(super) const STANDS_FOR: &str = "user.twinvol.stands_for";

pub(super) fn nanos(time: Duration) -> Option<u64> {
    u64::try_from(time.as_nanos()).ok()
}

/// Tells a file from every other.
pub(crate) fn birth(file: &fs::Metadata) -> Option<u64> {
    let born = file.created().ok()?.duration_since(UNIX_EPOCH).ok()?;
    Some(file.ino().rotate_left(32) ^ nanos(born)?)
}
/// Which file this is, or has taken the place of. `read` gets its [`STANDS_FOR`].
pub(super) fn identity(
    file: &fs::Metadata,
    read: impl FnOnce(&mut [u8]) -> rustix::io::Result<usize>,
) -> Option<u64> {
    let (own, mut mark) = (birth(file)?, [0; 16]);
    let is_marked = read(&mut mark) == Ok(mark.len()) && mark[..8] == own.to_le_bytes();
    Some(if is_marked { u64::from_le_bytes(mark[8..].try_into().ok()?) } else { own })
}

pub(super) fn identity_of(file: &fs::File) -> Option<u64> {
    identity(&file.metadata().ok()?, |mark| rustix::fs::fgetxattr(file, STANDS_FOR, mark))
}

pub(super) fn is_copy(file: &fs::File) -> bool {
    identity_of(file) != file.metadata().ok().as_ref().and_then(birth)
}
