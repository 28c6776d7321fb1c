//! *Adopting* a plan: a node takes the new shared generation, and the plan's blocks become missing.
//!
//! Two disks cannot commit at once, so the link may fail when only one node has adopted. What an
//! adoption replaces is therefore *sealed*, not dropped. Once the peer is known to have adopted
//! too, the seal is broken. If it turns out not to have, the adoption is undone.
//!
//! Each step is logged without a poll of the store in between. So it is one commit, and a crash
//! leaves all of it or none.

use twinvol_store::{Record, Set, SetOp, View};

use super::plan::{Decision, Method, Plan};
use super::verdict::{Flags, Relation, Standing, relate};
use crate::ledger::history::{Generation, History};
use crate::ledger::{Listing, Seal, WholeImage};
use crate::local::Local;
use crate::seat::Seat;
use crate::wire::Proposal;
use crate::{Act, CopyId, LosersClients, Notice};

const MISSING: Set = Set::Missing(View::Volume);
/// Each of the volume's sets, and where an adoption seals it.
const SEALED: [(Set, Set); 4] = [
    (Set::Changed, Set::SealedChanged),
    (Set::Doubt, Set::SealedDoubt),
    (Set::Forgone, Set::SealedForgone),
    (MISSING, Set::SealedMissing),
];

impl Local {
    /// Drops a plan that was being saved, and will not be adopted.
    pub(crate) fn forget_staged(&mut self) {
        self.clear(Set::StagedMissing);
        self.clear(Set::StagedOwn);
    }

    /// Takes the proposal's generation and the staged missing set, and seals what they replace.
    /// Returns the divergence copy, if the plan has one.
    pub(crate) fn adopt(
        &mut self,
        proposal: &Proposal,
        plan: &Plan,
        seat: Seat,
        nodes: &[Standing; 2],
        flags: &[Flags; 2],
    ) -> Option<CopyId> {
        let Proposal { decision, generation, .. } = proposal;
        let (loser, relation) = (decision.winner.other(), relate(nodes));
        assert_eq!(self.set(Set::StagedMissing).len(), plan.missing[seat].len());
        self.audit_adoption(proposal, plan, seat, nodes);
        self.take_precautions(nodes, flags, seat);
        self.ask_again_for_unread();

        // Both images are frozen before anything new is missing, let alone replaced.
        let copy = (!plan.copy.is_empty()).then(|| self.make_copy(proposal, plan, seat, nodes));
        let gains = !plan.missing[seat].is_empty();
        self.keep_whole_image(gains, *decision, seat, nodes, flags);
        self.seal(copy);

        let peer = &nodes[seat.other()];
        if relation == Relation::New(seat) || relation == Relation::Old(seat) {
            let own = std::mem::replace(&mut self.ledger.history, peer.history.clone());
            self.learn(own.since_base());
        } else {
            self.learn(peer.history.since_base());
        }
        self.ledger.history.push(generation.clone());
        self.ledger.peer = Some(peer.identity.node.clone());
        self.ledger.by_hash =
            gains && (self.ledger.by_hash || matches!(relation, Relation::Old(_)));
        self.ledger.outdated = false;
        self.save_ledger();
        self.in_lone_generation = false;
        self.clients_must_go |= seat == loser && decision.clients != LosersClients::Keep;
        self.notice(Notice::Adopted {
            generation: generation.id.to_string(),
            rule: proposal.verdict.rule(),
            missing_blocks: plan.missing[seat].len(),
            peer_missing_blocks: plan.missing[seat.other()].len(),
        });
        copy
    }

    /// The loser freezes its volume. The winner only lists the copy, and fetches it in the session.
    fn make_copy(
        &mut self,
        proposal: &Proposal,
        plan: &Plan,
        seat: Seat,
        nodes: &[Standing; 2],
    ) -> CopyId {
        let loser = proposal.decision.winner.other();
        let image = (seat == loser).then(|| self.store.freeze());
        if let Some(image) = image {
            self.transfer(Set::StagedOwn, Set::Own(image));
        }
        let listing = Listing {
            ordinal: proposal.copy_ordinal,
            id: proposal.copy_id,
            node: nodes[loser].identity.node.clone(),
            changed_blocks: plan.copy.len(),
            created_unix_seconds: proposal.generation.began_unix_seconds,
        };
        self.list_copy(listing, image);
        proposal.copy_id
    }

