//! The two halves of a connection in transmission.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::sync::{Arc, Mutex, MutexGuard};

use crate::stream::read_array;
use crate::{Error, Result, Stream};

const REQUEST_MAGIC: u32 = 0x2560_9513;
const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
const REPLY_HEADER_BYTES: usize = 16;
const BUFFER_BYTES: usize = 256 << 10;

const CMD_READ: u16 = 0;
const CMD_WRITE: u16 = 1;
const CMD_DISC: u16 = 2;
const CMD_FLUSH: u16 = 3;
const CMD_TRIM: u16 = 4;
const CMD_WRITE_ZEROES: u16 = 6;
const FLAG_FUA: u16 = 1;

#[derive(Clone, Copy, Debug)]
pub enum Request<'a> {
    Read { offset: u64, length: u32 },
    Write { offset: u64, data: &'a [u8], fua: bool },
    Trim { offset: u64, length: u32 },
    WriteZeroes { offset: u64, length: u32 },
    Flush,
}

#[derive(Debug)]
pub struct Reply {
    pub cookie: u64,
    /// The data of a read, else empty; or an [`errno`](crate::errno).
    pub result: std::result::Result<Vec<u8>, u32>,
}

/// The length of each read in flight, by cookie: a simple reply does not state its own.
#[derive(Clone, Default)]
struct Reads(Arc<Mutex<HashMap<u64, u32>>>);

impl Reads {
    fn lock(&self) -> MutexGuard<'_, HashMap<u64, u32>> {
        self.0.lock().expect("nothing panics while holding this lock")
    }
}

pub struct Sender {
    socket: BufWriter<Stream>,
    reads: Reads,
}

pub struct Receiver {
    socket: BufReader<Stream>,
    reads: Reads,
}

pub(crate) fn halves(stream: Stream) -> Result<(Sender, Receiver)> {
    let reads = Reads::default();
    let socket = BufWriter::with_capacity(BUFFER_BYTES, stream.try_clone()?);
    let sender = Sender { socket, reads: reads.clone() };
    Ok((sender, Receiver { socket: BufReader::with_capacity(BUFFER_BYTES, stream), reads }))
}

impl Sender {
    /// Sends at once. Requests in flight must have different cookies.
    pub fn send(&mut self, cookie: u64, request: Request<'_>) -> Result<()> {
        self.queue(cookie, request)?;
        self.push()
    }

    /// Buffers a request, so that many can share one system call. Follow with [`push`](Self::push).
    pub fn queue(&mut self, cookie: u64, request: Request<'_>) -> Result<()> {
        match request {
            Request::Read { offset, length } => {
                self.reads.lock().insert(cookie, length);
                self.header(0, CMD_READ, cookie, offset, length)
            }
            Request::Write { offset, data, fua } => {
                let length = u32::try_from(data.len()).expect("a write is under 4 GiB");
                self.header(if fua { FLAG_FUA } else { 0 }, CMD_WRITE, cookie, offset, length)?;
                Ok(self.socket.write_all(data)?)
            }
            Request::Trim { offset, length } => self.header(0, CMD_TRIM, cookie, offset, length),
            Request::WriteZeroes { offset, length } => {
                self.header(0, CMD_WRITE_ZEROES, cookie, offset, length)
            }
            Request::Flush => self.header(0, CMD_FLUSH, cookie, 0, 0),
        }
    }

    /// Sends all that is queued.
    pub fn push(&mut self) -> Result<()> {
        Ok(self.socket.flush()?)
    }

    pub(crate) fn disconnect(mut self) -> Result<()> {
        self.header(0, CMD_DISC, 0, 0, 0)?;
        self.push()
    }

    pub fn stream(&self) -> &Stream {
        self.socket.get_ref()
    }

    fn header(&mut self, flags: u16, kind: u16, cookie: u64, offset: u64, len: u32) -> Result<()> {
        self.socket.write_all(&REQUEST_MAGIC.to_be_bytes())?;
        self.socket.write_all(&flags.to_be_bytes())?;
        self.socket.write_all(&kind.to_be_bytes())?;
        self.socket.write_all(&cookie.to_be_bytes())?;
        self.socket.write_all(&offset.to_be_bytes())?;
        Ok(self.socket.write_all(&len.to_be_bytes())?)
    }
}

impl Receiver {
    /// Waits for the next reply. Replies come in any order.
    pub fn receive(&mut self) -> Result<Reply> {
        if u32::from_be_bytes(read_array(&mut self.socket)?) != SIMPLE_REPLY_MAGIC {
            return Err(Error::Protocol("a reply without its magic number"));
        }
        let errno = u32::from_be_bytes(read_array(&mut self.socket)?);
        let cookie = u64::from_be_bytes(read_array(&mut self.socket)?);
        let length = self.reads.lock().remove(&cookie).unwrap_or(0);
        if errno != 0 {
            return Ok(Reply { cookie, result: Err(errno) });
        }
        let mut data = vec![0; length as usize];
        self.socket.read_exact(&mut data)?;
        Ok(Reply { cookie, result: Ok(data) })
    }

    /// Like [`receive`](Self::receive), but if no reply has begun within the timeout it returns
    /// `None`, and the connection stays usable.
    pub fn try_receive(&mut self) -> Result<Option<Reply>> {
        match self.socket.fill_buf().map_err(Error::from) {
            Err(Error::TimedOut) => Ok(None),
            // Any other failure is met again by the read, which also retries an interruption.
            _ => self.receive().map(Some),
        }
    }

    /// Whether another reply has already arrived, so that follow-up requests can be batched.
    pub fn has_reply(&self) -> bool {
        self.socket.buffer().len() >= REPLY_HEADER_BYTES
    }

    pub fn stream(&self) -> &Stream {
        self.socket.get_ref()
    }
}
