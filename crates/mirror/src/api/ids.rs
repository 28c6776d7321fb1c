//! The names by which clients and operators know things.

use std::fmt;

use serde::{Deserialize, Serialize};
pub use twinvol_history::CopyId;

/// Something that can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Export {
    Volume,
    /// A copy, a doubt copy, a snapshot, a base, or the replica while it is listed among the copies.
    Copy(CopyId),
    /// The volume at the moment of a [`Command::Freeze`](crate::Command::Freeze).
    Frozen(u64),
    /// The volume as of the client's [`Event::OpeningNow`](crate::Event::OpeningNow).
    Now,
}

/// Names a divergence by the generation in which each side began to write alone. More writes,
/// cuts and restarts leave it as it is; the next divergence has another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DivergenceId(pub u32, pub u32);

impl fmt::Display for DivergenceId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}/{:08x}", self.0, self.1)
    }
}
