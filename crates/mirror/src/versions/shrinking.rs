//! A copy that gives up its surroundings for room, and gets them back.

use twinvol_store::{BLOCK_BYTES, BlockSet, Record, Room, Set, SetOp, VersionId};

use super::catalogue::Copy;
use super::fetching::Scratch;
use super::space::{Offer, Remedy, Shrinking};
use super::state::{BRIEFLY, Versions};
use crate::api::{Act, CopyId, Notice};

impl Versions {
    /// A copy gives up its *surroundings*, the blocks outside its map, if the volume has every write
    /// of the version from which that map counts. It does so a slice at a time, since there may be
    /// terabytes of them.
    ///
    /// No file system or database can be read without its surroundings, and two equal disks fill up
    /// together, perhaps in a cut. So the first node always keeps them, and the second gives them up
    /// only if the first is known to have the copy, and has told of no damaged block. While they are
    /// linked, the first also reads each slice before it goes.
    pub(super) fn shrinkable_copy(&self) -> Option<(CopyId, VersionId)> {
        let is_second =
            self.ledger.peer.as_ref().is_some_and(|peer| *peer < self.ledger.identity.node);
        if !is_second {
            return None;
        }
        let copies = self.copies_kept_by_peer().filter(|it| !it.lacks_map);
        let proved = copies.filter(|it| self.history.contains(self.tip(), &it.listing.base));
        let mut proved = proved.filter_map(|it| Some((it.listing.id, it.version?)));
        proved
            .find(|(_, it)| self.space.shrinking.get(it).is_none_or(|it| !it.unvisited.is_empty()))
    }

    fn copies_kept_by_peer(&self) -> impl Iterator<Item = &Copy> {
        let is_sound = !self.ledger.peers_disk_is_out && self.memo().peers_holes() == 0;
        let copies = self.catalogue.ordinary().filter(move |_| is_sound);
        copies.filter(|it| self.memo().is_on_peer(it.listing.id))
    }

    pub(crate) fn is_shrunk(&self, version: VersionId) -> bool {
        self.space.shrinking.contains_key(&version)
    }

    /// At a start.
    pub(super) fn resume_shrinking(&mut self) {
        let shrunk = self.catalogue.ordinary().filter_map(|copy| {
            copy.version.filter(|&it| copy.is_shrunk || self.contents().is_shrunk(it))
        });
        Vec::from_iter(shrunk).into_iter().for_each(|version| self.note_shrinking(version));
    }

    fn note_shrinking(&mut self, version: VersionId) {
        let unvisited = (0..self.volume_blocks).into();
        self.space.shrinking.insert(version, Shrinking { unvisited, ..Shrinking::default() });
    }

    /// False if no copy has anything left to give up.
    pub(super) fn shrink_a_copy(&mut self) -> bool {
        let Some((id, version)) = self.shrinkable_copy() else {
            return self.space.shrinking.values().any(|it| !it.overwritten.is_empty());
        };
        if !self.is_shrunk(version) {
            self.audit(Act::GivenUp { copy: id.to_string() });
            self.notices.push(Notice::SurroundingsGivenUp { id: id.to_string() });
            self.catalogue.change(&mut self.store, id, |copy| copy.is_shrunk = true);
            self.note_shrinking(version);
            self.stop_fetching_surroundings(version);
        }
        if !self.give_up_slice(id, version, |it| &mut it.unvisited) {
            self.space.awaits_map = Some(Remedy::ShrinkCopy);
        }
        true
    }

    fn stop_fetching_surroundings(&mut self, version: VersionId) {
        if self.set(Set::Missing(version)).is_empty() {
            return;
        }
        for (set, op, with) in [
            (BRIEFLY, SetOp::Assign, Set::Missing(version)),
            (BRIEFLY, SetOp::Subtract, Set::Changed(version)),
            (Set::Missing(version), SetOp::Subtract, BRIEFLY),
            (Set::Unknown(version), SetOp::Union, BRIEFLY),
        ] {
            self.store.log(Record::Combine { set, op, with });
        }
        self.clear(BRIEFLY);
    }

