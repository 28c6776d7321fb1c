//! What a store holds: versions, sets and notes, as the records have made them.
//!
//! Every version is a *layer* over one shared map, the *home*: it has entries only where it differs
//! from that. The volume's writes go straight to the home, and the other layers then keep what they
//! saw there. So a slot is shared only by versions of the same block, and is free once no map refers
//! to it.
//!
//! A switch only changes which layer is the volume. `fold` then moves that layer into the home, a
//! slice at a time. Folding changes nothing that can be read, so it is not logged.

mod apply;
mod fold;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::block_set::Ascending;
use crate::format::MAX_COUNT;
use crate::notes::Notes;
use crate::older::Entry;
use crate::older::block_map::BlockMap;
use crate::older::slots::space::LayerSizes;
use crate::sets::Sets;
use crate::{BlockSet, NoteKey, Set, VersionId};

/// What a version has for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Zero,
    Slot(Entry),
    /// See [`Set::Unknown`].
    Unknown,
}

/// All that is not a map or a set. A dump starts with it.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Scalars {
    notes: Notes,
    volume: VersionId,
    newest: VersionId,
    shrunk: BTreeSet<VersionId>,
    excerpts: BTreeSet<VersionId>,
    /// The entries of all excerpts in one map, so that thousands cost a write one lookup.
    excerpted: BTreeMap<(u32, VersionId), Entry>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    scalars: Scalars,
    layers: Vec<VersionId>,
}

impl Head {
    pub(crate) fn is_sound(&self, volume_blocks: u32) -> bool {
        let Scalars { volume, newest, excerpts, excerpted, shrunk, .. } = &self.scalars;
        newest.0 < MAX_COUNT
            && self.layers.contains(volume)
            && self.layers.iter().chain(excerpts).all(|id| id <= newest)
            && shrunk.iter().all(|id| self.layers.contains(id) && id != volume)
            && excerpted.keys().all(|(block, _)| *block < volume_blocks)
    }
}

pub struct Contents {
    home: BlockMap,
    /// [`Entry::BLANK`] stands for zeros.
    layers: BTreeMap<VersionId, BlockMap>,
    /// The block from which the volume's layer has yet to be folded.
    unfolded: Option<u32>,
    /// Maps that no version has any more, each with the block that its sweep has reached. They hold
    /// their slots until then.
    discarded: Vec<(BlockMap, u32)>,
    sets: Sets,
    scalars: Scalars,
    /// Slots that nothing refers to any more, for the store to collect.
    pub(crate) freed: Vec<crate::Slot>,
    /// The entries that records may have changed since the last commit was closed.
    pub(crate) replaced: usize,
}

pub(crate) type Layers = Vec<(VersionId, BlockMap)>;

pub(crate) const ALL_BLOCKS: Range<u32> = 0..1 << 31;

impl Default for Contents {
    fn default() -> Contents {
        Contents::from_head(Head { scalars: Scalars::default(), layers: vec![VersionId(0)] })
    }
}

impl Contents {
    pub fn volume(&self) -> VersionId {
        self.scalars.volume
    }

    /// Oldest first.
    pub fn versions(&self) -> BTreeSet<VersionId> {
        self.layers.keys().chain(&self.scalars.excerpts).copied().collect()
    }

    pub fn has(&self, version: VersionId) -> bool {
        self.layers.contains_key(&version) || self.scalars.excerpts.contains(&version)
    }

    pub fn is_excerpt(&self, version: VersionId) -> bool {
        self.scalars.excerpts.contains(&version)
    }

    pub fn is_shrunk(&self, version: VersionId) -> bool {
        self.scalars.shrunk.contains(&version)
    }

    pub(crate) fn newest(&self) -> VersionId {
        self.scalars.newest
    }

    pub fn set(&self, set: Set) -> &BlockSet {
        self.sets.get(set)
    }

    /// The versions that have lost blocks, with those.
    pub fn lost(&self) -> impl Iterator<Item = (VersionId, &BlockSet)> {
        self.sets.lost()
    }

    /// Of all versions together.
    pub fn lost_blocks(&self) -> u64 {
        self.lost().map(|(_, blocks)| blocks.len()).sum()
    }

    /// Empty if there is none.
    pub fn note(&self, key: NoteKey) -> &[u8] {
        self.scalars.notes.get(key)
    }

    pub fn notes(&self, kind: u8) -> impl Iterator<Item = &[u8]> {
        self.scalars.notes.of_kind(kind)
    }

