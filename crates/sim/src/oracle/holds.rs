//! Who may write.
//!
//! A client that has had a write to an exclusive volume acknowledged has a *cache*, until it leaves
//! cleanly or its process ends. Whatever else happens, it must never write on top of a write that the
//! other node's clients have made since. The other checks hold `status` and each refusal to their causes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use twinvol_mirror::{
    Access, Client, ClientId, Command, CommandId, LinkId, RequestError, Status, Whose,
};

use super::excuses::Spell;
use super::requests::Pending;
use super::writes::{Tick, Write};
use super::{Oracle, Sight};
use crate::Side;
use crate::content::WriteId;

/// Far longer than news takes over the slowest link, behind a full queue.
pub(super) const NEWS_TIME: Duration = Duration::from_secs(3);

struct Cache {
    /// When its first write was acknowledged.
    since: Tick,
    is_process: bool,
    /// Its node has never stopped listing it as a holder.
    holds: bool,
    /// Its node's disk has taken a write of it, and so knows of it.
    is_recorded: bool,
    /// That was since it last lost the hold.
    holds_on_record: bool,
    /// When an operator was told that it is evicted.
    evicted_at: Option<Tick>,
}

struct Connection {
    who: Client,
    has_written: bool,
}

/// One side's clients, each by its key, which is its name too.
#[derive(Default)]
pub(super) struct Holds {
    connections: BTreeMap<ClientId, Connection>,
    caches: BTreeMap<String, Cache>,
    /// All that have ever sent a write.
    writers: BTreeSet<String>,
    /// They have given up the hold since the node last ran.
    leaving: BTreeSet<String>,
    /// Their grace period has run out at some time.
    lapsed: BTreeSet<String>,
    /// Commands to evict: when each came, and on which link, if the nodes had met on it.
    evictions: BTreeMap<CommandId, (Tick, Option<LinkId>)>,
    /// A client has sent a file system's first block, and has had that acknowledged.
    format: Option<WriteId>,
    is_formatted: bool,

    /// As `status` last said: each holder, and since when it has had no connection.
    holders: BTreeMap<String, Option<Duration>>,
    fenced: BTreeSet<String>,
    pub(super) exclusive: Spell,
    shared: Spell,
    pinned: Spell,
    linked: Spell,
    /// It lists a holder, or has a write open that may make one.
    claiming: Spell,
    /// The last time at which it was, or at which news of that may have been held up.
    claimed_until: Duration,
    now: Duration,
    /// Those whom the node's last turn may have found fenced, or have evicted.
    may_be_fenced: BTreeSet<String>,
}

impl Oracle {
    pub(crate) fn client_came(&mut self, side: Side, client: ClientId, who: &Client) {
        let holds = &mut self.holds[side];
        holds.leaving.remove(&who.key);
        holds.connections.insert(client, Connection { who: who.clone(), has_written: false });
    }

    pub(crate) fn client_left(&mut self, side: Side, client: ClientId, cleanly: bool) {
        let holds = &mut self.holds[side];
        let Some(Connection { who, has_written }) = holds.connections.remove(&client) else {
            return;
        };
        // Its grace period begins anew, even if the node sees it come and go in one turn.
        holds.holders.entry(who.key.clone()).and_modify(|away| *away = None);
        if cleanly && holds.connections.values().all(|other| other.who.key != who.key) {
            holds.caches.remove(&who.key);
            holds.leaving.extend((who.is_process || has_written).then_some(who.key));
        }
    }

    /// `is_told`: its node is there to hear of it.
    pub(crate) fn client_ended(&mut self, side: Side, key: &str, is_told: bool) {
        self.holds[side].caches.remove(key);
        self.holds[side].leaving.extend(is_told.then(|| key.to_owned()));
    }

    /// The next write is the first block of a file system.
    pub(crate) fn formats(&mut self, side: Side) {
        self.holds[side].format = Some(self.next_write());
    }

    pub(crate) fn is_waiting(&self, side: Side, client: ClientId) -> bool {
        self.nodes[side].requests.values().any(|request| request.client == client)
    }

    fn key_of(&self, side: Side, client: ClientId) -> Option<&String> {
        self.holds[side].connections.get(&client).map(|connection| &connection.who.key)
    }

