//! Reading slots. Every block is checked against its entry, and damage is never returned as data.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;

use crate::disk::{Disk, File, Op, Outcome};
use crate::older::Entry;
use crate::older::io::{Io, Purpose};
use crate::older::log::commit::Commits;
use crate::{BLOCK_BYTES, ReadId, Slot, checksum};

#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Block {
    pub number: u32,
    pub entry: Entry,
    /// `None` if the block is damaged or the disk cannot read it.
    pub data: Option<Bytes>,
}

/// Reading over this many unwanted slots costs less than another operation.
const MAX_GAP_SLOTS: u32 = 3;
const MAX_RUN_BLOCKS: usize = 256;

struct Read {
    /// In the order of their slots.
    blocks: Vec<Block>,
    ops_left: usize,
    /// Blocks of runs that failed. They are read one at a time, or else the kernel would merge
    /// neighbours into one request again, and fail them together.
    retries: Vec<Range<usize>>,
}

#[derive(Default)]
pub(crate) struct Reads {
    next: ReadId,
    pending: BTreeMap<ReadId, Read>,
    pub(crate) finished: Vec<(ReadId, Vec<Block>)>,
}

/// Sorts `entries` by slot, and returns them with the runs that can each be read in one operation.
/// `at_hand` supplies data that needs none.
fn plan(
    entries: Vec<(u32, Entry)>,
    at_hand: impl Fn(Slot) -> Option<Bytes>,
) -> (Vec<Block>, Vec<Range<usize>>) {
    let block = |(number, entry): (u32, Entry)| Block { number, entry, data: at_hand(entry.slot) };
    let mut blocks: Vec<_> = entries.into_iter().map(block).collect();
    blocks.sort_unstable_by_key(|block| block.entry.slot);
    let near = |a: &Block, b: &Block| {
        a.data.is_none()
            && b.data.is_none()
            && b.entry.slot.index() - a.entry.slot.index() <= MAX_GAP_SLOTS + 1
    };
    let (mut runs, mut index) = (Vec::new(), 0);
    for run in blocks.chunk_by(near).flat_map(|run| run.chunks(MAX_RUN_BLOCKS)) {
        runs.extend(run[0].data.is_none().then_some(index..index + run.len()));
        index += run.len();
    }
    (blocks, runs)
}

fn op_for(run: &[Block]) -> Op {
    let (first, last) = (run[0].entry.slot, run[run.len() - 1].entry.slot);
    let bytes = (last.index() - first.index() + 1) as usize * BLOCK_BYTES;
    Op::Read { file: File::Blocks, offset: first.offset(), bytes }
}

/// Takes the outcome of reading a run. One bad sector fails a whole operation, so the blocks of a
/// run that failed are returned, to be read one by one.
fn fill(blocks: &mut [Block], run: Range<usize>, outcome: &Outcome) -> Vec<Range<usize>> {
    let Ok(slots) = outcome else {
        return run.clone().filter(|_| run.len() > 1).map(|index| index..index + 1).collect();
    };
    let first = blocks[run.start].entry.slot.index();
    for block in &mut blocks[run] {
        let start = (block.entry.slot.index() - first) as usize * BLOCK_BYTES;
        let data = slots.slice(start..start + BLOCK_BYTES);
        block.data = (checksum(block.number, &data) == block.entry.checksum).then_some(data);
    }
    Vec::new()
}

/// Reads from a store that is not running. Returns the blocks in the order of their numbers, and
/// how many of them the disk failed to read at all.
pub fn read_now(disk: &mut dyn Disk, entries: Vec<(u32, Entry)>) -> (Vec<Block>, usize) {
    let ((mut blocks, runs), mut unreadable) = (plan(entries, |_| None), 0);
    let mut runs = VecDeque::from(runs);
    while let Some(run) = runs.pop_front() {
        let outcome = disk.run(op_for(&blocks[run.clone()]));
        runs.extend(fill(&mut blocks, run.clone(), &outcome));
        unreadable += usize::from(outcome.is_err() && run.len() == 1);
    }
    blocks.sort_unstable_by_key(|block| block.number);
    (blocks, unreadable)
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
        let (blocks, runs) = plan(entries, |slot| commits.unwritten(slot).cloned());
        let id = self.register(Read { blocks, ops_left: 0, retries: Vec::new() });
        self.issue(id, runs, io);
        id
    }

    pub(crate) fn complete(
        &mut self,
        id: ReadId,
        run: Range<usize>,
        outcome: &Outcome,
        io: &mut Io,
    ) {
        let read = self.pending.get_mut(&id).expect("a read is pending until its last operation");
        read.ops_left -= 1;
        read.retries.extend(fill(&mut read.blocks, run, outcome));
        let next = read.retries.pop_if(|_| read.ops_left == 0);
        self.issue(id, Vec::from_iter(next), io);
    }

    fn issue(&mut self, id: ReadId, runs: Vec<Range<usize>>, io: &mut Io) {
        let read = self.pending.get_mut(&id).expect("the caller saw it");
        read.ops_left += runs.len();
        for indexes in runs {
            let op = op_for(&read.blocks[indexes.clone()]);
            io.submit(Purpose::Read { id, indexes }, op);
        }
        if read.ops_left == 0 {
            self.finish(id);
        }
    }

    /// Keeps slots from being reused, as a read does, until so many calls of `unpin`.
    pub(crate) fn pin(&mut self, ops_left: usize) -> ReadId {
        self.register(Read { blocks: Vec::new(), ops_left, retries: Vec::new() })
    }

    pub(crate) fn unpin(&mut self, id: ReadId) {
        let pin = self.pending.get_mut(&id).expect("it is pinned");
        pin.ops_left -= 1;
        if pin.ops_left == 0 {
            self.finish(id);
        }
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
