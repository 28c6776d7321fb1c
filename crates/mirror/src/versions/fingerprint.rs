//! Tells whether the version that an operator has read is the one that a copy keeps.

use twinvol_history::Tip;

use super::state::Versions;
use crate::api::Subject;

impl Versions {
    pub(crate) fn fingerprint(&self, subject: &Subject) -> Option<u64> {
        let tip = match *subject {
            Subject::OwnVolume => self.tip(),
            Subject::Copy(id) if self.replica_named(id).is_none() => {
                self.catalogue.get(id)?.listing.tip.as_ref()?
            }
            Subject::Copy(_) | Subject::PeersVolume => self.replica_tip()?,
        };
        Some(self.fingerprint_of(tip))
    }

    /// The ids are random, so this needs no hash.
    pub(crate) fn fingerprint_of(&self, tip: &Tip) -> u64 {
        let tip = self.history.shortened(tip);
        let terms = tip.write_numbers().map(|it| (it.generation.random | 1).wrapping_mul(it.count));
        terms.fold(0, u64::wrapping_add)
    }
}
