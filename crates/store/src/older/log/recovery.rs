//! Creating a store, and reading one back after a stop or a crash.
//!
//! | What is wrong | Vouched for as synced | Not vouched for |
//! |---|---|---|
//! | One block of a frame | Made again from the parity, and reported | Made again |
//! | More of a commit's frame | Refuse to open | A torn tail: dropped with all after it |
//! | A commit's data | Found when read, and repaired | A torn tail, unless [`recover_through`] knows better |
//! | More of a checkpoint's, or both superblocks | Refuse to open | (never named until synced) |

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::disk::{Disk, File, Op};
use crate::format::{
    self, Checkpoint, CommitHead, OLDEST_VERSION, Part, Position, RING_START, Superblock, VERSION,
};
use crate::older::block_map::Tables;
use crate::older::slots::read::read_now;
use crate::older::slots::refill::Refill;
use crate::older::slots::{Slots, check, space};
use crate::older::{Block, Contents, MAX_VOLUME_BYTES, Store};
use crate::opening::{Mend, OpenError, read_around, read_checkpoint, read_superblock, run_all};
use crate::{BLOCK_BYTES, NoteKey, Patch, Record, Set, Tuning, offset_of, zeros};

/// Formats three empty files as a volume of zeros, with one note.
pub fn create(
    disk: &mut dyn Disk,
    volume_bytes: u64,
    note: (NoteKey, Bytes),
    tuning: &Tuning,
    store_id: u64,
) -> Result<(), OpenError> {
    if !(1..=MAX_VOLUME_BYTES).contains(&volume_bytes)
        || !volume_bytes.is_multiple_of(BLOCK_BYTES as u64)
    {
        return Err(OpenError::Size);
    }
    let volume_blocks =
        u32::try_from(volume_bytes / BLOCK_BYTES as u64).map_err(|_| OpenError::Size)?;
    let ring_blocks = tuning.ring_blocks;
    let parts = zeros((RING_START + ring_blocks) as usize).collect();
    disk.run(Op::Write { file: File::Blocks, offset: 0, parts })?;

    let mut contents = Contents::default();
    contents.apply(&Record::Note { key: note.0, bytes: note.1 });
    let mut checkpoint = Checkpoint::default();
    disk.run(checkpoint.append(store_id, &Part::Head(contents.begin_dump().0), &[]))?;
    checkpoint.dump_bytes = checkpoint.bytes;
    for file in [File::CheckpointA, File::CheckpointB] {
        let bytes = space::checkpoint_bytes(RING_START + ring_blocks, tuning);
        disk.run(Op::Reserve { file, offset: 0, bytes })?;
        disk.run(Op::Sync { file })?;
    }
    let mut superblock = Superblock {
        version: VERSION,
        store_id,
        volume_blocks,
        ring_blocks,
        revision: 0,
        checkpoint,
        synced: 0,
    };
    run_all(disk, superblock.rewrite())
}

/// A store as it was found. Nothing has been written to it yet.
pub struct Recovered {
    pub contents: Contents,
    /// Commits replayed from the ring, and those dropped from its end.
    pub commits: u64,
    pub torn_commits: u64,
    /// Commits that [`Self::put_back`] has taken in, and their blocks.
    pub put_back: u64,
    pub patch: Patch,
    pub(crate) superblock: Superblock,
    /// The copy that it was read from.
    good_copy: u32,
    pub(crate) end: Position,
    unjournaled: Vec<u8>,
    mends: Vec<Mend>,
    /// Blocks of the last commits that lack their data. Those commits are kept all the same.
    pub damaged: Vec<Block>,
    /// Whether the other copy of the superblock is damaged.
    lacks_superblock: bool,
    /// The files may be copies, which [`Self::start`] reads in full before it believes them.
    pub is_copied: bool,
}

/// What a start found wrong, and did not refuse.
#[derive(Default)]
pub struct Flaws {
    /// Blocks of the superblocks, the ring and the checkpoint, and how many of them are sound again.
    pub damaged_metadata: u64,
    pub mended_metadata: u64,
    /// Blocks that do not have their data, and that no version was known to have lost.
    pub data: Vec<Block>,
}

pub fn recover(disk: &mut dyn Disk) -> Result<Recovered, OpenError> {
    recover_through(disk, None)
}

