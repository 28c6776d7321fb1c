//! What a node's holders may have cached. One rule rests on it: **a holder may write only while the
//! volume has gained nothing, since it opened, that it did not write itself.**
//!
//! So the version on which they opened is kept apart from the volume and the watermark, which commands,
//! restores and switches change. It grows only by their own writes.

use serde::{Deserialize, Serialize};
use twinvol_history::{Generation, Tip, WriteNumber};

use crate::versions::{PeerView, Versions};

/// Later write numbers stand for these, but their generations may yet go with a disk that fails.
const EARLIER_WRITE_NUMBERS: usize = 16;

/// It stands for all of a node's clients that are not fenced.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cache {
    /// On disk it may lack their latest writes.
    pub(crate) version: Tip,
    /// They have sent a write since they opened.
    pub(crate) has_written: bool,
    /// They have since been served the pair's one volume. So the peer has no write of earlier clients
    /// that is unknown to them, and may have some of theirs that never came back.
    pub(crate) was_linked: bool,
}

/// The version that a node's holders are served now.
pub(crate) struct Served {
    pub(crate) tip: Tip,
    /// What they get of it through the peer. A failed disk's last writes may be on neither.
    pub(crate) peers_tip: Tip,
    /// The peer's clients are served the same.
    pub(crate) is_linked: bool,
    /// Whose disk their requests go to. None while those wait or fail.
    pub(crate) from: Option<Disk>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Disk {
    Own,
    Peers,
}

impl Cache {
    /// Of a client that is about to open the volume.
    pub(crate) fn new(versions: &Versions, served: &Served) -> Cache {
        let line = versions.history().line(&served.tip).take(EARLIER_WRITE_NUMBERS);
        let earlier = line.map(|(it, count)| WriteNumber { generation: it.id, count });
        let version = earlier.chain(served.tip.write_numbers()).collect();
        Cache { version, has_written: false, was_linked: served.is_linked }
    }

    /// As it does in nearly every turn, which spares those a walk through the history.
    fn names(&self, tip: &Tip) -> bool {
        tip.write_numbers().all(|it| self.version.count_of(it.generation) >= it.count)
    }

    /// Whether `tip` has writes beyond the cache that are not of this node's clients, or may not be.
    fn lacks_foreign(&self, versions: &Versions, tip: &Tip) -> bool {
        let (history, us) = (versions.history(), Some(&versions.ledger().identity.node));
        // The first generation only founds the volume.
        let mut news = history.beyond(tip, &self.version).filter(|(id, _)| id.depth > 0);
        news.any(|(id, counts)| {
            // The holders' own lone generations are noted with their first write.
            let is_unnoted = |it: &Generation| it.node.as_ref() == us && *counts.start() == 1;
            history.get(id).is_none_or(|it| it.writer.as_ref() != us || is_unnoted(it))
        })
    }

    /// Whether this node has begun to write alone since the cache last followed the volume.
    pub(crate) fn lacks_lone_generation(&self, versions: &Versions, tip: &Tip) -> bool {
        let us = Some(&versions.ledger().identity.node);
        let new = tip.write_numbers().filter(|it| self.version.count_of(it.generation) == 0);
        new.filter_map(|it| versions.history().get(it.generation)).any(|it| it.node.as_ref() == us)
    }

    /// Whether `tip` has writes beyond the cache that are `among` these.
    fn lacks_any(&self, versions: &Versions, tip: &Tip, among: &Tip) -> bool {
        let (history, has) = (versions.history(), versions.history().any_has([among]));
        let mut news = history.beyond(tip, &self.version).filter(|(id, _)| id.depth > 0);
        news.any(|(generation, counts)| has(WriteNumber { generation, count: *counts.start() }))
    }

    /// Whether the volume has gained something that the holders did not write.
    pub(crate) fn is_stale(&self, versions: &Versions, served: &Served) -> bool {
        // A disk that comes back may have what earlier clients of this node were told of.
        let may_be_earlier = !served.is_linked && !self.has_written;
        !self.names(&served.tip)
            && (self.lacks_foreign(versions, &served.tip)
                || (may_be_earlier && self.lacks_any(versions, &served.tip, &versions.watermark())))
    }

    /// Whether they were served writes of others, through the peer, that `tip` lacks.
    pub(crate) fn is_ahead_of(&self, versions: &Versions, tip: &Tip) -> bool {
        let (history, us) = (versions.history(), Some(&versions.ledger().identity.node));
        let mut lacked = history.beyond(&self.version, tip).filter(|(id, _)| id.depth > 0);
        lacked.any(|(id, _)| history.get(id).is_some_and(|it| it.writer.as_ref() != us))
    }

    /// Whether the volume has writes beyond the cache, and beyond the `watermark` that names their latest.
    pub(crate) fn is_behind_volume(&self, versions: &Versions, watermark: &Tip) -> bool {
        let known = self.version.union(watermark);
        versions.history().beyond(versions.tip(), &known).any(|(id, _)| id.depth > 0)
    }

    /// Whether it would be stale if this node were to follow its peer.
    pub(crate) fn is_superseded_by(&self, versions: &Versions, peer: &PeerView) -> bool {
        // A generation names only the node whose clients wrote it. These may be of earlier ones.
        let may_be_earlier = match (self.was_linked, self.has_written) {
            (false, _) => peer.tip.clone(),
            // A first write whose record was lost in a crash is not among the acknowledged ones.
            (true, false) => peer.watermark.union(peer.unsure),
            // This node has gone back, and a cache may have gone back with it.
            (true, true) => versions.history().lacking(&versions.watermark(), peer.has_seen),
        };
        self.lacks_foreign(versions, peer.tip)
            || self.lacks_any(versions, peer.tip, &may_be_earlier)
    }

    /// Forgets whatever `tip` lacks.
    pub(crate) fn go_back_to(&mut self, versions: &Versions, tip: &Tip) {
        let has = versions.history().any_has([tip]);
        self.version = self.version.write_numbers().filter(|&it| has(it)).collect();
    }

    /// Takes in what the holders have written. True if that could not be told again after a crash.
    pub(crate) fn follow(&mut self, served: &Served) -> bool {
        let is_news = served.is_linked && !self.was_linked;
        self.was_linked |= served.is_linked;
        if self.names(&served.tip) {
            return is_news;
        }
        let is_new = |it: WriteNumber| self.version.count_of(it.generation) == 0;
        let has_new_generation = served.tip.write_numbers().any(is_new);
        let earlier = self.version.write_numbers().rev().take(EARLIER_WRITE_NUMBERS);
        self.version = earlier.chain(served.tip.write_numbers()).collect();
        is_news || has_new_generation || !self.has_written
    }
}
