//! Which pairs need an operator first.

use serde::Serialize;
use twinvol_host::units::block_bytes;
use twinvol_mirror::State;

use crate::report::Report;
use crate::report::health::{
    Health, NOT_SERVING, WRITES_LOST, WRITES_MAY_BE_LOST, serves_old_data,
};

/// A pair as a whole, the most endangered first. Scripts rely on these names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "&str")]
pub enum Condition {
    NotServing,
    Failed,
    Loss,
    Diverged,
    Diverging,
    Blocked,
    Joining,
    Unreachable,
    Behind,
    Separated,
    Resyncing,
    Attention,
    Unsettled,
    Connected,
}

impl Condition {
    /// From the nodes that answered. If they disagree, the worse one counts.
    pub(super) fn of(nodes: &[&Report], has_problems: bool) -> Condition {
        let is_served = nodes
            .iter()
            .flat_map(|node| &node.service)
            .any(|it| it.state == twinvol_service::State::Serving);
        let each = nodes.iter().map(|node| match node.status.state {
            _ if node.has(NOT_SERVING) && !is_served => Condition::NotServing,
            State::Failed => Condition::Failed,
            _ if node.has(WRITES_LOST) => Condition::Loss,
            State::Diverged => Condition::Diverged,
            _ if are_diverging(nodes) => Condition::Diverging,
            _ if node.has(WRITES_MAY_BE_LOST) => Condition::Loss,
            _ if node.troubles().any(|found| found.severity == Health::Err) => Condition::Blocked,
            State::Joining => Condition::Joining,
            State::Separated if serves_old_data(&node.status) => Condition::Behind,
            State::Separated => Condition::Separated,
            State::Resyncing => Condition::Resyncing,
            State::Connected if has_problems => Condition::Attention,
            State::Connected if node.copies.iter().any(|it| it.is_unsettled()) => {
                Condition::Unsettled
            }
            State::Connected => Condition::Connected,
        });
        each.min().unwrap_or(Condition::Unreachable)
    }

    /// Nodes date their states, losses and copies, but not their other problems.
    pub(super) fn since(self, nodes: &[&Report]) -> Option<u64> {
        let states = nodes.iter().flat_map(|it| it.state_since_unix_seconds);
        match self {
            Condition::Loss => {
                let losses =
                    nodes.iter().flat_map(|it| [&it.status.losses, &it.status.possible_losses]);
                losses.flatten().map(|it| it.seen_unix_seconds).min()
            }
            Condition::Unsettled => {
                let copies = nodes.iter().flat_map(|it| &it.copies).filter(|it| it.is_unsettled());
                copies.map(|it| it.created_unix_seconds).min()
            }
            Condition::NotServing | Condition::Blocked | Condition::Attention => None,
            Condition::Connected | Condition::Failed => states.max(),
            _ => states.min(),
        }
    }

    pub fn name(self) -> &'static str {
        self.described().0
    }

    /// What it means, and the next step.
    pub fn advice(self) -> &'static str {
        self.described().1
    }

    /// `Err` lacks writes, or is not known to end by itself or with the link's return.
    pub fn health(self) -> Health {
        match self {
            Condition::Connected => Health::Ok,
            worse if worse <= Condition::Behind => Health::Err,
            _ => Health::Warn,
        }
    }

    fn described(self) -> (&'static str, &'static str) {
        match self {
            Condition::NotServing => {
                ("not_serving", "Nothing sells. `twinvol service status` on the node says why.")
            }
            Condition::Failed => {
                ("failed", "A disk is out of service. See to it, then run `twinvol attach`.")
            }
            Condition::Loss => (
                "loss",
                "Writes went with a disk, or may have. Bring it back, or run `twinvol accept`.",
            ),
            Condition::Behind => (
                "behind",
                "Cut before it had caught up, one node serves old data. Restore the link.",
            ),
            Condition::Diverged => {
                ("diverged", "Both nodes wrote. Choose a winner with `twinvol fleet resolve`.")
            }
            Condition::Diverging => {
                ("diverging", "Cut, and both nodes have written. Restore the link, then resolve.")
            }
            Condition::Blocked => {
                ("blocked", "A critical problem needs you. Its row says what to do")
            }
            Condition::Unreachable => {
                ("unreachable", "No node could be asked, so nothing is known. See why for each.")
            }
            Condition::Separated => {
                ("separated", "Not mirroring. Restore the link or the other node.")
            }
            Condition::Joining => ("joining", "A new node has not met the other yet. Start both."),
            Condition::Resyncing => ("resyncing", "Mirroring, and catching up by itself."),
            Condition::Attention => {
                ("attention", "Level, but a node has a problem or could not be asked.")
            }
            Condition::Unsettled => (
                "unsettled",
                "A copy may hold sales that the volume lacks. Recover them, then `twinvol settle`.",
            ),
            Condition::Connected => ("connected", "Level: each write is on both disks."),
        }
    }
}

impl From<Condition> for &str {
    fn from(condition: Condition) -> Self {
        condition.name()
    }
}

/// They are cut off from each other, and both have written or either has promoted.
pub(super) fn are_diverging(nodes: &[&Report]) -> bool {
    let both = || nodes.iter().map(|node| &node.status);
    nodes.len() == 2
        && both().all(|it| it.state == State::Separated)
        && (both().all(|it| it.changed_blocks > 0) || both().any(|it| it.promoted))
}

pub(super) fn unmirrored_bytes(nodes: &[&Report]) -> u64 {
    block_bytes(match nodes {
        // It knows something of the one that could not be asked.
        [Report { status, .. }] => {
            status.unmirrored_blocks.saturating_add(status.peer_unmirrored_blocks)
        }
        _ => nodes.iter().map(|node| node.status.unmirrored_blocks).fold(0, u64::saturating_add),
    })
}
