//! The *watch* has the writes that the peer has acknowledged, and this node's volume lacks. If they are
//! nowhere at a meeting, they are lost.

use twinvol_history::{Tip, WriteNumber};

use crate::keeper::Keeper;
use crate::loss::LossId;
use crate::peer::PeerView;

/// No tip has more.
const MAX_WRITE_NUMBERS: usize = 64;
/// See `may_have_shown_writes`.
const TOLD_AT_EACH_END: usize = 8;

impl dyn Keeper {
    /// The acknowledged writes that are under watch, or have been reported as lost.
    pub fn missed_writes(&self) -> Tip {
        let lost = self.memo().losses.iter().flat_map(|it| it.writes.write_numbers());
        self.bounded(&lost.chain(self.memo().peers_watermark.write_numbers()).collect())
    }

    /// The peer has acknowledged these writes, and has at most so many blocks on its disk only.
    pub fn hear_peers_watermark(&mut self, writes: &Tip, blocks: u64) {
        let known = &mut self.memo_mut().peers_watermark;
        let is_first = writes.write_numbers().any(|it| known.count_of(it.generation) == 0);
        writes.write_numbers().for_each(|write| known.add(write));
        self.memo_mut().peers_blocks = self.memo().peers_blocks.max(blocks);
        if is_first { self.save_memo() } else { self.save_memo_soon() }
    }

    /// The peer may have heard this node's watermark or its tip, and watch that or rely on it. It would
    /// pass for lost, if the history forgot that the volume has it.
    pub fn may_have_shown_writes(&mut self) {
        let news = self.history().lacking(self.disk().told, &self.watermark().union(self.tip()));
        let mut told = Vec::from_iter(self.memo().watched_by_peer.union(&news).write_numbers());
        // The peer is known to have had the oldest, and is likeliest to have the newest.
        if told.len() > 2 * TOLD_AT_EACH_END {
            told.drain(TOLD_AT_EACH_END..told.len() - TOLD_AT_EACH_END);
        }
        self.set_watched_by_peer(told.into_iter().collect());
    }

    /// From its hello. It goes on watching what it `misses`, if it stops before it has saved what our own
    /// hello has `shown`, or what was written since.
    pub fn hear_what_peer_watches(&mut self, misses: &Tip, shown: &Tip) {
        let news = self.history().lacking(self.disk().told, &shown.union(self.tip()));
        self.set_watched_by_peer(self.bounded(misses).union(&news));
    }

    /// The history spares whole generations. A new one is in the open commit, which whatever tells of it
    /// waits for.
    fn set_watched_by_peer(&mut self, writes: Tip) {
        let known = std::mem::replace(&mut self.memo_mut().watched_by_peer, writes.clone());
        if writes.write_numbers().any(|it| known.count_of(it.generation) == 0) {
            self.demand_commit();
            self.save_memo();
        } else if writes != known {
            self.save_memo_soon();
        }
    }

    /// The watermark is about to become `tip`. What that lacks may so far be only in the peer's replica.
    pub fn watch_watermark_beyond(&mut self, tip: &Tip) {
        let left = self.nowhere(&self.history().lacking(tip, &self.watermark()), &[]);
        let left = Tip::from_iter(
            left.write_numbers().filter(|&it| !self.is_accounted_for(LossId::of_write(it))),
        );
        if !left.is_empty() {
            self.hear_peers_watermark(&left, self.one_disk_blocks());
        }
    }

    /// What this node's own watermark has, or a listed copy, needs no second watch.
    pub fn trim_peers_watermark(&mut self) {
        let copies = self.memo().copies.iter().flat_map(|copy| &copy.tip);
        let watermark = if self.keeping().lacks_watermark {
            self.still_owed(&self.memo().watermark)
        } else {
            self.memo().watermark.clone()
        };
        let watched = self.memo().peers_watermark.clone();
        self.memo_mut().peers_watermark =
            copies.chain([&watermark]).fold(watched, |left, it| self.history().lacking(it, &left));
        if self.memo().peers_watermark.is_empty() {
            (self.memo_mut().peers_blocks, self.memo_mut().watched_since) = (0, None);
        }
        self.save_memo_soon();
    }

    /// The write numbers of `tip` that have not been given up.
    fn still_owed(&self, tip: &Tip) -> Tip {
        tip.write_numbers()
            .filter(|&it| !self.memo().is_written_off(LossId::of_write(it)))
            .collect()
    }

    /// What has been given up of it, and is still gone, must not take the place of earlier writes in the watch.
    pub fn hear_watermark_at_meeting(&mut self, peer: &PeerView) {
        self.reopen_write_offs(peer);
        let is_there = |&it: &WriteNumber| self.history().has(peer.tip, it);
        let writes = self
            .still_owed(peer.watermark)
            .union(&peer.watermark.write_numbers().filter(is_there).collect());
        self.hear_peers_watermark(&writes, peer.one_disk_blocks);
        self.watch_what_is_left(peer.tip);
    }

