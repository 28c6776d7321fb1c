//! The io_uring engine: one system call starts a whole turn's work, and none collects it.
//!
//! The kernel's workers share the table of descriptors of the thread that makes that call, and hold
//! that thread back when it ends. So a thread of the ring's own makes it. The event loop only fills
//! and empties the ring's queues, which are memory.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use io_uring::{EnterFlags, IoUring, Probe, cqueue, opcode, squeue, types};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use twinvol_store::disk::{Op, OpId, Outcome};

use super::job::{Call, Job, Progress};
use super::syncs::Syncs;
use super::{Engine, Files};

/// Operations in flight. Never having more keeps the completion queue from overflowing.
const DEPTH: u32 = 256;
/// Kernel workers. They only start a direct transfer, but wait out a sync or a reservation.
const MAX_WORKERS: u32 = 8;
const RETRY: Duration = Duration::from_millis(1);

fn open(registry: &Registry, token: Token) -> io::Result<IoUring> {
    // Cooperative completion spares the submitter an interrupt each time; it needs Linux 5.19.
    let ring =
        IoUring::builder().setup_coop_taskrun().build(DEPTH).or_else(|_| IoUring::new(DEPTH))?;
    let mut probe = Probe::new();
    ring.submitter().register_probe(&mut probe)?;
    let needed =
        [opcode::Read::CODE, opcode::Write::CODE, opcode::Fsync::CODE, opcode::Fallocate::CODE];
    if !needed.into_iter().all(|code| probe.is_supported(code)) {
        return Err(io::ErrorKind::Unsupported.into());
    }
    ring.submitter().register_iowq_max_workers(&mut [MAX_WORKERS, MAX_WORKERS])?;
    registry.register(&mut SourceFd(&ring.as_raw_fd()), token, Interest::READABLE)?;
    Ok(ring)
}

/// It holds descriptors, so the submitter must be the last to let go of it.
struct Shared {
    ring: IoUring,
    files: Arc<Files>,
}

type InFlight = Vec<Option<(OpId, Job)>>;

enum Order {
    /// So many more entries are in the submission queue.
    Submit(u32),
    Close(Arc<Shared>, InFlight),
}

pub(super) struct Ring {
    /// `None` only while it is dropped.
    shared: Option<Arc<Shared>>,
    submitter: Sender<Order>,
    queued: VecDeque<(OpId, Job)>,
    /// Each until that time.
    postponed: Vec<(Instant, OpId, Job)>,
    /// Indexed by an entry's user data. The kernel owns a job's buffer while the job is here.
    in_flight: InFlight,
    free_slots: Vec<usize>,
    syncs: Syncs,
}

impl Ring {
    pub(super) fn open(files: Arc<Files>, registry: &Registry, token: Token) -> io::Result<Ring> {
        let (registry, (report, opened)) = (registry.try_clone()?, mpsc::channel());
        let (submitter, orders) = mpsc::channel();
        std::thread::Builder::new().name("disk".into()).spawn(move || {
            match open(&registry, token).map(|ring| Arc::new(Shared { ring, files })) {
                Ok(shared) => {
                    let _ = report.send(Ok(shared.clone()));
                    shared.obey(&orders);
                }
                Err(error) => _ = report.send(Err(error)),
            }
        })?;
        Ok(Ring {
            shared: Some(opened.recv().map_err(io::Error::other)??),
            submitter,
            queued: VecDeque::new(),
            postponed: Vec::new(),
            in_flight: (0..DEPTH).map(|_| None).collect(),
            free_slots: (0..DEPTH as usize).collect(),
            syncs: Syncs::default(),
        })
    }

    /// Fills the submission queue, and says how many entries it has added.
    fn prepare(&mut self) -> u32 {
        let (Shared { ring, files }, mut added) = (held(&self.shared), 0);
        // SAFETY: nothing else borrows this queue, and `self` is borrowed mutably.
        let mut submission = unsafe { ring.submission_shared() };
        // An operation can end before the kernel has given its entry back.
        while !self.queued.is_empty()
            && !submission.is_full()
            && let Some(slot) = self.free_slots.pop()
        {
            self.in_flight[slot] = self.queued.pop_front();
            // Otherwise the kernel starts it on the submitter, and may sleep there for as long as
            // the disk hangs: ext4 does, to read a file's extents.
            let flags = squeue::Flags::ASYNC;
            let (_, job) = self.in_flight[slot].as_mut().expect("the queue was not empty");
            let entry = entry(files, job).flags(flags).user_data(slot as u64);
            // SAFETY: the entry points into the job's buffer, which is on the heap and is neither
            // touched nor freed while the job is in `in_flight`. It leaves only in `reap`, on its
            // completion; the submitter waits for that otherwise, and keeps the files open.
            unsafe { submission.push(&entry) }.expect("the queue is not full");
            added += 1;
        }
        added
    }

    fn next_completion(&mut self) -> Option<cqueue::Entry> {
        // SAFETY: nothing else borrows this queue while the engine lives, and `self` is borrowed mutably.
        unsafe { held(&self.shared).ring.completion_shared() }.next()
    }

    fn advance(
        &mut self,
        id: OpId,
        job: Job,
        result: io::Result<usize>,
        finished: &mut dyn FnMut(OpId, Outcome),
    ) {
        match job.advance(result) {
            Progress::Unfinished(job) => self.queued.push_front((id, job)),
            Progress::Postponed(job, pause) => {
                self.postponed.push((Instant::now() + pause, id, job))
            }
            Progress::Finished(outcome) => {
                self.syncs.finished(id, &outcome);
                finished(id, outcome);
            }
        }
    }
}

