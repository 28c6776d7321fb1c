//! The store of format 7: a paged map behind a long log. It offers what [`crate::Store`] does, under the
//! same names, and its memory does not go by the volume's size.
//!
//! Every commit is appended to the log, with its data. One *sweep* goes round the map, merges the recent
//! changes into it, and copies their data over what it replaces. So the volume stays in order however
//! often it is overwritten, and no write waits for the map.
//!
//! ```text
//! blocks        | superblock | superblock | slots ...
//! more-blocks   slots, for a store beyond 16 TiB
//! log           zones of commits: | head | parity | data ... | more changes |
//! map           cells, each one segment: | pages ... | parity |
//! checkpoint-*  | dump of what memory holds ... | journal ... |
//! ```
//!
//! | Module | What it is for |
//! |---|---|
//! | `store` | The running store, which drives the rest. Start here |
//! | `rules` | What its safety in a crash rests on |
//! | `contents` | What memory holds, and what each change does to that |
//! | `log` | Making changes durable: commits and checkpoints |
//! | `sweep` | Merging them into the map, and moving their data |
//! | `map`, `page` | Looking blocks up, and the bytes of a page |
//! | `reads`, `repairs` | Reading data, and rewriting it if it is damaged |
//! | `parking` | Keeping the copies' changed blocks on disk |
//! | `space` | Free slots, cells and zones; growing the files and punching them |
//! | `start` | Creating a store, reading one back, and converting one of an older format |
//! | `io`, `entry`, `tuning` | Disk operations, places on the disk, and sizes |

mod contents;
mod entry;
mod io;
mod log;
mod map;
mod page;
mod parking;
mod reads;
mod repairs;
mod rules;
mod space;
mod start;
mod store;
mod sweep;
#[cfg(test)]
mod tests;
mod tuning;

pub use self::contents::Contents;
pub use self::entry::{Entry, Place};
pub use self::map::block::{Block, read_now};
pub use self::map::{Map, Slice, View};
pub use self::start::build::{MAX_VOLUME_BYTES, create};
pub use self::start::convert::convert;
#[cfg(feature = "synthetic")]
pub use self::start::forge::{Forgery, forge};
pub use self::start::{Recovered, recover, recover_through};
pub use self::store::{Flaws, Store};
pub use self::tuning::{Geometry, Paging};
