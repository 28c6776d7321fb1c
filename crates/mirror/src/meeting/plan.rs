//! Which blocks move, once the direction is known.
//!
//! What happens to a block depends only on that block's marks. So a plan can be worked out a
//! slice at a time, and patched for just the blocks that are written meanwhile.

use serde::{Deserialize, Serialize};
use twinvol_store::{BlockSet, Contents, Set, View};

use super::verdict::{Flags, Relation, Standing, Verdict, relate, source_of_doubt};
use crate::ledger::backups::is_written_off;
use crate::seat::Seat;
use crate::{LosersClients, Refusal, Resolution};

/// One node's account of where it may differ from its peer. [`Set`] explains the first four.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Marks {
    pub(crate) changed: BlockSet,
    pub(crate) doubt: BlockSet,
    pub(crate) forgone: BlockSet,
    pub(crate) missing: BlockSet,
    /// Every block with data. Listed only where one disk is new or old, since the other marks then
    /// do not show all that differs.
    pub(crate) held: BlockSet,
}

impl Marks {
    pub(crate) fn of(
        contents: &Contents,
        held: &BlockSet,
        part: impl Fn(&BlockSet) -> BlockSet,
    ) -> Marks {
        Marks {
            changed: part(contents.set(Set::Changed)),
            doubt: part(contents.set(Set::Doubt)),
            forgone: part(contents.set(Set::Forgone)),
            missing: part(contents.set(Set::Missing(View::Volume))),
            held: part(held),
        }
    }

    pub(crate) fn part(&self, part: impl Fn(&BlockSet) -> BlockSet) -> Marks {
        let [changed, doubt, forgone, missing, held] = self.sets().map(part);
        Marks { changed, doubt, forgone, missing, held }
    }

    pub(crate) fn sets(&self) -> [&BlockSet; 5] {
        [&self.changed, &self.doubt, &self.forgone, &self.missing, &self.held]
    }

    pub(crate) fn sets_mut(&mut self) -> [&mut BlockSet; 5] {
        [&mut self.changed, &mut self.doubt, &mut self.forgone, &mut self.missing, &mut self.held]
    }

    pub(crate) fn len(&self) -> u64 {
        self.sets().iter().map(|set| set.len()).sum()
    }

    /// During a meeting marks only grow, except that a block which is written is not missing.
    pub(crate) fn add(&mut self, more: &Marks) {
        let missing = more.missing.clone().without(&self.changed.intersection(&more.missing));
        self.missing.union_with(&missing);
        self.missing.subtract(&more.changed);
        self.changed.union_with(&more.changed);
        self.doubt.union_with(&more.doubt);
        self.forgone.union_with(&more.forgone);
        self.held.union_with(&more.held);
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Method {
    /// The other side has no writes of its own.
    Resync,
    /// The winner's volume replaces the loser's.
    Replace { force: bool },
    /// Each side gets the other's writes, and where both wrote, the winner's stay.
    Merge { force: bool },
    /// A merge that holds only if nothing overlaps, and nothing needs force.
    MergeIfDisjoint,
}

/// A direction: the verdict's, or an operator's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub(crate) winner: Seat,
    pub(crate) method: Method,
    pub(crate) clients: LosersClients,
}

impl Decision {
    /// What follows from a verdict without an operator, if anything.
    pub(crate) fn automatic(verdict: Verdict, nodes: &[Standing; 2]) -> Option<Decision> {
        let may_merge =
            nodes[0].auto_merge && nodes[1].auto_merge && relate(nodes) == Relation::SameBase;
        let (winner, method) = match verdict {
            Verdict::Automatic { source, .. } => (source, Method::Resync),
            Verdict::Diverged(_) if may_merge => (Seat::First, Method::MergeIfDisjoint),
            Verdict::Diverged(_) | Verdict::Refuse(_) => return None,
        };
        Some(Decision { winner, method, clients: LosersClients::Keep })
    }

    pub(crate) fn resolving(
        resolution: &Resolution,
        nodes: &[Standing; 2],
    ) -> Result<Decision, Refusal> {
        let Resolution { winner, merge, force, clients } = resolution;
        let seat = [Seat::First, Seat::Second]
            .into_iter()
            .find(|&seat| nodes[seat].identity.node == *winner);
        let winner = seat.ok_or_else(|| Refusal::NoSuchNode(winner.clone()))?;
        let force = *force;
        let method = if *merge { Method::Merge { force } } else { Method::Replace { force } };
        Ok(Decision { winner, method, clients: *clients })
    }

    pub(crate) fn merges(self) -> bool {
        matches!(self.method, Method::Merge { .. } | Method::MergeIfDisjoint)
    }

