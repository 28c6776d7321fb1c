//! The *sweep* goes round the map, and merges the recent changes into it. This chooses what to visit.
//!
//! | What is visited | When |
//! |---|---|
//! | A segment with a damaged block | At once |
//! | One with deposits | Once the fetch has passed it, or they have waited long |
//! | One with trims, shares, dropped versions or blocks away from a free home | In a pass soon after those |
//! | One of the `crowds` | In their own round, once the log is long |
//! | One with any change | When the cursor comes by, as `pace` has it, or in a lull |
//! | Each, again and again | While nothing else is due, if the volume needs `ordering` |

mod crowds;
mod merge;
mod ordering;
mod output;
pub(crate) mod pace;
pub(crate) mod parts;
pub(crate) mod visit;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use twox_hash::XxHash3_64;

use self::merge::Intake;
use self::ordering::{Ordering, Step};
use self::output::Output;
use self::pace::{LEAST_DEPTH, MOST_DEPTH, Pace};
use self::parts::Parts;
use self::visit::{Ended, Stage, Visit};
use super::block_set::Ascending;
use super::contents::change::Change;
use super::contents::directory::Segment;
use super::contents::{Contents, Twins};
use super::deposits::{Deposits, Series};
use super::entry::overlap;
use super::io::gather::Found;
use super::io::retries::may_pass;
use super::io::{Io, Reader, VisitId};
use super::log::commit::Commits;
use super::map::cache::Cache;
use super::rules::Rule;
use crate::disk::{DiskError, File, Outcome};
use crate::{BlockSet, ReadId};

pub(crate) const MOST_VISITS: usize = 4;
const PATIENCE: Duration = Duration::from_secs(2);
const MOST_JOINED: usize = 8;
/// How many segments one poll may look at and pass over.
const MOST_PASSED: usize = 64;
/// What one poll merges for each operation that may run: about 30 us at the least depth.
const ROWS_PER_DEPTH: usize = 1024 / LEAST_DEPTH;

/// Passes over the whole map, which free what trims and drops have left behind.
#[derive(Default)]
struct Tidying {
    /// One is called for, once this position is vouched for.
    wanted: Option<u64>,
    due: Option<Duration>,
    cursor: Option<u32>,
    /// They take the writes too, until none is called for any more.
    is_thorough: bool,
    /// The last has left blocks to bring home, so the next does not wait.
    is_prompt: bool,
}

#[derive(Default)]
pub(crate) struct Sweep {
    pub(crate) pace: Pace,
    pub(crate) ordering: Ordering,
    /// Writes wait for what the sweep can free.
    pub(crate) is_awaited: bool,
    /// Only a fetch does.
    pub(crate) holds_up_fetch: bool,
    /// The file system is full.
    pub(crate) is_cramped: bool,
    visits: BTreeMap<VisitId, Visit>,
    begun: u64,
    cursor: u32,
    /// The rest of a visit that ended early.
    unfinished: Option<u32>,
    /// Where deposits have been settled, each until that position is vouched for.
    settled: Vec<(Range<u32>, u64)>,
    tidying: Tidying,
    /// How many segments in a row the cursor could do nothing for.
    passed: u64,
    /// That may be otherwise once this position is vouched for.
    news: Option<u64>,
    /// Makes the seeds of new segments.
    seed: u64,
    /// The most cells that a visit has had to do without.
    lacking_cells: u64,
    has_chores: bool,
    /// See [`Pace::depth_for`].
    depth_for_latency: usize,
    /// It leaves the disk to a burst of writes.
    is_yielding: bool,
    /// It leaves them the spare slots, until there are more.
    awaits_growth: bool,
    /// Since when writes have waited for a disk that fails to read.
    blind_since: Option<Duration>,
    /// That has lasted too long for more writes to wait.
    pub(crate) is_stuck: bool,
    pub(crate) visits_made: u64,
}

impl Sweep {
    /// It goes on where the oldest change is.
    pub(crate) fn new(contents: &Contents, seed: u64) -> Sweep {
        let recent = &contents.recent;
        let puts = recent.steps(0..u32::MAX).flat_map(|(step, _)| &step.puts);
        let cursor = puts.min_by_key(|it| it.position(recent.latest)).map_or(0, |it| it.block);
        Sweep {
            cursor,
            seed,
            tidying: Tidying { wanted: Some(0), ..Tidying::default() },
            ..Sweep::default()
        }
    }

    /// Something has been logged that a visit could merge. `is_untidy`: that would free space.
    pub(crate) fn hear(&mut self, logged: u64, is_untidy: bool) {
        self.news = Some(logged);
        self.tidying.is_thorough &= is_untidy;
        if is_untidy {
            self.tidying.wanted = Some(logged);
        }
    }

