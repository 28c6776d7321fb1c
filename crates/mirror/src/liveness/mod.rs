//! How a node finds out in time that its peer is gone or slow, or that it has stood still itself.
//!
//! `periods` has the length of every wait, each under its own name, and `timers` the moments from
//! which they count. `lease` says when a node may count as connected. `patience` says when it leaves
//! a slow peer, with what `width` has measured, and `lag` when it only warns.

mod lag;
mod lease;
mod patience;
mod periods;
mod reprieve;
mod timers;
mod width;

pub(crate) use self::lease::{Grant, Lease};
pub(crate) use self::patience::{Patience, Situation};
pub use self::periods::Periods;
pub(crate) use self::reprieve::Reprieve;
pub(crate) use self::timers::Timers;
