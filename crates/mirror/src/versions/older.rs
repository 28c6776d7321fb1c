//! A store of an older format, which has to be converted before a node can run on it.

use twinvol_store::disk::Disk;
use twinvol_store::{OpenError, Recovered, older};

use super::notes::{self, LEDGER, Ledger};
use crate::api::{Config, Identity};

/// Opening a store converts it anyway, but this lets the driver see whose it is first, and show the progress.
pub struct OlderStore {
    pub(super) found: older::Recovered,
    ledger: Ledger,
}

/// A store that has just been converted, with what was found wrong with it and what was put back.
pub struct Converted(pub(super) Recovered);

impl OlderStore {
    pub(super) fn new(found: older::Recovered) -> Result<OlderStore, OpenError> {
        Ok(OlderStore { ledger: notes::load(found.note(LEDGER))?, found })
    }

    pub fn identity(&self) -> &Identity {
        &self.ledger.identity
    }

    /// There is no way back. `progress` hears how many percent are done.
    pub fn convert(
        mut self,
        disk: &mut dyn Disk,
        config: &Config,
        mut progress: impl FnMut(u64),
    ) -> Result<Converted, OpenError> {
        let blocks = u64::from(self.found.volume_blocks());
        self.found.is_copied = self.ledger.is_copy_in(config.home);
        let mut progress = |done| progress(100 * u64::from(done) / blocks);
        twinvol_store::convert(disk, self.found, &config.store, &mut progress).map(Converted)
    }
}
