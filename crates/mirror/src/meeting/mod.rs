//! From a new link to mirroring.
//!
//! 1. **Settle** any adoption that was interrupted (`Hello`).
//! 2. **Exchange** standings, then marks, while lone writes go on (`exchange`).
//! 3. **Judge.** A refusal or a divergence is a standstill: the exchange goes on, and no more.
//! 4. **Prepare** a plan, and save it in slices (`round`).
//! 5. **Hold** writes, send the last few marks, and judge again.
//! 6. **Adopt.** No data moves until both nodes have.

mod exchange;
mod round;

use std::ops::Range;
use std::time::Duration;

use twinvol_store::Ticket;

use self::exchange::Exchange;
use self::round::{Round, Stage};
use crate::copies::MAX_COPIES;
use crate::history::{Base, Generation, GenerationId, Kind, MAX_GENERATIONS};
use crate::local::Local;
use crate::plan::{Decision, Method};
use crate::session::Session;
use crate::verdict::{Relation, Seat, Standing, Verdict, mismatch, relate};
use crate::wire::{Adopted, MeetingMessage, Proposal, require};
use crate::{
    Answer, Asker, CommandId, CopyId, DivergenceId, Lane, LinkLoss, Notice, Refusal, Resolution,
    Rule,
};

enum Step {
    /// `flushed` must be durable before we say hello.
    Greeting {
        flushed: Ticket,
        said_hello: bool,
        theirs: Option<Box<Standing>>,
    },
    Settled(Box<Standing>),
    Exchanging(Box<Exchange>),
}

enum Asked {
    /// For the peer's marks as of this question, once that has been put.
    Compare(Option<u64>),
    /// `None` once it has gone to the first node.
    Resolve(Option<(Resolution, Option<DivergenceId>)>),
}

pub(crate) struct Meeting {
    step: Step,
    round: Option<Round>,
    verdict: Option<Verdict>,
    /// A merge without an operator was tried, and the sides overlap. That cannot change.
    overlaps: bool,
    commands: Vec<(CommandId, Asked)>,
    /// Slices of work done here, and by the peer. A meeting is stuck when neither moves.
    work: [u64; 2],
    moved: (Duration, [u64; 2]),
}

impl Meeting {
    pub(crate) fn new(local: &Local) -> Meeting {
        Meeting {
            step: Step::Greeting { flushed: local.store.ticket(), said_hello: false, theirs: None },
            round: None,
            verdict: None,
            overlaps: false,
            commands: Vec::new(),
            work: [0; 2],
            moved: (local.now, [0; 2]),
        }
    }

    fn exchange(&self) -> Option<&Exchange> {
        if let Step::Exchanging(exchange) = &self.step { Some(exchange) } else { None }
    }

    /// The peer is known to be the other half of this pair.
    pub(crate) fn is_related(&self) -> bool {
        self.exchange().is_some_and(|x| !matches!(relate(&x.nodes), Relation::Strangers(_)))
    }

