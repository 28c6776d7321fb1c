//! The memo's way to both disks, and who waits for it.
//!
//! - A write's reply waits until the driver's copy names it. That costs no second commit: the copy is
//!   the last note that is durable, followed by the writes that have become durable since.
//! - If the memo's disk fails or hangs, writes to the data disk go on without it, with an alarm.
//!   Writes through the peer fail, since nothing else would remember them.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use twinvol_history::{Tip, WriteNumber};
use twinvol_store::Ticket;

use super::state::Versions;
use crate::api::{Effect, Notice};

const INTERVAL: Duration = Duration::from_secs(1);
/// No write to the data disk waits longer for the memo's. A disk that is merely busy answers sooner.
const PATIENCE: Duration = Duration::from_millis(500);
/// While a save is under way, the node looks this often. A much longer gap is a pause.
const GLANCE: Duration = Duration::from_millis(100);

/// The memo's way to both disks.
#[derive(Default)]
pub(super) struct Saving {
    is_due: bool,
    /// It has changed in a way that can wait for the interval.
    is_stale: bool,
    last_at: Duration,
    /// Each waits for its commit.
    committing: VecDeque<Note>,
    /// The last that is durable.
    committed: Option<Note>,
    /// A reply waits for it to be saved again, with its later writes.
    is_watermark_due: bool,
    /// The number of a note that somebody waits for, until that goes to the driver.
    awaited: Option<u64>,
    saves: Saves,
    was_late: bool,
}

/// The memo as it went into a commit.
struct Note {
    ticket: Ticket,
    number: u64,
    bytes: Bytes,
    /// What the watermark has gained since. The driver's copy has it after the note.
    later: Tip,
}

/// What the driver has been asked to save, counted from 1 in each run, and how far it has come.
#[derive(Default)]
struct Saves {
    last: u64,
    /// Those that are not durable, each since when by `clock`.
    handed: VecDeque<(u64, Duration)>,
    /// It leaves out the time in which this process did not run, since nor did the driver.
    clock: Duration,
    written: u64,
    saved: u64,
    /// The latest that met an error.
    failed: u64,
    /// Replies have stopped waiting for these.
    waived: u64,
    /// The one with the last note that somebody waits for.
    awaited: u64,
}

impl Saves {
    /// Whether some save after `done` has been with the driver for so long.
    fn has_taken(&self, done: u64, time: Duration) -> bool {
        let oldest = self.handed.iter().find(|(number, _)| *number > done);
        oldest.is_some_and(|&(_, since)| self.clock >= since + time)
    }

    fn is_stuck_for(&self, time: Duration) -> bool {
        self.failed > self.saved || self.has_taken(self.saved, time)
    }

    /// Once a sync is overdue, a reply waits only for the write. Once that is too, it waits for nothing.
    fn waive_what_is_overdue(&mut self) {
        if self.has_taken(self.written, PATIENCE) {
            self.waived = self.last;
        } else if self.is_stuck_for(PATIENCE) {
            self.waived = self.waived.max(self.written).max(self.failed);
        }
    }

    fn hand_over(&mut self) -> u64 {
        // Those that are overdue count as one, however long the driver takes.
        while self.handed.get(1).is_some_and(|&(_, since)| self.clock >= since + PATIENCE) {
            let (_, since) = self.handed.pop_front().expect("it was just seen");
            self.handed[0].1 = since;
        }
        self.last += 1;
        self.handed.push_back((self.last, self.clock));
        self.waive_what_is_overdue();
        self.last
    }
}

impl Saving {
    /// The driver goes on counting, and the notes have gone with their store.
    pub(super) fn for_next_disk(self) -> Saving {
        Saving { saves: self.saves, ..Saving::default() }
    }
}

impl Versions {
    /// In the open commit.
    pub(super) fn save_memo(&mut self) {
        self.saving.is_due = true;
    }

    pub(super) fn save_memo_soon(&mut self) {
        self.saving.is_stale = true;
    }

    /// The same as saving it, and [`Self::is_noted`] is false until that is done.
    pub(crate) fn await_memo(&mut self) {
        self.save_memo();
        self.await_note(self.memo_number() + 1);
    }

    fn await_note(&mut self, number: u64) {
        if self.is_noted() {
            self.losses_are_saved();
        }
        self.saving.awaited = self.saving.awaited.max(Some(number));
    }

    /// Returns the save that has every write which has been passed to [`Self::acknowledge`].
    pub(crate) fn save_watermark(&mut self) -> u64 {
        self.saving.is_watermark_due = true;
        self.saving.saves.last + 1
    }

    /// Before a stop.
    pub(crate) fn flush_memo(&mut self) {
        self.saving.is_due |= self.saving.is_stale;
    }

    pub(crate) fn memo_written(&mut self, number: u64) {
        let saves = &mut self.saving.saves;
        saves.written = saves.written.max(number);
        saves.waive_what_is_overdue();
    }

