//! The two records that can change millions of blocks at once. The node is silent while it applies
//! one, so they work on whole sets and leaves, and leave the freeing of slots to the sweep.

use super::{ALL_BLOCKS, Contents, Keeps};
use crate::block_map::BlockMap;
use crate::{BlockSet, ImageId, Set, SetOp, View};

impl Contents {
    /// What the volume had and what the image kept trade places, so it needs no new memory.
    pub(super) fn go_back(&mut self, image: ImageId) {
        if !self.images().any(|held| held == image) {
            return self.freeze();
        }
        let replaced = self.replaced(image, ALL_BLOCKS);
        for other in Vec::from_iter(self.images_that_follow().filter(|&id| id != image)) {
            for block in self.shared_with_volume(other, &replaced).iter() {
                self.keep_for_images(block, self.volume.get(block));
            }
        }

        let kept = &mut self.images.get_mut(&image).expect("it is held").kept;
        let blank = self.volume.exchange(kept, &replaced);
        // Its scan, if any, has noted all that it kept, since all of that has just been changed.
        let mut set_aside = kept.take_all();
        self.sets.remove(&Set::Blank(image));

        self.freeze();
        let aside = self.newest_image();
        let lost = self.set(Set::Lost(aside)).intersection(&replaced);
        self.discard(set_aside.split_off(&lost));
        self.images.get_mut(&aside).expect("it was just made").kept = set_aside;
        *self.set_mut(Set::Blank(aside)) = blank.without(&lost);
        *self.set_mut(Set::Own(aside)) = replaced;
    }

    /// Those of `blocks` for which the image has nothing of its own yet. They are usually few: an
    /// image that is older than a change has already kept what that replaced.
    fn shared_with_volume(&self, image: ImageId, blocks: &BlockSet) -> BlockSet {
        let shared = blocks.clone().without(self.set(Set::Missing(View::Image(image))));
        let shared = shared.without(self.set(Set::Lost(image)));
        shared.without(&self.replaced(image, ALL_BLOCKS))
    }

    pub(super) fn give_up_surroundings(&mut self, id: ImageId) {
        let Some(image) = self.images.get_mut(&id) else { return };
        image.keeps = Keeps::OwnBlocks;
        let missing = Set::Missing(View::Image(id));
        let unneeded = image.kept.blocks(ALL_BLOCKS).without(self.set(Set::Own(id)));
        let taken = self.images.get_mut(&id).expect("it is held").kept.split_off(&unneeded);
        self.discard(taken);
        self.combine(Set::Unread(id), SetOp::Intersect, &self.set(Set::Own(id)).clone());
        let given_up = self.set(missing).clone().without(self.set(Set::Own(id))).union(&unneeded);
        self.set_mut(missing).subtract(&given_up);
        self.set_mut(Set::Blank(id)).subtract(&given_up);
        self.set_mut(Set::Lost(id)).union_with(&given_up);
    }

