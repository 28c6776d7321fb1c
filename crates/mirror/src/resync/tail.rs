//! Keeping the clients' slowest writes in bounds. Where a core or a link runs out, the mean hardly
//! warns: all is well until everything stalls for 30 ms. So each time that too many writes are slow,
//! a ceiling is put at half the pace, and it lifts only as fast writes make up for them.
//!
//! The ceiling is never below one batch at a time, so noise alone does not
//! make a resync trickle. Letting it go lower was no better: see `journal/ceiling.md`.
//!
//! It outlives a link, so that forty flaps do not find the same limit forty times.

use std::time::Duration;

use super::pace::Pace;

/// A write is slow at twice the usual 99th percentile, and one in this many may be.
const ONE_IN: u32 = 100;
const NEVER_SLOW: Duration = Duration::from_millis(2);
/// The percentile is estimated by nudging it up by this part, and down by a 99th of that.
const NUDGE: u32 = 64;
const MEAN_OF: u32 = 1024;
/// Hiccups happen without a resync too. This many writes' allowance may be overdrawn, or else that
/// of the writes in this long.
const OVERDRAFT: (u32, Duration) = (500, Duration::from_millis(300));
const MAX_OVERDRAFTS: u32 = 4;
/// One stall makes writes slow for several epochs, and so does the backlog that it leaves.
const ONE_STALL: Duration = Duration::from_millis(200);
/// The ceiling lifts a step after this many writes, or else after this long.
const LIFT_AFTER: (u32, Duration) = (250, Duration::from_secs(1));

#[derive(Default)]
pub(crate) struct Tail {
    /// The 99th percentile and the mean, learnt while level, or while the resync stands aside.
    pub(super) usual: Option<Duration>,
    pub(super) usual_mean: Duration,
    /// The fast writes that it would take to make up for the slow ones.
    debt: u32,
    debt_before_epoch: u32,
    pub(super) ceiling: Option<Pace>,
    /// What was usual when there was last no ceiling.
    usual_at_ceiling: Duration,
    writes_at_ceiling: u32,
    last_step: Duration,
    next_cut: Duration,
}

impl Tail {
    pub(super) fn learn(&mut self, latency: Duration) {
        let usual = self.usual.get_or_insert(latency * 2);
        let clipped = latency.min(*usual * 2);
        self.usual_mean = (self.usual_mean * (MEAN_OF - 1) + clipped) / MEAN_OF;
        if latency > *usual {
            *usual += (*usual / NUDGE).max(Duration::from_micros(1));
        } else {
            *usual -= *usual / (NUDGE * (ONE_IN - 1));
        }
        // The disks or the link have got slower, so the writes that set the ceiling were misjudged.
        if self.ceiling.is_some() && *usual > self.usual_at_ceiling * 3 / 2 {
            (self.ceiling, self.debt) = (None, 0);
        }
    }

    /// Without the resync, writes take this long on average. If that is more than their usual slowest,
    /// the disks or the link have changed, and nudging would take too long.
    pub(super) fn probed(&mut self, mean: Duration) {
        if self.usual.is_some_and(|usual| usual < mean) {
            (self.usual, self.ceiling, self.debt) = (Some(mean * 2), None, 0);
        }
    }

    /// For a write beside a resync.
    pub(super) fn judge(&mut self, latency: Duration) {
        let is_slow = self.usual.is_some_and(|usual| latency > NEVER_SLOW.max(usual * 2));
        self.debt = self.debt.saturating_add(if is_slow { ONE_IN } else { 0 }).saturating_sub(1);
        self.writes_at_ceiling = self.writes_at_ceiling.saturating_add(1);
    }

    /// After an epoch at `pace`, in which there was a write every `spacing`.
    pub(super) fn steer(&mut self, now: Duration, pace: Pace, spacing: Duration) {
        let recent_writes = OVERDRAFT.1.as_micros() / spacing.as_micros().max(1);
        let overdraft = u32::try_from(recent_writes).unwrap_or(u32::MAX).max(OVERDRAFT.0);
        // A long stall with some other cause must not hold the resync down for long.
        self.debt = self.debt.min(overdraft.saturating_mul(MAX_OVERDRAFTS));
        let before = std::mem::replace(&mut self.debt_before_epoch, self.debt);
        if self.debt > overdraft.max(before) {
            if now < self.next_cut {
                return;
            }
            self.next_cut = now + ONE_STALL;
            if self.ceiling.replace(pace.halved().max(Pace::Window(1))).is_none() {
                self.usual_at_ceiling = self.usual.unwrap_or_default();
            }
        } else if self.writes_at_ceiling < LIFT_AFTER.0 && now < self.last_step + LIFT_AFTER.1 {
            return;
        } else if self.debt > 0 {
            self.debt =
                self.debt.saturating_sub(LIFT_AFTER.0.saturating_sub(self.writes_at_ceiling));
        } else {
            self.ceiling = self.ceiling.map(Pace::faster).filter(|&lifted| lifted < Pace::FASTEST);
        }
        (self.writes_at_ceiling, self.last_step) = (0, now);
    }
}
