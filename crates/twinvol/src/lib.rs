//! The daemon and the command line: everything that touches a socket, a file or a clock.
//!
//! [`twinvol_mirror::Node`] decides; this crate carries its decisions out.
//!
//! ```text
//!  operators    cli           fleet        a browser, Prometheus
//!                │              │                   │
//!  threads    control ◄── control::admin          http
//!                └──────── daemon::Handle ──────────┘
//!                               │
//!  one loop   daemon::clients ─► Node ─► daemon::link, disk ─► audit (a thread)
//! ```
//!
//! - [`daemon`] is the event loop. Its one thread owns the node, the NBD clients, the link and the
//!   disk queue, and never waits for any of them. Start there, to follow a write.
//! - [`control`] serves the command line, and operators elsewhere, from threads of its own.
//! - `http` serves the read-only pages and the metrics, likewise.
//! - [`report`] is what those two show: status, health, latencies, and what each side wrote.
//! - `audit` is the audit log.
//! - [`cli`] is the `twinvol` command, with its demo and its man pages.
//! - `fleet` asks many pairs at once, from an operator's machine.
//! - [`directory`] is what a node keeps beside its store: settings and keys.
//! - [`disk`] carries out the store's operations on real files.
//! - [`system`] is what all of them need of Linux: sockets, memory, users and systemd.

#[macro_use]
mod log;

mod audit;
pub mod cli;
pub mod control;
pub mod daemon;
pub mod directory;
pub mod disk;
mod fleet;
mod http;
pub mod report;
pub mod system;
pub mod units;
