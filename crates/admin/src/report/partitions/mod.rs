//! Reads a GPT or MBR partition table, so that `diff` can say whose file system was written.
//!
//! Whoever can write to the volume wrote the table, so nothing in it is trusted: at most
//! `MAX_BLOCKS` are read, every partition lies inside the volume, and names are printable. A
//! table only ever describes. No verdict or merge depends on one.

mod gpt;
mod mbr;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinvol_store::BLOCK_BYTES;

/// Each may cost a round trip to the other node. An ordinary GPT takes five.
const MAX_BLOCKS: usize = 96;
const MAX_PARTITIONS: u32 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Scheme {
    Gpt,
    Mbr,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Table {
    pub scheme: Scheme,
    pub partitions: Vec<Partition>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Partition {
    /// As Linux numbers it.
    pub number: u32,
    /// Empty if it has none.
    pub name: String,
    pub bytes: Range<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damage {
    #[error("a block of it is missing or damaged on that node")]
    Unreadable,
    #[error("its checksums are wrong")]
    Checksum,
    #[error("it points outside the volume")]
    OutOfRange,
    #[error("it is too long, or goes round in a circle")]
    TooLong,
    #[error("it is malformed")]
    Malformed,
}

/// `read_block` gives `None` for a block that cannot be had. `Ok(None)` means that there is no table.
pub fn read(
    size_bytes: u64,
    read_block: &mut dyn FnMut(u32) -> Option<Bytes>,
) -> Result<Option<Table>, Damage> {
    let mut volume = Volume { size_bytes, read_block, seen: HashMap::new() };
    let (scheme, partitions) = match mbr::first_sector(&mut volume)? {
        mbr::Found::Nothing => return Ok(None),
        mbr::Found::Protective => (Scheme::Gpt, gpt::partitions(&mut volume)?),
        mbr::Found::Primary(records) => (Scheme::Mbr, mbr::partitions(&mut volume, &records)?),
    };
    Ok(Some(Table { scheme, partitions }))
}

struct Volume<'a> {
    size_bytes: u64,
    read_block: &'a mut dyn FnMut(u32) -> Option<Bytes>,
    seen: HashMap<u32, Option<Bytes>>,
}

impl Volume<'_> {
    /// The bytes of `count` sectors from `first` on.
    fn span(&self, first: u64, count: u64, sector_bytes: u64) -> Result<Range<u64>, Damage> {
        let end = first.checked_add(count).and_then(|end| end.checked_mul(sector_bytes));
        let end = end.filter(|&end| end <= self.size_bytes).ok_or(Damage::OutOfRange)?;
        Ok(first * sector_bytes..end)
    }

    /// `bytes` comes from [`Self::span`].
    fn read(&mut self, bytes: Range<u64>) -> Result<Vec<u8>, Damage> {
        const BLOCK: u64 = BLOCK_BYTES as u64;
        let mut data = Vec::new();
        for block in bytes.start / BLOCK..bytes.end.div_ceil(BLOCK) {
            let number = u32::try_from(block).map_err(|_| Damage::OutOfRange)?;
            let has_read_enough = self.seen.len() >= MAX_BLOCKS;
            let content = match self.seen.entry(number) {
                Entry::Occupied(seen) => seen.into_mut(),
                Entry::Vacant(_) if has_read_enough => return Err(Damage::TooLong),
                Entry::Vacant(unseen) => unseen.insert((self.read_block)(number)),
            };
            let content = content.as_ref().ok_or(Damage::Unreadable)?;
            let within = |at: u64| at.saturating_sub(block * BLOCK).min(BLOCK) as usize;
            data.extend_from_slice(&content[within(bytes.start)..within(bytes.end)]);
        }
        Ok(data)
    }
}
