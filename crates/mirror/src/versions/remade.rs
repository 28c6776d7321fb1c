//! A forwarded write that its own node has made again alone needs no doubt copy on the old leader.
//!
//! The hello names such writes by id. A restart forgets them, and the copy is then made.

use std::collections::BTreeSet;

use twinvol_history::WriteNumber;

use super::progress::Finding;
use super::settling::MAX_DOUBT;
use super::state::Versions;

impl Versions {
    /// The write that was sent to the peer with this id has been made alone.
    pub(crate) fn note_remade(&mut self, id: u64, write_number: WriteNumber) {
        if self.remade.len() == MAX_DOUBT {
            self.remade.pop_front();
        }
        self.remade.push_back((id, write_number));
    }

    /// The ids of those that this volume still has, and the peer may lack.
    pub(crate) fn remade(&self) -> Vec<u64> {
        let [has, is_common] = [self.tip(), self.base()].map(|tip| self.history.any_has([tip]));
        self.remade
            .iter()
            .filter(|&&(_, it)| has(it) && !is_common(it))
            .map(|&(id, _)| id)
            .collect()
    }

    /// This node is about to follow a volume that has these.
    pub(crate) fn hear_of_remade(&mut self, ids: &[u64]) {
        let (ids, key) = (BTreeSet::from_iter(ids), |it: WriteNumber| (it.generation, it.count));
        let receipts = self.receipts().filter(|it| ids.contains(&it.id));
        let remade = BTreeSet::from_iter(receipts.map(|it| key(it.write_number)));
        for write in &mut self.progress.doubt {
            if write.finding == Finding::InFlight && remade.contains(&key(write.write_number)) {
                write.finding = Finding::Kept;
            }
        }
        if !remade.is_empty() {
            self.save_progress();
        }
    }
}
