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
    Node::show_history,
];

/// In the order in which an operator reads them.
const REPORTED: &[fn(&Node, &mut Problems)] = &[
    Node::report_disk,
    Node::report_old_disk,
    Node::report_losses,
    Node::report_switch,
    Node::report_memo,
    Node::report_doubt_copies,
    Node::report_fences,
    Node::report_peer,
    Node::report_refusal,
    Node::report_too_many_copies,
    Node::report_damage,
    Node::report_damaged_copies,
];

impl Node {
    pub fn status(&self) -> Status {
        let problems = self.problems().into_iter().map(|(_, sentence)| sentence).collect();
        let mut status = Status { problems, ..Status::default() };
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
