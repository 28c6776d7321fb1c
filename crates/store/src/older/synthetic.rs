//! For benchmarks: the map of a large, aged store, without the terabytes of data.
//!
//! Every entry is real, but its slot is a hole in `blocks` and its checksum is that of zeros, so
//! reads succeed. Neighbours' slots lie far apart. [`fill`] spreads blocks evenly over a new store,
//! without ever holding the map in memory. A [`Forgery`] adds chosen blocks to any version.

use bytes::Bytes;

use crate::disk::{Disk, File, Op};
use crate::format::{self, Checkpoint, Part, Position, Superblock};
use crate::older::block_map::BlockMap;
use crate::older::contents::Head;
use crate::older::{Contents, Entry, Recovered};
use crate::opening::run_all;
use crate::{
    BLOCK_BYTES, BlockSet, Mark, OpenError, Record, Set, SetOp, Slot, Tuning, VersionId, checksum,
    offset_of, zeros,
};

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub blocks: u32,
    /// All of them count as written alone.
    pub changed: bool,
    /// The journal is this much shorter than the length at which a dump is due.
    pub journal_room_bytes: u64,
}

/// Primes above any count of blocks, so that multiplying by one shuffles `0..count`.
const SHUFFLES: [u64; 2] = [11_400_714_819_323_198_549, 14_029_467_366_897_019_727];

#[expect(clippy::cast_possible_truncation, reason = "it is below `count`")]
fn shuffled(index: u32, count: u32, by: u64) -> u32 {
    (u64::from(index) * (by % u64::from(count)) % u64::from(count)) as u32
}

/// The volume's `index`th mapped block, in rising order, and its first slot.
struct Layout {
    volume: VersionId,
    blocks: u32,
    volume_blocks: u64,
    first_slot: u32,
    checksum_of_zeros: u32,
}

#[expect(clippy::cast_possible_truncation, reason = "each result is below a count of blocks")]
impl Layout {
    fn block(&self, index: u32) -> u32 {
        let start = |index: u64| index * self.volume_blocks / u64::from(self.blocks);
        let (from, to) = (start(index.into()), start(u64::from(index) + 1));
        (from + (u64::from(index).wrapping_mul(SHUFFLES[0]) >> 32) % (to - from)) as u32
    }

    fn slot(&self, index: u32) -> u32 {
        self.first_slot + shuffled(index, self.blocks, SHUFFLES[0])
    }

    fn entry(&self, block: u32, slot: u32) -> Entry {
        Entry { slot: Slot::at(slot), checksum: self.checksum_of_zeros ^ block }
    }
}

/// Gives this shape to a stopped store that was never written to. Its notes stay as they are.
pub fn fill(disk: &mut dyn Disk, shape: Shape, tuning: &Tuning) -> Result<(), OpenError> {
    let Recovered { mut contents, superblock, end, .. } = crate::older::recover(disk)?;
    assert!(
        contents.slots_in(contents.volume(), crate::older::contents::ALL_BLOCKS).is_empty(),
        "the store holds data"
    );
    assert!((1..=superblock.volume_blocks).contains(&shape.blocks));
    let layout = Layout {
        volume: contents.volume(),
        blocks: shape.blocks,
        volume_blocks: superblock.volume_blocks.into(),
        first_slot: superblock.first_slot(),
        checksum_of_zeros: checksum(0, &[0; BLOCK_BYTES]),
    };
    let offset = offset_of(layout.first_slot + shape.blocks);
    disk.run(Op::Write { file: File::Blocks, offset, parts: zeros(1).collect() })?;

    let mut out = Output::begin(disk, superblock, end, contents.begin_dump().0)?;
    write_dump(&mut out, &layout, shape, tuning)?;
    out.checkpoint.dump_bytes = out.checkpoint.bytes;
    write_journal(&mut out, &layout, shape, tuning)?;
    out.finish()
}

/// The store's next checkpoint.
struct Output<'a> {
    disk: &'a mut dyn Disk,
    superblock: Superblock,
    checkpoint: Checkpoint,
    body: Vec<u8>,
}

impl Output<'_> {
    fn begin(
        disk: &mut dyn Disk,
        superblock: Superblock,
        through: Position,
        head: Head,
    ) -> Result<Output<'_>, OpenError> {
        let number = superblock.checkpoint.number + 1;
        let checkpoint = Checkpoint { number, through, ..Checkpoint::default() };
        let mut out = Output { disk, superblock, checkpoint, body: Vec::new() };
        out.frame(&Part::Head(head))?;
        Ok(out)
    }

    fn frame(&mut self, part: &Part) -> Result<(), OpenError> {
        self.disk.run(self.checkpoint.append(self.superblock.store_id, part, &self.body))?;
        self.body.clear();
        Ok(())
    }

    fn union(&mut self, set: Set, blocks: BlockSet) -> Result<(), OpenError> {
        format::encode(&Record::Edit { set, op: SetOp::Union, blocks }, &mut self.body);
        self.frame(&Part::Records)
    }

    fn leaves(
        &mut self,
        layer: Option<VersionId>,
        map: &mut BlockMap,
        tuning: &Tuning,
    ) -> Result<(), OpenError> {
        map.begin_scan();
        while map.is_scanning() {
            map.scan_leaves(tuning.dump_frame_bytes, &mut self.body);
            self.frame(&Part::Leaves(layer))?;
        }
        Ok(())
    }

    fn finish(self) -> Result<(), OpenError> {
        let Output { disk, mut superblock, checkpoint, .. } = self;
        (superblock.checkpoint, superblock.synced) = (checkpoint, checkpoint.through.block);
        disk.run(Op::Sync { file: checkpoint.file() })?;
        run_all(disk, superblock.rewrite())
    }
}

