//! The drill's power losses prove something only if its disk really forgets. Needs root.

#![expect(clippy::zombie_processes, reason = "the keeper of the mounts outlives the test")]

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use twinvol_drill::disk::{Disk, Health, Unflushed, make_mounts_private};

const BLOCK: usize = 4096;

/// Overwrites `file` in place with O_DIRECT, so that no page cache is involved.
fn write_direct(scratch: &Path, file: &Path, data: &[u8], sync: bool) -> bool {
    let source = scratch.join("source");
    fs::write(&source, data).unwrap();
    let mut dd = Command::new("dd");
    dd.arg(format!("if={}", source.display())).arg(format!("of={}", file.display()));
    dd.args(["bs=4096", "oflag=direct", "status=none"]);
    dd.arg(if sync { "conv=notrunc,fsync" } else { "conv=notrunc" }).status().unwrap().success()
}

#[test]
fn the_disk_keeps_what_was_synced_and_forgets_the_rest() {
    // Another test's new namespace would copy the mount, and keep the disk in use.
    let _keeper = make_mounts_private().unwrap();
    let scratch = tempfile::tempdir().unwrap();
    let disk = Disk::new(&scratch.path().join("disk")).unwrap();
    let file = scratch.path().join("disk/file");
    let write = |byte, sync| write_direct(scratch.path(), &file, &[byte; 64 * BLOCK], sync);
    let after_power_loss = |disk: &Disk, unflushed| {
        disk.lose_power(unflushed, &mut fastrand::Rng::with_seed(1));
        disk.power_on().unwrap();
        fs::read(&file).unwrap()
    };

    assert!(write(1, true));
    assert!(after_power_loss(&disk, Unflushed::AllLost) == [1; 64 * BLOCK]);

    // Any `sync` on the machine flushes this disk too. Nothing is then at stake, and it is tried again.
    let after_unsynced_write = |byte, unflushed| {
        let tries = (0..50).map(|_| {
            assert!(write(1, true) && write(byte, false));
            let at_stake = disk.lose_power(unflushed, &mut fastrand::Rng::with_seed(1));
            disk.power_on().unwrap();
            (at_stake >= 64).then(|| fs::read(&file).unwrap())
        });
        tries.flatten().next().expect("a write that is not synced stays in the cache")
    };
    assert!(after_unsynced_write(2, Unflushed::AllLost) == [1; 64 * BLOCK]);

    let torn = after_unsynced_write(3, Unflushed::SectorsKept(0.5));
    assert!(torn.chunks(BLOCK).any(|block| block.contains(&1) && block.contains(&3)));

    disk.fill().unwrap();
    after_power_loss(&disk, Unflushed::AllLost);
    assert!(file.with_file_name("filler").exists());
    disk.make_room().unwrap();
    after_power_loss(&disk, Unflushed::AllLost);
    assert!(!file.with_file_name("filler").exists());

    disk.set_health(Health::Failing);
    assert!(!write(4, true));
}

/// Remounting rewrites ext4's superblock in place, outside the journal.
#[test]
fn the_disk_mounts_after_a_power_loss_in_a_write_of_its_superblock() {
    let _keeper = make_mounts_private().unwrap();
    let scratch = tempfile::tempdir().unwrap();
    let mount_point = scratch.path().join("disk");
    let disk = Disk::new(&mount_point).unwrap();
    let mut rng = fastrand::Rng::with_seed(1);
    for flushes in (0..4).cycle().take(24) {
        disk.set_health(Health::HangsAfterFlushes(flushes));
        let remount = Command::new("mount").args(["-o", "remount,ro"]).arg(&mount_point).spawn();
        disk.wait_until_hung(Duration::from_millis(100));
        disk.lose_power(Unflushed::SectorsKept(0.5), &mut rng);
        remount.unwrap().wait().unwrap();
        disk.power_on().unwrap();
    }
}
