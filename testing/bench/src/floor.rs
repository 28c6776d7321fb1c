//! Runs a load on the floor, on the same disks as a pair's nodes.

use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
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

#[derive(clap::Args, Clone, Debug)]
pub(crate) struct Args {
    /// For NBD clients, or on the follower for its leader
    #[arg(long)]
    listen: SocketAddr,
    /// Lead this follower, which must be listening
    #[arg(long)]
    follower: Option<SocketAddr>,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
}

/// One node with two syncs, for `load`.
pub(crate) fn serve(args: &Args, dir: &Path) -> Result<()> {
    let dir = prewritten(dir)?;
    let listener = TcpListener::bind(args.listen)?;
    let _floor = Floor::start_one(&files(&dir), listener, args.follower)?;
    std::thread::sleep(Duration::from_secs(args.seconds));
    Ok(())
}

fn prewritten(dir: &Path) -> Result<TempDir> {
    let dir = scratch(dir, 2 * LOG_BYTES)?;
    prewrite(&dir.path().join("log"), LOG_BYTES);
    prewrite(&dir.path().join("memo"), 1 << 20);
    Ok(dir)
}

fn files(dir: &TempDir) -> Files {
    Files { log: dir.path().join("log"), memo: Some(dir.path().join("memo")) }
}

/// Each node's pre-written files.
pub(crate) struct Disks([TempDir; 2]);

impl Disks {
    pub(crate) fn new([a, b]: &[PathBuf; 2]) -> Result<Disks> {
        Ok(Disks([prewritten(a)?, prewritten(b)?]))
    }

    pub(crate) fn run(&self, spec: &Spec, time: Duration, is_alone: bool) -> Result<Record> {
        let [leader, follower] = self.0.each_ref().map(files);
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
        for is_alone in [false, true] {
            assert_eq!(disks.run(&spec, Duration::MAX, is_alone).unwrap().count(), 2000);
        }
    }
}
