//! A write that nobody waits for must not land on top of a newer one.
//!
//! A node drops its own client's write when that client goes. But either node may stand still at any
//! moment, and a client may give up meanwhile. There are two ways for a newer write to get ahead then:
//!
//! - **The link held.** The leader has ordered a write of its own clients which the follower had not
//!   seen when it last looked at its client. The forwarded write keeps its place while the leader
//!   asks whether it is still awaited. One that sat through a pause is refused by its own node.
//! - **The link was lost,** and the peer wrote alone. A write from before that is *late*, and is
//!   refused in the blocks that the peer wrote: by the leader, and after the switch by its own node too.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use twinvol_store::BlockSet;

use super::overwritten::Overwritten;
use crate::change::overlap;
use crate::durability::FeedPlace;
use crate::versions::Versions;
use crate::wire::Forwarded;

/// Late writes come at the very start of a session. After this long, a leader that wrote alone takes none.
const CONTESTED_FOR: Duration = Duration::from_secs(60);
/// A forwarded write that has missed more than these is asked about, whatever its blocks. After a blip it
/// has missed the leader's whole backlog, and a question about each write would cost as long again.
const RECENT_WRITES: usize = 8192;

pub(super) enum Judgement {
    Apply,
    Ask,
    /// Until its client is known to be there.
    Wait,
    Refuse,
}

#[derive(Default)]
pub(super) struct Late {
    /// Our clients' writes from before this are late.
    before: Duration,
    began_at: Duration,
    /// What the peer's clients wrote from the end of each pause until the next.
    since_pause: Overwritten,
    /// What each recent switch has brought, with the `before` of its time.
    brought: Overwritten,
    /// Changed blocks that only the peer's clients have written, through this node.
    for_peer: BlockSet,
    /// On the leader: where the peer's late writes are refused, and until when that is remembered.
    contested: Option<(BlockSet, Duration)>,
    /// The marks could not say what this node wrote alone, as after a promotion. It may be any block.
    contests_all: bool,
    /// On the leader: its own clients' latest writes, each with its place in the feed, or its start.
    recent: VecDeque<(FeedPlace, Range<u32>)>,
    /// The place of the last that has left `recent`.
    forgotten: FeedPlace,
}

impl Late {
    /// A session begins. `changed` is what this node wrote alone, if it leads.
    pub(super) fn begin(&mut self, now: Duration, woke_at: Duration, changed: Option<BlockSet>) {
        if changed.as_ref().is_none_or(BlockSet::is_empty) {
            self.for_peer = BlockSet::new();
        }
        self.began_at = now;
        self.contests_all = changed.is_none();
        self.contested = changed.map(|it| (it.without(&self.for_peer), now + CONTESTED_FOR));
        (self.before, self.recent, self.forgotten) = (woke_at, VecDeque::new(), FeedPlace::START);
    }

    /// This node comes to lead, and has written nothing alone.
    pub(super) fn contest_nothing(&mut self) {
        self.contested = Some((BlockSet::new(), Duration::ZERO));
    }

    pub(super) fn end(&mut self) {
        self.contested = None;
    }

    pub(super) fn expire(&mut self, now: Duration, is_needed: impl Fn(Duration) -> bool) {
        self.contested.take_if(|(blocks, until)| now >= *until && !blocks.is_empty());
        self.brought.expire(now, &is_needed);
        self.since_pause.expire(now, &is_needed);
    }

    /// On a follower: its clients' writes so far are late, unless the leader would refuse them all.
    pub(super) fn stood_still(&mut self, now: Duration) {
        if now < self.began_at + CONTESTED_FOR / 2 {
            self.before = now;
        }
    }

    pub(super) fn woke(&mut self, now: Duration, stood_for: Duration) {
        self.brought.keep_longer(stood_for);
        self.since_pause.keep_longer(stood_for);
        self.since_pause.push(now, now, &BlockSet::new());
    }

    /// One of the peer's clients has written, and this volume has that.
    pub(super) fn peer_wrote(&mut self, blocks: Range<u32>) {
        self.since_pause.add(blocks);
    }

    pub(super) fn was_overtaken_in_pause(&self, sent_after: Duration, blocks: Range<u32>) -> bool {
        self.since_pause.overtakes(sent_after, &blocks)
    }