/// `durable` is what [`Store::durable_commit`] once said. If the ring has that commit, then no data
/// up to there is torn, and what is wrong with it costs only those blocks.
pub fn recover_through(disk: &mut dyn Disk, durable: Option<u64>) -> Result<Recovered, OpenError> {
    let (superblock, good_copy, lacks_superblock) =
        read_superblock(disk, OLDEST_VERSION..=VERSION)?;
    let mut mends = Vec::new();
    let contents = read_contents(disk, &superblock, &mut mends)?;
    let end = superblock.checkpoint.through;
    let mut recovered = Recovered {
        contents,
        commits: 0,
        torn_commits: 0,
        put_back: 0,
        patch: Patch::default(),
        superblock,
        good_copy,
        end,
        unjournaled: Vec::new(),
        mends,
        damaged: Vec::new(),
        lacks_superblock,
        is_copied: false,
    };
    recovered.replay_ring(disk, durable)?;
    recovered.contents.finish_recovery();
    Ok(recovered)
}

impl Recovered {
    pub fn volume_blocks(&self) -> u32 {
        self.superblock.volume_blocks
    }

    pub fn start(mut self, disk: &mut dyn Disk, tuning: Tuning) -> Result<Store, OpenError> {
        let end =
            u32::try_from(disk.length(File::Blocks)? / BLOCK_BYTES as u64).unwrap_or(u32::MAX);
        let slots = Slots::rebuild(&self.contents, self.superblock.first_slot()..end);
        let mut slots = slots.ok_or(OpenError::Damaged("map"))?;
        if slots.end() > end {
            // A backup from just before the last commit's sync lacks the growth of the file too. If
            // that commit is kept, its blocks there are damaged like any of its others.
            let spared = self.damaged.iter().map(|block| block.entry);
            let spared = spared.chain(self.contents.lost_entries()).map(|entry| entry.slot.index());
            let spared = BTreeSet::from_iter(spared.chain(self.patch.0.keys().copied()));
            let lacks_commit = !self.damaged.is_empty() || self.put_back > 0;
            // Otherwise its history would say that this disk has every write.
            if !lacks_commit || !slots.used_from(end).all(|slot| spared.contains(&slot)) {
                return Err(OpenError::CutShort);
            }
            let (offset, bytes) = (offset_of(end), offset_of(slots.end() - end));
            disk.run(Op::Reserve { file: File::Blocks, offset, bytes })?;
        }
        self.patch.write(disk)?;
        self.mends.retain(|it| self.patch.at(it.file, it.offset).is_none());
        let mut data = check::missing_data(disk, &self.contents, &slots, self.is_copied)?;
        data.append(&mut self.damaged);
        slots.leave_out(self.contents.set(Set::GivenBack));
        let refill = Refill::of(disk, self.superblock.first_slot(), &slots);
        let checkpoint_bytes = disk.length(File::CheckpointA)?.min(disk.length(File::CheckpointB)?);
        let [damaged_metadata, mended_metadata] =
            Mend::make_all(self.mends, disk).map(|it| it + u64::from(self.lacks_superblock));
        let flaws = Flaws { damaged_metadata, mended_metadata, data };
        // A killed process may have left intact commits unsynced. They count from now on, and
        // must be vouched for before any slot that they freed is reused.
        disk.run(Op::Sync { file: File::Blocks })?;
        (self.superblock.synced, self.superblock.version) = (self.end.block, VERSION);
        run_all(disk, self.superblock.rewrite_sparing(self.good_copy))?;
        let Recovered { contents, superblock, end, unjournaled, .. } = self;
        let mut store = Store::new(tuning, contents, slots, superblock, end, unjournaled, flaws);
        (store.space.found_bytes, store.space.refill) = (checkpoint_bytes, refill);
        Ok(store)
    }

