//! When the next turn is due, if no event comes first.

use std::time::Duration;

use super::state::{DiskHealth, Node};
use crate::parts::Parts;
use crate::session::Session;

impl Node {
    /// When [`Self::poll`] must next be called, if no event comes first.
    pub fn next_deadline(&self) -> Duration {
        let now = self.parts.out.now;
        if self.has_unfinished_work() {
            return now;
        }
        let waits = self.ends_of_waits().into_iter().flatten().filter(|&at| at > now);
        let duties = self.duties().into_iter().flatten();
        waits.chain(duties).fold(now + self.periods().heartbeat(), Duration::min)
    }

    fn has_unfinished_work(&self) -> bool {
        let Parts { versions, out, reader, .. } = &self.parts;
        let has_just_failed =
            versions.store().failure().is_some() && self.disk != DiskHealth::Failed;
        self.timers.last_run.is_none()
            || out.resumed.any()
            || reader.has_finished()
            || versions.log().has_commits_to_name()
            || has_just_failed
            || !(self.memory.put_off.is_empty() || self.is_changing_lead())
    }

    /// One that has passed calls for nothing more.
    fn ends_of_waits(&self) -> [Option<Duration>; 8] {
        [
            self.timers.looking_until,
            Some(self.timers.grace_until),
            Some(self.grant.until).filter(|_| !self.pair_is_idle()),
            self.lease.until().filter(|_| !self.lease.is_short(self.periods().lease())),
            Some(self.lease.next_ask),
            self.impatient_deadline(),
            self.phase.session().and_then(|it| it.roll_call.deadline(self.periods())),
            self.parts.versions.durability().deadline(self.parts.out.now),
        ]
    }

    /// One that has passed is overdue.
    fn duties(&self) -> [Option<Duration>; 6] {
        let (Parts { versions, out, .. }, timers) = (&self.parts, &self.timers);
        // What waits for the map is overdue, and the store says when to try it again.
        let session = self.phase.session().filter(|_| !versions.map().is_loading());
        [
            out.link.map(|_| timers.next_heartbeat),
            out.link.map(|_| timers.last_heard + self.periods().silence()),
            versions.store().deadline(),
            self.phase.session().and_then(Session::feeds_deadline),
            session.and_then(|it| it.deadline(&self.parts)),
            session.filter(|it| it.is_level(versions)).and(self.scrub.deadline(versions, out)),
        ]
    }
}
