//! Looking blocks up. Any part of the map may be on disk, so a lookup may answer "later".
//!
//! That is a `None`. The store then loads that part, and its owner is polled again when it has. So a
//! caller only has to keep its work where it was, and ask again in each turn.

pub(crate) mod block;
pub(crate) mod cache;
mod view;

use std::ops::Range;

use self::block::Block;
use self::cache::Cache;
pub use self::view::View;
use super::contents::Contents;
use super::contents::bucket::Answer;
use super::contents::directory::Segment;
use super::contents::rows::Rows;
use super::entry::{Address, Entry, Source, overlap};
use super::page::{self, Key};
use super::parking::Parking;
use crate::disk::File;
use crate::lookups::count_lookup;
use crate::{BlockSet, Set, VersionId};

#[derive(Clone, Copy)]
pub struct Map<'a> {
    pub(crate) contents: &'a Contents,
    pub(crate) cache: &'a Cache,
    pub(crate) parking: &'a Parking,
    /// The log is on the disk up to this position.
    pub(crate) written: u64,
}

/// A step of a walk through one version.
pub struct Slice {
    /// As [`View::slots`] gives them.
    pub entries: Vec<(u32, Entry)>,
    /// The block to go on from. `None` at the end.
    pub next: Option<u32>,
}

impl<'a> Map<'a> {
    /// Every version of these blocks. The caller bounds how many of them hold data.
    pub fn load(self, blocks: Range<u32>) -> Option<View<'a>> {
        self.load_pages(blocks, |_| |_: &Key| true)
    }

    /// The view shows zeros for the pages that are not picked.
    fn load_pages<Pick: Fn(&Key) -> bool>(
        self,
        blocks: Range<u32>,
        pick: impl Fn(&Segment) -> Pick,
    ) -> Option<View<'a>> {
        let Map { contents, cache, written, .. } = self;
        let (mut parts, mut bodies) = (Vec::new(), Vec::new());
        for (segment, part) in contents.directory.within(blocks.clone()) {
            let is_picked = pick(segment);
            for index in segment.pages_of(&part).filter(|&it| is_picked(&segment.keys[it])) {
                let key = &segment.keys[index];
                let mut body = cache.peek(segment, index);
                if body.is_none() && self.is_all_recent(overlap(&key.blocks(), &part)) {
                    continue;
                }
                let guess =
                    Address { file: File::Blocks, block: part.start.wrapping_add(key.hint) };
                let is_likely = blocks.len() == 1 && key.hint != 0 && body.is_none();
                let guess = Some(guess)
                    .filter(|it| is_likely && contents.reserved[it.file].contains(it.block));
                body = body.or_else(|| cache.ask(segment, index, guess));
                bodies.push((parts.len(), body));
            }
            parts.push(Rows { blocks: part, age: segment.age, items: Vec::new() });
        }
        bodies.iter().try_for_each(|(_, body)| body.map(drop))?;
        for (index, body) in bodies {
            let Rows { blocks, items, .. } = &mut parts[index];
            page::decode(body?, blocks, items);
        }
        Some(View { contents, blocks, parts, written })
    }

    /// Whether the recent changes answer for every version of these blocks. That spares a request
    /// its page. Of a longer range it is not asked, since a sparse page can span terabytes.
    fn is_all_recent(self, mut blocks: Range<u32>) -> bool {
        const MOST_BLOCKS: usize = (32 << 20) / crate::BLOCK_BYTES + 1;
        if blocks.len() > MOST_BLOCKS {
            return false;
        }
        let now = self.contents.now();
        blocks.all(|block| {
            count_lookup();
            let steps = &self.contents.recent.bucket_of(block).steps;
            let mut seeing = now.versions.all().filter(|&it| now.versions.sees(it, block));
            seeing.all(|version| matches!(now.ask(steps, version, block), Answer::Has(_)))
        })
    }

    /// Has the first page from this block on read, for lookups that are to come. Returns the block at which it ends.
    pub fn load_ahead(self, block: u32) -> u32 {
        let segment = self.contents.directory.segment_of(block);
        let Some(index) = segment.pages_of(&(block..u32::MAX)).next() else {
            return segment.blocks.end;
        };
        self.cache.ask(segment, index, None);
        segment.keys[index].end
    }

    /// A view of each run, in order. All that are missing are loaded together.
    pub fn load_all(self, runs: impl IntoIterator<Item = Range<u32>>) -> Option<Vec<View<'a>>> {
        Vec::from_iter(runs.into_iter().map(|run| self.load(run))).into_iter().collect()
    }

    /// The same for single blocks.
    pub fn load_each(self, blocks: impl IntoIterator<Item = u32>) -> Option<Vec<View<'a>>> {
        self.load_all(blocks.into_iter().map(|block| block..block.saturating_add(1)))
    }

    /// [`View::slots`] of a set.
    pub fn slots_among(self, version: VersionId, blocks: &BlockSet) -> Option<Vec<(u32, Entry)>> {
        Some(self.load_all(blocks.ranges())?.iter().flat_map(|view| view.slots(version)).collect())
    }

    /// About `enough` entries, from `from` on.
    pub fn slice(self, version: VersionId, from: u32, enough: usize) -> Option<Slice> {
        let next = self.contents.end_of_slice(version, from, enough);
        let entries = self.load(from..next.unwrap_or(u32::MAX))?.slots(version);
        Some(Slice { entries, next })
    }

    /// The same for all data that other versions have and the volume has not, each once.
    pub fn slice_beside_volume(self, from: u32, enough: usize) -> Option<Slice> {
        let next = self.contents.end_of_slice(self.contents.volume(), from, enough);
        Some(Slice {
            entries: self.load(from..next.unwrap_or(u32::MAX))?.slots_beside_volume(),
            next,
        })
    }

    /// The blocks in which two versions share neither data nor zeros. Neither is an excerpt. Only the
    /// parts in which they may differ are loaded, and [`Contents::reach_of_differences`] bounds those.
    pub fn differences(self, pair: [VersionId; 2], blocks: Range<u32>) -> Option<BlockSet> {
        let view = self.load_pages(blocks, |it| self.contents.pages_to_compare(pair, it))?;
        Some(view.differences(pair))
    }

    /// A set that has a version's changed blocks from `from` on, even if they are parked, and the block
    /// up to which it has them.
    pub fn changed_from(self, version: VersionId, from: u32) -> Option<(&'a BlockSet, u32)> {
        match self.contents.parked.lot_of(version, from) {
            Some(lot) => Some((self.parking.ask(lot)?, lot.until)),
            None => Some((self.contents.set(Set::Changed(version)), u32::MAX)),
        }
    }

    /// Whether a reader of the version would still get this block.
    pub fn shows(self, version: VersionId, read: &Block) -> bool {
        !self.contents.set(Set::Unknown(version)).contains(read.number) && self.holds(version, read)
    }

    /// Whether the version still holds it, even if that is unknown to its readers. If the sweep may have
    /// moved it, any data with its checksum counts.
    pub fn holds(self, version: VersionId, read: &Block) -> bool {
        let Some(view) = self.load(read.number..read.number + 1) else { return false };
        let address = |entry: Entry| match entry.source {
            Source::Unwritten(position) => {
                self.contents.recent.zones.address(position).map_or(entry.source, Source::Disk)
            }
            source => source,
        };
        let is_alike = |entry: &Entry| entry.checksum == read.entry.checksum;
        let is_it = |entry: Entry| is_alike(&entry) && address(entry) == address(read.entry);
        let has_moved = || read.pin.was_swept() && !view.entries_of(read.number).any(is_it);
        view.entry(version, read.number).filter(is_alike).is_some_and(|it| is_it(it) || has_moved())
    }

    /// Something has been told "later", so the owner will be polled again.
    pub fn is_loading(self) -> bool {
        self.cache.is_due() || self.cache.is_reading() || self.parking.is_loading()
    }
}
