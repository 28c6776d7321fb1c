//! The bytes waiting for the socket.

use std::collections::VecDeque;
use std::io::IoSlice;

use bytes::{Buf, BufMut, Bytes, BytesMut};

/// Headers are carved from allocations of this size, so that a reply rarely allocates.
const HEADER_SLAB_BYTES: usize = 4096;
/// More than any header of the transmission phase.
const HEADER_ROOM_BYTES: usize = 64;

/// A queue of pieces: payloads as they were given, and between them headers run together.
///
/// Either gather with [`Buf::chunks_vectored`] and then [`Buf::advance`] by what was written, or
/// take the pieces with [`Output::pop`]. [`Buf::remaining`] counts the bytes. To gather, first
/// bind `let output = connection.output();`, since the slices borrow that reference.
#[derive(Debug, Default)]
pub struct Output {
    /// None is empty.
    pieces: VecDeque<Bytes>,
    bytes_in_pieces: usize,
    /// Since there were no pieces: the longest read's data, and how much has been sent.
    longest_data_bytes: usize,
    sent_bytes: usize,
    /// Follows all of `pieces`.
    tail: BytesMut,
    /// The next reply's magic number, if some bytes of it have gone ahead, and how many.
    begun: Option<(u32, usize)>,
}

/// The magic number, and the high byte of the error or the flags, which is always zero.
fn opening(magic: u32) -> [u8; 5] {
    let [a, b, c, d] = magic.to_be_bytes();
    [a, b, c, d, 0]
}

impl Output {
    pub fn is_empty(&self) -> bool {
        self.remaining() == 0
    }

    /// The memory that it keeps, at most. A read's data is freed only once all of it has been sent.
    pub fn held_bytes(&self) -> usize {
        let kept = if self.pieces.is_empty() { 0 } else { self.longest_data_bytes };
        self.remaining() + self.sent_bytes.min(kept)
    }

    /// Takes the next piece, for a caller whose writes must own their buffers.
    pub fn pop(&mut self) -> Option<Bytes> {
        if self.pieces.is_empty() {
            self.seal_tail();
        }
        let piece = self.pieces.pop_front()?;
        self.bytes_in_pieces -= piece.len();
        Some(piece)
    }

    /// The end of the queue, to append a header to.
    pub(crate) fn tail(&mut self) -> &mut BytesMut {
        if self.tail.capacity() - self.tail.len() < HEADER_ROOM_BYTES {
            self.tail.reserve(HEADER_SLAB_BYTES);
        }
        &mut self.tail
    }

    /// Appends one more byte of the next reply's [`opening`]. False if all of it has gone ahead.
    pub(crate) fn begin_early(&mut self, magic: u32) -> bool {
        let sent = self.bytes_ahead();
        let Some(&byte) = opening(magic).get(sent) else { return false };
        self.tail().put_u8(byte);
        self.begun = Some((magic, sent + 1));
        true
    }

    pub(crate) fn bytes_ahead(&self) -> usize {
        self.begun.map_or(0, |(_, sent)| sent)
    }

    pub(crate) fn has_begun(&self, magic: u32) -> bool {
        self.begun.is_some_and(|(begun, _)| begun == magic)
    }

    /// Appends what is left of the [`opening`]. The rest of the header is to follow.
    pub(crate) fn begin_reply(&mut self, magic: u32) -> &mut BytesMut {
        let (begun, sent) = self.begun.take().unwrap_or((magic, 0));
        assert_eq!(begun, magic, "a reply ends as it began");
        let out = self.tail();
        out.put_slice(&opening(magic)[sent..]);
        out
    }

    pub(crate) fn push_data(&mut self, data: Vec<Bytes>, bytes: usize) {
        if self.pieces.is_empty() {
            (self.longest_data_bytes, self.sent_bytes) = (0, 0);
        }
        self.longest_data_bytes = self.longest_data_bytes.max(bytes);
        self.seal_tail();
        data.into_iter().for_each(|piece| self.push_piece(piece));
    }

    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            let headers = self.tail.split().freeze();
            self.push_piece(headers);
        }
    }

    fn push_piece(&mut self, piece: Bytes) {
        if !piece.is_empty() {
            self.bytes_in_pieces += piece.len();
            self.pieces.push_back(piece);
        }
    }
}

impl Buf for Output {
    fn remaining(&self) -> usize {
        self.bytes_in_pieces + self.tail.len()
    }

    fn chunk(&self) -> &[u8] {
        self.pieces.front().map_or(&self.tail[..], |piece| piece)
    }

    fn chunks_vectored<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        let tail = Some(&self.tail[..]).filter(|tail| !tail.is_empty());
        let chunks = self.pieces.iter().map(|piece| &piece[..]).chain(tail);
        let mut filled = 0;
        for (slice, chunk) in slices.iter_mut().zip(chunks) {
            *slice = IoSlice::new(chunk);
            filled += 1;
        }
        filled
    }

    fn advance(&mut self, mut bytes: usize) {
        self.sent_bytes += bytes;
        while let Some(piece) = self.pieces.front_mut() {
            let taken = bytes.min(piece.len());
            self.bytes_in_pieces -= taken;
            bytes -= taken;
            if taken < piece.len() {
                piece.advance(taken);
                return;
            }
            self.pieces.pop_front();
        }
        self.tail.advance(bytes);
    }
}
