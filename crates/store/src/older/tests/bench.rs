//! A store whose disk answers at once, and in order.

use std::time::Duration;

use bytes::Bytes;

use crate::disk::{Disk, DiskError, File, Op, OpId, Outcome};
use crate::format::{self, SUPERBLOCK_SEED, Superblock};
use crate::older::{Entry, Place, Store};
use crate::{BLOCK_BYTES, CHUNK_BLOCKS, Mark, NoteKey, Room, Tuning, VersionId, offset_of};

pub(super) const VOLUME_BLOCKS: u32 = CHUNK_BLOCKS + 8;

/// A block that starts with this number.
pub(super) fn data(value: u32) -> Bytes {
    [&value.to_le_bytes()[..], &[0; BLOCK_BYTES - 4]].concat().into()
}

/// The volume of a new store.
pub(super) const FIRST: VersionId = VersionId(0);

#[derive(Clone, Default)]
pub(super) struct MemoryDisk(pub(super) [Vec<u8>; 3]);

impl MemoryDisk {
    pub(super) fn file(&mut self, file: File) -> &mut Vec<u8> {
        &mut self.0[file as usize]
    }

    pub(super) fn block(&mut self, file: File, block: u32) -> &mut [u8] {
        &mut self.file(file)[block as usize * BLOCK_BYTES..][..BLOCK_BYTES]
    }

    pub(super) fn superblock(&mut self) -> Superblock {
        format::unframe(SUPERBLOCK_SEED, self.block(File::Blocks, 0)).unwrap().0
    }

    /// What a recovery finds in the volume's first blocks.
    pub(super) fn values(&mut self, blocks: u32) -> Vec<u32> {
        let volume = crate::older::recover(self).unwrap().contents.volume();
        self.values_in(volume, blocks)
    }

    pub(super) fn values_in(&mut self, version: VersionId, blocks: u32) -> Vec<u32> {
        let contents = crate::older::recover(self).unwrap().contents;
        (0..blocks)
            .map(|block| self.value(block, contents.place(version, block)).unwrap())
            .collect()
    }

    /// `None` for a block that cannot be read.
    pub(super) fn value(&mut self, number: u32, place: Place) -> Option<u32> {
        let Place::Slot(entry) = place else { return (place == Place::Zero).then_some(0) };
        let (mut blocks, _) = crate::older::read_now(self, vec![(number, entry)]);
        Some(u32::from_le_bytes(*blocks.remove(0).data?.first_chunk()?))
    }

    fn cover(&mut self, file: File, offset: u64, bytes: usize) -> &mut [u8] {
        let (file, offset) = (self.file(file), usize::try_from(offset).unwrap());
        file.resize(file.len().max(offset + bytes), 0);
        &mut file[offset..][..bytes]
    }
}

impl Disk for MemoryDisk {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        Ok(self.file(file).len() as u64)
    }

    fn run(&mut self, op: Op) -> Outcome {
        match op {
            Op::Read { file, offset, bytes } => {
                let from =
                    self.file(file).get(usize::try_from(offset).unwrap()..).unwrap_or_default();
                let mut found = from[..bytes.min(from.len())].to_vec();
                found.resize(bytes, 0);
                return Ok(found.into());
            }
            Op::Write { file, offset, parts } | Op::WriteDurably { file, offset, parts } => {
                let data = parts.concat();
                self.cover(file, offset, data.len()).copy_from_slice(&data);
            }
            Op::Reserve { file, offset, bytes } => _ = self.cover(file, offset + bytes, 0),
            Op::Punch { file, offset, bytes } => {
                self.cover(file, offset, usize::try_from(bytes).unwrap()).fill(0);
            }
            Op::Sync { .. } | Op::Refill { .. } => {}
        }
        Ok(Bytes::new())
    }
}

pub(super) struct Bench {
    pub(super) disk: MemoryDisk,
    pub(super) store: Store,
    pub(super) now: Duration,
}

impl Bench {
    pub(super) fn new() -> Bench {
        let mut disk = MemoryDisk::default();
        crate::older::create(
            &mut disk,
            offset_of(VOLUME_BLOCKS),
            (NoteKey(0, 0), "new".into()),
            &Tuning::tiny(),
            7,
        )
        .unwrap();
        Bench::open(disk)
    }

    pub(super) fn open(mut disk: MemoryDisk) -> Bench {
        let store =
            crate::older::recover(&mut disk).unwrap().start(&mut disk, Tuning::tiny()).unwrap();
        Bench { disk, store, now: Duration::ZERO }
    }

    /// One commit, which is durable on return. No later commit vouches for it yet.
    pub(super) fn write(&mut self, block: u32, value: u32) {
        self.write_to(self.store.contents().volume(), block, value, Mark::Alone);
    }

    pub(super) fn write_to(&mut self, version: VersionId, block: u32, value: u32, mark: Mark) {
        if self.store.room(1) != Room::Yes {
            self.run();
        }
        self.store.write(version, block, data(value), mark);
        self.run();
    }

    pub(super) fn entry(&self, block: u32) -> Entry {
        self.store.contents().entry(self.store.contents().volume(), block).unwrap()
    }

    pub(super) fn complete(&mut self, ops: Vec<(OpId, Op)>) {
        for (id, op) in ops {
            self.store.complete(self.now, id, self.disk.run(op));
        }
    }

    /// Lets a moment pass, which is too short for an idle commit.
    pub(super) fn run(&mut self) {
        self.now += Duration::from_millis(3);
        while let ops = self.store.poll(self.now).collect::<Vec<_>>()
            && !ops.is_empty()
        {
            self.complete(ops);
        }
        assert_eq!(self.store.durable(), self.store.ticket());
    }

    /// Until everything is vouched for.
    pub(super) fn rest(&mut self) {
        (0..100).for_each(|_| self.run());
        assert!(self.store.is_at_rest());
    }
}
