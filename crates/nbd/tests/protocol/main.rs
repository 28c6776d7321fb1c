//! The protocol as a client sees it. The numbers are spelled out again here, from the
//! specification, so that a wrong constant in the crate cannot agree with itself.

mod client;
mod handshake;
mod hostile;
mod transmission;
