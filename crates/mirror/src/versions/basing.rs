//! Tells [`Bases`] what becomes of the volume, the replica and the copies.

use std::collections::BTreeSet;
use std::ops::Range;

use twinvol_history::{Tip, WriteNumber};
use twinvol_store::VersionId;

use super::bases::{Base, Bases, Cover, Cut, Held};
use super::fetching::Scratch;
use super::sizes::fingerprint;
use super::state::Versions;
use crate::api::{BaseInfo, CopyId};

impl Versions {
    pub(crate) fn bases(&self) -> &Bases {
        &self.catalogue.bases
    }

    /// Comes before each write that is marked as this side's.
    pub(super) fn keep_cut(&mut self) {
        if self.bases().cut().is_some() {
            return;
        }
        let version = (!self.is_into_reserve()).then(|| self.freeze().0);
        let (tip, in_flight) = (self.tip().clone(), self.log.progress().unconfirmed());
        let cut = Cut { version, tip, in_flight, predates_marks: self.changed().is_empty() };
        self.catalogue.bases.begin_cut(self.log.store_mut(), cut);
    }

    /// That write has just come through the peer into the volume, so both sides have it.
    pub(super) fn note_write_through(&mut self, write_number: WriteNumber, blocks: Range<u32>) {
        self.catalogue.bases.drop_cut(self.log.store_mut());
        if self.is_in_doubt(&blocks) {
            self.catalogue.bases.note_cover(self.log.store_mut(), Cover { write_number, blocks });
        }
    }

    /// The changed blocks count from another version now.
    pub(super) fn end_cut(&mut self) {
        self.catalogue.bases.end_cut(self.log.store_mut());
    }

    /// That copy had the writes `old`, and has just been left for `new`.
    pub(super) fn name_base(&mut self, copy: CopyId, old: &Tip, new: &Tip) {
        let copy = self.catalogue.get(copy).or(self.catalogue.former(copy));
        let Some(copy) = copy.map(|it| fingerprint(&it.listing)) else { return };
        let (has_sides, bases) = (self.replica().is_some(), &mut self.catalogue.bases);
        if !self.history.contains(new, old) {
            let common = bases.as_listed(&self.history.common(old, new), &self.history);
            bases.name_for_copy(self.log.store_mut(), &self.history, copy, &common);
        }
        if !has_sides {
            bases.name_for_sides(self.log.store_mut(), &self.history, None);
        }
    }

    /// On the winner, if the loser runs a release that names no bases.
    pub(crate) fn name_base_of_loser(&mut self, copy: CopyId) {
        if let Some(old) = self.catalogue.get(copy).and_then(|it| it.listing.tip.clone()) {
            self.name_base(copy, &old, &self.tip().clone());
        }
    }

    /// The peer's word on the base of each copy, by its fingerprint.
    pub(crate) fn hear_of_bases<'a>(&mut self, theirs: impl Iterator<Item = (u64, &'a Tip)>) {
        let (listed, has_sides) = (self.fingerprints(), self.replica().is_some());
        let (bases, store) = (&mut self.catalogue.bases, self.log.store_mut());
        for (copy, tip) in theirs.filter(|it| listed.contains(&it.0)) {
            bases.name_for_copy(store, &self.history, copy, tip);
        }
        if !has_sides {
            bases.name_for_sides(store, &self.history, None);
        }
        self.review_bases();
    }

    /// The replica has gone, and its base stays until [`Self::hear_of_bases`].
    pub(crate) fn awaits_word_on_base(&self) -> bool {
        self.replica().is_none() && self.bases().of_sides().is_some()
    }

    fn fingerprints(&self) -> BTreeSet<u64> {
        let copies = self.catalogue.with_formers().filter(|it| !it.listing.doubt);
        copies.map(|it| fingerprint(&it.listing)).collect()
    }

    /// If not, [`Self::review_bases`] would do nothing.
    pub(super) fn has_bases_to_review(&self) -> bool {
        self.bases().reviewed != Some(self.catalogue.revision())
    }

    /// Proves the base of a divergence, and drops those that nothing names any more.
    pub(super) fn review_bases(&mut self) {
        if !self.has_bases_to_review() {
            return;
        }
        if let Some(theirs) = self.replica_tip() {
            let is_apart = !self.history.contains(self.tip(), theirs) && !self.is_within(theirs);
            let common = is_apart.then(|| self.history.common(self.tip(), theirs));
            self.catalogue.bases.name_for_sides(
                self.log.store_mut(),
                &self.history,
                common.as_ref(),
            );
        }
        if !self.bases().all().is_empty() {
            let ids = self.bases().all().iter().map(|it| it.id);
            let is_taken = |&id: &_| !self.is_free(id) || self.snapshots().knows(id);
            let (taken, copies) = (Vec::from_iter(ids.filter(is_taken)), self.fingerprints());
            self.catalogue
                .bases
                .keep_only_for(self.log.store_mut(), &copies, |id| taken.contains(&id));
        }
        // Each may be new, or have lost the version with which it shared its blocks.
        for version in self.catalogue.bases.all().iter().filter_map(Base::version) {
            self.space.frozen.insert(version, None);
        }
        self.catalogue.bases.reviewed = Some(self.catalogue.revision());
    }

    /// `branch` is that base, but for its missing blocks, of which at most so many hold data.
    pub(super) fn give_base_version(&mut self, id: CopyId, branch: Scratch, data_blocks: u64) {
        if self.bases().get(id).is_none_or(|it| it.held != Held::No) {
            return self.discard(branch);
        }
        let held = match self.would_fit(data_blocks, true) {
            true => Held::In(self.let_give_way(branch).0),
            false => {
                self.discard(branch);
                Held::GivenUp
            }
        };
        self.catalogue.bases.set_held(self.log.store_mut(), id, held);
    }

    /// A copy of that base which is the same in every block on both nodes, and so a start for fetching it.
    pub(crate) fn copy_beside_base(&self, id: CopyId) -> Option<CopyId> {
        let mut copies = self.catalogue.copies_of_base(id);
        Some(copies.find(|it| it.flawless_version(self.contents()).is_some())?.listing.id)
    }

    /// If that version is a base's: the replica or the copy, which has most of what the volume has left behind.
    pub(super) fn other_side_of_base(&self, version: VersionId) -> Option<VersionId> {
        let id = self.bases().all().iter().find(|it| it.version() == Some(version))?.id;
        let replica =
            self.replica().filter(|_| self.bases().of_sides().is_some_and(|it| it.id == id));
        replica.or_else(|| self.catalogue.copies_of_base(id).find_map(|it| it.version))
    }

    /// And has not been given up.
    pub(crate) fn is_snapshot_or_base(&self, id: CopyId) -> bool {
        self.snapshots().get(id).is_some_and(|it| !it.is_given_up)
            || self.bases().get(id).is_some_and(|it| it.held != Held::GivenUp)
    }

    /// That of the volume and the replica, if each has writes of its own.
    pub(crate) fn base_of_sides(&self) -> Option<BaseInfo> {
        Some(self.replica().and(self.bases().of_sides())?.describe(self.contents()))
    }
}
