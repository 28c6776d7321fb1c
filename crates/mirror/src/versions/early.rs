//! A replica may be ahead of its source, by *early* writes: those that the source has sent before its memo
//! named their commit. A start of the source may drop them. journal/early-writes.md has the argument.
//!
//! - None is confirmed until the source has named it, and this node durably knows that. So until then it is
//!   in flight, and shows nothing about the source's machine.
//! - Nothing else follows it in the feed until then, and no switch. So it is only ever at the replica's end.
//! - A meeting takes it back if the source has its volume, and lacks the write.

use std::ops::Range;

use twinvol_history::{Tip, WriteNumber};
use twinvol_memo::Unnamed;

use super::state::Versions;
use crate::api::Notice;
use crate::log::{Doubt, Early, Finding, blocks_of};
use crate::wire::{Instead, Lost};

/// 4 MiB. A meeting may have to send so many, and one commit to take them.
pub(crate) const MAX_EARLY_BLOCKS: u64 = 1024;

impl Versions {
    pub(crate) fn unnamed(&self) -> Option<Unnamed> {
        self.log.early().unnamed()
    }

    pub(crate) fn unnamed_writes(&self) -> usize {
        self.log.early().len()
    }

    pub(crate) fn has_room_for_early(&self, blocks: &Range<u32>) -> bool {
        self.log.early().blocks() + Early::weight(blocks) <= MAX_EARLY_BLOCKS
    }

    /// It has just gone into the replica.
    pub(crate) fn took_early(&mut self, write: WriteNumber, blocks: Range<u32>) {
        self.log.early_mut().push(write, blocks);
    }

    /// The source has named so many more of them. The next save of the memo says so, and the next commit.
    pub(crate) fn source_named(&mut self, writes: usize) {
        if let Some(last) = self.log.early_mut().name(writes) {
            self.memo_mut().hear_named(last);
        }
    }

    /// Their feed has ended.
    pub(crate) fn end_early(&mut self) {
        self.log.early_mut().end();
    }

    /// They count like the replica's other writes from now on.
    pub(super) fn forget_early(&mut self) {
        let writes = self.unnamed_writes();
        self.log.early_mut().name(writes);
    }

    /// A store has been opened that went down within a feed. It may not have heard of the last that were named,
    /// and were then confirmed. A memo that cannot tell leaves them all as evidence.
    pub(super) fn recover_early(&mut self) {
        let Some(unnamed) = self.unnamed().filter(|_| !self.log.early().has_ended()) else {
            return;
        };
        let named = self.memo().named_by_peer();
        let named = named.filter(|it| it.generation == unnamed.after.generation);
        let is_named = |write: WriteNumber| named.is_none_or(|it| write.count <= it.count);
        let writes = self.log.early().writes().take_while(|it| is_named(it.0)).count();
        self.log.early_mut().name(writes);
        self.end_early();
        self.demand_commit();
    }

    /// Those that the replica ends with.
    fn early_in_replica(&self) -> impl Iterator<Item = Doubt> {
        let ends_with = |last: WriteNumber| {
            self.replica_tip().is_some_and(|tip| tip.count_of(last.generation) == last.count)
        };
        let are_in = self.unnamed().is_some_and(|it| ends_with(it.last()));
        self.log.early().writes().filter(move |_| are_in).map(|(write_number, blocks)| Doubt {
            write_number,
            blocks,
            common: true,
            finding: Finding::None,
        })
    }

    /// The replica is about to be promoted. They are then in doubt, as a level follower's are after a cut.
    pub(super) fn take_early_as_doubt(&mut self) -> Vec<Doubt> {
        let doubt = self.early_in_replica().collect();
        self.forget_early();
        doubt
    }

    /// Those that the source with this tip has lost, if it has all else of the replica.
    pub(crate) fn lost_early(&self, peers_tip: &Tip) -> Option<Lost> {
        let lost = self.early_beyond(peers_tip);
        let tip = self.history.without(self.replica_tip()?, [lost.first()?.write_number]);
        self.history.contains(peers_tip, &tip).then(|| Lost { blocks: blocks_of(&lost), tip })
    }

    fn early_beyond(&self, tip: &Tip) -> Vec<Doubt> {
        self.early_in_replica().skip_while(|it| self.history.has(tip, it.write_number)).collect()
    }

    /// The replica gets the source's blocks in their place, for which there is room. It misses any others.
    pub(crate) fn take_back_early(&mut self, peers_tip: &Tip, instead: Instead) {
        let Some(Lost { blocks, tip }) = self.lost_early(peers_tip) else { return };
        let lost = self.early_beyond(peers_tip);
        let to = self.fillable_replica().expect("it has a tip");
        self.log.progress_mut().replica.iter_mut().for_each(|it| it.tip = tip.clone());
        self.add_missing(to, blocks.clone());
        for (block, data) in instead.data.into_iter().filter(|it| blocks.contains(it.0)) {
            self.fill(to, block, Ok(data));
        }
        self.fill_with_zeros(to, &instead.zeros.intersection(&blocks));
        self.add_missing(to, instead.newer.intersection(&blocks));
        self.log.cut_trail_before(lost[0].write_number);
        self.forget_early();
        self.save_progress();
        self.notices.push(Notice::TakenBack { writes: lost.len() });
    }
}
