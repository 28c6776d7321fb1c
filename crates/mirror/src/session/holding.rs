//! The hold, between two linked nodes.

use std::collections::VecDeque;

use twinvol_store::Ticket;

use crate::api::{Answer, Asker, ClientInfo, CommandId, Lane, Notice, Refusal};
use crate::meeting::Met;
use crate::out::Out;
use crate::parts::Parts;
use crate::verdict::{FollowersHold, Verdict, followers_hold};
use crate::wire::HoldMessage;

#[derive(Default)]
pub(super) struct Holding {
    /// This node follows, but its holder has a cache of the old volume, and keeps that.
    pinned: bool,
    /// As the peer last said.
    peer_holds: bool,
    peers_clients: Vec<ClientInfo>,
    /// What the peer has been told: the revision, and whether this node claims the hold.
    told: Option<(u64, bool)>,
    /// What the peer has found on the volume, and the last write that we had forwarded by then. That
    /// news may have overtaken earlier writes, which must not take the hold.
    layout: Option<(String, u64)>,
    /// The peer has asked for so many evictions, which are durable at this commit.
    evicting: Option<(usize, Ticket)>,
    /// Ours, until the peer confirms each. One that went with our standing has had its answer.
    commands: VecDeque<Option<CommandId>>,
}

impl Holding {
    pub(super) fn new(parts: &mut Parts, met: &Met) -> Holding {
        let mut holding =
            Holding { peer_holds: met.theirs.holds && !met.ours.evicts, ..Holding::default() };
        holding.commands.extend(met.ours.evicts.then_some(None));
        if met.theirs.evicts {
            holding.evict(parts, None);
        }
        match met.verdict {
            Verdict::Lead(_) => {
                parts
                    .hold
                    .set_peer_holds(followers_hold(&met.ours, &met.theirs) == FollowersHold::Kept);
            }
            Verdict::Follow(_) => match followers_hold(&met.theirs, &met.ours) {
                FollowersHold::Pinned => {
                    holding.pinned = true;
                    parts.out.notice(Notice::SwitchWaits);
                }
                FollowersHold::Lost => parts.evict(false, None),
                FollowersHold::None | FollowersHold::Kept => {}
            },
            Verdict::Diverged(_) | Verdict::Apart(_) | Verdict::Refuse(_) => {}
        }
        holding
    }

    pub(super) fn is_pinned(&self, parts: &Parts) -> bool {
        self.pinned && parts.hold.holds()
    }

    pub(super) fn peer_holds(&self) -> bool {
        self.peer_holds
    }

    pub(super) fn peers_clients(&self) -> &[ClientInfo] {
        &self.peers_clients
    }

    fn evict(&mut self, parts: &mut Parts, asker: Option<Asker>) {
        parts.evict(true, asker);
        let earlier = self.evicting.map_or(0, |(count, _)| count);
        self.evicting = Some((earlier + 1, parts.versions.ticket()));
    }

    pub(super) fn evict_peer(&mut self, out: &mut Out, command: CommandId, asker: Option<Asker>) {
        out.send(Lane::Writes, HoldMessage::Evict(asker.map(Into::into)));
        self.commands.push_back(Some(command));
    }

    pub(super) fn receive(&mut self, parts: &mut Parts, peer: &str, message: HoldMessage) {
        match message {
            HoldMessage::Clients { claims, clients, layout } => {
                self.peers_clients = clients.into_iter().map(|client| client.on(peer)).collect();
                self.peer_holds = self.peers_clients.iter().any(|client| client.holds);
                self.layout =
                    self.layout.take().or(layout.map(|it| (it, parts.writes.last_token())));
                self.learn_layout(parts);
                if !claims {
                    parts.hold.set_peer_holds(false);
                }
            }
            HoldMessage::Evict(asker) => self.evict(parts, asker.map(Into::into)),
            HoldMessage::Evicted => {
                if let Some(Some(id)) = self.commands.pop_front() {
                    parts.out.answer(id, Ok(Answer::Done));
                }
                parts.hold.set_evicts_peer(&mut parts.versions, !self.commands.is_empty());
            }
        }
    }

    fn learn_layout(&mut self, parts: &mut Parts) {
        let layout = self.layout.take_if(|(_, token)| !parts.writes.has_forwarded_up_to(*token));
        parts.hold.learn(&mut parts.versions, None, layout.as_ref().map(|(it, _)| it.as_str()));
    }

    /// Tells the peer what has changed. It goes behind the writes that this node has forwarded.
    pub(super) fn send(&mut self, parts: &mut Parts, has_disk: bool) {
        self.learn_layout(parts);
        let Parts { versions, out, hold, writes, .. } = parts;
        self.pinned &= hold.holds();
        // The leader may have granted the hold for a write whose answer is still on its way.
        // That write may be the very one that makes the volume exclusive.
        let claims = hold.holds() || writes.has_forwarded();
        let told = Some((hold.revision(), claims && hold.is_exclusive()));
        if std::mem::replace(&mut self.told, told) != told {
            let clients = hold.describe("").into_iter().map(Into::into).collect();
            out.send(
                Lane::Writes,
                HoldMessage::Clients { claims, clients, layout: hold.saved().layout.clone() },
            );
        }
        let done = self.evicting.take_if(|(_, ticket)| {
            !writes.has_abandoned() && (!has_disk || versions.is_durable(*ticket))
        });
        for _ in 0..done.map_or(0, |(count, _)| count) {
            out.send(Lane::Writes, HoldMessage::Evicted);
        }
    }

    pub(super) fn end(self, parts: &mut Parts) {
        parts.hold.set_peer_holds(false);
        self.commands
            .into_iter()
            .flatten()
            .for_each(|id| parts.out.answer(id, Err(Refusal::Interrupted)));
    }
}
