//! Who a node is.

use minicbor::{Decode, Encode};
use twinvol_store::offset_of;

use crate::api::{Rule, plain};
use crate::versions::{Sizes, Versions};

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct IdentityPart {
    #[n(0)]
    pub(super) volume: String,
    #[n(1)]
    pub(super) node: String,
    #[n(2)]
    pub(super) size_bytes: u64,
    #[n(3)]
    pub(super) disk_id: u64,
    #[n(4)]
    pub(super) lineage: Option<u64>,
    #[n(5)]
    pub(super) sizes: Option<Sizes>,
}

impl IdentityPart {
    pub(super) fn new(versions: &Versions) -> IdentityPart {
        let ledger = versions.ledger();
        IdentityPart {
            volume: ledger.identity.volume.clone(),
            node: ledger.identity.node.clone(),
            size_bytes: versions.size_bytes(),
            sizes: versions.sizes(),
            disk_id: ledger.disk_id,
            lineage: ledger.lineage,
        }
    }

    /// Fit to be kept and shown.
    pub(super) fn name(&self) -> String {
        plain(&self.node)
    }

    /// Its volume has that size, or has grown past it.
    fn has_had(&self, size_bytes: u64) -> bool {
        let first = self.sizes.as_ref().and_then(|it| it.first_blocks).map(offset_of);
        (first.unwrap_or(self.size_bytes)..=self.size_bytes).contains(&size_bytes)
    }

    /// Why two nodes cannot be a pair, whatever they wrote.
    pub(super) fn mismatch(&self, other: &IdentityPart) -> Option<Rule> {
        if self.volume != other.volume {
            Some(Rule::OtherVolume)
        } else if !self.has_had(other.size_bytes) && !other.has_had(self.size_bytes) {
            Some(Rule::OtherSize)
        } else if self.node == other.node || self.disk_id == other.disk_id {
            Some(Rule::SameNode)
        } else if self.lineage.zip(other.lineage).is_some_and(|(a, b)| a != b) {
            Some(Rule::NoSharedHistory)
        } else {
            None
        }
    }
}
