//! The volume's latest generations.

use twinvol_history::{Generation, Tip};

use crate::api::{GenerationInfo, Status};
use crate::node::state::Node;

/// How much of the history `status` shows.
const SHOWN_GENERATIONS: usize = 32;

impl Node {
    /// Stands for all of the volume's writes.
    pub fn tip(&self) -> &Tip {
        self.parts.versions.tip()
    }

    /// Whether the volume can be shown to have all of these writes, and whether any.
    pub fn has_writes(&self, tip: &Tip) -> (bool, bool) {
        let history = self.parts.versions.history();
        (history.contains(self.tip(), tip), !history.common(self.tip(), tip).is_empty())
    }

    /// Whether it has all of these writes, and no import has replaced their data since.
    pub fn has_data_of(&self, tip: &Tip) -> bool {
        self.parts.versions.has_data_of(tip)
    }

    /// Both nodes' volumes have this from their first write on, and no other pair's has.
    pub fn lineage(&self) -> Option<u64> {
        self.parts.versions.ledger().lineage
    }

    pub fn remembered_generations(&self) -> u64 {
        self.parts.versions.history().len() as u64
    }

    pub(super) fn with_history(&self, status: Status) -> Status {
        let versions = &self.parts.versions;
        let mut history: Vec<_> =
            versions.history().line(versions.tip()).take(SHOWN_GENERATIONS).map(describe).collect();
        history.reverse();
        Status { history, remembered_generations: self.remembered_generations(), ..status }
    }
}

fn describe((generation, writes): (&Generation, u64)) -> GenerationInfo {
    GenerationInfo {
        id: generation.id.to_string(),
        parent: generation.parents.newest().map(|parent| parent.to_string()),
        node: generation.node.clone(),
        writes,
        began_unix_seconds: generation.began_unix_seconds,
    }
}
