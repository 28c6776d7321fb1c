//! A *meeting*: from a new link to mirroring.
//!
//! | Step | Module | What happens |
//! |---|---|---|
//! | Settle | `hello` | An adoption that only one node made is undone |
//! | Exchange | `exchange` | The nodes send each other their marks, while lone writes go on |
//! | Judge | `decision`, `verdict` | Both work out which way data may flow, and the first proposes that |
//! | Prepare | `round`, `plan` | Each saves which blocks it will be missing |
//! | Hold | `agreement` | Writes wait, the last few marks cross, and both judge again |
//! | Adopt | `adoption` | One commit on each node. No data moves until both have made it |
//!
//! A refusal or a divergence is a *standstill*: the exchange goes on, and no more, until one of the
//! operator's `commands` decides.

mod adoption;
mod agreement;
mod commands;
mod decision;
mod exchange;
mod hello;
pub(crate) mod plan;
mod round;
pub(crate) mod verdict;

use std::ops::Range;
use std::time::Duration;

use twinvol_store::Ticket;

use self::commands::Asked;
use self::exchange::Exchange;
use self::round::{Round, Stage};
use self::verdict::{Relation, Standing, Verdict, relate};
use crate::local::Local;
use crate::seat::Seat;
use crate::session::Session;
use crate::wire::{MeetingMessage, require};
use crate::{Answer, CommandId, LinkLoss, Refusal, Rule};

enum Step {
    /// The peer settles by our hello, so that waits until `flushed`, and with it all that the hello
    /// says, is durable.
    Greeting {
        flushed: Ticket,
        said_hello: bool,
        theirs: Option<Box<Standing>>,
    },
    /// We have sent this standing, and wait for the peer's.
    Settled(Box<Standing>),
    Exchanging(Box<Exchange>),
}

/// Slices of work that each node has done. A large meeting may take long, so it counts as stuck
/// only when neither number moves.
#[derive(Clone, Copy, Default, PartialEq)]
struct Work {
    ours: u64,
    peers: u64,
}

pub(crate) struct Meeting {
    step: Step,
    /// The attempt to carry out a decision, if one is under way.
    round: Option<Round>,
    verdict: Option<Verdict>,
    /// An automatic merge was tried, and found blocks that both sides wrote. More writes cannot
    /// mend that, so it is not tried again.
    overlaps: bool,
    commands: Vec<(CommandId, Asked)>,
    work: Work,
    /// When `work` last changed, and what it became.
    moved_at: Duration,
    moved_to: Work,
}

impl Meeting {
    pub(crate) fn new(local: &Local) -> Meeting {
        Meeting {
            step: Step::Greeting { flushed: local.store.ticket(), said_hello: false, theirs: None },
            round: None,
            verdict: None,
            overlaps: false,
            commands: Vec::new(),
            work: Work::default(),
            moved_at: local.now,
            moved_to: Work::default(),
        }
    }

    pub(crate) fn poll(&mut self, local: &mut Local) -> Result<(), LinkLoss> {
        self.greet(local);
        if !self.holds_writes() {
            if let Step::Exchanging(exchange) = &mut self.step {
                self.work.ours += u64::from(exchange.poll(local));
            }
            self.judge(local);
            self.run_commands(local);
            self.lead(local);
        }
        self.advance_round(local)?;

        if self.moved_to != self.work || (self.is_at_standstill() && self.round.is_none()) {
            (self.moved_at, self.moved_to) = (local.now, self.work);
        }
        // A peer with a hung disk leaves by itself. This is for whatever else might stop it.
        if local.now > self.moved_at + 2 * local.config.disk_timeout {
            return Err(LinkLoss::Stuck);
        }
        Ok(())
    }

