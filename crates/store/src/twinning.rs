//! Converting a running store from format 7 to format 8, which has all its metadata twice.
//!
//! | Stage | What it does |
//! |---|---|
//! | Reserving | Takes the space of the twin files, if the disk has it to spare. Otherwise it tries again later |
//! | Filling | Each write now goes to both files. The sweep writes each cell anew, one at a time |
//! | Switching | A new dump is made, and the superblocks that name it say format 8 |
//!
//! Until then the store is wholly of format 7, and nothing relies on a twin. So a crash only starts this again.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use crate::contents::directory::Segment;
use crate::contents::{Contents, Twins};
use crate::disk::{Disk, DiskError, File, Op};
use crate::entry::Units;
use crate::io::{Io, Writer, write_durably};
use crate::log::checkpoint::Checkpoints;
use crate::log::commit::Commits;
use crate::log::echoes::{self, Ring};
use crate::map::cache::Cache;
use crate::parking::Parking;
use crate::rules::Rule;
use crate::space::Space;
use crate::space::needs::MAX_STEP_BLOCKS;
use crate::space::pool::extents;
use crate::sweep::Sweep;
use crate::{BLOCK_BYTES, Tuning, entry, offset_of, zeros};

const TWINNED: [File; 3] = [File::CheckpointA, File::CheckpointB, File::Map];
const AGAIN_AFTER: Duration = Duration::from_secs(60);
/// A cell that is beyond mending is read so often, a second apart, and then left as it is.
const MOST_READS: u32 = 60;
/// A commit may have to wait behind so many zeros.
const PIECE_BLOCKS: u32 = 64;

#[derive(Default)]
enum Stage {
    #[default]
    Waiting,
    /// With the units that the steps so far cover.
    Reserving(Box<Units>),
    GivingBack,
    /// Visits up to this one, and a lot that is being parked, may have written to one file only.
    Draining(u64),
    Filling {
        next: u32,
        /// It has been read so often.
        last: Option<(Arc<Segment>, u32)>,
    },
    Switching,
}

pub(crate) struct Parts<'a> {
    pub(crate) contents: &'a mut Contents,
    pub(crate) commits: &'a mut Commits,
    pub(crate) checkpoints: &'a mut Checkpoints,
    pub(crate) cache: &'a mut Cache,
    pub(crate) parking: &'a mut Parking,
    pub(crate) space: &'a Space,
    pub(crate) sweep: &'a Sweep,
    pub(crate) tuning: &'a Tuning,
    pub(crate) io: &'a mut Io,
}

#[derive(Default)]
pub(crate) struct Twinning {
    pub(crate) is_allowed: bool,
    /// What the file system was last said to have left.
    pub(crate) available_bytes: Option<u64>,
    /// The last attempt has found too little room.
    pub(crate) lacks_room: bool,
    stage: Stage,
    /// They run strictly in turn.
    steps: VecDeque<Op>,
    is_busy: bool,
    due: Option<Duration>,
}

/// Twice what the twins take, since to fill the disk even for a moment would cost backups and writes.
pub(crate) fn bytes_wanted(contents: &Contents, tuning: &Tuning) -> u64 {
    let bytes = |it| contents.reserved[it].len() * offset_of(contents.geometry().unit_blocks(it));
    let ring = offset_of(echoes::file_blocks(tuning.paging.echo_blocks));
    2 * (TWINNED.map(bytes).iter().sum::<u64>() + ring)
}

fn ring_steps(tuning: &Tuning) -> impl Iterator<Item = Op> {
    let (file, end) = (File::LogTwin, echoes::file_blocks(tuning.paging.echo_blocks));
    // A first write to fresh space would have to wait for the file system's journal.
    let writes = (0..end).step_by(PIECE_BLOCKS as usize).map(move |first| Op::Write {
        file,
        offset: offset_of(first),
        parts: zeros(PIECE_BLOCKS.min(end - first) as usize).collect(),
    });
    let reserve = Op::Reserve { file, offset: 0, bytes: offset_of(end) };
    [reserve].into_iter().chain(writes).chain([Op::Sync { file }])
}

impl Twinning {
    /// For a store of format 7 that is starting. A restore may have left another time's superblock, which goes
    /// at once. An earlier attempt may have left as much space in use as the map takes, which goes while it runs.
    pub(crate) fn discarding(disk: &mut dyn Disk) -> Result<Twinning, DiskError> {
        let mut later = VecDeque::new();
        for file in File::TWINS {
            let bytes = disk.length(file)?.next_multiple_of(BLOCK_BYTES as u64);
            if bytes == 0 {
                continue;
            }
            let steps = [Op::Punch { file, offset: 0, bytes }, Op::Sync { file }];
            if file != File::LogTwin {
                later.extend(steps);
                continue;
            }
            let zero = write_durably(entry::TWIN_SUPERBLOCK, zeros(1).collect());
            for op in [zero].into_iter().chain(steps) {
                if let Err(error @ DiskError::Io(_)) = disk.run(op) {
                    return Err(error);
                }
            }
        }
        Ok(Twinning { steps: later, ..Twinning::default() })
    }

