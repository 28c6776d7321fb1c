//! Which copies are settled. The nodes tell each other all that they know, and keep the later of two.

use twinvol_store::Record;

use super::notes::{self, SETTLEMENTS, copy_key};
use super::state::Versions;
use crate::api::{Act, CopyId, Settlement};
use crate::wire::Settled;

impl Versions {
    pub(crate) fn settled(&self, id: CopyId) -> Option<Settled> {
        let settlement = notes::settlement_of(self.contents(), id)?;
        let listing = &self.catalogue.get(id)?.listing;
        Some(Settled { copy: id, salt: listing.salt, blocks: listing.changed_blocks, settlement })
    }

    /// Does nothing unless it is news about a copy that is listed here.
    pub(crate) fn record_settlement(
        &mut self,
        Settled { copy, salt, blocks, settlement }: Settled,
    ) {
        let encode = |it: &Settlement| minicbor::to_vec(it).expect("memory takes it");
        let rank = |it: &Settlement| (it.number, it.unix_seconds, encode(it));
        let listed =
            self.catalogue.get(copy).map(|it| (it.listing.salt, it.listing.changed_blocks));
        if listed == Some((salt, blocks))
            && self.settled(copy).is_none_or(|old| rank(&old.settlement) < rank(&settlement))
        {
            let (key, bytes) = (copy_key(SETTLEMENTS, copy), encode(&settlement).into());
            self.log.append(Record::Note { key, bytes });
            let Settlement { asker, evidence, .. } = settlement;
            self.audit(Act::Settle { asker, copy: copy.to_string(), evidence });
        }
    }
}
