//! Looking at a version's files without following a link.

use std::fs::{self, Metadata};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rustix::io::Errno;

/// `None` if it is not there.
pub(crate) fn look(path: &Path) -> Result<Option<Metadata>> {
    match path.symlink_metadata() {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        Err(it) if Errno::from_io_error(&it) == Some(Errno::LOOP) => Ok(None),
        found => found.map(Some).with_context(|| format!("cannot read {}", path.display())),
    }
}

/// The plain files that are `wanted`, in a folder and all below it.
pub(crate) fn search(
    top: &Path,
    wanted: &dyn Fn(&fs::DirEntry) -> Result<bool>,
) -> Result<Vec<PathBuf>> {
    let (mut folders, mut found) = (vec![top.to_owned()], Vec::new());
    while let Some(folder) = folders.pop() {
        let mut read = || {
            for entry in fs::read_dir(&folder)? {
                let entry = entry?;
                let kind = entry.file_type()?;
                if kind.is_dir() {
                    folders.push(entry.path());
                } else if kind.is_file() && wanted(&entry)? {
                    found.push(entry.path());
                }
            }
            anyhow::Ok(())
        };
        read().with_context(|| format!("cannot read {}", folder.display()))?;
    }
    found.sort();
    Ok(found)
}
