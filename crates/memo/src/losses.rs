//! There is a *loss* if both disks are in, and no whole version on either has a node's watermark, or a
//! copy that was listed. Both nodes find that from the same facts, and remember it until an operator
//! accepts it on either, or a disk comes back with those writes.

use twinvol_history::{CopyId, Tip, WriteNumber};

use crate::keeper::{Keeper, Report};
use crate::loss::{Loss, LossId, MAX_LOSSES, NotedLoss};
use crate::peer::PeerView;

impl dyn Keeper {
    /// Those that are saved, so that no power loss takes back one that has been shown.
    fn shown_losses(&self) -> impl Iterator<Item = &NotedLoss> {
        self.memo().losses.iter().filter(|it| !self.is_unsaved(it))
    }

    pub fn losses(&self) -> impl Iterator<Item = &Loss> {
        self.shown_losses().filter(|it| !it.is_only_possible()).map(|it| &it.loss)
    }

    pub fn possible_losses(&self) -> impl Iterator<Item = &Loss> {
        self.shown_losses().filter(|it| it.is_only_possible()).map(|it| &it.loss)
    }

    /// Even one that is only possible, or has been accepted: its disk may still come back.
    pub fn remembers_loss(&self) -> bool {
        !self.memo().losses.is_empty() || !self.memo().accepted.is_empty()
    }

    /// A disk that came back could mend something.
    pub fn awaits_disk(&self) -> bool {
        self.lacks_watermark() || self.memo().has_loss()
    }

    pub fn has_unsaved_loss(&self) -> bool {
        self.memo().losses.iter().any(|it| self.is_unsaved(it))
    }

    fn is_unsaved(&self, loss: &NotedLoss) -> bool {
        self.keeping().losses.contains(loss) && !self.is_noted()
    }

    /// The tips of the whole versions that this node has, or lists.
    pub(crate) fn whole_versions(&self) -> impl Iterator<Item = &Tip> {
        let replica = self.replica_tip().filter(|_| self.replica_is_whole());
        self.copy_tips()
            .into_iter()
            .chain(replica)
            .chain([self.tip()])
            .chain(Some(&self.memo().watermark).filter(|_| !self.keeping().lacks_watermark))
    }

    /// The writes of `watermark` that are neither here nor in `others`.
    pub(crate) fn nowhere(&self, watermark: &Tip, others: &[&Tip]) -> Tip {
        let is_had = |write| {
            self.whole_versions()
                .chain(others.iter().copied())
                .any(|it| self.history().has(it, write))
        };
        watermark.write_numbers().filter(|&write| !is_had(write)).collect()
    }

    /// A possible loss does not account for its writes, which may yet be shown to be gone.
    pub(crate) fn is_accounted_for(&self, id: LossId) -> bool {
        let names = |it: &NotedLoss| {
            it.other == Some(id) || (!it.is_only_possible() && it.ids().any(|it| it == id))
        };
        self.memo().is_written_off(id) || self.memo().losses.iter().any(names)
    }

    pub(crate) fn unaccounted(&self, writes: &Tip) -> Tip {
        self.bounded(writes)
            .write_numbers()
            .filter(|&it| !self.is_accounted_for(LossId::of_write(it)))
            .collect()
    }

    /// The disk is in again. True if an operator had given it up, and it is served all the same.
    pub fn regain_disk(&mut self) -> bool {
        let was_given_up = std::mem::take(&mut self.memo_mut().is_disk_given_up);
        was_given_up.then(|| self.save_memo());
        was_given_up && !self.is_outdated()
    }

    /// Whether `tip` lacks a write of `part` that no operator has given up.
    pub fn misses(&self, tip: &Tip, part: &Tip) -> bool {
        // What was given up is named by its last writes, which stand for the earlier ones.
        let lacking = self.history().shortened(&self.history().lacking(tip, part));
        lacking.write_numbers().any(|write| !self.memo().is_written_off(LossId::of_write(write)))
    }

