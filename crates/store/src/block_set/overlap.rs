//! What two sets have in common, without the memory for a third.

use std::ops::Range;

use super::BlockSet;

/// Only dense sets have more in common than this, and those are quick to intersect again.
const MOST_KEPT_BYTES: u64 = 8 << 20;

pub struct Overlap {
    /// Its first blocks. The others are those that are in both of `rest`.
    front: BlockSet,
    rest: [BlockSet; 2],
}

impl From<BlockSet> for Overlap {
    fn from(front: BlockSet) -> Overlap {
        Overlap { front, rest: Default::default() }
    }
}

impl Overlap {
    pub fn new(a: &BlockSet, b: &BlockSet) -> Overlap {
        Overlap::keeping(MOST_KEPT_BYTES, a.clone(), b.clone())
    }

    fn keeping(mut bytes: u64, mut a: BlockSet, b: BlockSet) -> Overlap {
        let mut front = BlockSet::new();
        while bytes > 0 && !a.is_empty() {
            let part = a.take_front(1).intersection(&b);
            bytes = bytes.saturating_sub(part.bytes());
            front.union_with(&part);
        }
        Overlap { front, rest: [a, b] }
    }

    fn parts(&self, mut left: BlockSet) -> impl Iterator<Item = BlockSet> {
        let next = move || (!left.is_empty()).then(|| left.take_front(1));
        std::iter::from_fn(next).map(|part| part.intersection(&self.rest[1]))
    }

    pub fn count(&self, range: Range<u32>) -> u64 {
        let rest = self.parts(self.rest[0].within(range.clone())).map(|part| part.len());
        self.front.count(range) + rest.sum::<u64>()
    }

    pub fn count_all(&self) -> u64 {
        self.count(0..u32::MAX)
    }

    /// As [`BlockSet::ranges`], but at `most` so many.
    pub fn first_ranges(&self, most: usize) -> Vec<Range<u32>> {
        let mut found: Vec<Range<u32>> = Vec::new();
        for part in [self.front.clone()].into_iter().chain(self.parts(self.rest[0].clone())) {
            for run in part.ranges() {
                if let Some(last) = found.last_mut().filter(|last| last.end == run.start) {
                    last.end = run.end;
                } else if found.len() == most {
                    return found;
                } else {
                    found.push(run);
                }
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::CHUNK_BLOCKS;

    #[test]
    fn an_overlap_agrees_with_the_intersection_however_much_of_it_is_kept() {
        let across = BlockSet::from(CHUNK_BLOCKS - 5..CHUNK_BLOCKS + 5);
        let [a, b] = [600, 900]
            .map(|it| BlockSet::from_iter((0..3 * CHUNK_BLOCKS).step_by(it)).union(&across));
        let (both, middle) = (a.intersection(&b), 70_000..2 * CHUNK_BLOCKS + 70_000);
        for bytes in [0, 1, u64::MAX] {
            let overlap = Overlap::keeping(bytes, a.clone(), b.clone());
            assert_eq!(overlap.count_all(), both.len());
            assert_eq!(overlap.count(middle.clone()), both.count(middle.clone()));
            for most in [0, 1000, usize::MAX] {
                assert_eq!(overlap.first_ranges(most), Vec::from_iter(both.ranges().take(most)));
            }
        }
    }
}
