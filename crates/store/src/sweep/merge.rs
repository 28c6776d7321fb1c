//! Merging the recent changes into rows, and choosing where their data goes.
//!
//! A row has every version of its block, so a slot that none of them has is dead. Nothing is counted.
//! New data goes over dead data of the same block, and so a volume stays in the order in which it was
//! first written. If another version still needs the block's *home*, the new data lies *away* until then.

use std::collections::VecDeque;
use std::ops::Range;

use crate::contents::bucket::Moment;
use crate::contents::directory::Age;
use crate::contents::rows::Row;
use crate::contents::versions::Versions;
use crate::contents::zones::Zones;
use crate::deposits::{Deposit, Series};
use crate::entry::{Address, Data, Location, Slot};
use crate::page::{self, Holder, Item, Packer, Span, is_at_home};
use crate::space::Space;
use crate::tuning::Paging;
use crate::{BlockSet, VersionId};

/// Taking slots from a large set is slow, so they are taken this many at a time.
pub(super) const SLOTS_AT_HAND: u64 = 256;

#[derive(Clone, Copy)]
pub(crate) struct Move {
    pub(crate) block: u32,
    pub(crate) checksum: u32,
    pub(crate) from: Address,
    pub(super) to: Address,
}

#[derive(Clone, Copy)]
pub(super) enum Task {
    /// All data moves out of the [window](Space::window).
    Clear,
    /// Each block's home moves into it.
    Fill,
}

/// A visit's part in putting the volume in order.
#[derive(Clone, Copy)]
pub(super) struct Errand {
    pub(super) task: Task,
    /// The blocks before this one are done.
    pub(super) from: u32,
    /// How many more it may move.
    pub(super) most: u64,
}

/// A visit's deposits.
pub(super) struct Intake {
    pub(super) series: Series,
    /// Those of the slice that is being merged.
    pub(super) next: VecDeque<Deposit>,
    /// All so far, in order.
    pub(super) all: Vec<Deposit>,
}

#[derive(Default)]
pub(super) struct Merger {
    pub(super) intake: Option<Intake>,
    pub(super) errand: Option<Errand>,
    pub(super) packer: Packer,
    pub(super) moves: Vec<Move>,
    pub(super) taken: Vec<Slot>,
    pub(super) freed: Vec<Slot>,
    pub(super) at_hand: Vec<Slot>,
    pub(super) lacks_slots: bool,
    /// How many of the slots that were kept ready it has used.
    pub(super) allocated: u64,
    homecomings_left: usize,
    /// The volume is the one that the segment knows, and all younger versions are its branches.
    keeps_items: bool,
    moves_before_row: usize,
    /// The excerpts that see any of the visit's blocks, and those blocks.
    excerpts: (Vec<VersionId>, BlockSet),
    views: Vec<(VersionId, Option<Data>)>,
    /// The row's dead data, that at home last.
    dead: Vec<Data>,
    row: Vec<Item>,
}

fn slot_of(data: Data) -> Option<Slot> {
    match data.at {
        Location::Home(slot) | Location::Away(slot) => Some(slot),
        Location::Logged(_) | Location::Forgotten => None,
    }
}

fn is_in_window(slot: Slot, space: &Space) -> bool {
    u32::try_from(slot.0).is_ok_and(|it| space.window().contains(&it))
}

impl Merger {
    pub(super) fn new(blocks: Range<u32>, versions: &Versions, paging: &Paging) -> Merger {
        let mut excerpts = (Vec::new(), BlockSet::new());
        for (&version, seen) in
            versions.excerpts.iter().filter(|it| it.1.intersects(blocks.clone()))
        {
            excerpts.0.push(version);
            excerpts.1.union_with(&seen.within(blocks.clone()));
        }
        let (packer, homecomings_left) = (Packer::new(paging.page_bytes), paging.homecomings);
        Merger { packer, homecomings_left, excerpts, ..Merger::default() }
    }

    #[inline]
    pub(super) fn merge(&mut self, row: Row, moment: &Moment, zones: &Zones, space: &mut Space) {
        if let ([], [most, others @ ..]) = (row.steps, row.items)
            && self
                .intake
                .as_ref()
                .and_then(|it| it.next.front())
                .is_none_or(|it| it.block != row.block)
            && !self.is_out_of_place(row.block, most.data, space)
            && others.iter().all(|it| self.stands(it, moment.versions))
        {
            self.packer.push(row.items);
        } else if self.rework(row, moment, zones, space).is_none() {
            self.lacks_slots = true;
        }
    }

    /// Before the rows of a segment.
    pub(super) fn begin(&mut self, age: Age, versions: &Versions) {
        let is_volumes = |it| it <= age.newest || versions.then(it, age.newest) == age.volume;
        self.keeps_items = versions.volume == age.volume && versions.all().all(is_volumes);
    }

    /// Whether an item of an untouched row is still right, and so is the row's first.
    fn stands(&self, item: &Item, versions: &Versions) -> bool {
        let Holder::Only(Span { first, last }) = item.holder else { return false };
        self.keeps_items
            && self.errand.is_none()
            && versions.others.range(first..=last).next().is_some()
    }

