//! What a node learns of its own disk from its peer's history, at the start of a meeting.

use std::collections::BTreeSet;
use std::ops::Range;

use twinvol_store::{BlockSet, Record, Set, SetOp};

use super::progress::{Doubt, Finding, Progress, Replica, blocks_of};
use super::state::Versions;
use crate::change::overlap;
use crate::history::{GenerationId, Stamp, Tip};

/// Beyond this, the oldest writes in doubt count as written alone, which errs on the safe side.
pub(crate) const MAX_DOUBT: usize = 2048;

/// What the peer has.
pub(crate) struct PeerView<'a> {
    pub(crate) tip: &'a Tip,
    /// Its replica of this node.
    pub(crate) replica: Option<&'a Tip>,
    /// The generations in which it has mirrored, of late, without restarting since.
    pub(crate) witnessed: &'a [GenerationId],
    /// Its files are copies. If they lack a write, a restore is likelier than a crash.
    pub(crate) has_moved: bool,
}

impl Versions {
    /// Whether the peer lacks this write, and never confirmed it as far as either disk shows.
    fn was_in_flight(&self, write: &Doubt, peer: &PeerView) -> bool {
        let is_in = |tip| self.history.has(tip, write.stamp);
        let may_have_had_it = peer.has_moved || peer.replica.is_some_and(is_in);
        !is_in(peer.tip) && (write.finding != Finding::None || !may_have_had_it)
    }

    /// The oldest generation with a write that the peer's volume lacks, and that may have been
    /// acknowledged. If there is one, this side *wrote*.
    pub(crate) fn first_own_write(&self, peer: &PeerView) -> Option<GenerationId> {
        let in_flight = self.progress.doubt.iter().filter(|write| self.was_in_flight(write, peer));
        self.first_beyond(&self.progress.tip, peer.tip, in_flight)
    }

