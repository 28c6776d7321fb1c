//! The daemon's log: one readable line per event, on standard error.
//!
//! A reader that is stuck, be it the journal, a pipe or a terminal, never holds up the caller. A
//! line is written on the spot if that needs no waiting, so a kill loses nothing. Otherwise it
//! joins a bounded backlog, which has a thread only for as long as it holds something.
//!
//! A plain file is always written on the spot, since Linux cannot say whether that would wait.

use std::collections::VecDeque;
use std::io::{self, IoSlice, Write};
use std::sync::{Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use rustix::fs::FileType;
use rustix::io::ReadWriteFlags;
use rustix::net::SendFlags;

use crate::system::service::stderr_is_journal;

#[macro_export]
macro_rules! log {
    ($($format:tt)*) => { $crate::log::line(format_args!($($format)*)) };
}

/// A flap of the link takes about eight lines, so this is over a hundred flaps, in about 100 KiB.
const MAX_BACKLOG_LINES: usize = 1024;
/// How long a process that is ending waits for its log's reader.
const FLUSH_LIMIT: Duration = Duration::from_secs(2);

static BACKLOG: Mutex<Backlog> = Mutex::new(Backlog::EMPTY);
static DRAINED: Condvar = Condvar::new();

pub fn line(message: std::fmt::Arguments<'_>) {
    let mut line = dated(message);
    let mut backlog = backlog();
    if !backlog.has_thread && backlog.lines.is_empty() {
        line.drain(..write_without_waiting(&line));
        if line.is_empty() {
            return;
        }
    }
    backlog.push(line);
    if !backlog.has_thread {
        // If the system refuses a thread, the next line tries again.
        backlog.has_thread = std::thread::Builder::new().name("log".into()).spawn(drain).is_ok();
    }
}

/// Before the process ends. Says whether all has been written.
pub fn flush() -> bool {
    let waited = DRAINED.wait_timeout_while(backlog(), FLUSH_LIMIT, |backlog| backlog.has_thread);
    waited.is_ok_and(|(backlog, _)| !backlog.has_thread)
}

/// The lines that led up to a panic come before its message. If they cannot be written, nor could
/// that, and trying would keep a broken daemon from ending.
pub fn flush_on_panic() {
    let print = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        log!("ERROR: twinvol has found a bug in itself; please report it, with this log");
        if flush() {
            print(panic);
        }
    }));
}

fn dated(message: std::fmt::Arguments<'_>) -> Vec<u8> {
    static HAS_OWN_TIMES: LazyLock<bool> = LazyLock::new(stderr_is_journal);
    if *HAS_OWN_TIMES {
        format!("{message}\n").into()
    } else {
        format!("{} {message}\n", humantime::format_rfc3339_millis(SystemTime::now())).into()
    }
}

/// Returns how much is dealt with. It does not set `O_NONBLOCK`, which whoever shares the stream
/// would get too. A terminal, and a pipe before Linux 6.4, take nothing this way.
fn write_without_waiting(line: &[u8]) -> usize {
    static KIND: LazyLock<Option<FileType>> = LazyLock::new(|| {
        rustix::fs::fstat(io::stderr()).ok().map(|found| FileType::from_raw_mode(found.st_mode))
    });
    const CURRENT_OFFSET: u64 = u64::MAX;
    let written = match *KIND {
        Some(FileType::RegularFile) => {
            write(line);
            Ok(line.len())
        }
        Some(FileType::Socket) => rustix::net::send(io::stderr(), line, SendFlags::DONTWAIT),
        _ => {
            let parts = [IoSlice::new(line)];
            rustix::io::pwritev2(io::stderr(), &parts, CURRENT_OFFSET, ReadWriteFlags::NOWAIT)
        }
    };
    written.unwrap_or(0)
}

fn write(line: &[u8]) {
    // Losing the log is no reason to stop serving.
    let _ = io::stderr().write_all(line);
}

/// Nobody holds this while waiting for a reader.
fn backlog() -> MutexGuard<'static, Backlog> {
    BACKLOG.lock().unwrap_or_else(PoisonError::into_inner)
}

fn drain() {
    loop {
        let mut backlog = backlog();
        let Some(line) = backlog.pop() else {
            *backlog = Backlog::EMPTY;
            return DRAINED.notify_all();
        };
        drop(backlog);
        write(&line);
    }
}

/// Lines that wait for the reader. When it is full the oldest go, since the newest say how the
/// node stands now. The first stays: it may be the rest of a line that is half written.
struct Backlog {
    lines: VecDeque<Vec<u8>>,
    dropped: u64,
    has_thread: bool,
}

impl Backlog {
    const EMPTY: Backlog = Backlog { lines: VecDeque::new(), dropped: 0, has_thread: false };

    fn push(&mut self, line: Vec<u8>) {
        if self.lines.len() == MAX_BACKLOG_LINES {
            self.lines.remove(1);
            self.dropped += 1;
        }
        self.lines.push_back(line);
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        let mut line = self.lines.pop_front()?;
        if let dropped @ 1.. = std::mem::take(&mut self.dropped) {
            line.extend(dated(format_args!(
                "WARNING: {dropped} line(s) were dropped here, as nothing was reading this log"
            )));
        }
        Some(line)
    }
}

/// Keeps something that strangers can repeat at will from flooding the log.
#[derive(Default)]
pub struct Throttle {
    quiet_until: Duration,
}

impl Throttle {
    const QUIET: Duration = Duration::from_secs(30);

    pub fn allows(&mut self, now: Duration) -> bool {
        let allowed = now >= self.quiet_until;
        if allowed {
            self.quiet_until = now + Self::QUIET;
        }
        allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_backlog_keeps_the_newest_lines_and_counts_the_gap_where_it_is() {
        let mut backlog = Backlog::EMPTY;
        (0..MAX_BACKLOG_LINES + 5).for_each(|n| backlog.push(format!("{n}\n").into()));
        let text = String::from_utf8(std::iter::from_fn(|| backlog.pop()).flatten().collect());
        let text = text.unwrap();
        let lines = Vec::from_iter(text.lines());
        assert_eq!((lines[0], lines[2], lines.len()), ("0", "6", MAX_BACKLOG_LINES + 1));
        assert!(lines[1].contains(" 5 line(s) were dropped"), "{}", lines[1]);
    }
}
