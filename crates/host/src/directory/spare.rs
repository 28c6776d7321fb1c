//! The settings and the key as the daemon last took them up, for when a bad sector ruins one of them.
//!
//! ```text
//! file:  frame | 1 MiB of zeros | frame
//! frame: SHA-256 of the text | the text, which is TOML, padded to whole blocks
//! ```
//!
//! The zeros are written, so that no stretch of up to 1 MiB takes both frames, and then given back.
//! A spare stands in only for a file that still has the
//! length and the time with which it was recorded, so it never undoes an edit, such as a revocation.

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result};
use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use serde::{Deserialize, Serialize};
use twinvol_store::BLOCK_BYTES;

use super::keys::SecretKey;
use super::settings::Settings;
use super::{Directory, KEY, SETTINGS, SPARE};
use crate::text;

const GAP_BYTES: usize = 1 << 20;

#[derive(PartialEq, Serialize, Deserialize)]
struct Spares {
    files: Vec<Spare>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Spare {
    name: String,
    written: Written,
    text: String,
}

/// What any edit changes, and a bad sector does not.
#[derive(PartialEq, Serialize, Deserialize)]
struct Written {
    bytes: u64,
    seconds: i64,
    nanoseconds: i64,
}

impl Written {
    fn of(path: &Path) -> Option<Written> {
        let file = path.metadata().ok()?;
        Some(Written { bytes: file.len(), seconds: file.mtime(), nanoseconds: file.mtime_nsec() })
    }
}

fn frame(text: &[u8]) -> Vec<u8> {
    let mut text = text.to_vec();
    let bytes = (SHA256_OUTPUT_LEN + text.len()).next_multiple_of(BLOCK_BYTES);
    text.resize(bytes - SHA256_OUTPUT_LEN, b'\n');
    [digest(&SHA256, &text).as_ref(), &text].concat()
}

/// Those of the first frame, and of the second. Both are equally long, which gives the second one's place.
fn read(path: &Path) -> [Option<Spares>; 2] {
    let read_one = |is_second: bool| {
        let file = File::open(path).ok()?;
        let length = usize::try_from(file.metadata().ok()?.len()).ok()?;
        let mut bytes = vec![0; length.checked_sub(GAP_BYTES)? / 2];
        let offset = if is_second { length - bytes.len() } else { 0 };
        file.read_exact_at(&mut bytes, offset as u64).ok()?;
        let text = bytes.get(SHA256_OUTPUT_LEN..).filter(|text| frame(text) == bytes)?;
        toml_edit::de::from_slice(text).ok()
    };
    [false, true].map(read_one)
}

impl Directory {
    /// What was `found` in that file, or if the file is ruined, what `parse` makes of its spare.
    pub(super) fn or_spare<T>(
        &self,
        name: &str,
        found: Result<T>,
        parse: impl FnOnce(&str) -> Result<T>,
    ) -> Result<T> {
        found.or_else(|error| self.spare_of_ruined(name).map_or(Err(error), |it| parse(&it)))
    }

    fn spare_of_ruined(&self, name: &str) -> Option<String> {
        let path = self.path.join(name);
        let spares = read(&self.path.join(SPARE)).into_iter().flatten().next()?;
        let spare = spares.files.into_iter().find(|it| it.name == name)?;
        let is_ruined = Written::of(&path)? == spare.written
            && text::read(&path).ok().is_none_or(|it| it != spare.text);
        is_ruined.then_some(spare.text)
    }

    /// Puts back a file that is ruined, and records both. A failure costs only that protection.
    pub fn keep_spares(&self) {
        if let Err(error) = self.renew_spares() {
            log!("the settings and the key have no up-to-date spare: {error:#}");
        }
    }

    fn renew_spares(&self) -> Result<()> {
        let is_sound: [fn(&str) -> bool; 2] =
            [|it| Settings::from_toml(it).is_ok(), |it| SecretKey::from_text(it).is_ok()];
        let mut files = Vec::new();
        for ((name, mode), is_sound) in [(SETTINGS, 0o644), (KEY, 0o600)].into_iter().zip(is_sound)
        {
            let path = self.path.join(name);
            let read = || {
                // The time first, so that an edit meanwhile leaves a spare that stands in for nothing.
                let written = Written::of(&path)?;
                let text = text::read(&path).ok().filter(|it| is_sound(it))?;
                Some(Spare { name: name.into(), written, text })
            };
            if read().is_none()
                && let Some(text) = self.spare_of_ruined(name)
            {
                self.replace(name, &text, mode)?;
                log!("{name} was damaged, and is restored from its spare; check that disk");
            }
            files.push(read().with_context(|| format!("cannot use {name}"))?);
        }
        let spares = Spares { files };
        if read(&self.path.join(SPARE)).iter().all(|it| it.as_ref() == Some(&spares)) {
            return Ok(());
        }
        let frame = frame(toml_edit::ser::to_string(&spares)?.as_bytes());
        self.replace(SPARE, [&frame[..], &vec![0; GAP_BYTES], &frame].concat(), 0o600)?;
        let file = File::options()
            .write(true)
            .custom_flags(OFlags::NOFOLLOW.bits().cast_signed())
            .open(self.path.join(SPARE))?;
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        let _or_it_keeps_its_mebibyte =
            fallocate(&file, punch, frame.len() as u64, GAP_BYTES as u64);
        Ok(())
    }
}
