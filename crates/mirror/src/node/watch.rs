//! How a node watches its peer: what it tells `liveness`, and what it does with the answers.

use std::time::Duration;

use super::state::Node;
use crate::api::{Hindrance, LinkLoss, State};
use crate::liveness::{Grant, Situation};
use crate::out::Work;
use crate::parts::Parts;
use crate::reads::Source;
use crate::session::Session;
use crate::wire::LeaseMessage;

impl Node {
    pub(super) fn receive_lease(&mut self, message: LeaseMessage) -> Result<(), LinkLoss> {
        let now = self.parts.out.now;
        match message {
            LeaseMessage::Ask { at_micros, is_urgent } => {
                self.grant.is_asked(now, at_micros, is_urgent);
                Ok(())
            }
            LeaseMessage::Grant { asked_at_micros, length_micros } => {
                let [asked_at, length] =
                    [asked_at_micros, length_micros].map(Duration::from_micros);
                self.standstill.note_lease(length);
                let next_ask = now.saturating_add(self.standstill.lease_is_news_for());
                self.lease.next_ask = self.lease.next_ask.min(next_ask);
                self.lease.take(now, asked_at, length)
            }
            LeaseMessage::Goodbye => {
                (self.grant, self.memory.has_heard_goodbye) = (Grant::default(), true);
                Err(LinkLoss::Closed)
            }
        }
    }

    /// Whether one is due. It goes early if the peer has woken this node anyway, and no write can come to wait
    /// behind it. So it follows a write, while both nodes' caches are warm. In an idle pair, a node that woke
    /// by itself is a little sooner next time. So one comes to call, and the other to answer.
    pub(super) fn take_heartbeat(&mut self) -> bool {
        let (now, period) = (self.parts.out.now, self.periods().heartbeat());
        if !self.is_quiet() {
            self.memory.busy_at = now;
        }
        let (early, next) = match self.pair_is_idle() {
            _ if self.timers.last_heard == now && self.is_between_writes() => (period / 2, period),
            false => (Duration::ZERO, period),
            true => (Duration::ZERO, period - period / 32),
        };
        // The peer may have told a shorter timeout since.
        self.timers.next_heartbeat = self.timers.next_heartbeat.min(now + period);
        let is_due = now + early >= self.timers.next_heartbeat;
        if is_due {
            self.timers.next_heartbeat = now + next;
        }
        is_due
    }

    fn is_between_writes(&self) -> bool {
        let Parts { writes, reads, .. } = &self.parts;
        // The news of the leader's commit may come ahead of its writes.
        let expects_none = |it: &Session| it.on_peer().durable == it.on_peer().confirmed;
        let is_at_rest = |it: &Session| {
            it.volumes_are_level() && it.feeds_are_at_rest(writes) && expects_none(it)
        };
        self.phase.session().is_some_and(is_at_rest) && reads.is_idle()
    }

    /// Then nothing waits for the end of the lease that this node has granted.
    pub(super) fn pair_is_idle(&self) -> bool {
        self.is_quiet() && self.parts.out.now >= self.memory.busy_at + self.periods().quiet()
    }

    fn is_quiet(&self) -> bool {
        let is_quiet =
            |it: &Session| !it.clients_are_writing(self.parts.out.now) && it.volumes_are_level();
        self.phase.session().is_some_and(is_quiet)
            && self.memory.write_waits_since.is_none()
            && self.parts.reads.is_idle()
    }

    /// In a session. While all is well, both messages go with the heartbeat and wake nobody.
    pub(super) fn renew_leases(&mut self, heartbeat_is_due: bool) {
        let (needs_lease, length) = (self.needs_lease(), self.periods().lease());
        let out = &mut self.parts.out;
        if needs_lease
            && (heartbeat_is_due || out.now >= self.lease.next_ask || self.lease.is_wanted(length))
        {
            self.lease.ask(out, length);
        }
        if heartbeat_is_due && self.grant.until <= out.now + length {
            self.parts.versions.note_longest_lease(length);
        }
        if !self.patience.is_running_out && self.parts.versions.may_grant_leases() {
            match self.memory.is_impatient {
                true => self.grant.answer(out, length.min(self.impatience.left()), true),
                false => self.grant.answer(out, length, heartbeat_is_due),
            }
        }
    }

