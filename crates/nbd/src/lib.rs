//! The server side of the [NBD protocol], as a state machine without I/O.
//!
//! An event loop keeps one [`Connection`] and one input buffer per client, and then:
//!
//! 1. appends what the socket received to the buffer, and calls [`Connection::poll`] until it
//!    returns [`Event::NeedInput`];
//! 2. answers [`Event::Opening`] when it has decided, and then each [`Request`] with one of the
//!    `reply_*` methods, at any time and in any order;
//! 3. writes [`Connection::output`] to the socket, starting with the greeting that is already
//!    there when the connection is new.
//!
//! Every request that comes out is valid: not empty, inside the export, and allowed on it. The
//! others are refused here. Payloads are never copied, in either direction.
//!
//! Two duties stay with the caller:
//!
//! - **Durability.** Exports advertise flush, FUA and multi-connection, and FUA is not passed on:
//!   every change must be durable, and visible on all connections, before its reply.
//! - **Back-pressure.** Stop reading from a client that has too many requests unanswered or too
//!   much output unsent, and give the handshake a deadline.
//!
//! [NBD protocol]: https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md

mod connection;
mod context;
mod error;
mod export;
mod handshake;
mod long_reads;
mod output;
mod reply;
mod request;
mod wire;

pub use connection::{Connection, Event};
pub use context::Extent;
pub use error::{Errno, ProtocolError};
pub use export::{Export, Exports};
pub use handshake::TlsPolicy;
pub use output::Output;
pub use request::{Command, MAX_PAYLOAD_BYTES, ReplyTo, Request};
