//! What must become of each volume when the nodes meet, or one goes back to its last whole image.

use twinvol_mirror::{Command, CopyId, LosersClients, Node, Resolution, Rule};

use super::copies::Kept;
use super::lineage::{Blocks, Lineage, Write, WriteSet, has};
use super::plan::{Method, Party};
use super::sight::{self, Generation, Sight};
use super::{Contents, Oracle};
use crate::Side::{self, A, B};
use crate::content::{CELLS, WriteId};
use crate::rules::{Meaning, meaning};

/// Something that a node announces before it is durable.
#[derive(Clone, Copy)]
pub(super) enum Turn {
    Adoption(Generation),
    Fork {
        /// The adoption before it, until the node undoes one. A log that lacks that lacks this too.
        after: Option<Generation>,
        /// The node has since answered the `revert` or acknowledged a write, so it is durable.
        confirmed: bool,
    },
}

pub(super) struct Plan {
    generation: Generation,
    outcome: Lineage,
    copy: Option<CopyId>,
    /// Why the plan is wrong. That counts only once both nodes adopt it: the first may be acting
    /// on what the other said before a cut, and then the adoption is undone.
    objection: Option<String>,
    /// More than one if operators gave several orders at once, and the nodes might be obeying any.
    methods: Vec<Method>,
    seemingly_in_flight: [Blocks; 2],
}

/// Whether `order` lets `side` fail its clients' requests. One that refuses while there are any
/// does too, for those who attach too late to be counted.
fn sends_clients_away(order: &Resolution, side: Side) -> bool {
    order.winner == side.peer().name() && order.clients != LosersClients::Keep
}

impl Contents {
    fn lineage(&self, base: Option<Generation>) -> &Lineage {
        let adopted = self.adopted.iter().find(|(generation, _)| Some(*generation) == base);
        adopted.map_or(&self.volume, |(_, lineage)| lineage)
    }
}

impl Oracle {
    /// Whether `side`'s peer is a backup that has written alone, and may lack `write` without
    /// either of them being able to tell that from a crash. `side` then owes a doubt copy.
    fn looks_in_flight(&self, side: Side, write: WriteId) -> bool {
        let peer = &self.nodes[side.peer()];
        let restored_peer_wrote =
            self.replaced == Some(side.peer()) && peer.disk.now.tried_alone != 0;
        // The node's word alone would let it excuse the loss of any write by doubting it.
        // A meeting passes that doubt on to the restored node, which keeps it if it forks.
        let passed_on = peer.doubt & self.doubt_kept_by_fork;
        let in_flight = (self.nodes[side].doubt | passed_on) & self.recent_when_replaced;
        // Copied files give themselves away, but an incomplete node cannot be their source.
        let may_pass_for_a_crash = !self.copied || self.incomplete_since_replaced;
        restored_peer_wrote
            && may_pass_for_a_crash
            && write < self.first_write_since_replaced
            && !self.unreconciled[side].contains(write)
            && self.writes[write].blocks & !in_flight == 0
    }

