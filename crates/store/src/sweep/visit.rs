//! A *visit* reads a segment, or a few small ones, merges the recent changes into it, moves their data
//! from the log into slots, writes the result to free cells, syncs, and ends in a [`Swept`].

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;

use super::merge::{Merger, Move, SLOTS_AT_HAND};
use super::output::Output;
use crate::ReadId;
use crate::contents::bucket::Moment;
use crate::contents::change::Swept;
use crate::contents::directory::{Age, Segment};
use crate::contents::recent::ALL_BLOCKS;
use crate::contents::rows::Rows;
use crate::contents::{Contents, Twins};
use crate::deposits::{Deposits, Series};
use crate::disk::{DiskError, File, Outcome};
use crate::entry::{Address, Units};
use crate::log::commit::Cut;
use crate::map::cache::Cache;
use crate::page::{self, Page};
use crate::space::Space;
use crate::tuning::Paging;

pub(super) enum Stage {
    Reading,
    Merging,
    /// It waits for a cell for each of these that has pages.
    Placing(Vec<Draft>),
    Writing(Box<(Output, Ended)>),
}

/// A segment that has no cell yet.
pub(super) struct Draft {
    blocks: Range<u32>,
    age: Age,
    pages: Vec<Page>,
}

pub(crate) struct Ended {
    pub(crate) swept: Swept,
    pub(crate) old: Vec<Arc<Segment>>,
    /// Of the new pages.
    pub(crate) bodies: Vec<Vec<u8>>,
    pub(crate) unread: Vec<Move>,
}

pub(super) struct Visit {
    pub(super) stage: Stage,
    /// Each with the bodies of its pages.
    old: Vec<(Arc<Segment>, Vec<Bytes>)>,
    pub(super) blocks: Range<u32>,
    /// The blocks before this one are merged.
    pub(super) next: u32,
    cut: Cut,
    /// Reads before this one may still be using what the visit overwrites.
    pub(super) next_read: ReadId,
    pub(super) merger: Merger,
    /// All that it wrote is durable.
    pub(super) is_done: bool,
    /// Since when its pages have been read without an error, and been wrong.
    pub(super) wrong_since: Option<Duration>,
    /// The map alone has not had them.
    pub(super) reads_twins: bool,
}

impl Visit {
    pub(super) fn new(
        old: Vec<Arc<Segment>>,
        cut: Cut,
        next_read: ReadId,
        paging: &Paging,
    ) -> Visit {
        let blocks = old[0].blocks.start..old[old.len() - 1].blocks.end;
        Visit {
            stage: if old.iter().any(|it| it.cell.is_some()) {
                Stage::Reading
            } else {
                Stage::Merging
            },
            old: old.into_iter().map(|it| (it, Vec::new())).collect(),
            next: blocks.start,
            merger: Merger::new(blocks.clone(), &cut.versions, paging),
            blocks,
            cut,
            next_read,
            is_done: false,
            wrong_since: None,
            reads_twins: false,
        }
    }

    /// Whose deposits it takes.
    pub(super) fn series(&self) -> Option<Series> {
        self.merger.intake.as_ref().map(|it| it.series)
    }

    /// The slots of its deposits.
    pub(super) fn deposited(&self) -> Units {
        let (mut slots, all) = (Units::default(), self.merger.intake.iter().flat_map(|it| &it.all));
        slots.add_slots(&mut all.map(|it| it.slot).collect());
        slots
    }

    pub(super) fn output(&self) -> Option<&Output> {
        if let Stage::Writing(writing) = &self.stage { Some(&writing.0) } else { None }
    }

    pub(super) fn output_mut(&mut self) -> &mut Output {
        let Stage::Writing(writing) = &mut self.stage else { unreachable!("it has an operation") };
        &mut writing.0
    }

    pub(super) fn addresses(&self, contents: &Contents) -> Vec<Address> {
        let cells = self.old.iter().map(|it| it.0.addresses(contents.geometry()));
        cells.flat_map(|it| if self.reads_twins { contents.with_twins(it) } else { it }).collect()
    }

