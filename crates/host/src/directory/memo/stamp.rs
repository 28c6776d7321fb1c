//! The stamp's file, and what it vouches for.
//!
//! ```text
//! stamp: the save's time | when this line was written | the save's sequence | the floor
//!        20 digits each, with spaces between; times are in microseconds
//! ```
//!
//! A power loss can take a file's times back, but not below the *floor*: a time of the stamp that has
//! been synced. So a stamp that is older than its floor has been put back while the clock was behind.
//!
//! Release 0.2.0 may have left it *open*: with `open` in place of the sequence, and the name of a
//! [`Word`] on a second line. It then vouches only with that word.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use rustix::fs::OFlags;

use super::times::{SLACK, is_from, time_of, written_at};
use super::word::{Name, Word};
use crate::directory::{MEMO_STAMP, sync_directory};
use crate::disk::changed_at;
use crate::units::unix_time;

const OPEN: &str = "open";
/// A new floor costs one more sync, which waits for the file system's journal.
const FLOOR_LASTS: Duration = Duration::from_secs(10);

/// Held while the memo or its stamp is changed, but not for a save's syncs. A call that the file system
/// stalls lands even after a kill, and if one landed late in each file, that would pass for a restore.
pub(super) type Turn = Mutex<Floor>;

#[derive(Default)]
pub(super) struct Floor {
    time: Duration,
    synced: Option<Instant>,
}

pub(super) fn stamp_of(memo: &Path) -> PathBuf {
    beside(memo, MEMO_STAMP)
}

/// On the memo's own disk, if that is behind a link.
pub(crate) fn beside(memo: &Path, name: &str) -> PathBuf {
    let target = fs::read_link(memo).map(|target| memo.with_file_name(target));
    target.as_deref().unwrap_or(memo).with_file_name(name)
}

/// The stamp beside a link speaks for a memo that has just been moved, at one start. No save sets it
/// again, so it must be gone before the next.
pub(super) fn remove_stamp_left_behind(memo: &Path) -> Result<()> {
    let (old, directory) = (memo.with_file_name(MEMO_STAMP), memo.with_file_name("."));
    let [here, there] = [&directory, &stamp_of(memo).with_file_name(".")].map(fs::canonicalize);
    if old.exists() && here.ok() != there.ok() {
        fs::remove_file(&old).with_context(|| format!("cannot remove {}", old.display()))?;
        sync_directory(&directory)?;
    }
    Ok(())
}

fn open_stamp(path: &Path, options: &mut OpenOptions) -> std::io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
    options.read(true).custom_flags(flags).open(path)
}

pub(super) fn set_stamp(memo: &Path, sequence: u64, turn: &Turn) -> std::io::Result<()> {
    let stamp =
        open_stamp(&stamp_of(memo), OpenOptions::new().write(true).create(true).mode(0o600))?;
    let floor = || turn.lock().expect("nothing panics with it");
    let mut written = write_line(&stamp, sequence, &floor());
    if floor().synced.is_none_or(|at| at.elapsed() >= FLOOR_LASTS) {
        let time = changed_at(&stamp.metadata()?);
        stamp.sync_all()?;
        *floor() = Floor { time, synced: Some(Instant::now()) };
        written = write_line(&stamp, sequence, &floor());
    }
    // Only the line must be durable, so as a rule this waits for no journal.
    stamp.sync_data().and(written)
}

fn write_line(stamp: &File, sequence: u64, floor: &Floor) -> std::io::Result<()> {
    let time = time_of(sequence);
    // A stall that has begun already is waited out here, so that the line does not land late.
    let _only_the_owner_may = stamp.set_modified(UNIX_EPOCH + time);
    let [saved, now, floor] = [time, unix_time(), floor.time].map(|it| it.as_micros());
    // The clock may have been set back.
    let floor = if floor <= now { floor } else { 0 };
    let line = format!("{saved:020} {now:020} {sequence:020} {floor:020}\n");
    let written = stamp.write_all_at(line.as_bytes(), 0);
    written.and(stamp.set_modified(UNIX_EPOCH + time))
}

