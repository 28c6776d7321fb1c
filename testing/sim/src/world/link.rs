//! The fibre, the connections over it, and the drivers' dialling.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use twinvol_mirror::{Delivery, Event, Lane, LinkId, Node};

use super::delivery::Tally;
use super::{Due, World, trace};
use crate::Side::{self, A, B};

/// How long a driver waits before it dials again, after the immediate first try.
const REDIAL: Duration = Duration::from_millis(50);
/// How long a lost packet waits to be sent again. That doubles each time.
const RESEND: Duration = Duration::from_millis(6);
const USUAL_BUFFER_BYTES: usize = 256 << 10;

enum Packet {
    /// The last of the handshake: the receiver's end of the connection is ready.
    Open,
    Message(Lane, Bytes),
    Reset,
}

impl Packet {
    fn bytes(&self) -> usize {
        if let Packet::Message(_, bytes) = self { bytes.len() } else { 0 }
    }
}

/// What is on its way to one node. Connections share the queue, as they share the fibre.
#[derive(Default)]
struct Direction {
    queue: VecDeque<(Duration, LinkId, Packet)>,
    blocked: bool,
    arrival_due: bool,
    /// In place of the link's own.
    time_per_block: Option<Duration>,
    relay: Option<Relay>,
    /// So many bytes have left the sender, and nothing overtakes them. If unknown, it is left to chance.
    buffer_bytes: Option<usize>,
    tally: Tally,
}

/// It passes on at once all that was sent together, and then pauses for as long as that would have taken.
#[derive(Default)]
struct Relay {
    time_per_block: Duration,
    /// When the last was sent, and when that is passed on.
    last: (Duration, Duration),
    free_at: Duration,
}

impl Relay {
    fn passes_at(&mut self, now: Duration, bytes: usize) -> Duration {
        if now > self.last.0 {
            self.free_at = self.free_at.max(now);
            self.last = (now, self.free_at);
        }
        self.free_at +=
            self.time_per_block.mul_f64(bytes as f64 / twinvol_store::BLOCK_BYTES as f64);
        self.last.1
    }
}

/// How many begin within the first `bytes` of the queue.
fn packets_within(queue: &VecDeque<(Duration, LinkId, Packet)>, bytes: usize) -> usize {
    let starts = queue
        .iter()
        .scan(0, |end, (.., packet)| Some(std::mem::replace(end, *end + packet.bytes())));
    starts.take_while(|&start| start < bytes).count()
}

#[derive(Default)]
pub(super) struct Link {
    towards: [Direction; 2],
    /// The connection that each driver holds.
    pub(super) held: [Option<LinkId>; 2],
    pub(super) last_id: LinkId,
    dial_due: bool,
    /// What the kernels give as the shortest round trip, if that is not the truth.
    kernels_round_trip: Option<Duration>,
}

impl Link {
    pub(super) fn is_blocked(&self) -> bool {
        self.towards.iter().any(|direction| direction.blocked)
    }
}

impl World {
    /// Silently stops, or lets through again, everything towards `side`. As with TCP, nothing is
    /// lost from a connection that outlives the cut.
    pub fn block_towards(&mut self, side: Side, blocked: bool) {
        self.trace(format_args!("link towards {side} blocked: {blocked}"));
        if std::mem::replace(&mut self.link.towards[side].blocked, blocked) != blocked {
            self.disturb();
        }
        self.expect_arrival(side);
    }

    pub fn cut_link(&mut self) {
        Side::BOTH.into_iter().for_each(|side| self.block_towards(side, true));
    }

    pub fn heal_link(&mut self) {
        Side::BOTH.into_iter().for_each(|side| self.block_towards(side, false));
    }

    pub fn set_link_time_per_block(&mut self, time: Duration) {
        self.trace(format_args!("the link now takes {time:?} for a block"));
        self.disturb();
        self.setup.link_time_per_block = time;
    }

    /// The same, and a message that is crossing starts again at that pace, where it would keep its old one.
    pub fn widen_link(&mut self, time_per_block: Duration) {
        assert!(time_per_block < self.setup.link_time_per_block);
        self.set_link_time_per_block(time_per_block);
        self.agenda.retain(|_, due| !matches!(due, Due::Arrival(_) | Due::Progress(_)));
        for side in Side::BOTH {
            self.link.towards[side].arrival_due = false;
            self.expect_arrival(side);
        }
    }

