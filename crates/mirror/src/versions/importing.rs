//! An import is one write, made alone, that takes a switch to apply. Until then its draft is a scratch
//! branch, which a crash or a full disk drops. So no volume is ever half imported.
//!
//! Its history has the writes that it replaces, but its volume lacks their data. So across an import,
//! the history proves nothing: no version is dropped or overwritten, no client stays, and nothing is merged.
//! Its generation is marked as a stand-in. An earlier release's is known only by its copy, or as a node's last import,
//! which the other node notes, and tells a disk that has replaced the importer's.

use twinvol_history::{Tip, WriteNumber};
use twinvol_store::{BlockSet, Mark, Record, Set, SetOp, VersionId};

use super::catalogue::Listing;
use super::notes::{self, IMPORT, PEERS_IMPORT};
use super::state::Versions;
use super::writing::Author;
use crate::api::{Act, Asker, CopyId, Image, Imported, Notice, plain};

impl Versions {
    pub(crate) fn zero_draft(&mut self, draft: VersionId, blocks: BlockSet) {
        assert_ne!(draft, self.volume());
        self.zero(draft, blocks, Mark::Common);
    }

    /// In how many blocks the draft differs, once [`Self::import`] may follow in this turn.
    pub(crate) fn prepare_to_import(&mut self, draft: VersionId) -> Option<u64> {
        self.prepare_to_mark(draft).then(|| self.compare(draft).expect("it is compared").len())
    }

    /// Without a draft, the volume equals the image and stays. With one, no session is running.
    pub(crate) fn import(
        &mut self,
        draft: Option<VersionId>,
        changed_blocks: u64,
        Image { source, bytes, identity, in_use }: Image,
        asker: Option<Asker>,
    ) -> Imported {
        let copy = draft.and_then(|it| self.switch_to_draft(it, identity, in_use));
        if let Some((Some(_), tip)) = self.last_import().filter(|_| !in_use) {
            notes::save(self.log.store_mut(), IMPORT, &(None::<u64>, &tip));
        }
        let (source, name) = (plain(&source), copy.map(|id| id.to_string()));
        self.audit(Act::Import { asker, source, bytes, in_use, changed_blocks, copy: name });
        Imported { changed_blocks, copy }
    }

    pub(crate) fn own_import(&self) -> Option<Tip> {
        self.last_import().map(|(_, tip)| tip)
    }

    /// At each meeting, since no copy tells of an import that found nothing to keep.
    pub(crate) fn hear_of_import(&mut self, import: Option<Tip>) {
        let is_unmarked = |tip: &&Tip| !tip.newest().is_some_and(|it| it.is_marked());
        if let Some(tip) = import.as_ref().filter(is_unmarked)
            && self.noted_import_of_peer().as_ref() != Some(tip)
            && !self.memo().disk_is_out()
        {
            notes::save(self.log.store_mut(), PEERS_IMPORT, tip);
        }
        self.peers_import = import;
    }

    /// What the peer has noted of an import here, which this disk may not know of. A later import tells more.
    pub(crate) fn hear_of_noted_import(&mut self, import: &Tip) {
        let depth = |tip: &Tip| tip.newest().map(|it| it.depth);
        let known = [self.own_import(), self.noted_import_of_peer()];
        if known.iter().flatten().all(|it| depth(it) < depth(import)) && !self.memo().disk_is_out()
        {
            notes::save(self.log.store_mut(), PEERS_IMPORT, import);
        }
    }

    pub(crate) fn noted_import_of_peer(&self) -> Option<Tip> {
        notes::load(self.contents().note(PEERS_IMPORT)).ok()
    }

    pub(super) fn has_peer_imported_since(&self, old: &Tip, peers_tip: &Tip) -> bool {
        self.has_import_between(old, peers_tip)
            || self.peers_import.iter().any(|import| self.is_between(import, old, peers_tip))
    }

    /// Whether `new` has an import that `old` lacks, as far as this disk shows.
    pub(super) fn has_import_between(&self, old: &Tip, new: &Tip) -> bool {
        let own = self.own_import();
        let listed = self.catalogue.copies().iter().filter_map(|it| self.import_of(&it.listing));
        listed.chain(&own).any(|import| self.is_between(import, old, new))
    }

    /// Whether the volume provably has these writes, and what they wrote is gone only by later writes.
    pub(crate) fn has_data_of(&self, old: &Tip) -> bool {
        self.history.contains(self.tip(), old)
            && !self.history.may_have_replaced(self.tip(), old)
            && !self.has_peer_imported_since(old, self.tip())
            && !self.noted_import_of_peer().is_some_and(|it| self.is_between(&it, old, self.tip()))
    }

    /// Whether an import lies between that base and the copy, or the volume for which the copy was left.
    /// Only an earlier release names such a base, since only its imports are not marked.
    pub(super) fn is_base_across_import(&self, base: &Tip, copy: &Listing) -> bool {
        let listings = || self.catalogue.copies().iter().map(|it| &it.listing);
        let later = listings().filter(|it| it.ordinal > copy.ordinal);
        let later = Vec::from_iter(later.filter_map(|it| self.import_of(it)));
        let own = self.own_import();
        let imports = listings().filter_map(|it| self.import_of(it));
        let mut imports = imports.chain(&own).chain(&self.peers_import);
        imports.any(|import| {
            let may_be_winners =
                !later.contains(&import) && !import.newest().is_some_and(|it| it.is_marked());
            copy.tip.as_ref().is_some_and(|loser| self.is_between(import, base, loser))
                || (may_be_winners && self.is_between(import, base, self.tip()))
        })
    }

