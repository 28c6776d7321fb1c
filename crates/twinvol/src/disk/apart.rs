//! Threads with a table of descriptors of their own.
//!
//! The locks on a store's files last until no more can be written to them, because they last until
//! the files are closed. But a killed process closes its files only when its last thread has ended,
//! and a disk that hangs may keep one for ever. So the disk that replaces such a one is open only in
//! its own threads, whose end closes it.
//!
//! A descriptor means another file there, or none. Nothing that holds one may pass to or from them.

#![allow(unsafe_code)]

use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::{Arc, mpsc};
use std::thread;

use nix::sys::signal::SigSet;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags,
};
use rustix::thread::UnshareFlags;

/// A store's four, and one to wake the event loop.
pub(super) const DESCRIPTORS: usize = 5;
const CONTROL_BYTES: usize = rustix::cmsg_space!(ScmRights(DESCRIPTORS));

type Work = Box<dyn FnOnce([OwnedFd; DESCRIPTORS]) + Send>;
type Order = (Work, mpsc::Sender<io::Result<()>>);

/// Starts such threads.
#[derive(Clone)]
pub struct Apart {
    orders: mpsc::Sender<Order>,
    socket: Arc<UnixDatagram>,
}

impl Apart {
    /// It must come before any file or socket is opened. A new table begins as a copy of the old, and
    /// even closing a copy can wait for a file system that hangs.
    pub fn new() -> io::Result<Apart> {
        let (socket, other_end) = UnixDatagram::pair()?;
        let ((orders, ordered), (report, outcome)) = (mpsc::channel::<Order>(), mpsc::channel());
        thread::Builder::new().name("apart".into()).spawn(move || {
            // A signal's handler writes to a descriptor. Threads inherit this.
            let parted = SigSet::all().thread_block().map_err(Into::into).and_then(|()| part());
            let _ = report.send(parted);
            // Each table has a copy, which only its end closes.
            let other_end: &UnixDatagram = Box::leak(Box::new(other_end));
            for (work, report) in ordered {
                let own_report = report.clone();
                let run = move || match part().and(receive(other_end)) {
                    Ok(descriptors) => {
                        let _ = own_report.send(Ok(()));
                        work(descriptors);
                    }
                    Err(error) => _ = own_report.send(Err(error)),
                };
                if let Err(error) = thread::Builder::new().name("disk".into()).spawn(run) {
                    // Or the next thread would get this one's files.
                    drop(receive(other_end));
                    let _ = report.send(Err(error));
                }
            }
        })?;
        outcome.recv().map_err(io::Error::other)??;
        Ok(Apart { orders, socket: Arc::new(socket) })
    }

    /// Runs `work` with copies of the descriptors, which the threads that it starts share. This waits
    /// for no disk.
    pub(super) fn run(
        &self,
        descriptors: [BorrowedFd<'_>; DESCRIPTORS],
        work: Work,
    ) -> io::Result<()> {
        let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        let flags = SendFlags::DONTWAIT;
        rustix::net::sendmsg(self.socket.as_fd(), &[IoSlice::new(&[0])], &mut control, flags)?;
        let (report, outcome) = mpsc::channel();
        let _ = self.orders.send((work, report));
        outcome.recv().map_err(io::Error::other)?
    }
}

fn part() -> io::Result<()> {
    // SAFETY: the caller, and the threads that it starts, use only descriptors that they receive, the
    // socket that those come from, and standard error. They hand none to any other thread.
    Ok(unsafe { rustix::thread::unshare_unsafe(UnshareFlags::FILES) }?)
}

fn receive(socket: &UnixDatagram) -> io::Result<[OwnedFd; DESCRIPTORS]> {
    let mut space = [MaybeUninit::uninit(); CONTROL_BYTES];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let flags = RecvFlags::DONTWAIT | RecvFlags::CMSG_CLOEXEC;
    rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut control, flags)?;
    let received = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(descriptors)) => Vec::from_iter(descriptors),
        _ => Vec::new(),
    };
    received.try_into().map_err(|_| io::Error::other("too many files are open"))
}
