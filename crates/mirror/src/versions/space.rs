//! What a node knows of the room on its disk. `room` decides who gets it.

use std::collections::BTreeMap;

use twinvol_store::VersionId;

#[derive(Default)]
pub(super) struct Space {
    /// What the store's blocks may take in all, as last measured.
    pub(super) capacity_bytes: Option<u64>,
    pub(super) reserve_bytes: u64,
    pub(super) frozen: Vec<VersionId>,
    /// A fetch waits until so much is free.
    pub(super) wanted_bytes: u64,
    /// Something found no room, and there is still none.
    pub(super) is_full: bool,
    /// The block up to which each copy has given up its surroundings, as far as this run has seen.
    pub(super) shrunk_to: BTreeMap<VersionId, u32>,
}
