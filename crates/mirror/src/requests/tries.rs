//! A write takes effect once, however often it is tried.
//!
//! A write that a cut interrupts is applied again, since only that makes it count as written, and
//! brings it to the disks that its reply promises. But clients may have read its first try, and
//! overwritten it. So where the volume has an earlier try, the next one writes what those blocks
//! hold now: see `edges`.
//!
//! A volume has a try if its history has that try's stamp. The write's own node knows the stamp if it
//! has applied the write, and otherwise finds it among the receipts in the peer's next hello.

use twinvol_history::{Stamp, Tip};

use crate::meeting::Met;
use crate::verdict::Verdict;
use crate::versions::Versions;

/// No write is awaited through nearly so many cuts.
const MAX_TRIES: usize = 32;

#[derive(Default)]
pub(super) struct Tries {
    /// Those that are known to have been applied.
    stamps: Tip,
    /// The last one's id, until the peer's receipts have been read.
    id: Option<u64>,
    /// Its stamp, if this node has applied it.
    stamp: Option<Stamp>,
}

impl Tries {
    /// Of a forwarded write.
    pub(super) fn of(stamps: Tip) -> Tries {
        Tries { stamps, ..Tries::default() }
    }

    /// It is on its way to the peer.
    pub(super) fn sent(&mut self, id: u64) {
        (self.id, self.stamp) = (Some(id), None);
    }

    pub(super) fn id(&self) -> Option<u64> {
        self.id
    }

    pub(super) fn applied(&mut self, stamp: Option<Stamp>) {
        self.stamp = stamp;
    }

    pub(super) fn stamps(&self) -> &Tip {
        &self.stamps
    }

    pub(super) fn has_taken_effect(&self, versions: &Versions) -> bool {
        let mut stamps = self.stamps.stamps().chain(self.stamp);
        stamps.any(|stamp| versions.history().has(versions.tip(), stamp))
    }

    /// A session begins. Only the tries count that are in the volume which serves from now on. Another
    /// volume's may give way to that one's blocks, and yet stay in its history.
    pub(super) fn settle(&mut self, versions: &Versions, met: &Met) {
        // No volume serves both nodes, and the one that has a try may yet come back.
        if let Verdict::Apart(_) | Verdict::Refuse(_) = met.verdict {
            return;
        }
        let has = |tip, stamp| versions.history().has(tip, stamp);
        let receipt = self.id.take().and_then(|id| met.receipts.get(&id).copied());
        // If the peer has the stamp and no receipt, one machine was restored together with its memory,
        // and has given that number to two writes.
        let is_ours_alone = |&stamp: &Stamp| {
            !met.peers_replica.iter().chain([&met.peers_tip]).any(|tip| has(tip, stamp))
        };
        let last = receipt.or(self.stamp.take().filter(is_ours_alone));
        let serves =
            if let Verdict::Follow(_) = met.verdict { &met.peers_tip } else { versions.tip() };
        let stamps = self.stamps.stamps().chain(last).filter(|&stamp| has(serves, stamp));
        self.stamps = stamps.take(MAX_TRIES).collect();
    }
}
