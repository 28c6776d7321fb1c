//! A part of the map that is in memory.

use std::ops::Range;

use crate::VersionId;
use crate::older::contents::ALL_BLOCKS;
use crate::older::{Contents, Entry, Place};

/// Every version of some blocks. It borrows the store, so nothing changes while it is there.
pub struct View<'a> {
    contents: &'a Contents,
    blocks: Range<u32>,
}

impl<'a> View<'a> {
    pub(super) fn new(contents: &'a Contents, blocks: Range<u32>) -> View<'a> {
        let [start, end] = [blocks.start, blocks.end].map(|it| it.min(ALL_BLOCKS.end));
        View { contents, blocks: start..end }
    }

    pub fn blocks(&self) -> Range<u32> {
        self.blocks.clone()
    }

    fn checked(&self, block: u32) -> u32 {
        assert!(self.blocks.contains(&block), "block {block} has not been loaded");
        block
    }

    pub fn place(&self, version: VersionId, block: u32) -> Place {
        self.contents.place(version, self.checked(block))
    }

    /// What the version holds, even if that is unknown to its readers.
    pub fn entry(&self, version: VersionId, block: u32) -> Option<Entry> {
        self.contents.entry(version, self.checked(block))
    }

    /// Any version of `block` that this store has with that checksum.
    pub fn find(&self, block: u32, checksum: u32) -> Option<Entry> {
        self.contents.find(self.checked(block), checksum)
    }

    /// The blocks for which [`Self::place`] is a slot, in order.
    pub fn slots(&self, version: VersionId) -> Vec<(u32, Entry)> {
        self.contents.slots_in(version, self.blocks.clone())
    }
}