    pub(super) fn write_sent(&mut self, side: Side, client: ClientId) {
        let key = self.key_of(side, client).cloned();
        self.holds[side].writers.extend(key);
        self.holds[side].claiming.set(true, self.tick);
    }

    /// The process has ended. Its clients' caches have not.
    pub(super) fn hold_stopped(&mut self, side: Side) {
        let holds = &mut self.holds[side];
        holds
            .caches
            .retain(|_, cache| cache.is_recorded && (cache.is_process || cache.holds_on_record));
        holds.caches.values_mut().for_each(|cache| cache.holds &= cache.holds_on_record);
        (holds.connections, holds.leaving, holds.evictions, holds.holders) = Default::default();
        for spell in [&mut holds.exclusive, &mut holds.pinned, &mut holds.linked] {
            spell.set(false, self.tick);
        }
    }

    /// `side`'s record of its clients has gone with its disk, unless its process still has that.
    pub(super) fn hold_replaced(&mut self, side: Side) {
        let holds = &mut self.holds[side];
        holds.is_formatted = false;
        holds.caches.values_mut().for_each(|cache| cache.is_recorded = false);
        holds.caches.retain(|_, _| holds.exclusive.holds());
    }

    pub(super) fn hold_command(&mut self, side: Side, id: CommandId, command: &Command) {
        match command {
            Command::Evict(whose) => {
                let watched = &mut self.nodes[side];
                let has_met = watched.claims.sharing || watched.claims.diverged;
                self.holds[side]
                    .evictions
                    .insert(id, (self.tick, watched.link.filter(|_| has_met)));
                if *whose == Whose::Peers {
                    watched.disk.takes_hold = Some(Duration::MAX);
                }
            }
            Command::Accept | Command::Empty => self.nodes[side].disk.known = Default::default(),
            // The operator vouches for their caches.
            Command::Unfence => {
                // The node may evict a client, unfence it and let it hold again, all in one turn.
                let is_evicting = self.holds.iter().any(|holds| !holds.evictions.is_empty());
                self.holds[side].caches.retain(|_, cache| cache.holds && !is_evicting);
            }
            _ => {}
        }
    }

    /// `side` has said that it has carried out `command`.
    pub(super) fn hold_obeyed(&mut self, side: Side, id: CommandId, command: &Command) {
        let Some((asked_at, link)) = self.holds[side].evictions.remove(&id) else { return };
        let whose = match command {
            Command::Evict(Whose::Own) => side,
            _ if link.is_some() && link == self.nodes[side].link => side.peer(),
            // The peer hears of it at the next meeting.
            _ => return,
        };
        let is_on_disk = !self.nodes[whose].is_troubled_since(self.link.began);
        for (key, cache) in self.holds[whose].caches.iter_mut().filter(|it| it.1.since < asked_at) {
            assert!(!cache.holds, "{side} confirms an eviction, and yet {key} holds");
            cache.evicted_at.get_or_insert(self.tick);
            cache.is_recorded &= is_on_disk;
        }
    }

    fn is_unfencing(&self, side: Side) -> bool {
        self.nodes[side].commands.values().any(|command| matches!(command, Command::Unfence))
    }

    /// Called before the oracle takes in that `request`, a write, is acknowledged.
    pub(super) fn check_may_write(&mut self, side: Side, request: &Pending) {
        let (watched, claims) = (&self.nodes[side], self.nodes[side].claims);
        let is_recorded = !claims.guest && !watched.is_troubled_since(request.began);
        self.holds[side].is_formatted |= self.holds[side].format == request.write && is_recorded;
        let is_one_volume = claims.sharing && self.nodes.iter().any(|node| node.claims.connected);
        if let Some((key, _)) = self.holds[side.peer()].caches.iter().find(|(_, cache)| {
            cache.holds && cache.since < request.began && self.holds[side.peer()].linked.holds()
        }) {
            assert!(!is_one_volume, "{side} acknowledges a write, though its peer's {key} holds");
        }
        let Some(key) = self.key_of(side, request.client).cloned() else { return };
        if let Some(cache) = self.holds[side].caches.get(&key) {
            let is_evicted = cache.evicted_at.is_some_and(|at| at < request.began);
            assert!(!is_evicted, "{key} writes after it was evicted");
            let mut beneath = self.served(side).has;
            if claims.through_peer {
                self.peers(side).inspect(|peers| beneath.add(&peers.volume.has));
            }
            let is_unknown_to_it = |write: &&Write| {
                write.side != side
                    && write.began > cache.since
                    && write.awaited_until < request.began
                    && write.pieces().any(|piece| beneath.contains(piece))
            };
            if let Some(write) = self.writes.since(cache.since).find(is_unknown_to_it) {
                let unknown = self.writes.describe(&write.pieces().collect());
                panic!("{key} writes with a stale cache: its volume has since taken {unknown}");
            }
        }
        let holds = &mut self.holds[side];
        if holds.exclusive.holds() && !holds.shared.since(request.began) {
            let connection = holds.connections.get_mut(&request.client).expect("it has a key");
            connection.has_written = true;
            let (since, is_process) = (self.tick, connection.who.is_process);
            let is_fenced = holds.fenced.contains(&key);
            let new = Cache {
                since,
                is_process,
                holds: !is_fenced,
                is_recorded,
                holds_on_record: false,
                evicted_at: None,
            };
            let cache = holds.caches.entry(key).or_insert(new);
            cache.is_recorded |= is_recorded;
            cache.holds_on_record |= is_recorded && cache.holds;
        }
    }

