//! Keeps the stamp's sync off the path of a busy node's writes. journal/leased-stamp.md has the figures.
//!
//! A save that comes by itself sets the stamp and syncs it. The second of a burst durably marks the stamp
//! *open*, and later ones set only its word. The stamp is closed again in a lull, on an error, and at a stop.
//!
//! - Once a save has been reported, the stamp vouches for no earlier one, whatever fault follows.
//! - An open stamp vouches for nothing after a power loss. So until it is durably closed, the memo's file
//!   is written only soon after the last durable save, and a torn write passes for that save. A stall
//!   therefore counts as a lull. Memos that come meanwhile go to the word.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use rustix::io::Errno;
use twinvol_mirror::SaveId;

use super::stamp::{Stamp, Turn, lease_stamp, set_stamp};
use super::times::SLACK;
use super::word::{Name, Word};
use crate::units::unix_time;

/// It leaves a write three quarters of the [`SLACK`] to reach the file system.
const LULL: Duration = SLACK.checked_div(4).expect("that is not zero");
/// An open stamp is looked at this often, in case something else has touched it or its word.
const GLANCE: Duration = Duration::from_secs(1);
/// It is opened anew this often, so that even without its word it shows any older backup for what it is.
const TERM: Duration = Duration::from_secs(10);

/// Its times are the wall clock's, like those of the files.
pub struct Lease {
    memo: Arc<Path>,
    pub(super) turn: Turn,
    /// Held while the stamp's file is written or synced, and taken before `memory`.
    disk: Mutex<OnDisk>,
    /// Never held for a call to a disk.
    memory: Mutex<InMemory>,
    is_stopping: AtomicBool,
}

#[derive(Default)]
struct OnDisk {
    /// When the last durable save was written.
    saved_at: Duration,
    /// While the stamp is durably open.
    opened_at: Option<Duration>,
    seen_at: Duration,
    /// The last write of the stamp did. One that could not be closed again is not opened.
    has_failed: bool,
    has_warned: bool,
}

#[derive(Default)]
struct InMemory {
    may_be_open: bool,
    /// Of the last durable save.
    sequence: u64,
    word: Option<Word>,
    /// The word's late memo.
    late: Option<SaveId>,
    /// The last that was written to the memo's file.
    in_file: SaveId,
}

fn lock<T>(it: &Mutex<T>) -> MutexGuard<'_, T> {
    it.lock().expect("nothing panics with it")
}

impl OnDisk {
    fn rest(&self) -> Duration {
        unix_time().abs_diff(self.saved_at)
    }
}

impl InMemory {
    /// A word that cannot be kept up must not stay.
    fn update_word(&mut self, change: impl FnOnce(&Word) -> io::Result<()>) -> bool {
        self.word.take_if(|word| change(word).is_err()).into_iter().for_each(Word::remove);
        self.word.is_some()
    }

    fn remove_needless_word(&mut self) {
        let is_needless = !self.may_be_open && self.late.is_none();
        self.word.take_if(|_| is_needless).into_iter().for_each(Word::remove);
    }
}

impl Lease {
    /// It takes over what the last daemon left. `trusted` is the sequence of the memo that was found,
    /// unless that may be a backup.
    pub(super) fn new(memo: Arc<Path>, trusted: Option<u64>) -> Lease {
        let stamp = Stamp::beside(&memo);
        let may_be_open = trusted.is_some() && stamp.as_ref().is_some_and(Stamp::may_be_open);
        let word = stamp.and_then(|it| it.word);
        let late = word.as_ref().and_then(Word::late_memo).map(|_| SaveId::default());
        let sequence = trusted.max(word.as_ref().and_then(Word::sequence)).unwrap_or(u64::MAX);
        let memory = InMemory { may_be_open, sequence, word, late, ..InMemory::default() }.into();
        Lease {
            memo,
            turn: Turn::default(),
            disk: Mutex::default(),
            memory,
            is_stopping: false.into(),
        }
    }

