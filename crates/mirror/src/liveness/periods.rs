//! The length of every wait for the peer, and of every delay that a node holds against itself.
//!
//! Only this file works them out from the settings, so each can change without the others.

use std::time::Duration;

use crate::api::Config;

/// See [`Config::periods`].
#[derive(Clone, Copy, Debug)]
pub struct Periods {
    link_timeout: Duration,
    /// Of the two nodes' values. The peer goes on without this node by its own.
    shorter_timeout: Duration,
    patience: Duration,
    peer_patience: Duration,
    disk_timeout: Duration,
    last_disk_timeout: Duration,
    peer_search: Duration,
}

impl Config {
    /// The waits that follow from these settings.
    pub fn periods(&self) -> Periods {
        let Config {
            link_timeout,
            patience,
            peer_patience,
            disk_timeout,
            last_disk_timeout,
            peer_search,
            ..
        } = *self;
        Periods {
            link_timeout,
            shorter_timeout: link_timeout,
            patience,
            peer_patience,
            disk_timeout,
            last_disk_timeout,
            peer_search,
        }
    }
}

/// A link that falls silent.
impl Periods {
    pub(crate) const USUAL_LINK_TIMEOUT: Duration = Duration::from_millis(700);
    /// No setting is shorter.
    pub(crate) const LEAST_LINK_TIMEOUT: Duration = Duration::from_millis(50);

    /// Beside a peer whose timeout is known.
    pub(crate) fn beside(self, peers_timeout: Option<Duration>) -> Periods {
        let peers = peers_timeout.unwrap_or(Duration::MAX).max(Self::LEAST_LINK_TIMEOUT);
        Periods { shorter_timeout: self.link_timeout.min(peers), ..self }
    }

    /// Silence for this long is a cut.
    pub(crate) fn silence(self) -> Duration {
        self.link_timeout
    }

    pub(crate) fn heartbeat(self) -> Duration {
        self.shorter_timeout / 7
    }

    /// After this much silence, a node looks at whether the link still delivers.
    pub(crate) fn missed_heartbeats(self) -> Duration {
        2 * self.heartbeat()
    }

    /// So it does once a write has waited for this long.
    pub(crate) fn held_up(self) -> Duration {
        Duration::from_millis(2)
    }

    /// The lease that this node grants. Writes wait this long for a peer that is killed, and after a
    /// start. It is over by the time that the link is found silent.
    pub(crate) fn lease(self) -> Duration {
        self.silence().min(Duration::from_secs(5))
    }

    /// Reports wait this long for a lease. Monitoring takes ten seconds of silence for a dead daemon.
    pub(crate) fn unsure(self) -> Duration {
        (self.link_timeout / 2).min(Duration::from_secs(2))
    }
}

/// A node that stands still.
impl Periods {
    /// After its process, disk or memo has held writes up for this long, their clients may have
    /// given up, and made newer ones through the peer.
    pub(crate) fn late(self) -> Duration {
        self.shorter_timeout / 2
    }

    /// The same beside a peer that waits only so long. No timer can tell less than the least from a sleep.
    pub(crate) fn late_beside(self, peers_patience: Duration) -> Duration {
        (peers_patience / 4 * 3).max(Duration::from_millis(8)).min(self.late())
    }

    /// A pause counts from then on, however long the timeouts are. The peer's may be lowered meanwhile, and
    /// then only its lease holds it back.
    pub(crate) fn half_lease(self) -> Duration {
        self.lease() / 2
    }

    /// An event is judged by a time that is at most this much too early. It is a small part of the grace.
    pub(crate) fn longest_turn(self) -> Duration {
        self.grace() / 8
    }

    /// After its process has not run for this long, the peer has gone on without it.
    pub(crate) fn pause(self) -> Duration {
        self.shorter_timeout
    }

    /// The same without a link. The peer may have looked for it in vain, which takes no timeout.
    pub(crate) fn pause_alone(self) -> Duration {
        self.pause().min(Self::USUAL_LINK_TIMEOUT)
    }

    /// After a pause that was nearly too long, the link may still end within this time.
    pub(crate) fn after_pause(self) -> Duration {
        self.shorter_timeout / 2
    }

    /// A disk that completes nothing for this long takes its node out of the pair.
    pub(crate) fn hung_disk(self) -> Duration {
        self.disk_timeout
    }

    /// A request that has no other disk to go to waits this long for such a disk.
    pub(crate) fn reprieve(self) -> Duration {
        self.last_disk_timeout
    }

    /// By then a node that is told to stop has given up on both its disk and its peer.
    pub fn stop(self) -> Duration {
        self.hung_disk() + self.silence() + Duration::from_secs(2)
    }
}

