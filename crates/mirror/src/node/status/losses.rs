//! Writes that no disk may have, and the memo that would know of them.

use super::problems::Problems;
use crate::api::{Loss, Problem, Status};
use crate::node::state::Node;

impl Node {
    /// Writes that only the peer has, while nothing brings them here.
    pub(crate) fn writes_out_of_reach(&self) -> Option<Loss> {
        self.parts.versions.memo().expected().filter(|_| !self.phase.peer_has_disk())
    }

    pub(super) fn show_losses(&self, status: &mut Status) {
        let versions = &self.parts.versions;
        status.losses = versions.memo().losses().cloned().collect();
        status.possible_losses = versions.memo().possible_losses().cloned().collect();
        status.refusing_writes = self.lacks_memo_as_guest();
    }

    pub(super) fn report_losses(&self, problems: &mut Problems) {
        let versions = &self.parts.versions;
        for Loss { node, blocks, .. } in versions.memo().losses() {
            let what = match blocks {
                Some(blocks) => format!(
                    "{node} had up to {blocks} block(s) that were whole on its disk only, and no disk has them now"
                ),
                None => format!(
                    "{node}'s disk was replaced or restored, and may have had any amount of writes that no disk has now"
                ),
            };
            let sentence = format!("{what}; bring that disk back, or run `twinvol accept`");
            problems.report(Problem::WritesLost, true, &sentence);
        }
        for Loss { node, .. } in versions.memo().possible_losses() {
            let sentence = format!(
                "{node}'s server is new or restored, so anything that it wrote while the two were apart is gone; \
                 find out whether it served clients then, and run `twinvol accept`"
            );
            problems.report(Problem::WritesMayBeLost, true, &sentence);
        }
        if let Some(Loss { node, blocks: Some(blocks), .. }) = self.writes_out_of_reach() {
            let sentence = format!(
                "{node} had up to {blocks} block(s) that have not reached this node when it was last heard, \
                 and may have written more; bring it back, or if it is gone for good, run `twinvol accept`"
            );
            problems.report(Problem::WritesOutOfReach, true, &sentence);
        }
    }

    pub(super) fn report_memo(&self, problems: &mut Problems) {
        let versions = &self.parts.versions;
        problems.report(
            Problem::MemoLate,
            versions.durability().memo_is_late(),
            if self.lacks_memo_as_guest() {
                "this node can save neither its data nor its memo, so it refuses writes, after a wait \
                 if the memo only hangs; move its clients to the other node, and check \
                 the disk of its directory"
            } else {
                "this node cannot save its memo in time, so it might not know what went with its data \
                 disk; check the disk of its directory"
            },
        );
        problems.report(
            Problem::MemoLost,
            versions.memo().has_lost_memo(),
            "this node started with its memo damaged or missing, so it cannot tell whether its data disk \
             was restored or replaced; check that no recent write is missing, then run `twinvol accept`",
        );
    }
}