    /// The conditions that writes and clients can break up to the last moment.
    pub(crate) fn check(
        self,
        plan: &Plan,
        nodes: &[Standing; 2],
        flags: &[Flags; 2],
    ) -> Result<(), Refusal> {
        let loser = self.winner.other();
        let clients = flags[loser].clients;
        if flags[0].full || flags[1].full {
            Err(Refusal::NoSpace)
        } else if self.clients == LosersClients::Refuse && clients > 0 {
            Err(Refusal::LoserHasClients { node: nodes[loser].identity.node.clone(), clients })
        } else if !plan.obstacles.is_empty() && matches!(self.method, Method::Merge { .. }) {
            Err(Refusal::MergeIncomplete { blocks: plan.obstacles.len() })
        } else if !plan.obstacles.is_empty() {
            Err(Refusal::WinnerIncomplete { blocks: plan.obstacles.len() })
        } else {
            Ok(())
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Plan {
    /// What each node is missing after the adoption. No block is in both.
    pub(crate) missing: [BlockSet; 2],
    /// The loser's writes that leave the volume, and so go into a divergence copy.
    pub(crate) copy: BlockSet,
    /// Blocks that forbid the decision: an overlap, or what it needs `--force` to do without.
    pub(crate) obstacles: BlockSet,
}

/// What counts as written by each side: its lone writes, and those that its peer has forgone.
/// Against an old disk, any block with data may be one.
pub(crate) fn written(nodes: &[Standing; 2], marks: &[Marks; 2]) -> [BlockSet; 2] {
    let mut written = [Seat::First, Seat::Second]
        .map(|seat| marks[seat].changed.clone().union(&marks[seat.other()].forgone));
    if let Relation::Old(old) = relate(nodes) {
        written[old.other()].union_with(&marks[0].held);
        written[old.other()].union_with(&marks[1].held);
        // `held` is listed once, and the old disk may have filled more blocks since. Its peer's
        // zeros in those may be a trim.
        written[old.other()].union_with(&marks[old].changed);
        // So may its zeros in a block that the old disk never received.
        written[old.other()].union_with(&marks[old].missing);
        if is_written_off(nodes, old) {
            // The old disk holds writes that the pair has lost, but it dropped their marks when it
            // adopted. They may be in any block.
            marks.iter().for_each(|marks| written[old].union_with(&marks.held));
        }
    }
    written
}

/// One node is waiting for these blocks, and the other has gone back on them. So a merge cannot have
/// their latest writes.
fn in_neither_volume([first, second]: &[Marks; 2]) -> BlockSet {
    let gone = first.missing.intersection(&second.forgone);
    gone.union(&second.missing.intersection(&first.forgone))
}

impl Plan {
    pub(crate) fn new(decision: Decision, nodes: &[Standing; 2], marks: &[Marks; 2]) -> Plan {
        let (winner, loser) = (decision.winner, decision.winner.other());
        let written = written(nodes, marks);
        let any_written = written[0].clone().union(&written[1]);
        let doubt = marks.iter().fold(BlockSet::new(), |all, m| all.union(&m.doubt).union(&m.held));

        // What each node is to be sent.
        let mut gain = [BlockSet::new(), BlockSet::new()];
        let mut plan = Plan::default();
        if decision.merges() {
            gain[loser] = written[winner].clone();
            gain[winner] = written[loser].clone().without(&written[winner]);
            gain[source_of_doubt(nodes).other()].union_with(&doubt.without(&any_written));
            plan.copy = written[0].intersection(&written[1]);
        } else {
            gain[loser] = any_written.union(&doubt);
        }
        match decision.method {
            Method::Resync | Method::Merge { force: true } => {}
            Method::Merge { force: false } => plan.obstacles = in_neither_volume(marks),
            Method::MergeIfDisjoint => plan.obstacles = in_neither_volume(marks).union(&plan.copy),
            Method::Replace { force } => {
                plan.copy = written[loser].clone();
                if !force {
                    let undone = written[loser].clone().union(&marks[loser].forgone);
                    plan.obstacles = marks[winner].missing.intersection(&undone);
                }
            }
        }
        // The loser cannot keep what it never received.
        plan.copy.subtract(&marks[loser].missing);
        for seat in [winner, loser] {
            // A node cannot supply what it lacks itself.
            let gain = std::mem::take(&mut gain[seat]).without(&marks[seat.other()].missing);
            plan.missing[seat] = gain.union(&marks[seat].missing);
        }
        plan
    }

    /// Puts `part` in place of what this plan said about `window`.
    pub(crate) fn replace(&mut self, window: &BlockSet, part: &Plan) {
        self.missing[0].replace(window, &part.missing[0]);
        self.missing[1].replace(window, &part.missing[1]);
        self.copy.replace(window, &part.copy);
        self.obstacles.replace(window, &part.obstacles);
    }
}
