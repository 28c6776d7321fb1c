//! A hole never replaces readable data without a copy of it.
//!
//! The newest write to such a block may never be readable. The older data is then all that is left, and a
//! database's page holds many sales. Its copy has those blocks alone, as a copy of writes in flight has.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::{Buf, Bytes};
use twinvol_store::{BLOCK_BYTES, BlockSet, Mark, Record, Room, Set, SetOp, VersionId};

use super::catalogue::Listing;
use super::hole_keepers::Holder;
use super::notes::{self, HOLDER, OLDER_BLOCKS};
use super::state::Versions;

/// The salt of such a copy. Other copies of single blocks have 0, and every release passes a salt on.
const UNDER_HOLES: u32 = 1;
/// A hole in the replica that is mended within this needs no copy. A switch waits about as long.
const PASSING: Duration = Duration::from_secs(20);
/// Of [`OLDER_BLOCKS`]: a block's number, and its data.
const ENTRY_BYTES: usize = size_of::<u32>() + BLOCK_BYTES;

impl Listing {
    pub(super) fn is_under_holes(&self) -> bool {
        self.doubt && self.salt == UNDER_HOLES
    }
}

impl Versions {
    /// `old` was the volume until the switch in this commit, and is about to be dropped.
    pub(super) fn keep_under_holes(&mut self, old: VersionId) {
        let new = self.volume();
        let mut blocks = self.set(Set::Lost(new)).clone().without(self.set(Set::Lost(old)));
        // Zeros need no copy, nor does the very block that cannot be read. If the map says "later", all are kept.
        if let [Some(olds), Some(news)] = [old, new].map(|it| self.map().slots_among(it, &blocks)) {
            let news = BTreeMap::from_iter(news);
            let is_older = |(block, entry): &(_, _)| news.get(block) != Some(entry);
            blocks = olds.into_iter().filter(is_older).map(|(block, _)| block).collect();
        }
        self.copy_under_holes(old, blocks);
    }

    /// The replica has an earlier write of the peer's in this block, and is about to get a hole there.
    pub(super) fn hold_under_hole(&mut self, replica: VersionId, block: u32) {
        let holder = self.holder.take().map(|it| it.version);
        let version = holder.unwrap_or_else(|| self.log.store_mut().branch(replica));
        if holder.is_none() {
            notes::save(self.log.store_mut(), HOLDER, &version);
        }
        self.share(replica, version, (block..block + 1).into());
        self.edit(Set::Changed(version), SetOp::Union, (block..block + 1).into());
        self.holder = Some(Holder { version, awaits: Some((replica, self.now + PASSING)) });
    }

    /// If not, [`Self::review_under_holes`] would do nothing.
    pub(super) fn has_blocks_under_holes(&self) -> bool {
        self.holder.is_some() || !self.contents().note(OLDER_BLOCKS).is_empty()
    }

    pub(super) fn review_under_holes(&mut self) {
        self.keep_under_last_commits();
        let Some(&Holder { version, awaits }) = self.holder.as_ref() else { return };
        let mut blocks = self.set(Set::Changed(version)).clone();
        if let Some((replica, until)) = awaits.filter(|it| self.contents().has(it.0)) {
            blocks = blocks.intersection(self.set(Set::Lost(replica)));
            if !blocks.is_empty() && self.now < until && self.replica() == Some(replica) {
                return;
            }
        }
        self.holder = None;
        notes::remove(self.log.store_mut(), HOLDER);
        // `empty` drops it, once the peer can read all of those blocks.
        if self.contents().has(version) {
            self.make_excerpt(
                version,
                blocks,
                self.ledger.peer.clone().unwrap_or_default(),
                UNDER_HOLES,
            );
            self.log.append(Record::Drop(version));
        }
    }

    /// Makes a copy of what a start has noted, once there is room.
    fn keep_under_last_commits(&mut self) {
        let count = self.contents().note(OLDER_BLOCKS).len() / ENTRY_BYTES;
        if count == 0 || self.log.store_mut().room(count) != Room::Yes {
            return;
        }
        let volume = self.volume();
        let (branch, mut blocks) = (self.log.store_mut().branch(volume), BlockSet::new());
        let mut entries = Bytes::copy_from_slice(self.contents().note(OLDER_BLOCKS));
        notes::remove(self.log.store_mut(), OLDER_BLOCKS);
        for _ in 0..count {
            let (block, data) = (entries.get_u32_le(), entries.split_to(BLOCK_BYTES));
            self.log.store_mut().write_to_slot(branch, block, data, Mark::Fetched);
            blocks.insert_range(block..block + 1);
        }
        self.copy_under_holes(branch, blocks);
        self.log.append(Record::Drop(branch));
    }

    fn copy_under_holes(&mut self, from: VersionId, blocks: BlockSet) {
        self.make_excerpt(from, blocks, self.ledger.identity.node.clone(), UNDER_HOLES);
    }
}
