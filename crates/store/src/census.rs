//! Finding the slots that no map refers to, at start-up.
//!
//! An aged map names its slots in no order, so ticking each off in one large bitmap would miss the
//! cache every time. Instead they queue by region, and a region's queue is ticked off in one go.

use std::ops::Range;

use roaring::RoaringBitmap;

/// A bitmap of 512 KiB.
const REGION_SLOTS: u32 = 1 << 22;
const QUEUE_SLOTS: usize = 1 << 15;

#[derive(Default)]
pub(crate) struct Census {
    regions: Vec<Region>,
}

#[derive(Default)]
struct Region {
    /// Counted from the region's start, like the bits of `unused`.
    queue: Vec<u32>,
    /// Only as long as it has had to be.
    unused: Vec<u8>,
    last: Option<u32>,
    has_duplicate: bool,
}

impl Census {
    #[inline]
    pub(crate) fn add(&mut self, slot: u32) {
        let number = (slot / REGION_SLOTS) as usize;
        if number >= self.regions.len() {
            self.regions.resize_with(number + 1, Region::default);
        }
        let region = &mut self.regions[number];
        region.queue.push(slot % REGION_SLOTS);
        if region.queue.len() == QUEUE_SLOTS {
            region.tick_off();
        }
    }

    /// The slots that were not added, at least up to the last one that was, and that one. Returns
    /// `None` if any was added twice, or is not `allowed`.
    pub(crate) fn finish(self, allowed: Range<u32>) -> Option<(RoaringBitmap, Option<u32>)> {
        let (mut unused, mut last) = (RoaringBitmap::new(), None);
        for (start, mut region) in (0..=u32::MAX).step_by(REGION_SLOTS as usize).zip(self.regions) {
            region.tick_off();
            (!region.has_duplicate).then_some(())?;
            unused |= RoaringBitmap::from_lsb0_bytes(start, &region.unused);
            let covered = u32::try_from(region.unused.len() * 8).expect("at most a region");
            if covered < REGION_SLOTS {
                unused.insert_range(start + covered..=start + (REGION_SLOTS - 1));
            }
            last = region.last.map(|last| start + last).or(last);
        }
        let is_allowed = |last| allowed.contains(&last) && unused.contains_range(..allowed.start);
        last.is_none_or(is_allowed).then_some((unused, last))
    }
}

impl Region {
    #[inline(never)]
    fn tick_off(&mut self) {
        let Some(last) = self.queue.iter().copied().max().max(self.last) else { return };
        self.last = Some(last);
        self.unused.resize((last as usize / 8 + 1).next_power_of_two(), u8::MAX);
        // Reading it in order brings it into the cache far faster than the ticks would.
        if self.queue.len() == QUEUE_SLOTS {
            std::hint::black_box(self.unused.iter().step_by(64).fold(0, |all, byte| all | byte));
        }
        let (unused, mut again) = (&mut self.unused[..], 0);
        for slot in self.queue.drain(..) {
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

    fn census(slots: impl IntoIterator<Item = u32>) -> Option<(RoaringBitmap, Option<u32>)> {
        let mut census = Census::default();
        slots.into_iter().for_each(|slot| census.add(slot));
        census.finish(10..u32::MAX)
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
