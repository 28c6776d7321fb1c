//! Waiting for events. Waking a sleeping thread takes tens of microseconds, and a mirrored write
//! needs five such wake-ups, so a busy node keeps looking for a moment before it sleeps.
//!
//! It also keeps track of how old the loop's knowledge of its sockets is. A look is dated by the
//! clock *before* it, since the process may be stopped in it, or just after it, for any time.

use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::{Events, Poll};
use twinvol_host::system::clock::Moment;

/// With fewer cores than this, the core is better left to the client and to the kernel's workers.
const MIN_CORES: usize = 4;

const EVENTS_PER_LOOK: usize = 256;

pub(super) struct Waiter {
    events: Events,
    /// The moment that the times here count from.
    origin: Moment,
    /// All that happened before this is among `events`, or was among earlier ones.
    looked: Duration,
    /// The same before the last look. So what `events` report happened after it.
    quiet: Duration,
    /// The longest that it looks before it sleeps.
    busy_poll: Duration,
    /// A moving average. While waits are long, or the scheduler makes them so, it does not look.
    usual_wait: Duration,
}

impl Waiter {
    pub(super) fn new(origin: Moment, busy_poll: Option<Duration>) -> Waiter {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let default = if cores < MIN_CORES { Duration::ZERO } else { Duration::from_micros(200) };
        let busy_poll = busy_poll.unwrap_or(default);
        Waiter {
            events: Events::with_capacity(EVENTS_PER_LOOK),
            origin,
            looked: Duration::ZERO,
            quiet: Duration::ZERO,
            busy_poll,
            usual_wait: busy_poll,
        }
    }

    /// What the last wait or look found, and a time before which none of it had happened.
    pub(super) fn events(&self) -> (impl Iterator<Item = &Event>, Duration) {
        (self.events.iter(), self.quiet)
    }

    pub(super) fn has_looked_since(&self, time: Duration) -> bool {
        self.looked >= time
    }

    /// Returns for how long it slept. A real-time thread yields to nobody, so it may not `spin`.
    pub(super) fn wait(
        &mut self,
        poll: &mut Poll,
        timeout: Duration,
        spin: bool,
    ) -> io::Result<Duration> {
        let start = Instant::now();
        let look_for =
            if spin && self.usual_wait < self.busy_poll { self.busy_poll } else { Duration::ZERO };
        // It always looks before it sleeps, so that what wakes it is dated after the last turn.
        self.look(poll, Duration::ZERO)?;
        while self.events.is_empty()
            && let Some(left) = timeout.checked_sub(start.elapsed())
        {
            if start.elapsed() >= look_for {
                // A sleep is rounded up to whole milliseconds, so a near deadline does not spin.
                self.look(poll, left)?;
                break;
            }
            std::thread::yield_now();
            self.look(poll, Duration::ZERO)?;
        }
        let waited = start.elapsed().min(16 * self.busy_poll);
        self.usual_wait = (self.usual_wait * 31 + waited) / 32;
        Ok(start.elapsed().saturating_sub(look_for))
    }

    pub(super) fn look(&mut self, poll: &mut Poll, sleep: Duration) -> io::Result<()> {
        let began = self.origin.elapsed();
        self.quiet = self.looked;
        match poll.poll(&mut self.events, Some(sleep)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => self.events.clear(),
            Err(error) => return Err(error),
            // A full list may have left some out.
            Ok(()) if self.events.iter().count() >= EVENTS_PER_LOOK => {}
            Ok(()) => self.looked = began,
        }
        Ok(())
    }
}