fn held(shared: &Option<Arc<Shared>>) -> &Shared {
    shared.as_ref().expect("it has not been dropped")
}

impl Shared {
    /// The submitter's life. The kernel also wakes it to post completions.
    fn obey(&self, orders: &Receiver<Order>) {
        for order in orders {
            match order {
                // What the kernel cannot take now, for lack of memory, stays queued. If it never
                // can, the node sees a hung disk.
                Order::Submit(mut left) => {
                    while left > 0 {
                        left -= self.enter(left, 0, EnterFlags::empty());
                    }
                }
                Order::Close(_ours_is_the_last, in_flight) => return self.finish(in_flight),
            }
        }
    }

    /// Returns how many entries the kernel has taken.
    fn enter(&self, entries: u32, awaited: u32, flags: EnterFlags) -> u32 {
        // SAFETY: there is no further argument, and `prepare` answers for the entries.
        match unsafe { self.ring.submitter().enter::<()>(entries, awaited, flags.bits(), None) } {
            Ok(taken @ 1..) => taken.try_into().expect("it is at most `entries`"),
            _ => {
                std::thread::sleep(RETRY);
                0
            }
        }
    }

    /// The kernel may still use these buffers, and looks a descriptor up only when its turn comes.
    fn finish(&self, in_flight: InFlight) {
        let mut left = in_flight.iter().flatten().count();
        while left > 0 {
            self.enter(0, 1, EnterFlags::GETEVENTS);
            // SAFETY: the engine has been dropped, and nothing else borrows this queue.
            left -= unsafe { self.ring.completion_shared() }.count();
        }
    }
}

impl Engine for Ring {
    fn queue(&mut self, id: OpId, op: Op) {
        self.queued.push_back((id, self.syncs.job(id, op, &held(&self.shared).files.pool)));
    }

    fn submit(&mut self) -> bool {
        let due = self.postponed.extract_if(.., |(until, ..)| *until <= Instant::now());
        self.queued.extend(due.map(|(_, id, job)| (id, job)));
        if let count @ 1.. = self.prepare() {
            self.submitter.send(Order::Submit(count)).expect("it outlives the engine");
        }
        !self.postponed.is_empty() || (!self.queued.is_empty() && !self.free_slots.is_empty())
    }

    fn reap(&mut self, finished: &mut dyn FnMut(OpId, Outcome)) {
        while let Some(completion) = self.next_completion() {
            let slot = usize::try_from(completion.user_data()).expect("it was a slot number");
            let (id, job) = self.in_flight[slot].take().expect("each entry completes once");
            self.free_slots.push(slot);
            let code = completion.result();
            let result = usize::try_from(code).map_err(|_| io::Error::from_raw_os_error(-code));
            self.advance(id, job, result, finished);
        }
    }

    fn shrink(&mut self) {
        held(&self.shared).files.pool.shrink();
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        let (shared, in_flight) = (self.shared.take(), std::mem::take(&mut self.in_flight));
        let order = Order::Close(shared.expect("it is dropped once"), in_flight);
        std::mem::forget(self.submitter.send(order));
    }
}

fn entry(files: &Files, job: &mut Job) -> squeue::Entry {
    let fd = types::Fd(files.for_job(job).as_raw_fd());
    // The job goes on after a short transfer, so a huge one can simply be cut.
    let length = |bytes: &[u8]| u32::try_from(bytes.len().min(1 << 30)).expect("it is under 2^32");
    match job.next_call() {
        Call::Read { offset, into } => {
            let length = length(into);
            opcode::Read::new(fd, into.as_mut_ptr(), length).offset(offset).build()
        }
        Call::Write { offset, from, flags } => opcode::Write::new(fd, from.as_ptr(), length(from))
            .offset(offset)
            .rw_flags(flags.bits().cast_signed())
            .build(),
        Call::Sync => opcode::Fsync::new(fd).flags(types::FsyncFlags::DATASYNC).build(),
        Call::Allocate { mode, offset, bytes } => {
            opcode::Fallocate::new(fd, bytes).offset(offset).mode(mode.bits().cast_signed()).build()
        }
    }
}

#[cfg(test)]
mod tests {
    use twinvol_store::disk::File;

    use super::*;

    #[test]
    fn the_ring_sends_a_write_again_when_the_kernel_asks_for_that() {
        let (directory, poll) = (tempfile::tempdir().unwrap(), mio::Poll::new().unwrap());
        let files = Arc::new(Files::create(directory.path()).unwrap());
        let mut ring = Ring::open(files.clone(), poll.registry(), Token(0)).unwrap();
        let write = Op::Write { file: File::Blocks, offset: 0, parts: vec![vec![7; 4096].into()] };
        let (job, again) =
            (Job::new(write, &files.pool), io::Error::from(rustix::io::Errno::AGAIN));
        let mut outcomes = Vec::new();
        ring.advance(OpId(1), job, Err(again), &mut |_, outcome| outcomes.push(outcome));
        while ring.submit() {}
        while outcomes.is_empty() {
            ring.reap(&mut |_, outcome| outcomes.push(outcome));
        }
        assert_eq!(outcomes, [Ok(bytes::Bytes::new())]);
        assert_eq!(std::fs::read(directory.path().join("blocks")).unwrap(), [7; 4096]);
    }
}
