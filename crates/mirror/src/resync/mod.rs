//! Resync: draining what each node is missing, in the volume and in divergence copies, while the
//! pair mirrors as usual.
//!
//! The sender pushes, because only it knows the order that suits its disk. It sends a block at
//! most once in a session, and only if no mirrored write has touched it. So what it sends is from
//! before the adoption, and durable. The receiver takes a block only while it is still missing, so
//! a batch that a newer write has overtaken does no harm.

mod echo;
mod head_start;
mod pace;
mod pacer;
mod receiver;
mod sender;
mod stream;
mod tail;

pub(crate) use self::echo::UsualRoundTrip;
pub(crate) use self::head_start::HeadStart;
pub(crate) use self::receiver::Receiver;
pub(crate) use self::sender::Sender;
pub(crate) use self::tail::Tail;
