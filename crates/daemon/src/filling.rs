//! How fast the store's data has grown lately, for the time that is left until the disk is full.

use std::collections::VecDeque;
use std::time::Duration;

const STEP: Duration = Duration::from_secs(60);
const STEPS: usize = 10;

#[derive(Default)]
pub(super) struct Filling {
    /// When, and how many bytes were used. Oldest first.
    samples: VecDeque<(Duration, u64)>,
}

impl Filling {
    pub(super) fn sample(&mut self, now: Duration, used_bytes: u64) {
        if self.samples.back().is_none_or(|&(then, _)| now >= then + STEP) {
            self.samples.push_back((now, used_bytes));
            self.samples.drain(..self.samples.len().saturating_sub(STEPS + 1));
        }
    }

    /// It counts from the lowest sample, so that a release hides no growth since.
    pub(super) fn bytes_per_hour(&self) -> Option<u64> {
        let (&(now, used), earlier) = (self.samples.back()?, self.samples.iter().rev().skip(1));
        let &(then, before) = earlier.min_by_key(|(_, used)| used)?;
        Some(used.saturating_sub(before).saturating_mul(3600) / (now - then).as_secs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_that_of_the_last_minutes_even_after_a_release() {
        let (mut filling, mut used, mut now) = (Filling::default(), 1 << 40, Duration::ZERO);
        let mut after = |seconds: u64, bytes_per_second: i64| {
            for _ in 0..seconds {
                now += Duration::from_secs(1);
                used = u64::saturating_add_signed(used, bytes_per_second);
                filling.sample(now, used);
            }
            filling.bytes_per_hour()
        };
        assert_eq!(after(30, 5), None);
        assert_eq!(after(3600, 5), Some(5 * 3600));
        assert_eq!(after(700, 1000), Some(1000 * 3600));
        after(1, -1 << 30);
        assert_eq!(after(130, 7), Some(7 * 3600));
        assert_eq!(after(700, 0), Some(0));
    }
}
