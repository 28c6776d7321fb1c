//! TCP's evidence of what the link delivers, summed over its connections. The node judges it.

use std::net::SocketAddr;

use twinvol_host::system::net::{Stream, TcpInfo};
use twinvol_mirror::Delivery;

use super::knock::Knocker;

#[derive(Default)]
pub(super) struct Deliveries {
    /// All that the socket had been given when it was last seen to deliver.
    awaited_bytes: u64,
    /// The counts of the connections that have gone.
    earlier: Delivery,
    knocker: Knocker,
}

impl Deliveries {
    /// `door` is where the peer listens, at the other end of that stream.
    pub(super) fn look(&mut self, stream: &Stream, door: Option<SocketAddr>) -> Option<Delivery> {
        let tcp = TcpInfo::of(stream.socket()).ok()?;
        let has_arrived =
            tcp.is_shut || (stream.is_writable() && tcp.acknowledged_bytes >= self.awaited_bytes);
        if has_arrived {
            self.awaited_bytes = tcp.given_bytes;
        }
        let arrived_bytes = tcp.acknowledged_bytes + tcp.scattered_bytes;
        let answered = self.knocker.look(tcp, has_arrived, door);
        Some(Delivery {
            has_arrived: has_arrived || answered.is_some(),
            lost_packets: self.earlier.lost_packets + answered.unwrap_or(tcp).lost_packets,
            acknowledged_bytes: self.earlier.acknowledged_bytes + arrived_bytes,
            round_trip: tcp.least_round_trip,
        })
    }

    pub(super) fn retire(&mut self, stream: &Stream) {
        let earlier = self.look(stream, None).unwrap_or(self.earlier);
        *self = Deliveries { earlier, ..Deliveries::default() };
    }
}
