//! A sparse disk in memory that is as unhelpful as [`crate::disk`] allows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use fastrand::Rng;

use crate::disk::{Disk, DiskError, File, Op, Outcome};
use crate::entry::{Address, narrow};
use crate::{BLOCK_BYTES, BlockSet, offset_of};

const SECTOR_BYTES: usize = 512;

#[derive(Clone)]
enum Edit {
    Write(u32, Bytes),
    Reserve(Range<u32>),
    Punch(Range<u32>),
}

/// What a bad stretch gives.
#[derive(Clone, Copy, Debug)]
pub(super) enum Ruin {
    Errors,
    Zeros,
    Rubbish,
}

impl Ruin {
    pub(super) const ALL: [Ruin; 3] = [Ruin::Errors, Ruin::Zeros, Ruin::Rubbish];
}

#[derive(Clone, Default, PartialEq)]
pub(super) struct Image {
    pub(super) blocks: BTreeMap<u32, Bytes>,
    pub(super) allocated: BlockSet,
    pub(super) length: u32,
}

impl Image {
    fn apply(&mut self, edit: &Edit) {
        match edit {
            Edit::Write(block, data) => {
                self.apply(&Edit::Reserve(*block..block + 1));
                self.blocks.insert(*block, data.clone());
            }
            Edit::Reserve(blocks) => {
                self.allocated.insert_range(blocks.clone());
                self.length = self.length.max(blocks.end);
            }
            Edit::Punch(blocks) => {
                self.allocated.remove_range(blocks.clone());
                self.blocks.extract_if(blocks.clone(), |_, _| true).for_each(drop);
            }
        }
    }

    fn block(&self, block: u32) -> &[u8] {
        self.blocks.get(&block).map_or(&[0; BLOCK_BYTES], |it| it)
    }
}

#[derive(Clone, Default)]
pub(super) struct ChaosFile {
    pub(super) visible: Image,
    durable: Image,
    /// Each with the moment at which it was made.
    unsynced: Vec<(u64, Edit)>,
}

#[derive(Clone, Default)]
pub(super) struct Chaos {
    pub(super) files: [ChaosFile; File::ALL.len()],
    pub(super) moment: u64,
    /// A read that covers one of these fails as a whole, until the block is written again.
    pub(super) unreadable: BTreeSet<Address>,
    /// Every read fails.
    pub(super) is_blind: bool,
    /// So many reads in 100 fail, or else return zeros, if that is set.
    pub(super) flaky: Option<(u8, bool, Rng)>,
    pub(super) capacity: Option<u64>,
    pub(super) cannot_punch: bool,
    /// After so many more operations that change something, all fail.
    pub(super) life: Option<u32>,
    pub(super) longest_write_blocks: usize,
    /// In the order in which they were made.
    pub(super) reservations: Vec<(File, Range<u32>)>,
}

fn blocks_of(offset: u64, bytes: u64) -> Range<u32> {
    assert!(bytes > 0 && (offset | bytes).is_multiple_of(BLOCK_BYTES as u64));
    narrow(offset / BLOCK_BYTES as u64)..narrow((offset + bytes) / BLOCK_BYTES as u64)
}

/// The blocks that a write covers.
pub(super) fn written_by(op: &Op) -> Option<(File, Range<u32>)> {
    let (Op::Write { file, offset, parts } | Op::WriteDurably { file, offset, parts }) = op else {
        return None;
    };
    Some((*file, blocks_of(*offset, parts.iter().map(|it| it.len() as u64).sum())))
}

fn split(parts: &[Bytes]) -> impl Iterator<Item = Bytes> {
    parts.iter().flat_map(|part| part.chunks(BLOCK_BYTES).map(|it| part.slice_ref(it)))
}

impl Chaos {
    pub(super) fn image(&self, file: File) -> &Image {
        &self.files[file as usize].visible
    }

    pub(super) fn allocated(&self) -> u64 {
        self.files.iter().map(|it| it.visible.allocated.len()).sum()
    }

