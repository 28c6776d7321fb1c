//! *Twins* are two sets that mostly hold the same blocks, and so can share their memory. Nothing that
//! can be read depends on whether they do.

use std::ops::Range;

use super::Contents;
use crate::{BlockSet, Set, VersionId};

/// The twins that a lone write joins.
pub(super) fn lone(version: VersionId) -> [Set; 2] {
    [Set::Changed(version), Set::Unsent]
}

/// The twins that any write leaves.
pub(super) fn absent(version: VersionId) -> [Set; 2] {
    [Set::Missing(version), Set::Unknown(version)]
}

impl Contents {
    pub(super) fn edit_twins(
        &mut self,
        [a, b]: [Set; 2],
        blocks: Range<u32>,
        edit: impl Fn(&mut BlockSet, Range<u32>),
    ) {
        let mut second = std::mem::take(self.set_mut(b));
        BlockSet::edit_both([self.set_mut(a), &mut second], blocks, edit);
        *self.set_mut(b) = second;
    }

    /// Twins are saved and edited by a record each. The second of those makes them equal again.
    pub(super) fn share_with_twin(&mut self, set: Set, edited: &BlockSet) {
        let [a, b] = match set {
            Set::Changed(version) => lone(version),
            Set::Unsent => lone(self.volume()),
            Set::Missing(version) | Set::Unknown(version) => absent(version),
            Set::Lost(_) | Set::Staged | Set::GivenBack => return,
        };
        if let Some(mut second) = self.sets.remove(&b) {
            second.share_equal_chunks(self.set(a), edited);
            self.sets.insert(b, second);
        }
    }
}
