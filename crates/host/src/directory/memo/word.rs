//! While the stamp is open, its *word* names the last durable save. That is a small file in memory, so it
//! costs no sync, never hangs, and outlasts the process. A power loss cannot set it back, but only take it away.
//!
//! It also keeps a *late memo*: one that is newer than any in the memo's file, which takes no write just then.
//!
//! ```text
//! word: when this line was written, in microseconds | the save's sequence      20 digits each
//!       where the late memo is in this file | its length, or 0 if there is none
//! ```

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::OFlags;
use twinvol_memo_file::FILE_BYTES;

use super::times::SLACK;
use crate::disk::changed_at;
use crate::system::service::RUNTIME_DIRECTORY;
use crate::units::unix_time;

const LINE_BYTES: usize = 42;
/// Late memos take turns in these, so that a kill within one leaves the one before.
const PLACES: [u64; 2] = [FILE_BYTES as u64, 2 * FILE_BYTES as u64];

/// Random, and new for each word. The stamp has it.
pub(super) type Name = u64;

#[derive(Clone, Copy)]
enum Line {
    Save,
    LateMemo,
}

pub(super) struct Word {
    pub(super) name: Name,
    path: PathBuf,
    file: File,
}

impl Word {
    pub(super) fn create() -> io::Result<Word> {
        let mut name = [0; size_of::<Name>()];
        rustix::rand::getrandom(&mut name, rustix::rand::GetRandomFlags::empty())?;
        Word::open(Name::from_ne_bytes(name), OpenOptions::new().create_new(true).mode(0o600))
    }

    /// Any user could have made a file of that name, so it must be root's or the stamp's `owner`'s.
    pub(super) fn find(name: Name, owner: u32) -> Option<Word> {
        let word = Word::open(name, &mut OpenOptions::new()).ok()?;
        [0, owner].contains(&word.file.metadata().ok()?.uid()).then_some(word)
    }

    fn open(name: Name, options: &mut OpenOptions) -> io::Result<Word> {
        let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed();
        options.read(true).write(true).custom_flags(flags);
        let open_in = |directory| {
            let path = Path::new(directory).join(format!("twinvol-stamp-{name:016x}"));
            // On a disk, a power loss could leave an older line.
            if rustix::fs::statfs(directory)?.f_type != nix::libc::TMPFS_MAGIC {
                return Err(ErrorKind::Unsupported.into());
            }
            Ok(Word { name, file: options.open(&path)?, path })
        };
        open_in(RUNTIME_DIRECTORY).or_else(|_: io::Error| open_in("/dev/shm"))
    }

    pub(super) fn set(&self, sequence: u64) -> io::Result<()> {
        self.write(Line::Save, [unix_time().as_micros().try_into().unwrap_or(0), sequence])
    }

    /// `None` if something else has changed the file, as a restore of the whole machine's files would.
    pub(super) fn sequence(&self) -> Option<u64> {
        let [written, sequence] = self.read(Line::Save)?;
        let changed = changed_at(&self.file.metadata().ok()?);
        (changed <= Duration::from_micros(written) + SLACK).then_some(sequence)
    }

    /// An empty one is none. `sequence` is still that of the last durable save.
    pub(super) fn set_late_memo(&self, memo: &[u8], sequence: u64) -> io::Result<()> {
        // First, or the change would pass for another's.
        self.set(sequence)?;
        let is_taken = self.read(Line::LateMemo).is_some_and(|[place, _]| place == PLACES[0]);
        let place = PLACES[usize::from(is_taken)];
        self.file.write_all_at(memo, place)?;
        self.write(Line::LateMemo, [place, memo.len() as u64])
    }

    pub(super) fn late_memo(&self) -> Option<Vec<u8>> {
        let [place, length] = self.sequence().and(self.read(Line::LateMemo))?;
        let length = usize::try_from(length).ok().filter(|it| (1..=FILE_BYTES).contains(it))?;
        let mut memo = vec![0; length];
        self.file.read_exact_at(&mut memo, place).ok().map(|()| memo)
    }

    pub(super) fn remove(self) {
        let _it_is_gone_already = fs::remove_file(self.path);
    }

    fn write(&self, line: Line, [first, second]: [u64; 2]) -> io::Result<()> {
        let text = format!("{first:020} {second:020}\n");
        self.file.write_all_at(text.as_bytes(), (line as usize * LINE_BYTES) as u64)
    }

    fn read(&self, line: Line) -> Option<[u64; 2]> {
        let mut text = [0; LINE_BYTES - 1];
        self.file.read_exact_at(&mut text, (line as usize * LINE_BYTES) as u64).ok()?;
        let (first, second) = str::from_utf8(&text).ok()?.split_once(' ')?;
        Some([first.parse().ok()?, second.parse().ok()?])
    }
}
