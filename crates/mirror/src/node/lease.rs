//! When a node may count as connected.
//!
//! A link does not end at the same moment for both nodes, and one that has yet to notice would read
//! old data. So each node of a level pair holds a *lease* from the other. Without one it does not say
//! `connected`, and its reads wait. A node writes alone only once the lease that it granted is over.
//!
//! The holder counts a lease from when it asked, and the granter from when it heard that. So no delay
//! or pause can make it end later for the holder, and the clocks need only run at about the same rate.
//! It lasts one link timeout at most, and so is over by the time that the granter finds the link silent.
//!
//! Only the holder's own word ends it sooner: a goodbye, or a new meeting. A connection that is reset
//! or refused proves nothing, since a firewall can do that to one node alone.

use std::time::Duration;

use super::state::Node;
use crate::api::{Lane, LinkLoss};
use crate::out::Out;
use crate::session::Session;
use crate::wire::{LeaseMessage, micros, require};

/// Whatever the link timeout is. Writes wait this long for a peer that is killed, and after a start.
const LONGEST: Duration = Duration::from_secs(5);
const ASKS_PER_LEASE: u32 = 4;
/// The holder does without this part of it, since a clock that is being corrected may run 8% off.
const SPARE_PART: u32 = 10;
/// See [`Node::is_unsure`]. Monitoring takes ten seconds of silence for a dead daemon.
const MOST_UNSURE: Duration = Duration::from_secs(2);

/// What this node holds, on this link.
#[derive(Default)]
pub(super) struct Lease {
    first_asked: Option<Duration>,
    /// Until then the peer acknowledges nothing alone. Of the latest, also how long it was.
    granted: Option<(Duration, Duration)>,
    /// The end of the latest that had not already run out when it came.
    held_until: Option<Duration>,
    /// It asks again by then, even if heartbeats are rarer.
    pub(super) next_ask: Duration,
}

/// What it has granted.
#[derive(Default)]
pub(super) struct Grant {
    /// It writes nothing alone before this.
    pub(super) until: Duration,
    /// The peer's latest ask, until that is answered.
    asked: Option<Ask>,
}

struct Ask {
    at_micros: u64,
    /// No earlier than the ask was sent, once it `is_dated`. Until then it is only the turn's time.
    heard: Duration,
    is_dated: bool,
    is_urgent: bool,
}

impl Lease {
    pub(super) fn until(&self) -> Option<Duration> {
        self.granted.map(|(until, _)| until)
    }

    /// The peer had acknowledged nothing alone at that time. It may be told so only afterwards, which
    /// lets reads go on behind a link whose round trip is longer than a lease.
    pub(super) fn covers(&self, time: Duration) -> bool {
        self.until().is_some_and(|until| time < until)
    }

    fn ask(&mut self, out: &mut Out, length: Duration) {
        let is_urgent = self.granted.is_none_or(|(until, length)| out.now + length / 2 >= until);
        self.first_asked.get_or_insert(out.now);
        self.next_ask = out.now + length / ASKS_PER_LEASE;
        out.send(Lane::Control, LeaseMessage::Ask { at_micros: micros(out.now), is_urgent });
    }
}

impl Grant {
    /// See [`Event::LinkRead`](crate::Event::LinkRead).
    pub(super) fn date_ask(&mut self, read_by: Duration) {
        if let Some(ask) = self.asked.as_mut().filter(|it| !it.is_dated) {
            (ask.heard, ask.is_dated) = (ask.heard.max(read_by), true);
        }
    }
}

impl Node {
    pub(super) fn lease_length(&self) -> Duration {
        self.parts.versions.config().link_timeout.min(LONGEST)
    }

    pub(super) fn receive_lease(&mut self, message: LeaseMessage) -> Result<(), LinkLoss> {
        let now = self.parts.out.now;
        match message {
            LeaseMessage::Ask { at_micros, is_urgent } => {
                self.grant.asked = Some(Ask { at_micros, heard: now, is_dated: false, is_urgent })
            }
            LeaseMessage::Grant { asked_at_micros, length_micros } => {
                let [asked_at, length] =
                    [asked_at_micros, length_micros].map(Duration::from_micros);
                require(self.lease.first_asked.is_some() && asked_at <= now)?;
                let until = asked_at + length - length / SPARE_PART;
                self.lease.granted = Some((until, length));
                if now < until {
                    self.lease.held_until = Some(until);
                }
            }
            LeaseMessage::Goodbye => {
                self.grant = Grant::default();
                return Err(LinkLoss::Closed);
            }
        }
        Ok(())
    }

    /// In a session. While all is well, both messages go with the heartbeat and wake nobody.
    pub(super) fn renew_leases(&mut self, heartbeat_is_due: bool) {
        let (needs_lease, length) = (self.needs_lease(), self.lease_length());
        let Self { parts, lease, grant, patience, .. } = self;
        if needs_lease && (heartbeat_is_due || parts.out.now >= lease.next_ask) {
            lease.ask(&mut parts.out, length);
        }
        let may_grant = !patience.is_running_out;
        if let Some(ask) = grant.asked.take_if(|it| may_grant && (heartbeat_is_due || it.is_urgent))
        {
            grant.until = grant.until.max(ask.heard + length);
            let (asked_at_micros, length_micros) = (ask.at_micros, micros(length));
            parts.out.send(Lane::Control, LeaseMessage::Grant { asked_at_micros, length_micros });
        }
    }

    /// The link is about to be dropped. If the goodbye is lost with it, the peer only waits longer.
    pub(super) fn give_lease_back(&mut self) {
        self.grant.asked = None;
        if std::mem::take(&mut self.lease).first_asked.is_some() {
            self.parts.out.send(Lane::Control, LeaseMessage::Goodbye);
        }
    }

    /// It takes its own volume for the pair's.
    pub(super) fn needs_lease(&self) -> bool {
        self.phase.session().is_some_and(Session::shares_volume)
    }

    /// For all that it knows, the peer has let go of the link and has written since.
    pub fn lacks_lease(&self) -> bool {
        self.needs_lease() && !self.lease.covers(self.parts.out.now)
    }

    /// The peer may still take itself for connected, on a link that this node has lost.
    pub(super) fn peer_may_have_lease(&self) -> bool {
        self.phase.session().is_none() && self.parts.out.now < self.grant.until
    }

    /// It has only just come to lack a lease, and will as a rule soon have one or have lost the link.
    /// A driver that puts off its reports meanwhile does not show each hiccup as a separation.
    pub fn is_unsure(&self) -> bool {
        let since = self.lease.held_until.or(self.lease.first_asked).unwrap_or(self.parts.out.now);
        let longest = MOST_UNSURE.min(self.parts.versions.config().link_timeout / 2);
        self.lacks_lease() && self.parts.out.now < since.max(self.timers.woke_at) + longest
    }
}
