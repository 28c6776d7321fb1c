//! The recent changes to one range of blocks, as a list of *steps*, oldest first.
//!
//! A write or a trim displaces what its version had in the same step. A new step begins where that would
//! be wrong: after a branch or a share, through which another version may see the older change.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::versions::Versions;
use crate::VersionId;
use crate::entry::{Data, Location, overlap};

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Put {
    #[serde(with = "postcard::fixint::le")]
    pub(crate) block: u32,
    /// The low bits of its data's position. The sweep comes by long before they wrap.
    #[serde(with = "postcard::fixint::le")]
    at: u32,
    #[serde(with = "postcard::fixint::le")]
    pub(super) checksum: u32,
}

#[expect(clippy::cast_possible_truncation, reason = "only the low bits are kept")]
impl Put {
    pub(super) fn new(block: u32, position: u64, checksum: u32) -> Put {
        Put { block, at: position as u32, checksum }
    }

    /// `latest` is the position of the newest of all.
    pub(crate) fn position(self, latest: u64) -> u64 {
        latest.wrapping_sub((latest as u32).wrapping_sub(self.at).into())
    }
}

/// Blocks that changed together, in the commit that starts `at`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Run {
    pub(crate) blocks: Range<u32>,
    pub(crate) at: u64,
}

/// Both lists are in the order of their blocks. A put is newer than any run that it lies in.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Step {
    pub(crate) version: VersionId,
    /// The newest version of its time.
    pub(crate) newest: VersionId,
    /// The runs have what this version had, or else zeros. With one, there are no puts.
    pub(crate) from: Option<VersionId>,
    pub(crate) runs: Vec<Run>,
    pub(crate) puts: Vec<Put>,
}

impl Step {
    /// The list is seldom in the cache. A bisection would wait for each of its probes, and these overlap.
    fn puts_before(&self, block: u32) -> usize {
        const STRIDE: usize = 24;
        let is_before = |it: &&Put| it.block < block;
        let start =
            STRIDE * self.puts.iter().skip(STRIDE).step_by(STRIDE).filter(is_before).count();
        start + self.puts[start..].iter().take(STRIDE).filter(is_before).count()
    }

    fn put_of(&self, block: u32) -> Option<Put> {
        self.puts.get(self.puts_before(block)).copied().filter(|it| it.block == block)
    }

    fn put_indexes(&self, blocks: &Range<u32>) -> Range<usize> {
        let start = self.puts_before(blocks.start);
        // Each block has one put at most.
        let near = &self.puts[start..self.puts.len().min(start + blocks.len())];
        start..start + near.partition_point(|it| it.block < blocks.end)
    }

    fn run_indexes(&self, blocks: &Range<u32>) -> Range<usize> {
        let start = self.runs.partition_point(|it| it.blocks.end <= blocks.start);
        start..self.runs.partition_point(|it| it.blocks.start < blocks.end).max(start)
    }

    pub(crate) fn puts_in(&self, blocks: &Range<u32>) -> &[Put] {
        &self.puts[self.put_indexes(blocks)]
    }

    /// The first and the last may reach beyond `blocks`.
    pub(crate) fn runs_in(&self, blocks: &Range<u32>) -> &[Run] {
        &self.runs[self.run_indexes(blocks)]
    }

    pub(crate) fn concerns(&self, block: u32) -> bool {
        self.put_of(block).is_some() || !self.runs_in(&(block..block + 1)).is_empty()
    }

    /// Returns the one that it displaces.
    pub(super) fn put(&mut self, put: Put) -> Option<Put> {
        // Its end has to be moved anyway, so this beats even `puts_before`.
        const STRIDE: usize = 16;
        let is_before = |it: &Put| it.block < put.block;
        let start =
            STRIDE * self.puts.chunks(STRIDE).rposition(|it| is_before(&it[0])).unwrap_or(0);
        let index = start + self.puts[start..].iter().take_while(|it| is_before(it)).count();
        if let Some(old) = self.puts.get_mut(index).filter(|it| it.block == put.block) {
            return Some(std::mem::replace(old, put));
        }
        // Doubling would waste a third of all the memory that a full volume needs.
        if self.puts.len() == self.puts.capacity() {
            self.puts.reserve_exact(4 + self.puts.len() / 8);
        }
        self.puts.insert(index, put);
        None
    }

    /// They are in order, and none that is there lies among them.
    pub(super) fn add_runs(&mut self, runs: impl IntoIterator<Item = Run>) {
        let mut runs = runs.into_iter().peekable();
        let index = runs.peek().map_or(0, |first| self.run_indexes(&first.blocks).start);
        if let Some(last) = self.runs[..index].last_mut()
            && let Some(run) =
                runs.next_if(|it| (last.blocks.end, last.at) == (it.blocks.start, it.at))
        {
            last.blocks.end = run.blocks.end;
        }
        self.runs.splice(index..index, runs);
    }

