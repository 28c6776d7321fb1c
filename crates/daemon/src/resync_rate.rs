//! How fast the remainder of a resync shrinks, smoothed over a few seconds, and whether it shrinks at all.

use std::time::Duration;

use twinvol_host::units;

/// The remainder must shrink within this, whatever flaps add to it meanwhile.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct ResyncRate {
    /// The previous sample: when, and how many blocks remained.
    last: Option<(Duration, u64)>,
    pub(super) bytes_per_second: Option<u64>,
    /// The least that has remained, since when, and when the resync was last seen.
    least: Option<(u64, Duration, Duration)>,
}

impl ResyncRate {
    /// At this pace it will never end.
    pub(super) fn is_stalled(&self) -> bool {
        self.last.is_some() && self.least.is_some_and(|(_, since, seen)| seen >= since + PATIENCE)
    }

    /// The resync has ended, or an operator has paused it.
    pub(super) fn excuse(&mut self) {
        self.least = None;
    }

    /// `remaining_blocks` is `None` while there is no resync.
    pub(super) fn sample(&mut self, now: Duration, remaining_blocks: Option<u64>) {
        let rate = self.last.zip(remaining_blocks).map(|((then, before), remaining)| {
            let millis = u64::try_from((now - then).as_millis()).unwrap_or(u64::MAX);
            let rate = units::block_bytes(before.saturating_sub(remaining)) * 1000 / millis.max(1);
            rate.midpoint(self.bytes_per_second.unwrap_or(rate))
        });
        self.bytes_per_second = rate;
        self.last = remaining_blocks.map(|remaining| (now, remaining));
        if let Some(remaining) = remaining_blocks {
            let stands = |&(least, _, seen): &_| remaining >= least && now < seen + PATIENCE;
            let (least, since, _) = self.least.filter(stands).unwrap_or((remaining, now, now));
            self.least = Some((least, since, now));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first second of twenty minutes in which it is called stalled.
    fn stalls_at(remaining: impl Fn(u64) -> Option<u64>) -> Option<u64> {
        let mut rate = ResyncRate::default();
        (0..1200).find(|&second| {
            rate.sample(Duration::from_secs(second), remaining(second));
            rate.is_stalled()
        })
    }

    #[test]
    fn a_resync_is_stalled_if_it_stands_still_or_flaps_add_more_than_it_fetches() {
        assert_eq!(stalls_at(|second| Some(5000 - second)), None);
        assert_eq!(stalls_at(|second| Some(5000 - second.min(100))), Some(400));
        let flapping = |second| (second % 20 < 10).then(|| 5000 + second / 20 * 50 - second % 20);
        assert_eq!(stalls_at(flapping), Some(309));
        let after_long_cut = |second| match second {
            ..100 => Some(500 - second),
            100..500 => None,
            _ => Some(9000 - second),
        };
        assert_eq!(stalls_at(after_long_cut), None);
    }
}
