//! The data of a resync's batches. That of a long one goes past the log, as the store's deposits. It stays
//! missing until those are settled, as if it had arrived only then.
//!
//! A meeting must find each version as the hello describes it. So after a cut the node settles what it has
//! before it takes a new link, or each flap would undo some of the fetch.

use bytes::Bytes;
use twinvol_store::{DepositId, Set, VersionId, Way};

use super::fetching::Fillable;
use super::state::Versions;

impl Versions {
    /// It is missing, and has not arrived either.
    pub(crate) fn awaits_block(&self, to: Fillable, block: u32) -> bool {
        self.set(Set::Missing(to.version())).contains(block)
            && !self.store().is_deposited(to.version(), block)
    }

    /// For blocks that are awaited, and for which there is room.
    pub(crate) fn way_to_fetch(&mut self, to: Fillable, data: &[(u32, Bytes)]) -> Way {
        let (version, Some(&(first, _))) = (self.checked(to), data.first()) else {
            return Way::Log;
        };
        if self.fetch_awaits_room() {
            return Way::Later;
        }
        self.log.store_mut().way_to_fetch(version, first, data.len())
    }

    pub(crate) fn fill_past_log(&mut self, to: Fillable, data: Vec<(u32, Bytes)>) -> DepositId {
        let version = self.checked(to);
        self.log.store_mut().deposit(version, data)
    }

    /// An import's, or a fetch's.
    pub(crate) fn settle_deposits(&mut self, has_link: bool) {
        if let Some(version) = self.fetch_with_deposits().filter(|_| !has_link) {
            self.log.store_mut().hasten_deposits(version);
        }
        if let Some((version, blocks)) = self.log.store_mut().settle_deposits() {
            assert_ne!(version, self.volume(), "rule 1: fetching never touches the volume");
            if self.is_anything_touched() {
                blocks.ranges().for_each(|run| self.touch(version, run, true));
            }
            let holds_room = self.space.frozen.get_mut(&version).into_iter().flatten();
            holds_room.for_each(|it| it.union_with(&blocks));
        }
    }

    fn fetch_with_deposits(&self) -> Option<VersionId> {
        self.store()
            .depositor()
            .filter(|&it| self.drafting.as_ref().is_none_or(|d| d.version != it))
    }

    /// Some of what the last link brought has yet to be settled, and soon will be.
    pub(crate) fn is_settling_fetch(&self) -> bool {
        self.fetch_with_deposits().is_some()
    }

    /// Before a hello is made. An import outlasts the link.
    pub(crate) fn end_fetch(&mut self) {
        if self.drafting.as_ref().is_none_or(|it| !self.store().has_deposits_for(it.version)) {
            self.log.store_mut().end_deposits();
        }
    }
}
