//! **After a long turn comes a brief one, which takes on no new work.**
//!
//! A write needs a turn for each commit, save and confirmation, and each costs it next to nothing. But a
//! turn acts only at its end, so on a busy node each would wait for all the new requests of that turn too.
//! journal/lighter-turns.md has the figures.

use std::time::Duration;

const LONG: Duration = Duration::from_micros(100);
/// To look for events once takes less than this.
const NO_WAIT: Duration = Duration::from_micros(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Turn {
    Full,
    /// It leaves the clients' requests unread, and the peer's writes and resync with the courier.
    Brief,
}

/// Chooses each turn's kind.
#[derive(Default)]
pub(crate) struct Turns {
    /// When the last ended, if it was a long and full one.
    long_until: Option<Duration>,
}

impl Turns {
    /// A few writes have no new work to get ahead of, and nor has a loop that has just had to wait.
    pub(crate) fn begin(&mut self, now: Duration, is_crowded: bool) -> Turn {
        let follows_long_one = self.long_until.take().is_some_and(|end| now < end + NO_WAIT);
        if follows_long_one && is_crowded { Turn::Brief } else { Turn::Full }
    }

    /// Returns when the next is due for the work that this one has left.
    pub(crate) fn end(&mut self, turn: Turn, began: Duration, now: Duration) -> Duration {
        self.long_until = (turn == Turn::Full && now >= began + LONG).then_some(now);
        if turn == Turn::Brief { Duration::ZERO } else { Duration::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each turn waits, and then takes, so many microseconds.
    fn kinds<const N: usize>(is_crowded: bool, times: [(u64, u64); N]) -> [Turn; N] {
        let (mut turns, mut now) = (Turns::default(), Duration::ZERO);
        times.map(|(waits, takes)| {
            let began = now + Duration::from_micros(waits);
            let turn = turns.begin(began, is_crowded);
            now = began + Duration::from_micros(takes);
            assert_eq!(turns.end(turn, began, now).is_zero(), turn == Turn::Brief);
            turn
        })
    }

    #[test]
    fn new_work_never_waits_for_two_brief_turns() {
        assert_eq!(kinds(true, [(0, 900); 4]), [Turn::Full, Turn::Brief, Turn::Full, Turn::Brief]);
    }

    #[test]
    fn a_loop_with_time_to_spare_has_no_brief_turns() {
        assert_eq!(kinds(false, [(0, 900); 3]), [Turn::Full; 3]);
        assert_eq!(kinds(true, [(0, 900), (500, 30), (0, 30)]), [Turn::Full; 3]);
    }
}
