//! Waiting for events. Waking a sleeping thread takes tens of microseconds, and a mirrored write
//! needs five such wake-ups, so with few writes in flight the loop keeps looking for a moment before it
//! sleeps. A crowd of writes shares its wake-ups.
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

/// Writes in flight, on average.
const CROWD: f32 = 4.0;
/// A yield that takes this long has given the core to a busy process, for all its turn. A sleeper
/// would have been let in at once.
const SLOW_YIELD: Duration = Duration::from_micros(500);
/// So it then only sleeps, for this many times as long.
const ABSTINENCE: u32 = 300;
const LONGEST_ABSTINENCE: Duration = Duration::from_secs(2);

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
    only_sleeps_until: Instant,
    /// A moving average over the turns. `None` if the operator wants it to look under any load.
    writes_in_flight: Option<f32>,
}

impl Waiter {
    pub(super) fn new(origin: Moment, busy_poll: Option<Duration>) -> Waiter {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let default = if cores < MIN_CORES { Duration::ZERO } else { Duration::from_micros(200) };
        let writes_in_flight = busy_poll.is_none().then_some(0.0);
        let busy_poll = busy_poll.unwrap_or(default);
        Waiter {
            events: Events::with_capacity(EVENTS_PER_LOOK),
            origin,
            looked: Duration::ZERO,
            quiet: Duration::ZERO,
            busy_poll,
            usual_wait: busy_poll,
            writes_in_flight,
            only_sleeps_until: Instant::now(),
        }
    }

    pub(super) fn set_busy_poll(&mut self, busy_poll: Option<Duration>) {
        let new = Waiter::new(self.origin, busy_poll);
        (self.busy_poll, self.usual_wait) = (new.busy_poll, new.usual_wait);
        self.writes_in_flight = new.writes_in_flight;
    }

    /// What the last wait or look found, and a time before which none of it had happened.
    pub(super) fn events(&self) -> (impl Iterator<Item = &Event>, Duration) {
        (self.events.iter(), self.quiet)
    }

    pub(super) fn has_looked_since(&self, time: Duration) -> bool {
        self.looked >= time
    }

    pub(super) fn note_load(&mut self, writes_in_flight: usize) {
        let add = |usual: &mut f32| *usual += (writes_in_flight as f32 - *usual) / 32.0;
        self.writes_in_flight.iter_mut().for_each(add);
    }

    /// Returns for how long it slept. A real-time thread yields to nobody, so it may not `spin`.
    pub(super) fn wait(
        &mut self,
        poll: &mut Poll,
        timeout: Duration,
        spin: bool,
    ) -> io::Result<Duration> {
        let start = Instant::now();
        let spin = spin
            && self.writes_in_flight.is_none_or(|it| it < CROWD)
            && self.usual_wait < self.busy_poll
            && start >= self.only_sleeps_until;
        let look_for = if spin { self.busy_poll } else { Duration::ZERO };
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
            self.give_way();
            self.look(poll, Duration::ZERO)?;
        }
        let waited = start.elapsed().min(16 * self.busy_poll);
        self.usual_wait = (self.usual_wait * 31 + waited) / 32;
        Ok(start.elapsed().saturating_sub(look_for))
    }

    /// The kernel often wakes the client, or the disk's thread, on this very core.
    fn give_way(&mut self) {
        let start = Instant::now();
        std::thread::yield_now();
        let took = start.elapsed();
        if took >= SLOW_YIELD {
            self.only_sleeps_until = start + (ABSTINENCE * took).min(LONGEST_ABSTINENCE);
        }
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
