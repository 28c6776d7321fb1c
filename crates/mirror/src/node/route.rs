//! Where clients' requests go. These are pure functions of the facts that the node gathers.
//!
//! A node that may be behind its peer serves nothing of its own. One that is stopping waits for nothing.

use super::state::DiskHealth;
use crate::api::{Awaited, RequestError};
use crate::session::Role;
use crate::writes::Route;

/// What decides both reads and writes.
#[derive(Clone, Copy)]
pub(super) struct Position {
    pub(super) link: Link,
    pub(super) disk: DiskHealth,
    pub(super) volume: Volume,
    /// It has been away, and gives the peer a moment to say what has happened since.
    pub(super) is_looking_for_peer: bool,
    pub(super) is_stopping: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Link {
    /// None, or one to a stranger.
    Down,
    Meeting,
    Session(Role),
}

#[derive(Clone, Copy)]
pub(super) enum Volume {
    Sound,
    Empty,
    /// It may lack writes that this node has acknowledged.
    Suspect,
}

/// What holds up only writes.
#[derive(Clone, Copy, Default)]
pub(super) struct Holdups {
    /// A first lone write can make a divergence, so it waits while the peer might mirror it.
    pub(super) expects_verdict: bool,
    pub(super) peer_may_have_lease: bool,
    pub(super) is_switching: bool,
    pub(super) memo_is_late: bool,
    pub(super) is_probing_memo: bool,
}

/// Whose volume serves this node's clients.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Side {
    Own,
    Peers,
}

/// A request goes nowhere now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Halt {
    Wait(Awaited),
    Fail(RequestError),
}

impl Position {
    pub(super) fn side(&self) -> Result<Side, Halt> {
        let is_meeting = matches!(self.link, Link::Meeting);
        match (self.link, self.disk.error(), self.volume) {
            (Link::Session(Role::AwaitsFeed), ..) => Err(self.wait(Awaited::Feed)),
            (Link::Session(Role::Guest { .. } | Role::Fetches), ..) => Ok(Side::Peers),
            _ if self.is_looking_for_peer => Err(self.wait(Awaited::Peer)),
            (_, Some(_), _) if is_meeting => Err(self.wait(Awaited::Verdict)),
            (_, Some(error), _) => Err(Halt::Fail(error)),
            (_, None, Volume::Empty) => Err(self.wait(Awaited::Volume)),
            (_, None, Volume::Suspect) if is_meeting => Err(self.wait(Awaited::Verdict)),
            (_, None, Volume::Suspect) => Err(Halt::Fail(RequestError::Unavailable)),
            (_, None, Volume::Sound) => Ok(Side::Own),
        }
    }

    pub(super) fn route(&self, holdups: Holdups) -> Result<Route, Halt> {
        self.side()?;
        let awaited = match self.link {
            Link::Down if holdups.expects_verdict => Awaited::Peer,
            Link::Meeting if holdups.expects_verdict => Awaited::Verdict,
            Link::Down | Link::Meeting if holdups.peer_may_have_lease => Awaited::EndOfLease,
            // A guest acknowledges nothing without its memo. Once a feed has opened, it is no guest.
            Link::Session(Role::Guest { is_fed: true }) if holdups.memo_is_late => Awaited::Memo,
            _ if holdups.is_probing_memo => Awaited::Memo,
            _ if holdups.is_switching => Awaited::Decision,
            Link::Session(Role::AwaitsFeed | Role::OpensFeed) => Awaited::Feed,
            Link::Session(Role::ChangesLead) => Awaited::Peer,
            Link::Session(Role::Guest { .. }) => return Ok(Route::Forward { is_guest: true }),
            Link::Session(Role::Fetches | Role::Follows) => {
                return Ok(Route::Forward { is_guest: false });
            }
            Link::Session(Role::Leads(terms)) => return Ok(Route::Lead(terms)),
            Link::Session(Role::Alone) | Link::Down | Link::Meeting => return Ok(Route::Alone),
        };
        Err(self.wait(awaited))
    }

    pub(super) fn wait(&self, awaited: Awaited) -> Halt {
        match self.is_stopping {
            true => Halt::Fail(RequestError::Unavailable),
            false => Halt::Wait(awaited),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALONE: Position = Position {
        link: Link::Down,
        disk: DiskHealth::Good,
        volume: Volume::Sound,
        is_looking_for_peer: false,
        is_stopping: false,
    };

    #[test]
    fn a_lone_write_waits_for_the_lease_and_a_read_does_not() {
        let holdups = Holdups { peer_may_have_lease: true, ..Holdups::default() };
        assert_eq!(ALONE.side(), Ok(Side::Own));
        assert_eq!(ALONE.route(holdups), Err(Halt::Wait(Awaited::EndOfLease)));
        assert_eq!(ALONE.route(Holdups::default()), Ok(Route::Alone));
    }

    #[test]
    fn a_volume_that_is_not_sound_never_serves() {
        for link in [Link::Down, Link::Meeting, Link::Session(Role::Alone)] {
            for volume in [Volume::Empty, Volume::Suspect] {
                let position = Position { link, volume, ..ALONE };
                assert!(position.side().is_err() && position.route(Holdups::default()).is_err());
            }
        }
    }

    #[test]
    fn a_failed_disk_is_an_error_only_once_the_peer_cannot_help() {
        let side = |link| Position { link, disk: DiskHealth::Failed, ..ALONE }.side();
        assert_eq!(side(Link::Down), Err(Halt::Fail(RequestError::DiskFailed)));
        assert_eq!(side(Link::Meeting), Err(Halt::Wait(Awaited::Verdict)));
        assert_eq!(side(Link::Session(Role::Guest { is_fed: false })), Ok(Side::Peers));
    }

    #[test]
    fn a_node_that_is_stopping_waits_for_nothing() {
        let position = Position { is_looking_for_peer: true, is_stopping: true, ..ALONE };
        assert_eq!(position.side(), Err(Halt::Fail(RequestError::Unavailable)));
    }
}
