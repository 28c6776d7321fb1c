//! A discard spares holes, but the peer may have an older write there, which was never answered.
//!
//! So this disk remembers where it has spared any. The peer's next hello names its unanswered writes,
//! and where the two meet, the discard counts as written after all.

use std::ops::Range;

use twinvol_history::WriteNumber;
use twinvol_store::BlockSet;

use super::notes::{self, SPARED};
use super::state::Versions;
use crate::api::MAX_REQUEST_BLOCKS;
use crate::durability::Logged;
use crate::log::Doubt;

/// Beyond these, one range stands for all. An unanswered write in a gap then gives way too, as any may.
const MOST_RANGES: usize = 64;

fn coarse_union(one: &BlockSet, other: &BlockSet) -> BlockSet {
    let mut both = one.clone();
    both.union_with(other);
    match both.first().zip(both.last()) {
        Some((first, last)) if both.ranges().nth(MOST_RANGES).is_some() => (first..last + 1).into(),
        _ => both,
    }
}

impl Versions {
    /// The writes in doubt that may yet put data into the peer's volume. A longer one is a trim.
    pub(crate) fn unanswered(&self) -> impl Iterator<Item = &Doubt> {
        self.doubt().iter().filter(|it| it.common && it.blocks.len() <= MAX_REQUEST_BLOCKS + 1)
    }

    fn spared(&self) -> BlockSet {
        let ranges: Vec<Range<u32>> =
            notes::load_or_default(self.contents(), SPARED).unwrap_or_default();
        let mut spared = BlockSet::new();
        ranges.into_iter().for_each(|range| spared.insert_range(range));
        spared
    }

    /// A discard is being made alone, and leaves these blocks unmarked.
    pub(crate) fn note_spared(&mut self, blocks: BlockSet) {
        self.spared_since_level = coarse_union(&self.spared_since_level, &blocks);
        let spared = self.spared();
        let new = blocks.without(&spared);
        if !new.is_empty() {
            let ranges = Vec::from_iter(coarse_union(&spared, &new).ranges());
            notes::save(self.log.store_mut(), SPARED, &ranges);
        }
    }

    /// Where the peer's late writes must give way although no mark says so. It outlasts a meeting, since
    /// the peer may not have heard that one's hello.
    pub(crate) fn spared_since_level(&self) -> BlockSet {
        coarse_union(&self.spared_since_level, &self.spared())
    }

    pub(crate) fn forget_spared_since_level(&mut self) {
        if !self.spared_since_level.is_empty() {
            self.spared_since_level = BlockSet::new();
        }
    }

    /// Due before any write is mirrored, since that one is newer than the discards.
    pub(crate) fn forget_spared(&mut self) {
        if !self.contents().note(SPARED).is_empty() {
            notes::remove(self.log.store_mut(), SPARED);
        }
    }

    /// A meeting shows that the peer has unanswered writes in these blocks, which this volume lacks.
    /// Returns the number of the discards that count because of that.
    pub(crate) fn outrank_unanswered(&mut self, blocks: BlockSet) -> Option<WriteNumber> {
        let outranked = self.spared().intersection(&blocks);
        self.peers_unanswered = blocks;
        self.spared_since_level = self.spared_since_level();
        self.forget_spared();
        if self.is_suspect() || self.ledger.empty {
            return None;
        }
        outranked.ranges().fold(None, |_, blocks| {
            let write_number = self.mark_alone(blocks, false);
            self.logged(Logged::Lone(write_number));
            Some(write_number)
        })
    }

    /// As the last meeting has shown them, until its session ends.
    pub(crate) fn peers_unanswered(&self, blocks: Range<u32>) -> BlockSet {
        self.peers_unanswered.within(blocks)
    }

    pub(crate) fn forget_peers_unanswered(&mut self) {
        self.peers_unanswered = BlockSet::new();
    }
}
