//! Who may write. A file system's cache is a second copy of the volume, so every block can be right
//! and sales still vanish if two hosts write in turn.
//!
//! On an *exclusive* volume, a node *holds* its version from a client's first write. The leader
//! sees every write, so it refuses those of the node that does not hold, and passing the hold costs
//! no round trip. Without a leader, each node may hold its own version.
//!
//! The hold is durable, since NBD cannot tell a reconnect from a new mount. A client that loses it
//! other than by a clean disconnect has a cache that may be stale, so it is *fenced*: it never writes
//! here again.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::api::{Access, Act, Asker, Client, ClientId, ClientInfo, Notice, RequestError, plain};
use crate::change::Change;
use crate::layout::{TELLING_BLOCKS, recognise};
use crate::out::Out;
use crate::versions::Versions;

/// Of each list of clients. Beyond it the oldest is forgotten, and an address last of all.
const MAX_CLIENTS: usize = 64;

/// The part that is on disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Saved {
    /// What the volume has been seen to hold, on either node. It is never forgotten.
    pub(crate) layout: Option<String>,
    pub(crate) peers_setting: Option<Access>,
    pub(crate) holders: Vec<Client>,
    /// Their grace period has ended. They may still come back, until somebody else writes.
    pub(crate) lapsed: Vec<Client>,
    pub(crate) fenced: Vec<Client>,
    /// The volume's last write was by one of this node's own clients.
    pub(crate) wrote_last: bool,
    /// They wrote alone, and the peer's clients have since written through this node. Until level.
    pub(crate) handed_over: bool,
    /// An operator has taken the hold from the peer, which has yet to confirm.
    pub(crate) evicts_peer: bool,
}

pub(crate) struct Hold {
    saved: Saved,
    setting: Access,
    /// With whether that connection has written.
    attached: BTreeMap<ClientId, (Client, bool)>,
    /// By key: when each holder that has no connection lapses.
    away_until: BTreeMap<String, Duration>,
    /// This node leads, and has given the hold to its peer.
    peer_holds: bool,
    /// No holder has written since this process started.
    is_recovered: bool,
    /// Counts the changes that the peer should hear of.
    revision: u64,
}

fn position(list: &[Client], key: &str) -> Option<usize> {
    list.iter().position(|client| client.key == key)
}

fn add(list: &mut Vec<Client>, client: Client) {
    if position(list, &client.key).is_none() {
        if list.len() >= MAX_CLIENTS {
            list.remove(list.iter().position(|it| it.is_process).unwrap_or(0));
        }
        list.push(client);
    }
}

impl Hold {
    pub(crate) fn new(versions: &Versions, saved: Saved) -> Hold {
        let config = versions.config();
        // A volume that merges by itself has a partition for each side.
        let setting = if config.access == Access::Auto && config.auto_merge {
            Access::Shared
        } else {
            config.access
        };
        Hold {
            saved,
            setting,
            attached: BTreeMap::new(),
            away_until: BTreeMap::new(),
            peer_holds: false,
            is_recovered: true,
            revision: 0,
        }
    }

    pub(crate) fn saved(&self) -> &Saved {
        &self.saved
    }

