//! The operators' side: what a node reports, and how it is asked. The daemon and the command line share it.
//!
//! - [`report`] is status, health, latencies, and what each side wrote.
//! - [`audit`] is the audit log.
//! - [`control`] has the queries and their responses, and the clients that send them.
//! - [`tls`] pins keys, for the admin API and for the link.
//! - [`fleet`] asks many pairs at once, from an operator's machine.
//! - [`http`] has the read-only pages and the metrics.

#[macro_use]
extern crate twinvol_host;

pub mod audit;
pub mod control;
pub mod evidence;
pub mod fleet;
pub mod http;
pub mod report;
pub mod tls;
