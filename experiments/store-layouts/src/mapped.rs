//! The mapped store: each write goes to a free slot, and a commit record says where.
//!
//! One file holds a ring of commit records and then the slots, so one sync covers both. The record
//! is also the change mark. One commit is in flight at a time, so recovery checks only the last
//! one's data, and a slot is reused only a whole commit after it was replaced.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use bytemuck::{Pod, Zeroable};
use roaring::RoaringBitmap;

use crate::Store;
use crate::disk::{self, Page, Ring, checksum};

const LOG_PAGES: u64 = 16_384;
const CHECKPOINT_COMMITS: u64 = LOG_PAGES / 2;
const CHECKPOINT_WRITES: usize = 1 << 17;
const GROUP_BLOCKS: u32 = 16_384;
const GROWTH_SLOTS: u64 = 16_384;

// The words of a record. The checksum covers the rest of the page.
const CHECKSUM: usize = 0;
const NUMBER: usize = 1;
const COUNT: usize = 2;
const ENTRIES: usize = 3;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Entry {
    block: u32,
    slot: u32,
    checksum: u32,
}

/// Groups of entries sorted by block. A checkpoint shares the groups until they change.
#[derive(Clone)]
struct Map(Vec<Arc<Vec<Entry>>>);

impl Map {
    fn get(&self, block: u32) -> Option<Entry> {
        let group = &self.0[(block / GROUP_BLOCKS) as usize];
        Some(group[group.binary_search_by_key(&block, |entry| entry.block).ok()?])
    }

    fn insert(&mut self, entry: Entry) -> Option<Entry> {
        let group = Arc::make_mut(&mut self.0[(entry.block / GROUP_BLOCKS) as usize]);
        match group.binary_search_by_key(&entry.block, |entry| entry.block) {
            Ok(at) => Some(std::mem::replace(&mut group[at], entry)),
            Err(at) => {
                group.insert(at, entry);
                None
            }
        }
    }
}

/// Sweeps round the file for free slots, and grows it to keep a ninth of them free.
#[derive(Default)]
struct Slots {
    used: Vec<u64>,
    in_use: u64,
    cursor: u64,
}

impl Slots {
    fn capacity(&self) -> u64 {
        self.used.len() as u64 * 64
    }

    fn set(&mut self, slot: u32, used: bool) {
        let (word, bit) = (&mut self.used[slot as usize / 64], 1 << (slot % 64));
        assert_eq!(*word & bit == 0, used, "slot {slot}");
        *word ^= bit;
        self.in_use = if used { self.in_use + 1 } else { self.in_use - 1 };
    }

    fn take(&mut self, file: &File) -> io::Result<u32> {
        if self.capacity() < self.in_use + self.in_use / 8 + GROWTH_SLOTS {
            self.used.resize(self.used.len() + GROWTH_SLOTS as usize / 64, 0);
            disk::allocate(file, LOG_PAGES + self.capacity())?;
        }
        while self.used[self.cursor as usize] == u64::MAX {
            self.cursor = (self.cursor + 1) % self.used.len() as u64;
        }
        let slot = self.cursor as u32 * 64 + self.used[self.cursor as usize].trailing_ones();
        self.set(slot, true);
        Ok(slot)
    }
}

pub struct Mapped {
    file: File,
    ring: Ring,
    map: Map,
    marks: RoaringBitmap,
    slots: Slots,
    replaced_by_last_commit: Vec<u32>,
    next_commit: u64,
    checkpoint: PathBuf,
    /// Commits and writes since a checkpoint was last started.
    unsaved: (u64, usize),
    saving: Option<JoinHandle<io::Result<()>>>,
}

impl Mapped {
    pub fn open(dir: &Path, blocks: u64) -> io::Result<Mapped> {
        // Shows the best that writing zeros ahead of need could do, with its cost left out.
        let written_slots = crate::setting("WRITTEN_SLOTS", 0);
        let mut store = Mapped {
            file: disk::open_direct(&dir.join("slots"), LOG_PAGES + written_slots)?,
            ring: Ring::new()?,
            map: Map(vec![Arc::default(); blocks.div_ceil(GROUP_BLOCKS.into()) as usize]),
            marks: RoaringBitmap::new(),
            slots: Slots::default(),
            replaced_by_last_commit: Vec::new(),
            next_commit: 0,
            checkpoint: dir.join("checkpoint"),
            unsaved: (0, 0),
            saving: None,
        };
        let capacity = store.file.metadata()?.len() / disk::PAGE_BYTES - LOG_PAGES;
        store.slots.used.resize(capacity as usize / 64, 0);
        store.load_checkpoint()?;
        store.replay()?;
        Ok(store)
    }

    /// Makes up the metadata of a full volume, without its data, to time a restart at that size.
    pub fn pretend_full(mut self, blocks: u32) -> io::Result<()> {
        for (group, first) in self.map.0.iter_mut().zip((0..).step_by(GROUP_BLOCKS as usize)) {
            let entry = |block| Entry { block, slot: block, checksum: fastrand::u32(..) };
            *group = Arc::new((first..blocks.min(first + GROUP_BLOCKS)).map(entry).collect());
        }
        self.file.set_len((LOG_PAGES + u64::from(blocks)) * disk::PAGE_BYTES)?;
        self.start_checkpoint();
        self.settle();
        Ok(())
    }

