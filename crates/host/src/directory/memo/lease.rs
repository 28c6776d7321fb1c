//! Keeps the stamp's sync off the path of a busy node's writes. journal/leased-stamp.md has the figures.
//!
//! A save that comes by itself sets the stamp and syncs it. The second of a burst durably marks the stamp
//! *open*, and later ones set only its word. The stamp is closed again in a lull, on an error, and at a stop.
//!
//! - Once a save has been reported, the stamp vouches for no earlier one, whatever fault follows.
//! - An open stamp vouches for nothing after a power loss. So unless the disk stalls, the memo is written
//!   beside one only soon after the last durable save. A torn write then passes for that save.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use super::stamp::{Stamp, Turn, lease_stamp, set_stamp};
use super::times::SLACK;
use super::word::Word;
use crate::units::unix_time;

/// It leaves a write three quarters of the [`SLACK`] to reach the file system.
const LULL: Duration = SLACK.checked_div(4).expect("that is not zero");
/// An open stamp is looked at this often, in case something else has touched it or its word.
const GLANCE: Duration = Duration::from_secs(1);

/// Its times are the wall clock's, like those of the files.
pub struct Stamper {
    memo: Arc<Path>,
    turn: Arc<Turn>,
    /// The last durable save's sequence, and when it was written.
    last: Option<(u64, Duration)>,
    /// For as long as the stamp may be open.
    word: Option<Word>,
    /// While it is durably open: when that was last seen.
    open_at: Option<Duration>,
    is_stopping: bool,
    has_warned: bool,
}

impl Stamper {
    pub(super) fn new(memo: Arc<Path>, turn: Arc<Turn>) -> Stamper {
        let word = Stamp::beside(&memo).and_then(|stamp| stamp.word);
        Stamper {
            memo,
            turn,
            last: None,
            word,
            open_at: None,
            is_stopping: false,
            has_warned: false,
        }
    }

    /// The next save closes the stamp for good.
    pub fn stop(&mut self) {
        self.is_stopping = true;
    }

    /// How soon [`Self::close_in_lull`] is due, if the stamp is open.
    pub fn lull_in(&self) -> Option<Duration> {
        self.open_at.map(|_| LULL.saturating_sub(self.rest()))
    }

    /// It must also come before each write of the memo.
    pub fn close_in_lull(&mut self) {
        if self.rest() >= LULL {
            self.close();
        }
    }

    pub fn close(&mut self) {
        if let Some((sequence, _)) = self.open_at.and(self.last) {
            self.set(sequence);
        }
    }

    /// That save is durable, and is about to be reported.
    pub(super) fn saved(&mut self, sequence: u64, written_at: Duration) {
        let is_burst = self.rest() < LULL && !self.is_stopping;
        self.last = Some((sequence, written_at));
        if !(is_burst && self.keep_open(sequence).is_ok()) {
            self.set(sequence);
        }
    }

    /// If that fails, the next save tries again, and until then the word stands in.
    pub(super) fn set(&mut self, sequence: u64) {
        self.open_at = None;
        self.word.take_if(|word| word.set(sequence).is_err()).into_iter().for_each(Word::remove);
        if set_stamp(&self.memo, sequence, &self.turn).is_ok() {
            self.word.take().into_iter().for_each(Word::remove);
        }
    }

    fn rest(&self) -> Duration {
        self.last.map_or(Duration::MAX, |(_, written_at)| unix_time().abs_diff(written_at))
    }

    fn keep_open(&mut self, sequence: u64) -> io::Result<()> {
        let word = self.word.take().map_or_else(Word::create, Ok).inspect_err(|error| {
            if !std::mem::replace(&mut self.has_warned, true) {
                log!("WARNING: writes take one more sync, since /dev/shm is no writable tmpfs: {error}");
            }
        })?;
        let (word, now) = (self.word.insert(word), unix_time());
        word.set(sequence)?;
        let is_sound = |stamp: Stamp| stamp.is_untouched && stamp.sequence == sequence;
        match self.open_at {
            Some(at) if now.abs_diff(at) < GLANCE => return Ok(()),
            Some(_) if Stamp::beside(&self.memo).is_some_and(is_sound) => {}
            Some(_) => return Err(io::Error::other("the stamp or its word has been touched")),
            None => lease_stamp(&self.memo, sequence, word.name, &self.turn)?,
        }
        self.open_at = Some(now);
        Ok(())
    }
}
