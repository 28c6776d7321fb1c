//! A flat image written in place, behind a write-intent bitmap, as in DRBD and md.
//!
//! An extent's intent bit is durable before any of its data is written. The exact marks are saved
//! in the background once per epoch, and after a crash every block of an intended extent counts as
//! changed. Epochs alternate between two intent bitmaps, so one is cleared only after the marks
//! that replace it are saved. An epoch ends at DRBD's largest activity log.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use roaring::RoaringBitmap;

use crate::disk::{self, Page, Ring};
use crate::{Store, image::Image};

/// 4 TiB in extents of 4 MiB.
pub const MAX_EXTENTS: u64 = 1 << 20;
const EXTENTS_PER_PAGE: usize = 4096 * 8;
const BITMAP_PAGES: usize = MAX_EXTENTS as usize / EXTENTS_PER_PAGE;
const EPOCH_EXTENTS: u32 = 65_534;

pub struct Intent {
    image: Image,
    ring: Ring,
    file: File,
    extent_blocks: u32,
    /// Both bitmaps, as on disk.
    intents: Vec<Page>,
    epoch: usize,
    extents_this_epoch: u32,
    marks: RoaringBitmap,
    checkpoint: PathBuf,
    saving: Option<JoinHandle<io::Result<()>>>,
}

impl Intent {
    pub fn open(dir: &Path, blocks: u64, extent_blocks: u32) -> io::Result<Intent> {
        let file = disk::open_direct(&dir.join("intents"), 2 * BITMAP_PAGES as u64)?;
        let (mut ring, checkpoint) = (Ring::new()?, dir.join("checkpoint"));
        let mut marks = match disk::load(&checkpoint)? {
            Some(saved) => RoaringBitmap::deserialize_from(saved)?,
            None => RoaringBitmap::new(),
        };
        let mut intents = vec![Page::ZERO; 2 * BITMAP_PAGES];
        ring.read((0..).zip(&mut intents).map(|(at, page)| (&file, at, page)))?;
        let words = bytemuck::cast_slice::<_, u64>(&intents);
        let is_set = |bit: u64| words[bit as usize / 64] >> (bit % 64) & 1 == 1;
        for extent in 0..blocks.div_ceil(extent_blocks.into()) {
            if is_set(extent) || is_set(MAX_EXTENTS + extent) {
                let first = extent as u32 * extent_blocks;
                marks.insert_range(first..first + extent_blocks);
            }
        }
        let image = Image::open(dir, blocks)?;
        let (epoch, extents_this_epoch, saving) = (0, 0, None);
        let mut store = Intent {
            image,
            ring,
            file,
            extent_blocks,
            intents,
            epoch,
            extents_this_epoch,
            marks,
            checkpoint,
            saving,
        };
        // What the restart found must be saved before either bitmap is cleared.
        store.start_saving();
        Ok(store)
    }

    /// Returns the pages of `intents` that now differ from the disk.
    fn start_epoch(&mut self) -> std::ops::Range<usize> {
        self.settle();
        self.start_saving();
        (self.epoch, self.extents_this_epoch) = (self.epoch + 1, 0);
        let first = self.epoch % 2 * BITMAP_PAGES;
        self.intents[first..][..BITMAP_PAGES].fill(Page::ZERO);
        first..first + BITMAP_PAGES
    }

    fn start_saving(&mut self) {
        let (marks, path) = (self.marks.clone(), self.checkpoint.clone());
        self.saving =
            Some(thread::spawn(move || disk::save(&path, |out| marks.serialize_into(out))));
    }
}

impl Store for Intent {
    fn commit(&mut self, blocks: &[u32], data: &[Page]) -> io::Result<()> {
        let mut dirty = BTreeSet::new();
        if self.extents_this_epoch >= EPOCH_EXTENTS {
            dirty.extend(self.start_epoch());
        }
        for &block in blocks {
            let extent = (block / self.extent_blocks) as usize;
            let page = self.epoch % 2 * BITMAP_PAGES + extent / EXTENTS_PER_PAGE;
            let word = &mut self.intents[page].0[extent % EXTENTS_PER_PAGE / 64];
            if *word >> (extent % 64) & 1 == 0 {
                *word |= 1 << (extent % 64);
                self.extents_this_epoch += 1;
                dirty.insert(page);
            }
        }
        if !dirty.is_empty() {
            self.ring.write(dirty.iter().map(|&at| (&self.file, at as u64, &self.intents[at])))?;
            self.file.sync_data()?;
        }
        self.marks.extend(blocks);
        let newest: BTreeMap<_, _> = blocks.iter().copied().zip(data).collect();
        self.image.write(&mut self.ring, newest.into_iter())?;
        let touched: BTreeSet<_> = blocks.iter().map(|&block| self.image.shard_of(block)).collect();
        self.ring.sync(&touched.iter().map(|&shard| &self.image.shards[shard]).collect::<Vec<_>>())
    }

    fn settle(&mut self) {
        if let Some(saving) = self.saving.take() {
            saving.join().unwrap().expect("saving the marks");
        }
    }

    fn read(&mut self, blocks: &[u32], data: &mut [Page]) -> io::Result<()> {
        self.image.read(&mut self.ring, blocks.iter().copied().zip(data))
    }

    fn marks(&self) -> RoaringBitmap {
        self.marks.clone()
    }
}
