//! What a node tells its peer of its bases.

use minicbor::{Decode, Encode};
use twinvol_history::Tip;

use crate::api::CopyId;

/// It is sent whenever it changes. A node that has none at the meeting sends nothing.
#[derive(Clone, Debug, Default, PartialEq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct BaseList {
    #[n(0)]
    pub(crate) bases: Vec<ListedBase>,
}

#[derive(Clone, Debug, PartialEq, Encode, Decode)]
#[cbor(map)]
pub(crate) struct ListedBase {
    #[n(0)]
    pub(crate) id: CopyId,
    #[n(1)]
    pub(crate) tip: Tip,
    /// The fingerprints of the copies whose base it is.
    #[n(2)]
    pub(crate) copies: Vec<u64>,
    /// The sender has all of it.
    #[n(3)]
    pub(crate) is_whole: bool,
    /// It does not, and would fetch it.
    #[n(4)]
    pub(crate) is_wanted: bool,
}
