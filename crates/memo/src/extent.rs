//! Whose a loss is, how large it is at most, and since when writes are missing. Both nodes work that
//! out from the same two hellos. What cannot be shown is given as unknown.

use std::cmp::Reverse;

use twinvol_history::{Tip, WriteNumber};

use crate::keeper::Keeper;
use crate::loss::Loss;
use crate::memo::{Extent, Memo};
use crate::peer::PeerView;

/// What a memo says of the volume that had its watermark.
struct Past<'a> {
    /// What it had when it was last `level`.
    base: &'a Tip,
    level: Option<u64>,
    /// See [`Memo::unbroken_from`].
    unbroken_from: &'a Tip,
}

impl dyn Keeper {
    /// Of the volume, or if that is outdated, of the one that it took the place of.
    pub fn extent(&self) -> Extent {
        if self.is_outdated() {
            return self.memo().extent.clone();
        }
        Extent {
            tip: self.bounded(self.tip()),
            base: self.disk().base.clone(),
            // The memo's count is rounded up, for the writes that come before it is saved again.
            blocks: self.blocks_beyond_base().max(self.memo().one_disk_blocks),
            is_unbroken: self.keeping().is_unbroken,
        }
    }

    /// At most how many blocks the writes that are `gone` had, if the extent shows that.
    pub(crate) fn bound(
        &self,
        gone: &Tip,
        extent: &Extent,
        survives: impl Fn(&Tip) -> bool,
    ) -> Option<u64> {
        let holds = extent.is_unbroken
            && self.history().contains(&extent.tip, gone)
            && survives(&extent.base);
        holds.then(|| extent.blocks.clamp(1, self.disk().volume_blocks))
    }

    /// The volume has every write that either node has acknowledged so far.
    pub fn note_level(&mut self) {
        self.keeping_mut().is_unbroken = true;
        if !std::mem::replace(&mut self.keeping_mut().has_been_level, true) {
            self.be_unbroken_from(&self.tip().clone());
        }
        if !std::mem::replace(&mut self.keeping_mut().has_level_number, true) {
            self.memo_mut().level_number = self.memo().number + 1;
            self.memo_mut().replaced = Default::default();
            if self.keeping().has_met_replaced { self.save_memo() } else { self.save_memo_soon() }
        }
    }

    pub fn be_unbroken_from(&mut self, version: &Tip) {
        self.memo_mut().unbroken_from = self.bounded(version);
        self.save_memo_soon();
    }

    pub fn unbroken_from(&self) -> &Tip {
        &self.memo().unbroken_from
    }

    /// A time before which none of the writes that the memo names, and the volume lacks, was acknowledged.
    /// The pair may have been level since without them: with a loss, or while this memo was elsewhere.
    pub fn missed_since(&self) -> Option<u64> {
        let memo = self.memo();
        let own = self.is_outdated().then(|| memo.level_unix_seconds.unwrap_or(0));
        own.into_iter().chain(memo.watched_since).min()
    }

    /// Whether a time of being `level`, from the volumes that have `kept`, may be later than writes which
    /// a memo names. They may have been level in another life of the pair, without those writes.
    fn may_be_too_late(&self, kept: &Tip, level: Option<u64>, memo: &Past) -> bool {
        // Times are in whole seconds, so one from the same second may be the later.
        let is_backup = level < memo.level && self.history().contains(kept, memo.unbroken_from);
        !(is_backup || self.history().contains(kept, memo.base))
    }

    /// The same for this node's own watermark, and for what it watches.
    pub(crate) fn has_no_time(&self, kept: &Tip, level: Option<u64>) -> bool {
        let Memo { extent, unbroken_from, level_unix_seconds, watched_since, .. } = self.memo();
        let past = Past { base: &extent.base, level: *level_unix_seconds, unbroken_from };
        *watched_since == Some(0)
            || (self.is_outdated() && self.may_be_too_late(kept, level, &past))
    }