    /// The oldest generation with a write of `ours` that `theirs` lacks, other than those `excused`.
    pub(super) fn first_beyond<'a>(
        &self,
        ours: &Tip,
        theirs: &Tip,
        excused: impl Iterator<Item = &'a Doubt>,
    ) -> Option<GenerationId> {
        let key = |Stamp { generation, count }| (generation, count);
        let excused: BTreeSet<_> = excused.map(|write| key(write.stamp)).collect();
        let runs = self.history.beyond(ours, theirs);
        let unexcused = runs.filter(|(id, counts)| {
            // What came before a forgotten generation is unknown, so its writes stand for that too.
            let hides_parents = self.history.get(*id).is_none() && *counts.start() == 1;
            hides_parents || !counts.clone().all(|count| excused.contains(&(*id, count)))
        });
        unexcused.last().map(|(id, _)| id)
    }

    /// Finds out what became of the writes in doubt, and cuts the marks down to what the peer's
    /// volume may still lack.
    pub(crate) fn settle(&mut self, peer: &PeerView) {
        if self.history.contains(peer.tip, &self.progress.tip) {
            self.extend_replica_to_merge(peer.tip);
            let tip = self.progress.tip.clone();
            self.progress.rebase(tip);
            self.clear(Set::Changed(self.volume()));
            self.clear(Set::Unsent);
            return self.save_progress();
        }
        // The peer has switched, and the link failed before it could say so.
        let (told, base) = (&self.progress.told, &self.progress.base);
        if self.history.contains(peer.tip, told) && self.history.contains(told, base) {
            self.progress.base = told.clone();
            self.assign(Set::Changed(self.volume()), Set::Unsent);
        }

        let wrote = self.first_own_write(peer).is_some();
        let (doubt, mut written) = (std::mem::take(&mut self.progress.doubt), BlockSet::new());
        let too_many = doubt.len().saturating_sub(MAX_DOUBT);
        for (age, mut write) in doubt.into_iter().enumerate() {
            if self.history.has(peer.tip, write.stamp) {
                self.progress.base.add(write.stamp);
                self.progress.told.add(write.stamp);
            } else if !self.was_in_flight(&write, peer)
                || (wrote && !write.common)
                || age < too_many
            {
                written.insert_range(write.blocks);
            } else {
                if write.finding == Finding::None {
                    let kept_running = peer.witnessed.contains(&write.stamp.generation);
                    write.finding =
                        if kept_running { Finding::Unacknowledged } else { Finding::Suspect };
                }
                self.progress.doubt.push(write);
            }
        }
        self.edit(Set::Changed(self.volume()), SetOp::Union, written.clone());
        self.edit(Set::Unsent, SetOp::Union, written);
        self.save_progress();
    }

    /// The peer has merged this volume with the version that the replica is of. The replica can go on
    /// as that merge, if it is missing what this side wrote.
    fn extend_replica_to_merge(&mut self, peers_tip: &Tip) {
        let Some(Replica { version, tip, .. }) = self.progress.replica.clone() else { return };
        let contains = |whole, part| self.history.contains(whole, part);
        let is_apart = !contains(&tip, self.tip()) && !contains(self.tip(), &tip);
        if is_apart && contains(peers_tip, &tip) && self.changed_covers(&tip) {
            let (set, with) = (Set::Missing(version), Set::Changed(self.volume()));
            self.store.log(Record::Combine { set, op: SetOp::Union, with });
            self.edit(set, SetOp::Union, self.doubt_beyond(&tip));
            let tip = tip.union(self.tip());
            self.progress.replica.iter_mut().for_each(|replica| replica.tip = tip.clone());
        }
    }

    /// The marks count from a copy, and so say nothing of what this side wrote before that.
    pub(crate) fn is_promoted(&self) -> bool {
        self.progress.base_before_promotion.is_some()
    }

    /// Whether the peer is known to have had writes that `tip` lacks.
    pub(crate) fn saw_more_than(&self, tip: &Tip) -> bool {
        let Progress { base, base_before_promotion, .. } = &self.progress;
        base_before_promotion.iter().chain([base]).all(|seen| !self.history.contains(tip, seen))
    }

    /// Whether the changed blocks, with those in doubt, cover every write that `tip` lacks.
    pub(crate) fn changed_covers(&self, tip: &Tip) -> bool {
        self.history.contains(tip, &self.progress.base)
    }

    /// The same for the unsent blocks.
    pub(crate) fn unsent_covers(&self, tip: &Tip) -> bool {
        self.history.contains(tip, &self.progress.told)
    }

    pub(crate) fn doubt(&self) -> &[Doubt] {
        &self.progress.doubt
    }

    /// The blocks of the writes in doubt that `tip` lacks.
    pub(crate) fn doubt_beyond(&self, tip: &Tip) -> BlockSet {
        blocks_of(self.progress.doubt.iter().filter(|write| !self.history.has(tip, write.stamp)))
    }

    /// Whether some of these blocks may differ from the common version.
    pub(crate) fn may_have_changed(&self, blocks: Range<u32>) -> bool {
        self.is_in_doubt(&blocks) || self.changed().intersects(blocks)
    }

    pub(crate) fn is_in_doubt(&self, blocks: &Range<u32>) -> bool {
        self.progress.doubt.iter().any(|write| overlap(&write.blocks, blocks))
    }

    /// The blocks that are changed, in doubt, and missing in the replica.
    pub(crate) fn counts(&self) -> [u64; 3] {
        [self.changed().len(), blocks_of(&self.progress.doubt).len(), self.missing_in_replica()]
    }

    /// When this side first wrote alone since the common version.
    pub(crate) fn first_change_unix_seconds(&self) -> Option<u64> {
        let since_base = self.history.beyond(&self.progress.tip, &self.progress.base);
        let lone =
            since_base.filter_map(|(id, _)| self.history.get(id)).filter(|it| it.node.is_some());
        lone.last().map(|generation| generation.began_unix_seconds)
    }

    /// The store's files are not the ones that were last current, but copies of them.
    pub(crate) fn has_moved(&self) -> bool {
        self.ledger.home.zip(self.config.home).is_some_and(|(then, now)| then != now)
    }

    /// The peer has been met, and would have shown these files to be old if they were.
    pub(crate) fn move_in(&mut self) {
        if self.has_moved() || self.ledger.was_restored {
            (self.ledger.home, self.ledger.was_restored) = (self.config.home, false);
            self.save_ledger();
        }
    }

    /// The store is a new one, though this node has had a volume.
    pub(crate) fn is_emptied(&self) -> bool {
        self.ledger.lineage.is_none() && self.config.had_volume
    }

    /// The node serves nothing until it has caught up, or an operator accepts what it has.
    pub(crate) fn is_suspect(&self) -> bool {
        self.ledger.outdated || self.has_moved()
    }

    pub(crate) fn set_peer(&mut self, name: &str) {
        if self.ledger.peer.as_deref() != Some(name) {
            self.ledger.peer = Some(name.to_owned());
            self.save_ledger();
        }
    }

    /// The peer lacks writes that are older than our marks, so any block with data may be one.
    pub(crate) fn count_as_changed(&mut self, blocks: BlockSet) {
        let new = blocks.without(self.changed());
        self.edit(Set::Changed(self.volume()), SetOp::Union, new);
    }
}
