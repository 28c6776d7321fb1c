//! Whether a raw image is the backup of a snapshot. It has no header to say so. So `export` marks the
//! files that it writes, and any other is compared with the snapshot.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::Result;
use rustix::fs::{SeekFrom, XattrFlags, fgetxattr, fsetxattr, seek};
use rustix::io::Errno;
use twinvol_mirror::CopyId;
use twinvol_store::BLOCK_BYTES;

/// Takes an offset and the data there, or `None` for a block that cannot be read.
pub(super) type Visit<'a> = dyn FnMut(u64, Option<&[u8]>) -> io::Result<()> + 'a;
/// Visits all of a snapshot but its holes, in order.
pub(super) type ReadSnapshot<'a> = &'a mut dyn FnMut(CopyId, &mut Visit) -> Result<()>;

const ATTRIBUTE: &str = "user.twinvol.snapshot";
static ZEROS: [u8; 1 << 16] = [0; _];

/// Any write to the file outdates it.
fn mark_of(file: &File, snapshot: CopyId) -> io::Result<Vec<u8>> {
    let it = file.metadata()?;
    Ok(format!("{snapshot} {} {}.{}", it.ino(), it.mtime(), it.mtime_nsec()).into())
}

pub(super) fn mark(file: &File, snapshot: CopyId) -> io::Result<()> {
    Ok(fsetxattr(file, ATTRIBUTE, &mark_of(file, snapshot)?, XattrFlags::empty())?)
}

/// For a file of the snapshot's size.
pub(super) fn is_of(file: &File, snapshot: CopyId, read: ReadSnapshot) -> Result<bool> {
    let (mark, mut found) = (mark_of(file, snapshot)?, [0; 128]);
    if fgetxattr(file, ATTRIBUTE, &mut found[..]).is_ok_and(|length| found[..length] == mark) {
        return Ok(true);
    }
    let (mut is_equal, mut compared) = (true, 0);
    read(snapshot, &mut |offset, data| {
        is_equal = is_equal
            && has_zeros(file, compared, offset)?
            && has(file, offset, data.unwrap_or_default())?;
        compared = offset + data.map_or(BLOCK_BYTES, <[u8]>::len) as u64;
        Ok(())
    })?;
    Ok(is_equal && has_zeros(file, compared, file.metadata()?.len())?)
}

fn has(file: &File, offset: u64, data: &[u8]) -> io::Result<bool> {
    let mut found = vec![0; data.len()];
    file.read_exact_at(&mut found, offset).map(|()| found == data)
}

fn has_zeros(file: &File, mut from: u64, end: u64) -> io::Result<bool> {
    while from < end {
        from = match seek(file, SeekFrom::Data(from)) {
            Err(Errno::NXIO) => end,
            data => data.unwrap_or(from).min(end),
        };
        let zeros = &ZEROS[..usize::try_from(end - from).unwrap_or(usize::MAX).min(ZEROS.len())];
        if !has(file, from, zeros)? {
            return Ok(false);
        }
        from += zeros.len() as u64;
    }
    Ok(true)
}
