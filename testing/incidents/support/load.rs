//! A client that keeps writing and reading in the background, and checks each read.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use twinvol_rig::{Node, nbd, wait_until};

use super::Record;

const WRITES_PER_ROUND: usize = 32;
const READS_PER_ROUND: usize = 8;
/// Caps the load at 16,000 writes a second, about a depot's peak.
const REST: Duration = Duration::from_millis(2);

pub(crate) struct Load {
    rounds: Arc<AtomicU64>,
    /// Dropping this stops the load, so a failed test leaves none running.
    running: mpsc::Sender<()>,
    thread: JoinHandle<(Record, nbd::Result<()>)>,
}

impl Load {
    /// Nobody else may write these blocks until the load ends. Returns once it is under way.
    #[track_caller]
    pub(crate) fn start(node: &Node, record: &Record, blocks: Range<u64>) -> Load {
        Load::over(node.client(), node, record, blocks)
    }

    /// The same, on a connection to `node` that is open already.
    #[track_caller]
    pub(crate) fn over(
        mut client: nbd::Client,
        node: &Node,
        record: &Record,
        blocks: Range<u64>,
    ) -> Load {
        let mut record = record.part(blocks.clone());
        let name = node.settings.name.clone();
        let rounds = Arc::new(AtomicU64::new(0));
        let rounds_done = Arc::clone(&rounds);
        let (running, stop) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut random = fastrand::Rng::with_seed(blocks.start);
            let mut pick =
                |count| (0..count).map(|_| random.u64(blocks.clone())).collect::<BTreeSet<_>>();
            let mut work = || {
                while stop.recv_timeout(REST) == Err(RecvTimeoutError::Timeout) {
                    record.try_write(&mut client, pick(WRITES_PER_ROUND))?;
                    record.try_read(&mut client, pick(READS_PER_ROUND), &name)?;
                    rounds_done.fetch_add(1, Ordering::Relaxed);
                }
                Ok(())
            };
            let outcome = work().inspect_err(|error| eprintln!("the load on {name} ends: {error}"));
            (record, outcome)
        });
        let load = Load { rounds, running, thread };
        load.assert_advancing();
        load
    }

    /// Waits until writes sent after this call have been acknowledged.
    #[track_caller]
    pub(crate) fn assert_advancing(&self) {
        let goal = self.rounds.load(Ordering::Relaxed) + 5;
        let reached = || self.rounds.load(Ordering::Relaxed) >= goal;
        wait_until("the load advances", || reached() || self.thread.is_finished());
        assert!(reached(), "the load has failed");
    }

    /// Stops a load that must not have seen a single error, and adds its writes to the record.
    #[track_caller]
    pub(crate) fn finish(self, record: &mut Record) {
        self.end(record).expect("no request fails");
    }

    /// The same for a load whose node was killed, or lost its disk.
    pub(crate) fn finish_interrupted(self, record: &mut Record) {
        let _ = self.end(record);
    }

    fn end(self, record: &mut Record) -> nbd::Result<()> {
        drop(self.running);
        let (written, outcome) = self.thread.join().expect("every read is right");
        record.add(written);
        outcome
    }
}
