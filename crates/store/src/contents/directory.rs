//! The *directory*: where each page of the map is, and which blocks it has.
//!
//! Neighbouring pages form a *segment*, which lies in one cell with its parity, and is only ever
//! rewritten as a whole, to another cell.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::recent::ALL_BLOCKS;
use super::versions::Versions;
use crate::disk::{DiskError, File, Outcome};
use crate::entry::{Address, narrow, overlap};
use crate::page::{self, Key, Page};
use crate::tuning::Geometry;
use crate::{VersionId, format};

/// What a segment knows of the versions.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Age {
    pub(crate) newest: VersionId,
    pub(crate) volume: VersionId,
    pub(crate) drops: u64,
}

impl Age {
    pub(crate) fn of(versions: &Versions) -> Age {
        Age { newest: versions.newest, volume: versions.volume, drops: versions.drops }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Segment {
    pub(crate) blocks: Range<u32>,
    /// `None` if it has no pages.
    pub(crate) cell: Option<u32>,
    /// Seeds its pages' hashes, so that a stale page is as invalid as a damaged one.
    #[serde(with = "postcard::fixint::le")]
    pub(crate) seed: u64,
    pub(crate) keys: Vec<Key>,
    pub(crate) age: Age,
    /// See [`Page::own_items`].
    pub(crate) own_items: Vec<(VersionId, [u32; 2])>,
    pub(crate) has_vacancies: bool,
    /// See [`Page::breaks`].
    pub(crate) breaks: u32,
}

/// What was found in a segment's cell.
pub(crate) struct Checked {
    /// The body of each page.
    pub(crate) pages: Vec<Outcome>,
    /// How many of its blocks are not as they were written.
    pub(crate) damaged: u64,
    /// The same of its twin.
    pub(crate) damaged_in_twin: u64,
}

impl Segment {
    /// Returns it with the blocks of its cell.
    pub(crate) fn of(
        blocks: Range<u32>,
        pages: &[Page],
        age: Age,
        cell: Option<u32>,
        seed: u64,
    ) -> (Segment, Vec<Bytes>) {
        let mut own_items = BTreeMap::new();
        for (&version, [begin, end]) in pages.iter().flat_map(|it| &it.own_items) {
            let sums = own_items.entry(version).or_insert([0; 2]);
            *sums = [sums[0] + begin, sums[1] + end];
        }
        let segment = Segment {
            blocks,
            cell,
            seed,
            keys: pages.iter().map(|it| it.key).collect(),
            age,
            own_items: own_items.into_iter().collect(),
            has_vacancies: pages.iter().any(|it| it.has_vacancies),
            breaks: pages.iter().map(|it| it.breaks).sum(),
        };
        let framed =
            |(index, page): (_, &Page)| format::frame(segment.page_id(index), &(), &page.body).0;
        let mut written = Vec::from_iter(pages.iter().enumerate().map(framed));
        if !written.is_empty() {
            written.push(parity(&written));
        }
        (segment, written)
    }

    /// No other page has it, now or later.
    pub(crate) fn page_id(&self, index: usize) -> u64 {
        self.seed.wrapping_add(index as u64)
    }

    /// The pages that may have rows of these blocks.
    pub(crate) fn pages_of(&self, blocks: &Range<u32>) -> Range<usize> {
        let start = self.keys.partition_point(|it| it.end <= blocks.start);
        start..self.keys.partition_point(|it| it.first < blocks.end).max(start)
    }

    pub(crate) fn address(&self, index: usize, geometry: Geometry) -> Address {
        let cell = self.cell.expect("it has pages");
        Address { file: File::Map, block: cell * geometry.cell_blocks + narrow(index) }
    }

    /// Its pages and their parity.
    pub(crate) fn addresses(&self, geometry: Geometry) -> Vec<Address> {
        let count = self.keys.len() + usize::from(self.cell.is_some());
        (0..count).map(|index| self.address(index, geometry)).collect()
    }

    /// The body of a page that was read, if it is intact.
    pub(crate) fn check_page(&self, index: usize, found: &Outcome) -> Outcome {
        let page = found.as_ref().map_err(DiskError::clone)?;
        let body = format::unframe::<()>(self.page_id(index), page).map(|it| it.1);
        // This asks for no block, and so only goes through the codes.
        let decodes =
            |body: &&[u8]| page::decode(body, &(u32::MAX..u32::MAX), &mut Vec::new()).is_some();
        let damaged = || DiskError::Io("the store's map is damaged".into());
        body.filter(decodes).map(|body| page.slice_ref(body)).ok_or_else(damaged)
    }

    /// Takes what was read at [`Self::addresses`], and after that perhaps the same of the twin.
    pub(crate) fn check(&self, found: &[Outcome]) -> Checked {
        let (main, twin) = found.split_at(found.len().min(self.keys.len() + 1));
        let ours = self.check_cell(main);
        if twin.is_empty() {
            return ours;
        } else if twin == main {
            return Checked { damaged_in_twin: ours.damaged, ..ours };
        }
        let theirs = self.check_cell(twin);
        let pages = ours.pages.into_iter().zip(theirs.pages);
        Checked {
            pages: pages.map(|(ours, theirs)| ours.or_else(|it| theirs.or(Err(it)))).collect(),
            damaged_in_twin: theirs.damaged.max((ours.damaged == 0).into()),
            ..ours
        }
    }

    /// Any one block is made again from the others.
    fn check_cell(&self, found: &[Outcome]) -> Checked {
        let count = self.keys.len();
        let mut pages = Vec::from_iter((0..count).map(|at| self.check_page(at, &found[at])));
        let bad = Vec::from_iter((0..count).filter(|&index| pages[index].is_err()));
        let without = |left_out| {
            let others = found.iter().enumerate().filter(move |&(index, _)| index != left_out);
            parity(others.filter_map(|(_, it)| it.as_ref().ok()))
        };
        if let [index] = bad[..]
            && let Ok(body) = self.check_page(index, &Ok(without(index)))
        {
            pages[index] = Ok(body);
        }
        let lacks_parity = bad.is_empty() && count > 0 && found[count] != Ok(without(count));
        Checked { pages, damaged: bad.len() as u64 + u64::from(lacks_parity), damaged_in_twin: 0 }
    }

    /// In so many of its rows at most do two versions differ.
    pub(crate) fn most_apart(&self, pair: [VersionId; 2], versions: &Versions) -> u64 {
        if self.own_items.is_empty() {
            return 0;
        }
        let [a, b] = pair.map(|it| versions.then(it, self.age.newest));
        let (volume, low, high) = (self.age.volume, a.min(b), a.max(b));
        let sum = |end: usize, is_meant: &dyn Fn(VersionId) -> bool| -> u64 {
            self.own_items.iter().filter(|it| is_meant(it.0)).map(|it| u64::from(it.1[end])).sum()
        };
        if a == b {
            0
        } else if a == volume || b == volume {
            let other = if a == volume { b } else { a };
            let begun = sum(0, &|it| it <= other || it == volume);
            let items = begun.saturating_sub(sum(1, &|it| it < other && it != volume));
            // A row whose home a third version has, such as a base, has an item for each of the two.
            match sum(0, &|it| it == volume) {
                own if own == 0 || own == items => items,
                _ => items.min(self.keys.iter().map(|it| u64::from(it.rows)).sum()),
            }
        } else {
            // A span that has only one of them begins or ends between the two.
            sum(0, &|it| low < it && it <= high && it != volume)
                + sum(1, &|it| low <= it && it < high && it != volume)
        }
    }

    pub(crate) fn is_sound(&self, geometry: Geometry, volume_blocks: u32) -> bool {
        let inside = overlap(&self.blocks, &(0..volume_blocks));
        !self.blocks.is_empty()
            && self.keys.len() <= geometry.most_pages()
            && self.keys.is_empty() == self.cell.is_none()
            && self.cell.is_none_or(|cell| cell < u32::MAX / geometry.cell_blocks)
            && self
                .keys
                .iter()
                .all(|it| it.first < it.end && overlap(&it.blocks(), &inside) == it.blocks())
            && self.keys.is_sorted_by(|a, b| a.end - 1 <= b.first)
    }
}

fn parity<'a>(blocks: impl IntoIterator<Item = &'a Bytes>) -> Bytes {
    Bytes::copy_from_slice(&format::parity_of(blocks.into_iter().map(|it| &it[..])))
}

#[derive(Clone)]
pub(crate) struct Directory {
    /// By their ends. Together they cover [`ALL_BLOCKS`], so a volume can grow without a change here.
    segments: BTreeMap<u32, Arc<Segment>>,
    pub(crate) pages: u64,
}

impl Default for Directory {
    fn default() -> Directory {
        let all = Arc::new(Segment { blocks: ALL_BLOCKS, ..Segment::default() });
        Directory { segments: [(ALL_BLOCKS.end, all)].into(), pages: 0 }
    }
}

impl Directory {
    pub(crate) fn len(&self) -> u64 {
        self.segments.len() as u64
    }

