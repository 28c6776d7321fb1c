//! No event is judged by a time from before a stall.
//!
//! A turn takes its time before it reads the link, so that no timer runs ahead of what has been heard. If the process
//! stands still in between, what it then reads may be the peer's answer to that very stall. So such a turn is *stale*:
//! it takes no further event, and decides nothing. The next one sees the gap first, and then gets those events.

use std::time::Duration;

use super::state::Node;
use crate::api::Event;

impl Node {
    /// What the turn of `now` reads after this time belongs to the next.
    pub fn turn_goes_stale_at(&self, now: Duration) -> Duration {
        now + self.periods().longest_turn().min(self.standstill_limit() / 2)
    }

    /// [`Self::handle`], for an event of the link that had been read by `read_at`.
    pub fn handle_from_link(&mut self, now: Duration, read_at: Duration, event: Event) {
        self.take_held_events(now);
        if self.is_turn_stale() || read_at > self.turn_goes_stale_at(now) {
            self.memory.held_events.push((now, event));
        } else {
            self.handle(now, event);
        }
    }

    /// The driver must then begin a new turn, and not poll in this one.
    pub fn is_turn_stale(&self) -> bool {
        !self.memory.held_events.is_empty()
    }

    /// Those of an earlier turn. They were read before this one's time.
    pub(super) fn take_held_events(&mut self, now: Duration) {
        self.set_clock(now);
        if self.memory.held_events.first().is_some_and(|&(turn, _)| turn < now) {
            for (_, event) in std::mem::take(&mut self.memory.held_events) {
                self.handle(now, event);
            }
        }
    }
}
