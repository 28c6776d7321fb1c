//! The last whole image: the volume as it was before a resync began to replace its blocks.
//!
//! Half-way through a resync, the volume is a mix of old and new that no client could use. So a
//! target that loses its peer serves the image instead, unless a client has already *used* the
//! newer data. To take a write there it *forks*: the image becomes its volume again.

use twinvol_store::{BlockSet, ImageId, Record, Set, SetOp, View};

use super::backups::MAX_IN_FLIGHT_BLOCKS;
use super::{Ledger, Listing};
use crate::local::Local;
use crate::{CopyId, Notice};

const MISSING: Set = Set::Missing(View::Volume);

impl Local {
    /// A client is about to depend on data that the last whole image lacks. From now on only an
    /// operator may go back to it.
    pub(crate) fn note_newer_data_used(&mut self) {
        if let Some(whole) = self.ledger.whole_image.as_mut().filter(|whole| !whole.used) {
            whole.used = true;
            self.save_ledger();
            self.notice(Notice::Used);
        }
    }

    /// Part of an adoption, before that changes the sets. If the peer has gone back on blocks that
    /// it owed us, what it sends for them need not descend from what our image has. They become the
    /// image's own, and so count as written here if we go back to it too.
    pub(crate) fn note_debts_unpaid(&mut self, peers_forgone: &BlockSet) {
        let Some(whole) = self.ledger.whole_image else { return };
        let unpaid = self.missing().intersection(peers_forgone);
        if unpaid.len() <= MAX_IN_FLIGHT_BLOCKS {
            self.edit(Set::Own(whole.image), SetOp::Union, unpaid);
        } else {
            // All that is missing, so that the adoption's commit stays small. A merge then finds
            // overlaps that are none, and keeps a copy of them.
            self.combine(Set::Own(whole.image), SetOp::Union, MISSING);
        }
    }

    /// Makes the last whole image the volume again. Returns the copy of what that sets aside.
    pub(crate) fn fork(&mut self, by_operator: bool) -> Option<CopyId> {
        let whole = self.ledger.whole_image.expect("the caller saw an image");
        self.combine(Set::Changed, SetOp::Union, Set::Own(whole.image));
        let aside = self.store.go_back(whole.image);
        let replaced = Set::Own(aside);
        self.unconfirmed = None;
        // Blocks that seemed to be in flight may be acknowledged writes that a rollback lost. As mere
        // doubt they could be overwritten on the peer, which only a lone write here justifies.
        let behind = whole.behind || (by_operator && !self.has_written_alone());
        // The volume now differs from the peer's wherever it went back, or was still to be sent a
        // block. If those were acknowledged writes, the next verdict must be a divergence.
        let may_differ = if behind { Set::Forgone } else { Set::Doubt };
        self.combine(may_differ, SetOp::Union, replaced);
        self.combine(may_differ, SetOp::Union, MISSING);
        // A trim of a block that was blank here replaced nothing, and yet is undone too.
        self.combine(may_differ, SetOp::Union, Set::Zeroed(whole.image));
        self.combine(may_differ, SetOp::Union, Set::Changed);
        // The image is older than the sealed adoption, so it lacks the lone writes sealed there
        // too.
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

        // What was set aside needs no copy if it was only in flight, and no client has seen it.
        // After a rollback such blocks may have been acknowledged, and the peer then keeps them.
        // But an operator reverts when the peer is gone for good.
        let changed_blocks = self.set(replaced).len();
        if changed_blocks == 0 || !(by_operator || whole.behind || whole.used) {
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

    pub(crate) fn drop_whole_image_if_level(&mut self) {
        if (self.ledger.whole_image.is_some() || self.ledger.by_hash) && self.missing().is_empty() {
            self.ledger.by_hash = false;
            self.drop_whole_image();
        }
    }

    pub(crate) fn drop_whole_image(&mut self) {
        if let Some(whole) = self.ledger.whole_image.take() {
            self.drop_image_if_unheld(whole.image);
        }
        self.save_ledger();
    }

    /// The last whole image and an export may share one image, which goes when neither needs it.
    pub(crate) fn drop_image_if_unheld(&mut self, image: ImageId) {
        let is_whole_image = self.ledger.whole_image.is_some_and(|whole| whole.image == image);
        if !is_whole_image && !self.frozen.contains(&image) {
            self.store.log(Record::Drop(image));
        }
    }
}
