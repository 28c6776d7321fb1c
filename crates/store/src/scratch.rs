//! Changes to a disk that are kept in memory, so that a store of an older format can be converted and
//! read without being touched.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::BLOCK_BYTES;
use crate::disk::{Disk, DiskError, File, Op, Outcome};

/// Each block by its file and offset.
#[derive(Default)]
pub struct Scratch(BTreeMap<(File, u64), Bytes>);

struct Over<'a>(&'a mut Scratch, &'a mut dyn Disk);

impl Scratch {
    /// That disk with these changes, and with any that are made through it.
    pub fn over<'a>(&'a mut self, disk: &'a mut dyn Disk) -> impl Disk + 'a {
        Over(self, disk)
    }
}

impl Disk for Over<'_> {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        let last = self.0.0.range((file, 0)..=(file, u64::MAX)).next_back();
        Ok(self.1.length(file)?.max(last.map_or(0, |((_, offset), _)| offset + BLOCK_BYTES as u64)))
    }

    fn run(&mut self, op: Op) -> Outcome {
        match op {
            Op::Read { file, offset, bytes } => {
                let changed = self.0.0.range((file, offset)..(file, offset + bytes as u64));
                let mut found = match changed.clone().count() {
                    0 => return self.1.run(op),
                    all if all * BLOCK_BYTES == bytes => vec![0; bytes],
                    _ => self.1.run(op)?.to_vec(),
                };
                for (&(_, at), block) in changed {
                    let start = usize::try_from(at - offset).expect("it lies within the read");
                    found[start..][..BLOCK_BYTES].copy_from_slice(block);
                }
                return Ok(found.into());
            }
            Op::Write { file, offset, parts } | Op::WriteDurably { file, offset, parts } => {
                // A page's own buffer is up to three times its size.
                let blocks =
                    parts.iter().flat_map(|it| it.chunks(BLOCK_BYTES)).map(Bytes::copy_from_slice);
                self.0.0.extend((offset..).step_by(BLOCK_BYTES).map(|at| (file, at)).zip(blocks));
            }
            Op::Sync { .. } | Op::Reserve { .. } | Op::Refill { .. } | Op::Punch { .. } => {}
        }
        Ok(Bytes::new())
    }
}