    pub fn narrow_towards(&mut self, side: Side, time_per_block: Duration) {
        self.trace(format_args!(
            "the link towards {side} now takes {time_per_block:?} for a block"
        ));
        self.disturb();
        self.link.towards[side].time_per_block = Some(time_per_block);
    }

    pub fn relay_towards(&mut self, side: Side, time_per_block: Duration) {
        self.disturb();
        self.link.towards[side].relay = Some(Relay { time_per_block, ..Relay::default() });
    }

    pub fn buffer_towards(&mut self, side: Side, bytes: usize) {
        self.link.towards[side].buffer_bytes = Some(bytes);
    }

    pub fn set_link_latency(&mut self, typical: Duration) {
        self.trace(format_args!("the link's delay is now {typical:?}"));
        self.setup.link_latency = typical;
    }

    /// The same unknown to the kernels, as beyond a relay, or after a change of route.
    pub fn reroute(&mut self, typical: Duration) {
        self.link.kernels_round_trip = Some(2 * self.setup.link_latency);
        self.set_link_latency(typical);
    }

    pub fn lose_packets(&mut self, percent: u32) {
        self.trace(format_args!("the link now loses {percent}% of its packets"));
        self.disturb();
        self.setup.lost_percent = percent;
    }

    fn time_to_resend(&mut self, to: Side) -> Duration {
        let mut time = Duration::ZERO;
        while self.setup.lost_percent > 0
            && time < self.setup.config.link_timeout / 8
            && self.rng.u32(..100) < self.setup.lost_percent
        {
            self.link.towards[to].tally.loses_packet();
            time = 2 * time + RESEND;
        }
        time
    }

    /// As a driver asks its kernel, while the node wants to know.
    pub(super) fn look_at_delivery(&mut self, side: Side) -> Option<Delivery> {
        let watches = self.node(side)?.watches_link(self.clock(side, self.now));
        let id = self.link.held[side].filter(|_| watches)?;
        let is_open = !self.link.is_blocked() && self.machines[side.peer()].powered;
        let mut inward = self.link.towards[side].queue.iter().map(|(due, ..)| *due <= self.now);
        let has_gap = self.setup.lost_percent > 0
            && is_open
            && inward.next() == Some(false)
            && inward.any(|is_here| is_here);
        let Direction { tally, queue, .. } = &mut self.link.towards[side.peer()];
        let has_socket = self.link.held[side.peer()] == Some(id)
            || matches!(queue.front(), Some((_, _, Packet::Open)));
        let bytes = || queue.iter().map(|(.., packet)| packet.bytes()).sum();
        let round_trip = self.link.kernels_round_trip.unwrap_or(2 * self.setup.link_latency);
        let outward = tally.look(self.now, is_open && has_socket, round_trip, bytes);
        let received_bytes = self.link.towards[side].tally.crossed_bytes(self.now);
        Some(Delivery { has_gap, received_bytes, ..outward })
    }

    /// Something between the nodes resets their connection.
    pub fn reset_link(&mut self) {
        self.trace(format_args!("link reset"));
        self.disturb();
        for side in Side::BOTH {
            if let Some(id) = self.link.held[side] {
                self.abort_towards(side, id);
            }
        }
    }

