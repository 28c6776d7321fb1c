//! The node's clock. Unlike [`std::time::Instant`] it counts the time for which the machine was
//! suspended, or else a node would wake without knowing that it had stood still.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

#[derive(Clone, Copy)]
pub struct Moment(Duration);

impl Moment {
    pub fn now() -> Moment {
        Moment(Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default())
    }

    pub fn since_boot(self) -> Duration {
        self.0
    }

    pub fn elapsed(self) -> Duration {
        Moment::now().0.saturating_sub(self.0)
    }
}
