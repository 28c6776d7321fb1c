//! The node's disk engine, on disks that forget what was not flushed. Needs root.

#![expect(clippy::zombie_processes, reason = "the keeper of the mounts outlives the test")]

use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token, Waker};
use twinvol_drill::disk::{Disk, FileSystem, Unflushed, make_mounts_private};
use twinvol_host::disk::{Files, engine};
use twinvol_host::system::vigil;
use twinvol_store::disk::{File, Op, OpId};

const BLOCK: usize = 4096;

/// Writes the first block of both logs three times, as a node that polls does. `interlude` comes before the last.
fn commit_thrice(directory: &Path, interlude: impl FnOnce()) {
    let mut poll = Poll::new().unwrap();
    let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
    let mut engine = engine(Files::create(directory).unwrap(), waker).unwrap();
    vigil::keep(true);
    let mut commit = |byte: u8| {
        for (file, id) in File::LOGS.into_iter().zip(0..) {
            let parts = vec![vec![byte; BLOCK].into()];
            engine.queue(OpId(id), Op::WriteDurably { file, offset: 0, parts });
        }
        engine.submit();
        while !engine.is_idle() {
            let _ = poll.poll(&mut Events::with_capacity(1), Some(Duration::from_secs(60)));
            engine.reap(|_, outcome| drop(outcome.unwrap()));
        }
    };
    (1..=2).for_each(&mut commit);
    interlude();
    commit(3);
}

/// They share one flush. That does not cover the new extent which XFS needs for an echo beside a snapshot.
#[test]
fn a_commit_and_its_echo_both_outlast_a_power_loss() {
    let _keeper = make_mounts_private().unwrap();
    for (file_system, reflink) in
        [(FileSystem::Ext4, "never"), (FileSystem::Xfs, "never"), (FileSystem::Xfs, "always")]
    {
        let scratch = tempfile::tempdir().unwrap();
        let root = scratch.path().join("disk");
        let disk = Disk::with(file_system, &root, root.with_extension("img")).unwrap();
        commit_thrice(&root, || {
            let script = format!("cp --reflink={reflink} log-twin copy && sync --file-system .");
            let status = Command::new("sh").args(["-c", &script]).current_dir(&root).status();
            assert!(status.unwrap().success());
        });
        disk.lose_power(Unflushed::AllLost, &mut fastrand::Rng::with_seed(0));
        disk.power_on().unwrap();
        for file in File::LOGS {
            let found = std::fs::read(root.join(file.name())).unwrap();
            assert!(found == [3; BLOCK], "{file:?} on {file_system:?}, with reflink={reflink}");
        }
    }
}