    pub(crate) fn loss(&self, node: &str, blocks: Option<u64>) -> Loss {
        let seen_unix_seconds = self.unix_time().as_secs();
        Loss { node: node.to_owned(), blocks, since_unix_seconds: None, seen_unix_seconds }
    }

    /// The loss of these writes, and of any others that no memo here has heard of.
    pub(crate) fn uncounted_loss(&self, node: &str, gone: &Tip) -> Loss {
        let since_unix_seconds =
            self.missing_since(gone, self.tip(), self.disk().level_unix_seconds);
        Loss { since_unix_seconds, ..self.loss(node, None) }
    }

    /// What would be lost if the peer never came back, as far as this node has heard.
    pub fn expected(&self) -> Option<Loss> {
        let peer = self.disk().peer.unwrap_or("the other node");
        let is_missed = !self
            .nowhere(&self.memo().peers_watermark, &[])
            .write_numbers()
            .all(|it| self.is_accounted_for(LossId::of_write(it)));
        is_missed.then(|| self.loss(peer, Some(self.peers_blocks())))
    }

    /// At a meeting of two disks, once the peer's copies are listed here, and its watermark has been heard.
    pub fn find_losses(&mut self, peer: &PeerView, name: &str, its_open: &[NotedLoss]) {
        // Two empty directories are as a rule two missing mounts. The pair refuses to start, and
        // the loss is recorded if an operator accepts a blank volume.
        // A peer that was being filled may have a whole version all the same, which can end a loss.
        let has_version = peer.replica.is_some() && peer.replica_is_whole;
        let peer_is_empty = peer.tip.is_empty() && !has_version && peer.whole_copies.is_empty();
        if self.disk().lineage.is_none() && peer_is_empty {
            return;
        }
        let theirs = Vec::from_iter(peer.versions());
        self.watch_what_peer_has_shown(peer);
        let watermarks = self.watermark().union(&self.memo().peers_watermark).union(peer.watermark);
        let mut gone = self.nowhere(&watermarks, &theirs);

        let mut news = self.unaccounted(&gone);
        // The peer may have heard of more. By itself that proves nothing, since it may not yet know of a release.
        if !news.is_empty() {
            gone = gone.union(&self.nowhere(peer.misses, &theirs));
            news = self.unaccounted(&gone);
        }
        let survives = |base: &Tip| self.nowhere(base, &theirs).is_empty();
        let (own, peers) = (self.is_outdated().then(|| self.extent()), peer.extent);
        let mut extents = own.iter().chain(Some(peers).filter(|_| !peer.has_watermark));
        let sizes_hold = extents.all(|it| survives(&it.base));
        let losses = self.apportion(&news, peer, name, survives);
        let level = self.disk().level_unix_seconds.max(peer.level_unix_seconds);
        let has_time = sizes_hold || !self.has_no_time(&self.tip().union(peer.tip), level);
        self.widen_losses(&gone, level.filter(|_| has_time), sizes_hold);
        for (writes, loss) in losses {
            let doubt = self.doubt_about(&writes, peer, its_open);
            self.record(writes, doubt, loss);
        }

        let (copies, unlisted) = (std::mem::take(&mut self.memo_mut().copies).into_iter())
            .partition(|it| self.salt_of(it.id) == Some(it.salt));
        self.memo_mut().copies = copies;
        for copy in unlisted {
            let other = copy.tip.is_none().then_some(LossId::of_copy(copy.id, copy.salt));
            let gone = self.nowhere(&copy.tip.unwrap_or_default(), &theirs);
            self.record(gone, other, self.loss(&copy.node, Some(copy.blocks)));
        }
        // What only the peer has stays under watch, even if its watermark no longer names that.
        let watched = self.memo().peers_watermark.clone();
        let is_somewhere =
            |&write: &WriteNumber| self.nowhere(&Tip::from_iter([write]), &theirs).is_empty();
        let claimed = Tip::from_iter(peer.watermark.write_numbers().filter(is_somewhere));
        self.memo_mut().peers_watermark = watched.write_numbers().filter(is_somewhere).collect();
        self.trim_peers_watermark();
        // The peer may show this watermark again after a release, which must then have written it off.
        let claimed = self.history().lacking(&self.memo().watermark, &claimed);
        self.memo_mut().peers_watermark = self.memo().peers_watermark.union(&claimed);
        if !self.memo().peers_watermark.is_empty() {
            // The peer's count is of what it took this disk to lack, and this may be another.
            let is_known = self.nowhere(&peer.extent.base, &[]).is_empty();
            self.memo_mut().peers_blocks =
                peer.one_disk_blocks.max(if is_known { 0 } else { peer.used_blocks });
        }
        self.save_memo();
    }

