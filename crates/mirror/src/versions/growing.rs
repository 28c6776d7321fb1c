//! The volume's size. It only grows, and belongs to no version: the new blocks are zeros in all of them.
//! So two disks of one volume agree by taking the larger, whatever either has written.

use twinvol_store::offset_of;

use super::catalogue::{MAX_LISTED, fingerprint};
use super::notes::{self, SIZES};
use super::sizes::Sizes;
use super::state::Versions;
use crate::api::{Act, Asker, CopyId, Notice};

impl Versions {
    pub(crate) fn size_bytes(&self) -> u64 {
        offset_of(self.volume_blocks)
    }

    pub(crate) fn size_of_copy(&self, id: CopyId) -> u64 {
        self.sizes.of_copy(&self.catalogue, id, self.volume_blocks)
    }

    /// Without the copies that have gone.
    pub(crate) fn sizes(&self) -> Option<Sizes> {
        let first_blocks = Some(self.sizes.first_blocks?);
        let listed = self.catalogue.copies().iter().map(|it| fingerprint(&it.listing));
        let copies = listed.filter_map(|it| Some((it, *self.sizes.copies.get(&it)?))).collect();
        Some(Sizes { first_blocks, copies })
    }

    /// Of two sizes for one thing, the smaller is the older.
    pub(crate) fn learn_sizes(&mut self, other: &Sizes) {
        let mut all = self.sizes().unwrap_or_default();
        all.first_blocks = all.first_blocks.into_iter().chain(other.first_blocks).min();
        for (&copy, &blocks) in other.copies.iter().take(MAX_LISTED) {
            all.copies.entry(copy).and_modify(|it| *it = blocks.min(*it)).or_insert(blocks);
        }
        if all != self.sizes {
            notes::save(self.log.store_mut(), SIZES, &all);
            self.sizes = all;
        }
    }

    /// An outdated or half-filled disk may be another volume's, and so may the size that it came with.
    pub(super) fn has_own_size(&self) -> bool {
        self.has_grown || !(self.memo().lacks_watermark() || self.ledger.empty)
    }

    /// For the memo.
    pub(super) fn growth_to_note(&mut self) -> Option<[u32; 2]> {
        if self.has_own_size() {
            self.noted_growth = self.sizes.first_blocks.map(|first| [first, self.volume_blocks]);
        }
        self.noted_growth
    }

    /// A new or restored disk may be from before a growth, and no client may be told that size.
    pub(super) fn regain_size(&mut self, [first_blocks, blocks]: [u32; 2]) {
        if (first_blocks..blocks).contains(&self.volume_blocks) {
            self.grow(blocks, None);
            self.learn_sizes(&Sizes { first_blocks: Some(first_blocks), ..Sizes::default() });
        }
    }

    /// Does nothing if it has so many blocks already.
    pub(crate) fn grow(&mut self, blocks: u32, asker: Option<Asker>) {
        let old = self.volume_blocks;
        if blocks <= old {
            return;
        }
        let copies = self.catalogue.copies().iter().map(|it| (fingerprint(&it.listing), old));
        self.learn_sizes(&Sizes { first_blocks: Some(old), copies: copies.collect() });
        self.log.store_mut().grow(blocks);
        self.has_grown = true;
        self.volume_blocks = blocks;
        self.save_memo();
        let size_bytes = self.size_bytes();
        self.audit(Act::Grow { asker, old_size_bytes: offset_of(old), size_bytes });
        self.notices.push(Notice::Grown { size_bytes });
    }
}
