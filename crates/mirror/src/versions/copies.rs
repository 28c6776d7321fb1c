//! Listing copies, and the only two ways in which one goes: a release, and a doubt copy's old age.

use twinvol_store::{Contents, Set, VersionId};

use super::catalogue::{Copy, Listing};
use super::fetching::Scratch;
use super::notes::Ledger;
use super::progress::Progress;
use super::state::Versions;
use crate::api::{Act, Asker, CopyId, CopyInfo, Notice};
use crate::history::History;

/// The replica as a copy, if it holds writes that the volume lacks.
pub(super) fn describe_replica(
    contents: &Contents,
    ledger: &Ledger,
    history: &History,
    progress: &Progress,
) -> Option<CopyInfo> {
    let replica =
        progress.replica.as_ref().filter(|it| !history.contains(&progress.tip, &it.tip))?;
    let listing = Listing {
        ordinal: 0,
        id: replica.id,
        node: ledger.peer.clone().unwrap_or_default(),
        changed_blocks: contents.set(Set::Changed(replica.version)).len(),
        created_unix_seconds: replica.created_unix_seconds,
        tip: None,
        salt: 0,
    };
    let info = listing.describe(contents, Some(replica.version));
    Some(CopyInfo { partial: !info.complete, replica: true, ..info })
}

impl Versions {
    /// Oldest first. `is_fed`: a feed keeps the replica up to date, so it is no copy.
    pub(crate) fn describe_copies(&self, is_fed: bool) -> Vec<CopyInfo> {
        let mut copies = self.catalogue.describe(self.contents(), self.volume_blocks);
        if !is_fed {
            copies.extend(describe_replica(
                self.contents(),
                &self.ledger,
                &self.history,
                &self.progress,
            ));
        }
        copies
    }

    /// The replica, if it goes by this name.
    pub(crate) fn replica_named(&self, id: CopyId) -> Option<VersionId> {
        self.progress.replica.as_ref().filter(|replica| replica.id == id).map(|it| it.version)
    }

    pub(super) fn is_free(&self, id: CopyId) -> bool {
        self.catalogue.get(id).is_none()
            && self.replica_named(id).is_none()
            && self.catalogue.releases().iter().all(|(released, _)| *released != id)
    }

    pub(super) fn new_copy_id(&mut self) -> CopyId {
        loop {
            let id = CopyId(self.rng.u32(..));
            if self.is_free(id) {
                return id;
            }
        }
    }

    pub(super) fn list(&mut self, listing: Listing, version: Option<VersionId>) {
        let (id, node, changed_blocks) =
            (listing.id.to_string(), listing.node.clone(), listing.changed_blocks);
        self.catalogue.add(&mut self.store, Copy { listing, version, lost: false, doubt: false });
        self.audit(Act::Copy {
            copy: id.clone(),
            writer: node.clone(),
            copy_blocks: changed_blocks,
        });
        self.notices.push(Notice::CopyMade { id, node, changed_blocks });
    }

    /// The peer lists this copy. `is_there`: it has a version of it, too.
    pub(crate) fn learn_copy(&mut self, listing: Listing, is_there: bool) {
        let id = listing.id;
        // This disk is a backup from before its replica became that copy.
        if self.replica_named(id).is_some() {
            let new = self.new_copy_id();
            self.progress.replica.iter_mut().for_each(|replica| replica.id = new);
            self.save_progress();
        }
        // Or two backups have each made a copy of that replica. The second node renames its own.
        let is_second =
            self.ledger.peer.as_ref().is_some_and(|peer| *peer < self.ledger.identity.node);
        if is_second && self.catalogue.get(id).is_some_and(|ours| ours.listing != listing) {
            let Copy { listing, version, .. } =
                self.catalogue.unlist(&mut self.store, id).expect("it was just seen");
            let id = self.new_copy_id();
            self.list(Listing { id, ..listing }, version);
        }
        if self.is_free(id) {
            self.list(listing, None);
        } else if is_there && self.catalogue.get(id).is_some_and(|copy| copy.lost) {
            self.catalogue.change(&mut self.store, id, |copy| copy.lost = false);
        }
    }

    /// `branch` now is the copy, but for its missing blocks. Unless it `is_found`, no disk has the copy.
    pub(crate) fn surveyed(&mut self, id: CopyId, branch: Scratch, is_found: bool) {
        let is_wanted = self.catalogue.get(id).is_some_and(|copy| copy.version.is_none());
        if is_wanted {
            let version = is_found.then_some(branch.0);
            self.catalogue
                .change(&mut self.store, id, |it| (it.version, it.lost) = (version, !is_found));
        }
        if is_wanted && !is_found {
            self.record_lost_copy(id);
        }
        if !(is_wanted && is_found) {
            self.discard(branch);
        }
    }

    /// What this node has yet to fetch of all its copies.
    pub(crate) fn missing_in_copies(&self) -> u64 {
        self.catalogue.copies().iter().map(|copy| copy.missing_blocks(self.contents())).sum()
    }

    /// On the node whose operator asked. It is remembered until [`Self::release_confirmed`].
    pub(crate) fn release_on_both(&mut self, id: CopyId, asker: Option<Asker>) {
        self.catalogue.begin_release(&mut self.store, id, asker.clone());
        self.release(id, asker);
    }

    pub(crate) fn release_confirmed(&mut self, id: CopyId) {
        self.catalogue.end_release(&mut self.store, id);
    }

    pub(crate) fn release(&mut self, id: CopyId, asker: Option<Asker>) {
        if let Some(Copy { listing, .. }) = self.catalogue.remove(&mut self.store, id) {
            let (writer, copy_blocks) = (listing.node, listing.changed_blocks);
            self.audit(Act::Release { asker, copy: id.to_string(), writer, copy_blocks });
            self.notices.push(Notice::CopyReleased { id: id.to_string() });
        }
    }

    /// Drops the oldest doubt copy if its time is up, and the audit log can say so.
    pub(crate) fn expire_doubt_copy(&mut self) {
        let Some(Copy { listing, .. }) = self.catalogue.doubt_copies().first() else { return };
        let age = self.unix_time().as_secs().saturating_sub(listing.created_unix_seconds);
        if age >= self.config.doubt_copy_lifetime.as_secs() && self.outbox.takes_decisions() {
            let (id, copy_blocks) = (listing.id, listing.changed_blocks);
            self.catalogue.remove(&mut self.store, id);
            self.audit(Act::Expired { copy: id.to_string(), copy_blocks });
            self.notices.push(Notice::DoubtCopyExpired { id: id.to_string() });
        }
    }
}
