//! Writes and removes the runner's small files.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result};

/// Durably, and whole or not at all.
pub(crate) fn write_file(path: &Path, text: &str, mode: u32) -> Result<()> {
    let directory = path.parent().expect("it is an absolute path");
    let write = || -> std::io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o755).create(directory)?;
        let mut draft = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(draft, "{text}")?;
        draft.as_file().set_permissions(Permissions::from_mode(mode))?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        File::open(directory)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn remove_file(path: &Path) -> Result<()> {
    match fs::remove_file(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(())
        }
        outcome => outcome.with_context(|| format!("cannot remove {}", path.display())),
    }
}
