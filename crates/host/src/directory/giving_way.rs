//! A command that reads a stopped node may take hours, and must not keep the daemon from starting.
//!
//! The daemon says that it wants the store by a record lock on the `lock` file. Those are apart from
//! the `flock` that guards the store, need no room on the disk, and end with their process.

use std::fs::File;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{FlockType, fcntl_getlk};

use super::{Directory, Lock};

/// Twice this is well within the time for which the daemon waits.
const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Directory {
    pub fn lock_to_serve(&self) -> Result<Lock> {
        self.lock_after(|file| {
            let _or_it_only_waits = fcntl_lock(file, FlockOperation::NonBlockingLockShared);
        })
    }

    pub fn lock_to_read(&self, give_way: fn() -> !) -> Result<Lock> {
        let lock = self.lock()?;
        lock.give_way_to_daemon(give_way)?;
        Ok(lock)
    }
}

impl Lock {
    /// `give_way` ends the process, which may be stuck on a pipe. Only that frees the store, so nothing
    /// is read once the daemon writes.
    pub fn give_way_to_daemon(&self, give_way: fn() -> !) -> Result<()> {
        let held = Arc::downgrade(&self.file);
        thread::Builder::new().name("lock".into()).spawn(move || {
            // A short reading gets the time to finish.
            let mut was_wanted = false;
            while let Some(is_wanted) = held.upgrade().map(|it| is_wanted(&it)) {
                if was_wanted && is_wanted {
                    give_way();
                }
                was_wanted = is_wanted;
                thread::sleep(LOOK_EVERY);
            }
        })?;
        Ok(())
    }
}

fn is_wanted(lock: &File) -> bool {
    fcntl_getlk(lock, &FlockType::WriteLock.into()).is_ok_and(|holder| holder.is_some())
}
