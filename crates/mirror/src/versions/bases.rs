//! A *base* is the version that the two sides of a divergence had in common. It shows who changed what.
//!
//! ```text
//!   first write alone        the peer wrote too            resolve           release
//!  ───────────────────► cut ────────────────────► base of ─────────► base of ────────► gone
//!                        │   (the proof)          the replica        the copy
//!                        └── the peer has caught up ──► gone
//! ```
//!
//! A node branches its volume before the first write that it marks. That *cut* is only a candidate, since it
//! may have writes in flight that the peer lacks. A base is named by its tip, which is what the history shows
//! both sides to have, and holds a version only if that provably has just those writes. Whatever differs is
//! missing, and comes from the peer's base of the same tip. Sides that may share more than the history shows
//! have none: see [`History::exactly_common`].
//!
//! A base keeps no write safe. So no memo notes it, its end is no loss, and a full disk gives it up first.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use twinvol_history::{History, Tip, WriteNumber};
use twinvol_store::{BlockSet, Contents, Record, Set, SetOp, Store, VersionId};

use super::notes::{self, BASES, COVERS, CUT};
use crate::api::{BaseInfo, CopyId};
use crate::log::{Doubt, first_beyond};

/// The volume from before this side's own writes.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Cut {
    /// `None` once it has been given up for room.
    pub(super) version: Option<VersionId>,
    pub(super) tip: Tip,
    /// Those of its writes that the peer had not confirmed.
    pub(super) in_flight: Vec<Doubt>,
    /// There were no changed blocks yet. If there were, it is still what a peer has that has just caught up.
    pub(super) predates_marks: bool,
}

