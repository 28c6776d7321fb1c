//! Data that names the write it came from.
//!
//! Every 512-byte sector holds its write's tag and its own offset, followed by noise drawn from
//! those and the run. So it cannot be compressed or deduplicated, and a sector that is torn,
//! damaged, misplaced or left by another run is told apart from every write.

use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};

use fastrand::Rng;
use serde::{Deserialize, Serialize};

pub const SECTOR_BYTES: usize = 512;
pub const SECTORS_PER_BLOCK: u32 = 8;
pub const BLOCK_BYTES: usize = SECTOR_BYTES * SECTORS_PER_BLOCK as usize;

const OFFSET: std::ops::Range<usize> = 4..12;
const PLAIN: u64 = u64::from_be_bytes(*b"no noise");

static SALT: OnceLock<u64> = OnceLock::new();

/// What a sector or a block holds: the data of one write, or one of the constants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Tag(pub u32);

impl Tag {
    pub const ZEROS: Tag = Tag(0);
    /// Bytes that no client wrote to this place.
    pub const GARBAGE: Tag = Tag(u32::MAX);
    /// Reading it failed. In an expectation: anything will do.
    pub const UNKNOWN: Tag = Tag(u32::MAX - 1);

    /// Unique in the process.
    pub fn fresh() -> Tag {
        static NEXT: AtomicU32 = AtomicU32::new(1);
        let tag = Tag(NEXT.fetch_add(1, Ordering::Relaxed));
        assert_ne!(tag, Tag::UNKNOWN, "one process cannot make so many writes");
        tag
    }

    /// A torn block is garbage.
    pub fn of_block(sectors: &[Tag]) -> Tag {
        if sectors.iter().all(|tag| *tag == sectors[0]) { sectors[0] } else { Tag::GARBAGE }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        match *self {
            Tag::ZEROS => write!(to, "zeros"),
            Tag::GARBAGE => write!(to, "garbage"),
            Tag::UNKNOWN => write!(to, "nothing readable"),
            Tag(tag) => write!(to, "write {tag}"),
        }
    }
}

/// Makes and recognises the data of one run. Offsets are in bytes, and those of whole sectors.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Content {
    pub salt: u64,
}

impl Content {
    /// For data that no other process has to recognise.
    pub fn of_this_process() -> Content {
        Content { salt: *SALT.get_or_init(|| Rng::new().u64(..)) }
    }

    /// Each block of this process's data is then one word, over and over: its tag and its number.
    pub fn make_plain() {
        SALT.set(PLAIN).expect("no data has been made yet");
    }

    pub fn make(self, tag: Tag, offset: u64, bytes: usize) -> Vec<u8> {
        let mut data = vec![0; bytes];
        self.fill(tag, offset, &mut data);
        data
    }

    pub fn fill(self, tag: Tag, offset: u64, data: &mut [u8]) {
        if tag == Tag::ZEROS {
            return data.fill(0);
        }
        let of_write = Rng::with_seed(self.salt ^ u64::from(tag.0) << 32).u64(..);
        for (offset, sector) in (offset..).step_by(SECTOR_BYTES).zip(data.chunks_mut(SECTOR_BYTES))
        {
            if self.salt == PLAIN {
                let word = u64::from(tag.0) | (offset / BLOCK_BYTES as u64) << 32;
                sector.as_chunks_mut().0.fill(word.to_le_bytes());
                continue;
            }
            Rng::with_seed(of_write ^ offset).fill(sector);
            sector[..4].copy_from_slice(&tag.0.to_le_bytes());
            sector[OFFSET].copy_from_slice(&offset.to_le_bytes());
        }
    }

    /// Whether this begins with a sector of some write, wherever it was found.
    pub fn is_data(self, found: &[u8]) -> bool {
        found.get(..SECTOR_BYTES).is_some_and(|sector| {
            let offset = u64::from_le_bytes(sector[OFFSET].try_into().expect("eight bytes"));
            offset < 1 << 63
                && !matches!(self.identify(offset, sector)[0], Tag::ZEROS | Tag::GARBAGE)
        })
    }

    /// The write and the block of the volume from which [`Self::fill`] would make exactly these bytes.
    pub fn name_of_block(self, found: &[u8; BLOCK_BYTES]) -> Option<(Tag, u32)> {
        let offset = u64::from_le_bytes(found[OFFSET].try_into().expect("eight bytes"));
        let block = u32::try_from(offset / BLOCK_BYTES as u64).ok()?;
        let tag = Tag::of_block(&self.identify(u64::from(block) * BLOCK_BYTES as u64, found));
        (!matches!(tag, Tag::ZEROS | Tag::GARBAGE)).then_some((tag, block))
    }

    /// What each sector holds.
    pub fn identify(self, offset: u64, data: &[u8]) -> Vec<Tag> {
        let mut genuine = [0; SECTOR_BYTES];
        let identify = |(offset, sector): (u64, &[u8])| {
            let tag = Tag(u32::from_le_bytes([sector[0], sector[1], sector[2], sector[3]]));
            self.fill(tag, offset, &mut genuine);
            if sector == genuine { tag } else { Tag::GARBAGE }
        };
        (offset..).step_by(SECTOR_BYTES).zip(data.chunks(SECTOR_BYTES)).map(identify).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_exact_bytes_in_their_own_place_are_recognised() {
        let content = Content { salt: 5 };
        let mut data = content.make(Tag(9), 8192, 1024);
        assert_eq!(content.identify(8192, &data), [Tag(9); 2]);
        assert_eq!(content.identify(8704, &data), [Tag::GARBAGE; 2]);
        assert_eq!(content.identify(8192 + (1 << 41), &data), [Tag::GARBAGE; 2]);
        assert_eq!(Content { salt: 6 }.identify(8192, &data), [Tag::GARBAGE; 2]);
        data[700] ^= 1;
        assert!(content.is_data(&data) && !content.is_data(&data[512..]));
        assert_eq!(content.identify(8192, &data), [Tag(9), Tag::GARBAGE]);
        data[..516].fill(0);
        assert_eq!(content.identify(8192, &data), [Tag::ZEROS, Tag::GARBAGE]);
    }
}
