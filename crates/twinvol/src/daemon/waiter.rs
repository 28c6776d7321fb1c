//! Waiting for events. Waking a sleeping thread takes tens of microseconds, and a mirrored write
//! needs five such wake-ups, so a busy node keeps looking for a moment before it sleeps.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use mio::{Events, Poll};

/// With fewer cores than this, the core is better left to the client and to the kernel's workers.
const MIN_CORES: usize = 4;

pub(super) struct Waiter {
    /// The longest that it looks before it sleeps.
    busy_poll: Duration,
    /// A moving average. While waits are long, or the scheduler makes them so, it does not look.
    usual_wait: Duration,
}

impl Waiter {
    pub(super) fn new(busy_poll: Option<Duration>) -> Waiter {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let default = if cores < MIN_CORES { Duration::ZERO } else { Duration::from_micros(200) };
        let busy_poll = busy_poll.unwrap_or(default);
        Waiter { busy_poll, usual_wait: busy_poll }
    }

    pub(super) fn wait(
        &mut self,
        poll: &mut Poll,
        events: &mut Events,
        timeout: Duration,
    ) -> io::Result<()> {
        let start = Instant::now();
        let look_for =
            if self.usual_wait < self.busy_poll { self.busy_poll } else { Duration::ZERO };
        loop {
            let waited = start.elapsed();
            let is_last = waited >= look_for.min(timeout);
            // A sleep is rounded up to whole milliseconds, so a near deadline does not spin.
            let sleep = if is_last { timeout.saturating_sub(waited) } else { Duration::ZERO };
            match poll.poll(events, Some(sleep)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => events.clear(),
                polled => polled?,
            }
            if is_last || !events.is_empty() {
                break;
            }
            std::thread::yield_now();
        }
        let waited = start.elapsed().min(16 * self.busy_poll);
        self.usual_wait = (self.usual_wait * 31 + waited) / 32;
        Ok(())
    }
}
