//! How well the link carries, by the word of this node's kernel.
//!
//! The peer's kernel acknowledges bytes even while its process or its disk stands still. So this tells
//! a link that is to blame from a peer that is, which no message of the peer's own could do.

use std::time::Duration;

use super::narrow::Narrow;
use crate::api::Delivery;
use crate::out::Out;

/// Bytes are late if they have not all arrived after this, and two round trips.
const LATE_AFTER: Duration = Duration::from_millis(2);
/// After a longer gap between two looks, nothing says since when bytes have been on their way.
const LONGEST_GAP: Duration = Duration::from_millis(12);
/// A link is lossy if it has had to make good a loss so many times within this time.
const LOSSES: usize = 3;
const LOSSES_COUNT_FOR: Duration = Duration::from_millis(1200);
/// A link with little traffic loses fewer. Health also warns of so many within this time, while they go on.
const RARE_LOSSES: usize = 5;
const RARE_LOSSES_COUNT_FOR: Duration = Duration::from_secs(20);
const RARE_LOSSES_END_AFTER: Duration = Duration::from_secs(4);
const LOSS_IS_REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Carriage {
    looked_at: Duration,
    /// When all was last known to have arrived.
    arrived_at: Duration,
    /// Since when the bytes that are awaited now have been watched.
    awaited_since: Duration,
    /// `None` until the first look at this link.
    acknowledged_bytes: Option<u64>,
    /// The packets that count as lost, and the kernel's number at the last arrival. It takes one back
    /// on hearing that it was sent again for nothing, so only what two arrivals agree on counts.
    lost_packets: [u64; 2],
    /// Since when the peer's bytes have waited behind a gap.
    gap_since: Option<Duration>,
    /// Until when each of the latest losses counts, the oldest first.
    losses: [Duration; LOSSES],
    /// The same for [`Self::keeps_losing`], on this link alone.
    rare_losses: [Duration; RARE_LOSSES],
    /// Some of the awaited bytes have come late, and ahead of the rest. A kernel that has merely put
    /// off its acknowledgement gives it for all at once.
    is_trickling: bool,
    was_trickling: bool,
    /// The kernel's count of what has come in, at the last look.
    received_bytes: Option<u64>,
    /// On this link, with the parts of messages that are not yet whole.
    inward_bytes: u64,
    round_trip: Duration,
    news: Carried,
    /// It outlives a link, or each new try would begin with a long wait.
    pub(crate) narrow: Narrow,
}

/// Since the last turn.
#[derive(Clone, Copy, Default)]
pub(super) struct Carried {
    pub(super) bytes: u64,
    pub(super) has_arrived: bool,
}

impl Carriage {
    pub(crate) fn link_up(&mut self) {
        let Carriage { losses, round_trip, narrow, .. } = *self;
        *self = Carriage { losses, round_trip, narrow, ..Carriage::default() };
    }

    pub(crate) fn note(&mut self, out: &Out, delivery: Delivery) {
        let Delivery { has_arrived, has_gap, lost_packets, acknowledged_bytes, round_trip, .. } =
            delivery;
        let now = out.now;
        self.note_inward(out, delivery.received_bytes);
        let last_look = std::mem::replace(&mut self.looked_at, now);
        if now > last_look + LONGEST_GAP {
            (self.awaited_since, self.is_trickling, self.was_trickling) = (now, false, false);
            self.narrow.end_run();
        }
        let before = *self.acknowledged_bytes.get_or_insert_with(|| {
            self.lost_packets = [lost_packets; 2];
            acknowledged_bytes
        });
        let bytes = acknowledged_bytes.saturating_sub(before);
        (self.acknowledged_bytes, self.round_trip) = (Some(before + bytes), round_trip);
        self.news.bytes += bytes;
        self.news.has_arrived |= has_arrived;
        self.gap_since = has_gap.then(|| self.gap_since.unwrap_or(now));
        // Packets that have only changed places fill it sooner.
        if self.gap_since.is_some_and(|since| (last_look..now).contains(&(since + LATE_AFTER))) {
            self.count_loss(now);
        }
        if !has_arrived {
            self.narrow.note(out, bytes, round_trip);
            let is_late = last_look > self.awaited_since + LATE_AFTER + 2 * round_trip;
            return self.is_trickling |= bytes > 0 && is_late;
        }
        (self.arrived_at, self.awaited_since) = (now, now);
        self.narrow.end_run();
        self.was_trickling = std::mem::take(&mut self.is_trickling);
        let [counted, last] = self.lost_packets;
        self.lost_packets = [counted.max(last.min(lost_packets)), lost_packets];
        if self.lost_packets[0] > counted {
            self.count_loss(now);
        }
    }

    /// The kernel also counts the framing, which must not add up while nobody looks.
    fn note_inward(&mut self, out: &Out, received_bytes: u64) {
        let before = self.received_bytes.replace(received_bytes).unwrap_or(received_bytes);
        let is_watched = out.now <= self.looked_at + LONGEST_GAP;
        let more = if is_watched { received_bytes.saturating_sub(before) } else { 0 };
        self.inward_bytes = self.inward_bytes.saturating_add(more).max(out.received_bytes);
    }

    pub(crate) fn inward_bytes(&self, out: &Out) -> u64 {
        self.inward_bytes.max(out.received_bytes)
    }

    pub(crate) fn acknowledged_bytes(&self) -> u64 {
        self.acknowledged_bytes.unwrap_or(0)
    }

    fn count_loss(&mut self, now: Duration) {
        self.losses[0] = now + LOSSES_COUNT_FOR;
        self.losses.rotate_left(1);
        self.rare_losses[0] = now + RARE_LOSSES_COUNT_FOR;
        self.rare_losses.rotate_left(1);
    }

    pub(super) fn has_gap(&self) -> bool {
        self.gap_since.is_some()
    }

    pub(super) fn take_news(&mut self) -> Carried {
        std::mem::take(&mut self.news)
    }

    /// The shortest, so that a queue does not pass for distance.
    pub(crate) fn round_trip(&self) -> Duration {
        self.round_trip
    }

    pub(super) fn arrived_at(&self) -> Duration {
        self.arrived_at
    }

    pub(crate) fn has_delivered_since(&self, time: Duration) -> bool {
        self.arrived_at > time
    }

    /// At the last look.
    pub(crate) fn has_delivered_all(&self) -> bool {
        self.arrived_at == self.looked_at
    }

    /// It has lately shown some fault, however small.
    pub(crate) fn is_in_doubt(&self, now: Duration) -> bool {
        self.has_lost_lately(now) || self.has_gap() || self.is_full()
    }

    pub(crate) fn is_lossy(&self, now: Duration) -> bool {
        now < self.losses[0]
    }

    pub(crate) fn keeps_losing(&self, now: Duration) -> bool {
        let [first, .., last] = self.rare_losses;
        now < first && now + RARE_LOSSES_COUNT_FOR < last + RARE_LOSSES_END_AFTER
    }

    pub(crate) fn has_lost_lately(&self, now: Duration) -> bool {
        let last = self.losses[LOSSES - 1];
        !last.is_zero() && now + LOSSES_COUNT_FOR < last + LOSS_IS_REMEMBERED_FOR
    }

    /// It is lossy, and the last loss is more recent than that.
    pub(super) fn is_losing(&self, now: Duration, within: Duration) -> bool {
        self.is_lossy(now) && now + LOSSES_COUNT_FOR < self.losses[LOSSES - 1] + within
    }

    /// Bytes queue for it, so it carries all that it can.
    pub(crate) fn is_full(&self) -> bool {
        self.is_trickling || self.was_trickling
    }
}