    /// `missing`: what each node lacked before the meeting.
    fn parties(&self, missing: [Blocks; 2]) -> [Party<'_>; 2] {
        let lineages = self.nodes.each_ref().map(|node| node.disk.now.lineage(node.base));
        Side::BOTH.map(|side| {
            let (now, ours, theirs) =
                (&self.nodes[side].disk.now, lineages[side], lineages[side.peer()]);
            let beyond = |in_flight: bool| {
                ours.knows.blocks_beyond(&theirs.knows, &self.writes, |write| {
                    // All else in a backup has been in a level pair, and lives or dies by that.
                    let is_its_own = self.replaced != Some(side)
                        || (self.unreconciled[side].contains(write)
                            && !self.set_aside.contains(write));
                    is_its_own
                        && self.looks_in_flight(side, write) == in_flight
                        && !theirs.may_know.contains(write)
                })
            };
            let surely_ahead = beyond(false);
            // With those that were under way at the backup: it has none in a block that it is missing.
            let in_flight = beyond(true)
                | ours.knows.blocks_beyond(&theirs.knows, &self.writes, |write| {
                    theirs.may_know.contains(write) && self.looks_in_flight(side, write)
                });
            let is_only_here = |&write: &WriteId| {
                ours.knows.contains(write)
                    && !theirs.knows.contains(write)
                    && !self.set_aside.contains(write)
            };
            // Zeros take nothing from zeros: those that the peer has, or went back to and overwrote.
            let peers_old_zeros = self.nodes[side.peer()].disk.now.went_back_to_zeros;
            let zeros_on_both = |cell: usize| {
                ours.admits(cell, 0, &self.writes)
                    && (theirs.admits(cell, 0, &self.writes) || has(peers_old_zeros, cell / CELLS))
            };
            let has_data_only_here = |cell: usize| {
                ours.cells[cell]
                    .iter()
                    .any(|w| is_only_here(w) && !ours.given_up.contains(cell, *w))
                    && !zeros_on_both(cell)
            };
            let went_back = self.nodes.iter().any(|node| node.disk.now.went_back);
            Party {
                at_stake: if went_back {
                    surely_ahead & ours.blocks_with(has_data_only_here)
                } else {
                    surely_ahead
                },
                lineage: ours,
                missing: missing[side],
                ahead: ours.knows.blocks_beyond(&theirs.knows, &self.writes, |_| true),
                surely_ahead,
                seemingly_in_flight: match beyond(true) {
                    0 => 0,
                    blocks => blocks & ours.blocks_with(|cell| !zeros_on_both(cell)),
                },
                only_seemingly_ahead: in_flight & !surely_ahead,
                tried: now.tried_alone,
                went_back: now.went_back,
            }
        })
    }

    pub(super) fn judged(&mut self, side: Side, rule: Rule) {
        let is_old =
            self.replaced == Some(side) && matches!(rule, Rule::OldDisk | Rule::NoWholeSource);
        self.nodes[side].disk.now.known_old |= is_old;
        self.nodes[side].may_yet_lose = false;
        // Flipped bits may keep a node from starting, but never cost it a commit unseen.
        let may_be_old = self.replaced.is_some();
        assert!(
            rule != Rule::OldDisk || may_be_old,
            "{side} finds an old disk, but none was put in"
        );
        match meaning(rule) {
            Meaning::Automatic => {}
            Meaning::Diverged => {
                let parties = self.parties([0; 2]);
                let wrote = parties.each_ref().map(|party| party.ahead | party.tried != 0);
                let own_past = |side: Side| wrote[side] && parties[side].went_back;
                let real = wrote == [true; 2]
                    || own_past(A)
                    || own_past(B)
                    || (self.reverted && parties.iter().any(|party| party.went_back));
                assert!(real, "{side} finds a divergence ({rule:?}), but only one side wrote");
            }
            Meaning::Refused => {
                assert!(self.replaced.is_some(), "{side} refuses its peer: {rule:?}")
            }
        }
    }

