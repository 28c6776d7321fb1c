//! A sparse image in a file, which gets its name only once it is whole and durable.
//!
//! Long runs go past the page cache, on threads of their own. So the disk works while the next ones
//! arrive, and terabytes do not push the database out of memory.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread;

use rustix::fs::{FallocateFlags, OFlags, fallocate};

use super::run::Run;

const WRITERS: usize = 4;
/// The page cache joins shorter ones, and holds up none.
const LEAST_DIRECT_BYTES: usize = 256 << 10;

pub(super) struct Draft {
    path: PathBuf,
    file: File,
    /// In the order of their turns. There are none if the file system has no direct writes.
    writers: Vec<Writer>,
}

struct Writer {
    runs: SyncSender<Run>,
    written: Receiver<io::Result<Run>>,
    is_busy: bool,
}

impl Writer {
    fn start(path: &Path) -> io::Result<Writer> {
        let direct = OFlags::DIRECT.bits().cast_signed();
        let file = OpenOptions::new().write(true).custom_flags(direct).open(path)?;
        let plain = OpenOptions::new().write(true).open(path)?;
        let ((runs, to_write), (done, written)) = (mpsc::sync_channel::<Run>(1), mpsc::channel());
        let write = move |run: Run| {
            let to = |file: &File| file.write_all_at(run.bytes(), run.offset);
            // A disk's sectors may be larger than a block.
            let refuses = |error: &io::Error| error.kind() == io::ErrorKind::InvalidInput;
            to(&file).or_else(|it| if refuses(&it) { to(&plain) } else { Err(it) }).map(|()| run)
        };
        thread::Builder::new()
            .spawn(move || to_write.iter().try_for_each(|it| done.send(write(it))))?;
        Ok(Writer { runs, written, is_busy: false })
    }

    /// Returns the run that it has written, if it had one.
    fn wait(&mut self) -> io::Result<Option<Run>> {
        let is_busy = std::mem::take(&mut self.is_busy);
        is_busy.then(|| self.written.recv().map_err(io::Error::other)?).transpose()
    }
}

impl Draft {
    pub(super) fn beside(name: &Path) -> io::Result<Draft> {
        let path = name.with_extension(format!("partial-{:08x}", fastrand::u32(..)));
        let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(&path)?;
        // Its name could be given to another file meanwhile.
        let itself =
            PathBuf::from(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file)));
        let writers = (0..WRITERS).map_while(|_| Writer::start(&itself).ok()).collect();
        Ok(Draft { path, file, writers })
    }

    /// It may leave another run in that one's place. An error may be an earlier one's.
    pub(super) fn write(&mut self, run: &mut Run) -> io::Result<()> {
        let (offset, length) = (run.offset, run.bytes().len());
        let is_direct = length >= LEAST_DIRECT_BYTES && run.is_aligned();
        let Some(writer) = self.writers.first_mut().filter(|_| is_direct) else {
            return self.file.write_all_at(run.bytes(), offset);
        };
        let spare = writer.wait()?.unwrap_or_else(Run::new);
        // Writes that have to allocate take turns.
        let _the_write_will_tell =
            fallocate(&self.file, FallocateFlags::empty(), offset, length as u64);
        writer.runs.send(std::mem::replace(run, spare)).map_err(io::Error::other)?;
        writer.is_busy = true;
        self.writers.rotate_left(1);
        Ok(())
    }

    pub(super) fn seal(&mut self, size_bytes: u64) -> io::Result<()> {
        self.writers.iter_mut().try_for_each(|it| it.wait().map(drop))?;
        self.file.set_len(size_bytes)?;
        self.file.sync_all()
    }

    pub(super) fn file(&self) -> &File {
        &self.file
    }

    pub(super) fn rename(&self, name: &Path) -> io::Result<()> {
        fs::rename(&self.path, name)
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        let _gone_if_renamed = fs::remove_file(&self.path);
    }
}
