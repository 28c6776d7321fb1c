//! The order in which one view's blocks are sent: the urgent ones first, and within each kind in
//! the order of their slots, so that the disk reads long runs.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use twinvol_store::{BlockSet, Contents, Entry, Place, Set, View};

/// Blocks are sorted roughly into buckets of 4 MiB of slots, and exactly only when their turn comes.
const BUCKET_SLOTS: u32 = 1024;
/// 120 MiB of memory. More than this is sent in several passes over the disk.
const MAX_SORTED_BLOCKS: usize = 20 << 20;
/// Bounds one slice of sorting: lookups, the blocks in one run, and the blocks of zeros.
const SLICE_LOOKUPS: usize = 256;
const RUN_BLOCKS: u32 = 4096;
const SLICE_BLOCKS: u64 = 1 << 18;

/// Blocks, by what it takes to send them.
#[derive(Default)]
pub(super) struct Picked {
    pub(super) entries: Vec<(u32, Entry)>,
    pub(super) zeros: BlockSet,
    pub(super) unavailable: BlockSet,
}

impl Picked {
    pub(super) fn add(&mut self, contents: &Contents, view: View, blocks: Range<u32>) {
        if blocks.len() == 1 {
            return match contents.place(view, blocks.start) {
                Place::Slot(entry) => self.entries.push((blocks.start, entry)),
                Place::Zero => self.zeros.insert(blocks.start),
                Place::Missing | Place::Lost => self.unavailable.insert(blocks.start),
            };
        }
        let mut unavailable = contents.set(Set::Missing(view)).within(blocks.clone());
        if let View::Image(image) = view {
            unavailable.union_with(&contents.set(Set::Lost(image)).within(blocks.clone()));
        }
        let (from, mut next) = (self.entries.len(), blocks.start);
        contents.slots_in(view, blocks.clone(), &mut self.entries);
        for &(block, _) in &self.entries[from..] {
            self.zeros.insert_range(std::mem::replace(&mut next, block + 1)..block);
        }
        self.zeros.insert_range(next..blocks.end);
        self.zeros.subtract(&unavailable);
        self.unavailable.union_with(&unavailable);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.zeros.is_empty() && self.unavailable.is_empty()
    }
}

/// A slot's place in its bucket (2 bytes), then its block (4), big-endian so that the bytes sort.
type Sorted = [u8; 6];

/// It alternates between sorting the blocks that are owed, and sending what it has sorted.
#[derive(Default)]
pub(super) struct Stream {
    /// Sent blocks stay in it: taking each out of a large set costs as much as encrypting it.
    pub(super) owed: BlockSet,
    /// Owed, but since overwritten, or sent out of turn.
    pub(super) spared: BlockSet,
    urgent: BlockSet,
    /// What is left to sort of the urgent blocks, then of all.
    unsorted: VecDeque<BlockSet>,
    buckets: BTreeMap<u32, Vec<Sorted>>,
    sorted_blocks: usize,
    sending: bool,
    /// The current bucket, last slot first.
    next: Vec<Sorted>,
}

impl Stream {
    pub(super) fn start(&mut self, urgent: BlockSet) {
        if !self.owed.is_empty() {
            self.unsorted = VecDeque::from([urgent.clone(), self.owed.clone()]);
            self.urgent = urgent;
        }
    }

    pub(super) fn has_work(&self) -> bool {
        self.sending || !self.unsorted.is_empty()
    }

    /// For a view that this node does not have.
    pub(super) fn pick_unavailable(&mut self) -> Picked {
        let unavailable = self.owed.take_front(1);
        if self.owed.is_empty() {
            *self = Stream::default();
        }
        Picked { unavailable, ..Picked::default() }
    }

    /// Does one slice of work, which may yield nothing to send yet.
    pub(super) fn pick(&mut self, contents: &Contents, view: View, most: usize) -> Picked {
        if !self.sending {
            return self.sort_slice(contents, view);
        }
        let mut picked = Picked::default();
        for _ in 0..most {
            if self.next.is_empty() {
                let Some((_, bucket)) = self.buckets.pop_first() else {
                    (self.sending, self.sorted_blocks) = (false, 0);
                    break;
                };
                self.next = bucket;
                self.next.sort_unstable_by(|a, b| b.cmp(a));
            }
            let [_, _, block @ ..] = self.next.pop().expect("no bucket is empty");
            let block = u32::from_be_bytes(block);
            if !self.spared.contains(block) {
                picked.add(contents, view, block..block + 1);
            }
        }
        picked
    }

    /// Blocks without data need no disk, so they are returned at once.
    fn sort_slice(&mut self, contents: &Contents, view: View) -> Picked {
        let mut picked = Picked::default();
        let in_urgent_pass = self.unsorted.len() > 1;
        let Some(unsorted) = self.unsorted.front_mut() else { return picked };
        let (mut lookups, mut end) = (0, 0);
        'slice: for run in unsorted.ranges() {
            for start in run.clone().step_by(RUN_BLOCKS as usize) {
                end = run.end.min(start + RUN_BLOCKS);
                picked.add(contents, view, start..end);
                lookups += 1;
                if lookups.max(picked.entries.len()) >= SLICE_LOOKUPS
                    || picked.zeros.len() >= SLICE_BLOCKS
                {
                    break 'slice;
                }
            }
        }
        unsorted.remove_range(unsorted.first().unwrap_or(0)..end);
        for (block, entry) in picked.entries.drain(..) {
            let is_due = if in_urgent_pass {
                self.owed.contains(block)
            } else {
                !self.urgent.contains(block)
            };
            if is_due {
                let [_, _, high, low] = (entry.slot() % BUCKET_SLOTS).to_be_bytes();
                let [a, b, c, d] = block.to_be_bytes();
                let bucket = self.buckets.entry(entry.slot() / BUCKET_SLOTS).or_default();
                bucket.push([high, low, a, b, c, d]);
                self.sorted_blocks += 1;
            }
        }
        let finished = self.unsorted.pop_front_if(|unsorted| unsorted.is_empty()).is_some();
        self.sending = finished || self.sorted_blocks >= MAX_SORTED_BLOCKS;
        for set in [&mut picked.zeros, &mut picked.unavailable] {
            if in_urgent_pass {
                *set = set.intersection(&self.owed);
            } else {
                set.subtract(&self.urgent);
            }
            set.subtract(&self.spared);
        }
        picked
    }
}
