//! The sizes that the volume has had. `growing` changes them.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use twinvol_store::{BLOCK_BYTES, MAX_VOLUME_BYTES, offset_of};

use super::catalogue::{Catalogue, fingerprint};
use crate::api::CopyId;

/// What is remembered of the sizes that the volume has had. It is empty until that has grown.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub(crate) struct Sizes {
    /// A new disk that was made for this size, or a later one, is no stranger.
    #[n(0)]
    pub(crate) first_blocks: Option<u32>,
    /// Of the copies that are older than a growth, by [`fingerprint`].
    #[n(1)]
    pub(crate) copies: BTreeMap<u64, u32>,
}

/// `None` if no volume can have that size.
pub(crate) fn blocks_in(size_bytes: u64) -> Option<u32> {
    let blocks = u32::try_from(size_bytes / BLOCK_BYTES as u64).ok();
    blocks.filter(|&it| offset_of(it) == size_bytes && size_bytes <= MAX_VOLUME_BYTES)
}

impl Sizes {
    /// In bytes. A replica is as large as the volume, and a base as its copy.
    pub(super) fn of_copy(&self, catalogue: &Catalogue, id: CopyId, volume_blocks: u32) -> u64 {
        let find = |_| catalogue.get(id).or_else(|| catalogue.copies_of_base(id).next());
        let copy = self.first_blocks.and_then(find);
        let own = copy.and_then(|it| self.copies.get(&fingerprint(&it.listing)));
        offset_of(own.map_or(volume_blocks, |&it| it.min(volume_blocks)))
    }
}
