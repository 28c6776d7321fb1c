//! Where the scrub had got to. It is only a hint, so it costs the store no commit.

use std::fs;

use anyhow::Result;
use twinvol_mirror::ScrubProgress;

use super::{Directory, SCRUB};

impl Directory {
    pub fn scrub_progress(&self) -> ScrubProgress {
        let text = fs::read_to_string(self.path.join(SCRUB)).unwrap_or_default();
        toml_edit::de::from_str(&text).unwrap_or_default()
    }

    pub fn set_scrub_progress(&self, progress: &ScrubProgress) -> Result<()> {
        if *progress == self.scrub_progress() {
            return Ok(());
        }
        self.replace(SCRUB, &toml_edit::ser::to_string(progress)?, 0o600)
    }
}
