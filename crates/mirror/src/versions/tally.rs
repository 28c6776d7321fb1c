//! Nothing is given up for a fetch unless that makes enough room.
//!
//! Snapshots share their blocks with each other and with the copies, so only a walk through the map can tell how much
//! they hold. It counts each slot once, for the last version to let go of it.

use std::time::Duration;

use twinvol_store::{BLOCK_BYTES, BlockSet, VersionId};

use super::room::{MayGo, WORTH_ANOTHER_LOOK};
use super::state::Versions;

/// A count that finds too little is repeated, but takes no more than this part of the time.
pub(super) const PART_OF_THE_TIME: u32 = 20;

pub(super) struct Tally {
    began: Duration,
    /// The versions that may be given up, and how many of them have been counted.
    order: Vec<VersionId>,
    counted: usize,
    /// Of the next.
    left: BlockSet,
    blocks: u64,
}

impl Versions {
    /// Those besides the volume that stay.
    pub(super) fn kept_versions(&self, may_go: MayGo) -> Vec<VersionId> {
        let dispensable = self.in_order_of_giving_up(may_go);
        let all = self.contents().versions().into_iter();
        all.filter(|it| *it != self.volume() && !dispensable.contains(it)).collect()
    }

    pub(super) fn peers_lone_blocks(&self) -> u64 {
        self.memo().expected().and_then(|it| it.blocks).unwrap_or(0)
    }

    /// Takes one step of the count. The last one's room must have come back first, or they would all go.
    pub(super) fn would_dropping_help(&mut self, may_go: MayGo) -> bool {
        // The peer sells on, and the fetch grows with that.
        let since = self.peers_lone_blocks().saturating_sub(self.space.peers_blocks);
        let wanted =
            self.space.wanted_bytes.saturating_add(since.saturating_mul(BLOCK_BYTES as u64));
        let lacking = wanted.saturating_sub(self.free_bytes());
        let mut order = self.in_order_of_giving_up(may_go);
        order.retain(|&it| self.contents().has(it));
        let all = || BlockSet::from(0..self.volume_blocks);
        let mut tally = match self.space.tally.take().filter(|it| it.order == order) {
            Some(tally) => tally,
            None if self.now < self.space.next_tally => return false,
            None => {
                self.space.next_tally = self.now + WORTH_ANOTHER_LOOK;
                if self.contents().is_freeing() || self.frozen_bytes() < lacking {
                    return false;
                }
                Tally { began: self.now, order, counted: 0, left: all(), blocks: 0 }
            }
        };
        let Some((&version, later)) = tally.order[tally.counted..].split_first() else {
            self.space.next_tally =
                self.now + WORTH_ANOTHER_LOOK.max((self.now - tally.began) * PART_OF_THE_TIME);
            return false;
        };
        let others = [&self.kept_versions(may_go), later].concat();
        if let Some(own) = self.take_own_data(version, &others, &mut tally.left) {
            tally.blocks += own.len();
            if tally.left.is_empty() {
                (tally.counted, tally.left) = (tally.counted + 1, all());
                self.goes_on.set(true);
            }
        }
        let is_enough = tally.blocks * BLOCK_BYTES as u64 >= lacking;
        self.space.tally = Some(tally);
        is_enough
    }
}
