//! TCP's evidence of what the link delivers, summed over its connections. The node judges it.

use std::net::SocketAddr;

use mio::Token;
use twinvol_host::system::net::TcpInfo;
use twinvol_mirror::Delivery;

use super::connection::Connection;
use super::knock::Knocker;

#[derive(Default)]
pub(super) struct Deliveries {
    /// All that the socket had been given when it was last seen to deliver.
    awaited_bytes: u64,
    /// The connection in use, and its counts when it was first looked at as that.
    watched: Option<(Token, TcpInfo)>,
    /// The sums until then, and at the last look.
    earlier: Delivery,
    latest: Delivery,
    last: TcpInfo,
    widest_window_bytes: u64,
    knocker: Knocker,
}

impl Deliveries {
    /// `door` is where the peer listens, at the other end of that connection.
    pub(super) fn look(
        &mut self,
        in_use: &Connection,
        door: Option<SocketAddr>,
    ) -> Option<Delivery> {
        let stream = &in_use.stream;
        let tcp = TcpInfo::of(stream.socket()).ok()?;
        if self.watched.is_some_and(|(token, _)| token != in_use.token) {
            *self = Deliveries { earlier: self.latest, ..Deliveries::default() };
        }
        let (_, first) = *self.watched.get_or_insert((in_use.token, tcp));
        // A kernel whose process does not read takes its last bytes in dribbles, as a narrow link would.
        self.widest_window_bytes = self.widest_window_bytes.max(tcp.window_bytes);
        let left_bytes = tcp.given_bytes.saturating_sub(tcp.acknowledged_bytes);
        let has_moved =
            tcp.acknowledged_bytes > std::mem::replace(&mut self.last, tcp).acknowledged_bytes;
        let is_cramped = tcp.window_bytes < left_bytes.min(self.widest_window_bytes / 2)
            && (has_moved || tcp.window_bytes == 0);
        let has_arrived = tcp.is_shut
            || is_cramped
            || (stream.is_writable() && tcp.acknowledged_bytes >= self.awaited_bytes);
        if has_arrived {
            self.awaited_bytes = tcp.given_bytes;
        }
        let arrived_bytes = tcp.acknowledged_bytes + tcp.scattered_bytes;
        let answered = self.knocker.look(tcp, has_arrived, door);
        let lost_packets = answered.unwrap_or(tcp).lost_packets.saturating_sub(first.lost_packets);
        self.latest = Delivery {
            has_arrived: has_arrived || answered.is_some(),
            lost_packets: self.earlier.lost_packets + lost_packets,
            acknowledged_bytes: self.earlier.acknowledged_bytes + arrived_bytes
                - first.acknowledged_bytes,
            round_trip: tcp.least_round_trip,
        };
        Some(self.latest)
    }
}
