//! The read-only pages and the metrics, and a small server for them.

pub mod metrics;
pub mod page;
pub mod recent;
pub mod server;