    /// Whether this node's volume has an import that the peer's lacks, and the reverse.
    pub(crate) fn lone_imports(&self, peers_tip: &Tip) -> [bool; 2] {
        [
            self.has_import_between(peers_tip, self.tip()),
            self.has_peer_imported_since(self.tip(), peers_tip),
        ]
    }

    /// Whether an import between the two has left a copy that this node does not have whole. Until it has, `old`
    /// may be this disk's only instance of any block in that copy.
    pub(super) fn awaits_copy_of_import(&self, old: &Tip, new: &Tip) -> bool {
        !self.awaited_copies_of_imports(old, new).is_empty() && !self.is_blank(old)
    }

    fn awaited_copies_of_imports(&self, old: &Tip, new: &Tip) -> Vec<&Tip> {
        let awaited = self.catalogue.copies().iter().filter(|it| !self.is_here(it.version));
        let is_between = |it| self.is_between(it, old, new);
        let between = awaited.filter(|it| self.import_of(&it.listing).is_some_and(is_between));
        between.filter_map(|it| it.listing.tip.as_ref()).collect()
    }

    fn is_here(&self, version: Option<VersionId>) -> bool {
        version.is_some_and(|it| self.is_whole(it) && self.set(Set::Lost(it)).is_empty())
    }

    /// A whole copy on this disk has each write that `old` shares with the awaited ones. The rest of `old` has
    /// come through the peer since, so `old` itself mixes two volumes.
    pub(super) fn has_kept_volume_from_before_import(&self, old: &Tip, new: &Tip) -> bool {
        let is_kept = |shared: Tip| {
            let here = self.catalogue.ordinary().filter(|it| self.is_here(it.version));
            let mut tips = here.filter_map(|it| it.listing.tip.as_ref());
            tips.any(|it| self.history.are_equal(it, &shared))
        };
        let shared = |awaited| self.history.exactly_common([old, awaited], |_| false);
        self.awaited_copies_of_imports(old, new)
            .into_iter()
            .all(|it| shared(it).is_some_and(is_kept))
    }

    /// This node has set its volume aside since the last import's copy was listed.
    pub(super) fn has_copy_since_import(&self) -> bool {
        let listings = || self.catalogue.ordinary().map(|it| &it.listing);
        let import =
            listings().filter(|it| self.import_of(it).is_some()).map(|it| it.ordinal).max();
        listings().any(|it| Some(it.ordinal) > import && it.node == self.ledger.identity.node)
    }

    pub(crate) fn would_import_over_replica(&self, peers_tip: &Tip) -> bool {
        self.replica_tip().is_some_and(|tip| self.awaits_copy_of_import(tip, peers_tip))
    }

    /// Whether the peer's volume has an import that this node's clients have yet to be served from.
    pub(crate) fn is_import_news(&self, peers_tip: &Tip) -> bool {
        // In a cut they are served from the volume, however much of the import has arrived.
        if !self.is_outdated() && !self.memo().disk_is_out() {
            return self.has_peer_imported_since(self.tip(), peers_tip);
        }
        let served = self.watermark().union(self.replica_tip().unwrap_or(self.tip()));
        self.has_peer_imported_since(&served.union(self.tip()), peers_tip)
    }

    /// The import that left this copy, if one did. No other copy counts its changes from a later version.
    fn import_of<'a>(&self, Listing { tip, base, .. }: &'a Listing) -> Option<&'a Tip> {
        let tip = tip.as_ref()?;
        (self.history.contains(base, tip) && !self.history.contains(tip, base)).then_some(base)
    }

    fn is_between(&self, import: &Tip, old: &Tip, new: &Tip) -> bool {
        self.history.contains(new, import) && !self.history.contains(old, import)
    }

    /// The volume that it made, and its source if that was in use, and so is to be read again.
    fn last_import(&self) -> Option<(Option<u64>, Tip)> {
        notes::load(self.contents().note(IMPORT)).ok()
    }

    fn is_blank(&self, tip: &Tip) -> bool {
        tip.write_numbers().all(|WriteNumber { generation, count }| {
            (generation.depth, count) == (Tip::default().next_depth(), 1)
                && self.history.get(generation).is_some_and(|it| it.writer.is_none())
        })
    }

    /// Nothing has been written to it, ever or since a pass over this very source while that was in use.
    fn has_nothing_to_keep(&self, identity: Option<u64>) -> bool {
        let last = self.last_import().filter(|(last, _)| identity.is_some() && *last == identity);
        last.is_some_and(|(_, tip)| self.history.contains(&tip, self.tip()))
            || self.is_blank(self.tip())
    }

    fn switch_to_draft(
        &mut self,
        draft: VersionId,
        identity: Option<u64>,
        in_use: bool,
    ) -> Option<CopyId> {
        assert!(self.set(Set::Missing(draft)).is_empty(), "rule 3: a volume never has holes");
        self.interrupt();
        let keeps_old = !self.has_nothing_to_keep(identity);
        let (mut old, new) = (self.leaving_volume(), self.log.store_mut().branch(draft));
        // The marks go on from the same common version, as after any write that is made alone.
        self.mark_differences(old.version, draft);
        let with = Set::Changed(old.version);
        self.assign(Set::Changed(new), with);
        self.log.append(Record::Combine { set: Set::Unsent, op: SetOp::Union, with });
        let generation = self.new_stand_in(self.next_parents(), Author::Alone);
        let tip = self.begin_with(&generation);
        old.base = tip.clone();
        self.switch(new, tip.clone());
        self.decided = self.ticket();
        let generation = tip.newest().map(|id| id.to_string()).unwrap_or_default();
        self.notices.push(Notice::Switched { generation });
        notes::save(self.log.store_mut(), IMPORT, &(identity.filter(|_| in_use), &tip));
        if keeps_old { Some(self.set_aside(old, &tip)) } else { self.leave(old, &tip) }
    }
}
