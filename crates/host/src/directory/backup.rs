//! The files of `twinvol backup`.

use std::fs::{self, File, TryLockError};
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result, anyhow};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{AUDIT_LOG, Directory, SETTINGS, sync_directory};
use crate::text;

const LOCK: &str = "backup-lock";
pub(super) const NAMES: [&str; 4] = ["backup.toml", "backup-key", "backup-state", LOCK];

/// By its place in `NAMES`.
#[derive(Clone, Copy)]
pub enum BackupFile {
    Settings,
    /// The store's credentials.
    Key,
    /// How the last try went, for the daemon's next start.
    State,
}

impl Directory {
    fn backup_path(&self, file: BackupFile) -> PathBuf {
        self.path.join(NAMES[file as usize])
    }

    pub fn has_backup_file(&self, file: BackupFile) -> bool {
        self.backup_path(file).try_exists().unwrap_or(true)
    }

    pub fn backup_file<T: DeserializeOwned>(&self, file: BackupFile) -> Result<Option<T>> {
        let path = self.backup_path(file);
        let failed = || format!("cannot use {}; run `twinvol backup set`", path.display());
        let text = match text::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            text => text.with_context(failed)?,
        };
        // The whole error would quote the line, which may have the secret.
        let explain = |error: toml_edit::de::Error| {
            let before = error.span().and_then(|it| text.get(..it.start)).unwrap_or_default();
            anyhow!("line {}: {}", before.split('\n').count(), error.message())
        };
        toml_edit::de::from_str(&text).map_err(explain).with_context(failed)
    }

    /// `None` removes it.
    pub fn set_backup_file(&self, file: BackupFile, value: Option<&impl Serialize>) -> Result<()> {
        let path = self.backup_path(file);
        match value.map(toml_edit::ser::to_string).transpose()? {
            text if text == fs::read_to_string(&path).ok() => Ok(()),
            Some(text) => self.replace(NAMES[file as usize], &text, 0o600),
            None => {
                fs::remove_file(&path)
                    .with_context(|| format!("cannot remove {}", path.display()))?;
                sync_directory(&self.path)
            }
        }
    }

    /// It waits for as long as another process sends one.
    pub fn lock_backups(&self, before_waiting: impl FnOnce()) -> Result<File> {
        let path = self.path.join(LOCK);
        let file = File::options().append(true).create(true).open(&path);
        let file = file.with_context(|| format!("cannot open {}", path.display()))?;
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            before_waiting();
        }
        file.lock().with_context(|| format!("cannot lock {}", path.display()))?;
        Ok(file)
    }

    /// Each with its name in a backup. The service's file is root's alone, and its fence command may have a password.
    pub fn files_to_back_up(&self) -> Vec<(&'static str, PathBuf)> {
        let own = [AUDIT_LOG, SETTINGS, NAMES[BackupFile::Settings as usize]];
        own.into_iter().map(|name| (name, self.path.join(name))).collect()
    }
}
