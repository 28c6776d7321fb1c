//! The backups that NBD clients have not finished, so that a restart does not forget them.

use std::fs;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::{Directory, OPEN_BACKUPS};

#[derive(Clone, Serialize, Deserialize)]
pub struct OpenBackup {
    /// Its key.
    pub client: String,
    pub is_process: bool,
    pub export: String,
    /// The id of the snapshot that had this name.
    pub snapshot: Option<u32>,
    /// When it is forgotten, once its connection has broken.
    pub until_unix_seconds: Option<u64>,
    /// Where its first request began. Once it has ended, a request there begins a new backup.
    pub first_offset: Option<u64>,
}

#[derive(Default, Serialize, Deserialize)]
struct All {
    backups: Vec<OpenBackup>,
}

impl Directory {
    pub fn open_backups(&self) -> Vec<OpenBackup> {
        let text = fs::read_to_string(self.path.join(OPEN_BACKUPS)).unwrap_or_default();
        toml_edit::de::from_str::<All>(&text).unwrap_or_default().backups
    }

    pub fn set_open_backups(&self, backups: Vec<OpenBackup>) -> Result<()> {
        self.replace(OPEN_BACKUPS, &toml_edit::ser::to_string(&All { backups })?, 0o600)
    }
}
