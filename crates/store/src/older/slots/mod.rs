//! Which slots may be written.
//!
//! A freed slot is reused only when
//! 1. a durable commit vouches for the one that freed it, or else recovery might check an older
//!    commit's data in that slot, find the new data, and take it for a torn tail; and
//! 2. every read that began before then has finished.

mod census;
pub(crate) mod check;
mod give_back;
pub(crate) mod read;
pub(crate) mod refill;
pub(crate) mod space;

use std::collections::VecDeque;
use std::ops::Range;

use roaring::RoaringBitmap;

use self::census::Census;
use crate::older::Contents;
use crate::{BlockSet, ReadId, Slot};

pub(crate) struct Slots {
    /// *Warm* slots: free, and written before, so that writing them changes no file metadata.
    free: RoaringBitmap,
    free_count: u32,
    /// Taken out of `free`, and being handed out. Runs are taken in rising order, round and round.
    run: Range<u32>,
    /// *Cold* slots: reserved in the file, and never written. The first write to each makes the
    /// sync commit file metadata too.
    cold: Range<u32>,
    /// Past rule 1, and waiting for the reads before this one.
    behind_reads: VecDeque<(ReadId, Vec<Slot>)>,
    pub(crate) used: u32,
}

fn count(slots: usize) -> u32 {
    u32::try_from(slots).expect("slots are numbered in 32 bits")
}

impl Slots {
    /// Whatever `contents` does not refer to is free. Returns `None` if a slot cannot be one, or
    /// holds two different things: freeing it for one would then overwrite the other.
    pub(crate) fn rebuild(contents: &Contents, file: Range<u32>) -> Option<Slots> {
        let threads = (count(file.len()) >> 25).clamp(1, 4);
        // A slot may lie beyond a file that was cut short. [`Self::end`] then shows that.
        let (mut free, last) = Census::of(contents, threads).finish(file.start..u32::MAX)?;
        let written = file.start..last.map_or(file.start, |last| last + 1);
        free.remove_range(..written.start);
        free.remove_range(written.end..);
        let free_count = u32::try_from(free.len()).expect("a subset of `written`");
        Some(Slots {
            free,
            free_count,
            run: written.end..written.end,
            cold: written.end..file.end.max(written.end),
            behind_reads: VecDeque::new(),
            used: count(written.len()) - free_count,
        })
    }

