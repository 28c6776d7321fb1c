//! One pool's dealings with the file system. They run strictly in turn, so that no range is reserved
//! again while it is still being punched out.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::needs::{MAX_STEP_BLOCKS, Need};
use crate::disk::{File, Op};
use crate::io::{Io, RETRY_AFTER, Writer};
use crate::log::commit::Commits;
use crate::tuning::Geometry;
use crate::{BLOCK_BYTES, BlockSet, zeros};

/// Fresh zones are written with zeros, this much at a time. A commit may have to wait behind that.
const WARM_BLOCKS: u64 = 64;
/// Beside commits, the next piece waits until they have used half as much, or for this long. If the pieces went back
/// to back, a write would stand behind one on each of its ways to the disk.
const WARM_PAUSE: Duration = Duration::from_millis(10);
/// Some file systems cannot punch at all.
const PUNCH_AGAIN_AFTER: Duration = Duration::from_secs(60);

enum Kind {
    Growth {
        is_least: bool,
    },
    /// It waits until this position is vouched for.
    Release {
        logged: u64,
        /// No punch has touched the units of its remaining steps.
        is_intact: bool,
        unit_bytes: u64,
    },
    Refill(Range<u64>),
}

pub(super) struct Task {
    kind: Kind,
    file: File,
    units: BlockSet,
    steps: VecDeque<Op>,
    /// The release that follows if this growth is refused.
    undo: Option<Box<Task>>,
}

/// The bytes of some units, as offsets and lengths of at most so many blocks.
pub(crate) fn extents(
    units: &BlockSet,
    unit_blocks: u32,
    most_blocks: u64,
) -> impl Iterator<Item = (u64, u64)> {
    let (unit, most) = (crate::offset_of(unit_blocks), most_blocks * BLOCK_BYTES as u64);
    units.ranges().flat_map(move |run| {
        let end = u64::from(run.end) * unit;
        let starts =
            std::iter::successors(Some(u64::from(run.start) * unit), move |it| Some(it + most));
        starts.take_while(move |&it| it < end).map(move |it| (it, most.min(end - it)))
    })
}

impl Task {
    pub(super) fn grow(
        file: File,
        units: BlockSet,
        is_least: bool,
        warm: bool,
        geometry: Geometry,
    ) -> Task {
        let extents = |most| extents(&units, geometry.unit_blocks(file), most);
        let mut steps = VecDeque::new();
        steps.extend(extents(MAX_STEP_BLOCKS).map(|(offset, bytes)| Op::Reserve {
            file,
            offset,
            bytes,
        }));
        steps.extend(extents(WARM_BLOCKS).filter(|_| warm).map(|(offset, bytes)| {
            let blocks = usize::try_from(bytes).expect("it is short") / BLOCK_BYTES;
            Op::Write { file, offset, parts: zeros(blocks).collect() }
        }));
        steps.push_back(Op::Sync { file });
        // The map or its twin may get a step that the other is refused. No pool could use that room.
        let undo = (file == File::Map && !is_least && !units.is_empty())
            .then(|| Box::new(Task::release(file, units.clone(), (0, false), geometry)));
        Task { kind: Kind::Growth { is_least }, file, units, steps, undo }
    }

    /// A refused punch may have been made in part. So if it `is_careful`, it begins with one unit, and
    /// never risks more than it has freed.
    pub(super) fn release(
        file: File,
        units: BlockSet,
        (logged, is_careful): (u64, bool),
        geometry: Geometry,
    ) -> Task {
        let (mut left, mut steps) = (units.clone(), VecDeque::new());
        while !left.is_empty() {
            let count = if is_careful { (units.len() - left.len()).max(1) } else { left.len() };
            let piece = super::take_first(&mut left, count);
            let extents = extents(&piece, geometry.unit_blocks(file), MAX_STEP_BLOCKS);
            steps.extend(extents.map(|(offset, bytes)| Op::Punch { file, offset, bytes }));
        }
        let kind = Kind::Release {
            logged,
            is_intact: is_careful,
            unit_bytes: crate::offset_of(geometry.unit_blocks(file)),
        };
        Task { kind, file, units, steps, undo: None }
    }
}

