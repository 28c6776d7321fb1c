//! Which slot holds each block: 10 bytes a block while sparse, 8 once dense.

mod leaf;

use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::leaf::Tables;
use self::leaf::{LEAF_BLOCKS, Leaf};
use crate::disk::File;
use crate::entry::{self, Address, Source};

/// A place for one block in the `blocks` file. Never zero, because the superblocks come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Slot(pub(crate) NonZeroU32);

impl Slot {
    #[cfg(test)]
    pub(crate) fn at(index: u32) -> Slot {
        Slot(NonZeroU32::new(index).expect("slots follow the superblocks"))
    }

    pub(crate) fn index(self) -> u32 {
        self.0.get()
    }

    pub(crate) fn offset(self) -> u64 {
        crate::offset_of(self.index())
    }
}

/// Where a block's data is, and what it must look like.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub(crate) slot: Slot,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl Entry {
    /// In a layer: zeros. No data is ever in that slot, which is a superblock's.
    pub(crate) const BLANK: Entry = Entry { slot: Slot(NonZeroU32::MIN), checksum: 0 };

    /// The same in today's terms.
    pub(crate) fn converted(self) -> entry::Entry {
        let source = Source::Disk(Address { file: File::Blocks, block: self.slot.index() });
        entry::Entry { source, checksum: self.checksum, left_at: None }
    }

    pub(crate) fn unless_blank(self) -> Option<Entry> {
        (self != Entry::BLANK).then_some(self)
    }
}

const GROUP_LEAVES: u32 = u64::BITS;

/// Neighbouring leaves. Only those that were ever written take room, so that a few blocks
/// scattered over a large volume cost what a few blocks do.
#[derive(Clone, Default)]
struct Group {
    /// A bit for each of `leaves`.
    present: u64,
    /// Each is shared by itself. If a write copied a whole group, a second of scattered writes would
    /// copy a whole map, and they would wait for it.
    leaves: Vec<Arc<Leaf>>,
}

impl Group {
    fn has(&self, place: u32) -> bool {
        self.present >> place & 1 == 1
    }

    /// Where in `leaves` the leaf for this place is, or would be.
    fn rank(&self, place: u32) -> usize {
        (self.present & ((1 << place) - 1)).count_ones() as usize
    }

    fn leaf(&self, place: u32) -> Option<&Leaf> {
        self.has(place).then(|| &*self.leaves[self.rank(place)])
    }

    fn leaf_mut(&mut self, place: u32) -> &mut Leaf {
        let rank = self.rank(place);
        if !self.has(place) {
            self.present |= 1 << place;
            self.leaves.insert(rank, Arc::new(Leaf::EMPTY));
        }
        Arc::make_mut(&mut self.leaves[rank])
    }
}

#[derive(Default)]
pub(crate) struct BlockMap {
    groups: Vec<Option<Arc<Group>>>,
}

fn key_in_leaf(block: u32) -> usize {
    (block % LEAF_BLOCKS) as usize
}

impl BlockMap {
    /// A map with the same entries. The two share each leaf until one of them changes it.
    pub(crate) fn share(&self) -> BlockMap {
        BlockMap { groups: self.groups.clone() }
    }

    pub(crate) fn get(&self, block: u32) -> Option<Entry> {
        self.leaf(block / LEAF_BLOCKS)?.get(key_in_leaf(block))
    }

    /// Returns what the block held.
    pub(crate) fn set(&mut self, block: u32, entry: Option<Entry>) -> Option<Entry> {
        self.leaf_mut(block / LEAF_BLOCKS).set(key_in_leaf(block), entry)
    }