    pub(crate) fn segment_of(&self, block: u32) -> &Arc<Segment> {
        self.segments.range(block + 1..).next().expect("they cover all blocks").1
    }

    /// Each with its part of `blocks`.
    pub(crate) fn within(
        &self,
        blocks: Range<u32>,
    ) -> impl Iterator<Item = (&Arc<Segment>, Range<u32>)> {
        let segments = self.segments.range(blocks.start.saturating_add(1)..);
        let parts = segments.map(move |(_, it)| (it, overlap(&it.blocks, &blocks)));
        parts.take_while(|(_, part)| !part.is_empty())
    }

    pub(crate) fn keys(&self, blocks: Range<u32>) -> impl Iterator<Item = &Key> {
        self.within(blocks).flat_map(|(it, part)| &it.keys[it.pages_of(&part)])
    }

    pub(crate) fn has(&self, segment: &Arc<Segment>) -> bool {
        Arc::ptr_eq(self.segment_of(segment.blocks.start), segment)
    }

    pub(crate) fn into_segments(self) -> impl Iterator<Item = Segment> {
        self.segments.into_values().map(Arc::unwrap_or_clone)
    }

    /// Whether these sound segments follow each other, and cut through none that has pages.
    pub(super) fn can_take(&self, new: &[Segment]) -> bool {
        let is_edge = |block| self.across(block).is_none();
        new.is_sorted_by(|a, b| a.blocks.end == b.blocks.start)
            && new.first().is_some_and(|it| is_edge(it.blocks.start))
            && new.last().is_some_and(|it| is_edge(it.blocks.end))
    }

