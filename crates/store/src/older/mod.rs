//! Reading the stores of formats 4 to 6, to [`convert`](crate::convert) them. Their whole map is in memory.
//!
//! ```text
//! blocks:        | superblock | superblock | a ring of commits ... | slots ...
//! checkpoint-*:  | head | leaves and sets ... | journal ... |      (one of the two is current)
//! ```
//!
//! A write went to any free slot, and a [`Record`](crate::Record) in the ring said which block that held.
//! `fixtures/` has stores that were written in each format.
//!
//! | Module | What it is for |
//! |---|---|
//! | `recovery` | Reading the checkpoint and the ring. Start here |
//! | `put_back` | Taking in the commits that only the memo has |
//! | `slots` | Which slots are in use, and whether they have their data |
//! | `contents`, `block_map` | What the records add up to. The tests use that as their model too |

pub(crate) mod block_map;
pub(crate) mod contents;
mod put_back;
mod recovery;
mod slots;

pub use self::recovery::{Recovered, is_on, recover_through};
