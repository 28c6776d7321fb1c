//! How many of a feed's writes this node's disk has.

use std::collections::VecDeque;

use twinvol_store::Ticket;

use crate::versions::Versions;

/// The count as of each commit that is not durable yet.
#[derive(Default)]
pub(super) struct Syncing(VecDeque<(Ticket, u64)>);

impl Syncing {
    pub(super) fn logged(&mut self, versions: &Versions, count: u64) {
        self.0.pop_back_if(|(ticket, _)| *ticket == versions.ticket());
        self.0.push_back((versions.ticket(), count));
    }

    /// The count that has become durable since the last call, if any.
    pub(super) fn take_durable(&mut self, versions: &Versions) -> Option<u64> {
        let synced =
            std::iter::from_fn(|| self.0.pop_front_if(|(ticket, _)| versions.is_durable(*ticket)));
        synced.last().map(|(_, count)| count)
    }
}