    /// Visits the entries of `range` in order.
    pub(crate) fn visit(&self, range: Range<u32>, mut visit: impl FnMut(u32, Entry)) {
        let mut leaves = range.start / LEAF_BLOCKS..range.end.div_ceil(LEAF_BLOCKS);
        while let Some((index, leaf)) = self.first_leaf(leaves.clone()) {
            let base = index * LEAF_BLOCKS;
            let end = (range.end - base).min(LEAF_BLOCKS);
            #[expect(clippy::cast_possible_truncation, reason = "keys are below LEAF_BLOCKS")]
            leaf.visit(range.start.saturating_sub(base) as usize..end as usize, |key, entry| {
                visit(base + key as u32, entry);
            });
            leaves.start = index + 1;
        }
    }

    /// Where so many leaves from `from` on end, or `None` if there are fewer.
    pub(crate) fn end_of_leaves(&self, from: u32, leaves: usize) -> Option<u32> {
        (0..leaves).try_fold(from, |from, _| {
            Some((self.first_leaf(from / LEAF_BLOCKS..u32::MAX)?.0 + 1) * LEAF_BLOCKS)
        })
    }

    /// Removes the first leaf, so that a large map can be taken apart in slices.
    pub(crate) fn pop_leaf(&mut self, from: u32, out: &mut Vec<(u32, Entry)>) -> Option<u32> {
        let (index, _) = self.first_leaf(from / LEAF_BLOCKS..u32::MAX)?;
        let blocks = index * LEAF_BLOCKS..(index + 1) * LEAF_BLOCKS;
        self.visit(blocks.clone(), |block, entry| out.push((block, entry)));
        *self.leaf_mut(index) = Leaf::EMPTY;
        Some(blocks.end)
    }

    /// Frees the memory of entries before `block`, but for the last few.
    pub(crate) fn forget_before(&mut self, block: u32) {
        let groups = self.groups.iter_mut().take((block / LEAF_BLOCKS / GROUP_LEAVES) as usize);
        groups.for_each(|group| *group = None);
    }

    /// Takes a leaf of a dump. Returns false if the bytes are no leaf.
    pub(crate) fn load_leaf(
        &mut self,
        index: u32,
        bytes: &[u8],
        volume_blocks: u32,
        tables: &mut Tables,
    ) -> bool {
        let is_inside = |leaf: &Leaf| {
            let keys = (volume_blocks - index * LEAF_BLOCKS).min(LEAF_BLOCKS);
            let mut is_inside = true;
            leaf.visit(keys as usize..LEAF_BLOCKS as usize, |_, _| is_inside = false);
            is_inside
        };
        let leaf = Leaf::from_bytes(bytes, tables)
            .filter(|leaf| index < volume_blocks.div_ceil(LEAF_BLOCKS) && is_inside(leaf));
        leaf.map(|leaf| *self.leaf_mut(index) = leaf).is_some()
    }

    fn leaf(&self, index: u32) -> Option<&Leaf> {
        self.groups.get((index / GROUP_LEAVES) as usize)?.as_ref()?.leaf(index % GROUP_LEAVES)
    }

    fn leaf_mut(&mut self, index: u32) -> &mut Leaf {
        let group = (index / GROUP_LEAVES) as usize;
        if self.groups.len() <= group {
            self.groups.resize(group + 1, None);
        }
        Arc::make_mut(self.groups[group].get_or_insert_default()).leaf_mut(index % GROUP_LEAVES)
    }

    fn first_leaf(&self, mut among: Range<u32>) -> Option<(u32, &Leaf)> {
        while !among.is_empty() {
            let group = self.groups.get((among.start / GROUP_LEAVES) as usize)?;
            let place = among.start % GROUP_LEAVES;
            let Some(group) = group else {
                among.start += GROUP_LEAVES - place;
                continue;
            };
            match group.leaf(place) {
                Some(leaf) if leaf.is_empty() => among.start += 1,
                Some(leaf) => return Some((among.start, leaf)),
                None => {
                    let absent = (group.present >> place).trailing_zeros();
                    among.start += absent.min(GROUP_LEAVES - place);
                }
            }
        }
        None
    }
}
