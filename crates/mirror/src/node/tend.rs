//! All that is not the write path. A *chore* runs in a turn with any event that is not the path's, and
//! otherwise only once [`Node::due`] says so.
//!
//! That table must hold by itself: a chore that is not due would do nothing. So each row asks its part,
//! which has the answer beside the code that does the work. [`Node::check_skipped_chores`] tests that.

use std::time::Duration;

use super::state::{Node, Phase};
use crate::parts::Parts;
use crate::session::SessionChore;

#[derive(Clone, Copy, Debug)]
pub(super) enum Chore {
    /// Whether the disk has failed, hangs or is full.
    Disk,
    Meeting,
    Openings,
    /// Those that came while the lead was changing.
    PutOffCommands,
    Emptying,
    Promotion,
    Import,
    Session(SessionChore),
    Scrub,
    /// Backups and snapshots that somebody has asked for.
    Instants,
    /// Answers that wait for the disk or the memo, and a stop.
    Commands,
    Spares,
    Upkeep,
}

/// These may replace the volume or end the link, which decides where this turn's writes go.
pub(super) const BEFORE_WRITES: &[Chore] = &[
    Chore::Session(SessionChore::Marks),
    Chore::Session(SessionChore::Switch),
    Chore::Session(SessionChore::Decision),
    Chore::PutOffCommands,
    Chore::Session(SessionChore::Lead),
    Chore::Emptying,
    Chore::Promotion,
    Chore::Import,
];

/// These may put a message in order with this turn's writes, or change what the pulse says.
pub(super) const BEFORE_FEED: &[Chore] = &[
    Chore::Session(SessionChore::ListBases),
    Chore::Session(SessionChore::ListCopies),
    Chore::Session(SessionChore::ListSnapshots),
    Chore::Session(SessionChore::FetchCopies),
    Chore::Session(SessionChore::Recording),
    Chore::Session(SessionChore::Growth),
    Chore::Session(SessionChore::Surroundings),
    Chore::Session(SessionChore::Verify),
];

/// The writes go out first.
pub(super) const AFTER_FEED: &[Chore] = &[Chore::Session(SessionChore::Resync)];

/// The first one's answer must follow the pulse that has the holes which it has found.
pub(super) const LAST: &[Chore] = &[
    Chore::Session(SessionChore::Readable),
    Chore::Scrub,
    Chore::Instants,
    Chore::Commands,
    Chore::Spares,
    Chore::Upkeep,
];

impl Node {
    /// For the simulator. From now on each chore that would be skipped is run, and panics if it had work.
    pub fn check_skipped_chores(&mut self) {
        self.tending.checks_skipped = true;
    }

    pub(super) fn tend(&mut self, chores: &[Chore]) {
        for &chore in chores {
            if self.tending.has_news || self.due(chore).is_some_and(|at| at <= self.parts.out.now) {
                self.do_chore(chore);
            } else if self.tending.checks_skipped {
                let before = self.work_done();
                self.do_chore(chore);
                assert!(before == self.work_done(), "{chore:?} was not due, but had work");
            }
        }
    }

    /// Until then, [`Self::do_chore`] would do nothing. One that is under way is due in each turn, since
    /// it may wait for any commit. This wakes nobody: `timers` has those that must.
    fn due(&self, chore: Chore) -> Option<Duration> {
        let (Parts { versions, out, .. }, session) = (&self.parts, self.phase.session());
        let is_under_way = match chore {
            Chore::Disk => self.has_disk_to_check(),
            Chore::Meeting => matches!(self.phase, Phase::Meeting(_)),
            Chore::Openings => self.tending.hold_rests_at != Some(self.parts.hold.revision()),
            Chore::PutOffCommands => !self.memory.put_off.is_empty(),
            Chore::Emptying => session?.readable.has_question(),
            Chore::Promotion => self.memory.promotion.is_some(),
            Chore::Import => {
                !self.memory.import_steps.is_empty()
                    || self.memory.advancing.has_work(versions, out)
            }
            Chore::Session(chore) => return session?.chore_due(chore, &self.parts),
            Chore::Scrub => return self.scrub.deadline(versions, out),
            Chore::Instants => {
                self.instants.has_work() || session.is_some_and(|it| it.snapshots.has_answered())
            }
            Chore::Commands => {
                !self.deferred.is_empty() || !self.noting.is_empty() || self.stopping.is_some()
            }
            Chore::Spares => versions.has_spares_to_review(),
            Chore::Upkeep => return Some(versions.upkeep_due()),
        };
        is_under_way.then_some(Duration::ZERO)
    }

    fn do_chore(&mut self, chore: Chore) {
        let (Parts { versions, out, reader, .. }, session) =
            (&mut self.parts, self.phase.session());
        match chore {
            Chore::Disk => self.check_disk(),
            Chore::Meeting => self.go_on_meeting().unwrap_or_else(|cause| self.lose_link(cause)),
            Chore::Openings => self.serve_openings(),
            Chore::PutOffCommands => self.obey_put_off(),
            Chore::Emptying => self.empty_once_peer_has_read(),
            Chore::Promotion => self.go_on_promoting(),
            Chore::Import => self.go_on_importing(),
            Chore::Session(chore) => self.try_in_session(|it, parts| it.do_chore(chore, parts)),
            Chore::Scrub => {
                if let Some(session) = session.filter(|it| it.is_level(versions)) {
                    let is_busy = session.clients_are_writing(out.now);
                    self.scrub.poll(versions, out, reader, is_busy);
                }
            }
            Chore::Instants if session.is_some_and(|it| it.is_changing_lead()) => {}
            Chore::Instants => self.serve_instants(),
            Chore::Commands => self.finish_commands(),
            Chore::Spares => {
                let has_peers_volume = session.is_some_and(|it| it.has_peers_volume(versions));
                versions.review_spares(out.link.is_some(), !has_peers_volume);
            }
            Chore::Upkeep => versions.keep_up(),
        }
    }

    /// Differs after work that shows outside its own part. Other work shows in the simulator's schedules
    /// that skip chores as a daemon does.
    fn work_done(&self) -> impl PartialEq + use<> {
        let Parts { versions, out, reader, .. } = &self.parts;
        let queued = self.phase.session().map(|it| it.queued_for_feed());
        let answers = (self.deferred.len(), self.noting.len());
        (
            versions.work_done(),
            out.effects.len(),
            out.resumed,
            reader.jobs_under_way(),
            queued,
            answers,
        )
    }
}
