//! The budget itself: a few numbers that every node on the machine reads, advances and writes back.
//!
//! A resync pays after it has moved a batch. It takes a place in line, and waits until the budget has
//! reached that. The budget advances with the clock and not when anybody finishes, so a node that
//! dies or freezes holds up nobody. The rate follows the latency of all the machine's writes
//! together, of which there are enough even when each pair has few.
//!
//! Nothing is locked. An update may be lost, and the file may hold anything at all; that can make
//! resyncs faster or slower for a moment, and no more.

use bytemuck::{Pod, Zeroable};
use twinvol_mirror::BLOCK_BYTES;

/// Microseconds on the machine's monotonic clock.
pub(super) type Micros = u64;
pub(super) const MILLISECOND: Micros = 1000;
pub(super) const SECOND: Micros = 1000 * MILLISECOND;

/// Bytes a second. The least is raised to a block for each write, so that resyncs gain ground.
const MIN_RATE: u64 = 16 << 20;
const MAX_RATE: u64 = 16 << 30;
/// Where it starts again after a calm spell, when 300 resyncs may be about to begin.
const OPENING_RATE: u64 = 64 << 20;
/// What is saved up while nobody asks. Sleeps are whole milliseconds, and may be late.
const BURST: Micros = 4 * MILLISECOND;
/// An epoch ends when it has this many writes and has lasted the least, or has lasted the most.
const EPOCH_WRITES: u64 = 64;
const EPOCH: std::ops::Range<Micros> = 25 * MILLISECOND..200 * MILLISECOND;
/// The mean latency that is tolerated, against the usual. With many pairs the tail grows faster
/// than that, and should at most double.
const SLOWDOWN_PERCENT: u64 = 125;
/// Resyncs, and writers, count as present for this long.
const RECENT: Micros = 500 * MILLISECOND;

#[derive(Clone, Copy, Debug, Default, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Budget {
    /// The time up to which `granted` has been advanced.
    clock: Micros,
    rate: u64,
    /// Bytes ever paid for, and bytes ever allowed. The difference is the queue.
    issued: u64,
    granted: u64,
    last_resync: Micros,
    is_at_floor: u64,

    epoch_start: Micros,
    writes: u64,
    /// The sum over those writes, each in percent of what is usual for its node.
    slowdown: u64,
    had_a_queue: u64,

    /// The pair that wrote last, when, and when any other pair last did.
    writer: u64,
    wrote: Micros,
    other_wrote: Micros,

    scrub_free: Micros,
}

fn is_recent(then: Micros, now: Micros) -> bool {
    now.abs_diff(then) < RECENT
}

impl Budget {
    /// The file has no header, since older releases share it. Its flags and its rate give it away.
    pub(super) fn is_in(file: &[u8]) -> bool {
        bytemuck::try_pod_read_unaligned(file).is_ok_and(|it: Budget| {
            it.is_at_floor <= 1 && it.had_a_queue <= 1 && (1..=MAX_RATE).contains(&it.rate)
        })
    }

    /// Brings it up to `now`. `cap` is the operator's.
    pub(super) fn advance(&mut self, now: Micros, cap: Option<u64>) {
        self.rate = self.rate.clamp(MIN_RATE, MAX_RATE);
        if !self.has_resyncs(now) {
            self.rate = OPENING_RATE;
        }
        let age = now.abs_diff(self.epoch_start);
        if age >= EPOCH.end || (age >= EPOCH.start && self.writes >= EPOCH_WRITES) {
            self.steer(age);
            (self.epoch_start, self.writes, self.slowdown, self.had_a_queue) = (now, 0, 0, 0);
        }
        let rate = self.rate(cap);
        let earned = now.saturating_sub(self.clock).min(SECOND) * rate / SECOND;
        self.clock = now;
        self.had_a_queue |= u64::from(self.issued > self.granted);
        let most = self.issued.saturating_add(BURST * rate / SECOND);
        // No queue is longer than this, unless the file is damaged.
        let least = self.issued.saturating_sub(4 << 30);
        self.granted = self.granted.saturating_add(earned).clamp(least, most);
    }

    fn rate(&self, cap: Option<u64>) -> u64 {
        self.rate.min(cap.unwrap_or(u64::MAX)).max(1)
    }

    /// Ends an epoch. The rate falls if writes were slow, and rises if resyncs had to wait.
    fn steer(&mut self, age: Micros) {
        let written = self.writes.saturating_mul(BLOCK_BYTES as u64 * SECOND) / age;
        // Both nodes of a pair count each write, and each block of a resync.
        let least = (written / 2).clamp(MIN_RATE, 16 * MIN_RATE);
        self.rate = match self.slowdown.checked_div(self.writes) {
            Some(percent) if percent > SLOWDOWN_PERCENT => (self.rate * 3 / 4).max(least),
            _ if self.had_a_queue == 0 => self.rate,
            Some(_) if age < EPOCH.end => self.rate + self.rate / 16,
            Some(_) => self.rate + self.rate / 2,
            None => self.rate * 2,
        }
        .min(MAX_RATE);
        self.is_at_floor = u64::from(self.rate <= least);
    }

