//! All the files of one version, as the kernel shows them once it has replayed the journal.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Mutex;
use std::thread;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use fiemap::{Fiemap, FiemapExtentFlags};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use twinvol_admin::report::diff::blocks_of;
use twinvol_store::{BLOCK_BYTES, BlockSet};

use super::names::printable;

const THREADS: usize = 4;

/// Since 1970.
pub(super) type Nanos = i64;

pub(super) struct Entry {
    /// From the file system's root, which is empty.
    pub(super) path: Box<[u8]>,
    pub(super) inode: Inode,
    /// Some of its data is in blocks that this side wrote,
    pub(super) has_new_data: bool,
    /// or may be, since smaller blocks, or data that is kept in inodes, put several files in one of ours.
    pub(super) may_have_new_data: bool,
    /// A hash of where its data lies, and of any that is kept in its inode. A punched hole or a reflink
    /// changes the contents and writes none of the file's blocks.
    pub(super) layout: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Inode {
    pub(super) number: u64,
    pub(super) born: Nanos,
    pub(super) changed: Nanos,
    pub(super) modified: Nanos,
    pub(super) bytes: u64,
    pub(super) links: u64,
    pub(super) is_directory: bool,
}

/// What one side wrote.
pub(super) struct Written<'a> {
    pub(super) blocks: &'a BlockSet,
    /// The byte of the volume at which the file system begins.
    pub(super) start: u64,
}

/// Sorted by path.
pub(super) struct Tree(pub(super) Vec<Entry>);

fn nanos(seconds: i64, nanos: i64) -> Nanos {
    seconds.saturating_mul(1_000_000_000).saturating_add(nanos)
}

impl Tree {
    pub(super) fn read(root: &File, written: &Written<'_>) -> Result<Tree> {
        let (mut entries, mut level) = (vec![Entry::new([].into(), &root.metadata()?)], 0..1);
        // A level of the tree at a time, which several threads share.
        while !level.is_empty() {
            let unread =
                Mutex::new(entries[level.clone()].iter().filter(|it| it.inode.is_directory));
            let read = || {
                let (mut children, next) = (Vec::new(), || unread.lock().ok()?.next());
                for Entry { path, .. } in std::iter::from_fn(next) {
                    read_directory(root, path, written, &mut children).with_context(|| {
                        format!("cannot read the files in {}/", printable(path))
                    })?;
                }
                Ok(children)
            };
            let children: Result<Vec<_>> = thread::scope(|scope| {
                let readers = [(); THREADS].map(|()| scope.spawn(read));
                readers.into_iter().map(|it| it.join().expect("it does not panic")).collect()
            });
            entries.extend(children?.into_iter().flatten());
            level = level.end..entries.len();
        }
        entries.sort_unstable_by(|one, other| one.path.cmp(&other.path));
        Ok(Tree(entries))
    }

    pub(super) fn get(&self, path: &[u8]) -> Option<&Entry> {
        self.0.binary_search_by(|it| (*it.path).cmp(path)).ok().map(|at| &self.0[at])
    }
}

fn read_directory(
    root: &File,
    path: &[u8],
    written: &Written<'_>,
    into: &mut Vec<Entry>,
) -> io::Result<()> {
    // Name by name, since the whole may be longer than the kernel takes.
    let mut names = path.split(|&it| it == b'/').skip(1);
    let directory = names.try_fold(open_in(root, b".")?, |it, name| open_in(&it, name))?;
    for child in fs::read_dir(format!("/proc/self/fd/{}", directory.as_raw_fd()))? {
        let child = child?;
        let (name, found) = (child.file_name(), child.metadata()?);
        let mut entry = Entry::new([path, b"/", name.as_bytes()].concat().into(), &found);
        if found.is_file() && found.len() > 0 {
            match open_in(&directory, name.as_bytes()) {
                // An encrypted file does not say where it lies, so its times must decide.
                Err(error) if Errno::from_io_error(&error) == Some(Errno::NOKEY) => {
                    entry.may_have_new_data = true;
                }
                file => entry.note_extents(&file?, written)?,
            }
        }
        into.push(entry);
    }
    Ok(())
}

fn open_in(directory: &File, path: &[u8]) -> io::Result<File> {
    Ok(rustix::fs::openat(directory, path, OFlags::CLOEXEC, Mode::empty())?.into())
}

impl Entry {
    fn new(path: Box<[u8]>, found: &fs::Metadata) -> Entry {
        let born = found.created().ok().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let inode = Inode {
            number: found.ino(),
            born: born.and_then(|it| it.as_nanos().try_into().ok()).unwrap_or(0),
            changed: nanos(found.ctime(), found.ctime_nsec()),
            modified: nanos(found.mtime(), found.mtime_nsec()),
            bytes: found.len(),
            links: found.nlink(),
            is_directory: found.is_dir(),
        };
        Entry { path, inode, has_new_data: false, may_have_new_data: false, layout: 0 }
    }

    fn note_extents(&mut self, file: &File, written: &Written<'_>) -> io::Result<()> {
        let mut layout = DefaultHasher::new();
        for extent in Fiemap::new(file.try_clone()?) {
            let extent = extent?;
            if extent.fe_flags.contains(FiemapExtentFlags::DATA_INLINE) {
                let mut data = [0; BLOCK_BYTES];
                let bytes = file.read_at(&mut data, extent.fe_logical)?;
                data[..bytes].hash(&mut layout);
            }
            if !extent.fe_flags.contains(FiemapExtentFlags::UNWRITTEN) {
                (extent.fe_logical, extent.fe_physical, extent.fe_length).hash(&mut layout);
                let first = written.start + extent.fe_physical;
                self.note_data(first..first + extent.fe_length, written);
            }
        }
        self.layout = layout.finish();
        Ok(())
    }

    fn note_data(&mut self, bytes: Range<u64>, written: &Written<'_>) {
        let touched = blocks_of(&bytes);
        let [head, tail] =
            [bytes.start, bytes.end].map(|it| !it.is_multiple_of(BLOCK_BYTES as u64));
        let first = touched.start + u32::from(head);
        let own = first..(touched.end - u32::from(tail)).max(first);
        self.has_new_data |= written.blocks.count(own) > 0;
        self.may_have_new_data |= written.blocks.count(touched) > 0;
    }
}
