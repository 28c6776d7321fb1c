//! What the peer has written since each of this node's standstills.
//!
//! A write may lie unread in its socket for any length of time. So once a set of blocks is forgotten,
//! every write from before that standstill counts as overtaken.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use twinvol_store::BlockSet;

/// Time in which the process does not run does not count.
const KEPT_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Overwritten {
    recent: VecDeque<Since>,
    /// Any block of a write from before this may have been written.
    forgotten: Duration,
}

struct Since {
    stood_until: Duration,
    kept_until: Duration,
    blocks: BlockSet,
}

impl Overwritten {
    pub(super) fn push(&mut self, now: Duration, stood_until: Duration, blocks: &BlockSet) {
        let kept_until = stood_until + KEPT_FOR;
        if now < kept_until {
            self.recent.push_back(Since { stood_until, kept_until, blocks: blocks.clone() });
        } else {
            self.forget(stood_until, blocks);
        }
    }

    /// They count for the last standstill, and so for those before it.
    pub(super) fn add(&mut self, blocks: Range<u32>) {
        if let Some(last) = self.recent.back_mut() {
            last.blocks.insert_range(blocks);
        }
    }

    pub(super) fn keep_longer(&mut self, by: Duration) {
        self.recent.iter_mut().for_each(|it| it.kept_until += by);
    }

    /// `is_needed`: some write from before that time is known to be under way.
    pub(super) fn expire(&mut self, now: Duration, is_needed: impl Fn(Duration) -> bool) {
        let is_over = |it: &mut Since| now >= it.kept_until && !is_needed(it.stood_until);
        while let Some(oldest) = self.recent.pop_front_if(is_over) {
            self.forget(oldest.stood_until, &oldest.blocks);
        }
    }

    fn forget(&mut self, stood_until: Duration, blocks: &BlockSet) {
        if !blocks.is_empty() {
            self.forgotten = self.forgotten.max(stood_until);
        }
    }

    pub(super) fn overtakes(&self, sent_after: Duration, blocks: &Range<u32>) -> bool {
        let mut since = self.recent.iter().filter(|it| sent_after < it.stood_until);
        sent_after < self.forgotten || since.any(|it| it.blocks.intersects(blocks.clone()))
    }
}
