//! Which part of the daemon an event belongs to.

use mio::Token;

pub(super) const WAKER: Token = Token(0);
pub(super) const SIGNALS: Token = Token(1);
pub(super) const NBD_LISTENER: Token = Token(2);
/// Any of the clients' processes that are being watched.
pub(super) const DEPARTURES: Token = Token(3);
/// The first of a range that ends at `LINK_LISTENER`.
pub(super) const CLIENTS: Token = Token(4);
pub(super) const LINK_LISTENER: Token = Token(1 << 20);
/// The first of a range without end.
pub(super) const LINKS: Token = Token(LINK_LISTENER.0 + 1);
