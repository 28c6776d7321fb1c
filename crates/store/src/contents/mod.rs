//! What a store holds: the map, the frozen images and the sets, as the records have made them.
//!
//! An image is the volume, except for the entries that it has kept from before an overwrite. So a
//! slot is shared only by views of the same block, and is free once none of them refers to it.

mod apply;
pub(crate) mod record;
mod wholesale;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block_map::BlockMap;
use crate::log::recovery::MAX_COUNT;
use crate::{BlockSet, Entry, ImageId, Set, View};

/// What a view has for one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    Zero,
    Slot(Entry),
    /// The peer still owes it.
    Missing,
    /// An image has no content for it, and never will.
    Lost,
}

/// What an image takes from the volume when a block there is overwritten.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Keeps {
    Everything,
    OwnBlocks,
    /// Dropped, and being swept from this block on. Until then it still holds its slots.
    Nothing(u32),
    /// The entries that it was made with. It takes nothing more from the volume.
    Excerpt,
}

struct Image {
    kept: BlockMap,
    keeps: Keeps,
}

/// All that is not a map or a set. A snapshot starts with it.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Scalars {
    ledger: Bytes,
    images_made: u64,
    last_write: u64,
    confirmed: u64,
    /// The blocks of each write after `confirmed`, oldest first.
    unconfirmed: VecDeque<(u64, Range<u32>)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Head {
    scalars: Scalars,
    images: Vec<(ImageId, Keeps)>,
}

impl Head {
    pub(crate) fn is_sound(&self, volume_blocks: u32) -> bool {
        let Scalars { images_made, last_write, ref unconfirmed, .. } = self.scalars;
        images_made.max(last_write) < MAX_COUNT
            && self.images.iter().all(|(id, _)| id.0 <= images_made)
            && unconfirmed.iter().all(|(_, blocks)| blocks.end <= volume_blocks)
    }
}

#[derive(Default)]
pub struct Contents {
    volume: BlockMap,
    images: BTreeMap<ImageId, Image>,
    /// Entries that no view has any more, each with the block that its sweep has reached. Like a
    /// dropped image, they hold their slots until then.
    discarded: Vec<(BlockMap, u32)>,
    sets: BTreeMap<Set, BlockSet>,
    scalars: Scalars,
    /// Slots that nothing refers to any more, for the store to collect.
    pub(crate) freed: Vec<u32>,
}

const ALL_BLOCKS: Range<u32> = 0..1 << 31;

fn set_in(sets: &BTreeMap<Set, BlockSet>, set: Set) -> &BlockSet {
    static EMPTY: BlockSet = BlockSet::new();
    sets.get(&set).unwrap_or(&EMPTY)
}

impl Contents {
    pub fn set(&self, set: Set) -> &BlockSet {
        set_in(&self.sets, set)
    }

    pub fn ledger(&self) -> &[u8] {
        &self.scalars.ledger
    }

    /// The number of the last mirrored write.
    pub fn last_write(&self) -> u64 {
        self.scalars.last_write
    }

    /// The number up to which the peer is known to have every write. Never past `last_write`.
    pub fn confirmed(&self) -> u64 {
        self.scalars.confirmed
    }

