//! A listening socket on the event loop.

use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use socket2::{SockAddr, Socket};

use crate::log::Throttle;

/// The pause after running out of descriptors. The connection waits in the kernel meanwhile.
const RETRY: Duration = Duration::from_millis(100);

pub struct Listener {
    socket: Socket,
    /// When to call `accept` next, unless its queue is known to be empty.
    due: Option<Duration>,
    complaints: Throttle,
}

impl Listener {
    pub fn new(socket: Socket, registry: &Registry, token: Token) -> io::Result<Listener> {
        socket.set_nonblocking(true)?;
        registry.register(&mut SourceFd(&socket.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Listener { socket, due: None, complaints: Throttle::default() })
    }

    pub fn note_readiness(&mut self) {
        self.due.get_or_insert(Duration::ZERO);
    }

    pub fn deadline(&self) -> Duration {
        self.due.unwrap_or(Duration::MAX)
    }

    pub fn accept(&mut self, now: Duration) -> Option<(Socket, SockAddr)> {
        if self.deadline() > now {
            return None;
        }
        match self.socket.accept() {
            Ok(accepted) => return Some(accepted),
            Err(error) if error.kind() == ErrorKind::WouldBlock => self.due = None,
            // It does not listen yet. Its first caller makes it ready.
            Err(error) if error.kind() == ErrorKind::InvalidInput => self.due = None,
            Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
            Err(error) => {
                self.due = Some(now + RETRY);
                if self.complaints.allows(now) {
                    log!("cannot accept a connection: {error}; check the limit on open files");
                }
            }
        }
        None
    }
}
