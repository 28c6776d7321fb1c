//! Data that a visit could not read, and so has not moved. See [`Rule::FailedReadSaysNothing`].
//!
//! The visit ends all the same, so the map names a slot that lacks the data. The same commit notes where the
//! data still is. That slot or zone is withheld from use, reads try it too, and it is read again and again.
//! The note goes once the block is repaired, from there or by the owner, or no version has it any more.
//!
//! It is a note because 0.2.0 ignores those that it does not know.
//!
//! [`Rule::FailedReadSaysNothing`]: crate::rules::Rule::FailedReadSaysNothing

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::contents::Contents;
use crate::disk::File;
use crate::entry::{Address, Name, Units};
use crate::io::RETRY_AFTER;
use crate::notes::NOTES;
use crate::reads::Reads;
use crate::repairs::Repairs;
use crate::{NoteKey, ReadId, Record, format};

/// 1 GiB. More are no bad sectors, so the store fails. No visit may wait for repairs, since those wait for it.
pub(crate) const MOST_UNMOVED: usize = 1 << 18;
/// The pause between two passes doubles up to this, since each read of a bad sector may stall its disk.
pub(crate) const LONGEST_PAUSE: Duration = Duration::from_secs(600);
const READ_AT_ONCE: usize = 16;

fn key((block, checksum): Name) -> NoteKey {
    NoteKey(NOTES, u64::from(block) << 32 | u64::from(checksum))
}

fn decode(note: &[u8]) -> Option<(Name, Vec<Address>)> {
    let (name, places) = postcard::from_bytes::<(Name, Vec<(usize, u32)>)>(note).ok()?;
    let address = |(file, block)| Some(Address { file: *File::MAIN.get::<usize>(file)?, block });
    Some((name, places.into_iter().filter_map(address).collect()))
}

impl Contents {
    /// Where visits have left this data. The likeliest place comes last.
    pub(crate) fn left_at(&self, name: Name) -> Vec<Address> {
        decode(self.note(key(name))).map(|it| it.1).unwrap_or_default()
    }

    /// The slots and zones of all such places.
    pub(crate) fn unmoved_units(&self) -> Units {
        let mut units = Units::default();
        for Address { file, block } in self.notes(NOTES).filter_map(decode).flat_map(|it| it.1) {
            units[file].insert(block / self.geometry().unit_blocks(file));
        }
        units
    }
}

#[derive(Default)]
pub(crate) struct Unmoved {
    /// Those that have a note.
    all: BTreeSet<Name>,
    /// The owner has yet to hear of these.
    pub(crate) untold: BTreeSet<Name>,
    /// The rest of this pass.
    untried: Vec<Name>,
    /// When the last pass was last seen under way.
    tried_at: Duration,
    pause: Duration,
    /// Each is let go once this position is vouched for, and the reads before that one have finished.
    needless: BTreeMap<Name, (u64, ReadId)>,
}

impl Unmoved {
    pub(crate) fn new(contents: &Contents) -> Unmoved {
        let names = contents.notes(NOTES).filter_map(decode).map(|it| it.0);
        let all = BTreeSet::from_iter(names.filter(|it| it.0 < contents.volume_blocks));
        Unmoved { untold: all.clone(), all, ..Unmoved::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.all.len()
    }

    /// The caller logs what is returned.
    pub(crate) fn add(&mut self, name: Name, place: Address, contents: &Contents) -> Record {
        self.all.insert(name);
        self.untold.insert(name);
        self.needless.remove(&name);
        self.pause = RETRY_AFTER;
        let mut places = contents.left_at(name);
        places.retain(|&it| it != place);
        // A slot may be one that an earlier visit has left without the data.
        places.insert(if place.file == File::Log { places.len() } else { 0 }, place);
        let places = Vec::from_iter(places.iter().map(|it| (it.file as usize, it.block)));
        let mut bytes = Vec::new();
        format::encode(&(name, places), &mut bytes);
        Record::Note { key: key(name), bytes: bytes.into() }
    }

    /// As of the changes before `logged`, each version that has this data has it where the map says.
    pub(crate) fn found_whole(&mut self, name: Name, logged: u64, next_read: ReadId) {
        if self.all.contains(&name) {
            self.needless.entry(name).or_insert((logged, next_read));
        }
    }

    /// The caller logs what is returned.
    pub(crate) fn let_go(&mut self, vouched: u64, oldest_read: ReadId) -> Vec<Record> {
        let due = self.needless.extract_if(.., |_, it| it.0 <= vouched && it.1 <= oldest_read);
        let due = due.map(|it| it.0).inspect(|name| _ = self.all.remove(name));
        due.map(|name| Record::Note { key: key(name), bytes: Default::default() }).collect()
    }

    /// Has the next few read again, if that is due.
    pub(crate) fn poll(&mut self, now: Duration, repairs: &mut Repairs, reads: &mut Reads) {
        if self.untried.is_empty() && self.deadline(repairs).is_some_and(|due| now >= due) {
            self.untried.extend(&self.all);
            self.pause = (2 * self.pause).clamp(RETRY_AFTER, LONGEST_PAUSE);
        }
        if repairs.is_idle() {
            for name in self.untried.drain(self.untried.len().saturating_sub(READ_AT_ONCE)..) {
                repairs.add(reads.take_id(), name, Vec::new());
                self.tried_at = now;
            }
        }
    }

    pub(crate) fn deadline(&self, repairs: &Repairs) -> Option<Duration> {
        let due = if self.untried.is_empty() { self.tried_at + self.pause } else { Duration::ZERO };
        (repairs.is_idle() && self.all.len() > self.needless.len()).then_some(due)
    }
}
