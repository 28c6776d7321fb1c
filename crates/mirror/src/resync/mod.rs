//! Resync: fetching what a replica or a copy is missing, beside the mirrored writes.
//!
//! The receiver claims the blocks, a window at a time, and the sender pushes them in order. It sends no
//! block of its volume that a mirrored write is about to bring. So what the receiver takes is from before
//! the feed's start, and durable: it takes a block only while that is still missing.

mod bound;
mod claiming;
mod echo;
mod pace;
mod pacer;
mod receiver;
mod sender;
mod stream;

pub(crate) use self::receiver::Receiver;
pub(crate) use self::sender::{Pacing, Sender};