    /// The volume is about to take these blocks from the peer.
    pub(super) fn switching(&mut self, now: Duration, blocks: &BlockSet) {
        if !self.before.is_zero() {
            self.brought.push(now, self.before, blocks);
        }
    }

    pub(super) fn is_late(&self, sent_after: Duration) -> bool {
        sent_after < self.before
    }

    /// For a write of this node's own clients.
    pub(super) fn judge_own(&self, sent_after: Duration, blocks: Range<u32>) -> Judgement {
        if self.brought.overtakes(sent_after, &blocks)
            || self.was_overtaken_in_pause(sent_after, blocks)
        {
            Judgement::Refuse
        } else {
            Judgement::Apply
        }
    }

    /// This node is about to write alone for one of the peer's clients.
    pub(super) fn writing_for_peer(&mut self, blocks: Range<u32>, changed: &BlockSet) {
        self.for_peer.union_with(&BlockSet::from(blocks).without(changed));
    }

    pub(super) fn save(&self, versions: &mut Versions) {
        versions.note_written_for_peer(&self.for_peer);
    }

    /// Only part of `for_peer` is saved, but the history shows if all the changed blocks belong in it.
    pub(super) fn recall(&mut self, versions: &Versions) {
        self.for_peer.union_with(&versions.written_for_peer());
        let peer = versions.ledger().peer.as_ref();
        if peer.is_some_and(|it| versions.history().only_wrote(it, versions.tip(), versions.base()))
        {
            self.for_peer = versions.changed().clone();
        }
    }

    /// One of this node's own clients has written. Without a `place`, it was alone.
    pub(super) fn wrote(&mut self, place: Option<FeedPlace>, blocks: Range<u32>) {
        if let Some((contested, _)) = self.contested.as_mut().filter(|_| place.is_none()) {
            contested.insert_range(blocks.clone());
        }
        if !self.for_peer.is_empty() {
            self.for_peer.remove_range(blocks.clone());
        }
        if self.recent.len() == RECENT_WRITES {
            self.forgotten = self.recent.pop_front().expect("it is full").0;
        }
        self.recent.push_back((place.unwrap_or(FeedPlace::START), blocks));
    }

    pub(super) fn judge_forwarded(&self, write: Forwarded, blocks: Range<u32>) -> Judgement {
        let is_contested = |(contested, _): &(BlockSet, _)| contested.intersects(blocks.clone());
        let is_overtaken = match write.seen {
            // It may have been sent during the meeting, and this node has written alone since.
            None => {
                self.contests_all
                    || !self.recent.is_empty()
                    || self.contested.as_ref().is_some_and(is_contested)
            }
            Some(seen) => {
                let mut unseen = self.recent.iter().rev().take_while(|(place, _)| *place > seen);
                self.forgotten > seen || unseen.any(|(_, other)| overlap(other, &blocks))
            }
        };
        if write.is_late && self.contested.as_ref().is_none_or(is_contested) {
            Judgement::Refuse
        } else if is_overtaken {
            Judgement::Ask
        } else {
            Judgement::Apply
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_that_wrote_nothing_alone_takes_a_late_write_however_long_that_lasts() {
        let mut late = Late::default();
        late.begin(Duration::ZERO, Duration::ZERO, Some(BlockSet::new()));
        late.expire(2 * CONTESTED_FOR, |_| false);
        let write = Forwarded { is_late: true, seen: None, is_trial: false };
        assert!(matches!(late.judge_forwarded(write, 0..1), Judgement::Apply));
    }

    #[test]
    fn behind_a_backlog_only_an_overlap_is_asked_about_until_some_of_it_is_forgotten() {
        let (mut late, mut place) = (Late::default(), FeedPlace::START);
        let write = Forwarded { is_late: false, seen: Some(place), is_trial: false };
        let asks =
            |late: &Late, blocks| matches!(late.judge_forwarded(write, blocks), Judgement::Ask);
        late.wrote(Some(place.advance()), 0..1);
        (0..4000).for_each(|_| late.wrote(Some(place.advance()), 5..6));
        assert!(asks(&late, 0..1) && !asks(&late, 1..2));
        (0..RECENT_WRITES).for_each(|_| late.wrote(Some(place.advance()), 5..6));
        assert!(asks(&late, 0..1) && asks(&late, 1..2));
    }
}
