//! What the peer had, and this node never got. If the peer's disk then goes, only this node can say
//! that those writes ever existed, so it remembers until an operator accepts the loss.

use twinvol_store::Set;

use super::catalogue::Copy;
use super::notes::Expected;
use super::state::Versions;
use crate::api::{Act, Asker, CopyId, Loss, Notice};
use crate::history::Tip;

/// Later ones are added to the last.
const MAX_LOSSES: usize = 16;

impl Versions {
    /// The peer has writes that this node lacks. `is_durable`: its disk has all of `tip`.
    pub(crate) fn expect(&mut self, node: &str, tip: &Tip, blocks: u64, is_durable: bool) {
        if is_durable || self.ledger.expected.is_none() {
            let what = Loss {
                node: node.to_owned(),
                blocks: Some(blocks),
                seen_unix_seconds: self.unix_time().as_secs(),
            };
            self.ledger.expected = Some(Expected { tip: tip.clone(), is_durable, what });
            self.save_ledger();
        }
    }

    /// They are here, in the replica or the volume.
    pub(crate) fn expect_nothing(&mut self) {
        if self.ledger.expected.take().is_some() {
            self.save_ledger();
        }
    }

    /// What would be lost if the peer never came back.
    pub(crate) fn expected(&self) -> Option<Loss> {
        let Expected { tip, what, .. } = self.ledger.expected.as_ref()?;
        let has_all_marks =
            self.replica_tip().is_some_and(|replica| self.history.contains(replica, tip));
        let blocks = match self.progress.replica.as_ref().filter(|_| has_all_marks) {
            None => what.blocks?,
            Some(replica) if replica.by_hash => self.missing_in_replica(),
            // The replica also lacks the old data of what only this side wrote.
            Some(replica) => {
                self.missing_in_replica().min(self.set(Set::Changed(replica.version)).len().max(1))
            }
        };
        (blocks > 0).then(|| Loss { blocks: Some(blocks), ..what.clone() })
    }

    /// At a meeting, once the peer's copies are listed here: finds out whether it still has them.
    pub(crate) fn check_expected(&mut self, peers_tip: &Tip) {
        let Some(Expected { tip, is_durable, .. }) = &self.ledger.expected else { return };
        // The meeting may be cut short before its verdict says what to expect now.
        if self.history.contains(peers_tip, tip) && !self.history.contains(self.tip(), tip) {
            return;
        }
        let copies = self.catalogue.copies().iter().filter_map(|copy| copy.listing.tip.as_ref());
        let exists = copies.chain([self.tip()]).any(|it| self.history.contains(it, tip));
        // A disk that was failing may come back without its last writes, which nobody had acknowledged.
        let nearly_exists =
            !is_durable && !self.history.contains(self.tip(), &self.history.common(tip, peers_tip));
        if !exists && !nearly_exists {
            self.record_loss();
        }
        self.expect_nothing();
    }

    /// Whether that is news.
    pub(crate) fn note_peers_empty_disk(&mut self, disk_id: Option<u64>) -> bool {
        let is_news = std::mem::replace(&mut self.ledger.peers_empty_disk, disk_id) != disk_id;
        if is_news {
            self.save_ledger();
        }
        is_news
    }

    /// The peer's disk has gone while this node was down, with whatever was written there meanwhile.
    pub(crate) fn record_unknown_loss(&mut self, node: &str) {
        if self.ledger.losses.is_empty() {
            let seen_unix_seconds = self.unix_time().as_secs();
            self.record(Loss { node: node.to_owned(), blocks: None, seen_unix_seconds });
        }
    }

    /// The only disk that had this copy has gone.
    pub(super) fn record_lost_copy(&mut self, id: CopyId) {
        let Some(Copy { listing, .. }) = self.catalogue.get(id) else { return };
        let (node, blocks) = (listing.node.clone(), Some(listing.changed_blocks));
        self.record(Loss { node, blocks, seen_unix_seconds: listing.created_unix_seconds });
    }

    fn record_loss(&mut self) {
        self.expected().into_iter().for_each(|loss| self.record(loss));
    }

    fn record(&mut self, loss: Loss) {
        self.audit(Act::Loss { node: loss.node.clone(), blocks: loss.blocks });
        self.notices.push(Notice::WritesLost { node: loss.node.clone(), blocks: loss.blocks });
        let losses = &mut self.ledger.losses;
        match losses.get_mut(MAX_LOSSES - 1) {
            Some(last) => {
                last.blocks = last.blocks.zip(loss.blocks).map(|(a, b)| a.saturating_add(b))
            }
            None => losses.push(loss),
        }
        self.save_ledger();
    }

    /// An operator accepts every loss so far. With `is_gone`, the peer is taken never to come back.
    pub(crate) fn accept_losses(&mut self, asker: Option<Asker>, is_gone: bool) {
        if is_gone {
            self.record_loss();
            self.expect_nothing();
        }
        for Loss { node, blocks, .. } in std::mem::take(&mut self.ledger.losses) {
            self.audit(Act::AcceptLoss { asker: asker.clone(), node, blocks });
            self.save_ledger();
        }
    }
}
