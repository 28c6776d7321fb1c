//! Writes that the memo holds up on a node that writes through its peer. They become late, as behind a
//! data disk that stalls, and only a meeting tells the leader which writes are late.

use std::time::Duration;

use crate::api::SaveId;
use crate::liveness::Periods;
use crate::versions::Versions;
use crate::writes::Writes;

/// The peer counts a guest's write as its own lone write, even if the guest then fails it for want of a
/// memo. A node that knows of none would later write alone, and diverge. So the first waits until the
/// memo has been seen to work.
#[derive(Clone, Copy, Default)]
enum Probe {
    #[default]
    Unneeded,
    Saving {
        save: SaveId,
        since: Duration,
    },
    /// It holds until the queue is empty.
    Passed,
}

#[derive(Default)]
pub(super) struct MemoWaits {
    probe: Probe,
    /// The queue has been waiting for the save of a trial.
    behind_trial_since: Option<Duration>,
}

/// What the node must do about the waits.
pub(super) struct Findings {
    pub(super) is_stalled: bool,
    pub(super) must_meet_again: bool,
}

/// A wait that has lasted long enough to make its writes late.
#[derive(Clone, Copy, PartialEq)]
enum Delay {
    None,
    Lasts,
    Ended,
}

impl MemoWaits {
    pub(super) fn is_probing(&self) -> bool {
        matches!(self.probe, Probe::Saving { .. })
    }

    /// `needs_probe`: the next write would be the first that this node's volume lacks.
    pub(super) fn advance(
        &mut self,
        versions: &mut Versions,
        writes: &Writes,
        (now, periods): (Duration, Periods),
        needs_probe: bool,
        follows: bool,
    ) -> Findings {
        let is_queued = writes.oldest_queued().is_some();
        let probe = match is_queued {
            true => self.advance_probe(versions, (now, periods), needs_probe),
            false => {
                self.probe = Probe::Unneeded;
                Delay::None
            }
        };
        let is_held = writes.waits_for_trials_memo();
        let trial = Delay::of(periods, now, self.behind_trial_since, !is_held);
        self.behind_trial_since = is_held.then(|| self.behind_trial_since.unwrap_or(now));
        Findings {
            is_stalled: probe != Delay::None || trial != Delay::None,
            // A node that needs no probe any more has had its meeting.
            must_meet_again: (probe == Delay::Ended && needs_probe)
                || (trial == Delay::Ended && is_queued && follows),
        }
    }

    fn advance_probe(
        &mut self,
        versions: &mut Versions,
        (now, periods): (Duration, Periods),
        is_needed: bool,
    ) -> Delay {
        if is_needed && matches!(self.probe, Probe::Unneeded) {
            self.probe = Probe::Saving { save: versions.save_watermark(), since: now };
        }
        let Probe::Saving { save, since } = self.probe else { return Delay::None };
        let has_passed = versions.durability().may_answer_as_guest(save);
        if has_passed {
            self.probe = Probe::Passed;
        }
        Delay::of(periods, now, Some(since), has_passed)
    }
}

impl Delay {
    fn of(periods: Periods, now: Duration, since: Option<Duration>, has_ended: bool) -> Delay {
        match since.is_some_and(|since| now > since + periods.late()) {
            false => Delay::None,
            true if has_ended => Delay::Ended,
            true => Delay::Lasts,
        }
    }
}
