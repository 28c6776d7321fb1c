//! When the only writer stops waiting for its peer.
//!
//! Its lone writes make no divergence, so it is *impatient*. The time for which a write waits for the
//! peer is a *debt*, and whatever gets done pays that off at the fair rate. So a queue that moves is no
//! fault. The node leaves when a debt reaches its limit, and there are two tiers of those:
//!
//! - The link gets `patience`. No sound link is ever silent for that long.
//! - While the link delivers, the peer gets `peer_patience`. A machine that is merely busy stands still
//!   for longer than any link does.
//!
//! Leaving is only a cut, which may come at any moment, so safety rests on none of this but the lease.

use std::time::Duration;

use super::carriage::Carriage;
use super::long_waits::{LongWaits, NOTICED, Wait};
use super::pace::Pace;
use super::patience::{FAIR_BYTES_PER_SECOND, head_start, rounds};
use super::periods::Periods;
use super::relapses::Relapses;
use crate::api::Hindrance;
use crate::writes::Progress;

/// Each limit is longer by so many of the shortest.
const ROUND_TRIPS: u32 = 4;
/// A longer round trip than this leaves the site, and passes other people's queues. So the rest of it
/// counts this many times more.
const WITHIN_SITE: Duration = Duration::from_millis(1);
const DISTANT_ROUND_TRIPS: u32 = 12;
/// What a try leaves in a narrow link's queue passes for distance in the next. So from one try to the next,
/// the round trip counts as at most this many times as long.
const TRIP_GROWS_BY: u32 = 4;
/// What has lately happened to this node may happen to its peer. So that may be this many times as
/// late as a commit or a turn has been here,
const PEERS_HICCUP: u32 = 5;
/// and its kernel this many times as late as a turn.
const KERNELS_HICCUP: u32 = 2;
/// Where both disks are slow, the peer may be this many times as late as it usually is.
const SLOW_PEERS_HICCUP: u32 = 20;
/// It counts as usual only up to so many of this node's usual commits, or a peer that limps would set its own limit.
const USUAL_COMMITS: u32 = 3;
const USUAL_OVER_ANSWERS: u32 = 16;
const HICCUPS_HALVE_IN: Duration = Duration::from_secs(2);
/// A peer that answers no ping is waiting for a core. Only this part of that time is added up.
const UNHEARD_PART: u32 = 4;

#[derive(Default)]
pub(crate) struct Impatience {
    debts: Debts,
    limits: Limits,
    long_waits: LongWaits,
    was_waiting: bool,
    /// Of the write that was the oldest at the last look.
    head_start: Duration,
    /// However little is left of the patience with the peer, it leaves only once a wait is long.
    long_in: Duration,
    was_running_out: bool,
    looked_at: Duration,
    answered_at: Duration,
    received_bytes: u64,
    resync_bytes: u64,
    /// A fair peer may be busy until then with the blocks that the resync has moved.
    resync_lasts_until: Duration,
    /// Until then, a new link's first deliveries do not make up for the loss of the last.
    is_broken_until: Duration,
    commits: Hiccups,
    turns: Hiccups,
    /// Until then its own hiccups come of the backlog with which it left.
    catches_up_until: Duration,
    /// The most that the round trip counts as, until the link has its whole patience back.
    longest_trip: Option<Duration>,
    usual: Usual,
    pace: Pace,
    relapses: Relapses,
}

#[derive(Default)]
struct Debts {
    /// Of the oldest write, since the link last delivered.
    link: Duration,
    /// How far a link that is full or lossy has fallen behind the clients. They may hold their
    /// further writes back, so that none is seen to wait long.
    link_in_all: Duration,
    /// Of the oldest write.
    peer: Duration,
    /// Of all writes together, beyond what a fair peer adds to each.
    peer_in_all: Duration,
}

#[derive(Default)]
struct Limits {
    link: Duration,
    peer: Duration,
    without_leniency: Duration,
    /// With the peer, had there been no long waits.
    whole: Duration,
    /// What a fair peer may add to a write.
    fair_delay: Duration,
    /// See [`Wait`].
    sound: Duration,
    trip: Duration,
    distance: Duration,
}

/// The longest of late.
#[derive(Default)]
struct Hiccups {
    longest: Duration,
    halves_at: Duration,
}

/// Averages over the latest answers.
#[derive(Default)]
struct Usual {
    commit: Option<Duration>,
    /// How much later than this node's disk the peer has a write.
    delay: Option<Duration>,
}

