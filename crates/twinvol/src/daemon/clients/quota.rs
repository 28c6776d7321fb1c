//! Bounds on what clients can make the daemon hold.
//!
//! A client at a bound is not read from until replies have drained, so it waits and loses nothing.

use std::ops::{Add, AddAssign, SubAssign};

/// Unanswered requests, and the bytes of their payloads and of unsent replies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Load {
    pub(super) requests: usize,
    pub(super) bytes: usize,
}

/// Two of the largest requests.
const PER_CLIENT: Load = Load { requests: 1024, bytes: 64 << 20 };
const ALL_CLIENTS: Load = Load { requests: 8192, bytes: 256 << 20 };
/// A client that holds this little goes on when others have used up `ALL_CLIENTS`...
pub(super) const MODEST: Load = Load { requests: 32, bytes: 256 << 10 };
/// ...up to here, which only a crowd of clients, or requests that outlived theirs, can reach.
const CEILING: Load = Load { requests: 2 * ALL_CLIENTS.requests, bytes: 2 * ALL_CLIENTS.bytes };

#[derive(Default)]
pub(super) struct Quota {
    total: Load,
    /// Something was given back, so a waiting client is worth another try.
    pub(super) freed: bool,
    /// A client had to wait because of what the others hold.
    pub(super) contended: bool,
}

impl Quota {
    /// Whether a client that already holds `held` may take `more`.
    pub(super) fn allows(&mut self, held: Load, more: Load) -> bool {
        if !(held + more).within(PER_CLIENT) {
            return false;
        }
        let limit = if (held + more).within(MODEST) { CEILING } else { ALL_CLIENTS };
        let allowed = (self.total + more).within(limit);
        self.contended |= !allowed;
        allowed
    }

    /// For what cannot wait.
    pub(super) fn could_hold(&self, more: Load) -> bool {
        (self.total + more).within(CEILING)
    }

    pub(super) fn exchange(&mut self, old: Load, new: Load) {
        self.freed |= !old.within(new);
        self.total += new;
        self.total -= old;
    }
}

impl Load {
    pub(super) const NONE: Load = Load { requests: 0, bytes: 0 };

    pub(super) fn bytes(bytes: usize) -> Load {
        Load { requests: 0, bytes }
    }

    pub(super) fn request(bytes: usize) -> Load {
        Load { requests: 1, bytes }
    }

    fn within(self, limit: Load) -> bool {
        self.requests <= limit.requests && self.bytes <= limit.bytes
    }
}

impl Add for Load {
    type Output = Load;

    fn add(self, other: Load) -> Load {
        Load { requests: self.requests + other.requests, bytes: self.bytes + other.bytes }
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Load) {
        *self = *self + other;
    }
}

impl SubAssign for Load {
    fn sub_assign(&mut self, other: Load) {
        self.requests -= other.requests;
        self.bytes -= other.bytes;
    }
}