    pub(crate) fn place(&self, version: VersionId, block: u32) -> Place {
        if !self.has(version) || self.set(Set::Unknown(version)).contains(block) {
            return Place::Unknown;
        }
        self.entry(version, block).map_or(Place::Zero, Place::Slot)
    }

    /// What the version holds, even if that is unknown to its readers.
    pub(crate) fn entry(&self, version: VersionId, block: u32) -> Option<Entry> {
        match self.layers.get(&version).map(|layer| layer.get(block)) {
            Some(Some(own)) => own.unless_blank(),
            Some(None) => self.home.get(block),
            None => self.scalars.excerpted.get(&(block, version)).copied(),
        }
    }

    /// The same for a range, in order.
    pub(crate) fn entries(&self, version: VersionId, range: Range<u32>) -> Vec<(u32, Entry)> {
        let Some(layer) = self.layers.get(&version) else {
            let own = self.excerpted(range).filter(|&(_, of, _)| of == version);
            return own.map(|(block, _, entry)| (block, entry)).collect();
        };
        let mut entries = Vec::new();
        layer.visit(range.clone(), |block, entry| entries.push((block, entry)));
        let has_own = !entries.is_empty();
        self.home.visit(range, |block, entry| entries.push((block, entry)));
        if has_own {
            // The sort is stable, so the layer's entry is the one that stays.
            entries.sort_by_key(|&(block, _)| block);
            entries.dedup_by_key(|&mut (block, _)| block);
            entries.retain(|&(_, entry)| entry != Entry::BLANK);
        }
        entries
    }

