//! The memo's file, in its real format, on a disk of its own that is as unhelpful as the store's.
//! It has no twins, as in a file that could not be extended, since nothing here damages a synced slot.

use bytes::Bytes;
use fastrand::Rng;
use twinvol_memo_file::{Found, PAGE_BYTES, Pages, SLOTS_BYTES};
use twinvol_store::disk::{Disk, File, Op};

use crate::disk::{Moment, SimDisk};

/// A simulated disk has only the store's names for its files.
const FILE: File = File::Blocks;
const SYNC: Op = Op::Sync { file: FILE };
/// The memos of short schedules would fit in a real sector, and never be torn.
const SECTOR_BYTES: usize = 64;

#[derive(Clone, Default)]
pub(crate) struct MemoDisk(SimDisk);

impl MemoDisk {
    pub(crate) fn damaged() -> MemoDisk {
        let mut disk = MemoDisk::default();
        disk.write(vec![(0, Bytes::from_static(b"damaged"))]);
        disk.sync(disk.moment());
        disk
    }

    fn read(&mut self, offset: u64, bytes: usize) -> Bytes {
        self.0.run(Op::Read { file: FILE, offset, bytes }).expect("no sector is unreadable")
    }

    /// As the cache has them.
    pub(crate) fn contents(&mut self) -> Bytes {
        self.read(0, SLOTS_BYTES.min(self.0.pages() * PAGE_BYTES))
    }

    /// What a start would give the node.
    pub(crate) fn memo(&mut self) -> Option<Vec<u8>> {
        Found::in_file(&self.contents()).memo().map(<[u8]>::to_vec)
    }

    /// After a power loss that keeps nothing which was not synced.
    pub(crate) fn durable(&self) -> MemoDisk {
        let mut disk = self.clone();
        disk.0.lose_all_unsynced();
        disk
    }

    fn sequence(&mut self) -> Option<u64> {
        Found::in_file(&self.contents()).newest().map(|newest| newest.sequence)
    }

    /// The cache writes back whole pages.
    fn op(&mut self, (offset, bytes): (u64, Bytes)) -> Op {
        let page = [&bytes, &self.read(offset, PAGE_BYTES)[bytes.len()..]].concat();
        Op::Write { file: FILE, offset, parts: vec![page.into()] }
    }

    pub(crate) fn write(&mut self, pages: Pages) {
        for page in pages {
            let op = self.op(page);
            self.0.run(op).expect("there is room");
        }
    }

    /// Any of them may have been written.
    pub(crate) fn abandon_write(&mut self, pages: Pages, rng: &mut Rng) {
        for page in pages {
            let op = self.op(page);
            self.0.abandon(op, self.moment(), rng);
        }
    }

    pub(crate) fn moment(&self) -> Moment {
        self.0.moment()
    }

    pub(crate) fn sync(&mut self, issued: Moment) {
        self.0.complete(SYNC, issued).expect("a sync needs no room");
    }

    /// It drops pages that can still be read.
    pub(crate) fn fail_sync(&mut self, issued: Moment, rng: &mut Rng) {
        self.0.refuse(SYNC, issued, rng);
    }

    pub(crate) fn durable_sequence(&self) -> Option<u64> {
        self.durable().sequence()
    }

    /// It must keep the memo with the sequence `durable`, or a later one. Returns whether anything was at stake.
    pub(crate) fn lose_power(&mut self, durable: Option<u64>, rng: &mut Rng) -> bool {
        let has_unsynced = self.0.unsynced_pages().next().is_some();
        self.0.lose_power_with_sectors_of(SECTOR_BYTES, rng);
        assert!(self.sequence() >= durable, "a power loss takes back a memo that was durable");
        has_unsynced
    }
}
