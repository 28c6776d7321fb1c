//! What the memo's rules may know of this node, and ask of it.

use std::time::Duration;

use twinvol_history::{History, Tip, WriteNumber};
use twinvol_memo::{Commit, Disk, Keeper, Keeping, NotedLoss, Parting, Report, Unsent};
use twinvol_store::Set;

use super::state::Versions;
use crate::api::{Act, Asker, CopyId, Loss, Notice};

impl Keeper for Versions {
    fn keeping(&self) -> &Keeping {
        &self.keeping
    }

    fn keeping_mut(&mut self) -> &mut Keeping {
        &mut self.keeping
    }

    fn unix_time(&self) -> Duration {
        self.unix_time()
    }

    fn random_u32(&mut self) -> u32 {
        self.random_u32()
    }

    fn history(&self) -> &History {
        &self.history
    }

    fn disk(&self) -> Disk<'_> {
        let ledger = &self.ledger;
        Disk {
            node: &ledger.identity.node,
            peer: ledger.peer.as_deref(),
            disk_id: ledger.disk_id,
            lineage: ledger.lineage,
            home: self.config.home,
            volume_blocks: self.volume_blocks.into(),
            empty: ledger.empty,
            was_restored: ledger.was_restored,
            level_unix_seconds: ledger.level_unix_seconds,
            base: &self.log.progress().base,
            told: &self.log.progress().told,
            seen_on_peer: self.seen_on_peer(),
            is_promoted: self.is_promoted(),
            made_again: ledger.made_again,
            unnamed: self.unnamed(),
        }
    }

    fn is_suspect(&self) -> bool {
        self.is_suspect()
    }

    fn parting(&self) -> Parting {
        self.parting()
    }

    fn tip(&self) -> &Tip {
        &self.log.progress().tip
    }

    fn settled_writes(&self) -> Tip {
        let is_lone =
            |it: &WriteNumber| self.history.get(it.generation).is_some_and(|it| it.node.is_some());
        // Before the peer's switch, what it has confirmed is not yet in the base.
        let is_sure = |it: &WriteNumber| {
            self.log
                .progress()
                .doubt
                .iter()
                .all(|write| write.write_number.generation != it.generation)
        };
        let confirmed = self.log.progress().told.write_numbers().filter(is_sure);
        self.tip()
            .write_numbers()
            .filter(is_lone)
            .chain(self.log.progress().base.write_numbers())
            .chain(confirmed)
            .collect()
    }

    fn blocks_beyond_base(&self) -> u64 {
        let in_flight = self.log.progress().tail.iter().map(|it| it.blocks.len() as u64);
        self.changed().len() + in_flight.sum::<u64>() + self.doubt_index().blocks()
    }

    fn unsent_in(&self, writes: &Tip) -> Vec<Unsent> {
        self.unsent_in(writes)
    }

    fn replica_tip(&self) -> Option<&Tip> {
        self.replica_tip()
    }

    fn has_doubt_up_to(&self, write: WriteNumber) -> bool {
        let mut doubt = self.doubt().iter().map(|it| it.write_number);
        doubt.any(|it| it.generation == write.generation && it.count <= write.count)
    }

    fn replica_is_whole(&self) -> bool {
        self.replica_is_whole()
    }

    fn missing_in_replica(&self) -> u64 {
        self.missing_in_replica()
    }

    fn missing_of_peers_writes(&self) -> u64 {
        // The replica also lacks the old data of what only this side wrote.
        let marked = self.log.progress().replica.as_ref().filter(|it| !it.by_hash);
        let changed = marked.map(|it| self.set(Set::Changed(it.version)).len());
        self.missing_in_replica().min(changed.unwrap_or(u64::MAX))
    }

    fn copy_tips(&self) -> Vec<&Tip> {
        let copies = self.catalogue.copies().iter().filter(|copy| !copy.lost);
        copies.flat_map(|copy| &copy.listing.tip).collect()
    }

    fn salt_of(&self, copy: CopyId) -> Option<u32> {
        // A backup may have as a former replica what has since become a copy.
        self.catalogue.get(copy).or(self.catalogue.former(copy)).map(|copy| copy.listing.salt)
    }

    fn demand_commit(&mut self) -> Commit {
        Commit(self.demand_commit().number())
    }

    fn last_durable(&self) -> Commit {
        Commit(self.log.store().durable().number())
    }

    fn save_memo(&mut self) {
        self.save_memo();
    }

    fn save_memo_soon(&mut self) {
        self.save_memo_soon();
    }

    fn await_memo(&mut self) {
        self.await_memo();
    }

    fn is_noted(&self) -> bool {
        self.durability().is_noted()
    }

    fn report(&mut self, report: Report) {
        let act = match report {
            Report::Outdated => return self.notices.push(Notice::Outdated),
            Report::Lost(noted) => {
                let Loss { node, blocks, since_unix_seconds, .. } = noted.loss.clone();
                self.notices.push(match noted.is_only_possible() {
                    true => Notice::WritesMayBeLost { node, since_unix_seconds },
                    false => Notice::WritesLost { node, blocks, since_unix_seconds },
                });
                finding(&noted)
            }
            Report::LostEarlier(noted) => finding(&noted),
            Report::AcceptedOnPeer(noted) => acceptance(&noted, None),
            Report::Found(noted) => {
                let Loss { node, blocks, since_unix_seconds, .. } = noted.loss;
                Act::Found { node, blocks, since_unix_seconds }
            }
            Report::MemoLost => Act::MemoLost {},
        };
        self.audit(act);
    }
}

fn finding(noted: &NotedLoss) -> Act {
    let Loss { node, blocks, since_unix_seconds, .. } = noted.loss.clone();
    match noted.is_only_possible() {
        true => Act::PossibleLoss { node, since_unix_seconds },
        false => Act::Loss { node, blocks, since_unix_seconds },
    }
}

pub(super) fn acceptance(noted: &NotedLoss, asker: Option<Asker>) -> Act {
    let Loss { node, blocks, since_unix_seconds, .. } = noted.loss.clone();
    match noted.is_only_possible() {
        true => Act::AcceptPossibleLoss { asker, node, since_unix_seconds },
        false => Act::AcceptLoss { asker, node, blocks, since_unix_seconds },
    }
}
