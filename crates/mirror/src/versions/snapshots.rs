//! A *snapshot* is a copy that an operator has asked for, and named. It is read, fetched and promoted
//! like any other. But it keeps no write safe, so no memo notes it, its end is no loss, and a full
//! disk gives it up.

use std::collections::BTreeMap;

use twinvol_store::{BlockSet, VersionId, offset_of};

use super::fetching::{Fillable, Scratch};
use super::snapshot_list::{
    MAX_RELEASED_SNAPSHOTS, MAX_SNAPSHOTS_EVER, ReleasedSnapshot, Snapshot, SnapshotList,
    SnapshotListing, Spelling, Wish,
};
use super::state::Versions;
use crate::api::{
    Act, Asker, CopyId, MAX_SNAPSHOTS, Notice, Refusal, SnapshotStep, is_snapshot_name,
};

impl Versions {
    pub(crate) fn snapshots(&self) -> &SnapshotList {
        &self.catalogue.snapshots
    }

    pub(crate) fn whole_snapshot(&self, id: CopyId) -> Option<VersionId> {
        self.snapshots().get(id)?.whole_version(self.contents())
    }

    fn held_snapshots(&self) -> usize {
        self.snapshots().all().iter().filter(|it| !it.is_given_up).count()
    }

    fn snapshots_where(&self, is_meant: impl Fn(&Snapshot) -> bool) -> Vec<CopyId> {
        self.snapshots().all().iter().filter(|it| is_meant(it)).map(|it| it.listing.id).collect()
    }

    fn change_snapshot(&mut self, id: CopyId, change: impl FnOnce(&mut Snapshot)) {
        self.catalogue.snapshots.change(self.log.store_mut(), id, change);
    }

    fn record_snapshot(&mut self, id: CopyId, step: SnapshotStep, asker: Option<Asker>) {
        let Some(name) = self.snapshots().get(id).map(|it| it.listing.name()) else { return };
        self.audit(Act::Snapshot { asker, step, snapshot: name.clone(), id: id.to_string() });
        self.notices.push(Notice::Snapshot { name, step });
    }

    pub(crate) fn may_take_snapshot(&self, name: &str) -> Result<(), Refusal> {
        match self.snapshots().all().iter().find(|it| it.listing.name() == name) {
            _ if !is_snapshot_name(name) => Err(Refusal::BadSnapshotName),
            Some(it) if it.is_given_up => Err(Refusal::SnapshotNameTakenOnPeer(name.into())),
            Some(_) => Err(Refusal::SnapshotNameTaken(name.into())),
            None if self.held_snapshots() >= MAX_SNAPSHOTS => Err(Refusal::TooManySnapshots),
            None => Ok(()),
        }
    }

    /// Of the volume as it is now.
    pub(crate) fn take_snapshot(&mut self, wish: Wish) -> Result<SnapshotListing, Refusal> {
        self.may_take_snapshot(&wish.name)?;
        let last = self.snapshots().all().last();
        let listing = SnapshotListing {
            ordinal: last.map_or(0, |it| it.listing.ordinal.saturating_add(1)),
            id: self.new_copy_id(),
            wish,
            spelling: Spelling::Plain,
            created_unix_seconds: self.unix_time().as_secs(),
            size_bytes: offset_of(self.volume_blocks),
        };
        self.keep_snapshot(listing.clone());
        Ok(listing)
    }

    /// The volume is just now what this snapshot is of.
    pub(crate) fn keep_snapshot(&mut self, listing: SnapshotListing) {
        let id = listing.id;
        if self.list_snapshot(listing) {
            let branch = self.branch();
            self.space.unknown_to_peer.insert(branch.0);
            self.give_snapshot_version(id, branch);
            self.tell_names_apart();
        }
    }

    /// False if it is no news.
    fn list_snapshot(&mut self, listing: SnapshotListing) -> bool {
        let (id, asker) = (listing.id, listing.wish.asker.clone());
        if self.snapshots().knows(id) {
            return false;
        }
        self.catalogue.snapshots.add(self.log.store_mut(), Snapshot::new(listing));
        self.record_snapshot(id, SnapshotStep::Take, asker);
        if self.held_snapshots() > MAX_SNAPSHOTS_EVER / 2 {
            self.give_up_snapshot(id);
        }
        true
    }

    /// `branch` is the snapshot, but for its missing blocks.
    pub(super) fn give_snapshot_version(&mut self, id: CopyId, branch: Scratch) {
        if self.snapshots().get(id).is_none_or(|it| it.is_given_up || it.version().is_some()) {
            return self.discard(branch);
        }
        self.change_snapshot(id, |it| it.set_version(Some(branch.0)));
        self.space.frozen.insert(branch.0, None);
    }

    fn tell_names_apart(&mut self) {
        for longer in [Spelling::WithNode, Spelling::WithId] {
            let mut named = BTreeMap::<_, Vec<_>>::new();
            for Snapshot { listing, .. } in self.snapshots().all() {
                named.entry(listing.name()).or_default().push((listing.id, listing.spelling));
            }
            let alike = named.into_values().filter(|it| it.len() > 1).flatten();
            for (id, _) in alike.filter(|&(_, spelling)| spelling < longer) {
                self.respell(id, longer);
            }
        }
    }

    /// The peer may have seen a namesake that this node never will.
    pub(crate) fn hear_of_spelling(&mut self, theirs: &SnapshotListing) {
        if self.snapshots().get(theirs.id).is_some_and(|it| it.listing.spelling < theirs.spelling) {
            self.respell(theirs.id, theirs.spelling);
        }
    }

