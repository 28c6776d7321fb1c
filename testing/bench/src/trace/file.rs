//! One node's trace, over all its runs, on the loads' clock.

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufReader, Read};
use std::ops::Range;
use std::path::Path;

use anyhow::Result;
use twinvol_daemon::trace::{RECORD_BYTES, Step};
use twinvol_host::system::clock::Moment;

use crate::load::now;

/// In nanoseconds.
pub(super) type Time = i64;
pub(super) type Entry = (Time, u32);

const STEPS: usize = Step::Turn as usize + 1;
/// A turn that begins so soon after the last has not waited for anything.
const BACK_TO_BACK: Time = 30_000;
/// Longer than a turn that only passes writes on.
const LONG_TURN: Time = 250_000;

pub(super) fn time_of(time: std::time::Duration) -> Time {
    time.as_nanos().try_into().unwrap_or(Time::MAX)
}

/// A client's write. The commit and the place are those of its last try.
#[derive(Clone, Copy, Default)]
pub(super) struct Write {
    pub read: Time,
    pub placed: Time,
    pub replied: Time,
    pub block: u32,
    pub commit: u32,
    pub place: u32,
    pub was_forwarded: bool,
    pub tries: u8,
}

#[derive(Default)]
pub(super) struct NodeTrace {
    steps: [Vec<Entry>; STEPS],
    /// In the order in which they were read.
    writes: Vec<Write>,
}

impl NodeTrace {
    pub(super) fn read(dir: &Path, node: &str) -> Result<NodeTrace> {
        let zero = time_of(Moment::now().since_boot() - now());
        let mut runs = Vec::new();
        for entry in std::fs::read_dir(dir)? {
            let path = entry?.path();
            if path.file_stem().is_some_and(|it| it == node) {
                runs.push((path.metadata()?.modified()?, path));
            }
        }
        runs.sort();
        let mut trace = NodeTrace::default();
        for (_, path) in runs {
            let (mut file, mut record) = (BufReader::new(File::open(path)?), [0; RECORD_BYTES]);
            trace.add_run(std::iter::from_fn(|| {
                file.read_exact(&mut record).ok()?;
                let head = i64::from_le_bytes(*record.first_chunk()?);
                Some((record[0], ((head >> 8) - zero, u32::from_le_bytes(*record.last_chunk()?))))
            }));
        }
        Ok(trace)
    }

    pub(super) fn add_run(&mut self, records: impl Iterator<Item = (u8, Entry)>) {
        let (mut under_way, mut last) = (HashMap::new(), None);
        for (step, (at, value)) in records {
            let is = |other: Step| step == other as u8;
            if is(Step::Request) {
                last = Some(self.writes.len());
                under_way.insert(value, self.writes.len());
                self.writes.push(Write { read: at, ..Write::default() });
            } else if is(Step::Placed) || is(Step::PlacedByLeader) {
                last = under_way.get(&value).copied();
                if let Some(it) = last.map(|index| &mut self.writes[index]) {
                    (it.placed, it.was_forwarded) = (at, is(Step::PlacedByLeader));
                    it.tries = it.tries.saturating_add(1);
                }
            } else if is(Step::Reply) {
                under_way.remove(&value).inspect(|&index| self.writes[index].replied = at);
            } else if is(Step::Block) {
                last.inspect(|&index| self.writes[index].block = value);
            } else if is(Step::Commit) {
                last.inspect(|&index| self.writes[index].commit = value);
            } else if is(Step::Place) {
                last.inspect(|&index| self.writes[index].place = value);
            } else {
                self.steps[usize::from(step)].push((at, value));
            }
        }
    }

    /// The write to that block which was read and answered in that time.
    pub(super) fn write(&self, block: u32, during: Range<Time>) -> Option<Write> {
        let later = &self.writes[self.writes.partition_point(|it| it.read < during.start)..];
        let mut read = later.iter().take_while(|it| it.read < during.end);
        read.find(|it| it.block == block).copied().filter(|it| it.tries > 0 && it.replied > 0)
    }

    /// With both ends.
    pub(super) fn between(&self, step: Step, from: Time, to: Time) -> &[Entry] {
        let all = &self.steps[step as usize];
        let later = &all[all.partition_point(|it| it.0 < from)..];
        &later[..later.partition_point(|it| it.0 <= to)]
    }

    pub(super) fn last(&self, step: Step, by: Time) -> Option<Entry> {
        self.between(step, Time::MIN, by).last().copied()
    }

    pub(super) fn reached(&self, step: Step, level: u32, from: Time, to: Time) -> Option<Time> {
        self.between(step, from, to).iter().find(|it| it.1 >= level).map(|it| it.0)
    }

    /// How much a count has grown. It begins again with each run.
    pub(super) fn growth(&self, step: Step, during: &Range<Time>) -> f64 {
        let mut before = self.last(step, during.start).map_or(0, |it| it.1);
        let more =
            |&(_, count): &Entry| count.saturating_sub(std::mem::replace(&mut before, count));
        self.between(step, during.start, during.end).iter().map(more).map(f64::from).sum()
    }

    /// For how long the level of `ahead` was above that of `behind`, or above zero.
    pub(super) fn time_ahead(
        &self,
        ahead: Step,
        behind: Option<Step>,
        during: &Range<Time>,
    ) -> Time {
        let steps = [Some(ahead), behind];
        let mut levels =
            steps.map(|it| it.and_then(|it| self.last(it, during.start)).unwrap_or_default().1);
        let mut left =
            steps.map(|it| it.map_or(&[][..], |it| self.between(it, during.start, during.end)));
        let (mut total, mut since) = (0, during.start);
        loop {
            let next = (0..2).filter_map(|side| Some((*left[side].first()?, side))).min();
            let at = next.map_or(during.end, |((at, _), _)| at);
            total += if levels[0] > levels[1] { at - since } else { 0 };
            let Some(((_, level), side)) = next else { return total };
            (since, levels[side], left[side]) = (at, level, &left[side][1..]);
        }
    }

    pub(super) fn time_in_turns(&self, during: Range<Time>) -> Time {
        let later = self.between(Step::Turn, during.start, Time::MAX).iter();
        let turns = later.map(|&(end, took)| end - Time::from(took)..end);
        let turns = turns.take_while(|it| it.start < during.end);
        turns.map(|it| it.end.min(during.end) - it.start.max(during.start)).sum()
    }

    /// Since when the loop had been at work by `at`: in that turn, and in a long one just before, unless it `looks_often`.
    pub(super) fn busy_since(&self, at: Time, looks_often: bool) -> Time {
        let turns = &self.steps[Step::Turn as usize];
        let index = turns.partition_point(|it| it.0 < at);
        let began = |&(end, took): &Entry| end - Time::from(took);
        let since = turns.get(index).map_or(at, began).min(at);
        let held_up = |it: &&Entry| it.0 + BACK_TO_BACK >= since && Time::from(it.1) >= LONG_TURN;
        turns[..index].last().filter(|_| !looks_often).filter(held_up).map_or(since, began)
    }
}
