//! The least time that a read has taken of late. A queue adds to every other measure of a disk's latency.

use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Quickest {
    /// Of this period, and of the last that had any.
    least: [Option<Duration>; 2],
    period_ends: Duration,
}

impl Quickest {
    pub(super) fn note(&mut self, now: Duration, took: Duration) {
        if now >= self.period_ends {
            (self.least, self.period_ends) = ([None, self.least[0]], now + PERIOD);
        }
        self.least[0] = Some(self.least[0].map_or(took, |it| it.min(took)));
    }

    pub(crate) fn get(&self) -> Duration {
        self.least.into_iter().flatten().min().unwrap_or_default()
    }
}
