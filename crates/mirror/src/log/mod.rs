//! [`Log`] makes each turn's changes one commit, and says up to where they may be answered.
//!
//! It owns the store, and all that must move in the same commit as a write. It knows nothing of copies,
//! of the peer, or of what the memo says: to it, the memo is bytes that go to both disks.
//!
//! | File | What it has |
//! |---|---|
//! | `state` | The open batch, and how a turn closes it |
//! | `progress`, `trails`, `receipts` | What each write adds to its commit: its number, its digest, and the peer's id for it |
//! | `doubt_index` | The progress's writes in doubt, by block |
//! | `early` | The replica's last writes, which their source may yet drop |
//! | `answers` | Which commits and saves a write waits for. The rules are in `durability` |
//! | `naming`, `voucher` | What keeps a start from dropping a commit that has been spoken of |
//! | `saving` | The memo's way into a commit, and then to the driver |
//!
//! A turn ends with these, in this order: [`Log::close_notes`], [`Log::poll`] and [`Log::next_save`].

mod answers;
mod doubt_index;
mod early;
mod naming;
mod progress;
mod receipts;
mod saving;
mod state;
mod trails;
mod voucher;

pub(crate) use self::doubt_index::DoubtIndex;
pub(crate) use self::early::Early;
#[cfg(test)]
pub(crate) use self::progress::Mirrored;
pub(crate) use self::progress::{Doubt, Finding, Progress, Replica, Step, blocks_of, first_beyond};
pub(crate) use self::receipts::{MAX_RECEIPTS, Receipt, Receipts};
pub(crate) use self::state::Log;
pub(crate) use self::trails::{MAX_TRAILS, Trail};
pub(crate) use self::voucher::Voucher;
