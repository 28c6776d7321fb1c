//! The node's end of the audit log. A *deed* is an entry that the log does not have yet, and it
//! waits in an outbox in the ledger.
//!
//! - A deed that changes the store is saved in the same commit as that change, so after any crash
//!   the store holds both or neither. It is handed to the driver once that commit is durable.
//! - Any other deed costs no commit. It is handed over in its turn, and saved with the next ledger.
//! - A deed leaves the outbox only when the driver says that the log has it. Nothing waits for
//!   that.

mod act;
mod asker;

use serde::{Deserialize, Serialize};
use twinvol_store::{Set, Ticket};

pub use self::act::{Act, Deed, Means, Outcome};
pub use self::asker::Asker;
use self::asker::plain;
use crate::local::Local;
use crate::meeting::plan::{Method, Plan};
use crate::meeting::verdict::{Standing, Verdict};
use crate::seat::Seat;
use crate::wire::Proposal;
use crate::{CommandId, CopyId, LinkLoss, Node};

/// The outbox fills only while the log cannot be written. From this many deeds on, those of a
/// flap are merely counted; that is about 25 flaps, and 4 KiB in each ledger that is saved.
const MAX_ROUTINE: usize = 128;
/// From here on, this node's operator is refused any decision.
const MAX_FOR_DECISIONS: usize = 256;
/// The peer's decisions cannot be refused, but a ledger must fit in the store's ring.
const MAX_DEEDS: usize = 1024;

/// Where the log is known to have been synced up to. It may go on, but must pass through here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub entries: u64,
    pub bytes: u64,
    pub head: [u8; 32],
}

/// What the store can say about the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Witness {
    pub anchor: Anchor,
    /// These took effect. The log has them after the anchor, or does not have them yet.
    pub deeds: Vec<Deed>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Outbox {
    anchor: Anchor,
    waiting: Vec<Waiting>,
    missed: u64,
    /// Who asked for each release that the peer has yet to confirm.
    releasers: Vec<(CopyId, Asker)>,
    /// So many of the first deeds are with the driver.
    #[serde(skip)]
    handed: usize,
}

#[derive(Debug, Serialize, Deserialize)]
struct Waiting {
    deed: Deed,
    /// It has happened once this is durable.
    #[serde(skip)]
    commit: Ticket,
}

impl Outbox {
    pub(crate) fn witness(&self, durable: Ticket) -> Witness {
        let happened = self.waiting.iter().filter(|waiting| waiting.commit <= durable);
        Witness { anchor: self.anchor, deeds: happened.map(|it| it.deed.clone()).collect() }
    }

    pub(crate) fn takes_decisions(&self) -> bool {
        self.waiting.len() < MAX_FOR_DECISIONS
    }

    pub(crate) fn releasing(&mut self, copy: CopyId, asker: Option<Asker>) {
        self.releasers.extend(asker.map(|asker| (copy, asker)));
    }

    pub(crate) fn releaser(&self, copy: CopyId) -> Option<Asker> {
        self.releasers.iter().find(|(id, _)| *id == copy).map(|(_, asker)| asker.clone())
    }

    pub(crate) fn released(&mut self, copy: CopyId) {
        self.releasers.retain(|(id, _)| *id != copy);
    }
}

impl Node {
    /// Deeds for the log, in order. Each is given once in a run, and again in the next run unless
    /// [`Self::deeds_logged`] was saved: the driver must look for those after the anchor.
    pub fn take_deeds(&mut self) -> Vec<Deed> {
        let (store, outbox) = (&self.local.store, &mut self.local.ledger.outbox);
        if outbox.handed == outbox.waiting.len() {
            return Vec::new();
        }
        if store.failure().is_some() {
            // Whether these happened is for the next start to find out.
            outbox.waiting.retain(|waiting| waiting.commit <= store.durable());
        }
        let due = outbox.waiting[outbox.handed..].iter();
        let due = due.take_while(|waiting| waiting.commit <= store.durable());
        let deeds: Vec<_> = due.map(|waiting| waiting.deed.clone()).collect();
        outbox.handed += deeds.len();
        deeds
    }

    /// The oldest `count` deeds that were taken are synced in the log, which reaches `anchor`.
    /// Saving that costs a commit, so without `save` it waits for the next ledger.
    pub fn deeds_logged(&mut self, count: usize, anchor: Anchor, save: bool) {
        let outbox = &mut self.local.ledger.outbox;
        outbox.handed -= count;
        outbox.waiting.drain(..count);
        outbox.anchor = anchor;
        if outbox.missed > 0 && outbox.waiting.len() < MAX_ROUTINE {
            let entries = std::mem::take(&mut outbox.missed);
            self.local.audit(Act::Missed { entries });
        }
        if save {
            self.local.save_ledger();
        }
    }

