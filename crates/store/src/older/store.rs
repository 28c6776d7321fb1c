//! A running store: the parts, and the order in which they are driven.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;

use crate::disk::{DiskError, File, Op, OpId, Outcome};
use crate::format::{self, Position, Superblock};
use crate::older::io::{Io, Purpose};
use crate::older::log::checkpoint::Checkpoints;
use crate::older::log::commit::Commits;
use crate::older::map::{Cold, Map};
use crate::older::slots::Slots;
use crate::older::slots::read::Reads;
use crate::older::slots::space::Space;
use crate::older::{Block, Contents, Entry, Flaws};
use crate::{
    BLOCK_BYTES, BlockSet, Mark, ReadId, Record, Room, Set, Ticket, Totals, Tuning, VersionId,
    checksum, offset_of,
};

/// 16 MiB: with this much waiting for the disk, taking more would only lengthen the queue.
const MAX_UNWRITTEN_BLOCKS: usize = 4096;

pub struct Store {
    tuning: Tuning,
    contents: Contents,
    cold: Option<Cold>,
    slots: Slots,
    pub(crate) space: Space,
    commits: Commits,
    checkpoints: Checkpoints,
    reads: Reads,
    io: Io,
    /// Once set, nothing more is issued and nothing more becomes durable: after a failed sync, a
    /// successful one says nothing about the pages that the first one lost.
    failure: Option<DiskError>,
    flaws: Flaws,
    last_commit: Duration,
    /// When commits, and reads, last made progress or began to wait. `MAX` while there are none.
    commits_moved: Duration,
    reads_moved: Duration,
}

impl Store {
    pub(crate) fn new(
        tuning: Tuning,
        contents: Contents,
        slots: Slots,
        superblock: Superblock,
        end: Position,
        unjournaled: Vec<u8>,
        flaws: Flaws,
    ) -> Store {
        Store {
            cold: tuning.map_delay.map(Cold::new),
            tuning,
            contents,
            slots,
            space: Space::default(),
            commits: Commits::new(end, superblock.revision),
            checkpoints: Checkpoints::new(superblock, unjournaled),
            reads: Reads::default(),
            io: Io::default(),
            failure: None,
            flaws,
            last_commit: Duration::ZERO,
            commits_moved: Duration::MAX,
            reads_moved: Duration::MAX,
        }
    }

    /// For a conversion, straight after the start.
    pub(crate) fn into_parts(self) -> (Contents, Superblock, Position) {
        assert!(self.commits.is_at_rest(), "the contents are those of the last commit");
        (self.contents, self.checkpoints.superblock, self.commits.durable_end)
    }

    /// What the start found.
    pub fn flaws(&self) -> &Flaws {
        &self.flaws
    }

    /// Includes what is logged but not yet durable.
    pub fn contents(&self) -> &Contents {
        &self.contents
    }

