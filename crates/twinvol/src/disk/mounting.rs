//! Whether a file system has stayed mounted, and so cannot have lost what was not synced.
//!
//! A mount's id would not do, since each start of the service gets mounts of its own. But ext4, XFS
//! and btrfs have a directory in `/sys/fs` only while they are mounted, with a new inode each time.

#![allow(unsafe_code)]

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, StatxFlags, major, minor, statx};
use rustix::ioctl::{Opcode, Updater, opcode};

/// These are from `linux/btrfs.h` and `linux/stat.h`.
const BTRFS_IOC_FS_INFO: Opcode = opcode::read::<BtrfsInfo>(0x94, 31);
const STATX_MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);

#[repr(C)]
struct BtrfsInfo {
    devices: [u64; 2],
    id: [u8; 16],
    rest: [u8; 992],
}

/// Within one boot, it changes whenever the file's file system is mounted afresh. On other file
/// systems than those three it also changes with each bind, and needs Linux 6.8.
pub(crate) fn mounting_of(file: &File) -> Option<String> {
    let inode = |directory: PathBuf| Some(format!("f{}", directory.metadata().ok()?.ino()));
    let on_device = device_name(file).and_then(|it| {
        ["/sys/fs/ext4", "/sys/fs/xfs"].iter().find_map(|at| inode(Path::new(at).join(&it)))
    });
    on_device.or_else(|| inode(btrfs_directory(file)?)).or_else(|| {
        let found = statx(file, "", AtFlags::EMPTY_PATH, STATX_MNT_ID_UNIQUE).ok()?;
        (found.stx_mask & STATX_MNT_ID_UNIQUE.bits() != 0).then(|| format!("m{}", found.stx_mnt_id))
    })
}

fn device_name(file: &File) -> Option<PathBuf> {
    let device = file.metadata().ok()?.dev();
    let path = fs::read_link(format!("/sys/dev/block/{}:{}", major(device), minor(device))).ok()?;
    Some(path.file_name()?.into())
}

fn btrfs_directory(file: &File) -> Option<PathBuf> {
    let mut info = BtrfsInfo { devices: [0; _], id: [0; _], rest: [0; _] };
    // SAFETY: `BtrfsInfo` has the kernel's layout, and the size that the opcode names.
    unsafe { rustix::ioctl::ioctl(file, Updater::<BTRFS_IOC_FS_INFO, _>::new(&mut info)) }.ok()?;
    let id = format!("{:032x}", u128::from_be_bytes(info.id));
    let uuid = [&id[..8], &id[8..12], &id[12..16], &id[16..20], &id[20..]].join("-");
    Some(Path::new("/sys/fs/btrfs").join(uuid))
}
