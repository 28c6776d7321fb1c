//! How the node stands to its peer.

use std::time::Duration;

use super::problems::Problems;
use crate::api::{Hindrance, Problem, State, Status};
use crate::node::route::Halt;
use crate::node::state::Node;
use crate::session::Session;
use crate::wire::{DiskState, Fitness};

impl Node {
    pub fn state(&self) -> State {
        self.state_at(self.parts.out.now)
    }

    /// See [`Self::settled_status`].
    pub fn settled_state(&self) -> State {
        self.state_at(self.settled_at())
    }

    pub(super) fn state_at(&self, time: Duration) -> State {
        match self.state_on_link() {
            State::Connected if self.lease.until().is_none() => State::Resyncing,
            State::Connected if self.lacks_lease_for(time) => State::Separated,
            state => state,
        }
    }

    /// What the state is if the peer still has the link, which a node without a lease cannot know.
    pub fn state_on_link(&self) -> State {
        let (versions, session) = (&self.parts.versions, self.phase.session());
        if self.disk.is_out() || versions.store().failure().is_some() {
            State::Failed
        } else if versions.ledger().empty && !session.is_some_and(Session::is_mirroring) {
            State::Joining
        } else {
            session.map_or(State::Separated, |session| session.state(versions))
        }
    }

    pub(super) fn show_link(&self, status: &mut Status) {
        let session = self.phase.session();
        let ledger = self.parts.versions.ledger();
        status.volume = ledger.identity.volume.clone();
        status.node = ledger.identity.node.clone();
        status.size_bytes = self.size_bytes();
        status.peer = ledger.peer.clone();
        status.peer_version = self.memory.peers_release.clone();
        status.protocol = self.parts.out.protocol();
        status.formats = self.parts.out.formats();
        (status.store_format, status.bytes_wanted_to_convert) = self.parts.versions.store_format();
        status.linked = self.parts.out.link.is_some();
        status.hindrance = self.hindrance();
        status.writes_wait_for = match self.route() {
            Err(Halt::Wait(awaited)) => Some(awaited),
            Ok(_) | Err(Halt::Fail(_)) => None,
        };
        status.rule = self.memory.last_rule;
        status.serving_through_peer = session.is_some_and(Session::serves_through_peer);
        status.peer_outdated = session
            .is_some_and(|it| it.is_diverged() && it.met().theirs.fitness == Fitness::Outdated);
    }

    fn hindrance(&self) -> Option<Hindrance> {
        if self.peer_is_slow() || !self.phase.session().is_some_and(Session::is_mirroring) {
            self.memory.hindrance
        } else {
            self.peer_lags().then(|| self.cause_of_delay())
        }
    }

    pub(super) fn report_peer(&self, problems: &mut Problems) {
        let session = self.phase.session();
        let peers_disk = session.map(|session| session.met().theirs.disk);
        let refuses_writes = session.is_some_and(|it| it.leader_is_full);
        problems.report(
            Problem::PeerDiskFull,
            refuses_writes || peers_disk == Some(DiskState::Full),
            match refuses_writes {
                true => "the other node's disk is full, so writes fail; make room on it",
                false => {
                    "the other node's disk is full, so writes are on one disk only; make room on it"
                }
            },
        );
        problems.report(
            Problem::PeerDiskFailed,
            peers_disk == Some(DiskState::Out),
            "the other node's disk takes no writes, so they are on one disk only; see `twinvol status` there",
        );
        let (cause, advice) = explain(self.hindrance());
        if self.peer_is_slow() {
            let sentence = format!(
                "{cause}: mirroring was so slow that it held up this node's clients, so this node goes on \
                 alone between tries, until one has gone well for a while; {advice}"
            );
            problems.report(Problem::PeerSlow, true, &sentence);
        }
        if self.peer_lags() {
            let sentence = format!(
                "{cause}, so this node's writes keep waiting, but are still on both disks; {advice}"
            );
            problems.report(Problem::PeerLags, true, &sentence);
        }
    }
}

fn explain(hindrance: Option<Hindrance>) -> (&'static str, &'static str) {
    let hindrance = hindrance.unwrap_or(Hindrance::SlowPeer);
    let advice = match hindrance {
        Hindrance::Cut | Hindrance::LossyLink => "check the fibre, its plugs and the switches",
        Hindrance::NarrowLink => "check the link's speed each way, and what else uses it",
        Hindrance::SlowPeer => "check the other node's disk and load, and the link's round trip",
    };
    (hindrance.describe(), advice)
}