/// A write through the peer that has replaced some blocks of an earlier write in flight. As a rule it is that
/// write's second try.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Cover {
    pub(super) write_number: WriteNumber,
    pub(super) blocks: Range<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Base {
    /// A hash of the tip.
    pub(crate) id: CopyId,
    pub(crate) tip: Tip,
    pub(super) held: Held,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Held {
    No,
    /// This is the base, but for its missing blocks.
    In(VersionId),
    /// It is not fetched again.
    GivenUp,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Proved {
    /// Oldest first.
    pub(super) bases: Vec<Base>,
    /// By the copy's fingerprint. An entry never changes.
    pub(super) of_copies: BTreeMap<u64, CopyId>,
    /// That of the volume and the replica. It outlasts the replica until the peer has named its copy's base.
    pub(super) of_sides: Option<CopyId>,
}

#[derive(Default)]
pub(crate) struct Bases {
    cut: Option<Cut>,
    /// They are made before the cut, and end with it.
    covers: Vec<Cover>,
    proved: Proved,
    revision: u64,
    /// The catalogue's revision at the last review, unless the volume or the replica has moved on since.
    pub(super) reviewed: Option<u64>,
}

/// Both nodes arrive at the same, if they spell the tip alike.
fn name_of(tip: &Tip) -> CopyId {
    let hash = blake3::hash(&notes::encode(tip));
    CopyId(u32::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes")))
}

impl Cut {
    /// The blocks in which it may differ from the version `common`, if the history proves that.
    fn apart_from(&self, common: &Tip, covers: &[Cover], history: &History) -> Option<BlockSet> {
        let is_proved = history.contains(&self.tip, common)
            && first_beyond(history, &self.tip, common, self.in_flight.iter()).is_none();
        let is_common = history.any_has([common]);
        let own = self.in_flight.iter().filter(|it| !is_common(it.write_number));
        let own = own.map(|it| (it.write_number, &it.blocks, true));
        let covers = covers.iter().filter(|it| is_common(it.write_number));
        let mut writes =
            Vec::from_iter(own.chain(covers.map(|it| (it.write_number, &it.blocks, false))));
        writes.sort_by_key(|(it, ..)| (it.generation, it.count));
        let mut apart = BlockSet::new();
        for (_, blocks, is_own) in writes {
            match is_own {
                true => apart.insert_range(blocks.clone()),
                false => apart.remove_range(blocks.clone()),
            }
        }
        is_proved.then_some(apart)
    }
}

impl Base {
    pub(crate) fn version(&self) -> Option<VersionId> {
        if let Held::In(version) = self.held { Some(version) } else { None }
    }

    pub(crate) fn describe(&self, contents: &Contents) -> BaseInfo {
        match self.held {
            Held::In(it) if contents.set(Set::Missing(it)).is_empty() => BaseInfo::Whole(self.id),
            Held::In(_) | Held::No => BaseInfo::Lacking(self.id),
            Held::GivenUp => BaseInfo::GivenUp,
        }
    }
}

impl Bases {
    /// `is_own` says once of each version that nothing else names it. 0.3.0 drops them all, and leaves the notes.
    /// A note that cannot be read costs its bases, and never the start.
    pub(super) fn load(contents: &Contents, mut is_own: impl FnMut(VersionId) -> bool) -> Bases {
        let cut = notes::load::<Cut>(contents.note(CUT)).ok();
        let cut = cut.filter(|it| it.tip.is_sound() && it.version.is_none_or(&mut is_own));
        let mut proved = notes::load::<Proved>(contents.note(BASES)).unwrap_or_default();
        proved.bases.retain(|it| it.tip.is_sound());
        for base in &mut proved.bases {
            if base.version().is_some_and(|it| !is_own(it)) {
                base.held = Held::No;
            }
        }
        let covers = notes::load(contents.note(COVERS)).unwrap_or_default();
        Bases { cut, covers, proved, ..Bases::default() }
    }

    fn save(&mut self, store: &mut Store) {
        (self.revision, self.reviewed) = (self.revision + 1, None);
        notes::save(store, BASES, &self.proved);
    }

    /// It changes whenever the list does.
    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn all(&self) -> &[Base] {
        &self.proved.bases
    }

    pub(crate) fn get(&self, id: CopyId) -> Option<&Base> {
        self.all().iter().find(|it| it.id == id)
    }

    pub(super) fn of_copy(&self, fingerprint: u64) -> Option<&Base> {
        self.get(*self.proved.of_copies.get(&fingerprint)?)
    }

    pub(super) fn of_sides(&self) -> Option<&Base> {
        self.get(self.proved.of_sides?)
    }

    /// The fingerprints of those whose base it is.
    pub(crate) fn copies_of(&self, id: CopyId) -> impl Iterator<Item = u64> {
        self.proved.of_copies.iter().filter(move |it| *it.1 == id).map(|it| *it.0)
    }

    /// In the order in which a full disk gives them up: the cut, and then the oldest.
    pub(super) fn versions(&self) -> impl Iterator<Item = VersionId> {
        self.cut_version().into_iter().chain(self.all().iter().filter_map(Base::version))
    }

    /// The history must not forget these.
    pub(super) fn tips(&self) -> impl Iterator<Item = &Tip> {
        self.cut.iter().map(|it| &it.tip).chain(self.all().iter().map(|it| &it.tip))
    }

    pub(super) fn cut(&self) -> Option<&Cut> {
        self.cut.as_ref()
    }

    pub(super) fn cut_version(&self) -> Option<VersionId> {
        self.cut.as_ref()?.version
    }

    /// If the changed blocks count from the cut, that is read under the name that it would have as a base.
    pub(crate) fn named_cut(&self) -> Option<(CopyId, VersionId)> {
        let cut = self.cut.as_ref().filter(|it| it.predates_marks)?;
        Some((name_of(&cut.tip), cut.version?))
    }

    pub(super) fn begin_cut(&mut self, store: &mut Store, cut: Cut) {
        notes::save(store, CUT, &cut);
        assert!(self.cut.replace(cut).is_none(), "a node has one cut");
    }

    /// To leave one out is safe: its blocks are then fetched.
    pub(super) fn note_cover(&mut self, store: &mut Store, new: Cover) {
        const MOST: usize = 1024;
        let has_it =
            |it: &Cover| it.blocks.start <= new.blocks.start && new.blocks.end <= it.blocks.end;
        if self.covers.len() < MOST && !self.covers.iter().any(has_it) {
            self.covers.push(new);
            notes::save(store, COVERS, &self.covers);
        }
    }

    /// No divergence can begin there any more.
    pub(super) fn drop_cut(&mut self, store: &mut Store) {
        let Some(cut) = self.cut.take() else { return };
        notes::remove(store, CUT);
        if let Some(version) = cut.version.filter(|&it| store.contents().has(it)) {
            store.log(Record::Drop(version));
        }
    }

    /// Nor do the writes that were in flight matter any more.
    pub(super) fn end_cut(&mut self, store: &mut Store) {
        self.drop_cut(store);
        if !std::mem::take(&mut self.covers).is_empty() {
            notes::remove(store, COVERS);
        }
    }

    /// A new version that is `common`, but for its missing blocks, if the cut is provably that near to it.
    pub(super) fn branch_cut(
        &self,
        store: &mut Store,
        history: &History,
        common: &Tip,
    ) -> Option<VersionId> {
        let blocks = self.cut.as_ref()?.apart_from(common, &self.covers, history)?;
        let version = store.branch(self.cut_version()?);
        if !blocks.is_empty() {
            store.log(Record::Edit { set: Set::Missing(version), op: SetOp::Union, blocks });
        }
        Some(version)
    }

    /// Those with just these writes. A history that lacks a generation spells a tip with more write numbers, so
    /// one version may have two names.
    fn with_writes_of(&self, tip: &Tip, history: &History) -> impl Iterator<Item = &Base> {
        self.all().iter().filter(|it| history.are_equal(&it.tip, tip))
    }

    /// The same writes, spelt so that a base which is listed keeps its name, and above all that of the sides.
    pub(super) fn as_listed(&self, tip: &Tip, history: &History) -> Tip {
        let listed = self.with_writes_of(tip, history);
        let listed = listed.min_by_key(|it| Some(it.id) != self.proved.of_sides);
        listed.map_or(tip, |it| &it.tip).clone()
    }

    /// Each node names the base of the sides by itself. Both take the longest spelling, since it is the node with
    /// the shorter one whose history shows them to be the same.
    pub(super) fn respell_for_sides<'a>(
        &mut self,
        store: &mut Store,
        history: &History,
        peers: impl Iterator<Item = &'a Tip>,
    ) {
        let Some(ours) = self.of_sides().map(|it| &it.tip) else { return };
        let rank = |it: &Tip| (it.write_numbers().count(), name_of(it));
        let longer = peers.filter(|it| rank(it) > rank(ours) && history.are_equal(it, ours));
        let longest = longer.max_by_key(|it| rank(it));
        if let Some(id) = longest.and_then(|it| self.prove(store, history, it)) {
            self.proved.of_sides = Some(id);
            self.save(store);
        }
    }

    /// Lists the base of that very tip, and branches it from the cut if that can be proved, or else from the same
    /// version under another name. `None` if two sides have nothing in common, or in the unlikely case that its
    /// name is taken.
    fn prove(&mut self, store: &mut Store, history: &History, tip: &Tip) -> Option<CopyId> {
        let position = self.all().iter().position(|it| it.tip == *tip).or_else(|| {
            let id = name_of(tip);
            (!tip.is_empty() && self.get(id).is_none()).then(|| {
                self.proved.bases.push(Base { id, tip: tip.clone(), held: Held::No });
                self.all().len() - 1
            })
        })?;
        let is_proved = |it: &Cut| it.apart_from(tip, &self.covers, history).is_some();
        if self.all()[position].held == Held::No && self.cut.as_ref().is_some_and(is_proved) {
            // The cut stays, since the peer's writes may turn out to have been in flight only.
            let version = self.branch_cut(store, history, tip);
            self.proved.bases[position].held = version.map_or(Held::GivenUp, Held::In);
            self.save(store);
        }
        let is_whole = |&it: &VersionId| store.contents().set(Set::Missing(it)).is_empty();
        if self.all()[position].held == Held::No {
            let same = self.with_writes_of(tip, history).filter_map(Base::version).find(is_whole);
            if let Some(same) = same {
                self.proved.bases[position].held = Held::In(store.branch(same));
                self.save(store);
            }
        }
        Some(self.all()[position].id)
    }

    /// `common` is what that copy shares with the version that replaced it. The first word on that stands, in its
    /// own spelling, so that both nodes have one name for it.
    pub(super) fn name_for_copy(
        &mut self,
        store: &mut Store,
        history: &History,
        fingerprint: u64,
        common: &Tip,
    ) {
        if self.of_copy(fingerprint).is_none()
            && let Some(id) = self.prove(store, history, common)
        {
            self.proved.of_copies.insert(fingerprint, id);
            self.save(store);
        }
    }

    /// `common` is what the volume shares with the replica, if each has writes of its own.
    pub(super) fn name_for_sides(
        &mut self,
        store: &mut Store,
        history: &History,
        common: Option<&Tip>,
    ) {
        let id = common.and_then(|it| self.prove(store, history, &self.as_listed(it, history)));
        if std::mem::replace(&mut self.proved.of_sides, id) != id {
            self.save(store);
        }
    }

    /// Drops those that are of neither the sides nor any of these `copies`, and those whose name `is_taken`.
    pub(super) fn keep_only_for(
        &mut self,
        store: &mut Store,
        copies: &BTreeSet<u64>,
        is_taken: impl Fn(CopyId) -> bool,
    ) {
        let Proved { bases, of_copies, of_sides } = &mut self.proved;
        let before = (bases.len(), of_copies.len());
        of_copies.retain(|copy, id| copies.contains(copy) && !is_taken(*id));
        of_sides.take_if(|id| is_taken(*id));
        let is_named = |id| of_copies.values().chain(&*of_sides).any(|&it| it == id);
        for base in bases.extract_if(.., |it| !is_named(it.id)) {
            base.version().into_iter().for_each(|it| store.log(Record::Drop(it)));
        }
        if before != (bases.len(), of_copies.len()) {
            self.save(store);
        }
    }

    pub(super) fn set_held(&mut self, store: &mut Store, id: CopyId, held: Held) {
        self.proved.bases.iter_mut().filter(|it| it.id == id).for_each(|it| it.held = held);
        self.save(store);
    }

    /// The caller has dropped that version for room. It may be none of these.
    pub(super) fn note_given_up(&mut self, store: &mut Store, version: VersionId) {
        if let Some(cut) = self.cut.as_mut().filter(|it| it.version == Some(version)) {
            cut.version = None;
            notes::save(store, CUT, cut);
        } else if let Some(base) = self.all().iter().find(|it| it.version() == Some(version)) {
            self.set_held(store, base.id, Held::GivenUp);
        }
    }

    /// The store has been cleared. They are fetched again, as far as the peer has them.
    pub(super) fn forget_versions(&mut self, store: &mut Store) {
        self.end_cut(store);
        for id in Vec::from_iter(self.all().iter().map(|it| it.id)) {
            self.set_held(store, id, Held::No);
        }
    }
}
