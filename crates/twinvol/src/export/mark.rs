//! Which snapshot a file is the backup of. A raw image has no header to say so, and `qemu-img commit`
//! outdates a qcow2 image's. So `export` marks the files that it writes.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use rustix::fs::{XattrFlags, fgetxattr, fsetxattr};
use twinvol_mirror::CopyId;

const ATTRIBUTE: &str = "user.twinvol.snapshot";

/// Any write to the file outdates it.
fn mark_of(file: &File, snapshot: CopyId) -> io::Result<Vec<u8>> {
    let it = file.metadata()?;
    Ok(format!("{snapshot} {} {}.{}", it.ino(), it.mtime(), it.mtime_nsec()).into())
}

pub(super) fn set(file: &File, snapshot: CopyId) -> io::Result<()> {
    Ok(fsetxattr(file, ATTRIBUTE, &mark_of(file, snapshot)?, XattrFlags::empty())?)
}

/// Whether it is just as `export` has left that snapshot's backup. `None` if it has no mark, as after a pipe.
pub(super) fn shows(file: &File, snapshot: Option<CopyId>) -> Option<bool> {
    let mut found = [0; 128];
    let length = fgetxattr(file, ATTRIBUTE, &mut found[..]).ok()?;
    Some(snapshot.is_some_and(|it| mark_of(file, it).is_ok_and(|it| it == found[..length])))
}
