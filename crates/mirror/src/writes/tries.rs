//! A write takes effect once, however often it is tried.
//!
//! A write that a cut interrupts is applied again, since only that makes it count as written, and
//! brings it to the disks that its reply promises. But clients may have read its first try, and
//! overwritten it. So where the volume has an earlier try, the next one writes what those blocks
//! hold now: see `edges`.
//!
//! A volume has a try if its history has that try's write number. The write's own node knows the write number if it
//! has applied the write, and otherwise finds it among the receipts in the peer's next hello.
//!
//! A history forgets. So at each meeting a try gains a *witness*: a recent write that came after it, and
//! counts as one more try. If even that is forgotten, nobody can tell, and the write fails.

use twinvol_history::{History, Tip, WriteNumber};

use crate::meeting::Met;
use crate::verdict::Verdict;
use crate::versions::Versions;

/// The oldest are in the most volumes, and the newest are the last to be forgotten.
const KEPT_AT_EACH_END: usize = 16;

#[derive(Default)]
pub(super) struct Tries {
    /// Those that are known to have been applied.
    write_numbers: Tip,
    /// Those that the serving volume lacks. The other volume may serve again, unless it has switched by then.
    aside: Tip,
    /// The last one's id, until the peer's receipts have been read.
    id: Option<u64>,
    /// Its write number, if this node has applied it.
    write_number: Option<WriteNumber>,
}

impl Tries {
    /// Of a forwarded write.
    pub(super) fn of(write_numbers: Tip) -> Tries {
        Tries { write_numbers, ..Tries::default() }
    }

    /// It is on its way to the peer.
    pub(super) fn sent(&mut self, id: u64) {
        (self.id, self.write_number) = (Some(id), None);
    }

    pub(super) fn id(&self) -> Option<u64> {
        self.id
    }

    pub(super) fn applied(&mut self, write_number: Option<WriteNumber>) {
        self.write_number = write_number;
    }

    pub(super) fn write_numbers(&self) -> &Tip {
        &self.write_numbers
    }

    fn all(&self) -> impl Iterator<Item = WriteNumber> + '_ {
        self.write_numbers.write_numbers().chain(self.write_number)
    }

    pub(super) fn has_taken_effect(&self, versions: &Versions) -> bool {
        self.all().any(|write_number| versions.history().has(versions.tip(), write_number))
    }

    /// To apply it could undo a newer write, and to leave it out could lose it.
    pub(super) fn is_beyond_proof(&self, history: &History, volume: &Tip) -> bool {
        self.all().any(|it| may_have(history, volume, it))
            && !self.all().any(|it| history.has(volume, it))
    }

    /// A session begins. Only the tries count that are in the volume which serves from now on.
    pub(super) fn settle(&mut self, versions: &Versions, met: &Met) {
        // No volume serves both nodes, and the one that has a try may yet come back.
        if let Verdict::Apart(_) | Verdict::Refuse(_) = met.verdict {
            return;
        }
        let has = |tip, write_number| versions.history().has(tip, write_number);
        let receipt = self.id.take().and_then(|id| met.receipts.get(&id).copied());
        // If the peer has the write number and no receipt, one machine was restored together with its memory,
        // and has given that number to two writes.
        let is_ours_alone = |&write_number: &WriteNumber| {
            !met.peers_replica.iter().chain([&met.peers_tip]).any(|tip| has(tip, write_number))
        };
        let last = receipt.or(self.write_number.take().filter(is_ours_alone));
        let serves =
            if let Verdict::Follow(_) = met.verdict { &met.peers_tip } else { versions.tip() };
        let all = Vec::from_iter(self.write_numbers.write_numbers().chain(last));
        let (back, aside): (Vec<_>, Vec<_>) =
            self.aside.write_numbers().chain(all.iter().copied()).partition(|&it| has(serves, it));
        // In a merge they may give way, and yet stay in its history.
        let kept = if let Verdict::Diverged(_) = met.verdict { 0 } else { KEPT_AT_EACH_END };
        self.aside = aside.into_iter().take(kept).collect();
        self.write_numbers = all.into_iter().chain(back).collect();
        self.carry_over(versions.history(), serves);
    }

    /// Keeps the tries that `volume` may have, and adds a witness of those that it is known to have.
    fn carry_over(&mut self, history: &History, volume: &Tip) {
        let tries = self.write_numbers.write_numbers();
        let mut kept = Vec::from_iter(tries.filter(|&it| may_have(history, volume, it)));
        // In a try's own generation, it would take that one's place.
        let is_witness = |later: &WriteNumber| {
            kept.iter().all(|it| it.generation != later.generation)
                && kept.iter().any(|&it| history.has(&Tip::from_iter([*later]), it))
        };
        kept.extend(volume.write_numbers().rfind(is_witness));
        if kept.len() > 2 * KEPT_AT_EACH_END {
            kept.drain(KEPT_AT_EACH_END..kept.len() - KEPT_AT_EACH_END);
        }
        self.write_numbers = kept.into_iter().collect();
    }
}

fn may_have(history: &History, volume: &Tip, write: WriteNumber) -> bool {
    history.surely_lacked(volume, &Tip::from_iter([write])).is_none()
}

#[cfg(test)]
mod tests {
    use twinvol_history::{Generation, GenerationId};

    use super::*;

    /// A write in a new generation after `parents`, in a history that has room for four.
    fn write_after(history: &mut History, parents: &Tip) -> Tip {
        let id = GenerationId { depth: history.next_depth(), random: 0 };
        let (parents, node, writer) = (parents.clone(), None, None);
        history.insert(&Generation { id, parents, node, writer, began_unix_seconds: 0 });
        history.trim(4, &Tip::default());
        Tip::from_iter([WriteNumber { generation: id, count: 1 }])
    }

    #[test]
    fn a_try_that_the_history_has_forgotten_is_not_taken_for_one_that_was_lost() {
        let mut history = History::default();
        let mut volume = write_after(&mut history, &Tip::default());
        let [mut met, mut unmet] = [(); 2].map(|()| Tries::of(volume.clone()));
        for _ in 0..100 {
            volume = write_after(&mut history, &volume);
            met.carry_over(&history, &volume);
        }
        unmet.carry_over(&history, &volume);
        assert!(met.all().any(|it| history.has(&volume, it)));
        assert!(!met.is_beyond_proof(&history, &volume));
        assert!(unmet.is_beyond_proof(&history, &volume));
    }

    #[test]
    fn a_try_that_the_volume_lacks_is_forgotten() {
        let mut history = History::default();
        let base = write_after(&mut history, &Tip::default());
        let mut tries = Tries::of(write_after(&mut history, &base));
        let volume = write_after(&mut history, &base);
        assert!(!tries.is_beyond_proof(&history, &volume));
        tries.carry_over(&history, &volume);
        assert!(tries.write_numbers().is_empty());
    }
}
