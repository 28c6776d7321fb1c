//! Group commit. A batch is whatever was logged while the disk was busy; nothing waits on a timer.
//!
//! A commit's data and its frame in the ring are written together, then one sync covers both.
//! Commits become durable in order.
//!
//! After a crash, nothing in a commit says whether its own sync finished. So each commit *vouches*
//! for those that were durable when it was made. Recovery trusts what is vouched for, and checks
//! the data of the rest, any of which may be torn.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;

use crate::disk::{File, Op};
use crate::format::{self, CommitHead, Position, RING_START, Superblock};
use crate::older::io::{Io, Purpose};
use crate::{BLOCK_BYTES, Slot, Ticket, offset_of};

/// 1 MiB: the longest single write, so that a large batch shows progress and reads can cut in.
const MAX_RUN_BLOCKS: usize = 256;
/// Allows for the frame's head, the commit's head and the parity.
const FRAME_SLACK_BYTES: usize = 128 + BLOCK_BYTES;

#[derive(Default)]
pub(crate) struct Batch {
    pub(crate) records: Vec<u8>,
    /// The slots to write, whose data is in `unwritten`.
    slots: Vec<Slot>,
    /// How many of them are not resync.
    pub(crate) client_blocks: usize,
    /// The slots that its records leave unused.
    pub(crate) freed: Vec<Slot>,
    /// Something waits for it. Otherwise it can ride along with the next one.
    pub(crate) urgent: bool,
    /// It has a slot that is never written, so the file's length is part of it.
    pub(crate) has_lost_block: bool,
}

impl Batch {
    pub(crate) fn is_empty(&self) -> bool {
        self.records.is_empty() && !self.urgent
    }
}

pub(crate) struct Commit {
    pub(crate) ticket: Ticket,
    pub(crate) batch: Batch,
    pub(crate) end: Position,
    frame: Bytes,
    /// It says that commits up to this one were synced.
    vouches_for: Ticket,
    writes_left: usize,
}

pub(crate) struct Commits {
    /// What the next commit will hold.
    pub(crate) open: Batch,
    in_flight: VecDeque<Commit>,
    syncing: bool,
    /// The open batch is waiting for the journal to make room in the ring.
    pub(crate) wants_ring: bool,
    /// Data that a read cannot yet get from the disk.
    unwritten: BTreeMap<Slot, Bytes>,
    /// The last commit that was sent to the disk.
    pub(crate) closed: Ticket,
    end: Position,
    pub(crate) durable: Ticket,
    pub(crate) durable_end: Position,
    /// Durable commits that recovery would still check, with the slots that they freed.
    unvouched: VecDeque<(Ticket, Vec<Slot>)>,
    boot: u64,
    /// A moving average of the blocks in a commit, times 16.
    recent_blocks: usize,
}

impl Commits {
    pub(crate) fn new(end: Position, boot: u64) -> Commits {
        Commits {
            open: Batch::default(),
            in_flight: VecDeque::new(),
            syncing: false,
            wants_ring: false,
            unwritten: BTreeMap::new(),
            closed: Ticket(0),
            end,
            durable: Ticket(0),
            durable_end: end,
            unvouched: VecDeque::new(),
            boot,
            recent_blocks: 0,
        }
    }

    /// The commit that completes everything urgent that has been logged.
    pub(crate) fn ticket(&self) -> Ticket {
        Ticket(self.closed.0 + u64::from(self.open.urgent))
    }

    pub(crate) fn in_flight(&self) -> usize {
        self.in_flight.len()
    }

    pub(crate) fn is_writing(&self) -> bool {
        self.in_flight.back().is_some_and(|commit| commit.writes_left > 0)
    }

    /// Recent commits have had 16 blocks or more.
    pub(crate) fn is_busy(&self) -> bool {
        self.recent_blocks >= 16 * 16
    }

    pub(crate) fn unwritten_blocks(&self) -> usize {
        self.unwritten.len()
    }

    pub(crate) fn unwritten(&self, slot: Slot) -> Option<&Bytes> {
        self.unwritten.get(&slot)
    }

    /// Whether one more commit, needed by nobody, would still record or vouch for something.
    pub(crate) fn has_loose_ends(&self) -> bool {
        !(self.unvouched.is_empty() && self.open.records.is_empty() && self.open.freed.is_empty())
    }

    /// No commit is under way, and none is called for.
    pub(crate) fn is_at_rest(&self) -> bool {
        self.ticket() == self.durable && !self.has_loose_ends()
    }

    /// Whether more commits would make slots free.
    pub(crate) fn holds_freed_slots(&self) -> bool {
        !self.open.freed.is_empty()
            || self.in_flight.iter().any(|commit| !commit.batch.freed.is_empty())
            || self.unvouched.iter().any(|(_, freed)| !freed.is_empty())
    }