/// How the node stands at the end of a turn.
pub(crate) struct Turn {
    pub(crate) now: Duration,
    /// Nothing waits in it, unless the node is impatient.
    pub(crate) writes: Progress,
    pub(crate) commit_time: Duration,
    pub(crate) received_bytes: u64,
    /// Both ways, since the node started.
    pub(crate) resync_bytes: u64,
    pub(crate) last_heard: Duration,
    /// With a link, no sleep is meant to last beyond this.
    pub(crate) next_heartbeat: Duration,
    /// While a write waits, no sleep is meant to be longer.
    pub(crate) between_pings: Duration,
    pub(crate) has_link: bool,
    pub(crate) is_mirroring: bool,
    /// The peer's clients may write again at any moment. Long waits then do not add up.
    pub(crate) could_diverge: bool,
    /// If so, the round trip from end to end, which the kernel may not know. Otherwise zero.
    pub(crate) echoed_round_trip: Duration,
    /// The node has filled the link itself, to measure it, and asks no more of it than that trial does.
    pub(crate) rate_on_trial: Option<f64>,
}

impl Hiccups {
    fn note(&mut self, now: Duration, length: Duration) -> Duration {
        if now >= self.halves_at || length > self.longest {
            (self.longest, self.halves_at) = (length.max(self.longest / 2), now + HICCUPS_HALVE_IN);
        }
        self.longest
    }
}

impl Usual {
    fn delay_after(&mut self, turn: &Turn) -> Duration {
        let blend =
            |usual, latest| (usual * (USUAL_OVER_ANSWERS - 1) + latest) / USUAL_OVER_ANSWERS;
        let commit = self.commit.unwrap_or(turn.commit_time);
        let most = commit * USUAL_COMMITS;
        let delay = self.delay.map_or(most, |it| it.min(most));
        if turn.writes.answered > 0 {
            self.commit = Some(blend(commit, turn.commit_time));
            if turn.is_mirroring {
                self.delay = Some(blend(delay, turn.writes.took.saturating_sub(turn.commit_time)));
            }
        }
        delay
    }
}

fn time_for(bytes: u64, bytes_per_second: f64) -> Duration {
    match bytes {
        0 => Duration::ZERO,
        _ => Duration::from_secs_f64(bytes as f64 / bytes_per_second.max(1.0)),
    }
}

impl Impatience {
    /// The wait so far was this node's own doing.
    pub(crate) fn start_afresh(&mut self) {
        (self.debts, self.was_waiting) = Default::default();
        self.long_waits.start_afresh();
    }

    pub(crate) fn link_up(&mut self) {
        self.received_bytes = 0;
        self.long_waits.link_up();
        self.relapses.link_up();
    }

    /// Accounts for the time since the last turn. Says why, if the clients have waited long enough.
    pub(crate) fn is_over(
        &mut self,
        turn: &Turn,
        periods: Periods,
        carriage: &mut Carriage,
    ) -> Option<Hindrance> {
        let now = turn.now;
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        // While a write waits it looks more often than this, unless it stands still itself.
        let longest = turn.between_pings + periods.ping();
        let overslept = elapsed.saturating_sub(longest) * u32::from(self.was_waiting);
        let trip = carriage.round_trip().max(turn.echoed_round_trip);
        // Its host stalls between the writes too, and a rare write would seldom show that.
        let overdue = now.saturating_sub(turn.next_heartbeat).min(elapsed);
        self.set_limits(turn, periods, overslept.max(overdue * u32::from(turn.has_link)), trip);
        self.note_resync(turn, periods);
        self.pace.note(now, turn.writes.bytes, turn.is_mirroring);
        self.settle(turn, periods, elapsed - overslept, carriage);
        self.long_waits.give_back(elapsed, turn.is_mirroring, turn.has_link);
        self.relapses.note_clients(now, turn.writes.answered > 0 || turn.writes.is_busy);
        if turn.is_mirroring && self.debts.peer < self.limits.link / 2 {
            self.relapses.goes_well(elapsed);
            if !self.relapses.is_new_try() && !carriage.is_lossy(now) {
                self.long_waits.link_works();
            }
        }

        let age = turn.writes.waiting.map_or(Duration::ZERO, |it| now.saturating_sub(it.since));
        self.long_in = NOTICED.saturating_sub(age) * u32::from(self.short_for_peer().is_some());

        let (Debts { link, link_in_all, peer, peer_in_all }, limits) = (&self.debts, &self.limits);
        let blames_link = *link.max(link_in_all) >= limits.link;
        let waiting = turn.writes.waiting?;
        let for_peer = peer.max(peer_in_all).saturating_sub(head_start(waiting));
        let is_over = blames_link
            || for_peer >= limits.whole
            || (self.long_in.is_zero() && self.long_waits.uses_up(for_peer, limits.peer));
        is_over.then(|| match () {
            _ if !turn.has_link => Hindrance::Cut,
            _ if carriage.is_lossy(now) || carriage.has_gap() => Hindrance::LossyLink,
            _ if carriage.is_full() => Hindrance::NarrowLink,
            _ if !blames_link => Hindrance::SlowPeer,
            _ if self.relapses.has_just_rested() => Hindrance::NarrowLink,
            _ => Hindrance::Cut,
        })
    }

