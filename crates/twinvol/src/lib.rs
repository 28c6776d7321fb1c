//! The daemon and the command line: everything that touches a socket, a file or a clock.
//!
//! [`twinvol_mirror::Node`] decides; this crate carries its decisions out.
//!
//! - [`daemon`] is the event loop. Its one thread owns the node, the [`link`], the NBD
//!   [`clients`] and the [`disk`] queue, and never waits for any of them.
//! - [`control`] and [`http`] serve operators from other threads, through a [`daemon::Handle`].
//! - [`admin`] serves them over the network, and `fleet` is its client, for many pairs at once.
//! - [`health`], [`summary`] and [`latency`] are what they show, and `audit` is the audit log.
//! - `page` draws a pair or the fleet for a browser.
//! - [`directory`], [`settings`] and [`keys`] are what a node keeps beside its store.
//! - [`cli`] is the `twinvol` command, and `manual` makes its man pages and completions.
//! - `machine` shares a disk and cores with the other nodes on the same machine.
//! - `service` is what running under systemd needs.

#[macro_use]
mod log;

pub mod admin;
mod audit;
pub mod cli;
pub mod clients;
pub mod control;
pub mod daemon;
mod demo;
pub mod directory;
pub mod disk;
mod fleet;
pub mod health;
pub mod http;
pub mod keys;
pub mod latency;
pub mod link;
mod machine;
mod manual;
pub mod memory;
pub mod net;
mod page;
pub mod partitions;
mod service;
pub mod settings;
pub mod summary;
pub mod units;
