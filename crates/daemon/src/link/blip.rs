//! A cut that has ended, though the connection is still silent.
//!
//! TCP doubles its pause after each try. So it may stay silent for twice as long as the cut lasted,
//! and the node would give up on a link that works again, which with two writers is a divergence.
//! If a new connection gets through meanwhile, that counts as hearing the peer, once in each silence.

use std::net::SocketAddr;
use std::time::Duration;

use socket2::Socket;
use twinvol_host::system::net::TcpInfo;
use twinvol_mirror::Periods;

use super::dialler;

const KNOCKS: u32 = 8;

#[derive(Default)]
pub(super) struct Blip {
    /// The silence that the rest is about.
    since: Duration,
    looks: u32,
    knocks: Vec<Socket>,
}

impl Blip {
    /// When to [look](Self::is_over) next.
    pub(super) fn deadline(&self, last_heard: Duration, periods: Periods) -> Duration {
        let (looks, spell) =
            (if self.since == last_heard { self.looks } else { 0 }, periods.blip());
        match looks {
            0 => last_heard + spell.start,
            1..=KNOCKS => last_heard + spell.start + (spell.end - spell.start) / KNOCKS * looks,
            _ => Duration::MAX,
        }
    }

    pub(super) fn forget_unless_since(&mut self, last_heard: Duration) {
        if self.since != last_heard {
            *self = Blip { since: last_heard, ..Blip::default() };
        }
    }

    /// `door` is where the peer listens, at the other end of the silent `socket`.
    pub(super) fn is_over(&mut self, socket: &Socket, door: Option<SocketAddr>) -> bool {
        let is_over = self.knocks.iter().any(|knock| knock.peer_addr().is_ok());
        self.looks = 1 + if is_over { KNOCKS } else { self.looks };
        if self.looks > KNOCKS {
            self.knocks.clear();
        } else if let Some(door) = door
            // The kernel of a peer that only stands still acknowledges all that it is sent.
            && TcpInfo::of(socket).is_ok_and(|tcp| tcp.is_backing_off)
        {
            self.knocks.extend(dialler::connect(door, |it| it.set_linger(Some(Duration::ZERO))));
        }
        is_over
    }
}
