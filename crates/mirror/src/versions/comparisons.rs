//! How far the comparisons of whole versions have come. `comparing` has their steps.

use std::ops::Range;
use std::time::Duration;

use twinvol_store::{BlockSet, Set, VersionId};

/// A result may be far larger than a commit. So it is *staged* in the store, a slice at a time: that of
/// the replica in the first of these, and that of a copy in the second.
pub(super) const STAGES: [Set; 2] = [Set::scratch(0), Set::scratch(1)];

/// Of the volume with the replica, and with one copy.
#[derive(Default)]
pub(super) struct Comparisons(pub(super) [Option<Comparison>; 2]);

pub(super) struct Comparison {
    pub(super) pair: [VersionId; 2],
    pub(super) unexamined: BlockSet,
    /// It is right but for those.
    pub(super) differing: BlockSet,
    /// Those of them that hold the same data in two slots, and those that have yet to be looked at for that.
    pub(super) alike: BlockSet,
    pub(super) unchecked: BlockSet,
    /// Before this block the stage has the same, but for those that are `stale`. It has none from here on,
    /// unless this is 0.
    pub(super) staged_to: u32,
    pub(super) stale: BlockSet,
    /// The stage has the volume's changed blocks too. To unite two large sets in the end would take long.
    pub(super) stages_marks: bool,
    pub(super) asked_at: Duration,
}

impl Comparison {
    pub(super) fn is_of(&self, [a, b]: [VersionId; 2]) -> bool {
        self.pair == [a, b] || self.pair == [b, a]
    }

    /// Of these `blocks`, exactly those that were `found` differ.
    pub(super) fn note(&mut self, blocks: &BlockSet, found: &BlockSet) {
        let was = self.differing.intersection(blocks);
        let (gone, new) = (was.clone().without(found), found.clone().without(&was));
        self.differing.subtract(&gone);
        self.differing.union_with(&new);
        self.unchecked.union_with(found);
        self.stale.union_with(&gone.union(&new).within(0..self.staged_to));
    }
}

impl Comparisons {
    pub(super) fn is_empty(&self) -> bool {
        self.0.iter().all(Option::is_none)
    }

    /// A set has changed, and not by a write.
    pub(super) fn edited(&mut self, set: Set) {
        for it in self.0.iter_mut().flatten() {
            if it.stages_marks && set == Set::Changed(it.pair[1]) {
                (it.staged_to, it.stale) = (0, BlockSet::new());
            }
        }
    }

    /// `is_own`: they have new slots, which no other version can have. That needs no look at the map.
    pub(super) fn written(&mut self, version: VersionId, blocks: Range<u32>, is_own: bool) {
        for it in self.0.iter_mut().flatten().filter(|it| it.pair.contains(&version)) {
            it.alike.remove_range(blocks.clone());
            if is_own {
                it.differing.insert_range(blocks.clone());
            } else {
                it.unexamined.insert_range(blocks.clone());
            }
            it.stale.insert_range(blocks.start..blocks.end.min(it.staged_to));
        }
    }
}
