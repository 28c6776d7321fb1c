//! What the kernel knows of a TCP connection, and how soon it repeats a lost packet.

use std::io;
use std::os::fd::AsRawFd;
use std::time::Duration;

use nix::libc::{IPPROTO_TCP, TCP_INFO, c_int, getsockopt, setsockopt};
use socket2::Socket;

/// The peer's kernel acknowledges bytes even while its process does not run, so this is about the
/// link alone.
#[derive(Clone, Copy, Debug, Default)]
pub struct TcpInfo {
    /// All that the socket has been given.
    pub given_bytes: u64,
    pub sent_bytes: u64,
    /// How much of that has arrived with no gap before it.
    pub acknowledged_bytes: u64,
    /// About how much has arrived beyond a gap.
    pub scattered_bytes: u64,
    /// Packets that were sent again, less those that have turned out not to be lost.
    pub lost_packets: u64,
    /// What has come in with no gap before it, and how many packets have come behind one.
    pub received_bytes: u64,
    pub early_packets: u64,
    /// All that was sent has arrived, and the other end has no room for the rest.
    pub is_shut: bool,
    /// Its timer has run out, and nothing new has been acknowledged since.
    pub is_backing_off: bool,
    /// It has repeated a packet, or probed a shut window, and nothing has come back since.
    pub is_unanswered: bool,
    /// Since any acknowledgement came.
    pub silence: Duration,
    /// The room that it has, beyond what it has acknowledged.
    pub window_bytes: u64,
    pub least_round_trip: Duration,
    /// Smoothed, with the time in queues.
    pub round_trip: Duration,
}

impl TcpInfo {
    pub fn of(socket: &Socket) -> io::Result<TcpInfo> {
        // The kernel's `struct tcp_info`, as far as Linux 5.4 has it. The C library's is shorter.
        const BYTES: u32 = 232;
        let (mut info, mut length) = ([0_u8; BYTES as usize], BYTES);
        // SAFETY: the socket is open, and the pointer and length are those of `info`.
        #[allow(unsafe_code)]
        let result = unsafe {
            let into = info.as_mut_ptr().cast();
            getsockopt(socket.as_raw_fd(), IPPROTO_TCP, TCP_INFO, into, &raw mut length)
        };
        if result != 0 {
            return Err(io::Error::last_os_error());
        } else if length < BYTES {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let short = |at: usize| u64::from(u32::from_ne_bytes(info.as_chunks().0[at / 4]));
        let long = |at: usize| u64::from_ne_bytes(info.as_chunks().0[at / 8]);
        let (snd_mss, unacked, sacked, rtt) = (short(16), short(24), short(28), short(68));
        let (total_retrans, notsent_bytes, min_rtt) = (short(100), short(144), short(148));
        let (bytes_acked, bytes_sent, bytes_retrans) = (long(120), long(200), long(208));
        let (retransmits, dsack_dups, snd_wnd) = (info[2], short(216), short(228));
        let (bytes_received, rcv_ooopack) = (long(128), short(224));
        let (probes, last_data_sent, last_ack_recv) = (info[3], short(44), short(56));
        Ok(TcpInfo {
            given_bytes: bytes_sent.saturating_sub(bytes_retrans) + notsent_bytes,
            sent_bytes: bytes_sent.saturating_sub(bytes_retrans),
            acknowledged_bytes: bytes_acked,
            scattered_bytes: sacked * snd_mss,
            lost_packets: total_retrans.saturating_sub(dsack_dups),
            received_bytes: bytes_received,
            early_packets: rcv_ooopack,
            // Bytes also stay unsent if this machine has lost its route or its carrier.
            is_shut: unacked == 0 && snd_wnd < notsent_bytes.min(snd_mss),
            is_backing_off: retransmits > 0,
            is_unanswered: probes > 0 || (retransmits > 0 && last_data_sent < last_ack_recv),
            silence: Duration::from_millis(last_ack_recv),
            window_bytes: snd_wnd,
            least_round_trip: Duration::from_micros(min_rtt.min(rtt)),
            round_trip: Duration::from_micros(rtt),
        })
    }
}

/// TCP waits at least 200 ms before it repeats a packet. Linux 6.15 can be told otherwise, and on older
/// kernels `rto_min` on the route to the peer does the same.
pub fn retransmit_soon(socket: &Socket) {
    const TCP_RTO_MIN_US: c_int = 45;
    const TCP_DELACK_MAX_US: c_int = 46;
    for option in [TCP_RTO_MIN_US, TCP_DELACK_MAX_US] {
        // SAFETY: the socket is open, and the pointer and length are those of `micros`.
        #[allow(unsafe_code)]
        let set = |micros: &c_int| unsafe {
            setsockopt(socket.as_raw_fd(), IPPROTO_TCP, option, (&raw const *micros).cast(), 4) == 0
        };
        // It takes nothing under two ticks of the kernel's clock.
        let _an_older_kernel_takes_neither = [5000, 20_000].iter().any(set);
    }
}
