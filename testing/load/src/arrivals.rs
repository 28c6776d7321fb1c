//! When the requests of an open loop fall due: a Poisson process.

use std::num::NonZeroU64;
use std::time::Duration;
use std::{io, thread};

use fastrand::Rng;

use crate::now;

/// A sleeping thread wakes about this late. With cores to spare, a punctual one wakes early and
/// spins instead; with few, that would take them from the server.
const WAKE_UP_TIME: Duration = Duration::from_micros(60);
const CORES_TO_SPIN: usize = 16;

pub struct Arrivals {
    rng: Rng,
    due: Duration,
    spin: Duration,
}

impl Arrivals {
    /// Call [`Self::advance`] for the first.
    pub fn from_now(rng: Rng) -> Arrivals {
        Arrivals { rng, due: now(), spin: Duration::ZERO }
    }

    /// The same, where microseconds count. It is for the thread that made it.
    pub fn punctual() -> io::Result<Arrivals> {
        // The default slack would make every wake-up 50 us late.
        rustix::thread::set_current_timer_slack(NonZeroU64::new(1))?;
        let cores = thread::available_parallelism()?.get();
        let spin = if cores >= CORES_TO_SPIN { WAKE_UP_TIME } else { Duration::ZERO };
        Ok(Arrivals { spin, ..Arrivals::from_now(Rng::new()) })
    }

    pub fn due(&self) -> Duration {
        self.due
    }

    pub fn advance(&mut self, per_second: f64) {
        self.due += Duration::from_secs_f64(-(1.0 - self.rng.f64()).ln() / per_second);
    }

    pub fn wait(&self) {
        thread::sleep(self.due.saturating_sub(now() + self.spin));
        while now() < self.due {
            std::hint::spin_loop()
        }
    }
}
