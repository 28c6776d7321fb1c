//! What a store holds: versions, sets and notes, as the records have made them.
//!
//! Every version is a *layer* over one shared map, the *home*: it has entries only where it differs
//! from that. The volume's writes go straight to the home, and the other layers then keep what they
//! saw there. So a slot is shared only by versions of the same block, and is free once no map refers
//! to it.
//!
//! A switch only changes which layer is the volume. *Folding* moves that layer into the home. It changes
//! nothing that can be read, so it was not logged.

mod apply;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::block_set::Ascending;
use crate::format::MAX_COUNT;
use crate::notes::Notes;
use crate::older::block_map::{BlockMap, Entry, Slot};
use crate::sets::Sets;
use crate::{BlockSet, NoteKey, Set, VersionId};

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

pub(crate) struct Contents {
    home: BlockMap,
    /// [`Entry::BLANK`] stands for zeros.
    layers: BTreeMap<VersionId, BlockMap>,
    /// The block from which the volume's layer has yet to be folded.
    unfolded: Option<u32>,
    sets: Sets,
    scalars: Scalars,
}

pub(crate) const ALL_BLOCKS: Range<u32> = 0..1 << 31;

impl Default for Contents {
    fn default() -> Contents {
        Contents::from_head(Head { scalars: Scalars::default(), layers: vec![VersionId(0)] })
    }
}

impl Contents {
    pub(crate) fn volume(&self) -> VersionId {
        self.scalars.volume
    }

    /// Oldest first.
    pub(crate) fn versions(&self) -> BTreeSet<VersionId> {
        self.layers.keys().chain(&self.scalars.excerpts).copied().collect()
    }

    pub(crate) fn has(&self, version: VersionId) -> bool {
        self.layers.contains_key(&version) || self.scalars.excerpts.contains(&version)
    }

    pub(crate) fn is_excerpt(&self, version: VersionId) -> bool {
        self.scalars.excerpts.contains(&version)
    }

    pub(crate) fn is_shrunk(&self, version: VersionId) -> bool {
        self.scalars.shrunk.contains(&version)
    }

    pub(crate) fn newest(&self) -> VersionId {
        self.scalars.newest
    }

    pub(crate) fn set(&self, set: Set) -> &BlockSet {
        self.sets.get(set)
    }

    /// The versions that have lost blocks, with those.
    pub(crate) fn lost(&self) -> impl Iterator<Item = (VersionId, &BlockSet)> {
        self.sets.lost()
    }

    /// Empty if there is none.
    pub(crate) fn note(&self, key: NoteKey) -> &[u8] {
        self.scalars.notes.get(key)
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

    /// The same without the unknown blocks.
    #[cfg(test)]
    pub(crate) fn slots_in(&self, version: VersionId, range: Range<u32>) -> Vec<(u32, Entry)> {
        let (mut entries, unknown) =
            (self.entries(version, range), self.set(Set::Unknown(version)));
        entries.retain(|&(block, _)| !unknown.contains(block));
        entries
    }

    /// All of `blocks`, in ranges that each have at most so many `leaves` of any map.
    pub(crate) fn pieces(
        &self,
        mut blocks: Range<u32>,
        leaves: usize,
    ) -> impl Iterator<Item = Range<u32>> {
        std::iter::from_fn(move || {
            let from = blocks.clone().next()?;
            let ends = self.maps().filter_map(|map| map.end_of_leaves(from, leaves));
            blocks.start = ends.fold(blocks.end, u32::min);
            Some(from..blocks.start)
        })
    }

    /// See [`Map::differences`](crate::Map::differences).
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

    fn maps(&self) -> impl Iterator<Item = &BlockMap> {
        std::iter::once(&self.home).chain(self.layers.values())
    }

    /// Visits each slot that holds one of these blocks, once.
    pub(crate) fn visit_slots(&self, blocks: Range<u32>, mut visit: impl FnMut(Slot)) {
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

    pub(crate) fn from_head(head: Head) -> Contents {
        Contents {
            home: BlockMap::default(),
            layers: head.layers.into_iter().map(|id| (id, BlockMap::default())).collect(),
            unfolded: Some(0),
            sets: Sets::default(),
            scalars: head.scalars,
        }
    }

    /// The node may have folded further than its log shows, and used the slots that this freed. Once
    /// all is folded, every entry is one that some version can read, and so was never freed.
    pub(crate) fn fold(&mut self) {
        let mut entries = Vec::new();
        while let Some(from) = self.unfolded {
            let layer = self.layer_mut(self.volume()).expect("the volume has a layer");
            self.unfolded = layer.pop_leaf(from, &mut entries);
            for (block, own) in entries.drain(..) {
                self.replace_at_home(block, own.unless_blank());
            }
        }
    }

    /// Frees memory. Nothing before `block` may be asked about afterwards.
    pub(crate) fn forget_before(&mut self, block: u32) {
        self.layers.values_mut().chain([&mut self.home]).for_each(|map| map.forget_before(block));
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
