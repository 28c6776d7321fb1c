//! Moving the changed blocks of versions that never change out of memory, and reading them back.
//!
//! They go a [`Lot`] at a time: a frame with parity, which is durable before a change names it. One
//! operation runs at once, and no freed cell is given up while it does.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use super::contents::parked::Lot;
use super::contents::{Contents, Twins};
use super::entry::{Address, narrow};
use super::io::retries::may_pass;
use super::io::{Io, RETRY_AFTER, Reader, Writer, write_durably};
use super::tuning::Paging;
use crate::disk::{DiskError, File, Outcome};
use crate::{BLOCK_BYTES, BlockSet, Set, VersionId, format};

/// So many lots stay in memory. More do while they are asked for in every poll.
const KEPT_LOTS: usize = 2;

enum Task {
    Parking(Lot),
    /// Its write has ended, and whether that found room.
    Written(Lot, bool),
    /// With the time since which that has been in vain.
    Reading(Lot, Option<Duration>),
    /// So many blocks are being rewritten, and so many of those were damaged.
    Mending(usize, u64),
}

struct Loaded {
    lot: Lot,
    blocks: BlockSet,
    is_asked_for: Cell<bool>,
}

#[derive(Default)]
pub(crate) struct Parking {
    pub(crate) to_park: BTreeSet<VersionId>,
    /// They are read and mended until their twins are the same.
    pub(crate) to_twin: Vec<Lot>,
    task: Option<Task>,
    next_write: Duration,
    wanted: RefCell<Vec<Lot>>,
    loaded: VecDeque<Loaded>,
    /// The owner has had no turn since a read ended.
    has_news: bool,
    /// How many lots the scrub has read, and when it last did.
    scrub: (usize, Option<Duration>),
}

/// With those of its twin.
fn addresses(lot: Lot, contents: &Contents) -> Vec<Address> {
    let first = lot.cell * contents.geometry().cell_blocks;
    contents.with_twins(
        (first..first + lot.length).map(|block| Address { file: File::Map, block }).collect(),
    )
}

/// From the front of a set, as much as takes no more than so many bytes.
fn fitting(all: &BlockSet, bytes: usize) -> (Vec<u8>, u32) {
    let encoded = |blocks: &BlockSet| {
        let mut body = Vec::new();
        format::encode(blocks, &mut body);
        (body, blocks.last().expect("it is not empty") + 1)
    };
    let (mut left, mut taken, mut length) = (all.clone(), BlockSet::new(), 0);
    while !left.is_empty() {
        let mut chunk = left.take_front(1);
        while taken.is_empty() && chunk.len() > 1 && encoded(&chunk).0.len() > bytes {
            chunk = chunk.take_first(narrow(chunk.len() / 2));
        }
        length += encoded(&chunk).0.len();
        if length > bytes && !taken.is_empty() {
            break;
        }
        taken.union_with(&chunk);
        // The rest of a chunk that was split must come next.
        if taken.len() + left.len() < all.len() {
            break;
        }
    }
    encoded(&taken)
}

impl Parking {
    /// If it is not here, it will be read.
    pub(crate) fn ask(&self, lot: Lot) -> Option<&BlockSet> {
        let Some(loaded) = self.loaded.iter().find(|it| it.lot == lot) else {
            let mut wanted = self.wanted.borrow_mut();
            if !wanted.contains(&lot) {
                wanted.push(lot);
            }
            return None;
        };
        loaded.is_asked_for.set(true);
        Some(&loaded.blocks)
    }

    pub(crate) fn is_loading(&self) -> bool {
        self.has_news || !self.wanted.borrow().is_empty()
    }

    pub(crate) fn is_due(&self) -> bool {
        match self.task {
            None => self.is_loading(),
            Some(Task::Written(..)) => true,
            Some(_) => self.has_news,
        }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.task.is_none()
    }

    /// Starts a read, for the owner or for the scrub.
    pub(crate) fn poll(&mut self, now: Duration, lap: Duration, contents: &Contents, io: &mut Io) {
        self.has_news = false;
        let mut surplus = self.loaded.len().saturating_sub(KEPT_LOTS);
        self.loaded.retain(|it| {
            let goes = !contents.parked.has(it.lot) || (!it.is_asked_for.take() && surplus > 0);
            surplus = surplus.saturating_sub(goes.into());
            !goes
        });
        self.wanted.get_mut().retain(|&it| contents.parked.has(it));
        self.to_twin.retain(|&it| contents.parked.has(it));
        if self.is_idle()
            && let Some(lot) = self
                .wanted
                .get_mut()
                .first()
                .copied()
                .or(self.to_twin.last().copied().filter(|_| now >= self.next_write))
                .or_else(|| self.next_scrub(now, lap, contents))
        {
            io.gather(Reader::Lot, addresses(lot, contents));
            self.task = Some(Task::Reading(lot, None));
        }
    }

    fn next_scrub(&mut self, now: Duration, lap: Duration, contents: &Contents) -> Option<Lot> {
        let count = contents.parked.lots().len();
        let due = *self.scrub.1.get_or_insert(now) + lap.checked_div(narrow(count))?;
        (now >= due).then(|| self.scrub = (self.scrub.0 + 1, Some(now)))?;
        contents.parked.lots().nth(self.scrub.0 % count)
    }

