//! The resolves and releases that the peer's audit log is not known to have.

use serde::{Deserialize, Serialize};
use twinvol_store::Ticket;

use super::audit::MAX_DEEDS;
use super::notes::Resolved;
use crate::api::{Asker, CopyId};

/// The peer's outbox takes no more either.
pub(crate) const MAX_OWED: usize = MAX_DEEDS;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum JointEntry {
    Resolve(Resolved),
    Release { asker: Option<Asker>, copy: CopyId, writer: String, blocks: u64 },
}

/// What the peer's log is not known to have.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Owed {
    /// Oldest first.
    pub(crate) decisions: Vec<JointEntry>,
    /// It changes whenever one is added.
    #[serde(skip)]
    pub(crate) revision: u64,
    /// All of them have happened once this is durable.
    #[serde(skip)]
    pub(crate) commit: Ticket,
}
