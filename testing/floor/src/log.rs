//! Commits, one at a time, and then the memo's write, which runs beside the next commit.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use bytes::BufMut;
use io_uring::{IoUring, opcode, types::Fd};
use rustix::fs::OFlags;
use rustix::io::ReadWriteFlags;

use crate::memory::Memory;
use crate::{BLOCK_BYTES, Files};

const BATCH_BYTES: usize = 2 << 20;
/// A block of records, and one that stands for its parity.
const HEAD_BYTES: usize = 2 * BLOCK_BYTES;
const RECORD_BYTES: usize = 16;

#[derive(Clone, Copy)]
enum Step {
    Commit,
    Memo,
}

/// Its counts are of blocks, from the start.
pub(crate) struct Log {
    ring: IoUring,
    file: File,
    memo: Option<File>,
    length: u64,
    end: u64,
    places: HashMap<u64, u64>,
    filling: Memory,
    filled: usize,
    writing: Memory,
    page: Memory,
    pub added: u64,
    /// For each [`Step`], the count that its write in flight covers.
    flying: [Option<u64>; 2],
    done: [u64; 2],
}

fn open(path: &Path) -> io::Result<File> {
    let direct = OFlags::DIRECT.bits().cast_signed();
    File::options().read(true).write(true).custom_flags(direct).open(path)
}

impl Log {
    pub(crate) fn open(files: &Files) -> io::Result<Log> {
        let file = open(&files.log)?;
        Ok(Log {
            ring: IoUring::builder().setup_coop_taskrun().build(8)?,
            length: file.metadata()?.len(),
            file,
            memo: files.memo.as_deref().map(open).transpose()?,
            end: 0,
            places: HashMap::with_capacity(1 << 20),
            filling: Memory::new(BATCH_BYTES),
            filled: 0,
            writing: Memory::new(BATCH_BYTES),
            page: Memory::new(2 * BLOCK_BYTES),
            added: 0,
            flying: [None; 2],
            done: [0; 2],
        })
    }

    pub(crate) fn has_room(&self) -> bool {
        self.filled < BATCH_BYTES / 4
    }

    pub(crate) fn durable(&self) -> u64 {
        self.done[if self.memo.is_some() { Step::Memo } else { Step::Commit } as usize]
    }

    pub(crate) fn add(&mut self, offset: u64, data: &[u8]) {
        for (block, data) in (offset / BLOCK_BYTES as u64..).zip(data.chunks(BLOCK_BYTES)) {
            let at = HEAD_BYTES + self.filled;
            self.filling[at..at + BLOCK_BYTES].copy_from_slice(data);
            let mut record = &mut self.filling[self.filled / BLOCK_BYTES * RECORD_BYTES..];
            record.put_u64(block);
            record.put_u64(twox_hash::XxHash3_64::oneshot_with_seed(block, data));
            self.places.insert(block, self.end + at as u64);
            self.filled += BLOCK_BYTES;
            self.added += 1;
        }
    }

    /// Only for checking what was written, so it waits for the disk.
    pub(crate) fn read(&mut self, offset: u64, bytes: usize, into: &mut Vec<u8>) -> io::Result<()> {
        for block in (offset / BLOCK_BYTES as u64..).take(bytes / BLOCK_BYTES) {
            let data = &mut self.page[BLOCK_BYTES..];
            match self.places.get(&block) {
                Some(&at) => self.file.read_exact_at(data, at)?,
                None => data.fill(0),
            }
            into.put_slice(data);
        }
        Ok(())
    }

    pub(crate) fn take_completions(&mut self) -> io::Result<()> {
        for ended in self.ring.completion() {
            let step = usize::from(ended.user_data() == Step::Memo as u64);
            self.done[step] = self.flying[step].take().expect("it was started");
            if ended.result() < 0 {
                return Err(io::Error::from_raw_os_error(-ended.result()));
            }
        }
        Ok(())
    }

    pub(crate) fn start_writes(&mut self) -> io::Result<()> {
        let [committed, remembered] = self.done;
        if self.memo.is_some()
            && committed > remembered
            && self.flying[Step::Memo as usize].is_none()
        {
            self.start(Step::Memo, committed, BLOCK_BYTES)?;
        }
        if self.filled > 0 && self.flying[Step::Commit as usize].is_none() {
            let bytes = HEAD_BYTES + std::mem::take(&mut self.filled);
            std::mem::swap(&mut self.filling, &mut self.writing);
            self.start(Step::Commit, self.added, bytes)?;
            self.end += bytes as u64;
            if self.end + BATCH_BYTES as u64 > self.length {
                self.end = 0;
            }
        }
        Ok(())
    }

    #[expect(unsafe_code, reason = "the kernel borrows the buffer")]
    fn start(&mut self, step: Step, count: u64, bytes: usize) -> io::Result<()> {
        let (file, data, offset) = match (step, &self.memo) {
            (Step::Memo, Some(memo)) => (memo, &self.page[..bytes], 0),
            _ => (&self.file, &self.writing[..bytes], self.end),
        };
        let length = u32::try_from(bytes).expect("a batch is short");
        let write = opcode::Write::new(Fd(file.as_raw_fd()), data.as_ptr(), length).offset(offset);
        let write = write.rw_flags(ReadWriteFlags::DSYNC.bits().cast_signed()).build();
        // SAFETY: that buffer is left alone until the write has ended, which `drop` waits for too.
        unsafe { self.ring.submission().push(&write.user_data(step as u64)) }
            .map_err(io::Error::other)?;
        self.flying[step as usize] = Some(count);
        self.ring.submit().map(drop)
    }
}

impl Drop for Log {
    fn drop(&mut self) {
        let flying = self.flying.iter().flatten().count();
        while self
            .ring
            .submit_and_wait(flying)
            .is_err_and(|it| it.kind() == io::ErrorKind::Interrupted)
        {}
    }
}
