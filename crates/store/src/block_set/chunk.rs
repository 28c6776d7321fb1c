//! One chunk of a set: a *base*, which other sets may share, and a small *patch* of its own.
//!
//! Editing a base would copy it if it is shared, and double the room of its lists if it is not. So
//! single blocks go to the patch, which is *settled* into a new base of just the right size now and
//! then. Nothing that can be read depends on when.
//!
//! The base has none of `added`, and all of `removed`. Both are empty unless `is_patching`.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use roaring::RoaringBitmap;

use super::CHUNK_BLOCKS;

/// A base of up to this size is not worth a patch.
const SMALL_BYTES: u64 = 4096;
/// A base of this size is a plain bitmap, which edits do not enlarge.
const DENSE_BYTES: u64 = CHUNK_BLOCKS as u64 / 8;
/// Settling walks the whole base, so it waits for one edit for so many of its bytes.
const BYTES_PER_EDIT: u64 = 32;
/// A shared base is left once the patch has a block for so many of its bytes.
const SHARED_BYTES_PER_BLOCK: u64 = 8;
/// Editing one block costs about as much as walking this much of a base.
const BYTES_PER_LOOKUP: u64 = 128;

#[derive(Clone, Default)]
pub(super) struct Chunk {
    base: Arc<RoaringBitmap>,
    added: RoaringBitmap,
    removed: RoaringBitmap,
    len: u64,
    is_patching: bool,
    /// Counting spreads the settling of many chunks over many writes, even if all cease to be shared
    /// at once.
    edits_until_review: u64,
}

impl From<RoaringBitmap> for Chunk {
    fn from(base: RoaringBitmap) -> Chunk {
        Chunk {
            len: base.len(),
            base: Arc::new(base),
            added: RoaringBitmap::new(),
            removed: RoaringBitmap::new(),
            is_patching: false,
            edits_until_review: 0,
        }
    }
}

impl PartialEq for Chunk {
    fn eq(&self, other: &Chunk) -> bool {
        if Arc::ptr_eq(&self.base, &other.base) {
            return self.added == other.added && self.removed == other.removed;
        }
        // Roaring's own `==` goes through a bitmap a bit at a time.
        self.len == other.len && self.whole().is_subset(&other.whole())
    }
}

impl Eq for Chunk {}

impl Chunk {
    pub(super) fn len(&self) -> u64 {
        self.len
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(super) fn is_full(&self) -> bool {
        self.len == u64::from(CHUNK_BLOCKS)
    }

    pub(super) fn is_patched(&self) -> bool {
        !self.added.is_empty() || !self.removed.is_empty()
    }

    pub(super) fn contains(&self, block: u32) -> bool {
        if self.base.contains(block) {
            !self.removed.contains(block)
        } else {
            self.added.contains(block)
        }
    }

    pub(super) fn has_all(&self, range: Range<u32>) -> bool {
        // That rules out nearly all at their first word, and costs far less than counting.
        (self.base.contains_range(range.clone()) || self.added.range_cardinality(range.clone()) > 0)
            && self.count(range.clone()) == range.len() as u64
    }

    /// Any run of `step` blocks has one of these. `None` if it is so dense that they are slow to find.
    pub(super) fn every_nth(&self, step: u32) -> Option<Vec<u32>> {
        let step =
            u64::from(step).checked_sub(self.added.len()).filter(|it| self.len < 128 * it)?;
        let rank = |index: u64| u32::try_from(index * step).ok();
        Some((0..).map_while(|index| self.base.select(rank(index)?)).collect())
    }

    pub(super) fn first_from(&self, block: u32) -> Option<u32> {
        let kept = self.base.range(block..).find(|&it| !self.removed.contains(it));
        kept.into_iter().chain(self.added.range(block..).next()).min()
    }

    pub(super) fn last(&self) -> Option<u32> {
        self.base.iter().rfind(|&block| !self.removed.contains(block)).max(self.added.max())
    }

    pub(super) fn count(&self, range: Range<u32>) -> u64 {
        let count = |blocks: &RoaringBitmap| blocks.range_cardinality(range.clone());
        count(&self.base) + count(&self.added) - count(&self.removed)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = u32> + '_ {
        let [mut added, mut removed] = [&self.added, &self.removed].map(|it| it.iter().peekable());
        let is_kept = move |block: &u32| removed.next_if_eq(block).is_none();
        let mut kept = self.base.iter().filter(is_kept).peekable();
        std::iter::from_fn(move || match added.peek() {
            Some(&new) => kept.next_if(|&old| old < new).or_else(|| added.next()),
            None => kept.next(),
        })
    }

    /// Runs of consecutive blocks, in order. One may begin where the last has ended.
    pub(super) fn runs(&self) -> impl Iterator<Item = Range<u32>> + '_ {
        let mut added = runs(&self.added).peekable();
        let mut kept = runs_without(&self.base, &self.removed).peekable();
        std::iter::from_fn(move || match added.peek().map(|new| new.start) {
            Some(new) => kept.next_if(|old| old.start < new).or_else(|| added.next()),
            None => kept.next(),
        })
    }

