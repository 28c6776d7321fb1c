//! What each [`Record`] does to the contents.

use std::ops::Range;

use super::{ALL_BLOCKS, Contents};
use crate::older::block_map::{BlockMap, Entry};
use crate::{BlockSet, Mark, Record, Set, SetOp, VersionId};

impl Contents {
    /// Whether the record names only versions that it may.
    pub(crate) fn accepts(&self, record: &Record) -> bool {
        let is_layer = |version| self.layers.contains_key(version);
        match record {
            Record::Put { version, entry, .. } | Record::PutLost { version, entry, .. } => {
                is_layer(version) && *entry != Entry::BLANK
            }
            Record::Zero { version, .. }
            | Record::Branch(version)
            | Record::Excerpt { from: version, .. } => is_layer(version),
            Record::Share { from, to, .. } | Record::MarkDifferences { of: to, from } => {
                is_layer(from) && is_layer(to)
            }
            Record::Switch(version) => is_layer(version) && !self.is_shrunk(*version),
            Record::ShrinkWithin { version, .. } => is_layer(version) && *version != self.volume(),
            Record::Drop(version) => self.has(*version) && *version != self.volume(),
            Record::Clear
            | Record::Edit { .. }
            | Record::Combine { .. }
            | Record::Note { .. }
            | Record::Append { .. } => true,
        }
    }

    /// The record is one that [`Self::accepts`].
    pub(crate) fn apply(&mut self, record: &Record) {
        match record {
            &Record::Put { version, block, entry, mark } => {
                self.sets.mark(version, block..block + 1, mark);
                self.replace(version, block, Some(entry));
            }
            &Record::PutLost { version, block, entry } => {
                self.apply(&Record::Put { version, block, entry, mark: Mark::Fetched });
                self.sets.get_mut(Set::Lost(version)).insert(block);
            }
            &Record::Zero { version, ref blocks, mark } => {
                for run in blocks.ranges() {
                    self.sets.mark(version, run.clone(), mark);
                    for (block, _) in self.entries(version, run) {
                        self.replace(version, block, None);
                    }
                }
            }
            Record::Share { from, to, blocks } => self.share(*from, *to, blocks),
            &Record::Branch(from) => {
                let version = self.add_layer(self.layers[&from].share());
                self.sets.branch(from, version);
            }
            Record::Excerpt { from, blocks } => self.excerpt(*from, blocks),
            &Record::Switch(version) => (self.scalars.volume, self.unfolded) = (version, Some(0)),
            &Record::Drop(version) => self.drop_version(version),
            Record::ShrinkWithin { version, blocks } => self.shrink(*version, blocks.clone()),
            Record::Clear => {
                Vec::from_iter(self.layers.keys().copied()).into_iter().for_each(|version| {
                    self.drop_version(version);
                });
                self.home = BlockMap::default();
                (self.scalars.volume, self.unfolded) = (self.add_layer(BlockMap::default()), None);
            }
            Record::Edit { set, op, blocks } => self.sets.edit(*set, *op, blocks, self.volume()),
            &Record::Combine { set, op, with } => {
                self.sets.combine(set, op, &self.set(with).clone())
            }
            &Record::MarkDifferences { of, from } => {
                let differing = self.differences(of, from, ALL_BLOCKS);
                self.sets.combine(Set::Changed(of), SetOp::Union, &differing);
            }
            Record::Note { key, bytes } => self.scalars.notes.put(*key, bytes),
            Record::Append { key, bytes } => self.scalars.notes.append(*key, bytes),
        }
    }

