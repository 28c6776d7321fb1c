//! A level leader sends once for each commit, and not once for each write.
//!
//! A write that arrives while the leader's disk is busy waits for the next commit anyway. It then crosses
//! the link with the rest of that commit, and with the news of the one before. So the follower is woken once,
//! and each node makes fewer calls to its socket.
//!
//! Whatever is held goes as soon as anything else does. journal/batches.md has the figures.

use std::time::Duration;

use twinvol_store::Ticket;

use crate::durability::FeedPlace;
use crate::out::Out;
use crate::versions::Versions;

/// Nothing is held for longer, so a disk that stalls here keeps nothing from the peer.
const LONGEST: Duration = Duration::from_millis(1);
/// A longer send would keep the follower's disk waiting for its end.
const MOST_BLOCKS: usize = 16;

#[derive(Default)]
pub(super) struct Batching {
    /// While the feed's queue has only the leader's own writes to a level pair: the first one's commit, and their blocks.
    writes: Option<(Ticket, usize)>,
    /// What the leader can confirm, and has not.
    noted: Option<FeedPlace>,
    /// The place of the follower's last write, until it has been confirmed. Its client waits for that.
    awaited: Option<FeedPlace>,
    since: Option<Duration>,
    /// On the link, at the end of the last turn.
    sent_bytes: u64,
}

impl Batching {
    /// A write joins the queue. `may_begin`: that is empty, and the pair is level.
    pub(super) fn queued(&mut self, commit: Ticket, blocks: usize, may_begin: bool) {
        let before = self.writes.or(may_begin.then_some((commit, 0)));
        self.writes = before.map(|(first, held)| (first, held + blocks));
    }

    /// Any other message does.
    pub(super) fn queued_other(&mut self) {
        self.writes = None;
    }

    /// Nothing is held on the way back to a client that has already waited for the link.
    pub(super) fn follower_wrote(&mut self, place: FeedPlace) {
        (self.writes, self.awaited) = (None, Some(place));
    }

    fn may_hold(&self, out: &Out) -> bool {
        out.sent_bytes == self.sent_bytes && self.deadline().is_none_or(|at| out.now < at)
    }

    /// Whether the queue stays for a later turn. `sends_anyway`: another message follows in this one.
    pub(super) fn holds_writes(
        &mut self,
        versions: &Versions,
        out: &Out,
        sends_anyway: bool,
    ) -> bool {
        let store = versions.store();
        let waits = |&(commit, blocks): &(Ticket, usize)| {
            commit > store.closed() && store.batch_waits_for_disk() && blocks < MOST_BLOCKS
        };
        self.writes = self.writes.filter(waits).filter(|_| !sends_anyway && self.may_hold(out));
        self.writes.is_some()
    }

    /// Returns what is to be confirmed now. The feed has come to `place`.
    pub(super) fn confirm(
        &mut self,
        out: &Out,
        noted: Option<FeedPlace>,
        place: FeedPlace,
        is_level: bool,
    ) -> Option<FeedPlace> {
        let noted = noted.or(self.noted.take())?;
        // A later write will bring another send.
        let is_held = is_level && noted < place && self.awaited.is_none() && self.may_hold(out);
        self.awaited.take_if(|it| *it <= noted);
        self.noted = is_held.then_some(noted);
        (!is_held).then_some(noted)
    }

    pub(super) fn end_turn(&mut self, out: &Out) {
        let is_holding = self.writes.is_some() || self.noted.is_some();
        self.since = is_holding.then(|| self.since.unwrap_or(out.now));
        self.sent_bytes = out.sent_bytes;
    }

    pub(super) fn deadline(&self) -> Option<Duration> {
        self.since.map(|since| since + LONGEST)
    }
}
