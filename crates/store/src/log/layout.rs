//! The bytes of a commit, which lie in one stretch of the log.
//!
//! ```text
//! | head | parity | data ... | more changes ... | parity |
//! ```
//!
//! The head is a frame of one block, and has the changes too if they fit. So the position of a block's
//! data is known as soon as it is written, whatever joins the commit afterwards.
//!
//! In format 8 the first parity may cover the data too. Nothing says so: checksums show whether it has worked.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::BLOCK_BYTES;
use crate::contents::Cursor;
use crate::entry::narrow;
use crate::format::{self, CommitHead, FRAME_HEAD_BYTES, Position};

pub(crate) const HEAD_BLOCKS: u64 = 2;
/// Changes of up to this size go into the head, beside [`MOST_ZONE_RUNS`].
const INLINE_BYTES: usize = 2400;
pub(crate) const MOST_ZONE_RUNS: usize = 192;
/// The log is given so many zones before it needs them, so that a start can look beyond a damaged head.
pub(crate) const ZONES_AHEAD: u64 = 3;

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    pub(crate) chain: CommitHead,
    /// The log goes on in these. Only the head itself lies in zones that earlier commits have added.
    pub(crate) zones: Vec<Range<u32>>,
    pub(crate) data_blocks: u32,
    /// The length and the hash of the frame after the data.
    pub(crate) more: Option<(u32, u64)>,
}

/// As such it is also handed out, to be kept on another disk.
#[derive(Serialize, Deserialize)]
pub(crate) struct Commit {
    pub(crate) chain: CommitHead,
    pub(crate) zones: Vec<u32>,
    pub(crate) changes: Bytes,
    pub(crate) data: Vec<Bytes>,
}

pub(crate) fn cursor_at(commit: u64) -> Cursor {
    Cursor { commit, data: commit + HEAD_BLOCKS }
}

pub(crate) fn length(data_blocks: usize, change_bytes: usize) -> u64 {
    let more = (FRAME_HEAD_BYTES + change_bytes).div_ceil(BLOCK_BYTES) + 1;
    HEAD_BLOCKS + (data_blocks + if change_bytes > INLINE_BYTES { more } else { 0 }) as u64
}

/// Of the head and the data. Given that in place of any one of them, it is the one that was left out.
pub(crate) fn data_parity<'a>(blocks: impl IntoIterator<Item = &'a Bytes>) -> Bytes {
    Bytes::copy_from_slice(&format::parity_of(blocks.into_iter().map(|it| &it[..BLOCK_BYTES])))
}

impl Head {
    /// Of its commit, in blocks.
    pub(crate) fn length(&self) -> u64 {
        HEAD_BLOCKS + u64::from(self.data_blocks) + u64::from(self.more.map_or(0, |it| it.0))
    }
}

impl Commit {
    /// Its blocks, and where it ends.
    pub(crate) fn lay_out(&self, store_id: u64) -> (Vec<Bytes>, Position) {
        let more = (self.changes.len() > INLINE_BYTES)
            .then(|| format::frame_with_parity(!store_id, &(), &self.changes));
        let head = Head {
            chain: self.chain,
            zones: self
                .zones
                .chunk_by(|a, b| a + 1 == *b)
                .map(|it| it[0]..it[0] + narrow(it.len()))
                .collect(),
            data_blocks: narrow(self.data.len()),
            more: more.as_ref().map(|(frame, hash)| (narrow(frame.len() / BLOCK_BYTES), *hash)),
        };
        let inline = if more.is_some() { &[] } else { &self.changes[..] };
        let (frame, hash) = format::frame_with_parity(store_id, &head, inline);
        let more = more.into_iter().flat_map(|(frame, _)| blocks_of(frame));
        let blocks = Vec::from_iter(blocks_of(frame).chain(self.data.iter().cloned()).chain(more));
        let block = self.chain.start.block + blocks.len() as u64;
        (blocks, Position { block, hash })
    }
}

fn blocks_of(frame: Bytes) -> impl Iterator<Item = Bytes> {
    (0..frame.len()).step_by(BLOCK_BYTES).map(move |at| frame.slice(at..at + BLOCK_BYTES))
}
