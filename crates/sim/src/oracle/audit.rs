//! Looking at what a power loss would leave, without having one.

use twinvol_mirror::{Export, Offline};
use twinvol_store::BLOCK_BYTES;

use super::Oracle;
use super::lineage::has;
use crate::Side;
use crate::content::{self, CELLS};
use crate::disk::SimDisk;

impl Oracle {
    /// A disk that is being filled does not export what its node serves.
    pub(crate) fn can_audit(&self, side: Side) -> bool {
        self.nodes[side].whole_on_disk && !self.nodes[side].metadata_damaged
    }

    /// Checks that `disk`, what is left of `side`'s, holds all that clients have been told.
    pub(crate) fn audit(&self, side: Side, disk: &mut SimDisk) {
        let offline = Offline::open(disk);
        let offline =
            offline.unwrap_or_else(|error| panic!("after a power loss on {side}: {error}"));
        let mut found = vec![Some(0); self.layout.cells()];
        let mut note = |offset: u64, data: Option<&[u8]>| {
            let block = u32::try_from(offset / BLOCK_BYTES as u64).expect("a block's number");
            let cells = self.layout.block(block);
            let values =
                data.map(|data| content::decode(cells.clone(), data).expect("clients' data"));
            cells.enumerate().for_each(|(n, cell)| found[cell] = values.as_ref().map(|v| v[n]));
            Ok(())
        };
        offline.read_all(disk, Export::Volume, &mut note).expect("the volume can be exported");
        let volume = &self.nodes[side].disk.now.volume;
        for (cell, found) in found.into_iter().enumerate() {
            let held = match found {
                Some(value) => volume.admits(cell, value, &self.writes),
                None => has(self.damaged, cell / CELLS),
            };
            let owed = &volume.cells[cell];
            assert!(
                held,
                "a power loss on {side} leaves {found:?} in cell {cell}, not one of {owed:?}"
            );
        }
    }
}