#[derive(Default)]
pub(super) struct Pool {
    pub(super) need: Need,
    pub(super) tasks: VecDeque<Task>,
    is_busy: bool,
    /// More than the least was refused. Holds the time at which that is asked for again.
    pub(super) cautious: Option<Duration>,
    /// The same for the least.
    pub(super) refused: Option<Duration>,
    pub(super) just_refused: bool,
    /// Its need is known, and no punch has failed of late.
    pub(super) can_punch: bool,
    next_punch: Duration,
    /// It doubles with each refusal, since each costs a unit.
    punch_pause: Duration,
    pub(super) holes: VecDeque<(File, Range<u64>)>,
    next_refill: Duration,
    /// If the last step was a piece of zeros: the positions of the log that the next waits for, and when it began.
    last_zeros: Option<(Range<u64>, Duration)>,
}

impl Pool {
    pub(super) fn is_growing(&self) -> bool {
        matches!(self.tasks.front(), Some(Task { kind: Kind::Growth { .. }, .. }))
    }

    pub(super) fn is_releasing(&self) -> bool {
        matches!(self.tasks.front(), Some(Task { kind: Kind::Release { .. }, .. }))
    }

    pub(super) fn may_release(&self) -> bool {
        self.can_punch && self.tasks.is_empty()
    }

    /// How much to grow by, if at all, and whether less would not do.
    pub(super) fn review(
        &mut self,
        now: Duration,
        need: Need,
        available: u64,
        is_awaited: bool,
        is_tight: bool,
    ) -> Option<(u64, bool)> {
        (self.need, self.can_punch) = (need, now >= self.next_punch);
        let asks_again = !std::mem::take(&mut self.just_refused) && is_awaited;
        self.refused.take_if(|_| available >= need.least);
        let is_bold = !is_tight && self.cautious.is_none_or(|retry| now >= retry);
        if !self.tasks.is_empty() {
            None
        } else if is_bold && available < need.wanted {
            Some(((need.wanted - available).max(need.steps[1]), false))
        } else if available < need.least
            && self.refused.is_none_or(|retry| asks_again || now >= retry)
        {
            self.refused = self.refused.map(|_| now + RETRY_AFTER);
            Some(((need.least - available).max(need.steps[0]), true))
        } else {
            (need.stock > 0).then_some((need.stock, false))
        }
    }

    pub(super) fn grow(&mut self, now: Duration, task: Task) {
        let is_possible = !task.units.is_empty();
        self.tasks.push_back(task);
        if !is_possible {
            self.complete(now, false);
        }
    }

    /// The zones are wanted before they could all be written with zeros.
    pub(super) fn stop_warming(&mut self) {
        if let Some(task) = self.tasks.front_mut() {
            task.steps.retain(|step| !matches!(step, Op::Write { .. }));
        }
    }

    pub(super) fn take_grown(&mut self) -> Option<(File, BlockSet)> {
        let has_grown = self.is_growing() && !self.is_busy;
        let task = self.tasks.pop_front_if(|it| has_grown && it.steps.is_empty())?;
        self.cautious.take_if(|_| matches!(task.kind, Kind::Growth { is_least: false }));
        self.refused = None;
        Some((task.file, task.units))
    }

    fn next_step(&self, commits: &Commits) -> Option<Duration> {
        let (task, end) = (self.tasks.front().filter(|_| !self.is_busy)?, commits.end.block);
        match (&task.kind, task.steps.front(), &self.last_zeros) {
            (&Kind::Release { logged, .. }, ..) if logged > commits.vouched.at => None,
            (_, Some(Op::Write { .. }), Some((pause, began)))
                if end < pause.end && (end > pause.start || commits.in_flight() > 0) =>
            {
                Some(*began + WARM_PAUSE)
            }
            _ => Some(Duration::ZERO),
        }
    }

