//! Tells [`Bases`] what becomes of the volume, the replica and the copies.

use std::collections::BTreeSet;
use std::ops::Range;

use twinvol_history::{Tip, WriteNumber};

use super::bases::{Base, Bases, Cover, Cut, Held};
use super::catalogue::fingerprint;
use super::fetching::Scratch;
use super::state::Versions;
use crate::api::{BaseInfo, CopyId};
use crate::log::Replica;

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

    /// The base of a version with the writes `old`, that is left for `new`.
    pub(super) fn base_between(&self, old: &Tip, new: &Tip) -> Option<Tip> {
        let (bases, history) = (self.bases(), &self.history);
        let is_of_sides =
            |tip: &Tip| bases.of_sides().is_some_and(|it| history.are_equal(&it.tip, tip));
        let common = self.common_of([old, new], is_of_sides)?;
        (!history.contains(new, old)).then(|| bases.as_listed(&common, history))
    }

    /// [`History::exactly_common`](twinvol_history::History::exactly_common), which cannot see the imports of earlier releases.
    fn common_of(
        &self,
        sides: [&Tip; 2],
        is_last_shared: impl FnOnce(&Tip) -> bool,
    ) -> Option<Tip> {
        let common = self.history.exactly_common(sides, is_last_shared)?;
        (!sides.iter().any(|side| self.has_peer_imported_since(&common, side))).then_some(common)
    }

    /// That copy has just been left, and has this [base](Self::base_between).
    pub(super) fn name_base(&mut self, copy: CopyId, base: Option<Tip>) {
        let copy = self.catalogue.get(copy).or(self.catalogue.former(copy));
        let Some(copy) = copy.map(|it| fingerprint(&it.listing)) else { return };
        let (has_sides, bases) = (self.replica().is_some(), &mut self.catalogue.bases);
        if let Some(base) = base {
            bases.name_for_copy(self.log.store_mut(), &self.history, copy, &base);
        }
        if !has_sides {
            bases.name_for_sides(self.log.store_mut(), &self.history, None);
        }
    }

    /// On the winner, if the loser runs a release that names no bases.
    pub(crate) fn name_base_of_loser(&mut self, copy: CopyId) {
        if let Some(old) = self.catalogue.get(copy).and_then(|it| it.listing.tip.clone()) {
            self.name_base(copy, self.base_between(&old, self.tip()));
        }
    }

    /// The peer's bases, each with the fingerprints of the copies whose base it is.
    pub(crate) fn hear_of_bases<'a>(
        &mut self,
        theirs: impl Iterator<Item = (&'a Tip, &'a [u64])> + Clone,
    ) {
        for (tip, copies) in theirs.clone() {
            for copy in self.copies_with_base(|copy| copies.contains(&copy).then_some(tip)) {
                self.catalogue.bases.name_for_copy(self.log.store_mut(), &self.history, copy, tip);
            }
        }
        let has_sides = self.replica().is_some();
        let (bases, store) = (&mut self.catalogue.bases, self.log.store_mut());
        if has_sides {
            bases.respell_for_sides(store, &self.history, theirs.map(|it| it.0));
        } else {
            bases.name_for_sides(store, &self.history, None);
        }
        self.review_bases();
    }

    /// The replica has gone, and its base stays until [`Self::hear_of_bases`].
    pub(crate) fn awaits_word_on_base(&self) -> bool {
        self.replica().is_none() && self.bases().of_sides().is_some()
    }

    /// The fingerprints of the copies for which `base_of` gives a base that may stand.
    fn copies_with_base<'a>(&self, base_of: impl Fn(u64) -> Option<&'a Tip>) -> BTreeSet<u64> {
        let copies = self.catalogue.with_formers().map(|it| &it.listing).filter(|it| !it.doubt);
        let sound = copies.map(|it| (it, fingerprint(it))).filter(|&(listing, copy)| {
            base_of(copy).is_some_and(|base| !self.is_base_across_import(base, listing))
        });
        sound.map(|(_, copy)| copy).collect()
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
        if let Some(Replica { tip: theirs, base, .. }) = &self.log.progress().replica {
            let is_apart = !self.history.contains(self.tip(), theirs) && !self.is_within(theirs);
            // Whatever a side has had from the other lies before its marks.
            let marks_hold = |common: &Tip| {
                [self.base(), base].iter().all(|it| !self.are_marks_void(it, common))
            };
            let sides = is_apart.then_some([self.tip(), theirs]);
            let common = sides.and_then(|it| self.common_of(it, marks_hold));
            self.catalogue.bases.name_for_sides(
                self.log.store_mut(),
                &self.history,
                common.as_ref(),
            );
        }
        if !self.bases().all().is_empty() {
            let ids = self.bases().all().iter().map(|it| it.id);
            let is_taken = |&id: &_| !self.is_free(id) || self.snapshots().knows(id);
            let taken = Vec::from_iter(ids.filter(is_taken));
            let copies = self.copies_with_base(|copy| self.bases().of_copy(copy).map(|it| &it.tip));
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
