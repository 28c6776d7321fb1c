//! The part of the volume that is under test: small enough to read whole after every round, and
//! spread in extents from the volume's first byte to its last. Records number its sectors from 0.

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use twinvol_load::{Content, SECTOR_BYTES, SECTORS_PER_BLOCK, Tag};
use twinvol_rig::nbd::{self, Client};

use crate::record::Image;

/// No request crosses the end of an extent.
pub const EXTENT_SECTORS: u32 = 2048;
const EXTENT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Area {
    pub content: Content,
    extents: u32,
    volume_bytes: u64,
}

impl Area {
    pub fn new(mebibytes: u32, volume_bytes: u64, salt: u64) -> Result<Area> {
        ensure!((2..=4096).contains(&mebibytes), "the area must be between 2 and 4096 MiB");
        ensure!(u64::from(mebibytes) * 2 * EXTENT_BYTES <= volume_bytes, "the volume is too small");
        Ok(Area { content: Content { salt }, extents: mebibytes, volume_bytes })
    }

    pub fn sectors(&self) -> u32 {
        self.extents * EXTENT_SECTORS
    }

    pub fn offset(&self, sector: u32) -> u64 {
        let last_start_block = (self.volume_bytes - EXTENT_BYTES) / 4096;
        let extent = u64::from(sector / EXTENT_SECTORS);
        let start = last_start_block * extent / u64::from(self.extents - 1) * 4096;
        start + u64::from(bytes(sector % EXTENT_SECTORS))
    }

    /// The bytes between the first two extents, at least a mebibyte, which no check looks at.
    pub fn spare(&self) -> std::ops::Range<u64> {
        EXTENT_BYTES..self.offset(EXTENT_SECTORS)
    }

    /// Reads a copy, which may lack some blocks.
    pub fn read_copy(&self, client: &mut Client) -> nbd::Result<Image> {
        let mut image = vec![Tag::UNKNOWN; self.sectors() as usize];
        let mut read = |sector: u32, sectors: u32| {
            match client.read(self.offset(sector), bytes(sectors)) {
                Ok(data) => image[sector as usize..][..sectors as usize]
                    .copy_from_slice(&self.content.identify(self.offset(sector), &data)),
                Err(nbd::Error::Failed(_)) => return Ok(false),
                Err(error) => return Err(error),
            }
            Ok(true)
        };
        for extent in (0..self.sectors()).step_by(EXTENT_SECTORS as usize) {
            let blocks = (extent..extent + EXTENT_SECTORS).step_by(SECTORS_PER_BLOCK as usize);
            if !read(extent, EXTENT_SECTORS)? {
                for block in blocks {
                    read(block, SECTORS_PER_BLOCK)?;
                }
            }
        }
        Ok(image)
    }
}

#[expect(clippy::cast_possible_truncation, reason = "the constant is 512")]
pub fn bytes(sectors: u32) -> u32 {
    sectors * SECTOR_BYTES as u32
}
