//! How the process holds memory: little while a node is small or idle, and fast once it is large.

pub use mimalloc::MiMalloc as Allocator;
use mimalloc::sys::mi_option_arena_purge_min_size;
use nix::libc;
use rustix::thread::{CapabilitySet, CapabilitySets};

/// A million blocks, whose map is too large for the 32 MiB of an idle node anyway. A smaller node would
/// keep several MiB that the allocator has never touched, and so never gives back.
const LARGE_STORE_BYTES: u64 = 4 << 30;

/// The page cache may be waiting for this process, which must therefore never wait for the page
/// cache: neither to reclaim memory, nor to read its own code again. Threads inherit it. It takes
/// `CAP_SYS_RESOURCE` and a high limit on locked memory, and does nothing without them.
pub fn stay_out_of_writeback() {
    let _ = rustix::process::configure_io_flusher_behavior(true);
    // That capability also overrides quotas and limits, and is not needed again.
    if !rustix::process::geteuid().is_root() {
        let none = CapabilitySet::empty();
        let none = CapabilitySets { effective: none, permitted: none, inheritable: none };
        let _ = rustix::thread::set_capabilities(None, none);
    }
    mapped_files().iter().for_each(Mapping::lock);
}

/// A node needs 2 MiB of the code that it has used only for its start. What it uses from now on is
/// found in the page cache, and locked again.
pub fn let_go_of_the_starts_code() {
    mapped_files().iter().filter(|it| it.is_code).for_each(Mapping::let_go);
}

/// A part of the program, or of one of its libraries.
pub(super) struct Mapping {
    pub(super) start: usize,
    pub(super) bytes: usize,
    /// It may be run and not written, so it has nothing that its file lacks.
    is_code: bool,
}

#[allow(unsafe_code)]
impl Mapping {
    /// Not `mlockall`, which would also keep the allocator from giving memory back. Only what has
    /// been used is locked, or an idle node would be far larger.
    fn lock(&self) {
        let start = std::ptr::without_provenance(self.start);
        // SAFETY: locking changes no memory, and fails for a range that is not mapped.
        let _ = unsafe { libc::mlock2(start, self.bytes, libc::MLOCK_ONFAULT) };
    }

    fn let_go(&self) {
        let start = std::ptr::without_provenance_mut(self.start);
        // SAFETY: code is never changed, so each page comes back as it was.
        unsafe {
            libc::munlock(start, self.bytes);
            libc::madvise(start, self.bytes, libc::MADV_DONTNEED);
        }
        self.lock();
    }
}

pub(super) fn mapped_files() -> Vec<Mapping> {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let parse = |line: &str| {
        let (bounds, rest) = line.split_once(' ')?;
        let (start, end) = bounds.split_once('-')?;
        let [start, end] = [start, end].map(|it| usize::from_str_radix(it, 16).ok());
        Some(Mapping { start: start?, bytes: end? - start?, is_code: rest.starts_with("r-xp") })
    };
    maps.lines().filter(|line| line.contains(" /")).filter_map(parse).collect()
}

/// Reading the command line would take three huge pages, and a node would keep the 4 MiB of them that nothing
/// uses. So this comes first in `main`.
pub struct SmallStart {
    had_huge_pages: bool,
}

impl SmallStart {
    pub fn begin() -> SmallStart {
        let had_huge_pages = rustix::thread::transparent_huge_pages_are_disabled() == Ok(false);
        let _ = rustix::thread::disable_transparent_huge_pages(true);
        SmallStart { had_huge_pages }
    }

    /// For every command but the daemon, and for the programs that it runs.
    pub fn end(self) {
        let _ = rustix::thread::disable_transparent_huge_pages(!self.had_huge_pages);
    }
}

/// For a node that has work. Huge pages would take a small one from 8 MiB to 38.
pub fn suit_store_of(bytes: u64) {
    use_huge_pages(bytes >= LARGE_STORE_BYTES);
}

/// For an idle node. The allocator returns freed memory only in the course of allocating, which
/// that does too little of. And with huge pages allowed, the kernel would fill the gaps again.
pub fn give_back() {
    use_huge_pages(false);
    give_back_own();
}

/// The part of that which each thread must do for what it has allocated.
pub fn give_back_own() {
    mimalloc::collect(true);
}

/// For a thread that must not ask the kernel for memory later.
/// Inlined, it would only push the caller's calls further down.
#[inline(never)]
pub fn touch_stack() {
    std::hint::black_box([0_u8; 16 << 10]);
}

/// The allocator does not know what the kernel was told. Left alone, it would always spare huge
/// pages, and so return nothing from any 2 MiB in which something is still in use.
fn use_huge_pages(huge: bool) {
    // A kernel that refuses only makes the node a little larger, or a little slower.
    let _ = rustix::thread::disable_transparent_huge_pages(!huge);
    let least_returned_kib = if huge { 2048 } else { 64 };
    mimalloc::option_set(mi_option_arena_purge_min_size, least_returned_kib);
}