    pub(super) fn has_resyncs(&self, now: Micros) -> bool {
        is_recent(self.last_resync, now)
    }

    /// Resyncs are held to the least rate. If writes are slow even so, that is not their doing.
    pub(super) fn is_at_floor(&self) -> bool {
        self.is_at_floor != 0
    }

    /// A pair's own pacer looks after its own clients, and allows the resync more.
    pub(super) fn has_writers_besides(&self, pair: u64, now: Micros) -> bool {
        is_recent(if self.writer == pair { self.other_wrote } else { self.wrote }, now)
    }

    pub(super) fn report_writes(&mut self, now: Micros, pair: u64, writes: u64, percent: u64) {
        if self.writer != pair {
            (self.writer, self.other_wrote) = (pair, self.wrote);
        }
        self.wrote = now;
        self.writes = self.writes.saturating_add(writes);
        self.slowdown = self.slowdown.saturating_add(writes * percent);
    }

    pub(super) fn report_resync(&mut self, now: Micros) {
        self.last_resync = now;
    }

    pub(super) fn take_place(&mut self, bytes: u64) -> u64 {
        self.issued = self.issued.checked_add(bytes).unwrap_or_else(|| {
            self.granted = 0;
            bytes
        });
        self.issued
    }

    /// How much longer, at the present rate. A place that a lost update has erased goes last.
    pub(super) fn wait_for(&self, place: u64, cap: Option<u64>) -> Micros {
        let ahead = place.min(self.issued).saturating_sub(self.granted);
        ahead.saturating_mul(SECOND).div_ceil(self.rate(cap))
    }

    /// Returns when this node's scrub may go on.
    pub(super) fn pay_for_scrub(&mut self, now: Micros, bytes: u64, rate: u64) -> Micros {
        let from = self.scrub_free.clamp(now, now + 600 * SECOND);
        self.scrub_free = from + bytes * SECOND / rate.max(1);
        self.scrub_free
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BATCH: u64 = 64 << 10;

    /// Runs 300 resyncs for ten seconds, and returns the MiB/s of the last five and the batches of
    /// the least served. The first `frozen` take one place and are never heard of again.
    fn storm(
        start: Budget,
        cap: Option<u64>,
        frozen: usize,
        slowdown: fn(u64) -> u64,
    ) -> (u64, u64) {
        let (mut budget, mut places, mut batches) = (start, [0; 300], [0; 300]);
        for now in (0..10_000).map(|millis| SECOND + millis * MILLISECOND) {
            budget.advance(now, cap);
            budget.report_resync(now);
            budget.report_writes(now, 1, 15, slowdown(budget.rate >> 20));
            for (node, place) in places.iter_mut().enumerate() {
                if (node >= frozen || *place == 0) && budget.wait_for(*place, cap) == 0 {
                    *place = budget.take_place(BATCH);
                    batches[node] += u64::from(now >= 6 * SECOND);
                }
            }
        }
        ((batches.iter().sum::<u64>() * BATCH / 5) >> 20, *batches[frozen..].iter().min().unwrap())
    }

    #[test]
    fn resyncs_share_what_the_writers_can_spare() {
        let knee_at_400 = |mib| if mib > 400 { 300 } else { 100 };
        let (mib, least_served) = storm(Budget::default(), None, 0, knee_at_400);
        assert!((300..=400).contains(&mib), "{mib}");
        assert!(least_served >= mib * 5 * 16 / 300 - 1);
    }

    #[test]
    fn resyncs_never_stop_and_never_pass_the_cap() {
        let (mib, least_served) = storm(Budget::default(), None, 0, |_| 400);
        assert!((28..=30).contains(&mib) && least_served > 0, "{mib}");
        assert!((49..=50).contains(&storm(Budget::default(), Some(50 << 20), 0, |_| 100).0));
    }

    #[test]
    fn frozen_nodes_and_a_damaged_file_hold_up_nobody() {
        assert!((49..=50).contains(&storm(Budget::default(), Some(50 << 20), 290, |_| 100).0));
        let mut rng = fastrand::Rng::with_seed(1);
        for _ in 0..8 {
            let mut page = Budget::default();
            rng.fill(bytemuck::bytes_of_mut(&mut page));
            assert!(storm(page, None, 0, |_| 100).1 > 0);
        }
    }
}
