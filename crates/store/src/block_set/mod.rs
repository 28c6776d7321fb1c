//! Exact sets of blocks that are cheap to clone and to handle a slice at a time.

mod chunk;
mod overlap;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use self::chunk::Chunk;
pub use self::overlap::Overlap;

/// The unit in which large sets are shared, sent and saved: 4 GiB of volume, 128 KiB at worst.
pub const CHUNK_BLOCKS: u32 = 1 << 20;

/// Ranges of up to so many blocks are edited a block at a time.
const SHORT_BLOCKS: usize = 16;

/// Clones share their chunks, and most of a chunk in which few blocks have changed. No chunk is empty.
#[derive(Clone, Default, PartialEq)]
pub struct BlockSet {
    chunks: BTreeMap<u32, Arc<Chunk>>,
    len: u64,
}

/// The parts of `range`, each with the number of its chunk.
fn split(range: Range<u32>) -> impl Iterator<Item = (u32, Range<u32>)> {
    let end = if range.is_empty() { 0 } else { range.end.div_ceil(CHUNK_BLOCKS) };
    (range.start / CHUNK_BLOCKS..end).map(move |index| {
        let start = index * CHUNK_BLOCKS;
        (index, start.max(range.start)..start.saturating_add(CHUNK_BLOCKS).min(range.end))
    })
}

impl BlockSet {
    pub const fn new() -> Self {
        BlockSet { chunks: BTreeMap::new(), len: 0 }
    }

    /// A bit for each block from `first` on, lowest first. They lie within one chunk.
    pub fn from_bits(first: u32, bits: &[u8]) -> BlockSet {
        assert!((first % CHUNK_BLOCKS) as usize + 8 * bits.len() <= CHUNK_BLOCKS as usize);
        let mut set = BlockSet::new();
        set.put(first / CHUNK_BLOCKS, Arc::new(RoaringBitmap::from_lsb0_bytes(first, bits).into()));
        set
    }

