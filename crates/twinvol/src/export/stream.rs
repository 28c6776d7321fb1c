//! An image that goes to a pipe, or to whatever else standard output is: every byte, in order.

use std::fs::{File, Metadata, OpenOptions};
use std::io::{self, ErrorKind, IsTerminal, Seek, SeekFrom, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, poll};

static ZEROS: [u8; 1 << 16] = [0; _];

pub(super) struct Stream {
    output: File,
    position: u64,
    /// It is the end of a regular file, as after the shell's `>`, so holes need not be written.
    keeps_holes: bool,
    is_on_disk: bool,
    /// It is a disk, or lies before the end of a regular file.
    pub(super) overwrites: bool,
}

impl Stream {
    /// `None` if the path names no stream. It waits for a FIFO's reader.
    pub(super) fn open(path: &Path) -> Result<Option<Stream>> {
        let Some(mut output) = open_output(path)? else { return Ok(None) };
        ensure!(
            !output.is_terminal(),
            "an image is not for a terminal; pipe it into a program, or name a file"
        );
        let found = output.metadata()?;
        ensure!(
            found.file_type().is_char_device() || !is_same(&found, &duplicate(io::stderr())?),
            "standard error goes to the same place, and would spoil the image; send it elsewhere"
        );
        let is_at_end = found.is_file() && output.stream_position()? == found.len();
        let is_on_disk = found.is_file() || found.file_type().is_block_device();
        Ok(Some(Stream {
            position: 0,
            keeps_holes: is_at_end,
            is_on_disk,
            overwrites: is_on_disk && !is_at_end,
            output,
        }))
    }

    /// A symbolic link to where it goes.
    pub(super) fn link(&self) -> String {
        format!("/proc/self/fd/{}", self.output.as_raw_fd())
    }

    /// What lies between the last bytes and these is zeros.
    pub(super) fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let gap = offset.checked_sub(self.position);
        let mut gap = gap.ok_or_else(|| io::Error::other("the blocks came out of order"))?;
        if self.keeps_holes && gap > 0 {
            let end = self.output.seek(SeekFrom::Current(gap.cast_signed()))?;
            self.output.set_len(end)?;
            gap = 0;
        }
        while gap > 0 {
            let zeros = &ZEROS[..usize::try_from(gap).unwrap_or(usize::MAX).min(ZEROS.len())];
            self.send(zeros)?;
            gap -= zeros.len() as u64;
        }
        self.position = offset + data.len() as u64;
        self.send(data)
    }

    pub(super) fn finish(&mut self, size_bytes: u64) -> io::Result<()> {
        self.write_at(size_bytes, &[])?;
        if self.is_on_disk { self.output.sync_all() } else { Ok(()) }
    }

    /// Whoever started this process may have left its pipe non-blocking.
    fn send(&mut self, mut data: &[u8]) -> io::Result<()> {
        while !data.is_empty() {
            match self.output.write(data) {
                Ok(0) => return Err(ErrorKind::WriteZero.into()),
                Ok(count) => data = &data[count..],
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    poll(&mut [PollFd::new(&self.output, PollFlags::OUT)], None)?;
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

fn open_output(path: &Path) -> Result<Option<File>> {
    let stdout = duplicate(io::stdout())?;
    if path == Path::new("-") {
        return Ok(Some(stdout));
    }
    let Ok(found) = path.metadata() else { return Ok(None) };
    // `/dev/stdout` cannot be opened again if it is a socket, or another user's pipe.
    if path.is_symlink() && is_same(&found, &stdout) {
        return Ok(Some(stdout));
    }
    let is_stream = found.file_type().is_fifo() || found.file_type().is_char_device();
    let opened = is_stream.then(|| OpenOptions::new().write(true).open(path)).transpose();
    opened.with_context(|| format!("cannot open {}", path.display()))
}

fn duplicate(descriptor: impl AsFd) -> io::Result<File> {
    descriptor.as_fd().try_clone_to_owned().map(File::from)
}

fn is_same(found: &Metadata, other: &File) -> bool {
    other.metadata().is_ok_and(|other| (other.dev(), other.ino()) == (found.dev(), found.ino()))
}