    fn edit(&mut self, file: File, edit: Edit) {
        self.moment += 1;
        self.files[file as usize].visible.apply(&edit);
        self.files[file as usize].unsynced.push((self.moment, edit));
    }

    fn find_room(&self, file: File, blocks: Range<u32>) -> Result<(), DiskError> {
        let new = blocks.len() as u64 - self.image(file).allocated.count(blocks);
        let is_full = new > 0 && self.capacity.is_some_and(|it| self.allocated() + new > it);
        if is_full { Err(DiskError::NoSpace) } else { Ok(()) }
    }

    /// Completes an operation that was issued at that moment.
    pub(super) fn complete(&mut self, op: &Op, issued: u64) -> Outcome {
        if let Some(left) = self.life.as_mut().filter(|_| !matches!(op, Op::Read { .. })) {
            *left = left.checked_sub(1).ok_or(DiskError::Io("the disk is dead".into()))?;
        }
        match *op {
            Op::Read { file, offset, bytes } => {
                let blocks = blocks_of(offset, bytes as u64);
                if let Some((percent, lies, rng)) = &mut self.flaky
                    && rng.u8(..100) < *percent
                {
                    let zeros = lies.then(|| vec![0; bytes].into());
                    return zeros.ok_or(DiskError::Io("a read has failed".into()));
                }
                if self.is_blind
                    || blocks
                        .clone()
                        .any(|block| self.unreadable.contains(&Address { file, block }))
                {
                    return Err(DiskError::Io("a sector is unreadable".into()));
                }
                return Ok(Vec::from_iter(blocks.map(|it| self.image(file).block(it)))
                    .concat()
                    .into());
            }
            Op::Write { ref parts, .. } | Op::WriteDurably { ref parts, .. } => {
                let (file, blocks) = written_by(op).unwrap();
                self.longest_write_blocks = self.longest_write_blocks.max(blocks.len());
                for (block, data) in blocks.zip(split(parts)) {
                    self.find_room(file, block..block + 1)?;
                    self.unreadable.remove(&Address { file, block });
                    match op {
                        Op::Write { .. } => self.edit(file, Edit::Write(block, data)),
                        _ => self.replace(Address { file, block }, data),
                    }
                }
            }
            Op::Sync { file } => {
                let ChaosFile { durable, unsynced, .. } = &mut self.files[file as usize];
                unsynced.extract_if(.., |it| it.0 <= issued).for_each(|it| durable.apply(&it.1));
            }
            Op::Reserve { file, offset, bytes } | Op::Refill { file, offset, bytes } => {
                self.find_room(file, blocks_of(offset, bytes))?;
                self.edit(file, Edit::Reserve(blocks_of(offset, bytes)));
                self.reservations.push((file, blocks_of(offset, bytes)));
            }
            Op::Punch { .. } if self.cannot_punch => return Err(DiskError::NoSpace),
            Op::Punch { file, offset, bytes } => {
                self.edit(file, Edit::Punch(blocks_of(offset, bytes)))
            }
        }
        Ok(Bytes::new())
    }

    fn replace(&mut self, Address { file, block }: Address, data: Bytes) {
        let (file, edit) = (&mut self.files[file as usize], Edit::Write(block, data));
        file.unsynced.retain(|it| !matches!(it.1, Edit::Write(earlier, _) if earlier == block));
        file.visible.apply(&edit);
        file.durable.apply(&edit);
    }

    /// Flips a bit in the part of a block that is in use, or makes it unreadable.
    pub(super) fn damage(&mut self, address: Address, rng: &mut Rng) {
        if rng.bool() {
            self.unreadable.insert(address);
        } else {
            self.flip(address, rng);
        }
    }

    /// Returns what those blocks held.
    pub(super) fn ruin(&mut self, file: File, blocks: Range<u32>, ruin: Ruin) -> Vec<Bytes> {
        let held = self.image(file).blocks.range(blocks.clone()).map(|it| it.1.clone()).collect();
        for block in self.image(file).allocated.within(blocks).iter() {
            match ruin {
                Ruin::Errors => _ = self.unreadable.insert(Address { file, block }),
                Ruin::Zeros => {
                    self.replace(Address { file, block }, Bytes::from_static(&[0; BLOCK_BYTES]))
                }
                Ruin::Rubbish => {
                    self.replace(Address { file, block }, Bytes::from_static(&[0xd5; BLOCK_BYTES]))
                }
            }
        }
        held
    }

