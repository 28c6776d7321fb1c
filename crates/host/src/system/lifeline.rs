//! What keeps a node going when its own machine runs out of memory.
//!
//! A client on this machine may be the kernel, which can free its dirty pages only through this
//! process. If the process then has to wait for memory, neither gets on. So while there is such a client:
//!
//! - the allocator holds a pool that the kernel has already given it, and gives nothing back;
//! - the threads that a write passes through have the lowest real-time priority. Sockets take kernel
//!   memory that no pool can supply, and only such threads may use the kernel's own reserve.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use mimalloc::sys::{mi_option_purge_delay, mi_option_remap_threshold, mi_option_t};
use nix::libc;

/// So many blocks of so many KiB. With the rest of the chunks that they lie in, that is about 192 MiB.
/// The first is for the largest request.
const POOL: [(usize, usize); 5] = [(1, 33 << 10), (48, 1 << 10), (64, 256), (256, 64), (4096, 4)];
/// The map takes 12 MiB of the pool for so much data.
const REFILL_AFTER_BYTES: u64 = 4 << 30;
/// The allocator gives nothing back, and takes even the largest blocks from what it has.
const OPTIONS: [(mi_option_t, libc::c_long); 2] =
    [(mi_option_purge_delay, -1), (mi_option_remap_threshold, 0)];
/// A real-time thread that never sleeps starves the kernel's workers on its core.
const LONGEST_RUN: Duration = Duration::from_millis(10);
const REST: Duration = Duration::from_micros(500);

static HAS_REAL_TIME_THREADS: AtomicBool = AtomicBool::new(false);

/// Long enough that the thread really leaves its core.
const NAP: Duration = Duration::from_micros(50);

/// This takes the place of the C library's. Channels wait for another thread by yielding in a loop,
/// but a real-time thread never yields to an ordinary one. So it sleeps instead. Locks sleep anyway,
/// and [`queue`](super::queue) stands in for the one kind of channel that does neither.
#[allow(unsafe_code)]
// SAFETY: it has that function's signature and meaning, and takes no lock and no memory.
#[unsafe(no_mangle)]
extern "C" fn sched_yield() -> libc::c_int {
    if HAS_REAL_TIME_THREADS.load(Ordering::Relaxed) {
        std::thread::sleep(NAP);
    } else {
        // SAFETY: it has no arguments.
        unsafe { libc::syscall(libc::SYS_sched_yield) };
    }
    0
}

/// So does this, since the allocator yields with `sleep(0)`, from which a real-time thread returns at once.
#[allow(unsafe_code)]
// SAFETY: as above.
#[unsafe(no_mangle)]
extern "C" fn sleep(seconds: libc::c_uint) -> libc::c_uint {
    std::thread::sleep(Duration::from_secs(seconds.into()).max(NAP));
    0
}

pub struct Lifeline {
    /// What the store held when the pool was last filled.
    filled_at_bytes: u64,
    usual_options: [(mi_option_t, libc::c_long); 2],
    is_real_time: bool,
    rested: Instant,
}

impl Lifeline {
    /// For the event loop, as are all its methods.
    pub fn new(used_bytes: u64) -> Lifeline {
        let usual_options = OPTIONS.map(|(option, _)| (option, mimalloc::option_get(option)));
        OPTIONS.into_iter().for_each(|(option, value)| mimalloc::option_set(option, value));
        let is_real_time = schedule(libc::SCHED_RR, 1);
        fill_pool();
        Lifeline {
            filled_at_bytes: used_bytes,
            usual_options,
            is_real_time,
            rested: Instant::now(),
        }
    }

    pub fn is_real_time(&self) -> bool {
        self.is_real_time
    }

    /// A new disk may have brought threads that the event loop did not start.
    pub fn cover_new_threads(&self) {
        schedule(libc::SCHED_RR, 1);
    }

    pub fn suit_store_of(&mut self, used_bytes: u64) {
        if used_bytes >= self.filled_at_bytes + REFILL_AFTER_BYTES {
            self.filled_at_bytes = used_bytes;
            fill_pool();
        }
    }

    /// Between two turns. `slept` is for how long the loop has just slept anyway.
    pub fn give_way(&mut self, slept: Duration) {
        if slept < REST && self.is_real_time {
            if self.rested.elapsed() < LONGEST_RUN {
                return;
            }
            std::thread::sleep(REST);
        }
        self.rested = Instant::now();
    }
}

