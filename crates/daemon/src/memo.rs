//! Saves the node's memo off the event loop, since that directory's disk may be slow or hang.
//!
//! One thread writes each memo and syncs it. While that is overdue, a second one takes over the writes.
//! Replies then wait only for those, which outlast the process for as long as the machine stays up.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::Waker;
use twinvol_host::directory::memo::{MemoFile, Stamper, Written};
use twinvol_memo_file::Saver;
use twinvol_mirror::{Event, SaveId};

const RETRY: Duration = Duration::from_millis(200);
/// An idle writer looks this often whether something else has touched the file.
const GLANCE: Duration = Duration::from_secs(1);
/// Far less than the node waits for a sync. It has a turn every 100 ms meanwhile, in which this is noticed.
const OVERDUE: Duration = Duration::from_millis(50);
const UNPOISONED: &str = "nothing panics with it";

struct Queue {
    saver: Saver,
    /// The last that was.
    written: Option<Written>,
    /// While the first thread is at work: from when the second stands in.
    overdue_at: Option<Instant>,
    is_stopping: bool,
}

struct Shared {
    /// Never held for a call to the disk.
    queue: Mutex<Queue>,
    file: Mutex<MemoFile>,
    news: Sender<Event>,
    waker: Arc<Waker>,
}

pub(super) struct MemoWriter {
    shared: Arc<Shared>,
    first: Thread,
    second: Thread,
    news: Receiver<Event>,
    /// The last that was asked for, until it has been saved.
    awaited: Option<SaveId>,
    last: Option<SaveId>,
}

impl MemoWriter {
    pub(super) fn start(file: MemoFile, waker: Arc<Waker>) -> io::Result<MemoWriter> {
        let ((sender, news), stamper) = (mpsc::channel(), file.stamper());
        let saver = Saver::new(file.found());
        let queue = Queue { saver, written: None, overdue_at: None, is_stopping: false }.into();
        let shared = Arc::new(Shared { queue, file: file.into(), news: sender, waker });
        let named = |name: &str| thread::Builder::new().name(name.into());
        let its = shared.clone();
        let first = named("memo-sync").spawn(move || its.save(stamper))?.thread().clone();
        let (its, syncer) = (shared.clone(), first.clone());
        let second = named("memo").spawn(move || its.stand_in(&syncer))?.thread().clone();
        Ok(MemoWriter { shared, first, second, news, awaited: None, last: None })
    }

    pub(super) fn save(&mut self, id: SaveId, bytes: Bytes) {
        self.shared.queue().saver.save(id, bytes);
        (self.last, self.awaited) = (Some(id), Some(id));
        self.first.unpark();
        self.call_second_if_overdue();
    }

    /// The same memo, under a later time. It leaves the stamp closed.
    pub(super) fn save_for_stop(&mut self) {
        let mut queue = self.shared.queue();
        queue.saver.save_again();
        (queue.is_stopping, self.awaited) = (true, self.last);
        self.first.unpark();
    }

    /// What has become of a memo.
    pub(super) fn next_event(&mut self) -> Option<Event> {
        let event = self.news.try_recv().inspect_err(|_| self.call_second_if_overdue()).ok()?;
        self.awaited.take_if(|awaited| matches!(event, Event::MemoSaved(it) if it == *awaited));
        Some(event)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.awaited.is_none()
    }

    fn call_second_if_overdue(&self) {
        let queue = self.shared.queue();
        if queue.saver.has_new_memo() && queue.overdue_at.is_some_and(|at| Instant::now() >= at) {
            self.second.unpark();
        }
    }
}

impl Shared {
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect(UNPOISONED)
    }

    /// The first thread's life.
    fn save(&self, mut stamper: Stamper) -> ! {
        let mut patience = OVERDUE;
        loop {
            let began = Instant::now();
            self.queue().overdue_at = Some(began + patience);
            stamper.close_in_lull();
            // Only a write can land among the next daemon's, which therefore waits for threads of this name.
            let _ = rustix::thread::set_name(c"memo");
            let has_news = self.write();
            let _ = rustix::thread::set_name(c"memo-sync");
            if self.sync(&mut stamper) || has_news {
                let _ = self.waker.wake();
            }
            let is_failing = self.queue().saver.is_failing();
            if is_failing {
                stamper.close();
            }
            self.queue().overdue_at = None;
            patience = if began.elapsed() < OVERDUE { OVERDUE } else { Duration::ZERO };
            thread::park_timeout(if is_failing {
                RETRY
            } else {
                stamper.lull_in().unwrap_or(GLANCE)
            });
        }
    }

    /// The second's.
    fn stand_in(&self, first: &Thread) -> ! {
        loop {
            thread::park();
            if self.write() {
                first.unpark();
                let _ = self.waker.wake();
            }
        }
    }

    /// This and [`Self::sync`] return whether they have left news for the event loop.
    fn write(&self) -> bool {
        let mut file = self.file.lock().expect(UNPOISONED);
        let due = self.queue().saver.begin_write();
        let again = || {
            let saver = &mut self.queue().saver;
            saver.save_again();
            saver.begin_write()
        };
        let Some(mut writing) = due.or_else(|| file.is_touched().then(again)?) else {
            return false;
        };
        match file.write(&mut writing) {
            Ok(written) => self.conclude(None, |queue| {
                queue.written = Some(written);
                queue.saver.written(writing)
            }),
            Err(error) => self.conclude(Some(error), |queue| queue.saver.write_failed(writing)),
        }
        true
    }

    fn sync(&self, stamper: &mut Stamper) -> bool {
        let next = {
            let mut queue = self.queue();
            queue.is_stopping.then(|| stamper.stop());
            queue.saver.begin_sync().zip(queue.written.take())
        };
        let Some((syncing, written)) = next else { return false };
        match written.sync(stamper) {
            Ok(()) => self.conclude(None, |queue| queue.saver.synced(syncing)),
            Err(error) => self.conclude(Some(error), |queue| queue.saver.sync_failed(syncing)),
        }
        true
    }

    fn conclude(&self, error: Option<anyhow::Error>, tell: impl FnOnce(&mut Queue) -> Event) {
        let (was_failing, is_failing) = {
            let mut queue = self.queue();
            let was_failing = queue.saver.is_failing();
            let _the_loop_has_ended = self.news.send(tell(&mut queue));
            (was_failing, queue.saver.is_failing())
        };
        if let Some(error) = error.filter(|_| !was_failing) {
            log!("WARNING: {error:#}; trying again until you have put that right");
        } else if was_failing && !is_failing {
            log!("the memo is saved again");
        }
    }
}
