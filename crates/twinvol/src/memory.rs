//! How the process holds memory: little while a node is small or idle, and fast once it is large.

pub use mimalloc::MiMalloc as Allocator;

/// From here on, every lookup in the map would miss the TLB.
const LARGE_STORE_BYTES: u64 = 256 << 20;

/// Huge pages would take a small node from 8 MiB to 38, so only a large one gets them.
pub fn suit_store_of(bytes: u64) {
    // A kernel that refuses only makes the node a little larger, or a little slower.
    let _ = rustix::thread::disable_transparent_huge_pages(bytes < LARGE_STORE_BYTES);
}

/// The allocator returns freed memory only in the course of allocating, which an idle node does
/// too little of.
pub(crate) fn give_back() {
    mimalloc::collect(true);
}