    /// All of its blocks. That takes a walk if there is a patch.
    pub(super) fn whole(&self) -> Cow<'_, RoaringBitmap> {
        let mut whole = Cow::Borrowed(&*self.base);
        if !self.added.is_empty() {
            whole = Cow::Owned(&*whole | &self.added);
        }
        if !self.removed.is_empty() {
            whole = Cow::Owned(&*whole - &self.removed);
        }
        whole
    }

    /// Those of `blocks` that it has.
    pub(super) fn among(&self, blocks: &RoaringBitmap) -> RoaringBitmap {
        let mut found = match self.base_bytes() > blocks.len() * BYTES_PER_LOOKUP {
            true => blocks.iter().filter(|&it| self.base.contains(it)).collect(),
            // So it is with what a fetch has brought. The test ends at the first block that is lacking.
            false if blocks.is_subset(&self.base) => blocks.clone(),
            false if are_long_lists([&self.base, blocks]) => sift(blocks, &self.base),
            false => &*self.base & blocks,
        };
        if self.is_patched() {
            found -= &self.removed;
            found |= &self.added & blocks;
        }
        found
    }

    pub(super) fn common_with(&self, other: &Chunk) -> RoaringBitmap {
        let (few, many) = if self.len < other.len { (self, other) } else { (other, self) };
        many.among(&few.whole())
    }

    /// Says whether the block is new.
    pub(super) fn insert(&mut self, block: u32) -> bool {
        let is_new = match self.begin_edit() {
            Some(base) => base.insert(block),
            None => {
                self.removed.remove(block)
                    || (!self.base.contains(block) && self.added.insert(block))
            }
        };
        self.len += u64::from(is_new);
        is_new
    }

    /// The block must be there.
    pub(super) fn remove(&mut self, block: u32) {
        debug_assert!(self.contains(block));
        match self.begin_edit() {
            Some(base) => base.remove(block),
            None => self.added.remove(block) || self.removed.insert(block),
        };
        self.len -= 1;
    }

    pub(super) fn insert_range(&mut self, range: Range<u32>) {
        self.overwrite(
            |base| _ = base.insert_range(range.clone()),
            |patch| _ = patch.remove_range(range.clone()),
        );
    }

    pub(super) fn remove_range(&mut self, range: Range<u32>) {
        let remove = |blocks: &mut RoaringBitmap| _ = blocks.remove_range(range.clone());
        self.overwrite(remove, remove);
    }

    pub(super) fn union_with(&mut self, other: &Chunk) {
        if self.dwarfs(other) {
            return other.iter().for_each(|block| _ = self.insert(block));
        }
        let blocks = other.whole();
        self.overwrite(|base| *base |= &*blocks, |patch| forget(patch, &blocks));
    }

    pub(super) fn subtract(&mut self, other: &Chunk) {
        if self.dwarfs(other) {
            return self.common_with(other).iter().for_each(|block| self.remove(block));
        }
        let blocks = if (other.is_patched() && other.dwarfs(self))
            || are_long_lists([&self.base, &other.base])
        {
            Cow::Owned(self.common_with(other))
        } else {
            other.whole()
        };
        let before = self.len;
        self.overwrite(|base| *base -= &*blocks, |patch| forget(patch, &blocks));
        if self.len < before / 4 * 3 {
            self.base = snug(&self.base);
        }
    }

    /// The same blocks on the base of `twin`, if that has them all and few others.
    pub(super) fn on_base_of(&self, twin: &Chunk) -> Option<Chunk> {
        let extra = twin.len.checked_sub(self.len).filter(|&it| it > 0)?;
        let is_worth_it = !Arc::ptr_eq(&self.base, &twin.base)
            && twin.base_bytes() > SMALL_BYTES.max(2 * extra * SHARED_BYTES_PER_BLOCK);
        let others = is_worth_it.then(|| &*twin.whole() - &*self.whole())?;
        (others.len() == extra).then(|| Chunk {
            added: &twin.added - &others,
            removed: &twin.removed | (others - &twin.added),
            len: self.len,
            is_patching: true,
            ..twin.clone()
        })
    }

    /// In the form in which it is sent and saved. Runs that have been shot through with holes can outgrow
    /// a plain list. And a long run that has become a bitmap would fill a commit.
    pub(super) fn packed(&self) -> Cow<'_, RoaringBitmap> {
        const SAMPLES: u32 = 32;
        let mut whole = self.whole();
        let bytes = whole.serialized_size() as u64;
        let first = whole.min().unwrap_or(0) / CHUNK_BLOCKS * CHUNK_BLOCKS;
        let is_in_run = |sample: u32| {
            // To find a block by its rank, a bitmap has to count all before it.
            let block = match bytes >= DENSE_BYTES {
                true => whole.range(first + sample * (CHUNK_BLOCKS / SAMPLES)..).next(),
                false => {
                    u32::try_from(self.len).ok().and_then(|it| whole.select(it * sample / SAMPLES))
                }
            };
            block.is_some_and(|it| whole.contains_range(it..it.saturating_add(16)))
        };
        let is_swollen = bytes > (2 * self.len).min(DENSE_BYTES) + SMALL_BYTES / 16;
        if bytes > SMALL_BYTES && (is_swollen || (0..SAMPLES).any(is_in_run)) {
            whole.to_mut().optimize();
        }
        whole
    }

    pub(super) fn settle(&mut self) {
        if self.is_patched() {
            self.base = snug(&self.whole());
            (self.added, self.removed) = Default::default();
        }
    }

    /// Whether looking up each block of `other` is cheaper than walking this chunk.
    fn dwarfs(&self, other: &Chunk) -> bool {
        self.base_bytes() > SMALL_BYTES.max(other.len * BYTES_PER_LOOKUP)
    }

    pub(super) fn base_bytes(&self) -> u64 {
        self.base.serialized_size() as u64
    }

    fn is_shared(&self) -> bool {
        Arc::strong_count(&self.base) > 1
    }

    /// Edits many blocks in the base. `forget` takes the same blocks out of each half of the patch.
    fn overwrite(
        &mut self,
        edit: impl Fn(&mut RoaringBitmap),
        forget: impl Fn(&mut RoaringBitmap),
    ) {
        edit(Arc::make_mut(&mut self.base));
        forget(&mut self.added);
        forget(&mut self.removed);
        self.len = self.base.len() + self.added.len() - self.removed.len();
    }

    /// Returns the base, if the edit of one block belongs there and not in the patch.
    fn begin_edit(&mut self) -> Option<&mut RoaringBitmap> {
        if self.edits_until_review == 0 || (!self.is_patching && self.is_shared()) {
            self.review();
        }
        self.edits_until_review -= 1;
        (!self.is_patching).then(|| Arc::make_mut(&mut self.base))
    }

    fn review(&mut self) {
        let patch = self.added.len() + self.removed.len();
        let least_bytes = SMALL_BYTES.max(patch * SHARED_BYTES_PER_BLOCK);
        let stays_shared = self.is_shared() && self.base_bytes() > least_bytes;
        if !stays_shared {
            self.settle();
        }
        let bytes = self.base_bytes();
        self.is_patching = stays_shared || (SMALL_BYTES < bytes && bytes < DENSE_BYTES);
        self.edits_until_review = bytes.max(SMALL_BYTES) / BYTES_PER_EDIT;
    }

    /// The address and the saved size of its base, and of its patch.
    #[cfg(test)]
    pub(super) fn parts(&self) -> [(usize, usize); 2] {
        let patch = self.added.serialized_size() + self.removed.serialized_size();
        let base = (Arc::as_ptr(&self.base).addr(), self.base.serialized_size());
        [base, (std::ptr::from_ref(self).addr(), patch)]
    }
}

