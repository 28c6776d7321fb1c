//! One flush of the device's cache for a commit and its echo, where two durable writes would take one each, in turn.
//!
//! Both are written plainly, and then the log is synced. On ext4 and XFS that flushes the whole device, since
//! neither keeps track of what direct writes have left in its cache. The echo is then durable too, unless it needs
//! something of its own file's metadata. So that file is synced as well whenever its extents have changed,
//! as they do after a snapshot. journal/commit-and-save.md has the figures.

use std::fs;
use std::sync::{Mutex, PoisonError};

use nix::libc;
use rustix::fs::{AtFlags, StatxFlags, fstatfs, statx};
use twinvol_store::disk::{DiskError, File, Op, OpId};

use super::Files;
use super::extents::{Layout, layout};
use super::job::{Job, disk_error};
use super::write_back;

const MOST_BYTES: usize = 64 << 10;

pub(super) struct OneFlush {
    /// That of the echoes' file, as it was before its last sync here.
    synced: Mutex<Option<Layout>>,
}

/// The device, if writes to this file go straight to it.
fn device_under(file: &fs::File) -> Option<(u32, u32)> {
    let kind = fstatfs(file).ok()?.f_type;
    let found = statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN).ok()?;
    let is_direct = found.stx_dio_offset_align > 0;
    (is_direct && [libc::EXT4_SUPER_MAGIC, libc::XFS_SUPER_MAGIC].contains(&kind))
        .then_some((found.stx_dev_major, found.stx_dev_minor))
}

/// Any other device makes a durable write in one step.
fn flushes_for_each_write((major, minor): (u32, u32)) -> bool {
    let says = |name: &str, value: &str| {
        let read =
            |up| fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/{up}queue/{name}"));
        read("").or_else(|_a_partition| read("../")).is_ok_and(|it| it.trim() == value)
    };
    says("write_cache", "write back") && says("fua", "0")
}

impl OneFlush {
    /// `None` where it would be unsafe, or no faster.
    pub(super) fn for_logs(files: &Files) -> Option<OneFlush> {
        let [log, twin] = File::LOGS.map(|it| device_under(files.get(it)));
        let suits = files.is_direct() && log == twin && log.is_some_and(flushes_for_each_write);
        (suits && write_back::finish(files.get(File::LogTwin)).is_ok())
            .then(|| OneFlush { synced: Mutex::default() })
    }

    /// A short commit and its echo. The thread sleeps for this flush, and a long commit gains less than that costs.
    pub(super) fn suits(batch: &[(OpId, Job)]) -> bool {
        matches!(batch, [(_, one), (_, other)] if one.is_commit() && other.is_commit()
            && one.bytes() + other.bytes() <= MOST_BYTES)
    }

    /// Makes durable what has been written to both files. The caller has the first descriptor of each.
    pub(super) fn sync(&self, files: &Files) -> Result<(), DiskError> {
        let sync = |file| files.finish(Job::new(Op::Sync { file }, &files.pool)).map(drop);
        let twin = files.get(File::LogTwin);
        // XFS puts a direct write into the cache, if a reader holds on to those pages.
        write_back::finish(twin).map_err(|error| disk_error(File::LogTwin, &error))?;
        let found = layout(twin).ok();
        sync(File::Log)?;
        let mut synced = self.synced.lock().unwrap_or_else(PoisonError::into_inner);
        if found.is_none() || found != synced.take() {
            sync(File::LogTwin)?;
        }
        *synced = found;
        Ok(())
    }
}
