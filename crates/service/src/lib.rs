//! Decides which node runs the *service*: a mount of the volume, the units that use it, and an address.
//! It has no I/O, clock or randomness of its own, so the daemon and the simulator drive the same code.
//!
//! Each node has a [`Service`] beside its [`Node`](twinvol_mirror::Node). The work is done by the *runner*,
//! which is root's. It is told only when to start and stop, and never what.
//!
//! | Module | What it is for |
//! |---|---|
//! | `service` | The decisions: while the two are linked, while they are apart, and at an operator's request |
//! | `status` | What operators are shown |
//! | `note` | What each node tells the other |
//! | `record` | What outlasts a power cut |
//! | `runner`, `plan` | What the runner reports and is told, and what root has set |
//!
//! No sale rests on these decisions. The hold keeps two linked nodes from both mounting one volume, and a
//! wrong takeover costs a divergence.

mod note;
mod plan;
mod record;
pub mod runner;
mod service;
mod status;

pub use plan::Plan;
pub use record::Record;
pub use service::{Answers, Ask, Refusal, Service};
pub use status::{Problem, State, Status};
