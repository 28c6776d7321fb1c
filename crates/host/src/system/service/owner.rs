//! Root makes and runs a node as the user who owns it.
//!
//! So `sudo twinvol init` and `sudo twinvol serve` never leave a file that the service cannot
//! open, whichever files a node may come to have.

use std::ffi::{CString, OsStr};
use std::fs::{self, Metadata, OpenOptions, Permissions};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf, absolute};
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result};
use nix::unistd::{Gid, Uid, User, geteuid, initgroups, setgid, setgroups, setuid};
use rustix::fs::OFlags;
use rustix::process::{parent_process_death_signal, set_parent_process_death_signal};

static LEFT_ROOT: AtomicBool = AtomicBool::new(false);

/// Before a node is made. If root would make it in a user's directory, it is made by that user.
pub fn take_for_new(directory: &Path, data: &Path) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    // Without a trailing slash, before which a link is followed whatever the flags say.
    let directory = PathBuf::from_iter(absolute(directory)?.components());
    let holder = directory.ancestors().skip(1).find_map(|ancestor| ancestor.metadata().ok());
    if let Some(holder) = holder.filter(|holder| holder.uid() != 0) {
        if !directory.exists() {
            return switch_to(&holder);
        }
        hand_over_if_fresh(&directory, &holder, data.file_name())?;
    }
    hand_over_data(&directory, data)?;
    take(&directory)
}

/// If root runs this, a new file system at `data` goes to the owner of the node's `directory`.
pub fn hand_over_data(directory: &Path, data: &Path) -> Result<()> {
    match directory.metadata() {
        Ok(owner) if geteuid().is_root() && owner.uid() != 0 => {
            hand_over_if_fresh(data, &owner, None)
        }
        _ => Ok(()),
    }
}

/// If root runs this, it goes on as the owner of `directory`. It stays root only if no other user
/// has had a say in what that name leads to.
pub fn take(directory: &Path) -> Result<()> {
    if !geteuid().is_root() {
        return Ok(());
    }
    // Without a trailing slash, which would have the link followed.
    let directory = PathBuf::from_iter(absolute(directory)?.components());
    // The name itself, or else the directory in which it may yet be made.
    let name = directory.ancestors().find_map(|it| it.symlink_metadata().ok());
    let owner = [directory.metadata().ok(), name].into_iter().flatten().find(|it| it.uid() != 0);
    owner.map_or(Ok(()), |owner| switch_to(&owner))
}

/// A new file system, mounted for the node, belongs to root and holds nothing, unless it is the
/// `mount_point` of another.
fn hand_over_if_fresh(directory: &Path, to: &Metadata, mount_point: Option<&OsStr>) -> Result<()> {
    // The new owner may have made this name. It must not lead root to give away anything else.
    let flags = (OFlags::NOFOLLOW | OFlags::DIRECTORY).bits().cast_signed();
    let Ok(opened) = OpenOptions::new().read(true).custom_flags(flags).open(directory) else {
        return Ok(());
    };
    let inside = format!("/proc/self/fd/{}", opened.as_raw_fd());
    let mut entries = fs::read_dir(inside)?;
    let is_expected = |name: &OsStr| name == "lost+found" || Some(name) == mount_point;
    let is_fresh = entries.all(|entry| entry.is_ok_and(|entry| is_expected(&entry.file_name())));
    if is_fresh && opened.metadata()?.uid() == 0 {
        fchown(&opened, Some(to.uid()), Some(to.gid()))
            .with_context(|| format!("cannot change the owner of {}", directory.display()))?;
        opened.set_permissions(Permissions::from_mode(0o700))?;
    }
    Ok(())
}

fn switch_to(owner: &Metadata) -> Result<()> {
    let uid = Uid::from_raw(owner.uid());
    let switch = || -> Result<()> {
        // The kernel forgets this when the user changes, and whoever asked for it relies on it.
        let death_signal = parent_process_death_signal()?;
        match User::from_uid(uid)? {
            Some(user) => {
                initgroups(&CString::new(user.name)?, user.gid)?;
                setgid(user.gid)?;
            }
            None => {
                setgroups(&[])?;
                setgid(Gid::from_raw(owner.gid()))?;
            }
        }
        setuid(uid)?;
        Ok(set_parent_process_death_signal(death_signal)?)
    };
    switch().with_context(|| {
        format!("cannot become the node's owner, the user {uid}; run this as that user")
    })?;
    LEFT_ROOT.store(true, Ordering::Relaxed);
    Ok(())
}

pub(super) fn has_left_root() -> bool {
    LEFT_ROOT.load(Ordering::Relaxed)
}

pub(super) fn current_user() -> String {
    User::from_uid(geteuid()).ok().flatten().map_or(geteuid().to_string(), |user| user.name)
}
