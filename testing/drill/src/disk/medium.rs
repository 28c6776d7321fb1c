//! A disk in memory, with a write-back cache that a power loss empties.

use std::collections::HashMap;
use std::sync::Arc;

use twinvol_load::SECTOR_BYTES;

use super::image::Image;

const PAGE_BYTES: usize = 4096;
type Page = Arc<[u8; PAGE_BYTES]>;

/// What is safe on a disk. Clones share their pages, so a backup costs little.
#[derive(Clone, Default)]
pub struct Platter(HashMap<usize, Page>);

/// What becomes of the writes that were not flushed when the power fails.
#[derive(Clone, Copy, Debug)]
pub enum Unflushed {
    AllLost,
    /// Each page of each write is kept with this probability, whatever their order.
    PagesKept(f64),
    /// The same by sector, which tears every page but the one with ext4's superblock.
    SectorsKept(f64),
}

impl Unflushed {
    pub(crate) fn any(rng: &mut fastrand::Rng) -> Unflushed {
        match rng.u8(..4) {
            0 | 1 => Unflushed::AllLost,
            2 => Unflushed::PagesKept(rng.f64().sqrt()),
            _ => Unflushed::SectorsKept(1.0 - rng.f64().powi(4)),
        }
    }
}

#[derive(Default)]
pub(super) struct Medium {
    platter: Platter,
    /// For each page, the versions written since the last flush, oldest first.
    cache: HashMap<usize, Vec<Page>>,
    /// What was safe when the power failed. Later flushes do not reach it.
    after_power_loss: Option<Platter>,
    /// If there is one, it takes the flushed pages in place of the platter, until the power fails.
    pub(super) image: Option<Image>,
}

impl Medium {
    pub(super) fn restore(&mut self, platter: Platter) {
        *self = Medium { platter, image: self.image.take(), ..Medium::default() };
    }

    pub(super) fn read(&self, offset: usize, length: usize) -> Vec<u8> {
        let mut data = Vec::with_capacity(length);
        for (index, within) in pieces(offset, length) {
            data.extend_from_slice(&self.page(index)[within]);
        }
        data
    }

    pub(super) fn write(&mut self, offset: usize, mut data: &[u8]) {
        for (index, within) in pieces(offset, data.len()) {
            let mut page =
                if within.len() == PAGE_BYTES { [0; PAGE_BYTES] } else { self.page(index) };
            let piece;
            (piece, data) = data.split_at(within.len());
            page[within].copy_from_slice(piece);
            self.cache.entry(index).or_default().push(Arc::new(page));
        }
    }

    pub(super) fn flush(&mut self) {
        // Taken, not drained: draining costs the map's largest size ever, on every flush.
        for (index, mut versions) in std::mem::take(&mut self.cache) {
            let page = versions.pop().expect("it was written");
            match &mut self.image {
                Some(image) if self.after_power_loss.is_none() => {
                    image.write(index, &page);
                    self.platter.0.remove(&index)
                }
                None if *page == [0; PAGE_BYTES] => self.platter.0.remove(&index),
                _ => self.platter.0.insert(index, page),
            };
        }
    }

    /// Returns the number of pages that were written but not flushed.
    pub(super) fn lose_power(&mut self, unflushed: Unflushed, rng: &mut fastrand::Rng) -> usize {
        let (unit, kept) = match unflushed {
            Unflushed::AllLost => (PAGE_BYTES, 0.0),
            Unflushed::PagesKept(share) => (PAGE_BYTES, share),
            Unflushed::SectorsKept(share) => (SECTOR_BYTES, share),
        };
        let mut platter = self.platter.clone();
        for (&index, versions) in &self.cache {
            let page =
                Arc::make_mut(platter.0.entry(index).or_insert(Arc::new(self.flushed(index))));
            // ext4 keeps its superblock here, and no file's data. It rewrites those two sectors in
            // place, and checks them before it reads its journal, so it counts on their not tearing.
            let unit = if index == 0 { PAGE_BYTES } else { unit };
            for version in versions {
                for (old, new) in page.chunks_mut(unit).zip(version.chunks(unit)) {
                    if rng.f64() < kept {
                        old.copy_from_slice(new);
                    }
                }
            }
        }
        self.after_power_loss.get_or_insert(platter);
        self.cache.len()
    }

    pub(super) fn flip_bits(&mut self, blocks: &[Vec<u8>], rng: &mut fastrand::Rng) -> usize {
        let pages = self.platter.0.values_mut();
        let hit = pages.filter(|page| blocks.iter().any(|block| page[..] == block[..]));
        hit.map(|page| Arc::make_mut(page)[rng.usize(..PAGE_BYTES)] ^= 1 << rng.u8(..8)).count()
    }

    pub(super) fn safe(&self) -> Platter {
        self.after_power_loss.as_ref().unwrap_or(&self.platter).clone()
    }

    fn page(&self, index: usize) -> [u8; PAGE_BYTES] {
        let cached = self.cache.get(&index).and_then(|versions| versions.last());
        cached.map_or_else(|| self.flushed(index), |page| **page)
    }

    fn flushed(&self, index: usize) -> [u8; PAGE_BYTES] {
        let mut page = [0; PAGE_BYTES];
        match (self.platter.0.get(&index), &self.image) {
            (Some(kept), _) => page = **kept,
            (None, Some(image)) => image.read(index, &mut page),
            (None, None) => {}
        }
        page
    }
}

/// The pages that a byte range touches, each with the part touched.
fn pieces(offset: usize, length: usize) -> impl Iterator<Item = (usize, std::ops::Range<usize>)> {
    let end = offset + length;
    (offset / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |index| {
        let base = index * PAGE_BYTES;
        (index, offset.saturating_sub(base)..(end - base).min(PAGE_BYTES))
    })
}