    pub(super) fn adopted(&mut self, side: Side, rule: Rule, node: &Node) {
        let generation = sight::base(node).expect("an adoption makes a shared generation");
        let was_missing = sight::missing_before_adoption(node, &self.layout);
        if self.replaced == Some(side) {
            self.doubt_passed_on |= self.nodes[side.peer()].doubt;
        }
        let is_second = self.plans.iter().any(|plan| plan.generation == generation);
        match self.plans.iter().find(|plan| plan.generation == generation) {
            Some(Plan { objection: Some(objection), .. }) => panic!("{rule:?}: {objection}"),
            Some(_) => {}
            None => {
                let mut missing = self.nodes.each_ref().map(|node| node.sight.missing);
                missing[side] = was_missing;
                let plan = self.plan(generation, rule, missing, self.new_copy(node));
                self.plans.push(plan);
            }
        }
        let plan = self.plans.iter_mut().find(|plan| plan.generation == generation);
        let plan = plan.expect("just made");
        let held = plan.copy.filter(|copy| self.copies[copy].holder == side);
        let is_ordered_out =
            self.nodes.iter().flat_map(|node| node.commands.values()).any(|open| {
                matches!(open, Command::Resolve(order) if sends_clients_away(order, side)
                && (plan.methods.contains(&Method::ordered(order)) || plan.objection.is_some()))
            });
        let watched = &mut self.nodes[side];
        let (doubt_copy, kept) = watched.new_doubt_copy.take().unzip();
        let overwritten = plan.seemingly_in_flight[side] & watched.sight.missing & !was_missing;
        if overwritten & !kept.unwrap_or(0) != 0 && held.is_none() {
            let objection = format!("{side} keeps no doubt copy of the writes in {overwritten:#b}");
            assert!(!is_second, "{objection}");
            plan.objection = Some(objection);
        }
        let mut outcome = plan.outcome.clone();
        let open = watched.requests.values().filter_map(|pending| pending.write);
        open.for_each(|write| outcome.offer(write, &self.writes));

        let now = &mut watched.disk.now;
        watched.disk.before.push((Turn::Adoption(generation), now.clone()));
        if was_missing == 0 {
            let knows = now.lineage(watched.base).knows.clone();
            now.whole_image = (!now.emptied).then(|| Lineage { knows, ..now.volume.clone() });
            now.went_back_to_zeros_in_image = now.went_back_to_zeros;
            (now.used, now.may_be_used) = (false, now.emptied);
        }
        // On a volume that merges by itself, only an operator may make a node go back.
        now.used |= self.auto_merge;
        now.may_be_used |= self.replaced.is_some()
            || self.auto_merge
            || (meaning(rule) == Meaning::Diverged && self.merge_ordered);
        let may_lose = std::mem::take(&mut watched.may_yet_lose);
        if (is_ordered_out || may_lose) && meaning(rule) == Meaning::Diverged {
            watched.requests.values_mut().for_each(|pending| pending.overtaken = true);
        }
        now.adopted.retain(|(earlier, _)| Some(*earlier) == watched.base);
        now.adopted.push((generation, outcome));
        now.new_copies.extend(held.into_iter().chain(doubt_copy).map(|id| (id, Some(generation))));
        now.written_alone = 0;
        // Should it fork in this same poll, what it was missing in between is never seen.
        watched.last_sight.missing = Blocks::MAX;
        watched.whole_on_disk &= watched.sight.missing == 0 && node.status().missing_blocks == 0;
        (watched.base, watched.adopted_on_link) = (Some(generation), true);
    }

    fn plan(
        &mut self,
        generation: Generation,
        rule: Rule,
        missing: [Blocks; 2],
        copy: Option<(CopyId, Side)>,
    ) -> Plan {
        let mut methods = Vec::new();
        match meaning(rule) {
            Meaning::Automatic => methods.push(Method::Automatic),
            Meaning::Diverged => {
                methods.extend(
                    self.auto_merge.then_some(Method::Merge { winner: None, force: false }),
                );
                for command in self.nodes.iter().flat_map(|node| node.commands.values()) {
                    if let Command::Resolve(resolution) = command {
                        methods.push(Method::ordered(resolution));
                    }
                }
            }
            Meaning::Refused => {}
        }
        let (parties, loser) = (self.parties(missing), copy.map(|(_, loser)| loser));
        let first_objection = methods.iter().find_map(|method| method.objection(&parties, loser));
        methods.retain(|method| method.objection(&parties, loser).is_none());
        let objection = methods.is_empty().then(|| {
            let [a, b] = parties.each_ref().map(|party| party.at_stake);
            format!(
                "{} (at stake: {a:#b} on A, {b:#b} on B)",
                first_objection.unwrap_or("nobody asked for this")
            )
        });

        let seemingly_in_flight = parties.each_ref().map(|party| party.seemingly_in_flight);
        let never_written = parties.iter().all(|party| party.lineage.knows.is_empty());
        let never_written = never_written && rule == Rule::BothNew;
        let mut outcome =
            Lineage::filled(self.layout.cells(), if never_written { &[0] } else { &[] });
        methods.iter().for_each(|method| method.apply(&parties, loser, &mut outcome));
        let displaced = methods.iter().map(|method| method.displaces(&parties));
        let (surely_displaced, displaced) =
            displaced.fold((Blocks::MAX, 0), |(all, any), d| (all & d, any | d));
        if let Some((id, loser)) = copy {
            let mut kept = Kept::new(parties[loser].lineage.clone(), loser, missing[loser]);
            kept.own = surely_displaced & displaced & !missing[loser];
            (kept.written, kept.adoption) = (kept.own, Some(generation));
            self.set_aside.add(&kept.lineage.knows);
            self.copies.insert(id, kept);
            // To a loser that goes back to its old volume, the decision itself is a write.
            outcome.knows.insert(self.decision(loser.peer(), surely_displaced & displaced));
        }
        Plan {
            generation,
            outcome,
            copy: copy.map(|(id, _)| id),
            objection,
            methods,
            seemingly_in_flight,
        }
    }