    /// The settings or the disk are new. [`Self::renew_leases`] lowers that note, once the longer leases have run out.
    pub(super) fn note_longer_leases(&mut self) {
        let length = self.periods().lease().max(self.parts.versions.longest_lease());
        self.parts.versions.note_longest_lease(length);
    }

    /// The link is about to be dropped.
    pub(super) fn give_lease_back(&mut self) {
        self.grant.forget_ask();
        self.lease.give_back(&mut self.parts.out);
    }

    /// It takes its own volume for the pair's.
    pub(super) fn needs_lease(&self) -> bool {
        self.phase.session().is_some_and(Session::shares_volume)
    }

    /// For all that it knows, the peer has let go of the link and has written since.
    pub fn lacks_lease(&self) -> bool {
        self.lacks_lease_for(self.parts.out.now)
    }

    pub(super) fn lacks_lease_for(&self, time: Duration) -> bool {
        self.needs_lease() && !self.lease.covers(time)
    }

    /// The present, or between two short leases, the last moment of the first.
    pub(super) fn settled_at(&self) -> Duration {
        let (now, periods) = (self.parts.out.now, self.periods());
        let is_recent = |time: Duration, limit| now < time.max(self.timers.woke_at) + limit;
        let is_between = |&until: &Duration| {
            self.lease.is_short(periods.lease())
                && until <= now
                && is_recent(until, periods.lease())
                && self.lease.awaited_since.is_none_or(|since| is_recent(since, periods.lease()))
        };
        let until = self.lease.until().filter(is_between);
        until.map_or(now, |until| until.saturating_sub(Duration::from_nanos(1)))
    }

    /// Whether [`Self::settled_status`] may answer a question that was asked at that time. If not, the next
    /// turn asks the peer, and it may within the link timeout.
    pub fn may_report(&mut self, asked_at: Duration) -> bool {
        if !self.lacks_lease_for(asked_at) {
            return self.settled_at() < self.parts.out.now || !self.is_unsure();
        }
        self.want_lease(asked_at);
        self.settled_at() == self.parts.out.now && !self.is_unsure()
    }

    fn want_lease(&mut self, time: Duration) {
        self.lease.want(time);
        self.parts.out.resume_if(
            self.lease.is_wanted(self.periods().lease()) && self.needs_lease(),
            Work::Lease,
        );
    }

    /// The peer may still take itself for connected, on a link that this node has lost.
    pub(super) fn peer_may_have_lease(&self) -> bool {
        self.phase.session().is_none() && self.parts.out.now < self.grant.until
    }

    /// It has only just come to lack a lease, and will as a rule soon have one or have lost the link.
    /// A driver that puts off its reports meanwhile does not show each hiccup as a separation.
    pub fn is_unsure(&self) -> bool {
        let since = self.lease.lacked_since().unwrap_or(self.parts.out.now);
        self.lacks_lease()
            && self.parts.out.now < since.max(self.timers.woke_at) + self.periods().unsure()
    }

    /// After clients have been served. Returns true if it gave up, and they must be served again.
    pub(super) fn check_patience(&mut self) -> bool {
        let (limit, can_serve_alone) = (self.patience_limit(), self.can_serve_alone());
        let holds_reads = !self.parts.reads.is_idle()
            && (self.source() == Source::Wait
                || self.expects_verdict()
                || self.may_prove_behind()
                || self.lacks_lease());
        self.patience.has_recovered = !self.peer_is_slow();
        let (is_connected, periods) = (self.state_on_link() == State::Connected, self.periods());
        let could_diverge = self.could_diverge();
        let Parts { versions, out, writes, reads, .. } = &mut self.parts;
        let (now, session) = (out.now, self.phase.session());
        reads.round_trip = self.carriage.round_trip();
        let distance = session.map(Session::round_trip).unwrap_or_default().max(reads.round_trip);
        let situation = Situation {
            limit,
            writes: writes.progress(versions, self.patience.holds_writes),
            read: reads.waiting_for_peer(holds_reads, writes.first_waits_for_peer(versions)),
            peers_word: session.and_then(Session::peers_word),
            inward_bytes: self.carriage.inward_bytes(out),
            acknowledged_bytes: self.carriage.acknowledged_bytes(),
            has_session: session.is_some(),
            follows: session.is_some_and(Session::follows),
            is_connected,
            link_is_lossy: self.carriage.is_lossy(now)
                || (!self.memory.is_impatient && self.carriage.keeps_losing(now)),
            // An empty node has nothing to answer with, and a disk that stalls is not the peer's fault.
            is_own_fault: versions.ledger().empty || now <= self.timers.stalled_at,
            needs_peer: !can_serve_alone || session.is_some_and(Session::serves_through_peer),
            excused_distance: distance * u32::from(could_diverge),
        };
        self.memory.write_waits_since = situation.writes.waiting.map(|it| it.since);
        // It keeps the link until it may write alone. A new meeting would hold the writes up all over
        // again, and without a link the peer would make its own alone, perhaps on a disk that hangs.
        let is_over = self.patience.is_over(versions, out, &situation) && now >= self.grant.until;
        if is_over {
            self.patience.start_afresh();
            if can_serve_alone {
                self.patience.give_up(now, periods);
                self.timers.gave_up_at = Some(now);
            }
            self.lose_link(LinkLoss::Stuck);
            (self.timers.grace_until, self.timers.looking_until) = (now, None);
        }
        is_over || self.check_impatience(situation.writes)
    }