    pub fn map(&self) -> Map<'_> {
        Map { contents: &self.contents, cold: self.cold.as_ref() }
    }

    /// Asks for room to write this many blocks, or with 0, to log a large record. If there is none,
    /// the store sets about making it.
    pub fn room(&mut self, blocks: usize) -> Room {
        let blocks = u32::try_from(blocks).unwrap_or(u32::MAX);
        let ring_bytes = self.checkpoints.superblock.ring_blocks as usize * BLOCK_BYTES;
        if self.checkpoints.is_making_room() {
            Room::Later
        } else if self.checkpoints.is_refused() {
            Room::No
        } else if self.slots.available() < blocks {
            self.space.wanted = self.space.wanted.max(blocks);
            if self.is_out_of_space() { Room::No } else { Room::Later }
        } else if self.commits.open.records.len() > ring_bytes / 16
            || self.commits.unwritten_blocks() > MAX_UNWRITTEN_BLOCKS
            || (self.commits.open.urgent
                && self.commits.open.freed.len().max(self.contents.replaced)
                    > self.tuning.batch_entries)
        {
            Room::Later
        } else {
            Room::Yes
        }
    }

    /// The files cannot grow, and nothing under way will free a slot.
    fn is_out_of_space(&self) -> bool {
        self.space.was_just_refused()
            && !self.space.is_warming()
            && !self.commits.holds_freed_slots()
            && !self.slots.any_behind_reads()
            && !self.contents.can_tidy()
    }

    /// The files cannot grow, and little is left in them.
    pub fn is_short_of_space(&self) -> bool {
        self.space.is_refused() || self.checkpoints.is_refused() || self.blocked_by().is_some()
    }

    /// There is no room for this many blocks, and the files cannot grow. Unlike [`Self::room`], this
    /// only looks.
    pub fn lacks_room_for(&self, blocks: usize) -> bool {
        self.space.is_refused() && (self.slots.available() as usize) < blocks
    }

    /// The operation that found no room, if commits must wait for it. It is tried again until it
    /// succeeds. Freeing slots cannot help, since that takes a commit.
    pub fn blocked_by(&self) -> Option<&'static str> {
        let log_is_full = self.commits.wants_ring && self.checkpoints.is_refused();
        self.io.refused().or(log_is_full.then_some("a checkpoint"))
    }

    /// Writes one block, for which there is [`Room`]. Zeros become a hole.
    pub fn write(&mut self, version: VersionId, block: u32, data: Bytes, mark: Mark) {
        assert_eq!(data.len(), BLOCK_BYTES);
        if crate::is_zero(&data) {
            return self.log(Record::Zero { version, blocks: (block..block + 1).into(), mark });
        }
        self.write_to_slot(version, block, data, mark);
    }

    /// The same, but zeros take their space too.
    pub fn write_to_slot(&mut self, version: VersionId, block: u32, data: Bytes, mark: Mark) {
        assert_eq!(data.len(), BLOCK_BYTES);
        let entry = Entry { slot: self.slots.allocate(), checksum: checksum(block, &data) };
        self.commits.add_data(entry.slot, data);
        self.commits.open.client_blocks += usize::from(mark != Mark::Fetched);
        self.log(Record::Put { version, block, entry, mark });
    }

    /// Records a block of which only the checksum is known. It then is like any damaged block: reads
    /// find that it is, and [`Self::repair`] can mend it. There is [`Room`] for it.
    pub fn write_lost(&mut self, version: VersionId, block: u32, checksum: u32) {
        let entry = Entry { slot: self.slots.allocate(), checksum };
        self.commits.open.has_lost_block = true;
        self.log(Record::PutLost { version, block, entry });
    }

    /// Applies a record at once. It is durable once [`Self::durable`] reaches [`Self::ticket`].
    pub fn log(&mut self, record: Record) {
        self.log_lazily(record);
        self.demand_commit();
    }

    /// Something will wait for the open batch, so [`Self::ticket`] covers whatever joins it before
    /// the next poll.
    pub fn demand_commit(&mut self) {
        self.commits.open.urgent = true;
    }

    /// The same for a record that nothing waits for. It rides along with the next commit.
    pub fn log_lazily(&mut self, record: Record) {
        assert!(self.contents.accepts(&record), "{record:?} names a version that it may not");
        if matches!(record, Record::Clear) {
            self.checkpoints.make_way(&mut self.contents);
        }
        self.contents.apply(&record);
        self.commits.open.freed.append(&mut self.contents.freed);
        format::encode(&record, &mut self.commits.open.records);
    }

    /// See [`Record::Branch`].
    pub fn branch(&mut self, from: VersionId) -> VersionId {
        self.log(Record::Branch(from));
        self.contents.newest()
    }

    /// This format keeps every set in memory.
    pub fn park(&mut self, _: VersionId) {}

    /// See [`Record::Excerpt`].
    pub fn excerpt(&mut self, from: VersionId, blocks: BlockSet) -> VersionId {
        self.log(Record::Excerpt { from, blocks });
        self.contents.newest()
    }

    /// Reads entries that [`Self::map`] has now. Later writes do not affect the result, which
    /// comes from [`Self::finished_reads`] in the order of the blocks' numbers.
    pub fn read(&mut self, entries: Vec<(u32, Entry)>) -> ReadId {
        self.reads.start(entries, &self.commits, &mut self.io)
    }

    /// An entry's data, if it is so new that it is still in memory.
    pub fn unwritten_data(&self, entry: Entry) -> Option<Bytes> {
        self.commits.unwritten(entry.slot).cloned()
    }

    /// Rewrites a damaged block in place, which mends every version that has it. It finishes like
    /// a read of nothing. Returns `None` if the data is not that block's, or is no longer needed.
    pub fn repair(&mut self, block: u32, sum: u32, data: Bytes) -> Option<ReadId> {
        let fits = data.len() == BLOCK_BYTES && checksum(block, &data) == sum;
        let entries = self.contents.entries_of(block).filter(|it| fits && it.checksum == sum);
        let slots = BTreeSet::from_iter(entries.map(|it| it.slot));
        (!slots.is_empty()).then(|| {
            let id = self.reads.pin(slots.len());
            for slot in slots {
                let (offset, parts) = (slot.offset(), vec![data.clone()]);
                self.io
                    .submit(Purpose::Repair(id), Op::Write { file: File::Blocks, offset, parts });
            }
            id
        })
    }

    pub fn finished_reads(&mut self) -> Vec<(ReadId, Vec<Block>)> {
        std::mem::take(&mut self.reads.finished)
    }

    pub fn has_finished_reads(&self) -> bool {
        !self.reads.finished.is_empty()
    }

    /// Covers everything logged so far.
    pub fn ticket(&self) -> Ticket {
        self.commits.ticket()
    }

    pub fn durable(&self) -> Ticket {
        self.commits.durable
    }

    /// The last commit that has gone to the disk.
    pub fn closed(&self) -> Ticket {
        self.commits.closed
    }

    /// That commit, for [`Recovered::put_back`](crate::older::Recovered::put_back), if it is so small. It is
    /// there only until it has been written.
    pub fn hand_out(&self, most_bytes: usize) -> Option<(Ticket, Bytes)> {
        self.commits.hand_out(most_bytes)
    }

    /// Names the last durable commit, for [`recover_through`](crate::older::recover_through).
    pub fn durable_commit(&self) -> u64 {
        self.commits.durable_end.hash
    }

    /// Whether this is the same store as `old`, opened again with every commit that was durable there.
    pub fn continues(&self, old: &Store) -> bool {
        self.checkpoints.superblock.store_id == old.checkpoints.superblock.store_id
            && self.commits.durable_end.block >= old.commits.durable_end.block
    }

    pub fn failure(&self) -> Option<&DiskError> {
        self.failure.as_ref()
    }

    /// For how long the disk has had work and completed none of it.
    pub fn stalled_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.commits_moved.min(self.reads_moved))
    }

    /// The process was not running, so the wait so far says nothing about the disk.
    pub fn excuse_stall(&mut self) {
        (self.commits_moved, self.reads_moved) = (Duration::MAX, Duration::MAX);
    }

    /// Everything is durable and vouched for.
    pub fn is_at_rest(&self) -> bool {
        self.commits.is_at_rest() && self.checkpoints.vouch_for(&self.commits) && self.io.is_idle()
    }

    pub fn used_bytes(&self) -> u64 {
        offset_of(self.slots.used)
    }

    /// What the files have room for without growing.
    pub fn spare_bytes(&self) -> u64 {
        offset_of(self.slots.available())
    }

    /// Whether so much data would fit in an emptied store, if its files could take so much more of the
    /// disk. They grow only in whole steps, and the checkpoints take their share.
    pub fn could_hold(&self, bytes: u64, available_bytes: u64) -> bool {
        self.tuning.could_hold(bytes, available_bytes, self.used_bytes() + self.spare_bytes())
    }

    /// What of the length of `blocks` can never hold data: the ring, and [`Set::GivenBack`].
    pub fn overhead_bytes(&self) -> u64 {
        offset_of(self.checkpoints.superblock.first_slot())
            + self.contents.set(Set::GivenBack).len() * BLOCK_BYTES as u64
    }

    pub fn totals(&self) -> Totals {
        let Io { syncs, written_bytes, .. } = self.io;
        Totals { syncs, written_bytes, dumps: self.checkpoints.dumps_made }
    }

    /// Takes the outcome of an operation that [`Self::poll`] returned.
    pub fn complete(&mut self, now: Duration, id: OpId, outcome: Outcome) {
        let (io, tuning) = (&mut self.io, &self.tuning);
        let Some(purpose) = io.complete(now, id, &outcome) else { return };
        match (purpose, outcome) {
            (Purpose::Read { id, indexes }, outcome) => {
                self.reads_moved = now;
                self.reads.complete(id, indexes, &outcome, io);
            }
            _ if self.failure.is_some() => {}
            (Purpose::CommitWrite(ticket), Ok(_)) => {
                self.commits_moved = now;
                self.commits.written(ticket);
            }
            (Purpose::CommitSync(through), Ok(_)) => {
                self.commits_moved = now;
                let next_read = self.reads.next();
                self.commits.synced(
                    through,
                    |commit| self.checkpoints.add(commit),
                    |freed| self.slots.retire(freed, next_read),
                );
            }
            (Purpose::Journal, Ok(_)) => self.checkpoints.update_stepped(io),
            (Purpose::Dump, Ok(_)) => self.checkpoints.frame_written(now, tuning),
            (Purpose::Growth, Ok(_)) => self.space.grew(&mut self.slots, io),
            (Purpose::Refill, Ok(_)) => self.space.refill.filled(),
            (Purpose::Punch, Ok(_)) => self.space.punched(),
            (Purpose::Warm(slots), Ok(_)) => self.space.warmed(slots, &mut self.slots),
            (Purpose::Repair(id), Ok(_)) => {
                self.reads.unpin(id);
                // Only a commit syncs the file, and on an idle volume none might ever come.
                self.commits.open.urgent = true;
            }
            (Purpose::Rewrite, Ok(_)) => {}
            (Purpose::Growth, Err(DiskError::NoSpace)) => {
                self.space.could_not_grow(now, &self.slots)
            }
            (Purpose::Refill, Err(DiskError::NoSpace)) => self.space.refill.found_no_space(now),
            (Purpose::Punch, Err(DiskError::NoSpace)) => self.space.give_back.could_not_punch(now),
            (Purpose::Dump, Err(DiskError::NoSpace)) => {
                self.checkpoints.dump_found_no_space(now, &mut self.contents);
            }
            (Purpose::Journal, Err(DiskError::NoSpace)) => {
                self.checkpoints.update_found_no_space(now);
            }
            (_, Err(error)) => self.failure = Some(error),
        }
        self.slots.reclaim(self.reads.oldest());
    }

    /// Starts whatever can be started, and returns the operations for the disk.
    pub fn poll(&mut self, now: Duration) -> impl Iterator<Item = (OpId, Op)> + '_ {
        self.cold.iter_mut().for_each(|cold| cold.poll(now));
        if self.failure.is_none() {
            self.commits.sync(&mut self.io);
            self.io.poll(now);
            self.slots.reclaim(self.reads.oldest());
            self.contents.tidy();
            self.commits.open.freed.append(&mut self.contents.freed);
            self.give_back(now);
            self.commit(now);
            let (tuning, io) = (&self.tuning, &mut self.io);
            self.checkpoints.poll(now, &mut self.contents, &self.commits, tuning, io);
            self.space.layers = self.contents.layer_sizes();
            self.space.poll(now, &mut self.slots, self.commits.is_busy(), tuning, io);
        }
        let clock = |moved: Duration, waiting| if waiting { moved.min(now) } else { Duration::MAX };
        let committing = self.ticket() > self.durable() || self.space.is_holding_writes();
        self.commits_moved = clock(self.commits_moved, committing);
        self.reads_moved = clock(self.reads_moved, !self.reads.is_idle());
        self.io.ready.drain(..)
    }

    /// The part of [`Self::poll`] that a commit under way may be waiting for: its sync, once it is
    /// written. This closes no batch, so it may come between records that must survive together.
    pub fn start_sync(&mut self) -> impl Iterator<Item = (OpId, Op)> + '_ {
        if self.failure.is_none() {
            self.commits.sync(&mut self.io);
        }
        self.io.ready.drain(..)
    }

    fn give_back(&mut self, now: Duration) {
        let (given, failing) =
            (self.contents.set(Set::GivenBack).len(), self.checkpoints.is_refused());
        if let Some(record) =
            self.space.give_back.begin(&mut self.slots, given, failing, &self.tuning)
        {
            self.log(record);
            self.space.give_back.commit = self.ticket();
        }
        self.space.give_back.poll(now, self.commits.durable, &mut self.io);
    }

    /// Closes the open batch if it is due and the ring has room. One that somebody waits for is due
    /// as soon as the disk can take it. Any other only vouches or frees slots, and waits for a
    /// lull.
    fn commit(&mut self, now: Duration) {
        let commits = &mut self.commits;
        let due = if commits.open.urgent {
            let may_overlap = commits.open.client_blocks >= self.tuning.overlap_blocks;
            commits.in_flight() <= usize::from(may_overlap) && !commits.is_writing()
        } else {
            let slots_are_wanted = self.space.wanted > 0 && commits.holds_freed_slots();
            commits.in_flight() == 0
                && commits.has_loose_ends()
                && (slots_are_wanted || now >= self.last_commit + self.tuning.idle_commit_after)
        };
        if !due {
            return;
        }
        let superblock = &self.checkpoints.superblock;
        let (needed, free) = commits.ring_space(superblock);
        commits.wants_ring = needed > free;
        self.last_commit = now;
        if needed <= free {
            commits.close(superblock, &mut self.io);
            self.contents.replaced = 0;
        } else if needed > u64::from(superblock.ring_blocks) {
            self.failure = Some(DiskError::Io("a commit is larger than the ring".into()));
        }
    }

    /// When [`Self::poll`] next has work that no completion will announce.
    pub fn deadline(&self) -> Option<Duration> {
        let load = self.cold.as_ref().and_then(Cold::deadline);
        if self.failure.is_some() {
            return load;
        }
        let idle_commit = (self.commits.in_flight() == 0 && self.commits.has_loose_ends())
            .then(|| self.last_commit + self.tuning.idle_commit_after);
        let has_chores = self.contents.can_tidy() || self.slots.can_reclaim(self.reads.oldest());
        let at_once = (has_chores || self.has_finished_reads()).then_some(Duration::ZERO);
        [
            idle_commit,
            at_once,
            load,
            self.checkpoints.deadline(),
            self.space.deadline(),
            self.io.deadline(),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}
