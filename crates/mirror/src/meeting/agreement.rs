//! From a proposal to an adoption by both nodes.
//!
//! ```text
//! first node                          second node
//!  Saving     ── Prepare ───────────►  Saving        lone writes go on
//!             ◄────────── Prepared ──  Prepared
//!  Draining                                          writes are held from Draining on
//!  Holding    ── last marks, Final ─►  Draining
//!  Adopted    ◄─ last marks, Final ──  Holding, Adopted
//!  Announced  ◄────── Adopted ──────►  Announced     each, once its adoption is durable
//! ```
//!
//! Until it sends `Final`, the first node may send `Abandon` instead. After that, both nodes judge
//! the same facts, so both adopt or both abandon. If the link fails in between, the next meeting
//! undoes an adoption that only one of them made.

use super::round::{Round, Stage};
use super::{Meeting, Step};
use crate::ledger::history::Kind;
use crate::local::Local;
use crate::seat::Seat;
use crate::wire::{Adopted, MeetingMessage, Proposal, require};
use crate::{Lane, LinkLoss, Notice, Refusal};

impl Meeting {
    /// Takes the steps that wait for the disk. Those that wait for the peer follow below.
    pub(super) fn advance_round(&mut self, local: &mut Local) -> Result<(), LinkLoss> {
        let (Some(round), Step::Exchanging(exchange)) = (&mut self.round, &mut self.step) else {
            return Ok(());
        };
        if round.stage < Stage::Draining {
            self.work.ours += u64::from(round.save_slice(local, exchange));
        }
        // A node that has said that it is full keeps the link, and `conclude` refuses for that reason.
        let is_ready = round.stage == Stage::Saving
            && round.is_saved(local)
            && exchange.has_little_unsent()
            && (exchange.flags[exchange.seat].full || round.can_receive(local, exchange.seat)?);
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

    pub(super) fn receive_as_first(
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

    pub(super) fn receive_as_second(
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

    /// No lone write is under way any more, so these marks are the last.
    fn hold(&mut self, local: &mut Local) {
        let (Some(round), Step::Exchanging(exchange)) = (&mut self.round, &mut self.step) else {
            return;
        };
        round.stage = Stage::Holding;
        exchange.send_the_rest(local);
        local.send(Lane::Control, MeetingMessage::Final);
        self.work.ours += 1;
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
        local.note_debts_unpaid(&exchange.peers_marks().forgone);
        round.copy = local.adopt(
            &round.proposal,
            &round.plan,
            exchange.seat,
            &exchange.nodes,
            &exchange.flags,
        );
        (round.stage, round.logged) = (Stage::Adopted, local.store.ticket());
    }

    /// Nothing has been adopted. `refusal` is for the operator, if one asked on this node.
    pub(super) fn abandon(&mut self, local: &mut Local, refusal: Refusal) {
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
}
