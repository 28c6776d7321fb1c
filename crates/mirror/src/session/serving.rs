//! What a session means for clients: where their requests go, and who may write.

use std::time::Duration;

use super::state::Session;
use crate::api::{Asker, ClientInfo, CommandId, Denial};
use crate::feed::Inbound;
use crate::out::Out;
use crate::parts::Parts;
use crate::verdict::{FollowersHold, followers_hold};
use crate::versions::Versions;
use crate::wire::Fitness;
use crate::writes::Terms;

/// A node's part in a session, as far as its clients' requests go.
#[derive(Clone, Copy)]
pub(crate) enum Role {
    /// It follows, and its volume must take its clients' writes too. So they wait until the feed is open.
    AwaitsFeed,
    /// Its writes go to the peer's disk only.
    Guest {
        is_fed: bool,
    },
    /// Its writes are mirrored, but its own volume is still the old one.
    Fetches,
    Follows,
    /// It leads, and has written nothing alone. Nor does it begin to while the feed's marks cross.
    OpensFeed,
    Leads(Terms),
    /// The volumes are level, and the lead is about to change.
    ChangesLead,
    /// The peer takes no writes, or takes none yet.
    Alone,
}

impl Session {
    /// This node's volume is not the one that its clients are served from.
    pub(crate) fn serves_through_peer(&self) -> bool {
        self.follows() && self.inbound.as_ref().is_none_or(|feed| !feed.has_switched())
    }

    /// This node's writes would go to the peer's disk only.
    pub(crate) fn is_guest(&self) -> bool {
        self.follows() && !self.inbound.as_ref().is_some_and(Inbound::is_open)
    }

    /// The same, and no feed is on its way.
    pub(crate) fn is_hosted(&self) -> bool {
        self.follows() && !self.is_fed()
    }

    /// The peer's clients write through this node, and no write of this one's needs the peer's disk.
    pub(crate) fn hosts_clients(&self) -> bool {
        self.leads() && self.outbound.is_none() && !self.peers_clients().is_empty()
    }

    /// A follower waits for the feed to open, so that its own volume takes its clients' writes too. One
    /// that serves nothing alone anyway has no reason to.
    pub(crate) fn holds_clients(&self, versions: &Versions) -> bool {
        self.is_guest() && self.is_fed() && !versions.is_outdated() && !versions.ledger().empty
    }

    pub(crate) fn role(&self, versions: &Versions) -> Role {
        let wrote = self.met.ours.wrote.is_some();
        let peer_has_room = self.peers_pulse.is_none_or(|pulse| !pulse.is_short_of_space);
        match &self.outbound {
            _ if self.holds_clients(versions) => Role::AwaitsFeed,
            _ if self.is_guest() => Role::Guest { is_fed: self.is_fed() },
            _ if self.serves_through_peer() => Role::Fetches,
            _ if self.lead.holds_writes() => Role::ChangesLead,
            _ if self.follows() => Role::Follows,
            Some(feed) if feed.is_mirroring() => Role::Leads(Terms {
                yields: peer_has_room && (feed.is_level() || !wrote),
                defers_trims: self.decisions.awaits_trims(),
                follower_is_current: self.met.theirs.fitness == Fitness::Current,
            }),
            Some(_) if !wrote => Role::OpensFeed,
            _ => Role::Alone,
        }
    }

    /// An operator's decision is taking effect.
    pub(crate) fn holds_writes(&self) -> bool {
        self.decisions.holds_writes()
    }

    pub(crate) fn clients_are_writing(&self, now: Duration) -> bool {
        self.sender.clients_are_writing(now)
    }

    /// The switch waits for this node's holder, who is served from the old volume meanwhile.
    pub(crate) fn is_pinned(&self, parts: &Parts) -> bool {
        self.holding.is_pinned(parts)
    }

    pub(crate) fn peer_is_pinned(&self) -> bool {
        self.leads()
            && self.peer_holds()
            && self.outbound.as_ref().is_some_and(|feed| !feed.is_level())
            && followers_hold(&self.met.ours, &self.met.theirs) == FollowersHold::Pinned
    }

    pub(crate) fn peer_holds(&self) -> bool {
        self.holding.peer_holds()
    }

    pub(crate) fn peers_clients(&self) -> &[ClientInfo] {
        self.holding.peers_clients()
    }

    pub(crate) fn evict_peer(&mut self, out: &mut Out, id: CommandId, asker: Option<Asker>) {
        self.holding.evict_peer(out, id, asker);
    }

    pub(crate) fn evict_only(
        &mut self,
        out: &mut Out,
        id: CommandId,
        clients: Vec<String>,
        asker: Option<Asker>,
    ) {
        self.holding.evict_only(out, &self.met, id, clients, asker);
    }

    /// Whether a client may take the hold now. If that is for the leader to say, this asks it.
    pub(crate) fn judge_opening(&mut self, parts: &Parts) -> Result<(), Denial> {
        let held = || {
            let holder = self.peers_clients().iter().find(|client| client.holds);
            let client = holder.map_or("a client", |client| &client.name).to_owned();
            Err(Denial::Held { node: self.met.peer.clone(), client })
        };
        // Writes through a node that is behind would leave its volume a mix of old and new, which no
        // file system survives. One that serves nothing alone anyway has no such volume to spoil.
        let is_behind = self.serves_through_peer()
            && self.is_fed()
            && !(parts.versions.is_outdated() || parts.versions.ledger().empty);

        match () {
            _ if self.is_deciding() => Err(Denial::Undecided),
            _ if parts.hold.is_granted_to_peer() => held(),
            _ if !self.follows() || self.holding.is_granted() => Ok(()),
            _ if self.peer_holds() => held(),
            _ if is_behind || self.is_pinned(parts) => {
                Err(Denial::Behind { missing_blocks: self.missing_blocks(&parts.versions) })
            }
            _ => {
                self.holding.want_grant();
                Err(Denial::Undecided)
            }
        }
    }
}
