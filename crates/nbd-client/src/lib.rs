//! A small blocking NBD client: fixed newstyle, simple replies, TCP and Unix sockets.
//!
//! It shares no code with twinvol's server, so a misreading of the protocol in one shows up
//! against the other. [`Client`] makes one request at a time; [`Client::split`] gives a
//! [`Sender`] and a [`Receiver`] that keep any number in flight, from one thread or two.

mod handshake;
mod pipeline;
mod stream;
mod uri;

use std::io;
use std::time::Duration;

pub use pipeline::{Receiver, Reply, Request, Sender};
pub use stream::Stream;
pub use uri::{Address, Uri};

/// The error numbers that an NBD reply can carry.
pub mod errno {
    pub const EPERM: u32 = 1;
    pub const EIO: u32 = 5;
    pub const EINVAL: u32 = 22;
    pub const ENOSPC: u32 = 28;
    pub const ESHUTDOWN: u32 = 108;
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The server answered with an error. The connection is still good.
    #[error("the server failed the request: {}", io::Error::from_raw_os_error(.0.cast_signed()))]
    Failed(u32),
    /// The server refused the export.
    #[error("the server refused the export (reply {code:#x}): {message}")]
    Refused { code: u32, message: String },
    /// Requests in flight may still take effect. The connection must not be used again.
    #[error("the server did not answer in time")]
    TimedOut,
    /// Requests in flight may or may not have taken effect.
    #[error("the connection failed: {0}")]
    Connection(io::Error),
    #[error("the server broke the protocol: {0}")]
    Protocol(&'static str),
    #[error("{0} is not an NBD URI")]
    BadUri(String),
}

impl Error {
    /// The server's error number, if it answered with one.
    pub fn errno(&self) -> Option<u32> {
        if let Error::Failed(errno) = self { Some(*errno) } else { None }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => Error::TimedOut,
            _ => Error::Connection(error),
        }
    }
}

pub type Result<T> = std::result::Result<T, Error>;

/// One connection to one export.
pub struct Client {
    export: handshake::Export,
    sender: Sender,
    receiver: Receiver,
}

impl Client {
    /// `timeout` bounds every single wait for the server, now and later.
    pub fn connect(uri: &Uri, timeout: Duration) -> Result<Client> {
        Client::over(Stream::connect(&uri.address, timeout)?, &uri.export)
    }

    /// Opens `export` on a stream from which nothing has been read yet.
    pub fn over(mut stream: Stream, export: &str) -> Result<Client> {
        let export = handshake::negotiate(&mut stream, export)?;
        let (sender, receiver) = pipeline::halves(stream)?;
        Ok(Client { export, sender, receiver })
    }

    pub fn size_bytes(&self) -> u64 {
        self.export.size_bytes
    }

    /// The transmission flags, as the server sent them.
    pub fn flags(&self) -> u16 {
        self.export.flags
    }

    pub fn is_read_only(&self) -> bool {
        self.export.read_only
    }

    pub fn set_timeout(&self, timeout: Duration) -> Result<()> {
        Ok(self.sender.stream().set_timeout(timeout)?)
    }

    pub fn read(&mut self, offset: u64, length: u32) -> Result<Vec<u8>> {
        self.call(Request::Read { offset, length })
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> Result<()> {
        self.call(Request::Write { offset, data, fua: false }).map(drop)
    }

    pub fn trim(&mut self, offset: u64, length: u32) -> Result<()> {
        self.call(Request::Trim { offset, length }).map(drop)
    }

    pub fn flush(&mut self) -> Result<()> {
        self.call(Request::Flush).map(drop)
    }

    /// Breaks the connection now. A drop does not while a child that another thread is starting still
    /// has a copy of the socket.
    pub fn hang_up(self) {
        self.sender.stream().shut_down();
    }

    /// Says that it has finished. A client that is merely dropped looks like a broken connection.
    pub fn disconnect(self) -> Result<()> {
        self.sender.disconnect()
    }

    /// Sends one request and waits for its reply: the data for a read, else empty.
    pub fn call(&mut self, request: Request<'_>) -> Result<Vec<u8>> {
        self.sender.send(0, request)?;
        let reply = self.receiver.receive()?;
        reply.result.map_err(Error::Failed)
    }

    /// Both halves, for a burst of pipelined requests. Receive every reply before the next call.
    pub fn halves(&mut self) -> (&mut Sender, &mut Receiver) {
        (&mut self.sender, &mut self.receiver)
    }

    pub fn split(self) -> (Sender, Receiver) {
        (self.sender, self.receiver)
    }
}
