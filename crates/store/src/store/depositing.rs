//! How missing blocks reach the disk: as [deposits](crate::deposits), or through the log. Either way a fetch
//! stays only a little ahead of the sweep, so that it never takes the room of the clients' writes.

use bytes::Bytes;

use super::Store;
use crate::contents::change::Change;
use crate::deposits::Deposits;
use crate::disk::File;
use crate::{BLOCK_BYTES, BlockSet, DepositId, Record, Set, SetOp, VersionId, Way};

/// In visits. If the sweep is further behind an import than that, the log takes the blocks, and so paces them.
const MOST_UNSETTLED: u64 = 4;
/// A crash makes a fetch repeat what is unsettled: a quarter of a visit, or 56 MiB.
const FETCHED_PER_VISIT: u64 = 4;
/// In visits: 1.75 GiB. So much of a fetch may wait in the log, beyond what a lap leaves there anyway.
const MOST_LOGGED: u64 = 8;
/// However busy the clients keep the sweep, a fetch gets one block of the log in so many.
const LEAST_SHARE: u64 = 5;

impl Store {
    /// Whether an import's blocks, which come in order from this one on, are better deposited than written.
    pub fn prefers_deposit(&mut self, version: VersionId, block: u32) -> bool {
        let is_worth_it = self.may_deposit(version, block) && !self.deposits.are_stuck;
        self.deposits.has_ended |= !is_worth_it;
        is_worth_it && self.deposits.count < MOST_UNSETTLED * self.tuning.paging.visit_moves as u64
    }

    fn may_deposit(&mut self, version: VersionId, block: u32) -> bool {
        if !self.deposits.are_open_to(version) {
            return false;
        }
        let may = self.contents.versions.is_whole(version)
            && self.deposits.are_worth_it(
                (version, block),
                self.sweep.pace.is_behind(),
                &self.contents,
                &self.tuning.paging,
            )
            && !(self.space.is_tight() || self.is_short_of_space() || self.failure.is_some());
        self.deposits.has_ended = !may;
        may
    }

    /// For so many missing blocks of a fetch, which come in order from this one on, and for which there is
    /// [`Room`](crate::Room). The owner must then take that way, or ask again before each poll.
    pub fn way_to_fetch(&mut self, version: VersionId, block: u32, blocks: usize) -> Way {
        // The clients' writes live on the last slots until the file has grown.
        let left = blocks as u64 + u64::from(self.tuning.growth_blocks);
        if self.space.is_growing(File::Blocks) && self.space.spare_slots() < left {
            return Way::Later;
        }
        if self.may_deposit(version, block) {
            let most = self.tuning.paging.visit_moves as u64 / FETCHED_PER_VISIT;
            self.deposits.has_ended = self.deposits.count >= most;
            return if self.deposits.has_ended { Way::Later } else { Way::Deposit };
        }
        if self.fetch_awaits_sweep() {
            self.demand.has_waiting_fetch = true;
            return Way::Later;
        }
        self.demand.fetch_owed_at = self.commits.end.block + LEAST_SHARE * blocks as u64;
        Way::Log
    }

    pub(super) fn fetch_awaits_sweep(&self) -> bool {
        let (pace, paging) = (&self.sweep.pace, &self.tuning.paging);
        let most = || {
            paging.log_blocks_for(self.contents.used_slots()) / 2
                + MOST_LOGGED * paging.visit_moves as u64
        };
        self.commits.end.block < self.demand.fetch_owed_at
            && (pace.is_nearly_pressed() || self.contents.recent.counts.puts > most())
            && self.is_making_room()
    }

    /// Begins to write blocks that the version is missing, and for which there is [`Room`](crate::Room).
    /// The owner must then call [`Self::settle_deposits`] before each poll, or the sweep stands still.
    pub fn deposit(&mut self, version: VersionId, blocks: Vec<(u32, Bytes)>) -> DepositId {
        let missing = self.contents.set(Set::Missing(version));
        assert!(self.contents.versions.is_whole(version));
        assert!(blocks.iter().all(|it| missing.contains(it.0) && it.1.len() == BLOCK_BYTES));
        self.deposits.add((version, self.commits.logged), blocks, &mut self.space, &mut self.io)
    }

    /// The disk is ready for more.
    pub fn has_taken(&self, deposit: DepositId) -> bool {
        self.deposits.has_taken(deposit)
    }

    /// Returns deposited blocks that count as written from now on, as with [`Mark::Fetched`](crate::Mark).
    pub fn settle_deposits(&mut self) -> Option<(VersionId, BlockSet)> {
        let series = self.deposits.series.filter(|_| !self.has_large_batch())?;
        let (ended, entered) = self.sweep.settle(series, self.commits.end.block + 1)?;
        self.deposits.count -= entered.len();
        self.deposits.blocks.subtract(&entered);
        (self.deposits.unsettled_since, self.demand.is_sweep_refused) = (None, false);
        let result = self.end_visit(ended);
        self.fail_on(result.clone());
        result.ok()?;
        let blocks = entered.intersection(self.contents.set(Set::Missing(series.version)));
        for set in Set::ENDED_BY_WRITES.map(|it| it(series.version)) {
            let blocks = blocks.intersection(self.contents.set(set));
            if !blocks.is_empty() {
                self.change(&Change::Owners(Record::Edit { set, op: SetOp::Subtract, blocks }));
            }
        }
        self.demand_commit();
        Some((series.version, blocks))
    }

    /// The version has been given this block, but misses it until that is settled.
    pub fn is_deposited(&self, version: VersionId, block: u32) -> bool {
        self.has_deposits_for(version) && self.deposits.blocks.contains(block)
    }

    /// Grows whenever deposits are dropped. Their blocks stay missing, and must be fetched again.
    pub fn forfeits(&self) -> u64 {
        self.deposits.forfeits
    }

    /// The version whose deposits are being settled, unless that has stood still for a second.
    pub fn depositor(&self) -> Option<VersionId> {
        let Deposits { series, count, are_stuck, .. } = self.deposits;
        series.filter(|_| count > 0 && !are_stuck && self.failure.is_none()).map(|it| it.version)
    }

    pub fn has_deposits_for(&self, version: VersionId) -> bool {
        self.deposits.series.is_some_and(|it| it.version == version)
    }

    /// No more come for this version. True while some have yet to be settled.
    pub fn hasten_deposits(&mut self, version: VersionId) -> bool {
        let are_due = self.has_deposits_for(version) && self.deposits.count > 0;
        self.deposits.has_ended |= are_due;
        are_due
    }

    /// The fetch is over, so what has yet to be settled never will be.
    pub fn end_deposits(&mut self) {
        self.deposits.forfeit(&mut self.space);
    }
}
