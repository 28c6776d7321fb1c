//! Which slot holds each block: 10 bytes a block while sparse, 8 once dense.

mod leaf;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

pub(crate) use self::leaf::Tables;
use self::leaf::{LEAF_BLOCKS, Leaf};

/// A place for one block in the `blocks` file. Never zero, because the superblocks come first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Slot(pub(crate) NonZeroU32);

impl Slot {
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

/// Where a block's data is, and what it must look like. Data may move, so an entry is good for one turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub(crate) slot: Slot,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl Entry {
    /// In a layer: zeros. No data is ever in that slot, which is a superblock's.
    pub(crate) const BLANK: Entry = Entry { slot: Slot(NonZeroU32::MIN), checksum: 0 };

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

/// A pass over the map as it was when the pass began, while it goes on changing.
struct Scan {
    next_leaf: u32,
    /// What changed blocks ahead of the pass used to hold.
    before: BTreeMap<u32, Option<Entry>>,
}

#[derive(Default)]
pub(crate) struct BlockMap {
    groups: Vec<Option<Arc<Group>>>,
    len: u64,
    scan: Option<Scan>,
}

fn key_in_leaf(block: u32) -> usize {
    (block % LEAF_BLOCKS) as usize
}

thread_local! {
    static LOOKUPS: Cell<u64> = const { Cell::new(0) };
}

/// How many entries of any map this thread has read or changed, so that a test can bound the work of a
/// turn without a clock. Only a build with debug assertions counts them.
pub fn lookups() -> u64 {
    LOOKUPS.get()
}

pub(crate) fn count_lookup() {
    if cfg!(debug_assertions) {
        LOOKUPS.set(LOOKUPS.get() + 1);
    }
}

impl BlockMap {
    /// A map with the same entries. The two share each leaf until one of them changes it.
    pub(crate) fn share(&self) -> BlockMap {
        BlockMap { groups: self.groups.clone(), len: self.len, scan: None }
    }

    pub(crate) fn len(&self) -> u64 {
        self.len
    }

    pub(crate) fn get(&self, block: u32) -> Option<Entry> {
        count_lookup();
        self.leaf(block / LEAF_BLOCKS)?.get(key_in_leaf(block))
    }

    /// Returns what the block held.
    pub(crate) fn set(&mut self, block: u32, entry: Option<Entry>) -> Option<Entry> {
        count_lookup();
        let index = block / LEAF_BLOCKS;
        let old = self.leaf_mut(index).set(key_in_leaf(block), entry);
        self.len = self.len + u64::from(entry.is_some()) - u64::from(old.is_some());
        if let Some(scan) = self.scan.as_mut().filter(|scan| index >= scan.next_leaf) {
            scan.before.entry(block).or_insert(old);
        }
        old
    }

    /// Visits the entries of `range` in order.
    pub(crate) fn visit(&self, range: Range<u32>, mut visit: impl FnMut(u32, Entry)) {
        let mut leaves = range.start / LEAF_BLOCKS..range.end.div_ceil(LEAF_BLOCKS);
        while let Some((index, leaf)) = self.first_leaf(leaves.clone()) {
            let base = index * LEAF_BLOCKS;
            let end = (range.end - base).min(LEAF_BLOCKS);
            #[expect(clippy::cast_possible_truncation, reason = "keys are below LEAF_BLOCKS")]
            leaf.visit(range.start.saturating_sub(base) as usize..end as usize, |key, entry| {
                count_lookup();
                visit(base + key as u32, entry);
            });
            leaves.start = index + 1;
        }
    }

    /// The block before which there are `enough` entries from `from` on, or `None` if there are no
    /// more than that in all. It stops early where the leaves hold little.
    pub(crate) fn end_of_page(&self, mut from: u32, enough: usize) -> Option<u32> {
        const MAX_LEAVES: usize = 1024;
        let (mut seen, mut end) = (0, None);
        for _ in 0..MAX_LEAVES {
            let (index, _) = self.first_leaf(from / LEAF_BLOCKS..u32::MAX)?;
            let blocks = from.max(index * LEAF_BLOCKS)..(index + 1) * LEAF_BLOCKS;
            from = blocks.end;
            self.visit(blocks, |block, _| {
                end = end.or((seen == enough).then_some(block));
                seen += 1;
            });
            if end.is_some() {
                return end;
            }
        }
        Some(from)
    }

