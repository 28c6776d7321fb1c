//! When a late write was sent, by the leader's clock.
//!
//! Marks do not say when a block was written. With this date, the leader can take a late write that is
//! newer than all that it has there. Each error makes the write look older than it is.

use std::time::Duration;

/// This node's clock counts as this much of itself, since the two may differ by a tenth.
const AT_MOST: f64 = 1.125;

/// The peer got this link at `theirs`, by its clock, and so before this node first heard it, at `ours`.
#[derive(Clone, Copy, Default)]
pub(super) struct Clocks {
    pub(super) theirs: Option<Duration>,
    ours: Duration,
    is_of_this_turn: bool,
}

impl Clocks {
    pub(super) fn new(now: Duration) -> Clocks {
        Clocks { theirs: None, ours: now, is_of_this_turn: true }
    }

    /// See [`crate::Event::LinkRead`].
    pub(super) fn link_read(&mut self, by: Duration) {
        if std::mem::take(&mut self.is_of_this_turn) {
            self.ours = by;
        }
    }

    /// So long by this node's clock is at least this by the peer's.
    pub(super) fn least_for_peer(length: Duration) -> Duration {
        length.div_f64(AT_MOST)
    }

    /// The least that the peer's clock showed then. It may have stood still ever since it was read.
    pub(super) fn peers_at(self, time: Duration) -> Duration {
        self.theirs
            .unwrap_or_default()
            .saturating_sub(self.ours.saturating_sub(time).mul_f64(AT_MOST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_before_the_peers_time_is_read_makes_a_write_older() {
        let at = Duration::from_secs;
        let mut clocks = Clocks { theirs: Some(at(100)), ..Clocks::new(at(10)) };
        assert_eq!(clocks.peers_at(at(50)), at(100));
        clocks.link_read(at(15));
        clocks.link_read(at(60));
        assert!((at(94)..at(95)).contains(&clocks.peers_at(at(10))));
    }
}
