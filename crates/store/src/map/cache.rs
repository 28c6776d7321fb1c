//! The pages that are in memory, and getting more of them. Each is checked as it is read. One that is
//! damaged is made again from the rest of its cell or from the twin, and the sweep then writes that segment anew.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;

use crate::contents::directory::{Checked, Directory, Segment};
use crate::contents::{Contents, Twins};
use crate::disk::{Disk, DiskError, Outcome};
use crate::entry::{Address, narrow};
use crate::io::retries::may_pass;
use crate::io::{Io, Reader};

/// A page stays for so many polls after it was asked for, so that a caller gets all of its pages together.
const KEPT_POLLS: u64 = 16;
/// A walk through the map reads ahead by this share of the cache.
const READ_AHEAD_SHARE: usize = 64;
const MOST_GUESSES: usize = 256;
/// An older one would hide rot from whoever reads a slot to learn that it is sound.
const OLDEST_GUESS: Duration = Duration::from_secs(1);

/// While it lasts, these blocks can be looked up at once.
#[derive(Debug)]
pub(crate) struct Pin {
    /// In order.
    blocks: Vec<u32>,
    was_swept: AtomicBool,
}

impl Pin {
    pub(super) fn new(blocks: Vec<u32>) -> Arc<Pin> {
        Arc::new(Pin { blocks, was_swept: AtomicBool::new(false) })
    }

    pub(super) fn was_swept(&self) -> bool {
        self.was_swept.load(Ordering::Relaxed)
    }
}

struct Cached {
    body: Bytes,
    asked: Cell<u64>,
}

struct Load {
    segment: Arc<Segment>,
    pages: BTreeSet<usize>,
    /// Slots in which those pages will probably say that the wanted data is.
    guesses: Vec<Address>,
    /// Pages that will probably be wanted next.
    ahead: Range<usize>,
    /// It reads the whole cell.
    is_check: bool,
    /// It does so for [`Cache::twin`].
    is_twinning: bool,
    /// Since when the disk has failed to read that.
    failing_since: Option<Duration>,
}

impl Load {
    fn of(segment: &Arc<Segment>) -> Load {
        Load {
            segment: segment.clone(),
            pages: BTreeSet::new(),
            guesses: Vec::new(),
            ahead: 0..0,
            is_check: false,
            is_twinning: false,
            failing_since: None,
        }
    }
}

#[derive(Default)]
pub(crate) struct Cache {
    /// By [`Segment::page_id`].
    pages: BTreeMap<u64, Cached>,
    /// Those that are being read, or are beyond mending.
    awaited: BTreeSet<u64>,
    /// By their segments' seeds.
    wanted: RefCell<BTreeMap<u64, Load>>,
    loads: BTreeMap<u64, Load>,
    loads_begun: u64,
    guesses: VecDeque<(Address, Bytes, Duration)>,
    pins: Vec<Weak<Pin>>,
    polls: u64,
    next_eviction: u64,
    /// The owner has had no turn since a load ended.
    has_news: bool,
    /// The first blocks of segments that have to be written anew, each with how many damaged blocks that mends.
    pub(crate) damaged: BTreeMap<u32, u64>,
    pub(crate) damaged_blocks: u64,
    /// The cell of the last [`Self::twin`] was beyond mending.
    pub(crate) has_failed_to_twin: bool,
    /// The block from which the scrub goes on, and when it last did.
    scrub: (u32, Option<Duration>),
}

impl Cache {
    pub(crate) fn new(scrub_from: u32) -> Cache {
        Cache { scrub: (scrub_from, None), ..Cache::default() }
    }

    /// The body of a page. If it is not here, it will be read, and `guess` with it.
    pub(super) fn ask(
        &self,
        segment: &Arc<Segment>,
        index: usize,
        guess: Option<Address>,
    ) -> Option<&[u8]> {
        let found = self.peek(segment, index);
        if found.is_none() && !self.awaited.contains(&segment.page_id(index)) {
            let mut wanted = self.wanted.borrow_mut();
            let load = wanted.entry(segment.seed).or_insert_with(|| Load::of(segment));
            if load.pages.insert(index) {
                load.guesses.extend(guess);
            }
        }
        found
    }

    pub(super) fn peek(&self, segment: &Segment, index: usize) -> Option<&[u8]> {
        let found = self.pages.get(&segment.page_id(index))?;
        found.asked.set(self.polls);
        Some(&found.body)
    }

    /// What a slot held a moment ago. Only its checksum can say whether it still does.
    pub(crate) fn take_guess(&mut self, address: Address) -> Option<Bytes> {
        let index = self.guesses.iter().rposition(|it| it.0 == address)?;
        self.guesses.remove(index).map(|it| it.1)
    }

    pub(crate) fn pin(&mut self, pin: &Arc<Pin>) {
        if self.pins.len() == self.pins.capacity() {
            self.pins.retain(|it| it.strong_count() > 0);
            self.pins.reserve(self.pins.len());
        }
        self.pins.push(Arc::downgrade(pin));
    }

