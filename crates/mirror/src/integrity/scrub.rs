//! Reading everything slowly, so that damage is found while the peer can still repair it.

use std::time::Duration;

use twinvol_store::{BLOCK_BYTES, View};

use super::reader::{Job, Reader};
use crate::local::Local;

/// Keeps a small volume from being read without end.
const REST_BETWEEN_PASSES: Duration = Duration::from_secs(60);

pub(crate) struct Scrub {
    view: View,
    next_block: u32,
    /// `None` while a read is under way.
    due: Option<Duration>,
    pause: Duration,
}

impl Scrub {
    pub(crate) fn new() -> Scrub {
        Scrub {
            view: View::Volume,
            next_block: 0,
            due: Some(Duration::ZERO),
            pause: Duration::ZERO,
        }
    }

    pub(crate) fn deadline(&self, local: &Local) -> Option<Duration> {
        self.due.filter(|_| local.config.scrub_bytes_per_second > 0 && !local.share.scrub_waits)
    }

    /// Only while the pair is level.
    pub(crate) fn poll(
        &mut self,
        local: &mut Local,
        reader: &mut Reader,
        clients_are_writing: bool,
    ) {
        if self.deadline(local).is_none_or(|due| local.now < due) {
            return;
        }
        // Small sips do not show in the clients' latency, and large ones save an idle node's
        // wake-ups.
        let blocks = if clients_are_writing { 4 } else { 128 };
        let (entries, next) = local.contents().page(self.view, self.next_block, blocks);
        // An image that was dropped, or has given blocks up, yields no entries and so no pause.
        let next = next.filter(|_| match self.view {
            View::Volume => true,
            View::Image(image) => local.contents().images().any(|held| held == image),
        });
        let passed = entries.len().max(if next.is_some() { blocks } else { 0 });
        let bytes = (passed * BLOCK_BYTES) as u64;
        self.pause = Duration::from_micros(bytes * 1_000_000 / local.config.scrub_bytes_per_second);
        self.next_block = next.unwrap_or(0);
        if next.is_none() {
            let later = local.contents().images().map(View::Image).find(|&view| view > self.view);
            self.view = later.unwrap_or(View::Volume);
            if later.is_none() {
                self.pause += REST_BETWEEN_PASSES;
            }
        }
        self.due = None;
        local.share.scrub_bytes += (entries.len() * BLOCK_BYTES) as u64;
        reader.start(local, entries, Job::Scrub);
    }

    /// The reader has repaired what it could.
    pub(crate) fn read(&mut self, now: Duration) {
        self.due = Some(now + self.pause);
    }
}