    /// Runs of slots that are in use, spread over the file, and ending with the last. Only for slots
    /// that have just been rebuilt.
    fn sample(&self, runs: usize, length: usize) -> impl Iterator<Item = u32> + '_ {
        const MAX_SKIPPED: usize = 4096;
        let written = self.cold.start - self.used - self.free_count..self.cold.start;
        let stride = written.len().div_ceil(runs).max(1);
        written.clone().rev().step_by(stride).flat_map(move |from| {
            let below = (written.start..=from).rev().take(stride.min(MAX_SKIPPED));
            below.filter(|&slot| !self.free.contains(slot)).take(length)
        })
    }

    /// Only for slots that have just been rebuilt.
    pub(crate) fn used_from(&self, first: u32) -> impl Iterator<Item = u32> + '_ {
        (first..self.cold.start).filter(|&slot| !self.free.contains(slot))
    }

    /// Takes out those that were given back. Only for slots that have just been rebuilt.
    pub(crate) fn leave_out(&mut self, given_back: &BlockSet) {
        let end = given_back.last().map_or(0, |last| last + 1).min(self.cold.end);
        if end > self.cold.start {
            self.free.insert_range(self.cold.start..end);
            (self.run, self.cold.start) = (end..end, end);
        }
        given_back.ranges().for_each(|run| _ = self.free.remove_range(run));
        self.free_count = u32::try_from(self.free.len()).expect("slots are numbered in 32 bits");
    }

    /// Takes free slots out for good, and cold ones if those are too few.
    fn give_up(&mut self, wanted: u32) -> BlockSet {
        let mut taken = BlockSet::from_iter(self.free.iter().take(wanted as usize));
        let warm = wanted.min(self.free_count);
        self.free.remove_smallest(warm.into());
        self.free_count -= warm;
        taken.insert_range(self.take_cold(wanted - warm));
        taken
    }

    pub(crate) fn available(&self) -> u32 {
        self.free_count + count(self.run.len()) + count(self.cold.len())
    }

    /// Freed slots are left to gather until there are enough of them to lie in runs. Reusing each
    /// at once would make every block a disk operation of its own.
    fn lets_free_slots_gather(&self) -> bool {
        /// 16 GiB.
        const MAX_SLACK: u32 = 1 << 22;
        self.free_count < (self.used / 4).min(MAX_SLACK)
    }

    /// About how many slots will be handed out before a cold one is wanted.
    pub(crate) fn before_cold(&self) -> u32 {
        let free = if self.lets_free_slots_gather() {
            self.cold.start - self.run.end
        } else {
            self.free_count
        };
        free + count(self.run.len())
    }

    pub(crate) fn cold(&self) -> u32 {
        count(self.cold.len())
    }

    /// The file's length, in blocks.
    pub(crate) fn end(&self) -> u32 {
        self.cold.end
    }

    pub(crate) fn any_behind_reads(&self) -> bool {
        !self.behind_reads.is_empty()
    }

    pub(crate) fn allocate(&mut self) -> Slot {
        if self.run.is_empty() {
            self.take_run();
        }
        self.used += 1;
        Slot::at(self.run.next().expect("the caller checked for room"))
    }

    fn take_run(&mut self) {
        const LONGEST: usize = 256;
        let appends = self.lets_free_slots_gather() && !self.cold.is_empty();
        let from_the_start = || self.free.min().filter(|_| !appends);
        let Some(first) = self.free.range(self.run.end..).next().or_else(from_the_start) else {
            self.run = self.take_cold(1);
            return;
        };
        let length =
            (first..u32::MAX).take(LONGEST).take_while(|&slot| self.free.contains(slot)).count();
        self.run = first..first + count(length);
        self.free.remove_range(self.run.clone());
        self.free_count -= count(length);
    }

    pub(crate) fn take_cold(&mut self, most: u32) -> Range<u32> {
        let taken = self.cold.start..self.cold.end.min(self.cold.start.saturating_add(most));
        self.cold.start = taken.end;
        taken
    }

    pub(crate) fn add_warm(&mut self, slots: impl IntoIterator<Item = u32>) {
        for slot in slots {
            assert!(self.free.insert(slot), "slot {slot} was freed twice");
            self.free_count += 1;
        }
    }

    pub(crate) fn grow_to(&mut self, end: u32) {
        self.cold.end = end;
    }

    /// Rule 1 holds for `slots`. `next_read` is the first read that cannot know of them.
    pub(crate) fn retire(&mut self, slots: Vec<Slot>, next_read: ReadId) {
        if !slots.is_empty() {
            self.behind_reads.push_back((next_read, slots));
        }
    }

    pub(crate) fn can_reclaim(&self, oldest_read: ReadId) -> bool {
        self.behind_reads.front().is_some_and(|(read, _)| *read <= oldest_read)
    }

    /// Every read before `oldest_read` has finished. This does one slice: in an aged store each slot
    /// takes a microsecond, and one trim can free a million.
    pub(crate) fn reclaim(&mut self, oldest_read: ReadId) {
        const SLICE_SLOTS: usize = 4096;
        let mut left = SLICE_SLOTS;
        while left > 0
            && let Some((read, mut slots)) =
                self.behind_reads.pop_front_if(|(read, _)| *read <= oldest_read)
        {
            let taken = slots.len().min(left);
            left -= taken;
            self.used -= count(taken);
            self.add_warm(slots.drain(slots.len() - taken..).map(Slot::index));
            if !slots.is_empty() {
                self.behind_reads.push_front((read, slots));
            }
        }
    }
}