    pub(crate) fn add_data(&mut self, slot: Slot, data: Bytes) {
        self.open.slots.push(slot);
        self.unwritten.insert(slot, data);
    }

    /// The ring blocks that the open batch needs, and those that it can have.
    pub(crate) fn ring_space(&self, superblock: &Superblock) -> (u64, u64) {
        let needed = (self.open.records.len() + FRAME_SLACK_BYTES).div_ceil(BLOCK_BYTES) as u64;
        let used = self.end.block - superblock.checkpoint.through.block;
        (needed, u64::from(superblock.ring_blocks) - used)
    }

    /// Sends the open batch to the disk. The caller has checked [`Self::ring_space`].
    pub(crate) fn close(&mut self, superblock: &Superblock, io: &mut Io) {
        let batch = std::mem::take(&mut self.open);
        self.closed.0 += 1;
        self.recent_blocks =
            self.recent_blocks - self.recent_blocks.div_ceil(16) + batch.slots.len();
        let (ticket, mut writes_left) = (self.closed, 0);
        let mut write = |block, parts| {
            writes_left += 1;
            let op = Op::Write { file: File::Blocks, offset: offset_of(block), parts };
            io.submit(Purpose::CommitWrite(ticket), op);
        };
        for run in batch.slots.chunk_by(|a, b| a.index() + 1 == b.index()) {
            for run in run.chunks(MAX_RUN_BLOCKS) {
                write(
                    run[0].index(),
                    run.iter().map(|slot| self.unwritten[slot].clone()).collect(),
                );
            }
        }

        let head = CommitHead { start: self.end, synced: self.durable_end.block, boot: self.boot };
        let (frame, hash) = format::frame_with_parity(superblock.store_id, &head, &batch.records);
        let at = u32::try_from(self.end.block % u64::from(superblock.ring_blocks)).expect("fits");
        self.end = Position { block: self.end.block + (frame.len() / BLOCK_BYTES) as u64, hash };
        let until_wrap = (superblock.ring_blocks - at) as usize * BLOCK_BYTES;
        if frame.len() > until_wrap {
            write(RING_START, vec![frame.slice(until_wrap..)]);
        }
        write(RING_START + at, vec![frame.slice(..until_wrap.min(frame.len()))]);

        let (end, vouches_for) = (self.end, self.durable);
        self.in_flight.push_back(Commit { ticket, batch, end, frame, vouches_for, writes_left });
    }

    pub(crate) fn hand_out(&self, most_bytes: usize) -> Option<(Ticket, Bytes)> {
        let Commit { ticket, batch, frame, .. } =
            self.in_flight.back().filter(|it| it.writes_left > 0 && !it.batch.has_lost_block)?;
        let frame = format::unpadded(frame);
        let most = 5 + batch.slots.len() * (5 + BLOCK_BYTES) + frame.len();
        let mut bytes = Vec::with_capacity(Some(most).filter(|&it| it <= most_bytes)?);
        format::encode(&Vec::from_iter(batch.slots.iter().map(|it| it.index())), &mut bytes);
        batch.slots.iter().for_each(|slot| bytes.extend_from_slice(&self.unwritten[slot]));
        bytes.extend_from_slice(frame);
        Some((*ticket, bytes.into()))
    }

    pub(crate) fn written(&mut self, ticket: Ticket) {
        let commit = self.in_flight.iter_mut().find(|commit| commit.ticket == ticket);
        let commit = commit.expect("a commit is in flight until it is synced");
        commit.writes_left -= 1;
        if commit.writes_left == 0 {
            commit.batch.slots.iter().for_each(|slot| _ = self.unwritten.remove(slot));
        }
    }

    /// Starts one sync for all the commits that are fully written, unless one is running.
    pub(crate) fn sync(&mut self, io: &mut Io) {
        let written = self.in_flight.iter().take_while(|commit| commit.writes_left == 0).last();
        if let Some(commit) = written.filter(|_| !self.syncing) {
            self.syncing = true;
            io.submit(Purpose::CommitSync(commit.ticket), Op::Sync { file: File::Blocks });
        }
    }

    /// Hands each newly durable commit to `journal`, and slots that recovery will never check
    /// again to `retire`.
    pub(crate) fn synced(
        &mut self,
        through: Ticket,
        mut journal: impl FnMut(&Commit),
        mut retire: impl FnMut(Vec<Slot>),
    ) {
        self.syncing = false;
        while let Some(commit) = self.in_flight.pop_front_if(|commit| commit.ticket <= through) {
            (self.durable, self.durable_end) = (commit.ticket, commit.end);
            journal(&commit);
            while let Some((_, freed)) =
                self.unvouched.pop_front_if(|(ticket, _)| *ticket <= commit.vouches_for)
            {
                retire(freed);
            }
            if commit.batch.urgent || !commit.batch.freed.is_empty() {
                self.unvouched.push_back((commit.ticket, commit.batch.freed));
            }
        }
    }
}
