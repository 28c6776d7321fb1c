//! `settle`, and telling the peer of it.

use super::state::Node;
use crate::api::{Asker, CopyId, EvidenceFile, Lane, Refusal, Settlement, plain};
use crate::wire::Settled;

impl Node {
    pub(super) fn settle(
        &mut self,
        copy: CopyId,
        EvidenceFile { name, sha256, bytes }: EvidenceFile,
        asker: Option<Asker>,
    ) -> Result<(), Refusal> {
        let versions = &mut self.parts.versions;
        let listing = &versions.catalogue().get(copy).ok_or(Refusal::NoSuchCopy)?.listing;
        let settlement = Settlement {
            evidence: EvidenceFile { name: plain(&name), sha256: plain(&sha256), bytes },
            asker,
            unix_seconds: versions.unix_time().as_secs(),
            number: versions.settled(copy).map_or(1, |it| it.settlement.number.saturating_add(1)),
        };
        let (salt, blocks) = (listing.salt, listing.changed_blocks);
        versions.record_settlement(Settled { copy, salt, blocks, settlement });
        self.send_settlements();
        Ok(())
    }

    /// Also at the start of each session, since the peer's disk may be a new one.
    pub(super) fn send_settlements(&mut self) {
        let versions = &self.parts.versions;
        let copies =
            versions.catalogue().copies().iter().filter(|_| self.phase.session().is_some());
        for settled in copies.filter_map(|copy| versions.settled(copy.listing.id)) {
            self.parts.out.offer(Lane::Control, Box::new(settled));
        }
    }

    pub(super) fn receive_settlement(&mut self, settled: Settled) {
        if !self.disk.is_out() {
            self.parts.versions.record_settlement(settled);
        }
    }
}