    pub(crate) fn memo_saved(&mut self, number: u64) {
        let saves = &mut self.saving.saves;
        saves.saved = saves.saved.max(number);
        saves.handed.retain(|&(handed, _)| handed > number);
        self.driver_has_copy();
        self.memo_written(number);
    }

    pub(crate) fn memo_failed(&mut self, number: u64) {
        let saves = &mut self.saving.saves;
        saves.failed = saves.failed.max(number);
        saves.waive_what_is_overdue();
    }

    /// The clock is about to be set to `now`.
    pub(super) fn time_saves(&mut self, now: Duration) {
        self.saving.saves.clock += now.saturating_sub(self.now).min(2 * GLANCE);
        self.saving.saves.waive_what_is_overdue();
    }

    /// That save is durable, and so is every note that has been awaited.
    pub(crate) fn is_saved(&self, save: u64) -> bool {
        let Saving { awaited, saves, .. } = &self.saving;
        awaited.is_none() && saves.saved >= save.max(saves.awaited)
    }

    /// That save is durable, or the node has gone on without it, with an alarm.
    pub(crate) fn need_not_wait_for(&self, save: u64) -> bool {
        self.saving.saves.saved.max(self.saving.saves.waived) >= save
    }

    /// Nothing need wait for the memo any more.
    pub(crate) fn is_noted(&self) -> bool {
        self.saving.awaited.is_none() && self.need_not_wait_for(self.saving.saves.awaited)
    }

    /// How many saves have been asked for since the last that is durable.
    pub(super) fn outstanding_saves(&self) -> u64 {
        self.saving.saves.last.saturating_sub(self.saving.saves.saved)
    }

    pub(crate) fn memo_is_late(&self) -> bool {
        let saves = &self.saving.saves;
        saves.waived > saves.saved || saves.is_stuck_for(PATIENCE)
    }

    /// Its disk has failed or hangs, by the same measure as the data disk.
    pub(crate) fn memo_is_out(&self) -> bool {
        self.saving.saves.is_stuck_for(self.config.disk_timeout.max(PATIENCE))
    }

    /// The driver has saved all that there is, or is taking too long.
    pub(crate) fn memo_is_at_rest(&self) -> bool {
        let Saving { is_due, committing, saves, .. } = &self.saving;
        !is_due && committing.is_empty() && self.need_not_wait_for(saves.last)
    }

    pub(crate) fn memo_deadline(&self) -> Option<Duration> {
        let Saves { handed, clock, .. } = &self.saving.saves;
        let left = (handed.front()?.1 + PATIENCE).saturating_sub(*clock);
        Some(self.now + if left.is_zero() { GLANCE } else { left.min(GLANCE) })
    }

    /// Comes before each [`Self::poll`], so that the note is in the commit that it tells of.
    pub(crate) fn poll_memo(&mut self) -> Option<Effect> {
        let durable = self.store.durable();
        self.follow_commits();
        if self.now >= self.saving.last_at + INTERVAL {
            self.settle_count();
            self.flush_memo();
            self.saving.last_at = self.now;
        }
        if std::mem::take(&mut self.saving.is_due) {
            let (ticket, bytes) = self.number_memo();
            let (number, later) = (self.memo_number(), Tip::default());
            self.saving.committing.push_back(Note { ticket, number, bytes, later });
            self.saving.is_stale = false;
        }
        let is_late = self.memo_is_late();
        if !std::mem::replace(&mut self.saving.was_late, is_late) && is_late {
            self.notices.push(Notice::MemoLate);
        }
        let Saving { committing, committed, is_watermark_due, awaited, saves, .. } =
            &mut self.saving;
        while let Some(note) = committing.pop_front_if(|it| it.ticket <= durable) {
            (*committed, *is_watermark_due) = (Some(note), true);
        }
        let note = committed.as_ref().filter(|_| std::mem::take(is_watermark_due))?;
        let number = saves.hand_over();
        if awaited.take_if(|awaited| *awaited <= note.number).is_some() {
            saves.awaited = number;
        }
        let (note, later) = (note.bytes.clone(), note.later.clone());
        Some(Effect::SaveMemo { number, bytes: self.drivers_copy(&note, later) })
    }

    /// The driver's next copy names this write, whichever note that has.
    pub(super) fn add_to_notes(&mut self, write: WriteNumber) {
        let Saving { committed, committing, .. } = &mut self.saving;
        committed.iter_mut().chain(committing).for_each(|note| note.later.add(write));
    }

    /// [`Self::is_noted`] is false until the driver has each note that is on its way.
    pub(super) fn await_pending_note(&mut self) {
        if let Some(note) = self.saving.committing.back() {
            self.await_note(note.number);
        }
    }

    /// The number of the last note that is durable.
    pub(super) fn committed_note(&self) -> Option<u64> {
        self.saving.committed.as_ref().map(|note| note.number)
    }

    /// Their commits may never become durable.
    pub(super) fn forget_pending_notes(&mut self) {
        self.saving.committing.clear();
    }
}