    /// A shrunk copy keeps nothing that the volume overwrites, or each write would take more room.
    /// But it does while there is room, or a snapshot to drop first, or the peer may lack some of the copy.
    pub(super) fn give_up_overwritten(&mut self) {
        if self.space.shrinking.is_empty() {
            return;
        }
        self.space.shrinking.retain(|&it, _| self.store.contents().has(it));
        let may_ask_again =
            |it: &&mut Shrinking| self.space.keeper_can_be_asked && self.now >= it.withheld.1;
        for it in self.space.shrinking.values_mut().filter(may_ask_again) {
            it.unvisited.union_with(&std::mem::take(&mut it.withheld.0));
        }
        let due = self.space.shrinking.iter().filter(|(_, it)| !it.overwritten.is_empty());
        let has_frozen = self.space.frozen.keys().any(|&it| self.contents().has(it));
        let is_needed = self.is_nearly_full() && !has_frozen;
        for version in Vec::from_iter(due.map(|(&version, _)| version)) {
            let copy = self.copies_kept_by_peer().find(|it| it.version == Some(version));
            if let Some(id) = copy.filter(|_| is_needed).map(|it| it.listing.id) {
                self.give_up_slice(id, version, |it| &mut it.overwritten);
            } else if let Some(it) = self.space.shrinking.get_mut(&version) {
                it.unvisited.union_with(&std::mem::take(&mut it.overwritten));
            }
        }
    }

    /// False if the map says "later".
    fn give_up_slice(
        &mut self,
        copy: CopyId,
        version: VersionId,
        of: fn(&mut Shrinking) -> &mut BlockSet,
    ) -> bool {
        if self.space.offer.is_some() {
            return true;
        }
        let mut left = of(self.space.shrinking.get_mut(&version).expect("it is shrunk")).clone();
        let from = left.first().unwrap_or(u32::MAX);
        let Some((kept, end)) = self.map().changed_from(version, from) else { return false };
        let beyond = left.within(end..self.volume_blocks);
        left.subtract(&beyond);
        let Some(blocks) = self.take_own_data(version, &mut left, kept) else { return false };
        let blocks = blocks.without(&self.space.shrinking[&version].withheld.0);
        if self.space.keeper_can_be_asked && !blocks.is_empty() {
            left.union_with(&blocks);
            self.space.offer = Some(Offer { copy, version, blocks, is_sent: false });
        } else {
            self.give_up_blocks(version, blocks);
        }
        self.space.shrinking.entry(version).and_modify(|it| *of(it) = left.union(&beyond));
        self.goes_on.set(true);
        true
    }

    pub(super) fn give_up_blocks(&mut self, version: VersionId, blocks: BlockSet) {
        if !blocks.is_empty() {
            self.space
                .owed_to_resync
                .iter_mut()
                .for_each(|it| *it = it.saturating_sub(blocks.len()));
            self.share(self.volume(), version, blocks.clone());
            // Nobody asks for them any more.
            let lost = self.set(Set::Lost(version)).intersection(&blocks);
            self.edit(Set::Lost(version), SetOp::Subtract, lost);
            self.edit(Set::Unknown(version), SetOp::Union, blocks);
        }
    }

    /// As a session begins or ends. What was overwritten in one goes unasked only if a write needs its room.
    pub(crate) fn set_keeper_can_be_asked(&mut self, can_be_asked: bool) {
        (self.space.keeper_can_be_asked, self.space.offer) = (can_be_asked, None);
        for it in self.space.shrinking.values_mut() {
            it.unvisited.union_with(&std::mem::take(&mut it.overwritten));
        }
    }

    pub(crate) fn take_question_for_keeper(&mut self) -> Option<(CopyId, BlockSet)> {
        let offer = self.space.offer.as_mut().filter(|it| !it.is_sent)?;
        offer.is_sent = true;
        Some((offer.copy, offer.blocks.clone()))
    }