    pub(super) fn replay_ring(
        &mut self,
        disk: &mut dyn Disk,
        durable: Option<u64>,
    ) -> Result<(), OpenError> {
        let Superblock { store_id, ring_blocks, volume_blocks, mut synced, .. } = self.superblock;
        let bytes = ring_blocks as usize * BLOCK_BYTES;
        let (ring, unreadable) = read_around(disk, File::Blocks, offset_of(RING_START), bytes)?;
        // Twice over, so that a frame which wraps is in one piece.
        let ring = Bytes::from([&ring[..], &ring[..]].concat());
        let place = |block: u64| u32::try_from(block % u64::from(ring_blocks)).expect("it fits");
        let from = |block| ring.slice(place(block) as usize * BLOCK_BYTES..).slice(..bytes);
        let commit_in = |frame: Bytes| {
            let (head, body, hash) = format::unframe::<CommitHead>(store_id, &frame)?;
            let blocks = format::frame_bytes(&frame)? / BLOCK_BYTES;
            Some((head, frame.slice_ref(body), hash, blocks as u64))
        };
        let commit_at = |block| commit_in(from(block));
        // Any intact commit can vouch, even one beyond a gap: that is how a gap is told from a
        // tail.
        let (mut intact, mut durable_until) = (self.commits, 0);
        for (head, _, hash, _) in (0..ring_blocks.into()).filter_map(commit_at) {
            synced = synced.max(head.synced);
            if durable == Some(hash) {
                durable_until = head.start.block.saturating_add(1);
            }
            intact += u64::from(head.start.block >= self.end.block);
        }
        let limit = self.end.block + u64::from(ring_blocks);
        loop {
            let is_next = |frame: &[u8]| {
                format::unframe::<CommitHead>(store_id, frame)
                    .is_some_and(|it| it.0.start == self.end)
            };
            let found = from(self.end.block);
            let mut frame = found.clone();
            if !is_next(&frame) {
                let Some(mended) = format::mend(&frame, is_next) else {
                    // A commit that cannot be read must not pass for a torn one. With parity, that
                    // takes two bad blocks.
                    let in_doubt = unreadable.len() > 1;
                    let at = place(self.end.block) as usize * BLOCK_BYTES;
                    let claimed = format::frame_bytes(&frame).unwrap_or(BLOCK_BYTES);
                    let is_in_it = |(bad, _): &&_| (bad + bytes - at) % bytes < claimed;
                    match unreadable.iter().find(is_in_it).filter(|_| in_doubt) {
                        Some((_, error)) => return Err(error.clone().into()),
                        None => break,
                    }
                };
                frame = mended;
                intact += 1;
            }
            let (_, body, hash, blocks) = commit_in(frame.clone()).expect("it was just seen");
            if self.end.block + blocks > limit {
                break;
            }
            let records: Option<Vec<_>> = records(&body, volume_blocks).collect();
            let records = records.ok_or(OpenError::Damaged("commit log"))?;
            let is_durable = self.end.block < durable_until || durable == Some(hash);
            if self.end.block >= synced {
                let (damaged, may_be_torn) = damaged_data(disk, &records);
                if may_be_torn && !is_durable {
                    break;
                }
                self.damaged.extend(damaged.into_iter().filter(|_| is_durable));
            }
            replay(&mut self.contents, &records).ok_or(OpenError::Damaged("commit log"))?;
            self.unjournaled.extend_from_slice(&body);
            for (at, block) in format::flaws(&found, &frame) {
                let offset =
                    offset_of(RING_START + place(self.end.block + (at / BLOCK_BYTES) as u64));
                let is_damage = self.end.block < synced || is_durable;
                self.mends.push(Mend { file: File::Blocks, offset, block, is_damage });
            }
            self.end = Position { block: self.end.block + blocks, hash };
            self.commits += 1;
        }
        // Writing to a bad sector has the disk replace it.
        for (at, _) in unreadable {
            let (file, offset) = (File::Blocks, offset_of(RING_START) + at as u64);
            match self.mends.iter_mut().find(|it| (it.file, it.offset) == (file, offset)) {
                Some(mend) => mend.is_damage = true,
                None => self.mends.extend(zeros(1).map(|block| Mend {
                    file,
                    offset,
                    block,
                    is_damage: true,
                })),
            }
        }
        self.torn_commits = intact.saturating_sub(self.commits);
        if self.end.block < synced { Err(OpenError::Damaged("commit log")) } else { Ok(()) }
    }
}

