//! Files in memory, in place of those that a store lacks.
//!
//! A store of format 7 can start on a disk that has no room for the twins' files. They are created when its
//! conversion begins. Nothing else uses them until then, so each takes over its stand-in's descriptors.

#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::{fs, io};

use nix::errno::Errno;
use nix::libc;
use rustix::fs::{MemfdFlags, Mode, OFlags, SealFlags};
use twinvol_store::disk::File;

use super::files::{Files, add_flag, forbid_copying_on_write};
use super::pin::pin;

/// It stays empty.
pub(super) fn stand_in(file: File) -> io::Result<fs::File> {
    let made =
        rustix::fs::memfd_create(file.name(), MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
    rustix::fs::fcntl_add_seals(&made, SealFlags::GROW)?;
    Ok(made.into())
}

/// Each with its directory, which may have been moved by the time that there is room.
#[derive(Default)]
pub(super) struct OwedTwins(Mutex<Vec<(fs::File, File)>>);

impl OwedTwins {
    pub(super) fn add(&mut self, directory: &Path, file: File) -> io::Result<()> {
        let owed = self.0.get_mut().unwrap_or_else(PoisonError::into_inner);
        owed.push((fs::File::open(directory)?, file));
        Ok(())
    }

    /// After an error, the next call goes on where this one has failed.
    pub(super) fn create(&self, files: &Files) -> io::Result<()> {
        let mut owed = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        while let Some((directory, file)) = owed.last() {
            for old in files.descriptors_of(*file) {
                take_over(old, &open_twin(directory, *file)?)?;
            }
            pin(files.get(*file));
            directory.sync_all()?;
            owed.pop();
        }
        Ok(())
    }
}

fn open_twin(directory: &fs::File, file: File) -> io::Result<fs::File> {
    let flags = OFlags::RDWR | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let twin = rustix::fs::openat(directory, file.name(), flags, Mode::RUSR | Mode::WUSR)?.into();
    forbid_copying_on_write(&twin);
    for flag in [OFlags::DIRECT, OFlags::NOATIME] {
        let _some_file_systems_refuse = add_flag(&twin, flag);
    }
    Ok(twin)
}

/// The descriptor `old` then means the file `new`.
fn take_over(old: &fs::File, new: &fs::File) -> io::Result<()> {
    // SAFETY: both are open, and `dup3` swaps the file in one step, so `old` stays valid for its owner.
    Errno::result(unsafe { libc::dup3(new.as_raw_fd(), old.as_raw_fd(), libc::O_CLOEXEC) })?;
    Ok(())
}
