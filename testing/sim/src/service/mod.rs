//! The service on a simulated pair: the real decisions and the real nodes, with a model of root's part.
//!
//! A [`Depot`] runs both, and its `judge` checks each order that a runner is given against what has
//! really happened. The world's own oracle checks the sales meanwhile.

mod depot;
mod judge;
mod runner;
mod schedule;

pub use self::depot::Depot;
pub use self::schedule::run;

/// From this seed on, the nodes have the shipped patience, and the schedules have more kinds of fault.
pub const SHIPPED: u64 = 1_000_000_000_000;
/// From this one on, they also combine faults that chance seldom does, and must sell before all are mended.
pub const COMBINED: u64 = 2 * SHIPPED;
