//! What every commit carries beside its blocks.

mod naming;
mod progress;
mod receipts;
mod trails;

pub(crate) use self::naming::{Namer, Naming};
#[cfg(test)]
pub(crate) use self::progress::Mirrored;
pub(crate) use self::progress::{Doubt, Finding, Progress, Replica, Step, blocks_of};
pub(crate) use self::receipts::{MAX_RECEIPTS, Receipt, Receipts};
pub(crate) use self::trails::{MAX_TRAILS, Trail, Trails};