    fn decision(&mut self, side: Side, blocks: Blocks) -> WriteId {
        let (id, began) = (self.next_write(), self.tick());
        self.writes.0.push(Write {
            side,
            cells: 0..0,
            blocks,
            zero: false,
            began,
            over: [began; 2],
        });
        id
    }

    /// `side` was given `order`, and will never know whether its peer went on to adopt it.
    pub(super) fn cut_short(&mut self, side: Side, order: &Resolution) {
        self.nodes[side.peer()].may_yet_lose |= sends_clients_away(order, side.peer());
    }

    /// An operator has been told that both nodes hold this decision.
    pub(super) fn resolved(&self, resolution: &Resolution) {
        let obeyed =
            self.plans.iter().any(|plan| plan.methods.contains(&Method::ordered(resolution)));
        assert!(obeyed, "{resolution:?} is confirmed, but the nodes did something else");
    }

    pub(super) fn settled(&mut self, side: Side, undone: bool, node: &Node) {
        self.disowned |= undone && self.replaced.is_some();
        let sealed = std::mem::replace(&mut self.nodes[side].base, sight::base(node));
        if undone && self.replaced.is_some() {
            self.forget_copy_made_at(sealed);
        }
        let watched = &mut self.nodes[side];
        watched.whole_on_disk &= !(undone && self.replaced.is_some());
        for (turn, _) in &mut watched.disk.before {
            if let Turn::Fork { after, .. } = turn {
                after.take_if(|_| undone);
            }
        }
        let now = &mut watched.disk.now;
        let had_begun =
            now.before_session.is_some() && now.adopted.iter().all(|(g, _)| Some(*g) != sealed);
        if undone && had_begun {
            assert!(self.replaced.is_some(), "{side} undoes an adoption that both nodes made");
            now.before_session.take().into_iter().for_each(|before| now.volume = before);
            (now.tried_alone, watched.session) = (Blocks::MAX, None);
            now.went_back |= now.went_back_before_session;
            now.known_old |= now.known_old_before_session;
            // Back before its first adoption, it has yet to join.
            now.emptied = watched.base.is_none();
            assert!(
                !now.emptied || now.volume.knows.is_empty() || self.replaced == Some(side),
                "{side} has acknowledged writes, and now passes for an empty disk"
            );
            return self.circumstances_changed(side, true);
        }
        for (_, needs) in &mut now.new_copies {
            needs.take_if(|needs| !undone && Some(*needs) == watched.base);
        }
        if now.emptied && !undone {
            // It has joined the pair, and may now serve the blocks that nobody ever wrote.
            (now.volume, now.emptied) = (now.lineage(watched.base).clone(), false);
            self.circumstances_changed(side, true);
        }
    }

    pub(super) fn joined_session(&mut self, side: Side, node: &Node) {
        let (base, watched) = (sight::base(node), &mut self.nodes[side]);
        let now = &mut watched.disk.now;
        // An earlier adoption that never had a session stays: undoing this one goes back to it.
        let adopted = now.adopted.iter().position(|(generation, _)| Some(*generation) == base);
        let adopted = adopted.map(|index| now.adopted.remove(index));
        let (_, adopted) = adopted.unwrap_or_else(|| panic!("{side} mirrors without a verdict"));
        now.before_session = Some(std::mem::replace(&mut now.volume, adopted));
        now.went_back_before_session = now.went_back;
        now.known_old_before_session = now.known_old;
        (now.tried_alone, now.went_back, now.emptied, now.known_old) = (0, false, false, false);
        now.went_back_to_zeros = 0;
        for (copy, needs) in std::mem::take(&mut now.new_copies) {
            if needs.is_none() || needs == base {
                let kept = self.copies.get_mut(&copy).or(watched.doubt_copy(copy));
                kept.expect("it was recorded when made").required = true;
            }
        }
        watched.disk.before.clear();
        (watched.mirroring, watched.session, watched.checked_level) = (true, base, false);
        self.merge_ordered &= self.nodes.iter().any(|node| !node.commands.is_empty());
        self.plans.retain(|plan| Some(plan.generation) == base);

        // From here on, the writes that either node holds can reach the other.
        let open =
            self.nodes.iter().flat_map(|node| node.requests.values().filter_map(|r| r.write));
        for write in open.chain(self.strays.iter().copied()).collect::<Vec<_>>() {
            self.offer_in_session(write, base);
        }
        self.circumstances_changed(side, true);
    }