    /// Removes the first leaf, so that a large map can be taken apart in slices.
    pub(crate) fn pop_leaf(&mut self, from: u32, out: &mut Vec<(u32, Entry)>) -> Option<u32> {
        assert!(self.scan.is_none());
        let (index, _) = self.first_leaf(from / LEAF_BLOCKS..u32::MAX)?;
        let blocks = index * LEAF_BLOCKS..(index + 1) * LEAF_BLOCKS;
        self.visit(blocks.clone(), |block, entry| out.push((block, entry)));
        self.replace_leaf(index, Leaf::EMPTY);
        Some(blocks.end)
    }

    pub(crate) fn begin_scan(&mut self) {
        self.scan = Some(Scan { next_leaf: 0, before: BTreeMap::new() });
    }

    pub(crate) fn end_scan(&mut self) {
        self.scan = None;
    }

    pub(crate) fn is_scanning(&self) -> bool {
        self.scan.is_some()
    }

    /// Adds a slice of the scan's next leaves to `body`, and no more once that has `enough` bytes.
    pub(crate) fn scan_leaves(&mut self, enough: usize, body: &mut Vec<u8>) {
        // However little a leaf holds, it costs a cache miss. This many take about 50 us.
        const SLICE_LEAVES: usize = 128;
        for _ in 0..SLICE_LEAVES {
            if body.len() >= enough {
                break;
            }
            self.scan_leaf(|index, leaf| {
                crate::format::encode(&(index, leaf.len()), body);
                body.extend_from_slice(leaf);
            });
        }
    }

    /// Hands the scan's next leaf to `save`. Returns false, and ends the scan, if there is none.
    pub(crate) fn scan_leaf(&mut self, save: impl FnOnce(u32, &[u8])) -> bool {
        let Some(mut scan) = self.scan.take() else { return false };
        let changed = scan.before.keys().next().map(|block| block / LEAF_BLOCKS);
        let unchanged = self.first_leaf(scan.next_leaf..changed.unwrap_or(u32::MAX));
        let index = match (unchanged, changed) {
            (Some((index, leaf)), _) => {
                save(index, leaf.as_bytes());
                index
            }
            (None, Some(index)) => {
                let mut leaf = self.leaf(index).cloned().unwrap_or(Leaf::EMPTY);
                while let Some(first) = scan.before.first_entry()
                    && first.key() / LEAF_BLOCKS == index
                {
                    let (block, entry) = first.remove_entry();
                    leaf.set(key_in_leaf(block), entry);
                }
                save(index, leaf.as_bytes());
                index
            }
            (None, None) => return false,
        };
        scan.next_leaf = index + 1;
        self.scan = Some(scan);
        true
    }

    /// The reverse of [`Self::scan_leaf`]. Returns false if the bytes are no leaf.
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
        leaf.map(|leaf| self.replace_leaf(index, leaf)).is_some()
    }

    fn replace_leaf(&mut self, index: u32, leaf: Leaf) {
        self.len += leaf.len() as u64;
        self.len -= std::mem::replace(self.leaf_mut(index), leaf).len() as u64;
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

#[cfg(test)]
mod tests {
    use super::*;

    fn entries(map: &BlockMap) -> BTreeMap<u32, Entry> {
        let mut all = BTreeMap::new();
        map.visit(0..1 << 30, |block, entry| assert!(all.insert(block, entry).is_none()));
        all
    }

    #[test]
    fn a_scan_sees_the_map_as_it_was_while_it_changes() {
        let mut rng = fastrand::Rng::with_seed(2);
        let (mut map, mut model) = (BlockMap::default(), BTreeMap::new());
        let mut change = |map: &mut BlockMap, model: &mut BTreeMap<u32, Entry>| {
            let block = if rng.bool() { rng.u32(4000..8300) } else { rng.u32(..300) << 21 };
            let entry = NonZeroU32::new(rng.u32(..8))
                .map(|slot| Entry { slot: Slot(slot), checksum: block });
            let old = match entry {
                Some(entry) => model.insert(block, entry),
                None => model.remove(&block),
            };
            assert_eq!(map.set(block, entry), old);
        };
        (0..40_000).for_each(|_| change(&mut map, &mut model));
        assert!(matches!(map.leaf(1), Some(Leaf::Dense(_))));
        let (at_start, mut loaded) = (model.clone(), BlockMap::default());
        let mut tables = Tables::made_by(2);
        map.begin_scan();
        while map
            .scan_leaf(|index, bytes| assert!(loaded.load_leaf(index, bytes, 1 << 30, &mut tables)))
        {
            (0..20).for_each(|_| change(&mut map, &mut model));
        }
        assert_eq!(entries(&loaded), at_start);
        assert_eq!(entries(&map), model);
    }
}
