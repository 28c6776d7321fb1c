//! The common clock: seconds since the storm's start, negative before it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// Reads the wall clock once, so that a later correction cannot pass for latency.
#[derive(Clone, Copy)]
pub(crate) struct Clock {
    start_unix_seconds: f64,
    anchor: (Duration, f64),
}

pub(crate) fn unix_seconds(time: SystemTime) -> f64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

impl Clock {
    pub(crate) fn starting_at(start_unix_seconds: f64) -> Clock {
        let now = unix_seconds(SystemTime::now()) - start_unix_seconds;
        Clock { start_unix_seconds, anchor: (twinvol_load::now(), now) }
    }

    pub(crate) fn starting_in(seconds: f64) -> Clock {
        Clock::starting_at(unix_seconds(SystemTime::now()) + seconds)
    }

    pub(crate) fn now(&self) -> f64 {
        self.of_load(twinvol_load::now())
    }

    pub(crate) fn time_of(&self, time: SystemTime) -> f64 {
        unix_seconds(time) - self.start_unix_seconds
    }

    /// `time` is by the load generator's clock.
    pub(crate) fn of_load(&self, time: Duration) -> f64 {
        self.anchor.1 + time.as_secs_f64() - self.anchor.0.as_secs_f64()
    }

    pub(crate) fn until(&self, time: f64) -> Duration {
        Duration::from_secs_f64((time - self.now()).max(0.0))
    }

    pub(crate) fn sleep_until(&self, time: f64) {
        std::thread::sleep(self.until(time));
    }
}

#[expect(clippy::cast_possible_truncation, reason = "rounding down is the purpose")]
pub(crate) fn floor(value: f64) -> usize {
    value as usize
}
