//! The *recent changes*: all that the sweep has yet to merge into the map, at 12 bytes a write.
//!
//! They name positions in the log and never slots, and none needs a page in order to be made. Buckets
//! split as they fill and join when they are empty, so memory goes by the changes and not by the volume.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::bucket::{Bucket, Put, Run, Step};
use super::zones::Zones;
use crate::VersionId;
use crate::entry::{Address, Name, overlap};

pub(crate) const ALL_BLOCKS: Range<u32> = 0..u32::MAX;

#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    pub(crate) puts: u64,
    pub(crate) runs: u64,
    pub(crate) steps: u64,
    /// Steps that take from another version.
    pub(crate) shares: u64,
}

impl Counts {
    fn take(&mut self, bucket: &Bucket, change: impl Fn(u64, u64) -> u64) {
        for step in &bucket.steps {
            self.puts = change(self.puts, step.puts.len() as u64);
            self.runs = change(self.runs, step.runs.len() as u64);
            self.shares = change(self.shares, step.from.is_some().into());
        }
        self.steps = change(self.steps, bucket.steps.len() as u64);
    }
}

#[derive(Clone)]
pub(crate) struct Recent {
    /// By their ends. Together they cover [`ALL_BLOCKS`]. A dump shares them.
    buckets: BTreeMap<u32, Arc<Bucket>>,
    pub(crate) bucket_changes: usize,
    pub(crate) zones: Zones,
    /// See [`Put::position`].
    pub(crate) latest: u64,
    pub(crate) counts: Counts,
}

impl Recent {
    pub(crate) fn new(zones: Zones, latest: u64, bucket_changes: usize) -> Recent {
        let all = Arc::new(Bucket { blocks: ALL_BLOCKS, steps: Vec::new() });
        let (buckets, counts) = ([(ALL_BLOCKS.end, all)].into(), Counts::default());
        Recent { buckets, bucket_changes, zones, latest, counts }
    }

    pub(crate) fn bucket_of(&self, block: u32) -> &Bucket {
        self.buckets.range(block + 1..).next().expect("they cover all blocks").1
    }

    /// Each with its part of `blocks`.
    pub(crate) fn within(&self, blocks: Range<u32>) -> impl Iterator<Item = (&Bucket, Range<u32>)> {
        let buckets = self.buckets.range(blocks.start.saturating_add(1)..);
        let parts = buckets.map(move |(_, it)| (&**it, overlap(&it.blocks, &blocks)));
        parts.take_while(|(_, part)| !part.is_empty())
    }

    pub(crate) fn steps(&self, blocks: Range<u32>) -> impl Iterator<Item = (&Step, Range<u32>)> {
        self.within(blocks).flat_map(|(it, part)| it.steps.iter().zip(std::iter::repeat(part)))
    }

    /// Ranges that cover each of these blocks that has a change, and some `more`, sorted by their starts.
    pub(crate) fn touched(&self, blocks: &Range<u32>, more: &[u32]) -> Vec<Range<u32>> {
        let mut touched = Vec::from_iter(more.iter().map(|&it| it..it + 1));
        for (step, part) in self.steps(blocks.clone()) {
            touched.extend(step.puts_in(&part).iter().map(|it| it.block..it.block + 1));
            touched.extend(step.runs_in(&part).iter().map(|it| it.blocks.clone()));
        }
        touched.sort_unstable_by_key(|it| it.start);
        touched
    }

    pub(crate) fn into_buckets(self) -> impl Iterator<Item = Bucket> {
        self.buckets.into_values().filter(|it| !it.steps.is_empty()).map(Arc::unwrap_or_clone)
    }

    /// Takes the next bucket of a dump. `None` if it cannot be one.
    pub(crate) fn load(&mut self, bucket: Bucket) -> Option<()> {
        let rest = self.buckets.pop_last()?.1;
        let fits = rest.steps.is_empty() && rest.blocks.start <= bucket.blocks.start;
        (fits && bucket.is_sound()).then_some(())?;
        for put in bucket.steps.iter().flat_map(|it| &it.puts) {
            self.zones.covers(put.position(self.latest)).then_some(())?;
            self.zones.add_use(put.position(self.latest));
        }
        self.counts.take(&bucket, u64::strict_add);
        let gaps = [rest.blocks.start..bucket.blocks.start, bucket.blocks.end..rest.blocks.end];
        let gaps = gaps.map(|blocks| Bucket { blocks, steps: Vec::new() });
        self.insert(gaps.into_iter().filter(|it| !it.blocks.is_empty()).chain([bucket]));
        Some(())
    }

    fn insert(&mut self, buckets: impl IntoIterator<Item = Bucket>) {
        self.buckets.extend(buckets.into_iter().map(|it| (it.blocks.end, Arc::new(it))));
    }

    /// Edits each bucket that has some of `blocks`.
    fn edit(
        &mut self,
        mut blocks: Range<u32>,
        mut edit: impl FnMut(&mut Bucket, Range<u32>, &mut Zones),
    ) {
        while !blocks.is_empty() {
            let found = self.buckets.range_mut(blocks.start + 1..).next();
            let bucket = Arc::make_mut(found.expect("they cover all blocks").1);
            self.counts.take(bucket, u64::strict_sub);
            edit(bucket, overlap(&bucket.blocks, &blocks), &mut self.zones);
            self.counts.take(bucket, u64::strict_add);
            blocks.start = bucket.blocks.end;
            if bucket.weight() > self.bucket_changes {
                self.split(blocks.start);
            }
        }
    }