    /// Freezes the last whole image if this node `gains` missing blocks and has none yet, and notes
    /// what going back to that image would cost from now on.
    fn keep_whole_image(
        &mut self,
        gains: bool,
        decision: Decision,
        seat: Seat,
        nodes: &[Standing; 2],
        flags: &[Flags; 2],
    ) {
        let relation = relate(nodes);
        if gains && self.missing().is_empty() && relation != Relation::New(seat) {
            self.ledger.whole_image =
                Some(WholeImage { image: self.store.freeze(), used: false, behind: false });
        }
        if let Some(whole) = &mut self.ledger.whole_image {
            let is_old = relation == Relation::Old(seat);
            // Our own lone writes count too: from here on, `changed` no longer speaks for them.
            let wrote = flags[0].wrote || flags[1].wrote;
            whole.behind |= is_old || decision.method != Method::Resync || wrote;
            // Where each side has its own partition, even a side that happened to be quiet is in
            // use. A fork at its next write would leave a copy, or an overlap, for an operator.
            let has_own_partition = nodes.iter().all(|node| node.auto_merge);
            // Nor may it go back by itself to an old disk's image, or behind a merge.
            whole.used |= is_old || decision.merges() || has_own_partition;
        }
    }

    /// Sets the old marks and history aside, where [`Self::unseal`] can find them.
    fn seal(&mut self, copy: Option<CopyId>) {
        SEALED.into_iter().for_each(|(set, sealed)| self.transfer(set, sealed));
        self.transfer(Set::StagedMissing, MISSING);
        self.ledger.seal = Some(Seal {
            history: self.ledger.history.clone(),
            last_write: self.contents().last_write(),
            confirmed: self.contents().confirmed(),
            outdated: self.ledger.outdated,
            copy,
        });
        self.store.log(Record::Renumber { last_write: 0, confirmed: 0 });
    }

    fn learn(&mut self, generations: &[Generation]) {
        for generation in generations {
            if !self.ledger.history.contains(generation.id) {
                self.ledger.history.push(generation.clone());
            }
        }
    }

    /// The first step of a meeting: finishes or undoes an adoption that the link interrupted.
    pub(crate) fn settle(&mut self, peer: &History) {
        if self.ledger.seal.is_some() {
            let adopted_too = self.ledger.history.base().is_some_and(|base| peer.contains(base.id));
            if adopted_too {
                self.break_seal()
            } else {
                self.unseal()
            }
            self.notice(Notice::Settled { undone: !adopted_too });
        }
    }

    /// Both nodes have adopted. This comes before any data moves, in the same log.
    pub(crate) fn break_seal(&mut self) {
        SEALED.into_iter().for_each(|(_, sealed)| self.clear(sealed));
        self.ledger.seal = None;
        self.drop_oldest_doubt_copies();
        self.save_ledger();
    }

    /// Undoes the adoption. No data has moved, so the blocks that it made missing still hold what
    /// they did. Lone writes made since then keep their marks and their generations.
    fn unseal(&mut self) {
        let Seal { history, last_write, confirmed, outdated, copy } =
            self.ledger.seal.take().expect("sealed");
        self.undo_precautions();
        // If the volume was whole before the adoption, a fork since then went back to that very
        // volume. It gave up only what the adoption promised, our own writes included, so nothing
        // is forgone.
        if self.set(Set::SealedMissing).is_empty() {
            self.clear(Set::Forgone);
        }
        for (set, sealed) in SEALED {
            self.combine(set, if set == MISSING { SetOp::Intersect } else { SetOp::Union }, sealed);
        }
        self.store.log(Record::Renumber { last_write, confirmed });
        self.ledger.outdated = outdated;
        let undone = std::mem::replace(&mut self.ledger.history, history);
        self.audit(Act::Undone {
            generation: undone.base().map(|base| base.id.to_string()).unwrap_or_default(),
            copy: copy.map(|id| id.to_string()),
        });
        for lone in undone.since_base() {
            self.ledger
                .history
                .push(Generation { parent: self.ledger.history.tip(), ..lone.clone() });
        }
        copy.into_iter().for_each(|copy| self.drop_copy(copy));
        self.break_seal();
        self.drop_whole_image_if_level();
    }
}
