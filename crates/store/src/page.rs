//! A *page* of the map: what every version has in one range of blocks, in one frame of 4 KiB.
//!
//! | Code | Followed by | Meaning |
//! |---|---|---|
//! | 0 to 63 | 4 bytes each | So many blocks, and one more, each at home in the slot `block + shift` |
//! | 64 to 127 | 9 bytes each | The same for blocks that are anywhere: 2 bits of kind, 38 of slot, the checksum |
//! | `OTHER` | A version, 9 bytes | That version has other data in the last block |
//! | `OTHER_ZERO` | A version | It has zeros there |
//! | `SPAN`, `SPAN_ZERO` | As those, with two versions | The same for all from the first to the second, but the volume |
//! | `VACANT` | 9 bytes | The last block's home, which is kept for data that is away |
//! | `SKIP` | 4 bytes | The next block's number |
//! | `SHIFT` | 8 bytes | The shift from now on |
//!
//! A block's items are its *row*. It has about one for each change, however many snapshots share that.
//! One with hundreds of versions goes on in the next page.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::entry::{Data, Location, Slot, narrow, overlap};
use crate::disk::DiskError;
use crate::format::{self, FRAME_HEAD_BYTES};
use crate::{BLOCK_BYTES, VersionId};

const RUN: u8 = 0;
const LIST: u8 = 64;
const OTHER: u8 = 128;
const OTHER_ZERO: u8 = 129;
const VACANT: u8 = 130;
const SKIP: u8 = 131;
const SHIFT: u8 = 132;
const SPAN: u8 = 133;
const SPAN_ZERO: u8 = 134;

const DATA_BYTES: usize = 9;
const SLOT_BITS: u32 = 38;
/// With the codes that it may need before it.
const MOST_ITEM_BYTES: usize = 25;
/// Two versions below this take no more bytes than any one.
const SPANNED_VERSIONS: VersionId = VersionId(1 << 35);
const BODY_BYTES: usize = BLOCK_BYTES - FRAME_HEAD_BYTES;

/// One version, or all from `first` to `last` but the one that was the volume when the page was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Span {
    pub(crate) first: VersionId,
    pub(crate) last: VersionId,
}

impl Span {
    #[inline]
    pub(crate) fn has(self, version: VersionId, volume: VersionId) -> bool {
        version == self.first || (self.first < version && version <= self.last && version != volume)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Holder {
    /// Every version that has no item of its own. It comes first in its row.
    Most,
    Only(Span),
    Nobody,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Item {
    pub(crate) block: u32,
    pub(crate) holder: Holder,
    pub(crate) data: Option<Data>,
}

/// What memory holds of a page.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Key {
    pub(crate) first: u32,
    pub(crate) end: u32,
    /// Most of its blocks lie in `blocks`, so far from their own number. Zero if they do not.
    pub(crate) hint: u32,
    pub(crate) rows: u16,
    /// Not every version has the same in it.
    pub(crate) has_others: bool,
}

impl Key {
    pub(crate) fn blocks(&self) -> Range<u32> {
        self.first..self.end
    }
}

fn data_in(bytes: &[u8]) -> Option<Data> {
    let word = bytes[..5].iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
    let slot = Slot(word & ((1 << SLOT_BITS) - 1));
    let at = match word >> SLOT_BITS {
        1 => Location::Home(slot),
        2 => Location::Away(slot),
        _ => return None,
    };
    Some(Data { at, checksum: u32::from_le_bytes(*bytes[5..].first_chunk()?) })
}

/// Adds the items of these blocks. `None`: no [`Packer`] has made this.
pub(crate) fn decode(body: &[u8], wanted: &Range<u32>, out: &mut Vec<Item>) -> Option<()> {
    decode_with(body, wanted, out, |run, out| out.extend(run.items()))
}

/// The same for the blocks of `touched`, whose ranges are sorted by their starts. Most other rows go to
/// `runs` instead, since a visit changes five rows in a thousand and copies the rest.
pub(crate) fn decode_around<'a>(
    body: &'a [u8],
    (wanted, mut touched): (&Range<u32>, &[Range<u32>]),
    out: &mut Vec<Item>,
    runs: &mut Vec<Run<'a>>,
) -> Option<()> {
    decode_with(body, wanted, out, |mut run, out| {
        // That one's row may have more items.
        let last = run.end().saturating_sub(1);
        while run.first < last {
            while touched.first().is_some_and(|it| it.end <= run.first) {
                touched = &touched[1..];
            }
            let next = touched.first().cloned().unwrap_or(last..last);
            runs.push(run.take_until(next.start.min(last)));
            out.extend(run.take_until(next.end.min(last)).items());
        }
        out.extend(run.items());
    })
}

/// Neighbouring blocks, each at home in the slot `block + shift`.
#[derive(Clone, Copy)]
pub(crate) struct Run<'a> {
    pub(crate) first: u32,
    shift: u64,
    checksums: &'a [[u8; 4]],
}

