//! How a node finds out in time that its peer is gone or slow, or that it has stood still itself.
//!
//! `periods` has the length of every wait, each under its own name, and `timers` the moments from
//! which they count. `lease` says when a node may count as connected. `patience` says when it leaves
//! a slow peer, with what `width` and `way_out` have measured, and `lag` when it only warns.
//!
//! A node whose clients are the only `writers` leaves much sooner. `impatience` says when, by the link's
//! `carriage` and the clients' `pace`. `long_waits` use up its patience, and `relapses` says when it tries
//! again. `standstill` is the view of the node that it leaves, and `roll_call` covers the pauses
//! that are too short for a guest to notice. A link that is `narrow` gets small batches of the resync.

mod carriage;
mod impatience;
mod lag;
mod lease;
mod long_waits;
mod narrow;
mod pace;
mod patience;
mod periods;
mod relapses;
mod roll_call;
mod standstill;
mod timers;
mod way_out;
mod width;
mod writers;

pub(crate) use self::carriage::Carriage;
pub(crate) use self::impatience::{Impatience, Turn};
pub(crate) use self::lease::{Grant, Lease};
pub(crate) use self::narrow::Narrow;
pub(crate) use self::patience::{Patience, Situation};
pub use self::periods::Periods;
pub(crate) use self::roll_call::RollCall;
pub(crate) use self::standstill::Standstill;
pub(crate) use self::timers::Timers;
pub(crate) use self::way_out::Word;
pub(crate) use self::writers::Writers;
