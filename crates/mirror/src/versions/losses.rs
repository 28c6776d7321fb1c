//! There is a *loss* if both disks are in, and no whole version on either has a node's stamp, or a
//! copy that was listed. Both nodes find that from the same facts, and remember it until an operator
//! accepts it on either.

use super::memo::LossId;
use super::settling::PeerView;
use super::state::Versions;
use crate::api::{Act, Asker, CopyId, Loss, Notice};
use crate::history::{Stamp, Tip};
use twinvol_store::Set;

/// Later ones are added to the last.
const MAX_LOSSES: usize = 16;
/// Of each list of IDs. A stamp has a handful.
pub(crate) const MAX_LOSS_IDS: usize = 64;

fn id_of(write: Stamp) -> LossId {
    write.generation.random.wrapping_add(write.count)
}

fn remember(list: &mut Vec<LossId>, ids: impl IntoIterator<Item = LossId>) {
    for id in ids {
        list.extend((!list.contains(&id)).then_some(id));
    }
    list.drain(..list.len().saturating_sub(MAX_LOSS_IDS));
}

impl Versions {
    pub(crate) fn losses(&self) -> impl Iterator<Item = &Loss> {
        self.memo.losses.iter().map(|(_, loss)| loss)
    }

    pub(crate) fn written_off(&self) -> &[LossId] {
        &self.memo.written_off
    }

    /// The peer has acknowledged these writes, and has at most so many blocks on its disk only.
    pub(crate) fn hear_peers_stamp(&mut self, writes: &Tip, blocks: u64) {
        let known = &mut self.memo.peers_stamp;
        let is_first = writes.stamps().any(|it| known.count_of(it.generation) == 0);
        writes.stamps().for_each(|write| known.add(write));
        self.memo.peers_blocks = self.memo.peers_blocks.max(blocks);
        if is_first { self.save_memo() } else { self.save_memo_soon() }
    }

    /// What the volume has is covered by this node's own stamp.
    pub(crate) fn forget_peers_stamp_in_volume(&mut self) {
        self.memo.peers_stamp = self.history.lacking(self.tip(), &self.memo.peers_stamp);
        if self.memo.peers_stamp.is_empty() {
            self.memo.peers_blocks = 0;
        }
        self.save_memo_soon();
    }

    /// The tips of the whole versions that this node has, or lists.
    fn whole_versions(&self) -> impl Iterator<Item = &Tip> {
        let copies = self.catalogue.copies().iter().filter(|copy| !copy.lost);
        let replica = self.replica_tip().filter(|_| self.replica_is_whole());
        copies.flat_map(|copy| &copy.listing.tip).chain(replica).chain([self.tip()])
    }

    /// The writes of `stamp` that are neither here nor in `others`.
    fn nowhere(&self, stamp: &Tip, others: &[&Tip]) -> Vec<LossId> {
        let is_had = |write| {
            self.whole_versions()
                .chain(others.iter().copied())
                .any(|it| self.history.has(it, write))
        };
        stamp.stamps().filter(|&write| !is_had(write)).map(id_of).collect()
    }

    fn is_accounted_for(&self, id: &LossId) -> bool {
        let recorded = self.memo.losses.iter().flat_map(|(ids, _)| ids);
        recorded.chain(&self.memo.written_off).any(|it| it == id)
    }

    /// Whether `tip` lacks a write of `part` that no operator has given up.
    pub(crate) fn misses(&self, tip: &Tip, part: &Tip) -> bool {
        let lacking = self.history.lacking(tip, part);
        lacking.stamps().any(|write| !self.memo.written_off.contains(&id_of(write)))
    }

    fn peers_blocks(&self) -> u64 {
        let has_all_marks = |tip| self.history.contains(tip, &self.memo.peers_stamp);
        let blocks = match self.progress.replica.as_ref().filter(|it| has_all_marks(&it.tip)) {
            None => self.memo.peers_blocks,
            Some(replica) if replica.by_hash => self.missing_in_replica(),
            // The replica also lacks the old data of what only this side wrote.
            Some(replica) => {
                self.missing_in_replica().min(self.set(Set::Changed(replica.version)).len())
            }
        };
        blocks.max(1)
    }

    fn loss(&self, node: &str, blocks: Option<u64>) -> Loss {
        Loss { node: node.to_owned(), blocks, seen_unix_seconds: self.unix_time().as_secs() }
    }

    /// What would be lost if the peer never came back.
    pub(crate) fn expected(&self) -> Option<Loss> {
        let peer = self.ledger.peer.as_deref().unwrap_or("the other node");
        let is_missed =
            !self.nowhere(&self.memo.peers_stamp, &[]).iter().all(|id| self.is_accounted_for(id));
        is_missed.then(|| self.loss(peer, Some(self.peers_blocks())))
    }

