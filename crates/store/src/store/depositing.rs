//! What the owner can ask about [deposits](crate::deposits).

use bytes::Bytes;

use super::Store;
use crate::contents::change::Change;
use crate::{BLOCK_BYTES, BlockSet, DepositId, Record, Set, SetOp, VersionId};

/// In visits. If the sweep is further behind than that, the log takes the blocks, and so paces them.
const MOST_UNSETTLED: u64 = 4;

impl Store {
    /// Whether missing blocks that come in order, from this one on, are better deposited than written.
    pub fn prefers_deposit(&mut self, version: VersionId, block: u32) -> bool {
        let paging = &self.tuning.paging;
        self.deposits.are_worth_it(version, block, &self.contents, paging)
            && self.deposits.series.is_none_or(|it| it.version == version)
            && self.deposits.count < MOST_UNSETTLED * paging.visit_moves as u64
            && !(self.space.is_tight() || self.is_short_of_space() || self.failure.is_some())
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
