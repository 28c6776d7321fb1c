//! One node has *custody* of each copy, and gives up none of it, however full its disk.
//!
//! That is the first node, until the other takes over. Each counts the handovers. Only the node that
//! takes over adds one, and it tells the other once that is durable. So both may think that they have
//! custody, but never neither, unless one is rolled back (N490).

use twinvol_store::offset_of;

use super::catalogue::Copy;
use super::state::Versions;
use crate::api::CopyId;

impl Versions {
    pub(super) fn has_custody(&self, copy: &Copy) -> bool {
        self.ledger.is_second() != copy.handovers.is_multiple_of(2)
    }

    /// Overwrites may need more room than there is.
    pub(crate) fn copies_may_outgrow_disk(&self) -> bool {
        let (size, used) = (offset_of(self.volume_blocks), self.store.used_bytes());
        let if_all_differ = size * (1 + self.catalogue.ordinary().count() as u64);
        let to_come = if_all_differ.saturating_sub(used).min(size).min(used);
        to_come.saturating_add(self.space.reserve_bytes) > self.free_bytes()
            || self.is_short_of_space()
    }

    pub(crate) fn copies_in_custody(&self) -> impl Iterator<Item = CopyId> {
        self.catalogue.ordinary().filter(|it| self.has_custody(it)).map(|it| it.listing.id)
    }

    /// If all of the copy is here. Returns the count of handovers, for the peer.
    pub(crate) fn take_custody(&mut self, id: CopyId) -> Option<u64> {
        let copy = self.catalogue.get(id).filter(|it| !it.lacks_map && !self.has_custody(it))?;
        copy.version.filter(|&it| {
            self.is_whole(it) && !self.is_shrunk(it) && self.contents().lost_blocks() == 0
        })?;
        let handovers = copy.handovers.checked_add(1)?;
        self.hear_of_handovers(id, handovers);
        Some(handovers)
    }

    pub(crate) fn hear_of_handovers(&mut self, id: CopyId, handovers: u64) {
        if self.catalogue.get(id).is_some_and(|it| it.handovers < handovers) {
            self.catalogue.change(&mut self.store, id, |it| it.handovers = handovers);
            self.demand_commit();
        }
    }
}