    pub fn witness(&self) -> Witness {
        self.local.ledger.outbox.witness(self.local.store.durable())
    }
}

impl Local {
    /// Call it in the same step as the change that it records, with no poll in between.
    pub(crate) fn audit(&mut self, act: Act) {
        if !self.config.audited {
            return;
        }
        let (changes_store, outbox) = (act.changes_store(), &mut self.ledger.outbox);
        if outbox.waiting.len() >= if act.is_grave() { MAX_DEEDS } else { MAX_ROUTINE } {
            outbox.missed += 1;
        } else {
            let time = self.config.unix_time_at_zero + self.now;
            let deed = Deed { unix_millis: time.as_millis().try_into().unwrap_or(u64::MAX), act };
            outbox.waiting.push(Waiting { deed, commit: Ticket::default() });
            if changes_store {
                self.save_ledger();
                let waiting = self.ledger.outbox.waiting.last_mut().expect("it was just pushed");
                waiting.commit = self.ledger_saved;
            }
        }
    }

    pub(crate) fn asker(&self, command: CommandId) -> Option<Asker> {
        self.askers.iter().find(|(id, _)| *id == command).map(|(_, asker)| asker.clone())
    }

    pub(crate) fn audit_start(&mut self) {
        self.audit(Act::Start {
            changed_blocks: self.set(Set::Changed).len(),
            in_flight_blocks: self.set(Set::Doubt).len(),
            missing_blocks: self.missing().len(),
        });
    }

    pub(crate) fn audit_cut(&mut self, cause: LinkLoss, was_mirroring: bool) {
        self.audit(Act::Cut {
            cause,
            was_mirroring,
            changed_blocks: self.set(Set::Changed).len(),
            in_flight_blocks: self.set(Set::Doubt).len(),
            missing_blocks: self.missing().len(),
        });
    }

    pub(crate) fn audit_verdict(&mut self, verdict: Verdict, peer_changed_blocks: u64) {
        self.audit(Act::Verdict {
            rule: verdict.rule(),
            outcome: match verdict {
                Verdict::Automatic { .. } => Outcome::Automatic,
                Verdict::Diverged(_) => Outcome::Diverged,
                Verdict::Refuse(_) => Outcome::Refused,
            },
            changed_blocks: self.set(Set::Changed).len(),
            peer_changed_blocks,
        });
    }

    pub(crate) fn audit_adoption(
        &mut self,
        proposal: &Proposal,
        plan: &Plan,
        seat: Seat,
        nodes: &[Standing; 2],
    ) {
        let (winner, method) = (proposal.decision.winner, proposal.decision.method);
        let name = |seat: Seat| plain(&nodes[seat].identity.node);
        let generation = proposal.generation.id.to_string();
        let by = match method {
            Method::Resync => Means::Resync,
            Method::Replace { .. } | Method::Merge { .. } => Means::Resolve,
            Method::MergeIfDisjoint => Means::AutoMerge,
        };
        if by == Means::Resolve {
            self.audit(Act::Resolve {
                asker: proposal.asker.as_ref().map(Asker::checked),
                generation: generation.clone(),
                winner: name(winner),
                loser: name(winner.other()),
                merge: matches!(method, Method::Merge { .. }),
                force: matches!(method, Method::Replace { force } | Method::Merge { force } if force),
                to_loser_blocks: plan.missing[winner.other()].len(),
                to_winner_blocks: plan.missing[winner].len(),
                copy: (!plan.copy.is_empty()).then(|| proposal.copy_id.to_string()),
                copy_blocks: plan.copy.len(),
            });
        }
        self.audit(Act::SharedGeneration {
            generation,
            parent: proposal.generation.parent.map(|parent| parent.to_string()),
            by,
            source: name(winner),
            receive_blocks: plan.missing[seat].len(),
            send_blocks: plan.missing[seat.other()].len(),
        });
    }

    /// A copy's name and its own blocks, as acts give them.
    pub(crate) fn describe_copy(&self, copy: Option<CopyId>) -> (Option<String>, u64) {
        let listing = copy.and_then(|id| self.ledger.copy(id)).map(|copy| &copy.listing);
        (copy.map(|id| id.to_string()), listing.map_or(0, |listing| listing.changed_blocks))
    }
}