    /// The writes for which it has just given up still wait for the store, or for their client to be
    /// seen. A meeting now would hold them all over again.
    pub(super) fn has_yet_to_write_alone(&self) -> bool {
        self.timers.gave_up_at.is_some_and(|at| {
            self.parts.out.now < at + self.periods().grace()
                && self.parts.writes.has_unapplied_from(at)
        })
    }

    /// It has given up more than once in a row, or on a narrow link, so this is no hiccup, and no new try has gone well.
    pub(super) fn peer_is_slow(&self) -> bool {
        let is_on_trial = |since| self.parts.out.now < since + 2 * self.patience_limit();
        self.impatience.keeps_leaving(self.parts.out.now)
            || self
                .patience
                .rest_after_relapse()
                .is_some_and(|until| is_on_trial(until) || self.settled_state() != State::Connected)
    }

    /// It still waits for a peer that holds its writes up.
    pub(super) fn peer_lags(&self) -> bool {
        self.patience.peer_lags(self.parts.out.now) && self.settled_state() == State::Connected
    }

    /// Why writes wait for a peer that is not silent.
    pub(super) fn cause_of_delay(&self) -> Hindrance {
        if self.patience.width.is_narrow() {
            Hindrance::NarrowLink
        } else if self.carriage.is_lossy(self.parts.out.now) {
            Hindrance::LossyLink
        } else if self.carriage.is_full() {
            Hindrance::NarrowLink
        } else {
            Hindrance::SlowPeer
        }
    }

    /// `None` if a node has ended the link for a reason of its own.
    pub(super) fn cause_of(&self, loss: LinkLoss) -> Option<Hindrance> {
        let lately = self.parts.out.now.saturating_sub(self.periods().missed_heartbeats());
        match loss {
            LinkLoss::Silent if self.carriage.has_delivered_since(lately) => {
                Some(Hindrance::SlowPeer)
            }
            LinkLoss::Silent => Some(Hindrance::Cut),
            _ if self.peer_may_have_left_early(loss) => None,
            LinkLoss::Closed if !self.memory.has_heard_goodbye => Some(Hindrance::Cut),
            LinkLoss::Stuck => Some(self.cause_of_delay()),
            _ => None,
        }
    }

    /// The driver should give it an [`Event::Delivery`] before each poll, though once a millisecond is enough.
    pub fn watches_link(&self, now: Duration) -> bool {
        let periods = self.periods();
        self.memory.write_waits_since.is_some_and(|since| now >= since + periods.held_up())
            || self.impatience.link_is_behind()
            || self.is_putting_off_feed()
            || now >= self.timers.last_heard + periods.missed_heartbeats()
    }

    /// To leave now might make a divergence.
    pub(super) fn could_diverge(&self) -> bool {
        !self.parts.hold.is_exclusive()
            && self.memory.writers.may_include_theirs(self.parts.out.now)
            && self.phase.session().is_some_and(|it| !it.is_diverged())
    }

    fn can_serve_alone(&self) -> bool {
        !self.disk.is_out() && !self.parts.versions.is_suspect()
    }

    fn patience_limit(&self) -> Duration {
        let is_only_holder = self.phase.session().is_some_and(|session| {
            self.parts.hold.holds()
                && !session.peer_holds()
                && !session.serves_through_peer()
                && !session.is_deciding()
        });
        self.patience.limit(self.parts.out.now, self.periods(), is_only_holder)
    }
}
