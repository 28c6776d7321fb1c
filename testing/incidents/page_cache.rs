//! Without direct I/O, Linux hides a page that it could not write: it reports the error once, and
//! goes on showing the page. No client can time that, so these drive the daemon's disk directly.

use std::sync::Arc;
use std::time::Duration;

use mio::{Events, Poll, Token, Waker};
use rustix::fs::{OFlags, fcntl_setfl};
use twinvol_host::disk::{DiskEngine, Files, engine};
use twinvol_store::disk::{Disk, File, Op, OpId};

use crate::support::*;

/// No other file is ever synced twice at a time.
const SYNC: Op = Op::Sync { file: File::Log };

fn cached(files: Files) -> Files {
    fcntl_setfl(files.get(File::Log), OFlags::empty()).unwrap();
    files
}

/// The disk has a block of ones, and the cache has twos there, which the disk will refuse.
fn with_a_doomed_page(disk: &FaultyDisk) -> Files {
    let write =
        |byte| Op::Write { file: File::Log, offset: 0, parts: vec![vec![byte; 4096].into()] };
    let mut files = cached(Files::create(&disk.join("")).unwrap());
    files.run(write(1)).unwrap();
    files.get(File::Log).sync_all().unwrap();
    disk.fail();
    files.run(write(2)).unwrap();
    files
}

#[test]
fn of_two_syncs_that_run_together_neither_succeeds_over_a_lost_page() {
    wait_for_turn();
    for choice in [DiskEngine::IoUring, DiskEngine::Threads] {
        let disk = FaultyDisk::new();
        let files = with_a_doomed_page(&disk);
        let mut poll = Poll::new().unwrap();
        let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
        choice.choose();
        let mut engine = engine(files, waker).unwrap();
        (0..2).for_each(|id| engine.queue(OpId(id), SYNC));
        let (mut outcomes, mut events) = (Vec::new(), Events::with_capacity(4));
        while outcomes.len() < 2 {
            engine.submit();
            let _interrupted = poll.poll(&mut events, Some(Duration::from_millis(10)));
            engine.reap(&mut |_, outcome| outcomes.push(outcome));
        }
        assert!(outcomes.iter().all(Result::is_err), "{choice:?}: {outcomes:?}");
    }
}

#[test]
fn a_restart_after_a_failed_sync_reads_the_disk_and_not_the_lost_page() {
    wait_for_turn();
    let disk = FaultyDisk::new();
    with_a_doomed_page(&disk).run(SYNC).unwrap_err();
    disk.drop_cache();
    let mut files = cached(Files::open(&disk.join(""), false).unwrap());
    let block = files.run(Op::Read { file: File::Log, offset: 0, bytes: 4096 }).unwrap();
    assert_eq!(block[0], 1);
}
