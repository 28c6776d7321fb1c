//! Resync: fetching what a replica or a copy is missing, beside the mirrored writes.
//!
//! The receiver claims the blocks, and the sender then pushes them, because only it knows the order
//! that suits its disk. It sends a block of its volume only if no mirrored write has touched it. So
//! what it sends is from before the feed's start, and durable. The receiver takes a block only while
//! it is still missing, so a batch that a newer write has overtaken does no harm.

mod echo;
mod pace;
mod pacer;
mod receiver;
mod sender;
mod stream;
mod tail;

pub(crate) use self::receiver::Receiver;
pub(crate) use self::sender::{Pacing, Sender};