    pub(crate) fn has(&self, block: u32) -> bool {
        self.visits.values().any(|it| it.blocks.contains(&block))
    }

    pub(crate) fn last_visit(&self) -> u64 {
        self.begun
    }

    pub(crate) fn has_ended_all_up_to(&self, visit: u64) -> bool {
        self.visits.keys().all(|it| it.0 > visit)
    }

    pub(crate) fn is_hurried(&self) -> bool {
        self.is_awaited || self.holds_up_fetch || self.pace.is_pressed()
    }

    pub(crate) fn is_blind(&self) -> bool {
        self.blind_since.is_some()
    }

    pub(crate) fn is_moving(&self) -> bool {
        self.outputs().any(Output::is_moving)
    }

    /// Only a hurried sweep finds that out.
    pub(crate) fn has_done_all_it_can(&self, contents: &Contents) -> bool {
        self.visits.is_empty() && self.news.is_none() && self.passed >= contents.directory.len()
    }

    pub(crate) fn cells_wanted(&self) -> u64 {
        self.visits.values().map(Visit::cells_wanted).sum::<u64>().max(self.lacking_cells)
    }

    fn outputs(&self) -> impl Iterator<Item = &Output> {
        self.visits.values().filter_map(Visit::output)
    }

    fn depth(&self) -> usize {
        if self.is_awaited { MOST_DEPTH } else { self.pace.depth() }
    }

    /// How many operations may begin.
    fn allowed(&self) -> usize {
        let running: usize = self.outputs().map(|it| it.running).sum();
        let depth = self.depth() + self.depth_for_latency;
        if self.is_yielding || running + self.depth().div_ceil(2) > depth {
            0
        } else {
            depth - running
        }
    }

    /// Does one short slice of work. The caller logs the end of a visit.
    pub(crate) fn poll(&mut self, parts: &mut Parts) -> Result<Option<Ended>, DiskError> {
        self.has_chores = false;
        self.depth_for_latency = self.pace.depth_for(parts.io.quickest_read.get(), parts.paging);
        if self.lacking_cells > 0 && parts.space.available(File::Map) >= self.lacking_cells {
            self.lacking_cells = 0;
            self.hear(parts.commits.logged, true);
        }
        if self.news.is_some() {
            self.passed = 0;
            self.news.take_if(|logged| *logged <= parts.commits.vouched.at);
        }
        self.settled.retain(|it| {
            it.1 > parts.commits.vouched.at && !Rule::VisitOnlyWhatIsSettled.is_broken()
        });
        let is_needed =
            !parts.repairs.is_idle() || parts.deposits.count > 0 || parts.contents.has_many_runs();
        self.is_yielding = self.pace.may_yield() && !self.is_hurried() && !is_needed;
        self.choose(parts);
        let rows = self.depth() * ROWS_PER_DEPTH;
        let merging = self.visits.values_mut().find(|it| matches!(it.stage, Stage::Merging));
        self.awaits_growth = merging.as_ref().is_some_and(|it| it.must_await_growth(parts.space));
        if let Some(visit) = merging.filter(|_| !self.awaits_growth) {
            visit.merge(rows, parts.contents, (parts.space, parts.deposits), parts.paging)?;
        }
        if self.outputs().all(|it| !it.is_moving() && it.next_piece().is_none()) {
            self.pace.forgive_debt();
        }
        self.place(parts);
        Ok(self.write(parts))
    }

    /// Takes the next step of putting the volume in order. The caller logs what is returned.
    pub(crate) fn order(&mut self, parts: &mut Parts) -> Option<Change> {
        if parts.space.is_tight() {
            self.ordering.pause(parts);
        }
        let is_behind = self.is_hurried() || parts.space.is_tight() || self.pace.credit >= 1.0;
        if is_behind || self.visits.values().any(|it| it.errand_reached().is_some()) {
            return None;
        }
        match self.ordering.next(parts)? {
            Step::Visit(errand) => {
                self.begin(parts.contents.directory.segment_of(errand.from), parts)?;
                self.visit(VisitId(self.begun)).merger.errand = Some(errand);
                None
            }
            Step::Log(change) => {
                self.has_chores = true;
                Some(change)
            }
        }
    }

    fn choose(&mut self, parts: &mut Parts) {
        let directory = &parts.contents.directory;
        for &block in parts.cache.damaged.keys().take(MOST_VISITS) {
            self.begin(directory.segment_of(block), parts);
        }
        if self.unfinished.is_some_and(|it| self.begin(directory.segment_of(it), parts).is_some()) {
            self.unfinished = None;
        }
        self.collect_deposits(parts);
        self.visit_crowds(parts);
        self.move_cursor(parts);
        self.tidy(parts);
    }

