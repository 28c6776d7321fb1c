//! A request that has only a hung disk to go to waits for that disk.
//!
//! Most hangs end: a snapshot, a controller's reset, a path that fails over. An error would outlast
//! them, since a file system stops at the first.

use std::time::Duration;

/// Which requests go on waiting in this turn, where they would otherwise fail.
#[derive(Clone, Copy)]
pub(crate) struct Reprieve {
    earliest_arrival: Duration,
}

impl Reprieve {
    pub(crate) const NONE: Reprieve = Reprieve { earliest_arrival: Duration::MAX };

    /// For those that have waited no longer than `limit`.
    pub(crate) fn new(now: Duration, limit: Duration) -> Reprieve {
        Reprieve { earliest_arrival: now.saturating_sub(limit) }
    }

    pub(crate) fn covers(self, arrived: Duration) -> bool {
        arrived >= self.earliest_arrival
    }
}