    /// The blocks of the segment with pages that has both this block and the one before it.
    fn across(&self, block: u32) -> Option<Range<u32>> {
        let cut = (block < ALL_BLOCKS.end).then(|| self.segment_of(block))?;
        (cut.blocks.start != block && !cut.keys.is_empty()).then(|| cut.blocks.clone())
    }

    /// Empties that segment, and returns its blocks.
    pub(crate) fn forget_across(&mut self, block: u32) -> Option<Range<u32>> {
        let blocks = self.across(block)?;
        Some(self.take(&[Segment { blocks, ..Segment::default() }]))
    }

    /// Returns the blocks that they cover.
    pub(super) fn take(&mut self, new: &[Segment]) -> Range<u32> {
        let blocks = new[0].blocks.start..new[new.len() - 1].blocks.end;
        let old = Vec::from_iter(self.within(blocks.clone()).map(|(it, _)| it.clone()));
        for old in &old {
            self.segments.remove(&old.blocks.end);
            self.pages -= old.keys.len() as u64;
        }
        let gaps = [old[0].blocks.start..blocks.start, blocks.end..old[old.len() - 1].blocks.end];
        let gaps = gaps.map(|blocks| Segment { blocks, ..Segment::default() });
        for segment in new.iter().cloned().chain(gaps).filter(|it| !it.blocks.is_empty()) {
            self.pages += segment.keys.len() as u64;
            self.segments.insert(segment.blocks.end, Arc::new(segment));
        }
        blocks
    }
}
