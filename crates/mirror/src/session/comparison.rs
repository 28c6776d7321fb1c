//! A divergence, as operators are shown it.

use twinvol_store::{BlockSet, Set};

use super::state::Session;
use crate::api::{Comparison, DivergenceId, Refusal, Side};
use crate::meeting::Met;
use crate::parts::Parts;
use crate::versions::{MAX_COPIES, Versions};
use crate::wire::{Fitness, Standing};

impl Session {
    /// Whether this node's marks, and the peer's, cover all in which the two volumes differ.
    pub(super) fn marks_hold(&self, versions: &Versions) -> [bool; 2] {
        let has_import = versions.lone_imports(&self.met.peers_tip).contains(&true);
        [&self.met.ours, &self.met.theirs].map(|it| it.changed_covers_volume && !has_import)
    }

    /// Where the two sides differ, if some marks prove nothing. `None`: later.
    pub(super) fn differences_to_show(&self, versions: &mut Versions) -> Option<BlockSet> {
        let marks_hold = self.marks_hold(versions) == [true; 2];
        match versions.replica().filter(|_| self.is_diverged() && self.is_fed() && !marks_hold) {
            Some(replica) => versions.compare_checksums(replica),
            None => Some(BlockSet::new()),
        }
    }

    /// The divergence as it is now. Both feeds have started.
    pub(super) fn comparison(
        &self,
        parts: &Parts,
        differing: &BlockSet,
    ) -> Result<Comparison, Refusal> {
        let (Met { verdict, is_first, ours, theirs, .. }, versions) = (&self.met, &parts.versions);
        let replica = versions.replica().filter(|_| self.is_fed()).ok_or(Refusal::NoSpace)?;
        // Marks that count from a version which the peer lacks are completed only as they are sent.
        if self.outbound.is_none() && !ours.changed_covers_volume {
            return Err(Refusal::NoSpace);
        }
        let pulse = self.peers_pulse.unwrap_or_default();
        let side =
            |node: &str, standing: &Standing, (clients, holds), changed: &BlockSet, last| Side {
                node: node.to_owned(),
                clients,
                holds,
                is_old_disk: standing.fitness < Fitness::Current || standing.has_moved,
                is_promoted: false,
                changed: changed.clone(),
                first_write_unix_seconds: standing.wrote.and_then(|first| first.unix_seconds),
                last_write_unix_seconds: last,
            };
        let (ledger, peers_clients) =
            (versions.ledger(), self.peers_clients().iter().map(|it| it.connections));
        let exclusive =
            parts.hold.is_exclusive().then(|| parts.hold.reason(versions.config().auto_merge));
        let mut sides = [
            side(
                &ledger.identity.node,
                ours,
                (parts.hold.clients(), parts.hold.holds()),
                versions.changed(),
                ledger.last_own_write_unix_seconds,
            ),
            side(
                &self.met.peer,
                theirs,
                (peers_clients.fold(0, u32::saturating_add), self.peer_holds()),
                versions.set(Set::Changed(replica)),
                pulse.last_own_write_unix_seconds,
            ),
        ];
        // A whole machine that has gone back knows nothing of that, but its peer does.
        let has_gone_back = [theirs.saw_more, ours.saw_more];
        let has_imported = versions.lone_imports(&self.met.peers_tip);
        for (at, side) in sides.iter_mut().enumerate() {
            side.is_promoted = has_gone_back[at] && self.met.has_promoted[at];
            side.is_old_disk |= has_gone_back[at] && !side.is_promoted;
            side.is_promoted |= has_imported[at];
        }
        let mut missing_blocks = [self.missing_blocks(versions), pulse.missing_blocks[0]];
        let mut ids = [(ours, versions.tip()), (theirs, &self.met.peers_tip)].map(|(node, tip)| {
            // A side whose disk has gone back since is not the side that was looked at. It writes nothing
            // then, so its tip changes only if it goes back again.
            let generation = node.wrote.map_or(0, |first| first.generation);
            match node.fitness {
                Fitness::Outdated => !generation ^ (versions.fingerprint_of(tip) >> 32) as u32,
                _ => generation,
            }
        });
        let mut marks_hold = self.marks_hold(versions);
        if !is_first {
            marks_hold.reverse();
            sides.reverse();
            missing_blocks.reverse();
            ids.reverse();
        }
        let obstacle = if self.outbound.is_none() {
            Some(Refusal::NoSpace)
        } else if versions.catalogue().ordinary().count() >= MAX_COPIES
            || versions.catalogue().is_full_of_doubt_copies()
        {
            Some(Refusal::TooManyCopies)
        } else {
            (parts.pacing.limit == Some(0) && missing_blocks != [0, 0])
                .then_some(Refusal::ResyncPaused)
        };
        // A side that went back with its memo does not know, but what it had is a new copy by now.
        let copies = versions.catalogue().ordinary().map(|copy| &copy.listing);
        let new_copies = copies.filter(|it| versions.history().contains(&it.base, versions.base()));
        let divergence = DivergenceId(new_copies.fold(ids[0], |id, it| id ^ it.id.0), ids[1]);
        Ok(Comparison {
            rule: verdict.rule(),
            divergence,
            sides,
            is_first: *is_first,
            marks_hold,
            may_differ: [differing, versions.set(Set::Missing(replica))].map(BlockSet::clone),
            missing_blocks,
            exclusive,
            obstacle,
        })
    }
}