    /// From its hello, for the writes of its watermark.
    pub fn hear_peers_time(&mut self, peer: &PeerView) {
        // An outdated volume may have writes of another life, which are older than its memo's time.
        // If it has never been level, they may be of any age.
        if !peer.has_watermark && !self.history().contains(self.tip(), peer.tip) {
            self.watch_since(peer.level_unix_seconds);
        }
        if self.history().contains(self.tip(), peer.watermark) {
            return;
        }
        let (tip, level) = (self.tip(), self.disk().level_unix_seconds);
        // A peer that has its watermark is as a rule only ahead. Its own memo judges that, if its disk goes.
        let any = Tip::default();
        let (time, kept, level, unbroken_from) = match peer.has_watermark {
            true => (peer.level_unix_seconds, tip.clone(), level, &any),
            false => (
                peer.missed_since,
                tip.union(peer.tip),
                level.max(peer.level_unix_seconds),
                peer.unbroken_from,
            ),
        };
        let past = Past { base: &peer.extent.base, level: time, unbroken_from };
        self.watch_since(time.filter(|_| !self.may_be_too_late(&kept, level, &past)));
    }

    pub(crate) fn watch_since(&mut self, time: Option<u64>) {
        let since = &mut self.memo_mut().watched_since;
        *since = since.iter().copied().chain([time.unwrap_or(0)]).min();
    }

    /// A time before which none of the writes that are `gone` was acknowledged. The surviving volumes
    /// have `kept`, and `level` is when one of them last had every write.
    pub(crate) fn missing_since(&self, gone: &Tip, kept: &Tip, level: Option<u64>) -> Option<u64> {
        // An old memo can bring up writes that a decision left behind before that.
        let known = self.history().beyond(gone, kept).filter_map(|it| self.history().get(it.0));
        let lone = known.filter(|it| it.node.is_some()).map(|it| it.began_unix_seconds);
        level
            .filter(|_| !self.has_no_time(kept, level))
            .map(|level| lone.chain(self.missed_since()).fold(level, u64::min))
            .filter(|&it| it > 0)
    }

    /// One loss for each node whose disk had some of the writes that are `gone`.
    pub(crate) fn apportion(
        &self,
        gone: &Tip,
        peer: &PeerView,
        peers_name: &str,
        survives: impl Fn(&Tip) -> bool,
    ) -> Vec<(Tip, Loss)> {
        let (watermark, extent) = (self.watermark(), self.extent());
        let mut sides = [
            (self.disk().node, &watermark, &extent, peer.misses),
            (peers_name, peer.watermark, peer.extent, &self.memo().peers_watermark),
        ];
        sides.sort_by_key(|side| side.0);
        let owner = |write: WriteNumber| {
            let names = |tip: &Tip| tip.count_of(write.generation) > 0;
            let writer = self.history().get(write.generation).and_then(|it| it.node.as_deref());
            let likeliest =
                sides.iter().max_by_key(|(name, watermark, extent, missed_by_other)| {
                    let marked = names(&extent.tip).then_some(extent.blocks);
                    (
                        writer == Some(name),
                        marked,
                        names(watermark),
                        names(missed_by_other),
                        Reverse(name),
                    )
                });
            likeliest.map(|side| side.0)
        };
        let level = self.disk().level_unix_seconds.max(peer.level_unix_seconds);
        let loss_of = |&(name, _, extent, _): &(&str, _, &Extent, _)| {
            let writes = Tip::from_iter(gone.write_numbers().filter(|&it| owner(it) == Some(name)));
            let since = self.missing_since(&writes, &self.tip().union(peer.tip), level);
            let since = since.map(|since| peer.missed_since.map_or(since, |it| it.min(since)));
            let loss = Loss {
                since_unix_seconds: since.filter(|&it| it > 0),
                ..self.loss(name, self.bound(&writes, extent, &survives))
            };
            (!writes.is_empty()).then_some((writes, loss))
        };
        sides.iter().filter_map(loss_of).collect()
    }
}