fn read_contents(
    disk: &mut dyn Disk,
    superblock: &Superblock,
    mends: &mut Vec<Mend>,
) -> Result<Contents, OpenError> {
    const DAMAGED: OpenError = OpenError::Damaged("checkpoint");
    // A thread for each GiB, since below that they would save a second at most.
    let mut tables = Tables::made_by((superblock.checkpoint.dump_bytes >> 30).min(4));
    let mut contents = None;
    read_checkpoint(disk, superblock, mends, |payload| {
        let (part, body) = postcard::take_from_bytes(payload).map_err(|_| DAMAGED)?;
        load(&mut contents, part, body, superblock.volume_blocks, &mut tables).ok_or(DAMAGED)
    })?;
    contents.ok_or(DAMAGED)
}

fn load(
    contents: &mut Option<Contents>,
    part: Part,
    mut body: &[u8],
    volume_blocks: u32,
    tables: &mut Tables,
) -> Option<()> {
    match part {
        Part::Head(head) if !head.is_sound(volume_blocks) => return None,
        Part::Head(head) => *contents = Some(Contents::from_head(head)),
        Part::Leaves(version) => {
            let contents = contents.as_mut()?;
            let map = match version {
                Some(version) => contents.layer_mut(version)?,
                None => contents.home_mut(),
            };
            while !body.is_empty() {
                let ((index, leaf), rest) = postcard::take_from_bytes(body).ok()?;
                map.load_leaf(index, leaf, volume_blocks, tables).then_some(())?;
                body = rest;
            }
        }
        Part::Records => {
            let contents = contents.as_mut()?;
            let mut records = records(body, volume_blocks).peekable();
            while records.peek().is_some() {
                replay(contents, &records.by_ref().take(64).collect::<Option<Vec<_>>>()?)?;
            }
            contents.forget_freed();
        }
    }
    Some(())
}

/// Nearly all the time goes on cache misses. In a loop of mere lookups, many overlap.
fn replay(contents: &mut Contents, records: &[Record]) -> Option<()> {
    for record in records {
        if let &Record::Put { version, block, .. } = record {
            std::hint::black_box(contents.entry(version, block));
        }
    }
    records.iter().try_for_each(|record| contents.accepts(record).then(|| contents.apply(record)))
}

/// Yields `None` for a record that cannot be decoded, or that no store would have logged.
fn records(mut body: &[u8], volume_blocks: u32) -> impl Iterator<Item = Option<Record>> {
    std::iter::from_fn(move || {
        (!body.is_empty()).then(|| {
            let (record, rest) = postcard::take_from_bytes(std::mem::take(&mut body)).ok()?;
            body = rest;
            let is_sound = match &record {
                Record::Put { block, .. } | Record::PutLost { block, .. } => *block < volume_blocks,
                Record::Edit { set: Set::GivenBack, blocks, .. } => blocks.last() < Some(u32::MAX),
                Record::Zero { blocks, .. }
                | Record::Share { blocks, .. }
                | Record::Edit { blocks, .. }
                | Record::Excerpt { blocks, .. } => {
                    blocks.last().is_none_or(|last| last < volume_blocks)
                }
                Record::ShrinkWithin { blocks, .. } => {
                    blocks.start <= blocks.end && blocks.end <= volume_blocks
                }
                _ => true,
            };
            is_sound.then_some(record)
        })
    })
}

/// The blocks that lack their data, and whether a torn write could have done that.
fn damaged_data(disk: &mut dyn Disk, records: &[Record]) -> (Vec<Block>, bool) {
    let entries = records.iter().filter_map(|record| match *record {
        Record::Put { block, entry, .. } => Some((block, entry)),
        _ => None,
    });
    // Such a slot is never written, but the sync would have covered the file's length.
    let length = disk.length(File::Blocks).unwrap_or(u64::MAX);
    let is_beyond =
        |it: &Record| matches!(it, Record::PutLost { entry, .. } if entry.slot.offset() >= length);
    // A block that the disk cannot read says nothing of the commit, which may well have been
    // acknowledged. It is damaged, like any other.
    let (mut blocks, unreadable) = read_now(disk, entries.collect());
    blocks.retain(|block| block.data.is_none());
    let may_be_torn = blocks.len() > unreadable || records.iter().any(is_beyond);
    (blocks, may_be_torn)
}
