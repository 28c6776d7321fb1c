//! Shows a [`Medium`] to the kernel as one FUSE file. A loop device on that file turns every cache
//! flush into an `fsync`, and nothing else makes a write safe.

use std::ops::Range;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, UNIX_EPOCH};

use fuser::{
    Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, KernelConfig,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request,
    WriteFlags,
};
use twinvol_load::SECTOR_BYTES;

use super::medium::Medium;

/// Longer than any hang that is meant.
const LONGEST_HANG: Duration = Duration::from_secs(180);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Health {
    #[default]
    Working,
    /// Every request waits.
    Hung,
    /// Every request gets EIO.
    Failing,
    /// Lets this many flushes pass, then hangs in the next, when the most is at stake.
    HangsAfterFlushes(u32),
}

#[derive(Default)]
pub(super) struct Drive {
    pub(super) bytes: u64,
    pub(super) medium: Medium,
    pub(super) health: Health,
    pub(super) flush_time: Duration,
    /// A write to one of these byte ranges changes the health to this.
    pub(super) tripwire: Option<(Vec<Range<u64>>, Health)>,
    /// A read gets EIO if one of its sectors begins with these bytes.
    pub(super) unreadable: Option<[u8; 4]>,
    pub(super) failed_reads: u64,
}

impl Drive {
    fn can_read(&mut self, data: &[u8]) -> bool {
        let holds = |mark: [u8; 4]| data.chunks(SECTOR_BYTES).any(|it| it.starts_with(&mark));
        let fails = self.unreadable.is_some_and(holds);
        self.failed_reads += u64::from(fails);
        !fails
    }
}

#[derive(Clone, Default)]
pub(super) struct Device(Arc<(Mutex<Drive>, Condvar)>);

impl Device {
    pub(super) fn with<T>(&self, change: impl FnOnce(&mut Drive) -> T) -> T {
        let result = change(&mut self.lock());
        self.0.1.notify_all();
        result
    }

    pub(super) fn wait_until_hung(&self, limit: Duration) {
        drop(self.0.1.wait_timeout_while(self.lock(), limit, |d| d.health != Health::Hung));
    }

    fn lock(&self) -> MutexGuard<'_, Drive> {
        self.0.0.lock().expect("no panic while the drive is locked")
    }

    fn serve<T>(&self, request: impl FnOnce(&mut Medium) -> T) -> Result<T, Errno> {
        let waited = self.0.1.wait_while(self.lock(), |drive| drive.health == Health::Hung);
        let mut drive = waited.expect("no panic while the drive is locked");
        if drive.health == Health::Failing {
            Err(Errno::EIO)
        } else {
            Ok(request(&mut drive.medium))
        }
    }
}

fn position(offset: u64) -> usize {
    usize::try_from(offset).expect("the disk fits in memory's address space")
}

impl Filesystem for Device {
    /// A process that is killed can be left waiting for its own disk, which it no longer serves.
    /// It could then never end, and nor could any `sync` on the machine.
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> std::io::Result<()> {
        let _needs_linux_6_14 = config.set_request_timeout(LONGEST_HANG);
        Ok(())
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let bytes = self.with(|drive| drive.bytes);
        let attributes = FileAttr {
            ino,
            size: bytes,
            blocks: bytes / 512,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &attributes);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        // A page cache above the medium would outlive a power loss.
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        match self.serve(|medium| medium.read(position(offset), size as usize)) {
            Ok(data) if !self.lock().can_read(&data) => reply.error(Errno::EIO),
            Ok(data) => reply.data(&data),
            Err(error) => reply.error(error),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let touches =
            |range: &Range<u64>| offset < range.end && range.start < offset + data.len() as u64;
        let mut drive = self.lock();
        if let Some((_, health)) = drive.tripwire.take_if(|wire| wire.0.iter().any(touches)) {
            drive.health = health;
        }
        drop(drive);
        match self.serve(|medium| medium.write(position(offset), data)) {
            Ok(()) => reply.written(u32::try_from(data.len()).expect("FUSE lengths are 32 bits")),
            Err(error) => reply.error(error),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.with(|drive| {
            if let Health::HangsAfterFlushes(left) = drive.health {
                drive.health = left.checked_sub(1).map_or(Health::Hung, Health::HangsAfterFlushes);
            }
        });
        std::thread::sleep(self.with(|drive| drive.flush_time));
        match self.serve(Medium::flush) {
            Ok(()) => reply.ok(),
            Err(error) => reply.error(error),
        }
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        // This is close(2), which makes nothing safe.
        reply.ok();
    }
}
