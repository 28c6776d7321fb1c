//! An operation in progress. Short transfers and errors are judged here, whoever makes the call.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use rustix::fs::FallocateFlags;
use rustix::io::{Errno, ReadWriteFlags};
use twinvol_store::disk::{DiskError, File, Op, Outcome};
use twinvol_store::{BLOCK_BYTES, hashes, zeros};

use super::buffer::{Buffer, Pool};

/// The kernel could not start the call, or has taken it back. That says nothing about the disk.
const PASSING_ERRORS: [Errno; 3] = [Errno::AGAIN, Errno::NOMEM, Errno::CANCELED];
/// Each is twice the last, so together they take a second.
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LAST_PAUSE: Duration = Duration::from_millis(512);

pub(super) struct Job {
    pub(super) file: File,
    /// See [`Syncs`](super::syncs::Syncs).
    pub(super) log_writer: usize,
    action: Action,
    /// What is to be written, until the thread that makes the call has copied it to the buffer.
    parts: Vec<Bytes>,
    /// If its outcome is to have the blocks' hashes. A write's are taken before that copy, and kept here.
    hashes: Option<Vec<u8>>,
    /// Bytes transferred so far.
    done: usize,
    next_pause: Duration,
}

enum Action {
    Read { offset: u64, buffer: Buffer },
    Write { offset: u64, buffer: Buffer, flags: ReadWriteFlags },
    Sync,
    Allocate { mode: FallocateFlags, offset: u64, bytes: u64 },
}

/// The system call that a job needs next.
pub(super) enum Call<'a> {
    Read { offset: u64, into: &'a mut [u8] },
    Write { offset: u64, from: &'a [u8], flags: ReadWriteFlags },
    Sync,
    Allocate { mode: FallocateFlags, offset: u64, bytes: u64 },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    /// A sync, a durable write or a reservation. The kernel needs a thread to wait for each.
    Waits,
    Writes,
    Reads,
}

pub(super) enum Progress {
    Unfinished(Job),
    /// Its call is to be made again after that pause.
    Postponed(Job, Duration),
    Finished(Outcome),
}

impl Job {
    pub(super) fn new(op: Op, pool: &Pool) -> Job {
        let mut flags = ReadWriteFlags::empty();
        flags.set(ReadWriteFlags::DSYNC, matches!(op, Op::WriteDurably { .. }));
        let mut uncopied = Vec::new();
        let (file, action) = match op {
            Op::Read { file, offset, bytes } => {
                (file, Action::Read { offset, buffer: pool.take(bytes) })
            }
            Op::Write { file, offset, parts } | Op::WriteDurably { file, offset, parts } => {
                let buffer = pool.take(parts.iter().map(Bytes::len).sum());
                uncopied = parts;
                (file, Action::Write { offset, buffer, flags })
            }
            Op::Sync { file } => (file, Action::Sync),
            Op::Reserve { file, offset, bytes } => {
                (file, Action::Allocate { mode: FallocateFlags::empty(), offset, bytes })
            }
            Op::Refill { file, offset, bytes } => {
                (file, Action::Allocate { mode: FallocateFlags::KEEP_SIZE, offset, bytes })
            }
            Op::Punch { file, offset, bytes } => {
                let mode = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                (file, Action::Allocate { mode, offset, bytes })
            }
        };
        let (parts, next_pause) = (uncopied, FIRST_PAUSE);
        Job { file, log_writer: 0, action, parts, hashes: None, done: 0, next_pause }
    }

    /// For a running store, whose own thread has too much to do.
    pub(super) fn with_hashes(op: Op, pool: &Pool) -> Job {
        Job { hashes: op.wants_hashes().then(Vec::new), ..Job::new(op, pool) }
    }

    pub(super) fn kind(&self) -> Kind {
        match self.action {
            Action::Read { .. } => Kind::Reads,
            Action::Write { flags, .. } if flags.is_empty() => Kind::Writes,
            _ => Kind::Waits,
        }
    }

    pub(super) fn is_durable_write(&self) -> bool {
        matches!(self.action, Action::Write { flags, .. } if !flags.is_empty())
    }

    /// A durable write of a commit or its echo, through the descriptor that has the file's lock.
    pub(super) fn is_commit(&self) -> bool {
        self.is_durable_write() && File::LOGS.contains(&self.file) && self.log_writer == 0
    }

    /// Whoever runs it makes it durable.
    pub(super) fn make_plain(&mut self) {
        if let Action::Write { flags, .. } = &mut self.action {
            *flags = ReadWriteFlags::empty();
        }
    }

    pub(super) fn is_sync(&self) -> bool {
        matches!(self.action, Action::Sync)
    }

    /// The bytes that it reserves, and whether the store has yet to use them.
    pub(super) fn reserved(&self) -> Option<(Range<u64>, bool)> {
        let Action::Allocate { mode, offset, bytes } = self.action else { return None };
        let reserves = !mode.contains(FallocateFlags::PUNCH_HOLE);
        reserves.then(|| (offset..offset + bytes, mode.is_empty()))
    }

    pub(super) fn bytes(&self) -> usize {
        match &self.action {
            Action::Read { buffer, .. } | Action::Write { buffer, .. } => buffer.as_ref().len(),
            Action::Sync | Action::Allocate { .. } => 0,
        }
    }

    pub(super) fn next_call(&mut self) -> Call<'_> {
        let done = self.done;
        match &mut self.action {
            Action::Read { offset, buffer } => {
                Call::Read { offset: *offset + done as u64, into: &mut buffer.as_mut()[done..] }
            }
            Action::Write { offset, buffer, flags } => {
                let mut unfilled = buffer.as_mut();
                for part in self.parts.drain(..) {
                    self.hashes.iter_mut().for_each(|all| all.extend(hashes(&part).flatten()));
                    unfilled.put_slice(&part);
                }
                let from = &buffer.as_mut()[done..];
                Call::Write { offset: *offset + done as u64, from, flags: *flags }
            }
            Action::Sync => Call::Sync,
            &mut Action::Allocate { mode, offset, bytes } => Call::Allocate { mode, offset, bytes },
        }
    }

    /// Takes the result of the [call](Self::next_call).
    pub(super) fn advance(mut self, result: io::Result<usize>) -> Progress {
        let count = match result {
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::Interrupted => {
                return Progress::Unfinished(self);
            }
            Err(error) if self.may_try_again_after(&error) => {
                let pause = self.next_pause;
                return Progress::Postponed(Job { next_pause: 2 * pause, ..self }, pause);
            }
            Err(error) if Errno::from_io_error(&error) == Some(Errno::OPNOTSUPP) => {
                return self.without_fallocate(&error);
            }
            Err(error) => return Progress::Finished(Err(disk_error(self.file, &error))),
        };
        let reached = self.done + count;
        // Direct I/O can only go on from a block boundary.
        let whole = count - count % BLOCK_BYTES;
        self.done += whole;
        match self.action {
            Action::Read { ref buffer, .. } | Action::Write { ref buffer, .. }
                if whole > 0 && reached < buffer.as_ref().len() =>
            {
                Progress::Unfinished(self)
            }
            Action::Read { mut buffer, .. } => {
                buffer.as_mut()[reached..].fill(0);
                if self.hashes.is_some() {
                    buffer.append_hashes();
                }
                Progress::Finished(Ok(Bytes::from_owner(buffer)))
            }
            // A file system takes less than a block only when it has run out of room.
            Action::Write { buffer, .. } if reached < buffer.as_ref().len() => {
                Progress::Finished(Err(DiskError::NoSpace))
            }
            _ => Progress::Finished(Ok(self.hashes.unwrap_or_default().into())),
        }
    }

    /// A sync that has failed may have dropped pages, and the next would not say so.
    fn may_try_again_after(&self, error: &io::Error) -> bool {
        Errno::from_io_error(error).is_some_and(|errno| PASSING_ERRORS.contains(&errno))
            && !self.is_sync()
            && self.next_pause <= LAST_PAUSE
    }

    /// Nothing is reserved then, as on a file system that copies on write. Only `blocks` needs its
    /// length, and nothing else writes to the range by which that grows.
    fn without_fallocate(self, error: &io::Error) -> Progress {
        match self.action {
            Action::Allocate { mode, .. } if mode.contains(FallocateFlags::PUNCH_HOLE) => {
                Progress::Finished(Err(DiskError::NoSpace))
            }
            Action::Allocate { mode, offset, bytes }
                if mode.is_empty() && self.file == File::Blocks =>
            {
                let (offset, parts) = (offset + bytes - BLOCK_BYTES as u64, zeros(1).collect());
                let write = Op::Write { file: self.file, offset, parts };
                Progress::Unfinished(Job::new(write, &Pool::default()))
            }
            Action::Allocate { .. } => Progress::Finished(Ok(Bytes::new())),
            _ => Progress::Finished(Err(disk_error(self.file, error))),
        }
    }
}

