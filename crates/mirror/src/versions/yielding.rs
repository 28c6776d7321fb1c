//! A replica that gives way to this node's own writes, a slice at a time.
//!
//! Each slice goes as soon as the peer has read it, and is then missing like one that never arrived.
//! Only so much goes as keeps the reserve free, since nothing can go in a cut.

use twinvol_history::Tip;
use twinvol_store::{BLOCK_BYTES, BlockSet, Mark, Record, Set, SetOp};

use super::progress::{Finding, Replica};
use super::space::Yielding;
use super::state::Versions;
use crate::api::{Act, Notice};

impl Versions {
    pub(crate) fn replica_is_within(&self, peers_tip: &Tip) -> bool {
        self.replica_tip().is_some_and(|tip| self.history.contains(peers_tip, tip))
    }

    fn blocks_short_of_reserve(&self) -> i64 {
        let bytes = self.space.reserve_bytes.saturating_sub(self.free_bytes());
        (bytes / BLOCK_BYTES as u64).cast_signed()
    }

    fn take_yielding(&mut self) -> Option<Yielding> {
        let (known, replica) = (self.space.yielding.take(), self.replica()?);
        Some(known.filter(|it| it.replica == replica).unwrap_or_else(|| {
            let surroundings = self.changed().clone().without(self.set(Set::Changed(replica)));
            let unvisited = [surroundings, (0..self.volume_blocks).into()];
            Yielding { replica, unvisited, owed_blocks: 0, is_announced: false }
        }))
    }

    /// A write has found no room.
    pub(crate) fn want_replicas_room(&mut self) {
        let owed_blocks = self.blocks_short_of_reserve();
        self.space.yielding = self.take_yielding().map(|it| Yielding { owed_blocks, ..it });
    }

    /// Whether more of it should go, although no write is waiting.
    pub(crate) fn replica_owes_room(&self) -> bool {
        let owes = |it: &Yielding| it.owed_blocks > 0 && self.replica() == Some(it.replica);
        self.space.yielding.as_ref().is_some_and(owes) && self.blocks_short_of_reserve() > 0
    }

    /// Some of the blocks in which it holds room. Empty if none are found yet, and `None` if there are none.
    pub(crate) fn slice_of_replica(&mut self, most: u64) -> Option<BlockSet> {
        let mut it = self.take_yielding()?;
        let none = BlockSet::new();
        let kept = [self.set(Set::Changed(it.replica)), &none];
        let next = it.unvisited.iter_mut().zip(kept).find(|(left, _)| !left.is_empty());
        let slice = next.map(|(left, kept)| {
            let found = self.take_own_data(it.replica, left, kept).unwrap_or_default();
            left.union_with(&found);
            found.iter().zip(0..most).map(|(block, _)| block).collect()
        });
        self.space.yielding = Some(it);
        slice
    }

    /// But not if they were all found in flight. The peer would take them for acknowledged once they are missed.
    fn watch_replicas_writes(&mut self, blocks: u64) {
        let Replica { tip, doubt, .. } = self.progress.replica.clone().expect("the caller saw it");
        let in_flight = doubt.iter().filter(|it| it.finding != Finding::None);
        if self.first_beyond(&tip, self.tip(), in_flight).is_some() {
            self.memo_mut().hear_peers_watermark(&tip, blocks);
            self.save_memo();
        }
    }

    /// The peer has just read these blocks, and knows that this disk takes none of its writes.
    /// Without any, the replica holds no more data, and ends.
    pub(crate) fn give_up_replica(&mut self, peers_tip: &Tip, slice: Option<BlockSet>) {
        assert!(self.replica_is_within(peers_tip), "nothing is dropped without proof");
        let mut it = self.take_yielding().expect("it was just seen");
        let version = it.replica;
        if !std::mem::replace(&mut it.is_announced, true) {
            let blocks = self.set(Set::Changed(version)).len();
            self.watch_replicas_writes(blocks);
            self.audit(Act::ReplicaGivenUp { blocks });
            self.notices.push(Notice::ReplicaGivenUp { blocks });
        }
        let Some(blocks) = slice else {
            self.progress.replica = None;
            self.save_progress();
            return self.store.log(Record::Drop(version));
        };
        it.unvisited.iter_mut().for_each(|left| left.subtract(&blocks));
        it.owed_blocks -= blocks.len().cast_signed();
        self.space.yielding = Some(it);
        self.zero(version, blocks.clone(), Mark::Fetched);
        self.edit(Set::Missing(version), SetOp::Union, blocks.clone());
        self.edit(Set::Unknown(version), SetOp::Union, blocks);
    }
}
