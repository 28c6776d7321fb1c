//! Where the hold keeps its clients: in the memo, and as a *deposit* on the peer's disk.

use serde::Serialize;
use twinvol_store::{OpenError, Record};

use super::grown::Grown;

use super::notes::{self, PEERS_HOLD};
use super::state::Versions;

impl Versions {
    pub(crate) fn load_hold<T: Grown + Default>(&self) -> Result<T, OpenError> {
        let hold = self.memo().hold();
        if hold.is_empty() { Ok(T::default()) } else { T::load(hold) }
    }

    /// At a start.
    pub(crate) fn memo_may_be_a_copy(&self) -> bool {
        let born = self.config.memo_born;
        let is_younger_than_its_saves =
            self.memo().had_volume() && born.is_some_and(|it| it > self.found_memo_number);
        is_younger_than_its_saves && !self.memo().has_lost_memo()
    }

    /// Once for a store that has run elsewhere, as soon as that counts.
    pub(crate) fn take_other_hold<T: Grown>(&mut self) -> Result<Option<T>, OpenError> {
        self.memo_mut().take_other_hold().map(|it| T::load(&it)).transpose()
    }

    /// The hold as the peer is to keep it, with the run and the number of the memo that has it.
    pub(crate) fn deposit(&self, hold: &[u8]) -> Option<Vec<u8>> {
        let run = (self.memo().run()?, self.log.committed_note()?);
        Some(if hold.is_empty() { Vec::new() } else { notes::encode(&(run, hold)).into() })
    }

    pub(crate) fn keep_peers_deposit(&mut self, deposit: Vec<u8>) {
        if !self.memo().disk_is_out() && self.peers_deposit() != deposit {
            self.log.append(Record::Note { key: PEERS_HOLD, bytes: deposit.into() });
        }
    }

    pub(crate) fn peers_deposit(&self) -> &[u8] {
        self.contents().note(PEERS_HOLD)
    }

    /// The hold that the peer has kept, if this memo does not come from it. It then counts like that of
    /// an old disk.
    pub(crate) fn unknown_deposit<T: Grown>(&self, deposit: &[u8]) -> Option<T> {
        let ((run, number), hold): (_, Vec<u8>) = notes::load(deposit).ok()?;
        let is_known = self.memo().has_been(run, number);
        T::load(&hold).ok().filter(|_| !is_known)
    }

    pub(crate) fn save_hold(&mut self, hold: &impl Serialize) {
        self.memo_mut().set_hold(notes::encode(hold).into());
    }
}
