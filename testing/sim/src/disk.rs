//! A disk that is as unhelpful as [`twinvol_store::disk`] allows.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use fastrand::Rng;
use twinvol_store::BLOCK_BYTES;
use twinvol_store::disk::{Disk, DiskError, File, Op, Outcome};

use crate::content::{self, ZEROS};

const SECTOR_BYTES: usize = 512;

/// A file's pages; `None` has never been written.
type Pages = Vec<Option<Bytes>>;

#[derive(Clone)]
enum Change {
    Page(usize, Bytes),
    Grow(usize),
}

impl Change {
    fn apply(&self, pages: &mut Pages) {
        match self {
            Change::Page(index, bytes) => {
                Change::Grow(index + 1).apply(pages);
                pages[*index] = Some(bytes.clone());
            }
            Change::Grow(length) => pages.resize(pages.len().max(*length), None),
        }
    }
}

#[derive(Clone, Default)]
struct SimFile {
    visible: Pages,
    durable: Pages,
    /// In the order in which they completed.
    unsynced: Vec<(Moment, Change)>,
    /// A refused sync has dropped pages that are still visible.
    has_dropped: bool,
    /// See [`SimDisk::failed_pages`].
    failed: BTreeMap<usize, Bytes>,
    /// A read that covers one of these fails as a whole, until the page is written again.
    unreadable: BTreeSet<usize>,
    /// Pages that were punched out, and take no room until they are written again.
    holes: BTreeSet<usize>,
    /// Pages of the store's own records, as a flipped bit has left them.
    flipped: BTreeMap<usize, Bytes>,
}

impl SimFile {
    fn pages(&self) -> usize {
        // A power loss may have taken back the growth in which some lay.
        self.visible.len() + self.holes.range(self.visible.len()..).count() - self.holes.len()
    }

    /// Makes only the latest changes durable. No earlier one can then land on the same pages.
    fn save_since(&mut self, moment: Moment) {
        let first = self.unsynced.partition_point(|(at, _)| *at <= moment);
        for (_, change) in self.unsynced.split_off(first) {
            change.apply(&mut self.durable);
            if let Change::Page(index, _) = change {
                self.unsynced.retain(|(_, it)| !matches!(it, Change::Page(at, _) if *at == index));
            }
        }
    }
}

/// A point in the order in which operations complete.
pub(crate) type Moment = u64;

#[derive(Clone, Default)]
pub(crate) struct SimDisk {
    files: [SimFile; File::ALL.len()],
    moment: Moment,
    /// The files together may not grow beyond this many pages.
    capacity_pages: Option<usize>,
    /// The share of all writes, syncs and reservations that find no room, even in reserved space.
    pub(crate) refused_percent: u8,
    /// One of them has.
    pub(crate) has_refused: bool,
    pub(crate) has_had_stretch: bool,
}

fn pages(bytes: u64) -> usize {
    assert!(bytes.is_multiple_of(BLOCK_BYTES as u64), "unaligned disk operation: {bytes}");
    usize::try_from(bytes / BLOCK_BYTES as u64).expect("simulated files are small")
}

fn split(parts: Vec<Bytes>) -> Vec<Bytes> {
    let aligned = parts.iter().all(|part| part.len().is_multiple_of(BLOCK_BYTES));
    let parts = if aligned { parts } else { vec![parts.concat().into()] };
    let pages_of = |part: Bytes| {
        (0..pages(part.len() as u64))
            .map(move |page| part.slice(page * BLOCK_BYTES..(page + 1) * BLOCK_BYTES))
    };
    parts.into_iter().flat_map(pages_of).collect()
}

impl SimDisk {
    pub(crate) fn moment(&self) -> Moment {
        self.moment
    }

    pub(crate) fn is_limited(&self) -> bool {
        self.capacity_pages.is_some() || self.refused_percent > 0
    }

    pub(crate) fn pages(&self) -> usize {
        self.files.iter().map(SimFile::pages).sum()
    }

    pub(crate) fn room_pages(&self) -> Option<usize> {
        self.capacity_pages.map(|it| it.saturating_sub(self.pages()))
    }

    /// Leaves room for only so many more pages, or for any number, beside a log of that length.
    pub(crate) fn limit(&mut self, room_pages: Option<usize>, log_pages: usize) {
        let surplus = self.files[File::Log as usize].pages().saturating_sub(log_pages);
        self.capacity_pages = room_pages.map(|room| self.pages() - surplus + room);
        self.refused_percent = 0;
    }

