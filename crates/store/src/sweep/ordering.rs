//! Putting a scattered volume in order: one that was converted, or first written at random.
//!
//! It goes through the slots a *window* at a time, as long as the disk can spare. One lap moves all data
//! out of the window, and then the next blocks move into it, in order. That frees as many slots again.
//! So each block moves twice. These are ordinary visits, and a crash only repeats the last window.

use std::time::Duration;

use super::merge::{Errand, Task};
use super::parts::Parts;
use crate::contents::Contents;
use crate::contents::change::{Change, Frontier};
use crate::contents::recent::ALL_BLOCKS;
use crate::disk::File;
use crate::entry::narrow;
use crate::format::RING_START;
use crate::tuning::Paging;

/// It begins once the volume lies in runs shorter than this.
const LEAST_RUN_BLOCKS: u64 = 16;
/// A window is this share of the data. Each costs a lap, so it waits if it cannot have the second.
const WINDOWS: [u64; 2] = [128, 1024];

#[derive(Clone, Copy, Default)]
enum Phase {
    #[default]
    Waiting,
    /// From this block on.
    Visiting(Task, u32),
    /// Until the slots are free that the changes before this position have left.
    Cleared(u64),
}

#[derive(Default)]
pub(crate) struct Ordering {
    phase: Phase,
    next_look: Duration,
    /// The length of the next window, and so how many spare slots it would like.
    wish: u64,
    /// A window has left the disk too full. It does not try again before this time, and wishes for nothing.
    rests_until: Option<Duration>,
    /// Each rest is twice as long as the last, until a window is done.
    last_rest: Duration,
}

pub(super) enum Step {
    Visit(Errand),
    Log(Change),
}

impl Ordering {
    /// `obtainable`: what it may take of the disk.
    pub(crate) fn slots_wanted(&mut self, contents: &Contents, obtainable: u64, least: u64) -> u64 {
        let share = (contents.used_slots() / WINDOWS[0]).max(least).min(obtainable);
        self.wish = contents.frontier.filter(|_| self.rests_until.is_none()).map_or(0, |_| share);
        self.wish
    }

    /// None of its visits is under way.
    pub(super) fn next(&mut self, parts: &mut Parts) -> Option<Step> {
        let Parts { contents, paging, space, .. } = parts;
        let Some(frontier) = contents.frontier else { return self.look(parts) };
        self.rests_until.take_if(|until| parts.now >= *until);
        let spare = space.spare_slots();
        self.phase = match self.phase {
            Phase::Waiting => {
                let least = (contents.used_slots() / WINDOWS[1]).max(1);
                let has_all = spare >= self.wish || space.cannot_grow(File::Blocks);
                (has_all && spare.min(self.wish) >= least).then_some(())?;
                let end = window_end(contents, frontier.slot, spare.min(self.wish));
                if end == frontier.slot {
                    return Some(Step::Log(Change::Ordered(None)));
                }
                space.set_window(frontier.slot..end);
                Phase::Visiting(Task::Clear, 0)
            }
            Phase::Visiting(Task::Clear, u32::MAX) => Phase::Cleared(parts.commits.logged),
            Phase::Cleared(logged) if space.has_retired_before(logged) => return None,
            Phase::Cleared(_) => Phase::Visiting(Task::Fill, frontier.block),
            Phase::Visiting(Task::Fill, block) if block == u32::MAX || space.is_window_full() => {
                let next = Frontier { block, slot: space.window().end };
                self.end_window(parts);
                self.last_rest = Duration::ZERO;
                return Some(Step::Log(Change::Ordered((block < u32::MAX).then_some(next))));
            }
            Phase::Visiting(task, from) => {
                let most = spare.min(paging.homecomings as u64);
                return (most > 0).then_some(Step::Visit(Errand { task, from, most }));
            }
        };
        self.next(parts)
    }

    fn look(&mut self, Parts { now, contents, paging, .. }: &Parts) -> Option<Step> {
        (*now >= self.next_look).then_some(())?;
        self.next_look = *now + paging.count_breaks_every;
        let breaks: u64 =
            contents.directory.within(ALL_BLOCKS).map(|it| u64::from(it.0.breaks)).sum();
        let is_due = breaks > (contents.used_slots() / LEAST_RUN_BLOCKS).max(paging.breaks_borne);
        is_due.then_some(Step::Log(Change::Ordered(Some(Frontier { block: 0, slot: RING_START }))))
    }

    /// Its visit has done the blocks before this one.
    pub(super) fn reached(&mut self, block: u32) {
        if let Phase::Visiting(_, from) = &mut self.phase {
            *from = block.max(*from);
        }
    }

    /// Gives the window up. It will begin again at the frontier.
    pub(super) fn pause(&mut self, parts: &mut Parts) {
        if !matches!(self.phase, Phase::Waiting) {
            let Paging { tidy_after, scrub_lap, .. } = *parts.paging;
            self.last_rest = (2 * self.last_rest).clamp(tidy_after, scrub_lap);
            self.rests_until = Some(parts.now + self.last_rest);
        }
        self.end_window(parts);
    }

    fn end_window(&mut self, parts: &mut Parts) {
        self.phase = Phase::Waiting;
        parts.space.set_window(0..0);
    }
}

/// Where so many of the reserved slots from `start` on end.
fn window_end(contents: &Contents, start: u32, mut slots: u64) -> u32 {
    let mut end = start;
    for run in contents.reserved[File::Blocks].within(start..u32::MAX).ranges() {
        let taken = narrow(slots).min(run.end - run.start);
        (end, slots) = (if taken > 0 { run.start + taken } else { end }, slots - u64::from(taken));
    }
    end
}
