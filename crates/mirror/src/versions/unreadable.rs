//! Blocks of the volume or of a copy that neither disk can read may have held sales, so the audit log gets them.
//!
//! Holes are read again and again. A note counts those that the log has, and only more than that are news.

use std::ops::Range;

use twinvol_store::{Block, BlockSet, Set};

use super::notes::{self, LOGGED_HOLES};
use super::state::Versions;
use crate::api::{Act, CopyId};

impl Versions {
    /// Of the volume and of each copy. A snapshot, a base or a replica has no sale of its own.
    fn holes_with_sales(&self) -> impl Iterator<Item = &BlockSet> {
        let is_copy =
            |version| self.catalogue.copies().iter().any(|it| it.version == Some(version));
        let lost = self.contents().lost();
        lost.filter(move |&(it, _)| it == self.volume() || is_copy(it)).map(|(_, blocks)| blocks)
    }

    fn count_holes(&self) -> u64 {
        self.holes_with_sales().map(BlockSet::len).sum()
    }

    fn logged_holes(&self) -> u64 {
        notes::load_or_default(self.contents(), LOGGED_HOLES).unwrap_or(0)
    }

    pub(super) fn note_holes_as_logged(&mut self) {
        let count = self.count_holes();
        if self.config.audited && count != self.logged_holes() && !self.memo().disk_is_out() {
            notes::save(self.log.store_mut(), LOGGED_HOLES, &count);
        }
    }

    /// Holes that were mended, written over or released must not stand in for new ones.
    pub(crate) fn forget_past_holes(&mut self) {
        if self.count_holes() < self.logged_holes() {
            self.note_holes_as_logged();
        }
    }

    /// The peer has been asked for a hole in vain. After the first, news waits for the next pass over the
    /// holes, which `is_retry`, so that a long bad stretch does not flood the log.
    pub(crate) fn audit_holes(&mut self, is_retry: bool) {
        let logged = self.logged_holes();
        if self.count_holes() > logged && (logged == 0 || is_retry) && !self.memo().disk_is_out() {
            let all = BlockSet::from_iter(self.holes_with_sales().flat_map(BlockSet::iter));
            self.audit(Act::Lost { blocks: all.len() });
            self.note_holes_as_logged();
        }
    }

    /// Whether the peer's disk may lack any of these. That it has heard of a write does not show that it has fetched it.
    fn may_be_only_here(&self, blocks: Range<u32>) -> bool {
        self.memo().peer_lacks_base()
            || [self.changed(), self.set(Set::Unsent)]
                .iter()
                .any(|it| it.intersects(blocks.clone()))
    }

    /// A hole in what may be on this disk only is news at once: it may be written over before the peer can be asked.
    pub(crate) fn audit_unsent_holes(&mut self, read: &[Block], is_retry: bool) {
        let lost = self.set(Set::Lost(self.volume()));
        let mut damaged = read.iter().filter(|it| it.data.is_none()).map(|it| it.number);
        if damaged.any(|it| lost.contains(it) && self.may_be_only_here(it..it + 1)) {
            self.audit_holes(is_retry);
        }
    }

    /// These blocks of the volume are about to be written. After that, nothing can show that the peer still had
    /// them, and the next pass over the holes would find no news.
    pub(super) fn audit_holes_under(&mut self, blocks: Range<u32>) {
        if self.set(Set::Lost(self.volume())).intersects(blocks) {
            self.audit_holes(true);
        }
    }

    /// The same beside a level peer, which is asked for each hole at once. Only the news after a first loss waits.
    pub(super) fn audit_further_holes_under(&mut self, blocks: Range<u32>) {
        if self.set(Set::Lost(self.volume())).intersects(blocks) && self.logged_holes() > 0 {
            self.audit_holes(true);
        }
    }

    /// That copy is about to be released, so its holes will never be read again.
    pub(super) fn audit_holes_of(&mut self, copy: CopyId) {
        if self.catalogue.version_of(copy).is_some_and(|it| !self.set(Set::Lost(it)).is_empty()) {
            self.audit_holes(true);
        }
    }
}
