//! Finding the slots that no map refers to.
//!
//! An aged map names its slots in no order, so ticking each off in one large bitmap would miss the
//! cache every time. Instead they queue by region, and a region's queue is ticked off in one go.

use std::ops::Range;
use std::sync::Mutex;

use roaring::RoaringBitmap;

use crate::older::contents::Contents;

/// A bitmap of 512 KiB.
const REGION_SLOTS: u32 = 1 << 22;
const REGIONS: usize = (u32::MAX / REGION_SLOTS) as usize + 1;
const QUEUE_SLOTS: usize = 1 << 14;
/// The threads take the volume in turns of this many blocks.
const TURN_BLOCKS: u32 = 1 << 25;

pub(crate) struct Census {
    regions: Vec<Mutex<Region>>,
}

/// Its slots are counted from its own start.
#[derive(Default)]
struct Region {
    /// A bit for each slot. Only as long as it has had to be.
    unused: Vec<u8>,
    last: Option<u32>,
    has_duplicate: bool,
}

impl Census {
    /// The number of threads, this one included, makes no difference to the result.
    pub(crate) fn of(contents: &Contents, threads: u32) -> Census {
        let census = Census { regions: (0..REGIONS).map(|_| Mutex::default()).collect() };
        let share = |thread| {
            let starts = (thread * TURN_BLOCKS..1 << 31).step_by((threads * TURN_BLOCKS) as usize);
            census.count(contents, starts.map(|start| start..start + TURN_BLOCKS));
        };
        std::thread::scope(|scope| {
            (1..threads).for_each(|thread| _ = scope.spawn(move || share(thread)));
            share(0);
        });
        census
    }

    fn count(&self, contents: &Contents, turns: impl Iterator<Item = Range<u32>>) {
        let mut queues = vec![Vec::new(); REGIONS];
        let tick_off = |region: usize, queue: &mut Vec<u32>| {
            self.regions[region].lock().expect("no other thread has failed").tick_off(queue);
        };
        for blocks in turns {
            contents.visit_slots(blocks, |slot| {
                let region = (slot.index() / REGION_SLOTS) as usize;
                queues[region].push(slot.index() % REGION_SLOTS);
                if queues[region].len() == QUEUE_SLOTS {
                    tick_off(region, &mut queues[region]);
                }
            });
        }
        queues.iter_mut().enumerate().for_each(|(region, queue)| tick_off(region, queue));
    }

    /// The unused slots, at least up to the last used one, and that one. Returns `None` if any
    /// holds two different things, or is not `allowed`.
    pub(crate) fn finish(self, allowed: Range<u32>) -> Option<(RoaringBitmap, Option<u32>)> {
        let (mut unused, mut last, mut covered) = (RoaringBitmap::new(), None, 0);
        for (start, region) in (0..=u32::MAX).step_by(REGION_SLOTS as usize).zip(self.regions) {
            let region = region.into_inner().ok().filter(|region| !region.has_duplicate)?;
            let Some(region_last) = region.last else { continue };
            unused.insert_range(covered..start);
            unused |= RoaringBitmap::from_lsb0_bytes(start, &region.unused);
            last = Some(start + region_last);
            covered = (start + region_last).saturating_add(1);
        }
        let is_allowed = |last| allowed.contains(&last) && unused.contains_range(..allowed.start);
        last.is_none_or(is_allowed).then_some((unused, last))
    }
}

impl Region {
    fn tick_off(&mut self, queue: &mut Vec<u32>) {
        let Some(last) = queue.iter().copied().max().max(self.last) else { return };
        self.last = Some(last);
        self.unused.resize((last as usize / 8 + 1).next_power_of_two(), u8::MAX);
        let (unused, mut again) = (&mut self.unused[..], 0);
        // Reading it in order brings it into the cache far faster than the ticks would.
        std::hint::black_box(unused.iter().step_by(64).fold(0, |all, byte| all | byte));
        for slot in queue.drain(..) {
            let (byte, bit) = (&mut unused[slot as usize / 8], 1 << (slot % 8));
            again |= !*byte & bit;
            *byte &= !bit;
        }
        self.has_duplicate |= again != 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::older::block_map::{Entry, Slot};
    use crate::{Mark, Record};

    fn census(slots: impl IntoIterator<Item = u32>) -> Option<(RoaringBitmap, Option<u32>)> {
        let mut contents = Contents::default();
        for (block, slot) in (0..).step_by(1000).zip(slots) {
            let entry = Entry { slot: Slot::at(slot), checksum: 0 };
            contents.apply(&Record::Put {
                version: contents.volume(),
                block,
                entry,
                mark: Mark::Alone,
            });
        }
        Census::of(&contents, 3).finish(10..u32::MAX)
    }

    #[test]
    fn finds_exactly_the_unused_slots_and_refuses_a_doubled_or_forbidden_one() {
        let mut rng = fastrand::Rng::with_seed(3);
        let last = 3 * REGION_SLOTS + 5;
        let near_an_edge = (0..200_000).map(|_| REGION_SLOTS - 400_000 + rng.u32(..500_000));
        let used: RoaringBitmap = near_an_edge.chain([10, last]).collect();
        let mut slots = Vec::from_iter(&used);
        rng.shuffle(&mut slots);

        let (unused, found) = census(slots.clone()).unwrap();
        assert_eq!(found, Some(last));
        assert!(unused.is_disjoint(&used) && (unused | used).contains_range(..=last));
        for wrong in [slots[0], 9, u32::MAX] {
            assert_eq!(census(slots.iter().copied().chain([wrong])), None, "{wrong}");
        }
    }
}