    pub(super) fn send(&mut self, from: Side, id: LinkId, lane: Lane, parts: Vec<Bytes>) {
        if self.link.held[from] != Some(id) {
            return;
        }
        let bytes = match <[Bytes; 1]>::try_from(parts) {
            Ok([only]) => only,
            Err(parts) => parts.concat().into(),
        };
        assert!(bytes.len() <= twinvol_mirror::MAX_MESSAGE_BYTES, "an oversized message");
        if self.setup.trace_io {
            self.trace(format_args!(
                "{from}         sends on {id}: {}",
                trace::message(lane, &bytes)
            ));
        }
        let relay = self.link.towards[from.peer()].relay.as_mut();
        let sent = relay.map_or(self.now, |it| it.passes_at(self.now, bytes.len()));
        let due = sent + self.delay(self.setup.link_latency) + self.time_to_resend(from.peer());
        let Direction { queue, buffer_bytes, .. } = &mut self.link.towards[from.peer()];
        let later_lane = |packet: &Packet| matches!(packet, Packet::Message(l, _) if *l > lane);
        let passable = queue.iter().rev().take_while(|(_, _, packet)| later_lane(packet)).count();
        let passed = match *buffer_bytes {
            Some(bytes) => passable.min(queue.len() - packets_within(queue, bytes)),
            None if self.rng.bool() => passable,
            None => self.rng.usize(..=passable),
        };
        // An impatient node would notice what no driver does: that a message waits behind a whole queue, or
        // takes the place of one that is crossing, and with that its time.
        let passed = match self.setup.config.patience.is_zero() {
            true => passed,
            false => (passed.max(
                queue.len() - packets_within(queue, buffer_bytes.unwrap_or(USUAL_BUFFER_BYTES)),
            ))
            .min(passable)
            .min(queue.len().saturating_sub(1)),
        };
        queue.insert(queue.len() - passed, (due, id, Packet::Message(lane, bytes)));
        self.expect_arrival(from.peer());
    }

    /// `side`'s driver lets go of its connection. Only a machine with power can tell the peer.
    pub(super) fn hang_up(&mut self, side: Side, only: Option<LinkId>, tell_peer: bool) {
        let Some(id) = self.link.held[side].take_if(|id| only.is_none_or(|only| only == *id))
        else {
            return;
        };
        if tell_peer {
            self.abort_towards(side.peer(), id);
        }
    }

    /// Loses the tail of what is on its way, and follows the rest with a reset.
    fn abort_towards(&mut self, side: Side, id: LinkId) {
        let Direction { queue, time_per_block, .. } = &mut self.link.towards[side];
        let on_its_way = queue.iter().rev().take_while(|(_, link, _)| *link == id).count();
        // What a very slow link has yet to carry is in the sender's buffers, which a reset empties.
        let is_slow =
            time_per_block.unwrap_or(self.setup.link_time_per_block) > Duration::from_millis(10);
        let lost = if is_slow { on_its_way } else { self.rng.usize(..=on_its_way) };
        queue.truncate(queue.len() - lost);
        self.enqueue(side, id, Packet::Reset);
    }

    fn enqueue(&mut self, to: Side, id: LinkId, packet: Packet) {
        let due = self.now + self.delay(self.setup.link_latency);
        self.link.towards[to].queue.push_back((due, id, packet));
        self.expect_arrival(to);
    }

    fn expect_arrival(&mut self, to: Side) {
        let direction = &mut self.link.towards[to];
        if let Some((due, _, packet)) = direction.queue.front()
            && !direction.blocked
            && !direction.arrival_due
        {
            direction.arrival_due = true;
            let bytes = packet.bytes();
            // A long message is heard of all the while; `arrive` says so for each block of it.
            let pace = direction.time_per_block.unwrap_or(self.setup.link_time_per_block);
            let blocks =
                u32::try_from(bytes / twinvol_store::BLOCK_BYTES).expect("messages are small");
            let start = self.now.max(*due);
            let is_narrow = pace >= Duration::from_millis(5);
            if is_narrow || direction.buffer_bytes.is_some() {
                (1..blocks + u32::from(is_narrow && blocks > 0))
                    .for_each(|n| self.schedule_at(start + pace * n, Due::Progress(to)));
            }
            let time = match is_narrow && blocks > 0 {
                true => pace.mul_f64(bytes as f64 / twinvol_store::BLOCK_BYTES as f64),
                false => pace * blocks,
            };
            self.link.towards[to].tally.crosses(start..start + time, bytes);
            self.schedule_at(start + time, Due::Arrival(to));
        }
    }

    pub(super) fn progress(&mut self, to: Side) {
        if let Some(id) = self.link.held[to].filter(|_| !self.link.towards[to].blocked) {
            self.oracle.hears_long_message(to);
            self.deliver(to, Event::Heard(id));
        }
    }

