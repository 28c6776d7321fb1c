//! A *crowd* is a segment with far more than its share of the recent writes. Crowds are visited in a
//! short round of their own, which frees the zones that hold nothing else.
//!
//! So the cursor need not follow those zones. If it did, a busy database or a bulk load would drive it
//! through older, scattered writes faster than a disk can move them. See journal/lived-in.md.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::contents::Contents;

/// A crowd has so many times a segment's share.
const FACTOR: u64 = 16;

#[derive(Clone, Copy)]
struct Crowd {
    end: u32,
    /// The log's position at its last turn, and its writes from then on.
    since: u64,
    writes: u64,
}

#[derive(Default)]
pub(super) struct Crowds {
    /// By their first blocks. No two overlap.
    all: BTreeMap<u32, Crowd>,
    /// The log before this position may share a zone with a write outside them.
    pub(super) mixed_until: u64,
    /// One such write in each zone counts for its segment, by the first block of that, until its visit.
    samples: BTreeMap<u32, u64>,
    next_sample: u64,
}

fn is_crowded(count: u64, total: u64, contents: &Contents) -> bool {
    count >= FACTOR * (total / contents.directory.len()).max(1)
}

impl Crowds {
    pub(super) fn len(&self) -> usize {
        self.all.len()
    }

    /// A block has been written to this position of the log. `lap` is `None` if that is short anyway.
    pub(super) fn hear(&mut self, block: u32, at: u64, lap: Option<u64>, contents: &Contents) {
        let last_end = match self.all.range_mut(..=block).next_back() {
            Some((_, crowd)) if block < crowd.end => return crowd.writes += 1,
            last => last.map_or(0, |it| it.1.end),
        };
        let zone_blocks = u64::from(contents.geometry().zone_blocks);
        self.mixed_until = at + zone_blocks;
        let Some(lap) = lap.filter(|_| at >= self.next_sample) else { return };
        self.next_sample = self.mixed_until;
        let segment = &contents.directory.segment_of(block).blocks;
        let samples = self.samples.entry(segment.start).or_default();
        *samples += 1;
        if is_crowded(*samples, lap / zone_blocks, contents) {
            // Visits move the segments' bounds, so a part of this one may be taken.
            let next_start = self.all.range(block..).next().map_or(u32::MAX, |it| *it.0);
            let crowd = Crowd { end: segment.end.min(next_start), since: at, writes: 0 };
            self.all.insert(segment.start.max(last_end), crowd);
        }
    }

    /// The first block of the one that has waited longest for its turn.
    pub(super) fn next(&self) -> Option<u32> {
        self.all.iter().min_by_key(|it| it.1.since).map(|it| *it.0)
    }

    /// These blocks are visited, for whatever reason, with the log `at` this position. That is the turn of each
    /// crowd among them which has waited `long_enough`, and ends it unless it is still busy. Returns how many had one.
    pub(super) fn visited(
        &mut self,
        blocks: &Range<u32>,
        (at, long_enough): (u64, u64),
        contents: &Contents,
    ) -> usize {
        self.samples.extract_if(blocks.clone(), |_, _| true).for_each(drop);
        let is_due = |_: &u32, it: &mut Crowd| at.saturating_sub(it.since) >= long_enough;
        let due = Vec::from_iter(self.all.extract_if(blocks.clone(), is_due));
        for &(first, crowd) in &due {
            if is_crowded(crowd.writes, at.saturating_sub(crowd.since), contents) {
                let end = crowd.end.min(blocks.end);
                self.all.insert(first, Crowd { end, since: at, writes: 0 });
            }
            // Its segment has been split.
            self.all.extend((crowd.end > blocks.end).then_some((blocks.end, crowd)));
        }
        due.len()
    }
}
