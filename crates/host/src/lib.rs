//! The host's I/O: files, disks, sockets and processes. All of twinvol's `unsafe` code is here.
//!
//! - [`directory`] is what a node keeps beside its store: settings, keys and the memo's file.
//! - [`disk`] carries out the store's operations on real files.
//! - [`system`] is what twinvol needs of Linux: sockets, memory, users and systemd.

#[macro_use]
pub mod log;

pub mod directory;
pub mod disk;
pub mod system;
pub mod text;
pub mod units;