    fn discard(&mut self, entries: BlockMap) {
        self.discarded.push((entries, 0));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::num::NonZeroU32;

    use super::*;
    use crate::block_map::Tables;
    use crate::{Entry, Mark, Record};

    /// Leaves that are dense, sparse, and close to the edge between the two, and another chunk.
    const BLOCKS: [std::ops::Range<u32>; 2] = [0..9000, (1 << 20) - 100..(1 << 20) + 100];

    /// Several images of different ages, with every kind of set.
    fn history(seed: u64) -> Contents {
        let (mut rng, mut contents) = (fastrand::Rng::with_seed(seed), Contents::default());
        let mut slots = (1..).filter_map(NonZeroU32::new);
        for _ in 0..40 {
            let area = &BLOCKS[usize::from(rng.u8(..4) == 0)];
            let start = rng.u32(area.clone());
            let (end, sparseness) = (area.end.min(start + rng.u32(..6000)), rng.u32(1..4).pow(3));
            let blocks = BlockSet::from_iter((start..end).filter(|_| rng.u32(..sparseness) == 0));
            let image = rng.choice(Vec::from_iter(contents.images()));
            let add = |set| Record::Edit { set, op: SetOp::Union, blocks: blocks.clone() };
            let record = match (rng.u8(..16), image) {
                (0 | 1, _) => Record::Freeze,
                (2 | 3, _) => Record::Zero { blocks, mark: Mark::Alone },
                (4, _) => add(Set::Missing(View::Volume)),
                (5, Some(image)) => add(Set::Missing(View::Image(image))),
                (6, Some(image)) => add(Set::Own(image)),
                (7, Some(image)) if rng.bool() => Record::GiveUpSurroundings(image),
                (8, _) if rng.bool() => Record::Excerpt(blocks),
                _ => {
                    for (block, slot) in blocks.iter().zip(&mut slots) {
                        let entry = Entry { slot, checksum: 0 };
                        contents.apply(&Record::Put { block, entry, mark: Mark::Alone });
                    }
                    continue;
                }
            };
            contents.apply(&record);
        }
        contents
    }

    /// Every view, every set that outlives the change, and the slots that were freed.
    fn assert_same(mut quick: Contents, mut plain: Contents) {
        let views = |of: &Contents| Vec::from_iter(of.images().map(View::Image));
        assert_eq!(views(&quick), views(&plain));
        for view in views(&quick).into_iter().chain([View::Volume]) {
            for block in BLOCKS.into_iter().flatten() {
                assert_eq!(quick.place(view, block), plain.place(view, block), "{view:?} {block}");
            }
        }
        for set in quick.sets.keys().chain(plain.sets.keys()) {
            assert!(quick.set(*set).iter().eq(plain.set(*set).iter()), "{set:?}");
        }
        let [quick, plain] = [&mut quick, &mut plain].map(|contents| {
            while contents.can_sweep() {
                contents.sweep();
            }
            let freed = BTreeSet::from_iter(&contents.freed);
            assert_eq!(freed.len(), contents.freed.len(), "a slot was freed twice");
            freed
        });
        assert_eq!(quick, plain);
    }

    /// Two of the same, and one of their images. Every other seed has a snapshot under way.
    fn twins() -> impl Iterator<Item = (Contents, Contents, ImageId)> {
        (0..60).filter_map(|seed| {
            let (mut quick, plain) = (history(seed), history(seed));
            let images = plain.images().filter(|&id| !plain.is_excerpt(View::Image(id)));
            let image = fastrand::Rng::with_seed(seed).choice(Vec::from_iter(images))?;
            if seed % 2 == 0 {
                quick.begin_snapshot();
            }
            Some((quick, plain, image))
        })
    }

    /// Ends the scans, which must have seen the maps as they were before the change.
    fn assert_scans_saw(quick: &mut Contents, before: &mut Contents) {
        for view in Vec::from_iter(before.images().map(View::Image).chain([View::Volume])) {
            let (scanned, before) = (quick.map_mut(view).unwrap(), before.map_mut(view).unwrap());
            if scanned.is_scanning() {
                let mut seen = BlockMap::default();
                while scanned.scan_leaf(|index, bytes| {
                    assert!(seen.load_leaf(index, bytes, 1 << 30, &mut Tables::made_by(0)));
                }) {}
                assert!(BLOCKS.into_iter().flatten().all(|at| seen.get(at) == before.get(at)));
            }
        }
    }

    #[test]
    fn going_back_does_what_replacing_each_block_would() {
        for (mut quick, mut plain, image) in twins() {
            quick.apply(&Record::GoBack(image));
            assert_scans_saw(&mut quick, &mut plain);
            plain.apply(&Record::Freeze);
            plain.apply(&Record::Revert { image, changed: Set::Own(plain.newest_image()) });
            for block in BLOCKS.into_iter().flatten() {
                let view = View::Image(image);
                assert_eq!(quick.place(view, block), plain.place(view, block), "{block}");
            }
            quick.apply(&Record::Drop(image));
            plain.apply(&Record::Drop(image));
            assert_same(quick, plain);
        }
    }

    #[test]
    fn giving_up_surroundings_does_what_dropping_each_block_would() {
        for (mut quick, mut plain, id) in twins() {
            quick.apply(&Record::GiveUpSurroundings(id));
            assert_scans_saw(&mut quick, &mut plain);
            let view = View::Image(id);
            for block in BLOCKS.into_iter().flatten() {
                let is_kept = plain.images[&id].kept.get(block).is_some();
                if !plain.set(Set::Own(id)).contains(block)
                    && (plain.set_mut(Set::Missing(view)).remove(block) || is_kept)
                {
                    plain.set_mut(Set::Lost(id)).insert(block);
                    plain.replace(view, block, None);
                }
            }
            assert_same(quick, plain);
        }
    }
}
