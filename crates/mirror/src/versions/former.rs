//! A *former replica* is one that nothing will feed any more, while the peer has all of its writes in a whole
//! copy, as after a `promote` in a fetch. It is the second home of those writes until that copy has arrived.
//!
//! So it is treated as a replica is: it stays on this node, and to lose it is no loss. It ends once that
//! copy is whole here, or is released. As soon as that copy may never arrive whole, it becomes a copy itself.
//! It is stored as one, so a release that knows no former replicas keeps it too.

use twinvol_store::{Contents, VersionId};

use super::catalogue::{Catalogue, Copy, Former, Listing};
use super::notes::{self, COPIES, PART_OF, copy_key};
use super::state::Versions;
use crate::api::{CopyId, CopyInfo};

impl Catalogue {
    pub(super) fn former(&self, id: CopyId) -> Option<&Copy> {
        self.formers.iter().map(|it| &it.copy).find(|it| it.listing.id == id)
    }

    pub(super) fn describe_formers(&self, contents: &Contents) -> Vec<CopyInfo> {
        let describe = |Former { copy, part_of }: &Former| CopyInfo {
            part_of: Some(*part_of),
            ..self.describe_copy(copy, contents)
        };
        self.formers.iter().map(describe).collect()
    }
}

impl Versions {
    pub(crate) fn former_replica(&self, id: CopyId) -> Option<VersionId> {
        self.catalogue.former(id)?.version
    }

    /// The oldest of the peer's whole copies that has every write of the replica.
    pub(super) fn copy_with_replicas_writes(
        &self,
        is_whole_on_peer: impl Fn(CopyId) -> bool,
    ) -> Option<CopyId> {
        let old = self.replica_tip()?;
        let has_all = |new| self.history.contains(new, old) && !self.has_import_between(old, new);
        let listings = self.catalogue.ordinary().map(|it| &it.listing);
        let mut whole = listings.filter(|it| is_whole_on_peer(it.id));
        whole.find(|it| it.tip.as_ref().is_some_and(has_all)).map(|it| it.id)
    }

    pub(super) fn keep_former(&mut self, listing: Listing, version: VersionId, part_of: CopyId) {
        let copy = self.new_entry(listing, Some(version));
        notes::save(self.log.store_mut(), copy_key(COPIES, copy.listing.id), &copy);
        notes::save(self.log.store_mut(), copy_key(PART_OF, copy.listing.id), &part_of);
        self.catalogue.formers.push(Former { copy, part_of });
    }

    fn take_formers(&mut self, is_meant: impl Fn(&Former) -> bool) -> Vec<Former> {
        let taken = Vec::from_iter(self.catalogue.formers.extract_if(.., |it| is_meant(it)));
        for Former { copy, .. } in &taken {
            notes::remove(self.log.store_mut(), copy_key(COPIES, copy.listing.id));
            notes::remove(self.log.store_mut(), copy_key(PART_OF, copy.listing.id));
        }
        taken
    }

    fn list_formers(&mut self, is_meant: impl Fn(&Former) -> bool) {
        for Former { copy, .. } in self.take_formers(is_meant) {
            self.list(copy.listing, copy.version);
        }
    }

    /// Makes it a copy, if it is a former replica.
    pub(crate) fn list_former(&mut self, id: CopyId) {
        self.list_formers(|it| it.copy.listing.id == id);
    }

    /// At a start. 0.3.0 lists them all, and this disk may be a backup. Only a release ends what has been a copy.
    pub(super) fn list_noted_formers(&mut self) {
        let listings = self.catalogue.formers.iter().map(|it| &it.copy.listing);
        let noted = listings.filter(|it| self.memo().has_noted_copy(it.id, it.salt));
        Vec::from_iter(noted.map(|it| it.id)).into_iter().for_each(|id| self.list_former(id));
    }

    /// Those copies cannot be relied on any more.
    pub(crate) fn list_parts_of(&mut self, is_in_doubt: impl Fn(CopyId) -> bool) {
        self.list_formers(|it| is_in_doubt(it.part_of));
    }

    pub(super) fn drop_parts_of(&mut self, copy: CopyId) {
        for Former { copy, .. } in self.take_formers(|it| it.part_of == copy) {
            copy.version.into_iter().for_each(|it| self.drop_after_fetching(it));
        }
    }

    /// This disk may be a backup, and that name may since have stood for other contents.
    pub(super) fn rename_former_if(&mut self, id: CopyId) {
        for Former { copy, part_of } in self.take_formers(|it| it.copy.listing.id == id) {
            let listing = Listing { id: self.new_copy_id(), ..copy.listing };
            self.keep_former(listing, copy.version.expect("a start checks that"), part_of);
        }
    }

    /// Ends each whose copy has come as far as it will.
    pub(super) fn review_formers(&mut self) {
        for id in Vec::from_iter(self.catalogue.formers.iter().map(|it| it.part_of)) {
            let (copy, contents) = (self.catalogue.get(id), self.contents());
            if copy.is_some_and(|it| it.flawless_version(contents).is_some()) {
                self.drop_parts_of(id);
            } else if copy.is_none_or(|it| it.missing_blocks(contents) == 0) {
                self.list_parts_of(|it| it == id);
            }
        }
    }
}
