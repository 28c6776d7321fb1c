//! Which disks are under a file system, as far as the kernel shows.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};

/// Whether the file systems on these two devices have a disk in common.
pub(super) fn overlap(one: u64, other: u64) -> bool {
    let disks = |it| disks_under(Path::new(&format!("/sys/dev/block/{}:{}", major(it), minor(it))));
    let others = disks(other);
    one == other || disks(one).iter().any(|disk| others.contains(disk))
}

/// It looks through partitions, and through LVM, RAID and encryption.
fn disks_under(device: &Path) -> Vec<PathBuf> {
    let Ok(mut device) = device.canonicalize() else { return Vec::new() };
    if device.join("partition").exists() {
        device.pop();
    }
    let parts = fs::read_dir(device.join("slaves")).into_iter().flatten().flatten();
    let disks = Vec::from_iter(parts.flat_map(|part| disks_under(&part.path())));
    if disks.is_empty() { vec![device] } else { disks }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partition_and_a_logical_volume_on_another_are_on_one_disk() {
        let sys = tempfile::tempdir().unwrap();
        let at = |name: &str| sys.path().canonicalize().unwrap().join(name);
        for directory in ["sda/sda1/partition", "sda/sda2/partition", "dm-0/slaves", "sdb/slaves"] {
            fs::create_dir_all(at(directory)).unwrap();
        }
        std::os::unix::fs::symlink(at("sda/sda2"), at("dm-0/slaves/sda2")).unwrap();
        let disks = ["sda/sda1", "dm-0", "sdb"].map(|name| disks_under(&at(name)));
        assert_eq!(disks, ["sda", "sda", "sdb"].map(|name| [at(name)]));
    }
}