    /// Names a possible loss, if the peer's volume may have these writes after all: this node has only heard
    /// of them, and the history has a gap after them. See N57 for why no bounded record can tell.
    fn doubt_about(&self, writes: &Tip, peer: &PeerView, its_open: &[NotedLoss]) -> Option<LossId> {
        // What the peer misses includes what it only doubts.
        let is_only_doubted = |write: &WriteNumber| {
            let id = LossId::of_write(*write);
            let mut naming = its_open.iter().filter(|it| it.ids().any(|it| it == id)).peekable();
            naming.peek().is_some() && naming.all(NotedLoss::is_only_possible)
        };
        let missed = peer.misses.write_numbers().filter(|it| !is_only_doubted(it)).collect();
        let may_be_there = |write| {
            !self.history().has(&self.watermark().union(&missed), write)
                && self.history().surely_lacked(peer.tip, &Tip::from_iter([write])).is_none()
        };
        let last = LossId::of_write(writes.write_numbers().next_back()?);
        (peer.has_watermark && !peer.has_moved && writes.write_numbers().all(may_be_there))
            .then(|| LossId::of_report(last, 0).only_possible())
    }

    /// A loss is named by its last writes. While a watermark still has those, as `gone` shows, the disks may go
    /// further back, to `level`, and more is then lost under the same name.
    fn widen_losses(&mut self, gone: &Tip, level: Option<u64>, sizes_hold: bool) {
        for index in 0..self.memo().losses.len() {
            let NotedLoss { writes, loss: old, .. } = &self.memo().losses[index];
            let loss = Loss {
                blocks: old.blocks.filter(|_| sizes_hold),
                since_unix_seconds: old.since_unix_seconds.min(level),
                ..old.clone()
            };
            if loss != *old
                && writes.write_numbers().any(|it| gone.count_of(it.generation) == it.count)
            {
                self.memo_mut().losses[index].loss = loss;
                self.announce_loss(&self.memo().losses[index].clone());
            }
        }
    }

    fn announce_loss(&mut self, loss: &NotedLoss) {
        self.report(Report::Lost(loss.clone()));
        self.await_memo();
    }

    /// No disk has all of this copy any more.
    pub fn record_lost_copy(&mut self, id: CopyId, salt: u32, node: &str, blocks: u64) {
        self.record(Tip::default(), Some(LossId::of_copy(id, salt)), self.loss(node, Some(blocks)));
    }

    /// A disk has come back with all of this copy.
    pub fn record_found_copy(&mut self, id: CopyId, salt: u32) {
        self.withdraw_losses(|_, it| {
            it.other == Some(LossId::of_copy(id, salt)) && it.writes.is_empty()
        });
    }

    pub(crate) fn record(&mut self, writes: Tip, other: Option<LossId>, loss: Loss) {
        let new = NotedLoss { writes: self.bounded(&writes), other, loss };
        let is_known = |id| self.is_accounted_for(id);
        if new.ids().all(is_known) || (new.is_only_possible() && new.other.is_some_and(is_known)) {
            return;
        }
        self.announce_loss(&new);
        let Loss { blocks, since_unix_seconds, .. } = new.loss;
        match self.memo_mut().losses.get_mut(MAX_LOSSES - 1) {
            // It stands for several from now on, so only an operator ends it.
            Some(last) => {
                (last.writes, last.other) = (new.writes, new.other.or(Some(LossId::SEVERAL)));
                last.loss.blocks = last.loss.blocks.zip(blocks).map(|(a, b)| a.saturating_add(b));
                last.loss.since_unix_seconds = last.loss.since_unix_seconds.min(since_unix_seconds);
            }
            None => {
                self.keeping_mut().losses.push(new.clone());
                self.memo_mut().losses.push(new);
            }
        }
        assert!(!self.is_noted(), "a loss is saved before it is shown");
        self.keeping_mut().loss_revision += 1;
    }