    fn insert(&mut self, segment: &Segment, index: usize, body: &[u8]) {
        // A copy, or it would keep the whole of the buffer that it was read into.
        let (body, asked) = (Bytes::copy_from_slice(body), Cell::new(self.polls));
        self.pages.insert(segment.page_id(index), Cached { body, asked });
    }

    /// A visit has ended. Whatever could be looked up at once before it, and may be again, still can.
    /// Returns how many damaged blocks that has mended.
    pub(crate) fn replace(
        &mut self,
        old: &[Arc<Segment>],
        new: &[Segment],
        bodies: &[Vec<u8>],
    ) -> u64 {
        let (mut kept, mut mended) = (Vec::new(), 0);
        for segment in old {
            mended += self.damaged.remove(&segment.blocks.start).unwrap_or(0);
            for (index, key) in segment.keys.iter().enumerate() {
                let cached = self.pages.remove(&segment.page_id(index));
                kept.extend(cached.map(|it| (key.blocks(), it.asked.get())));
            }
        }
        for pin in self.pins.iter().filter_map(Weak::upgrade) {
            for &block in
                pin.blocks.iter().filter(|block| old.iter().any(|it| it.blocks.contains(block)))
            {
                kept.push((block..block + 1, self.polls));
                pin.was_swept.store(true, Ordering::Relaxed);
            }
        }
        let mut first = 0;
        for segment in new {
            let pages = kept
                .iter()
                .flat_map(|(blocks, at)| segment.pages_of(blocks).zip(std::iter::repeat(*at)));
            for (index, asked) in BTreeMap::from_iter(pages) {
                self.insert(segment, index, &bodies[first + index]);
                self.pages[&segment.page_id(index)].asked.set(asked);
            }
            first += segment.keys.len();
        }
        mended
    }

    /// Reads a block's pages, for a store that is not running yet.
    pub(crate) fn load_now(&mut self, disk: &mut dyn Disk, contents: &Contents, block: u32) {
        let segment = contents.directory.segment_of(block);
        let indexes = segment.pages_of(&(block..block + 1));
        if indexes.clone().any(|it| self.peek(segment, it).is_none()) {
            let checked = contents.read_cell_now(disk, segment);
            for index in indexes {
                checked[index].iter().for_each(|body| self.insert(segment, index, body));
            }
        }
    }

    pub(crate) fn poll(
        &mut self,
        now: Duration,
        contents: &Contents,
        capacity: usize,
        io: &mut Io,
    ) {
        self.guesses.drain(..self.guesses.partition_point(|it| it.2 + OLDEST_GUESS < now));
        (self.polls, self.has_news) = (self.polls + 1, false);
        for mut load in std::mem::take(self.wanted.get_mut()).into_values() {
            if let Some(last) = load.pages.last().filter(|_| self.continues_a_walk(&load)) {
                load.ahead =
                    last + 1..load.segment.keys.len().min(last + capacity / READ_AHEAD_SHARE);
            }
            self.awaited.extend(load.pages.iter().map(|&it| load.segment.page_id(it)));
            self.begin(load, contents, io);
        }
        if self.pages.len() > capacity && self.polls >= self.next_eviction {
            self.evict(self.pages.len() - capacity * 3 / 4, &contents.directory);
            self.next_eviction = self.polls + KEPT_POLLS / 4;
        }
    }

    /// Both pages before its first are here, and one has just been used.
    fn continues_a_walk(&self, load: &Load) -> bool {
        let back = |by| self.pages.get(&load.segment.page_id(load.pages.first()?.checked_sub(by)?));
        let is_fresh = |it: &Cached| it.asked.get() + KEPT_POLLS >= self.polls;
        back(1).is_some_and(is_fresh) && back(2).is_some()
    }

    fn evict(&mut self, count: usize, directory: &Directory) {
        for pin in self.pins.iter().filter_map(Weak::upgrade) {
            for run in pin.blocks.chunk_by(|a, b| a + 1 == *b) {
                for (segment, part) in directory.within(run[0]..run[0] + narrow(run.len())) {
                    segment.pages_of(&part).for_each(|index| _ = self.peek(segment, index));
                }
            }
        }
        let ages = self.pages.iter().map(|(&id, it)| (it.asked.get(), id));
        let mut idle = Vec::from_iter(ages.filter(|(asked, _)| asked + KEPT_POLLS < self.polls));
        idle.sort_unstable();
        idle.iter().take(count).for_each(|(_, id)| _ = self.pages.remove(id));
    }

    fn begin(&mut self, load: Load, contents: &Contents, io: &mut Io) {
        let pages = load.pages.iter().copied().chain(load.ahead.clone());
        let pages = pages.map(|it| load.segment.address(it, contents.geometry()));
        let addresses = match load.is_check {
            true => contents.with_twins(load.segment.addresses(contents.geometry())),
            false => pages.chain(load.guesses.iter().copied()).collect(),
        };
        self.loads_begun += 1;
        io.gather(Reader::Cache(self.loads_begun), addresses);
        self.loads.insert(self.loads_begun, load);
    }

