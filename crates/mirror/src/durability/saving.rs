//! The memo's way to both disks: as a note into a commit, and once that is durable, to the driver.
//!
//! A reply costs no second commit. The driver's copy is the last note that is durable, followed by the
//! writes that have become durable since.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use twinvol_history::{Tip, WriteNumber};
use twinvol_store::Ticket;

use super::saves::Saves;
use crate::api::SaveId;

const INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Saving {
    is_note_due: bool,
    /// It has changed in a way that can wait for the interval.
    is_stale: bool,
    interval_began: Duration,
    /// Each waits for its commit.
    committing: VecDeque<Note>,
    /// The last that is durable.
    committed: Option<Note>,
    /// That one is to go to the driver, with its later writes.
    is_save_due: bool,
    /// The number of a note that somebody waits for, until that goes to the driver, and then its save.
    awaited_note: Option<u64>,
    awaited_save: SaveId,
    pub(crate) saves: Saves,
    was_late: bool,
}

/// The memo as it went into a commit.
struct Note {
    commit: Ticket,
    number: u64,
    bytes: Bytes,
    /// What the watermark has gained since. The driver's copy has it after the note.
    later: Tip,
}

impl Saving {
    /// The driver goes on counting, and the notes have gone with their store.
    pub(crate) fn for_next_disk(self) -> Saving {
        Saving { saves: self.saves, awaited_save: self.awaited_save, ..Saving::default() }
    }

    pub(crate) fn ask_for_note(&mut self) {
        self.is_note_due = true;
    }

    pub(crate) fn ask_for_note_soon(&mut self) {
        self.is_stale = true;
    }

    /// What could wait for the interval waits no longer.
    pub(crate) fn flush(&mut self) {
        self.is_note_due |= self.is_stale;
    }

    /// Returns whether another interval has begun.
    pub(crate) fn tick(&mut self, now: Duration) -> bool {
        let is_over = now >= self.interval_began + INTERVAL;
        if is_over {
            self.interval_began = now;
            self.flush();
        }
        is_over
    }

    pub(crate) fn take_note_due(&mut self) -> bool {
        std::mem::take(&mut self.is_note_due)
    }

    pub(crate) fn note_logged(&mut self, commit: Ticket, number: u64, bytes: Bytes) {
        self.committing.push_back(Note { commit, number, bytes, later: Tip::default() });
        self.is_stale = false;
    }

    pub(crate) fn await_note(&mut self, number: u64) {
        self.awaited_note = self.awaited_note.max(Some(number));
    }

    /// The number of the last note that waits for its commit.
    pub(crate) fn pending_note(&self) -> Option<u64> {
        self.committing.back().map(|note| note.number)
    }

    /// The number of the last note that is durable.
    pub(crate) fn committed_note(&self) -> Option<u64> {
        self.committed.as_ref().map(|note| note.number)
    }

    /// Their commits may never become durable.
    pub(crate) fn forget_pending_notes(&mut self) {
        self.committing.clear();
    }

    /// The driver's next copy names this write, whichever note that has.
    pub(crate) fn name(&mut self, write: WriteNumber) {
        let notes = self.committed.iter_mut().chain(&mut self.committing);
        notes.for_each(|note| note.later.add(write));
    }

    /// Returns the save that has every write which has been named so far.
    pub(crate) fn ask_for_save(&mut self) -> SaveId {
        self.is_save_due = true;
        self.saves.next()
    }

    /// Whether the memo has become late since the last call.
    pub(crate) fn take_late(&mut self) -> bool {
        let is_late = self.saves.is_late();
        !std::mem::replace(&mut self.was_late, is_late) && is_late
    }

    /// What the driver is to save now: a note whose commit is `durable`, and the writes since.
    pub(crate) fn hand_over(&mut self, durable: Ticket) -> Option<(SaveId, Bytes, Tip)> {
        while let Some(note) = self.committing.pop_front_if(|note| note.commit <= durable) {
            (self.committed, self.is_save_due) = (Some(note), true);
        }
        let note = self.committed.as_ref().filter(|_| std::mem::take(&mut self.is_save_due))?;
        let save = self.saves.hand_over();
        if self.awaited_note.take_if(|awaited| *awaited <= note.number).is_some() {
            self.awaited_save = save;
        }
        Some((save, note.bytes.clone(), note.later.clone()))
    }

    /// The one with every note that has been awaited. `None` until that has gone to the driver.
    pub(super) fn awaited_save(&self) -> Option<SaveId> {
        self.awaited_note.is_none().then_some(self.awaited_save)
    }

    pub(super) fn is_at_rest(&self) -> bool {
        !self.is_note_due && self.committing.is_empty() && self.saves.is_at_rest()
    }
}