pub(super) fn disk_error(file: File, error: &io::Error) -> DiskError {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
            DiskError::NoSpace
        }
        _ => DiskError::Io(format!("data/{}: {error}", file.name())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_the_kernel_keeps_asking_for_again_fails_after_a_second() {
        let read = Op::Read { file: File::Blocks, offset: 0, bytes: 4096 };
        let (mut job, mut paused) = (Job::new(read, &Pool::default()), Duration::ZERO);
        let end = loop {
            match job.advance(Err(Errno::AGAIN.into())) {
                Progress::Postponed(again, pause) => (job, paused) = (again, paused + pause),
                end => break end,
            }
        };
        assert!(matches!(end, Progress::Finished(Err(DiskError::Io(_)))));
        assert_eq!(paused.as_secs(), 1);
    }

    #[test]
    fn without_fallocate_nothing_is_written_over_a_range_that_may_hold_data() {
        let refill = Op::Refill { file: File::Blocks, offset: 0, bytes: 8192 };
        let progress = Job::new(refill, &Pool::default()).advance(Err(Errno::OPNOTSUPP.into()));
        assert!(matches!(progress, Progress::Finished(Ok(_))));
    }

    #[test]
    fn a_short_write_goes_on_from_the_last_whole_block() {
        let parts = (1..=3).map(|byte| Bytes::from(vec![byte; 4096])).collect();
        let job = Job::new(Op::Write { file: File::Blocks, offset: 8192, parts }, &Pool::default());
        let Progress::Unfinished(mut job) = job.advance(Ok(4096 + 512)) else { panic!() };
        let Call::Write { offset, from, .. } = job.next_call() else { panic!() };
        assert_eq!((offset, from.len(), from[0]), (12288, 8192, 2));
        assert!(matches!(job.advance(Ok(512)), Progress::Finished(Err(DiskError::NoSpace))));
    }
}
