//! Which part of the daemon an event belongs to.

use mio::Token;

pub(crate) const WAKER: Token = Token(0);
pub(crate) const SIGNALS: Token = Token(1);
pub(crate) const DISK: Token = Token(2);
pub(crate) const NBD_LISTENER: Token = Token(3);
/// The first of a range that ends at `LINK_LISTENER`.
pub(crate) const CLIENTS: Token = Token(4);
pub(crate) const LINK_LISTENER: Token = Token(1 << 20);
/// The first of a range without end.
pub(crate) const LINKS: Token = Token(LINK_LISTENER.0 + 1);
