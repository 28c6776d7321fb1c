//! Places in a feed, and how far the peer has come.

use serde::{Deserialize, Serialize};

/// The place after so many writes of one feed. It also names the last of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FeedPlace(pub(crate) u64);

impl FeedPlace {
    pub(crate) const START: FeedPlace = FeedPlace(0);

    /// Moves past one more write, and returns its place.
    pub(crate) fn advance(&mut self) -> FeedPlace {
        self.0 += 1;
        *self
    }

    pub(crate) fn writes_since(self, earlier: FeedPlace) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// How far the peer has come with a feed's writes.
#[derive(Clone, Copy, Default)]
pub(crate) struct OnPeer {
    /// Its disk has them.
    pub(crate) durable: FeedPlace,
    /// Its memo does too, or is late.
    pub(crate) confirmed: FeedPlace,
}
