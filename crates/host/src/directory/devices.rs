//! Which disks are under a file system, as far as the kernel shows.

use std::fs;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

const BLOCK_DEVICES: &str = "/sys/class/block";

/// Whether the file systems of these two files have a disk in common.
pub(super) fn overlap(one: &Path, other: &Path) -> bool {
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    let [ones, others] = [one, other].map(|it| supports(it, &String::from_utf8_lossy(&mounts)));
    ones.iter().any(|it| others.contains(it))
}

/// What a file is lost with. A file system's number stands in for disks that cannot be seen.
#[derive(PartialEq)]
enum Support {
    FileSystem(String),
    ZfsPool(String),
    Disk(PathBuf),
}

fn supports(file: &Path, mounts: &str) -> Vec<Support> {
    let Ok(found) = statx(CWD, file, AtFlags::empty(), StatxFlags::MNT_ID) else {
        return Vec::new();
    };
    let own = format!("{}:{}", found.stx_dev_major, found.stx_dev_minor);
    let mut devices = vec![Path::new("/sys/dev/block").join(&own)];
    let mut all = vec![Support::FileSystem(own)];
    // Each subvolume or dataset has a number of its own, which is no device's.
    if let Some((number, kind, source)) = find_mount(mounts, found.stx_mnt_id) {
        all.push(Support::FileSystem(number.into()));
        match kind {
            "btrfs" => devices.extend(devices_of_btrfs(source)),
            "zfs" => all.extend(source.split('/').next().map(|it| Support::ZfsPool(it.into()))),
            _ => devices.extend(device_named(source)),
        }
    }
    all.extend(devices.iter().flat_map(|it| disks_under(it)).map(Support::Disk));
    all
}

/// Its file system's number, type and source.
fn find_mount(mounts: &str, id: u64) -> Option<(&str, &str, &str)> {
    let line = mounts.lines().find_map(|it| it.strip_prefix(&format!("{id} ")))?;
    let mut after = line.split_once(" - ")?.1.split(' ');
    Some((line.split(' ').nth(1)?, after.next()?, after.next()?))
}

fn entries(directory: impl AsRef<Path>) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|it| it.path())
}

/// By name, since the daemon's unit hides `/dev`.
fn device_named(source: &str) -> Option<PathBuf> {
    let name = source.strip_prefix("/dev/")?;
    let Some(mapped) = name.strip_prefix("mapper/") else {
        return Path::new(BLOCK_DEVICES).join(name).canonicalize().ok();
    };
    let is_it = |it: &PathBuf| {
        fs::read_to_string(it.join("dm/name")).is_ok_and(|it| it.trim_end() == mapped)
    };
    entries(BLOCK_DEVICES).find(is_it)?.canonicalize().ok()
}

/// It may span several, and its mount names one.
fn devices_of_btrfs(source: &str) -> Vec<PathBuf> {
    let Some(named) = device_named(source) else { return Vec::new() };
    let devices =
        |it: PathBuf| Vec::from_iter(entries(it.join("devices")).flat_map(fs::canonicalize));
    entries("/sys/fs/btrfs").map(devices).find(|it| it.contains(&named)).unwrap_or(vec![named])
}

/// It looks through partitions, and through LVM, RAID and encryption.
fn disks_under(device: &Path) -> Vec<PathBuf> {
    let Ok(mut device) = device.canonicalize() else { return Vec::new() };
    if device.join("partition").exists() {
        device.pop();
    }
    let disks = Vec::from_iter(entries(device.join("slaves")).flat_map(|part| disks_under(&part)));
    // The namespaces of one NVMe drive lead to the same hardware.
    if disks.is_empty() {
        vec![device.join("device").canonicalize().unwrap_or(device)]
    } else {
        disks
    }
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
