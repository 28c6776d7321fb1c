//! How the clients' requests are getting on, which the node's patience goes by.

use std::time::Duration;

use super::state::Writes;
use super::write::Write;
use crate::versions::Versions;

/// The oldest request that waits for the peer, and for nothing here.
#[derive(Clone, Copy)]
pub(crate) struct Waiting {
    pub(crate) since: Duration,
    pub(crate) bytes: usize,
}

/// One look at the writes of this node's own clients.
#[derive(Clone, Copy, Default)]
pub(crate) struct Progress {
    /// How many have succeeded since the last look, and if any has, how many are still under way.
    pub(crate) answered: usize,
    pub(crate) under_way: usize,
    /// The data of those that have been answered.
    pub(crate) bytes: u64,
    /// How long a wait has been that has just ended, and that was for a follower's client to be seen.
    pub(crate) for_clients: Duration,
    /// How long the slowest of those that have succeeded took.
    pub(crate) took: Duration,
    /// Some write, of whichever node, is under way.
    pub(crate) is_busy: bool,
    /// The oldest has come back from the peer with its place, and has yet to be confirmed.
    pub(crate) is_half_way: bool,
    pub(crate) waiting: Option<Waiting>,
}

impl Writes {
    /// Of this node's own clients. `is_held`: the queue has no route until the peer answers.
    pub(crate) fn progress(&mut self, versions: &Versions, is_held: bool) -> Progress {
        let is_own = |write: &&Write| write.origin.client().is_some();
        let waiting = |write: &Write, since| Waiting { since, bytes: write.span.body.data_bytes() };
        // In a feed that has yet to start, a lone write may stand behind one of the follower's.
        let mut is_behind_peers = false;
        let oldest = self.applied.iter().filter(|it| !it.wait.is_confirmed()).find_map(|it| {
            is_behind_peers |= it.wait.is_in_feed();
            let write = it.write.as_deref().filter(is_own)?;
            Some((write, it.mirrored_at.or(is_behind_peers.then_some(write.arrived))?))
        });
        // Its time in this node's own queue does not count, but an earlier trip to the peer does.
        let mirrored = oldest
            .map(|(it, mirrored_at)| {
                waiting(it, if it.was_forwarded { it.arrived } else { mirrored_at })
            })
            .filter(|_| self.first_waits_for_peer(versions));
        // One that is parked waits for the peer to say whether it is still awaited, unless it waits for its own client.
        let is_held = is_held
            || self
                .queue
                .front()
                .is_some_and(|it| self.in_the_way_of(it).any(|it| !it.vetting.has_waited))
            || (self.has_most_in_flight() && self.first_waits_for_peer(versions));
        let held = self.queue.iter().take_while(|_| is_held).find(|it| is_own(&it.as_ref()));
        let unapplied = self.forwarded.values().next().or(held).map(|it| waiting(it, it.arrived));
        Progress {
            waiting: mirrored.or(unapplied),
            is_busy: !self.applied.is_empty() || !self.forwarded.is_empty(),
            is_half_way: oldest.is_some_and(|(it, _)| it.was_forwarded),
            under_way: match self.answered {
                0 => 0,
                _ => {
                    self.applied.iter().filter_map(|it| it.write.as_deref()).filter(is_own).count()
                        + self.forwarded.len()
                }
            },
            answered: std::mem::take(&mut self.answered),
            bytes: std::mem::take(&mut self.answered_bytes),
            for_clients: std::mem::take(&mut self.for_clients),
            took: std::mem::take(&mut self.took),
        }
    }
}
