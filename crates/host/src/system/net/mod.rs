//! Sockets, as the link, the NBD server and the operators' services all use them.

mod impatient;
mod listener;
mod stream;
mod tcp;

use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use socket2::{Domain, SockAddr, Socket, TcpKeepalive, Type};

pub use self::impatient::{Impatient, connect_by};
pub use self::listener::Listener;
pub use self::stream::Stream;
pub use self::tcp::{TcpInfo, retransmit_soon};

const BACKLOG: i32 = 1024;
/// Ends a connection to a machine that has died, in a minute.
pub const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(30))
    .with_interval(Duration::from_secs(5))
    .with_retries(6);

pub fn listen_tcp(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    match socket.bind(&address.into()) {
        // An address goes with its cable, and a node must start while that is cut.
        Err(error) if error.kind() == ErrorKind::AddrNotAvailable => {
            log!(
                "WARNING: this machine has no address {} now; listening for when it has",
                address.ip()
            );
            match address {
                SocketAddr::V4(_) => socket.set_freebind_v4(true)?,
                SocketAddr::V6(_) => socket.set_freebind_v6(true)?,
            }
            socket.bind(&address.into())?;
        }
        bound => bound?,
    }
    socket.listen(BACKLOG)?;
    Ok(socket)
}

pub fn is_socket(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|found| found.file_type().is_socket())
}

/// Takes the place of a socket that nobody listens on any more, and of nothing else. If there is no
/// room for its file, it can be tried again with the same `socket`.
pub fn listen_unix(socket: &Socket, path: &Path) -> io::Result<()> {
    if is_socket(path)
        && connect_unix(path).is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused)
    {
        std::fs::remove_file(path)?;
    }
    by_short_path(path, |path| socket.bind(&SockAddr::unix(path)?))?;
    socket.listen(BACKLOG)
}

pub fn connect_unix(path: &Path) -> io::Result<UnixStream> {
    by_short_path(path, |path| UnixStream::connect(path))
}

/// A socket address holds 107 bytes. A longer path is reached through its open directory.
fn by_short_path<T>(path: &Path, action: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    match (path.parent(), path.file_name()) {
        (Some(parent), Some(name)) if SockAddr::unix(path).is_err() => {
            let parent = File::open(parent)?;
            action(&Path::new(&format!("/proc/self/fd/{}", parent.as_raw_fd())).join(name))
        }
        _ => action(path),
    }
}

/// Serves each connection on a thread of its own, away from the event loop. Connections beyond
/// `limit` are closed.
pub fn serve_on_threads(
    name: &'static str,
    listener: Socket,
    limit: usize,
    serve: impl Fn(Socket) + Send + Sync + 'static,
) -> io::Result<()> {
    let thread = move || std::thread::Builder::new().name(name.into());
    let serve = Arc::new(serve);
    let accept = move || {
        loop {
            match listener.accept() {
                // Each serving thread holds one reference, and this thread holds one more.
                Ok((socket, _)) if Arc::strong_count(&serve) <= limit => {
                    let serve = serve.clone();
                    let _closed_if_refused = thread().spawn(move || serve(socket));
                }
                Ok(_) => {}
                // It has been shut down.
                Err(error) if error.kind() == ErrorKind::InvalidInput => return,
                Err(_) => std::thread::sleep(Duration::from_millis(100)),
            }
        }
    };
    thread().spawn(accept).map(drop)
}

/// `None` if the socket was not ready.
pub fn unless_blocked(result: io::Result<usize>) -> io::Result<Option<usize>> {
    match result {
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        result => result.map(Some),
    }
}

/// The oldest caller from the address that has the most, so that a flood displaces only itself.
pub fn first_to_leave(oldest_first: &[IpAddr]) -> usize {
    let company = |at: &usize| oldest_first.iter().filter(|&&a| a == oldest_first[*at]).count();
    (0..oldest_first.len()).rev().max_by_key(company).expect("somebody is there")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_displaces_its_own_oldest_and_not_the_operator_who_came_first() {
        let addresses = |last_bytes: [u8; 4]| last_bytes.map(|last| IpAddr::from([10, 0, 0, last]));
        assert_eq!(first_to_leave(&addresses([1, 9, 2, 9])), 1);
        assert_eq!(first_to_leave(&addresses([1, 2, 3, 4])), 0);
    }
}