    pub(super) fn forked(&mut self, side: Side, by_operator: bool, node: &Node) {
        let copy = self.new_copy(node);
        if self.replaced == Some(side) {
            self.doubt_kept_by_fork = self.doubt_passed_on;
            // It has this doubt from now on, and not only from its next verdict.
            self.nodes[side].doubt |= sight::doubt(node, &self.layout);
        }
        // What it has received of those writes is still on the peer, which must keep it.
        let (peer, mut left_to_peer) = (&self.nodes[side.peer()], WriteSet::default());
        let on_peer = &peer.disk.now.lineage(peer.base).knows;
        (0..self.next_write())
            .filter(|&write| on_peer.contains(write) && self.looks_in_flight(side.peer(), write))
            .for_each(|write| left_to_peer.insert(write));
        let watched = &mut self.nodes[side];
        let now = &mut watched.disk.now;
        assert!(by_operator || !now.used, "{side} drops data that a client has relied on");
        let turn = Turn::Fork { after: watched.base, confirmed: false };
        watched.disk.before.push((turn, now.clone()));
        let mut image = now.whole_image.take().unwrap_or_else(|| panic!("{side} invents an image"));
        let holes = watched.last_sight.missing;
        let open = watched.requests.values().filter_map(|pending| pending.write);
        open.for_each(|write| image.offer(write, &self.writes));

        let is_owed = |write| copy.is_some() || by_operator || !left_to_peer.contains(write);
        let set_aside = now.volume.knows.blocks_beyond(&image.knows, &self.writes, is_owed)
            & !holes
            & now.volume.differences(&image, &self.writes);
        assert!(set_aside == 0 || copy.is_some(), "{side} keeps no copy of what it sets aside");
        if let Some((id, _)) = copy {
            let mut kept = Kept::new(now.volume.clone(), side, holes);
            kept.own = set_aside;
            if by_operator {
                self.set_aside.add(&kept.lineage.knows);
            }
            self.copies.insert(id, kept);
            now.new_copies.push((id, None));
        }
        now.adopted.clear();
        now.before_session = None;
        now.went_back_to_zeros |= image.zeros(&self.writes) | now.went_back_to_zeros_in_image;
        (now.volume, now.went_back, now.written_alone) = (image, true, 0);
        self.reverted |= by_operator;
        self.circumstances_changed(side, true);
    }

    /// `side` has told an operator or a client something that rests on its forks so far.
    pub(super) fn confirm_forks(&mut self, side: Side) {
        for (turn, _) in &mut self.nodes[side].disk.before {
            if let Turn::Fork { confirmed, .. } = turn {
                *confirmed = true;
            }
        }
    }

    /// After a restart, forgets the turns that the disk turns out not to have.
    pub(super) fn take_back_lost_turns(
        &mut self,
        side: Side,
        sight: &Sight,
        base: Option<Generation>,
    ) {
        let disk = &mut self.nodes[side].disk;
        let lost = |(turn, _): &mut (Turn, Contents)| match *turn {
            Turn::Adoption(generation) => base != Some(generation),
            Turn::Fork { after, .. } => sight.missing != 0 || (after.is_some() && base != after),
        };
        while let Some((turn, before)) = disk.before.pop_if(lost) {
            let confirmed = matches!(turn, Turn::Fork { confirmed: true, .. });
            assert!(!confirmed, "{side} comes back without a fork that it had confirmed");
            disk.now = Contents {
                tried_alone: disk.now.tried_alone,
                known_old: disk.now.known_old,
                may_be_used: disk.now.may_be_used || before.may_be_used,
                ..before
            };
        }
    }
}