    pub(super) fn arrive(&mut self, to: Side) {
        let direction = &mut self.link.towards[to];
        direction.arrival_due = false;
        if direction.blocked {
            return;
        }
        let Some((_, id, packet)) = direction.queue.pop_front() else { return };
        direction.tally.arrives(packet.bytes());
        let held = self.link.held[to] == Some(id);
        match packet {
            Packet::Open if self.answers_dial(to) => {
                self.link.held[to] = Some(id);
                self.trace(format_args!("{to} gets link {id}"));
                self.deliver(to, Event::LinkUp(id));
                // The driver asks `wants_link` and offers the link in one breath.
                self.run_node(to);
            }
            Packet::Message(_, bytes) if held => {
                self.deliver(to, Event::Heard(id));
                self.deliver(to, Event::Message { link: id, bytes });
            }
            // The driver may have read a message before it learns that the node dropped the link.
            Packet::Message(_, bytes) if self.rng.u8(..4) == 0 => {
                self.deliver(to, Event::Message { link: id, bytes });
            }
            Packet::Reset if held => {
                self.link.held[to] = None;
                self.deliver(to, Event::LinkDown(id));
            }
            Packet::Open | Packet::Message(..) if self.machines[to].powered => {
                self.enqueue(to.peer(), id, Packet::Reset);
            }
            Packet::Open | Packet::Message(..) | Packet::Reset => {}
        }
        self.expect_arrival(to);
    }

    /// Something with the peer's key calls `side`, as a backup that is tried out on a spare machine would.
    pub fn call_as_peer(&mut self, side: Side) {
        self.deliver(side, Event::PeerCalls);
    }

    /// A new connection does not wait for seconds behind a message that nobody reads any more.
    fn give_up_long_message(&mut self, to: Side) {
        let soon = self.now + self.setup.config.link_timeout;
        let mut later = self.agenda.range((soon, 0)..);
        if later.any(|(_, due)| matches!(due, Due::Arrival(side) if *side == to)) {
            self.agenda.retain(
                |_, due| !matches!(due, Due::Arrival(side) | Due::Progress(side) if *side == to),
            );
            self.link.towards[to].arrival_due = false;
        }
    }

    fn answers_dial(&mut self, side: Side) -> bool {
        self.run_node(side);
        let machine = &self.machines[side];
        self.link.held[side].is_none()
            && !machine.paused
            && machine.node.as_ref().is_some_and(|node| node.wants_link())
    }

    /// Called whenever a node is found to want a link.
    pub(super) fn dial_soon(&mut self, just_lost: bool) {
        if just_lost {
            let handshake = self.delay(self.setup.link_latency) * 2;
            self.schedule(handshake, Due::Dial { repeat: false });
        }
        if !std::mem::replace(&mut self.link.dial_due, true) {
            self.schedule(REDIAL, Due::Dial { repeat: true });
        }
    }

    pub(super) fn dial(&mut self, repeat: bool) {
        let opening = |d: &Direction| d.queue.iter().any(|(.., p)| matches!(p, Packet::Open));
        let clear = self.link.towards.iter().all(|d| !d.blocked && !opening(d));
        for side in Side::BOTH {
            let runs = |side: Side| self.node(side).filter(|_| !self.machines[side].paused);
            // Otherwise a reset is about to end that link.
            let hears_old_link = self.link.held[side].is_some()
                && self.link.towards[side]
                    .queue
                    .front()
                    .is_some_and(|(due, ..)| *due + REDIAL < self.now);
            let is_called = runs(side).is_some_and(|node| node.is_resting() || hears_old_link)
                && runs(side.peer()).is_some_and(Node::calls_peer);
            if clear && is_called {
                self.deliver(side, Event::PeerCalls);
            }
        }
        if clear && self.answers_dial(A) && self.answers_dial(B) {
            self.link.last_id += 1;
            for side in Side::BOTH {
                // What older connections left behind has long been given up on.
                self.link.towards[side].queue.clear();
                self.link.towards[side].tally.connects();
                self.give_up_long_message(side);
                self.enqueue(side, self.link.last_id, Packet::Open);
            }
        }
        if repeat {
            self.link.dial_due = self.link.held.contains(&None);
            if self.link.dial_due {
                self.schedule(REDIAL, Due::Dial { repeat });
            }
        }
    }
}