    /// False if it was not asked.
    pub(crate) fn keeper_has_read(&mut self, sound: &BlockSet) -> bool {
        let Some(Offer { version, blocks, .. }) = self.space.offer.take_if(|it| it.is_sent) else {
            return false;
        };
        let is_kept = self.copies_kept_by_peer().any(|it| it.version == Some(version));
        if let Some(it) = self.space.shrinking.get_mut(&version).filter(|_| is_kept) {
            it.unvisited.subtract(&blocks);
            it.overwritten.subtract(&blocks);
            it.withheld.0.union_with(&blocks.clone().without(sound));
            it.withheld.1 = self.now + self.config.periods().hung_disk();
            self.give_up_blocks(version, blocks.intersection(sound));
        }
        true
    }

    /// How many blocks of its copies this node has given up: those that it does without, and those of
    /// copies that it is fetching again.
    pub(crate) fn given_up_blocks(&self) -> [u64; 2] {
        let mut counts = [0; 2];
        for version in self.catalogue.ordinary().filter_map(|copy| copy.version) {
            let holes = self.set(Set::Unknown(version)).len();
            if self.is_shrunk(version) {
                counts[0] += holes;
            } else if !self.set(Set::Missing(version)).is_empty() {
                counts[1] += holes;
            }
        }
        counts
    }

    /// Newest first, since each is built on the next newer one.
    pub(crate) fn shrunk_copies(&self) -> Vec<CopyId> {
        let is_shrunk = |copy: &&Copy| copy.version.is_some_and(|it| self.is_shrunk(it));
        let mut ids =
            Vec::from_iter(self.catalogue.ordinary().filter(is_shrunk).map(|it| it.listing.id));
        ids.reverse();
        ids
    }

    /// `branch` is the whole copy, but for its missing blocks. The copy shares with it a slice of what it
    /// has given up, from the block `from` on, which takes no room. Returns where to go on.
    pub(crate) fn share_given_up(
        &mut self,
        id: CopyId,
        branch: &Scratch,
        from: u32,
    ) -> Option<u32> {
        let version =
            self.catalogue.version_of(id).filter(|&it| self.is_shrunk(it) && self.may_regrow())?;
        if self.store.room(0) != Room::Yes || self.awaits_sweep() {
            return Some(from);
        }
        let mut left = self.set(Set::Unknown(version)).within(from..self.volume_blocks);
        let slice = left.take_front(self.config.slice_blocks.div_ceil(8));
        let next = slice.last()? + 1;
        let absent = [Set::Missing, Set::Unknown].map(|set| self.set(set(branch.version())));
        let blocks = slice.without(absent[0]).without(absent[1]);
        if !blocks.is_empty() {
            self.space.shrinking.entry(version).and_modify(|it| it.unvisited.union_with(&blocks));
            self.share(branch.version(), version, blocks);
        }
        self.goes_on.set(true);
        Some(next)
    }

    pub(crate) fn may_regrow(&self) -> bool {
        self.space.capacity_bytes.is_some() && !self.is_nearly_full()
    }

    /// A copy that gave up its surroundings is to be fetched again, if they fit with so much to spare
    /// that it need not give them up again at once.
    pub(crate) fn regrow(&mut self, id: CopyId) -> bool {
        let shrunk = self.catalogue.version_of(id).expect("it is shrunk");
        let bytes = self.set(Set::Unknown(shrunk)).len().saturating_mul(BLOCK_BYTES as u64);
        if bytes.saturating_add(self.space.reserve_bytes).saturating_mul(2) >= self.free_bytes() {
            return false;
        }
        // An older release has left it to the store to shrink this version. A branch is free of that.
        let mut version = shrunk;
        if self.contents().is_shrunk(shrunk) {
            version = self.store.branch(shrunk);
            self.assign(Set::Changed(version), Set::Changed(shrunk));
            self.store.log(Record::Drop(shrunk));
        }
        let (set, with) = (Set::Missing(version), Set::Unknown(version));
        self.store.log(Record::Combine { set, op: SetOp::Union, with });
        self.catalogue.change(&mut self.store, id, |copy| {
            (copy.version, copy.data_to_fetch, copy.is_shrunk) = (Some(version), None, false);
        });
        self.space.shrinking.remove(&shrunk);
        true
    }
}