    fn change(&mut self, file: File, change: Change) {
        self.moment += 1;
        let file = &mut self.files[file as usize];
        change.apply(&mut file.visible);
        if let Change::Page(index, _) = change {
            file.unreadable.remove(&index);
            file.failed.remove(&index);
        }
        file.unsynced.push((self.moment, change));
    }

    /// Grows `file` as far towards `length` as there is room.
    fn grow(&mut self, file: File, length: usize) -> Result<(), DiskError> {
        let present = self.files[file as usize].visible.len();
        let room = self.capacity_pages.map(|capacity| capacity.saturating_sub(self.pages()));
        let reached = room.map_or(length, |room| length.min(present + room));
        if reached > present {
            self.change(file, Change::Grow(reached));
        }
        if reached < length { Err(DiskError::NoSpace) } else { Ok(()) }
    }

    fn reserve(&mut self, file: File, pages: std::ops::Range<usize>) -> Result<(), DiskError> {
        let room = self.room_pages().unwrap_or(usize::MAX);
        let holes = &mut self.files[file as usize].holes;
        holes.extract_if(pages.clone(), |_| true).take(room).for_each(drop);
        match holes.range(pages.clone()).next() {
            Some(_) => Err(DiskError::NoSpace),
            None => self.grow(file, pages.end),
        }
    }

    /// Completes an operation that was issued at `issued`.
    pub(crate) fn complete(&mut self, op: Op, issued: Moment) -> Outcome {
        match op {
            Op::Read { file, offset, bytes } => {
                let SimFile { visible, unreadable, .. } = &self.files[file as usize];
                let page = |index| visible.get(index).and_then(Option::as_ref);
                let range = pages(offset)..pages(offset + bytes as u64);
                if unreadable.range(range.clone()).next().is_some() {
                    return Err(DiskError::Io("unreadable sector".into()));
                }
                if let (1, Some(only)) = (range.len(), page(range.start)) {
                    return Ok(Bytes::clone(only));
                }
                let mut data = Vec::with_capacity(bytes);
                for index in range {
                    data.extend_from_slice(page(index).map_or(&ZEROS[..], |bytes| bytes));
                }
                return Ok(data.into());
            }
            Op::Write { file, offset, parts } => {
                let (first, parts) = (pages(offset), split(parts));
                let grown = self.grow(file, first + parts.len());
                if self.is_limited() {
                    // Each is taken out again once it has found room.
                    self.files[file as usize].failed.extend((first..).zip(parts.iter().cloned()));
                }
                let length = self.files[file as usize].visible.len();
                for (index, page) in (first..length).zip(parts) {
                    let is_full = self.room_pages() == Some(0);
                    let holes = &mut self.files[file as usize].holes;
                    if is_full && holes.contains(&index) {
                        return Err(DiskError::NoSpace);
                    }
                    holes.remove(&index);
                    self.change(file, Change::Page(index, page));
                }
                grown?;
            }
            Op::WriteDurably { file, offset, parts } => {
                let before = self.moment;
                self.complete(Op::Write { file, offset, parts }, issued)?;
                self.files[file as usize].save_since(before);
            }
            Op::Sync { file } => {
                let file = &mut self.files[file as usize];
                let covered = file.unsynced.partition_point(|(moment, _)| *moment <= issued);
                for (_, change) in file.unsynced.drain(..covered) {
                    change.apply(&mut file.durable);
                }
            }
            Op::Reserve { file, offset, bytes } => {
                self.reserve(file, pages(offset)..pages(offset + bytes))?
            }
            Op::Refill { .. } => unreachable!("this disk reports no holes"),
            Op::Punch { file, offset, bytes } => {
                for index in pages(offset)..pages(offset + bytes).min(self.length_of(file)) {
                    self.change(file, Change::Page(index, Bytes::from_static(&ZEROS)));
                    self.files[file as usize].holes.insert(index);
                }
            }
        }
        Ok(Bytes::new())
    }

    /// An operation that failed, or whose process died: any part of it may have happened.
    pub(crate) fn abandon(&mut self, op: Op, issued: Moment, rng: &mut Rng) {
        // Nobody is left to hear the outcomes.
        match op {
            _ if rng.u8(..3) == 0 => {}
            Op::Write { file, offset, parts } | Op::WriteDurably { file, offset, parts }
                if rng.bool() =>
            {
                for (index, page) in split(parts).into_iter().enumerate().filter(|_| rng.bool()) {
                    let offset = offset + (index * BLOCK_BYTES) as u64;
                    let _ = self.complete(Op::Write { file, offset, parts: vec![page] }, issued);
                }
            }
            op => drop(self.complete(op, issued)),
        }
    }

    pub(crate) fn refuses(&self, op: &Op, rng: &mut Rng) -> bool {
        self.refused_percent > 0
            && !matches!(op, Op::Read { .. })
            && rng.u8(..100) < self.refused_percent
    }

