//! A block that has been read. Each is checked against its entry, and damage is never returned as data.

use std::sync::Arc;

use bytes::Bytes;

use super::cache::Pin;
use crate::checksum;
use crate::disk::Disk;
use crate::entry::{Entry, Source};
use crate::io::gather::gather_now;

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
    pub(crate) fn offer(&mut self, data: Option<Bytes>) {
        let is_right = |data: &Bytes| checksum(self.number, data) == self.entry.checksum;
        self.data = self.data.take().or_else(|| data.filter(is_right));
    }
}

/// Reads from a store that is not running. Returns the blocks in the order of their numbers, and
/// how many of them the disk failed to read at all.
pub fn read_now(disk: &mut dyn Disk, entries: Vec<(u32, Entry)>) -> (Vec<Block>, usize) {
    let mut blocks = Block::all(entries);
    let on_disk = blocks.iter_mut().filter_map(|block| match block.entry.source {
        Source::Disk(address) => Some((address, block)),
        _ => None,
    });
    let (addresses, wanted): (_, Vec<_>) = on_disk.unzip();
    let found = gather_now(disk, addresses);
    let unreadable = found.iter().filter(|it| it.is_err()).count();
    wanted.into_iter().zip(found).for_each(|(block, data)| block.offer(data.ok()));
    for block in blocks.iter_mut().filter(|it| it.data.is_none()) {
        block.offer(
            gather_now(disk, Vec::from_iter(block.entry.left_at)).pop().and_then(Result::ok),
        );
    }
    (blocks, unreadable)
}
