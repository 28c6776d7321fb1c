//! Threads with a table of descriptors of their own, for all that may wait for a disk.
//!
//! The kernel closes a table only when the last thread that uses it has ended, and a disk that hangs
//! may keep a thread for ever, even through SIGKILL. So no such thread shares the table of the
//! sockets, or a killed daemon would keep its clients and its ports. Each store has a table to itself
//! too, so that the locks on its files last exactly as long as the writes to them.
//!
//! A descriptor means another file in another table, or none. Only those that were open before
//! [`Apart::new`] are the same in all. Nothing that holds any other may pass between tables.

#![allow(unsafe_code)]

use std::sync::mpsc;
use std::{io, thread};

use nix::libc;
use nix::sys::signal::SigSet;
use rustix::thread::UnshareFlags;

type Order = (&'static str, Box<dyn FnOnce() + Send>);

/// Starts such threads.
#[derive(Clone)]
pub struct Apart(pub(super) mpsc::Sender<Order>);

/// What such a thread will return.
#[must_use]
pub struct Outcome<T>(mpsc::Receiver<io::Result<T>>);

impl Apart {
    /// It must come before any socket that others reach, and any file of a store, is opened. A new
    /// table begins as a copy of the old, and even closing a copy can wait for a disk.
    pub fn new() -> io::Result<Apart> {
        // A core dump first waits for every thread, and meanwhile none closes its files.
        rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
        let ((orders, ordered), (report, outcome)) = (mpsc::channel::<Order>(), mpsc::channel());
        thread::Builder::new().name("apart".into()).spawn(move || {
            // A signal's handler writes to a descriptor. Threads inherit this.
            let _ = report.send(SigSet::all().thread_block().map(|()| part()));
            for (name, work) in ordered {
                let _its_outcome_says_so = thread::Builder::new().name(name.into()).spawn(work);
            }
        })?;
        if let Err(error) = outcome.recv().map_err(io::Error::other)?? {
            log!(
                "WARNING: if this daemon ends beside a disk that hangs, it will keep its clients and \
                 its ports; allow it to call unshare(CLONE_FILES): {error}"
            );
        }
        Ok(Apart(orders))
    }

    /// Runs `work` in a new table, which the threads that it starts share.
    pub fn spawn<T: Send + 'static>(
        &self,
        name: &'static str,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> Outcome<T> {
        let (report, outcome) = mpsc::channel();
        let run = move || {
            let _ = report.send(match part() {
                Err(error) if !is_forbidden(&error) => Err(error),
                _ => Ok(work()),
            });
        };
        let _ = self.0.send((name, Box::new(run)));
        Outcome(outcome)
    }
}

impl<T> Outcome<T> {
    pub fn wait(self) -> io::Result<T> {
        self.0.recv().unwrap_or_else(|_| Err(io::Error::other("cannot start a thread")))
    }
}

/// Then every thread shares one table, which is safe.
fn is_forbidden(error: &io::Error) -> bool {
    !matches!(error.raw_os_error(), Some(libc::ENOMEM | libc::EMFILE))
}

/// Containers tend to filter out `unshare` on account of its other uses. Since Linux 5.9, closing
/// an empty range can give a thread its own table too.
fn part() -> io::Result<()> {
    const NONE: libc::c_uint = libc::c_uint::MAX;
    // SAFETY: the caller, and the threads that it starts, keep to the rule at the top of this file.
    unsafe {
        rustix::thread::unshare_unsafe(UnshareFlags::FILES).or_else(|error| {
            match libc::syscall(libc::SYS_close_range, NONE, NONE, libc::CLOSE_RANGE_UNSHARE) {
                0 => Ok(()),
                _ => Err(error.into()),
            }
        })
    }
}
