//! Finding damaged blocks and repairing them from the peer: on every read, on an operator's
//! `verify`, and in the background.

pub(crate) mod reader;
pub(crate) mod scrub;
pub(crate) mod verify;
