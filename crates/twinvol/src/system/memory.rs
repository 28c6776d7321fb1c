//! How the process holds memory: little while a node is small or idle, and fast once it is large.

pub use mimalloc::MiMalloc as Allocator;
use mimalloc::sys::mi_option_arena_purge_min_size;

/// From here on, every lookup in the map would miss the TLB.
const LARGE_STORE_BYTES: u64 = 256 << 20;

/// For a node that has work. Huge pages would take a small one from 8 MiB to 38.
pub(crate) fn suit_store_of(bytes: u64) {
    use_huge_pages(bytes >= LARGE_STORE_BYTES);
}

/// For an idle node. The allocator returns freed memory only in the course of allocating, which
/// that does too little of. And with huge pages allowed, the kernel would fill the gaps again.
pub(crate) fn give_back() {
    use_huge_pages(false);
    mimalloc::collect(true);
}

/// The allocator does not know what the kernel was told. Left alone, it would always spare huge
/// pages, and so return nothing from any 2 MiB in which something is still in use.
fn use_huge_pages(huge: bool) {
    // A kernel that refuses only makes the node a little larger, or a little slower.
    let _ = rustix::thread::disable_transparent_huge_pages(!huge);
    let least_returned_kib = if huge { 2048 } else { 64 };
    mimalloc::option_set(mi_option_arena_purge_min_size, least_returned_kib);
}
