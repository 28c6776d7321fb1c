//! When a node counts as having stood still.
//!
//! What matters is whether the peer may have gone on alone meanwhile, and that goes by the peer's
//! settings. Its leases show them, since it grants no more than is left of its patience.

use std::time::Duration;

use super::lease::Lease;
use super::periods::Periods;

#[derive(Default)]
pub(crate) struct Standstill {
    /// When the process, the disk or the memo last held writes up for too long. Those from before are late.
    pub(crate) ended_at: Duration,
    /// When the process last did, in this session. Only a lease shows that the peer wrote nothing alone.
    pub(crate) pause_ended_at: Option<Duration>,
    /// With a disk, as of its last pulse.
    pub(crate) peers_patience: Option<Duration>,
    last_lease: Duration,
    /// The last lease that was no shorter than the one before. They shrink as the peer runs out of patience.
    usual_lease: Option<Duration>,
}

impl Standstill {
    pub(crate) fn note_lease(&mut self, length: Duration) {
        if length >= std::mem::replace(&mut self.last_lease, length) && !length.is_zero() {
            self.usual_lease = Some(length);
        }
    }

    /// How long is too long, for one that begins at `from`. Until an impatient peer has shown its
    /// patience, this node's own stands for it.
    pub(crate) fn limit(
        &self,
        from: Duration,
        periods: Periods,
        lease: &Lease,
        peer_is_impatient: bool,
        is_hosted: bool,
    ) -> Duration {
        let own = Some(periods.for_link()).filter(|it| !it.is_zero());
        let patience = match lease.until() {
            // Short ones lapse all the time.
            Some(_) if lease.is_short(periods.lease()) => Some(self.last_lease),
            Some(until) => Some(until.saturating_sub(from)),
            // A guest gets no leases, and its last may be from before its host was impatient.
            None if is_hosted && peer_is_impatient => self.usual_lease.into_iter().chain(own).min(),
            None => self.usual_lease.or(own).filter(|_| peer_is_impatient),
        };
        patience.map_or(periods.late(), |it| periods.late_beside(it))
    }

    /// Only a lease shows how much patience is left, so without one the least counts.
    pub(crate) fn limit_without_lease(&self, periods: Periods) -> Duration {
        let told = self.peers_patience.unwrap_or(Duration::MAX);
        periods.late_beside(told.min(Periods::SHORT_FOR_LINK))
    }

    /// The same for a disk or a memo, if a session has ended in its stall.
    pub(crate) fn limit_for_disk(&self, periods: Periods) -> Duration {
        let patience = self.peers_patience.unwrap_or(Periods::ASSUMED_FOR_PEER);
        periods.late_beside(patience.max(self.usual_lease.unwrap_or_default()))
    }

    /// A shorter pause is not what made the peer leave, and a busy machine has many.
    pub(crate) fn least_downtime(&self, periods: Periods) -> Duration {
        periods
            .heartbeat()
            .min(self.usual_lease.map_or(Duration::MAX, |it| periods.late_beside(it)))
    }
}
