//! A write takes effect once, however often it is tried.
//!
//! A write that a cut interrupts is applied again, since only that makes it count as written, and
//! brings it to the disks that its reply promises. But clients may have read its first try, and
//! overwritten it. So where the volume has an earlier try, the next one writes what those blocks
//! hold now: see `edges`.
//!
//! A volume has a try if its history has that try's write number. The write's own node knows the write number if it
//! has applied the write, and otherwise finds it among the receipts in the peer's next hello.

use twinvol_history::{Tip, WriteNumber};

use crate::meeting::Met;
use crate::verdict::Verdict;
use crate::versions::Versions;

/// No write is awaited through nearly so many cuts.
const MAX_TRIES: usize = 32;

#[derive(Default)]
pub(super) struct Tries {
    /// Those that are known to have been applied.
    write_numbers: Tip,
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

    pub(super) fn has_taken_effect(&self, versions: &Versions) -> bool {
        let mut write_numbers = self.write_numbers.write_numbers().chain(self.write_number);
        write_numbers.any(|write_number| versions.history().has(versions.tip(), write_number))
    }

    /// A session begins. Only the tries count that are in the volume which serves from now on. Another
    /// volume's may give way to that one's blocks, and yet stay in its history.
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
        let write_numbers = self
            .write_numbers
            .write_numbers()
            .chain(last)
            .filter(|&write_number| has(serves, write_number));
        self.write_numbers = write_numbers.take(MAX_TRIES).collect();
    }
}
