//! What follows when an impatient node leaves again and again.
//!
//! It always meets its peer again at once. But each try holds its clients up, so after a few it *rests*:
//! it keeps the link, and puts the feed off. Time in which it mirrors earns tries back, so that a fault
//! which comes and goes cannot starve the resync.

use std::time::Duration;

use crate::api::Hindrance;

/// From one try to the next, at most. Mirroring is back within two seconds of a fault's end.
pub(super) const REST: Duration = Duration::from_millis(1400);
/// A try beside a slow peer, or through a long queue, is a long wait itself. So once those have used up the patience, the node rests
/// for this long, unless its clients pause for a usual rest.
const LONG_REST: Duration = Duration::from_secs(10);
const FREE_TRIES: u32 = 2;
/// A try that has gone well for this long is followed by no rest.
const GOOD_TRY: Duration = Duration::from_millis(280);
/// Health warns from this many in a row on, until there has been none for so long.
const WORRYING: u32 = 3;
const WORRIES_FOR: Duration = Duration::from_secs(10);
/// A peer may stall only when a feed starts, and would then never get level. So it gets this many
/// times as long after so many tries that it has failed at once, and again whenever their number has doubled.
const LENIENCY: u32 = 12;
const LENIENT_AFTER: u32 = 16;

#[derive(Default)]
pub(super) struct Relapses {
    /// Each puts this off by a rest.
    count_until: Duration,
    /// For how long the present try has gone well.
    went_well_for: Duration,
    /// There has been a rest on this link.
    has_rested: bool,
    /// How many in a row were not for a cut, and when that is forgotten.
    worries: (u32, Duration),
    late_starts: u32,
    long_rest_until: Duration,
    clients_wrote_at: Duration,
}

impl Relapses {
    pub(super) fn link_up(&mut self) {
        (self.went_well_for, self.has_rested) = Default::default();
    }

    pub(super) fn goes_well(&mut self, elapsed: Duration) {
        let earned = elapsed.mul_f64(REST.div_duration_f64(GOOD_TRY) - 1.0);
        self.count_until = self.count_until.saturating_sub(earned);
        self.went_well_for += elapsed;
        if !self.is_new_try() {
            self.late_starts = 0;
        }
    }

    pub(super) fn is_resting(&self, now: Duration) -> bool {
        self.count_until > now + REST * FREE_TRIES
            || now < self.long_rest_until.min(self.clients_wrote_at + REST)
    }

    pub(super) fn note_clients(&mut self, now: Duration, are_writing: bool) {
        if are_writing {
            self.clients_wrote_at = now;
        }
    }

    pub(super) fn note_rest(&mut self) {
        self.has_rested = true;
    }

    pub(super) fn is_new_try(&self) -> bool {
        self.went_well_for < GOOD_TRY
    }

    /// The link carried the pings of a rest, and the feed has only just been added to those.
    pub(super) fn has_just_rested(&self) -> bool {
        self.has_rested && self.is_new_try()
    }

    pub(super) fn add(&mut self, now: Duration, cause: Hindrance, rests_long: bool) {
        self.count_until = self.count_until.clamp(now, now + REST * FREE_TRIES) + REST;
        self.late_starts += u32::from(cause == Hindrance::SlowPeer && self.is_new_try());
        if cause != Hindrance::Cut {
            let before = if now < self.worries.1 { self.worries.0 } else { 0 };
            self.worries = (before.saturating_add(1), now + WORRIES_FOR);
        }
        if rests_long {
            self.long_rest_until = now + LONG_REST;
            self.worries = (WORRYING, self.long_rest_until + WORRIES_FOR);
        }
    }

    pub(super) fn are_worrying(&self, now: Duration) -> bool {
        self.worries.0 >= WORRYING && now < self.worries.1
    }

    pub(super) fn forget_late_starts(&mut self) {
        self.late_starts = 0;
    }

    /// How many times its usual patience the peer gets.
    pub(super) fn leniency(&self) -> u32 {
        if self.late_starts >= LENIENT_AFTER && self.late_starts.is_power_of_two() {
            LENIENCY
        } else {
            1
        }
    }
}
