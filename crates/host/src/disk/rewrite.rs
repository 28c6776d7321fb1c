//! Replacing files that btrfs copies on write with ones that it overwrites in place.
//!
//! `cp` does not keep `NOCOW`, and btrfs takes that only for an empty file. So each such file is copied,
//! and the copy is synced and renamed over it. The two have the same bytes and holes, and nothing is
//! written to the store meanwhile, so whichever of them a crash leaves is the same store.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;
use std::time::SystemTime;

use nix::libc;
use rustix::fs::{AtFlags, FallocateFlags, IFlags, Mode, OFlags, XattrFlags};
use rustix::io::Errno;
use twinvol_store::BLOCK_BYTES;
use twinvol_store::disk::{Disk, File, LOG_WRITERS, Op};

use super::extents::reserved_ranges;
use super::files::{Files, add_flag};
use super::identity::{STANDS_FOR, birth, identity_of};
use crate::units::size;

const DRAFT: &str = "draft";
const ACL: &str = "system.posix_acl_access";
const MAX_ATTRIBUTE_BYTES: usize = 1 << 16;
const STEP_BYTES: usize = 1 << 20;

fn copies_on_write(file: &fs::File) -> bool {
    rustix::fs::fstatfs(file).is_ok_and(|found| found.f_type == libc::BTRFS_SUPER_MAGIC)
        && rustix::fs::ioctl_getflags(file).is_ok_and(|flags| !flags.contains(IFlags::NOCOW))
}

/// With an ACL, a mode's group bits are its mask. So the mode means the same only with the same ACL,
/// and not with one that a new file has inherited from its directory.
fn copy_acl(from: &fs::File, to: &fs::File) -> rustix::io::Result<()> {
    let mut acl = vec![0; MAX_ATTRIBUTE_BYTES];
    let copied = match rustix::fs::fgetxattr(from, ACL, &mut acl[..]) {
        Ok(length) => return rustix::fs::fsetxattr(to, ACL, &acl[..length], XattrFlags::empty()),
        Err(Errno::NODATA) => rustix::fs::fremovexattr(to, ACL),
        Err(error) => Err(error),
    };
    if matches!(copied, Err(Errno::NODATA | Errno::NOTSUP)) { Ok(()) } else { copied }
}

impl Files {
    /// What an interrupted [`Self::rewrite`] has left may take the space that recovery needs.
    /// The store's files must be locked.
    pub fn remove_draft(data: &Path) {
        let _ = fs::remove_file(data.join(DRAFT));
    }

    /// No operation may be under way. A file that cannot be copied stays in service, and health says so.
    /// After an error nothing may be written, since a crash might bring the old file back.
    pub fn rewrite(&mut self, data: &Path, reserve: impl Fn(u64) -> u64) -> io::Result<()> {
        let due: Vec<_> =
            File::ALL.into_iter().filter(|&it| copies_on_write(self.get(it))).collect();
        if due.is_empty() {
            return Ok(());
        }
        // Another disk may be mounted at that path at any time.
        let directory = fs::File::open(data)?;
        let mut left = 0;
        for &file in &due {
            let found = self.get(file).metadata()?;
            if found.nlink() == 0 {
                // By a daemon that was killed, while this one waited for the file's lock.
                return Err(io::Error::other("a file was replaced meanwhile; start again"));
            }
            left += found.blocks() * 512;
        }
        log!("btrfs needs free space for each write to this store; copying its {}", size(left));
        for file in due {
            if let Err(error) = self.replace(file, &directory, &mut left, &reserve) {
                log!("WARNING: data/{} stays as it is: {error}", file.name());
                let _ = rustix::fs::unlinkat(&directory, DRAFT, AtFlags::empty());
                return Ok(());
            }
            directory.sync_all()?;
        }
        Ok(())
    }