    /// An operation that found no room. A sync drops pages as Linux does: they can still be read,
    /// and later syncs succeed without saving them.
    pub(crate) fn refuse(&mut self, op: Op, issued: Moment, rng: &mut Rng) {
        self.has_refused = true;
        if let Op::Write { file, offset, parts } | Op::WriteDurably { file, offset, parts } = &op {
            self.files[*file as usize].failed.extend((pages(*offset)..).zip(split(parts.clone())));
        }
        let Op::Sync { file } = op else { return self.abandon(op, issued, rng) };
        let file = &mut self.files[file as usize];
        file.unsynced.retain(|(_, change)| match change {
            Change::Page(index, page) if !rng.bool() => {
                file.failed.insert(*index, page.clone());
                false
            }
            _ => true,
        });
        file.has_dropped = true;
    }

    /// The process has ended. The next one reads the disk itself, as direct I/O does.
    pub(crate) fn forget_dropped(&mut self) {
        for file in &mut self.files {
            if std::mem::take(&mut file.has_dropped) {
                file.visible.clone_from(&file.durable);
                file.unsynced.iter().for_each(|(_, change)| change.apply(&mut file.visible));
            }
        }
    }

    /// The pages that an operation has left out for lack of room, and that have not been written since.
    pub(crate) fn failed_pages(&self) -> impl Iterator<Item = Bytes> {
        self.files.iter().flat_map(|file| file.failed.values().cloned())
    }

    /// The pages that a power loss could yet take.
    pub(crate) fn unsynced_pages(&self) -> impl Iterator<Item = Bytes> {
        self.files.iter().flat_map(|file| &file.unsynced).filter_map(|(_, change)| match change {
            Change::Page(_, page) => Some(page.clone()),
            Change::Grow(_) => None,
        })
    }

    /// Keeps, drops or tears each unsynced page.
    pub(crate) fn lose_power(&mut self, rng: &mut Rng) {
        self.lose_power_with_sectors_of(SECTOR_BYTES, rng);
    }

    pub(crate) fn lose_power_with_sectors_of(&mut self, bytes: usize, rng: &mut Rng) {
        // Percentages. Losing very little is what finds a missing check.
        let (kept, torn) = [(0, 0), (100, 0), (50, 0), (85, 0), (40, 40), (85, 15)][rng.usize(..6)];
        for file in &mut self.files {
            for (_, change) in file.unsynced.drain(..) {
                match (rng.u8(..100), change) {
                    (roll, change) if roll < kept => change.apply(&mut file.durable),
                    (roll, Change::Page(index, new)) if roll < kept + torn => {
                        let old = file.durable.get(index).and_then(Option::as_deref);
                        let mut page = old.unwrap_or(&ZEROS).to_vec();
                        let sectors = page.chunks_mut(bytes).zip(new.chunks(bytes));
                        sectors.filter(|_| rng.bool()).for_each(|(to, s)| to.copy_from_slice(s));
                        Change::Page(index, page.into()).apply(&mut file.durable);
                    }
                    _ => {}
                }
            }
            file.visible.clone_from(&file.durable);
        }
    }

    pub(crate) fn lose_all_unsynced(&mut self) {
        for file in &mut self.files {
            file.unsynced.clear();
            file.visible.clone_from(&file.durable);
        }
    }

    /// The synced pages, each with the block that it holds if it is clients' data.
    pub(crate) fn synced_pages(&self) -> Vec<(File, usize, Option<usize>)> {
        let mut found = Vec::new();
        for (name, file) in File::ALL.into_iter().zip(&self.files) {
            for (index, (visible, durable)) in file.visible.iter().zip(&file.durable).enumerate() {
                if let Some(page) = visible.as_ref().filter(|_| visible == durable) {
                    found.push((name, index, content::owner(page)));
                }
            }
        }
        found
    }

    /// The pages that `op` would read.
    pub(crate) fn pages_under(&self, op: &Op) -> Vec<Bytes> {
        let &Op::Read { file, offset, bytes } = op else { return Vec::new() };
        let covered = self.files[file as usize].visible.iter().skip(pages(offset));
        covered.take(pages(bytes as u64)).flatten().cloned().collect()
    }

    /// The pages that `op` would write over unreadable ones.
    pub(crate) fn pages_at_risk(&self, op: &Op) -> Vec<Bytes> {
        let (Op::Write { file, offset, parts } | Op::WriteDurably { file, offset, parts }) = op
        else {
            return Vec::new();
        };
        let unreadable = &self.files[*file as usize].unreadable;
        if unreadable.is_empty() {
            return Vec::new();
        }
        let placed = (pages(*offset)..).zip(split(parts.clone()));
        placed.filter(|(index, _)| unreadable.contains(index)).map(|(_, page)| page).collect()
    }

