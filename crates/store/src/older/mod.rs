//! The store of formats 4 to 6, whose whole map is in memory. The product only reads such a store, to
//! [`convert`](crate::convert) it.

pub(crate) mod block_map;
pub(crate) mod contents;
mod io;
pub(crate) mod log;
mod map;
pub(crate) mod patch;
pub(crate) mod slots;
pub(crate) mod store;
#[cfg(feature = "synthetic")]
pub mod synthetic;
#[cfg(test)]
mod tests;

use crate::OpenError;
use crate::disk::Disk;
use crate::format::{OLDEST_VERSION, PAGED_VERSION};
pub use crate::older::block_map::Entry;
pub use crate::older::contents::{Contents, Place};
pub use crate::older::log::recovery::{Flaws, Recovered, create, recover, recover_through};
pub use crate::older::map::{Map, Slice, View};
pub use crate::older::slots::read::{Block, read_now};
pub use crate::older::store::Store;
use crate::opening::read_superblock;

/// Its slots are numbered in 32 bits, which leaves as much again for other versions.
pub const MAX_VOLUME_BYTES: u64 = 8 << 40;

/// Whether the disk's store is of such a format. It reads only the superblocks.
pub fn is_on(disk: &mut dyn Disk) -> Result<bool, OpenError> {
    Ok(read_superblock(disk, OLDEST_VERSION..=PAGED_VERSION)?.0.version < PAGED_VERSION)
}
