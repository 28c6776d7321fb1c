//! What a pair must hold after an adoption, worked out from what its clients were told.

use twinvol_mirror::Resolution;

use super::lineage::{Blocks, Lineage, has};
use crate::Side::{self, A, B};
use crate::content::CELLS;

/// One node, as it comes to a meeting.
pub(super) struct Party<'a> {
    pub(super) lineage: &'a Lineage,
    pub(super) missing: Blocks,
    /// Blocks with acknowledged writes that the other node may not have.
    pub(super) ahead: Blocks,
    /// Those that it certainly does not have.
    pub(super) surely_ahead: Blocks,
    /// Those that it does not have either, but only because it is a backup that passes for a node
    /// which crashed. If they are overwritten, a doubt copy must keep them.
    pub(super) seemingly_in_flight: Blocks,
    /// Those in which it is ahead by such writes alone, zeros included.
    pub(super) only_seemingly_ahead: Blocks,
    /// Those whose contents would be lost if they were overwritten. That is all of them, unless a
    /// node went back to writes that the other has moved on from, or that an operator set
    /// aside. Zeros that the other side also had then hold nothing to lose.
    pub(super) at_stake: Blocks,
    /// Blocks that it may have changed without acknowledging anything.
    pub(super) tried: Blocks,
    pub(super) went_back: bool,
}

/// A way of reconciling that someone has allowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Method {
    Automatic,
    Replace {
        winner: Side,
        force: bool,
    },
    /// Only an operator's merge has a winner.
    Merge {
        winner: Option<Side>,
        force: bool,
    },
}

impl Method {
    pub(super) fn ordered(resolution: &Resolution) -> Method {
        let winner = Side::named(&resolution.winner);
        match resolution.merge {
            true => Method::Merge { winner: Some(winner), force: resolution.force },
            false => Method::Replace { winner, force: resolution.force },
        }
    }

    pub(super) fn winner(self) -> Option<Side> {
        match self {
            Method::Automatic => None,
            Method::Replace { winner, .. } => Some(winner),
            Method::Merge { winner, .. } => winner,
        }
    }

    /// The blocks in which acknowledged writes leave the volume.
    pub(super) fn displaces(self, parties: &[Party; 2]) -> Blocks {
        match self {
            Method::Replace { winner, .. } => parties[winner.peer()].at_stake,
            Method::Automatic | Method::Merge { .. } => parties[A].at_stake & parties[B].at_stake,
        }
    }

    /// Why this cannot be what the nodes are doing, given whose volume they keep as a copy.
    pub(super) fn objection(
        self,
        parties: &[Party; 2],
        kept: Option<Side>,
    ) -> Option<&'static str> {
        let loser = self.winner().map(Side::peer);
        let at_stake = self.displaces(parties) & !loser.map_or(0, |loser| parties[loser].missing);
        if self == Method::Automatic && parties.iter().all(|party| party.surely_ahead != 0) {
            Some("automatic, although both sides wrote")
        } else if kept.is_some() && kept != loser {
            Some("the copy is not of the loser")
        } else if kept.is_none() && at_stake != 0 {
            Some("acknowledged writes are overwritten, and no copy is kept")
        } else {
            None
        }
    }

    /// Lets `outcome` hold whatever this method may leave in the volume.
    pub(super) fn apply(self, parties: &[Party; 2], kept: Option<Side>, outcome: &mut Lineage) {
        // The side whose whole volume prevails.
        let source = match self {
            Method::Automatic => {
                Side::BOTH.into_iter().find(|&side| parties[side].surely_ahead != 0)
            }
            Method::Replace { winner, .. } => Some(winner),
            Method::Merge { .. } => None,
        };
        let forced =
            matches!(self, Method::Replace { force: true, .. } | Method::Merge { force: true, .. });
        let went_back = parties.iter().any(|party| party.went_back);
        for block in 0..outcome.cells.len() / CELLS {
            for side in Side::BOTH {
                let (ours, theirs) = (&parties[side], &parties[side.peer()]);
                // What the other side is still missing comes from this one after all.
                // Only force lets that be a newer block, or in a merge undo the other side's write.
                let undone = if matches!(self, Method::Merge { .. }) { theirs.at_stake } else { 0 };
                let fills_in =
                    has(theirs.missing, block) && (forced || !has(ours.ahead | undone, block));
                // In a merge, only the winner's block can take the place of an acknowledged write.
                let wins =
                    kept == Some(side.peer()) && (went_back || has(ours.ahead | ours.tried, block));
                // Force gives up the version that a side was still owed, whoever wins.
                let prevails = !(forced && has(ours.missing, block))
                    && source.map_or(wins || !has(theirs.at_stake, block), |source| source == side);
                // A backup that passes for a crashed node gets what it was still missing from its
                // peer, last writes and all: the version that it was owed is on no disk any more.
                let supplies = has(theirs.missing & ours.only_seemingly_ahead, block);
                let is_supplied = has(ours.missing & theirs.only_seemingly_ahead, block);
                if supplies || (!is_supplied && (prevails || fills_in)) {
                    outcome.admit_block(block, ours.lineage);
                }
            }
        }
        for party in parties {
            outcome.knows.add(&party.lineage.knows);
            if parties.iter().any(|party| party.missing != 0) {
                outcome.given_up.add(&party.lineage.given_up);
            }
            if forced {
                outcome.given_up.insert(party.missing, &party.lineage.knows);
            }
        }
    }
}
