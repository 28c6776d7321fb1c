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
        let last = std::mem::replace(&mut self.last, tcp);
        let has_arrived = tcp.is_shut
            || is_filling_up(last, tcp)
            || (stream.is_writable() && tcp.acknowledged_bytes >= self.awaited_bytes);
        if has_arrived {
            self.awaited_bytes = tcp.given_bytes;
        }
        let arrived_bytes = tcp.acknowledged_bytes + tcp.scattered_bytes;
        let answered = self.knocker.look(tcp, has_arrived, door);
        let lost_packets = answered.unwrap_or(tcp).lost_packets.saturating_sub(first.lost_packets);
        self.latest = Delivery {
            has_gap: has_gap(self.latest.has_gap, last, tcp),
            has_arrived: has_arrived || answered.is_some(),
            lost_packets: self.earlier.lost_packets + lost_packets,
            acknowledged_bytes: self.earlier.acknowledged_bytes + arrived_bytes
                - first.acknowledged_bytes,
            received_bytes: self.earlier.received_bytes + tcp.received_bytes - first.received_bytes,
            round_trip: tcp.least_round_trip,
        };
        Some(self.latest)
    }
}

/// A gap lasts until the bytes that have come in order grow again.
fn has_gap(had_gap: bool, last: TcpInfo, tcp: TcpInfo) -> bool {
    tcp.received_bytes == last.received_bytes && (had_gap || tcp.early_packets > last.early_packets)
}

/// The peer's kernel takes all that comes, and its process reads nothing. It then acknowledges only by
/// its timer, which lets through no more than a narrow link would.
fn is_filling_up(last: TcpInfo, tcp: TcpInfo) -> bool {
    tcp.window_bytes < last.window_bytes && tcp.acknowledged_bytes >= last.sent_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_lasts_until_it_is_filled_and_packets_that_only_changed_places_are_none() {
        let tcp = |received_bytes, early_packets| TcpInfo {
            received_bytes,
            early_packets,
            ..TcpInfo::default()
        };
        assert!(has_gap(false, tcp(100, 0), tcp(100, 1)));
        assert!(has_gap(true, tcp(100, 1), tcp(100, 1)));
        assert!(!has_gap(true, tcp(100, 1), tcp(300, 1)));
        assert!(!has_gap(false, tcp(100, 0), tcp(300, 1)));
    }

    #[test]
    fn a_peer_that_does_not_read_is_told_from_a_narrow_link() {
        let tcp = |sent_bytes, acknowledged_bytes, window_bytes| TcpInfo {
            sent_bytes,
            acknowledged_bytes,
            window_bytes,
            ..TcpInfo::default()
        };
        let last = tcp(69_504, 23_169, 1_405_952);
        assert!(is_filling_up(last, tcp(162_176, 69_505, 1_361_920)));
        assert!(!is_filling_up(last, tcp(162_176, 69_505, 1_405_952)));
        assert!(!is_filling_up(last, tcp(81_088, 34_753, 1_400_832)));
    }
}
