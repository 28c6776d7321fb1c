//! Keeping the peer informed of our marks while lone writes add to them.
//!
//! Marks go in slices, so that neither the link nor the event loop is held up by millions of them.

use std::ops::Range;
use std::time::Duration;

use twinvol_store::{BlockSet, CHUNK_BLOCKS, Set};

use super::plan::Marks;
use super::verdict::{Flags, Relation, Standing, Verdict, judge, relate};
use crate::local::Local;
use crate::seat::Seat;
use crate::wire::{MarksUpdate, MeetingMessage, require};
use crate::{Comparison, Lane, LinkLoss, Rule};

/// About 64 KiB on the link, and a fraction of a millisecond of work.
pub(super) const SLICE_BLOCKS: u64 = 16 << 10;
const MAX_UNACKNOWLEDGED: u32 = 8;
/// How long a trickle of new marks is collected before it is sent.
const TRICKLE: Duration = Duration::from_millis(5);

/// A busy node's marks never stop coming. So to learn that it has all of them *up to now*, the
/// other node asks a numbered question, which is answered once everything before it has been sent.
/// Question 1 needs no asking: the verdict waits for its answer. `diff` asks the later ones.
struct Questions {
    asked: u64,
    answered: u64,
}

pub(super) struct Exchange {
    pub(super) seat: Seat,
    pub(super) nodes: [Standing; 2],
    /// Ours as last sent, and the peer's as last received.
    pub(super) flags: [Flags; 2],
    theirs: Marks,
    their_last_write_unix_seconds: Option<u64>,
    /// Our [`Marks::held`], as far as it has been listed.
    held: BlockSet,
    /// The blocks that have yet to be looked through for `held`.
    unlisted: Range<u32>,
    unsent: Marks,
    /// Updates on their way. A bound keeps heartbeats from queueing behind them.
    unacknowledged: u32,
    last_sent: Option<Duration>,
    our_questions: Questions,
    their_questions: Questions,
    question_unsent: bool,
}

impl Exchange {
    pub(super) fn new(local: &Local, ours: Standing, theirs: Standing) -> Exchange {
        let seat =
            if ours.identity.node < theirs.identity.node { Seat::First } else { Seat::Second };
        let nodes = seat.pair(ours, theirs);
        let held = BlockSet::new();
        let marks = Marks::of(local.contents(), &held, BlockSet::clone);
        let (unsent, unlisted) = match relate(&nodes) {
            Relation::Strangers(_) => (Marks::default(), 0..0),
            Relation::BothNew | Relation::SameBase => (marks, 0..0),
            Relation::New(_) | Relation::Old(_) => (marks, 0..local.volume_blocks),
        };
        Exchange {
            seat,
            nodes,
            flags: [Flags::default(); 2],
            theirs: Marks::default(),
            their_last_write_unix_seconds: None,
            held,
            unlisted,
            unsent,
            unacknowledged: 0,
            last_sent: None,
            our_questions: Questions { asked: 1, answered: 0 },
            their_questions: Questions { asked: 1, answered: 0 },
            question_unsent: false,
        }
    }

    /// `None` until each node has had all of the other's marks once.
    pub(super) fn verdict(&self) -> Option<Verdict> {
        (self.our_questions.answered > 0 && self.their_questions.answered > 0)
            .then(|| judge(&self.nodes, &self.flags))
    }

    fn current_flags(&self, local: &Local) -> Flags {
        // A full node can still be a resync's source. But to end a divergence, each node needs room:
        // the loser for the winner's blocks, and the winner for the copy.
        let cannot_resolve =
            local.disk_full && matches!(self.verdict(), Some(Verdict::Diverged(_)));
        Flags {
            wrote: local.has_written_alone(),
            forked: !local.set(Set::Forgone).is_empty(),
            incomplete: !local.missing().is_empty(),
            full: local.too_full_to_mirror || cannot_resolve,
            clients: local.clients,
            tip: local.ledger.history.tip(),
        }
    }

    /// Both nodes' marks, with each set cut down by `part`.
    pub(super) fn marks(&self, local: &Local, part: impl Fn(&BlockSet) -> BlockSet) -> [Marks; 2] {
        self.seat.pair(Marks::of(local.contents(), &self.held, &part), self.theirs.part(&part))
    }

    pub(super) fn peers_marks(&self) -> &Marks {
        &self.theirs
    }

    pub(super) fn peer_changed_blocks(&self) -> u64 {
        self.theirs.changed.len()
    }

