//! Sealed frames between the two nodes.
//!
//! ```text
//! frame:   length (4) | entries, sealed | tag (16)
//! entry:   number (8) | length (8) | data        the leader's number is an offset, the follower's a count
//! ```

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bytes::{Buf, BufMut};

use crate::socket::Socket;

const FRAME_BYTES: usize = 64 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();

pub(crate) struct Link {
    pub socket: Socket,
    key: LessSafeKey,
    sealed: u64,
    opened: u64,
    /// Where the frame that is being filled begins in the output.
    filling: Option<usize>,
}

fn next_nonce(count: &mut u64) -> Nonce {
    let mut bytes = [0; 12];
    *count += 2;
    bytes[..8].copy_from_slice(&count.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

impl Link {
    pub(crate) fn new(socket: Socket, leads: bool) -> Link {
        // Only the cipher's cost matters.
        let key = UnboundKey::new(&AES_128_GCM, &[7; 16]).expect("that is its length");
        let (sealed, opened) = (leads.into(), (!leads).into());
        Link { socket, key: LessSafeKey::new(key), sealed, opened, filling: None }
    }

    pub(crate) fn add_write(&mut self, offset: u64, data: &[u8]) {
        let pieces = (offset..).step_by(FRAME_BYTES).zip(data.chunks(FRAME_BYTES));
        pieces.for_each(|(offset, piece)| self.add(offset, piece));
    }

    pub(crate) fn add(&mut self, number: u64, data: &[u8]) {
        let output = &mut self.socket.output;
        let start = *self.filling.get_or_insert_with(|| {
            output.put_u32(0);
            output.len() - LENGTH_BYTES
        });
        output.put_u64(number);
        output.put_u64(data.len() as u64);
        output.put_slice(data);
        if output.len() - start >= FRAME_BYTES {
            self.seal();
        }
    }

    fn seal(&mut self) {
        let Some(start) = self.filling.take() else { return };
        let (output, nonce) = (&mut self.socket.output, next_nonce(&mut self.sealed));
        let entries = &mut output[start + LENGTH_BYTES..];
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::empty(), entries);
        output.put_slice(tag.expect("a frame is short").as_ref());
        let length = u32::try_from(output.len() - start).expect("a frame is short");
        (&mut output[start..]).put_u32(length);
    }

    pub(crate) fn send(&mut self) {
        self.seal();
        self.socket.send();
    }

    /// `None` if no whole frame has come.
    pub(crate) fn take_frame(&mut self, mut each: impl FnMut(u64, &[u8])) -> Option<()> {
        let length = self.socket.peek(LENGTH_BYTES)?.get_u32() as usize;
        let sealed = &mut self.socket.take(length)?[LENGTH_BYTES..];
        let opened = self.key.open_in_place(next_nonce(&mut self.opened), Aad::empty(), sealed);
        let mut entries: &[u8] = opened.expect("the peer has sealed it");
        while !entries.is_empty() {
            let (number, length) = (entries.get_u64(), entries.get_u64().try_into().ok()?);
            each(number, entries.split_off(..length)?);
        }
        Some(())
    }
}