    pub(super) fn step(&mut self, now: Duration, commits: &Commits, io: &mut Io) {
        if self.tasks.is_empty()
            && now >= self.next_refill
            && let Some((file, whole)) = self.holes.pop_front()
        {
            // A growth that writes are waiting for may come between the pieces.
            let end = whole.end.min(whole.start + MAX_STEP_BLOCKS * BLOCK_BYTES as u64);
            if end < whole.end {
                self.holes.push_front((file, end..whole.end));
            }
            let hole = whole.start..end;
            let steps =
                [Op::Refill { file, offset: hole.start, bytes: hole.end - hole.start }].into();
            self.tasks.push_back(Task {
                kind: Kind::Refill(hole),
                file,
                units: BlockSet::new(),
                steps,
                undo: None,
            });
        }
        if self.next_step(commits).is_some_and(|due| now >= due)
            && let Some(task) = self.tasks.front_mut()
            && let Some(op) = task.steps.pop_front()
        {
            if let Op::Punch { file, offset, bytes } = op {
                self.forget_holes(file, offset..offset + bytes);
            }
            self.last_zeros = None;
            if let Op::Write { parts, .. } = &op {
                let blocks = parts.iter().map(|it| (it.len() / BLOCK_BYTES) as u64).sum::<u64>();
                self.last_zeros = Some((commits.end.block..commits.end.block + blocks / 2, now));
            }
            self.is_busy = true;
            io.submit(Writer::Space(self.tasks[0].file), op);
        }
    }

    fn forget_holes(&mut self, file: File, punched: Range<u64>) {
        for (of, hole) in std::mem::take(&mut self.holes) {
            let gone = if of == file { punched.clone() } else { 0..0 };
            let parts = [hole.start..hole.end.min(gone.start), hole.start.max(gone.end)..hole.end];
            self.holes.extend(parts.into_iter().filter(|it| !it.is_empty()).map(|it| (of, it)));
        }
    }

    /// Says whether space has gone back to the file system.
    pub(super) fn complete(&mut self, now: Duration, had_room: bool) -> bool {
        self.is_busy = false;
        if had_room {
            let (is_growing, is_releasing) = (self.is_growing(), self.is_releasing());
            if is_releasing {
                self.punch_pause = Duration::ZERO;
            }
            return self.tasks.pop_front_if(|it| !is_growing && it.steps.is_empty()).is_some()
                && is_releasing;
        }
        let mut task = self.tasks.pop_front().expect("a step was outstanding");
        match task.kind {
            Kind::Growth { is_least: true } => {
                (self.refused, self.just_refused) = (Some(now + RETRY_AFTER), true)
            }
            Kind::Growth { is_least: false } => {
                self.be_cautious(now);
                self.tasks.extend(task.undo.filter(|_| self.can_punch).map(|it| *it));
            }
            Kind::Release { is_intact, unit_bytes, .. } => {
                self.punch_pause = (2 * self.punch_pause).max(PUNCH_AGAIN_AFTER);
                (self.can_punch, self.next_punch) = (false, now + self.punch_pause);
                // The rest come back as a finished growth: a full XFS would not reserve them again.
                if is_intact && let Some(Op::Punch { offset, .. }) = task.steps.front() {
                    task.units.remove_range(0..crate::entry::narrow(offset.div_ceil(unit_bytes)));
                    let (kind, steps) = (Kind::Growth { is_least: true }, VecDeque::new());
                    self.tasks.push_front(Task { kind, steps, ..task });
                }
            }
            // The others have their turn first: a full XFS refuses even what is reserved already.
            Kind::Refill(hole) => {
                self.holes.push_back((task.file, hole));
                self.next_refill = now + 4 * RETRY_AFTER;
            }
        }
        false
    }

    /// For a while, it asks for no more than the least that it needs.
    pub(super) fn be_cautious(&mut self, now: Duration) {
        self.cautious = Some(now + 4 * RETRY_AFTER);
    }

    pub(super) fn hear_of_room(&mut self) {
        (self.refused, self.just_refused) = (self.refused.map(|_| Duration::ZERO), false);
    }

    pub(super) fn deadline(&self, commits: &Commits) -> Option<Duration> {
        self.next_step(commits).or(self.refused.filter(|_| self.tasks.is_empty()))
    }
}
