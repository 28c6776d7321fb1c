//! What the versions do of their own accord, and when that is due.

use std::time::Duration;

use super::state::Versions;

impl Versions {
    pub(crate) fn keep_up(&mut self) {
        self.forget_old_comparisons();
        self.go_on_making_room();
        self.review_formers();
        self.review_under_holes();
        self.review_bases();
        self.park_whole_copies();
    }

    /// Until then, [`Self::keep_up`] would do nothing.
    pub(crate) fn upkeep_due(&self) -> Duration {
        let is_busy = !self.comparisons.is_empty()
            || self.space.awaits_map.is_some()
            || !self.catalogue.formers.is_empty()
            || self.has_blocks_under_holes()
            || self.has_bases_to_review();
        if is_busy { Duration::ZERO } else { self.next_parking }
    }

    /// If not, [`Self::review_spares`] would do nothing.
    pub(crate) fn has_spares_to_review(&self) -> bool {
        !self.space.spares.is_empty() || !self.space.unknown_to_peer.is_empty()
    }

    /// If not, [`Self::go_on_drafting`] and [`Self::expire_advance`] would do nothing.
    pub(crate) fn has_draft_or_advance(&self) -> bool {
        self.drafting.is_some() || self.advance.is_some()
    }

    /// Some walk has stopped after a slice, and should go on at once.
    pub(crate) fn take_unfinished(&mut self) -> bool {
        self.goes_on.take()
    }

    /// Differs after any change to the store, any notice, and a first slice of a walk.
    pub(crate) fn work_done(&self) -> impl PartialEq + use<> {
        let store = self.store();
        (store.open_bytes(), store.ticket(), self.notices.len(), self.goes_on.get())
    }
}
