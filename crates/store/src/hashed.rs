//! Blocks' hashes, which a driver may work out so that the store's thread need not touch the data.
//!
//! It appends [`HASH_BYTES`] for each block to the [outcome](crate::disk::Outcome) of a transfer. It never knows what
//! they should be: the store compares them, and works out itself those that do not come. See journal/off-the-loop.md.

use bytes::Bytes;

use crate::disk::{File, Op, Outcome};
use crate::{BLOCK_BYTES, checksum};

pub const HASH_BYTES: usize = 4;

impl Op {
    /// Whether the store has a use for the hashes of what this transfers.
    pub fn wants_hashes(&self) -> bool {
        match self {
            Op::Read { file, .. } => matches!(file, File::Log | File::Blocks | File::MoreBlocks),
            Op::Write { file, parts, .. } => {
                matches!(file, File::Blocks | File::MoreBlocks)
                    && parts.iter().all(|it| it.len() == BLOCK_BYTES)
            }
            _ => false,
        }
    }

    /// The outcome as a driver that hashes would give it.
    pub fn with_hashes(&self, outcome: Outcome) -> Outcome {
        let read = outcome?;
        let blocks = match self {
            _ if !self.wants_hashes() => return Ok(read),
            Op::Write { parts, .. } => &parts[..],
            _ => std::slice::from_ref(&read),
        };
        let hashes = blocks.iter().flat_map(|it| hashes(it)).flatten();
        Ok([&read[..], &Vec::from_iter(hashes)].concat().into())
    }
}

/// Of each of these blocks.
pub fn hashes(blocks: &[u8]) -> impl Iterator<Item = [u8; HASH_BYTES]> {
    blocks.chunks_exact(BLOCK_BYTES).map(|it| checksum(0, it).to_le_bytes())
}

/// One block that has been read or written.
#[derive(Clone, Default)]
pub(crate) struct Hashed {
    pub(crate) data: Bytes,
    hash: Option<u32>,
}

impl From<Bytes> for Hashed {
    fn from(data: Bytes) -> Hashed {
        Hashed { data, hash: None }
    }
}

impl Hashed {
    /// The block with this index in its transfer. `appended` is what the driver has added to the outcome.
    pub(crate) fn new(data: Bytes, index: usize, appended: &[u8]) -> Hashed {
        Hashed { data, hash: appended.as_chunks().0.get(index).copied().map(u32::from_le_bytes) }
    }

    /// As the volume's block with that number.
    pub(crate) fn checksum(&self, block: u32) -> u32 {
        self.hash.map_or_else(|| checksum(block, &self.data), |hash| hash ^ block)
    }
}