    /// The blocks of the mirrored writes that the peer has not confirmed.
    pub fn unconfirmed(&self) -> impl Iterator<Item = Range<u32>> + '_ {
        self.scalars.unconfirmed.iter().map(|(_, blocks)| blocks.clone())
    }

    /// The same, each with the number of its write.
    pub fn unconfirmed_writes(&self) -> impl Iterator<Item = (u64, Range<u32>)> + '_ {
        self.scalars.unconfirmed.iter().cloned()
    }

    pub fn images(&self) -> impl Iterator<Item = ImageId> + '_ {
        let held = |image: &Image| !matches!(image.keeps, Keeps::Nothing(_));
        self.images.iter().filter(move |(_, image)| held(image)).map(|(&id, _)| id)
    }

    pub(crate) fn is_dropped(&self, view: View) -> bool {
        let View::Image(id) = view else { return false };
        self.images.get(&id).is_some_and(|image| matches!(image.keeps, Keeps::Nothing(_)))
    }

    pub fn has_given_up_surroundings(&self, image: ImageId) -> bool {
        self.images.get(&image).is_some_and(|image| image.keeps == Keeps::OwnBlocks)
    }

    pub fn is_excerpt(&self, view: View) -> bool {
        let View::Image(id) = view else { return false };
        self.images.get(&id).is_some_and(|image| image.keeps == Keeps::Excerpt)
    }

    pub(crate) fn newest_image(&self) -> ImageId {
        ImageId(self.scalars.images_made)
    }

    pub fn place(&self, view: View, block: u32) -> Place {
        if self.set(Set::Missing(view)).contains(block) {
            return Place::Missing;
        }
        if let View::Image(id) = view {
            match self.images.get(&id) {
                Some(Image { keeps: Keeps::Nothing(_), .. }) | None => return Place::Lost,
                Some(_) if self.set(Set::Lost(id)).contains(block) => return Place::Lost,
                Some(image) => match image.kept.get(block) {
                    Some(entry) => return Place::Slot(entry),
                    None if image.keeps == Keeps::Excerpt => return Place::Zero,
                    None if self.set(Set::Blank(id)).contains(block) => return Place::Zero,
                    None => {}
                },
            }
        }
        self.volume.get(block).map_or(Place::Zero, Place::Slot)
    }

    /// The blocks of `range` for which [`Self::place`] is a slot, in order.
    pub fn slots_in(&self, view: View, range: Range<u32>, out: &mut Vec<(u32, Entry)>) {
        if let Some(kept) = self.kept(view).filter(|_| self.is_excerpt(view)) {
            return kept.visit(range, |block, entry| out.push((block, entry)));
        }
        let start = out.len();
        let mut push_if_current = |block, entry| {
            if self.place(view, block) == Place::Slot(entry) {
                out.push((block, entry));
            }
        };
        self.volume.visit(range.clone(), &mut push_if_current);
        if let Some(kept) = self.kept(view) {
            kept.visit(range, |block, entry| {
                if self.volume.get(block) != Some(entry) {
                    push_if_current(block, entry);
                }
            });
            out[start..].sort_unstable_by_key(|&(block, _)| block);
        }
    }

    /// Like [`Self::slots_in`] from `from` on, but stops at about `enough` entries. Returns the
    /// block to go on from, or `None` at the end.
    pub fn page(&self, view: View, from: u32, enough: usize) -> (Vec<(u32, Entry)>, Option<u32>) {
        let end_of = |map: &BlockMap| {
            let mut entries = Vec::new();
            let next = map.page(from, enough, &mut entries);
            entries.get(enough).map(|&(block, _)| block).or(next)
        };
        let volume = (!self.is_excerpt(view)).then_some(&self.volume);
        let next = volume.into_iter().chain(self.kept(view)).filter_map(end_of).min();
        let mut entries = Vec::new();
        self.slots_in(view, from..next.unwrap_or(ALL_BLOCKS.end), &mut entries);
        (entries, next)
    }

    /// The blocks of `range` that the volume has a slot for, be they missing or not.
    pub fn mapped(&self, range: Range<u32>) -> BlockSet {
        self.volume.blocks(range)
    }

    /// What the volume has for a block, even if that is outdated because the block is missing.
    pub fn underlying(&self, block: u32) -> Option<Entry> {
        self.volume.get(block)
    }

    /// The blocks of `range` in which the volume has moved on from the image.
    pub fn replaced(&self, image: ImageId, range: Range<u32>) -> BlockSet {
        let mut replaced = self.set(Set::Blank(image)).within(range.clone());
        if let Some(kept) = self.kept(View::Image(image)) {
            replaced.union_with(&kept.blocks(range));
        }
        replaced
    }

    /// The images that show the volume's block wherever they have none of their own.
    fn images_that_follow(&self) -> impl Iterator<Item = ImageId> + '_ {
        self.images().filter(|&id| !self.is_excerpt(View::Image(id)))
    }

    /// Any version of `block` that this store has with that checksum.
    pub fn find(&self, block: u32, checksum: u32) -> Option<Entry> {
        self.maps().filter_map(|map| map.get(block)).find(|entry| entry.checksum == checksum)
    }

    pub(crate) fn refers_to(&self, block: u32, entry: Entry) -> bool {
        self.maps().any(|map| map.get(block) == Some(entry))
    }

    pub(crate) fn maps(&self) -> impl Iterator<Item = &BlockMap> {
        let kept = self.images.values().map(|image| &image.kept);
        std::iter::once(&self.volume).chain(kept).chain(self.discarded.iter().map(|(map, _)| map))
    }

    fn kept(&self, view: View) -> Option<&BlockMap> {
        let View::Image(id) = view else { return None };
        self.images.get(&id).map(|image| &image.kept)
    }

    fn set_mut(&mut self, set: Set) -> &mut BlockSet {
        self.sets.entry(set).or_default()
    }

    pub(crate) fn can_sweep(&self) -> bool {
        !self.discarded.is_empty() || self.images.values().any(Image::can_sweep)
    }

    /// Frees one slice of what was discarded, or of what dropped images kept.
    pub(crate) fn sweep(&mut self) {
        const SLICE_BLOCKS: usize = 1024;
        let mut entries = Vec::new();
        let mut is_left = |map: &mut BlockMap, from: &mut u32| {
            while entries.len() < SLICE_BLOCKS {
                let Some(next) = map.pop_leaf(*from, &mut entries) else { return false };
                *from = next;
            }
            true
        };
        if !self.discarded.is_empty() {
            self.discarded.pop_if(|(map, from)| !is_left(map, from));
        } else if let Some((&id, image)) = self.images.iter_mut().find(|(_, it)| it.can_sweep())
            && let Keeps::Nothing(from) = &mut image.keeps
            && !is_left(&mut image.kept, from)
        {
            self.images.remove(&id);
        }
        entries.into_iter().for_each(|(block, entry)| self.free_if_unused(block, Some(entry)));
    }

    /// After recovery, free slots are worked out from what is left, so no sweep is needed.
    pub(crate) fn forget_dropped(&mut self) {
        self.images.retain(|_, image| !matches!(image.keeps, Keeps::Nothing(_)));
        self.discarded.clear();
        self.freed.clear();
    }

    /// Starts a scan of every map. With what is returned, the scans make a snapshot.
    pub(crate) fn begin_snapshot(&mut self) -> (Head, Vec<View>, Vec<(Set, BlockSet)>) {
        let images: Vec<_> = self.images().map(|id| (id, self.images[&id].keeps)).collect();
        let views: Vec<_> =
            images.iter().map(|&(id, _)| View::Image(id)).chain([View::Volume]).collect();
        for &view in &views {
            self.map_mut(view).expect("it was just listed").begin_scan();
        }
        let sets = self.sets.iter().filter(|(_, blocks)| !blocks.is_empty());
        let sets = sets.map(|(&set, blocks)| (set, blocks.clone())).collect();
        (Head { scalars: self.scalars.clone(), images }, views, sets)
    }

    pub(crate) fn from_head(head: Head) -> Contents {
        let image = |(id, keeps)| (id, Image { kept: BlockMap::default(), keeps });
        let images = head.images.into_iter().map(image).collect();
        Contents { images, scalars: head.scalars, ..Contents::default() }
    }

    pub(crate) fn map_mut(&mut self, view: View) -> Option<&mut BlockMap> {
        match view {
            View::Volume => Some(&mut self.volume),
            View::Image(id) => self.images.get_mut(&id).map(|image| &mut image.kept),
        }
    }
}

impl Image {
    fn can_sweep(&self) -> bool {
        matches!(self.keeps, Keeps::Nothing(_)) && !self.kept.is_scanning()
    }
}
