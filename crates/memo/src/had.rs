//! The memo's first tip. A lone write's reply does not wait for a save that has it in the watermark, but
//! only for one which says that this node's disk has *had* the write, or which carries its commit.
//! After a crash it counts as acknowledged.
//!
//! Release 0.2.0 did that for mirrored writes too. One that its memo has left is *unsure*, since its
//! reply also took the peer. A disk that lacks it is outdated, and the next meeting shows whether the
//! peer has had it too. If not, nobody was told of it, and nothing is lost. But a peer that has been
//! down may have been restored to just before it, so that is a possible loss.

use twinvol_history::{Tip, WriteNumber};

use crate::keeper::Keeper;
use crate::memo::Digest;

impl dyn Keeper {
    pub fn unsure(&self) -> &Tip {
        &self.memo().unsure
    }

    /// The volume lacks some write that the memo names, and the peer is known to have had these.
    /// `may_have_had_more`: its files may be a backup. `was_down`: its whole machine may have gone back, with no sign.
    /// `in_flight`: a meeting has shown that the peer lacked these. Its replica may have heard of them since.
    pub fn settle_unsure(
        &mut self,
        peer_had: &Tip,
        in_flight: &[WriteNumber],
        may_have_had_more: bool,
        was_down: bool,
    ) {
        let unsure = std::mem::take(&mut self.memo_mut().unsure);
        let vouches = !may_have_had_more && self.history().contains(peer_had, &self.watermark());
        let peer_had = self.history().unfolded(peer_had).union(peer_had);
        let on_both = unsure.write_numbers().map(|write| match vouches {
            true => {
                let lacked = in_flight.iter().filter(|it| it.generation == write.generation);
                let had = write.count.min(peer_had.count_of(write.generation));
                let count = lacked.map(|it| it.count.saturating_sub(1)).fold(had, u64::min);
                WriteNumber { count, ..write }
            }
            false => write,
        });
        let watermark = self.watermark().union(&on_both.filter(|it| it.count > 0).collect());
        let dropped = self.nowhere(&unsure, &[&watermark]).write_numbers().next_back();
        self.set_watermark_on_peer(watermark);
        if let Some(write) = dropped.filter(|_| was_down) {
            self.may_miss(write, Digest::default());
        }
        self.raise_watermark_to_settled();
    }

    /// A meeting of both disks has put those that the peer has had into the watermark. The others
    /// stay unsure, since the peer may have had them and gone back.
    pub fn forget_settled_unsure(&mut self) {
        let left = self.history().lacking(&self.watermark(), self.unsure());
        let is_here = |&it: &WriteNumber| self.history().has(self.tip(), it);
        self.memo_mut().unsure = left.write_numbers().filter(is_here).collect();
    }
}
