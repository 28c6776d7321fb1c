//! The volume's latest generations.

use twinvol_history::Generation;

use crate::api::{GenerationInfo, Status};
use crate::node::state::Node;

/// How much of the history `status` shows.
const SHOWN_GENERATIONS: usize = 32;

impl Node {
    pub(super) fn show_history(&self, status: &mut Status) {
        let versions = &self.parts.versions;
        let mut history: Vec<_> =
            versions.history().line(versions.tip()).take(SHOWN_GENERATIONS).map(describe).collect();
        history.reverse();
        status.history = history;
        status.remembered_generations = versions.history().generations().count() as u64;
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
