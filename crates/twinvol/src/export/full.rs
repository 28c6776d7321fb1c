//! Whether a full backup is that of a snapshot. A raw image has no header to say so, and `qemu-img commit`
//! outdates a qcow2 image's. So `export` marks the files that it writes, and any other is compared with the snapshot.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::Result;
use rustix::fs::{SeekFrom, XattrFlags, fgetxattr, fsetxattr, seek};
use rustix::io::Errno;
use twinvol_admin::report::snapshots::SnapshotReport;
use twinvol_mirror::CopyId;
use twinvol_store::BLOCK_BYTES;

use super::qcow2::Format;
use super::tables::Tables;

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

/// Its snapshot, if it is just as `export` has left it.
pub(super) fn marked_snapshot(file: &File) -> Option<CopyId> {
    let mut found = [0; 128];
    let length = fgetxattr(file, ATTRIBUTE, &mut found[..]).ok()?;
    let snapshot = str::from_utf8(&found[..length]).ok()?.split(' ').next()?.parse().ok()?;
    (mark_of(file, snapshot).ok()? == found[..length]).then_some(snapshot)
}

pub(super) fn is_of(
    path: &Path,
    format: Format,
    snapshot: &SnapshotReport,
    read: ReadSnapshot,
) -> Result<bool> {
    let (file, id) = (File::open(path)?, snapshot.copy_id()?);
    let mut tables = (format == Format::Qcow2).then(|| Tables::open(path)).transpose()?;
    if tables.as_ref().map_or(file.metadata()?.len(), |it| it.size_bytes) != snapshot.size_bytes {
        return Ok(false);
    }
    if marked_snapshot(&file) == Some(id) {
        return Ok(true);
    }
    let mut has = |range: Range<u64>, data: Option<&[u8]>| match (&mut tables, data) {
        (Some(tables), _) => tables.has(range, data),
        (None, Some(data)) => has(&file, range.start, data),
        (None, None) => has_zeros(&file, range.start, range.end),
    };
    let (mut is_equal, mut compared) = (true, 0);
    read(id, &mut |offset, data| {
        let end = offset + data.map_or(BLOCK_BYTES, <[u8]>::len) as u64;
        is_equal =
            is_equal && has(compared..offset, None)? && (data.is_none() || has(offset..end, data)?);
        compared = end;
        Ok(())
    })?;
    Ok(is_equal && has(compared..snapshot.size_bytes, None)?)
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
