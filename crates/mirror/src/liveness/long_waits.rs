//! The only writer's patience is for a hiccup, and a fault that lasts must not get all of it each time.
//!
//! So each long wait is taken off the patience for the next, and just under a tenth of the time that passes
//! gives it back. The link and the peer have separate accounts, since a peer is often slow just after a cut.
//! See `journal/leaving.md`.

use std::ops::Range;
use std::time::Duration;

use super::periods::Periods;
use super::relapses::REST;

/// Clients notice a write that takes longer than this,
pub(super) const NOTICED: Duration = Duration::from_millis(100);
/// and it is a long wait if this much of it was for the peer.
const LONG: Duration = Duration::from_millis(80);
/// Before Linux 6.15, one lost packet can silence a sound link for about this long. So a wait for the link
/// is long only beyond this, unless it is made of many quick repairs.
const ONE_TIMER: Range<Duration> = Duration::from_millis(180)..Duration::from_millis(300);
/// Long waits may add up to `peer_patience`, and take this part of the time on top of that.
const PART_OF_THE_TIME: u32 = 11;
/// The resync yields to writes that wait, and to leave would only lengthen it. So the time behind
/// its blocks counts for just this part, which still ends a limp that has nothing to do with them.
const BEHIND_RESYNC: u32 = 4;

#[derive(Default)]
pub(super) struct LongWaits {
    link: Account,
    peer: Account,
    /// After the peer was left for a fault that lasted: the time that has passed without a feed. It gives
    /// patience back only once the fault is seen to be over, or the next try would take all of it again.
    rested: Option<Duration>,
    /// For how long the pair has mirrored since the last long wait for the peer.
    calm: Duration,
    /// For how long there has been no link.
    apart: Duration,
    /// That outlasted the whole patience, before the present link.
    follows_cut: bool,
    /// The longest wait for the peer, since that was last left or had its whole patience.
    longest: Duration,
    /// The present wait at its longest, less what has been counted.
    uncounted: Duration,
    /// The link has had most of it.
    is_the_links: bool,
    /// [`Wait::for_resync`], as it began.
    for_resync: Duration,
    longest_silence: Duration,
    /// Of the writes that have been answered in it.
    slowest: Duration,
}

#[derive(Default)]
struct Account {
    spent: Duration,
    /// What long waits may add up to.
    in_all: Duration,
    part_of_the_time: u32,
    /// One wait gets at most this,
    setting: Duration,
    /// and a new try at least the short setting.
    short: Duration,
}

/// The oldest write's wait, at the end of a turn.
pub(super) struct Wait {
    /// Less what the queue's movement has paid for.
    pub(super) debt: Duration,
    /// Of that, while the link was silent or strained.
    pub(super) for_link: Duration,
    /// For how long one direction has delivered nothing.
    pub(super) silence: Duration,
    /// The link is lossy or full.
    pub(super) is_strained: bool,
    /// How long the slowest of the writes took that have just been answered.
    pub(super) took: Duration,
    /// What answered writes have just left unpaid.
    pub(super) ended: Duration,
    /// A sound peer may take this long, by the node's own disk and machine.
    pub(super) sound: Duration,
    /// How long a fair peer may still be busy with the blocks of the resync.
    pub(super) for_resync: Duration,
    /// For the distance, and the size of the write.
    pub(super) allowance: Duration,
}

impl Account {
    fn set(&mut self, periods: Periods, setting: Duration, short: Duration) {
        (self.in_all, self.part_of_the_time) = (periods.for_peer(), PART_OF_THE_TIME);
        (self.setting, self.short) = (setting, short);
    }

    /// With the short settings there is nothing to take off.
    fn add(&mut self, wait: Duration) {
        self.spent += wait * u32::from(self.setting > self.short);
    }

    fn give_back(&mut self, elapsed: Duration) {
        self.spent = self.spent.saturating_sub(elapsed / self.part_of_the_time);
    }

    fn patience(&self, least: Duration) -> Duration {
        self.in_all.saturating_sub(self.spent).max(least).min(self.setting)
    }

    fn leave(&mut self, wait: Duration) -> bool {
        let is_lasting = self.spent > self.in_all / 2;
        self.add(wait);
        self.restore(self.short);
        is_lasting
    }

    fn restore(&mut self, at_least: Duration) {
        self.spent = self.spent.min(self.in_all.saturating_sub(at_least));
    }
}

impl LongWaits {
    /// What one wait gets now, with the link and with the peer.
    pub(super) fn patience(&mut self, periods: Periods, sound: Duration) -> [Duration; 2] {
        self.link.set(periods, periods.for_link(), Periods::SHORT_FOR_LINK);
        self.peer.set(periods, periods.for_peer(), Periods::ASSUMED_FOR_PEER);
        [self.link.patience(self.link.short), self.peer.patience(LONG.max(sound))]
    }