    pub(crate) fn save(&mut self, versions: &mut Versions) {
        self.revision += 1;
        versions.save_hold(&self.saved);
    }

    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }

    /// This node's own.
    pub(crate) fn setting(&self) -> Access {
        self.setting
    }

    /// The pair's.
    pub(crate) fn access(&self) -> Access {
        self.setting.max(self.saved.peers_setting.unwrap_or(self.setting))
    }

    pub(crate) fn is_exclusive(&self) -> bool {
        self.access() == Access::Exclusive
            || (self.access() == Access::Auto && self.saved.layout.is_some())
    }

    /// Why the volume is exclusive, or is not.
    pub(crate) fn reason(&self, auto_merge: bool) -> String {
        let reason = match (self.access(), &self.saved.layout) {
            (Access::Auto, Some(layout)) => format!("the volume holds {layout}"),
            (Access::Auto, None) => {
                "no file system, partition table, LVM or LUKS has been seen on the volume".into()
            }
            (Access::Shared, _) if auto_merge => "the volume merges by itself".into(),
            (access, _) => format!("access is set to {access}"),
        };
        match self.saved.peers_setting.filter(|&peers| peers != self.setting) {
            Some(peers) => format!(
                "{reason}; this node is set to {} and the other to {peers}, and the stricter holds",
                self.setting
            ),
            None => reason,
        }
    }

    /// What the peer says of the volume.
    pub(crate) fn learn(
        &mut self,
        versions: &mut Versions,
        setting: Option<Access>,
        layout: Option<&str>,
    ) {
        if setting.is_some_and(|setting| self.saved.peers_setting != Some(setting)) {
            self.saved.peers_setting = setting;
            self.save(versions);
        }
        layout.into_iter().for_each(|layout| self.note_layout(versions, plain(layout)));
    }

    fn note_layout(&mut self, versions: &mut Versions, layout: String) {
        if self.saved.layout.is_none() {
            self.saved.layout = Some(layout.clone());
            self.save(versions);
            if self.access() == Access::Auto {
                versions.announce(Notice::Exclusive { layout: layout.clone() });
                versions.audit(Act::Exclusive { layout });
            }
        }
    }

    pub(crate) fn holds(&self) -> bool {
        !self.saved.holders.is_empty() && self.is_exclusive()
    }

    pub(crate) fn is_holder(&self, id: ClientId) -> bool {
        self.holds()
            && self.key_of(id).is_some_and(|key| position(&self.saved.holders, key).is_some())
    }

    pub(crate) fn is_fenced(&self, id: ClientId) -> bool {
        !self.saved.fenced.is_empty()
            && self.key_of(id).is_some_and(|key| position(&self.saved.fenced, key).is_some())
    }

    pub(crate) fn is_lapsed(&self, id: ClientId) -> bool {
        self.key_of(id).is_some_and(|key| position(&self.saved.lapsed, key).is_some())
    }

    fn key_of(&self, id: ClientId) -> Option<&str> {
        self.attached.get(&id).map(|(client, _)| client.key.as_str())
    }

    fn connections(&self, key: &str) -> impl Iterator<Item = ClientId> {
        self.attached.iter().filter(move |(_, (client, _))| client.key == key).map(|(&id, _)| id)
    }

    /// How many connections have the volume open.
    pub(crate) fn attached(&self) -> impl Iterator<Item = ClientId> {
        self.attached.keys().copied()
    }

    pub(crate) fn clients(&self) -> u32 {
        self.attached.len().try_into().unwrap_or(u32::MAX)
    }

    /// The holders first.
    pub(crate) fn describe(&self, node: &str) -> Vec<ClientInfo> {
        let mut clients = if self.holds() { self.saved.holders.clone() } else { Vec::new() };
        let holders = clients.len();
        for (client, _) in self.attached.values() {
            if clients.len() < MAX_CLIENTS {
                add(&mut clients, client.clone());
            }
        }
        let describe = |(index, client): (usize, Client)| ClientInfo {
            node: node.to_owned(),
            connections: self.connections(&client.key).count().try_into().unwrap_or(u32::MAX),
            name: client.name,
            holds: index < holders,
        };
        clients.into_iter().enumerate().map(describe).collect()
    }

    pub(crate) fn came(&mut self, id: ClientId, client: &Client) {
        let client = Client { key: plain(&client.key), name: plain(&client.name), ..*client };
        self.away_until.remove(&client.key);
        self.attached.insert(id, (client, false));
        self.revision += 1;
    }

    pub(crate) fn left(&mut self, versions: &mut Versions, id: ClientId, cleanly: bool) {
        let Some((client, has_written)) = self.attached.remove(&id) else { return };
        self.revision += 1;
        // A client with several connections need not have written on the one that it closes last.
        if cleanly && has_written {
            let others = self.attached.values_mut().filter(|(other, _)| other.key == client.key);
            others.for_each(|(_, has_written)| *has_written = true);
        }
        // Another program at the same address cannot give up the holder's hold.
        if cleanly && (client.is_process || has_written) {
            self.ended(versions, &client.key);
        }
    }

    /// That client has no more use for the hold, unless it still has a connection.
    pub(crate) fn ended(&mut self, versions: &mut Versions, key: &str) {
        let is_away = self.connections(key).next().is_none();
        if let Some(at) = position(&self.saved.holders, key).filter(|_| is_away) {
            self.saved.holders.remove(at);
            self.away_until.remove(key);
            self.save(versions);
        }
    }

    /// Starts and ends grace periods. One that begins at a restart lasts as long as any other.
    pub(crate) fn poll(&mut self, versions: &mut Versions, out: &mut Out) {
        let away =
            self.saved.holders.iter().filter(|it| self.connections(&it.key).next().is_none());
        for client in Vec::from_iter(away.cloned()) {
            let until = *self
                .away_until
                .entry(client.key.clone())
                .or_insert(out.now + versions.config().hold_grace);
            if out.now >= until {
                self.away_until.remove(&client.key);
                self.saved.holders.retain(|it| it.key != client.key);
                out.notice(Notice::HoldLapsed { client: client.name.clone() });
                // After a reboot, the next mount comes from the same address as the last.
                if client.is_process {
                    add(&mut self.saved.lapsed, client);
                }
                self.save(versions);
            }
        }
    }

    /// On a leader: the follower has the hold, or has given it up.
    pub(crate) fn set_peer_holds(&mut self, holds: bool) {
        self.peer_holds = holds;
    }

    /// Whether this node may take a write of this client of its own, or else of one of the peer's.
    pub(crate) fn admit(&self, client: Option<ClientId>) -> Result<(), RequestError> {
        match client {
            Some(client) if self.is_fenced(client) => Err(RequestError::Fenced),
            Some(_) if self.peer_holds && self.is_exclusive() => Err(RequestError::Held),
            None if self.holds() => Err(RequestError::Held),
            Some(_) | None => Ok(()),
        }
    }

    /// Looks at a write that goes into the volume.
    pub(crate) fn inspect(&mut self, versions: &mut Versions, change: &Change) {
        if self.saved.layout.is_none() {
            let found = TELLING_BLOCKS
                .into_iter()
                .find_map(|block| recognise(block, change.data_of(block)?));
            found.into_iter().for_each(|layout| self.note_layout(versions, layout.to_owned()));
        }
    }

    /// One of this node's clients has written. It is the same commit.
    pub(crate) fn written_by(&mut self, versions: &mut Versions, id: ClientId) {
        if !self.is_exclusive() {
            return;
        }
        let mut is_news = !std::mem::replace(&mut self.saved.wrote_last, true);
        // It may have been fenced while that write was with the leader.
        let is_fenced = self.is_fenced(id);
        if let Some((client, has_written @ false)) = self.attached.get_mut(&id)
            && !is_fenced
        {
            let client = client.clone();
            (*has_written, self.is_recovered) = (true, false);
            self.saved.lapsed.retain(|it| it.key != client.key);
            self.fence_lapsed();
            add(&mut self.saved.holders, client);
            is_news = true;
        }
        if is_news {
            self.save(versions);
        }
    }

    /// The volume has taken writes of the peer's clients. `leads`: this node has admitted them.
    pub(crate) fn written_by_peer(&mut self, versions: &mut Versions, leads: bool) {
        self.peer_holds |= leads && self.is_exclusive();
        if std::mem::take(&mut self.saved.wrote_last) {
            self.saved.handed_over |= leads && !versions.changed().is_empty();
            self.fence_lapsed();
            self.save(versions);
        }
    }

    /// The peer's disk has all that has happened, and so a true record of its holders.
    pub(crate) fn level(&mut self, versions: &mut Versions) {
        if std::mem::take(&mut self.saved.handed_over) {
            self.save(versions);
        }
    }

    pub(crate) fn is_recovered(&self) -> bool {
        self.is_recovered
    }

    /// The leader has refused one of them, since its own clients have written.
    pub(crate) fn found_stale(&mut self, versions: &mut Versions) {
        self.fence_lapsed();
        self.save(versions);
    }

    fn fence_lapsed(&mut self) {
        std::mem::take(&mut self.saved.lapsed)
            .into_iter()
            .for_each(|client| add(&mut self.saved.fenced, client));
    }

    /// Takes the hold from this node's clients. Returns their connections, which must be closed.
    /// `asked`: an operator has said that they must never write again.
    pub(crate) fn evict(
        &mut self,
        versions: &mut Versions,
        asked: bool,
        asker: Option<Asker>,
    ) -> Vec<ClientId> {
        let (holders, mut connections) = (std::mem::take(&mut self.saved.holders), Vec::new());
        if holders.is_empty() && self.saved.lapsed.is_empty() {
            return connections;
        }
        let clients: Vec<_> =
            self.saved.lapsed.iter().chain(&holders).map(|it| it.name.clone()).collect();
        // One that has come back may have writes on their way to the leader.
        connections.extend(self.saved.lapsed.iter().flat_map(|it| self.connections(&it.key)));
        self.fence_lapsed();
        for client in holders {
            let before = connections.len();
            connections.extend(self.connections(&client.key));
            if asked || client.is_process || connections.len() > before {
                add(&mut self.saved.fenced, client);
            }
        }
        connections.iter().for_each(|id| _ = self.attached.remove(id));
        self.away_until.clear();
        self.save(versions);
        versions.announce(Notice::Evicted { clients: clients.clone() });
        versions.audit(Act::Evict {
            asker,
            node: versions.ledger().identity.node.clone(),
            clients,
        });
        connections
    }

    pub(crate) fn set_evicts_peer(&mut self, versions: &mut Versions, evicts: bool) {
        if std::mem::replace(&mut self.saved.evicts_peer, evicts) != evicts {
            self.save(versions);
        }
    }

    /// An operator has replaced the volume here, which counts as a write of this side.
    pub(crate) fn replaced_here(&mut self, versions: &mut Versions) {
        self.saved.wrote_last = true;
        self.save(versions);
    }

    pub(crate) fn unfence(&mut self, versions: &mut Versions, asker: Option<Asker>) {
        let clients = self.saved.fenced.drain(..).map(|client| client.name).collect();
        self.save(versions);
        versions.audit(Act::Unfence { asker, clients });
    }
}
