//! The steps that change a node's generation. Each is logged without a poll in between, so it is
//! one commit, and a crash leaves all of it or none.

use twinvol_store::{ImageId, Record, Set, SetOp, View};

use crate::history::{Generation, GenerationId, History, Kind};
use crate::ledger::{Ledger, Listing, Seal, WholeImage};
use crate::local::Local;
use crate::plan::{Method, Plan};
use crate::verdict::{Flags, Relation, Seat, Standing, relate};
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
    /// Ends what a crash interrupted: mirroring, a plan being saved, a survey or an export.
    pub(crate) fn recover(&mut self) {
        self.ledger.precautions.home = self.ledger.precautions.home.or(self.config.home);
        self.separate();
        self.forget_staged();
        self.drop_whole_image_if_level();
        let copies = self.ledger.copies.iter().filter_map(|copy| copy.image);
        let copies = copies.chain(self.ledger.precautions.doubt_copies.iter().map(|c| c.image));
        let needed: Vec<_> = copies.chain(self.ledger.whole.map(|whole| whole.image)).collect();
        let stray: Vec<_> =
            self.contents().images().filter(|image| !needed.contains(image)).collect();
        stray.into_iter().for_each(|image| self.store.log(Record::Drop(image)));
    }

    pub(crate) fn forget_staged(&mut self) {
        self.clear(Set::StagedMissing);
        self.clear(Set::StagedOwn);
    }

    /// Mirroring has ended, by a cut or by a crash.
    pub(crate) fn separate(&mut self) {
        self.in_lone_generation = false;
        self.doubt_unconfirmed();
        let mirrored = self.contents().last_write() > 0;
        if let Some(whole) = self.ledger.whole.as_mut().filter(|whole| mirrored && !whole.behind) {
            whole.behind = true;
            self.save_ledger();
        }
    }

    /// Comes before every lone write, in the same commit.
    pub(crate) fn prepare_lone_write(&mut self) {
        if self.ledger.view_alone() != View::Volume {
            let missing_blocks = self.missing().len();
            let copy = self.fork(false);
            let (copy, copy_blocks) = self.describe_copy(copy);
            self.audit(Act::Fork { missing_blocks, copy, copy_blocks });
        }
        if !std::mem::replace(&mut self.in_lone_generation, true) {
            let id = GenerationId(self.rng.u64(..));
            let kind = Kind::Lone { node: self.ledger.identity.node.clone() };
            let (parent, began_unix_seconds) = (self.ledger.history.tip(), self.unix_seconds());
            self.ledger.history.push(Generation { id, parent, kind, began_unix_seconds });
            self.save_ledger();
            self.notice(Notice::WritingAlone { generation: id.to_string() });
            let parent = parent.map(|parent| parent.to_string());
            self.audit(Act::LoneGeneration { generation: id.to_string(), parent });
        }
        // At most once a second, and in the write's own commit. No read needs to wait for it.
        let now = Some(self.unix_seconds());
        if std::mem::replace(&mut self.ledger.last_lone_write_unix_seconds, now) != now {
            self.store.log(Record::Ledger(self.ledger.to_bytes()));
        }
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
        let Proposal { decision, generation, copy: (copy_id, ordinal), .. } = proposal;
        let (loser, relation) = (decision.winner.other(), relate(nodes));
        assert_eq!(self.set(Set::StagedMissing).len(), plan.missing[seat].len());
        self.audit_adoption(proposal, plan, seat, nodes);
        self.take_precautions(nodes, flags, seat);
        self.ask_again_for_unread();

        // Both images are frozen before anything new is missing, let alone replaced.
        let copy = (!plan.copy.is_empty()).then(|| {
            let image = (seat == loser).then(|| self.store.freeze());
            if let Some(image) = image {
                self.transfer(Set::StagedOwn, Set::Own(image));
            }
            let listing = Listing {
                ordinal: *ordinal,
                id: *copy_id,
                node: nodes[loser].identity.node.clone(),
                changed_blocks: plan.copy.len(),
                created_unix_seconds: generation.began_unix_seconds,
            };
            self.list_copy(listing, image);
            *copy_id
        });
        let gains = !plan.missing[seat].is_empty();
        if gains && self.missing().is_empty() && relation != Relation::New(seat) {
            self.ledger.whole =
                Some(WholeImage { image: self.store.freeze(), used: false, behind: false });
        }
        if let Some(whole) = &mut self.ledger.whole {
            let is_old = relation == Relation::Old(seat);
            // Our own lone writes count too: from here on, `changed` no longer speaks for them.
            let wrote = flags[0].wrote || flags[1].wrote;
            whole.behind |= is_old || decision.method != Method::Resync || wrote;
            // Where each side has its own partition, even a side that happened to be quiet is in
            // use. A fork at its next write would leave a copy, or an overlap, for an operator.
            let has_own_partition = nodes.iter().all(|node| node.auto_merge);
            whole.used |= is_old || decision.merges() || has_own_partition;
        }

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

    /// No data has moved, so the blocks that the adoption made missing still hold what they did.
    fn unseal(&mut self) {
        let Seal { history, last_write, confirmed, outdated, copy } =
            self.ledger.seal.take().expect("sealed");
        self.undo_precautions();
        if self.set(Set::SealedMissing).is_empty() {
            // A fork since then gave up only what this adoption promised, our own writes included.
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

    pub(crate) fn drop_whole_image_if_level(&mut self) {
        if (self.ledger.whole.is_some() || self.ledger.by_hash) && self.missing().is_empty() {
            self.ledger.by_hash = false;
            self.drop_whole_image();
        }
    }

    pub(crate) fn drop_whole_image(&mut self) {
        if let Some(whole) = self.ledger.whole.take() {
            self.drop_image_if_unheld(whole.image);
        }
        self.save_ledger();
    }

    pub(crate) fn drop_image_if_unheld(&mut self, image: ImageId) {
        let is_whole_image = self.ledger.whole.is_some_and(|whole| whole.image == image);
        if !is_whole_image && !self.frozen.contains(&image) {
            self.store.log(Record::Drop(image));
        }
    }

    /// A client is about to depend on data that the last whole image lacks.
    pub(crate) fn mark_used(&mut self) {
        if let Some(whole) = self.ledger.whole.as_mut().filter(|whole| !whole.used) {
            whole.used = true;
            self.save_ledger();
            self.notice(Notice::Used);
        }
    }

    /// Makes the last whole image the volume again. Returns the copy of what that sets aside.
    pub(crate) fn fork(&mut self, by_operator: bool) -> Option<CopyId> {
        let whole = self.ledger.whole.expect("the caller saw an image");
        let aside = self.store.go_back(whole.image);
        let replaced = Set::Own(aside);
        self.unconfirmed = None;
        let may_differ = if whole.behind { Set::Forgone } else { Set::Doubt };
        self.combine(may_differ, SetOp::Union, replaced);
        self.combine(may_differ, SetOp::Union, MISSING);
        // A trim of a missing block that was blank here replaced nothing, and yet is undone too.
        self.combine(may_differ, SetOp::Union, Set::Changed);
        if !self.set(Set::SealedMissing).is_empty() {
            self.combine(may_differ, SetOp::Union, Set::SealedChanged);
        }
        self.combine(replaced, SetOp::Subtract, MISSING);
        self.clear(MISSING);
        if whole.behind {
            let Ledger { history, seal, identity, .. } = &mut self.ledger;
            for history in seal.iter_mut().map(|seal| &mut seal.history).chain([history]) {
                history.disown_others(&identity.node);
            }
        }
        self.drop_whole_image_if_level();
        self.notice(Notice::Forked { behind: whole.behind, by_operator });

        let changed_blocks = self.set(replaced).len();
        if changed_blocks == 0 || !(whole.behind || whole.used) {
            self.store.log(Record::Drop(aside));
            return None;
        }
        let ledger = &self.ledger;
        let writer = ledger.peer.as_ref().filter(|_| !by_operator).unwrap_or(&ledger.identity.node);
        let listing = Listing {
            ordinal: ledger.next_copy_ordinal(),
            node: writer.clone(),
            id: CopyId(self.rng.u32(..)),
            changed_blocks,
            created_unix_seconds: self.unix_seconds(),
        };
        let id = listing.id;
        self.list_copy(listing, Some(aside));
        Some(id)
    }
}
