//! `e4defrag` must leave a running node's files alone, or a power loss takes back writes that were synced.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::FallocateFlags;
use twinvol_rig::{Node, run, tied_command};

use crate::support::*;

const SKIPPED: &str = "has been locked";

/// Returns why `e4defrag` has left that file alone.
fn defragment(path: &Path) -> String {
    run(tied_command("e4defrag").arg("-v").arg(path)).stderr
}

/// Leaves only scattered blocks free, so that the node's files are worth moving. Returns what takes the rest.
fn scatter_free_space(disk: &UnbackedDisk) -> PathBuf {
    let path = disk.join("filler");
    let filler = File::create(&path).unwrap();
    let pieces = (0..).take_while(|it| filler.write_all_at(&[1; 1 << 20], it * MIB).is_ok());
    let pieces = pieces.count() as u64;
    filler.sync_all().unwrap();
    for offset in (0..pieces * MIB).step_by(256 << 10) {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        rustix::fs::fallocate(&filler, punch, offset, 128 << 10).unwrap();
    }
    filler.sync_all().unwrap();
    path
}

/// An empty file is passed over before its lock is looked at.
fn written_files(node: &Node) -> Vec<PathBuf> {
    let store = store_files().map(|name| data_dir(node).join(name));
    store.filter(|it| it.metadata().unwrap().blocks() > 0).collect()
}

#[test]
fn sales_outlast_e4defrag_and_a_power_loss() {
    let disk = UnbackedDisk::new();
    let filler = scatter_free_space(&disk);
    let pair = depot().size_bytes(16 * MIB).config("peer_search = '100ms'").init();
    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    fs::create_dir(disk.join("data")).unwrap();
    std::os::unix::fs::symlink(disk.join("data"), data_dir(&pair.b)).unwrap();
    pair.start();
    pair.wait_for("connected");
    pair.b.move_memo_to(&disk.join("memo"));
    pair.wait_for("connected");
    pair.a.stop();
    let mut record = Record::written(&pair.b, 0..100);
    wait_for_rest(&pair.b);
    fs::remove_file(filler).unwrap();
    tool("sync", &["--file-system", text(&disk.join("memo"))]);

    let files = written_files(&pair.b).into_iter().chain([disk.join("memo")]);
    let reports = Vec::from_iter(files.map(|it| defragment(&it.canonicalize().unwrap())));
    // A new inode is locked a moment after it has got the name.
    let is_skipped = || defragment(&disk.join("memo-stamp")).contains(SKIPPED);
    twinvol_rig::wait_until("the stamp is skipped", is_skipped);
    (0..40).for_each(|block| record.write(&pair.b, [block]));
    pair.b.kill();
    disk.lose_power();
    pair.b.start();
    record.assert_on(&pair.b);
    pair.b.stop();
    reports.iter().for_each(|it| assert_mentions(it, SKIPPED));
}

/// `e4defrag` opens a file for writing, looks for a lock, and keeps the file open until it has moved it.
#[test]
fn a_start_waits_while_one_of_its_files_may_be_being_moved() {
    let disk = UnbackedDisk::new();
    let pair = depot().size_bytes(16 * MIB).init();
    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    fs::create_dir(disk.join("data")).unwrap();
    std::os::unix::fs::symlink(disk.join("data"), data_dir(&pair.b)).unwrap();
    pair.start();
    pair.wait_for("connected");
    let record = Record::written(&pair.b, 0..10);
    pair.b.stop();

    let log = File::options().write(true).open(disk.join("data/log")).unwrap();
    pair.b.spawn();
    let waits = || pair.b.log_tail(5).contains("open for writing; waiting");
    twinvol_rig::wait_until("it waits or serves", || waits() || pair.b.try_status().is_some());
    assert!(waits(), "it has started under a program that may be moving its log");
    drop(log);
    pair.wait_for("connected");
    record.assert_on(&pair.b);
    pair.b.stop();
}
