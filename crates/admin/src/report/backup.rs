//! What a node has been told of its backups, by the program that sends them.

use serde::{Deserialize, Serialize};
use twinvol_host::units::span;

use super::health::{BACKUP_OLD, Finding};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct BackupReport {
    pub target: String,
    pub every_seconds: u64,
    /// When it got this target.
    pub set_unix_seconds: u64,
    /// The newest that is whole there, and when its snapshot was taken.
    pub newest: Option<String>,
    pub newest_unix_seconds: Option<u64>,
    /// Why the last try failed.
    pub error: Option<String>,
    /// Of the newest, or else of the setting. The daemon fills this in.
    pub age_seconds: u64,
}

impl BackupReport {
    /// A date in the future raises the alarm as an old one does.
    pub fn as_of(self, unix_seconds: u64) -> BackupReport {
        let since = self.newest_unix_seconds.unwrap_or(self.set_unix_seconds);
        BackupReport { age_seconds: unix_seconds.abs_diff(since), ..self }
    }

    pub(crate) fn finding(&self) -> Option<Finding> {
        let (age, target) = (span(self.age_seconds), &self.target);
        let what = match self.newest {
            Some(_) => format!("the newest backup at {target} is {age} old"),
            None => format!("no backup has reached {target} in {age}"),
        };
        let why = self.error.as_deref().unwrap_or(
            "unless one is on its way, see the log of twinvol-backup@NAME, or run `twinvol backup run`",
        );
        let is_old = self.age_seconds > self.every_seconds.saturating_mul(2);
        is_old.then(|| BACKUP_OLD.finding(format!("{what}; {why}")))
    }
}
