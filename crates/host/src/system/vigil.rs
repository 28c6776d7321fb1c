//! Looking for news instead of sleeping until it comes.
//!
//! To wake a thread takes tens of microseconds, of which the waker pays a third. So while the event loop
//! polls, it keeps a *vigil*: the threads that write the log and the memo then poll too, for their next
//! write and for its end. journal/lone-write.md has the figures.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// In case the event loop has a long turn, or other work than this thread's.
const LONGEST_WATCH: Duration = Duration::from_millis(1);
/// A yield that takes this long has given the core to a busy process, for all its turn. A sleeper
/// would have been let in at once.
const SLOW_YIELD: Duration = Duration::from_micros(500);

static IS_KEPT: AtomicBool = AtomicBool::new(false);
static SLOW_YIELD_MICROS: AtomicU64 = AtomicU64::new(0);

/// For the event loop.
pub fn keep(is_kept: bool) {
    IS_KEPT.store(is_kept, Relaxed);
}

pub fn is_kept() -> bool {
    IS_KEPT.load(Relaxed)
}

/// False if the caller must sleep for it after all.
pub fn watch(mut has_come: impl FnMut() -> bool) -> bool {
    let start = Instant::now();
    while !has_come() {
        if !is_kept() || start.elapsed() >= LONGEST_WATCH {
            return false;
        }
        give_way();
    }
    true
}

/// Between two looks. The kernel often wakes the client, or a worker of its own, on this very core.
pub fn give_way() {
    let start = Instant::now();
    std::thread::yield_now();
    let took = start.elapsed();
    if took >= SLOW_YIELD {
        SLOW_YIELD_MICROS.fetch_max(took.as_micros().try_into().unwrap_or(u64::MAX), Relaxed);
    }
}

/// The longest for which any thread has lost its core by giving way, since the last call.
pub fn take_slow_yield() -> Option<Duration> {
    (SLOW_YIELD_MICROS.load(Relaxed) > 0)
        .then(|| Duration::from_micros(SLOW_YIELD_MICROS.swap(0, Relaxed)))
}
