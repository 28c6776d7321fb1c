//! A store of an older format, which has to be converted before a node can run on it.

use twinvol_store::disk::Disk;
use twinvol_store::{OpenError, Recovered, Tuning, older};

use super::notes::{self, LEDGER, Ledger};
use crate::api::Identity;

pub struct OlderStore {
    found: older::Recovered,
    ledger: Ledger,
}

impl OlderStore {
    pub(super) fn new(found: older::Recovered) -> Result<OlderStore, OpenError> {
        Ok(OlderStore { ledger: notes::load(found.contents.note(LEDGER))?, found })
    }

    pub fn identity(&self) -> &Identity {
        &self.ledger.identity
    }

    /// There is no way back. `progress` hears how many percent are done.
    pub fn convert(
        self,
        disk: &mut dyn Disk,
        tuning: &Tuning,
        mut progress: impl FnMut(u64),
    ) -> Result<Recovered, OpenError> {
        let blocks = u64::from(self.found.volume_blocks());
        let store = self.found.start(disk, tuning.clone())?;
        twinvol_store::convert(disk, store, tuning, &mut |done| {
            progress(100 * u64::from(done) / blocks)
        })
    }
}
