//! What can be said of the map without reading it: upper bounds, from the directory and the recent
//! changes.

use std::ops::Range;

use super::Contents;
use super::bucket::{Answer, Run, Step};
use super::directory::Segment;
use super::recent::ALL_BLOCKS;
use crate::entry::overlap;
use crate::page::{self, Key};
use crate::{BlockSet, VersionId};

/// 4 MiB. With so many trims and shares among the recent changes, the sweep takes them at once.
const MANY_RUNS: u64 = 1 << 18;

impl Contents {
    pub(crate) fn has_many_runs(&self) -> bool {
        self.recent.counts.runs > MANY_RUNS
    }

    /// Trims and shares take memory until they are swept. Whoever has many more to log should wait.
    pub fn has_too_many_runs(&self) -> bool {
        self.recent.counts.runs > 4 * MANY_RUNS
    }

    /// At most so many of these blocks hold data, in any version.
    fn most_data_in(&self, blocks: Range<u32>) -> u64 {
        let rows = self.directory.keys(blocks.clone()).map(|key| page::most_rows(key, &blocks));
        let puts =
            self.recent.steps(blocks.clone()).map(|(it, part)| it.puts_in(&part).len() as u64);
        rows.chain(puts).sum::<u64>().min(blocks.len() as u64)
    }

    /// At most so many of `blocks` hold data. Single blocks are as a rule writes, and far too many to
    /// look up.
    pub fn most_data_among(&self, version: VersionId, blocks: &BlockSet) -> u64 {
        let with_data = |run: Range<u32>| match run.len() {
            1 => 1,
            _ => self
                .recent
                .within(run)
                .map(|(it, part)| self.most_left(version, &it.steps, part))
                .sum(),
        };
        blocks.ranges().map(with_data).sum()
    }

    /// The same within one bucket. A trim counts at once, and not only when it has been swept.
    fn most_left(&self, version: VersionId, steps: &[Step], blocks: Range<u32>) -> u64 {
        let mut untrimmed = BlockSet::from(blocks.clone());
        let own =
            steps.iter().rev().filter(|it| self.versions.then(version, it.newest) == it.version);
        for step in own.take_while(|it| it.from.is_none() || it.runs_in(&blocks).is_empty()) {
            step.runs_in(&blocks).iter().for_each(|it| untrimmed.remove_range(it.blocks.clone()));
        }
        let rows =
            |key: &Key| untrimmed.count(overlap(&key.blocks(), &blocks)).min(key.rows.into());
        let has = |block| matches!(self.now().ask(steps, version, block), Answer::Has(Some(_)));
        let puts = steps.iter().flat_map(|it| it.puts_in(&blocks)).filter(|it| has(it.block));
        let most = self.directory.keys(blocks.clone()).map(rows).sum::<u64>() + puts.count() as u64;
        most.min(blocks.len() as u64)
    }

    /// Whether the step can have set these two apart.
    fn parts(&self, pair: [VersionId; 2], step: &Step) -> bool {
        let [a, b] = pair.map(|it| self.versions.then(it, step.newest));
        a != b && [a, b].contains(&step.version)
    }

    /// No more blocks than this differ between a version and the volume.
    pub fn most_apart_from_volume(&self, version: VersionId) -> u64 {
        if !self.versions.others.contains(&version) {
            return 0;
        }
        let pair = [version, self.volume()];
        let swept =
            self.directory.within(ALL_BLOCKS).map(|(it, _)| it.most_apart(pair, &self.versions));
        let steps = self.recent.steps(ALL_BLOCKS).filter(|(step, _)| self.parts(pair, step));
        let recent = steps.map(|(it, _)| it.puts.len() as u64 + self.most_data_in_runs(&it.runs));
        swept.chain(recent).sum::<u64>().min(self.volume_blocks.into())
    }

    /// In a merge there are a million runs, and each status asks. A step's are then looked up together.
    fn most_data_in_runs(&self, runs: &[Run]) -> u64 {
        const FEW_RUNS: u64 = 1 << 14;
        let together = if self.recent.counts.runs > FEW_RUNS { usize::MAX } else { 1 };
        let most = |runs: &[Run]| {
            let around = runs[0].blocks.start..runs[runs.len() - 1].blocks.end;
            self.most_data_in(around).min(runs.iter().map(|it| it.blocks.len() as u64).sum())
        };
        runs.chunks(together).map(most).sum()
    }

    /// A version has been dropped, and the sweep may yet free slots of it.
    pub fn is_freeing(&self) -> bool {
        self.is_freeing_first(self.drops())
    }

    /// How many versions have ever been dropped.
    pub fn drops(&self) -> u64 {
        self.versions.drops
    }

    /// As [`Self::is_freeing`], for only the first so many that were dropped.
    pub fn is_freeing_first(&self, drops: u64) -> bool {
        let mut segments = self.directory.within(ALL_BLOCKS);
        segments.any(|(it, _)| !it.own_items.is_empty() && it.age.drops < drops)
    }

    /// Picks the pages of a segment that it takes to compare two versions. A recent write takes none:
    /// what is in the log is never what a page has.
    pub(crate) fn pages_to_compare<'a>(
        &'a self,
        pair: [VersionId; 2],
        segment: &Segment,
    ) -> impl Fn(&Key) -> bool + use<'a> {
        let is_apart = segment.most_apart(pair, &self.versions) > 0;
        move |key| {
            let has_runs = |(step, part): (&Step, _)| {
                !step.runs_in(&part).is_empty() && self.parts(pair, step)
            };
            (is_apart && key.has_others)
                || (self.recent.counts.runs > 0 && self.recent.steps(key.blocks()).any(has_runs))
        }
    }

    /// How far from `from` the map has about `enough` entries, of this version or any other. `None`: to
    /// the end.
    pub fn end_of_slice(&self, _: VersionId, from: u32, enough: usize) -> Option<u32> {
        self.reach(from, enough, |_| |_: &Key| true)
    }

    /// How far from `from` a comparison can go with about `enough` lookups. `None`: to the end.
    pub fn reach_of_differences(
        &self,
        pair: [VersionId; 2],
        from: u32,
        enough: usize,
    ) -> Option<u32> {
        self.reach(from, enough, |segment| self.pages_to_compare(pair, segment))
    }

    fn reach<Pick: Fn(&Key) -> bool>(
        &self,
        from: u32,
        enough: usize,
        pick: impl Fn(&Segment) -> Pick,
    ) -> Option<u32> {
        let (mut changes, mut rows) = (0, 0);
        let end = self.directory.within(from..self.volume_blocks).find_map(|(segment, part)| {
            let by_changes = self.recent.within(part.clone()).find_map(|(bucket, part)| {
                changes += bucket.steps.iter().map(|it| it.puts_in(&part).len()).sum::<usize>();
                (changes >= enough).then_some(part.end)
            });
            let is_needed = pick(segment);
            let by_rows = segment.keys[segment.pages_of(&part)].iter().find_map(|key| {
                // Passing a page over is not free either.
                rows += if is_needed(key) { key.rows.into() } else { 1 };
                (rows >= enough).then_some(key.end)
            });
            by_changes.into_iter().chain(by_rows).min()
        });
        end.filter(|&end| end < self.volume_blocks)
    }
}
