//! Where a node sends its backups, and how often. They have files of their own, which the daemon
//! does not read, so that no secret is in `twinvol.toml`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use twinvol_host::directory::Directory;
use twinvol_host::directory::backup::BackupFile;
use twinvol_host::directory::settings::Size;

use crate::store::{Access, Key, Store, Target};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub to: Target,
    #[serde(with = "humantime_serde")]
    pub every: Duration,
    /// Bytes a second.
    pub limit: Option<Size>,
    pub endpoint: Option<String>,
    pub region: Option<String>,
}

impl Settings {
    pub fn load(directory: &Directory) -> Result<Settings> {
        directory.settings()?;
        let settings: Settings = directory
            .backup_file(BackupFile::Settings)?
            .context("this node has no target for backups; run `twinvol backup set`")?;
        settings.validate().map(|()| settings)
    }

    pub fn validate(&self) -> Result<()> {
        const YEAR: Duration = Duration::from_secs(366 * 24 * 3600);
        ensure!(
            (Duration::from_secs(1)..=YEAR).contains(&self.every),
            "`every` must be from 1s to a year"
        );
        ensure!(
            self.limit.is_none_or(|it| it.0 >= 1024),
            "`limit` must be 1KiB or more; leave it out for none"
        );
        Ok(())
    }

    /// What this node has saved. The environment goes before it.
    pub fn access(directory: &Directory) -> Result<Access> {
        let saved: Option<Settings> = directory.backup_file(BackupFile::Settings).ok().flatten();
        let (endpoint, region) = saved.map(|it| (it.endpoint, it.region)).unwrap_or_default();
        let mut access = Access::from_environment().or(Access { endpoint, region, key: None });
        if access.key.is_none() {
            access.key = directory.backup_file(BackupFile::Key)?.map(Key::with_environment);
        }
        Ok(access)
    }

    pub(super) fn open(&self, directory: &Directory) -> Result<Store> {
        let mut store = Store::open(&self.to, &Settings::access(directory)?)?;
        store.bytes_per_second = self.limit.map(|it| it.0);
        Ok(store)
    }
}