    /// Takes the blocks of its segments' cells. The error is that of a page beyond mending.
    pub(super) fn read(
        &mut self,
        mut found: &[Outcome],
        cache: &mut Cache,
        twins: Twins,
    ) -> Result<(), DiskError> {
        for (segment, bodies) in self.old.iter_mut().filter(|it| it.0.cell.is_some()) {
            let count = (segment.keys.len() + 1) << u8::from(self.reads_twins);
            let checked = segment.check(found.split_off(..count).expect("all were read"));
            *bodies = checked.pages.iter().cloned().collect::<Result<_, _>>()?;
            cache.found_damage(segment, &checked, twins);
        }
        self.stage = Stage::Merging;
        Ok(())
    }

    /// The segment that has `next`, with the bodies of its pages.
    fn current(&self) -> usize {
        self.old.iter().position(|it| self.next < it.0.blocks.end).expect("it has blocks left")
    }

    /// Merges about so many rows.
    pub(super) fn merge(
        &mut self,
        mut rows_left: usize,
        contents: &Contents,
        (space, deposits): (&mut Space, &mut Deposits),
        paging: &Paging,
    ) -> Result<(), DiskError> {
        const ROWS_FOR_A_SLICE: usize = 16;
        let recent = &contents.recent;
        let enough_slots = self.merger.allocated + SLOTS_AT_HAND;
        while rows_left > 0
            && self.merger.allocated < enough_slots
            && !self.has_merged_enough(contents, paging)
        {
            let (segment, bodies) = &self.old[self.current()];
            let rest = self.next..recent.bucket_of(self.next).blocks.end.min(segment.blocks.end);
            let key = segment.keys[segment.pages_of(&rest)].first();
            let mut blocks = rest.start..key.map_or(rest.end, |it| it.end.min(rest.end));
            let mut deposited = Vec::new();
            if let Some(intake) =
                self.merger.intake.as_mut().filter(|it| Some(it.series) == deposits.series)
            {
                intake.next = deposits.take(&mut blocks, contents, space).into();
                intake.all.extend(&intake.next);
                deposited.extend(intake.next.iter().map(|it| it.block));
            }
            let touched = recent.touched(&blocks, &deposited);
            let (mut items, mut runs) = (Vec::new(), Vec::new());
            let touched = if self.merger.errand.is_some() { &[ALL_BLOCKS] } else { &touched[..] };
            for body in &bodies[segment.pages_of(&blocks)] {
                page::decode_around(body, (&blocks, touched), &mut items, &mut runs);
            }
            let rows = Rows { blocks, age: segment.age, items };
            let mut runs = runs.into_iter().peekable();
            let moment =
                Moment { versions: &self.cut.versions, cut: self.cut.at, latest: recent.latest };
            let (mut count, others) = (ROWS_FOR_A_SLICE, moment.versions.others.len());
            self.merger.begin(segment.age, moment.versions);
            rows.walk_with(&deposited, recent, |row| {
                count += row.items.len().max(1) + others * row.steps.len() / 2;
                while let Some(run) = runs.next_if(|it| it.first <= row.block) {
                    self.merger.packer.push_run(run);
                }
                self.merger.merge(row, &moment, &recent.zones, space);
            });
            (self.next, rows_left) = (rows.blocks.end, rows_left.saturating_sub(count));
        }
        space.put_back(&mut self.merger.at_hand);
        if self.has_merged_enough(contents, paging) {
            self.stage = Stage::Placing(self.drafts(contents.geometry().most_pages())?);
        }
        Ok(())
    }

    /// One segment can have most of the log. It then takes several visits, so that each has a bounded
    /// record. But a full one that is wholly overwritten is not split for that.
    fn has_merged_enough(&self, contents: &Contents, paging: &Paging) -> bool {
        let has_rows_left =
            self.old.iter().filter_map(|it| it.0.keys.last()).any(|it| it.end > self.next);
        let deposits = self.merger.intake.as_ref().map_or(0, |it| it.all.len());
        // A fetch into an empty part of the map fills each cell, and waits for few of the log's blocks.
        let is_enough_for_now = self.merger.packer.pages.len() + 2
            >= contents.geometry().most_pages()
            || self.merger.moves.len() > paging.visit_moves / 16;
        self.next == self.blocks.end
            || self.merger.moves.len() + deposits >= paging.visit_moves << u8::from(has_rows_left)
            || (deposits > 0 && !has_rows_left && is_enough_for_now)
    }