    /// If it fails, the old file is still in place and in use.
    fn replace(
        &mut self,
        file: File,
        directory: &fs::File,
        left: &mut u64,
        reserve: impl Fn(u64) -> u64,
    ) -> io::Result<()> {
        let old = self.get(file).metadata()?;
        let ensure_alone = || {
            let found = rustix::fs::statat(directory, file.name(), AtFlags::SYMLINK_NOFOLLOW)?;
            let is_alone =
                (found.st_dev, found.st_ino, found.st_nlink) == (old.dev(), old.ino(), 1);
            is_alone.then_some(()).ok_or(io::Error::other("it is a link, or has been moved"))
        };
        // Or the copy would cause the very failure. Others take space too, so each step asks.
        let ensure_room = |bytes: u64| {
            let found = rustix::fs::fstatvfs(directory)?;
            let reserve = reserve(found.f_blocks.saturating_mul(found.f_frsize));
            let fits =
                found.f_bavail.saturating_mul(found.f_frsize) >= bytes.saturating_add(reserve);
            fits.then_some(()).ok_or(io::Error::other("there is no room for a copy"))
        };
        let open = |flags| {
            let (flags, mode) = (flags | OFlags::RDWR | OFlags::CLOEXEC, Mode::RUSR | Mode::WUSR);
            rustix::fs::openat(directory, DRAFT, flags, mode).map(fs::File::from)
        };
        ensure_alone()?;
        ensure_room(*left)?;
        let draft = open(OFlags::CREATE | OFlags::EXCL)?;
        let again = (1..LOG_WRITERS)
            .map(|_| self.prepare(open(OFlags::NOFOLLOW)?))
            .collect::<io::Result<_>>()?;
        draft.try_lock()?;
        let flags = rustix::fs::ioctl_getflags(&draft)? - IFlags::COMPRESSED;
        rustix::fs::ioctl_setflags(&draft, flags)?;
        rustix::fs::ioctl_setflags(&draft, flags | IFlags::NOCOW)?;
        if copies_on_write(&draft) {
            return Err(ErrorKind::Unsupported.into());
        }
        if self.is_direct() {
            add_flag(&draft, OFlags::DIRECT)?;
        }
        let _ = add_flag(&draft, OFlags::NOATIME);

        let mut take = |bytes| ensure_room(*left).map(|()| *left = left.saturating_sub(bytes));
        for Range { start, end } in reserved_ranges(self.get(file))? {
            take(end - start)?;
            rustix::fs::fallocate(&draft, FallocateFlags::empty(), start, end - start)?;
        }
        let (mut start, length) = (0, old.len().next_multiple_of(BLOCK_BYTES as u64));
        for hole in self.holes(file).into_iter().chain(std::iter::once(length..length)) {
            for offset in (start..hole.start).step_by(STEP_BYTES) {
                let bytes = STEP_BYTES.min((hole.start - offset).try_into().unwrap_or(usize::MAX));
                take(bytes as u64)?;
                let read = self.run(Op::Read { file, offset, bytes });
                draft.write_all_at(&read.map_err(io::Error::other)?, offset)?;
            }
            start = hole.end.next_multiple_of(BLOCK_BYTES as u64);
        }
        draft.set_len(old.len())?;

        let names = birth(&draft.metadata()?).zip(identity_of(self.get(file)));
        let (own, replaced) = names.ok_or(ErrorKind::Unsupported)?;
        let mark = [own.to_le_bytes(), replaced.to_le_bytes()].concat();
        rustix::fs::fsetxattr(&draft, STANDS_FOR, &mark, XattrFlags::empty())?;
        let _only_root_may = fchown(&draft, Some(old.uid()), Some(old.gid()));
        if draft.metadata().is_ok_and(|new| (new.uid(), new.gid()) == (old.uid(), old.gid())) {
            copy_acl(self.get(file), &draft)?;
            draft.set_permissions(Permissions::from_mode(old.mode() & 0o777))?;
        }
        draft.sync_all()?;
        // Or a rename that comes after a slow sync would look like a restore, which sets this time back.
        draft.set_modified(SystemTime::now())?;
        ensure_alone()?;
        rustix::fs::renameat(directory, DRAFT, directory, file.name())?;
        // The rename may have been slow too. It is done, so nothing may fail from here on.
        let _ = draft.set_modified(SystemTime::now());
        self.put(file, draft, again);
        Ok(())
    }
}