    fn automatic_decision(&self) -> Option<Decision> {
        let exchange = self.exchange().filter(|x| !x.flags[0].full && !x.flags[1].full)?;
        let decision = Decision::automatic(self.verdict?, &exchange.nodes)?;
        (decision.method != Method::MergeIfDisjoint || !self.overlaps).then_some(decision)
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

    pub(crate) fn holds_writes(&self) -> bool {
        self.round.as_ref().is_some_and(|round| round.stage >= Stage::Draining)
    }

    pub(crate) fn work_done(&self) -> u64 {
        self.work[0]
    }

    pub(crate) fn peer_worked(&mut self, work: u64) {
        self.work[1] = work;
    }

    pub(crate) fn wrote_alone(&mut self, blocks: Range<u32>) {
        assert!(!self.holds_writes());
        if let Step::Exchanging(exchange) = &mut self.step {
            exchange.wrote_alone(blocks.clone());
        }
        if let Some(round) = &mut self.round {
            round.outdated.insert_range(blocks);
        }
    }

    pub(crate) fn compare(&mut self, id: CommandId) {
        self.commands.push((id, Asked::Compare(None)));
    }

    pub(crate) fn resolve(
        &mut self,
        id: CommandId,
        resolution: Resolution,
        shown: Option<DivergenceId>,
    ) {
        self.commands.push((id, Asked::Resolve(Some((resolution, shown)))));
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
                require(theirs.history.iter().count() <= MAX_GENERATIONS)?;
                local.clear_doubt(ours, &theirs);
                let exchange = Exchange::new(local, (**ours).clone(), *theirs);
                local.note_peers_log(&exchange.nodes, exchange.seat);
                // The verdict waits for a list of every block with data, which can take a while.
                if relate(&exchange.nodes) == Relation::Old(exchange.seat)
                    && !local.has_written_alone()
                {
                    local.set_outdated(true);
                }
                self.step = Step::Exchanging(Box::new(exchange));
                if self.is_related() {
                    local.announce_copies();
                }
            }
            (Step::Exchanging(exchange), MeetingMessage::Marks(update)) => {
                require(self.round.as_ref().is_none_or(|round| round.stage < Stage::Adopted))?;
                if let Some(round) = &mut self.round {
                    update.marks.sets().into_iter().for_each(|set| round.outdated.union_with(set));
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

    fn receive_as_first(
        &mut self,
        local: &mut Local,
        message: MeetingMessage,
    ) -> Result<(), LinkLoss> {
        match (message, &mut self.round) {
            (MeetingMessage::Resolve(id, resolution, asker), _) => {
                self.judge(local);
                if let Err(refusal) =
                    self.propose_resolution(local, &resolution, (Seat::Second, id), asker)
                {
                    local.send(Lane::Control, MeetingMessage::Decline(id, refusal));
                }
            }
            (MeetingMessage::Prepared(generation), Some(round)) => {
                round.peer_prepared |= round.proposal.generation.id.0 == generation;
            }
            (MeetingMessage::Prepared(_), None) => {}
            (MeetingMessage::Final, Some(round)) if round.stage == Stage::Holding => {
                self.conclude(local)
            }
            (MeetingMessage::Adopted(adopted), Some(round)) if round.stage >= Stage::Adopted => {
                round.peer_adopted = Some(adopted);
            }
            _ => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    fn receive_as_second(
        &mut self,
        local: &mut Local,
        message: MeetingMessage,
    ) -> Result<(), LinkLoss> {
        match (message, &mut self.round) {
            (MeetingMessage::Decline(id, refusal), _) => self.answer(local, id, Err(refusal)),
            (MeetingMessage::Prepare(proposal), None) => {
                require(matches!(proposal.generation.kind, Kind::Shared(_)) && self.is_related())?;
                self.round = Some(Round::new(*proposal));
            }
            (MeetingMessage::Abandon { overlaps }, Some(round)) if round.stage < Stage::Holding => {
                self.overlaps |= overlaps;
                self.abandon(local, Refusal::Interrupted);
            }
            (MeetingMessage::Final, Some(round)) if round.stage == Stage::Prepared => {
                round.drain(local)
            }
            (MeetingMessage::Adopted(adopted), Some(round)) if round.stage >= Stage::Adopted => {
                round.peer_adopted = Some(adopted);
            }
            _ => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    pub(crate) fn poll(&mut self, local: &mut Local) -> Result<(), LinkLoss> {
        self.greet(local);
        if !self.holds_writes() {
            if let Step::Exchanging(exchange) = &mut self.step {
                self.work[0] += u64::from(exchange.poll(local));
            }
            self.judge(local);
            self.run_commands(local);
            self.lead(local);
        }
        self.advance_round(local)?;

        if self.moved.1 != self.work || (self.is_at_standstill() && self.round.is_none()) {
            self.moved = (local.now, self.work);
        }
        // A peer with a hung disk leaves by itself. This is for whatever else might stop it.
        if local.now > self.moved.0 + 2 * local.config.disk_timeout {
            return Err(LinkLoss::Stuck);
        }
        Ok(())
    }

    pub(crate) fn deadline(&self, local: &Local) -> Option<Duration> {
        if self.holds_writes() {
            return None;
        }
        let staging = self.round.as_ref().is_some_and(Round::can_go_on);
        if staging { Some(local.now) } else { self.exchange()?.deadline(local) }
    }

    fn greet(&mut self, local: &mut Local) {
        let Step::Greeting { flushed, said_hello, theirs } = &mut self.step else { return };
        if !*said_hello && local.store.durable() >= *flushed {
            *said_hello = true;
            local.send(Lane::Control, MeetingMessage::Hello(local.standing()));
        }
        if let Some(theirs) = theirs.as_ref().filter(|_| *said_hello) {
            // A clone, or another volume's node, says nothing about what our peer did.
            if mismatch(&local.standing(), theirs).is_none() {
                local.settle(&theirs.history);
            }
            let standing = local.standing();
            local.send(Lane::Control, MeetingMessage::Standing(standing.clone()));
            self.step = Step::Settled(standing);
        }
    }

    fn judge(&mut self, local: &mut Local) {
        let Some(exchange) = self.exchange() else { return };
        let Some(verdict) = exchange.verdict().filter(|&verdict| Some(verdict) != self.verdict)
        else {
            return;
        };
        let relation = relate(&exchange.nodes);
        let outdated =
            relation == Relation::Old(exchange.seat) && !matches!(verdict, Verdict::Diverged(_));
        if !matches!(relation, Relation::Strangers(_)) {
            local.set_outdated(outdated);
        }
        local.audit_verdict(verdict, exchange.peer_changed_blocks());
        self.verdict = Some(verdict);
        local.last_rule = Some(verdict.rule());
        local.notice(Notice::Judged { rule: verdict.rule() });
    }

    fn run_commands(&mut self, local: &mut Local) {
        let (Some(verdict), Step::Exchanging(exchange)) = (self.verdict, &mut self.step) else {
            return;
        };
        let mut resolutions = Vec::new();
        self.commands.retain_mut(|(id, asked)| {
            match (asked, verdict) {
                (Asked::Resolve(resolution), _) => {
                    resolutions.extend(resolution.take().map(|r| (*id, r)))
                }
                (Asked::Compare(question), Verdict::Diverged(rule)) => {
                    let question = *question.get_or_insert_with(|| exchange.ask());
                    if exchange.is_answered(question) {
                        let comparison = Box::new(exchange.comparison(local, rule));
                        local.answer(*id, Ok(Answer::Compared(comparison)));
                        return false;
                    }
                }
                (Asked::Compare(_), Verdict::Automatic { .. } | Verdict::Refuse(_)) => {
                    local.answer(*id, Err(Refusal::NotDiverged));
                    return false;
                }
            }
            true
        });
        let (seat, divergence) =
            (exchange.seat, DivergenceId::of(&exchange.nodes, &exchange.flags));
        for (id, (resolution, shown)) in resolutions {
            let asker = local.asker(id);
            // A command ends with its meeting, and a meeting sees only one divergence. So what is
            // checked here still holds when the first node decides.
            if shown.is_some_and(|shown| shown != divergence) {
                self.answer(local, id, Err(Refusal::AnotherDivergence));
            } else if seat == Seat::Second && self.is_related() {
                local.send(Lane::Control, MeetingMessage::Resolve(id, resolution, asker));
            } else if let Err(refusal) =
                self.propose_resolution(local, &resolution, (seat, id), asker)
            {
                self.answer(local, id, Err(refusal));
            }
        }
    }

    fn answer(&mut self, local: &mut Local, id: CommandId, result: Result<Answer, Refusal>) {
        if let Some(at) = self.commands.iter().position(|(asked, _)| *asked == id) {
            self.commands.remove(at);
            local.answer(id, result);
        }
    }

    /// The first node takes every decision, so two opposite ones cannot both be carried out.
    fn propose_resolution(
        &mut self,
        local: &mut Local,
        resolution: &Resolution,
        asked_by: (Seat, CommandId),
        asker: Option<Asker>,
    ) -> Result<(), Refusal> {
        let (Some(Verdict::Diverged(_)), Some(exchange)) = (self.verdict, self.exchange()) else {
            return Err(Refusal::NotDiverged);
        };
        let decision = Decision::resolving(resolution, &exchange.nodes)?;
        if self.round.is_some() {
            return Err(Refusal::Busy);
        }
        if local.ledger.copies.len() >= MAX_COPIES {
            return Err(Refusal::TooManyCopies);
        }
        if exchange.flags[0].full || exchange.flags[1].full {
            return Err(Refusal::NoSpace);
        }
        self.propose(local, decision, Some(asked_by), asker);
        Ok(())
    }

    /// The first node starts and abandons rounds.
    fn lead(&mut self, local: &mut Local) {
        if self.exchange().is_none_or(|exchange| exchange.seat != Seat::First) {
            return;
        }
        if let Some(round) = &self.round
            && (Some(round.proposal.verdict) != self.verdict || round.finds_overlap())
        {
            local.send(Lane::Control, MeetingMessage::Abandon { overlaps: round.finds_overlap() });
            self.abandon(local, Refusal::Interrupted);
        }
        if let Some(decision) = self.automatic_decision().filter(|_| self.round.is_none()) {
            self.propose(local, decision, None, None);
        }
    }

    fn propose(
        &mut self,
        local: &mut Local,
        decision: Decision,
        asked_by: Option<(Seat, CommandId)>,
        asker: Option<Asker>,
    ) {
        let (verdict, exchange) =
            self.verdict.zip(self.exchange()).expect("a decision follows a verdict");
        let bases = exchange.nodes.iter().filter_map(|node| node.history.base());
        let parent = bases.max_by_key(|base| base.ordinal);
        let id = GenerationId(local.rng.u64(..));
        let base = match parent {
            Some(parent) => Base { id, ordinal: parent.ordinal.saturating_add(1), ..parent },
            None => Base { id, ordinal: 0, lineage: id },
        };
        let generation = Generation {
            id,
            parent: exchange.flags[decision.winner].tip,
            kind: Kind::Shared(base),
            began_unix_seconds: local.unix_seconds(),
        };
        let copy = (CopyId(local.rng.u32(..)), local.ledger.next_copy_ordinal());
        let proposal = Proposal { verdict, decision, generation, copy, asked_by, asker };
        local.send(Lane::Control, MeetingMessage::Prepare(Box::new(proposal.clone())));
        self.round = Some(Round::new(proposal));
    }

    fn advance_round(&mut self, local: &mut Local) -> Result<(), LinkLoss> {
        let (Some(round), Step::Exchanging(exchange)) = (&mut self.round, &mut self.step) else {
            return Ok(());
        };
        if round.stage < Stage::Draining {
            self.work[0] += u64::from(round.save_slice(local, exchange));
        }
        let is_ready = round.stage == Stage::Saving
            && round.is_saved(local)
            && exchange.has_little_unsent()
            && round.can_receive(local, exchange.seat)?;
        if is_ready && round.peer_prepared {
            round.drain(local);
        }
        match (round.stage, exchange.seat) {
            (Stage::Draining, seat) if local.store.durable() >= round.logged => {
                self.hold(local);
                if seat == Seat::Second {
                    self.conclude(local);
                }
            }
            (Stage::Saving, Seat::Second) if is_ready => {
                round.stage = Stage::Prepared;
                local.send(Lane::Control, MeetingMessage::Prepared(round.proposal.generation.id.0));
            }
            (Stage::Adopted, _) if local.store.durable() >= round.logged => {
                round.stage = Stage::Announced;
                let adopted = Adopted {
                    lacking_blocks: local.lacking_blocks(),
                    by_hash: local.ledger.by_hash,
                    resync_limit: local.resync_limit,
                };
                local.send(Lane::Control, MeetingMessage::Adopted(adopted));
            }
            _ => {}
        }
        Ok(())
    }

    fn hold(&mut self, local: &mut Local) {
        let (Some(round), Step::Exchanging(exchange)) = (&mut self.round, &mut self.step) else {
            return;
        };
        round.stage = Stage::Holding;
        exchange.send_the_rest(local);
        local.send(Lane::Control, MeetingMessage::Final);
        self.work[0] += 1;
    }

    /// Both nodes now have the same facts, which cannot change. So both adopt, or neither does.
    fn conclude(&mut self, local: &mut Local) {
        self.judge(local);
        let (Some(round), Step::Exchanging(exchange)) = (&mut self.round, &self.step) else {
            return;
        };
        round.save_the_rest(local, exchange);
        let Proposal { verdict, decision, .. } = round.proposal;
        let stands = if Some(verdict) == exchange.verdict() {
            decision.check(&round.plan, &exchange.nodes, &exchange.flags)
        } else {
            Err(Refusal::Interrupted)
        };
        if let Err(refusal) = stands {
            return self.abandon(local, refusal);
        }
        let (seat, nodes) = (exchange.seat, &exchange.nodes);
        let (adoption, replaced) = (round.proposal.generation.id, &round.plan.missing[seat]);
        local.keep_doubt(adoption, nodes, seat, exchange.peers_marks(), replaced);
        round.copy = local.adopt(
            &round.proposal,
            &round.plan,
            exchange.seat,
            &exchange.nodes,
            &exchange.flags,
        );
        (round.stage, round.logged) = (Stage::Adopted, local.store.ticket());
    }

    fn abandon(&mut self, local: &mut Local, refusal: Refusal) {
        let round = self.round.take().expect("the caller saw a round");
        local.forget_staged();
        self.overlaps |= round.finds_overlap();
        match round.proposal.asked_by {
            Some((seat, id)) if self.exchange().is_some_and(|x| x.seat == seat) => {
                self.answer(local, id, Err(refusal))
            }
            Some(_) => {}
            None => local.notice(Notice::JudgedAgain),
        }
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

    pub(crate) fn end(mut self, local: &mut Local) {
        local.forget_staged();
        self.refuse_commands(local, &Refusal::Interrupted);
    }

    fn refuse_commands(&mut self, local: &mut Local, refusal: &Refusal) {
        self.commands.drain(..).for_each(|(id, _)| local.answer(id, Err(refusal.clone())));
    }
}

impl Local {
    fn standing(&self) -> Box<Standing> {
        let base = self.ledger.history.base();
        let stayed_up = base.is_some_and(|base| self.mirrored_in == Some(base.id));
        Box::new(Standing {
            identity: self.ledger.identity.clone(),
            disk_id: self.ledger.disk_id,
            history: self.ledger.history.clone(),
            last_write: self.contents().last_write(),
            confirmed: self.contents().confirmed(),
            stayed_up,
            in_service: stayed_up && self.clients > 0,
            moved: self.has_moved(),
            whole: self.missing().is_empty(),
            write_offs: self.ledger.precautions.write_offs.clone(),
            forgone: self.forgone(),
            auto_merge: self.config.auto_merge,
        })
    }

    pub(crate) fn set_outdated(&mut self, outdated: bool) {
        if std::mem::replace(&mut self.ledger.outdated, outdated) != outdated {
            self.save_ledger();
            if outdated {
                self.notice(Notice::Outdated);
            }
        }
    }
}