    /// At a meeting of two disks, once the peer's copies are listed here, and its stamp has been heard.
    pub(crate) fn find_losses(&mut self, peer: &PeerView, name: &str) {
        let whole_replica = peer.replica.filter(|_| peer.replica_is_whole);
        let theirs = Vec::from_iter(whole_replica.into_iter().chain([peer.tip]));
        let stamps = self.stamp().union(&self.memo.peers_stamp);
        let gone = self.nowhere(&stamps, &theirs);
        // Writes that were given up, and have come back, can be lost anew.
        let is_back =
            |id: &LossId| stamps.stamps().any(|it| id_of(it) == *id) && !gone.contains(id);
        self.memo.written_off.retain(|id| !is_back(id));

        let own_blocks =
            self.one_disk_blocks() * u64::from(!self.nowhere(&self.stamp(), &theirs).is_empty());
        let is_peers_gone = !self.nowhere(&self.memo.peers_stamp, &theirs).is_empty();
        let loss = match (own_blocks, is_peers_gone) {
            (0, true) => self.loss(name, Some(self.peers_blocks())),
            (0, false) => self.loss(&self.ledger.identity.node, None),
            (blocks, _) => {
                let peers = if is_peers_gone { self.memo.peers_blocks } else { 0 };
                self.loss(&self.ledger.identity.node, Some(blocks.saturating_add(peers)))
            }
        };
        self.record(gone, loss);

        let unlisted = self.memo.copies.extract_if(.., |it| self.catalogue.get(it.id).is_none());
        for copy in Vec::from_iter(unlisted) {
            if copy.tip.is_none_or(|tip| !self.nowhere(&tip, &theirs).is_empty()) {
                self.record(vec![copy.id.0.into()], self.loss(&copy.node, Some(copy.blocks)));
            }
        }
        (self.memo.peers_stamp, self.memo.peers_blocks) =
            (peer.stamp.clone(), peer.one_disk_blocks);
        self.forget_peers_stamp_in_volume();
        self.save_memo();
    }

    /// The peer's whole machine is new. If this node `was_down`, it cannot know what went with the old one.
    pub(crate) fn meet_new_machine(&mut self, node: &str, disk_id: u64, was_down: bool) {
        if was_down && self.memo.losses.is_empty() {
            self.record(vec![disk_id], self.loss(node, None));
        } else if !self.is_accounted_for(&disk_id) {
            remember(&mut self.memo.written_off, [disk_id]);
            self.save_memo();
        }
    }

    /// No disk has all of this copy any more.
    pub(super) fn record_lost_copy(&mut self, id: CopyId) {
        if let Some(listing) = self.catalogue.get(id).map(|copy| &copy.listing) {
            self.record(vec![id.0.into()], self.loss(&listing.node, Some(listing.changed_blocks)));
        }
    }

    fn record(&mut self, ids: Vec<LossId>, loss: Loss) {
        if ids.iter().all(|id| self.is_accounted_for(id)) {
            return;
        }
        self.audit(Act::Loss { node: loss.node.clone(), blocks: loss.blocks });
        self.notices.push(Notice::WritesLost { node: loss.node.clone(), blocks: loss.blocks });
        let losses = &mut self.memo.losses;
        match losses.get_mut(MAX_LOSSES - 1) {
            Some((last_ids, last)) => {
                remember(last_ids, ids);
                last.blocks = last.blocks.zip(loss.blocks).map(|(a, b)| a.saturating_add(b));
            }
            None => losses.push((ids, loss)),
        }
        self.save_memo();
    }

    /// The writes of this version will not be missed.
    pub(super) fn write_off(&mut self, version: &Tip) {
        let stamps = self.memo.stamp.union(&self.memo.peers_stamp);
        let lacking = self.history.lacking(self.tip(), &stamps);
        let ids = lacking.stamps().filter(|&write| self.history.has(version, write)).map(id_of);
        remember(&mut self.memo.written_off, ids);
    }

    /// The peer is taken never to come back.
    pub(crate) fn give_up_on_peer(&mut self) {
        if let Some(loss) = self.expected() {
            self.record(self.nowhere(&self.memo.peers_stamp, &[]), loss);
        }
    }

    /// The disk that is out is taken never to come back, so the peer's volume is the best there is.
    pub(crate) fn give_up_on_disk(&mut self, peers_tip: &Tip) {
        let gone = self.history.lacking(peers_tip, &self.stamp().union(self.tip()));
        let blocks = Some(self.one_disk_blocks()).filter(|&blocks| blocks > 0);
        self.record(
            gone.stamps().map(id_of).collect(),
            self.loss(&self.ledger.identity.node, blocks),
        );
        self.restamp(peers_tip.clone());
    }

    /// Before a stamp is set anew on this volume, without the peer: what it lacks may be lost.
    pub(super) fn give_up_on_stamp(&mut self) {
        let blocks = Some(self.one_disk_blocks()).filter(|&blocks| blocks > 0);
        let stamp = self.stamp();
        self.record(self.nowhere(&stamp, &[]), self.loss(&self.ledger.identity.node, blocks));
    }

    /// An operator accepts every loss so far.
    pub(crate) fn accept_losses(&mut self, asker: Option<Asker>) {
        self.accept_where(asker, |_| true);
    }

    /// The peer's operator has given these up.
    pub(crate) fn hear_written_off(&mut self, ids: &[LossId]) {
        if ids.iter().any(|id| !self.memo.written_off.contains(id)) {
            remember(&mut self.memo.written_off, ids.iter().copied());
            self.save_memo();
        }
        let written_off = self.memo.written_off.clone();
        self.accept_where(None, |about| about.iter().all(|id| written_off.contains(id)));
    }

    fn accept_where(&mut self, asker: Option<Asker>, is_meant: impl Fn(&[LossId]) -> bool) {
        let accepted = Vec::from_iter(self.memo.losses.extract_if(.., |(ids, _)| is_meant(ids)));
        for (ids, Loss { node, blocks, .. }) in accepted {
            remember(&mut self.memo.written_off, ids);
            self.audit(Act::AcceptLoss { asker: asker.clone(), node, blocks });
            self.save_memo();
        }
    }
}
