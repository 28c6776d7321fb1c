//! What each [`Record`] does to the contents, while running and at recovery alike.

use std::ops::Range;

use super::{ALL_BLOCKS, Contents, Image, Keeps, set_in};
use crate::block_map::BlockMap;
use crate::{BlockSet, Entry, Mark, Record, Set, SetOp, View};

impl Contents {
    pub(crate) fn apply(&mut self, record: &Record) {
        match record {
            &Record::Put { block, entry, mark } => {
                let view = self.mark(block..block + 1, mark);
                self.replace(view, block, Some(entry));
            }
            Record::Zero { blocks, mark } => {
                self.note_zeroed(blocks, *mark);
                blocks.ranges().for_each(|run| self.zero(run, *mark));
            }
            Record::NextWrite => self.scalars.last_write += 1,
            &Record::Confirm(number) => {
                let scalars = &mut self.scalars;
                scalars.confirmed = number.min(scalars.last_write);
                let confirmed = scalars.unconfirmed.partition_point(|(write, _)| *write <= number);
                scalars.unconfirmed.drain(..confirmed);
            }
            Record::DoubtUnconfirmed => {
                for (_, blocks) in std::mem::take(&mut self.scalars.unconfirmed) {
                    self.set_mut(Set::Doubt).insert_range(blocks);
                }
            }
            &Record::Renumber { last_write, confirmed } => {
                (self.scalars.last_write, self.scalars.confirmed) = (last_write, confirmed);
            }
            Record::Edit { set, op, blocks } => self.combine(*set, *op, blocks),
            &Record::Combine { set, op, with } => self.combine(set, op, &self.set(with).clone()),
            Record::Freeze => self.freeze(),
            &Record::GoBack(image) => self.go_back(image),
            Record::Excerpt(blocks) => {
                self.scalars.images_made += 1;
                let (id, mut kept) = (self.newest_image(), BlockMap::default());
                for run in blocks.ranges() {
                    self.volume.visit(run, |block, entry| _ = kept.set(block, Some(entry)));
                }
                self.images.insert(id, Image { kept, keeps: Keeps::Excerpt });
                *self.set_mut(Set::Own(id)) = blocks.clone();
            }
            &Record::Drop(id) => {
                self.images.entry(id).and_modify(|image| image.keeps = Keeps::Nothing(0));
                self.sets.remove(&Set::Missing(View::Image(id)));
                for set in [Set::Own, Set::Lost, Set::Blank, Set::Unread, Set::Zeroed] {
                    self.sets.remove(&set(id));
                }
            }
            &Record::GiveUpSurroundings(id) => self.give_up_surroundings(id),
            &Record::Revert { image, changed } => {
                let replaced = self.replaced(image, ALL_BLOCKS);
                for block in replaced.iter() {
                    let entry = self.kept(View::Image(image)).and_then(|kept| kept.get(block));
                    self.replace(View::Volume, block, entry);
                }
                *self.set_mut(changed) = replaced;
            }
            Record::Ledger(ledger) => self.scalars.ledger = ledger.clone(),
        }
    }

    /// Marks the blocks, which are then no longer missing. Returns the view that the write goes to.
    fn mark(&mut self, blocks: Range<u32>, mark: Mark) -> View {
        let view = match mark {
            Mark::Mirrored => {
                self.scalars.unconfirmed.push_back((self.scalars.last_write, blocks.clone()));
                View::Volume
            }
            Mark::Alone => {
                self.set_mut(Set::Changed).insert_range(blocks.clone());
                View::Volume
            }
            Mark::Resync(view) => view,
        };
        self.sets.entry(Set::Missing(view)).and_modify(|missing| missing.remove_range(blocks));
        view
    }

    /// Not in [`Set::Blank`], since going back takes time for each block of that, and one trim of
    /// free space can cover most of the volume.
    fn note_zeroed(&mut self, blocks: &BlockSet, mark: Mark) {
        if matches!(mark, Mark::Resync(View::Image(_))) {
            return;
        }
        let owed = self.set(Set::Missing(View::Volume)).intersection(blocks);
        if !owed.is_empty() {
            for id in Vec::from_iter(self.images_that_follow()) {
                self.set_mut(Set::Zeroed(id)).union_with(&owed);
            }
        }
    }

    fn zero(&mut self, blocks: Range<u32>, mark: Mark) {
        let view = self.mark(blocks.clone(), mark);
        let mut mapped = Vec::new();
        let map = self.kept(view).unwrap_or(&self.volume);
        map.visit(blocks.clone(), |block, _| mapped.push(block));
        mapped.into_iter().for_each(|block| self.replace(view, block, None));
        if let View::Image(id) = view {
            self.set_mut(Set::Blank(id)).insert_range(blocks);
        }
    }

    pub(super) fn replace(&mut self, view: View, block: u32, entry: Option<Entry>) {
        let Some(map) = self.map_mut(view) else { return };
        let old = map.set(block, entry);
        match view {
            View::Volume => self.keep_for_images(block, old),
            View::Image(id) => _ = self.set_mut(Set::Blank(id)).remove(block),
        }
        self.free_if_unused(block, old);
    }

    /// The volume's entry `old` has been replaced. Each image that still shared it keeps it now.
    pub(super) fn keep_for_images(&mut self, block: u32, old: Option<Entry>) {
        for (&id, image) in &mut self.images {
            let is_in = |set| set_in(&self.sets, set).contains(block);
            if matches!(image.keeps, Keeps::Nothing(_) | Keeps::Excerpt)
                || [Set::Missing(View::Image(id)), Set::Lost(id), Set::Blank(id)]
                    .into_iter()
                    .any(is_in)
                || image.kept.get(block).is_some()
            {
                continue;
            }
            if old.is_none() {
                self.sets.entry(Set::Blank(id)).or_default().insert(block);
            } else if image.keeps == Keeps::Everything || is_in(Set::Own(id)) {
                image.kept.set(block, old);
            } else {
                self.sets.entry(Set::Lost(id)).or_default().insert(block);
            }
        }
    }

    pub(super) fn free_if_unused(&mut self, block: u32, old: Option<Entry>) {
        if let Some(old) = old.filter(|&old| !self.refers_to(block, old)) {
            self.freed.push(old.slot());
        }
    }

    pub(super) fn combine(&mut self, set: Set, op: SetOp, with: &BlockSet) {
        let set = self.set_mut(set);
        match op {
            SetOp::Assign => *set = with.clone(),
            SetOp::Union => set.union_with(with),
            SetOp::Subtract => set.subtract(with),
            SetOp::Intersect => *set = set.intersection(with),
        }
    }

    pub(super) fn freeze(&mut self) {
        self.scalars.images_made += 1;
        let id = self.newest_image();
        self.images.insert(id, Image { kept: BlockMap::default(), keeps: Keeps::Everything });
        *self.set_mut(Set::Lost(id)) = self.set(Set::Missing(View::Volume)).clone();
    }
}
