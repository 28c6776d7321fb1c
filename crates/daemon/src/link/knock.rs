//! A second opinion, when the peer's kernel acknowledges nothing.
//!
//! That may be its process's doing. While that does not read, a kernel before Linux 6.15 puts each
//! acknowledgement off for 40 ms, and any kernel gives none while it is stopped in the midst of a call
//! on the socket. But a kernel answers a new connection at once. So a *knock* opens one, and resets it.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use socket2::Socket;
use twinvol_host::system::net::TcpInfo;

use super::dialler;

const KNOCK_AFTER: Duration = Duration::from_millis(9);
/// A node that looks more seldom than this is in no hurry.
const LONGEST_GAP: Duration = Duration::from_millis(50);
const LOSSES_COUNT_FOR: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Knocker {
    /// Since the last acknowledgement or answer.
    silence: Option<Silence>,
    looked_at: Option<Instant>,
    old_losses: Option<(u64, Instant)>,
}

struct Silence {
    since: Instant,
    before: TcpInfo,
    knock: Option<Socket>,
}

impl Knocker {
    /// If a knock has just been answered, returns what was known before the silence. Whatever has been
    /// sent again since was not lost.
    pub(super) fn look(
        &mut self,
        tcp: TcpInfo,
        has_arrived: bool,
        door: Option<SocketAddr>,
    ) -> Option<TcpInfo> {
        let (now, arrived) =
            (Instant::now(), |it: &TcpInfo| (it.acknowledged_bytes, it.scattered_bytes));
        let is_watched = self.looked_at.replace(now).is_some_and(|at| now < at + LONGEST_GAP);
        self.silence
            .take_if(|it| has_arrived || !is_watched || arrived(&it.before) != arrived(&tcp));
        let silence = self.silence.get_or_insert(Silence { since: now, before: tcp, knock: None });

        // After a loss, the connection may be waiting for its own timer, however well a knock gets through.
        self.old_losses.take_if(|(_, at)| now >= *at + LOSSES_COUNT_FOR && silence.since == now);
        let (old_losses, _) = *self.old_losses.get_or_insert((tcp.lost_packets, now));
        let was_sound =
            silence.before.scattered_bytes == 0 && silence.before.lost_packets <= old_losses;
        if !was_sound || now < silence.since + KNOCK_AFTER {
            return None;
        }
        if silence.knock.is_none() {
            silence.knock = dialler::connect(door?, |it| it.set_linger(Some(Duration::ZERO))).ok();
        }
        silence.knock.take_if(|it| it.peer_addr().is_ok())?;
        silence.since = now;
        Some(silence.before)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    /// `tcp` has been all that there is to see for a while.
    fn is_answered(tcp: TcpInfo, door: SocketAddr) -> bool {
        let mut knocker = Knocker::default();
        (0..200).any(|_| {
            std::thread::sleep(Duration::from_millis(1));
            knocker.look(tcp, false, Some(door)).is_some()
        })
    }

    #[test]
    fn a_kernel_answers_for_a_process_that_does_not_run_but_that_excuses_no_gap() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let door = listener.local_addr().unwrap();
        assert!(is_answered(TcpInfo::default(), door));
        assert!(!is_answered(TcpInfo { scattered_bytes: 1, ..TcpInfo::default() }, door));
    }
}
