//! Closes the sockets of a process that a disk keeps from ending.
//!
//! The kernel closes a table of descriptors only when the last thread that uses it has ended. Until
//! then clients stay connected to nobody, and the ports stay taken. No thread outlives SIGKILL, so
//! this is left to a second process, which shares the table and the memory, and sleeps until then.

#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::os::fd::{BorrowedFd, RawFd};
use std::sync::{Once, mpsc};
use std::{io, thread};

use nix::libc;
use nix::sys::signal::{SigSet, Signal};
use rustix::fs::{Mode, OFlags, RawDir};
use rustix::process::DumpableBehavior;

const STACK_BYTES: usize = 256 << 10;

/// For a process that has given up a thread to a disk that hangs. It lasts for the rest of its life.
pub(crate) fn prepare_to_end_beside_hung_disk() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        // A core dump first waits for every thread, and meanwhile none closes its files.
        let _ = rustix::process::set_dumpable_behavior(DumpableBehavior::NotDumpable);
        if let Err(error) = start() {
            log!("WARNING: if this daemon is killed, its clients may stay connected: {error}");
        }
    });
}

fn start() -> io::Result<()> {
    let (report, outcome) = mpsc::channel();
    // No disk can hold this thread, so its end tells of the daemon's.
    thread::Builder::new().name("twinvol-closer".into()).spawn(move || {
        let _ = report.send(start_process());
        loop {
            thread::park();
        }
    })?;
    outcome.recv().map_err(io::Error::other)?
}

fn start_process() -> io::Result<()> {
    // It inherits this, and so outlives a signal that is sent to the whole service, unless that is SIGKILL.
    SigSet::all().thread_block()?;
    let stack = Box::leak(Box::<[u128]>::new_uninit_slice(STACK_BYTES / size_of::<u128>()));
    let top = stack.as_mut_ptr_range().end.cast();
    let daemon = std::ptr::without_provenance_mut(std::process::id() as usize);
    // SAFETY: the stack is its own for good. It shares this thread's local storage, of which it can
    // touch only `errno`, and this thread only sleeps from now on.
    match unsafe { libc::clone(run, top, libc::CLONE_VM | libc::CLONE_FILES, daemon) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

/// It makes only system calls, since a thread may have died with any lock, the allocator's too.
extern "C" fn run(daemon: *mut c_void) -> c_int {
    if rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::USR1))
        .is_err()
    {
        return 1;
    }
    let has_ended_already = std::os::unix::process::parent_id() as usize != daemon.addr();
    if has_ended_already || wait_for_signal() { close_sockets().map_or(1, |()| 0) } else { 1 }
}

fn wait_for_signal() -> bool {
    const KERNELS_SET_BYTES: usize = 8;
    let (set, none) = (SigSet::from(Signal::SIGUSR1), std::ptr::null::<c_void>());
    let set: *const libc::sigset_t = set.as_ref();
    loop {
        // SAFETY: it only reads the set. The C library's own call would touch the thread's state.
        match unsafe {
            libc::syscall(libc::SYS_rt_sigtimedwait, set, none, none, KERNELS_SET_BYTES)
        } {
            -1 if nix::errno::Errno::last_raw() == libc::EINTR => {}
            result => return result > 0,
        }
    }
}

/// Files stay open, since their locks must outlast the writes, and closing one may wait for the disk.
fn close_sockets() -> rustix::io::Result<()> {
    let table = rustix::fs::open(c"/proc/self/fd", OFlags::DIRECTORY, Mode::empty())?;
    let mut buffer = [MaybeUninit::uninit(); 4096];
    let mut entries = RawDir::new(&table, &mut buffer);
    while let Some(entry) = entries.next() {
        if let Some(number) = entry?.file_name().to_str().ok().and_then(|it| it.parse().ok()) {
            close_if_socket(number);
        }
    }
    Ok(())
}

fn close_if_socket(number: RawFd) {
    // SAFETY: the threads that owned the descriptor have been killed.
    unsafe {
        if rustix::net::sockopt::socket_type(BorrowedFd::borrow_raw(number)).is_ok() {
            rustix::io::close(number);
        }
    }
}