    fn rework(
        &mut self,
        row: Row,
        moment: &Moment,
        zones: &Zones,
        space: &mut Space,
    ) -> Option<()> {
        let (versions, block) = (moment.versions, row.block);
        let excerpts = if self.excerpts.1.contains(block) { &self.excerpts.0[..] } else { &[] };
        let seeing =
            versions.whole().chain(excerpts.iter().copied().filter(|&it| versions.sees(it, block)));
        self.moves_before_row = self.moves.len();
        self.views.clear();
        row.data_of_each(seeing, moment, &mut self.views);
        self.dead.clear();
        for data in row.items.iter().filter_map(|it| it.data) {
            if self.views.iter().all(|it| it.1 != Some(data)) && !self.dead.contains(&data) {
                self.dead.push(data);
            }
        }
        self.dead.sort_by_key(|&it| is_at_home(Some(it)));

        // The volume comes first, and so has the first claim to the home.
        for index in 0..self.views.len() {
            let Some(data @ Data { at: Location::Logged(position), .. }) = self.views[index].1
            else {
                continue;
            };
            let slot = self.dead.pop().and_then(slot_of).or_else(|| self.allocate(space))?;
            // Only data that a later change hides can have lost its zone.
            self.relocate(block, data, zones.address(position), slot);
        }
        let away = self.views.iter().filter_map(|it| it.1).find(|&it| !is_at_home(Some(it)));
        let mut vacant = away.and_then(|_| self.dead.pop_if(|it| is_at_home(Some(*it))));
        if let Some((away, home)) = away.zip(vacant.take_if(|_| self.homecomings_left > 0)) {
            self.homecomings_left -= 1;
            self.relocate(block, away, slot_of(away).map(Slot::address), slot_of(home)?);
            self.dead.push(away);
        }
        self.run_errand(block, space);
        self.enter_deposit(block, vacant.is_some());
        self.freed.extend(self.dead.iter().copied().filter_map(slot_of));
        page::make_row(block, &self.views, 1 + versions.others.len(), &mut self.row);
        self.row.extend(vacant.map(|it| Item { block, holder: Holder::Nobody, data: Some(it) }));
        self.packer.push(&self.row);
        Some(())
    }

    /// It comes last, so that what it displaces is only freed, and not overwritten.
    fn enter_deposit(&mut self, block: u32, has_vacancy: bool) {
        let Some(intake) = &mut self.intake else { return };
        let Some(Deposit { slot, checksum, .. }) = intake.next.pop_front_if(|it| it.block == block)
        else {
            return;
        };
        let index = self.views.iter().position(|it| it.0 == intake.series.version);
        let index = index.expect("the version is older than the visit's cut");
        let old = self.views[index].1.take();
        self.freed
            .extend(old.filter(|_| self.views.iter().all(|it| it.1 != old)).and_then(slot_of));
        let has_home = has_vacancy || self.views.iter().any(|it| is_at_home(it.1));
        let at = if has_home { Location::Away(slot) } else { Location::Home(slot) };
        self.views[index].1 = Some(Data { at, checksum });
    }

    #[inline]
    fn is_out_of_place(&self, block: u32, data: Option<Data>, space: &Space) -> bool {
        self.errand.filter(|it| it.most > 0 && block >= it.from).is_some_and(|it| match it.task {
            Task::Clear => data.and_then(slot_of).is_some_and(|slot| is_in_window(slot, space)),
            Task::Fill => is_at_home(data),
        })
    }

    fn run_errand(&mut self, block: u32, space: &mut Space) {
        while let Some(data) = self
            .views
            .iter()
            .find_map(|it| it.1.filter(|_| self.is_out_of_place(block, it.1, space)))
            && let Some((mut errand, old)) = self.errand.zip(slot_of(data))
        {
            let new = match errand.task {
                Task::Clear if self.has_slot_outside_window(space) => self.allocate(space),
                // It stays, and the window is filled around it.
                Task::Clear => return,
                Task::Fill => space.take_from_window().inspect(|&slot| self.taken.push(slot)),
            };
            errand.from = block + u32::from(matches!(errand.task, Task::Fill) && new.is_some());
            errand.most = new.map_or(0, |_| errand.most - 1);
            self.errand = Some(errand);
            let Some(new) = new else { return };
            // What this very visit brings to that slot is not there yet.
            match self.moves[self.moves_before_row..].iter_mut().find(|it| it.to == old.address()) {
                Some(earlier) => earlier.to = new.address(),
                None => self.moves.push(Move {
                    block,
                    checksum: data.checksum,
                    from: old.address(),
                    to: new.address(),
                }),
            }
            self.freed.push(old);
            let at = if is_at_home(Some(data)) { Location::Home(new) } else { Location::Away(new) };
            self.place(data, at);
        }
    }

    fn has_slot_outside_window(&mut self, space: &mut Space) -> bool {
        self.next_slot(space).is_some_and(|slot| !is_in_window(slot, space))
    }

    fn relocate(&mut self, block: u32, data: Data, from: Option<Address>, to: Slot) {
        self.moves.extend(from.map(|from| Move {
            block,
            checksum: data.checksum,
            from,
            to: to.address(),
        }));
        let has_home = self.views.iter().any(|it| is_at_home(it.1));
        let at = if has_home { Location::Away(to) } else { Location::Home(to) };
        self.place(data, at);
    }

    fn place(&mut self, data: Data, at: Location) {
        for (_, view) in self.views.iter_mut().filter(|it| it.1 == Some(data)) {
            *view = Some(Data { at, ..data });
        }
    }

    fn next_slot(&mut self, space: &mut Space) -> Option<Slot> {
        if self.at_hand.is_empty() {
            self.at_hand = space.take_slots(SLOTS_AT_HAND);
        }
        self.at_hand.last().copied()
    }

    fn allocate(&mut self, space: &mut Space) -> Option<Slot> {
        self.next_slot(space)?;
        self.allocated += 1;
        self.at_hand.pop().inspect(|&slot| self.taken.push(slot))
    }
}
