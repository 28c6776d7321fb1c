//! A cut that has ended, though the connection is still silent.
//!
//! TCP doubles its pause after each try. So it may stay silent for twice as long as the cut lasted,
//! and the node would give up on a link that works again, which with two writers is a divergence.
//! If a new connection gets through meanwhile, that counts as hearing the peer, once in each silence.
//!
//! Writes would still wait for TCP's next try, and no option shortens its pauses to under a second. But
//! it never pauses beyond the moment at which it is to give up. So that moment is set a little ahead,
//! and put off at each look. If this process stands still until it comes, the link is dialled anew.

use std::net::SocketAddr;
use std::time::Duration;

use socket2::Socket;
use twinvol_host::system::net::TcpInfo;
use twinvol_mirror::Periods;

use super::dialler;

const KNOCKS: u32 = 8;
/// TCP pauses for at most the time of so many.
const LONGEST_PAUSE_KNOCKS: u32 = 4;

#[derive(Default)]
pub(super) struct Blip {
    /// The silence that the rest is about.
    since: Duration,
    looks: u32,
    knocks: Vec<Socket>,
    hurried: Option<Hurried>,
}

/// A connection that has been told when to give up, until this is dropped.
struct Hurried(Socket);

impl Drop for Hurried {
    fn drop(&mut self) {
        let _it_may_have_ended = self.0.set_tcp_user_timeout(None);
    }
}

fn between_knocks(periods: Periods) -> Duration {
    (periods.blip().end - periods.blip().start) / KNOCKS
}

impl Blip {
    /// When to [look](Self::is_over) next.
    pub(super) fn deadline(&self, last_heard: Duration, periods: Periods) -> Duration {
        match if self.since == last_heard { self.looks } else { 0 } {
            0 => last_heard + periods.blip().start,
            looks @ 1..=KNOCKS => {
                last_heard + periods.blip().start + between_knocks(periods) * looks
            }
            _ => Duration::MAX,
        }
    }

    pub(super) fn forget_unless_since(&mut self, last_heard: Duration) {
        if self.since != last_heard {
            *self = Blip { since: last_heard, ..Blip::default() };
        }
    }

    /// `door` is where the peer listens, at the other end of the silent `socket`.
    pub(super) fn is_over(
        &mut self,
        now: Duration,
        periods: Periods,
        socket: &Socket,
        door: Option<SocketAddr>,
    ) -> bool {
        let is_over = self.knocks.iter().any(|knock| knock.peer_addr().is_ok());
        self.hurried = None;
        self.looks = 1 + if is_over { KNOCKS } else { self.looks };
        if self.looks > KNOCKS {
            self.knocks.clear();
        } else if let Some(door) = door
            // The kernel of a peer that only stands still acknowledges all that it is sent.
            && TcpInfo::of(socket).is_ok_and(|tcp| tcp.is_backing_off)
        {
            self.knocks.extend(dialler::connect(door, |it| it.set_linger(Some(Duration::ZERO))));
            let limit = now - self.since + between_knocks(periods) * LONGEST_PAUSE_KNOCKS;
            self.hurried = socket.try_clone().ok().map(Hurried);
            self.hurried.take_if(|it| it.0.set_tcp_user_timeout(Some(limit)).is_err());
        }
        is_over
    }
}