    fn set_limits(&mut self, turn: &Turn, periods: Periods, overslept: Duration, trip: Duration) {
        let counts = u32::from(turn.now >= self.catches_up_until);
        let late_turn = self.turns.note(turn.now, overslept * counts);
        let late_commit = self.commits.note(turn.now, turn.commit_time * counts);
        let for_kernel = (late_turn * KERNELS_HICCUP).min(periods.for_peer());
        let for_peer = (late_turn.max(late_commit) * PEERS_HICCUP)
            .max(self.usual.delay_after(turn) * SLOW_PEERS_HICCUP);
        let usual_commit = self.usual.commit.unwrap_or(turn.commit_time);
        let sound = (late_turn * PEERS_HICCUP)
            .max(late_commit * KERNELS_HICCUP)
            .max(usual_commit * SLOW_PEERS_HICCUP);
        let ([link, peer], leniency) =
            (self.long_waits.patience(periods, sound), self.relapses.leniency());
        self.longest_trip.take_if(|_| link >= periods.for_link());
        let trip = self.longest_trip.map_or(trip, |it| it.min(trip));
        let distance = trip * ROUND_TRIPS + trip.saturating_sub(WITHIN_SITE) * DISTANT_ROUND_TRIPS;
        self.limits = Limits {
            link: link.max(for_kernel) + distance,
            peer: (peer * leniency).max(for_peer) + distance,
            without_leniency: peer.max(for_peer) + distance,
            whole: (periods.for_peer() * leniency).max(for_peer) + distance,
            fair_delay: periods.for_link().max(for_kernel) + distance,
            sound,
            trip,
            distance,
        };
    }

    fn note_resync(&mut self, turn: &Turn, periods: Periods) {
        let bytes =
            turn.resync_bytes - std::mem::replace(&mut self.resync_bytes, turn.resync_bytes);
        let until = self.resync_lasts_until.max(turn.now) + time_for(bytes, FAIR_BYTES_PER_SECOND);
        self.resync_lasts_until = until.min(turn.now + periods.for_peer());
    }

    fn settle(
        &mut self,
        turn: &Turn,
        periods: Periods,
        elapsed: Duration,
        carriage: &mut Carriage,
    ) {
        let (now, writes, carried) = (turn.now, turn.writes, carriage.take_news());
        let inward =
            turn.received_bytes - std::mem::replace(&mut self.received_bytes, turn.received_bytes);
        let was_waiting = std::mem::replace(&mut self.was_waiting, writes.waiting.is_some());
        if !turn.has_link && self.was_waiting {
            self.is_broken_until = now + self.limits.link;
        }
        let fair_rate = self.pace.fair_rate();
        let least_rate = turn.rate_on_trial.unwrap_or(FAIR_BYTES_PER_SECOND);
        let fair_time = |bytes| time_for(bytes, fair_rate.max(least_rate));
        let after = |debt: Duration, grows: bool, by, paid| match grows {
            true => (debt + by).saturating_sub(paid),
            false => debt.saturating_sub(paid + by),
        };
        let (debts, age) = (&mut self.debts, writes.waiting.map(|it| now.saturating_sub(it.since)));
        let age = age.unwrap_or(if writes.is_busy { Duration::MAX } else { Duration::ZERO });

        let is_unheard =
            was_waiting && now > turn.last_heard + turn.between_pings + 2 * periods.ping();
        // On a lossy link, the peer's answers may be what waits for TCP's timer.
        let is_stuck_inwards = is_unheard && (carriage.is_lossy(now) || carriage.has_gap());
        // The acknowledgements may be queued behind what comes in. What goes out does not help that in.
        let bytes = inward + if is_stuck_inwards { 0 } else { carried.bytes };
        let is_strained = carriage.is_full()
            || is_stuck_inwards
            || carriage.has_gap()
            || carriage.is_losing(now, 2 * self.limits.link);
        debts.link = match carried.has_arrived && !is_strained && now >= self.is_broken_until {
            true => Duration::ZERO,
            false => after(debts.link, was_waiting, elapsed, fair_time(bytes)).min(age),
        };
        debts.link_in_all = after(
            debts.link_in_all,
            was_waiting && is_strained,
            elapsed,
            time_for(bytes, fair_rate),
        );

        let bytes = writes.bytes + if carriage.is_full() { carried.bytes } else { 0 };
        let paid = fair_time(bytes) + writes.for_clients;
        let unpaid = after(debts.peer, was_waiting, elapsed, paid);
        debts.peer = unpaid.min(age);
        let head_start_before = std::mem::replace(
            &mut self.head_start,
            writes.waiting.map(head_start).unwrap_or_default(),
        );
        if turn.could_diverge {
            self.long_waits.forgive();
            // A longer route passes for a full link until its echo is back. The short settings take that risk.
            if periods.for_link() > Periods::SHORT_FOR_LINK {
                debts.link_in_all = debts.link_in_all.min(self.limits.link / 2);
            }
        }
        self.long_waits.note(&Wait {
            debt: debts.peer,
            for_link: debts.link.max(debts.link_in_all),
            silence: now.saturating_sub(turn.last_heard.min(carriage.arrived_at())),
            is_strained: carriage.is_lossy(now) || carriage.is_full(),
            took: writes.took,
            ended: unpaid - debts.peer,
            sound: self.limits.sound,
            for_resync: self.resync_lasts_until.saturating_sub(now),
            allowance: self.limits.distance + head_start_before,
        });
        let elapsed = if is_unheard { elapsed / UNHEARD_PART } else { elapsed };
        let fair_delay = self.limits.fair_delay.max(self.commits.longest * PEERS_HICCUP);
        let mut earned = Duration::ZERO;
        if writes.answered > 0 {
            let since_answer = now.saturating_sub(std::mem::replace(&mut self.answered_at, now));
            // The last of a slow round would pass for a round of its own, and pay for the others.
            let most = if writes.took > fair_delay { since_answer } else { Duration::MAX };
            earned = fair_delay.mul_f64(rounds(writes)).min(most);
        }
        debts.peer_in_all = after(debts.peer_in_all, was_waiting, elapsed, paid + earned);
    }