impl<'a> Run<'a> {
    fn end(&self) -> u32 {
        self.first + narrow(self.checksums.len())
    }

    fn take_until(&mut self, block: u32) -> Run<'a> {
        let (checksums, rest) = self.checksums.split_at(block.saturating_sub(self.first) as usize);
        let taken = Run { checksums, ..*self };
        (self.first, self.checksums) = (taken.end(), rest);
        taken
    }

    fn items(self) -> impl Iterator<Item = Item> {
        (self.first..self.end()).zip(self.checksums).map(move |(block, &checksum)| {
            let at = Location::Home(Slot(self.shift.wrapping_add(block.into())));
            let data = Some(Data { at, checksum: u32::from_le_bytes(checksum) });
            Item { block, holder: Holder::Most, data }
        })
    }
}

fn decode_with<'a>(
    mut body: &'a [u8],
    wanted: &Range<u32>,
    out: &mut Vec<Item>,
    mut take_run: impl FnMut(Run<'a>, &mut Vec<Item>),
) -> Option<()> {
    let (mut next, mut shift) = (0u32, 0u64);
    while let Some((&code, mut rest)) = body.split_first().filter(|_| next <= wanted.end) {
        match code {
            SKIP => next = u32::from_le_bytes(rest.split_off(..4)?.try_into().ok()?),
            SHIFT => shift = u64::from_le_bytes(rest.split_off(..8)?.try_into().ok()?),
            // Beside a replica or a snapshot, a lookup passes over hundreds of these.
            OTHER if (1..=wanted.start).contains(&next) => {
                let version_bytes = 1 + rest.iter().position(|it| it & 0x80 == 0)?;
                rest = rest.get(version_bytes + DATA_BYTES..)?;
            }
            OTHER | OTHER_ZERO | SPAN | SPAN_ZERO | VACANT => {
                let (block, mut holder, mut data) = (next.checked_sub(1)?, Holder::Nobody, None);
                if code != VACANT {
                    let (first, after) = postcard::take_from_bytes(rest).ok()?;
                    let (last, after) = if code < SPAN {
                        (first, after)
                    } else {
                        postcard::take_from_bytes(after).ok()?
                    };
                    (holder, rest) = (Holder::Only(Span { first, last }), after);
                    (first <= last).then_some(())?;
                }
                if code != OTHER_ZERO && code != SPAN_ZERO {
                    data = data_in(rest.split_off(..DATA_BYTES)?);
                }
                out.extend(wanted.contains(&block).then_some(Item { block, holder, data }));
            }
            ..OTHER => {
                let blocks = next..next.checked_add(u32::from(code % LIST) + 1)?;
                let width = if code < LIST { 4 } else { DATA_BYTES };
                let all = rest.split_off(..blocks.len() * width)?;
                if blocks.end <= wanted.start {
                    (next, body) = (blocks.end, rest);
                    continue;
                }
                let found = overlap(&blocks, wanted);
                let skipped = (found.start - blocks.start) as usize * width;
                let bytes = all.get(skipped..skipped + found.len() * width).unwrap_or_default();
                if code < LIST {
                    take_run(
                        Run { first: found.start, shift, checksums: bytes.as_chunks().0 },
                        out,
                    );
                } else {
                    let each = found.zip(bytes.chunks_exact(width).map(data_in));
                    out.extend(each.map(|(block, data)| Item {
                        block,
                        holder: Holder::Most,
                        data,
                    }));
                }
                next = blocks.end;
            }
            _ => return None,
        }
        body = rest;
    }
    Some(())
}

/// A page that has yet to be given a place.
#[derive(Default)]
pub(crate) struct Page {
    pub(crate) key: Key,
    pub(crate) body: Vec<u8>,
    /// How many items' spans begin at each version, and how many end there.
    pub(crate) own_items: BTreeMap<VersionId, [u32; 2]>,
    pub(crate) has_vacancies: bool,
    /// How many blocks have a home that does not follow that of the block before.
    pub(crate) breaks: u32,
}

