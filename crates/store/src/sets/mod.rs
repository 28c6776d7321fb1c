//! The persistent sets of blocks, and what each record does to them. None of it needs the map.

mod twins;

use std::collections::BTreeMap;
use std::ops::Range;

use self::twins::{absent, lone};
use crate::{BlockSet, Mark, Set, SetOp, VersionId};

#[derive(Clone, Default)]
pub(crate) struct Sets(BTreeMap<Set, BlockSet>);

impl Sets {
    pub(crate) fn get(&self, set: Set) -> &BlockSet {
        static EMPTY: BlockSet = BlockSet::new();
        self.0.get(&set).unwrap_or(&EMPTY)
    }

    pub(crate) fn get_mut(&mut self, set: Set) -> &mut BlockSet {
        self.0.entry(set).or_default()
    }

    /// Those that are not empty.
    pub(crate) fn all(&self) -> impl Iterator<Item = (Set, &BlockSet)> {
        self.0.iter().filter(|(_, blocks)| !blocks.is_empty()).map(|(&set, blocks)| (set, blocks))
    }

    pub(crate) fn lost(&self) -> impl Iterator<Item = (VersionId, &BlockSet)> {
        let sets = self.0.range(Set::Lost(VersionId(0))..);
        let lost = sets.map_while(|(set, blocks)| match *set {
            Set::Lost(version) => Some((version, blocks)),
            _ => None,
        });
        lost.filter(|(_, blocks)| !blocks.is_empty())
    }

    /// These blocks are being written.
    pub(crate) fn mark(&mut self, version: VersionId, blocks: Range<u32>, mark: Mark) {
        match mark {
            Mark::Common | Mark::Fetched => {}
            Mark::Changed => self.get_mut(Set::Changed(version)).insert_range(blocks.clone()),
            Mark::Alone => self.edit_twins(lone(version), blocks.clone(), BlockSet::insert_range),
        }
        if absent(version).iter().any(|&set| !self.get(set).is_empty()) {
            self.edit_twins(absent(version), blocks.clone(), BlockSet::remove_range);
        }
        if let Some(lost) = self.0.get_mut(&Set::Lost(version)).filter(|set| !set.is_empty()) {
            lost.remove_range(blocks);
        }
    }

    /// `to` has taken these blocks of `from`, so whatever ails them there ails them here.
    pub(crate) fn pass_on(&mut self, from: VersionId, to: VersionId, blocks: &BlockSet) {
        for set in Set::ENDED_BY_WRITES {
            let shared = self.get(set(from)).intersection(blocks);
            if !shared.is_empty() {
                self.get_mut(set(to)).union_with(&shared);
            }
        }
    }

    pub(crate) fn branch(&mut self, from: VersionId, new: VersionId) {
        for set in Set::ENDED_BY_WRITES {
            *self.get_mut(set(new)) = self.get(set(from)).clone();
        }
    }

    pub(crate) fn excerpt(&mut self, from: VersionId, new: VersionId, blocks: &BlockSet) {
        *self.get_mut(Set::Changed(new)) = blocks.clone();
        let lost = self.get(Set::Lost(from)).intersection(blocks);
        if !lost.is_empty() {
            *self.get_mut(Set::Lost(new)) = lost;
        }
    }

    pub(crate) fn drop_version(&mut self, version: VersionId) {
        self.0.remove(&Set::Changed(version));
        Set::ENDED_BY_WRITES.iter().for_each(|set| _ = self.0.remove(&set(version)));
    }

    /// See [`Record::Edit`](crate::Record::Edit).
    pub(crate) fn edit(&mut self, set: Set, op: SetOp, blocks: &BlockSet, volume: VersionId) {
        self.apply(set, op, blocks);
        self.share_with_twin(set, blocks, volume);
    }

    pub(crate) fn combine(&mut self, set: Set, op: SetOp, with: &BlockSet) {
        self.apply(set, op, with);
        if let Set::Unknown(version) = set {
            self.share_with_twin(set, with, version);
        }
    }

    fn apply(&mut self, set: Set, op: SetOp, with: &BlockSet) {
        let set = self.get_mut(set);
        match op {
            SetOp::Assign => *set = with.clone(),
            SetOp::Union => set.union_with(with),
            SetOp::Subtract => set.subtract(with),
            SetOp::Intersect => *set = set.intersection(with),
        }
    }
}
