//! The writes that a node has in doubt. The receiver's later discards must outlast them.

use minicbor::{Decode, Encode};
use twinvol_history::Tip;
use twinvol_store::BlockSet;

use crate::api::LinkLoss;
use crate::hold::Hold;
use crate::versions::{MAX_DOUBT, Versions};
use crate::wire::require;

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct UnansweredPart {
    #[n(0)]
    writes: Tip,
    /// Their blocks, but for those that the sender has written since.
    #[n(1)]
    ranges: Vec<(u32, u32)>,
}

impl UnansweredPart {
    pub(super) fn new(versions: &Versions) -> Option<UnansweredPart> {
        let mut blocks = BlockSet::new();
        versions.unanswered().for_each(|it| blocks.insert_range(it.blocks.clone()));
        let blocks = blocks.without(versions.changed());
        (!blocks.is_empty()).then(|| UnansweredPart {
            writes: versions.unanswered().map(|it| it.write_number).collect(),
            ranges: blocks.ranges().take(MAX_DOUBT).map(|it| (it.start, it.end)).collect(),
        })
    }

    /// True if this node has written after all, so that its hello no longer holds.
    pub(super) fn hear(
        part: Option<&Self>,
        versions: &mut Versions,
        hold: &mut Hold,
    ) -> Result<bool, LinkLoss> {
        let lacked = part.filter(|it| !versions.history().contains(versions.tip(), &it.writes));
        let mut blocks = BlockSet::new();
        for &(start, end) in lacked.iter().flat_map(|it| &it.ranges).take(MAX_DOUBT) {
            require(start < end && end <= versions.volume_blocks())?;
            blocks.insert_range(start..end);
        }
        let Some(write_number) = versions.outrank_unanswered(blocks) else { return Ok(false) };
        hold.own_up_to(&Tip::from_iter([write_number]));
        hold.save_cache(versions);
        Ok(true)
    }
}