/// Fills pages with rows, which come in the order of their blocks.
#[derive(Default)]
pub(crate) struct Packer {
    pub(crate) pages: Vec<Page>,
    page_bytes: usize,
    page: Page,
    /// Where the last code is, if it counts blocks.
    counter: Option<usize>,
    shift: u64,
    last_shift: u64,
    rows_in_runs: u16,
}

impl Packer {
    pub(crate) fn new(page_bytes: usize) -> Packer {
        Packer { page_bytes: page_bytes.min(BODY_BYTES), ..Packer::default() }
    }

    #[inline]
    pub(crate) fn push(&mut self, row: &[Item]) {
        let [Item { block, data, .. }, ref others @ ..] = *row else { return };
        if self.page.body.len() + MOST_ITEM_BYTES * row.len() > self.page_bytes {
            self.end_page();
        }
        if let Some(Data { at: Location::Home(slot), .. }) = data {
            let has_jumped = slot.0.wrapping_sub(block.into()) != self.last_shift;
            self.page.breaks += u32::from(has_jumped && self.page.key.end == block);
        }
        self.go_to(block, block);
        self.page.key.end = block + 1;
        self.push_first(block, data);
        others.iter().for_each(|item| self.push_other(item));
    }

    /// The same as pushing each of its rows.
    pub(crate) fn push_run(&mut self, mut run: Run) {
        while !run.checksums.is_empty() {
            run.take_until(run.first + 1).items().for_each(|it| self.push(&[it]));
            let Page { body, key, .. } = &mut self.page;
            if let Some(at) = self.counter.filter(|&at| body[at] < LIST) {
                let room = (self.page_bytes + 4).saturating_sub(body.len() + MOST_ITEM_BYTES) / 4;
                let count = u8::try_from(room.min(run.checksums.len())).unwrap_or(u8::MAX);
                let count = count.min(LIST - 1 - body[at]);
                body[at] += count;
                let taken = run.take_until(run.first + u32::from(count));
                body.extend_from_slice(taken.checksums.as_flattened());
                (key.end, key.rows) = (run.first, key.rows + u16::from(count));
                self.rows_in_runs += u16::from(count);
            }
        }
    }

    /// Begins a row, or its part in this page, with the reader at `next`.
    #[inline]
    fn go_to(&mut self, block: u32, next: u32) {
        if self.page.body.is_empty() {
            self.page.key.first = block;
            self.page.body.reserve(self.page_bytes);
        }
        if next != self.page.key.end {
            self.code(SKIP, &next.to_le_bytes());
            self.page.key.end = next;
        }
        self.page.key.rows += 1;
    }

    #[inline]
    fn push_first(&mut self, block: u32, data: Option<Data>) {
        if let Some(Data { at: Location::Home(slot), checksum }) = data {
            let shift = slot.0.wrapping_sub(block.into());
            // The second block that lies so starts a run.
            if std::mem::replace(&mut self.last_shift, shift) == shift && shift != self.shift {
                self.code(SHIFT, &shift.to_le_bytes());
                (self.shift, self.rows_in_runs) = (shift, 0);
            }
            if shift == self.shift {
                self.count(RUN);
                self.rows_in_runs += 1;
                return self.page.body.extend_from_slice(&checksum.to_le_bytes());
            }
        }
        self.count(LIST);
        self.data(data);
    }

    fn push_other(&mut self, item: &Item) {
        if self.page.body.len() + MOST_ITEM_BYTES > BODY_BYTES {
            self.end_page();
            self.go_to(item.block, item.block + 1);
        }
        self.page.key.has_others = true;
        let Holder::Only(Span { first, last }) = item.holder else {
            self.page.has_vacancies = true;
            self.code(VACANT, &[]);
            return self.data(item.data);
        };
        self.page.own_items.entry(first).or_default()[0] += 1;
        self.page.own_items.entry(last).or_default()[1] += 1;
        let codes = if first == last { [OTHER_ZERO, OTHER] } else { [SPAN_ZERO, SPAN] };
        self.code(codes[usize::from(item.data.is_some())], &[]);
        format::encode(&first, &mut self.page.body);
        if first != last {
            format::encode(&last, &mut self.page.body);
        }
        if item.data.is_some() {
            self.data(item.data);
        }
    }

    fn code(&mut self, code: u8, value: &[u8]) {
        self.counter = None;
        self.page.body.push(code);
        self.page.body.extend_from_slice(value);
    }

