//! The holes that a node has discarded alone. The receiver's late writes must not land there.

use minicbor::{Decode, Encode};
use twinvol_store::BlockSet;

use crate::versions::{MAX_DOUBT, Versions};

#[derive(Debug, Encode, Decode)]
#[cbor(map)]
pub(super) struct SparedPart {
    #[n(0)]
    ranges: Vec<(u32, u32)>,
}

impl SparedPart {
    pub(super) fn new(versions: &Versions) -> Option<SparedPart> {
        let blocks = versions.spared_since_level();
        let ranges = Vec::from_iter(blocks.ranges().map(|it| (it.start, it.end)));
        (!ranges.is_empty()).then_some(SparedPart { ranges })
    }

    pub(super) fn blocks(&self, versions: &Versions) -> BlockSet {
        let (mut blocks, limit) = (BlockSet::new(), versions.volume_blocks());
        let ranges = self.ranges.iter().take(MAX_DOUBT).map(|&(start, end)| start..end.min(limit));
        ranges.filter(|it| !it.is_empty()).for_each(|it| blocks.insert_range(it));
        blocks
    }
}
