//! Requests: their header, and every rule that one must pass before the caller sees it.

use bytes::{Buf, Bytes};

use crate::handshake::Session;
use crate::wire::{command, command_flag as flag, magic};
use crate::{Errno, ProtocolError};

/// The longest read or write. Trim, write-zeroes and block status may cover up to 4 GiB.
pub const MAX_PAYLOAD_BYTES: u32 = 32 << 20;
/// A write up to here is a client that ignored our limit; beyond, it is garbage or an attack.
const MAX_SKIPPED_BYTES: u32 = 4 * MAX_PAYLOAD_BYTES;
pub(crate) const HEADER_BYTES: usize = 28;

#[derive(Debug)]
pub struct Request {
    pub reply_to: ReplyTo,
    pub command: Command,
}

/// Ranges are in bytes, with any alignment. They are never empty and lie inside the export.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    /// Answer with [`reply_read`](crate::Connection::reply_read).
    Read {
        offset: u64,
        length: u32,
    },
    /// `data` shares the input buffer's allocation, and keeps all of that alive.
    Write {
        offset: u64,
        data: Bytes,
    },
    Flush,
    Trim {
        offset: u64,
        length: u32,
    },
    /// Write-zeroes with NO_HOLE: the range must take its space. That is as slow as a write, so with
    /// FAST_ZERO it is refused.
    Allocate {
        offset: u64,
        length: u32,
    },
    /// It may leave a hole, and must be fast.
    WriteZeroes {
        offset: u64,
        length: u32,
    },
    /// Answer with [`reply_block_status`](crate::Connection::reply_block_status).
    BlockStatus {
        offset: u64,
        length: u32,
    },
}

/// The right to answer one request, once, on the connection that it came from.
#[derive(Debug)]
#[must_use = "the client waits for a reply"]
pub struct ReplyTo(pub(crate) Header, pub(crate) Option<Piece>);

/// Of a read: see [`Connection::read_in_pieces`](crate::Connection::read_in_pieces).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Piece {
    pub(crate) read: u64,
    pub(crate) offset: u64,
    pub(crate) length: u32,
}

impl ReplyTo {
    /// Where the client's request begins, of which this may answer a piece.
    pub fn offset(&self) -> u64 {
        self.0.offset
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub(crate) flags: u16,
    pub(crate) command: u16,
    pub(crate) cookie: u64,
    pub(crate) offset: u64,
    pub(crate) length: u32,
}

impl Header {
    pub(crate) fn parse(bytes: &[u8; HEADER_BYTES]) -> Result<Header, ProtocolError> {
        let mut bytes = &bytes[..];
        let found = bytes.get_u32();
        if found != magic::REQUEST {
            return Err(ProtocolError::RequestMagic(found));
        }
        let header = Header {
            flags: bytes.get_u16(),
            command: bytes.get_u16(),
            cookie: bytes.get_u64(),
            offset: bytes.get_u64(),
            length: bytes.get_u32(),
        };
        if header.command == command::WRITE && header.length > MAX_SKIPPED_BYTES {
            return Err(ProtocolError::WriteTooLong(header.length));
        }
        Ok(header)
    }

    /// How many bytes follow this header, whether or not it is valid.
    pub(crate) fn payload_bytes(&self) -> usize {
        if self.command == command::WRITE { self.length as usize } else { 0 }
    }

    /// Applies the protocol's rules, with the errors that it recommends.
    pub(crate) fn check(&self, session: &Session) -> Result<(), Errno> {
        use command::{BLOCK_STATUS, FLUSH, READ, TRIM, WRITE, WRITE_ZEROES};

        let own_flags = match self.command {
            READ if session.structured_replies => flag::DF,
            READ | WRITE | FLUSH | TRIM => 0,
            WRITE_ZEROES => flag::NO_HOLE | flag::FAST_ZERO,
            BLOCK_STATUS if !session.contexts.is_empty() => flag::REQ_ONE,
            _ => return Err(Errno::Invalid),
        };
        require(self.flags & !(own_flags | flag::FUA) == 0, Errno::Invalid)?;
        if self.command == FLUSH {
            return require(self.offset == 0 && self.length == 0, Errno::Invalid);
        }
        if matches!(self.command, WRITE | TRIM | WRITE_ZEROES) {
            require(!session.export.read_only, Errno::NotPermitted)?;
        }
        require(self.length > 0, Errno::Invalid)?;
        if matches!(self.command, READ | WRITE) {
            require(self.length <= MAX_PAYLOAD_BYTES, Errno::Invalid)?;
        }
        let end = self.offset.checked_add(self.length.into());
        let past_the_end = match self.command {
            WRITE | WRITE_ZEROES => Errno::NoSpace,
            _ => Errno::Invalid,
        };
        require(end.is_some_and(|end| end <= session.export.size_bytes), past_the_end)?;
        let slow_and_fast = flag::NO_HOLE | flag::FAST_ZERO;
        require(self.flags & slow_and_fast != slow_and_fast, Errno::NotSupported)
    }

    /// Only for a header that passed [`Header::check`].
    pub(crate) fn into_request(self, payload: Bytes) -> Request {
        let Header { offset, length, .. } = self;
        let command = match self.command {
            command::READ => Command::Read { offset, length },
            command::WRITE => Command::Write { offset, data: payload },
            command::FLUSH => Command::Flush,
            command::TRIM => Command::Trim { offset, length },
            command::WRITE_ZEROES if self.flags & flag::NO_HOLE != 0 => {
                Command::Allocate { offset, length }
            }
            command::WRITE_ZEROES => Command::WriteZeroes { offset, length },
            command::BLOCK_STATUS => Command::BlockStatus { offset, length },
            other => unreachable!("command {other} passed the check"),
        };
        Request { reply_to: ReplyTo(self, None), command }
    }
}

fn require(holds: bool, otherwise: Errno) -> Result<(), Errno> {
    if holds { Ok(()) } else { Err(otherwise) }
}
