//! The only writer comes to lead. A write through the follower crosses the link four times, and one
//! through the leader twice.
//!
//! ```text
//! follower                                      leader
//!   has no write under way ── AskToLead ───────►  has none either, or sends KeepsLead
//!   leads                  ◄────── YieldsLead ──  follows
//!                          ── Leads ───────────►
//! ```
//!
//! The link, the leases and the two generations go on, and nothing is stored. Both volumes have every write
//! at that moment, and neither has a tail, so a cut at any step leaves what it would in an idle pair.
//!
//! Between its message and the answer, a node is *changing*: it sends nothing that only a leader, or only a
//! follower, may. Its writes and commands wait. A peer of an earlier release is never asked.

use super::lead_state::Stage;
use super::state::Session;
use crate::api::{Lane, LinkLoss, Notice};
use crate::feed::Outbound;
use crate::parts::Parts;
use crate::verdict::Verdict;
use crate::wire::{FeedMessage, Ordered, require};

/// Writes that never pause are held back for the change, once they are so many times as many as it takes.
const MOST_PUT_OFF: u64 = 4;

impl Session {
    pub(crate) fn is_changing_lead(&self) -> bool {
        self.lead.is_changing()
    }

    /// How many times as many writes as it takes this node's clients have made, for long enough.
    fn claim_to_lead(&self, parts: &Parts) -> u64 {
        let config = parts.versions.config();
        let streak = self.lead.streak.filter(|it| parts.out.now >= it.0 + config.lead_after);
        let streak = streak.filter(|_| parts.out.peer_knows(&Ordered::AskToLead.into()));
        streak.map_or(0, |(_, writes)| writes / config.lead_after_writes.max(1))
    }

    /// If not, [`Self::change_lead`] would do nothing.
    pub(super) fn may_change_lead(&self, parts: &Parts) -> bool {
        matches!(self.lead.stage, Stage::Draining | Stage::Asked) || self.claim_to_lead(parts) > 0
    }

    /// Nothing but writes is under way in which the two nodes have different parts.
    fn has_only_writes(&self, Parts { versions, hold, .. }: &Parts) -> bool {
        self.is_level(versions)
            && self.inbox.is_empty()
            && !self.has_to_decide()
            && !self.verifier.is_wanted()
            && !self.snapshots.has_asked()
            && self.copies.is_idle()
            && !self.leaving.is_asked()
            && self.holding.may_change_lead(hold, self.leads())
    }

    /// After the turn's replies, and before its writes begin.
    pub(super) fn change_lead(&mut self, parts: &mut Parts) {
        let claim = self.claim_to_lead(parts);
        let is_free = self.has_only_writes(parts) && !parts.writes.has_any_aside();
        let is_idle = self.feeds_are_at_rest(&parts.writes);
        self.lead.stage = match self.lead.stage {
            Stage::Asking | Stage::Yielded => return,
            Stage::Asked if is_free && is_idle && parts.writes.oldest_queued().is_none() => {
                parts.out.send(Lane::Writes, Ordered::YieldsLead);
                self.turn_feed(parts);
                Stage::Yielded
            }
            Stage::Asked => {
                parts.out.send(Lane::Control, FeedMessage::KeepsLead);
                Stage::Steady
            }
            _ if claim == 0 || !is_free => Stage::Steady,
            _ if is_idle => {
                parts.out.send(Lane::Writes, Ordered::AskToLead);
                self.lead.streak = None;
                Stage::Asking
            }
            _ if claim >= MOST_PUT_OFF => Stage::Draining,
            _ => Stage::Steady,
        };
    }

    pub(super) fn hear_ask_to_lead(&mut self) -> Result<(), LinkLoss> {
        require(self.leads() && self.outbound.is_some() && self.lead.stage == Stage::Steady)?;
        self.lead.stage = Stage::Asked;
        Ok(())
    }

    pub(super) fn take_lead(&mut self, parts: &mut Parts) -> Result<(), LinkLoss> {
        let is_at_rest = self.inbound.as_ref().is_some_and(|feed| feed.is_at_rest());
        require(self.lead.stage == Stage::Asking && is_at_rest && self.volumes_are_level())?;
        parts.out.send(Lane::Control, FeedMessage::Leads);
        self.turn_feed(parts);
        self.lead.stage = Stage::Steady;
        parts.out.notice(Notice::TookLead);
        Ok(())
    }

    /// The peer keeps the lead, or has taken it.
    pub(super) fn hear_who_leads(&mut self, has_taken_it: bool) -> Result<(), LinkLoss> {
        let awaiting = if has_taken_it { Stage::Yielded } else { Stage::Asking };
        require(std::mem::take(&mut self.lead.stage) == awaiting)
    }

    fn turn_feed(&mut self, parts: &mut Parts) {
        let (rule, is_first) =
            (self.met.verdict.rule(), !std::mem::replace(&mut self.lead.has_changed, true));
        if let Some(feed) = self.outbound.take() {
            let feed = self.inbound.insert(feed.turned());
            parts.writes.follow_from(feed.applied());
            (self.met.verdict, self.has_retried) = (Verdict::Follow(rule), Some(true));
        } else if let Some(feed) = self.inbound.take() {
            self.outbound = Some(Outbound::turned_from(feed));
            parts.writes.lead(is_first);
            self.met.verdict = Verdict::Lead(rule);
        }
        self.lead.streak = None;
        self.holding.change_lead(&mut parts.hold);
    }
}
