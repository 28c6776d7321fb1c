//! When a late write was sent, by the leader's clock.
//!
//! Marks do not say when a block was written. With this date, the leader can take a late write that is
//! newer than all that it has there. Only the order of events counts: a paused virtual machine's clock
//! stands still, so no length of time on one node says anything of the other's.

use std::time::Duration;

/// The peer got this link at `theirs`, by its clock, and so before this node first heard it, at `ours`.
#[derive(Clone, Copy, Default)]
pub(super) struct Clocks {
    pub(super) theirs: Duration,
    ours: Duration,
    is_of_this_turn: bool,
}

impl Clocks {
    pub(super) fn new(now: Duration) -> Clocks {
        Clocks { theirs: Duration::ZERO, ours: now, is_of_this_turn: true }
    }

    /// See [`crate::Event::LinkRead`].
    pub(super) fn link_read(&mut self, by: Duration) {
        if std::mem::take(&mut self.is_of_this_turn) {
            self.ours = by;
        }
    }

    /// The least that the peer's clock showed then.
    pub(super) fn peers_at(self, time: Duration) -> Duration {
        if time > self.ours { self.theirs } else { Duration::ZERO }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_before_the_peers_time_is_read_makes_a_write_older() {
        let at = Duration::from_secs;
        let mut clocks = Clocks { theirs: at(100), ..Clocks::new(at(10)) };
        assert_eq!(clocks.peers_at(at(50)), at(100));
        clocks.link_read(at(15));
        clocks.link_read(at(60));
        assert_eq!([15, 16].map(|time| clocks.peers_at(at(time))), [at(0), at(100)]);
    }
}
