//! Whether the volume has every acknowledged write.

use std::time::Duration;

use super::problems::Problems;
use crate::api::{Freshness, Problem, Status};
use crate::node::state::{Node, Phase};
use crate::session::Session;
use crate::verdict::Verdict;

impl Node {
    /// The peer is there, and unless both wrote, has no write that this node's clients cannot see.
    pub(crate) fn is_current(&self) -> bool {
        self.phase.session().is_some_and(|session| {
            !session.serves_through_peer()
                && !matches!(session.met().verdict, Verdict::Apart(_) | Verdict::Refuse(_))
        })
    }

    /// It has not met its peer since it started or was paused, and has had no word that it may go on.
    pub(crate) fn was_down(&self) -> bool {
        self.memory.last_current_unix_seconds.is_none()
            && !self.memory.is_accepted
            && !self.parts.versions.ledger().empty
            && self
                .phase
                .session()
                .is_none_or(|session| !session.peer_has_disk() && !session.follows())
    }

    pub(super) fn show_freshness(&self, status: &mut Status) {
        let (versions, ledger) = (&self.parts.versions, self.parts.versions.ledger());
        status.last_current_unix_seconds = self.memory.last_current_unix_seconds;
        status.outdated = versions.is_suspect() && !ledger.empty;
    }

    pub(super) fn report_old_disk(&self, problems: &mut Problems) {
        let versions = &self.parts.versions;
        if let Some(sentence) = self.describe_old_disk() {
            problems.report(Problem::OldDisk, true, &sentence);
        }
        problems.report(
            Problem::WasDown,
            self.was_down() && !versions.is_suspect(),
            "this node was down, and the other may have written meanwhile; restore the link, or if that node \
             is gone for good, save its disk and run `twinvol accept`",
        );
    }

    pub(crate) fn freshness_at(&self, time: Duration) -> (Freshness, String) {
        let (versions, session) = (&self.parts.versions, self.phase.session());
        let missing = session
            .filter(|session| session.is_fed())
            .map(|session| session.missing_blocks(versions));
        let behind_by = missing.or(versions.memo().expected().and_then(|expected| expected.blocks));
        let is_behind = || {
            session.is_some_and(Session::serves_through_peer)
                || versions.is_behind_replica()
                || (behind_by.is_some() && versions.changed().is_empty())
        };
        let (freshness, reason) = if session.is_some_and(Session::is_diverged) {
            (Freshness::PossiblyBehind, "both nodes wrote, so this volume lacks the other's writes")
        } else if self.lacks_lease_for(time) {
            (
                Freshness::PossiblyBehind,
                "the other node is linked, but its answers are so late that it may have gone on alone",
            )
        } else if self.is_current() {
            (Freshness::Current, "the other node is linked, and is not ahead")
        } else if versions.ledger().empty {
            (Freshness::Behind, "this disk is empty")
        } else if versions.is_outdated() {
            (Freshness::Behind, "this disk lacks writes that this node once had or acknowledged")
        } else if is_behind() {
            (Freshness::Behind, "the other node has writes that this volume lacks")
        } else if versions.has_moved() {
            (
                Freshness::PossiblyBehind,
                "this node's files are copies, so they may be an old backup",
            )
        } else if behind_by.is_some() || self.copies().iter().any(|copy| copy.replica) {
            (
                Freshness::PossiblyBehind,
                "both nodes wrote, so this volume lacks the other's writes, and there may be more",
            )
        } else if self.memory.last_current_unix_seconds.is_none() {
            (
                Freshness::PossiblyBehind,
                "this node was down, and cannot know what the other wrote meanwhile",
            )
        } else {
            (
                Freshness::PossiblyBehind,
                "this node had every acknowledged write when it lost the other, and has run ever since; \
                 it lacks something only if the other went on alone",
            )
        };
        match behind_by.filter(|&blocks| blocks > 0 && freshness != Freshness::Current) {
            Some(blocks) => (freshness, format!("{reason}; {blocks} block(s) had yet to arrive")),
            None => (freshness, reason.to_owned()),
        }
    }

    /// If its clients are refused for that reason, whether or not there is a link.
    fn describe_old_disk(&self) -> Option<String> {
        let (versions, session) = (&self.parts.versions, self.phase.session());
        let is_unused = self.disk.is_out() && self.parts.out.link.is_some();
        if !versions.is_suspect() || is_unused || session.is_some_and(Session::follows) {
            return None;
        }
        let fault = match versions.is_outdated() {
            true => "this disk lacks acknowledged writes",
            false => "this node's files are copies, and may be an old backup",
        };
        let advice = match session {
            Some(session) if session.is_diverged() => format!(
                "move its clients to {0}; to bring it level, and keep what only it has as a copy, run \
                 `twinvol resolve --winner {0}`",
                session.met().peer
            ),
            Some(session) => self.way_out(session),
            None if matches!(self.phase, Phase::Strangers(_)) => {
                "see why mirroring is refused".into()
            }
            None => "restore the link, or if the other node is gone for good, run `twinvol accept`"
                .into(),
        };
        Some(format!("{fault}, so the node serves nothing; {advice}"))
    }
}
