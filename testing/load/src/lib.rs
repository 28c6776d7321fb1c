//! The load generator and the record of writes. The drills, the storm, the benchmark and the
//! incidents each choose their own requests, and leave the rest to this crate.
//!
//! | Item | What it is for |
//! |---|---|
//! | [`Content`], [`Tag`] | Data that names the write it came from |
//! | [`Flight`] | Sends each [`Job`], and gives it back as an [`Exchange`], answered or not |
//! | [`keep_in_flight`], [`keep_pace`] | Drive a connection from a [`Source`], in a closed or an open loop |
//! | [`Ledger`] | What each block may hold, given those exchanges |
//! | [`read_back`] | What each block does hold |

mod arrivals;
mod content;
mod drive;
mod flight;
mod job;
mod ledger;

use std::sync::LazyLock;
use std::time::{Duration, Instant};

pub use arrivals::Arrivals;
pub use content::{BLOCK_BYTES, Content, SECTOR_BYTES, SECTORS_PER_BLOCK, Tag};
pub use drive::{Source, keep_in_flight, keep_pace, read_back};
pub use flight::Flight;
pub use job::{Exchange, Job, Kind, Outcome};
pub use ledger::{Ledger, Mismatch, Written};

/// The time since this was first called. All loads of a process share this one clock.
pub fn now() -> Duration {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed()
}