    fn intakes(&self) -> usize {
        self.visits.values().filter_map(Visit::series).count()
    }

    fn collect_deposits(&mut self, parts: &mut Parts) {
        let Some(series) = parts.deposits.series.filter(|it| it.since <= parts.cut().at) else {
            return;
        };
        let mut from = 0;
        for _ in 0..2 * MOST_VISITS {
            let Some(block) = parts.deposits.first_waiting(from) else { return };
            let segment = parts.contents.directory.segment_of(block);
            from = segment.blocks.end;
            if self.intakes() < MOST_VISITS - 1
                && (self.is_cramped || parts.deposits.are_due_in(&segment.blocks, parts.paging))
                && self.begin(segment, parts).is_some()
            {
                let (next, all) = Default::default();
                self.visit(VisitId(self.begun)).merger.intake = Some(Intake { series, next, all });
                parts.deposits.visit_began();
            }
        }
    }

    pub(crate) fn awaits_vouching(&self, deposits: &Deposits, commits: &Commits) -> bool {
        !self.settled.is_empty() || deposits.series.is_some_and(|it| it.since > commits.vouched.at)
    }

    /// Ends a visit that has entered deposits, and returns their blocks too. The caller logs it before `logged`.
    pub(crate) fn settle(&mut self, series: Series, logged: u64) -> Option<(Ended, BlockSet)> {
        let is_it = |_: &_, it: &mut Visit| it.is_done && it.series() == Some(series);
        let (_, mut visit) = self.visits.extract_if(.., is_it).next()?;
        self.settled.push((visit.blocks.start..visit.next, logged));
        let (slots, mut entered) = (visit.deposited(), Ascending::default());
        visit.merger.intake.take()?.all.iter().for_each(|it| entered.push(it.block));
        // The next deposits call for the rest.
        visit.blocks.end = visit.next;
        let mut ended = self.end(visit);
        ended.swept.taken.add(&slots);
        // Segments that a fetch adds ahead of the cursor must not make its lap longer.
        if ended.old[0].blocks.end > self.cursor {
            self.pace.credit += ended.swept.segments.len().saturating_sub(ended.old.len()) as f64;
        }
        Some((ended, entered.finish()))
    }

    fn visit_crowds(&mut self, parts: &mut Parts) {
        let Contents { directory, recent, .. } = parts.contents;
        let Some(segment) = self.pace.due_crowd().map(|it| directory.segment_of(it)) else {
            return;
        };
        let has_puts = recent.has_puts_before(parts.cut().at, segment.blocks.clone());
        if !has_puts || self.may_begin(segment, parts) {
            self.pace.visited(&segment.blocks, true, parts.contents);
            has_puts.then(|| self.begin(segment, parts));
        }
    }

    fn move_cursor(&mut self, parts: &mut Parts) {
        let Contents { directory, recent, .. } = parts.contents;
        let runs_ahead = self.is_hurried() || self.pace.must_run_ahead();
        for _ in 0..MOST_PASSED {
            if self.pace.credit < 1.0 && !(runs_ahead && self.passed < directory.len()) {
                return;
            }
            let segment = directory.segment_of(self.cursor);
            if !self.may_begin(segment, parts) {
                return;
            }
            let is_due = recent.has_puts_before(parts.cut().at, segment.blocks.clone())
                || parts.is_untidy(segment);
            let end = is_due.then(|| self.begin(segment, parts)).flatten();
            self.cursor = end.unwrap_or(segment.blocks.end) % u32::MAX;
            (self.passed, self.pace.credit) = (self.passed + 1, (self.pace.credit - 1.0).max(0.0));
        }
        // With news on their way, it would go round and round until they came.
        self.has_chores |= self.news.is_none() || self.pace.credit >= 1.0;
    }

