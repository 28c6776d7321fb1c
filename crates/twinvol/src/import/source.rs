//! Reading a file, a device or a pipe, from start to end.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, IsTerminal, Read, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;
use rustix::io::Errno;
use twinvol_store::BLOCK_BYTES;

use super::users;

const CHUNK_BYTES: usize = 4 << 20;
/// A shorter hole is quicker read than skipped.
const LEAST_HOLE_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    File,
    Device,
    Pipe,
}

pub(super) struct Source {
    pub(super) name: String,
    pub(super) kind: Kind,
    /// `None` for a pipe.
    pub(super) length: Option<u64>,
    file: File,
    offset: u64,
    modified: Option<SystemTime>,
    written_sectors: Option<u64>,
    /// It is mounted, part of another device, or a guest's disk.
    is_busy: bool,
}

/// Aligned, for a device.
pub(super) struct Chunk {
    pub(super) offset: u64,
    pub(super) length: usize,
    memory: Vec<u8>,
}

impl Chunk {
    pub(super) fn new() -> Chunk {
        Chunk { offset: 0, length: 0, memory: vec![0; CHUNK_BYTES + BLOCK_BYTES] }
    }

    /// With zeros up to a whole block.
    pub(super) fn blocks(&self) -> &[u8] {
        &self.memory[self.start()..][..self.length.next_multiple_of(BLOCK_BYTES)]
    }

    pub(super) fn end(&self) -> u64 {
        self.offset + self.length as u64
    }

    fn start(&self) -> usize {
        self.memory.as_ptr().align_offset(BLOCK_BYTES)
    }
}

impl Source {
    pub(super) fn open(path: &Path) -> Result<Source> {
        let name = match path == "-" {
            true => "standard input".to_owned(),
            false => std::path::absolute(path)?.display().to_string(),
        };
        Source::named(path, name.clone()).with_context(|| format!("cannot read {name}"))
    }

    fn named(path: &Path, name: String) -> Result<Source> {
        let (mut file, path) = match path == "-" {
            true => (io::stdin().as_fd().try_clone_to_owned()?.into(), Path::new("/dev/stdin")),
            false => (File::open(path)?, path),
        };
        let (found, mut is_busy) = (file.metadata()?, false);
        ensure!(!found.is_dir(), "it is a directory");
        ensure!(!file.is_terminal(), "it is a terminal");
        let (kind, length) = if found.file_type().is_block_device() {
            // A mounted file system writes past the device's cache, which a second pass would read.
            let open = |flags: OFlags| {
                OpenOptions::new()
                    .read(true)
                    .custom_flags((OFlags::DIRECT | flags).bits().cast_signed())
                    .open(path)
            };
            let alone = open(OFlags::EXCL);
            is_busy = alone.as_ref().is_err_and(|error| error.kind() == ErrorKind::ResourceBusy);
            file = alone.or_else(|_| open(OFlags::empty()))?;
            let length = file.seek(SeekFrom::End(0))?;
            file.rewind()?;
            (Kind::Device, Some(length))
        } else if found.is_file() && file.stream_position()? == 0 {
            let _only_a_hint = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Sequential);
            (Kind::File, Some(found.len()))
        } else {
            (Kind::Pipe, None)
        };
        let modified = found.modified().ok().filter(|_| kind == Kind::File);
        is_busy |= kind != Kind::Pipe && (users::is_locked(&file) || users::has_busy_loop(path));
        let written_sectors = users::written_sectors(&file);
        Ok(Source { written_sectors, name, kind, length, file, offset: 0, modified, is_busy })
    }

    /// It is being written, or has been since it was opened.
    pub(super) fn is_in_use(&self) -> bool {
        let now = || self.file.metadata().and_then(|it| it.modified()).ok();
        self.is_busy
            || self.written_sectors != users::written_sectors(&self.file)
            || (self.modified.is_some() && self.modified != now())
    }

    /// At the end the chunk is empty, and its offset is the source's length.
    pub(super) fn read(&mut self, chunk: &mut Chunk) -> Result<()> {
        self.fill(chunk).with_context(|| {
            format!(
                "nothing was imported, since {} cannot be read at byte {}",
                self.name, self.offset
            )
        })
    }

    fn fill(&mut self, chunk: &mut Chunk) -> io::Result<()> {
        if self.kind == Kind::File && self.offset > 0 {
            self.skip_hole()?;
        }
        let start = chunk.start();
        let room = &mut chunk.memory[start..][..CHUNK_BYTES];
        (chunk.offset, chunk.length) = (self.offset, 0);
        while chunk.length < room.len() && Some(self.offset) != self.length {
            match self.file.read(&mut room[chunk.length..]) {
                Ok(0) => break,
                Ok(count) => {
                    (chunk.length, self.offset) = (chunk.length + count, self.offset + count as u64)
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        room[chunk.length..chunk.length.next_multiple_of(BLOCK_BYTES)].fill(0);
        Ok(())
    }

    fn skip_hole(&mut self) -> io::Result<()> {
        let data = match rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(self.offset)) {
            Err(Errno::NXIO) => self.file.metadata()?.len(),
            found => found.unwrap_or(0),
        };
        if data >= self.offset + LEAST_HOLE_BYTES {
            self.offset = data - data % BLOCK_BYTES as u64;
        }
        self.file.seek(SeekFrom::Start(self.offset)).map(drop)
    }
}
