//! The log's *stock*: free zones that are written already, so that a peak or a resync finds them ready.
//!
//! A commit to space that has never been written waits for the file system's journal, and zeros that are written
//! under load stand in the commits' way. So the stock is made in lulls, and kept. It is in proportion to the data,
//! and is the first to go when the disk fills up. journal/commit-and-save.md has the figures.

use std::time::Duration;

use super::Store;
use crate::contents::Twins;
use crate::disk::File;

/// The stock never makes the log longer than this share of the data.
const DATA_PER_LOG_BLOCK: u64 = 32;
/// 4 GiB. The sweep is about that far behind at twice a depot's peak.
const STOCK_ZONES: u64 = 4096;
/// A sale that ends the lull has at most so many zones of zeros beside it.
pub(super) const STEP_ZONES: u64 = 8;

impl Store {
    /// In blocks. There is no stock before the twins, which need the room more.
    pub(super) fn stocked_length(&self) -> u64 {
        let data = if self.contents.twins == Twins::All { self.contents.used_slots() } else { 0 };
        let wanted = self.tuning.paging.log_blocks_for(data) + STOCK_ZONES * self.zone_blocks();
        wanted.min(data / DATA_PER_LOG_BLOCK).min(self.demand.obtainable_blocks.unwrap_or(u64::MAX))
    }

    /// When the next step is due, unless something else comes first. It stops a step short, so that
    /// small changes of the data or the free space do not make it grow and shrink by turns.
    pub(super) fn next_stocking(&self) -> Option<Duration> {
        let zones = self.contents.reserved[File::Log].len();
        let is_due = !self.io.is_busy()
            && self.demand.obtainable_blocks.is_some()
            && self.space.available(File::Log) + STEP_ZONES <= STOCK_ZONES
            && (zones + 2 * STEP_ZONES) * self.zone_blocks() <= self.stocked_length()
            && !self.space.has_tasks(File::Log)
            && !self.space.cannot_grow(File::Log);
        is_due.then(|| self.last_awaited_commit + self.tuning.idle_commit_after)
    }
}
