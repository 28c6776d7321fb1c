//! A path that drops large packets, and tells nobody.
//!
//! Each end of a new connection fills a packet with padding, so no connection is chosen that would
//! stall at the first write. Beside a dial that connects and then stalls, another asks for small
//! packets, which holds both ways. That one is chosen only if no ordinary one gets through.

use std::io;
use std::time::Duration;

use socket2::Socket;

use super::frame::Signal;

/// Less than any host asks for by itself, so the other end can tell such a connection too.
const SMALL_SEGMENT_BYTES: u32 = 512;
/// More than a jumbo frame. Only loopback and the like have larger packets.
const MOST_PADDING_BYTES: u32 = 10 << 10;
/// A connection that is not chosen by then may be losing its padding.
pub(super) const STALL: Duration = Duration::from_millis(500);
/// A peer that was paused, or some lost packets, look the same at first. So ordinary connections
/// get this much longer, once a small one works.
pub(super) const HEAD_START: Duration = Duration::from_millis(1500);

pub(super) const ADVICE: &str = "the link uses small packets, since large ones did not get through; \
    check the MTU of both nodes and of everything between them, then restart either node";

/// Before it connects.
pub(super) fn make_small(socket: &Socket) -> io::Result<()> {
    socket.set_tcp_mss(SMALL_SEGMENT_BYTES)
}

pub(super) fn are_small(socket: &Socket) -> bool {
    socket.tcp_mss().is_ok_and(|bytes| bytes <= SMALL_SEGMENT_BYTES)
}

/// Frames that take more than one packet of this connection.
pub(super) fn padding(socket: &Socket) -> io::Result<Vec<u8>> {
    let (bytes, pad) = (socket.tcp_mss()?.min(MOST_PADDING_BYTES), Signal::Pad.frame());
    Ok([&pad.repeat(bytes as usize / pad.len())[..], &Signal::Padded.frame()].concat())
}
