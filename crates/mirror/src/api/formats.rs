//! What a release can read of a node's directory.

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

/// The newest of each kind. A node stores nothing newer than its peer reads too, so that it can go back
/// to the peer's release.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
#[cbor(map)]
pub struct Formats {
    #[n(0)]
    pub store: u32,
    #[n(1)]
    pub memo: u8,
}

impl Formats {
    pub const OURS: Formats = Formats { store: twinvol_store::FORMAT, memo: twinvol_memo::FORMAT };

    pub(crate) fn shared_with(self, other: Formats) -> Formats {
        Formats { store: self.store.min(other.store), memo: self.memo.min(other.memo) }
    }
}
