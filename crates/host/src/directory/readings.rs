//! The versions that `mount` has shown on this node, so that `settle` can tell which one was read.

use std::fs;
use std::io::ErrorKind;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use super::Directory;

const READINGS: &str = "mounted.toml";
/// More than there can be copies.
const MOST_READINGS: usize = 256;

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Reading {
    pub fingerprint: String,
    /// The node whose side it was, if that could still gain writes, until a copy of it is settled.
    pub side: Option<String>,
    /// The copies that were there already, and so are not of that side.
    pub older_copies: Vec<String>,
    pub mounted_unix_millis: Option<u64>,
    /// The SHA-256 of the file that it was settled with.
    pub evidence: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Readings {
    #[serde(default)]
    versions: Vec<Reading>,
}

impl Directory {
    /// Oldest first.
    pub fn readings(&self) -> Result<Vec<Reading>> {
        let path = self.path.join(READINGS);
        let failed = || format!("cannot read {}; if it is damaged, delete it", path.display());
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(failed)?,
        };
        Ok(toml_edit::de::from_str::<Readings>(&text).with_context(failed)?.versions)
    }

    pub fn set_readings(&self, mut versions: Vec<Reading>) -> Result<()> {
        versions.drain(..versions.len().saturating_sub(MOST_READINGS));
        let text = toml_edit::ser::to_string_pretty(&Readings { versions })?;
        self.replace(READINGS, &text, 0o600)
    }
}
