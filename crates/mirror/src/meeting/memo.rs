//! What a node knows to have been acknowledged, and to have been lost.

use minicbor::{Decode, Encode};
use twinvol_history::Tip;

use crate::versions::{Extent, Versions};
use crate::wire::twins::Losses;

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct MemoPart {
    #[n(0)]
    pub(super) number: u64,
    #[n(1)]
    pub(super) watermark: Tip,
    /// Its volume has that, even if no history can show it any more.
    #[n(2)]
    pub(super) has_watermark: bool,
    #[n(3)]
    pub(super) one_disk_blocks: u64,
    /// A version, an earlier one, and in at most how many blocks they differ. Last, whether that count is unbroken.
    #[n(4)]
    pub(super) extent: (Tip, Tip, u64, bool),
    /// When its volume last had every acknowledged write.
    #[n(5)]
    pub(super) level_unix_seconds: Option<u64>,
    /// No write that its memo names, and its volume lacks, is older. 0 if nothing shows their age.
    #[n(6)]
    pub(super) missed_since: Option<u64>,
    /// The volume that its memo tells of has been level, and has run on without a resync, since it had this.
    #[n(7)]
    pub(super) unbroken_from: Tip,
    /// The watermark that an `accept` has replaced, and the receiver's `number` at their last meeting before that.
    #[n(8)]
    pub(super) replaced: (Tip, u64),
    /// What it knows the other volume to have had. A volume that lacks it has gone back.
    #[n(9)]
    pub(super) has_seen: Tip,
    /// Acknowledged writes that it misses, or has reported as lost.
    #[n(10)]
    pub(super) misses: Tip,
    #[n(11)]
    pub(super) losses: Losses,
    /// What it has sent to the receiver's replica, beyond its watermark.
    #[n(12)]
    #[cbor(default)]
    pub(super) sent: Tip,
    /// Mirrored writes that it had at a crash, and may have acknowledged.
    #[n(13)]
    #[cbor(default)]
    pub(super) unsure: Tip,
    /// It has started or stood still since the two were last level.
    #[n(14)]
    #[cbor(default)]
    pub(super) was_down: bool,
    // Tag 15 let the peer's memo trail. A build that has that mode keeps an exact memo without it.
}

impl MemoPart {
    pub(super) fn new(versions: &Versions) -> MemoPart {
        let extent = versions.memo().extent();
        MemoPart {
            number: versions.memo().memo_number(),
            watermark: versions.watermark(),
            has_watermark: !versions.is_outdated(),
            one_disk_blocks: versions.memo().one_disk_blocks(),
            extent: (extent.tip.clone(), extent.base.clone(), extent.blocks, extent.is_unbroken),
            level_unix_seconds: versions.ledger().level_unix_seconds,
            missed_since: versions.memo().missed_since(),
            unbroken_from: versions.memo().unbroken_from().clone(),
            replaced: (
                versions.memo().replaced_watermark().0.clone(),
                versions.memo().replaced_watermark().1,
            ),
            has_seen: versions.seen_on_peer().clone(),
            misses: versions.memo().missed_writes(),
            losses: versions.memo().loss_news().into(),
            sent: versions.memo().sent().clone(),
            unsure: versions.memo().unsure().clone(),
            was_down: false,
        }
    }

    /// Its watermark depends on the other's hello, so it will meet again.
    pub(super) fn is_unsure(&self) -> bool {
        !self.has_watermark && !self.unsure.is_empty()
    }

    pub(super) fn extent(&self) -> Extent {
        let (tip, base, blocks, is_unbroken) = self.extent.clone();
        Extent { tip, base, blocks, is_unbroken }
    }
}
