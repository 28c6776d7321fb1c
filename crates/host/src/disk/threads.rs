//! The engine that works everywhere: blocking calls on a few threads, started as they are needed.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::time::Duration;

use mio::Waker;
use twinvol_store::disk::{Op, OpId, Outcome};

use super::buffer::Pool;
use super::job::Job;
use super::syncs::Syncs;
use super::{Engine, Files};

const MAX_THREADS: usize = 16;
/// All threads but one end after this long without work.
const IDLE_LIMIT: Duration = Duration::from_secs(5);
const UNPOISONED: &str = "nothing panics while it holds the queue";

pub(super) struct Threads {
    shared: Arc<Shared>,
    /// Asks for another thread. Only one with the files' table of descriptors can start that.
    hires: mpsc::Sender<()>,
    pool: Pool,
    queued: Vec<(OpId, Job)>,
    outstanding: usize,
    syncs: Syncs,
}

/// What the threads work with.
struct Tools {
    files: Arc<Files>,
    waker: Arc<Waker>,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    work_arrived: Condvar,
}

#[derive(Default)]
struct Queue {
    waiting: VecDeque<(OpId, Job)>,
    finished: Vec<(OpId, Outcome)>,
    threads: usize,
    closed: bool,
}

impl Threads {
    pub(super) fn new(files: Arc<Files>, waker: Arc<Waker>) -> io::Result<Threads> {
        let (shared, pool) = (Arc::<Shared>::default(), files.pool.clone());
        let (tools, (hires, hired)) = (Arc::new(Tools { files, waker }), mpsc::channel());
        let (queued, syncs, theirs) = (Vec::new(), Syncs::default(), shared.clone());
        let threads = Threads { shared, hires, pool, queued, outstanding: 0, syncs };
        let (report, started) = mpsc::channel();
        // A new thread has its parent's name until it runs, and the lifeline goes by names. So this one
        // starts all the others, and is waited for.
        std::thread::Builder::new().name("disk".into()).spawn(move || {
            let _ = report.send(theirs.add_thread(&tools));
            for () in hired {
                if theirs.lock().threads < MAX_THREADS {
                    // If the system refuses another thread, those that exist do the work.
                    let _ = theirs.add_thread(&tools);
                }
            }
        })?;
        started.recv().map_err(io::Error::other)??;
        Ok(threads)
    }
}

impl Engine for Threads {
    fn queue(&mut self, id: OpId, op: Op) {
        self.queued.push((id, self.syncs.job(id, op, &self.pool)));
    }

    fn submit(&mut self) -> bool {
        let count = self.queued.len();
        if count == 0 {
            return false;
        }
        self.outstanding += count;
        let mut queue = self.shared.lock();
        queue.waiting.extend(self.queued.drain(..));
        let lacking = self.outstanding.min(MAX_THREADS).saturating_sub(queue.threads);
        drop(queue);
        (0..count.min(MAX_THREADS)).for_each(|_| self.shared.work_arrived.notify_one());
        if lacking > 0 {
            let _ = self.hires.send(());
        }
        false
    }

    fn reap(&mut self, finished: &mut dyn FnMut(OpId, Outcome)) {
        if self.outstanding > 0 {
            let outcomes = std::mem::take(&mut self.shared.lock().finished);
            self.outstanding -= outcomes.len();
            for (id, outcome) in outcomes {
                self.syncs.finished(id, &outcome);
                finished(id, outcome);
            }
        }
    }

    fn shrink(&mut self) {
        self.pool.shrink();
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.shared.lock().closed = true;
        self.shared.work_arrived.notify_all();
    }
}

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect(UNPOISONED)
    }

    fn add_thread(self: &Arc<Self>, tools: &Arc<Tools>) -> io::Result<()> {
        let (shared, tools) = (self.clone(), tools.clone());
        std::thread::Builder::new().name("disk".into()).spawn(move || shared.work(&tools))?;
        self.lock().threads += 1;
        Ok(())
    }

    fn work(&self, tools: &Tools) {
        while let Some((id, job)) = self.next_job() {
            let outcome = tools.files.finish(job);
            let mut queue = self.lock();
            queue.finished.push((id, outcome));
            if queue.finished.len() == 1 {
                drop(queue);
                tools.waker.wake().expect("an eventfd takes every write");
            }
        }
    }

    fn next_job(&self) -> Option<(OpId, Job)> {
        let mut queue = self.lock();
        loop {
            let idle = |queue: &mut Queue| queue.waiting.is_empty() && !queue.closed;
            (queue, _) =
                self.work_arrived.wait_timeout_while(queue, IDLE_LIMIT, idle).expect(UNPOISONED);
            if let Some(job) = queue.waiting.pop_front() {
                return Some(job);
            }
            if queue.closed {
                return None;
            }
            if queue.threads > 1 {
                queue.threads -= 1;
                return None;
            }
        }
    }
}