/// Merging two such costs a wrongly guessed branch for every other block.
fn are_long_lists(both: [&RoaringBitmap; 2]) -> bool {
    both.iter().all(|it| (SMALL_BYTES..=it.serialized_size() as u64).contains(&(2 * it.len())))
}

/// Those of `blocks` that `sieve` has too. All lie in one chunk.
fn sift(blocks: &RoaringBitmap, sieve: &RoaringBitmap) -> RoaringBitmap {
    let place = |block: u32| ((block % CHUNK_BLOCKS / 8) as usize, 1 << (block % 8));
    let (mut bits, mut found) = (vec![0_u8; CHUNK_BLOCKS as usize / 8], Vec::new());
    sieve.iter().map(place).for_each(|(byte, bit)| bits[byte] |= bit);
    blocks.iter().filter(|&it| bits[place(it).0] & place(it).1 != 0).for_each(|it| found.push(it));
    RoaringBitmap::from_sorted_iter(found).expect("they were in order")
}

/// A patch is small, so this does not walk `blocks`.
fn forget(patch: &mut RoaringBitmap, blocks: &RoaringBitmap) {
    *patch = patch.iter().filter(|&it| !blocks.contains(it)).collect();
}

/// A copy has no room to spare.
fn snug(blocks: &RoaringBitmap) -> Arc<RoaringBitmap> {
    Arc::new(blocks.clone())
}

fn runs(blocks: &RoaringBitmap) -> impl Iterator<Item = Range<u32>> + '_ {
    let mut blocks = blocks.iter();
    std::iter::from_fn(move || blocks.next_range()).map(|run| *run.start()..*run.end() + 1)
}

/// `blocks` has all of `holes`, so each run of those lies within one of its own.
fn runs_without<'a>(
    blocks: &'a RoaringBitmap,
    holes: &'a RoaringBitmap,
) -> impl Iterator<Item = Range<u32>> + 'a {
    let (mut blocks, mut holes, mut rest) = (runs(blocks), runs(holes).peekable(), 0..0);
    std::iter::from_fn(move || {
        let run = if rest.is_empty() { blocks.next()? } else { rest.clone() };
        let hole = holes.next_if(|hole| hole.start < run.end).unwrap_or(run.end..run.end);
        debug_assert!(run.start <= hole.start && hole.end <= run.end);
        rest = hole.end..run.end;
        Some(run.start..hole.start)
    })
    .filter(|run| !run.is_empty())
}
