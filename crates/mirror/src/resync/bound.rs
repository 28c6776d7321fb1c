//! How long a write may take beside a resync before it is *late*, and how many may be late.
//!
//! Both are learnt from writes that had next to no resync beside them, so that a resync answers only for the
//! delay that it adds. journal/lulls.md has the figures.

use std::collections::VecDeque;
use std::time::Duration;

/// From the start of its mirroring until both disks have it. The memo and the sockets come on top, and a
/// client should see no more than 5 ms.
const GOAL: Duration = Duration::from_millis(3);
/// A write that takes this long, and so many times the quickest, has mostly stood in a queue.
const QUEUED: (Duration, u32) = (Duration::from_millis(40), 8);
const QUICKEST_KEPT: Duration = Duration::from_secs(600);
/// Shares of an epoch's writes count in these parts.
pub(super) const ALL: i32 = 1 << 16;
/// The tail of the writes. So many may be late that otherwise would not.
const TAIL: i32 = ALL / 100;
/// The share that is late anyway is a mean of about so many epochs.
const SHARES: i32 = 128;

/// The writes that ended in one epoch.
#[derive(Clone, Copy, Default)]
pub(super) struct Tally {
    pub(super) slowest: Option<Duration>,
    writes: u32,
    /// One that took twice the bound counts twice.
    late: u32,
}

impl Tally {
    pub(super) fn add(&mut self, latency: Duration, bound: &Bound) {
        self.slowest = self.slowest.max(Some(latency));
        self.writes = self.writes.saturating_add(1);
        let lateness = u32::from(latency > bound.get()) + u32::from(latency > 2 * bound.get());
        self.late = self.late.saturating_add(lateness);
    }

    pub(super) fn late_share(&self) -> i32 {
        let share = i64::from(ALL) * i64::from(self.late) / i64::from(self.writes.max(1));
        i32::try_from(share).expect("no write counts more than twice")
    }
}

/// The slowest write of each of the last few epochs.
#[derive(Default)]
struct Slowest(VecDeque<Duration>);

impl Slowest {
    const KEPT: usize = 16;

    /// Returns the *usual*: what a quarter of them exceed. A stall does not move that, however long it is.
    fn add(&mut self, slowest: Duration) -> Duration {
        self.0.truncate(Slowest::KEPT - 1);
        self.0.push_front(slowest);
        let mut sorted = Vec::from(self.0.clone());
        *sorted.select_nth_unstable((self.0.len() - 1) * 3 / 4).1
    }
}

/// It outlives a link. Where the disks or the link miss the goal by themselves, a resync may double the usual.
#[derive(Default)]
pub(crate) struct Bound {
    learnt: Duration,
    in_lulls: Slowest,
    /// Some delay outlasts a lull, such as a backlog or a disk's full cache. The bound would follow that without
    /// end, so it stays within a quarter more than the usual of the times when the resync could go no slower.
    at_least_pace: Slowest,
    ceiling: Option<Duration>,
    /// The least that a write has taken, and until when that counts.
    quickest: (Duration, Duration),
    late_anyway: i32,
    shares: i32,
}

impl Bound {
    /// Takes the writes of a lull. `is_least_pace`: there was no more resync before it either.
    pub(super) fn learn(&mut self, tally: Tally, is_least_pace: bool) {
        let Some(slowest) = tally.slowest else { return };
        self.count_as_late_anyway(tally);
        if is_least_pace || self.ceiling.is_none() {
            self.ceiling = Some(self.at_least_pace.add(slowest) * 5 / 4);
        }
        self.learnt = 2 * self.in_lulls.add(slowest).min(self.ceiling.unwrap_or_default());
    }

    pub(super) fn count_as_late_anyway(&mut self, tally: Tally) {
        if tally.slowest.is_some() && !self.in_lulls.0.is_empty() {
            self.shares = SHARES.min(self.shares + 1);
            self.late_anyway += (tally.late_share() - self.late_anyway) / self.shares;
        }
    }

    /// Takes any write.
    pub(super) fn note(&mut self, now: Duration, latency: Duration) {
        if latency <= self.quickest.0 || now >= self.quickest.1 {
            self.quickest = (latency, now + QUICKEST_KEPT);
        }
    }

    /// On a slow disk or a distant link, every write takes long.
    pub(super) fn has_queued(&self, latency: Duration) -> bool {
        latency >= QUEUED.0.max(QUEUED.1 * self.quickest.0)
    }

    pub(super) fn get(&self) -> Duration {
        GOAL.max(self.learnt)
    }

    /// The share of writes that may be late: twice as many as are late anyway. More than a quarter of
    /// those means that the bound has yet to catch up, or is at its ceiling.
    pub(super) fn allowance(&self) -> i32 {
        TAIL + self.late_anyway.min(ALL / 4) * 2
    }
}