    fn load_checkpoint(&mut self) -> io::Result<()> {
        let Some(mut saved) = disk::load(&self.checkpoint)? else { return Ok(()) };
        self.next_commit = disk::read_u64(&mut saved)?;
        for group in &mut self.map.0 {
            let mut entries = vec![Entry::zeroed(); disk::read_u64(&mut saved)? as usize];
            saved.read_exact(bytemuck::cast_slice_mut(&mut entries))?;
            entries.iter().for_each(|entry| self.slots.set(entry.slot, true));
            *group = Arc::new(entries);
        }
        self.marks = RoaringBitmap::deserialize_from(saved)?;
        Ok(())
    }

    fn replay(&mut self) -> io::Result<()> {
        let mut commits: Vec<Vec<Entry>> = Vec::new();
        let mut records = vec![Page::ZERO; 1024];
        'log: loop {
            let first = self.next_commit + commits.len() as u64;
            let places = (first..).zip(&mut records);
            self.ring.read(places.map(|(number, page)| (&self.file, number % LOG_PAGES, page)))?;
            for (number, Page(words)) in (first..).zip(&records) {
                if words[NUMBER] != number || words[CHECKSUM] != checksum(&words[CHECKSUM + 1..]) {
                    break 'log;
                }
                let bytes = &bytemuck::cast_slice::<_, u8>(&words[ENTRIES..]);
                let length = words[COUNT] as usize * size_of::<Entry>();
                commits.push(bytemuck::cast_slice(&bytes[..length]).to_vec());
            }
        }
        if let Some(last) = commits.last() {
            let entries: Vec<_> = last.iter().copied().map(Some).collect();
            if !self.read_intact(&entries, &mut records[..entries.len()])? {
                commits.pop();
            }
        }
        for entries in commits {
            entries.iter().for_each(|entry| self.slots.set(entry.slot, true));
            self.apply(&entries);
        }
        Ok(())
    }

    fn apply(&mut self, entries: &[Entry]) {
        for slot in self.replaced_by_last_commit.drain(..) {
            self.slots.set(slot, false);
        }
        for &entry in entries {
            self.replaced_by_last_commit.extend(self.map.insert(entry).map(|old| old.slot));
            self.marks.insert(entry.block);
        }
        self.next_commit += 1;
        self.unsaved = (self.unsaved.0 + 1, self.unsaved.1 + entries.len());
    }

    fn start_checkpoint(&mut self) {
        self.settle();
        self.unsaved = (0, 0);
        let (map, marks) = (self.map.clone(), self.marks.clone());
        let (path, next_commit) = (self.checkpoint.clone(), self.next_commit);
        self.saving = Some(thread::spawn(move || {
            disk::save(&path, |out| {
                out.write_all(&next_commit.to_le_bytes())?;
                for group in map.0 {
                    out.write_all(&(group.len() as u64).to_le_bytes())?;
                    out.write_all(bytemuck::cast_slice(&group))?;
                }
                marks.serialize_into(out)
            })
        }));
    }

    fn read_intact(&mut self, entries: &[Option<Entry>], data: &mut [Page]) -> io::Result<bool> {
        self.ring.read(entries.iter().zip(&mut *data).filter_map(|(entry, page)| match entry {
            Some(entry) => Some((&self.file, LOG_PAGES + u64::from(entry.slot), page)),
            None => {
                *page = Page::ZERO;
                None
            }
        }))?;
        let mut pairs = entries.iter().zip(data);
        Ok(pairs.all(|(entry, page)| entry.is_none_or(|e| e.checksum == checksum(&page.0) as u32)))
    }
}

impl Store for Mapped {
    fn commit(&mut self, blocks: &[u32], data: &[Page]) -> io::Result<()> {
        if self.unsaved.0 >= CHECKPOINT_COMMITS || self.unsaved.1 >= CHECKPOINT_WRITES {
            self.start_checkpoint();
        }
        let mut entries = Vec::with_capacity(blocks.len());
        for (&block, page) in blocks.iter().zip(data) {
            let slot = self.slots.take(&self.file)?;
            entries.push(Entry { block, slot, checksum: checksum(&page.0) as u32 });
        }
        let mut record = Page::ZERO;
        (record.0[NUMBER], record.0[COUNT]) = (self.next_commit, entries.len() as u64);
        let bytes: &[u8] = bytemuck::cast_slice(&entries);
        bytemuck::cast_slice_mut(&mut record.0[ENTRIES..])[..bytes.len()].copy_from_slice(bytes);
        record.0[CHECKSUM] = checksum(&record.0[CHECKSUM + 1..]);

        let places = entries.iter().map(|entry| LOG_PAGES + u64::from(entry.slot)).zip(data);
        let pages = places.chain([(self.next_commit % LOG_PAGES, &record)]);
        self.ring.write(pages.map(|(at, page)| (&self.file, at, page)))?;
        self.file.sync_data()?;
        self.apply(&entries);
        Ok(())
    }

    fn settle(&mut self) {
        if let Some(saving) = self.saving.take() {
            saving.join().unwrap().expect("saving a checkpoint");
        }
    }

    fn read(&mut self, blocks: &[u32], data: &mut [Page]) -> io::Result<()> {
        let entries: Vec<_> = blocks.iter().map(|&block| self.map.get(block)).collect();
        if self.read_intact(&entries, data)? { Ok(()) } else { Err(io::Error::other("bad block")) }
    }

    fn marks(&self) -> RoaringBitmap {
        self.marks.clone()
    }
}
