//! The bare directory under a missing mount looks like a new, empty disk. A node that took it for
//! one would fill the system's disk, and sell into files that the mount later hides.
//!
//! So the node notes where its data disk is mounted, in a file of its own directory.

use std::ffi::OsStr;
use std::fs;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use super::{DATA, DATA_MOUNT, Directory};

impl Directory {
    /// Comes before a store is made or opened for writing, and before `data` is given away.
    pub fn check_mount(&self) -> Result<()> {
        let (own, note) = (resolve(&self.path), self.path.join(DATA_MOUNT));
        let data = resolve(&own.join(DATA));
        let fstab = fs::read("/etc/fstab").unwrap_or_default();
        let is_listed = lists(&fstab, &data) || lists(&fstab, &self.path.join(DATA));
        ensure!(
            !(is_listed && is_bare(&data) && !is_bound(&data)),
            "{} is in /etc/fstab, and nothing is mounted there; mount the data disk, or a new one",
            data.display()
        );
        let noted = crate::text::read(&note).ok().filter(|text| !text.trim().is_empty());
        if let Some(point) = noted.map(|text| own.join(text.trim_end_matches(['\r', '\n'])))
            && data.starts_with(&point)
            && is_bare(&point)
        {
            bail!(
                "this node's data disk was mounted at {}, and nothing is mounted there now, or no disk of its own; mount \
                 it, or a new one; only if the data is meant to do without a disk of its own, delete {}",
                point.display(),
                note.display()
            );
        }
        Ok(())
    }

    /// The store is in use. Sales do not wait for the directory's disk, so a failure is only logged.
    pub fn note_mount(&self) {
        let (own, note) = (resolve(&self.path), self.path.join(DATA_MOUNT));
        let data = resolve(&own.join(DATA));
        // A mount that holds the directory too cannot be missing while the settings are there.
        let mut candidates = data.ancestors().take_while(|it| !own.starts_with(it));
        let point = candidates.find(|it| is_another_disk(it) != Some(false));
        if point.is_some_and(|it| is_another_disk(it).is_none()) {
            return;
        }
        let text = point.map(|it| format!("{}\n", it.strip_prefix(&own).unwrap_or(it).display()));
        let saved = match text {
            text if text == fs::read_to_string(&note).ok() => Ok(()),
            Some(text) => self.replace(DATA_MOUNT, &text, 0o644),
            None => fs::remove_file(&note).map_err(Into::into),
        };
        if let Err(error) = saved {
            log!("WARNING: cannot note where the data disk is mounted: {error:#}");
        }
    }
}

/// Follows links as far as they lead. One into a missing mount leads nowhere, and still names it.
fn resolve(path: &Path) -> PathBuf {
    const MAX_LINKS: usize = 8;
    let mut path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
    for _ in 0..MAX_LINKS {
        let Ok(target) = fs::read_link(&path) else { break };
        path = path.with_file_name("").join(target);
    }
    let real = |part: &Path| Some(part.canonicalize().ok()?.join(path.strip_prefix(part).ok()?));
    path.ancestors().find_map(real).unwrap_or(path).components().collect()
}

/// A disk that answers only with errors is mounted, and whoever opens it has the better message.
fn is_bare(point: &Path) -> bool {
    is_another_disk(point) == Some(false) || point.try_exists().is_ok_and(|exists| !exists)
}

/// Than its parent's. To be a mount point is not enough: it may be a bind of a bare directory.
fn is_another_disk(point: &Path) -> Option<bool> {
    let device = |path: &Path| path.metadata().ok().map(|found| found.dev());
    Some(device(point)? != device(point.parent()?)?)
}

fn is_bound(point: &Path) -> bool {
    statx(CWD, point, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|found| found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

fn lists(fstab: &[u8], point: &Path) -> bool {
    fstab.split(|&byte| byte == b'\n').any(|line| {
        let mut fields = line.split(u8::is_ascii_whitespace).filter(|field| !field.is_empty());
        fields.next().is_some_and(|source| !source.starts_with(b"#"))
            && fields.next().is_some_and(|target| Path::new(OsStr::from_bytes(target)) == point)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fstab_lists_only_the_mount_points_of_its_entries() {
        let fstab = b"# LABEL=a /a ext4\nLABEL=b\t/b/data/  ext4 nofail 0 2\n/c /d none bind\n\n";
        let listed = ["/a", "/b", "/b/data", "/c", "/d"].map(|it| lists(fstab, Path::new(it)));
        assert_eq!(listed, [false, false, true, false, true]);
    }
}
