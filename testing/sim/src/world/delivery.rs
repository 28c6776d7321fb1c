//! What a sender's kernel knows of the link. That tells a link which is to blame from a peer which is:
//! a peer's kernel acknowledges bytes even while its process or its disk stands still.

use std::ops::Range;
use std::time::Duration;

use twinvol_mirror::Delivery;

/// Of one direction, over all its connections.
#[derive(Default)]
pub(super) struct Tally {
    arrived_bytes: u64,
    acknowledged_bytes: u64,
    lost_packets: u64,
    /// The message that is crossing: when, and how long it is.
    crossing: Option<(Range<Duration>, u64)>,
    /// What will have arrived once all has that was on its way at the last arrival.
    awaited_bytes: u64,
}

impl Tally {
    pub(super) fn crosses(&mut self, time: Range<Duration>, bytes: usize) {
        self.crossing = Some((time, bytes as u64));
    }

    pub(super) fn arrives(&mut self, bytes: usize) {
        self.crossing = None;
        self.arrived_bytes += bytes as u64;
    }

    pub(super) fn loses_packet(&mut self) {
        self.lost_packets += 1;
    }

    pub(super) fn connects(&mut self) {
        (self.awaited_bytes, self.crossing) = (self.arrived_bytes, None);
    }

    pub(super) fn crossed_bytes(&self, now: Duration) -> u64 {
        let part = self.crossing.as_ref().filter(|(time, _)| time.contains(&now));
        let part = part.map_or(0, |(time, bytes)| {
            u128::from(*bytes) * (now - time.start).as_nanos() / (time.end - time.start).as_nanos()
        });
        self.arrived_bytes + u64::try_from(part).expect("it is a part")
    }

    /// `is_open`: bytes get to the peer's socket, and its acknowledgements get back.
    pub(super) fn look(
        &mut self,
        now: Duration,
        is_open: bool,
        round_trip: Duration,
        bytes_on_their_way: impl FnOnce() -> usize,
    ) -> Delivery {
        if is_open {
            self.acknowledged_bytes = self.crossed_bytes(now);
        }
        let has_arrived = is_open && self.arrived_bytes >= self.awaited_bytes;
        if has_arrived {
            self.awaited_bytes = self.arrived_bytes + bytes_on_their_way() as u64;
        }
        Delivery {
            has_arrived,
            lost_packets: self.lost_packets,
            acknowledged_bytes: self.acknowledged_bytes,
            round_trip,
            ..Delivery::default()
        }
    }
}
