//! A long request whose client has had to be seen twice *reserves* the rest of its range, on both nodes.
//!
//! Each later piece could otherwise meet a new rival, and a TCP client can be asked only a few times.

use std::collections::BTreeMap;
use std::ops::Range;

use super::state::Writes;
use super::write::Write;
use crate::api::{Lane, MAX_REQUEST_BLOCKS, RequestId};
use crate::change::{Body, overlap};
use crate::out::Out;
use crate::wire::ClientMessage;

/// Each write is compared with them all. A request that gets none may only have to be asked again.
const MOST_FOR_FOLLOWER: usize = 256;

#[derive(Default)]
pub(super) struct Reserved {
    ours: BTreeMap<RequestId, Reservation>,
    /// On a leader.
    followers: BTreeMap<RequestId, Range<u32>>,
}

struct Reservation {
    blocks: Range<u32>,
    is_with_leader: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Reserver {
    Ours(RequestId),
    Follower,
}

impl Reserved {
    /// Due at each contest, and at each piece, which frees the blocks before it.
    pub(super) fn renew(&mut self, out: &mut Out, write: &mut Write, forwards: bool) {
        let is_contested = write.vetting.contests > 1 && write.pieces.has_begun();
        let Some(request) = write.caller().filter(|_| is_contested).map(|it| it.id) else { return };
        let blocks = write.pieces.blocks_left(&write.span);
        // Those would hold the others up for so long that the pair might split.
        if matches!(write.span.body, Body::Allocated(_)) && blocks.len() > MAX_REQUEST_BLOCKS {
            return;
        }
        let is_with_leader = forwards
            && out.offer(Lane::Writes, ClientMessage::Reserve { request, blocks: blocks.clone() });
        // The leader's release reserves nothing, so the rest goes whole.
        write.pieces.cuts_data &= is_with_leader == forwards;
        self.ours.insert(request, Reservation { blocks, is_with_leader });
    }

    pub(super) fn end(&mut self, out: &mut Out, request: RequestId) {
        if self.ours.remove(&request).is_some_and(|it| it.is_with_leader) {
            out.offer(Lane::Writes, ClientMessage::Reserve { request, blocks: 0..0 });
        }
    }

    pub(super) fn may_hold_leader_up(&self, request: RequestId) -> bool {
        self.ours.get(&request).is_some_and(|it| it.is_with_leader)
    }
}

impl Writes {
    /// See [`ClientMessage::Reserve`].
    pub(crate) fn reserve_for_follower(&mut self, request: RequestId, blocks: Range<u32>) {
        let reserved = &mut self.reserved.followers;
        reserved.remove(&request);
        if !blocks.is_empty() && reserved.len() < MOST_FOR_FOLLOWER {
            reserved.insert(request, blocks);
        }
    }

    /// It takes no more of their pieces.
    pub(crate) fn end_followers_reservations(&mut self) {
        self.reserved.followers.clear();
    }

    /// Only a write that has yet to get any place gives way.
    pub(super) fn reserver_against(&self, write: &Write) -> Option<Reserver> {
        let covers = |it: &Range<u32>| overlap(it, &write.span.blocks());
        let ours = self.reserved.ours.iter().find(|(_, it)| covers(&it.blocks));
        let ours = ours.map(|(&id, _)| Reserver::Ours(id));
        match write.caller() {
            None => ours.filter(|_| write.unjudged.is_some()),
            Some(_) if write.keeps_its_place() || write.pieces.has_begun() => None,
            Some(_) => {
                ours.or(self.reserved.followers.values().any(covers).then_some(Reserver::Follower))
            }
        }
    }

    /// Its next piece must not stand behind a write that waits for it. The follower's writes keep their order.
    pub(super) fn bring_reserver_forward(&mut self) {
        while let Some(reserver) = self.queue.front().and_then(|it| self.reserver_against(it)) {
            let place = self.queue.iter().position(|it| match reserver {
                Reserver::Ours(id) => it.caller().is_some_and(|it| it.id == id),
                Reserver::Follower => it.caller().is_none(),
            });
            let write = place.filter(|&it| it > 0).and_then(|place| self.queue.remove(place));
            let Some(write) = write else { break };
            self.queue.push_front(write);
        }
    }
}
