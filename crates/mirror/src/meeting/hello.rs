//! The start of a meeting: each node says who it is and what it has been through.
//!
//! It says so twice. The first time lets the peer finish or undo an adoption that an earlier link
//! interrupted. That can change the peer's history, so the verdict goes by the second.

use super::exchange::Exchange;
use super::verdict::{Relation, Standing, mismatch, relate};
use super::{Meeting, Step};
use crate::ledger::history::MAX_GENERATIONS;
use crate::local::Local;
use crate::wire::{MeetingMessage, require};
use crate::{Lane, LinkLoss, Notice};

impl Meeting {
    /// Says hello. Once the peer has too, settles by its hello and sends our standing.
    pub(super) fn greet(&mut self, local: &mut Local) {
        let Step::Greeting { flushed, said_hello, theirs } = &mut self.step else { return };
        if !*said_hello && local.store.durable() >= *flushed {
            *said_hello = true;
            local.send(Lane::Control, MeetingMessage::Hello(local.standing()));
        }
        if let Some(theirs) = theirs.as_ref().filter(|_| *said_hello) {
            // A clone, or another volume's node, says nothing about what our peer did.
            if mismatch(&local.standing(), theirs).is_none() {
                local.settle(&theirs.history);
            }
            let standing = local.standing();
            local.send(Lane::Control, MeetingMessage::Standing(standing.clone()));
            self.step = Step::Settled(standing);
        }
    }

    /// Both standings are in.
    pub(super) fn begin_exchange(
        &mut self,
        local: &mut Local,
        ours: Standing,
        theirs: Standing,
    ) -> Result<(), LinkLoss> {
        require(theirs.history.iter().count() <= MAX_GENERATIONS)?;
        local.clear_doubt(&ours, &theirs);
        let exchange = Exchange::new(local, ours, theirs);
        local.note_peers_log(&exchange.nodes, exchange.seat);
        // Stop serving now: the verdict waits for a list of every block with data, which can take a
        // while.
        if relate(&exchange.nodes) == Relation::Old(exchange.seat) && !local.has_written_alone() {
            local.set_outdated(true);
        }
        self.step = Step::Exchanging(Box::new(exchange));
        if self.is_related() {
            local.announce_copies();
        }
        Ok(())
    }
}

impl Local {
    fn standing(&self) -> Box<Standing> {
        let base = self.ledger.history.base();
        let stayed_up = base.is_some_and(|base| self.mirrored_in == Some(base.id));
        Box::new(Standing {
            identity: self.ledger.identity.clone(),
            disk_id: self.ledger.disk_id,
            history: self.ledger.history.clone(),
            last_write: self.contents().last_write(),
            confirmed: self.contents().confirmed(),
            stayed_up,
            in_service: stayed_up && self.clients > 0,
            moved: self.has_moved(),
            whole: self.missing().is_empty(),
            write_offs: self.ledger.precautions.write_offs.clone(),
            forgone: self.forgone(),
            auto_merge: self.config.auto_merge,
        })
    }

    /// An old disk serves nothing, even after a restart, until it adopts.
    pub(crate) fn set_outdated(&mut self, outdated: bool) {
        if std::mem::replace(&mut self.ledger.outdated, outdated) != outdated {
            self.save_ledger();
            if outdated {
                self.notice(Notice::Outdated);
            }
        }
    }
}
