//! A target on a disk or a file server. Each object is a file, so one can be copied into a bucket.
//!
//! A depot can write there, so no link beneath the target is followed.

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use rustix::fs::{self as at, AtFlags, Dir, FileType, Mode, OFlags, RenameFlags};
use rustix::io::Errno;

use super::{Backend, Body, Damaged, Listing, Object, SENT, random_word};

/// No key has more parts than this.
const MOST_PARTS: usize = 4;

pub(super) struct Folder(pub(super) PathBuf);

/// With its parents, and durably.
pub(super) fn make(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    make(parent)?;
    fs::create_dir_all(folder)?;
    File::open(parent)?.sync_all()
}

fn if_present<T>(outcome: Result<T, impl Into<io::Error>>) -> io::Result<Option<T>> {
    match outcome.map_err(Into::into) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn open_in(folder: &File, name: &str, flags: OFlags) -> Result<File, Errno> {
    let flags = flags | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    at::openat(folder, name, flags, Mode::from(0o640)).map(File::from)
}

fn split(key: &str) -> (&str, &str) {
    key.rsplit_once('/').expect("each key is in a folder")
}

impl Folder {
    /// `None` if it is not there, unless this `makes` it.
    fn open(&self, folder: &str, makes: bool) -> Result<Option<File>> {
        ensure!(
            if_present(self.0.join(SENT).symlink_metadata())?.is_some(),
            "it is no target for backups; check the path, and that its disk is mounted"
        );
        let mut opened = File::open(&self.0)?;
        for part in folder.split('/') {
            let mut next = open_in(&opened, part, OFlags::DIRECTORY);
            if makes && matches!(next, Err(Errno::NOENT)) {
                match at::mkdirat(&opened, part, Mode::from(0o777)) {
                    Ok(()) | Err(Errno::EXIST) => opened.sync_all()?,
                    Err(error) => bail!(io::Error::from(error)),
                }
                next = open_in(&opened, part, OFlags::DIRECTORY);
            }
            opened = match next {
                Err(Errno::NOENT) if !makes => return Ok(None),
                Err(Errno::NOTDIR | Errno::LOOP) => {
                    bail!(Damaged(format!("a link or a file is in the place of {folder}")))
                }
                next => next.map_err(io::Error::from)?,
            };
        }
        Ok(Some(opened))
    }
}

fn list_into(all: &mut Listing, folder: &File, key: &str) -> Result<()> {
    for entry in Dir::read_from(folder)? {
        let entry = entry?;
        let Ok(name) = entry.file_name().to_str() else { continue };
        let found = if_present(at::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW))?;
        let Some(found) = found.filter(|_| !matches!(name, "." | "..")) else { continue };
        let key = format!("{key}/{name}");
        if !FileType::from_raw_mode(found.st_mode).is_dir() {
            let bytes = found.st_size.try_into().unwrap_or(0);
            all.add(Object { key, bytes, unix_seconds: found.st_mtime.try_into().unwrap_or(0) })?;
        } else if key.split('/').count() < MOST_PARTS
            && let Some(inner) = if_present(open_in(folder, name, OFlags::DIRECTORY))?
        {
            list_into(all, &inner, &key)?;
        }
    }
    Ok(())
}

/// False if `name` exists.
fn publish(folder: &File, draft: &str, name: &str) -> io::Result<bool> {
    let mut outcome = at::renameat_with(folder, draft, folder, name, RenameFlags::NOREPLACE);
    if matches!(outcome, Err(Errno::INVAL | Errno::NOSYS)) {
        outcome = at::linkat(folder, draft, folder, name, AtFlags::empty());
    }
    // exFAT can only rename over a file. It is on one machine, where a lock will do.
    if matches!(outcome, Err(Errno::PERM | Errno::ACCESS | Errno::NOSYS | Errno::OPNOTSUPP)) {
        folder.lock()?;
        outcome = match at::statat(folder, name, AtFlags::SYMLINK_NOFOLLOW) {
            Err(Errno::NOENT) => at::renameat(folder, draft, folder, name),
            found => found.and(Err(Errno::EXIST)),
        };
    }
    if outcome == Err(Errno::EXIST) { Ok(false) } else { Ok(outcome.map(|()| true)?) }
}

impl Backend for Folder {
    fn list(&self, folder: &str) -> Result<Vec<Object>> {
        let mut all = Listing::default();
        if let Some(opened) = self.open(folder, false)? {
            list_into(&mut all, &opened, folder)?;
        }
        Ok(all.0)
    }

    fn get(&self, key: &str, most_bytes: u64) -> Result<Option<Vec<u8>>> {
        let (folder, name) = split(key);
        let Some(folder) = self.open(folder, false)? else { return Ok(None) };
        let no_file = || Damaged(format!("{key} is no plain file"));
        let file = match open_in(&folder, name, OFlags::RDONLY) {
            Err(Errno::LOOP | Errno::NXIO) => bail!(no_file()),
            file => if_present(file)?,
        };
        let Some(file) = file else { return Ok(None) };
        ensure!(file.metadata()?.is_file(), no_file());
        let mut bytes = Vec::new();
        file.take(most_bytes).read_to_end(&mut bytes)?;
        Ok(Some(bytes))
    }

    fn create(&self, key: &str, body: Body) -> Result<bool> {
        let (folder, name) = split(key);
        let folder = self.open(folder, true)?.expect("it has been made");
        let draft = format!(".draft-{}", random_word());
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
        let mut file = open_in(&folder, &draft, flags).map_err(io::Error::from)?;
        let is_new = io::copy(&mut BufReader::with_capacity(1 << 20, body), &mut file)
            .and_then(|_| file.sync_all())
            .and_then(|()| publish(&folder, &draft, name));
        let _unless_it_was_renamed = at::unlinkat(&folder, &draft, AtFlags::empty());
        let is_new = is_new?;
        folder.sync_all()?;
        Ok(is_new)
    }

    fn delete(&self, key: &str) -> Result<()> {
        let (path, name) = split(key);
        let Some(folder) = self.open(path, false)? else { return Ok(()) };
        if_present(at::unlinkat(&folder, name, AtFlags::empty()))?;
        folder.sync_all()?;
        if key.split('/').count() == MOST_PARTS
            && let Some(parent) = self.open(split(path).0, false)?
        {
            let _unless_it_has_more = at::unlinkat(parent, split(path).1, AtFlags::REMOVEDIR);
        }
        Ok(())
    }
}