    /// Whether `read` may have been served from the old volume, which its client holds.
    pub(super) fn is_pinned(&self, side: Side, read: &Pending) -> bool {
        let holds = &self.holds[side];
        holds.pinned.since(read.began)
            && self
                .key_of(side, read.client)
                .is_some_and(|key| holds.holders.contains_key(key) || holds.lapsed.contains(key))
    }

    /// A volume changes under its holder only by its own node's writes.
    pub(super) fn check_holders_view(&self, side: Side, read: &Pending, value: WriteId) {
        let Some(key) = self.key_of(side, read.client) else { return };
        let Some(cache) = self.holds[side].caches.get(key).filter(|it| it.holds) else { return };
        let write = &self.writes[value];
        assert!(
            write.side == side || write.began < cache.since,
            "the volume has changed under {key}, which holds it: it reads the peer's w{value}"
        );
    }

    /// Called after each turn of a node, once the rest of the oracle has seen that.
    pub(super) fn observe_holds(&mut self, side: Side, sight: &Sight, status: &Status) {
        let own = status.client_list.iter().filter(|it| it.holds && it.node == status.node);
        let away_since = |name| self.holds[side].holders.get(name).copied().flatten();
        let holders = BTreeMap::from_iter(own.map(|it| {
            let away = (it.connections == 0).then(|| away_since(&it.name).unwrap_or(sight.now));
            (it.name.clone(), away)
        }));
        let fenced = BTreeSet::from_iter(status.fenced.iter().cloned());
        self.check_access(side, status.access);
        self.check_holders(side, sight, &holders);
        self.check_fences(side, &fenced);

        let (watched, holds) = (&mut self.nodes[side], &mut self.holds[side]);
        let has_writes = watched.requests.values().any(|pending| pending.write.is_some());
        holds.claiming.set(has_writes || !holders.is_empty(), self.tick);
        holds.exclusive.set(status.access == Access::Exclusive, self.tick);
        holds.shared.set(status.access != Access::Exclusive, self.tick);
        holds.pinned.set(status.switch_waits, self.tick);
        holds.linked.set(watched.link.is_some(), self.tick);
        (holds.holders, holds.fenced, holds.now) = (holders, fenced, sight.now);
        holds.leaving.clear();
        let is_quiet = sight.calm && watched.claims.connected;
        watched.disk.takes_hold = match watched.disk.takes_hold {
            Some(since) if is_quiet => {
                Some(since.min(sight.now)).filter(|&it| sight.now < it + NEWS_TIME)
            }
            other => other.map(|_| Duration::MAX),
        };
        for holds in self.holds.iter_mut().filter(|it| it.claiming.holds() || !sight.calm) {
            holds.claimed_until = sight.now;
        }
        let is_sole = |side: Side| {
            let holds = &self.holds[side];
            self.nodes[side].claims.sharing && !holds.pinned.holds() && !holds.holders.is_empty()
        };
        assert!(!Side::BOTH.into_iter().all(is_sole), "both nodes hold one volume");
    }

    pub(crate) fn may_be_exclusive(&self) -> bool {
        self.config.access == Access::Exclusive || self.holds.iter().any(|it| it.format.is_some())
    }