    pub fn len(&self) -> u64 {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// About what it takes when it is sent or saved.
    pub fn bytes(&self) -> u64 {
        self.chunks.values().map(|chunk| chunk.base_bytes()).sum()
    }

    pub fn first(&self) -> Option<u32> {
        self.chunks.values().next()?.iter().next()
    }

    /// The first of its blocks that is not before this one.
    pub fn first_from(&self, block: u32) -> Option<u32> {
        self.chunks.range(block / CHUNK_BLOCKS..).find_map(|(_, chunk)| chunk.first_from(block))
    }

    pub fn last(&self) -> Option<u32> {
        self.chunks.values().next_back()?.last()
    }

    pub fn contains(&self, block: u32) -> bool {
        self.chunks.get(&(block / CHUNK_BLOCKS)).is_some_and(|chunk| chunk.contains(block))
    }

    pub fn insert(&mut self, block: u32) {
        let chunk = self.chunks.entry(block / CHUNK_BLOCKS).or_default();
        self.len += u64::from(Arc::make_mut(chunk).insert(block));
    }

    /// Says whether the block was there.
    pub fn remove(&mut self, block: u32) -> bool {
        let Entry::Occupied(mut chunk) = self.chunks.entry(block / CHUNK_BLOCKS) else {
            return false;
        };
        if !chunk.get().contains(block) {
            return false;
        }
        Arc::make_mut(chunk.get_mut()).remove(block);
        if chunk.get().is_empty() {
            chunk.remove();
        }
        self.len -= 1;
        true
    }

    pub fn insert_range(&mut self, range: Range<u32>) {
        // A range starts a list of runs, which is twice the size once lone blocks join it.
        if range.len() <= SHORT_BLOCKS {
            return range.for_each(|block| self.insert(block));
        }
        for (index, part) in split(range) {
            let mut chunk = self.take(index).unwrap_or_default();
            Arc::make_mut(&mut chunk).insert_range(part);
            self.put(index, chunk);
        }
    }

    pub fn remove_range(&mut self, range: Range<u32>) {
        if range.len() <= SHORT_BLOCKS {
            return range.for_each(|block| _ = self.remove(block));
        }
        for (index, part) in split(range) {
            if let Some(mut chunk) = self.take(index).filter(|_| part.len() < CHUNK_BLOCKS as usize)
            {
                Arc::make_mut(&mut chunk).remove_range(part);
                self.put(index, chunk);
            }
        }
    }

    /// Makes one edit of `range` in two sets. A chunk that they share is edited once, and stays shared.
    pub(crate) fn edit_both(
        [a, b]: [&mut BlockSet; 2],
        range: Range<u32>,
        edit: impl Fn(&mut BlockSet, Range<u32>),
    ) {
        static STAND_IN: LazyLock<Arc<Chunk>> = LazyLock::new(Arc::default);
        for (index, part) in split(range) {
            match (a.chunks.get(&index), b.chunks.get_mut(&index)) {
                (Some(ours), Some(theirs)) if Arc::ptr_eq(ours, theirs) => {
                    // While both hold it, the edit would copy it.
                    b.len -= std::mem::replace(theirs, STAND_IN.clone()).len();
                    edit(a, part);
                    match a.chunks.get(&index) {
                        Some(edited) => (*theirs, b.len) = (edited.clone(), b.len + edited.len()),
                        None => _ = b.take(index),
                    }
                }
                (None, None) => {
                    edit(a, part);
                    a.chunks.get(&index).into_iter().for_each(|new| b.put(index, new.clone()));
                }
                _ => {
                    edit(a, part.clone());
                    edit(b, part);
                }
            }
        }
    }

    /// Of the chunks in which `near` has blocks, those that equal `twin`'s, or nearly, give way to them.
    pub(crate) fn share_equal_chunks(&mut self, twin: &BlockSet, near: &BlockSet) {
        for index in near.chunks.keys() {
            match (self.chunks.get_mut(index), twin.chunks.get(index)) {
                (Some(ours), Some(theirs)) if ours == theirs => *ours = theirs.clone(),
                (Some(ours), Some(theirs)) if let Some(alike) = ours.on_base_of(theirs) => {
                    *ours = Arc::new(alike)
                }
                _ => {}
            }
        }
    }

    pub fn intersects(&self, range: Range<u32>) -> bool {
        if range.len() == 1 {
            return self.contains(range.start);
        }
        !self.is_empty()
            && split(range).any(|(index, part)| {
                self.chunks.get(&index).is_some_and(|chunk| chunk.count(part) > 0)
            })
    }

    /// How many of its blocks lie in `range`.
    pub fn count(&self, range: Range<u32>) -> u64 {
        let count = |(index, part)| Some(self.chunks.get(&index)?.count(part));
        split(range).filter_map(count).sum()
    }

    pub fn union_with(&mut self, other: &BlockSet) {
        for (&index, theirs) in &other.chunks {
            let union = match self.take(index) {
                Some(mut ours) if !Arc::ptr_eq(&ours, theirs) => {
                    Arc::make_mut(&mut ours).union_with(theirs);
                    ours
                }
                _ => theirs.clone(),
            };
            self.put(index, union);
        }
    }

    pub fn subtract(&mut self, other: &BlockSet) {
        let (Some(&first), Some(&last)) = (self.chunks.keys().next(), self.chunks.keys().last())
        else {
            return;
        };
        for (&index, theirs) in other.chunks.range(first..=last) {
            let Some(mut ours) = self.take(index) else { continue };
            if !Arc::ptr_eq(&ours, theirs) && !theirs.is_full() {
                Arc::make_mut(&mut ours).subtract(theirs);
                self.put(index, ours);
            }
        }
    }

    pub fn intersection(&self, other: &BlockSet) -> BlockSet {
        let (few, many) =
            if self.chunks.len() < other.chunks.len() { (self, other) } else { (other, self) };
        let mut both = BlockSet::new();
        for (&index, a) in &few.chunks {
            match many.chunks.get(&index) {
                Some(b) if a.is_full() => both.put(index, b.clone()),
                Some(b) if b.is_full() || Arc::ptr_eq(a, b) => both.put(index, a.clone()),
                Some(b) => {
                    let common = Chunk::from(a.common_with(b));
                    let same = [a, b].into_iter().find(|it| it.len() == common.len());
                    both.put(index, same.cloned().unwrap_or_else(|| Arc::new(common)));
                }
                None => {}
            }
        }
        both
    }

    pub fn union(mut self, other: &BlockSet) -> BlockSet {
        self.union_with(other);
        self
    }

    pub fn without(mut self, other: &BlockSet) -> BlockSet {
        self.subtract(other);
        self
    }

    pub fn within(&self, range: Range<u32>) -> BlockSet {
        let mut inside = BlockSet::new();
        for (index, part) in split(range) {
            match self.chunks.get(&index) {
                Some(chunk) if part.len() == CHUNK_BLOCKS as usize => {
                    inside.put(index, chunk.clone())
                }
                Some(chunk) => {
                    let mut window = RoaringBitmap::new();
                    window.insert_range(part);
                    inside.put(index, Arc::new(chunk.among(&window).into()));
                }
                None => {}
            }
        }
        inside
    }

    /// Removes and returns whole chunks from the front: at least one, and no more once they
    /// hold `blocks` blocks. This is how large sets are worked through in slices.
    pub fn take_front(&mut self, blocks: u64) -> BlockSet {
        let mut front = BlockSet::new();
        while let Some(&index) = self.chunks.keys().next() {
            let chunk = self.take(index).expect("the key was just seen");
            front.put(index, chunk);
            if front.len >= blocks {
                break;
            }
        }
        front
    }

    pub fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        self.chunks.values().flat_map(|chunk| chunk.iter())
    }

