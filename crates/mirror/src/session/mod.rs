//! A *session*: from a verdict until the link is lost.
//!
//! | Verdict | Feeds | Whose volume serves this node's clients |
//! |---|---|---|
//! | Lead | to the peer, if its disk takes writes | ours |
//! | Follow | from the peer, if our disk takes writes. If not, this node is the peer's *guest* | the peer's, and after the switch both |
//! | Diverged | one each way, to a disk that has room | ours, until a `decision` |
//! | Apart, Refuse | none | ours |
//!
//! `state` has the session itself, and `peer` what it does with messages and in each turn. `holding`
//! passes the hold. `copies` and `verify` are the work of a pair whose volumes are level.
//! `readable` comes before a full disk gives up a version, and `leaving` before a node gives up
//! a disk that works. `recording` follows a decision.

mod copies;
mod deciding;
mod decision;
mod holding;
mod leaving;
mod peer;
mod readable;
mod recording;
mod state;
mod verify;

pub use self::leaving::Leave;
pub(crate) use self::readable::{AlreadyRead, MayDrop};
pub(crate) use self::state::Session;
