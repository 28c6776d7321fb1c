//! What the store asks of a disk.
//!
//! The store assumes only this:
//! - Operations that are outstanding together may run in any order.
//! - A read sees every write that completed before the read was issued.
//! - A [`Op::Sync`] makes durable what *completed* on that file before the sync was issued,
//!   its length included. Until then a power loss may keep or drop any 512-byte sector of it.
//! - Any write, sync or reservation may fail for lack of space. Part of such a write may have been
//!   made, and such a sync may have dropped any write that no earlier sync covered.
//! - Two syncs of `blocks` may run together, never more. Neither succeeds if a write that it covers
//!   was dropped, unless the store was told of a failed sync first. The same goes for up to
//!   [`LOG_WRITERS`] syncs and durable writes of each of [`File::LOGS`].
//! - One bad stretch never takes both a block and its [twin](File::twin), nor a part of each of [`File::LOGS`].
//!
//! Every offset and length is a multiple of [`BLOCK_BYTES`](crate::BLOCK_BYTES), so direct I/O
//! works. Aligning memory is the driver's business.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const LOG_WRITERS: usize = 4;

/// The store's files. The driver creates them, empty, before the store is formatted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum File {
    /// The superblocks and the slots.
    Blocks,
    CheckpointA,
    CheckpointB,
    Log,
    Map,
    /// The slots that `blocks` cannot hold, since a file on ext4 ends short of 16 TiB.
    MoreBlocks,
    /// From format 8 on, each of these three is the same as its main file. Until then, they are empty.
    CheckpointATwin,
    CheckpointBTwin,
    MapTwin,
    /// A third superblock, and the records of the log's last commits.
    LogTwin,
}

impl File {
    /// Those of formats 4 to 6.
    pub const RESIDENT: [File; 3] = [File::Blocks, File::CheckpointA, File::CheckpointB];
    /// Those of format 7.
    pub const MAIN: [File; 6] = [
        File::Blocks,
        File::CheckpointA,
        File::CheckpointB,
        File::Log,
        File::Map,
        File::MoreBlocks,
    ];
    /// Commits are written to these, several at a time.
    pub const LOGS: [File; 2] = [File::Log, File::LogTwin];
    pub const TWINS: [File; 4] =
        [File::CheckpointATwin, File::CheckpointBTwin, File::MapTwin, File::LogTwin];
    pub const ALL: [File; 10] = {
        let ([a, b, c, d, e, f], [g, h, i, j]) = (File::MAIN, File::TWINS);
        [a, b, c, d, e, f, g, h, i, j]
    };

    /// The file that has each of this one's blocks again, at the same offset.
    pub fn twin(self) -> Option<File> {
        match self {
            File::CheckpointA => Some(File::CheckpointATwin),
            File::CheckpointB => Some(File::CheckpointBTwin),
            File::Map => Some(File::MapTwin),
            _ => None,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            File::Blocks => "blocks",
            File::CheckpointA => "checkpoint-a",
            File::CheckpointB => "checkpoint-b",
            File::Log => "log",
            File::Map => "map",
            File::MoreBlocks => "more-blocks",
            File::CheckpointATwin => "checkpoint-a-twin",
            File::CheckpointBTwin => "checkpoint-b-twin",
            File::MapTwin => "map-twin",
            File::LogTwin => "log-twin",
        }
    }
}

#[derive(Clone, Debug)]
pub enum Op {
    /// Returns exactly `bytes` bytes; zeros stand in for what lies past the end of the file.
    Read { file: File, offset: u64, bytes: usize },
    /// Writes `parts` one after the other. May extend the file.
    Write { file: File, offset: u64, parts: Vec<Bytes> },
    /// The same with `RWF_DSYNC`: this write is durable when it completes. Others need not be.
    WriteDurably { file: File, offset: u64, parts: Vec<Bytes> },
    /// `fdatasync`.
    Sync { file: File },
    /// `fallocate`: the file covers this range afterwards, and what it held is unchanged. A range of
    /// `blocks` holds nothing yet. A driver that cannot reserve need only extend that file. One of
    /// `log` holds nothing that is needed, since a driver may move it, and a crash may then lose it.
    Reserve { file: File, offset: u64, bytes: u64 },
    /// Reserves a range inside the file, which may hold data. A driver that cannot does nothing.
    Refill { file: File, offset: u64, bytes: u64 },
    /// Punches a hole in a file, whose length stays. The range holds nothing that is needed. A
    /// driver that cannot do it says [`DiskError::NoSpace`].
    Punch { file: File, offset: u64, bytes: u64 },
}

impl Op {
    /// The same operation on its file's twin.
    pub(crate) fn for_twin(&self) -> Option<Op> {
        let mut op = self.clone();
        let (Op::Read { file, .. }
        | Op::Write { file, .. }
        | Op::WriteDurably { file, .. }
        | Op::Sync { file }
        | Op::Reserve { file, .. }
        | Op::Refill { file, .. }
        | Op::Punch { file, .. }) = &mut op;
        *file = file.twin()?;
        Some(op)
    }
}

/// Names an outstanding [`Op`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OpId(pub u64);

/// The bytes of a read; empty for every other operation. For a running store, the [hashes](crate::hashes) of all
/// its blocks may follow, if it [wants](Op::wants_hashes) them.
pub type Outcome = Result<Bytes, DiskError>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskError {
    #[error("the disk is full")]
    NoSpace,
    #[error("{0}")]
    Io(String),
}

/// Blocking access, for formatting, recovery and offline export. A running store instead hands
/// out operations and is told their outcomes.
pub trait Disk {
    fn length(&mut self, file: File) -> Result<u64, DiskError>;
    fn run(&mut self, op: Op) -> Outcome;

    /// The bytes for which the file may have no space reserved, in order, as far as that is known.
    fn holes(&mut self, _: File) -> Vec<Range<u64>> {
        Vec::new()
    }
}
