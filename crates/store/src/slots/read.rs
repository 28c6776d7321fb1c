//! Reading slots. Every block is checked against its entry, and damage is never returned as data.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;

use crate::disk::{File, Op, Outcome};
use crate::io::{Io, Purpose};
use crate::log::commit::Commits;
use crate::{BLOCK_BYTES, Entry, checksum, offset_of};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ReadId(u64);

#[derive(Clone, Debug)]
pub struct Block {
    pub number: u32,
    pub entry: Entry,
    /// `None` if the block is damaged or the disk cannot read it.
    pub data: Option<Bytes>,
}

/// Reading over this many unwanted slots costs less than another operation.
const MAX_GAP_SLOTS: u32 = 3;
const MAX_RUN_BLOCKS: usize = 256;

/// The indexes of the blocks that it covers, its first slot, and the operation.
type PlannedRead = (Range<usize>, u32, Op);

struct Read {
    /// In the order of their slots.
    blocks: Vec<Block>,
    ops_left: usize,
}

#[derive(Default)]
pub(crate) struct Reads {
    next: ReadId,
    pending: BTreeMap<ReadId, Read>,
    pub(crate) finished: Vec<(ReadId, Vec<Block>)>,
}

impl Block {
    /// Takes this block's data out of `slots`, the contents of the file from `first_slot` on.
    pub fn fill_from(&mut self, slots: &Bytes, first_slot: u32) {
        let start = (self.entry.slot() - first_slot) as usize * BLOCK_BYTES;
        let data = slots.slice(start..start + BLOCK_BYTES);
        self.data = (checksum(self.number, &data) == self.entry.checksum).then_some(data);
    }

    /// Sorts `entries` by slot, and returns them with the reads that cover them. `at_hand`
    /// supplies data that needs none.
    pub fn plan_reads(
        entries: Vec<(u32, Entry)>,
        at_hand: impl Fn(u32) -> Option<Bytes>,
    ) -> (Vec<Block>, Vec<PlannedRead>) {
        let block =
            |(number, entry): (u32, Entry)| Block { number, entry, data: at_hand(entry.slot()) };
        let mut blocks: Vec<_> = entries.into_iter().map(block).collect();
        blocks.sort_unstable_by_key(|block| block.entry.slot());
        let near = |a: &Block, b: &Block| {
            a.data.is_none()
                && b.data.is_none()
                && b.entry.slot() - a.entry.slot() <= MAX_GAP_SLOTS + 1
        };
        let (mut reads, mut index) = (Vec::new(), 0);
        for run in blocks.chunk_by(near).flat_map(|run| run.chunks(MAX_RUN_BLOCKS)) {
            if run[0].data.is_none() {
                let (first, last) = (run[0].entry.slot(), run[run.len() - 1].entry.slot());
                let bytes = (last - first + 1) as usize * BLOCK_BYTES;
                let op = Op::Read { file: File::Blocks, offset: offset_of(first), bytes };
                reads.push((index..index + run.len(), first, op));
            }
            index += run.len();
        }
        (blocks, reads)
    }
}

impl Reads {
    pub(crate) fn next(&self) -> ReadId {
        self.next
    }

    pub(crate) fn oldest(&self) -> ReadId {
        self.pending.keys().next().copied().unwrap_or(self.next)
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub(crate) fn start(
        &mut self,
        entries: Vec<(u32, Entry)>,
        commits: &Commits,
        io: &mut Io,
    ) -> ReadId {
        let (blocks, reads) = Block::plan_reads(entries, |slot| commits.unwritten(slot).cloned());
        let id = self.register(Read { blocks, ops_left: reads.len() });
        if reads.is_empty() {
            self.finish(id);
        }
        for (indexes, first_slot, op) in reads {
            io.submit(Purpose::Read { id, indexes, first_slot }, op);
        }
        id
    }

    pub(crate) fn complete(
        &mut self,
        id: ReadId,
        indexes: Range<usize>,
        first_slot: u32,
        outcome: Outcome,
    ) {
        let read = self.pending.get_mut(&id).expect("a read is pending until its last operation");
        if let Ok(slots) = outcome {
            read.blocks[indexes].iter_mut().for_each(|block| block.fill_from(&slots, first_slot));
        }
        read.ops_left -= 1;
        if read.ops_left == 0 {
            self.finish(id);
        }
    }

    /// Keeps slots from being reused, as a read does, until `unpin`.
    pub(crate) fn pin(&mut self) -> ReadId {
        self.register(Read { blocks: Vec::new(), ops_left: 1 })
    }

    pub(crate) fn unpin(&mut self, id: ReadId) {
        self.finish(id);
    }

    fn register(&mut self, read: Read) -> ReadId {
        let id = self.next;
        self.next.0 += 1;
        self.pending.insert(id, read);
        id
    }

    fn finish(&mut self, id: ReadId) {
        let mut blocks = self.pending.remove(&id).expect("it finishes once").blocks;
        blocks.sort_unstable_by_key(|block| block.number);
        self.finished.push((id, blocks));
    }
}
