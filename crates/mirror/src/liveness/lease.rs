//! When a node may count as connected.
//!
//! A link does not end at the same moment for both nodes, and one that has yet to notice would read
//! old data. So each node of a level pair holds a *lease* from the other. Without one it does not say
//! `connected`, and its reads wait. A node writes alone only once the lease that it granted is over.
//!
//! The holder counts a lease from when it asked, and the granter from when it heard that. So no delay
//! or pause can make it end later for the holder, and the clocks need only run at about the same rate.
//!
//! Only the holder's own word ends it sooner: a goodbye, or a new meeting. A connection that is reset
//! or refused proves nothing, since a firewall can do that to one node alone.

use std::time::Duration;

use crate::api::{Lane, LinkLoss};
use crate::out::Out;
use crate::wire::{LeaseMessage, micros, require};

const ASKS_PER_LEASE: u32 = 4;
/// The holder does without this part of it, since a clock that is being corrected may run 8% off.
const SPARE_PART: u32 = 10;

/// What this node holds, on this link.
#[derive(Default)]
pub(crate) struct Lease {
    first_asked: Option<Duration>,
    /// Until then the peer acknowledges nothing alone. Of the latest, also how long it was.
    granted: Option<(Duration, Duration)>,
    /// The end of the latest that had not already run out when it came.
    held_until: Option<Duration>,
    /// It asks again by then, even if heartbeats are rarer.
    pub(crate) next_ask: Duration,
}

/// What it has granted.
#[derive(Default)]
pub(crate) struct Grant {
    /// It writes nothing alone before this.
    pub(crate) until: Duration,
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
    pub(crate) fn until(&self) -> Option<Duration> {
        self.granted.map(|(until, _)| until)
    }

    /// The peer had acknowledged nothing alone at that time. It may be told so only afterwards, which
    /// lets reads go on behind a link whose round trip is longer than a lease.
    pub(crate) fn covers(&self, time: Duration) -> bool {
        self.until().is_some_and(|until| time < until)
    }

    /// If it has none now.
    pub(crate) fn lacked_since(&self) -> Option<Duration> {
        self.held_until.or(self.first_asked)
    }

    pub(crate) fn take(
        &mut self,
        now: Duration,
        asked_at: Duration,
        length: Duration,
    ) -> Result<(), LinkLoss> {
        require(self.first_asked.is_some() && asked_at <= now)?;
        let until = asked_at + length - length / SPARE_PART;
        self.granted = Some((until, length));
        if now < until {
            self.held_until = Some(until);
        }
        Ok(())
    }

    /// If the goodbye is lost with the link, the peer only waits longer.
    pub(crate) fn give_back(&mut self, out: &mut Out) {
        if std::mem::take(self).first_asked.is_some() {
            out.send(Lane::Control, LeaseMessage::Goodbye);
        }
    }

    pub(crate) fn ask(&mut self, out: &mut Out, length: Duration) {
        let is_urgent = self.granted.is_none_or(|(until, length)| out.now + length / 2 >= until);
        self.first_asked.get_or_insert(out.now);
        self.next_ask = out.now + length / ASKS_PER_LEASE;
        out.send(Lane::Control, LeaseMessage::Ask { at_micros: micros(out.now), is_urgent });
    }
}

impl Grant {
    pub(crate) fn is_asked(&mut self, now: Duration, at_micros: u64, is_urgent: bool) {
        self.asked = Some(Ask { at_micros, heard: now, is_dated: false, is_urgent });
    }

    pub(crate) fn forget_ask(&mut self) {
        self.asked = None;
    }

    pub(crate) fn answer(&mut self, out: &mut Out, length: Duration, heartbeat_is_due: bool) {
        if let Some(ask) = self.asked.take_if(|it| heartbeat_is_due || it.is_urgent) {
            self.until = self.until.max(ask.heard + length);
            let (asked_at_micros, length_micros) = (ask.at_micros, micros(length));
            out.send(Lane::Control, LeaseMessage::Grant { asked_at_micros, length_micros });
        }
    }

    /// See [`Event::LinkRead`](crate::Event::LinkRead).
    pub(crate) fn date_ask(&mut self, read_by: Duration) {
        if let Some(ask) = self.asked.as_mut().filter(|it| !it.is_dated) {
            (ask.heard, ask.is_dated) = (ask.heard.max(read_by), true);
        }
    }
}
