//! The store of formats 4 to 6, whose whole map is in memory. The product only reads such a store, to
//! [`convert`](crate::convert) it.

pub use crate::block_map::Entry;
pub use crate::contents::{Contents, Place};
pub use crate::log::recovery::{Flaws, Recovered, create, recover, recover_through};
pub use crate::map::{Map, Slice, View};
pub use crate::slots::read::{Block, read_now};
pub use crate::store::Store;

/// Its slots are numbered in 32 bits, which leaves as much again for other versions.
pub const MAX_VOLUME_BYTES: u64 = 8 << 40;