    /// The writes of this version will not be missed.
    pub fn write_off(&mut self, version: &Tip) {
        // The watch has let go of what the version had, but an older memo may bring that back.
        let watermarks = [&self.memo().watermark, &self.memo().peers_watermark, version];
        let lacking = watermarks.map(|watermark| self.history().lacking(self.tip(), watermark));
        let ids = lacking
            .iter()
            .flat_map(Tip::write_numbers)
            .filter(|&write| self.history().has(version, write))
            .map(LossId::of_write);
        self.set_written_off(ids.collect(), true);
    }

    /// The peer is taken never to come back.
    pub fn give_up_on_peer(&mut self) {
        if let Some((gone, loss)) = self.loss_of_peer() {
            self.record(gone, None, loss);
        }
    }

    pub fn loss_of_peer(&self) -> Option<(Tip, Loss)> {
        let node = self.expected()?.node;
        // It may have gone on selling since it was last heard.
        let gone = self.nowhere(&self.memo().peers_watermark, &[]);
        let loss = self.uncounted_loss(&node, &gone);
        Some((gone, loss))
    }

    /// Whether a loss of these writes would be recorded.
    pub fn is_news(&self, gone: &Tip) -> bool {
        !self.unaccounted(gone).is_empty()
    }

    pub fn loss_of_disk(&self, peers_tip: &Tip) -> (Tip, Loss) {
        let gone = self.history().lacking(peers_tip, &self.watermark().union(self.tip()));
        let blocks = self.bound(&gone, &self.extent(), |it| self.history().contains(peers_tip, it));
        // This volume's time says nothing of the peer's, which may be a backup.
        let first = self.history().beyond(&gone, peers_tip).last();
        let first = first.and_then(|(id, _)| self.history().get(id));
        let loss = Loss {
            since_unix_seconds: first.map(|it| it.began_unix_seconds),
            ..self.loss(self.disk().node, blocks)
        };
        (gone, loss)
    }

    /// The disk that is out is taken never to come back, so the peer's volume is the best there is.
    pub fn give_up_on_disk(&mut self, peers_tip: &Tip) {
        self.give_up_on_volume(peers_tip);
        self.memo_mut().is_disk_given_up = true;
    }

    /// The same for a volume that was only half filled, on a disk that stays.
    pub fn give_up_on_volume(&mut self, peers_tip: &Tip) {
        let (gone, loss) = self.loss_of_disk(peers_tip);
        self.record(gone, None, loss);
        // The peer has heard the watermark, which an unanswered write leaves short of the tip.
        let heard = self.history().lacking(peers_tip, &self.watermark());
        self.set_written_off(heard.write_numbers().map(LossId::of_write).collect(), true);
        self.set_watermark_on_peer(peers_tip.clone());
        self.memo_mut().is_disk_given_up = false;
    }

    /// Before a watermark is set anew on this volume, without the peer: what it lacks may be lost.
    pub fn give_up_on_watermark(&mut self) {
        let (gone, loss) = self.loss_of_watermark();
        self.record(gone, None, loss);
    }

    pub fn loss_of_watermark(&self) -> (Tip, Loss) {
        // Without the peer, what was on both disks has gone too, and nobody counted that.
        let gone = self.nowhere(&self.watermark().union(self.unsure()), &[]);
        let loss = self.uncounted_loss(self.disk().node, &gone);
        (gone, loss)
    }
}
