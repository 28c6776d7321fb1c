//! How far the write path has come, for a driver that traces it. No decision depends on any of this.

use super::event::RequestId;

/// Commits count from the store's opening, and writes by their place in the present feed.
#[derive(Clone, Copy, Debug, Default)]
pub struct Levels {
    /// The commit that has all that is logged, the last that has gone to the disk, and the last that is durable.
    pub logged: u64,
    pub closed: u64,
    pub durable: u64,
    pub outbound: FeedLevels,
    pub inbound: FeedLevels,
    /// The inbound feed's messages that wait for room in the store.
    pub waiting: u64,
    /// Blocks that the replica has yet to fetch.
    pub missing: u64,
}

/// One end of a feed.
#[derive(Clone, Copy, Debug, Default)]
pub struct FeedLevels {
    /// The writes that the leader has sent, or that the follower has logged.
    pub passed: u64,
    /// Those that this node can confirm.
    pub confirmed: u64,
    /// What the peer has said of its disk, and has confirmed.
    pub peer_durable: u64,
    pub peer_confirmed: u64,
}

/// A client's write that has been logged.
#[derive(Clone, Copy, Debug)]
pub struct Placed {
    pub id: RequestId,
    pub commit: u64,
    /// In its feed, or zero.
    pub place: u64,
    pub was_forwarded: bool,
}
