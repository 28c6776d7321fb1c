//! A discard marks only the blocks that it changes. Otherwise the weekly `fstrim`, in a cut, would have
//! all free space count as written by this side, and as on one disk only.
//!
//! Write-zeroes marks its whole range, since its client relies on those zeros, and a merge must not
//! put the other side's data there unnoticed.

use twinvol_store::{BlockSet, Set};

use super::write::Write;
use crate::change::{Body, Change, MAX_PIECES};
use crate::versions::Versions;

impl Write {
    /// If so, all of its blocks must be loaded before it is applied.
    pub(super) fn spares_holes(&self, versions: &Versions, is_alone: bool) -> bool {
        let is_discard = matches!(self.span.body, Body::Holes(_));
        // One that is tried again marks all, since the peer may have its first try.
        if !is_discard || self.is_again {
            return false;
        }
        // The follower makes its change of the span by itself, and neither node marks it.
        is_alone || (self.origin.client().is_some() && !versions.changed().is_empty())
    }

    pub(super) fn spare_holes(&self, change: &mut Change, versions: &mut Versions, is_alone: bool) {
        if !self.spares_holes(versions, is_alone) {
            return;
        }
        let is_own = self.origin.client().is_some();
        let most_pieces = if is_alone { usize::MAX } else { MAX_PIECES };
        let (volume, blocks) = (versions.volume(), change.blocks());
        let mut marked = versions.data_in_volume(blocks.clone()).expect("they have been loaded");
        marked.union_with(&versions.set(Set::Unknown(volume)).within(blocks.clone()));
        // The peer may lack the write that made such a hole.
        versions.doubt().iter().for_each(|write| marked.insert_range(write.blocks.clone()));
        marked.union_with(&versions.peers_unanswered(blocks.clone()));
        // A guest's memo names each of its writes, and only one with a mark has a number.
        if !is_own {
            marked.insert(blocks.start);
        }
        change.mark_zeros_only_in(&marked, most_pieces);
        if is_alone && is_own {
            versions.note_spared(BlockSet::from(blocks).without(&marked));
        }
    }
}
