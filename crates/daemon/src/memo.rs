//! Saves the node's memo off the event loop, since that directory's disk may be slow or hang.
//!
//! One thread writes each memo, and another syncs the latest. While a sync hangs, replies wait only
//! for the write, which outlasts the process for as long as the machine stays up.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mio::Waker;
use twinvol_admin::report::health::{Finding, MEMO_SLOW};
use twinvol_admin::report::latency::Histogram;
use twinvol_host::directory::memo::{MemoFile, Pace, Written};
use twinvol_memo_file::Saver;
use twinvol_mirror::{Event, SaveId};

const RETRY: Duration = Duration::from_millis(200);
/// An idle writer looks this often whether something else has touched the file.
const GLANCE: Duration = Duration::from_secs(1);

struct Queue {
    saver: Saver,
    /// The last that was.
    written: Option<Written>,
    pace: Pace,
}

#[derive(Clone)]
struct Shared {
    queue: Arc<Mutex<Queue>>,
    news: Sender<Event>,
    waker: Arc<Waker>,
}

pub(super) struct MemoWriter {
    shared: Shared,
    thread: Thread,
    news: Receiver<Event>,
    /// The last that was asked for, until it has been saved.
    awaited: Option<SaveId>,
    last: Option<SaveId>,
}

impl MemoWriter {
    pub(super) fn start(file: MemoFile, waker: Arc<Waker>) -> io::Result<MemoWriter> {
        let (sender, news) = mpsc::channel();
        let queue = Queue { saver: Saver::new(file.found()), written: None, pace: Pace::default() };
        let shared = Shared { queue: Arc::new(queue.into()), news: sender, waker };
        let (for_writer, for_syncer) = (shared.clone(), shared.clone());
        let named = |name: &str| thread::Builder::new().name(name.into());
        let syncer = named("memo-sync").spawn(move || for_syncer.sync())?.thread().clone();
        let thread = named("memo").spawn(move || for_writer.write(file, &syncer))?.thread().clone();
        Ok(MemoWriter { shared, thread, news, awaited: None, last: None })
    }

    pub(super) fn save(&mut self, id: SaveId, bytes: Bytes) {
        self.shared.queue().saver.save(id, bytes);
        (self.last, self.awaited) = (Some(id), Some(id));
        self.thread.unpark();
    }

    /// The same memo, under a later time.
    pub(super) fn save_again(&mut self) {
        self.shared.queue().saver.save_again();
        self.awaited = self.last;
        self.thread.unpark();
    }

    /// What has become of a memo.
    pub(super) fn next_event(&mut self) -> Option<Event> {
        let event = self.news.try_recv().ok()?;
        self.awaited.take_if(|awaited| matches!(event, Event::MemoSaved(it) if it == *awaited));
        Some(event)
    }

    pub(super) fn finding(&self, data_syncs: &Histogram) -> Option<Finding> {
        let count = u128::from(data_syncs.counts.iter().sum::<u64>());
        let mean = data_syncs.sum.as_nanos().checked_div(count)?.try_into().ok()?;
        self.shared.queue().pace.warning(Duration::from_nanos(mean)).map(|it| MEMO_SLOW.finding(it))
    }

    pub(super) fn is_idle(&self) -> bool {
        self.awaited.is_none()
    }
}

impl Shared {
    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("nothing panics with it")
    }

    fn report(&self, event: Event) {
        let _the_loop_has_ended = self.news.send(event);
        let _ = self.waker.wake();
    }

    fn fail(&self, error: &anyhow::Error, tell: impl FnOnce(&mut Saver) -> Event) {
        let (was_failing, event) = {
            let saver = &mut self.queue().saver;
            (saver.is_failing(), tell(saver))
        };
        if !was_failing {
            log!("WARNING: {error:#}; trying again until you have put that right");
        }
        self.report(event);
    }

    fn write(&self, mut file: MemoFile, syncer: &Thread) -> ! {
        loop {
            let due = self.queue().saver.begin_write();
            let again = || {
                let saver = &mut self.queue().saver;
                saver.save_again();
                saver.begin_write()
            };
            if let Some(mut writing) = due.or_else(|| file.is_touched().then(again)?) {
                match file.write(&mut writing) {
                    Ok(written) => {
                        let event = {
                            let mut queue = self.queue();
                            queue.written = Some(written);
                            queue.saver.written(writing)
                        };
                        syncer.unpark();
                        self.report(event);
                    }
                    Err(error) => self.fail(&error, |saver| saver.write_failed(writing)),
                }
            }
            // Nothing wakes it when a sync fails.
            let is_settled = self.queue().saver.is_settled();
            thread::park_timeout(if is_settled { GLANCE } else { RETRY });
        }
    }

    fn sync(&self) -> ! {
        loop {
            let next = {
                let mut queue = self.queue();
                queue.saver.begin_sync().zip(queue.written.take())
            };
            let Some((syncing, written)) = next else {
                thread::park();
                continue;
            };
            let began = Instant::now();
            if let Err(error) = written.sync() {
                self.fail(&error, |saver| saver.sync_failed(syncing));
                continue;
            }
            self.queue().pace.record(began.elapsed());
            let (was_failing, event, is_failing) = {
                let saver = &mut self.queue().saver;
                (saver.is_failing(), saver.synced(syncing), saver.is_failing())
            };
            self.report(event);
            if was_failing && !is_failing {
                log!("the memo is saved again");
            }
        }
    }
}