fn write_dump(
    out: &mut Output,
    layout: &Layout,
    shape: Shape,
    tuning: &Tuning,
) -> Result<(), OpenError> {
    let mut indexes = (0..shape.blocks).map(|index| (layout.block(index), index)).peekable();
    while let Some(&(first, _)) = indexes.peek() {
        let (mut map, mut blocks) = (BlockMap::default(), BlockSet::new());
        let in_chunk = |&(block, _): &_| block / crate::CHUNK_BLOCKS == first / crate::CHUNK_BLOCKS;
        while let Some((block, index)) = indexes.next_if(in_chunk) {
            map.set(block, Some(layout.entry(block, layout.slot(index))));
            if shape.changed {
                blocks.insert(block);
            }
        }
        out.leaves(None, &mut map, tuning)?;
        out.union(Set::Changed(layout.volume), blocks.clone())?;
        out.union(Set::Unsent, blocks)?;
    }
    Ok(())
}

/// Overwrites scattered blocks, each into the slot that the one before it left.
fn write_journal(
    out: &mut Output,
    layout: &Layout,
    shape: Shape,
    tuning: &Tuning,
) -> Result<(), OpenError> {
    const FRAME_BYTES: usize = 63 << 10;
    let bytes = out.checkpoint.journal_limit(tuning).saturating_sub(shape.journal_room_bytes);
    let mark = if shape.changed { Mark::Alone } else { Mark::Fetched };
    let mut free_slot = layout.first_slot + shape.blocks;
    for index in (0..shape.blocks).map(|turn| shuffled(turn, shape.blocks, SHUFFLES[1])) {
        if out.checkpoint.bytes >= out.checkpoint.dump_bytes + bytes {
            break;
        }
        let block = layout.block(index);
        let entry = layout.entry(block, std::mem::replace(&mut free_slot, layout.slot(index)));
        format::encode(&Record::Put { version: layout.volume, block, entry, mark }, &mut out.body);
        if out.body.len() >= FRAME_BYTES {
            out.frame(&Part::Records)?;
        }
    }
    Ok(())
}

/// A stopped store with any number of versions, to which synthetic writes are added.
///
/// Its notes stay as they are. So if two nodes' stores are given the same writes, in versions that
/// their notes say are equal, the pair is as consistent as it was: to its history, one of the writes
/// that it counts was merely a very large one.
pub struct Forgery<'a> {
    disk: &'a mut dyn Disk,
    store: Recovered,
    /// Where `blocks` ends.
    end: u32,
}

/// Who sees a run of synthetic writes.
#[derive(Clone, Copy, Debug)]
pub enum SeenBy {
    /// Every version. None may have written those blocks yet.
    All,
    Only(VersionId, Mark),
}

impl Forgery<'_> {
    pub fn open(disk: &mut dyn Disk) -> Result<Forgery<'_>, OpenError> {
        let store = crate::older::recover(disk)?;
        let end = disk.length(File::Blocks)? / BLOCK_BYTES as u64;
        Ok(Forgery { disk, store, end: end.try_into().map_err(|_| OpenError::Size)? })
    }

    pub fn contents(&self) -> &Contents {
        &self.store.contents
    }

    /// Gives each block a slot of its own. That is a hole, unless `data` has something to put there.
    /// It is quickest for blocks in rising order.
    pub fn write(
        &mut self,
        seen_by: SeenBy,
        blocks: &[u32],
        data: impl Fn(u32) -> Option<Bytes>,
    ) -> Result<(), OpenError> {
        let count = u32::try_from(blocks.len()).map_err(|_| OpenError::Size)?;
        let first_slot = self.end;
        self.end = first_slot.checked_add(count + 1).ok_or(OpenError::Size)?;
        let (file, offset) = (File::Blocks, offset_of(self.end - 1));
        self.disk.run(Op::Write { file, offset, parts: zeros(1).collect() })?;
        let checksum_of_zeros = checksum(0, &[0; BLOCK_BYTES]);
        for (index, &block) in (0..).zip(blocks) {
            let slot = Slot::at(first_slot + shuffled(index, count, SHUFFLES[0]));
            let mut entry = Entry { slot, checksum: checksum_of_zeros ^ block };
            if let Some(data) = data(block) {
                entry.checksum = checksum(block, &data);
                self.disk.run(Op::Write { file, offset: slot.offset(), parts: vec![data] })?;
            }
            let contents = &mut self.store.contents;
            match seen_by {
                SeenBy::All => assert!(contents.home_mut().set(block, Some(entry)).is_none()),
                SeenBy::Only(version, mark) => {
                    contents.apply(&Record::Put { version, block, entry, mark });
                }
            }
        }
        Ok(())
    }

    /// These blocks count as written alone, with what they hold now.
    pub fn mark_alone(&mut self, blocks: &BlockSet) {
        for set in [Set::Changed(self.contents().volume()), Set::Unsent] {
            self.store.contents.apply(&Record::Edit {
                set,
                op: SetOp::Union,
                blocks: blocks.clone(),
            });
        }
    }

    /// Writes all of it as a dump.
    pub fn save(self, tuning: &Tuning) -> Result<(), OpenError> {
        let Recovered { mut contents, superblock, end, .. } = self.store;
        let (head, layers, sets) = contents.begin_dump();
        let mut out = Output::begin(self.disk, superblock, end, head)?;
        for (set, mut left) in sets {
            while !left.is_empty() {
                out.union(set, left.take_front(tuning.dump_frame_bytes as u64 / 2))?;
            }
        }
        for (version, mut layer) in layers {
            out.leaves(Some(version), &mut layer, tuning)?;
        }
        out.leaves(None, contents.home_mut(), tuning)?;
        out.checkpoint.dump_bytes = out.checkpoint.bytes;
        out.finish()
    }
}