    /// Removes and returns a slice from the front, for work that costs something for each block:
    /// `blocks` of them, or what is left of the first chunk.
    pub fn take_first(&mut self, blocks: u32) -> BlockSet {
        let Some((&index, chunk)) = self.chunks.iter_mut().next() else { return BlockSet::new() };
        if chunk.is_patched() {
            Arc::make_mut(chunk).settle();
        }
        let Some(end) = chunk.whole().select(blocks) else { return self.take_front(1) };
        let first = self.within(index * CHUNK_BLOCKS..end);
        self.remove_range(index * CHUNK_BLOCKS..end);
        first
    }

    /// The longest runs of consecutive blocks, in order.
    pub fn ranges(&self) -> impl Iterator<Item = Range<u32>> + '_ {
        let mut runs = self.chunks.values().flat_map(|chunk| chunk.runs()).peekable();
        std::iter::from_fn(move || {
            let mut run = runs.next()?;
            while let Some(next) = runs.next_if(|next| next.start == run.end) {
                run.end = next.end;
            }
            Some(run)
        })
    }

    /// Its long runs, but for up to 2 MiB at each end. Unlike [`Self::ranges`], it takes no time for
    /// each scattered block.
    pub fn solid_parts(&self) -> BlockSet {
        const PART_BLOCKS: u32 = 512;
        let mut solid = BlockSet::new();
        for (&index, chunk) in self.chunks.iter().filter(|it| it.1.len() >= PART_BLOCKS.into()) {
            if chunk.is_full() {
                solid.put(index, chunk.clone());
                continue;
            }
            let starts = chunk.every_nth(PART_BLOCKS).unwrap_or_else(|| {
                let all = (0..CHUNK_BLOCKS).step_by(PART_BLOCKS as usize);
                all.map(|it| index * CHUNK_BLOCKS + it).collect()
            });
            let parts = starts
                .into_iter()
                .map(|it| it - it % PART_BLOCKS)
                .map(|start| start..start.saturating_add(PART_BLOCKS));
            parts.filter(|it| chunk.has_all(it.clone())).for_each(|it| solid.insert_range(it));
        }
        solid
    }

    fn take(&mut self, index: u32) -> Option<Arc<Chunk>> {
        let chunk = self.chunks.remove(&index)?;
        self.len -= chunk.len();
        Some(chunk)
    }

    fn put(&mut self, index: u32, chunk: Arc<Chunk>) {
        if !chunk.is_empty() {
            self.len += chunk.len();
            self.chunks.insert(index, chunk);
        }
    }
}

/// Makes a set from blocks in rising order, without a search for each.
#[derive(Default)]
pub(crate) struct Ascending {
    set: BlockSet,
    chunk: Vec<u32>,
}

impl Ascending {
    pub(crate) fn push(&mut self, block: u32) {
        if self.chunk.last().is_some_and(|last| last / CHUNK_BLOCKS != block / CHUNK_BLOCKS) {
            self.end_chunk();
        }
        self.chunk.push(block);
    }

    pub(crate) fn finish(mut self) -> BlockSet {
        self.end_chunk();
        self.set
    }

    fn end_chunk(&mut self) {
        let Some(&first) = self.chunk.first() else { return };
        let chunk = RoaringBitmap::from_sorted_iter(self.chunk.drain(..));
        self.set
            .put(first / CHUNK_BLOCKS, Arc::new(chunk.expect("they come in rising order").into()));
    }
}

impl From<Range<u32>> for BlockSet {
    fn from(range: Range<u32>) -> Self {
        let mut set = BlockSet::new();
        set.insert_range(range);
        set
    }
}

impl FromIterator<u32> for BlockSet {
    fn from_iter<I: IntoIterator<Item = u32>>(blocks: I) -> Self {
        let mut set = BlockSet::new();
        blocks.into_iter().for_each(|block| set.insert(block));
        set
    }
}

impl std::fmt::Debug for BlockSet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} blocks ", self.len)?;
        f.debug_list().entries(self.ranges().take(16)).finish()
    }
}

/// A list of chunks, each in the portable Roaring format.
impl Serialize for BlockSet {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.chunks.values().map(|chunk| {
            let chunk = chunk.packed();
            let mut bytes = Vec::with_capacity(chunk.serialized_size());
            chunk.serialize_into(&mut bytes).expect("writing to memory cannot fail");
            Bytes::from(bytes)
        }))
    }
}

impl<'de> Deserialize<'de> for BlockSet {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        use serde::de::Error;
        let mut set = BlockSet::new();
        for bytes in Vec::<&[u8]>::deserialize(deserializer)? {
            let chunk = RoaringBitmap::deserialize_from(bytes).map_err(D::Error::custom)?;
            match (chunk.min().map(|b| b / CHUNK_BLOCKS), chunk.max().map(|b| b / CHUNK_BLOCKS)) {
                (Some(index), Some(last))
                    if index == last
                        && !chunk.contains(u32::MAX)
                        && !set.chunks.contains_key(&index) =>
                {
                    set.put(index, Arc::new(chunk.into()));
                }
                _ => return Err(D::Error::custom("not a chunk of blocks")),
            }
        }
        Ok(set)
    }
}
