//! What a node says that it knows: whether it is current, and what has been lost.

use std::time::Duration;

use twinvol_mirror::{Freshness, Status};

use super::holds::NEWS_TIME;
use super::links::is_mirroring;
use super::writes::Pieces;
use super::{Oracle, Sight};
use crate::Side;

/// What one disk has on record. An operator's `accept` clears it.
#[derive(Clone, Default)]
pub(super) struct Knowledge {
    /// Acknowledged pieces that only the peer had when the two met.
    seen: Pieces,
    has_loss: bool,
}

impl Oracle {
    pub(super) fn observe_knowledge(&mut self, side: Side, sight: &Sight, status: &Status) {
        self.check_freshness(side, sight, status);
        let has_loss = !status.losses.is_empty();
        assert!(
            !has_loss || self.may_report_a_loss(side),
            "{side} reports a loss, but nobody replaced a disk"
        );
        let (watched, link_began) = (&self.nodes[side], self.link.began);
        let mut known = watched.disk.known.clone();
        if sight.node.is_at_rest() && !watched.is_troubled_since(link_began) {
            known.has_loss |= has_loss;
            let is_fed = watched.claims.through_peer && is_mirroring(status.state);
            if let Some(peers) = self.peers(side).filter(|_| is_fed || watched.claims.diverged) {
                let news = peers.volume.has.without(&watched.disk.volume.may_have);
                let was_over = |&piece: &usize| {
                    self.writes[self.writes.locate(piece).0].awaited_until < link_began
                };
                known
                    .seen
                    .extend(news.iter().filter(|&it| self.lone.contains(it)).filter(was_over));
            }
        }
        assert!(has_loss || !known.has_loss, "{side} forgets a loss that nobody has accepted");
        (self.nodes[side].disk.known, self.nodes[side].reports_loss) = (known, has_loss);
    }

    /// Once the pair is level, `side` must have these somewhere, since it reports no loss.
    pub(super) fn seen_and_not_lost(&self, side: Side) -> Pieces {
        let watched = &self.nodes[side];
        match self.is_level() && !watched.reports_loss {
            true => watched.disk.known.seen.clone(),
            false => Pieces::default(),
        }
    }

    fn check_freshness(&mut self, side: Side, sight: &Sight, status: &Status) {
        if status.freshness != Freshness::Current {
            self.nodes[side].current_alone_since = None;
            return;
        }
        assert!(sight.link.is_some(), "{side} is current with no link");
        let is_alone = self.nodes[side.peer()].link.is_none();
        let since = &mut self.nodes[side].current_alone_since;
        *since = is_alone.then(|| since.unwrap_or(sight.now));
        let alone_for = since.map_or(Duration::ZERO, |since| sight.now - since);
        assert!(alone_for < NEWS_TIME, "{side} is still current, long after its peer has gone");

        let ours = &self.nodes[side].disk;
        let Some(theirs) = self.peers(side).filter(|_| !self.link.left_behind.contains(&true))
        else {
            return;
        };
        let mut lacked = theirs.volume.has.without(&ours.volume.may_have);
        if !lacked.is_empty() {
            lacked.remove(&self.passing_for_in_flight(side.peer(), ours));
            lacked.remove(&self.link.waived);
        }
        assert!(
            lacked.is_empty(),
            "{side} is current, but lacks the acknowledged {}",
            self.writes.describe(&lacked)
        );
    }
}
