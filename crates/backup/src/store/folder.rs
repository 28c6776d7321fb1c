//! A target on a disk or a file server. Each object is a file, so one can be copied into a bucket.

use std::fs::{self, File, Permissions};
use std::io::{self, BufReader, ErrorKind};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use tempfile::PersistError;

use super::{Backend, Body, Object};
use super::{SENT, SENT_DATA};

pub(super) struct Folder(pub(super) PathBuf);

/// With its parents, and durably.
pub(super) fn make(folder: &Path) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| !folder.is_dir()) else { return Ok(()) };
    make(parent)?;
    fs::create_dir_all(folder)?;
    File::open(parent)?.sync_all()
}

fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Folder {
    fn path(&self, key: &str) -> Result<PathBuf> {
        ensure!(
            if_present(self.0.join(SENT).metadata())?.is_some(),
            "it is no target for backups; check the path, and that its disk is mounted"
        );
        Ok(self.0.join(key))
    }
}

impl Backend for Folder {
    fn list(&self, folder: &str) -> Result<Vec<Object>> {
        let mut all = Vec::new();
        for entry in if_present(fs::read_dir(self.path(folder)?))?.into_iter().flatten() {
            let entry = entry?;
            let key = format!("{folder}/{}", entry.file_name().display());
            match if_present(entry.metadata())? {
                Some(found) if found.is_dir() => all.extend(self.list(&key)?),
                Some(found) => {
                    let unix_seconds = found.mtime().try_into().unwrap_or(0);
                    all.push(Object { key, bytes: found.len(), unix_seconds });
                }
                None => {}
            }
        }
        Ok(all)
    }

    fn get(&self, key: &str) -> Result<Option<Vec<u8>>> {
        Ok(if_present(fs::read(self.path(key)?))?)
    }

    fn create(&self, key: &str, body: Body) -> Result<bool> {
        let path = self.path(key)?;
        let folder = path.parent().expect("it is in the target");
        make(folder)?;
        let mut draft = tempfile::Builder::new()
            .prefix(".draft-")
            .permissions(Permissions::from_mode(0o640))
            .tempfile_in(folder)?;
        io::copy(&mut BufReader::with_capacity(1 << 20, body), draft.as_file_mut())?;
        draft.as_file().sync_all()?;
        let is_new = match draft.persist_noclobber(&path) {
            Err(refusal) if refusal.error.kind() == ErrorKind::AlreadyExists => false,
            // exFAT can only rename over a file. Two senders give one name the same backup, but two prunes
            // that start in the same instant could both take the lock there.
            Err(PersistError { error, file })
                if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::Unsupported) =>
            {
                !path.try_exists()? && file.persist(&path).map(|_| true).map_err(|it| it.error)?
            }
            outcome => outcome.map(|_| true).map_err(|it| it.error)?,
        };
        File::open(folder)?.sync_all()?;
        Ok(is_new)
    }

    fn delete(&self, key: &str) -> Result<()> {
        let path = self.path(key)?;
        if_present(fs::remove_file(&path))?;
        let folder = path.parent().expect("it is in the target");
        if_present(File::open(folder))?.map(|it| it.sync_all()).transpose()?;
        if key.starts_with(SENT_DATA) {
            let _unless_it_has_more = fs::remove_dir(folder);
        }
        Ok(())
    }
}
