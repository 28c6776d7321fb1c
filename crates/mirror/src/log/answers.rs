//! Up to where writes, and all else that relies on a commit, may be answered.

use std::time::Duration;

use twinvol_history::WriteNumber;
use twinvol_store::Ticket;

use super::state::Log;
use crate::api::SaveId;
use crate::durability::{Durability, Logged, Need};

impl Log {
    /// No start drops that commit. Ask this before saying anything that relies on it.
    pub(crate) fn is_durable(&self, ticket: Ticket) -> bool {
        self.naming.is_named(&self.store, ticket)
    }

    /// The disk has it, but a start that cannot read it may drop it. This is for pacing, and for what
    /// then waits for a save of the memo.
    pub(crate) fn is_written(&self, ticket: Ticket) -> bool {
        ticket <= self.store.durable()
    }

    pub(crate) fn durability(&self) -> Durability<'_> {
        Durability::new(self.store.durable(), &self.saving, self.settings.disk_timeout)
    }

    /// The open batch has gained a write.
    pub(crate) fn logged(&mut self, write: Logged) {
        let may_trail = self.settings.trailing_memo && self.saving.peer_allows_trailing;
        let is_exact = matches!(write, Logged::Level(_)) && !may_trail;
        self.saving.logged(self.ticket(), if is_exact { Logged::Fed } else { write });
    }

    /// The driver's next copy of the memo names this write, whichever note that has.
    pub(crate) fn name(&mut self, write: WriteNumber) {
        self.saving.name(write);
    }

    /// Returns the save that has every write which has been named so far.
    pub(crate) fn ask_for_save(&mut self) -> SaveId {
        self.saving.ask_for_save()
    }

    /// The save that a reply must wait for, to a write of this commit that is named in this turn.
    /// That of a write in a feed makes no difference.
    pub(crate) fn save_for(&mut self, commit: Option<Ticket>) -> SaveId {
        self.saving.save_for(commit)
    }

    /// The same for mirrored writes, which a fresh memo may spare the sync.
    pub(crate) fn need_for_mirrored(&mut self, commit: Option<Ticket>) -> Need {
        self.saving.fresh_need(self.now).unwrap_or_else(|| self.save_for(commit).into())
    }

    /// A mirrored write of that commit has just been acknowledged.
    pub(crate) fn name_mirrored(&mut self, commit: Ticket, logged_at: Duration) {
        self.saving.name_mirrored(commit, logged_at);
    }

    /// At a start.
    pub(crate) fn found_memo(&mut self, has_ceiling: bool) {
        self.saving.was_trailing = has_ceiling;
    }

    /// It does now, or did at the last crash.
    pub(crate) fn memo_trails(&self) -> bool {
        self.settings.trailing_memo || self.saving.was_trailing
    }

    /// At each meeting.
    pub(crate) fn allow_trailing(&mut self, is_allowed: bool) {
        self.saving.peer_allows_trailing = is_allowed;
    }

    /// No save covers the writes so far, since some may now be dropped.
    pub(crate) fn uncover(&mut self) {
        self.saving.uncover(self.ticket());
    }
}
