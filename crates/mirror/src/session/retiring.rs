//! `retire`. The *survivor* takes its peer for retired only while that peer is sure to write nothing.
//!
//! ```text
//! survivor:  Preparing ── Order ──►  Ordered          ┌──► Concluding ──► the answer
//! its peer:                      └──► Obeying ── Obeyed
//! ```
//!
//! Each stage but `Ordered` waits for its change to be durable. So the peer is retired before the survivor
//! notes that, and with `Undo` the survivor forgets it first. Only a node that is not retired gives an order,
//! and it obeys none meanwhile, so the two are never both retired.

use twinvol_store::Ticket;

use super::state::Session;
use crate::api::{Act, Answer, CommandId, Lane, LinkLoss, Obstacle, Refusal, RetireStep, Whose};
use crate::hold::Retired;
use crate::out::Out;
use crate::parts::Parts;
use crate::versions::Versions;
use crate::wire::{DiskState, RetireOrder, RetiringMessage};

/// Who waits for the survivor's answer.
#[derive(Clone, Copy)]
enum Waiter {
    Operator(CommandId),
    Peer,
}

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Preparing(Ticket, Box<RetireOrder>, Waiter),
    Ordered(Box<RetireOrder>, Waiter),
    Obeying(Ticket),
    Concluding(Ticket, Waiter),
}

#[derive(Default)]
pub(crate) struct Retiring {
    stage: Stage,
    /// It names this node, so the peer has been asked to give the order.
    asked: Option<CommandId>,
}

impl Waiter {
    fn answer(self, out: &mut Out, obstacle: Option<Obstacle>) {
        match (self, obstacle) {
            (Waiter::Peer, _) => out.send(Lane::Control, RetiringMessage::Concluded(obstacle)),
            (Waiter::Operator(id), None) => out.answer(id, Ok(Answer::Done)),
            (Waiter::Operator(id), Some(Obstacle::NotLevel)) => {
                out.answer(id, Err(Refusal::NotLevel))
            }
            (Waiter::Operator(id), Some(it)) => out.answer(id, Err(Refusal::CannotRetire(it))),
        }
    }
}

/// Carries out the order as far as this node's memo goes. `retired` is what that makes of `node`.
fn record(parts: &mut Parts, order: &RetireOrder, retired: Retired, node: &str) -> Ticket {
    let (Parts { versions, hold, .. }, is_undone) = (parts, order.step == RetireStep::Undo);
    if order.step != RetireStep::Check && is_undone == (hold.retired() == retired) {
        hold.set_retired(versions, if is_undone { Retired::Neither } else { retired });
        versions.audit(Act::Retire { asker: order.asker.clone(), node: node.into(), is_undone });
    }
    // An earlier order may have been cut short before it was saved.
    versions.await_memo();
    versions.ticket()
}

fn has_version_on_one_disk(versions: &Versions) -> bool {
    versions.describe_copies(true).iter().any(|it| it.on_one_disk)
        || versions.describe_doubt_copies().iter().any(|it| it.on_one_disk)
        || versions.snapshots().describe(versions.contents()).iter().any(|it| it.on_one_disk)
}

impl Session {
    pub(crate) fn retire(
        &mut self,
        parts: &mut Parts,
        id: CommandId,
        whom: Whose,
        order: Box<RetireOrder>,
    ) -> Result<(), Refusal> {
        if !parts.out.peer_knows(&RetiringMessage::Obeyed(None).into()) {
            return Err(Refusal::PeerCannotRetire);
        }
        match whom {
            Whose::Peers => self.prepare_order(parts, order, Waiter::Operator(id)),
            Whose::Own if self.retiring.asked.is_some() => return Err(Refusal::Busy),
            Whose::Own => {
                self.retiring.asked = Some(id);
                parts.out.send(Lane::Control, RetiringMessage::Ask(order));
            }
        }
        Ok(())
    }

    fn prepare_order(&mut self, parts: &mut Parts, order: Box<RetireOrder>, waiter: Waiter) {
        let is_retired = parts.hold.retired() == Retired::Own && order.step != RetireStep::Undo;
        let obstacle = self.obstacle_on_either(parts);
        if let Some(it) = obstacle.or(is_retired.then_some(Obstacle::SurvivorIsRetired)) {
            return waiter.answer(&mut parts.out, Some(it));
        }
        let ticket = match order.step {
            RetireStep::Undo => record(parts, &order, Retired::Peer, &self.met.peer),
            RetireStep::Check | RetireStep::Retire => Ticket::default(),
        };
        self.retiring.stage = Stage::Preparing(ticket, order, waiter);
    }