    fn tidy(&mut self, parts: &mut Parts) {
        let it = &mut self.tidying;
        it.is_thorough &= it.wanted.is_some() || it.cursor.is_some();
        if self.pace.take_lull(parts.now, parts.contents) {
            (it.wanted, it.due, it.is_thorough) =
                (Some(parts.commits.logged), it.cursor.is_none().then_some(parts.now), true);
        }
        if let Some(logged) = it.wanted.filter(|_| it.cursor.is_none())
            && (parts.now >= *it.due.get_or_insert(parts.now + parts.paging.tidy_after)
                || ((it.is_prompt || self.is_awaited || parts.contents.has_many_runs())
                    && logged <= parts.commits.vouched.at))
        {
            (it.cursor, it.due, it.is_prompt) = (Some(0), None, false);
            it.wanted.take_if(|_| logged <= parts.commits.vouched.at);
        }
        for _ in 0..MOST_PASSED {
            let Some(segment) =
                self.tidying.cursor.map(|it| parts.contents.directory.segment_of(it))
            else {
                return;
            };
            if !self.may_begin(segment, parts) {
                return;
            }
            let has_puts =
                || parts.contents.recent.has_puts_before(parts.cut().at, segment.blocks.clone());
            let is_due = (self.tidying.is_thorough && has_puts())
                || parts.is_untidy(segment)
                || self.neighbours(segment, parts).len() > 1;
            let end = is_due.then(|| self.begin(segment, parts)).flatten();
            self.tidying.cursor =
                Some(end.unwrap_or(segment.blocks.end)).filter(|&it| it < u32::MAX);
        }
        self.has_chores = true;
    }

    fn is_free(&self, segment: &Segment, parts: &Parts) -> bool {
        let taken = self.visits.values().map(|it| &it.blocks);
        taken
            .chain(self.settled.iter().map(|it| &it.0))
            .all(|it| overlap(it, &segment.blocks).is_empty())
            && !parts.repairs.any_within(&segment.blocks)
    }

    fn may_begin(&self, segment: &Segment, parts: &Parts) -> bool {
        self.visits.len() < MOST_VISITS
            && parts.space.retired() < 4 * MOST_VISITS
            && self.is_free(segment, parts)
    }

    /// The segment, and those after it that would fit into its cell with room to spare.
    fn neighbours(&self, first: &Arc<Segment>, parts: &Parts) -> Vec<Arc<Segment>> {
        let (most, mut pages) = (parts.contents.geometry().most_pages() * 3 / 4, first.keys.len());
        let later = parts.contents.directory.within(first.blocks.end..u32::MAX).map(|it| it.0);
        let later = later.take_while(|it| {
            pages += it.keys.len();
            pages <= most && self.is_free(it, parts)
        });
        std::iter::once(first).chain(later).take(MOST_JOINED).cloned().collect()
    }

    /// Returns where the visit ends, unless it has to wait.
    fn begin(&mut self, first: &Arc<Segment>, parts: &mut Parts) -> Option<u32> {
        let old = self.may_begin(first, parts).then(|| self.neighbours(first, parts))?;
        self.begun += 1;
        let id = VisitId(self.begun);
        let visit = Visit::new(old, parts.cut().clone(), parts.reads.next, parts.paging);
        if matches!(visit.stage, Stage::Reading) {
            parts.io.gather(Reader::Segments(id), visit.addresses(parts.contents));
        }
        self.pace.visited(&visit.blocks, false, parts.contents);
        Some(self.visits.entry(id).or_insert(visit).blocks.end)
    }

    /// A visit that a full disk leaves without cells is given up, so that others can free some.
    fn place(&mut self, parts: &mut Parts) {
        self.visits.retain(|_, visit| {
            if !matches!(visit.stage, Stage::Placing(_)) {
                return true;
            }
            let lacks_cells = visit.cells_wanted() > parts.space.available(File::Map);
            let is_hopeless =
                lacks_cells && parts.space.is_refused(File::Map) && parts.space.retired() == 0;
            if is_hopeless || visit.lacks_slots() {
                (self.lacking_cells, self.has_chores) =
                    (self.lacking_cells.max(visit.cells_wanted()), true);
                visit.abandon(parts.space);
                if let Some(intake) = visit.merger.intake.take() {
                    parts.deposits.refuse(parts.space);
                    parts.deposits.let_wait(intake.series.first, intake.all, parts.space);
                }
                return false;
            }
            if !lacks_cells {
                visit.place(parts.contents, parts.space, || {
                    self.seed = XxHash3_64::oneshot(&self.seed.to_le_bytes());
                    self.seed
                });
            }
            true
        });
    }

    fn write(&mut self, parts: &mut Parts) -> Option<Ended> {
        let (mut allowed, mut done) = (self.allowed(), None);
        let writing = self.visits.iter_mut().filter(|it| may_write(it.1, parts.reads.oldest()));
        let mut writing = Vec::from_iter(writing);
        writing.sort_by_key(|it| it.1.series().is_none());
        for (&id, visit) in writing {
            let is_done = visit.output_mut().poll(parts.now, id, &mut allowed, parts.io);
            // With deposits, it is for the owner to end.
            self.has_chores |= !std::mem::replace(&mut visit.is_done, is_done) && is_done;
            if is_done && visit.series().is_none_or(|it| Some(it) != parts.deposits.series) {
                done = done.or(Some(id));
            }
        }
        let mut visit = self.visits.remove(&done?)?;
        let (intake, ended) = (visit.merger.intake.take(), self.end(visit));
        let Some(overtaken) = intake else { return Some(ended) };
        // As after a crash, the old pages stand, and a later visit does its work again.
        parts.deposits.let_wait(overtaken.series.first, overtaken.all, parts.space);
        parts.space.add(&ended.swept.taken);
        self.hear(parts.commits.logged, true);
        None
    }

