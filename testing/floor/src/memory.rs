//! Buffers in huge pages, which direct I/O pins at less cost.

use std::ops::{Deref, DerefMut, Range};

use rustix::mm::{Advice, madvise};

const HUGE_PAGE_BYTES: usize = 2 << 20;

pub(crate) struct Memory {
    all: Vec<u8>,
    aligned: Range<usize>,
}

impl Memory {
    #[expect(unsafe_code, reason = "madvise has no safe wrapper")]
    pub(crate) fn new(bytes: usize) -> Memory {
        let mut all = vec![0; bytes + HUGE_PAGE_BYTES];
        let start = all.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES;
        let part = &mut all[start..start + bytes];
        // SAFETY: the range is ours, and this advice changes nothing in it.
        let _or_small_pages =
            unsafe { madvise(part.as_mut_ptr().cast(), bytes, Advice::LinuxHugepage) };
        part.fill(1);
        Memory { all, aligned: start..start + bytes }
    }
}

impl Deref for Memory {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.all[self.aligned.clone()]
    }
}

impl DerefMut for Memory {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.all[self.aligned.clone()]
    }
}
