//! A forwarded write that its own node has made again alone needs no doubt copy on the old leader.
//!
//! The hello names such writes by id. A note has them until the pair is level, in the form of receipts.

use std::collections::BTreeSet;

use twinvol_history::{Tip, WriteNumber};
use twinvol_store::Record;

use super::notes::{self, REMADE};
use super::state::Versions;
use crate::log::{Doubt, Finding};
use crate::log::{Receipt, Receipts};

/// Twice what one cut can leave. Beyond it the note begins again, and a copy may then be made.
const MOST_BYTES: usize = 64 << 10;

impl Versions {
    /// The write that was sent to the peer with this id has been made alone.
    pub(crate) fn note_remade(&mut self, id: u64, write_number: WriteNumber) {
        if self.contents().note(REMADE).len() > MOST_BYTES {
            self.forget_remade();
        }
        let bytes = notes::encode(&Receipt { id, write_number });
        self.log.append(Record::Append { key: REMADE, bytes });
    }

    pub(super) fn forget_remade(&mut self) {
        if !self.contents().note(REMADE).is_empty() {
            notes::remove(self.log.store_mut(), REMADE);
        }
    }

    /// The ids of those that this volume still has, and the peer may lack.
    pub(crate) fn remade(&self) -> Vec<u64> {
        let [has, is_common] = [self.tip(), self.base()].map(|tip| self.history.any_has([tip]));
        let noted = Receipts::from_bytes(self.contents().note(REMADE)).unwrap_or_default();
        noted
            .all()
            .filter(|it| has(it.write_number) && !is_common(it.write_number))
            .map(|it| it.id)
            .collect()
    }

    /// The pair was level with this node's form of such writes, and the peer has been restored to a
    /// backup with its own. If it lacks nothing else, they are in doubt again, so this side has not written.
    ///
    /// Their blocks are no longer known, nor needed: the peer lacks the base, so no marks are used.
    pub(crate) fn doubt_remade_again(&mut self, ids: &[u64], peers_tip: &Tip) {
        // Each meeting must show it anew, since the peer may have lost its form meanwhile.
        self.log.progress_mut().doubt.retain(|write| !write.blocks.is_empty());
        if ids.is_empty() || self.changed_covers(peers_tip) || !self.doubt().is_empty() {
            return;
        }
        let (ids, finding) = (BTreeSet::from_iter(ids), Finding::Kept);
        let doubt =
            {
                let [is_common, peer_has] =
                    [self.base(), peers_tip].map(|it| self.history.any_has([it]));
                let remade =
                    self.log.receipts().filter(|it| ids.contains(&it.id)).map(|it| it.write_number);
                Vec::from_iter(remade.filter(|&it| is_common(it) && !peer_has(it)).map(
                    |write_number| Doubt { write_number, blocks: 0..0, common: true, finding },
                ))
            };
        if self.first_beyond(self.tip(), peers_tip, doubt.iter()).is_none() {
            self.log.progress_mut().doubt = doubt;
        }
    }

    /// This node is about to follow a volume that has these.
    pub(crate) fn hear_of_remade(&mut self, ids: &[u64]) {
        let (ids, key) = (BTreeSet::from_iter(ids), |it: WriteNumber| (it.generation, it.count));
        let receipts = self.log.receipts().filter(|it| ids.contains(&it.id));
        let remade = BTreeSet::from_iter(receipts.map(|it| key(it.write_number)));
        for write in &mut self.log.progress_mut().doubt {
            if write.finding == Finding::InFlight && remade.contains(&key(write.write_number)) {
                write.finding = Finding::Kept;
            }
        }
        if !remade.is_empty() {
            self.save_progress();
        }
    }
}
