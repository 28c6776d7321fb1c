//! What the nodes say to each other, encoded with `postcard`.
//!
//! These types exist only for the link, so that nothing else in the crate can change its bytes by
//! accident. `twins` has the link's own forms of things that are also stored or shown. Any change
//! here needs a new protocol version in the link's handshake, and new golden bytes.

mod codec;
#[cfg(test)]
mod golden;
mod messages;
pub(crate) mod twins;

pub(crate) use self::codec::{hash, micros, require};
pub(crate) use self::messages::*;
