//! The disk's health, and the blocks that it cannot read.

use twinvol_store::Set;

use super::problems::Problems;
use crate::api::{Counters, Problem, Status};
use crate::node::state::{DiskHealth, Node};

impl Node {
    pub(super) fn show_disk(&self, status: &mut Status) {
        let (versions, disk) = (&self.parts.versions, self.parts.versions.store().totals());
        status.lost_blocks = versions.set(Set::Lost(versions.volume())).len();
        status.scrub =
            (versions.config().scrub_bytes_per_second > 0).then_some(self.scrub.progress);
        status.used_bytes = versions.store().used_bytes();
        status.nearly_full = versions.is_nearly_full();
        status.counters = Counters {
            disk_syncs_total: disk.syncs,
            disk_written_bytes_total: disk.written_bytes,
            checkpoints_total: disk.dumps,
            snapshots_given_up_total: self.parts.versions.snapshots().given_up_total,
            ..self.parts.out.counters.clone()
        };
    }

    pub(super) fn report_disk(&self, problems: &mut Problems) {
        let versions = &self.parts.versions;
        if let Some(error) = versions.store().failure() {
            let sentence = format!(
                "the disk failed ({error}); repair or replace it, then run `twinvol attach`"
            );
            problems.report(Problem::DiskFailed, true, &sentence);
        }
        problems.report(
            Problem::DiskHung,
            self.disk == DiskHealth::Hung,
            "the disk has stopped answering; check it, and the node rejoins once it does. Requests \
             that the other node cannot take wait for it, up to `last_disk_timeout`",
        );
        problems.report(
            Problem::DiskFull,
            versions.is_full(),
            match self.disk {
                DiskHealth::Blocked => {
                    "the disk is too full to record anything; make room on it, and the node rejoins"
                }
                DiskHealth::TooFullToMirror => {
                    "the disk is too full for the other node's writes, so it takes none; make room on it, \
                     release a snapshot or a divergence copy, or see `twinvol empty`"
                }
                _ => "the disk is full; make room on it, or release a divergence copy",
            },
        );
    }

    pub(super) fn report_damage(&self, problems: &mut Problems) {
        let versions = &self.parts.versions;
        let session = self.phase.session();
        let lost = versions.set(Set::Lost(versions.volume()));
        if let Some(first) = lost.first() {
            let blocks = lost.len();
            let older = self.doubt_copies().into_iter().rfind(|it| it.under_holes);
            let older = older.map(|it| format!("; copy {} has older data of such blocks", it.id));
            let sentence = format!(
                "{blocks} block(s), from block {first} on, are damaged here and could not be had from the \
                 other node so far; check the link and both disks, and if that lasts, write them again{}",
                older.unwrap_or_default()
            );
            problems.report(Problem::BlocksLost, true, &sentence);
        }
        for snapshot in versions.snapshots().all() {
            let blocks = snapshot.version().map_or(0, |it| versions.set(Set::Lost(it)).len());
            if blocks > 0 {
                let sentence = format!(
                    "{blocks} block(s) of snapshot {} are damaged here and could not be had from the other \
                     node so far; check the link and both disks, and if that lasts, release it",
                    snapshot.listing.name()
                );
                problems.report(Problem::CopyUnreadable, true, &sentence);
            }
        }
        if session.is_some() && self.memory.peers_holes > 0 {
            let sentence = format!(
                "the other node cannot read {} block(s), so this disk alone may have them; keep this disk \
                 until they are mended, and if that lasts, see `twinvol status` there",
                self.memory.peers_holes
            );
            problems.report(Problem::PeerBlocksLost, true, &sentence);
        }
    }
}
