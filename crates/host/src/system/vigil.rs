//! Looking for news instead of sleeping until it comes.
//!
//! To wake a thread takes tens of microseconds, of which the waker pays a third. So while the event loop
//! polls, it keeps a *vigil*: the threads that write the log and the memo then poll too, for their next
//! write and for its end. journal/lone-write.md has the figures.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use super::priority::{self, SteppedDown};

/// In case the event loop has a long turn, or other work than this thread's.
const LONGEST_WATCH: Duration = Duration::from_millis(3);
/// A yield that takes this long has given the core to a busy process, for all its turn. A sleeper
/// would have been let in at once.
const SLOW_YIELD: Duration = Duration::from_micros(500);
/// A real-time thread gives way this often. If busy processes forbid that, it rests after a long run.
const LONGEST_TURN: Duration = Duration::from_micros(200);
const LONGEST_RUN: Duration = Duration::from_millis(10);
const REST: Duration = Duration::from_micros(500);
/// A shorter wait may not have left the core.
const LEAST_SLEEP: Duration = Duration::from_micros(30);

static HAS_FREE_CORES: AtomicBool = AtomicBool::new(false);
static IS_KEPT: AtomicBool = AtomicBool::new(false);
static SLOW_YIELD_MICROS: AtomicU64 = AtomicU64::new(0);

/// For the event loop.
pub fn keep(is_kept: bool) {
    IS_KEPT.store(is_kept, Relaxed);
}

/// For the event loop: yields have been quick of late.
pub fn note_free_cores(has_them: bool) {
    HAS_FREE_CORES.store(has_them, Relaxed);
}

/// Whether a durable write is to be watched in a ring. A real-time thread must not come to depend on the
/// kernel's ordinary workers.
pub fn wants_ring() -> bool {
    is_kept() && !priority::is_raised()
}

pub fn is_kept() -> bool {
    IS_KEPT.load(Relaxed)
}

/// False if the caller must sleep for it after all.
pub fn watch(mut has_come: impl FnMut() -> bool) -> bool {
    let (start, mut yields) = (Instant::now(), Yields::default());
    while !has_come() {
        if !is_kept() || start.elapsed() >= LONGEST_WATCH {
            return false;
        }
        yields.give_way();
    }
    true
}

/// Some yields in a row. From the first on, a real-time thread is an ordinary one, until this is dropped.
#[derive(Default)]
pub struct Yields(Option<SteppedDown>);

impl Yields {
    /// Between two looks. The kernel often wakes the client, or a worker of its own, on this very core.
    pub fn give_way(&mut self) {
        let start = Instant::now();
        self.0.get_or_insert_with(SteppedDown::new).yield_now();
        let took = start.elapsed();
        if took >= SLOW_YIELD {
            SLOW_YIELD_MICROS.fetch_max(took.as_micros().try_into().unwrap_or(u64::MAX), Relaxed);
        }
    }
}

/// A real-time thread that never sleeps would starve the kernel's workers on its core, and the client.
/// This knows when it last left its core.
pub struct Courtesy(Instant);

impl Default for Courtesy {
    fn default() -> Courtesy {
        Courtesy(Instant::now())
    }
}

impl Courtesy {
    /// Between two turns. `waited` is for how long the thread has just slept or given way anyway.
    pub fn show(&mut self, waited: Duration) {
        if !priority::is_raised() {
            return;
        }
        let has_free_cores = HAS_FREE_CORES.load(Relaxed);
        if waited >= if has_free_cores { LEAST_SLEEP } else { REST } {
        } else if has_free_cores && self.0.elapsed() >= LONGEST_TURN {
            Yields::default().give_way();
        } else if self.0.elapsed() >= LONGEST_RUN {
            std::thread::sleep(REST);
        } else {
            return;
        }
        self.0 = Instant::now();
    }
}

/// The longest for which any thread has lost its core by giving way, since the last call.
pub fn take_slow_yield() -> Option<Duration> {
    (SLOW_YIELD_MICROS.load(Relaxed) > 0)
        .then(|| Duration::from_micros(SLOW_YIELD_MICROS.swap(0, Relaxed)))
}
