//! What two linked nodes make of the clients' network. The standby asks for the seller's address all
//! along, so both know before a cut whether it can hear the seller, and which of them has a cable.

use twinvol_mirror::Asker;

use super::state::Service;
use crate::note::{Goal, Note, Request};
use crate::runner::{Probe, SELLERS_PROBE_INTERVAL, Stage, UNWATCHED_LIMIT};

/// It stands where the request of an operator says how that was identified.
pub(super) const LOST_NETWORK: &str = "the seller has lost the clients' network";
pub(super) const LOST_SYSTEMD: &str = "the seller cannot ask systemd about its units";
/// So many of a standby's questions in a row may go unanswered by chance.
const MISSED_CHECKS: u32 = 3;

impl Service {
    pub(super) fn checks(&self) -> bool {
        let address = |note: &Note| note.plan.as_ref()?.address.clone();
        self.stage() == Stage::Idle
            && self.theirs.as_ref().is_some_and(|theirs| {
                theirs.stage == Stage::Running && address(theirs) == address(&self.ours)
            })
    }

    pub(super) fn check(&self) -> Probe {
        self.runner.as_ref().filter(|_| self.checks()).map_or(Probe::Unasked, |it| it.check)
    }

    pub(super) fn note_network(&mut self) {
        if self.deaf_standby().is_none() {
            self.audible_at = self.now;
        }
        let peer_has_cable = self.theirs.as_ref().is_some_and(|it| it.check == Probe::Silent);
        if self.ours.probe != Probe::NoNetwork || !peer_has_cable || self.request().is_some() {
            self.reachable_at = self.now;
        }
    }

    /// Its name and what it has found, if it does not hear a seller whose own cable is in.
    fn deaf_standby(&self) -> Option<(&str, Probe)> {
        let (ours, theirs) = (&self.ours, self.theirs.as_ref()?);
        let roles = [(self.name.as_str(), ours, theirs), (self.peer(), theirs, ours)];
        roles.into_iter().find_map(|(name, standby, seller)| {
            let is_deaf = matches!(standby.check, Probe::Silent | Probe::NoNetwork);
            (is_deaf && seller.probe == Probe::Silent).then_some((name, standby.check))
        })
    }

    pub(super) fn deafness(&self) -> Option<String> {
        let lasts = self.now > self.audible_at + SELLERS_PROBE_INTERVAL * MISSED_CHECKS;
        Some(match self.deaf_standby().filter(|_| lasts)? {
            (standby, Probe::NoNetwork) => format!(
                "{standby} is cut off from the address's network, so it cannot take over; check its cables"
            ),
            (standby, _) => format!(
                "{standby} gets no answer at the service's address, so it would take a cut of the link \
                 for the seller's death; let ARP pass between the two nodes on that network"
            ),
        })
    }

    /// No client reaches this seller, and they could reach the standby; or nothing would restart its units.
    /// It is an ordinary move, which loses nothing, and is asked for again if it is refused.
    pub(super) fn leave_unfit_seller(&mut self, theirs: &Note) {
        let takeover = self.record.plan.as_ref().and_then(|it| it.takeover());
        let is_unwatched = self.stage() == Stage::Running
            && self.request().is_none()
            && self.now >= self.request_moved_at + UNWATCHED_LIMIT
            && theirs.check != Probe::NoNetwork
            && self.runner.as_ref().is_some_and(|it| it.unwatched >= UNWATCHED_LIMIT);
        let cause = match takeover {
            Some(wait) if self.now >= self.reachable_at + wait => LOST_NETWORK,
            Some(_) if is_unwatched => LOST_SYSTEMD,
            _ => return,
        };
        let peer = self.peer().to_owned();
        if self.answer.is_none() && !theirs.is_failing && self.check_move(&peer).is_ok() {
            let mut asker = Asker::new("twinvol", cause, None);
            asker.node.clone_from(&self.name);
            let (number, goal) = (self.next_number(), Goal::On(peer));
            self.ours.request = Some(Request { number, goal, asker, replaces: None });
            self.request_moved_at = self.now;
        }
    }
}
