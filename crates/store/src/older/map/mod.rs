//! Looking blocks up. Any part of the map may be on disk, so a lookup may answer "later".
//!
//! That is a `None`. The store then loads that part, and its owner is polled again when it has. So a
//! caller only has to keep its work where it was, and ask again in each turn.
//!
//! Three things never wait: the sets and totals of [`Contents`], where a slice of the map ends, and
//! questions about a [`Block`] that the store has read.

mod cold;
mod view;

use std::ops::Range;

pub(crate) use self::cold::Cold;
pub use self::view::View;
use crate::disk::Disk;
use crate::older::{Block, Contents, Entry, Place};
use crate::{BlockSet, VersionId};

#[derive(Clone, Copy)]
pub struct Map<'a> {
    pub(crate) contents: &'a Contents,
    pub(crate) cold: Option<&'a Cold>,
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
        let view = View::new(self.contents, blocks);
        self.cold.is_none_or(|cold| cold.ask(view.blocks())).then_some(view)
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

    /// The blocks in which two versions do not share a slot, or zeros. Neither is an excerpt. Only the
    /// parts in which they differ are loaded, and [`Contents::reach_of_differences`] bounds those.
    pub fn differences(self, [a, b]: [VersionId; 2], blocks: Range<u32>) -> Option<BlockSet> {
        let differing = self.contents.differences(a, b, blocks);
        (self.cold.is_none() || self.load_all(differing.ranges()).is_some()).then_some(differing)
    }

    /// A set that has a version's changed blocks from `from` on, and the block up to which it has them.
    pub fn changed_from(self, version: VersionId, _: u32) -> Option<(&'a BlockSet, u32)> {
        Some((self.contents.set(crate::Set::Changed(version)), u32::MAX))
    }

    /// Whether a reader of the version would still get this block.
    pub fn shows(self, version: VersionId, read: &Block) -> bool {
        self.contents.place(version, read.number) == Place::Slot(read.entry)
    }

    /// Whether the version still holds it, even if that is unknown to its readers.
    pub fn holds(self, version: VersionId, read: &Block) -> bool {
        self.contents.entry(version, read.number) == Some(read.entry)
    }

    /// Something has been told "later", so the owner will be polled again.
    pub fn is_loading(self) -> bool {
        self.cold.is_some_and(|cold| cold.deadline().is_some())
    }
}

impl Contents {
    /// [`Map::load`] for a store that is not running.
    pub fn load_now(&self, _: &mut dyn Disk, blocks: Range<u32>) -> View<'_> {
        View::new(self, blocks)
    }
}
