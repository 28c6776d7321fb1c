//! Reading an older store back, after a stop or a crash.
//!
//! | What is wrong | Vouched for as synced | Not vouched for |
//! |---|---|---|
//! | One block of a frame | Made again from the parity, and reported | Made again |
//! | More of a commit's frame | Refuse to open | A torn tail: dropped with all after it |
//! | A commit's data | Found when read, and repaired | A torn tail, unless [`recover_through`] knows better |
//! | More of a checkpoint's, or both superblocks | Refuse to open | (never named until synced) |

use std::collections::BTreeSet;
use std::ops::Range;

use bytes::Bytes;
use serde::Deserialize;

use super::block_map::Tables;
use super::contents::{Contents, Head};
use super::slots::{Slots, check};
use crate::disk::{Disk, File, Op};
use crate::entry::{Source, narrow};
use crate::format::{self, CommitHead, Position, RING_START, Superblock};
use crate::opening::{Mend, OpenError, read_around, read_checkpoint, read_superblock, run_all};
use crate::{
    BLOCK_BYTES, Block, BlockSet, NoteKey, Record, Scratch, Set, VersionId, offset_of, zeros,
};

/// A frame of a checkpoint.
#[derive(Deserialize)]
enum Part {
    Head(Head),
    /// Followed by `(index, bytes)` for each leaf of a version's layer, or else of the home.
    Leaves(Option<VersionId>),
    /// Followed by records: a dump's sets, or the journal.
    Records,
}

/// A store as it was found. Nothing has been written to it yet.
pub struct Recovered {
    pub(crate) contents: Contents,
    /// Commits replayed from the ring, and those dropped from its end.
    pub(crate) commits: u64,
    pub(crate) torn_commits: u64,
    /// Each commit that [`Self::put_back`] has taken in, as blocks of the file `blocks`, its frame last.
    pub(crate) unwritten: Vec<Vec<(u32, Bytes)>>,
    pub(crate) superblock: Superblock,
    /// The copy that it was read from, and whether the other is damaged.
    pub(crate) good_copy: u32,
    pub(crate) lacks_superblock: bool,
    pub(crate) end: Position,
    pub(crate) mends: Vec<Mend>,
    /// Blocks that lack their data. Their commits are kept all the same.
    pub(crate) damaged: Vec<Block>,
    /// The files may be copies, which are read in full before they are converted.
    pub is_copied: bool,
}

/// Whether the disk's store is of such a format. It reads only the superblocks.
pub fn is_on(disk: &mut dyn Disk) -> Result<bool, OpenError> {
    Ok(read_superblock(disk)?.0.is_older())
}

/// `durable` is what [`Store::durable_commit`](crate::Store::durable_commit) once said. If the ring has that commit, then no data
/// up to there is torn, and what is wrong with it costs only those blocks.
pub fn recover_through(disk: &mut dyn Disk, durable: Option<u64>) -> Result<Recovered, OpenError> {
    let (superblock, good_copy, lacks_superblock) = read_superblock(disk)?;
    if !superblock.is_older() {
        return Err(OpenError::Version(superblock.version));
    }
    let mut mends = Vec::new();
    let contents = read_contents(disk, &superblock, &mut mends)?;
    let end = superblock.checkpoint.through;
    let mut recovered = Recovered {
        contents,
        commits: 0,
        torn_commits: 0,
        unwritten: Vec::new(),
        superblock,
        good_copy,
        end,
        mends,
        damaged: Vec::new(),
        lacks_superblock,
        is_copied: false,
    };
    recovered.replay_ring(disk, durable)?;
    recovered.contents.fold();
    Ok(recovered)
}

impl Recovered {
    pub fn volume_blocks(&self) -> u32 {
        self.superblock.volume_blocks
    }

    /// Empty if there is none.
    pub fn note(&self, key: NoteKey) -> &[u8] {
        self.contents.note(key)
    }

    /// Refuses a store that no node may run on. Returns the blocks that `blocks` must have beside its
    /// superblocks, and those of them that no version uses.
    pub(crate) fn check(
        &mut self,
        disk: &mut dyn Disk,
    ) -> Result<(Range<u32>, BlockSet), OpenError> {
        let end = narrow(disk.length(File::Blocks)? / BLOCK_BYTES as u64);
        let slots = Slots::of(&self.contents, self.superblock.first_slot()..end);
        let slots = slots.ok_or(OpenError::Damaged("map"))?;
        if slots.end() > end {
            // A backup from just before the last commit's sync lacks the growth of the file too. If
            // that commit is kept, its blocks there are damaged like any of its others.
            let damaged = self.damaged.iter().filter_map(|it| match it.entry.source {
                Source::Disk(address) => Some(address.block),
                _ => None,
            });
            let lost = self.contents.lost_entries().map(|entry| entry.slot.index());
            let unwritten = self.unwritten.iter().flatten().map(|it| it.0);
            let spared = BTreeSet::from_iter(damaged.chain(lost).chain(unwritten));
            let lacks_commit = !(self.damaged.is_empty() && self.unwritten.is_empty());
            // Otherwise its history would say that this disk has every write.
            if !lacks_commit || !slots.used_from(end).all(|slot| spared.contains(&slot)) {
                return Err(OpenError::CutShort);
            }
        }
        let mut patch = self.patch(disk)?;
        let missing =
            check::missing_data(&mut patch.over(disk), &self.contents, &slots, self.is_copied)?;
        self.damaged.extend(missing);
        let file = RING_START..end.max(slots.end());
        Ok((file.clone(), slots.unused_in(file)))
    }

    /// Writes the commits that were put back, strictly in order. A frame vouches for those before it,
    /// and if the memo knows it to be durable, for its own data too.
    pub(crate) fn write_back(&self, disk: &mut dyn Disk) -> Result<(), OpenError> {
        let file = File::Blocks;
        let write = |(block, data): &(u32, Bytes)| Op::WriteDurably {
            file,
            offset: offset_of(*block),
            parts: vec![data.clone()],
        };
        // A restore may have left the earlier commits in the cache.
        disk.run(Op::Sync { file })?;
        run_all(disk, self.unwritten.iter().flatten().map(write))
    }

    /// The same in memory.
    pub(super) fn patch(&self, disk: &mut dyn Disk) -> Result<Scratch, OpenError> {
        let mut patch = Scratch::default();
        self.write_back(&mut patch.over(disk))?;
        Ok(patch)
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
    read_checkpoint(disk, &mut superblock.clone(), mends, |payload| {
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
    let (blocks, unreadable) = check::without_data(disk, entries);
    let may_be_torn = blocks.len() > unreadable || records.iter().any(is_beyond);
    (blocks, may_be_torn)
}
