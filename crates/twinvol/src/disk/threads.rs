//! The engine that works everywhere: blocking calls on a few threads, started as they are needed.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token, Waker};
use rustix::event::EventfdFlags;
use twinvol_store::disk::{File, Op, OpId, Outcome};

use super::apart::{Apart, DESCRIPTORS};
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
    crew: Crew,
    pool: Pool,
    queued: Vec<(OpId, Job)>,
    outstanding: usize,
    syncs: Syncs,
}

enum Crew {
    Here(Arc<Tools>),
    /// See [`Apart`]. Only one of those threads can start another.
    Apart {
        hires: mpsc::Sender<()>,
        _bell: OwnedFd,
    },
}

/// What the threads work with.
struct Tools {
    files: Arc<Files>,
    wake: Box<dyn Fn() -> io::Result<()> + Send + Sync>,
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
        let tools = Arc::new(Tools { files, wake: Box::new(move || waker.wake()) });
        shared.add_thread(&tools)?;
        Ok(Threads::with(shared, Crew::Here(tools), pool))
    }

    /// The threads open the files for themselves, so the caller should close its own.
    pub(super) fn apart(
        apart: &Apart,
        files: &Files,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Threads> {
        let bell = rustix::event::eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        registry.register(&mut SourceFd(&bell.as_raw_fd()), token, Interest::READABLE)?;
        let (shared, (hires, hired)) = (Arc::<Shared>::default(), mpsc::channel());
        let theirs = shared.clone();
        let hire = move |[files @ .., bell]: [OwnedFd; DESCRIPTORS]| {
            let files = Arc::new(Files::from_descriptors(files));
            let wake = move || Ok(rustix::io::write(&bell, &1u64.to_ne_bytes()).map(drop)?);
            let tools = Arc::new(Tools { files, wake: Box::new(wake) });
            for () in hired {
                if theirs.lock().threads < MAX_THREADS {
                    // If not even one can be had, the node sees a hung disk.
                    let _ = theirs.add_thread(&tools);
                }
            }
        };
        let [blocks, a, b, spare] = files.descriptors();
        apart.run([blocks, a, b, spare, bell.as_fd()], Box::new(hire))?;
        Ok(Threads::with(shared, Crew::Apart { hires, _bell: bell }, files.pool.clone()))
    }

    fn with(shared: Arc<Shared>, crew: Crew, pool: Pool) -> Threads {
        Threads { shared, crew, pool, queued: Vec::new(), outstanding: 0, syncs: Syncs::default() }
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
            // If the system refuses another thread, those that exist do the work.
            match &self.crew {
                Crew::Here(tools) => _ = self.shared.add_thread(tools),
                Crew::Apart { hires, .. } => _ = hires.send(()),
            }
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
        // The process may end before the threads have closed the files, and another disk that hangs
        // would then keep them open, and locked against the next daemon.
        if let (Crew::Here(tools), 0) = (&self.crew, self.outstanding) {
            File::ALL.into_iter().for_each(|file| _ = tools.files.get(file).unlock());
        }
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
                (tools.wake)().expect("an eventfd takes every write");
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
