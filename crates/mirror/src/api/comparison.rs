//! A divergence, as an operator looks at it before deciding. Its methods may be slow, which is
//! why it is a value of its own that can leave the node's thread.

use serde::{Deserialize, Serialize};
use twinvol_store::{BlockSet, Overlap};

use super::ids::DivergenceId;
use super::resolution::{Refusal, Resolution};
use super::rule::Rule;

#[derive(Debug)]
pub struct Comparison {
    pub rule: Rule,
    pub(crate) divergence: DivergenceId,
    pub(crate) sides: [Side; 2],
    /// This node's side is the first of them.
    pub(crate) is_first: bool,
    /// A side whose marks prove nothing names every block with data. Of those it is shown only with the
    /// ones that may differ, which are in one of these sets.
    pub(crate) marks_hold: [bool; 2],
    pub(crate) may_differ: [BlockSet; 2],
    /// What each node has yet to fetch of the other's volume.
    pub(crate) missing_blocks: [u64; 2],
    /// Why the volume is exclusive, if it is.
    pub exclusive: Option<String>,
    /// What would keep any decision from being carried out now.
    pub(crate) obstacle: Option<Refusal>,
}

#[derive(Clone, Debug)]
pub struct Side {
    pub node: String,
    pub clients: u32,
    /// One of them holds this side's version.
    pub holds: bool,
    /// Its disk lacks writes that it once had, or its files are copies.
    pub is_old_disk: bool,
    /// Its volume lacks writes that it once had, since an operator has promoted a copy.
    pub is_promoted: bool,
    pub changed: BlockSet,
    /// By that node's clock. `None` if it has written nothing alone.
    pub first_write_unix_seconds: Option<u64>,
    pub last_write_unix_seconds: Option<u64>,
}

/// What a resolution would do, if nothing more were written. It crosses the admin API as JSON,
/// between versions too: add fields, and never rename one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Preview {
    pub divergence: DivergenceId,
    pub winner: String,
    pub loser: String,
    pub losers_clients: u32,
    /// What must still cross the link first. Both are zero once the replicas are whole.
    pub to_loser_blocks: u64,
    pub to_winner_blocks: u64,
    /// The loser's blocks that would leave the volume, and be kept in a copy.
    pub copy_blocks: u64,
    /// All that was written since that backup would leave the volume.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub winner_is_old_disk: bool,
    /// The same for all that was written since the copy that the winner has promoted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub winner_is_promoted: bool,
}

impl Comparison {
    /// In the order of the nodes' names.
    pub fn sides(&self) -> [Side; 2] {
        let mut sides = self.sides.clone();
        for (side, _) in sides.iter_mut().zip(self.marks_hold).filter(|(_, hold)| !hold) {
            let [differing, missing] =
                self.may_differ.each_ref().map(|it| side.changed.intersection(it));
            side.changed = differing.union(&missing);
        }
        // A replica that has outlasted a promotion has marks that count from the version before that.
        let peers = usize::from(self.is_first);
        let unmarked = self.may_differ[0].clone().without(&sides[1 - peers].changed);
        sides[peers].changed.union_with(&unmarked);
        sides
    }

    pub fn divergence(&self) -> DivergenceId {
        self.divergence
    }

    /// Which of the sides wins, unless the resolution would be refused whatever clients there are.
    pub(crate) fn check(&self, resolution: &Resolution) -> Result<usize, Refusal> {
        let winner = self.sides.iter().position(|side| side.node == resolution.winner);
        let winner = winner.ok_or_else(|| Refusal::NoSuchNode(resolution.winner.clone()))?;
        if let Some(obstacle) = &self.obstacle {
            Err(obstacle.clone())
        } else if resolution.merge
            && (self.rule != Rule::BothWrote
                || self.sides.iter().any(|it| it.is_old_disk || it.is_promoted))
        {
            Err(Refusal::CannotMerge)
        } else if let Some(reason) =
            self.exclusive.clone().filter(|_| resolution.merge && !resolution.force)
        {
            Err(Refusal::MergeNeedsForce { reason })
        } else {
            Ok(winner)
        }
    }

    pub fn preview(&self, resolution: &Resolution) -> Result<Preview, Refusal> {
        let (won, sides) = (self.check(resolution)?, self.sides());
        let (winner, loser) = (&sides[won], &sides[1 - won]);
        let holders = [(loser, true), (winner, resolution.merge)].into_iter();
        let holder = holders
            .filter(|(side, switches)| side.holds && *switches)
            .map(|(side, _)| side.node.clone())
            .next();
        resolution.clients.check(holder, &loser.node, loser.clients)?;
        let leaving = if resolution.merge {
            Overlap::new(&loser.changed, &winner.changed).count_all()
        } else {
            loser.changed.len()
        };
        Ok(Preview {
            divergence: self.divergence,
            winner: winner.node.clone(),
            loser: loser.node.clone(),
            losers_clients: loser.clients,
            to_loser_blocks: self.missing_blocks[1 - won],
            to_winner_blocks: self.missing_blocks[won],
            copy_blocks: leaving,
            winner_is_old_disk: winner.is_old_disk,
            winner_is_promoted: winner.is_promoted,
        })
    }
}
