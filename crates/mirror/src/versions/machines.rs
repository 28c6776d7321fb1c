//! A whole machine that is new, or restored with its memo, knows nothing of what it has lost. Only its
//! peer can show that, by writes which the machine is known to have had: the last common version,
//! and the peer's replica of it.
//!
//! Both nodes find it from the hellos. The meeting itself ends that evidence, so the peer makes its
//! finding durable before it gives its standing, and the machine acts only after that.

use super::accepting::{LossNews, WriteOff, given_up_writes};
use super::losses::id_of;
use super::memo::{LossId, NotedLoss};
use super::settling::PeerView;
use super::state::Versions;
use crate::history::{Stamp, Tip};

impl Versions {
    /// Names the machine of disk `disk_id` by each of the versions that it `had`, and does not `know` of.
    fn forgotten<'a>(
        &self,
        disk_id: u64,
        had: impl Iterator<Item = &'a Tip>,
        knows: &Tip,
    ) -> Vec<LossId> {
        // What a lost write came after may have been forgotten with its disk.
        let knows = self.history.unfolded(knows);
        let unknown = knows.stamps().rfind(|it| self.history.get(it.generation).is_none());
        let is_forgotten = |write: &Stamp| {
            knows.count_of(write.generation) < write.count
                && unknown.is_none_or(|it| it.generation.depth <= write.generation.depth)
        };
        let last = had.filter_map(|tip| tip.stamps().rfind(is_forgotten));
        last.map(|it| (disk_id ^ it.generation.random, it.count)).collect()
    }

    /// The same, but only what is news. A machine that `knows` all that it lacks as lost or given up
    /// has its memo. It may forget that once those writes are found, so this node remembers.
    fn newly_forgotten<'a>(
        &mut self,
        disk_id: u64,
        had: impl Iterator<Item = &'a Tip> + Clone,
        knows: &Tip,
        lost: &Tip,
        write_offs: &[WriteOff],
    ) -> Vec<LossId> {
        let given_up = given_up_writes(write_offs, &self.history);
        let with_losses = knows.union(lost).union(&given_up);
        let unexplained = self.forgotten(disk_id, had.clone(), &with_losses);
        let mut ids = self.forgotten(disk_id, had, knows);
        ids.retain(|&id| !self.is_accounted_for(id));
        if unexplained.is_empty() {
            self.set_written_off(std::mem::take(&mut ids), true);
        }
        ids
    }

    /// Names the peer's machine, if it has just been found to be new or a backup.
    pub(crate) fn replaced_machine(
        &mut self,
        peer: &PeerView,
        disk_id: u64,
        is_new: bool,
        its_news: &LossNews,
    ) -> Vec<LossId> {
        if is_new && peer.stamp.is_empty() {
            // An empty disk has nothing to go on with, and this node's own may yet come back.
            let is_news = !self.ledger.empty && !self.is_accounted_for((disk_id, 0));
            return Vec::from_iter(is_news.then_some((disk_id, 0)));
        }
        let had =
            Vec::from_iter([self.seen_on_peer()].into_iter().chain(self.replica_tip()).cloned());
        let knows = peer.copies.iter().chain([peer.stamp, peer.has_seen]);
        let knows = knows.fold(peer.tip.clone(), |all, it| all.union(it));
        // A loss that this node has heard of is from before the two last met.
        let lost = its_news.open.iter().chain(&its_news.accepted).flat_map(|it| it.writes.stamps());
        let lost = lost.filter(|&it| !self.is_accounted_for(id_of(it))).collect();
        self.newly_forgotten(disk_id, had.iter(), &knows, &lost, &its_news.write_offs)
    }

    /// If this node `was_down`, it cannot know what went with the peer's old machine. That is a loss,
    /// unless this meeting has found one of the peer's that has no size, after the `known` ones. True if
    /// there is a loss to be saved.
    pub(crate) fn meet_replaced_machine(
        &mut self,
        node: &str,
        mut machine: Vec<LossId>,
        was_down: bool,
        known: &[NotedLoss],
    ) -> bool {
        machine.retain(|&id| !self.is_accounted_for(id));
        let mut found = self.memo.losses.iter().filter(|it| !known.contains(it));
        let is_covered = found.any(|it| it.loss.node == node && it.loss.blocks.is_none());
        let (before, is_loss) = (self.memo.losses.len(), was_down && !machine.is_empty());
        if is_loss && !is_covered {
            let loss = self.uncounted_loss(node, &Tip::default());
            self.record(Tip::default(), Some(machine.remove(0)), loss);
        }
        machine.retain(|&id| !self.is_accounted_for(id));
        self.set_written_off(machine, true);
        self.memo.losses.len() > before
    }

    /// This node founds the volume, so nothing has gone with a machine before the peer's.
    pub(crate) fn meet_first_machine(&mut self, disk_id: u64) {
        self.set_written_off(vec![(disk_id, 0)], true);
    }

    /// Names this node's own machine, if the peer has just shown it to be a backup. An operator who has
    /// accepted copied files knows that.
    pub(crate) fn restored_here(&mut self, peer: &PeerView) -> Vec<LossId> {
        let had = [peer.has_seen].into_iter().chain(peer.replica);
        let knows = self.whole_versions().chain([&self.memo.stamp, self.seen_on_peer()]);
        let knows = knows.fold(Tip::default(), |all, it| all.union(it));
        let LossNews { open, accepted, write_offs } = self.loss_news();
        let lost = open.iter().chain(&accepted).flat_map(|it| it.writes.stamps()).collect();
        // The peer names this machine too, for its loss.
        let mut ids = self.newly_forgotten(!self.ledger.disk_id, had, &knows, &lost, &write_offs);
        if self.ledger.was_restored {
            self.set_written_off(std::mem::take(&mut ids), true);
        }
        ids
    }

    /// It is then one side of a divergence. Like an old disk, it serves nothing until an operator decides.
    pub(crate) fn be_outdated(&mut self, machine: Vec<LossId>, peers_tip: &Tip) {
        self.restamp(self.memo.stamp.union(peers_tip));
        self.set_written_off(machine, true);
    }
}
