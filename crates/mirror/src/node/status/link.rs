//! How the node stands to its peer.

use super::problems::Problems;
use crate::api::{Problem, State, Status};
use crate::node::state::Node;
use crate::session::Session;
use crate::wire::{DiskState, Fitness};

impl Node {
    pub fn state(&self) -> State {
        match self.state_on_link() {
            State::Connected if self.lease.until().is_none() => State::Resyncing,
            State::Connected if self.lacks_lease() => State::Separated,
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
        let (session, state) = (self.phase.session(), self.state());
        let ledger = self.parts.versions.ledger();
        status.state = state;
        status.volume = ledger.identity.volume.clone();
        status.node = ledger.identity.node.clone();
        status.size_bytes = ledger.identity.size_bytes;
        status.peer = ledger.peer.clone();
        status.peer_version = self.memory.peers_release.clone();
        status.protocol = self.parts.out.protocol();
        status.linked = self.parts.out.link.is_some();
        status.rule = self.memory.last_rule;
        status.serving_through_peer = session.is_some_and(Session::serves_through_peer);
        status.peer_outdated = session
            .is_some_and(|it| it.is_diverged() && it.met().theirs.fitness == Fitness::Outdated);
    }

    pub(super) fn report_peer(&self, problems: &mut Problems) {
        let session = self.phase.session();
        let peers_disk = session.map(|session| session.met().theirs.disk);
        problems.report(
            Problem::PeerDiskFull,
            peers_disk == Some(DiskState::Full),
            "the other node's disk is full, so writes are on one disk only; make room on it",
        );
        problems.report(
            Problem::PeerDiskFailed,
            peers_disk == Some(DiskState::Out),
            "the other node's disk takes no writes, so they are on one disk only; see `twinvol status` there",
        );
        problems.report(
            Problem::PeerSlow,
            self.peer_is_slow(),
            "the link or the other node was so slow that it held up this node's clients, so this node goes on \
             alone between tries, until one has gone well for a while; check the link, and the other node's disk and load",
        );
        problems.report(
            Problem::PeerLags,
            self.peer_lags(),
            "this node's writes keep waiting for the link or the other node, but are still on both disks; \
             check the link for lost packets and for its speed each way, and the other node's disk and load",
        );
    }
}
