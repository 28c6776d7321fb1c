//! Clients that may have gone without the driver seeing it.
//!
//! Over TCP, the end of a connection waits behind whatever the client has yet to send. So after a
//! node has stood still, it may read the writes of a client that died long ago. Such a write waits
//! if another connection has written its blocks since, until its client is known to have been there
//! after that. `late` asks the same of a write that is forwarded.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use super::origin::Caller;
use crate::api::ClientId;
use crate::change::overlap;

/// A write that is older than all of these waits, whatever its blocks.
const RECENT_WRITES: usize = 4096;

#[derive(Default)]
pub(super) struct Unseen {
    /// When each such client was last known to be there.
    last_seen: BTreeMap<ClientId, Duration>,
    /// The latest writes: when each got its place, and for which client, unless for the peer's.
    recent: VecDeque<(Duration, Option<ClientId>, Range<u32>)>,
    /// The time of the last that has left `recent`.
    forgotten: Option<Duration>,
}

impl Unseen {
    pub(super) fn set(&mut self, client: ClientId, last_seen: Option<Duration>) {
        match last_seen {
            Some(time) => self.last_seen.insert(client, time),
            None => self.last_seen.remove(&client),
        };
    }

    pub(super) fn placed(&mut self, now: Duration, client: Option<ClientId>, blocks: Range<u32>) {
        if self.recent.len() == RECENT_WRITES {
            self.forgotten = self.recent.pop_front().map(|(time, ..)| time);
        }
        self.recent.push_back((now, client, blocks));
    }

    pub(super) fn may_have_gone_by(&self, client: ClientId, time: Duration) -> bool {
        self.last_seen.get(&client).is_some_and(|&seen| seen <= time)
    }

    /// Whether this write might land on one that was made after its client had gone.
    pub(super) fn must_wait(&self, caller: Caller, blocks: &Range<u32>) -> bool {
        let Some(&seen) = self.last_seen.get(&caller.client) else { return false };
        let since = seen.max(caller.sent_after);
        let mut newer = self.recent.iter().rev().take_while(|(time, ..)| *time >= since);
        self.forgotten >= Some(since)
            || newer.any(|(_, by, other)| *by != Some(caller.client) && overlap(other, blocks))
    }
}
