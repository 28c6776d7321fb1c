//! Blocks that a store's disk lacks, and that have been found elsewhere.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::disk::{Disk, DiskError, File, Op, Outcome};
use crate::{BLOCK_BYTES, offset_of};

/// Each by its place in the file `blocks`.
#[derive(Clone, Default)]
pub struct Patch(pub(crate) BTreeMap<u32, Bytes>);

struct Patched<'a>(&'a Patch, &'a mut dyn Disk);

impl Patch {
    /// That disk, as it reads once these have been written.
    pub fn over<'a>(&'a self, disk: &'a mut dyn Disk) -> impl Disk + 'a {
        Patched(self, disk)
    }

    pub(crate) fn at(&self, file: File, offset: u64) -> Option<&Bytes> {
        let block = u32::try_from(offset / BLOCK_BYTES as u64).ok()?;
        self.0.get(&block).filter(|_| file == File::Blocks)
    }

    pub(crate) fn write(&self, disk: &mut dyn Disk) -> Result<(), DiskError> {
        // A commit vouches for those before it, which a restore may have left in the cache.
        if !self.0.is_empty() {
            disk.run(Op::Sync { file: File::Blocks })?;
        }
        self.0.iter().try_for_each(|(&block, data)| {
            let (offset, parts) = (offset_of(block), vec![data.clone()]);
            disk.run(Op::Write { file: File::Blocks, offset, parts }).map(drop)
        })
    }
}

impl Disk for Patched<'_> {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        self.1.length(file)
    }

    fn run(&mut self, op: Op) -> Outcome {
        let Op::Read { file, offset, bytes } = op else { return self.1.run(op) };
        let offsets = (offset..offset + bytes as u64).step_by(BLOCK_BYTES);
        if offsets.clone().all(|offset| self.0.at(file, offset).is_none()) {
            return self.1.run(op);
        }
        let blocks = offsets.map(|offset| match self.0.at(file, offset) {
            Some(block) => Ok(block.clone()),
            None => self.1.run(Op::Read { file, offset, bytes: BLOCK_BYTES }),
        });
        Ok(blocks.collect::<Result<Vec<_>, _>>()?.concat().into())
    }
}