    /// Whether [`Self::park`] has something to put into a cell now.
    pub(crate) fn wants_cell(
        &mut self,
        now: Duration,
        contents: &Contents,
        paging: &Paging,
    ) -> bool {
        if !self.is_idle() || now < self.next_write {
            return false;
        }
        self.to_park.retain(|&it| contents.set(Set::Changed(it)).len() > paging.unparked_blocks);
        !self.to_park.is_empty()
    }

    pub(crate) fn park(
        &mut self,
        cell: u32,
        seed: u64,
        contents: &Contents,
        paging: &Paging,
        io: &mut Io,
    ) {
        let version = *self.to_park.first().expect("a cell was wanted");
        let bytes = contents.geometry().most_pages() * paging.page_bytes - format::FRAME_HEAD_BYTES;
        let (body, until) = fitting(contents.set(Set::Changed(version)), bytes);
        let (frame, _) = format::frame_with_parity(seed, &(version, until), &body);
        let lot = Lot { version, until, cell, length: narrow(frame.len() / BLOCK_BYTES), seed };
        let first = addresses(lot, contents)[0];
        io.submit(Writer::Lot, write_durably(first, vec![frame]));
        self.task = Some(Task::Parking(lot));
    }

    /// Returns how many damaged blocks that has mended.
    pub(crate) fn written(&mut self, now: Duration, had_room: bool) -> u64 {
        if !had_room {
            self.next_write = now + 4 * RETRY_AFTER;
        }
        let is_mend = matches!(self.task, Some(Task::Mending(_, 1..)));
        self.task = match self.task {
            Some(Task::Parking(lot)) => Some(Task::Written(lot, had_room)),
            Some(Task::Mending(left, damaged)) => {
                (left > 1).then(|| Task::Mending(left - 1, damaged.saturating_sub(1)))
            }
            _ => unreachable!("no other task writes"),
        };
        (is_mend && had_room).into()
    }

    /// A lot whose write has ended, and whether it is durable.
    pub(crate) fn take_written(&mut self) -> Option<(Lot, bool)> {
        let Some(Task::Written(lot, had_room)) = self.task else { return None };
        self.task = None;
        Some((lot, had_room))
    }

    /// Returns how many of its blocks were damaged. Those are written again if it `may_write`.
    pub(crate) fn read(
        &mut self,
        now: Duration,
        found: &[Outcome],
        contents: &Contents,
        may_write: bool,
        io: &mut Io,
    ) -> Result<u64, DiskError> {
        let Some(Task::Reading(lot, since)) = self.task.take() else {
            unreachable!("no other task reads")
        };
        let block = |it: &Outcome| it.clone().unwrap_or(Bytes::from_static(&[0xee; BLOCK_BYTES]));
        let copies = found.chunks(lot.length as usize);
        let copies = Vec::from_iter(copies.map(|it| Vec::from_iter(it.iter().map(block)).concat()));
        let decode = |frame: &[u8]| {
            let (name, body, _) = format::unframe::<(VersionId, u32)>(lot.seed, frame)?;
            postcard::from_bytes::<BlockSet>(body).ok().filter(|_| name == (lot.version, lot.until))
        };
        let flaws_beside = |frame: &[u8]| {
            let each = copies.iter().zip([File::Map, File::MapTwin]).flat_map(|(bytes, file)| {
                let first = lot.cell * contents.geometry().cell_blocks;
                let address = move |at| Address { file, block: first + narrow(at / BLOCK_BYTES) };
                format::flaws(bytes, frame).into_iter().map(move |(at, it)| (address(at), it))
            });
            Vec::from_iter(each)
        };
        let intact = copies.iter().find_map(|bytes| {
            let mended = || {
                let frame = format::mend(bytes, |it| decode(it).is_some())?;
                Some((decode(&frame)?, flaws_beside(&frame)))
            };
            decode(bytes).map(|it| (it, flaws_beside(bytes))).or_else(mended)
        });
        let since = since.unwrap_or(now);
        let is_needed = self.wanted.get_mut().contains(&lot) || self.to_twin.contains(&lot);
        if intact.is_none() && is_needed && may_pass(now, since, found) {
            io.gather_later(now, Reader::Lot, addresses(lot, contents));
            self.task = Some(Task::Reading(lot, Some(since)));
            return Ok(0);
        }
        let is_wanted = self.wanted.get_mut().extract_if(.., |it| *it == lot).count() > 0;
        self.has_news |= is_wanted;
        if intact.as_ref().is_none_or(|it| it.1.is_empty() || !may_write) {
            self.to_twin.retain(|&it| it != lot);
        }
        let Some((blocks, flaws)) = intact else {
            // Like a page, it fails the store only when it is needed.
            let error = found.iter().find_map(|it| it.clone().err());
            let error = error.unwrap_or(DiskError::Io("the map of a copy is damaged".into()));
            return if is_wanted { Err(error) } else { Ok(1) };
        };
        if is_wanted {
            self.loaded.push_back(Loaded { lot, blocks, is_asked_for: Cell::new(true) });
        }
        let is_damage = |it: &&(Address, _)| it.0.file == File::Map || contents.twins == Twins::All;
        let damaged = flaws.iter().filter(is_damage).count() as u64;
        if may_write && !flaws.is_empty() {
            self.task = Some(Task::Mending(flaws.len(), damaged));
            for (address, block) in flaws {
                io.submit_for_one(Writer::Lot, write_durably(address, vec![block]));
            }
        }
        Ok(damaged)
    }
}