    fn check_access(&self, side: Side, access: Access) {
        let is_auto = self.config.access == Access::Auto && !self.config.auto_merge;
        let is_set = self.config.access == Access::Exclusive;
        let must = is_set || (is_auto && self.holds[side].is_formatted);
        let may = is_set || (is_auto && self.may_be_exclusive());
        assert!(if access == Access::Exclusive { may } else { !must }, "{side} says {access}");
    }

    /// A hold ends when it should, and only then.
    fn check_holders(
        &mut self,
        side: Side,
        sight: &Sight,
        holders: &BTreeMap<String, Option<Duration>>,
    ) {
        let (may_evict, is_unfencing) = (self.may_evict(side), self.is_unfencing(side));
        let holds = &mut self.holds[side];
        let has_run_out = |away: Option<Duration>| {
            away.is_some_and(|at| sight.now >= at + self.config.hold_grace)
        };
        for (key, &away) in holders {
            assert!(holds.writers.contains(key), "{key} holds, and has never written");
            assert!(!holds.leaving.contains(key), "{key} holds after it has left for good");
            let is_overdue = away.is_some_and(|at| holds.now >= at + self.config.hold_grace);
            assert!(!is_overdue, "{key} holds after its grace period");
        }
        let lapsed = holds.holders.iter().filter(|&(_, &away)| has_run_out(away));
        let lapsed = BTreeSet::from_iter(lapsed.map(|(key, _)| key.clone()));
        holds.caches.retain(|key, cache| {
            // A restart brings back a holder whose eviction was not on record.
            cache.holds |= holders.contains_key(key);
            if !cache.holds || holders.contains_key(key) {
                return true;
            }
            assert!(may_evict || lapsed.contains(key), "{key} loses the hold for no reason");
            (cache.holds, cache.holds_on_record) = (false, false);
            let is_away = holds.holders.get(key).is_some_and(Option::is_some)
                || holds.connections.values().all(|connection| connection.who.key != *key);
            (cache.is_process || !is_away) && !is_unfencing
        });
        holds.lapsed.extend(lapsed);
    }

    fn check_fences(&mut self, side: Side, fenced: &BTreeSet<String>) {
        let (may_evict, is_unfencing) = (self.may_evict(side), self.is_unfencing(side));
        let holds = &mut self.holds[side];
        // A process that has just started shows what its disk has on record.
        let has_run = holds.exclusive.holds();
        for key in fenced.difference(&holds.fenced) {
            let has_cause = may_evict || holds.lapsed.contains(key) || !has_run;
            assert!(has_cause && holds.writers.contains(key), "{key} is fenced for no reason");
        }
        let lifted = holds.fenced.difference(fenced).next().filter(|_| has_run && !is_unfencing);
        lifted.inspect(|key| panic!("{key} is fenced no longer, though nobody asked for that"));
        holds.may_be_fenced = &holds.fenced | fenced;
        if is_unfencing {
            holds.may_be_fenced.extend(holds.writers.iter().filter(|_| may_evict).cloned());
        }
    }

    /// Whether the other node's clients may have written, or taken the hold, without `side`'s.
    pub(super) fn peer_may_have_taken_over(&self, side: Side) -> bool {
        let oldest =
            self.holds[side].caches.values().filter(|it| it.holds).map(|it| it.since).min();
        self.holds[side.peer()].claiming.since(oldest.unwrap_or(0))
    }

    pub(super) fn is_fenced(&self, side: Side, client: ClientId) -> bool {
        let holds = &self.holds[side];
        match self.key_of(side, client) {
            Some(key) => holds.may_be_fenced.contains(key),
            // Its connection has been closed, and nobody is there to see the reply.
            None => !holds.may_be_fenced.is_empty(),
        }
    }

    /// The cause of [`RequestError::Held`] or [`RequestError::Fenced`].
    pub(super) fn may_refuse(&self, side: Side, request: &Pending, error: RequestError) -> bool {
        if error == RequestError::Fenced {
            return self.is_fenced(side, request.client);
        }
        let (ours, theirs, watched) =
            (&self.holds[side], &self.holds[side.peer()], &self.nodes[side]);
        request.write.is_some()
            && ours.linked.since(request.began)
            && !(watched.claims.diverged && watched.changed_at < request.began)
            && theirs.claiming.since(self.link.began)
            && ours.now < theirs.claimed_until + NEWS_TIME
    }
}
