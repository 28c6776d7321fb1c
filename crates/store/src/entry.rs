//! Where things are: a block of a file, a slot, a block's data, and sets of a file's units.

use std::ops::{Index, IndexMut, Range};

use serde::{Deserialize, Serialize};

use crate::BLOCK_BYTES;
use crate::BlockSet;
use crate::disk::File;

/// For a count that is bounded by the blocks of a volume or of a file.
pub(crate) fn narrow(count: impl TryInto<u32>) -> u32 {
    count.try_into().unwrap_or(u32::MAX)
}

pub(crate) fn overlap(a: &Range<u32>, b: &Range<u32>) -> Range<u32> {
    let start = a.start.max(b.start);
    start..a.end.min(b.end).max(start)
}

/// A block of a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Address {
    pub(crate) file: File,
    pub(crate) block: u32,
}

impl Address {
    pub(crate) fn offset(self) -> u64 {
        crate::offset_of(self.block)
    }

    pub(crate) fn precedes(self, next: Address) -> bool {
        self.file == next.file && self.block.checked_add(1) == Some(next.block)
    }
}

/// A disk that can read none of the superblocks reads nothing for now.
pub(crate) const SUPERBLOCKS: [Address; 2] =
    [Address { file: File::Blocks, block: 0 }, Address { file: File::Blocks, block: 1 }];
/// From format 8 on.
pub(crate) const TWIN_SUPERBLOCK: Address = Address { file: File::LogTwin, block: 0 };

/// Keeps a lost block's place in the log. It is not zeros, since a failing disk may return those.
pub(crate) static LOST: [u8; BLOCK_BYTES] = [b'?'; BLOCK_BYTES];

pub(crate) const SLOT_FILES: [File; 2] = [File::Blocks, File::MoreBlocks];

/// The index of a file among [`SLOT_FILES`], above 32 bits for a block of it. A page has room for 38.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Slot(pub(crate) u64);

impl Slot {
    pub(crate) fn at(file: File, block: u32) -> Slot {
        Slot(u64::from(file == File::MoreBlocks) << 32 | u64::from(block))
    }

    pub(crate) fn address(self) -> Address {
        let block = narrow(self.0 & u64::from(u32::MAX));
        Address { file: SLOT_FILES[usize::from(self.0 >> 32 != 0)], block }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Location {
    /// The slot that lies in order with its neighbours'. A block has one at most.
    Home(Slot),
    /// Another version's data was in its home.
    Away(Slot),
    /// A position in the log. No page has one.
    Logged(u64),
    /// Its page is damaged beyond mending.
    Forgotten,
}

/// One block's data. Versions *share* a block if they have equal ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Data {
    pub(crate) at: Location,
    pub(crate) checksum: u32,
}

/// A block's number and checksum, which stay the same wherever its data moves.
pub(crate) type Name = (u32, u32);

/// Where a block's data is, and what it must look like. Data moves, so it is good until the next poll.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub(crate) source: Source,
    pub checksum: u32,
    /// Reads try this place too: see [`unmoved`](crate::unmoved).
    pub(crate) left_at: Option<Address>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Disk(Address),
    /// A position in a commit that is not durable yet.
    Unwritten(u64),
    Nowhere,
}

/// What a version has for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Zero,
    Slot(Entry),
    /// See [`Set::Unknown`](crate::Set::Unknown).
    Unknown,
}

/// Some of each file's units: slots, zones, cells, or the blocks of a checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Units([BlockSet; File::MAIN.len()]);

impl Units {
    pub(crate) fn of(file: File, units: BlockSet) -> Units {
        let mut all = Units::default();
        all[file] = units;
        all
    }

    pub(crate) fn add(&mut self, other: &Units) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| ours.union_with(theirs));
    }

    pub(crate) fn subtract(&mut self, other: &Units) {
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| ours.subtract(theirs));
    }

    pub(crate) fn add_slots(&mut self, slots: &mut Vec<Slot>) {
        slots.sort_unstable();
        for run in slots.chunk_by(|a, b| a.address().precedes(b.address())) {
            let Address { file, block } = run[0].address();
            self[file].insert_range(block..block.saturating_add(narrow(run.len())));
        }
        slots.clear();
    }

    pub(crate) fn slots(&self) -> u64 {
        SLOT_FILES.iter().map(|&file| self[file].len()).sum()
    }
}

impl Index<File> for Units {
    type Output = BlockSet;

    fn index(&self, file: File) -> &BlockSet {
        &self.0[file as usize]
    }
}

impl IndexMut<File> for Units {
    fn index_mut(&mut self, file: File) -> &mut BlockSet {
        &mut self.0[file as usize]
    }
}
