//! Saves the node's memo on a thread of its own, since that directory's disk may be slow or hang.

use std::io;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::Duration;

use bytes::Bytes;
use mio::Waker;

use crate::directory::memo::MemoFile;

const RETRY: Duration = Duration::from_millis(200);

/// The next to be saved, with its number. A later one takes its place.
type Next = Arc<Mutex<Option<(u64, Bytes)>>>;

pub(super) struct MemoWriter {
    next: Next,
    thread: Thread,
    saved: Receiver<u64>,
    /// The last that was asked for, until it has been saved.
    awaited: Option<u64>,
}

impl MemoWriter {
    pub(super) fn start(file: MemoFile, waker: Arc<Waker>) -> io::Result<MemoWriter> {
        let (next, (sender, saved)) = (Next::default(), mpsc::channel());
        let report = move |number| {
            let _the_loop_has_ended = sender.send(number);
            let _ = waker.wake();
        };
        let queue = next.clone();
        let thread = thread::Builder::new().name("memo".into());
        let thread = thread.spawn(move || run(file, &queue, report))?.thread().clone();
        Ok(MemoWriter { next, thread, saved, awaited: None })
    }

    pub(super) fn save(&mut self, number: u64, bytes: Bytes) {
        *self.next.lock().expect("nothing panics with it") = Some((number, bytes));
        self.awaited = Some(number);
        self.thread.unpark();
    }

    /// The number of a memo that has become durable.
    pub(super) fn next_saved(&mut self) -> Option<u64> {
        let number = self.saved.try_recv().ok()?;
        self.awaited.take_if(|awaited| *awaited == number);
        Some(number)
    }

    pub(super) fn is_idle(&self) -> bool {
        self.awaited.is_none()
    }
}

fn run(mut file: MemoFile, next: &Next, report: impl Fn(u64)) -> ! {
    let mut failed = None;
    loop {
        let was_failing = failed.is_some();
        let newer = next.lock().expect("nothing panics with it").take();
        let Some((number, bytes)) = newer.or(failed.take()) else {
            thread::park();
            continue;
        };
        match file.save(&bytes) {
            Ok(()) => {
                report(number);
                if was_failing {
                    log!("the memo is saved again");
                }
            }
            Err(error) => {
                if !was_failing {
                    log!("WARNING: {error:#}; trying again until you have put that right");
                }
                failed = Some((number, bytes));
                thread::sleep(RETRY);
            }
        }
    }
}