pub(super) struct Stamp {
    /// The save that its line names.
    saved: Duration,
    /// That save's sequence. While the clock is behind, a thousand saves share one time. For an
    /// open stamp it is the word's, and without that, any save may have followed.
    pub(super) sequence: Option<u64>,
    pub(super) is_open: bool,
    pub(super) word: Option<Word>,
    /// Its time, or the next save's if a fault came between its date and its line.
    dated: Duration,
    /// Nothing has changed the file since its line was written.
    pub(super) is_untouched: bool,
    pub(super) is_below_floor: bool,
}

impl Stamp {
    pub(super) fn beside(memo: &Path) -> Option<Stamp> {
        Stamp::at(&stamp_of(memo))
    }

    fn at(path: &Path) -> Option<Stamp> {
        let stamp = open_stamp(path, &mut OpenOptions::new()).ok()?;
        let mut text = [0; 128];
        let length = stamp.read_at(&mut text, 0).ok()?;
        let mut lines = str::from_utf8(&text[..length]).ok()?.lines();
        let time = |micros: &str| micros.parse().ok().map(Duration::from_micros);
        let (mut fields, found) = (lines.next()?.split(' '), stamp.metadata().ok()?);
        let (saved, written) = (time(fields.next()?)?, time(fields.next()?)?);
        let name = lines.next().and_then(|name| Name::from_str_radix(name, 16).ok());
        let word = name.and_then(|name| Word::find(name, found.uid()));
        // An older line has only the times.
        let (is_open, sequence) = match fields.next().unwrap_or("0") {
            OPEN => (true, word.as_ref().and_then(Word::sequence)),
            number => (false, Some(number.parse().ok()?)),
        };
        let is_untouched = is_from(&found, written);
        let floor = fields.next().and_then(time).filter(|&it| it <= written);
        let is_below_floor = floor.is_some_and(|it| changed_at(&found) + SLACK < it);
        let dated = written_at(&found)?;
        Some(Stamp { saved, sequence, is_open, word, dated, is_untouched, is_below_floor })
    }

    /// Whether a save after the one with that sequence has been durable. A damaged line shows nothing.
    pub(super) fn is_beyond(&self, sequence: u64) -> bool {
        !self.is_open && self.sequence.is_some_and(|it| it > sequence && time_of(it) == self.saved)
    }

    /// Whether it knows of no later save than the one with that sequence.
    pub(super) fn is_by(&self, sequence: u64) -> bool {
        self.sequence.is_some_and(|it| it <= sequence) && self.is_dated_by(sequence)
    }

    /// Whether it might have vouched for that save, if a restart of the machine had not taken its word.
    pub(super) fn lacks_only_its_word(&self, sequence: u64) -> bool {
        let is_own = self.is_untouched || self.dated > self.saved;
        self.is_open && self.word.is_none() && is_own && self.is_dated_by(sequence)
    }

    fn is_dated_by(&self, sequence: u64) -> bool {
        self.saved.max(self.dated) <= time_of(sequence)
    }
}

/// Whether the stamp vouches that no save was later than the one with that sequence. Whatever has
/// changed the memo's file has then taken nothing back.
pub(super) fn is_vouched_for(path: &Path, file: &fs::Metadata, sequence: u64) -> bool {
    // A backup can hold a torn stamp too, but a restore that keeps times is no plain write.
    let was_written = written_at(file).is_some_and(|at| at.abs_diff(changed_at(file)) < SLACK);
    let left_behind = || Stamp::at(&path.with_file_name(MEMO_STAMP));
    Stamp::beside(path).or_else(left_behind).is_some_and(|stamp| {
        stamp.is_by(sequence) && (stamp.is_untouched || (stamp.dated > stamp.saved && was_written))
    })
}
