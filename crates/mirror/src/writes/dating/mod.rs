//! A write that nobody waits for must not land on a newer one. The stages ask that in one call,
//! [`Writes::vet`](super::Writes::vet), and tell [`Dating`] of each write that gets a place.
//!
//! | File | What it knows |
//! |---|---|
//! | `judge` | That call, and the questions between the nodes |
//! | `late`, `overwritten` | What the peer has written since this node stood still |
//! | `unseen` | Which clients may have gone without the driver seeing it |
//! | `clocks` | When a late write was sent, by the leader's clock |
//! | `reserving` | How a long trim gets past its rivals |

mod clocks;
mod judge;
mod late;
mod overwritten;
mod reserving;
pub(super) mod unseen;

use std::ops::Range;
use std::time::Duration;

use self::clocks::Clocks;
pub(super) use self::judge::Attempt;
pub(crate) use self::judge::Waiters;
use self::late::Late;
use self::unseen::Unseen;
use super::write::Write;
use crate::api::{ClientId, Lane};
use crate::durability::FeedPlace;
use crate::meeting::Met;
use crate::out::Out;
use crate::verdict::Verdict;
use crate::versions::Versions;
use crate::wire::{ClientMessage, Forwarded, micros};

/// On a follower: the leader has asked whether a write is still awaited.
struct Question {
    token: u64,
    heard: Duration,
    /// All writes that come before it in the leader's order had begun by then.
    about: Duration,
    /// The answer has had to wait for its client to be seen.
    is_put_off: bool,
}

#[derive(Default)]
pub(super) struct Dating {
    late: Late,
    unseen: Unseen,
    clocks: Clocks,
    /// The token and the date of the write that the follower sends next.
    next_date: Option<(u64, Duration)>,
    /// See [`Writes::end_turn`](super::Writes::end_turn).
    seen: Option<FeedPlace>,
    /// Each token with the age that came with it.
    asked: Vec<(u64, Duration)>,
    to_answer: Vec<Question>,
}

impl Dating {
    pub(super) fn new(versions: &Versions) -> Dating {
        let mut dating = Dating::default();
        dating.late.recall(versions);
        dating
    }

    /// A session begins. This node last stood still until `woke_at`.
    pub(super) fn begin(
        &mut self,
        versions: &Versions,
        now: Duration,
        woke_at: Duration,
        met: &Met,
    ) {
        let leads = matches!(met.verdict, Verdict::Lead(_));
        self.late.recall(versions);
        let mut changed =
            (leads && !versions.is_promoted()).then(|| versions.changed_beyond(&met.peers_tip));
        changed.iter_mut().for_each(|it| it.union_with(&versions.spared_since_level()));
        self.late.begin(now, woke_at, changed);
        if let (Verdict::Lead(_) | Verdict::Follow(_), Some(spared)) =
            (met.verdict, met.spared_by_peer(versions))
        {
            self.late.switching(now, &spared);
            self.unseen.lost_track(now);
        }
        if matches!(met.verdict, Verdict::Follow(_)) {
            self.unseen.lost_track(now);
        }
    }

    pub(super) fn end(&mut self) {
        self.late.end();
        (self.seen, self.asked, self.to_answer) = Default::default();
    }

    /// The write is about to be logged, and then [`Self::placed`] follows.
    pub(super) fn placing(&mut self, now: Duration, write: &mut Write) {
        self.unseen.placed(now, write.origin.client(), write.span.blocks(), &write.vetting);
        write.vetting.start_afresh();
    }

    /// This node is about to write these blocks alone, for one of the peer's clients.
    pub(super) fn writing_for_peer(&mut self, versions: &Versions, blocks: Range<u32>) {
        self.late.writing_for_peer(blocks, versions.changed());
    }

    /// Without a `place` in a feed, it was made alone.
    pub(super) fn placed(
        &mut self,
        versions: &mut Versions,
        is_own: bool,
        place: Option<FeedPlace>,
        blocks: Range<u32>,
    ) {
        match is_own {
            true => self.late.wrote(place, blocks),
            false => self.late.peer_wrote(blocks),
        }
        self.late.save(versions);
    }

    /// The write goes to the leader next, as `token`. Returns what that must know of it.
    pub(super) fn forwarding(&mut self, out: &mut Out, token: u64, write: &mut Write) -> Forwarded {
        self.unseen.placed(out.now, write.origin.client(), write.span.blocks(), &write.vetting);
        // A place here is none in the leader's order, so the leader must ask about all since the wait began.
        let seen = if write.vetting.has_waited { write.vetting.waits_from } else { self.seen };
        let seen = seen.filter(|_| !write.vetting.is_left_to_leader);
        write.vetting.start_afresh();
        let is_late = self.is_late(write);
        if let Some(caller) = write.caller().filter(|_| is_late) {
            let at_micros = micros(self.clocks.peers_at(caller.sent_after));
            out.send(Lane::Writes, ClientMessage::Dated { token, at_micros });
        }
        Forwarded { is_late, seen, is_trial: write.is_trial }
    }

    /// Of the write that the follower has just forwarded.
    pub(super) fn take_date(&mut self, token: u64) -> Option<Duration> {
        self.next_date.take().filter(|it| it.0 == token).map(|it| it.1)
    }

    pub(super) fn is_late(&self, write: &Write) -> bool {
        write.caller().is_some_and(|it| self.late.is_late(it.sent_after))
    }

    /// No write that this node knows of began later.
    pub(super) fn latest(&self, now: Duration) -> Duration {
        self.unseen.latest(now)
    }

    /// The leader waits for an answer, which waits for a client to be seen.
    pub(super) fn owes_answers(&self) -> bool {
        !self.to_answer.is_empty()
    }

    pub(super) fn forget(&mut self, client: ClientId) {
        self.unseen.set(client, None);
    }

    /// Any block may have changed.
    pub(super) fn lost_track(&mut self, now: Duration) {
        self.unseen.lost_track(now);
    }
}
