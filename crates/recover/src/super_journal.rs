//! SQLite's transactions across several files, in a version that is not at its real path.
//!
//! Such a transaction is committed by removing its *super-journal*, which each file's journal names
//! by its absolute path. SQLite would look for that on this server, find nothing, and take half a
//! commit for a whole one. So it is looked for inside the version, and the journal is changed to say the result.

use std::ffi::{OsStr, c_char};
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result};

use crate::files;

/// It ends a journal that names a super-journal, after the name, its length and its checksum.
const MAGIC: [u8; 8] = [0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7];
const TRAILER_BYTES: u64 = 16;
const LONGEST_NAME: u32 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Committed,
    RolledBack,
    /// The super-journal is not on this file system. It is rolled back, which leaves the file sound either way.
    Unknown,
}

/// Decides every such transaction in a version. Returns each journal, from the top of the version.
pub fn decide_all(root: &Path) -> Result<Vec<(PathBuf, Outcome)>> {
    let is_journal = |it: &fs::DirEntry| Ok(it.file_name().as_bytes().ends_with(b"-journal"));
    let mut decided = Vec::new();
    for journal in files::search(root, &is_journal)? {
        if let Some(outcome) = decide(root, &journal)? {
            decided.push((journal.strip_prefix(root)?.to_owned(), outcome));
        }
    }
    Ok(decided)
}

/// `None` if there is no such journal, or its transaction is of one file.
pub(crate) fn decide(root: &Path, journal: &Path) -> Result<Option<Outcome>> {
    let Some(bytes) = files::look(journal)?.filter(|it| it.is_file()).map(|it| it.len()) else {
        return Ok(None);
    };
    let decide = || {
        let Some(name) = read_name(&File::open(journal)?, bytes)? else { return Ok(None) };
        // It is called after the transaction's main database, and lies beside that.
        let main = name.windows(3).rposition(|it| it == b"-mj").map(|at| &name[..at]);
        let outcome = match main {
            _ if is_here(root, journal, &name)? => Outcome::RolledBack,
            Some(main) if is_here(root, journal, main)? => Outcome::Committed,
            _ => Outcome::Unknown,
        };
        if outcome == Outcome::Committed {
            fs::remove_file(journal)?;
        } else {
            // Now it is an ordinary hot journal.
            File::options().write(true).open(journal)?.write_all_at(&[0; 8], bytes - 8)?;
        }
        anyhow::Ok(Some(outcome))
    };
    decide().with_context(|| format!("cannot recover {}", journal.display()))
}

/// `None` wherever SQLite would find no name.
fn read_name(journal: &File, bytes: u64) -> Result<Option<Vec<u8>>> {
    let Some(end) = bytes.checked_sub(TRAILER_BYTES) else { return Ok(None) };
    let mut trailer = [0; 16];
    journal.read_exact_at(&mut trailer, end)?;
    let [length, checksum] = [0, 1].map(|at| u32::from_be_bytes(trailer.as_chunks().0[at]));
    if trailer[8..] != MAGIC || !(1..=LONGEST_NAME).contains(&length) || u64::from(length) > end {
        return Ok(None);
    }
    let mut name = vec![0; length as usize];
    journal.read_exact_at(&mut name, end - u64::from(length))?;
    let sum: i32 = name.iter().map(|&it| i32::from(c_char::from_ne_bytes([it]))).sum();
    Ok((sum.cast_unsigned() == checksum && !name.contains(&0)).then_some(name))
}

/// Nothing records where the volume was mounted, or which of its folders. So each ending of the
/// path is tried from each folder above the journal. An empty file counts as none, as it does for SQLite.
fn is_here(root: &Path, journal: &Path, live_path: &[u8]) -> Result<bool> {
    let parts = Path::new(OsStr::from_bytes(live_path)).components().rev();
    let mut names = Vec::from_iter(parts.take_while(|it| matches!(it, Component::Normal(_))));
    names.reverse();
    for folder in journal.ancestors().skip(1).take_while(|it| it.starts_with(root)) {
        for first in 0..names.len() {
            let found = files::look(&folder.join(PathBuf::from_iter(&names[first..])))?;
            if found.is_some_and(|it| it.is_file() && it.len() > 0) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