    /// The blocks that either node had in flight. For after the adoption, which has sealed ours.
    pub(super) fn doubt(&self, local: &Local) -> BlockSet {
        self.theirs.doubt.clone().union(local.set(Set::SealedDoubt))
    }

    pub(super) fn comparison(&self, local: &Local, rule: Rule) -> Comparison {
        let ours = local.ledger.last_lone_write_unix_seconds;
        let last_writes = self.seat.pair(ours, self.their_last_write_unix_seconds);
        let marks = self.marks(local, BlockSet::clone);
        Comparison::new(rule, self.nodes.clone(), self.flags, marks, last_writes)
    }

    /// Asks for the peer's marks up to now.
    pub(super) fn ask(&mut self) -> u64 {
        self.question_unsent = true;
        self.our_questions.asked += 1;
        self.our_questions.asked
    }

    pub(super) fn is_answered(&self, question: u64) -> bool {
        self.our_questions.answered >= question
    }

    pub(super) fn wrote_alone(&mut self, blocks: Range<u32>) {
        if !matches!(relate(&self.nodes), Relation::Strangers(_)) {
            self.unsent.changed.insert_range(blocks);
        }
    }

    pub(super) fn has_little_unsent(&self) -> bool {
        self.unlisted.is_empty() && self.unsent.len() < SLICE_BLOCKS
    }

    pub(super) fn receive(
        &mut self,
        local: &mut Local,
        update: MarksUpdate,
    ) -> Result<(), LinkLoss> {
        require(update.marks.sets().iter().all(|set| local.is_in_volume(set)))?;
        self.theirs.add(&update.marks);
        self.flags[self.seat.other()] = update.flags;
        self.their_last_write_unix_seconds = update.last_lone_write_unix_seconds;
        self.their_questions.asked = update.asks;
        self.our_questions.answered = update.answers;
        local.send(Lane::Control, MeetingMessage::MarksReceived);
        Ok(())
    }

    pub(super) fn acknowledged(&mut self) {
        self.unacknowledged = self.unacknowledged.saturating_sub(1);
    }

    pub(super) fn deadline(&self, local: &Local) -> Option<Duration> {
        let is_urgent = !self.has_little_unsent()
            || self.question_unsent
            || self.their_questions.asked > self.their_questions.answered
            || self.flags[self.seat] != self.current_flags(local);
        match self.last_sent {
            _ if self.unacknowledged >= MAX_UNACKNOWLEDGED => None,
            Some(last) if !is_urgent => (self.unsent.len() > 0).then(|| last + TRICKLE),
            _ => Some(local.now),
        }
    }

    /// Sends the next slice, if it is due. Says whether the verdict was waiting for that.
    pub(super) fn poll(&mut self, local: &mut Local) -> bool {
        if self.deadline(local).is_none_or(|due| local.now < due) {
            return false;
        }
        while !self.unlisted.is_empty() && self.unsent.held.len() < SLICE_BLOCKS {
            let end = self.unlisted.end.min(self.unlisted.start + CHUNK_BLOCKS / 16);
            let held = local.contents().mapped(self.unlisted.start..end);
            self.held.union_with(&held);
            self.unsent.held.union_with(&held);
            self.unlisted.start = end;
        }
        let mut slice = Marks::default();
        for (slice, unsent) in slice.sets_mut().into_iter().zip(self.unsent.sets_mut()) {
            *slice = unsent.take_front(SLICE_BLOCKS);
        }
        let catching_up = self.their_questions.answered == 0;
        self.send(local, slice);
        catching_up
    }

    pub(super) fn send_the_rest(&mut self, local: &mut Local) {
        let rest = std::mem::take(&mut self.unsent);
        self.send(local, rest);
    }

    fn send(&mut self, local: &mut Local, marks: Marks) {
        if self.unlisted.is_empty() && self.unsent.len() == 0 {
            self.their_questions.answered = self.their_questions.asked;
        }
        let flags = self.current_flags(local);
        let update = MarksUpdate {
            marks,
            flags,
            last_lone_write_unix_seconds: local.ledger.last_lone_write_unix_seconds,
            asks: self.our_questions.asked,
            answers: self.their_questions.answered,
        };
        local.send(Lane::Control, MeetingMessage::Marks(Box::new(update)));
        self.flags[self.seat] = flags;
        self.unacknowledged += 1;
        (self.last_sent, self.question_unsent) = (Some(local.now), false);
    }
}
