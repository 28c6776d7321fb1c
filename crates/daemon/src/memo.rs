//! Saves the node's memo off the event loop, since that directory's disk may be slow or hang.
//!
//! One thread writes each memo, and another syncs the latest. While a sync hangs, replies wait only
//! for the write, which outlasts the process for as long as the machine stays up.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::Duration;

use bytes::Bytes;
use mio::Waker;
use twinvol_host::directory::memo::{MemoFile, Slot, Written};
use twinvol_mirror::Event;

const RETRY: Duration = Duration::from_millis(200);
/// An idle writer looks this often whether something else has touched the file.
const GLANCE: Duration = Duration::from_secs(1);

/// Each memo comes with its number, and a later one takes its place.
struct Queue {
    unwritten: Option<(u64, Bytes)>,
    /// With the count of errors from before it was written.
    unsynced: Option<(u64, Written, u64)>,
    durable: Slot,
    syncing: Slot,
    /// The latest that met an error, until it or a later one is durable.
    failed: Option<u64>,
    /// How many errors there have been.
    errors: u64,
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
    awaited: Option<u64>,
    last: Option<(u64, Bytes)>,
}

impl MemoWriter {
    pub(super) fn start(file: MemoFile, waker: Arc<Waker>) -> io::Result<MemoWriter> {
        let (durable, syncing, (sender, news)) = (file.found(), file.found(), mpsc::channel());
        let queue =
            Queue { unwritten: None, unsynced: None, durable, syncing, failed: None, errors: 0 };
        let shared = Shared { queue: Arc::new(queue.into()), news: sender, waker };
        let (for_writer, for_syncer) = (shared.clone(), shared.clone());
        let named = |name: &str| thread::Builder::new().name(name.into());
        let syncer = named("memo-sync").spawn(move || for_syncer.sync())?.thread().clone();
        let thread = named("memo").spawn(move || for_writer.write(file, &syncer))?.thread().clone();
        Ok(MemoWriter { shared, thread, news, awaited: None, last: None })
    }

    pub(super) fn save(&mut self, number: u64, bytes: Bytes) {
        self.last = Some((number, bytes));
        self.save_again();
    }

    /// The same memo, under a later time.
    pub(super) fn save_again(&mut self) {
        self.shared.queue().unwritten.clone_from(&self.last);
        self.awaited = self.last.as_ref().map(|(number, _)| *number);
        self.thread.unpark();
    }

    /// What has become of a memo.
    pub(super) fn next_event(&mut self) -> Option<Event> {
        let event = self.news.try_recv().ok()?;
        self.awaited.take_if(|awaited| matches!(event, Event::MemoSaved(it) if it == *awaited));
        Some(event)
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

    fn fail(&self, number: u64, error: &anyhow::Error) {
        let is_first = {
            let mut queue = self.queue();
            let before = queue.failed;
            (queue.failed, queue.errors) = (before.max(Some(number)), queue.errors + 1);
            before.is_none()
        };
        if is_first {
            log!("WARNING: {error:#}; trying again until you have put that right");
        }
        self.report(Event::MemoFailed(number));
    }

    fn write(&self, mut file: MemoFile, syncer: &Thread) -> ! {
        let (mut last, mut seen_errors) = (None, 0);
        loop {
            let (newer, keep, errors) = {
                let mut queue = self.queue();
                (queue.unwritten.take(), [queue.durable, queue.syncing], queue.errors)
            };
            let has_failed = std::mem::replace(&mut seen_errors, errors) != errors;
            let is_due = newer.is_some() || has_failed || file.is_touched();
            last = newer.or(last);
            if let Some((number, bytes)) = last.as_ref().filter(|_| is_due) {
                if has_failed {
                    file.distrust();
                }
                match file.write(bytes, keep) {
                    Ok(written) => {
                        self.queue().unsynced = Some((*number, written, errors));
                        syncer.unpark();
                        self.report(Event::MemoWritten(*number));
                    }
                    Err(error) => self.fail(*number, &error),
                }
            }
            // Nothing wakes it when a sync fails.
            let is_settled = {
                let queue = self.queue();
                queue.failed.is_none() && queue.unsynced.is_none() && queue.syncing == queue.durable
            };
            thread::park_timeout(if is_settled { GLANCE } else { RETRY });
        }
    }

    fn sync(&self) -> ! {
        loop {
            let next = {
                let mut queue = self.queue();
                // A failed sync may have dropped this one's pages too, and no later one would say so.
                let next = queue.unsynced.take().filter(|&(.., errors)| errors == queue.errors);
                next.inspect(|(_, written, _)| queue.syncing = written.slot)
            };
            let Some((number, written, _)) = next else {
                thread::park();
                continue;
            };
            if let Err(error) = written.sync() {
                self.fail(number, &error);
                continue;
            }
            let was_failing = {
                let mut queue = self.queue();
                queue.durable = written.slot;
                queue.failed.take_if(|failed| *failed <= number).is_some()
            };
            self.report(Event::MemoSaved(number));
            if was_failing {
                log!("the memo is saved again");
            }
        }
    }
}