    /// The next save closes the stamp for good.
    pub fn stop(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    /// If so, a write to the memo's file may first have to wait for the stamp's sync.
    pub fn may_be_open(&self) -> bool {
        lock(&self.memory).may_be_open
    }

    /// Puts a memo where it outlasts the process, without a call to the disk. False if there is no word.
    pub fn keep_late(&self, id: SaveId, memo: &[u8]) -> bool {
        let mut memory = lock(&self.memory);
        let sequence = memory.sequence;
        if id <= memory.in_file {
            return true;
        }
        if Some(id) > memory.late && memory.update_word(|it| it.set_late_memo(memo, sequence)) {
            memory.late = Some(id);
        }
        memory.word.is_some()
    }

    /// How soon [`Self::close_in_lull`] is due, if the stamp is open.
    pub fn lull_in(&self) -> Option<Duration> {
        let disk = lock(&self.disk);
        disk.opened_at.map(|_| LULL.saturating_sub(disk.rest()))
    }

    /// The memo's file may be written only just after this has succeeded.
    pub fn close_in_lull(&self) -> io::Result<()> {
        self.close_after(LULL)
    }

    pub(super) fn close(&self) -> io::Result<()> {
        self.close_after(Duration::ZERO)
    }

    fn close_after(&self, rest: Duration) -> io::Result<()> {
        if !self.may_be_open() {
            return Ok(());
        }
        let mut disk = lock(&self.disk);
        if disk.rest() < rest {
            return Ok(());
        }
        self.set(&mut disk).or_else(|error| if self.may_be_open() { Err(error) } else { Ok(()) })
    }

    /// That memo is in the file, and is about to be reported.
    pub(super) fn written(&self, id: SaveId) {
        let mut memory = lock(&self.memory);
        let sequence = memory.sequence;
        memory.in_file = id;
        if memory.late.take_if(|late| *late <= id).is_some() {
            memory.update_word(|word| word.set_late_memo(&[], sequence));
            memory.remove_needless_word();
        }
    }

    /// That save is durable, and is about to be reported.
    pub(super) fn saved(&self, sequence: u64, written_at: Duration) {
        let mut disk = lock(&self.disk);
        let is_burst = disk.rest() < LULL && !disk.has_failed && !self.is_stopping.load(Relaxed);
        disk.saved_at = written_at;
        let has_word = {
            let mut memory = lock(&self.memory);
            memory.sequence = sequence;
            memory.update_word(|word| word.set(sequence))
        };
        disk.opened_at.take_if(|_| !has_word);
        if !(is_burst && self.keep_open(&mut disk, sequence).is_ok()) {
            let _the_next_save_tries_again = self.set(&mut disk);
        }
    }

    fn set(&self, disk: &mut OnDisk) -> io::Result<()> {
        let sequence = lock(&self.memory).sequence;
        let outcome = set_stamp(&self.memo, sequence, &self.turn);
        (disk.opened_at, disk.has_failed) = (None, outcome.is_err());
        // If someone has taken the stamp away, no wait would mend that, and the memo matters more.
        let is_taken = |error: &io::Error| {
            let is_disks = Errno::from_io_error(error) == Some(Errno::IO);
            error.kind() == ErrorKind::PermissionDenied
                || (!is_disks && Stamp::beside(&self.memo).is_none())
        };
        if outcome.as_ref().err().is_none_or(is_taken) {
            let mut memory = lock(&self.memory);
            memory.may_be_open = false;
            memory.remove_needless_word();
        }
        outcome
    }

    fn keep_open(&self, disk: &mut OnDisk, sequence: u64) -> io::Result<()> {
        let now = unix_time();
        if disk.opened_at.is_some() && now.abs_diff(disk.seen_at) >= GLANCE {
            let is_sound = |stamp: &Stamp| stamp.is_untouched && stamp.sequence == Some(sequence);
            Stamp::beside(&self.memo).filter(is_sound).ok_or(ErrorKind::InvalidData)?;
            disk.seen_at = now;
        }
        if disk.opened_at.is_none_or(|at| now.abs_diff(at) >= TERM) {
            let name = self.give_word(sequence).inspect_err(|error| {
                if !std::mem::replace(&mut disk.has_warned, true) {
                    log!("WARNING: writes take one more sync, since /dev/shm is no writable tmpfs: {error}");
                }
            })?;
            lease_stamp(&self.memo, sequence, name, &self.turn)?;
            (disk.opened_at, disk.seen_at) = (Some(now), now);
        }
        Ok(())
    }

    fn give_word(&self, sequence: u64) -> io::Result<Name> {
        let mut memory = lock(&self.memory);
        let word = memory.word.take().map_or_else(Word::create, Ok)?;
        let name = word.name;
        memory.word.insert(word).set(sequence)?;
        memory.may_be_open = true;
        Ok(name)
    }
}
