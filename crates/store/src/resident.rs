//! The store of formats 4 to 6, whose whole map is in memory. The product only reads such a store, to
//! [`convert`](crate::convert) it.

use crate::OpenError;
pub use crate::block_map::Entry;
pub use crate::contents::{Contents, Place};
use crate::disk::Disk;
use crate::format::{OLDEST_VERSION, PAGED_VERSION};
pub use crate::log::recovery::{Flaws, Recovered, create, recover, recover_through};
pub use crate::map::{Map, Slice, View};
use crate::opening::read_superblock;
pub use crate::slots::read::{Block, read_now};
pub use crate::store::Store;

/// Its slots are numbered in 32 bits, which leaves as much again for other versions.
pub const MAX_VOLUME_BYTES: u64 = 8 << 40;

/// Whether the disk's store is of such a format. It reads only the superblocks.
pub fn is_on(disk: &mut dyn Disk) -> Result<bool, OpenError> {
    Ok(read_superblock(disk, OLDEST_VERSION..=PAGED_VERSION)?.0.version < PAGED_VERSION)
}
