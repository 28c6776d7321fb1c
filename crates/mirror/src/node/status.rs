//! What a node reports of itself.

use twinvol_store::{Set, View};

use super::Phase;
use crate::ledger::history::{Generation, Kind};
use crate::{
    CopyId, CopyInfo, Counters, DoubtCopyInfo, GenerationInfo, Node, Problem, State, Status,
};

impl Node {
    pub fn state(&self) -> State {
        match &self.phase {
            _ if self.local.store.failure().is_some() || self.disk_hung || self.blocked => {
                State::Failed
            }
            _ if self.local.ledger.is_joining() => State::Joining,
            Phase::Mirroring(session) if session.is_level() => State::Connected,
            Phase::Mirroring(_) => State::Resyncing,
            Phase::Meeting(meeting) if meeting.is_diverged() => State::Diverged,
            Phase::Meeting(_) | Phase::Alone => State::Separated,
        }
    }

    /// Oldest first.
    pub fn copies(&self) -> Vec<CopyInfo> {
        self.local.ledger.copy_infos(self.local.contents())
    }

    /// Oldest first.
    pub fn doubt_copies(&self) -> Vec<DoubtCopyInfo> {
        self.local.ledger.precautions.doubt_copy_infos(self.local.contents())
    }

    pub fn status(&self) -> Status {
        let (local, ledger) = (&self.local, &self.local.ledger);
        let session =
            if let Phase::Mirroring(session) = &self.phase { Some(session) } else { None };
        let resync = session.filter(|session| !session.is_level());
        // Until an adoption is settled, what it sealed still counts as not mirrored.
        let count = |set, sealed| local.set(set).len() + local.set(sealed).len();
        let disk = local.store.totals();
        Status {
            state: self.state(),
            volume: ledger.identity.volume.clone(),
            node: ledger.identity.node.clone(),
            peer: ledger.peer.clone(),
            size_bytes: ledger.identity.size_bytes,
            linked: local.link.is_some(),
            rule: local.last_rule,
            problems: self.problems().into_iter().map(|(_, sentence)| sentence).collect(),
            clients: local.clients,
            changed_blocks: count(Set::Changed, Set::SealedChanged),
            doubt_blocks: count(Set::Doubt, Set::SealedDoubt),
            missing_blocks: local.missing().len(),
            serving_whole_image: session.is_none() && ledger.view_alone() != View::Volume,
            has_whole_image: ledger.whole_image.is_some(),
            outdated: ledger.outdated,
            doubt_copies: self.doubt_copies(),
            resync_total_blocks: resync.map_or(0, |session| session.resync_total(local)),
            resync_remaining_blocks: resync.map_or(0, |session| session.remaining(local)),
            resync_limit_bytes_per_second: local.resync_limit,
            used_bytes: local.store.used_bytes(),
            history: ledger.history.iter().map(describe).collect(),
            counters: Counters {
                disk_syncs_total: disk.syncs,
                disk_written_bytes_total: disk.written_bytes,
                checkpoints_total: disk.snapshots,
                ..local.counters.clone()
            },
        }
    }

    /// Each with a sentence that ends with the next step.
    pub fn problems(&self) -> Vec<(Problem, String)> {
        let (local, ledger, mut problems) = (&self.local, &self.local.ledger, Vec::new());
        let mut report = |problem, applies: bool, sentence: &str| {
            problems.extend(applies.then(|| (problem, sentence.to_owned())))
        };
        if let Some(error) = local.store.failure() {
            report(
                Problem::DiskFailed,
                true,
                &format!("the disk failed ({error}); repair or replace it, then restart this node"),
            );
        }
        report(
            Problem::DiskHung,
            self.disk_hung,
            "the disk has stopped answering; check it, and the node rejoins once it does",
        );
        report(
            Problem::DiskFull,
            local.disk_full,
            if self.blocked {
                "the disk is too full to record anything; make room on it, and the node rejoins"
            } else {
                "the disk is full; make room on it, or release a divergence copy"
            },
        );
        report(
            Problem::OldDisk,
            ledger.outdated && local.link.is_none(),
            "this disk is an old one, and serves nothing until it has caught up; restore the link, \
             or if the other node is gone for good, run `twinvol revert`",
        );
        match &self.phase {
            Phase::Mirroring(session) => {
                let blocks = session.unobtainable_blocks(local);
                report(
                    Problem::BlocksLost,
                    blocks > 0,
                    &format!(
                        "{blocks} block(s) are missing here and damaged on the other node; write them again"
                    ),
                );
            }
            Phase::Meeting(meeting) => {
                meeting.refusal().into_iter().for_each(|rule| {
                    report(
                        Problem::MirroringRefused,
                        true,
                        &format!("mirroring is refused: {rule}"),
                    )
                });
                report(
                    Problem::PeerDiskFull,
                    meeting.peer_is_full(),
                    "the other node's disk is full; make room on it",
                );
            }
            Phase::Alone => report(
                Problem::BlocksMissing,
                !local.missing().is_empty() && ledger.view_alone() == View::Volume,
                "some blocks are only on the other node, and cannot be read; restore the link, or \
                 if that node is gone for good, run `twinvol revert`",
            ),
        }
        for copy in self.copies().iter().filter(|copy| copy.unreadable_blocks > 0) {
            let CopyInfo { id, unreadable_blocks, .. } = copy;
            let advice = self.advice_on_holes(*id);
            report(
                Problem::CopyUnreadable,
                true,
                &format!(
                    "{unreadable_blocks} block(s) of divergence copy {id} cannot be read here; {advice}"
                ),
            );
        }
        problems
    }

    /// A node asks its peer for all that it lacks of a copy, so as a rule a hole is on both.
    fn advice_on_holes(&self, id: CopyId) -> &'static str {
        let local = &self.local;
        match local.ledger.copy(id).and_then(|copy| copy.image) {
            Some(image) if local.contents().has_given_up_surroundings(image) => {
                "some were given up for space, so try the other node"
            }
            Some(image) if !local.set(Set::Unread(image)).is_empty() => {
                "the other node failed to read some, so check its disk and try there"
            }
            _ => {
                "the other node's copy lacks them too, so save the rest with `twinvol export \
                 --copy ID --zero-unreadable`"
            }
        }
    }
}

fn describe(generation: &Generation) -> GenerationInfo {
    GenerationInfo {
        id: generation.id.to_string(),
        parent: generation.parent.map(|parent| parent.to_string()),
        node: if let Kind::Lone { node } = &generation.kind { Some(node.clone()) } else { None },
        began_unix_seconds: generation.began_unix_seconds,
    }
}