    /// A watermark that has been given up watches nothing, though the peer's volume may have earlier writes of it.
    pub fn watch_what_is_left(&mut self, peers_tip: &Tip) {
        let ours = if self.keeping().disk_is_out { Tip::default() } else { self.tip().clone() };
        let left = ours.union(peers_tip);
        // The latest watermark may have waited for a disk that is now out. The memo then keeps the one before.
        let lacked =
            [&self.memo().watermark, &self.watermark()].map(|it| self.history().lacking(&left, it));
        if lacked.iter().any(|it| self.still_owed(it) != *it) {
            self.memo_mut().peers_watermark = self.still_owed(&self.memo().peers_watermark);
            // To watch a write that was only in flight would make the peer count it as written.
            let in_flight = (self.history().beyond(peers_tip, self.tip()))
                .filter(|(id, _)| Some(*id) == self.disk().made_again)
                .map(|(generation, counts)| WriteNumber { generation, count: *counts.start() });
            let kept = self.history().lacking(&ours, &self.history().without(peers_tip, in_flight));
            self.hear_peers_watermark(&kept, self.disk().volume_blocks);
        }
    }

    /// A write-off names the last writes of a loss, and stands for the earlier ones. But one of those may
    /// have come back since, and be gone again. An old memo that names the later ones must not hide that.
    fn reopen_write_offs(&mut self, peer: &PeerView) {
        let watched = self.nowhere(&self.memo().peers_watermark, &Vec::from_iter(peer.versions()));
        let gone = self.unaccounted(&watched);
        let hides = |&later: &WriteNumber| {
            gone.write_numbers().any(|it| self.history().has(&Tip::from_iter([later]), it))
        };
        let named = [&self.memo().watermark, peer.watermark, peer.misses]
            .into_iter()
            .flat_map(Tip::write_numbers);
        self.set_written_off(named.filter(hides).map(LossId::of_write).collect(), false);
    }

    pub(crate) fn peers_blocks(&self) -> u64 {
        let has_all_marks = |tip| self.history().contains(tip, &self.memo().peers_watermark);
        let is_counted = self.replica_tip().is_some_and(has_all_marks);
        if is_counted { self.missing_of_peers_writes() } else { self.memo().peers_blocks }.max(1)
    }

    /// The replica is about to go, and with it the best count of what has not arrived.
    pub fn keep_count_of_replica(&mut self) {
        if self.replica_tip().is_some() && !self.replica_is_whole() {
            self.memo_mut().peers_blocks = self.peers_blocks();
            self.save_memo();
        }
    }

    /// A watermark does not speak for a disk that has been put back, nor for the last second before a
    /// crash. So the watch also covers what the peer's volume has, and what it has begun to send.
    pub(crate) fn watch_what_peer_has_shown(&mut self, peer: &PeerView) {
        let is_beyond_watermark = |it: &WriteNumber| {
            self.history().get(it.generation).is_some_and(|it| it.node.is_some())
                // An outdated disk may have gone further in a generation than the life that the watermark is of.
                && !(peer.has_watermark && self.history().has(peer.watermark, WriteNumber { count: 1, ..*it }))
        };
        let runs = self.history().beyond(peer.tip, &self.tip().union(peer.watermark));
        let last =
            runs.map(|(generation, counts)| WriteNumber { generation, count: *counts.end() });
        let lone =
            self.bounded(&last.filter(is_beyond_watermark).take(MAX_WRITE_NUMBERS).collect());
        if !lone.is_empty() {
            self.hear_peers_watermark(&lone, peer.one_disk_blocks);
        }
        let replica = self.replica_tip().filter(|_| !self.replica_is_whole());
        let named = match self.disk().unnamed {
            Some(unnamed) => replica.map(|it| self.history().without(it, [unnamed.first()])),
            None => replica.cloned(),
        };
        let unsent = named.map(|it| self.history().lacking(peer.tip, &it)).unwrap_or_default();
        // A write cannot be shown to be gone if its generation, or a later one, has been forgotten.
        let news = self.history().beyond(peer.tip, &unsent).map(|(id, _)| id);
        let forgotten = news.filter(|&id| self.history().get(id).is_none()).max();
        let is_sure = |it: &WriteNumber| {
            self.history().get(it.generation).is_some() && forgotten < Some(it.generation)
        };
        let unsent: Tip = unsent.write_numbers().filter(is_sure).collect();
        if !unsent.is_empty() {
            self.hear_peers_watermark(&unsent, self.missing_in_replica());
        }
    }

    /// That version has been released.
    pub fn stop_watching(&mut self, version: &Tip) {
        self.memo_mut().peers_watermark =
            self.history().lacking(version, &self.memo().peers_watermark);
    }
}
