//! A block that has been read. Each is checked against its entry, and damage is never returned as data.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;

use super::cache::Pin;
use crate::disk::Disk;
use crate::entry::{Entry, Source};
use crate::hashed::Hashed;
use crate::io::gather::gather_now;
use crate::io::retries::reread;

#[derive(Clone, Debug)]
pub struct Block {
    pub number: u32,
    pub entry: Entry,
    /// `None` if the block is damaged or the disk cannot read it.
    pub data: Option<Bytes>,
    pub(crate) pin: Arc<Pin>,
}

impl Block {
    /// In the order of their numbers, and as yet without data.
    pub(crate) fn all(mut entries: Vec<(u32, Entry)>) -> Vec<Block> {
        entries.sort_by_key(|&(number, _)| number);
        let pin = Pin::new(entries.iter().map(|&(number, _)| number).collect());
        let block = |(number, entry)| Block { number, entry, data: None, pin: pin.clone() };
        entries.into_iter().map(block).collect()
    }

    /// Takes `data` if that is what it should be.
    pub(crate) fn offer(&mut self, data: Option<impl Into<Hashed>>) {
        let is_right = |it: &Hashed| it.checksum(self.number) == self.entry.checksum;
        self.data = self.data.take().or_else(|| Some(data.map(Into::into).filter(is_right)?.data));
    }
}

/// Reads from a store that is not running. Returns the blocks in the order of their numbers, and
/// how many of them the disk failed to read at all.
pub fn read_now(disk: &mut dyn Disk, entries: Vec<(u32, Entry)>) -> (Vec<Block>, usize) {
    let mut blocks = Block::all(entries);
    let read_the_rest = || {
        let mut places = Vec::new();
        for (index, block) in blocks.iter().enumerate().filter(|it| it.1.data.is_none()) {
            if let Source::Disk(address) = block.entry.source {
                places
                    .extend([address].into_iter().chain(block.entry.left_at).map(|it| (index, it)));
            }
        }
        let (indexes, addresses): (Vec<_>, _) = places.into_iter().unzip();
        // Each that is still bad, and whether the disk has failed to read it.
        let mut bad = BTreeMap::<usize, bool>::new();
        for (index, found) in indexes.into_iter().zip(gather_now(disk, addresses)) {
            *bad.entry(index).or_default() |= found.is_err();
            blocks[index].offer(found.ok());
        }
        bad.retain(|&index, _| blocks[index].data.is_none());
        bad
    };
    let unreadable = reread(read_the_rest, BTreeMap::is_empty).values().filter(|&&it| it).count();
    (blocks, unreadable)
}
