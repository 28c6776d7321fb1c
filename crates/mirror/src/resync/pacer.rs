//! How much resync may be under way, so that it takes all that the clients can spare.
//!
//! Without clients it has the disks and the link to itself. With them, it goes by their latency:
//! once a second it stops for a moment to learn what that is without it, and in between it widens
//! its window until they are slowed by [`SLOWDOWN_PERCENT`]. It never narrows it to nothing.

use std::time::Duration;

use twinvol_store::BLOCK_BYTES;

/// After this long without a write, there are no clients to yield to.
const QUIET: Duration = Duration::from_millis(100);
const IDLE_WINDOW: usize = 16;
const MAX_WINDOW: usize = 64;
/// Beside clients a batch fits one frame of the link, and takes about 60 us of either node's turn.
const BUSY_BATCH_BLOCKS: usize = 15;
const EPOCH: Duration = Duration::from_millis(15);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Of the mean. The tail grows about as much, and should stay within twice what it was.
const SLOWDOWN_PERCENT: u32 = 70;
/// A write that is faster than this has nothing to complain of.
const FAST_ENOUGH: Duration = Duration::from_micros(700);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Sending,
    /// Waiting for what is under way, before a probe.
    Draining,
    Probing,
}

/// The writes that began and ended since `start`.
struct Epoch {
    start: Duration,
    writes: u32,
    latency: Duration,
    /// The window held a batch back, so a wider one would have made a difference.
    was_limited: bool,
}

pub(crate) struct Pacer {
    mode: Mode,
    /// In batches.
    window: usize,
    epoch: Epoch,
    /// The clients' mean latency without the resync.
    undisturbed: Option<Duration>,
    next_probe: Duration,
    writes_in_flight: u64,
    last_write: Duration,
    /// When the peer last sent resync of its own, which has to fit in the same allowance.
    last_received: Option<Duration>,
    /// When the operator's limit allows the next batch.
    next_batch: Duration,
}

impl Epoch {
    fn new(start: Duration) -> Epoch {
        Epoch { start, writes: 0, latency: Duration::ZERO, was_limited: false }
    }
}

impl Pacer {
    /// The meeting may have held writes, so it starts as if there were clients.
    pub(super) fn new(now: Duration) -> Pacer {
        Pacer {
            mode: Mode::Sending,
            window: 4,
            epoch: Epoch::new(now),
            undisturbed: None,
            next_probe: now + QUIET,
            writes_in_flight: 0,
            last_write: now,
            last_received: None,
            next_batch: Duration::ZERO,
        }
    }

    pub(super) fn write_started(&mut self) {
        self.writes_in_flight += 1;
    }

    pub(crate) fn write_took(&mut self, now: Duration, latency: Duration) {
        self.writes_in_flight = self.writes_in_flight.saturating_sub(1);
        self.last_write = now;
        if now >= self.epoch.start + latency {
            self.epoch.writes = self.epoch.writes.saturating_add(1);
            self.epoch.latency += latency;
        }
    }

    pub(crate) fn batch_received(&mut self, now: Duration) {
        self.last_received = Some(now);
    }

    pub(crate) fn clients_are_writing(&self, now: Duration) -> bool {
        self.writes_in_flight > 0 || now < self.last_write + QUIET
    }

    pub(super) fn batch_blocks(&self, now: Duration) -> usize {
        if self.clients_are_writing(now) { BUSY_BATCH_BLOCKS } else { usize::MAX }
    }

    /// Called whenever there is resync to send.
    pub(super) fn adjust(&mut self, now: Duration, under_way: usize) {
        self.epoch.was_limited |= under_way >= self.window;
        let is_over = now >= self.epoch.start + EPOCH;
        let mean = self.epoch.latency.checked_div(self.epoch.writes);
        self.mode = match (self.mode, mean) {
            _ if !self.clients_are_writing(now) => Mode::Sending,
            (Mode::Sending, _) if now >= self.next_probe => Mode::Draining,
            (Mode::Sending, Some(mean)) if is_over => {
                self.steer(now, mean);
                Mode::Sending
            }
            (Mode::Draining, _) if under_way == 0 => Mode::Probing,
            // On a slow link, no write may have finished yet.
            (Mode::Probing, None)
                if self.writes_in_flight > 0 && now < self.epoch.start + 4 * QUIET =>
            {
                return;
            }
            (Mode::Probing, _) if is_over => {
                // A hiccup during the probe must not license a slow second.
                let at_most = self.undisturbed.map(|before| before + before / 4);
                self.undisturbed =
                    mean.map(|mean| mean.min(at_most.unwrap_or(mean))).or(self.undisturbed);
                self.next_probe = now + PROBE_EVERY;
                Mode::Sending
            }
            _ => return,
        };
        self.epoch = Epoch::new(now);
    }

    fn steer(&mut self, now: Duration, mean: Duration) {
        let Some(undisturbed) = self.undisturbed else { return };
        let is_shared = self.last_received.is_some_and(|last| now < last + QUIET);
        let percent = if is_shared { SLOWDOWN_PERCENT / 2 } else { SLOWDOWN_PERCENT };
        if mean > FAST_ENOUGH.max(undisturbed + undisturbed * percent / 100) {
            self.window = (self.window - self.window.div_ceil(8)).max(1);
        } else if self.epoch.was_limited {
            self.window = (self.window + 1).min(MAX_WINDOW);
        }
    }

    /// When the next batch may start, with this many under way. `None`: after some other event.
    pub(super) fn next_batch(
        &self,
        now: Duration,
        under_way: usize,
        limit: Option<u64>,
    ) -> Option<Duration> {
        let window = if self.clients_are_writing(now) { self.window } else { IDLE_WINDOW };
        match (self.mode, limit) {
            (Mode::Probing, _) => Some(self.epoch.start + EPOCH).filter(|&end| end > now),
            (Mode::Draining, _) | (Mode::Sending, Some(0)) => None,
            (Mode::Sending, _) if under_way >= window => None,
            (Mode::Sending, Some(_)) => Some(self.next_batch),
            (Mode::Sending, None) => Some(now),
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

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after ten seconds in which each batch under way adds `per_batch` to a write.
    fn settled_window(undisturbed: Duration, per_batch: Duration) -> usize {
        let mut pacer = Pacer::new(Duration::ZERO);
        let mut under_way = 0;
        for now in (0..10_000).map(Duration::from_millis) {
            pacer.write_started();
            pacer.write_took(now, undisturbed + per_batch * u32::try_from(under_way).unwrap());
            pacer.adjust(now, under_way);
            under_way = if pacer.mode == Mode::Sending { pacer.window } else { 0 };
        }
        pacer.window
    }

    #[test]
    fn the_window_takes_what_clients_can_spare_and_never_closes() {
        let (millis, micros) = (Duration::from_millis, Duration::from_micros);
        assert!((6..=8).contains(&settled_window(millis(1), micros(100))));
        assert!((18..=22).contains(&settled_window(millis(3), micros(100))));
        assert_eq!(settled_window(millis(1), millis(5)), 1);
        assert_eq!(settled_window(millis(1), Duration::ZERO), MAX_WINDOW);
    }
}
