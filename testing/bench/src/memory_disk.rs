//! A disk in memory: ext4 on a loop device, over a sparse file on tmpfs. Unlike tmpfs itself, it takes
//! memory only for what is written, and not for what a store reserves. But its threads and its
//! journal add milliseconds under load, so it is no place to measure latency.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use twinvol_rig::{Side, run, tied_command};

use crate::memo_disk::MemoDisk;

/// A node fetches no replica that its disk could not hold.
const IMAGE_BYTES: u64 = 6 << 40;

/// Unmounted when dropped.
pub(crate) struct MemoryDisk {
    pub dir: PathBuf,
    scratch: tempfile::TempDir,
}

impl MemoryDisk {
    pub(crate) fn place() -> &'static Path {
        Path::new("/dev/shm")
    }

    pub(crate) fn mount(scratch: tempfile::TempDir) -> Result<MemoryDisk> {
        let dir = scratch.path().join(Side::A.name());
        let image = dir.with_extension("img");
        fs::create_dir(&dir)?;
        fs::File::create(&image)?.set_len(IMAGE_BYTES)?;
        let options = "-q -b 4096 -N 1024 -J size=64 -E lazy_journal_init=1";
        run(tied_command("mkfs.ext4").args(options.split(' ')).arg(&image)).ok();
        let options = ["-o", "loop,nobarrier,noinit_itable"];
        let mounted = run(tied_command("mount").args(options).arg(&image).arg(&dir));
        ensure!(mounted.succeeded(), "a disk in memory needs a loop device: {}", mounted.stderr);
        Ok(MemoryDisk { dir, scratch })
    }
}

impl Drop for MemoryDisk {
    fn drop(&mut self) {
        MemoDisk::unmount_all_in(self.scratch.path());
    }
}
