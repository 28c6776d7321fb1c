//! An import's blocks, sent while its draft is still being filled.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use strum::{EnumCount, EnumDiscriminants};

use crate::api::DraftId;

#[derive(Debug, Serialize, Deserialize, EnumCount, EnumDiscriminants)]
pub(crate) enum AdvanceMessage {
    Blocks {
        draft: DraftId,
        first: u32,
        data: Bytes,
    },
    /// The oldest blocks that were sent are on the disk, or were left out.
    Done,
    /// The draft has been given up.
    Drop,
}
