//! The audit log: a file of JSON lines, each hashed together with the hash of the line before.
//!
//! The node keeps each deed in its store until the log has it (`twinvol_mirror`'s `audit`). So the
//! log may be late, but after any crash it gets every decision that took effect, and no other.
//!
//! - [`entry`] is the format of a line, and [`chain`] reads and checks lines.
//! - [`writer`] is the daemon's thread that appends and syncs.
//! - [`piece`] is how head office gets it.
//! - [`Audit`] is what `twinvol audit` finds, and [`words`] puts that in sentences.

mod chain;
mod entry;
pub mod piece;
pub mod words;
pub mod writer;

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufReader, ErrorKind};
use std::path::Path;

use serde::Serialize;
use twinvol_host::directory::Directory;
use twinvol_mirror::{Act, Anchor, Logged, Witness};

use self::chain::{Chain, Line, Unseen};
pub use self::entry::{Entry, Event};

pub(crate) type Hash = [u8; 32];

/// What `twinvol audit --json` prints.
#[derive(Debug, Default, Serialize)]
pub struct Audit {
    pub intact: bool,
    /// The last entry's hash, which vouches for all the entries.
    pub head: String,
    /// Each is a sentence.
    pub faults: Vec<String>,
    /// Without the store, entries cut off the end are noticed only by a pin.
    pub checked_against_store: bool,
    pub pinned_entry: Option<u64>,
    /// The remains of a write that a crash interrupted. They are no fault.
    pub torn_bytes: u64,
    #[serde(skip)]
    pub count: u64,
    pub entries: Vec<Entry>,
    /// These took effect, and are safe in the store until the log takes them.
    pub waiting: Vec<Event>,
}

/// The value to which the log last saw each setting go. `None` is the default. Entries that still wait
/// count too, so the witness must be older than this call.
pub fn last_settings(
    path: &Path,
    witness: Witness,
) -> io::Result<BTreeMap<String, Option<String>>> {
    let mut values = BTreeMap::new();
    let Some(file) = open(path)? else { return Ok(values) };
    let length = file.metadata()?.len();
    let mut chain = Chain::new(BufReader::new(file), Anchor::default(), length, 0);
    let mut unseen = Unseen::new(&witness.deeds);
    let mut take = |act| {
        if let Act::Setting { key, new, .. } = act {
            values.insert(key, new);
        }
    };
    while let Some(line) = chain.next_line()? {
        if let Line::Sound(entry) = line
            && entry.event.name == "setting"
        {
            unseen.see(&entry.event);
            entry.event.act().into_iter().for_each(&mut take);
        }
    }
    unseen.into_news(Logged::default()).iter().filter_map(Event::act).for_each(take);
    Ok(values)
}

impl Audit {
    /// The witness must be older than this call, since the log runs ahead of the store.
    pub fn of(path: &Path, witness: Option<Witness>, pin: Option<Hash>) -> io::Result<Audit> {
        Audit::keeping(path, witness, pin, |_| true)
    }

    /// Holds the log of a stopped node against its length at the stop.
    pub fn check_end(&mut self, directory: &Directory) -> io::Result<()> {
        let (end, file) = (directory.logs_end_at_stop(), open(&directory.audit_log())?);
        // The node may have started meanwhile.
        if file.map_or(Ok(false), |it| writer::goes_on(&it, end))?
            && directory.logs_end_at_stop() == end
        {
            self.faults.push("entries were added after the daemon had stopped".into());
            self.intact = false;
        }
        Ok(())
    }

    /// As [`Self::of`], with only some of the `entries`.
    pub(crate) fn keeping(
        path: &Path,
        witness: Option<Witness>,
        pin: Option<Hash>,
        mut keeps: impl FnMut(&Entry) -> bool,
    ) -> io::Result<Audit> {
        let mut logged = Logged::default();
        let mut audit = Audit { checked_against_store: witness.is_some(), ..Audit::default() };
        let Witness { anchor, deeds } = witness.unwrap_or_default();
        let (mut unseen, mut end) = (Unseen::new(&deeds), Anchor::default());
        let (mut reached, mut breaks) = (anchor == end, Vec::new());
        if let Some(file) = open(path)? {
            let length = file.metadata()?.len();
            // A head that is about to be pinned must outlast a power loss. A read-only disk refuses.
            let _ = file.sync_data();
            let mut chain = Chain::new(BufReader::new(file), end, length, anchor.bytes);
            while let Some(line) = chain.next_line()? {
                let entry = match line {
                    Line::Sound(entry) => entry,
                    Line::Unsound(entry) => {
                        audit.faults.push(format!(
                            "entry {} does not follow from the one before: it was changed, or \
                             entries were put in or taken out just before it",
                            entry.number
                        ));
                        entry
                    }
                    Line::Garbage => {
                        let after = chain.at.entries;
                        audit.faults.push(format!("a line after entry {after} is not an entry"));
                        continue;
                    }
                };
                if let Some(Act::Break { expected_entries, expected_head }) = entry.event.act() {
                    breaks.push(format!(
                        "entry {} records that the log was found cut short, added to, replaced or \
                         removed; it should have had {expected_entries} entries, ending in {expected_head}",
                        entry.number
                    ));
                }
                if reached {
                    unseen.see(&entry.event);
                }
                reached |= chain.at.head == anchor.head;
                if Some(chain.at.head) == pin {
                    // Whoever pinned this has seen those.
                    breaks.clear();
                    audit.pinned_entry = Some(entry.number);
                }
                entry.event.take_into(&mut logged);
                audit.count += 1;
                audit.entries.extend(keeps(&entry).then_some(entry));
            }
            (end, audit.torn_bytes) = (chain.at, length - chain.at.bytes);
        }
        audit.faults.extend(breaks);
        if !reached {
            audit.faults.push(format!(
                "the store saw entry {} synced with the hash {}, and the log lacks it: the log was \
                 cut short, rewritten or removed",
                anchor.entries,
                hex::encode(anchor.head)
            ));
        }
        if let (Some(pin), None) = (pin, audit.pinned_entry) {
            audit.faults.push(format!(
                "no entry has the pinned hash {}: the log was cut short or rewritten, or is \
                 another node's",
                hex::encode(pin)
            ));
        }
        Ok(Audit {
            intact: audit.faults.is_empty(),
            head: hex::encode(end.head),
            waiting: unseen.into_news(logged),
            ..audit
        })
    }
}

fn open(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        file => file.map(Some),
    }
}
