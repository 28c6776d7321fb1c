//! *Twins* are two sets that mostly hold the same blocks, and so can share their memory. Nothing that
//! can be read depends on whether they do.

use std::ops::Range;

use super::Sets;
use crate::{BlockSet, Set, VersionId};

/// The twins that a lone write joins.
pub(super) fn lone(version: VersionId) -> [Set; 2] {
    [Set::Changed(version), Set::Unsent]
}

/// The twins that any write leaves.
pub(super) fn absent(version: VersionId) -> [Set; 2] {
    [Set::Missing(version), Set::Unknown(version)]
}

impl Sets {
    /// `a` sorts before `b`.
    pub(super) fn edit_twins(
        &mut self,
        [a, b]: [Set; 2],
        blocks: Range<u32>,
        edit: impl Fn(&mut BlockSet, Range<u32>),
    ) {
        let mut sets = self.0.range_mut(a..=b);
        match (sets.next(), sets.next_back()) {
            (Some(first), Some(last)) if [*first.0, *last.0] == [a, b] => {
                BlockSet::edit_both([first.1, last.1], blocks, edit);
            }
            _ => {
                self.get_mut(a);
                self.get_mut(b);
                self.edit_twins([a, b], blocks, edit);
            }
        }
    }

    /// Twins are saved and edited by a record each. The second of those makes them equal again.
    pub(super) fn share_with_twin(&mut self, set: Set, edited: &BlockSet, volume: VersionId) {
        let [a, b] = match set {
            Set::Changed(version) => lone(version),
            Set::Unsent => lone(volume),
            Set::Missing(version) | Set::Unknown(version) => absent(version),
            Set::Lost(_) | Set::Staged | Set::GivenBack => return,
        };
        if let Some(mut second) = self.0.remove(&b) {
            second.share_equal_chunks(self.get(a), edited);
            self.0.insert(b, second);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{CHUNK_BLOCKS, Mark, SetOp};

    #[test]
    fn twins_that_differ_by_a_few_blocks_take_little_more_memory_than_one() {
        let (mut sets, version) = (Sets::default(), VersionId(0));
        let every = |step| BlockSet::from_iter((0..2 * CHUNK_BLOCKS).step_by(step));
        let expected = [every(60), every(60).without(&every(6000))];
        for (set, blocks) in absent(version).into_iter().zip(&expected) {
            sets.edit(set, SetOp::Union, blocks, version);
        }
        let [a, b] = absent(version).map(|set| sets.get(set));
        assert_eq!([a, b], expected.each_ref());
        assert!(BlockSet::bytes_of([a, b]) < BlockSet::bytes_of([a]) / 10 * 11);
    }

    #[test]
    fn twins_that_are_loaded_apart_and_then_written_take_the_memory_of_one() {
        let (mut sets, version) = (Sets::default(), VersionId(0));
        let every = |step| BlockSet::from_iter((0..2 * CHUNK_BLOCKS).step_by(step));
        for set in [lone(version), absent(version)].concat() {
            sets.edit(set, SetOp::Union, &every(60), version);
        }
        every(90).ranges().for_each(|run| sets.mark(version, run, Mark::Alone));
        for (twins, expected) in [
            (lone(version), every(60).union(&every(90))),
            (absent(version), every(60).without(&every(90))),
        ] {
            let [a, b] = twins.map(|set| sets.get(set));
            assert_eq!([a, b], [&expected; 2]);
            assert_eq!(BlockSet::bytes_of([a, b]), BlockSet::bytes_of([a]));
        }
        every(60).ranges().for_each(|run| sets.mark(version, run, Mark::Fetched));
        assert_eq!(absent(version).map(|set| sets.get(set)), [&BlockSet::new(); 2]);
    }
}
