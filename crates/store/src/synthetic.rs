//! For benchmarks: the map of a large, aged store, without the terabytes of data.
//!
//! Every entry is real, but its slot is a hole in `blocks` and its checksum is that of zeros, so
//! reads succeed. Blocks are spread evenly over the volume, and neighbours' slots lie far apart.

use crate::block_map::BlockMap;
use crate::disk::{Disk, File, Op};
use crate::format::{self, Checkpoint, Part};
use crate::log::recovery::run_all;
use crate::{
    BLOCK_BYTES, BlockSet, Entry, Mark, OpenError, Record, Recovered, Set, SetOp, Slot, Tuning,
    VersionId, checksum, offset_of, zeros,
};

#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub blocks: u32,
    /// All of them count as written alone.
    pub changed: bool,
    /// The journal is this much shorter than the length at which a snapshot is due.
    pub journal_room_bytes: u64,
}

/// Primes above any count of blocks, so that multiplying by one shuffles `0..count`.
const SHUFFLES: [u64; 2] = [11_400_714_819_323_198_549, 14_029_467_366_897_019_727];

/// The volume's `index`th mapped block, in rising order, and its first slot.
struct Layout {
    volume: VersionId,
    blocks: u64,
    volume_blocks: u64,
    first_slot: u32,
    checksum_of_zeros: u32,
}

#[expect(clippy::cast_possible_truncation, reason = "each result is below a count of blocks")]
impl Layout {
    fn block(&self, index: u32) -> u32 {
        let start = |index: u64| index * self.volume_blocks / self.blocks;
        let (from, to) = (start(index.into()), start(u64::from(index) + 1));
        (from + (u64::from(index).wrapping_mul(SHUFFLES[0]) >> 32) % (to - from)) as u32
    }

    fn shuffled(&self, index: u32, by: u64) -> u32 {
        (u64::from(index) * (by % self.blocks) % self.blocks) as u32
    }

    fn slot(&self, index: u32) -> u32 {
        self.first_slot + self.shuffled(index, SHUFFLES[0])
    }

    fn entry(&self, block: u32, slot: u32) -> Entry {
        Entry { slot: Slot::at(slot), checksum: self.checksum_of_zeros ^ block }
    }
}

/// Gives this shape to a stopped store that was never written to. Its notes stay as they are.
pub fn fill(disk: &mut dyn Disk, shape: Shape, tuning: &Tuning) -> Result<(), OpenError> {
    let Recovered { mut contents, mut superblock, end, .. } = crate::recover(disk)?;
    assert!(contents.page(contents.volume(), 0, 1).0.is_empty(), "the store holds data");
    assert!((1..=superblock.volume_blocks).contains(&shape.blocks));
    let layout = Layout {
        volume: contents.volume(),
        blocks: shape.blocks.into(),
        volume_blocks: superblock.volume_blocks.into(),
        first_slot: superblock.first_slot(),
        checksum_of_zeros: checksum(0, &[0; BLOCK_BYTES]),
    };
    let offset = offset_of(layout.first_slot + shape.blocks);
    disk.run(Op::Write { file: File::Blocks, offset, parts: zeros(1).collect() })?;

    let number = superblock.checkpoint.number + 1;
    let checkpoint = Checkpoint { number, through: end, ..Checkpoint::default() };
    let mut out = Output { disk, store_id: superblock.store_id, checkpoint, body: Vec::new() };
    out.frame(&Part::Head(contents.begin_snapshot().0))?;
    write_snapshot(&mut out, &layout, shape, tuning)?;
    out.checkpoint.snapshot_bytes = out.checkpoint.bytes;
    write_journal(&mut out, &layout, shape, tuning)?;

    (superblock.checkpoint, superblock.synced) = (out.checkpoint, end.block);
    disk.run(Op::Sync { file: checkpoint.file() })?;
    run_all(disk, superblock.rewrite())
}

struct Output<'a> {
    disk: &'a mut dyn Disk,
    store_id: u64,
    checkpoint: Checkpoint,
    body: Vec<u8>,
}

impl Output<'_> {
    fn frame(&mut self, part: &Part) -> Result<(), OpenError> {
        self.disk.run(self.checkpoint.append(self.store_id, part, &self.body))?;
        self.body.clear();
        Ok(())
    }
}

fn write_snapshot(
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
        map.begin_scan();
        while map.is_scanning() {
            map.scan_leaves(tuning.snapshot_frame_bytes, &mut out.body);
            out.frame(&Part::Leaves(None))?;
        }
        let marks = Record::Edit { set: Set::Changed(layout.volume), op: SetOp::Union, blocks };
        format::encode(&marks, &mut out.body);
        out.frame(&Part::Records)?;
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
    for index in (0..shape.blocks).map(|turn| layout.shuffled(turn, SHUFFLES[1])) {
        if out.checkpoint.bytes >= out.checkpoint.snapshot_bytes + bytes {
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
