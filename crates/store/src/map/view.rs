//! A part of the map that is in memory.

use std::ops::Range;

use crate::contents::Contents;
use crate::contents::directory::Segment;
use crate::contents::rows::{Row, Rows};
use crate::disk::{Disk, Outcome};
use crate::entry::{Data, Entry, Location, Place, Source};
use crate::io::gather::gather_now;
use crate::io::retries::reread;
use crate::lookups::count_lookup;
use crate::{BlockSet, Set, VersionId, page};

/// Every version of some blocks. It borrows the store, so nothing changes while it is there.
pub struct View<'a> {
    pub(super) contents: &'a Contents,
    pub(super) blocks: Range<u32>,
    /// One for each segment.
    pub(super) parts: Vec<Rows>,
    /// The log is on the disk up to this position.
    pub(super) written: u64,
}

impl View<'_> {
    pub fn blocks(&self) -> Range<u32> {
        self.blocks.clone()
    }

    fn row(&self, block: u32) -> Row<'_> {
        assert!(self.blocks.contains(&block), "block {block} has not been loaded");
        count_lookup();
        let part = &self.parts[self.parts.partition_point(|it| it.blocks.end <= block)];
        part.row(&self.contents.recent, block)
    }

    fn walk(&self, mut visit: impl FnMut(Row)) {
        for part in &self.parts {
            part.walk(&self.contents.recent, |row| {
                count_lookup();
                visit(row);
            });
        }
    }

    fn entry_in(&self, row: Row, version: VersionId) -> Option<Entry> {
        self.contents.versions.sees(version, row.block).then_some(())?;
        let Data { at, checksum } = row.data(version, &self.contents.now())?;
        let source = match at {
            Location::Home(slot) | Location::Away(slot) => Source::Disk(slot.address()),
            Location::Logged(position) if position >= self.written => Source::Unwritten(position),
            Location::Logged(position) => {
                self.contents.recent.zones.address(position).map_or(Source::Nowhere, Source::Disk)
            }
            Location::Forgotten => Source::Nowhere,
        };
        Some(Entry {
            source,
            checksum,
            left_at: self.contents.left_at((row.block, checksum)).pop(),
        })
    }

    pub fn place(&self, version: VersionId, block: u32) -> Place {
        if !self.contents.has(version) || self.contents.set(Set::Unknown(version)).contains(block) {
            return Place::Unknown;
        }
        self.entry(version, block).map_or(Place::Zero, Place::Slot)
    }

    /// What the version holds, even if that is unknown to its readers.
    pub fn entry(&self, version: VersionId, block: u32) -> Option<Entry> {
        self.entry_in(self.row(block), version)
    }

    /// What each version holds in this block.
    pub(crate) fn entries_of(&self, block: u32) -> impl Iterator<Item = Entry> {
        let row = self.row(block);
        self.contents.versions.all().filter_map(move |version| self.entry_in(row, version))
    }

    /// Each place in which this store has `block` with that checksum.
    pub fn find(&self, block: u32, checksum: u32) -> Vec<Entry> {
        let mut all = Vec::from_iter(self.entries_of(block).filter(|it| it.checksum == checksum));
        all.sort_unstable_by_key(|it| it.source);
        all.dedup();
        all
    }

    /// [`Self::entry`] of each block that has one, in order.
    pub(crate) fn entries(&self, version: VersionId) -> Vec<(u32, Entry)> {
        let mut entries = Vec::new();
        self.walk(|row| entries.extend(self.entry_in(row, version).map(|it| (row.block, it))));
        entries
    }

    /// The blocks for which [`Self::place`] is a slot, in order.
    pub fn slots(&self, version: VersionId) -> Vec<(u32, Entry)> {
        let (mut entries, unknown) =
            (self.entries(version), self.contents.set(Set::Unknown(version)));
        entries.retain(|&(block, _)| !unknown.contains(block));
        entries
    }

    pub(super) fn slots_beside_volume(&self) -> Vec<(u32, Entry)> {
        let (contents, mut entries) = (self.contents, Vec::new());
        self.walk(|row| {
            let (first, volumes) = (entries.len(), self.entry_in(row, contents.volume()));
            let knowing = contents
                .versions
                .all()
                .filter(|&it| !contents.set(Set::Unknown(it)).contains(row.block));
            for entry in knowing.filter_map(|it| self.entry_in(row, it)) {
                if Some(entry) != volumes && !entries[first..].contains(&(row.block, entry)) {
                    entries.push((row.block, entry));
                }
            }
        });
        entries
    }

    pub(super) fn differences(&self, [a, b]: [VersionId; 2]) -> BlockSet {
        let (now, mut differing) = (self.contents.now(), crate::block_set::Ascending::default());
        self.walk(|row| {
            if row.data(a, &now) != row.data(b, &now) {
                differing.push(row.block);
            }
        });
        differing.finish()
    }
}