    fn excerpted(&self, range: Range<u32>) -> impl Iterator<Item = (u32, VersionId, Entry)> + '_ {
        let keys = (range.start, VersionId(0))..(range.end.max(range.start), VersionId(0));
        self.scalars.excerpted.range(keys).map(|(&(block, of), &entry)| (block, of, entry))
    }

    /// The blocks of `range` for which [`Self::place`] is a slot, in order.
    pub(crate) fn slots_in(&self, version: VersionId, range: Range<u32>) -> Vec<(u32, Entry)> {
        let (mut entries, unknown) =
            (self.entries(version, range), self.set(Set::Unknown(version)));
        entries.retain(|&(block, _)| !unknown.contains(block));
        entries
    }

    /// How far from `from` a version has about `enough` entries. `None`: to the end.
    pub fn end_of_slice(&self, version: VersionId, from: u32, enough: usize) -> Option<u32> {
        let maps = self.layers.get(&version).into_iter().flat_map(|layer| [layer, &self.home]);
        maps.filter_map(|map| map.end_of_page(from, enough)).min()
    }

    /// At most so many of `blocks` hold data. Single blocks are as a rule writes, and far too many to
    /// look up.
    pub fn most_data_among(&self, version: VersionId, blocks: &BlockSet) -> u64 {
        let with_data = |run: Range<u32>| match run.len() {
            1 => 1,
            _ => self.slots_in(version, run).len() as u64,
        };
        blocks.ranges().map(with_data).sum()
    }

    /// See [`Map::differences`](crate::older::Map::differences).
    pub(crate) fn differences(&self, a: VersionId, b: VersionId, range: Range<u32>) -> BlockSet {
        let mut blocks = Vec::new();
        for layer in [a, b].iter().filter_map(|version| self.layers.get(version)) {
            layer.visit(range.clone(), |block, _| blocks.push(block));
        }
        blocks.sort();
        blocks.dedup();
        let mut differing = Ascending::default();
        blocks.retain(|&block| self.entry(a, block) != self.entry(b, block));
        blocks.into_iter().for_each(|block| differing.push(block));
        differing.finish()
    }

    /// No more blocks than this differ between a version and the volume. It takes no walk, and is
    /// exact once the volume has been folded.
    pub fn most_apart_from_volume(&self, version: VersionId) -> u64 {
        [version, self.volume()]
            .iter()
            .filter_map(|it| self.layers.get(it))
            .map(BlockMap::len)
            .sum()
    }

    pub(crate) fn layer_sizes(&self) -> LayerSizes {
        let entries = self.layers.values().map(BlockMap::len).sum();
        LayerSizes { count: self.layers.len() as u64, entries }
    }

    /// How far from `from` [`Self::differences`] can go with about `enough` lookups. `None`: to the
    /// end.
    pub fn reach_of_differences(
        &self,
        versions: [VersionId; 2],
        from: u32,
        enough: usize,
    ) -> Option<u32> {
        let layers = versions.iter().filter_map(|version| self.layers.get(version));
        layers.filter_map(|layer| layer.end_of_page(from, enough)).min()
    }

    /// Any version of `block` that this store has with that checksum.
    pub(crate) fn find(&self, block: u32, checksum: u32) -> Option<Entry> {
        self.entries_of(block).find(|entry| entry.checksum == checksum)
    }

    pub(crate) fn refers_to(&self, block: u32, entry: Entry) -> bool {
        self.entries_of(block).any(|held| held == entry)
    }

    pub(crate) fn entries_of(&self, block: u32) -> impl Iterator<Item = Entry> + '_ {
        let mapped = self.maps().filter_map(move |map| map.get(block)?.unless_blank());
        mapped.chain(self.excerpted(block..block + 1).map(|(.., entry)| entry))
    }

    fn maps(&self) -> impl Iterator<Item = &BlockMap> {
        let discarded = self.discarded.iter().map(|(map, _)| map);
        std::iter::once(&self.home).chain(self.layers.values()).chain(discarded)
    }

    /// Visits each slot that holds one of these blocks, once.
    pub(crate) fn visit_slots(&self, blocks: Range<u32>, mut visit: impl FnMut(crate::Slot)) {
        for (index, map) in self.maps().enumerate() {
            map.visit(blocks.clone(), |block, entry| {
                let shares = |earlier: &BlockMap| earlier.get(block) == Some(entry);
                if index == 0 || (entry != Entry::BLANK && !self.maps().take(index).any(shares)) {
                    visit(entry.slot);
                }
            });
        }
        let is_mapped = |block, entry| self.maps().any(|map| map.get(block) == Some(entry));
        let excerpted =
            self.excerpted(blocks).filter(|&(block, _, entry)| !is_mapped(block, entry));
        let slots: BTreeSet<_> = excerpted.map(|(block, _, entry)| (block, entry.slot)).collect();
        slots.into_iter().for_each(|(_, slot)| visit(slot));
    }

    /// Visits every block that has a slot, once for each map that has it.
    pub(crate) fn visit_entries(&self, mut visit: impl FnMut(u32, Entry)) {
        for map in self.maps() {
            map.visit(ALL_BLOCKS, |block, entry| {
                entry.unless_blank().into_iter().for_each(|entry| visit(block, entry));
            });
        }
        self.excerpted(ALL_BLOCKS).for_each(|(block, _, entry)| visit(block, entry));
    }

    /// See [`Set::Lost`].
    pub(crate) fn lost_entries(&self) -> impl Iterator<Item = Entry> + '_ {
        self.lost().flat_map(move |(version, blocks)| {
            blocks.iter().filter_map(move |block| self.entry(version, block))
        })
    }

    /// Starts a scan of the home. With that and what is returned, a dump can be made. The
    /// layers are returned as they are now, each with a scan begun.
    pub(crate) fn begin_dump(&mut self) -> (Head, Layers, Vec<(Set, BlockSet)>) {
        self.home.begin_scan();
        let mut layers: Vec<_> = self.layers.iter().map(|(&id, map)| (id, map.share())).collect();
        layers.iter_mut().for_each(|(_, layer)| layer.begin_scan());
        let sets = self.sets.all().map(|(set, blocks)| (set, blocks.clone())).collect();
        let head =
            Head { scalars: self.scalars.clone(), layers: self.layers.keys().copied().collect() };
        (head, layers, sets)
    }

    pub(crate) fn from_head(head: Head) -> Contents {
        Contents {
            home: BlockMap::default(),
            layers: head.layers.into_iter().map(|id| (id, BlockMap::default())).collect(),
            unfolded: Some(0),
            discarded: Vec::new(),
            sets: Sets::default(),
            scalars: head.scalars,
            freed: Vec::new(),
            replaced: 0,
        }
    }

    pub(crate) fn marks(&self) -> (&Sets, &Notes) {
        (&self.sets, &self.scalars.notes)
    }

    pub(crate) fn home_mut(&mut self) -> &mut BlockMap {
        &mut self.home
    }

    pub(crate) fn layer_mut(&mut self, version: VersionId) -> Option<&mut BlockMap> {
        self.layers.get_mut(&version)
    }
}
