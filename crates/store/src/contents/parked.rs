//! The parts of versions' changed blocks that have left memory for cells of the map.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{BlockSet, VersionId};

/// One cell's worth: the version's changed blocks from the end of its last lot, up to `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lot {
    pub(crate) version: VersionId,
    pub(crate) until: u32,
    pub(crate) cell: u32,
    /// Its frame takes so many of the cell's blocks.
    pub(crate) length: u32,
    pub(crate) seed: u64,
}

#[derive(Clone, Default)]
pub(crate) struct Parked {
    lots: BTreeMap<(VersionId, u32), Lot>,
    /// The cells of dropped versions, for the store to collect.
    pub(crate) freed: BlockSet,
}

impl Parked {
    pub(crate) fn lots(&self) -> impl ExactSizeIterator<Item = Lot> {
        self.lots.values().copied()
    }

    /// `None` if memory has this block's mark, and all later ones.
    pub(crate) fn lot_of(&self, version: VersionId, block: u32) -> Option<Lot> {
        let mut later = self.lots.range((version, block.checked_add(1)?)..=(version, u32::MAX));
        later.next().map(|(_, &lot)| lot)
    }

    pub(crate) fn has(&self, lot: Lot) -> bool {
        self.lots.get(&(lot.version, lot.until)) == Some(&lot)
    }

    pub(super) fn add(&mut self, lot: Lot) {
        self.lots.insert((lot.version, lot.until), lot);
    }

    /// Returns its cells.
    pub(super) fn drop_version(&mut self, version: VersionId) -> BlockSet {
        let lots = self.lots.extract_if((version, 0)..=(version, u32::MAX), |_, _| true);
        let cells = lots.map(|(_, lot)| lot.cell).collect();
        self.freed.union_with(&cells);
        cells
    }
}
