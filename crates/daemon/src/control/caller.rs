//! Who is at the other end of the control socket.

use anyhow::{Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::Socket;
use twinvol_host::system::process;
use twinvol_mirror::Asker;

/// The caller's user id, as the kernel tells it, if that user may control the daemon.
pub(super) fn admit(socket: &Socket) -> Result<u32> {
    // The socket's mode says the same, but is set only after it has begun to listen.
    let caller = process::UnixPeer::of(socket)?.uid;
    ensure!(
        caller == 0 || caller == rustix::process::geteuid().as_raw(),
        "only the daemon's own user may control it; run this as that user or as root"
    );
    Ok(caller)
}

/// It has closed the socket. One that has only finished sending may still be waiting for its answer.
pub(super) fn has_gone(socket: &Socket) -> bool {
    let mut sockets = [PollFd::new(socket, PollFlags::empty())];
    poll(&mut sockets, Some(&Timespec::default())).is_ok()
        && sockets[0].revents().contains(PollFlags::HUP)
}

pub(super) fn asker(uid: u32, sudo_user: Option<&str>) -> Asker {
    let name = process::user_names().remove(&uid).unwrap_or_else(|| uid.to_string());
    Asker::new(&name, &format!("uid {uid} on the control socket"), sudo_user)
}
