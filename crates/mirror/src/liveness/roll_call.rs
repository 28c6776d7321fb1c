//! A host answers its own clients' writes only once it knows that its guest is not in a short pause.
//!
//! An older write may lie unread there, and would land on an acknowledged one. In a level pair, the
//! newer write waits for the paused node's disk. A guest has none, so the host pings it, and waits for the
//! answer, or until the pause is so long that the guest will count its waiting writes as late.

use std::collections::VecDeque;
use std::time::Duration;

use super::periods::Periods;

#[derive(Default)]
pub(crate) struct RollCall {
    /// On a guest: it notices any longer pause of its own.
    pub(crate) own_limit: Option<Duration>,
    /// On a host: the same, if the guest has said.
    pub(crate) guests_limit: Option<Duration>,
    /// The pings that are still waited for, oldest first.
    calls: VecDeque<Call>,
    /// How many before those have yet to be answered.
    overdue: u64,
    /// Since when an answer has been due, and none has come.
    silent_since: Duration,
}

struct Call {
    at: Duration,
    /// How many writes had been applied before those that wait for it, if any do.
    holds_from: Option<u64>,
}

impl RollCall {
    pub(crate) fn pinged(&mut self, now: Duration, holds_from: Option<u64>) {
        if self.overdue == 0 && self.calls.is_empty() {
            self.silent_since = now;
        }
        self.calls.push_back(Call { at: now, holds_from });
    }

    pub(crate) fn answered(&mut self, now: Duration) {
        self.silent_since = now;
        if self.overdue > 0 {
            self.overdue -= 1;
        } else {
            self.calls.pop_front();
        }
    }

    pub(crate) fn deadline(&self, periods: Periods) -> Option<Duration> {
        self.calls.iter().find(|call| call.holds_from.is_some()).map(|it| self.end_of(it, periods))
    }

    fn end_of(&self, call: &Call, periods: Periods) -> Duration {
        let limit = self.guests_limit.map_or(periods.late(), |it| it.min(periods.silence()));
        call.at.min(self.silent_since) + limit
    }

    /// How many of the applied writes may be answered.
    pub(crate) fn answerable(&mut self, now: Duration, periods: Periods) -> u64 {
        while self.calls.front().is_some_and(|call| now >= self.end_of(call, periods)) {
            self.calls.pop_front();
            self.overdue += 1;
        }
        self.calls.iter().find_map(|call| call.holds_from).unwrap_or(u64::MAX)
    }
}