    /// Says whether another poll is due at once.
    pub(crate) fn poll(&mut self, now: Duration, parts: &mut Parts) -> bool {
        if self.is_busy || self.due.is_some_and(|due| now < due) {
            return false;
        }
        self.due = None;
        let has_news = self.steps.is_empty() && self.advance(now, parts);
        if let Some(op) = self.steps.pop_front() {
            self.is_busy = true;
            parts.io.submit(Writer::Twinning, op);
        }
        has_news
    }

    fn advance(&mut self, now: Duration, parts: &mut Parts) -> bool {
        match self.stage {
            Stage::Waiting => self.begin(now, parts),
            Stage::Reserving(_) => return self.reserve(parts),
            Stage::GivingBack => (self.stage, self.due) = (Stage::Waiting, Some(now + AGAIN_AFTER)),
            Stage::Draining(visit) => {
                if parts.sweep.has_ended_all_up_to(visit) && parts.parking.is_idle() {
                    parts.parking.to_twin.extend(parts.contents.parked.lots());
                    self.stage = Stage::Filling { next: 0, last: None };
                    return true;
                }
            }
            Stage::Filling { .. } => return self.fill(now, parts),
            Stage::Switching if parts.checkpoints.superblock.has_twins() => {
                (parts.contents.twins, self.stage) = (Twins::All, Stage::Waiting);
            }
            Stage::Switching => {}
        }
        false
    }

    fn begin(&mut self, now: Duration, parts: &Parts) {
        if !self.is_allowed || parts.contents.twins == Twins::All {
            return;
        }
        let wanted = bytes_wanted(parts.contents, parts.tuning);
        self.lacks_room =
            parts.space.is_tight() || self.available_bytes.is_some_and(|it| it < wanted);
        match self.lacks_room {
            true => self.due = Some(now + AGAIN_AFTER),
            false => {
                self.stage = Stage::Reserving(Box::default());
                self.steps.extend(ring_steps(parts.tuning));
            }
        }
    }

    /// The files may grow meanwhile, so it goes round until nothing is left.
    fn reserve(&mut self, parts: &mut Parts) -> bool {
        let Stage::Reserving(covered) = &mut self.stage else { return false };
        for (main, file) in TWINNED.into_iter().filter_map(|it| Some((it, it.twin()?))) {
            let lacking = parts.contents.reserved[main].clone().without(&covered[main]);
            let unit = parts.contents.geometry().unit_blocks(main);
            let steps = extents(&lacking, unit, MAX_STEP_BLOCKS);
            self.steps.extend(steps.map(|(offset, bytes)| Op::Reserve { file, offset, bytes }));
            self.steps.extend((!lacking.is_empty()).then_some(Op::Sync { file }));
            covered[main].union_with(&lacking);
        }
        if !self.steps.is_empty() || TWINNED.iter().any(|&it| parts.space.has_tasks(it)) {
            return false;
        }
        (parts.io.has_twins, parts.contents.twins) = (true, Twins::Some);
        parts.commits.ring = Some(Ring::new(parts.tuning.paging.echo_blocks, 0));
        self.stage = Stage::Draining(parts.sweep.last_visit());
        true
    }

    fn fill(&mut self, now: Duration, parts: &mut Parts) -> bool {
        let Stage::Filling { next, last } = &mut self.stage else { return false };
        let Parts { contents, cache, io, .. } = parts;
        if cache.is_twinning() || !cache.damaged.is_empty() {
            return false;
        }
        let is_in_vain = std::mem::take(&mut cache.has_failed_to_twin);
        if is_in_vain && last.as_ref().is_some_and(|it| it.1 < MOST_READS) {
            *next = last.as_ref().map_or(*next, |it| it.0.blocks.start);
            self.due = Some(now + Duration::from_secs(1));
            return false;
        }
        let mut rest = contents.directory.within(*next..u32::MAX).map(|it| it.0);
        let rest = rest.find(|it| it.cell.is_some() && !Rule::SwitchOnceAllIsTwinned.is_broken());
        if let Some(segment) = rest {
            let reads = last.take().filter(|it| Arc::ptr_eq(&it.0, segment)).map_or(0, |it| it.1);
            (*next, *last) = (segment.blocks.end, Some((segment.clone(), reads + 1)));
            cache.twin(segment, contents, io);
            self.due = Some(now + parts.tuning.dump_pause);
        } else if parts.parking.to_twin.is_empty() {
            parts.checkpoints.switch_to_twins(parts.tuning.paging.echo_blocks);
            self.stage = Stage::Switching;
            return true;
        } else {
            *next = u32::MAX;
        }
        false
    }

    /// No error fails the store, which does not rely on these files yet.
    pub(crate) fn stepped(&mut self, has_worked: bool, contents: &Contents, tuning: &Tuning) {
        self.is_busy = false;
        let (Stage::Reserving(covered), false) = (&self.stage, has_worked) else { return };
        let end = |it| covered[it].last().map(|it| it + 1);
        let ends = TWINNED
            .into_iter()
            .filter_map(|it| Some((it.twin()?, end(it)? * contents.geometry().unit_blocks(it))));
        let ring = (File::LogTwin, echoes::file_blocks(tuning.paging.echo_blocks));
        let punch = |(file, end)| Op::Punch { file, offset: 0, bytes: offset_of(end) };
        self.steps = ends.chain([ring]).map(punch).collect();
        (self.stage, self.lacks_room) = (Stage::GivingBack, true);
    }

    pub(crate) fn deadline(&self) -> Option<Duration> {
        self.due
    }
}