    pub(crate) fn receive(
        &mut self,
        local: &mut Local,
        message: MeetingMessage,
    ) -> Result<(), LinkLoss> {
        match (&mut self.step, message) {
            (Step::Greeting { theirs: theirs @ None, .. }, MeetingMessage::Hello(standing)) => {
                *theirs = Some(standing);
                self.greet(local);
            }
            (Step::Settled(ours), MeetingMessage::Standing(theirs)) => {
                let ours = (**ours).clone();
                self.begin_exchange(local, ours, *theirs)?;
            }
            (Step::Exchanging(exchange), MeetingMessage::Marks(update)) => {
                require(self.round.as_ref().is_none_or(|round| round.stage < Stage::Adopted))?;
                if let Some(round) = &mut self.round {
                    update.marks.sets().into_iter().for_each(|set| round.stale.union_with(set));
                }
                exchange.receive(local, *update)?;
            }
            (Step::Exchanging(exchange), MeetingMessage::MarksReceived) => exchange.acknowledged(),
            (Step::Exchanging(exchange), message) => match exchange.seat {
                Seat::First => self.receive_as_first(local, message)?,
                Seat::Second => self.receive_as_second(local, message)?,
            },
            (Step::Greeting { .. } | Step::Settled(_), _) => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    /// Once both nodes have adopted, the session that follows.
    pub(crate) fn finish(&mut self, local: &mut Local) -> Option<Session> {
        let round =
            self.round.take_if(|r| r.stage == Stage::Announced && r.peer_adopted.is_some())?;
        let exchange = self.exchange()?;
        let (seat, in_flight) = (exchange.seat, exchange.doubt(local));
        local.break_seal();
        if let Some((_, id)) = round.proposal.asked_by.filter(|(asker, _)| *asker == seat) {
            self.answer(local, id, Ok(Answer::Resolved { copy: round.copy }));
        }
        self.refuse_commands(local, &Refusal::NotDiverged);
        let owed = round.plan.missing[seat.other()].clone();
        Some(Session::new(local, seat, owed, in_flight, round.peer_adopted?))
    }

    /// The link is lost. An adoption stays sealed, for the next meeting to settle.
    pub(crate) fn end(mut self, local: &mut Local) {
        local.forget_staged();
        self.refuse_commands(local, &Refusal::Interrupted);
    }

    pub(crate) fn deadline(&self, local: &Local) -> Option<Duration> {
        if self.holds_writes() {
            return None;
        }
        let staging = self.round.as_ref().is_some_and(Round::can_go_on);
        if staging { Some(local.now) } else { self.exchange()?.deadline(local) }
    }

    fn exchange(&self) -> Option<&Exchange> {
        if let Step::Exchanging(exchange) = &self.step { Some(exchange) } else { None }
    }

    /// The peer is known to be the other half of this pair.
    pub(crate) fn is_related(&self) -> bool {
        self.exchange().is_some_and(|x| !matches!(relate(&x.nodes), Relation::Strangers(_)))
    }

    /// Nothing more will happen by itself.
    pub(crate) fn is_at_standstill(&self) -> bool {
        self.verdict.is_some() && self.automatic_decision().is_none()
    }

    pub(crate) fn is_diverged(&self) -> bool {
        matches!(self.verdict, Some(Verdict::Diverged(_))) && self.is_at_standstill()
    }

    pub(crate) fn refusal(&self) -> Option<Rule> {
        if let Some(Verdict::Refuse(rule)) = self.verdict { Some(rule) } else { None }
    }

    pub(crate) fn peer_is_full(&self) -> bool {
        self.exchange().is_some_and(|x| x.flags[x.seat.other()].full)
    }

    /// The peer has nothing that this node should catch up with before it serves.
    pub(crate) fn may_serve(&self, local: &Local) -> bool {
        self.is_at_standstill() || (self.verdict.is_some() && local.has_written_alone())
    }

    /// From here on the marks must not change, so that both nodes adopt on the same facts.
    pub(crate) fn holds_writes(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.stage >= Stage::Draining)
    }

    pub(crate) fn work_done(&self) -> u64 {
        self.work.ours
    }

    pub(crate) fn peer_worked(&mut self, work: u64) {
        self.work.peers = work;
    }

    /// A client has written these blocks, so the peer and the plan must catch up with their marks.
    pub(crate) fn wrote_alone(&mut self, blocks: Range<u32>) {
        assert!(!self.holds_writes());
        if let Step::Exchanging(exchange) = &mut self.step {
            exchange.wrote_alone(blocks.clone());
        }
        if let Some(round) = &mut self.round {
            round.stale.insert_range(blocks);
        }
    }
}
