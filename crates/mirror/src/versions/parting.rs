//! How the last session ended. That decides what is reported if the peer's machine never comes back.

use twinvol_memo::Parting;
use twinvol_store::Record;

use super::notes::{self, PARTING};
use super::state::Versions;

impl Versions {
    pub(super) fn parting(&self) -> Parting {
        notes::load_or_default(self.contents(), PARTING).unwrap_or_default()
    }

    pub(crate) fn note_parting(&mut self, parting: Parting) {
        if !self.memo().disk_is_out() && parting != self.parting() {
            self.log
                .store_mut()
                .log_lazily(Record::Note { key: PARTING, bytes: notes::encode(&parting) });
        }
    }
}
