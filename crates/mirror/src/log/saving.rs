//! Takes the memo through a commit, and then to the driver. `durability` keeps track of both.

use bytes::Bytes;
use twinvol_memo::{Key, Sealed};
use twinvol_store::{Record, Ticket};

use super::state::Log;
use crate::api::{Entropy, SaveId};
use crate::durability::Save;
use crate::notes::{KEY, OUTAGE, OWN_SAVES};

fn random_bytes<const N: usize>(entropy: &mut Entropy) -> [u8; N] {
    let mut bytes = [0; N];
    bytes.as_chunks_mut().0.fill_with(|| entropy().to_le_bytes());
    bytes
}

impl Log {
    /// For the open commit.
    pub(crate) fn ask_for_note(&mut self) {
        self.saving.ask_for_note();
    }

    pub(crate) fn ask_for_note_soon(&mut self) {
        self.saving.ask_for_note_soon();
    }

    /// What could wait waits no longer.
    pub(crate) fn flush_note(&mut self) {
        self.saving.flush();
    }

    /// Returns whether another interval between notes has begun.
    pub(crate) fn tick(&mut self) -> bool {
        self.saving.tick(self.now)
    }

    /// If so, [`Self::note_logged`] must follow.
    pub(crate) fn take_note_due(&mut self) -> bool {
        self.saving.take_note_due()
    }

    /// It goes with a note, and nothing is carried until that is durable.
    pub(crate) fn make_key(&mut self, entropy: &mut Entropy) {
        if self.key.is_none() {
            let bytes = Bytes::copy_from_slice(&random_bytes::<{ Key::BYTES }>(entropy));
            self.key = Key::new(&bytes);
            self.append(Record::Note { key: KEY, bytes });
        }
    }

    /// The memo with that number goes to the driver once this commit is durable.
    pub(crate) fn note_logged(&mut self, commit: Ticket, number: u64, bytes: Bytes) {
        self.saving.note_logged(commit, number, bytes);
    }

    /// [`Durability::is_noted`](crate::durability::Durability::is_noted) is false until the driver has it.
    pub(crate) fn await_note(&mut self, number: u64) {
        self.saving.await_note(number);
    }

    /// The number of the last note that waits for its commit.
    pub(crate) fn pending_note(&self) -> Option<u64> {
        self.saving.pending_note()
    }

    /// The number of the last note that is durable.
    pub(crate) fn committed_note(&self) -> Option<u64> {
        self.saving.committed_note()
    }

    /// The data disk has gone out, or is back. The commits that are under way may never become durable.
    pub(crate) fn give_up_on_commits(&mut self) {
        self.saving.forget_pending_notes();
        self.uncover();
    }

    /// Adds to the open batch what a slow memo calls for. `run` is the memo's. Returns whether that has become late.
    pub(crate) fn close_notes(&mut self, run: Option<u64>, disk_is_out: bool) -> bool {
        if !disk_is_out {
            self.note_voucher(run);
        }
        self.vouch_for_late_memo();
        self.have_commits_named();
        if self.ticket() > self.store.closed() && !disk_is_out {
            self.note_own_saves();
        }
        self.saving.take_late()
    }

    /// It needs no commit of its own.
    fn note_own_saves(&mut self) {
        let note = |it: &mut Log, key, bytes: Bytes| {
            if it.store.contents().note(key) != bytes {
                it.append(Record::Note { key, bytes });
            }
        };
        if self.durability().memo_is_late() {
            let own = self.saving.own.to_note();
            note(self, OWN_SAVES, own);
            note(self, OUTAGE, Bytes::from_static(&[1]));
        } else if self.saving.saves.has_saved_any() {
            note(self, OUTAGE, Bytes::new());
        }
    }

    /// Comes after each [`Self::poll`], so that a save can carry the commit that has just gone to the disk.
    /// [`Self::handed_over`] must follow.
    pub(crate) fn next_save(
        &mut self,
        entropy: &mut Entropy,
        drops_stranded: bool,
    ) -> Option<Save> {
        let (durable, budget) = (self.store.durable(), self.settings.carried_bytes_per_day);
        let room = self.saving.room_to_carry(self.now, [durable, self.store.closed()], budget);
        if let Some((commit, bytes)) = room.and_then(|room| self.store.hand_out(room)) {
            let key = self.key.as_ref().expect("it came with a note");
            self.saving.carry(commit, key.seal(random_bytes(entropy), &bytes));
        }
        if drops_stranded {
            self.saving.stranded.clear();
        }
        let save = self.saving.hand_over(durable)?;
        self.naming.handed_over(save.id, durable, self.durability().memo_is_late());
        Some(save)
    }

    /// The driver has these bytes to save, or had them before the start.
    pub(crate) fn handed_over(&mut self, save: SaveId, bytes: &[u8]) {
        self.saving.own.add(save, bytes);
    }

    pub(crate) fn memo_written(&mut self, save: SaveId) {
        self.saving.saves.written(save);
        self.saving.own.written(save);
    }

    pub(crate) fn memo_saved(&mut self, save: SaveId) {
        self.saving.saved(save);
        self.naming.saved(save);
    }

    pub(crate) fn memo_failed(&mut self, save: SaveId) {
        self.saving.saves.failed(save);
    }

    /// See [`Cargo::stranded`](twinvol_memo::Cargo::stranded).
    pub(crate) fn stranded(&self) -> &[Sealed] {
        &self.saving.stranded
    }

    pub(crate) fn set_stranded(&mut self, commits: Vec<Sealed>) {
        self.saving.stranded = commits;
    }
}
