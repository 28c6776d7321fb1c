//! The link's round trip, from end to end. The kernel's stops at a relay, and outlasts a change of route.
//!
//! On request, each pulse gives the time of the peer's last one back, with however long that has lain here.

use std::collections::VecDeque;
use std::time::Duration;

use crate::out::Out;
use crate::wire::{Pulse, micros};

/// Those of a second or two.
const LATEST_TRIPS: usize = 16;
/// With more than a few blocks on their way, a long trip may be the queue of a narrow link.
const MOST_BYTES_UNDER_WAY: u64 = 20 << 10;
/// Whatever an echo takes beyond this is no distance.
const LONGEST: Duration = Duration::from_millis(500);

/// A link is measured once it has had no queue for this long, and then until it is found to be near.
const CLEAR_FOR: Duration = Duration::from_secs(1);
const NEAR: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Echo {
    /// The time in the peer's last pulse, and when that came.
    heard: Option<(u64, Duration)>,
    /// As of that pulse.
    received_bytes: u64,
    queued_at: Duration,
    latest: VecDeque<Duration>,
    /// Zero if the peer has not said.
    pub(super) round_trip: Duration,
}

impl Echo {
    pub(super) fn hear(&mut self, out: &Out, pulse: &Pulse) {
        self.heard = pulse.at_micros.filter(|_| pulse.wants_echo == Some(true)).zip(Some(out.now));
        let inward =
            out.received_bytes - std::mem::replace(&mut self.received_bytes, out.received_bytes);
        if out.sent_bytes.saturating_sub(pulse.received_bytes).max(inward) > MOST_BYTES_UNDER_WAY {
            self.queued_at = out.now;
        }
        let echo = pulse.echo_micros.map(Duration::from_micros);
        let Some(echo) = echo.filter(|&it| it > self.queued_at) else { return };
        self.latest.truncate(LATEST_TRIPS - 1);
        self.latest.push_front(out.now.saturating_sub(echo));
        let mean = self.latest.iter().sum::<Duration>().div_f64(self.latest.len() as f64);
        // Jitter counts, but the stalls of a lossy or narrow link do not.
        self.round_trip = self.latest.iter().fold(mean.min(LONGEST), |it, &trip| it.min(3 * trip));
    }

    pub(super) fn is_wanted(&self, now: Duration, is_in_doubt: bool) -> bool {
        (is_in_doubt || self.round_trip > NEAR) && now > self.queued_at + CLEAR_FOR
    }

    pub(super) fn answer(&self, now: Duration) -> Option<u64> {
        self.heard.map(|(time, at)| time.saturating_add(micros(now.saturating_sub(at))))
    }
}
