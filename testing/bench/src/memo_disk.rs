//! A disk of its own for a node's directory, so that the kernel counts what the memo sends to it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use twinvol_rig::{Side, run, tied_command};

use crate::device::Sent;
use crate::yardsticks::prewrite;

const IMAGE_BYTES: u64 = 256 << 20;

/// ext4 on a loop device, over a pre-written file beside the directory. Unmounted when dropped.
pub(crate) struct MemoDisk {
    dir: PathBuf,
}

impl MemoDisk {
    /// Makes the node's directory. Its `data` stays on the disk below.
    pub(crate) fn mount(dir: &Path) -> Result<MemoDisk> {
        let (image, data) = (dir.with_extension("img"), dir.with_extension("data"));
        [dir, &data].into_iter().try_for_each(fs::create_dir)?;
        prewrite(&image, IMAGE_BYTES);
        let options = "-q -b 4096 -E nodiscard,lazy_itable_init=0,lazy_journal_init=0";
        run(tied_command("mkfs.ext4").args(options.split(' ')).arg(&image)).ok();
        let mounted = run(tied_command("mount").args(["-o", "loop"]).arg(&image).arg(dir));
        ensure!(mounted.succeeded(), "the memo's disk needs a loop device: {}", mounted.stderr);
        let disk = MemoDisk { dir: dir.to_owned() };
        fs::remove_dir(dir.join("lost+found"))?;
        fs::create_dir(dir.join("data"))?;
        run(tied_command("mount").arg("--bind").arg(data).arg(dir.join("data"))).ok();
        Ok(disk)
    }

    /// The file system's own blocks included.
    pub(crate) fn written_bytes(&self) -> Result<u64> {
        Ok(Sent::to_disk_of(&self.dir)?.bytes)
    }

    /// Whatever an interrupted run has left mounted in its directory.
    pub(crate) fn unmount_all_in(scratch: &Path) {
        Side::BOTH.iter().for_each(|side| unmount(&scratch.join(side.name())));
    }
}

impl Drop for MemoDisk {
    fn drop(&mut self) {
        unmount(&self.dir);
    }
}

fn unmount(dir: &Path) {
    // Anyone can leave a directory in /tmp, and a link in it must not lead root to another mount.
    let is_itself = dir.canonicalize().is_ok_and(|real| real == dir);
    if is_itself && dir.with_extension("img").exists() {
        let _may_not_be_mounted =
            run(tied_command("umount").args(["--recursive", "--lazy"]).arg(dir));
    }
}
