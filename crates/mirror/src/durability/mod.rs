//! When a write may be answered. [`Durability`] alone says so, and whatever else waits for the memo asks it too.
//!
//! | A write's [`Wait`] ends after | Because |
//! |---|---|
//! | 1. Its commit is durable, and in a feed the peer's is too | The reply promises that |
//! | 2. The memo has been saved with it | Only the memo shows later that a data disk has gone back |
//! | 3. In a feed, the peer has confirmed it | The peer's disk may go back too |
//!
//! The memo names a write only after step 1. If it were ahead, a power loss would look like a rollback.
//!
//! If the memo's disk fails or hangs, writes to the data disk go on without it, with an alarm. Writes
//! through the peer wait or fail, since nothing else would remember them.
//!
//! `saving` has the memo's way to both disks, and `saves` how far the driver has come.

mod place;
mod rules;
mod saves;
mod saving;
mod wait;

pub(crate) use self::place::{FeedPlace, OnPeer};
pub(crate) use self::rules::Durability;
pub(crate) use self::saving::Saving;
pub(crate) use self::wait::Wait;