    pub(crate) fn leave(&mut self, now: Duration, cause: Hindrance) {
        let Debts { link_in_all, peer, peer_in_all, .. } = self.debts;
        let waited_too_often = self.short_for_peer().is_some() && peer >= self.limits.peer;
        let rests_long = if cause == Hindrance::SlowPeer || waited_too_often {
            self.long_waits.leave_peer(peer.max(peer_in_all))
        } else {
            // Tries through cuts get short by themselves, unless the distance keeps them long.
            let stays_long = cause != Hindrance::Cut || self.limits.distance > NOTICED;
            self.long_waits.leave_link(peer.max(link_in_all)) && peer > NOTICED && stays_long
        };
        self.relapses.add(now, cause, rests_long);
        self.longest_trip = Some((self.limits.trip * TRIP_GROWS_BY).max(WITHIN_SITE));
        self.catches_up_until = now + self.debts.peer;
        self.start_afresh();
    }

    /// It will not leave any sooner, so a lease that it grants for this long costs it nothing.
    pub(crate) fn left(&self) -> Duration {
        let (Debts { link, link_in_all, peer, peer_in_all }, limits) = (&self.debts, &self.limits);
        (limits.link.saturating_sub(*link.max(link_in_all)))
            .min(limits.peer.saturating_sub(*peer.max(peer_in_all)).max(self.long_in))
    }

    /// True once each time that half of its patience with the link is all that is left.
    pub(crate) fn begins_to_run_out(&mut self) -> bool {
        let runs_out =
            self.was_waiting && self.left() <= self.limits.link.min(self.limits.peer) / 2;
        !std::mem::replace(&mut self.was_running_out, runs_out) && runs_out
    }

    pub(crate) fn link_is_behind(&self) -> bool {
        !self.debts.link_in_all.is_zero()
    }

    /// How long the link may be silent, as things are.
    pub(crate) fn for_link(&self) -> Duration {
        self.limits.link
    }

    /// How long the peer may stand still, as things are.
    pub(crate) fn for_peer(&self) -> Duration {
        self.limits.whole
    }

    pub(crate) fn without_leniency(&self) -> Duration {
        self.limits.without_leniency
    }

    /// How soon it may leave a peer whose disk stalls, if that is sooner than the peer assumes.
    pub(crate) fn short_for_peer(&self) -> Option<Duration> {
        self.long_waits.short_for_peer()
    }

    pub(crate) fn is_lenient(&self) -> bool {
        self.relapses.leniency() > 1
    }

    /// Its disk stalls without a feed too, so leniency would only hold the clients up.
    pub(crate) fn peer_limps(&mut self) {
        self.relapses.forget_late_starts();
    }

    /// For a feed that has yet to start.
    pub(crate) fn puts_off_feed(&mut self, now: Duration) -> bool {
        let is_resting = self.relapses.is_resting(now);
        is_resting.then(|| self.relapses.note_rest());
        is_resting
    }

    pub(crate) fn keeps_leaving(&self, now: Duration) -> bool {
        self.relapses.are_worrying(now)
    }
}
