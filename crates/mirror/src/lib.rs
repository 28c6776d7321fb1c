//! The mirroring protocol. It has no I/O, clock or randomness of its own, so the daemon and the
//! simulator drive the same code: [`Event`]s go into a [`Node`], and [`Effect`]s come out.
//!
//! A node is in one of three phases, and goes round them in order:
//!
//! | Phase | Module | What happens |
//! |---|---|---|
//! | alone | `requests` | Writes are marked `changed` and acknowledged from the local disk |
//! | meeting | `meeting` | The nodes exchange marks, judge (`verdict`), `plan`, and adopt (`ledger`) |
//! | mirroring | `session` | Writes take one order on both, while `resync` drains what is missing |

mod adoption;
mod audit;
mod backups;
mod comparison;
mod config;
mod copies;
mod doubt;
mod event;
mod history;
mod ledger;
mod local;
mod meeting;
mod node;
mod offline;
mod operator;
mod peek;
mod plan;
mod reader;
mod requests;
mod resync;
mod scrub;
mod session;
mod share;
mod status;
mod verdict;
mod verify;
mod wire;

pub use audit::{Act, Anchor, Asker, Deed, Means, Outcome, Witness};
pub use backups::MAX_DOUBT_COPIES;
pub use comparison::{Comparison, Preview, Side};
pub use config::{Config, Identity};
pub use event::*;
pub use node::Node;
pub use offline::Offline;
pub use operator::*;
pub use share::Share;
pub use twinvol_store::{BLOCK_BYTES, BlockSet, MAX_VOLUME_BYTES, OpenError};
pub use verdict::Rule;
