//! Up to where writes, and all else that relies on a commit, may be answered.

use twinvol_history::WriteNumber;
use twinvol_store::Ticket;

use super::state::Log;
use crate::api::SaveId;
use crate::durability::{Durability, Logged};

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
        self.saving.logged(self.ticket(), write);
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

    /// No save covers the writes so far, since some may now be dropped.
    pub(crate) fn uncover(&mut self) {
        self.saving.uncover(self.ticket());
    }
}
