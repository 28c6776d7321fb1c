//! Who may write. `state` has the hold and the fences, `cache` says when a holder's cache is stale, and
//! `layout` recognises a volume that only one host may use.

mod cache;
mod forks;
mod horizon;
mod layout;
mod state;

pub(crate) use self::cache::{Disk, Served};
pub use self::forks::Forks;
pub(crate) use self::layout::{TELLING_BLOCKS, find_in_store, recognise};
pub(crate) use self::state::{Hold, MOST_DEPOSIT_BYTES};
