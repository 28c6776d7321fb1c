//! The file that keeps a node's memo apart from its data disk. What the memo says is the node's business.
//!
//! This crate has no I/O or clock, so the daemon and the simulator run the same code. `slots` is the
//! format, and `saver` says what to write and sync next, and what the node may then be told.

mod reading;
mod saver;
mod slots;

pub use self::reading::Reading;
pub use self::saver::{Saver, Syncing, Writing};
pub use self::slots::{
    FILE_BYTES, Found, Newest, PAGE_BYTES, Pages, SLOTS_BYTES, Slot, TWINS_AT, TooLong,
};
