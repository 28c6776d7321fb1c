//! The only writer's patience is for a hiccup, and a fault that lasts must not get all of it each time.
//!
//! So each long wait is taken off the patience for the next, down to the short settings, and time gives it
//! back slowly. The link and the peer have separate accounts, since a peer is often slow just after a cut.
//! The peer's two tell a machine that limps from one that is merely busy now and then: see `journal/leaving.md`.

use std::ops::Range;
use std::time::Duration;

use super::periods::Periods;

/// Clients notice a write that takes longer than this,
pub(super) const NOTICED: Duration = Duration::from_millis(100);
/// and it is a long wait if this much of it was for the peer.
const LONG: Duration = Duration::from_millis(80);
/// Before Linux 6.15, one lost packet can silence a sound link for about this long. So a wait for the link
/// is long only beyond this, unless it is made of many quick repairs.
const ONE_TIMER: Range<Duration> = Duration::from_millis(180)..Duration::from_millis(300);
const FOR_LINK: Terms = Terms { patiences: 1.0, part_of_the_time: 20 };
/// The first ends a dense fault within two seconds of waits. The second keeps them under a tenth of a minute.
const FOR_PEER: [Terms; 2] =
    [Terms { patiences: 1.0, part_of_the_time: 8 }, Terms { patiences: 2.5, part_of_the_time: 20 }];

/// Long waits may add up to so many times `peer_patience`, and take this part of the time on top of that.
struct Terms {
    patiences: f64,
    part_of_the_time: u32,
}

#[derive(Default)]
pub(super) struct LongWaits {
    link: Account,
    peer: [Account; 2],
    /// The present wait at its longest, less what has been counted.
    uncounted: Duration,
    /// The link has had most of it.
    is_the_links: bool,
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
    /// One wait gets at most its setting, and at least the short one.
    setting: Duration,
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
    /// For the distance, and the size of the write.
    pub(super) allowance: Duration,
}

impl Account {
    fn set(&mut self, terms: &Terms, periods: Periods, setting: Duration, short: Duration) {
        self.in_all = periods.for_peer().mul_f64(terms.patiences);
        (self.part_of_the_time, self.setting, self.short) =
            (terms.part_of_the_time, setting, short);
    }

    /// With the short settings there is nothing to take off.
    fn add(&mut self, wait: Duration) {
        self.spent += wait * u32::from(self.setting > self.short);
    }

    fn give_back(&mut self, elapsed: Duration) {
        self.spent = self.spent.saturating_sub(elapsed / self.part_of_the_time);
    }

    fn patience(&self) -> Duration {
        self.in_all.saturating_sub(self.spent).max(self.short).min(self.setting)
    }

    fn leave(&mut self, wait: Duration) -> bool {
        let is_lasting = self.spent > self.in_all / 2;
        self.add(wait);
        let for_next_try = if is_lasting { self.short / 2 } else { self.short };
        self.spent = self.spent.min(self.in_all.saturating_sub(for_next_try));
        is_lasting
    }
}

impl LongWaits {
    /// What one wait gets now, with the link and with the peer.
    pub(super) fn patience(&mut self, periods: Periods) -> [Duration; 2] {
        self.link.set(&FOR_LINK, periods, periods.for_link(), Periods::SHORT_FOR_LINK);
        for (account, terms) in self.peer.iter_mut().zip(&FOR_PEER) {
            account.set(terms, periods, periods.for_peer(), Periods::ASSUMED_FOR_PEER);
        }
        [self.link.patience(), self.peer[0].patience().min(self.peer[1].patience())]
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
                false => self.peer.iter_mut().for_each(|it| it.add(ended)),
            }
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
        for account in &mut self.peer {
            account.give_back(elapsed * u32::from(is_mirroring || !has_link));
        }
    }

    /// By waits of which each was too short to leave the peer for.
    pub(super) fn are_too_many(&self) -> bool {
        self.peer.iter().any(|it| it.spent > it.in_all)
    }

    pub(super) fn forgive(&mut self) {
        self.peer.iter_mut().chain([&mut self.link]).for_each(|it| it.spent = Duration::ZERO);
        self.start_afresh();
    }

    /// The wait so far says nothing about the peer.
    pub(super) fn start_afresh(&mut self) {
        (self.uncounted, self.is_the_links) = Default::default();
    }

    /// A short try costs a little too. So the patience grows only if the link works for most of a second between two.
    /// Returns the same as the next.
    pub(super) fn leave_link(&mut self, wait: Duration) -> bool {
        self.link.leave(if wait > ONE_TIMER.end { wait } else { Periods::SHORT_FOR_LINK })
    }

    /// True if it is for more than this one wait.
    pub(super) fn leave_peer(&mut self, wait: Duration) -> bool {
        self.peer.each_mut().map(|it| it.leave(wait)).contains(&true)
    }
}
