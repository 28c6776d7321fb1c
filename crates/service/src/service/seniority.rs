//! How long a node has served with no outage in which the standby may have taken over.

use std::time::Duration;

use super::state::Service;
use crate::runner::Stage;

/// Where the standby never takes over, a start after this long begins a new count.
const LONGEST_RESTART: Duration = Duration::from_secs(30);

impl Service {
    pub(super) fn seniority(&self) -> Duration {
        let served = self.runner.as_ref().map_or(Duration::ZERO, |it| it.served);
        let awake = self.woke_at.map_or(Duration::MAX, |at| self.now.saturating_sub(at));
        let served = served.saturating_add(self.record.served_earlier);
        served.saturating_sub(self.record.served_before_outage).min(awake)
    }

    pub(super) fn note_outage(&mut self, now: Duration, length: Duration) {
        if self.takeover().is_some_and(|it| length >= it) {
            self.woke_at = Some(now);
            self.record.has_woken = true;
            (self.last_run, self.record.served_earlier) = (None, Duration::ZERO);
        }
    }

    /// What a run that began now would take over from the last.
    pub(super) fn inheritance(&self) -> Option<Duration> {
        let (ended_at, seniority) = self.last_run?;
        let gap = self.now.saturating_sub(ended_at);
        (gap < self.takeover().unwrap_or(LONGEST_RESTART)).then(|| seniority.saturating_add(gap))
    }

    pub(super) fn follow_run(&mut self) {
        match self.stage() {
            Stage::Running if self.own_lapse().is_none() && !self.awaits_runner() => {
                self.last_run = Some((self.now, self.seniority()));
            }
            // The start itself has made the outage too long.
            Stage::Starting if self.inheritance().is_none() => {
                self.record.served_earlier = Duration::ZERO;
            }
            _ => {}
        }
    }

    fn takeover(&self) -> Option<Duration> {
        self.record.plan.as_ref()?.takeover()
    }
}
