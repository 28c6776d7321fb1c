//! Sparse files that are cheap to clone.

use std::collections::BTreeMap;

use bytes::Bytes;
use twinvol_store::BLOCK_BYTES;
use twinvol_store::disk::{Disk, DiskError, File, Op, Outcome};

#[derive(Clone, Default)]
pub struct MemoryDisk {
    /// By file and offset. Blocks of zeros are left out.
    pub blocks: BTreeMap<(File, u64), Bytes>,
    pub lengths: [u64; File::ALL.len()],
    /// As the node last saved it. It lies in the node's directory, so it outlasts these files.
    pub memo: Option<Bytes>,
    /// What everything but a read ends in.
    pub(crate) error: Option<DiskError>,
}

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

impl MemoryDisk {
    /// A fixture of the store has each file's blocks, without their trailing zeros.
    pub fn unpack(mut fixture: &[u8]) -> MemoryDisk {
        let mut disk = MemoryDisk::default();
        for file in File::ALL {
            let mut blocks: Vec<Vec<u8>>;
            (blocks, fixture) = postcard::take_from_bytes(fixture).unwrap_or_default();
            blocks.iter_mut().for_each(|block| block.resize(BLOCK_BYTES, 0));
            disk.run(Op::Write { file, offset: 0, parts: vec![blocks.concat().into()] }).unwrap();
        }
        disk
    }

    pub(crate) fn cut(&mut self, file: File, length: u64) {
        self.blocks.retain(|&(other, offset), _| other != file || offset < length);
        self.lengths[file as usize] = length;
    }

    /// Erases one of the blocks that clients wrote, which repeat a single byte.
    pub(crate) fn rot(&mut self, index: usize) {
        let data = self.blocks.iter().filter(|(_, block)| block[1..] == block[..BLOCK_BYTES - 1]);
        if let Some(place) = data.map(|(&place, _)| place).cycle().nth(index) {
            self.blocks.remove(&place);
        }
    }

    fn extend(&mut self, file: File, length: u64) {
        self.lengths[file as usize] = self.lengths[file as usize].max(length);
    }
}

impl Disk for MemoryDisk {
    fn length(&mut self, file: File) -> Result<u64, DiskError> {
        Ok(self.lengths[file as usize])
    }

    fn run(&mut self, op: Op) -> Outcome {
        if let Some(error) = self.error.as_ref().filter(|_| !matches!(op, Op::Read { .. })) {
            return Err(error.clone());
        }
        match op {
            Op::Read { file, offset, bytes } => {
                let mut data = vec![0; bytes];
                let range = (file, offset)..(file, offset + bytes as u64);
                for ((_, at), block) in self.blocks.range(range) {
                    data[(at - offset) as usize..][..BLOCK_BYTES].copy_from_slice(block);
                }
                return Ok(data.into());
            }
            Op::Write { file, mut offset, parts }
            | Op::WriteDurably { file, mut offset, parts } => {
                for part in parts {
                    for block in part.chunks(BLOCK_BYTES) {
                        if block == ZEROS {
                            self.blocks.remove(&(file, offset));
                        } else {
                            self.blocks.insert((file, offset), part.slice_ref(block));
                        }
                        offset += BLOCK_BYTES as u64;
                    }
                }
                self.extend(file, offset);
            }
            Op::Reserve { file, offset, bytes } => self.extend(file, offset + bytes),
            Op::Punch { file, offset, bytes } => {
                self.blocks
                    .extract_if((file, offset)..(file, offset + bytes), |_, _| true)
                    .for_each(drop);
            }
            Op::Sync { .. } | Op::Refill { .. } => {}
        }
        Ok(Bytes::new())
    }
}
