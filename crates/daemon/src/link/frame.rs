//! Frames: how messages of different urgency share one connection.
//!
//! ```text
//! byte 0      0..=2: a piece of a message in that lane; plus 0x80 on its last piece
//!             0x10: ready, 0x11: confirm, 0x14: call (see `rendezvous`); these are empty
//!             0x12: the proof of a new key (see `key_proof`); 0x13, empty: it has been noted
//!             0x15: padding, 0x16: its end (see `packets`); these are empty
//! bytes 1..4  the length of what follows, big-endian; at most 64 KiB
//! ```
//!
//! A frame of one lane is sent only while all more urgent lanes are empty, and they are handed on in
//! that order too. So a message can overtake those of later lanes, and never one of its own or an
//! earlier lane.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use twinvol_mirror::{Lane, MAX_MESSAGE_BYTES};

pub const MAX_FRAME_BYTES: usize = 64 << 10;
/// With the frame that overshoots it, this is about what the peer reads in a turn.
const BULK_BYTES: usize = 200 << 10;
const HEADER_BYTES: usize = 4;
const MOST_FORESEEN_BYTES: usize = 2 << 20;
/// Short writes lie one after another in allocations of this size. The event loop reads them in that order,
/// and frees few allocations of the courier's.
const SLAB_BYTES: usize = 64 << 10;
const SHORT_WRITE_BYTES: Range<usize> = 1 << 10..SLAB_BYTES / 3;
const LANES: usize = Lane::Bulk as usize + 1;
const LAST: u8 = 0x80;
const KEY_PROOF: [u8; HEADER_BYTES] = [0x12, 0, 0, 96];
pub const KEY_PROOF_BYTES: usize = KEY_PROOF[3] as usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    Ready = 0x10,
    Confirm = 0x11,
    KeyNoted = 0x13,
    Call = 0x14,
    Pad = 0x15,
    Padded = 0x16,
}

impl Signal {
    pub fn frame(self) -> [u8; HEADER_BYTES] {
        [self as u8, 0, 0, 0]
    }
}

/// A short message, for a connection that has no outbox yet.
pub(super) fn whole(message: &[u8]) -> Vec<u8> {
    let (mut outbox, mut frames) = (Outbox::default(), BytesMut::new());
    outbox.push(Lane::Control, vec![Bytes::copy_from_slice(message)]);
    outbox.take(&mut frames, usize::MAX);
    frames.into()
}

#[derive(Debug, PartialEq, Eq)]
pub enum Received {
    Signal(Signal),
    KeyProof(Bytes),
    Message(Bytes),
}

impl Received {
    /// About as many as it took on the link.
    pub(super) fn bytes(&self) -> usize {
        HEADER_BYTES
            + match self {
                Received::Signal(_) => 0,
                Received::KeyProof(bytes) | Received::Message(bytes) => bytes.len(),
            }
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("the other node sent a malformed frame ({0:02x?})")]
    Malformed([u8; HEADER_BYTES]),
    #[error("the other node sent a message of more than {MAX_MESSAGE_BYTES} bytes")]
    MessageTooLong,
}

#[derive(Default)]
pub struct Outbox {
    /// Whole frames that are the link's own business. They go before any lane.
    own: VecDeque<Vec<u8>>,
    lanes: [Queue; LANES],
}

#[derive(Default)]
struct Queue {
    parts: VecDeque<Bytes>,
    /// How much of each message is still in `parts`.
    unsent: VecDeque<usize>,
}

impl Outbox {
    pub fn push(&mut self, lane: Lane, parts: Vec<Bytes>) {
        let queue = &mut self.lanes[lane as usize];
        queue.unsent.push_back(parts.iter().map(Bytes::len).sum());
        queue.parts.extend(parts.into_iter().filter(|part| !part.is_empty()));
    }

    /// Takes over all of a later one. If that has begun a message, this one is empty.
    pub(super) fn append(&mut self, later: &mut Outbox) {
        self.own.append(&mut later.own);
        for (queue, later) in self.lanes.iter_mut().zip(&mut later.lanes) {
            queue.parts.append(&mut later.parts);
            queue.unsent.append(&mut later.unsent);
        }
    }

    pub fn push_signal(&mut self, signal: Signal) {
        self.own.push_back(signal.frame().into());
    }

    pub fn push_key_proof(&mut self, proof: [u8; KEY_PROOF_BYTES]) {
        self.own.push_back(of_key_proof(proof));
    }

    pub fn is_empty(&self) -> bool {
        self.own.is_empty() && self.lanes.iter().all(|queue| queue.unsent.is_empty())
    }

    /// Adds frames of the clients' lanes to `out` until it has `enough` bytes, which the last frame
    /// may overshoot.
    pub fn take(&mut self, out: &mut BytesMut, enough: usize) {
        out.extend_from_slice(&self.own.pop_front().unwrap_or_default());
        for lane in [Lane::Control, Lane::Writes] {
            while out.len() < enough && self.lanes[lane as usize].take_frame(lane as u8, out) {}
        }
    }