    fn drafts(&mut self, most_pages: usize) -> Result<Vec<Draft>, DiskError> {
        let (age, pages) = (Age::of(&self.cut.versions), self.merger.packer.finish());
        let mut drafts =
            Draft { blocks: self.blocks.start..self.next, age, pages }.split(most_pages)?;
        self.old.retain(|it| it.0.blocks.start < self.next);
        self.blocks.end = self.old[self.old.len() - 1].0.blocks.end;
        if self.next < self.blocks.end {
            let (segment, bodies) = &self.old[self.current()];
            let (blocks, age, mut items) = (self.next..segment.blocks.end, segment.age, Vec::new());
            for body in &bodies[segment.pages_of(&blocks)] {
                page::decode(body, &blocks, &mut items);
            }
            items.chunk_by(|a, b| a.block == b.block).for_each(|row| self.merger.packer.push(row));
            drafts.extend(
                Draft { blocks, age, pages: self.merger.packer.finish() }.split(most_pages)?,
            );
        }
        Ok(drafts)
    }

    pub(super) fn cells_wanted(&self) -> u64 {
        let Stage::Placing(drafts) = &self.stage else { return 0 };
        drafts.iter().filter(|it| !it.pages.is_empty()).count() as u64
    }

    /// If it has an errand, the block up to which that is done.
    pub(super) fn errand_reached(&self) -> Option<u32> {
        self.merger.errand.map(|it| if it.most == 0 { it.from } else { self.next })
    }

    /// Its blocks keep their claims until it ends, so each slot that it takes is one fewer for new writes.
    pub(super) fn must_await_growth(&self, space: &Space) -> bool {
        self.merger.allocated >= SLOTS_AT_HAND && space.is_growing(File::Blocks)
    }

    pub(super) fn lacks_slots(&self) -> bool {
        self.merger.lacks_slots
    }

    /// There are cells enough.
    pub(super) fn place(
        &mut self,
        contents: &Contents,
        space: &mut Space,
        mut seed: impl FnMut() -> u64,
    ) {
        let (mut taken, mut freed) = (Units::default(), Units::default());
        taken[File::Map] = space.take(File::Map, self.cells_wanted());
        freed[File::Map] = self.old.iter().filter_map(|it| it.0.cell).collect();
        taken.add_slots(&mut self.merger.taken);
        freed.add_slots(&mut self.merger.freed);
        let Stage::Placing(drafts) = &mut self.stage else { unreachable!("the caller saw it") };
        let (mut segments, mut cells, mut bodies) = (Vec::new(), Vec::new(), Vec::new());
        let mut free_cells = Vec::from_iter(taken[File::Map].iter()).into_iter();
        for Draft { blocks, age, pages } in drafts.drain(..) {
            let cell = pages.first().and_then(|_| free_cells.next());
            let (segment, written) = Segment::of(blocks, &pages, age, cell, seed());
            cells.extend(cell.map(|_| (segment.address(0, contents.geometry()), written)));
            segments.push(segment);
            bodies.extend(pages.into_iter().map(|it| it.body));
        }
        let output = Output::new(std::mem::take(&mut self.merger.moves), cells, &self.deposited());
        let swept = Swept { segments, until: self.next, cut: self.cut.at, taken, freed };
        let old = self.old.drain(..).map(|it| it.0).collect();
        let ended = Ended { swept, old, bodies, unread: Vec::new() };
        self.stage = Stage::Writing(Box::new((output, ended)));
    }

    /// It has written nothing yet.
    pub(super) fn abandon(&mut self, space: &mut Space) {
        space.put_back(&mut self.merger.taken);
    }
}

impl Draft {
    /// Into as few as fit a cell each, of about equal size.
    fn split(mut self, most_pages: usize) -> Result<Vec<Draft>, DiskError> {
        let mut parts = Vec::new();
        while self.pages.len() > most_pages {
            let even = self.pages.len().div_ceil(self.pages.len().div_ceil(most_pages));
            let count = page::whole_rows(&self.pages, even, most_pages)?;
            let blocks = self.blocks.start..self.pages[count].key.first;
            self.blocks.start = blocks.end;
            parts.push(Draft { blocks, age: self.age, pages: self.pages.drain(..count).collect() });
        }
        parts.push(self);
        Ok(parts)
    }
}
