//! *Doubt*: the blocks of mirrored writes that the peer had not confirmed when mirroring ended.
//! They may be on one disk or on both, so the next resync copies them, unless the peer turns out to
//! have them.
//!
//! That exception matters. A cut nearly always loses the confirmation of a write that is on both
//! disks, and that the other node has acknowledged. Copying its blocks would leave that node
//! missing what its own clients wrote, and it could fail to read them after the next cut.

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
    /// Mirroring has ended. A session begins with no doubt, so these writes account for all of it.
    pub(crate) fn doubt_unconfirmed(&mut self) {
        let writes = self.contents().unconfirmed_writes().collect::<Vec<_>>();
        if !writes.is_empty() {
            self.unconfirmed = Some(Unconfirmed { base: self.ledger.history.base(), writes });
            self.store.log(Record::DoubtUnconfirmed);
        }
    }

    /// Takes the writes that the peer's log reaches out of doubt. That is safe even if the peer is
    /// later restored from a backup without them: [`Self::note_peers_log`] follows in the same
    /// commit, and makes such a backup count as old.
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
