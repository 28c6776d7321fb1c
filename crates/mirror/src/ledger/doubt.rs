//! Clears the doubt about writes that the peer turns out to have.
//!
//! A cut nearly always loses the confirmation of a write that is on both disks, and that the other
//! node has acknowledged. Copying its blocks would do more harm than waste: that node could be left
//! missing what its own clients wrote, and fail to read it after the next cut.

use std::ops::Range;

use twinvol_store::{BlockSet, Record, Set, SetOp};

use super::history::Base;
use crate::local::Local;
use crate::meeting::verdict::{Relation, Standing, relate};

/// The writes that put blocks in [`Set::Doubt`], for as long as nothing else has. It is not stored:
/// without it, the blocks are merely copied.
pub(crate) struct Unconfirmed {
    /// Both nodes gave the writes in this generation the same numbers.
    base: Option<Base>,
    writes: Vec<(u64, Range<u32>)>,
}

impl Local {
    /// Mirroring has ended. It began with no doubt.
    pub(crate) fn doubt_unconfirmed(&mut self) {
        let writes = self.contents().unconfirmed_writes().collect::<Vec<_>>();
        if !writes.is_empty() {
            self.unconfirmed = Some(Unconfirmed { base: self.ledger.history.base(), writes });
            self.store.log(Record::DoubtUnconfirmed);
        }
    }

    /// [`Self::note_peers_log`] follows in the same commit, and from then on gives away a backup of
    /// the peer that lacks these writes.
    pub(crate) fn clear_doubt(&mut self, ours: &Standing, theirs: &Standing) {
        if relate(&[ours.clone(), theirs.clone()]) != Relation::SameBase {
            return;
        }
        let unconfirmed = self.unconfirmed.take().filter(|u| u.base == ours.history.base());
        let Some(Unconfirmed { writes, .. }) = unconfirmed else { return };
        let (mut on_both, mut only_here) = (BlockSet::new(), BlockSet::new());
        for (number, blocks) in writes {
            let set = if number <= theirs.last_write { &mut on_both } else { &mut only_here };
            set.insert_range(blocks);
        }
        self.edit(Set::Doubt, SetOp::Subtract, on_both.without(&only_here));
    }
}
