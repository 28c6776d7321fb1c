//! Which blocks a load touches.

use std::ops::Range;

use fastrand::Rng;

/// The exponent of the skewed traffic: the same as fio's `zipf:1.1`.
const ZIPF_EXPONENT: f64 = 1.1;

/// Places are counted in requests: a pattern for 1 MiB requests has a place every 1 MiB.
#[derive(Clone, Debug)]
pub(crate) enum Pattern {
    /// Anywhere in the volume, with equal chance.
    Uniform,
    /// Zipf-distributed, with the popular places scattered over the volume.
    Skewed,
    /// With equal chance among these places of [`scatter`]: bounds the disk space.
    WorkingSet(Range<u64>),
    /// These places of [`scatter`], once each. The load then ends.
    Scattered(Range<u64>),
    /// So many places of [`scatter`], in turn, round and round.
    Cycling(u64),
    /// The whole volume in order, once. The load then ends.
    Sequential,
}

/// One lane's share of a pattern. No two lanes are given the same place.
pub(super) struct Places {
    pattern: Pattern,
    places: u64,
    lane: u64,
    lanes: u64,
    drawn: u64,
    rng: Rng,
}

impl Places {
    pub(super) fn new(pattern: Pattern, places: u64, lane: usize, lanes: usize) -> Self {
        let (lane, lanes) = (lane as u64, lanes as u64);
        let drawn = if let Pattern::Cycling(count) = pattern { fastrand::u64(..count) } else { 0 };
        Places { pattern, places, lane, lanes, drawn, rng: Rng::new() }
    }

    /// One of those that [`Pattern::Skewed`] gives this lane, with equal chance.
    pub(super) fn any(&mut self) -> u64 {
        scatter(self.random_below(self.places), self.places)
    }

    fn random_below(&mut self, limit: u64) -> u64 {
        self.rng.u64(..limit / self.lanes) * self.lanes + self.lane
    }

    /// Inverts the continuous approximation of Zipf's distribution.
    #[expect(clippy::cast_possible_truncation, reason = "rounds a rank down")]
    fn zipf_rank(&mut self) -> u64 {
        let ranks = self.places / self.lanes;
        let power = 1.0 - ZIPF_EXPONENT;
        let tail = ((ranks + 1) as f64).powf(power);
        let rank = (1.0 - self.rng.f64() * (1.0 - tail)).powf(1.0 / power) as u64;
        (rank.clamp(1, ranks) - 1) * self.lanes + self.lane
    }
}

impl Iterator for Places {
    type Item = u64;

    fn next(&mut self) -> Option<u64> {
        let turn = self.drawn * self.lanes + self.lane;
        self.drawn += 1;
        let places = self.places;
        match self.pattern.clone() {
            Pattern::Uniform => Some(self.random_below(places)),
            Pattern::Skewed => Some(scatter(self.zipf_rank(), places)),
            Pattern::WorkingSet(range) => {
                Some(scatter(range.start + self.random_below(range.end - range.start), places))
            }
            Pattern::Scattered(range) => {
                let index = range.start + turn;
                (index < range.end).then(|| scatter(index, places))
            }
            Pattern::Cycling(count) => Some(scatter(turn % (count - count % self.lanes), places)),
            Pattern::Sequential => (turn < places).then_some(turn),
        }
    }
}

/// A fixed permutation of `0..places` that looks random, so that millions of distinct scattered
/// blocks can be written and checked without a list of them.
pub(crate) fn scatter(index: u64, places: u64) -> u64 {
    assert!(index < places);
    let bits = places.next_power_of_two().trailing_zeros();
    let mask = (1 << bits) - 1;
    let mut place = index;
    // Each step is a bijection on `bits` bits; walking on until back in range keeps it one.
    loop {
        for odd in [0x9e37_79b9_7f4a_7c15_u64, 0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb] {
            place = place.wrapping_add(1).wrapping_mul(odd) & mask;
            place ^= place >> (bits / 2 + 1);
        }
        if place < places {
            return place;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_between_them_cover_a_scattered_range_exactly_once() {
        for places in [1, 2, 1000, 4096] {
            let share = |lane| Places::new(Pattern::Scattered(0..places), places, lane, 3);
            let mut all: Vec<u64> = (0..3).flat_map(share).collect();
            all.sort_unstable();
            assert_eq!(all, Vec::from_iter(0..places));
        }
    }

    #[test]
    fn skewed_traffic_has_a_hot_set_and_a_long_tail() {
        let places = 1 << 30;
        let hot: Vec<u64> = (0..100).map(|rank| scatter(rank, places)).collect();
        let draws = Places::new(Pattern::Skewed, places, 0, 1).take(20_000);
        let hits = draws.filter(|place| hot.contains(place)).count();
        // (1 - 101^-0.1) / (1 - 2^-3) = 42%, and the bounds are 14 deviations away.
        assert!((7_400..9_400).contains(&hits), "{hits}");
    }
}