    fn end(&mut self, visit: Visit) -> Ended {
        visit.errand_reached().into_iter().for_each(|it| self.ordering.reached(it));
        let Stage::Writing(mut writing) = visit.stage else { unreachable!("it has written") };
        writing.1.unread = std::mem::take(&mut writing.0.unread);
        self.unfinished = self.unfinished.or((visit.next < visit.blocks.end).then_some(visit.next));
        (self.blind_since, self.is_stuck) = (None, false);
        let (old, new) = (&writing.1.old, &writing.1.swept.segments);
        let has_shrunk = 2 * new.iter().map(|it| it.keys.len()).sum::<usize>() <= old[0].keys.len();
        if new.iter().any(|it| it.has_vacancies) {
            self.tidying.wanted.get_or_insert(0);
            self.tidying.is_prompt = true;
        } else if has_shrunk && (old.len() > 1 || old[0].cell.is_some()) {
            self.tidying.wanted.get_or_insert(0);
        }
        (self.passed, self.has_chores, self.visits_made) = (0, true, self.visits_made + 1);
        writing.1
    }

    fn visit(&mut self, id: VisitId) -> &mut Visit {
        self.visits.get_mut(&id).expect("a visit lasts until its last operation")
    }

    /// A disk that fails to read is tried again and again, while the log has room for the writes.
    /// If it lacks that because the disk is full, they fail as they would on any full disk.
    fn bear_with(&mut self, now: Duration, error: DiskError) -> Result<(), DiskError> {
        self.blind_since = self.blind_since.filter(|_| self.is_awaited).or(Some(now));
        self.is_stuck = self.blind_since.is_some_and(|since| now >= since + PATIENCE);
        if self.is_stuck && !self.is_cramped { Err(error) } else { Ok(()) }
    }

    pub(crate) fn segments_read(
        &mut self,
        now: Duration,
        id: VisitId,
        found: &[Outcome],
        (contents, cache): (&Contents, &mut Cache),
        io: &mut Io,
    ) -> Result<(), DiskError> {
        let visit = self.visit(id);
        let Err(error) = visit.read(found, cache, contents.twins) else { return Ok(()) };
        if contents.twins != Twins::None && !std::mem::replace(&mut visit.reads_twins, true) {
            io.gather(Reader::Segments(id), visit.addresses(contents));
            return Ok(());
        }
        visit.wrong_since =
            visit.wrong_since.or(Some(now)).filter(|_| found.iter().all(Result::is_ok));
        if visit.wrong_since.is_some_and(|since| !may_pass(now, since, found)) {
            return Err(error);
        }
        io.gather_later(now, Reader::Segments(id), visit.addresses(contents));
        self.bear_with(now, error)
    }

    pub(crate) fn data_read(
        &mut self,
        now: Duration,
        piece: (VisitId, usize),
        found: Found,
        contents: &Contents,
        io: &mut Io,
    ) -> Result<(), DiskError> {
        let moved =
            self.visit(piece.0).output_mut().gathered(now, piece, found, &contents.recent, io);
        moved
            .map(|it| self.pace.moved(it, contents.recent.counts.puts))
            .or_else(|it| self.bear_with(now, it))
    }

    /// A write or a sync has ended.
    pub(crate) fn stepped(&mut self, id: VisitId, weight: usize) {
        self.visit(id).output_mut().running -= weight;
    }

    pub(crate) fn deadline(&self, oldest_read: ReadId) -> Option<Duration> {
        let is_merging = !self.awaits_growth
            && self.visits.values().any(|it| matches!(it.stage, Stage::Merging));
        let writing =
            self.visits.values().filter(|it| may_write(it, oldest_read) && self.allowed() > 0);
        let pieces = writing.filter_map(|it| it.output()?.next_piece());
        pieces
            .chain(self.tidying.due)
            .chain((is_merging || self.has_chores).then_some(Duration::ZERO))
            .min()
    }
}

fn may_write(visit: &Visit, oldest_read: ReadId) -> bool {
    visit.output().is_some()
        && (visit.next_read <= oldest_read || Rule::OverwriteOnlyAfterReads.is_broken())
}