    /// The bucket with that end, if it is worth it.
    fn split(&mut self, end: u32) {
        let bucket = &self.buckets[&end];
        if let Some(halves) = bucket.halves() {
            self.counts.take(bucket, u64::strict_sub);
            halves.iter().for_each(|half| self.counts.take(half, u64::strict_add));
            self.insert(halves);
        }
    }

    pub(super) fn put(
        &mut self,
        [version, newest]: [VersionId; 2],
        block: u32,
        position: u64,
        checksum: u32,
    ) {
        self.latest = self.latest.max(position);
        let (put, latest) = (Put::new(block, position, checksum), self.latest);
        // Each snapshot adds a step, and `edit` would count them all twice.
        let (&end, bucket) = self.buckets.range_mut(block + 1..).next().expect("they cover all");
        let bucket = Arc::make_mut(bucket);
        let steps = bucket.steps.len();
        self.zones.add_use(position);
        match bucket.step_for(version, newest).put(put) {
            Some(old) => self.zones.end_use(old.position(latest)),
            None => self.counts.puts += 1,
        }
        self.counts.steps += (bucket.steps.len() - steps) as u64;
        if bucket.weight() > self.bucket_changes {
            self.split(end);
        }
    }

    pub(super) fn zero(&mut self, [version, newest]: [VersionId; 2], blocks: Range<u32>, at: u64) {
        let latest = self.latest;
        self.edit(blocks, |bucket, blocks, zones| {
            let step = bucket.step_for(version, newest);
            step.remove(&blocks, u64::MAX, latest, |position| zones.end_use(position));
            step.add_runs([Run { blocks, at }]);
        });
    }

    /// The `runs` are in order.
    pub(super) fn share(
        &mut self,
        from: VersionId,
        [version, newest]: [VersionId; 2],
        runs: &[Range<u32>],
        at: u64,
    ) {
        let from = Some(from);
        let is_alike = |it: &&mut Step| (it.version, it.newest, it.from) == (version, newest, from);
        // A bucket splits only once for each edit.
        for some in runs.chunks(self.bucket_changes.div_ceil(2)) {
            self.edit(some[0].start..some[some.len() - 1].end, |bucket, blocks, _| {
                let later = &some[some.partition_point(|it| it.end <= blocks.start)..];
                let within = &later[..later.partition_point(|it| it.start < blocks.end)];
                let runs = within.iter().map(|it| Run { blocks: overlap(it, &blocks), at });
                match bucket.steps.last_mut().filter(is_alike) {
                    _ if within.is_empty() => {}
                    Some(step) if step.runs_in(&blocks).is_empty() => step.add_runs(runs),
                    _ => bucket.push(Step {
                        version,
                        newest,
                        from,
                        runs: runs.collect(),
                        puts: Vec::new(),
                    }),
                }
            });
        }
    }

    /// The map now has the changes to these blocks from before `cut`.
    pub(super) fn forget(&mut self, blocks: Range<u32>, cut: u64) {
        let latest = self.latest;
        self.edit(blocks.clone(), |bucket, blocks, zones| {
            bucket.steps.retain_mut(|step| {
                step.remove(&blocks, cut, latest, |position| zones.end_use(position));
                step.puts.shrink_to_fit();
                step.runs.shrink_to_fit();
                step.changes() > 0
            });
            bucket.steps.shrink_to_fit();
        });
        let near = self.within(blocks.start.saturating_sub(1)..blocks.end.saturating_add(1));
        let empty = near.filter(|(it, _)| it.steps.is_empty()).map(|(it, _)| it.blocks.clone());
        for run in Vec::from_iter(empty).chunk_by(|a, b| a.end == b.start) {
            run.iter().for_each(|it| _ = self.buckets.remove(&it.end));
            let blocks = run[0].start..run[run.len() - 1].end;
            self.insert([Bucket { blocks, steps: Vec::new() }]);
        }
    }

    /// False once a write or a trim has displaced it, after which its zone may be used again.
    pub(crate) fn has_put_at(&self, (block, checksum): Name, address: Address) -> bool {
        let mut puts = self.steps(block..block + 1).flat_map(|(step, part)| step.puts_in(&part));
        puts.any(|it| {
            it.checksum == checksum && self.zones.address(it.position(self.latest)) == Some(address)
        })
    }

    pub(crate) fn has_puts_before(&self, cut: u64, blocks: Range<u32>) -> bool {
        let mut puts = self.steps(blocks).flat_map(|(step, part)| step.puts_in(&part));
        puts.any(|it| it.position(self.latest) < cut)
    }

    pub(crate) fn has_runs_before(&self, cut: u64, blocks: Range<u32>) -> bool {
        self.steps(blocks).flat_map(|(step, part)| step.runs_in(&part)).any(|it| it.at < cut)
    }
}
