//! A TCP port has no mode, so without TLS it is closed here to all users but root and the daemon's own.

use std::io;

use socket2::Socket;
use twinvol_host::system::process::{self, TcpEnd};

/// Its first sentence fits in what `nbd-client` shows.
pub(super) const CLOSED: &str = "This port is closed to other users: use a Unix socket, or set \
    nbd_insecure. Without TLS, only root and the daemon's user on this machine may open an export";

/// A socket that has been closed already is nobody's.
pub(super) fn admits(socket: &Socket) -> io::Result<bool> {
    let addresses = socket.peer_addr()?.as_socket().zip(socket.local_addr()?.as_socket());
    let (theirs, ours) = addresses.expect("it is a TCP socket");
    let end = process::surely(|| TcpEnd::at(theirs, ours))?;
    let own = rustix::process::geteuid().as_raw();
    Ok(end.is_ok_and(|end| end.is_open() && [0, own].contains(&end.uid)))
}

/// Whether the other end is on this machine, and no process has it any more.
pub(super) fn is_closed(socket: &Socket) -> bool {
    let addresses =
        || socket.peer_addr().ok()?.as_socket().zip(socket.local_addr().ok()?.as_socket());
    addresses().is_some_and(|(theirs, ours)| TcpEnd::at(theirs, ours).is_ok_and(|it| !it.is_open()))
}