    fn replace(&mut self, version: VersionId, block: u32, entry: Option<Entry>) {
        if version != self.volume() {
            return self.replace_in_layer(version, block, Some(entry.unwrap_or(Entry::BLANK)));
        }
        let giving_up: Vec<_> = (self.scalars.shrunk.iter().copied())
            .filter(|&shrunk| {
                let shared =
                    self.entry(shrunk, block).filter(|&it| Some(it) == self.entry(version, block));
                shared.is_some() && !self.set(Set::Changed(shrunk)).contains(block)
            })
            .collect();
        self.replace_at_home(block, entry);
        if self.unfolded.is_some() {
            self.replace_in_layer(version, block, None);
        }
        for shrunk in giving_up {
            self.sets.get_mut(Set::Unknown(shrunk)).insert(block);
            self.replace_in_layer(shrunk, block, None);
        }
    }

    /// `None` lets the home show through.
    fn replace_in_layer(&mut self, version: VersionId, block: u32, own: Option<Entry>) {
        let own = own.filter(|own| own.unless_blank() != self.home.get(block));
        let layer = self.layers.get_mut(&version).expect("the record was accepted");
        if own.is_some() || layer.get(block).is_some() {
            layer.set(block, own);
        }
    }

    /// Each layer but the volume's goes on seeing what it saw.
    pub(super) fn replace_at_home(&mut self, block: u32, entry: Option<Entry>) {
        let old = self.home.set(block, entry);
        if old == entry {
            return;
        }
        for (_, layer) in self.layers.iter_mut().filter(|(id, _)| **id != self.scalars.volume) {
            let sees = layer.get(block).map_or(old, Entry::unless_blank);
            if sees == entry {
                layer.set(block, None);
            } else if sees == old {
                layer.set(block, Some(old.unwrap_or(Entry::BLANK)));
            }
        }
    }

    fn share(&mut self, from: VersionId, to: VersionId, blocks: &BlockSet) {
        for run in blocks.ranges() {
            self.sets.mark(to, run.clone(), Mark::Fetched);
            if run.len() == 1 {
                self.share_block(from, to, run.start);
            } else {
                let differing = self.differences(from, to, run);
                differing.iter().for_each(|block| self.share_block(from, to, block));
            }
        }
        self.sets.pass_on(from, to, blocks);
    }

    fn share_block(&mut self, from: VersionId, to: VersionId, block: u32) {
        let entry = self.entry(from, block);
        if entry != self.entry(to, block) {
            self.replace(to, block, entry);
        }
    }

    fn new_version(&mut self) -> VersionId {
        self.scalars.newest.0 += 1;
        self.scalars.newest
    }

    fn add_layer(&mut self, layer: BlockMap) -> VersionId {
        let version = self.new_version();
        self.layers.insert(version, layer);
        version
    }

    fn excerpt(&mut self, from: VersionId, blocks: &BlockSet) {
        let version = self.new_version();
        self.scalars.excerpts.insert(version);
        for run in blocks.ranges() {
            for (block, entry) in self.entries(from, run) {
                self.scalars.excerpted.insert((block, version), entry);
            }
        }
        self.sets.excerpt(from, version, blocks);
    }

    fn drop_version(&mut self, version: VersionId) {
        self.layers.remove(&version);
        self.scalars.shrunk.remove(&version);
        if self.scalars.excerpts.remove(&version) {
            self.scalars.excerpted.retain(|(_, of), _| *of != version);
        }
        self.sets.drop_version(version);
    }

    fn shrink(&mut self, version: VersionId, blocks: Range<u32>) {
        self.scalars.shrunk.insert(version);
        let (volume, changed) = (self.volume(), self.set(Set::Changed(version)).clone());
        let mut given_up = self.set(Set::Missing(version)).clone().without(&changed);
        self.sets.get_mut(Set::Missing(version)).subtract(&given_up);
        for block in self.differences(version, volume, blocks).without(&changed).iter() {
            if self.entry(version, block).is_some() {
                given_up.insert(block);
                self.share_block(volume, version, block);
            }
        }
        self.sets.get_mut(Set::Unknown(version)).union_with(&given_up);
        // Nobody asks for them any more.
        self.sets.get_mut(Set::Lost(version)).subtract(&given_up);
    }
}
