//! When an instant may be taken, and whether it is fit to be the backup.
//!
//! While the two nodes are apart, either may lack the other's writes. The backups of only one go on, so
//! that none replaces a newer one: of the one with the baton, for as long as the volume stays in use
//! there. A node asks for the baton when it holds the volume, or has written last to a shared one.

use std::time::Duration;

use super::state::Node;
use crate::api::{BackupFlaw, Freshness, Refusal};
use crate::instants::Owner;
use crate::parts::Parts;
use crate::reads::Source;
use crate::session::Session;
use crate::versions::Wish;
use crate::wire::BackupMessage;

/// For a meeting, a lease or the memo. Under the ten seconds that are promised for an opening.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

impl Node {
    /// Whatever the peer does.
    fn backups_go_on(&self) -> bool {
        let (Parts { versions, hold, .. }, instants) = (&self.parts, &self.instants);
        // A shared volume's clients may come and go, without the work having moved.
        let is_in_use = match hold.is_exclusive() {
            true => hold.holds(),
            false => !versions.changed().is_empty(),
        };
        let has_stayed = is_in_use && instants.was_in_use_here && !self.was_down();
        instants.is_survivor || (instants.baton.is_here() && has_stayed)
    }

    /// As far as this node had heard by that time.
    pub(super) fn backup_flaw(&self, time: Duration) -> Option<BackupFlaw> {
        let versions = &self.parts.versions;
        let has_all = self.is_current()
            && !self.phase.session().is_some_and(Session::is_diverged)
            && !self.lacks_lease_for(time);
        if versions.memo().losses().next().is_some() {
            Some(BackupFlaw::Loss)
        } else if self.freshness_at(time).0 == Freshness::Behind {
            Some(BackupFlaw::Behind)
        } else if self.writes_out_of_reach().is_some_and(|it| it.blocks.is_some()) {
            Some(BackupFlaw::OutOfReach)
        } else if versions.memo().has_lost_memo() {
            Some(BackupFlaw::MemoLost)
        } else {
            (!has_all && !self.backups_go_on()).then_some(BackupFlaw::Apart)
        }
    }

    pub(super) fn receive_backup_message(&mut self, message: BackupMessage) {
        // It may be ahead of the write that caused it, and this node would then ask for the baton back.
        if let BackupMessage::Ask { for_baton: true, .. } = message {
            self.parts.hold.peer_wrote_last();
        }
        self.instants.baton.receive(&mut self.parts.out, message);
    }

    /// In each turn, since any write may move the volume's use.
    pub(super) fn follow_use(&mut self) {
        let (hold, session) = (&self.parts.hold, self.phase.session());
        let serves_one_volume =
            |it: &&Session| !it.is_diverged() && (self.is_current() || it.serves_through_peer());
        let session = session.filter(serves_one_volume);
        self.instants.was_in_use_here = match session {
            Some(session) if hold.is_exclusive() => hold.holds() && !session.peer_holds(),
            Some(_) => hold.wrote_last(),
            None => {
                self.instants.was_in_use_here
                    && !self.was_down()
                    && (hold.holds() || !hold.is_exclusive())
            }
        };
        if session.is_some() && self.instants.was_in_use_here {
            self.instants.baton.claim(&mut self.parts.out);
        }
        let is_alone = !self.phase.peer_has_disk();
        let micros = || u64::try_from(self.parts.versions.unix_time().as_micros()).ok();
        self.instants.outage = is_alone.then(|| self.instants.outage.or_else(micros)).flatten();
        self.instants.is_survivor &= is_alone;
    }

    pub(super) fn serve_instants(&mut self) {
        for (owner, asked_at) in std::mem::take(&mut self.instants.wanted) {
            self.try_instant(owner, asked_at);
        }
        let Parts { versions, out, .. } = &mut self.parts;
        if self.disk.is_out() {
            self.instants.give_up_unanswered(versions, out);
        }
        self.instants.answer_durable(versions, out);
        self.answer_snapshot_commands();
    }

    /// A night's backup must not fail for a hiccup, so it waits while the answer is about to change.
    pub(super) fn try_instant(&mut self, owner: Owner, asked_at: Duration) {
        let (source, flaw) = (self.source(), self.backup_flaw(self.settled_at()));
        // The peer may have left the link already, and have sold and been backed up since.
        let is_unchecked = flaw.is_none()
            && !self.backups_go_on()
            && !self.instants.baton.check(&mut self.parts.out, asked_at);
        let flaw = flaw.or(is_unchecked.then_some(BackupFlaw::Apart));
        // It is not among the losses yet.
        let has_unsaved_loss = self.parts.versions.memo().has_unsaved_loss();
        let is_serving = self.stopping.is_none() && !self.disk.is_out();
        let may_hear_soon = is_unchecked || self.lacks_lease() || self.expects_verdict();
        let was_just_left = self.memory.peer_is_impatient
            && self.parts.out.now < self.timers.parted_at + self.periods().search();
        let is_unsettled = source == Source::Wait
            || (source == Source::Peer && was_just_left)
            || has_unsaved_loss
            || (flaw == Some(BackupFlaw::Apart) && may_hear_soon);
        let (Parts { versions, out, .. }, instants) = (&mut self.parts, &mut self.instants);
        if is_serving && is_unsettled && out.now < asked_at + LONGEST_WAIT {
            return instants.wanted.push((owner, asked_at));
        }
        let wish =
            if let Owner::Command(id) = owner { instants.wishes.remove_entry(&id) } else { None };
        match source {
            Source::Peer if is_serving => owner.refuse(out, Refusal::NotLevel),
            Source::Local(_) if has_unsaved_loss => owner.refuse(out, Refusal::Unsettled),
            Source::Local(_) if is_serving => match wish {
                Some((command, wish)) => self.take_snapshot(command, Wish { flaw, ..wish }),
                None => instants.take(versions, out, owner, flaw),
            },
            _ => owner.refuse(out, Refusal::NotServing),
        }
    }
}