    /// Whether a wait of this length has used up what is `left` of the patience with the peer.
    /// If not, it may go on for the whole patience.
    pub(super) fn uses_up(&self, wait: Duration, left: Duration) -> bool {
        !self.is_the_links && self.peers_part(wait) >= left
    }

    fn peers_part(&self, wait: Duration) -> Duration {
        let for_resync = wait.min(self.for_resync);
        wait - for_resync + for_resync / BEHIND_RESYNC
    }

    /// A wait counts as it ends. It does so even if the peer then catches up with a backlog, and the debt is paid.
    pub(super) fn note(&mut self, wait: &Wait) {
        let is_many_steps = wait.is_strained && self.longest_silence < ONE_TIMER.start;
        let least = if self.is_the_links && !is_many_steps { ONE_TIMER.end } else { LONG };
        let long = least.max(wait.sound) + wait.allowance;
        // A queue that moves in steps pays a little and owes it again, which is no new wait.
        let goes_on = match wait.debt > LONG / 2 {
            true => self.uncounted.saturating_sub(wait.ended).min(wait.debt + long),
            false => Duration::ZERO,
        };
        self.slowest = self.slowest.max(wait.took);
        if self.uncounted > long && self.uncounted.max(self.slowest) > NOTICED {
            let ended = self.uncounted - goes_on;
            match self.is_the_links {
                true => self.link.add(ended),
                false => {
                    self.peer.add(self.peers_part(ended));
                    (self.longest, self.calm) = (self.longest.max(self.uncounted), Duration::ZERO);
                }
            }
        }
        if goes_on.is_zero() && (self.uncounted.is_zero() || wait.debt < self.uncounted) {
            // A peer that limped with no resync gets no such excuse.
            self.for_resync = wait.for_resync * u32::from(self.rested.is_none());
        }
        self.uncounted = goes_on.max(wait.debt);
        let lasts = u32::from(self.uncounted > LONG / 2);
        self.longest_silence = self.longest_silence.max(wait.silence) * lasts;
        self.slowest *= lasts;
        self.is_the_links =
            wait.for_link > wait.debt / 2 || (self.is_the_links && self.uncounted > LONG);
    }

    /// Only mirroring shows that the link is well again. A peer that is away gets a new start too.
    pub(super) fn give_back(&mut self, elapsed: Duration, is_mirroring: bool, has_link: bool) {
        self.link.give_back(elapsed * u32::from(is_mirroring));
        self.peer.give_back(elapsed * u32::from(is_mirroring || !has_link));
        self.longest *= u32::from(!self.peer.spent.is_zero());
        match (is_mirroring, has_link, &mut self.rested) {
            (true, ..) => self.calm += elapsed,
            (false, false, _) => self.apart += elapsed,
            (false, true, Some(rested)) => *rested += elapsed,
            (false, true, None) => {}
        }
        if let Some(rested) = self.rested.take_if(|_| self.calm > REST) {
            self.peer.give_back(rested);
        }
    }

    pub(super) fn link_up(&mut self) {
        self.follows_cut = std::mem::take(&mut self.apart) > self.link.setting;
    }

    /// A cut that outlasts the whole patience is no stall, and says nothing about the link that follows it.
    /// So that may lose a packet.
    pub(super) fn link_works(&mut self) {
        if std::mem::take(&mut self.follows_cut) {
            self.link.restore(ONE_TIMER.end);
        }
    }

    /// How soon it may leave the peer, if long waits have made that sooner than the peer assumes.
    pub(super) fn short_for_peer(&self) -> Option<Duration> {
        let Account { setting, short, .. } = self.peer;
        (self.peer.patience(LONG) < short.min(setting)).then_some(LONG)
    }

    pub(super) fn forgive(&mut self) {
        (self.link.spent, self.peer.spent, self.rested) = Default::default();
        self.start_afresh();
    }

    /// The wait so far says nothing about the peer.
    pub(super) fn start_afresh(&mut self) {
        (self.uncounted, self.is_the_links, self.for_resync) = Default::default();
    }

    /// A short try costs a little too. So the patience grows only if the link works for a while between two.
    /// Returns the same as the next.
    pub(super) fn leave_link(&mut self, wait: Duration) -> bool {
        self.link.leave(if wait > ONE_TIMER.end { wait } else { Periods::SHORT_FOR_LINK })
    }

    /// True if the fault lasts. One earlier wait does not show that, since a peer may be slow as it wakes.
    pub(super) fn leave_peer(&mut self, wait: Duration) -> bool {
        let is_more_than_one = self.peer.spent > std::mem::take(&mut self.longest);
        let is_lasting = self.peer.leave(wait) && is_more_than_one;
        (self.rested, self.calm) = (is_lasting.then_some(Duration::ZERO), Duration::ZERO);
        is_lasting
    }
}
