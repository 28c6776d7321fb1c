//! From a verdict to a proposal. Both nodes judge, but only the first proposes.

use super::Meeting;
use super::plan::{Decision, Method};
use super::round::Round;
use super::verdict::{Relation, Verdict, relate};
use crate::copies::MAX_COPIES;
use crate::ledger::history::{Base, Generation, GenerationId, Kind};
use crate::local::Local;
use crate::seat::Seat;
use crate::wire::{MeetingMessage, Proposal};
use crate::{Asker, CommandId, CopyId, Lane, Notice, Refusal, Resolution};

impl Meeting {
    /// Takes note of the verdict whenever it changes, as a node's first lone write can make it do.
    pub(super) fn judge(&mut self, local: &mut Local) {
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

    /// What to do without an operator, if anything.
    pub(super) fn automatic_decision(&self) -> Option<Decision> {
        let exchange = self.exchange().filter(|x| !x.flags[0].full && !x.flags[1].full)?;
        let decision = Decision::automatic(self.verdict?, &exchange.nodes)?;
        (decision.method != Method::MergeIfDisjoint || !self.overlaps).then_some(decision)
    }

    /// The first node abandons a round that no longer fits the facts, and starts one if it can.
    pub(super) fn lead(&mut self, local: &mut Local) {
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

    /// The first node takes every decision, so two opposite ones cannot both be carried out.
    pub(super) fn propose_resolution(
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

    /// Names the new shared generation, and starts a round on both nodes.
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
        let (copy_id, copy_ordinal) = (CopyId(local.rng.u32(..)), local.ledger.next_copy_ordinal());
        let proposal =
            Proposal { verdict, decision, generation, copy_id, copy_ordinal, asked_by, asker };
        local.send(Lane::Control, MeetingMessage::Prepare(Box::new(proposal.clone())));
        self.round = Some(Round::new(proposal));
    }
}
