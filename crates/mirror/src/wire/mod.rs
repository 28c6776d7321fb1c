//! What the nodes say to each other.
//!
//! `message` lists the *families* of messages, and each mechanism has its own in a file beside it.
//! Those that carry or confirm blocks are *packed*: `postcard` knows their fields by position, so a
//! change needs a new protocol. All others are *tagged*, by `minicbor`, and can gain fields. Any family
//! can gain messages. `greeting` has what the nodes agree by, and docs/architecture.md the steps.

mod advance;
mod backups;
mod bases;
mod basics;
mod client;
mod codec;
mod copies;
mod decision;
mod early;
mod feed;
mod forms;
#[cfg(test)]
pub(crate) mod golden;
mod greeting;
mod growth;
mod hold;
mod liveness;
mod message;
mod resync;
mod service;
mod settlements;
mod snapshots;
mod standing;
pub(crate) mod twins;
mod verify;

pub(crate) use self::advance::*;
pub(crate) use self::backups::*;
pub(crate) use self::bases::*;
pub(crate) use self::basics::*;
pub(crate) use self::client::*;
pub(crate) use self::codec::Heads;
pub(crate) use self::copies::*;
pub(crate) use self::decision::*;
pub(crate) use self::early::*;
pub(crate) use self::feed::*;
pub(crate) use self::forms::{from_tagged, to_tagged};
pub(crate) use self::greeting::*;
pub(crate) use self::growth::*;
pub(crate) use self::hold::*;
pub(crate) use self::liveness::*;
pub(crate) use self::message::Message;
pub(crate) use self::resync::*;
pub(crate) use self::service::*;
pub(crate) use self::settlements::*;
pub(crate) use self::snapshots::*;
pub(crate) use self::standing::*;
pub(crate) use self::verify::*;