    pub(crate) fn make_unreadable(&mut self, file: File, index: usize) {
        self.files[file as usize].unreadable.insert(index);
    }

    pub(crate) fn page(&self, file: File, index: usize) -> &[u8] {
        self.files[file as usize].visible[index].as_deref().unwrap_or(&ZEROS)
    }

    pub(crate) fn flip_bit(&mut self, file: File, index: usize, rng: &mut Rng) {
        let file = &mut self.files[file as usize];
        let mut page = file.durable[index].as_deref().unwrap_or(&ZEROS).to_vec();
        // Aim at the part that is in use: most of a page of metadata is padding.
        let used = page.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        let is_record = content::owner(&page).is_none();
        page[rng.usize(..=used)] ^= 1 << rng.u8(..8);
        let page = Bytes::from(page);
        file.flipped.extend(is_record.then(|| (index, page.clone())));
        let change = Change::Page(index, page);
        change.apply(&mut file.durable);
        change.apply(&mut file.visible);
    }

    pub(crate) fn pages_of(&self, file: File) -> usize {
        self.files[file as usize].pages()
    }

    pub(crate) fn length_of(&self, file: File) -> usize {
        self.files[file as usize].visible.len()
    }

    /// These pages give errors, or else this byte. Returns what they held.
    pub(crate) fn ruin(
        &mut self,
        file: File,
        pages: std::ops::Range<usize>,
        filling: Option<u8>,
    ) -> Vec<Bytes> {
        self.has_had_stretch = true;
        let (file, mut held) = (&mut self.files[file as usize], Vec::new());
        for index in pages.start..pages.end.min(file.durable.len()) {
            if file.holes.contains(&index) {
                continue;
            }
            held.extend(file.visible[index].iter().chain(&file.durable[index]).cloned());
            let Some(byte) = filling else {
                file.unreadable.insert(index);
                continue;
            };
            let change = Change::Page(index, vec![byte; BLOCK_BYTES].into());
            change.apply(&mut file.durable);
            change.apply(&mut file.visible);
        }
        held.dedup();
        held
    }

    /// Two pages of one file's records are damaged, or one beside a stretch, and none has been written again.
    pub(crate) fn may_be_beyond_parity(&self) -> bool {
        self.files.iter().any(|file| {
            let lasts = |(index, page): &(&usize, &Bytes)| {
                file.durable.get(**index).is_some_and(|it| it.as_ref() == Some(*page))
            };
            file.flipped.iter().filter(lasts).count() + usize::from(self.has_had_stretch) >= 2
        })
    }
}

impl Disk for SimDisk {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        Ok((self.files[file as usize].visible.len() * BLOCK_BYTES) as u64)
    }

    fn run(&mut self, op: Op) -> Outcome {
        self.complete(op, self.moment)
    }
}

/// A disk whose power fails after so many more changes, to interrupt a recovery.
pub(crate) struct Doomed<'a> {
    pub(crate) disk: &'a mut SimDisk,
    pub(crate) changes_left: u32,
}

impl Disk for Doomed<'_> {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        self.disk.length(file)
    }

    fn run(&mut self, op: Op) -> Outcome {
        if !matches!(op, Op::Read { .. }) {
            let left = self.changes_left.checked_sub(1);
            self.changes_left = left.ok_or_else(|| DiskError::Io("no power".into()))?;
        }
        self.disk.run(op)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(byte: u8) -> Op {
        Op::Write { file: File::Blocks, offset: 0, parts: vec![vec![byte; BLOCK_BYTES].into()] }
    }

    #[test]
    fn a_sync_covers_only_what_completed_before_it_was_issued() {
        let mut disk = SimDisk::default();
        disk.run(write(1)).unwrap();
        let issued = disk.moment();
        disk.run(write(2)).unwrap();
        disk.complete(Op::Sync { file: File::Blocks }, issued).unwrap();

        let survivors = |seed| {
            let mut disk = disk.clone();
            disk.lose_power(&mut Rng::with_seed(seed));
            let page = disk.run(Op::Read { file: File::Blocks, offset: 0, bytes: BLOCK_BYTES });
            Vec::from_iter(BTreeSet::from_iter(page.unwrap()))
        };
        let seen: BTreeSet<_> = (0..100).map(survivors).collect();
        assert_eq!(seen, BTreeSet::from([vec![1], vec![1, 2], vec![2]]), "dropped, torn and kept");
    }
}
