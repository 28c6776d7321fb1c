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

use mimalloc::sys::{mi_option_purge_delay, mi_option_remap_threshold, mi_option_t};
use nix::libc;

use super::priority;

/// So many blocks of so many KiB. The pool is the chunks that they lie in, and a spare one or two: 256 MiB.
/// The first is for the largest request.
const POOL: [(usize, usize); 5] = [(1, 33 << 10), (48, 1 << 10), (64, 256), (256, 64), (4096, 4)];
/// The map takes 12 MiB of the pool for so much data.
const REFILL_AFTER_BYTES: u64 = 4 << 30;
/// The allocator gives nothing back, and takes even the largest blocks from what it has.
const OPTIONS: [(mi_option_t, libc::c_long); 2] =
    [(mi_option_purge_delay, -1), (mi_option_remap_threshold, 0)];

pub struct Lifeline {
    /// What the store held when the pool was last filled.
    filled_at_bytes: u64,
    usual_options: [(mi_option_t, libc::c_long); 2],
}

impl Lifeline {
    /// For the event loop, as are all its methods.
    pub fn new(used_bytes: u64) -> Lifeline {
        let usual_options = OPTIONS.map(|(option, _)| (option, mimalloc::option_get(option)));
        OPTIONS.into_iter().for_each(|(option, value)| mimalloc::option_set(option, value));
        priority::set_all(true);
        fill_pool();
        Lifeline { filled_at_bytes: used_bytes, usual_options }
    }

    /// A new disk may have brought threads that the event loop did not start.
    pub fn cover_new_threads(&self) {
        priority::set_all(true);
    }

    pub fn suit_store_of(&mut self, used_bytes: u64) {
        if used_bytes >= self.filled_at_bytes + REFILL_AFTER_BYTES {
            self.filled_at_bytes = used_bytes;
            fill_pool();
        }
    }
}

impl Drop for Lifeline {
    fn drop(&mut self) {
        if priority::is_raised() {
            priority::set_all(false);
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
    /// Large blocks may fill the chunks of small ones, but not the reverse. So a small block now and
    /// then opens one more chunk, although those have room, and that may be any of these.
    const CHUNKS: usize = 8;
    let mut shares = BTreeMap::<usize, usize>::new();
    let mut count = |block: &Vec<u8>| {
        for end in [0, block.capacity() - 1].map(|at| block.as_ptr().addr() + at) {
            *shares.entry(end / CHUNK_BYTES).or_default() += block.capacity();
        }
        shares.len()
    };
    let mut held = blocks(1);
    let mut used = held.iter().map(&mut count).max().unwrap_or_default();
    // They fit into five or six. But each thread begins its search at another chunk, so real blocks lie
    // less tightly, or part the two that the largest needs. The spare chunks are allocated too, since
    // the allocator's own tables take a page at a chunk's first use.
    while used < CHUNKS {
        let spare = Vec::with_capacity(1 << 20);
        used = count(&spare);
        held.push(spare);
    }
    drop(held);
    mimalloc::collect(true);
    let mut chunks = Vec::from_iter(shares);
    chunks.sort_by_key(|&(_, bytes)| Reverse(bytes));
    on_own_thread(move || {
        for (chunk, _) in chunks.into_iter().take(CHUNKS) {
            populate(chunk * CHUNK_BYTES, CHUNK_BYTES, libc::MADV_POPULATE_WRITE);
        }
        // Code that has yet to run needs memory too.
        for part in super::memory::mapped_files() {
            populate(part.start, part.bytes, libc::MADV_POPULATE_READ);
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
        priority::set(priority::CALLER, false);
        work();
    });
}
