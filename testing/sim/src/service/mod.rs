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
