//! What a node reports of itself. Each mechanism *shows* its own fields of the status, and *reports*
//! its own problems, in a file of its own.

mod amounts;
mod copies;
mod disk;
mod freshness;
mod history;
mod hold;
mod link;
mod losses;
mod problems;
mod refusals;

use std::time::Duration;

use self::problems::Problems;
use super::state::Node;
use crate::api::{Problem, Status};

const SHOWN: &[fn(&Node, &mut Status)] = &[
    Node::show_link,
    Node::show_freshness,
    Node::show_losses,
    Node::show_hold,
    Node::show_amounts,
    Node::show_disk,
];

/// In the order in which an operator reads them.
const REPORTED: &[fn(&Node, &mut Problems)] = &[
    Node::report_disk,
    Node::report_old_disk,
    Node::report_losses,
    Node::report_switch,
    Node::report_memo,
    Node::report_doubt_copies,
    Node::report_peer,
    Node::report_refusal,
    Node::report_too_many_copies,
    Node::report_damage,
    Node::report_damaged_copies,
];

impl Node {
    /// Of this very moment. Beside an impatient peer, that is mostly one without a lease.
    pub fn status(&self) -> Status {
        self.with_history(self.status_without_history())
    }

    /// That is most of its cost.
    pub fn status_without_history(&self) -> Status {
        self.status_at(self.parts.out.now)
    }

    /// The same, but between two short leases it is as of the first. See [`Self::may_report`].
    pub fn settled_status(&self) -> Status {
        self.with_history(self.status_at(self.settled_at()))
    }

    /// Whatever rests on the lease is as of that time.
    fn status_at(&self, time: Duration) -> Status {
        let problems = self.problems().into_iter().map(|(_, sentence)| sentence).collect();
        let mut status = Status { problems, ..Status::default() };
        status.outage = self.instants.outage;
        (status.state, status.backup_flaw) = (self.state_at(time), self.backup_flaw(time));
        (status.freshness, status.freshness_reason) = self.freshness_at(time);
        SHOWN.iter().for_each(|show| show(self, &mut status));
        status
    }

    /// Each with a sentence that ends with the next step.
    pub fn problems(&self) -> Vec<(Problem, String)> {
        let mut problems = Problems::default();
        REPORTED.iter().for_each(|report| report(self, &mut problems));
        problems.0
    }
}
