//! Runs a load on the floor, on the same disks as a pair's nodes.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use tempfile::TempDir;
use twinvol_floor::{Files, Floor};
use twinvol_rig::nbd::Address;

use crate::load::{Endpoint, Record, Spec, check};
use crate::setup::scratch;
use crate::yardsticks::prewrite;

const LOG_BYTES: u64 = 1 << 30;
const CHECKED_BLOCKS: usize = 1000;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Syncs {
    One,
    Two,
}

/// Each node's pre-written files.
pub(crate) struct Disks([TempDir; 2]);

impl Disks {
    pub(crate) fn new([a, b]: &[PathBuf; 2]) -> Result<Disks> {
        let dirs = [scratch(a, 2 * LOG_BYTES)?, scratch(b, 2 * LOG_BYTES)?];
        for dir in &dirs {
            prewrite(&dir.path().join("log"), LOG_BYTES);
            prewrite(&dir.path().join("memo"), 1 << 20);
        }
        Ok(Disks(dirs))
    }

    pub(crate) fn run(
        &self,
        spec: &Spec,
        time: Duration,
        syncs: Syncs,
        is_alone: bool,
    ) -> Result<Record> {
        let [leader, follower] = self.0.each_ref().map(|dir| Files {
            log: dir.path().join("log"),
            memo: (syncs == Syncs::Two).then(|| dir.path().join("memo")),
        });
        let floor = Floor::start(&leader, (!is_alone).then_some(&follower))?;
        let endpoint = Endpoint::at(Address::Tcp(floor.address.to_string()).export(""));
        let record = spec.run_for(&endpoint, time)?;
        // Each write may have had a commit of its own, with two more blocks.
        let may_have_wrapped = 3 * record.count() as u64 * spec.bytes_each() > LOG_BYTES * 7 / 8;
        if !may_have_wrapped {
            check("the floor", &endpoint, record.sample(CHECKED_BLOCKS))?;
        }
        Ok(record)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_floor_answers_every_write_and_reads_back_right() {
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        for dir in &dirs {
            prewrite(&dir.path().join("log"), 32 << 20);
            prewrite(&dir.path().join("memo"), 1 << 20);
        }
        let (disks, spec) = (Disks(dirs), Spec::saturating().at_most(2000).remembered());
        for (syncs, is_alone) in [(Syncs::One, false), (Syncs::Two, false), (Syncs::Two, true)] {
            assert_eq!(disks.run(&spec, Duration::MAX, syncs, is_alone).unwrap().count(), 2000);
        }
    }
}
