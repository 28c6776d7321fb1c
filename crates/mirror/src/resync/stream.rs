//! The order in which one version's blocks are sent: the urgent ones first, and within each kind in
//! the order of their slots, so that the disk reads long runs.

use std::collections::BTreeMap;
use std::ops::Range;

use twinvol_store::{BlockSet, Contents, Entry, Place, Set, VersionId, View};

use crate::versions::Versions;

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
    /// Only a copy can have any.
    pub(super) unknown: BlockSet,
}

impl Picked {
    fn add(&mut self, contents: &Contents, version: VersionId, view: &View) {
        let (missing, blocks) = (contents.set(Set::Missing(version)), view.blocks());
        if blocks.len() == 1 {
            return match view.place(version, blocks.start) {
                _ if missing.contains(blocks.start) => self.unknown.insert(blocks.start),
                Place::Slot(entry) => self.entries.push((blocks.start, entry)),
                Place::Zero => self.zeros.insert(blocks.start),
                Place::Unknown => self.unknown.insert(blocks.start),
            };
        }
        let unknown = contents.set(Set::Unknown(version)).within(blocks.clone());
        let unknown = unknown.union(&missing.within(blocks.clone()));
        let mut next = blocks.start;
        for (block, entry) in view.slots(version) {
            self.zeros.insert_range(std::mem::replace(&mut next, block + 1)..block);
            self.entries.extend((!unknown.contains(block)).then_some((block, entry)));
        }
        self.zeros.insert_range(next..blocks.end);
        self.zeros.subtract(&unknown);
        self.unknown.union_with(&unknown);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.zeros.is_empty() && self.unknown.is_empty()
    }
}

/// A slot's place in its bucket (2 bytes), then its block (4), big-endian so that the bytes sort.
type Sorted = [u8; 6];

/// It alternates between sorting the blocks that are owed, and sending what it has sorted.
#[derive(Default)]
pub(super) struct Stream {
    /// Sent blocks stay in it: taking each out of a large set costs as much as encrypting it.
    claimed: BlockSet,
    /// The whole claim has arrived.
    has_started: bool,
    /// Overwritten since the feed's start.
    spared: BlockSet,
    /// What is left to sort of the urgent blocks, and of the others.
    unsorted: [BlockSet; 2],
    buckets: BTreeMap<u32, Vec<Sorted>>,
    sorted_blocks: usize,
    sending: bool,
    /// The current bucket, last slot first.
    next: Vec<Sorted>,
}

impl Stream {
    /// Takes a slice of the receiver's claim. Those of its blocks that are `urgent` go first.
    pub(super) fn claim(&mut self, blocks: BlockSet, urgent: &BlockSet, is_last: bool) {
        let urgent = blocks.intersection(urgent);
        self.claimed.union_with(&blocks);
        self.unsorted[0].union_with(&urgent);
        self.unsorted[1].union_with(&blocks.without(&urgent));
        self.has_started = is_last;
    }

    pub(super) fn claimed_blocks(&self) -> u64 {
        self.claimed.len()
    }

    /// A mirrored write will bring the receiver these blocks.
    pub(super) fn spare(&mut self, blocks: Range<u32>) {
        if !self.has_started || self.claimed.intersects(blocks.clone()) {
            self.spared.insert_range(blocks);
        }
    }

    pub(super) fn has_work(&self) -> bool {
        self.has_started && (self.sending || self.unsorted.iter().any(|left| !left.is_empty()))
    }

    pub(super) fn is_finished(&self) -> bool {
        self.has_started && !self.has_work()
    }

    /// For a copy that this node does not have.
    pub(super) fn pick_unknown(&mut self) -> Picked {
        let unknown = self.claimed.take_front(1);
        if self.claimed.is_empty() {
            *self = Stream { has_started: true, ..Stream::default() };
        }
        Picked { unknown, ..Picked::default() }
    }

    /// Does one slice of work, which may yield nothing to send yet.
    pub(super) fn pick(&mut self, versions: &Versions, version: VersionId, most: usize) -> Picked {
        if !self.sending {
            return self.sort_slice(versions, version);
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
            let [_, _, block @ ..] = *self.next.last().expect("no bucket is empty");
            let block = u32::from_be_bytes(block);
            if !self.spared.contains(block) {
                let Some(view) = versions.map().load(block..block + 1) else { break };
                picked.add(versions.contents(), version, &view);
            }
            self.next.pop();
        }
        picked
    }

    /// Blocks without data need no disk, so they are returned at once.
    fn sort_slice(&mut self, versions: &Versions, version: VersionId) -> Picked {
        let mut picked = Picked::default();
        let Some(unsorted) = self.unsorted.iter_mut().find(|left| !left.is_empty()) else {
            return picked;
        };
        let (mut lookups, mut end) = (0, unsorted.first().unwrap_or(0));
        'slice: for run in unsorted.ranges() {
            for start in run.clone().step_by(RUN_BLOCKS as usize) {
                let view = versions.map().load(start..run.end.min(start + RUN_BLOCKS));
                let Some(view) = view else { break 'slice };
                end = view.blocks().end;
                picked.add(versions.contents(), version, &view);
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
            let [_, _, high, low] = (entry.slot.index() % BUCKET_SLOTS).to_be_bytes();
            let [a, b, c, d] = block.to_be_bytes();
            let bucket = self.buckets.entry(entry.slot.index() / BUCKET_SLOTS).or_default();
            bucket.push([high, low, a, b, c, d]);
            self.sorted_blocks += 1;
        }
        self.sending = unsorted.is_empty() || self.sorted_blocks >= MAX_SORTED_BLOCKS;
        picked.zeros.subtract(&self.spared);
        picked
    }
}