    fn obstacle_on_either(&self, parts: &Parts) -> Option<Obstacle> {
        let is_level = self.is_level(&parts.versions)
            && [self.met.ours, self.met.theirs].iter().all(|it| it.disk == DiskState::Working);
        match self.retiring.stage {
            Stage::Idle => (!is_level).then_some(Obstacle::NotLevel),
            _ => Some(Obstacle::Busy),
        }
    }

    /// What this node of a level pair has, or may be about to write, that the survivor lacks.
    fn obstacle_to_going(&self, Parts { versions, hold, writes, .. }: &Parts) -> Option<Obstacle> {
        if hold.holds() || hold.has_writer() || writes.queued_clients().next().is_some() {
            Some(Obstacle::HasWriter)
        } else if has_version_on_one_disk(versions) {
            Some(Obstacle::HasMore)
        } else if self.peers_holes().is_none_or(|it| it > versions.contents().lost_blocks()) {
            Some(Obstacle::SurvivorHasHoles)
        } else {
            None
        }
    }

    fn obey_order(&mut self, parts: &mut Parts, order: &RetireOrder) {
        let to_going = self.obstacle_to_going(parts).filter(|_| order.step != RetireStep::Undo);
        if let Some(obstacle) = self.obstacle_on_either(parts).or(to_going) {
            return parts.out.send(Lane::Control, RetiringMessage::Obeyed(Some(obstacle)));
        }
        let node = parts.versions.ledger().identity.node.clone();
        self.retiring.stage = Stage::Obeying(record(parts, order, Retired::Own, &node));
    }

    pub(super) fn receive_retiring(
        &mut self,
        parts: &mut Parts,
        message: RetiringMessage,
    ) -> Result<(), LinkLoss> {
        match message {
            RetiringMessage::Ask(order) => self.prepare_order(parts, order, Waiter::Peer),
            RetiringMessage::Order(order) => self.obey_order(parts, &order),
            RetiringMessage::Obeyed(obstacle) => {
                self.retiring.stage = match std::mem::take(&mut self.retiring.stage) {
                    Stage::Ordered(order, waiter) if obstacle.is_none() => {
                        let ticket = record(parts, &order, Retired::Peer, &self.met.peer);
                        Stage::Concluding(ticket, waiter)
                    }
                    Stage::Ordered(_, waiter) => {
                        waiter.answer(&mut parts.out, obstacle);
                        Stage::Idle
                    }
                    other => {
                        self.retiring.stage = other;
                        return Err(LinkLoss::BadMessage);
                    }
                }
            }
            RetiringMessage::Concluded(obstacle) => {
                let id = self.retiring.asked.take().ok_or(LinkLoss::BadMessage)?;
                Waiter::Operator(id).answer(&mut parts.out, obstacle);
            }
        }
        Ok(())
    }
}

impl Retiring {
    /// If not, [`Self::send_due`] would do nothing.
    pub(super) fn has_work(&self) -> bool {
        !matches!(self.stage, Stage::Idle | Stage::Ordered(..))
    }

    pub(super) fn send_due(&mut self, parts: &mut Parts) {
        let Parts { versions, out, .. } = parts;
        let is_saved = |ticket| versions.is_durable(ticket) && versions.durability().is_noted();
        match std::mem::take(&mut self.stage) {
            Stage::Preparing(ticket, order, waiter) if is_saved(ticket) => {
                let sent = RetireOrder { step: order.step, asker: order.asker.clone() };
                out.send(Lane::Control, RetiringMessage::Order(sent.into()));
                self.stage = Stage::Ordered(order, waiter);
            }
            Stage::Obeying(ticket) if is_saved(ticket) => {
                out.send(Lane::Control, RetiringMessage::Obeyed(None))
            }
            Stage::Concluding(ticket, waiter) if is_saved(ticket) => waiter.answer(out, None),
            waiting => self.stage = waiting,
        }
    }

    pub(super) fn end(self, out: &mut Out) {
        let ordered = match self.stage {
            Stage::Preparing(.., Waiter::Operator(id))
            | Stage::Ordered(_, Waiter::Operator(id))
            | Stage::Concluding(_, Waiter::Operator(id)) => Some(id),
            _ => None,
        };
        let waiting = ordered.into_iter().chain(self.asked);
        waiting.for_each(|id| out.answer(id, Err(Refusal::Interrupted)));
    }
}
