//! How much resync may be under way, so that it yields to the clients.

use std::time::Duration;

use twinvol_store::BLOCK_BYTES;

/// After this long without a write, the resync has the disks and the link to itself.
const QUIET: Duration = Duration::from_millis(100);
const IDLE_BATCHES: usize = 32;
const BUSY_BATCHES: usize = 2;

#[derive(Default)]
pub(crate) struct Pacer {
    last_write: Option<Duration>,
    /// When the operator's limit allows the next batch.
    next_batch: Duration,
}

impl Pacer {
    pub(crate) fn write_took(&mut self, now: Duration, _latency: Duration) {
        self.last_write = Some(now);
    }

    pub(crate) fn clients_are_writing(&self, now: Duration) -> bool {
        self.last_write.is_some_and(|last| now < last + QUIET)
    }

    /// When the next batch may start, with this many under way.
    pub(super) fn next_batch(
        &self,
        now: Duration,
        under_way: usize,
        limit: Option<u64>,
    ) -> Option<Duration> {
        let window = if self.clients_are_writing(now) { BUSY_BATCHES } else { IDLE_BATCHES };
        match limit {
            _ if under_way >= window => None,
            Some(0) => None,
            Some(_) => Some(self.next_batch),
            None => Some(now),
        }
    }

    pub(super) fn started(&mut self, now: Duration, blocks: usize, limit: Option<u64>) {
        if let Some(limit) = limit.filter(|&limit| limit > 0) {
            let takes = Duration::from_nanos((blocks * BLOCK_BYTES) as u64 * 1_000_000_000 / limit);
            // A late wake-up is made good, but an idle spell is not saved up.
            let from = self.next_batch.max(now.saturating_sub(Duration::from_millis(5)));
            self.next_batch = (from + takes).min(now + Duration::from_secs(10));
        }
    }
}
