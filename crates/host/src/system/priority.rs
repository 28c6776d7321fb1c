//! The lowest real-time priority, which the [`lifeline`](super::lifeline) gives to the threads of a write.
//!
//! Such a thread never yields to an ordinary one. So it may wait for one only asleep, or after it has
//! *stepped down*. Meanwhile it may not use the kernel's reserve, and so must ask for no memory.

#![allow(unsafe_code)]

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use nix::libc;

/// The beginnings of their names.
const THREADS_OF_A_WRITE: [&str; 4] = ["iou-wrk", "disk", "memo", "courier"];
/// Long enough that the thread really leaves its core.
const NAP: Duration = Duration::from_micros(50);

/// They are to have it, and some thread may have it.
static IS_RAISED: AtomicBool = AtomicBool::new(false);
static HAS_REAL_TIME_THREADS: AtomicBool = AtomicBool::new(false);

/// This takes the place of the C library's. Channels wait for another thread by yielding in a loop,
/// but a real-time thread never yields to an ordinary one. So it sleeps instead. Locks sleep anyway,
/// and [`queue`](super::queue) stands in for the one kind of channel that does neither.
// SAFETY: it has that function's signature and meaning, and takes no lock and no memory.
#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> libc::c_int {
    if HAS_REAL_TIME_THREADS.load(SeqCst) {
        std::thread::sleep(NAP)
    } else {
        really_yield()
    }
    0
}

/// So does this, since the allocator yields with `sleep(0)`, from which a real-time thread returns at once.
// SAFETY: as above.
#[unsafe(no_mangle)]
extern "C" fn sleep(seconds: libc::c_uint) -> libc::c_uint {
    std::thread::sleep(Duration::from_secs(seconds.into()).max(NAP));
    0
}

fn really_yield() {
    // SAFETY: it has no arguments.
    unsafe { libc::syscall(libc::SYS_sched_yield) };
}

pub fn is_raised() -> bool {
    IS_RAISED.load(SeqCst)
}

/// A thread of a write is an ordinary one for as long as it has this.
pub(super) struct SteppedDown {
    was_raised: bool,
}

impl SteppedDown {
    pub(super) fn new() -> SteppedDown {
        SteppedDown { was_raised: is_raised() && set(CALLER, false) }
    }

    pub(super) fn yield_now(&self) {
        if self.was_raised { really_yield() } else { std::thread::yield_now() }
    }
}

impl Drop for SteppedDown {
    fn drop(&mut self) {
        // The event loop may have lowered all threads meanwhile.
        if self.was_raised && set(CALLER, true) && !is_raised() {
            set(CALLER, false);
        }
    }
}

/// Unless a thread has a class at the disk, the kernel derives one from its priority. A real-time thread's
/// requests would then hold back all others, even those of the file system's journal. Threads inherit this.
pub fn keep_ordinary_at_disk() {
    const OF_THREAD: libc::c_long = 1;
    const CLASS_SHIFT: u32 = 13;
    const BEST_EFFORT: libc::c_long = 2;
    // As the kernel works it out for an ordinary thread.
    let level = (rustix::process::getpriority_process(None).unwrap_or(0) + 20) / 5;
    let ordinary = BEST_EFFORT << CLASS_SHIFT | libc::c_long::from(level);
    // SAFETY: neither call is given memory.
    unsafe {
        let class = libc::syscall(libc::SYS_ioprio_get, OF_THREAD, CALLER) >> CLASS_SHIFT;
        if class == 0 {
            libc::syscall(libc::SYS_ioprio_set, OF_THREAD, CALLER, ordinary);
        }
    }
}

pub(super) const CALLER: libc::pid_t = 0;

pub(super) fn set(thread: libc::pid_t, is_real_time: bool) -> bool {
    let policy = if is_real_time { libc::SCHED_RR } else { libc::SCHED_OTHER };
    let parameters = libc::sched_param { sched_priority: is_real_time.into() };
    // SAFETY: it only reads `parameters`.
    unsafe { libc::sched_setscheduler(thread, policy, &parameters) == 0 }
}

/// For the event loop. That comes first, so that the threads which it starts from now on inherit it.
pub(super) fn set_all(is_real_time: bool) {
    let is_raised = set(CALLER, is_real_time) && is_real_time;
    HAS_REAL_TIME_THREADS.fetch_or(is_raised, SeqCst);
    IS_RAISED.store(is_raised, SeqCst);
    for thread in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let name = std::fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
        if let Ok(id) = thread.file_name().to_string_lossy().parse()
            && (!is_real_time || THREADS_OF_A_WRITE.iter().any(|it| name.starts_with(it)))
        {
            set(id, is_real_time);
        }
    }
    HAS_REAL_TIME_THREADS.store(is_raised, SeqCst);
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    /// Where the priority is withheld, this shows nothing.
    #[test]
    fn a_real_time_thread_that_yields_lets_an_ordinary_one_on_its_core_run() {
        wait_by(std::thread::yield_now);
        wait_by(|| SteppedDown::new().yield_now());
        // SAFETY: it only waits.
        wait_by(|| _ = unsafe { libc::sleep(0) });
    }

    fn wait_by(give_way: fn()) {
        let mut core = CpuSet::new();
        core.set(sched_getcpu());
        sched_setaffinity(None, &core).unwrap();
        let [is_asked, has_run] = [(); 2].map(|()| AtomicBool::new(false));
        let (yields, waited) = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_asked.load(SeqCst) {
                    std::hint::spin_loop();
                }
                has_run.store(true, SeqCst);
            });
            set_all(true);
            let (mut yields, began) = (0, Instant::now());
            is_asked.store(true, SeqCst);
            while !has_run.load(SeqCst) && began.elapsed().as_secs() < 2 {
                give_way();
                yields += 1;
            }
            set_all(false);
            (yields, began.elapsed())
        });
        // Two seconds have room for only 40,000 sleeps.
        assert!(yields < 50_000, "it yielded {yields} times in {waited:?}");
    }
}