/// Finding the peer again.
impl Periods {
    /// Whatever needs the peer waits this long for a link.
    pub(crate) fn search(self) -> Duration {
        self.peer_search
    }

    /// A peer that closed the link may be back at once. It gets this time before our first lone
    /// write, which might otherwise make a divergence out of a hiccup.
    pub(crate) fn grace(self) -> Duration {
        (2 * (self.link_timeout / 7)).min(self.lease())
    }

    /// A link that ends after this much silence was probably cut, along with other pairs'.
    pub fn silence_of_a_cut(self) -> Duration {
        self.link_timeout / 2
    }

    /// Those pairs dial again at random within this time. It ends before the peer's grace does.
    pub fn redial(self) -> Duration {
        self.link_timeout / 5
    }

    /// While a silence is this old, the link finds out whether a cut has ended and TCP has yet to notice.
    pub fn blip(self) -> std::ops::Range<Duration> {
        self.link_timeout / 3..self.link_timeout / 8 * 7
    }

    /// A connection has this long to become the link.
    pub fn handshake(self) -> Duration {
        (4 * self.link_timeout).max(Duration::from_secs(3))
    }

    /// A meeting that takes longer, beyond the time for its bytes, is stuck.
    pub(crate) fn meeting(self) -> Duration {
        2 * self.hung_disk()
    }

    /// A meeting waits this long for the peer to number its writes anew.
    pub(crate) fn renumbering(self) -> Duration {
        self.link_timeout
    }
}

/// The only writer.
impl Periods {
    /// How long its writes wait for the link. With zero, it is no different from any other node.
    pub(crate) fn for_link(self) -> Duration {
        self.patience
    }

    /// The same while the link delivers.
    pub(crate) fn for_peer(self) -> Duration {
        self.peer_patience.max(self.patience)
    }

    /// Long waits take the patience down to this, and with the peer to [`Self::ASSUMED_FOR_PEER`].
    pub(crate) const SHORT_FOR_LINK: Duration = Duration::from_millis(30);

    /// Of a node that does not say.
    pub(crate) const ASSUMED_FOR_PEER: Duration = Duration::from_millis(250);

    pub(crate) fn short_for_peer(self) -> Option<Duration> {
        Some(self.for_peer()).filter(|&it| it < Self::ASSUMED_FOR_PEER)
    }

    /// While it waits, it pings its peer so often. That also shows TCP a lost packet, each way.
    pub(crate) fn ping(self) -> Duration {
        (self.patience / 8).clamp(Duration::from_millis(1), Duration::from_millis(4))
    }

    /// The same on a link that shows no fault, for a write that `has_waited` so long at the last ping.
    /// It stays a small part of what the link has `left` of the patience.
    pub(crate) fn sound_ping(self, has_waited: Duration, left: Duration) -> Duration {
        has_waited.max(2 * self.ping()).min(left.min(self.patience) / 20).max(self.ping())
    }

    /// On a shared volume, it is that once the peer's clients have not written for this long.
    pub(crate) fn quiet(self) -> Duration {
        Duration::from_secs(2).max(self.link_timeout)
    }
}

/// A peer that is slow.
impl Periods {
    /// How long requests wait for it. One that may have writes of its own must first have found out
    /// whether its disk hangs. Otherwise it would make them alone afterwards, and the pair would diverge.
    pub(crate) fn patience(self) -> Duration {
        self.hung_disk() + 2 * self.link_timeout
    }

    /// The same for the only holder of an exclusive volume.
    pub(crate) fn holders_patience(self) -> Duration {
        self.patience().min(5 * self.link_timeout)
    }

    /// The same while this node would rest, had the peer not called again and again.
    pub(crate) fn patience_with_caller(self) -> Duration {
        2 * self.link_timeout
    }

    /// Each time in a row that it gives up, a node stays away for longer. So it sells at most of its
    /// own speed, and still finds out when all is well.
    pub(crate) fn rest(self, times_before: u32) -> Duration {
        2 * self.disk_timeout * times_before.min(3)
    }

    /// Those times are forgotten after this long without trouble.
    pub(crate) fn forgiveness(self) -> Duration {
        12 * self.disk_timeout
    }

    /// A machine that limps stands still again and again, and must leave a resting peer time to sell.
    pub(crate) fn between_calls(self) -> Duration {
        4 * self.disk_timeout
    }

    /// Each heartbeat says what has arrived. What has not after this long has met a stall, as for a
    /// lost packet.
    pub(crate) fn link_stall(self) -> Duration {
        self.heartbeat().mul_f64(1.5)
    }

    /// After this long on the way out alone, that is backed up.
    pub(crate) fn backed_up(self) -> Duration {
        5 * self.heartbeat() + Duration::from_millis(2500)
    }
}
