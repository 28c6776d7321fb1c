//! How many of a feed's writes each disk has, and how many of those this node's memo names.
//!
//! A node *confirms* a write only once its memo has been saved after it. Its data disk alone could not
//! show later that the commit had finished, nor that the disk has gone back since.

use std::collections::VecDeque;

use twinvol_store::Ticket;

use crate::versions::Versions;

/// How far the peer has come with a feed's writes.
#[derive(Clone, Copy, Default)]
pub(crate) struct OnPeer {
    /// Its disk has so many.
    pub(crate) durable: u64,
    /// Its memo does too, or is late.
    pub(crate) confirmed: u64,
}

#[derive(Default)]
pub(super) struct Syncing {
    /// The count as of each commit that is not durable yet.
    commits: VecDeque<(Ticket, u64)>,
    durable: u64,
    /// The count as of each save of the memo that is under way, and the last of them.
    saves: VecDeque<(u64, u64)>,
    noting: u64,
}

impl Syncing {
    pub(super) fn logged(&mut self, versions: &Versions, count: u64) {
        self.commits.pop_back_if(|(ticket, _)| *ticket == versions.ticket());
        self.commits.push_back((versions.ticket(), count));
    }

    /// The count that has become durable since the last call, if any.
    pub(super) fn take_durable(&mut self, versions: &Versions) -> Option<u64> {
        let is_durable = |(ticket, _): &mut (Ticket, u64)| versions.is_durable(*ticket);
        let (_, count) = std::iter::from_fn(|| self.commits.pop_front_if(is_durable)).last()?;
        self.durable = count;
        Some(count)
    }

    /// The count that this node can confirm, if that has grown. The memo takes a write in the turn in
    /// which both disks are known to have it, so the two nodes save theirs at the same time.
    pub(super) fn take_noted(&mut self, versions: &mut Versions, on_peer: OnPeer) -> Option<u64> {
        let on_both = self.durable.min(on_peer.durable);
        if on_both > self.noting {
            self.noting = on_both;
            self.saves.push_back((versions.save_watermark(), on_both));
        }
        let is_saved = |(save, _): &mut (u64, u64)| versions.need_not_wait_for(*save);
        std::iter::from_fn(|| self.saves.pop_front_if(is_saved)).last().map(|(_, count)| count)
    }
}
