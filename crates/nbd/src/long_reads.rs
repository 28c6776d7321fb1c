//! Reads that are handed out in pieces, so that a slow client makes the server hold little.
//!
//! Each piece is answered with a chunk, in any order, and the last to be answered ends the reply.
//! After a piece has failed, the data of the others is left out, and the reply ends with that error.

use std::collections::BTreeMap;

use crate::request::{Header, Piece};
use crate::{Command, Errno, ReplyTo, Request};

#[derive(Debug, Default)]
pub(crate) struct LongReads {
    /// By number, since a client may use one cookie twice.
    open: BTreeMap<u64, LongRead>,
    /// Of the read that is being handed out, and its next piece.
    next: Option<(Header, Piece)>,
    piece_bytes: u32,
    last_number: u64,
}

#[derive(Debug)]
struct LongRead {
    unanswered_bytes: u32,
    failure: Option<(Errno, String)>,
}

/// What goes out for a piece.
pub(crate) enum Answer {
    Data { is_last: bool },
    Nothing,
    Failure(Errno, String),
}

impl LongReads {
    pub(crate) fn begin(&mut self, header: Header, piece_bytes: u32) {
        self.last_number += 1;
        self.piece_bytes = piece_bytes;
        let read = LongRead { unanswered_bytes: header.length, failure: None };
        self.open.insert(self.last_number, read);
        self.next = self.piece_at(header, header.offset);
    }

    pub(crate) fn has_next(&self) -> bool {
        self.next.is_some()
    }

    pub(crate) fn take_next(&mut self) -> Option<Request> {
        let (header, piece @ Piece { offset, length, .. }) = self.next?;
        self.next = self.piece_at(header, offset + u64::from(length));
        let command = Command::Read { offset, length };
        Some(Request { reply_to: ReplyTo(header, Some(piece)), command })
    }

    /// Pieces end at multiples of their size, so that no block is read in two parts.
    fn piece_at(&self, header: Header, offset: u64) -> Option<(Header, Piece)> {
        let end = header.offset + u64::from(header.length);
        let end = end.min((offset + 1).next_multiple_of(self.piece_bytes.into()));
        let length = u32::try_from(end - offset).expect("it is part of one request");
        (length > 0).then_some((header, Piece { read: self.last_number, offset, length }))
    }

    pub(crate) fn answer(&mut self, piece: Piece, failure: Option<(Errno, &str)>) -> Answer {
        let read = self.open.get_mut(&piece.read).expect("a piece is answered once");
        read.unanswered_bytes -= piece.length;
        if read.failure.is_none() {
            read.failure = failure.map(|(errno, message)| (errno, message.to_owned()));
        }
        match (read.unanswered_bytes, &read.failure) {
            (0, _) => match self.open.remove(&piece.read).and_then(|read| read.failure) {
                Some((errno, message)) => Answer::Failure(errno, message),
                None => Answer::Data { is_last: true },
            },
            (_, Some(_)) => Answer::Nothing,
            (_, None) => Answer::Data { is_last: false },
        }
    }
}
