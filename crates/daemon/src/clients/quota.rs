//! Bounds on what clients can make the daemon hold.
//!
//! A client at a bound is not read from until replies have drained, so it waits and loses nothing.
//! Those that wait because of the others are served in order: what they need is set aside as it drains.
//! Otherwise small requests would take it all before a large one fitted.

use std::ops::{Add, AddAssign, SubAssign};

use twinvol_mirror::ClientId;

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
    /// Who waits for room within `ALL_CLIENTS`, and for how much. The oldest is first.
    queue: Vec<(ClientId, Load)>,
    /// Something was given back, so a waiting client is worth another try.
    pub(super) freed: bool,
    /// A client had to wait because of what the others hold.
    pub(super) contended: bool,
}

impl Quota {
    /// Whether a client that already holds `held` may take `more`.
    pub(super) fn allows(&mut self, client: ClientId, held: Load, more: Load) -> bool {
        if !(held + more).within(PER_CLIENT) {
            self.leave_queue(client);
            return false;
        }
        let is_modest = (held + more).within(MODEST);
        let place = self.queue.iter().take_while(|(waiter, _)| *waiter != client).count();
        let set_aside = self.queue[..place].iter().fold(Load::NONE, |sum, (_, load)| sum + *load);
        let allowed = match is_modest {
            true => self.could_hold(more),
            false => (self.total + set_aside + more).within(ALL_CLIENTS),
        };
        if allowed || is_modest {
            self.leave_queue(client);
        } else if let Some((_, wanted)) = self.queue.get_mut(place) {
            *wanted = more;
        } else {
            self.queue.push((client, more));
        }
        self.contended |= !allowed;
        allowed
    }

    /// It no longer waits, so nothing more is set aside for it.
    pub(super) fn leave_queue(&mut self, client: ClientId) {
        let before = self.queue.len();
        self.queue.retain(|(waiter, _)| *waiter != client);
        self.freed |= self.queue.len() < before;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn room_is_set_aside_for_the_oldest_waiter_until_it_takes_it_or_leaves() {
        let (small, large) = (Load::request(1 << 20), Load::request(4 << 20));
        for leaves in [false, true] {
            let mut quota = Quota::default();
            quota.exchange(Load::NONE, Load::bytes(ALL_CLIENTS.bytes));
            assert!(!quota.allows(1, Load::NONE, large));
            for _ in 0..4 {
                quota.exchange(Load::bytes(small.bytes), Load::NONE);
                assert!(!quota.allows(2, Load::NONE, small));
                assert!(quota.allows(3, Load::NONE, Load::request(4096)));
            }
            quota.freed = false;
            if leaves {
                quota.leave_queue(1);
                assert!(quota.freed && quota.allows(2, Load::NONE, small));
            } else {
                assert!(quota.allows(1, Load::NONE, large));
            }
        }
    }
}