    #[inline]
    fn count(&mut self, code: u8) {
        let body = &mut self.page.body;
        match self.counter.filter(|&at| (code..code + LIST - 1).contains(&body[at])) {
            Some(at) => body[at] += 1,
            None => {
                self.counter = Some(body.len());
                body.push(code);
            }
        }
    }

    fn data(&mut self, data: Option<Data>) {
        let word = match data.map(|it| it.at) {
            None => 0,
            Some(Location::Home(slot)) => 1 << SLOT_BITS | slot.0,
            Some(Location::Away(slot)) => 2 << SLOT_BITS | slot.0,
            Some(other) => unreachable!("a page cannot hold {other:?}"),
        };
        self.page.body.extend_from_slice(&word.to_le_bytes()[..5]);
        self.page.body.extend_from_slice(&data.map_or(0, |it| it.checksum).to_le_bytes());
    }

    fn end_page(&mut self) {
        let mut page = std::mem::take(&mut self.page);
        if page.body.is_empty() {
            return;
        }
        let last = page.key.end - 1;
        if let Ok(slot) = u32::try_from(self.shift.wrapping_add(last.into()))
            && self.rows_in_runs > page.key.rows / 2
        {
            page.key.hint = slot.wrapping_sub(last);
        }
        self.pages.push(page);
        (self.counter, self.shift, self.rows_in_runs) = (None, 0, 0);
    }

    pub(crate) fn finish(&mut self) -> Vec<Page> {
        self.end_page();
        std::mem::take(&mut self.pages)
    }
}

/// How many of `pages` go into the next cell: about `wanted`, at most `most`, and only whole rows.
pub(crate) fn whole_rows(pages: &[Page], wanted: usize, most: usize) -> Result<usize, DiskError> {
    let ends_a_row =
        |&count: &usize| pages.get(count).is_none_or(|it| it.key.first >= pages[count - 1].key.end);
    let mut counts = (1..=wanted).rev().chain(wanted..=most).map(|it| it.min(pages.len()));
    counts
        .find(ends_a_row)
        .ok_or_else(|| DiskError::Io("a block has more versions than the map can hold".into()))
}

/// The row in which these versions have this data: the volume, the others in order, and from `whole`
/// on the excerpts.
pub(crate) fn make_row(
    block: u32,
    views: &[(VersionId, Option<Data>)],
    whole: usize,
    row: &mut Vec<Item>,
) {
    // A majority's data if there is one. In a tie, what is at home is the cheapest to name first.
    // Among many it is the volume's, so that a further snapshot changes no row.
    const FEW: usize = 4;
    let (mut most, mut lead) = (None, 0u32);
    for &(_, data) in &views[..if whole > FEW { 1 } else { whole }] {
        if lead == 0 || (lead == 1 && data != most && is_at_home(data)) {
            (most, lead) = (data, 1 - lead);
        } else {
            lead = if data == most { lead + 1 } else { lead - 1 };
        }
    }
    row.clear();
    if views.iter().any(|it| it.1.is_some()) {
        row.push(Item { block, holder: Holder::Most, data: most });
        let mut others = Cow::from(&views[1..]);
        if views.len() > whole {
            others.to_mut().sort_unstable_by_key(|it| it.0);
        }
        let runs = others.chunk_by(|a, b| a.1 == b.1 && b.0 < SPANNED_VERSIONS);
        row.extend([&views[..1]].into_iter().chain(runs).filter(|it| it[0].1 != most).map(|run| {
            let span = Span { first: run[0].0, last: run[run.len() - 1].0 };
            Item { block, holder: Holder::Only(span), data: run[0].1 }
        }));
    }
}

pub(crate) fn is_at_home(data: Option<Data>) -> bool {
    matches!(data, Some(Data { at: Location::Home(_), .. }))
}

/// Stands in for a page that cannot be read: any of its blocks may have held data.
pub(crate) fn forgotten(key: &Key, wanted: &Range<u32>, out: &mut Vec<Item>) {
    let data = Some(Data { at: Location::Forgotten, checksum: 0 });
    let blocks = overlap(&key.blocks(), wanted);
    out.extend(blocks.map(|block| Item { block, holder: Holder::Most, data }));
}

/// At most so many of these blocks have a row in the page.
pub(crate) fn most_rows(key: &Key, blocks: &Range<u32>) -> u64 {
    narrow(overlap(&key.blocks(), blocks).len()).min(key.rows.into()).into()
}