    fn respell(&mut self, id: CopyId, spelling: Spelling) {
        self.change_snapshot(id, |it| it.listing.spelling = spelling);
        self.record_snapshot(id, SnapshotStep::Rename, None);
    }

    /// The peer hears of it now, or at the next meeting.
    pub(crate) fn release_snapshot(&mut self, id: CopyId, asker: Option<Asker>) {
        self.remove_snapshot(id, SnapshotStep::Release, asker.clone());
        let released = [self.snapshots().released(), &[(id, asker)]].concat();
        self.catalogue.snapshots.set_released(self.log.store_mut(), released);
    }

    fn remove_snapshot(&mut self, id: CopyId, step: SnapshotStep, asker: Option<Asker>) {
        self.record_snapshot(id, step, asker);
        if let Some(version) = self.catalogue.snapshots.remove(self.log.store_mut(), id) {
            self.drop_after_fetching(version);
        }
    }

    /// The peer's releases go before those that only this node knows of. So two full lists cannot push
    /// each other's out in turn, and an old disk's push out none that are recent.
    pub(crate) fn hear_of_released_snapshots(&mut self, theirs: &[ReleasedSnapshot]) {
        let (mut older, mut newer) = (Vec::new(), Vec::new());
        for (id, asker) in theirs {
            if self.snapshots().get(*id).is_some() {
                self.remove_snapshot(*id, SnapshotStep::Release, asker.clone());
                newer.push((*id, None));
            } else if !self.snapshots().is_released(*id) {
                older.push((*id, None));
            }
        }
        let ours = self.snapshots().released();
        if !newer.is_empty() || (!older.is_empty() && ours.len() < MAX_RELEASED_SNAPSHOTS) {
            let released = [&older, ours, &newer].concat();
            self.catalogue.snapshots.set_released(self.log.store_mut(), released);
        }
    }

    /// The peer has exactly these whole. This node lists them too, but for those that `will_follow`
    /// among the writes, and forgets any that neither disk has.
    pub(crate) fn hear_of_snapshots(&mut self, theirs: &[SnapshotListing], will_follow: &[CopyId]) {
        let is_nowhere = |it: &Snapshot| {
            it.whole_version(self.contents()).is_none()
                && theirs.iter().all(|listing| listing.id != it.listing.id)
        };
        let lost = self.snapshots_where(|it| is_nowhere(it) && !it.is_given_up);
        for id in self.snapshots_where(is_nowhere) {
            lost.contains(&id).then(|| self.record_snapshot(id, SnapshotStep::Lose, None));
            if let Some(version) = self.catalogue.snapshots.remove(self.log.store_mut(), id) {
                self.drop_after_fetching(version);
            }
        }
        for listing in theirs.iter().filter(|it| !will_follow.contains(&it.id)) {
            self.list_snapshot(listing.clone());
        }
        self.tell_names_apart();
    }

    /// The same, and its releases, are durable there.
    pub(crate) fn peer_has_saved(
        &mut self,
        theirs: &[SnapshotListing],
        released: &[ReleasedSnapshot],
    ) {
        let has = |id| theirs.iter().any(|listing| listing.id == id);
        for id in self.snapshots_where(|it| it.is_on_peer != has(it.listing.id)) {
            self.change_snapshot(id, |it| it.is_on_peer = has(id));
        }
        let mut ours = self.snapshots().released().to_vec();
        let asked = ours.iter_mut().filter(|it| it.1.is_some());
        let heard = asked.filter(|ours| released.iter().any(|it| it.0 == ours.0));
        if heard.filter_map(|it| it.1.take()).count() > 0 {
            self.catalogue.snapshots.set_released(self.log.store_mut(), ours);
        }
    }

    pub(crate) fn branch_base(&mut self, id: CopyId) -> Option<Scratch> {
        let of_copy = || self.catalogue.get(id)?.flawless_version(self.contents());
        let version = self.whole_snapshot(id).or_else(of_copy)?;
        Some(Scratch(self.log.store_mut().branch(version)))
    }

    /// A snapshot that is being surveyed has what an older one has in these blocks.
    pub(crate) fn fill_from_snapshot(&mut self, to: Fillable, older: CopyId, blocks: BlockSet) {
        match self.whole_snapshot(older).filter(|_| !blocks.is_empty()) {
            Some(from) => self.share(from, self.checked(to), blocks),
            None => self.add_missing(to, blocks),
        }
    }

    pub(crate) fn missing_in_snapshots(&self) -> u64 {
        self.snapshots().all().iter().map(|it| it.missing_blocks(self.contents())).sum()
    }

    /// Oldest first.
    pub(crate) fn snapshot_versions(&self) -> impl Iterator<Item = VersionId> {
        self.snapshots().all().iter().filter_map(Snapshot::version)
    }

    /// The caller has dropped that version for room. It may be no snapshot's.
    pub(super) fn note_snapshot_given_up(&mut self, version: VersionId) {
        for id in self.snapshots_where(|it| it.version() == Some(version)) {
            self.give_up_snapshot(id);
        }
    }

    fn give_up_snapshot(&mut self, id: CopyId) {
        self.change_snapshot(id, |it| {
            it.set_version(None);
            it.is_given_up = true;
        });
        self.record_snapshot(id, SnapshotStep::GiveUp, None);
        self.catalogue.snapshots.given_up_total += 1;
    }

    /// The store has been cleared. They are fetched again, as far as the peer has them.
    pub(super) fn forget_snapshot_versions(&mut self) {
        for id in self.snapshots_where(|it| it.version().is_some()) {
            self.change_snapshot(id, |it| it.set_version(None));
        }
    }
}