    /// Like [`Self::take`], for a link that is about to be reset.
    pub fn take_control(&mut self, out: &mut BytesMut, enough: usize) {
        let lane = Lane::Control;
        while out.len() < enough && self.lanes[lane as usize].take_frame(lane as u8, out) {}
    }

    /// Adds a few frames of resync, unless something more urgent is waiting.
    pub fn take_bulk(&mut self, out: &mut BytesMut) {
        let [control, writes, bulk] = &mut self.lanes;
        if control.unsent.is_empty() && writes.unsent.is_empty() {
            while out.len() < BULK_BYTES && bulk.take_frame(Lane::Bulk as u8, out) {}
        }
    }
}

impl Queue {
    fn take_frame(&mut self, mut kind: u8, out: &mut BytesMut) -> bool {
        let Some(unsent) = self.unsent.front_mut() else { return false };
        let mut length = MAX_FRAME_BYTES.min(*unsent);
        *unsent -= length;
        if *unsent == 0 {
            self.unsent.pop_front();
            kind |= LAST;
        }
        out.put_u8(kind);
        out.put_uint(length as u64, HEADER_BYTES - 1);
        while length > 0 {
            let part = self.parts.front_mut().expect("the parts add up to what is unsent");
            let taken = length.min(part.len());
            out.extend_from_slice(&part[..taken]);
            part.advance(taken);
            length -= taken;
            if part.is_empty() {
                self.parts.pop_front();
            }
        }
        true
    }
}

/// Holds at most one unfinished message in each lane.
#[derive(Default)]
pub struct Inbox {
    header: [u8; HEADER_BYTES],
    header_filled: usize,
    /// Of the frame in `header`, once that is whole.
    payload_left: usize,
    unfinished: [Vec<u8>; LANES],
    unfinished_proof: Vec<u8>,
    slab: BytesMut,
    /// The frame in `header` is a whole message, and goes there.
    is_for_slab: bool,
    /// The last message that took several frames. The next is given as much room at once.
    long_message_bytes: usize,
    received: VecDeque<Received>,
    /// These come after all of those, and the last after these.
    writes: VecDeque<Received>,
    bulk: VecDeque<Received>,
}

impl Inbox {
    /// The input may be cut anywhere. After an error, the connection is of no further use.
    pub fn feed(&mut self, mut input: &[u8]) -> Result<(), FrameError> {
        while !input.is_empty() {
            if self.header_filled < HEADER_BYTES {
                self.header[self.header_filled] = input.get_u8();
                self.header_filled += 1;
                if self.header_filled < HEADER_BYTES || !self.begin_frame()? {
                    continue;
                }
            }
            let (payload, rest) = input.split_at(self.payload_left.min(input.len()));
            input = rest;
            self.payload_left -= payload.len();
            if self.is_for_slab {
                self.slab.extend_from_slice(payload);
                if self.payload_left == 0 {
                    (self.header_filled, self.is_for_slab) = (0, false);
                    self.writes.push_back(Received::Message(self.slab.split().freeze()));
                }
                continue;
            }
            let message = match self.header {
                KEY_PROOF => &mut self.unfinished_proof,
                [kind, ..] => &mut self.unfinished[usize::from(kind & !LAST)],
            };
            message.extend_from_slice(payload);
            if self.payload_left == 0 {
                self.header_filled = 0;
                if self.header == KEY_PROOF {
                    self.received.push_back(Received::KeyProof(std::mem::take(message).into()));
                } else if self.header[0] & LAST != 0 {
                    if message.len() > MAX_FRAME_BYTES {
                        self.long_message_bytes = message.len().min(MOST_FORESEEN_BYTES);
                    }
                    let queues: [_; LANES] = [&mut self.received, &mut self.writes, &mut self.bulk];
                    let queue = queues
                        .into_iter()
                        .nth(usize::from(self.header[0] & !LAST))
                        .expect("it has a lane");
                    queue.push_back(Received::Message(std::mem::take(message).into()));
                }
            }
        }
        Ok(())
    }

    /// These were received before any that it has.
    pub(super) fn put_first(&mut self, earlier: &mut VecDeque<Received>) {
        earlier.append(&mut self.received);
        std::mem::swap(&mut self.received, earlier);
    }

    pub fn pop(&mut self) -> Option<Received> {
        self.pop_urgent().or_else(|| self.bulk.pop_front())
    }

    /// Leaves the resync's messages.
    pub(super) fn pop_urgent(&mut self) -> Option<Received> {
        self.pop_control().or_else(|| self.writes.pop_front())
    }

    /// Leaves the writes too.
    pub(super) fn pop_control(&mut self) -> Option<Received> {
        self.received.pop_front()
    }

    pub fn is_empty(&self) -> bool {
        self.received.is_empty() && self.writes.is_empty() && self.bulk.is_empty()
    }