    /// Those blocks read as they did `then`, as on a disk that has dropped the writes to them. Returns what the
    /// ones that this changes held.
    pub(super) fn go_back(&mut self, file: File, blocks: Range<u32>, then: &Chaos) -> Vec<Bytes> {
        let mut held = Vec::new();
        for block in self.image(file).allocated.within(blocks).iter() {
            let [now, older] =
                [&*self, then].map(|it| Bytes::copy_from_slice(it.image(file).block(block)));
            if now != older {
                self.replace(Address { file, block }, older);
                held.push(now);
            }
        }
        held
    }

    pub(super) fn flip(&mut self, address: Address, rng: &mut Rng) {
        let mut data = self.image(address.file).block(address.block).to_vec();
        let used = data.iter().rposition(|&byte| byte != 0).unwrap_or(0);
        data[rng.usize(..=used)] ^= 1 << rng.u8(..8);
        self.replace(address, data.into());
    }

    /// An operation that has failed, or whose process has died: any part of it may have happened.
    pub(super) fn abandon(&mut self, op: &Op, rng: &mut Rng) {
        match op {
            Op::Write { parts, .. } | Op::WriteDurably { parts, .. } => {
                let ((file, blocks), percent) =
                    (written_by(op).unwrap(), rng.choice([0, 50, 90, 100]).unwrap());
                for (block, data) in blocks.zip(split(parts)).filter(|_| rng.u8(..100) < percent) {
                    let _ =
                        self.run(Op::Write { file, offset: offset_of(block), parts: vec![data] });
                }
            }
            Op::Sync { .. } => {}
            _ if rng.bool() => _ = self.run(op.clone()),
            _ => {}
        }
    }

    /// A refused sync drops writes as Linux does: they can still be read, and no later sync saves them.
    pub(super) fn refuse(&mut self, op: &Op, rng: &mut Rng) {
        self.abandon(op, rng);
        if let Op::Sync { file } = *op {
            self.files[file as usize]
                .unsynced
                .retain(|it| !matches!(it.1, Edit::Write(..)) || rng.bool());
        }
    }

    /// The next process reads the disk itself, and not what a refused sync has left in the cache.
    pub(super) fn end_process(&mut self) {
        for file in &mut self.files {
            file.visible = file.durable.clone();
            file.unsynced.iter().for_each(|it| file.visible.apply(&it.1));
        }
    }

    /// Keeps, drops or tears each unsynced block.
    pub(super) fn lose_power(&mut self, rng: &mut Rng) {
        let (kept, torn) = rng.choice([(0, 0), (50, 0), (85, 0), (40, 40), (85, 15)]).unwrap();
        for file in &mut self.files {
            for (_, edit) in file.unsynced.drain(..) {
                match (rng.u8(..100), edit) {
                    (roll, edit) if roll < kept => file.durable.apply(&edit),
                    (roll, Edit::Write(block, new)) if roll < kept + torn => {
                        let mut data = file.durable.block(block).to_vec();
                        let sectors = data.chunks_mut(SECTOR_BYTES).zip(new.chunks(SECTOR_BYTES));
                        sectors
                            .filter(|_| rng.bool())
                            .for_each(|(to, new)| to.copy_from_slice(new));
                        file.durable.apply(&Edit::Write(block, data.into()));
                    }
                    _ => {}
                }
            }
        }
        self.end_process();
    }
}

impl Disk for Chaos {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        Ok(offset_of(self.image(file).length))
    }

    fn run(&mut self, op: Op) -> Outcome {
        self.complete(&op, self.moment)
    }

    fn holes(&mut self, file: File) -> Vec<Range<u64>> {
        let holes = BlockSet::from(0..self.image(file).length).without(&self.image(file).allocated);
        holes.ranges().map(|it| offset_of(it.start)..offset_of(it.end)).collect()
    }
}
