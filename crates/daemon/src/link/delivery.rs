//! TCP's evidence of what the link delivers, summed over its connections. The node judges it.

use twinvol_host::system::net::{Stream, TcpInfo};
use twinvol_mirror::Delivery;

#[derive(Default)]
pub(super) struct Deliveries {
    /// All that the socket had been given when it was last seen to deliver.
    awaited_bytes: u64,
    /// The counts of the connections that have gone.
    earlier: Delivery,
}

impl Deliveries {
    pub(super) fn look(&mut self, stream: &Stream) -> Option<Delivery> {
        let tcp = TcpInfo::of(stream.socket()).ok()?;
        let has_arrived =
            tcp.is_shut || (stream.is_writable() && tcp.acknowledged_bytes >= self.awaited_bytes);
        if has_arrived {
            self.awaited_bytes = tcp.given_bytes;
        }
        let arrived_bytes = tcp.acknowledged_bytes + tcp.scattered_bytes;
        Some(Delivery {
            has_arrived,
            lost_packets: self.earlier.lost_packets + tcp.lost_packets,
            acknowledged_bytes: self.earlier.acknowledged_bytes + arrived_bytes,
            round_trip: tcp.least_round_trip,
        })
    }

    pub(super) fn retire(&mut self, stream: &Stream) {
        *self = Deliveries { awaited_bytes: 0, earlier: self.look(stream).unwrap_or(self.earlier) };
    }
}