impl Contents {
    /// [`Map::load`](super::Map::load) for a store that is not running. If a page is beyond mending,
    /// each block that it may have named reads as damaged.
    pub fn load_now(&self, disk: &mut dyn Disk, blocks: Range<u32>) -> View<'_> {
        self.load_segments_now(disk, blocks, |_| true)
    }

    /// Shortens a slice of such a store, since one page may span the whole of a sparse volume.
    pub fn bound_slice(&self, from: u32, end: Option<u32>) -> Option<u32> {
        const MOST_BLOCKS: u32 = 1 << 18;
        let end = end.unwrap_or(u32::MAX).min(from.saturating_add(MOST_BLOCKS));
        Some(end).filter(|&end| end < self.volume_blocks)
    }

    /// Where the first version differs from the second, or may, in such a store: its entries, and its zeros.
    pub fn changes_now(
        &self,
        disk: &mut dyn Disk,
        pair: [VersionId; 2],
        blocks: Range<u32>,
    ) -> (Vec<(u32, Entry)>, BlockSet) {
        let may_differ = |it: &Segment| it.keys.iter().any(self.pages_to_compare(pair, it));
        let mut changed = crate::block_set::Ascending::default();
        self.load_segments_now(disk, blocks.clone(), may_differ).walk(|row| {
            let [new, old] = pair.map(|it| row.data(it, &self.now()));
            if new != old || new.is_some_and(|it| it.at == Location::Forgotten) {
                changed.push(row.block);
            }
        });
        let changed = changed.finish();
        // That view lacks pages, so it shows where the two differ, but not what either has there.
        let parts = self.directory.within(blocks).map(|it| it.1);
        let parts = parts.filter(|it| !changed.within(it.clone()).is_empty());
        let mut entries =
            Vec::from_iter(parts.flat_map(|it| self.load_now(disk, it).slots(pair[0])));
        entries.retain(|it| changed.contains(it.0));
        let data = entries.iter().map(|it| it.0).collect();
        (entries, changed.without(&data))
    }

    /// The bodies of all its pages.
    pub(super) fn read_cell_now(&self, disk: &mut dyn Disk, segment: &Segment) -> Vec<Outcome> {
        let addresses = self.with_twins(segment.addresses(self.geometry()));
        let read = || segment.check(&gather_now(disk, addresses.clone())).pages;
        reread(read, |pages| pages.iter().all(Result::is_ok))
    }

    /// The view shows zeros for the segments that are not picked.
    fn load_segments_now(
        &self,
        disk: &mut dyn Disk,
        blocks: Range<u32>,
        is_picked: impl Fn(&Segment) -> bool,
    ) -> View<'_> {
        let parts = self.directory.within(blocks.clone()).map(|(segment, blocks)| {
            let indexes = if is_picked(segment) { segment.pages_of(&blocks) } else { 0..0 };
            let addresses = indexes.clone().map(|it| segment.address(it, self.geometry()));
            let found = indexes.clone().zip(gather_now(disk, addresses.collect()));
            let mut pages = Vec::from_iter(found.map(|(index, it)| segment.check_page(index, &it)));
            if pages.iter().any(Result::is_err) {
                pages = self.read_cell_now(disk, segment)[indexes.clone()].to_vec();
            }
            let mut items = Vec::new();
            for (key, page) in segment.keys[indexes].iter().zip(pages) {
                match page {
                    Ok(body) => _ = page::decode(&body, &blocks, &mut items),
                    Err(_) => page::forgotten(key, &blocks, &mut items),
                }
            }
            Rows { blocks, age: segment.age, items }
        });
        View { contents: self, parts: parts.collect(), blocks, written: u64::MAX }
    }
}
