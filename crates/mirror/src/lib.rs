//! The mirroring protocol. It has no I/O, clock or randomness of its own, so the daemon and the
//! simulator drive the same code: [`Event`]s go into a [`Node`], and [`Effect`]s come out.
//!
//! Start with `node`. A node is in one of three phases, and goes round them in order:
//!
//! | Phase | Module | What happens |
//! |---|---|---|
//! | alone | | Writes are marked `changed`, and acknowledged from the local disk |
//! | meeting | `meeting` | The nodes compare what they did apart, and agree on which blocks move |
//! | mirroring | `session` | Writes take one order on both, while `resync` brings what is missing |
//!
//! These serve every phase:
//!
//! | Module | What it is for |
//! |---|---|
//! | `requests` | A client's read or write, from its arrival to its reply |
//! | `local` | The store, the ledger and the outgoing effects, which every part is handed |
//! | `ledger` | What a node remembers across a restart, besides blocks and marks |
//! | `copies` | Divergence copies: listing, replicating and releasing them |
//! | `integrity` | Repair, `verify` and the scrub |
//! | `audit` | Entries on their way to the audit log |
//!
//! And these are its three vocabularies: `driver` (events and effects), `operator` (commands and
//! reports) and `wire` (messages to the peer). docs/architecture.md explains the words.

mod audit;
mod copies;
mod driver;
mod integrity;
mod ledger;
mod local;
mod meeting;
mod node;
mod operator;
mod requests;
mod resync;
mod seat;
mod session;
mod wire;

pub use audit::{Act, Anchor, Asker, Deed, Means, Outcome, Witness};
pub use driver::*;
pub use ledger::backups::MAX_DOUBT_COPIES;
pub use meeting::verdict::Rule;
pub use node::Node;
pub use operator::*;
pub use twinvol_store::{BLOCK_BYTES, BlockSet, MAX_VOLUME_BYTES, OpenError};
