//! Reading the log, for the auditor and for the daemon alike.
//!
//! A crash leaves part of the last write: a line without its end, or zeros where a page was not
//! written. That is a torn tail, but only beyond the store's anchor, and only as far back as one
//! unsynced stretch reaches. Anything else that is wrong was done to the log afterwards.

use std::io::{self, BufRead, Read};

use twinvol_mirror::{Anchor, Deed, Logged};

use super::entry::{self, Entry, Event};

/// The writer never has more than this unsynced.
pub(super) const MAX_UNSYNCED_BYTES: u64 = 64 << 10;
/// Lines are shorter than that, but 0.2.0 wrote a setting whole, however long it was.
const MAX_LINE_BYTES: u64 = 16 << 20;

pub(super) enum Line {
    Sound(Entry),
    /// The chain goes on from the hash that it states, so that one fault is reported once.
    Unsound(Entry),
    Garbage,
}

pub(super) struct Chain<R> {
    input: R,
    /// The end of the last line read. Once all are read, the rest of the file is a torn tail.
    pub(super) at: Anchor,
    length: u64,
    synced_bytes: u64,
}

impl<R: BufRead> Chain<R> {
    /// `input` stands at `at`, in a file of `length` bytes.
    pub(super) fn new(input: R, at: Anchor, length: u64, synced_bytes: u64) -> Chain<R> {
        Chain { input, at, length, synced_bytes }
    }

    pub(super) fn next_line(&mut self) -> io::Result<Option<Line>> {
        let (mut line, left) = (Vec::new(), self.length - self.at.bytes);
        (&mut self.input).take(left.min(MAX_LINE_BYTES)).read_until(b'\n', &mut line)?;
        let may_be_torn = self.at.bytes >= self.synced_bytes && left <= MAX_UNSYNCED_BYTES;
        if line.is_empty() || (may_be_torn && (!line.ends_with(b"\n") || line.contains(&0))) {
            return Ok(None);
        }
        self.at.bytes += line.len() as u64;
        let Some((entry, head, follows)) = entry::decode(&self.at.head, &line) else {
            return Ok(Some(Line::Garbage));
        };
        let is_sound = follows && self.at.entries.checked_add(1) == Some(entry.number);
        (self.at.entries, self.at.head) = (entry.number, head);
        Ok(Some(if is_sound { Line::Sound(entry) } else { Line::Unsound(entry) }))
    }
}

/// The deeds of the outbox that have not been found in the log.
pub(super) struct Unseen(Vec<Event>);

impl Unseen {
    pub(super) fn new(deeds: &[Deed]) -> Unseen {
        Unseen(deeds.iter().map(Event::new).collect())
    }

    /// Says whether it was one of them. Of two that are alike, it accounts for one.
    pub(super) fn see(&mut self, event: &Event) -> bool {
        let at = self.0.iter().position(|unseen| unseen == event);
        at.map(|at| self.0.remove(at)).is_some()
    }

    /// Those that a log with these decisions still needs.
    pub(super) fn into_news(mut self, mut logged: Logged) -> Vec<Event> {
        self.0.retain(|event| event.take_into(&mut logged));
        self.0
    }
}