impl Drop for Lifeline {
    fn drop(&mut self) {
        if self.is_real_time {
            schedule(libc::SCHED_OTHER, 0);
        }
        self.usual_options
            .into_iter()
            .for_each(|(option, value)| mimalloc::option_set(option, value));
        // The allocator gives back only what is freed from now on. With huge pages this takes half a second.
        on_own_thread(|| drop(std::hint::black_box(blocks(3))));
    }
}

fn blocks(pools: usize) -> Vec<Vec<u8>> {
    let of_size = |(count, kib)| (0..pools * count).map(move |_| Vec::with_capacity(kib << 10));
    POOL.into_iter().flat_map(of_size).collect()
}

/// The unit forbids swapping, so it need not be locked.
fn fill_pool() {
    /// The allocator takes its memory in such chunks, the lowest first, and each for one kind of size.
    const CHUNK_BYTES: usize = 32 << 20;
    /// Beside a large map, the small blocks fill gaps in hundreds.
    const MAX_CHUNKS: usize = 7;
    let mut shares = BTreeMap::<usize, usize>::new();
    for block in blocks(1) {
        for end in [0, block.capacity() - 1].map(|at| block.as_ptr().addr() + at) {
            *shares.entry(end / CHUNK_BYTES).or_default() += block.capacity();
        }
    }
    mimalloc::collect(true);
    let mut chunks = Vec::from_iter(shares);
    chunks.sort_by_key(|&(_, bytes)| Reverse(bytes));
    on_own_thread(move || {
        for (chunk, _) in chunks.into_iter().take(MAX_CHUNKS) {
            populate(chunk * CHUNK_BYTES, CHUNK_BYTES, libc::MADV_POPULATE_WRITE);
        }
        // Code that has yet to run needs memory too.
        for (start, end) in super::memory::mapped_files() {
            populate(start, end - start, libc::MADV_POPULATE_READ);
        }
    });
}

#[allow(unsafe_code)]
fn populate(start: usize, bytes: usize, how: libc::c_int) {
    // SAFETY: populating changes no memory, and fails for a range that is not mapped.
    let _ = unsafe { libc::madvise(std::ptr::without_provenance_mut(start), bytes, how) };
}

/// For what would make a long turn. If there is no thread to be had, it is not done.
fn on_own_thread(work: impl FnOnce() + Send + 'static) {
    let _ = std::thread::Builder::new().name("pool".into()).spawn(|| {
        set_policy(0, libc::SCHED_OTHER, 0);
        work();
    });
}

/// Thread 0 is the caller's.
#[allow(unsafe_code)]
fn set_policy(thread: libc::pid_t, policy: libc::c_int, priority: libc::c_int) -> bool {
    let parameters = libc::sched_param { sched_priority: priority };
    // SAFETY: it only reads `parameters`.
    unsafe { libc::sched_setscheduler(thread, policy, &parameters) == 0 }
}

/// The event loop first, so that the threads which it starts from now on inherit it. Returns whether
/// that was allowed.
fn schedule(policy: libc::c_int, priority: libc::c_int) -> bool {
    let set = |thread| set_policy(thread, policy, priority);
    let is_allowed = set(0);
    HAS_REAL_TIME_THREADS.fetch_or(is_allowed, Ordering::Relaxed);
    for thread in std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten() {
        let name = std::fs::read_to_string(thread.path().join("comm")).unwrap_or_default();
        let takes_writes = ["iou-wrk", "disk", "memo"].iter().any(|it| name.starts_with(it));
        if let Ok(id) = thread.file_name().to_string_lossy().parse()
            && (takes_writes || policy == libc::SCHED_OTHER)
        {
            set(id);
        }
    }
    HAS_REAL_TIME_THREADS.store(is_allowed && policy != libc::SCHED_OTHER, Ordering::Relaxed);
    is_allowed
}

#[cfg(test)]
mod tests {
    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    /// Where the priority is withheld, this shows nothing.
    #[test]
    fn a_real_time_thread_that_yields_lets_an_ordinary_one_on_its_core_run() {
        wait_by(std::thread::yield_now);
        #[allow(unsafe_code)]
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
                while !is_asked.load(Ordering::Relaxed) {
                    std::hint::spin_loop();
                }
                has_run.store(true, Ordering::Relaxed);
            });
            schedule(libc::SCHED_RR, 1);
            let (mut yields, began) = (0, Instant::now());
            is_asked.store(true, Ordering::Relaxed);
            while !has_run.load(Ordering::Relaxed) && began.elapsed().as_secs() < 2 {
                give_way();
                yields += 1;
            }
            schedule(libc::SCHED_OTHER, 0);
            (yields, began.elapsed())
        });
        // Two seconds have room for only 40,000 sleeps.
        assert!(yields < 50_000, "it yielded {yields} times in {waited:?}");
    }
}
