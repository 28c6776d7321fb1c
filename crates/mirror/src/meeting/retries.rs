//! What became of the writes that the last cut interrupted.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use twinvol_history::{GenerationId, Tip, WriteNumber};

use crate::api::LinkLoss;
use crate::versions::{MAX_RECEIPTS, Versions};
use crate::wire::require;

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct RetriesPart {
    /// No write of this generation that it lacks was acknowledged, unless it has made that again.
    /// That holds only if it knows of them all, so it gives the ids of those that it was waiting for.
    #[n(0)]
    pub(super) made_again: Option<(GenerationId, Vec<u64>)>,
    /// For the last writes that the receiver sent it, by id.
    #[n(1)]
    pub(super) receipts: Vec<(u64, WriteNumber)>,
    /// See [`Versions::remade`].
    #[n(2)]
    pub(super) remade: Option<Vec<u64>>,
}

impl RetriesPart {
    pub(super) fn new(versions: &Versions) -> RetriesPart {
        RetriesPart {
            made_again: versions.ledger().made_again.map(|it| (it, versions.taken_back())),
            receipts: versions.log().receipts().map(|it| (it.id, it.write_number)).collect(),
            remade: Some(versions.remade()).filter(|it| !it.is_empty()),
        }
    }

    pub(super) fn made_again(&self, versions: &Versions, peers_tip: &Tip) -> Option<GenerationId> {
        let (generation, ids) = self.made_again.as_ref()?;
        versions.checked_made_again(*generation, ids, peers_tip)
    }

    pub(super) fn receipts(&self) -> Result<BTreeMap<u64, WriteNumber>, LinkLoss> {
        require(self.receipts.len() <= MAX_RECEIPTS)?;
        require(self.receipts.iter().all(|&(_, write)| Tip::from_iter([write]).is_sound()))?;
        Ok(self.receipts.iter().copied().collect())
    }
}
