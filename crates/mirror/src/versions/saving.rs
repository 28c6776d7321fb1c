//! Puts the memo into commits, and hands it to the driver. `durability` keeps track of both.

use super::state::Versions;
use crate::api::{Effect, Notice, SaveId};
use crate::durability::Durability;

impl Versions {
    pub(crate) fn durability(&self) -> Durability<'_> {
        Durability::new(self.store.durable(), &self.saving, self.config.disk_timeout)
    }

    /// In the open commit.
    pub(super) fn save_memo(&mut self) {
        self.saving.ask_for_note();
    }

    pub(super) fn save_memo_soon(&mut self) {
        self.saving.ask_for_note_soon();
    }

    /// The same as saving it, and [`Durability::is_noted`] is false until that is done.
    pub(crate) fn await_memo(&mut self) {
        self.save_memo();
        self.await_note(self.memo().memo_number() + 1);
    }

    /// [`Durability::is_noted`] is false until the driver has each note that is on its way.
    pub(super) fn await_pending_note(&mut self) {
        if let Some(number) = self.saving.pending_note() {
            self.await_note(number);
        }
    }

    fn await_note(&mut self, number: u64) {
        if self.durability().is_noted() {
            self.memo_mut().losses_are_saved();
        }
        self.saving.await_note(number);
    }

    /// Returns the save that has every write which has been passed to [`Self::acknowledge`].
    pub(crate) fn save_watermark(&mut self) -> SaveId {
        self.saving.ask_for_save()
    }

    /// Before a stop.
    pub(crate) fn flush_memo(&mut self) {
        self.saving.flush();
    }

    pub(crate) fn memo_written(&mut self, save: SaveId) {
        self.saving.saves.written(save);
    }

    pub(crate) fn memo_saved(&mut self, save: SaveId) {
        self.saving.saves.saved(save);
        self.memo_mut().driver_has_copy();
    }

    pub(crate) fn memo_failed(&mut self, save: SaveId) {
        self.saving.saves.failed(save);
    }

    /// Comes before each [`Self::poll`], so that the note is in the commit that it tells of.
    pub(crate) fn poll_memo(&mut self) -> Option<Effect> {
        self.follow_commits();
        if self.saving.tick(self.now) {
            self.memo_mut().settle_count();
        }
        if self.saving.take_note_due() {
            let (commit, bytes) = self.number_memo();
            self.saving.note_logged(commit, self.memo().memo_number(), bytes);
        }
        if self.saving.take_late() {
            self.notices.push(Notice::MemoLate);
        }
        let (id, note, later) = self.saving.hand_over(self.store.durable())?;
        Some(Effect::SaveMemo { id, bytes: self.drivers_copy(&note, later) })
    }
}