    /// Returns whether the frame is more than a signal.
    fn begin_frame(&mut self) -> Result<bool, FrameError> {
        let signals = [
            Signal::Ready,
            Signal::Confirm,
            Signal::KeyNoted,
            Signal::Call,
            Signal::Pad,
            Signal::Padded,
        ];
        if let Some(signal) = signals.into_iter().find(|signal| signal.frame() == self.header) {
            self.received.extend((signal != Signal::Pad).then_some(Received::Signal(signal)));
            self.header_filled = 0;
            return Ok(false);
        }
        if self.header == KEY_PROOF {
            self.payload_left = KEY_PROOF_BYTES;
            return Ok(true);
        }
        let length = (u32::from_be_bytes(self.header) & 0xff_ffff) as usize;
        let message = self.unfinished.get_mut(usize::from(self.header[0] & !LAST));
        let message = message.filter(|_| length <= MAX_FRAME_BYTES);
        let message = message.ok_or(FrameError::Malformed(self.header))?;
        if message.len() + length > MAX_MESSAGE_BYTES {
            return Err(FrameError::MessageTooLong);
        }
        let begins_long_one = message.is_empty() && self.header[0] & LAST == 0;
        self.is_for_slab = message.is_empty()
            && self.header[0] == LAST | Lane::Writes as u8
            && SHORT_WRITE_BYTES.contains(&length);
        if !self.is_for_slab {
            message.reserve(length + if begins_long_one { self.long_message_bytes } else { 0 });
        } else if self.slab.capacity() < length {
            self.slab.reserve(SLAB_BYTES);
        }
        self.payload_left = length;
        Ok(true)
    }
}

pub(super) fn of_key_proof(proof: [u8; KEY_PROOF_BYTES]) -> Vec<u8> {
    [&KEY_PROOF[..], &proof].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_overtakes_resync_that_is_half_sent() {
        let bulk: Bytes = (0..=250).cycle().take(400_000).collect();
        let (mut outbox, mut wire) = (Outbox::default(), BytesMut::new());
        outbox.push(Lane::Bulk, vec![bulk.slice(..7), Bytes::new(), bulk.slice(7..)]);
        outbox.push(Lane::Bulk, vec![]);
        outbox.take_bulk(&mut wire);
        outbox.push(Lane::Writes, vec!["write".into()]);
        outbox.push(Lane::Control, vec!["beat".into()]);
        while !outbox.is_empty() {
            let mut more = BytesMut::new();
            outbox.take_bulk(&mut more);
            outbox.take(&mut more, 1 << 20);
            wire.extend(more);
        }
        for cut in [1, 3, 4096, wire.len()] {
            let mut inbox = Inbox::default();
            wire.chunks(cut).for_each(|piece| inbox.feed(piece).unwrap());
            let expected = ["beat".into(), "write".into(), bulk.clone(), Bytes::new()];
            assert!(std::iter::from_fn(|| inbox.pop()).eq(expected.map(Received::Message)));
        }
    }

    #[test]
    fn a_key_proof_passes_between_the_frames_of_a_message() {
        let write = Bytes::from(vec![1; MAX_FRAME_BYTES + 1]);
        let (mut outbox, mut inbox, mut wire) =
            (Outbox::default(), Inbox::default(), BytesMut::new());
        outbox.push(Lane::Writes, vec![write.clone()]);
        outbox.take(&mut wire, 1);
        outbox.push_key_proof([2; _]);
        outbox.take(&mut wire, usize::MAX);
        wire.chunks(7).for_each(|piece| inbox.feed(piece).unwrap());
        assert_eq!(inbox.pop(), Some(Received::KeyProof(vec![2; KEY_PROOF_BYTES].into())));
        assert_eq!(inbox.pop(), Some(Received::Message(write)));
    }

    #[test]
    fn writes_of_any_length_keep_their_order_and_their_bytes() {
        let lengths = [4124, 20, 16_412, MAX_FRAME_BYTES + 4124, 1024, 30_000, 8220];
        let write = |(byte, length)| Bytes::from(vec![byte; length]);
        let writes = Vec::from_iter((0..50).zip(lengths.into_iter().cycle()).map(write));
        let (mut outbox, mut wire) = (Outbox::default(), BytesMut::new());
        writes.iter().for_each(|write| outbox.push(Lane::Writes, vec![write.clone()]));
        outbox.take(&mut wire, usize::MAX);
        for cut in [1, 4096, wire.len()] {
            let mut inbox = Inbox::default();
            wire.chunks(cut).for_each(|piece| inbox.feed(piece).unwrap());
            let expected = writes.iter().cloned().map(Received::Message);
            assert!(std::iter::from_fn(|| inbox.pop()).eq(expected));
        }
    }

    #[test]
    fn a_message_that_never_ends_is_refused() {
        let frame = [&[1, 1, 0, 0][..], &[0; MAX_FRAME_BYTES]].concat();
        let mut inbox = Inbox::default();
        (0..MAX_MESSAGE_BYTES / MAX_FRAME_BYTES).for_each(|_| inbox.feed(&frame).unwrap());
        assert_eq!(inbox.feed(&frame), Err(FrameError::MessageTooLong));
    }

    #[test]
    fn unknown_lanes_and_long_frames_are_refused() {
        for header in [[3, 0, 0, 0], [0, 1, 0, 1], [0x10, 0, 0, 1], [0x12, 0, 0, 95]] {
            assert_eq!(Inbox::default().feed(&header), Err(FrameError::Malformed(header)));
        }
    }
}
