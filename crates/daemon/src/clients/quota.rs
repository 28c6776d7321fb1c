//! Bounds on what clients can make the daemon hold.
//!
//! A client at a bound is not read from until replies have drained, so it waits and loses nothing.
//! Each connection draws on one [`Pool`], so no writer waits for what a backup has yet to take, and nobody
//! on a fast link for a slow one.
//!
//! Within a pool, a client that holds little has a reserve to draw on. The others wait in order: what they
//! need is set aside as it drains. Otherwise small requests would take it all before a large one fitted.
//!
//! journal/client-bounds.md adds the sizes up.

use std::collections::BTreeMap;
use std::ops::{Add, AddAssign, Sub, SubAssign};

use twinvol_mirror::ClientId;

/// Unanswered requests, and the bytes of their payloads and of unsent replies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Load {
    pub(super) requests: usize,
    pub(super) bytes: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Pool {
    #[default]
    Handshakes,
    Readers,
    /// Those that have written, and the holder of an exclusive volume.
    Writers,
    /// Readers and writers whose memory drains at the pace of a narrow link, or not at all while it is cut.
    Slow,
}

struct Limits {
    /// For all together. A request of over half of it may go up to `MOST_BYTES`, if that is more.
    shared_bytes: usize,
    /// A client that holds no more than this draws on the reserve first.
    modest: Load,
    reserve: Load,
}

const REQUESTS_PER_CLIENT: usize = 1024;
const SHARED_REQUESTS: usize = 8192;
/// The largest request, and some small ones beside it.
const MOST_BYTES: usize = 33 << 20;
/// A long read is made in such pieces, where the client allows it.
pub(super) const READ_PIECE_BYTES: u32 = 256 << 10;
/// A client that would hold only one commit goes on even if a crowd has used up the reserve...
const LEAST: Load = Load { requests: 2, bytes: 12 << 10 };
/// ...which adds at most this to a pool.
const LEAST_OF_ALL: Load = Load { requests: 2048, bytes: 4 << 20 };
/// For what ending clients have left in their sockets. It only moves here from the kernel's memory.
const LAST_REQUESTS_BYTES: usize = 512 << 20;
/// So many connections at a time have a large input buffer.
const LARGE_BUFFERS: usize = 64;

impl Pool {
    const fn limits(self) -> Limits {
        let (shared_bytes, modest_bytes, reserve_bytes) = match self {
            Pool::Handshakes => (2 << 20, 16 << 10, 1 << 20),
            Pool::Readers => (12 << 20, READ_PIECE_BYTES as usize + 4096, 4 << 20),
            Pool::Writers => (MOST_BYTES, 2 << 20, 8 << 20),
            Pool::Slow => (256 << 20, 2 << 20, 8 << 20),
        };
        let modest = Load { requests: 32, bytes: modest_bytes };
        Limits { shared_bytes, modest, reserve: Load { requests: 2048, bytes: reserve_bytes } }
    }
}

/// What one client has of a pool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Holding {
    pub(super) pool: Pool,
    pub(super) load: Load,
}

impl Holding {
    fn is_modest(self) -> bool {
        self.load.within(self.pool.limits().modest)
    }
}

#[derive(Default)]
pub(super) struct Quota {
    accounts: [Account; 4],
    /// Requests that have outlived their clients. They count against readers and writers.
    orphans: Load,
    last_requests_bytes: usize,
    large_buffers: usize,
    /// Something was given back, so a waiting client is worth another try.
    pub(super) freed: bool,
}

#[derive(Default)]
struct Account {
    total: Load,
    /// The part of that which modest clients hold.
    modest: Load,
    /// What the waiting clients need, by their numbers. The oldest is first.
    queue: BTreeMap<u64, Load>,
    numbers: BTreeMap<ClientId, u64>,
    /// A client that held nothing had to wait.
    has_starved: bool,
}

impl Quota {
    /// Whether a client that has been charged with `held` may take `more`.
    pub(super) fn allows(&mut self, client: ClientId, held: Holding, more: Load) -> bool {
        let (pool, wanted) = (held.pool, held.load + more);
        let Limits { shared_bytes, modest, reserve } = pool.limits();
        if !wanted.within(Load { requests: REQUESTS_PER_CLIENT, bytes: MOST_BYTES }) {
            self.leave_queue(client, pool);
            return false;
        }
        let most = Load { requests: SHARED_REQUESTS, bytes: MOST_BYTES.max(shared_bytes) };
        let shared =
            if more.bytes > shared_bytes / 2 { most } else { Load { bytes: shared_bytes, ..most } };
        let orphans = if pool == Pool::Handshakes { Load::NONE } else { self.orphans };
        let account = &mut self.accounts[pool as usize];
        let total = account.total + orphans + more;
        let allowed = (wanted.within(LEAST) && total.within(most + reserve + LEAST_OF_ALL))
            || (wanted.within(modest)
                && (account.modest + more).within(reserve)
                && total.within(most + reserve))
            || account.fits_in_turn(client, total - account.modest.up_to(reserve), shared);
        if allowed {
            self.leave_queue(client, pool);
        } else {
            account.enqueue(client, more);
            account.has_starved |= held.load.bytes == 0;
        }
        allowed
    }

    /// It no longer waits, so nothing more is set aside for it.
    pub(super) fn leave_queue(&mut self, client: ClientId, pool: Pool) {
        let account = &mut self.accounts[pool as usize];
        if let Some(number) = account.numbers.remove(&client) {
            account.queue.remove(&number);
            self.freed = true;
        }
    }

