//! When an idle node gives its memory back.
//!
//! That costs as much as several heartbeats, and the next turns fault pages in again. So it is done in
//! each of the first seconds of a rest, while buffers and threads are still ending, and then seldom.

/// In tidies.
const SETTLES_IN: u64 = 8;
const THEN_EVERY: u64 = 8;

#[derive(Default)]
pub(super) struct Rest {
    /// [`Node::work_asked`](twinvol_mirror::Node::work_asked) at the last tidy.
    work: Option<u64>,
    /// For how many it has been the same.
    tidies: u64,
}

#[derive(Debug, PartialEq)]
pub(super) enum Memory {
    IsNeeded,
    GoesBack,
    HasGoneBack,
}

impl Rest {
    /// At each tidy. The first time, the start's buffers go back, whatever has been done since.
    pub(super) fn review(&mut self, work: u64, is_resyncing: bool) -> Memory {
        if self.work.replace(work).is_some_and(|before| before != work || is_resyncing) {
            self.tidies = 0;
            return Memory::IsNeeded;
        }
        self.tidies += 1;
        match self.tidies <= SETTLES_IN || self.tidies.is_multiple_of(THEN_EVERY) {
            true => Memory::GoesBack,
            false => Memory::HasGoneBack,
        }
    }
}
