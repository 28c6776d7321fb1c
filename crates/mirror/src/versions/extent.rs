//! Whose a loss is, how large it is at most, and since when writes are missing. Both nodes work that
//! out from the same two hellos. What cannot be shown is given as unknown.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::memo::Memo;
use super::settling::PeerView;
use super::state::Versions;
use crate::api::Loss;
use crate::history::{Stamp, Tip};

/// The writes that `tip` has and `base` lacks are in at most so many blocks. That stays true whatever
/// becomes of either disk, but it bounds a loss only while some whole version has `base`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Extent {
    pub(crate) tip: Tip,
    pub(crate) base: Tip,
    pub(crate) blocks: u64,
    /// One process has seen every write of its node since the pair was level. No disk can keep that: it may
    /// be a backup, after which the node sold on.
    #[serde(skip)]
    pub(crate) is_unbroken: bool,
}

impl Versions {
    /// Of the volume, or if that is outdated, of the one that it took the place of.
    pub(crate) fn extent(&self) -> Extent {
        if self.is_outdated() {
            return self.memo.extent.clone();
        }
        let in_flight = self.progress.tail.iter().map(|it| &it.blocks);
        let unmarked = in_flight.chain(self.progress.doubt.iter().map(|it| &it.blocks));
        let blocks = self.changed().len() + unmarked.map(|it| it.len() as u64).sum::<u64>();
        Extent {
            tip: self.bounded(self.tip()),
            base: self.progress.base.clone(),
            // The memo's count is rounded up, for the writes that come before it is saved again.
            blocks: blocks.max(self.memo.one_disk_blocks),
            is_unbroken: self.has_been_level,
        }
    }

    /// At most how many blocks the writes that are `gone` had, if the extent shows that.
    pub(super) fn bound(
        &self,
        gone: &Tip,
        extent: &Extent,
        survives: impl Fn(&Tip) -> bool,
    ) -> Option<u64> {
        let holds = extent.is_unbroken
            && self.history.contains(&extent.tip, gone)
            && survives(&extent.base);
        holds.then(|| extent.blocks.clamp(1, self.volume_blocks.into()))
    }

    /// The volume has every write that either node has acknowledged so far.
    pub(super) fn note_level(&mut self) {
        self.has_been_level = true;
        let now = Some(self.unix_time().as_secs());
        if std::mem::replace(&mut self.ledger.level_unix_seconds, now) != now {
            self.save_ledger();
            self.save_memo_soon();
        }
    }

    /// A time before which none of the writes that the memo names, and the volume lacks, was acknowledged.
    /// The pair may have been level since without them: with a loss, or while this memo was elsewhere.
    pub(crate) fn missed_since(&self) -> Option<u64> {
        let added = &self.memo.added;
        let own = self.is_outdated().then(|| {
            let (level, ours) = (added.level_unix_seconds, self.ledger.level_unix_seconds);
            level
                .filter(|_| !self.has_parted(self.tip(), ours, &self.memo.extent, level))
                .unwrap_or(0)
        });
        own.into_iter().chain(added.watched_since).min()
    }

    /// Whether a volume that was `level` at some time is no mere backup of the one that a memo tells of.
    /// It lacks what that had when it was level `then`, and yet was level no earlier, so both machines
    /// have been put back. Neither time then shows how old the missing writes are.
    fn has_parted(&self, tip: &Tip, level: Option<u64>, memos: &Extent, then: Option<u64>) -> bool {
        level >= then && !self.history.contains(tip, &memos.base)
    }

    /// From its hello, for the writes of its stamp, and for those of ours.
    pub(crate) fn hear_peers_time(&mut self, peer: &PeerView) {
        if !self.history.contains(self.tip(), peer.stamp) {
            let time = if peer.has_stamp { peer.level_unix_seconds } else { peer.missed_since };
            let level = self.ledger.level_unix_seconds;
            self.watch_since(
                time.filter(|_| !self.has_parted(self.tip(), level, peer.extent, time)),
            );
        }
        let Memo { extent, added, .. } = &self.memo;
        if self.is_outdated()
            && !self.history.contains(self.tip(), &extent.base)
            && self.has_parted(peer.tip, peer.level_unix_seconds, extent, added.level_unix_seconds)
        {
            self.memo.added.level_unix_seconds = None;
        }
    }

    pub(super) fn watch_since(&mut self, time: Option<u64>) {
        let since = &mut self.memo.added.watched_since;
        *since = since.iter().copied().chain([time.unwrap_or(0)]).min();
    }

    /// A time before which none of the writes that are `gone` was acknowledged. The surviving volumes
    /// have `kept`, and `level` is when one of them last had every write.
    pub(super) fn missing_since(&self, gone: &Tip, kept: &Tip, level: Option<u64>) -> Option<u64> {
        // An old memo can bring up writes that a decision left behind before that.
        let known = self.history.beyond(gone, kept).filter_map(|it| self.history.get(it.0));
        let lone = known.filter(|it| it.node.is_some()).map(|it| it.began_unix_seconds);
        level
            .map(|level| lone.chain(self.missed_since()).fold(level, u64::min))
            .filter(|&it| it > 0)
    }

    /// One loss for each node whose disk had some of the writes that are `gone`.
    pub(super) fn apportion(
        &self,
        gone: &Tip,
        peer: &PeerView,
        peers_name: &str,
        survives: impl Fn(&Tip) -> bool,
    ) -> Vec<(Tip, Loss)> {
        let (stamp, extent) = (self.stamp(), self.extent());
        let mut sides = [
            (&self.ledger.identity.node[..], &stamp, &extent, peer.misses),
            (peers_name, peer.stamp, peer.extent, &self.memo.peers_stamp),
        ];
        sides.sort_by_key(|side| side.0);
        let owner = |write: Stamp| {
            let names = |tip: &Tip| tip.count_of(write.generation) > 0;
            let writer = self.history.get(write.generation).and_then(|it| it.node.as_deref());
            let likeliest = sides.iter().max_by_key(|(name, stamp, extent, missed_by_other)| {
                let marked = names(&extent.tip).then_some(extent.blocks);
                (writer == Some(name), marked, names(stamp), names(missed_by_other), Reverse(name))
            });
            likeliest.map(|side| side.0)
        };
        let level = self.ledger.level_unix_seconds.max(peer.level_unix_seconds);
        let level = level.map(|level| peer.missed_since.map_or(level, |it| it.min(level)));
        let loss_of = |&(name, _, extent, _): &(&str, _, &Extent, _)| {
            let writes = Tip::from_iter(gone.stamps().filter(|&it| owner(it) == Some(name)));
            let loss = Loss {
                since_unix_seconds: self.missing_since(&writes, &self.tip().union(peer.tip), level),
                ..self.loss(name, self.bound(&writes, extent, &survives))
            };
            (!writes.is_empty()).then_some((writes, loss))
        };
        sides.iter().filter_map(loss_of).collect()
    }
}
