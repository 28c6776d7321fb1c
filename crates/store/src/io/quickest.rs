//! The least time that a read has taken of late. A queue adds to every other measure of a disk's latency.
//!
//! A queue that never empties adds to this one too, and the sweep would answer it with a longer queue. So the
//! quickest read is forgotten only after one that found the disk idle.

use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Quickest {
    /// Of this period, and of the last that had any.
    least: [Option<Duration>; 2],
    period_ends: Duration,
    /// When a read was last issued with no other operation under way.
    pub(super) idle_at: Duration,
}

impl Quickest {
    pub(super) fn note(&mut self, issued: Duration, now: Duration) {
        let took = now.saturating_sub(issued);
        if now >= self.period_ends && issued == self.idle_at {
            (self.least, self.period_ends) = ([None, self.least[0]], now + PERIOD);
        }
        self.least[0] = Some(self.least[0].map_or(took, |it| it.min(took)));
    }

    pub(crate) fn get(&self) -> Duration {
        self.least.into_iter().flatten().min().unwrap_or_default()
    }
}
