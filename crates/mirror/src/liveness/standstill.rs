//! When a node counts as having stood still.
//!
//! What matters is whether the peer may have gone on alone meanwhile, and that goes by the peer's
//! settings. Its leases show them, since it grants no more than is left of its patience.

use std::time::Duration;

use super::lease::Lease;
use super::periods::Periods;

/// What is known of the peer's `link_timeout`.
#[derive(Clone, Copy, Default)]
enum PeersTimeout {
    #[default]
    Unheard,
    Told(Duration),
    /// An earlier release tells none, but its leases are that long while it is not impatient.
    Shown(Duration),
    /// It is impatient, or grants this node no leases. This is the default, or less if it has shown less.
    Hidden(Duration),
}

#[derive(Default)]
pub(crate) struct Standstill {
    /// When the process, the disk or the memo last held writes up for too long. Those from before are late.
    pub(crate) ended_at: Duration,
    /// When the process last did, in this session. Only a lease shows that the peer wrote nothing alone.
    pub(crate) pause_ended_at: Option<Duration>,
    /// With a disk, as of its last pulse.
    pub(crate) peers_patience: Option<Duration>,
    /// Before this node's start. That counts until a pulse says whether the peer is the only writer.
    pub(crate) peer_wrote_last: bool,
    last_lease: Duration,
    /// The last lease that was no shorter than the one before. They shrink as the peer runs out of patience.
    usual_lease: Option<Duration>,
    peers_timeout: PeersTimeout,
    last_pulse_was_patient: bool,
    /// Since that pulse. Only the next shows that the peer had not turned impatient meanwhile.
    patient_lease: Option<Duration>,
}

impl Standstill {
    /// The peer may have restarted with other settings.
    pub(crate) fn link_up(&mut self) {
        (self.last_pulse_was_patient, self.patient_lease) = (false, None);
        if let PeersTimeout::Shown(_) = self.peers_timeout {
            self.hide_peers_timeout();
        }
    }

    pub(crate) fn note_pulse(&mut self, timeout: Option<Duration>, is_impatient: bool) {
        (self.last_pulse_was_patient, self.peer_wrote_last) = (!is_impatient, false);
        match (timeout, self.patient_lease.take(), self.peers_timeout) {
            (Some(timeout), ..) => self.peers_timeout = PeersTimeout::Told(timeout),
            (None, Some(lease), _) if !is_impatient => {
                self.peers_timeout = PeersTimeout::Shown(lease)
            }
            (None, None, PeersTimeout::Shown(_)) if !is_impatient => {}
            (None, ..) => self.hide_peers_timeout(),
        }
    }

    fn hide_peers_timeout(&mut self) {
        let last = self.peers_timeout().unwrap_or(Duration::MAX);
        self.peers_timeout = PeersTimeout::Hidden(last.min(Periods::USUAL_LINK_TIMEOUT));
    }

    pub(crate) fn peers_timeout(&self) -> Option<Duration> {
        match self.peers_timeout {
            PeersTimeout::Unheard => None,
            PeersTimeout::Told(it) | PeersTimeout::Shown(it) | PeersTimeout::Hidden(it) => Some(it),
        }
    }

    /// It may then be shorter than [`Self::peers_timeout`].
    pub(crate) fn peers_timeout_is_hidden(&self) -> bool {
        matches!(self.peers_timeout, PeersTimeout::Hidden(_))
    }

    /// A node asks for the next lease by then, since [`Self::limit`] goes by the last. An impatient
    /// peer's shrink within a few stalls, however long the timeouts are.
    pub(crate) fn lease_is_news_for(&self) -> Duration {
        let usual = Periods::USUAL_LINK_TIMEOUT / 7;
        match self.peers_timeout {
            // Its timeout may be as short as that lease, and it counts from the last that it has heard.
            PeersTimeout::Hidden(_) => {
                usual.min(self.last_lease.max(Periods::LEAST_LINK_TIMEOUT) / 5)
            }
            _ if self.last_pulse_was_patient => Duration::MAX,
            _ => usual,
        }
    }

    pub(crate) fn note_lease(&mut self, length: Duration) {
        self.patient_lease = Some(length).filter(|_| self.last_pulse_was_patient);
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
