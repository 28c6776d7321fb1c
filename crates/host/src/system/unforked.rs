//! A process can say that it is no fork, and so has inherited no cache, where `/proc` would hide that. It does
//! so by the name of its end of a Unix socket, which an earlier release ignores.

use std::io;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};

use socket2::{Domain, SockAddr, Socket, Type};

const NAME: &str = "twinvol-unforked-";

/// Only for a process that has started its own program.
pub fn connect(path: &Path) -> io::Result<UnixStream> {
    static COUNT: AtomicU32 = AtomicU32::new(0);
    let name = format!("\0{NAME}{}-{}", std::process::id(), COUNT.fetch_add(1, Ordering::Relaxed));
    let socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    let _without_a_name_it_is_like_any_other = socket.bind(&SockAddr::unix(name)?);
    socket.connect(&SockAddr::unix(path)?)?;
    Ok(socket.into())
}

pub fn is_peer_of(socket: &Socket) -> bool {
    let peer = socket.peer_addr();
    peer.is_ok_and(|it| {
        it.as_abstract_namespace().is_some_and(|it| it.starts_with(NAME.as_bytes()))
    })
}
