//! A flat image, striped over several sparse files because ext4 allocates serially within one.
//!
//! A hole is allocated with `fallocate` before it is written. Left to itself, ext4 reserves
//! megabytes around each scattered write, and soon reports ENOSPC on a disk that is nearly empty.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Mutex;

use roaring::RoaringBitmap;

use crate::disk::{self, PAGE_BYTES, Page, Ring};

const STRIPE_BLOCKS: u64 = 1024;
/// A volume up to this size is allocated whole, as a real one would be on a large enough disk.
const MAX_PREALLOCATED_BLOCKS: u64 = 8 << 18;

pub struct Image {
    pub shards: Vec<File>,
    /// Of a sparse image, per shard: the blocks known not to be holes.
    allocated: Option<Vec<Mutex<RoaringBitmap>>>,
}

impl Image {
    pub fn open(dir: &Path, blocks: u64) -> io::Result<Image> {
        let count = crate::setting("SHARDS", 16);
        let bytes = blocks.div_ceil(STRIPE_BLOCKS * count) * STRIPE_BLOCKS * PAGE_BYTES;
        let sparse = blocks > MAX_PREALLOCATED_BLOCKS;
        let open = |index| {
            let file = disk::open_direct(&dir.join(format!("shard{index}")), 0)?;
            if file.metadata()?.len() != bytes {
                if sparse {
                    file.set_len(bytes)?
                } else {
                    disk::allocate(&file, bytes / PAGE_BYTES)?
                }
            }
            Ok(file)
        };
        let allocated = sparse.then(|| (0..count).map(|_| Mutex::default()).collect());
        Ok(Image { allocated, shards: (0..count).map(open).collect::<io::Result<_>>()? })
    }

    pub fn shard_of(&self, block: u32) -> usize {
        (u64::from(block) / STRIPE_BLOCKS) as usize % self.shards.len()
    }

    fn locate<P>(&self, (block, page): (u32, P)) -> (&File, u64, P) {
        let row = u64::from(block) / STRIPE_BLOCKS / self.shards.len() as u64;
        let at = row * STRIPE_BLOCKS + u64::from(block) % STRIPE_BLOCKS;
        (&self.shards[self.shard_of(block)], at, page)
    }

    /// Not yet durable. No block may appear twice.
    pub fn write<'a>(
        &'a self,
        ring: &mut Ring,
        blocks: impl Iterator<Item = (u32, &'a Page)>,
    ) -> io::Result<()> {
        let blocks: Vec<_> = blocks.collect();
        if let Some(allocated) = &self.allocated {
            let is_hole = |block| allocated[self.shard_of(block)].lock().unwrap().insert(block);
            let holes = blocks.iter().filter(|item| is_hole(item.0)).map(|&item| self.locate(item));
            ring.allocate(&holes.map(|(file, at, _)| (file, at)).collect::<Vec<_>>())?;
        }
        ring.write(blocks.into_iter().map(|item| self.locate(item)))
    }

    pub fn read<'a>(
        &'a self,
        ring: &mut Ring,
        blocks: impl Iterator<Item = (u32, &'a mut Page)>,
    ) -> io::Result<()> {
        ring.read(blocks.map(|item| self.locate(item)))
    }
}