    /// The error is that of a page which is needed, and beyond mending.
    pub(crate) fn loaded(
        &mut self,
        now: Duration,
        id: u64,
        mut found: Vec<Outcome>,
        contents: &Contents,
        io: &mut Io,
    ) -> Result<(), DiskError> {
        let load = self.loads.remove(&id).expect("it ends once");
        let segment = load.segment.clone();
        self.has_news |= !load.pages.is_empty();
        // Its cell may hold something else by now, and nobody asks for these pages any more.
        if !contents.directory.has(&segment) {
            load.pages.iter().for_each(|&it| _ = self.awaited.remove(&segment.page_id(it)));
            return Ok(());
        }
        let pages: Vec<_> = if load.is_check {
            let (checked, since) = (segment.check(&found), load.failing_since.unwrap_or(now));
            let is_lacking = load.pages.iter().any(|&index| checked.pages[index].is_err());
            if is_lacking && may_pass(now, since, &found) {
                let addresses = contents.with_twins(segment.addresses(contents.geometry()));
                io.gather_later(now, Reader::Cache(id), addresses);
                self.loads.insert(id, Load { failing_since: Some(since), ..load });
                return Ok(());
            }
            match load.is_twinning && checked.pages.iter().any(Result::is_err) {
                true => self.has_failed_to_twin = true,
                false => self.found_damage(&segment, &checked, contents.twins),
            }
            load.pages.iter().map(|&index| checked.pages[index].clone()).collect()
        } else {
            let mut others = found.split_off(load.pages.len()).into_iter();
            for (index, page) in load.ahead.clone().zip(others.by_ref()) {
                segment
                    .check_page(index, &page)
                    .iter()
                    .for_each(|it| self.insert(&segment, index, it));
            }
            let guessed = load.guesses.iter().zip(others);
            self.guesses
                .extend(guessed.filter_map(|(&address, it)| Some((address, it.ok()?, now))));
            self.guesses.drain(..self.guesses.len().saturating_sub(MOST_GUESSES));
            load.pages
                .iter()
                .zip(&found)
                .map(|(&index, it)| segment.check_page(index, it))
                .collect()
        };
        if !load.is_check && pages.iter().any(Result::is_err) {
            self.begin(Load { is_check: true, ..load }, contents, io);
            return Ok(());
        }
        for (index, page) in load.pages.into_iter().zip(pages) {
            self.insert(&segment, index, &page?);
            self.awaited.remove(&segment.page_id(index));
        }
        Ok(())
    }

    pub(crate) fn found_damage(&mut self, segment: &Segment, checked: &Checked, twins: Twins) {
        let Checked { damaged, damaged_in_twin, .. } = *checked;
        let blocks = damaged + if twins == Twins::All { damaged_in_twin } else { 0 };
        if checked.pages.iter().any(Result::is_err) {
            self.damaged_blocks += blocks;
        } else if damaged + damaged_in_twin > 0 {
            let known = self.damaged.entry(segment.blocks.start).or_default();
            self.damaged_blocks += blocks.saturating_sub(*known);
            *known = blocks.max(*known);
        }
    }

    /// Checks a cell, and has it written anew unless its twin is the same.
    pub(crate) fn twin(&mut self, segment: &Arc<Segment>, contents: &Contents, io: &mut Io) {
        self.begin(Load { is_check: true, is_twinning: true, ..Load::of(segment) }, contents, io);
    }

    pub(crate) fn is_twinning(&self) -> bool {
        self.loads.values().any(|it| it.is_twinning)
    }

    /// Checks one cell now and then, so that damage is mended while it is the only one there.
    pub(crate) fn scrub(&mut self, now: Duration, lap: Duration, contents: &Contents, io: &mut Io) {
        self.scrub.1.get_or_insert(now);
        if self.next_scrub(lap, &contents.directory).is_some_and(|due| now >= due) {
            let segment = contents.directory.segment_of(self.scrub.0);
            self.scrub = (segment.blocks.end % u32::MAX, Some(now));
            if segment.cell.is_some() {
                self.begin(Load { is_check: true, ..Load::of(segment) }, contents, io);
            }
        }
    }

    pub(crate) fn next_scrub(&self, lap: Duration, directory: &Directory) -> Option<Duration> {
        self.scrub
            .1
            .filter(|_| directory.pages > 0)
            .map(|last| last + lap / narrow(directory.len()))
    }

    pub(crate) fn failing_since(&self) -> Option<Duration> {
        self.loads.values().filter_map(|it| it.failing_since).min()
    }

    pub(crate) fn is_reading(&self) -> bool {
        !self.loads.is_empty()
    }

    /// The store or its owner has something to do at once.
    pub(crate) fn is_due(&self) -> bool {
        self.has_news || !self.wanted.borrow().is_empty()
    }
}