    /// Whether a client may take all that it holds over to that pool.
    pub(super) fn has_room_for(&self, pool: Pool, load: Load) -> bool {
        let Limits { shared_bytes, reserve, .. } = pool.limits();
        let total = self.accounts[pool as usize].total;
        load.bytes <= LEAST.bytes || total.bytes + load.bytes <= shared_bytes + reserve.bytes
    }

    pub(super) fn exchange(&mut self, old: Holding, new: Holding) {
        if old == new {
            return;
        }
        self.freed |= old.pool != new.pool || !old.load.within(new.load);
        let account = &mut self.accounts[old.pool as usize];
        account.total -= old.load;
        if old.is_modest() {
            account.modest -= old.load;
        }
        let account = &mut self.accounts[new.pool as usize];
        account.total += new.load;
        if new.is_modest() {
            account.modest += new.load;
        }
    }

    pub(super) fn add_orphans(&mut self, load: Load) {
        self.orphans += load;
    }

    pub(super) fn end_orphan(&mut self, load: Load) {
        self.orphans -= load;
        self.freed = true;
    }

    pub(super) fn could_hold_last_requests(&self, bytes: usize) -> bool {
        self.last_requests_bytes + bytes <= LAST_REQUESTS_BYTES
    }

    pub(super) fn exchange_last_requests(&mut self, old_bytes: usize, new_bytes: usize) {
        self.last_requests_bytes = self.last_requests_bytes + new_bytes - old_bytes;
    }

    /// Half of them are kept for clients that have filled a small one.
    pub(super) fn take_large_buffer(&mut self, has_filled_small: bool) -> bool {
        let most = if has_filled_small { LARGE_BUFFERS } else { LARGE_BUFFERS / 2 };
        let is_free = self.large_buffers < most;
        self.large_buffers += usize::from(is_free);
        is_free
    }

    pub(super) fn return_large_buffer(&mut self) {
        self.large_buffers -= 1;
    }

    /// For each pool: whether a client has starved in it since the last call.
    pub(super) fn take_starvation(&mut self) -> impl Fn(Pool) -> bool + use<> {
        let starved = self.accounts.each_mut().map(|it| std::mem::take(&mut it.has_starved));
        move |pool| starved[pool as usize]
    }
}

impl Account {
    /// Whether `total` fits beside what those ahead of this client need. It stops at the first that does not
    /// fit, so a long queue costs no more than a short one.
    fn fits_in_turn(&self, client: ClientId, mut total: Load, limit: Load) -> bool {
        let number = self.numbers.get(&client).copied().unwrap_or(u64::MAX);
        total.within(limit)
            && self.queue.iter().take_while(|(ahead, _)| **ahead < number).all(|(_, load)| {
                total += *load;
                total.within(limit)
            })
    }

    fn enqueue(&mut self, client: ClientId, wanted: Load) {
        let next = self.queue.last_key_value().map_or(0, |(last, _)| last + 1);
        self.queue.insert(*self.numbers.entry(client).or_insert(next), wanted);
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

    fn up_to(self, limit: Load) -> Load {
        Load { requests: self.requests.min(limit.requests), bytes: self.bytes.min(limit.bytes) }
    }
}

impl Add for Load {
    type Output = Load;

    fn add(self, other: Load) -> Load {
        Load { requests: self.requests + other.requests, bytes: self.bytes + other.bytes }
    }
}

impl Sub for Load {
    type Output = Load;

    fn sub(self, other: Load) -> Load {
        Load { requests: self.requests - other.requests, bytes: self.bytes - other.bytes }
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Load) {
        *self = *self + other;
    }
}

impl SubAssign for Load {
    fn sub_assign(&mut self, other: Load) {
        *self = *self - other;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn writer(bytes: usize) -> Holding {
        Holding { pool: Pool::Writers, load: Load::bytes(bytes) }
    }

    #[test]
    fn room_is_set_aside_for_the_oldest_waiter_until_it_takes_it_or_leaves() {
        let (small, large) = (Load::request(3 << 20), Load::request(12 << 20));
        for leaves in [false, true] {
            let (mut quota, mut held) = (Quota::default(), MOST_BYTES);
            quota.exchange(writer(0), writer(held));
            assert!(!quota.allows(1, writer(0), large));
            for _ in 0..4 {
                quota.exchange(writer(held), writer(held - small.bytes));
                held -= small.bytes;
                assert!(!quota.allows(2, writer(0), small));
                assert!(quota.allows(3, writer(0), Load::request(64 << 10)));
            }
            quota.freed = false;
            if leaves {
                quota.leave_queue(1, Pool::Writers);
                assert!(quota.freed && quota.allows(2, writer(0), small));
            } else {
                assert!(quota.allows(1, writer(0), large));
            }
        }
    }

    #[test]
    fn modest_clients_leave_room_for_the_largest_request_and_a_crowd_for_a_commit() {
        let (mut quota, mib) = (Quota::default(), Load::request(1 << 20));
        (0..8).for_each(|_| quota.exchange(writer(0), writer(mib.bytes)));
        assert!(quota.allows(1, writer(0), Load::request(32 << 20)));
        quota.exchange(writer(0), writer(MOST_BYTES));
        assert!(!quota.allows(2, writer(0), mib));
        assert!(quota.allows(3, writer(0), Load::request(8 << 10)));
    }
}
