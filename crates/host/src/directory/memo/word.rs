//! While the stamp is open, its *word* names the last durable save. That is a small file in memory, so
//! it costs no sync and outlasts the process. A power loss cannot set it back, but only take it away.
//!
//! ```text
//! word: when this line was written, in microseconds | the save's sequence      20 digits each
//! ```

use std::fs::{self, File, OpenOptions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::OFlags;

use super::times::SLACK;
use crate::disk::changed_at;
use crate::system::service::RUNTIME_DIRECTORY;
use crate::units::unix_time;

/// Random, and new for each word. The open stamp has it.
pub(super) type Name = u64;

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
        let line = format!("{:020} {sequence:020}\n", unix_time().as_micros());
        self.file.write_all_at(line.as_bytes(), 0)
    }

    /// `None` if something else has changed the file, as a restore of the whole machine's files would.
    pub(super) fn sequence(&self) -> Option<u64> {
        let mut line = [0; 41];
        self.file.read_exact_at(&mut line, 0).ok()?;
        let (written, sequence) = str::from_utf8(&line).ok()?.split_once(' ')?;
        let written = Duration::from_micros(written.parse().ok()?);
        let is_untouched = changed_at(&self.file.metadata().ok()?) <= written + SLACK;
        sequence.parse().ok().filter(|_| is_untouched)
    }

    pub(super) fn remove(self) {
        let _it_is_gone_already = fs::remove_file(self.path);
    }
}
