//! How the last session ended. That decides what is reported if the peer's machine never comes back.

use serde::{Deserialize, Serialize};
use twinvol_store::Record;

use super::notes::{self, PARTING};
use super::state::Versions;

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Parting {
    /// The session lasts, or this node was the first to go, or was behind.
    #[default]
    Unseen,
    /// This node saw the peer go, and had all of its writes then.
    PeerLost,
    /// The same, and the peer had no client and closed the link, as it does before its files are moved.
    PeerLeftIdle,
}

impl Versions {
    pub(super) fn parting(&self) -> Parting {
        notes::load_or_default(self.contents(), PARTING).unwrap_or_default()
    }

    pub(crate) fn note_parting(&mut self, parting: Parting) {
        if !self.keeping.disk_is_out && parting != self.parting() {
            self.store.log_lazily(Record::Note { key: PARTING, bytes: notes::encode(&parting) });
        }
    }
}