    /// Takes out the changes to these blocks from before `cut`, and hands the puts' positions to `gone`.
    pub(super) fn remove(
        &mut self,
        blocks: &Range<u32>,
        cut: u64,
        latest: u64,
        gone: impl FnMut(u64),
    ) {
        let old = self.puts.extract_if(self.put_indexes(blocks), |it| it.position(latest) < cut);
        old.map(|it| it.position(latest)).for_each(gone);
        let (indexes, mut kept) = (self.run_indexes(blocks), Vec::new());
        for &Run { blocks: Range { start, end }, at } in &self.runs[indexes.clone()] {
            let parts = match at < cut {
                true => [start..blocks.start, blocks.end..end],
                false => [start..end, end..end],
            };
            kept.extend(
                parts.into_iter().filter(|it| !it.is_empty()).map(|blocks| Run { blocks, at }),
            );
        }
        self.runs.splice(indexes, kept);
    }

    fn part(&self, blocks: &Range<u32>) -> Step {
        let clipped = |run: &Run| Run { blocks: overlap(&run.blocks, blocks), at: run.at };
        let runs = self.runs_in(blocks).iter().map(clipped).collect();
        Step { runs, puts: self.puts_in(blocks).to_vec(), ..*self }
    }

    pub(crate) fn changes(&self) -> usize {
        self.puts.len() + self.runs.len()
    }

    fn lies_in_order_within(&self, blocks: &Range<u32>) -> bool {
        let bounds = self.runs.iter().flat_map(|it| [it.blocks.start, it.blocks.end]);
        let ends = [self.puts.first(), self.puts.last()];
        self.puts.is_sorted_by(|a, b| a.block < b.block)
            && ends.into_iter().flatten().all(|it| blocks.contains(&it.block))
            && [blocks.start].into_iter().chain(bounds).chain([blocks.end]).is_sorted()
            && self.runs.iter().all(|it| !it.blocks.is_empty())
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Bucket {
    pub(crate) blocks: Range<u32>,
    pub(crate) steps: Vec<Step>,
}

impl Bucket {
    /// The step that a write or a trim joins.
    pub(super) fn step_for(&mut self, version: VersionId, newest: VersionId) -> &mut Step {
        let open =
            self.steps.iter().rev().take_while(|it| it.newest == newest && it.from.is_none());
        let back = open.into_iter().position(|it| it.version == version).unwrap_or_else(|| {
            self.push(Step { version, newest, from: None, runs: Vec::new(), puts: Vec::new() });
            0
        });
        self.steps.iter_mut().nth_back(back).expect("it was found or made")
    }

    pub(super) fn push(&mut self, step: Step) {
        if self.steps.len() == self.steps.capacity() {
            self.steps.reserve_exact(1 + self.steps.len() / 2);
        }
        self.steps.push(step);
    }

    /// A lookup searches every step, so each counts for more than a change.
    pub(crate) fn weight(&self) -> usize {
        self.steps.iter().map(|it| it.changes() + 4).sum()
    }

    /// `None` if that would gain little, since most of its steps concern the same blocks.
    pub(super) fn halves(&self) -> Option<[Bucket; 2]> {
        let mut starts = Vec::new();
        for step in &self.steps {
            starts.extend(step.puts.iter().map(|it| it.block));
            starts.extend(step.runs.iter().map(|it| it.blocks.start));
        }
        starts.sort_unstable();
        let middle = *starts[starts.len() / 2..].iter().find(|&&it| it > starts[0])?;
        let halves = [self.blocks.start..middle, middle..self.blocks.end].map(|blocks| {
            let steps = self.steps.iter().map(|it| it.part(&blocks));
            let mut steps = Vec::from_iter(steps.filter(|it| it.changes() > 0));
            steps.shrink_to_fit();
            Bucket { blocks, steps }
        });
        halves.iter().all(|it| it.weight() <= self.weight() / 8 * 7).then_some(halves)
    }

    pub(super) fn is_sound(&self) -> bool {
        !self.blocks.is_empty() && self.steps.iter().all(|it| it.lies_in_order_within(&self.blocks))
    }
}

/// What the recent changes say of a block.
pub(crate) enum Answer {
    Has(Option<Data>),
    /// It has what its page says of this version.
    AsInPage(VersionId),
}

/// A point in the log, and the versions that there were then.
#[derive(Clone, Copy)]
pub(crate) struct Moment<'a> {
    pub(crate) versions: &'a Versions,
    /// Only changes before this position count.
    pub(crate) cut: u64,
    /// See [`Put::position`].
    pub(crate) latest: u64,
}

impl Moment<'_> {
    #[inline]
    pub(crate) fn ask<'a>(
        &self,
        steps: impl IntoIterator<Item = &'a Step, IntoIter: DoubleEndedIterator>,
        mut version: VersionId,
        block: u32,
    ) -> Answer {
        for step in steps.into_iter().rev() {
            if self.versions.then(version, step.newest) != step.version {
                continue;
            }
            if let Some(put) = step.put_of(block)
                && put.position(self.latest) < self.cut
            {
                let at = Location::Logged(put.position(self.latest));
                return Answer::Has(Some(Data { at, checksum: put.checksum }));
            }
            if step.runs_in(&(block..block + 1)).iter().any(|run| run.at < self.cut) {
                let Some(from) = step.from else { return Answer::Has(None) };
                version = from;
            }
        }
        Answer::AsInPage(version)
    }
}
