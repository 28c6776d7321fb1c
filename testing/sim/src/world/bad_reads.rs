//! A disk on which some reads fail or return wrong bytes, under a running node and under a start.

use std::ops::Range;

use fastrand::Rng;
use twinvol_store::BLOCK_BYTES;
use twinvol_store::disk::{Disk, DiskError, File, Op, Outcome};

use super::World;
use crate::disk::SimDisk;
use crate::{Side, content};

/// Which reads go wrong. Nothing on the disk is harmed.
#[derive(Clone, Default)]
pub(super) enum BadReads {
    /// A start is spared.
    #[default]
    All,
    Fail {
        percent: u8,
    },
    /// They return zeros.
    Lie {
        percent: u8,
    },
    /// Those that cover one of these pages of the log.
    InLog(Range<usize>),
}

impl BadReads {
    pub(super) fn strikes(&self, op: &Op, rng: &mut Rng) -> bool {
        let &Op::Read { file, offset, bytes } = op else { return false };
        let first = usize::try_from(offset).expect("simulated files are small") / BLOCK_BYTES;
        match self {
            BadReads::All => true,
            BadReads::Fail { percent } | BadReads::Lie { percent } => rng.u8(..100) < *percent,
            BadReads::InLog(pages) => {
                file == File::Log && first < pages.end && pages.start < first + bytes / BLOCK_BYTES
            }
        }
    }

    pub(super) fn outcome(&self, op: &Op) -> Outcome {
        match (self, op) {
            (BadReads::Lie { .. }, &Op::Read { bytes, .. }) => Ok(vec![0; bytes].into()),
            _ => Err(DiskError::Io("input/output error".into())),
        }
    }
}

/// The disk as a start sees it.
pub(super) struct Starting<'a> {
    pub(super) disk: &'a mut SimDisk,
    pub(super) bad_reads: &'a BadReads,
    pub(super) rng: &'a mut Rng,
    /// The reads that have gone wrong.
    pub(super) struck: Vec<Op>,
}

impl Disk for Starting<'_> {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        self.disk.length(file)
    }

    fn run(&mut self, op: Op) -> Outcome {
        if matches!(self.bad_reads, BadReads::All) || !self.bad_reads.strikes(&op, self.rng) {
            return self.disk.run(op);
        }
        self.struck.push(op.clone());
        self.bad_reads.outcome(&op)
    }
}

impl World {
    /// Until [`Self::fail_reads`] ends it, so many reads in 100 fail, or return zeros.
    pub fn fail_some_reads(&mut self, side: Side, percent: u8, lies: bool) {
        self.fail_reads(side, true);
        self.trace(format_args!("that is {percent}% of them; they return zeros: {lies}"));
        self.machines[side].bad_reads =
            if lies { BadReads::Lie { percent } } else { BadReads::Fail { percent } };
    }

    /// The same for each read of so many pages of the log.
    pub fn fail_reads_in_log(&mut self, side: Side, first: usize, pages: usize) {
        self.fail_reads(side, true);
        self.trace(format_args!("that is in {pages} pages of the log, from {first}"));
        self.machines[side].bad_reads = BadReads::InLog(first..first + pages);
    }

    /// The page of the log that has the latest write of a client, of those that are durable.
    pub fn last_logged_data(&self, side: Side) -> Option<usize> {
        let disk = &self.machines[side].disk;
        let pages = disk.synced_pages().into_iter().filter(|it| it.0 == File::Log);
        let with_write = |(file, index, block): (File, usize, Option<usize>)| {
            Some((content::decode_block(block?, disk.page(file, index))?.into_iter().max(), index))
        };
        pages.filter_map(with_write).max().map(|it| it.1)
    }

    pub fn flip_bit_in_log(&mut self, side: Side, page: usize) {
        let disk = &mut self.machines[side].disk;
        self.oracle.page_damaged(side, disk.page(File::Log, page));
        disk.flip_bit(File::Log, page, &mut self.rng);
    }

    /// Like [`Self::tear_sector`], but the oracle takes the write in that page for damaged.
    pub fn lose_sector(&mut self, side: Side, page: usize) {
        self.oracle.page_damaged(side, self.machines[side].disk.page(File::Log, page));
        self.tear_sector(side, page);
    }

    /// A power loss has left that page of the log unreadable. The oracle excuses nothing for it.
    pub fn tear_sector(&mut self, side: Side, page: usize) {
        self.machines[side].disk.make_unreadable(File::Log, page);
    }
}
