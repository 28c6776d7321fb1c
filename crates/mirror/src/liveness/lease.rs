//! When a node may count as connected.
//!
//! A link does not end at the same moment for both nodes, and one that has yet to notice would read
//! old data. So each node of a level pair holds a *lease* from the other. Without one it does not say
//! `connected`, and its reads wait. A node writes alone only once the lease that it granted is over.
//!
//! The holder counts a lease from when it asked, and the granter from when it heard that. So no delay
//! or pause can make it end later for the holder, and the clocks need only run at about the same rate.
//!
//! No node grants more than is left of its patience. So the only writer's leases are *short*, and its peer
//! asks for one whenever a read or a report needs it. Even one of no length shows that nothing had been
//! written alone when it was asked for, which is all that an earlier read needs.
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
    /// The latest moment that a read or a report needs it for.
    wanted_for: Option<Duration>,
    /// When it asked on their account, until that is answered.
    pub(crate) awaited_since: Option<Duration>,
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

    pub(crate) fn is_short(&self, usual: Duration) -> bool {
        self.granted.is_some_and(|(_, length)| length < usual / 2)
    }

    pub(crate) fn want(&mut self, time: Duration) {
        self.wanted_for = self.wanted_for.max(Some(time));
    }

    /// It should ask at once. Steady reads have it ask early, and so never wait.
    pub(crate) fn is_wanted(&self, usual: Duration) -> bool {
        self.wanted_for.is_some_and(|time| self.runs_low(time))
            && self.awaited_since.is_none()
            && self.is_short(usual)
    }

    fn runs_low(&self, time: Duration) -> bool {
        self.granted.is_none_or(|(until, length)| time + length / 2 >= until)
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
        let until = until.max(self.until().unwrap_or_default());
        self.granted = Some((until, length));
        self.awaited_since.take_if(|since| micros(*since) <= micros(asked_at));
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
        let is_wanted = self.is_wanted(length);
        let is_urgent = is_wanted || (!self.is_short(length) && self.runs_low(out.now));
        self.awaited_since = self.awaited_since.or(is_wanted.then_some(out.now));
        self.first_asked.get_or_insert(out.now);
        self.next_ask = out.now + length / ASKS_PER_LEASE;
        out.send(Lane::Control, LeaseMessage::Ask { at_micros: micros(out.now), is_urgent });
    }
}

impl Grant {
    pub(crate) fn is_asked(&mut self, now: Duration, at_micros: u64, is_urgent: bool) {
        let is_urgent = is_urgent || self.asked.as_ref().is_some_and(|it| it.is_urgent);
        self.asked = Some(Ask { at_micros, heard: now, is_dated: false, is_urgent });
    }

    pub(crate) fn forget_ask(&mut self) {
        self.asked = None;
    }

    pub(crate) fn answer(&mut self, out: &mut Out, length: Duration, is_due: bool) {
        if let Some(ask) = self.asked.take_if(|it| is_due || it.is_urgent) {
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
