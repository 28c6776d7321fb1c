//! The line to the pair's other room or to the office, which no cut touches. It carries only facts,
//! each at a fixed point of the storm: a public key, what was written, an image of the volume.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use twinvol_rig::Side;

use crate::clock::Clock;

const RETRY: Duration = Duration::from_millis(100);
const DIAL_LIMIT: Duration = Duration::from_secs(5);
/// Longer than anything that the other room may be waiting for.
const PATIENCE: Duration = Duration::from_secs(600);
const MAX_MESSAGE_BYTES: u32 = 256 << 20;

pub(crate) struct SideChannel {
    stream: TcpStream,
    side: Side,
}

impl SideChannel {
    /// Gives up when the clock reaches zero.
    pub(crate) fn open(
        side: Side,
        peer_host: &str,
        port: u16,
        deadline: Clock,
    ) -> Result<SideChannel> {
        let listener = (side == Side::B).then(|| TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)));
        let listener = listener.transpose().with_context(|| format!("cannot listen on {port}"))?;
        let attempt = || -> io::Result<TcpStream> {
            if let Some(listener) = &listener {
                listener.set_nonblocking(true)?;
                return Ok(listener.accept()?.0);
            }
            let address = (peer_host, port).to_socket_addrs()?.next();
            TcpStream::connect_timeout(&address.ok_or(ErrorKind::NotFound)?, DIAL_LIMIT)
        };
        let stream = loop {
            match attempt() {
                Err(_) if deadline.now() < 0.0 => std::thread::sleep(RETRY),
                last => break last.with_context(|| format!("{peer_host} never came up"))?,
            }
        };
        SideChannel::over(stream, side)
    }

    pub(crate) fn over(stream: TcpStream, side: Side) -> Result<SideChannel> {
        stream.set_read_timeout(Some(PATIENCE))?;
        stream.set_write_timeout(Some(PATIENCE))?;
        Ok(SideChannel { stream, side })
    }

    /// Returns the other room's value, so neither room passes this point before the other.
    pub(crate) fn swap<T: Serialize + DeserializeOwned>(&self, ours: &T) -> Result<T> {
        // If both sent first, two large messages would block each other.
        let theirs = match self.side {
            Side::A => self.send(ours).and_then(|()| self.receive()),
            Side::B => self.receive().and_then(|theirs| self.send(ours).map(|()| theirs)),
        };
        theirs.context("the other room has gone")
    }

    pub(crate) fn send(&self, value: &impl Serialize) -> Result<()> {
        let bytes = postcard::to_stdvec(value)?;
        let length = u32::try_from(bytes.len())?.to_le_bytes();
        Ok((&self.stream).write_all(&[&length, &bytes[..]].concat())?)
    }

    pub(crate) fn receive<T: DeserializeOwned>(&self) -> Result<T> {
        let mut length = [0; 4];
        (&self.stream).read_exact(&mut length)?;
        let length = u32::from_le_bytes(length);
        ensure!(length <= MAX_MESSAGE_BYTES, "that is not a storm");
        let mut bytes = vec![0; length as usize];
        (&self.stream).read_exact(&mut bytes)?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}
