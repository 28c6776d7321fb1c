//! All the files of one side, as the kernel shows them once it has replayed the journal.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use fiemap::{Fiemap, FiemapExtentFlags};
use twinvol_admin::report::diff::blocks_of;
use twinvol_store::{BLOCK_BYTES, BlockSet};

/// Since 1970.
pub(super) type Nanos = i64;

pub(super) struct Entry {
    /// From the file system's root, which is empty.
    pub(super) path: Box<[u8]>,
    pub(super) inode: Inode,
    /// Some of its data is in blocks that this side wrote,
    pub(super) has_new_data: bool,
    /// and some is in others.
    pub(super) has_old_data: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Inode {
    pub(super) number: u64,
    pub(super) born: Nanos,
    pub(super) changed: Nanos,
    pub(super) modified: Nanos,
    pub(super) bytes: u64,
    pub(super) is_directory: bool,
}

/// What one side wrote.
pub(super) struct Written<'a> {
    pub(super) blocks: &'a BlockSet,
    pub(super) since: Nanos,
    /// The byte of the volume at which the file system begins.
    pub(super) start: u64,
}

/// Sorted by path.
pub(super) struct Tree(pub(super) Vec<Entry>);

pub(super) fn nanos(seconds: i64, nanos: i64) -> Nanos {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanos)
}

impl Tree {
    pub(super) fn read(root: &Path, written: &Written<'_>) -> Result<Tree> {
        let read = |path: &Path, found: io::Result<fs::Metadata>| {
            let name = &path.as_os_str().as_bytes()[root.as_os_str().len()..];
            let entry = found.and_then(|found| Entry::read(path, name, &found, written));
            entry.with_context(|| format!("cannot read {}", super::printable(name)))
        };
        let (mut entries, mut unread) = (vec![read(root, root.metadata())?], vec![root.to_owned()]);
        while let Some(directory) = unread.pop() {
            for child in fs::read_dir(directory)? {
                let child = child?;
                let (path, found) = (child.path(), child.metadata());
                let entry = read(&path, found)?;
                unread.extend(entry.inode.is_directory.then_some(path));
                entries.push(entry);
            }
        }
        entries.sort_unstable_by(|one, other| one.path.cmp(&other.path));
        Ok(Tree(entries))
    }

    pub(super) fn get(&self, path: &[u8]) -> Option<&Entry> {
        self.0.binary_search_by(|it| (*it.path).cmp(path)).ok().map(|at| &self.0[at])
    }
}

impl Entry {
    fn read(
        path: &Path,
        name: &[u8],
        found: &fs::Metadata,
        written: &Written<'_>,
    ) -> io::Result<Entry> {
        let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let inode = Inode {
            number: found.ino(),
            born: born.and_then(|it| it.as_nanos().try_into().ok()).unwrap_or(0),
            changed: nanos(found.ctime(), found.ctime_nsec()),
            modified: nanos(found.mtime(), found.mtime_nsec()),
            bytes: found.len(),
            is_directory: found.is_dir(),
        };
        let mut entry =
            Entry { path: name.into(), inode, has_new_data: false, has_old_data: false };
        if !found.is_file() || found.blocks() == 0 {
            return Ok(entry);
        }
        // Data that is kept in the inode shares its block with other files.
        let no_blocks = FiemapExtentFlags::DATA_INLINE | FiemapExtentFlags::UNWRITTEN;
        for extent in Fiemap::new(File::open(path)?) {
            let extent = extent?;
            if !extent.fe_flags.intersects(no_blocks) {
                let first = written.start + extent.fe_physical;
                entry.note_data(first..first + extent.fe_length, written);
            }
        }
        Ok(entry)
    }

    fn note_data(&mut self, bytes: Range<u64>, written: &Written<'_>) {
        let touched = blocks_of(&bytes);
        let [head, tail] =
            [bytes.start, bytes.end].map(|it| !it.is_multiple_of(BLOCK_BYTES as u64));
        let first = touched.start + u32::from(head);
        let own = first..(touched.end - u32::from(tail)).max(first);
        let (own_new, new) =
            (written.blocks.count(own.clone()), written.blocks.count(touched.clone()));
        // A file system with smaller blocks puts several files in one of ours.
        let new = if self.inode.modified >= written.since { new } else { own_new };
        self.has_new_data |= new > 0;
        self.has_old_data |= new < touched.len() as u64;
    }
}
