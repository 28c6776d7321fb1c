//! The directory under the mount. Whatever is written there is on one system disk, and in no volume.

use std::os::fd::OwnedFd;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::fs::{CWD, Dir, IFlags, Mode, OFlags, StatVfsMountFlags};
use rustix::io::Errno;
use rustix::mount::OpenTreeFlags;

/// Makes it immutable, so that not even root writes there; or else an ordinary directory again.
pub(crate) fn protect(point: &str, is_protected: bool) -> Result<()> {
    let change = |bare| {
        let mut flags = rustix::fs::ioctl_getflags(&bare)?;
        flags.set(IFlags::IMMUTABLE, is_protected);
        rustix::fs::ioctl_setflags(&bare, flags)
    };
    match open(point).and_then(change) {
        Err(Errno::ROFS) => Ok(()),
        outcome => outcome.with_context(|| {
            format!(
                "the mount point must be a directory that takes `chattr +i`, and {point} is not"
            )
        }),
    }
}

pub(crate) fn is_protected(point: &str) -> bool {
    let is_closed = |bare: OwnedFd| {
        Ok(rustix::fs::fstatvfs(&bare)?.f_flag.contains(StatVfsMountFlags::RDONLY)
            || rustix::fs::ioctl_getflags(&bare)?.contains(IFlags::IMMUTABLE))
    };
    open(point).and_then(is_closed).unwrap_or(false)
}

pub(crate) fn check_empty(point: &str) -> Result<()> {
    let mut entries = Dir::new(open(point)?)?.flatten();
    ensure!(
        entries.all(|it| [c".", c".."].contains(&it.file_name())),
        "files were written to {point} while the volume was not mounted there, and may hold sales; \
         move them away, and run `twinvol service set` again"
    );
    Ok(())
}

fn open(point: &str) -> Result<OwnedFd, Errno> {
    let path = Path::new(point);
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
    // A copy of the parent's mount has nothing mounted on it, so this is never the volume's root.
    let copy = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    let parent = rustix::mount::open_tree(CWD, parent, copy)?;
    let how = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    rustix::fs::openat(&parent, name, how, Mode::empty())
}
