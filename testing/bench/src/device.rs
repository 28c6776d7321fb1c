//! What the kernel has sent to a disk, whoever asked for it.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{major, minor};

const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Copy)]
pub(crate) struct Sent {
    pub writes: u64,
    pub bytes: u64,
    pub flushes: u64,
}

impl Sent {
    /// Since the boot. It fails for a file system without a device, such as tmpfs.
    pub(crate) fn to_disk_of(path: &Path) -> Result<Sent> {
        let device = path.metadata()?.dev();
        let path = format!("/sys/dev/block/{}:{}/stat", major(device), minor(device));
        let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
        let counter = |index| -> Result<u64> {
            Ok(text.split_whitespace().nth(index).context("too few counters")?.parse()?)
        };
        let flushes = counter(15)?;
        // The kernel counts the request for a flush as a write too.
        let writes = counter(4)?.saturating_sub(flushes);
        Ok(Sent { writes, bytes: counter(6)? * SECTOR_BYTES, flushes })
    }
}
