//! Clients that may have gone without the driver seeing it.
//!
//! Over TCP that is every client: the end of a connection may wait behind data, or look like a half
//! close, or never come because the host has died. So the driver says when each was last *seen*. A write
//! waits if another connection has written its blocks since then, and since it was sent, until its client
//! is seen again. `late` asks the same of a write that is forwarded.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::origin::Caller;
use crate::api::ClientId;
use crate::change::overlap;

/// A write that is older than all of these waits, whatever its blocks.
const RECENT_WRITES: usize = 4096;
/// A sign of life holds for this long. Or else all writes that merely meet would wait for a round trip.
const SAME_MOMENT: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Unseen {
    /// When each such client was last known to be there.
    last_seen: BTreeMap<ClientId, Duration>,
    /// The latest writes: when each got its place, and for which client, unless for the peer's.
    recent: VecDeque<(Duration, Option<ClientId>, Range<u32>)>,
    /// How many have left `recent`, and the time of the last.
    forgotten: (u64, Duration),
    /// All that the peer has sent was read by then, which may be long after the turn's time.
    link_read_by: Duration,
}

/// How far one write has come with this.
#[derive(Clone, Copy, Default)]
pub(super) struct Vetting {
    /// None of so many first writes is in its way. A long trim need not look at them for each piece.
    cleared: u64,
    /// While it is parked: when that began.
    pub(super) waits_since: Option<Duration>,
    /// It keeps its place from then on, or a live client could be overtaken for ever. So it waits only once.
    pub(super) has_waited: bool,
}

impl Vetting {
    pub(super) fn wait(&mut self, now: Duration) {
        (self.waits_since, self.has_waited) = (Some(now), true);
    }

    /// It has been applied or forwarded, or has lost its place with the session.
    pub(super) fn start_afresh(&mut self) {
        (self.waits_since, self.has_waited) = (None, false);
    }
}

impl Unseen {
    pub(super) fn set(&mut self, client: ClientId, last_seen: Option<Duration>) {
        match last_seen {
            Some(time) => self.last_seen.insert(client, time),
            None => self.last_seen.remove(&client),
        };
    }

    /// See [`crate::Event::LinkRead`]. What the link has brought in this turn is no older than that.
    pub(super) fn link_read(&mut self, now: Duration, by: Duration) {
        self.link_read_by = by;
        let of_this_turn = self.recent.iter_mut().rev().take_while(|(time, ..)| *time >= now);
        of_this_turn.for_each(|(time, ..)| *time = by.max(*time));
    }

    /// No write that this node knows of began later.
    pub(super) fn latest(&self, now: Duration) -> Duration {
        now.max(self.link_read_by)
    }

    pub(super) fn placed(&mut self, now: Duration, client: Option<ClientId>, blocks: Range<u32>) {
        if self.recent.len() == RECENT_WRITES {
            let (time, ..) = self.recent.pop_front().expect("it is full");
            self.forgotten = (self.forgotten.0 + 1, time);
        }
        self.recent.push_back((self.latest(now), client, blocks));
    }

    /// Any block may have changed without [`Self::placed`] being told, so every older write needs proof.
    pub(super) fn lost_track(&mut self, now: Duration) {
        self.placed(now, None, 0..u32::MAX);
    }

    /// From when on the sender may have been gone. `None` if the driver would have seen that.
    fn in_doubt_from(&self, caller: Caller) -> Option<Duration> {
        Some(caller.sent_after.max(*self.last_seen.get(&caller.client)?) + SAME_MOMENT)
    }

    pub(super) fn may_have_gone_by(&self, caller: Caller, time: Duration) -> bool {
        self.in_doubt_from(caller).is_some_and(|from| from <= time)
    }

    /// Whether this write might land on one that was made after its client had gone.
    pub(super) fn must_wait(&self, caller: Caller, blocks: &Range<u32>, it: &mut Vetting) -> bool {
        let Some(from) = self.in_doubt_from(caller).filter(|_| !it.has_waited) else {
            return false;
        };
        let (forgotten, forgotten_time) = self.forgotten;
        let placed = forgotten + self.recent.len() as u64;
        let uncleared = self.recent.iter().rev().zip(it.cleared..placed).map(|(write, _)| write);
        let mut newer = uncleared.take_while(|(time, ..)| *time >= from);
        let must_wait = (forgotten > it.cleared && forgotten_time >= from)
            || newer.any(|(_, by, other)| *by != Some(caller.client) && overlap(other, blocks));
        if !must_wait {
            it.cleared = placed;
        }
        must_wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALLER: Caller = Caller { id: 0, client: 1, sent_after: Duration::from_millis(100) };

    fn at(millis: u64) -> Duration {
        Duration::from_millis(millis)
    }

    fn seen_at(millis: u64) -> Unseen {
        let mut unseen = Unseen::default();
        unseen.set(CALLER.client, Some(at(millis)));
        unseen
    }

    #[test]
    fn a_write_that_the_link_brought_after_a_pause_in_mid_turn_is_newer() {
        let mut unseen = seen_at(0);
        unseen.placed(at(101), None, 5..6);
        assert!(!unseen.must_wait(CALLER, &(5..6), &mut Vetting::default()));
        unseen.link_read(at(101), at(300));
        assert!(unseen.must_wait(CALLER, &(5..6), &mut Vetting::default()));
    }

    #[test]
    fn a_long_trim_does_not_wait_for_writes_that_it_has_looked_at() {
        let (mut unseen, mut vetting) = (seen_at(0), Vetting::default());
        for piece in 0..10 {
            assert!(!unseen.must_wait(CALLER, &(piece..10), &mut vetting));
            (0..3000).for_each(|_| unseen.placed(at(200), Some(2), 20..21));
        }
        assert!(unseen.must_wait(CALLER, &(0..10), &mut Vetting::default()));
        unseen.placed(at(200), Some(2), 9..10);
        assert!(unseen.must_wait(CALLER, &(9..10), &mut vetting));
    }
}
