//! Whose clients write to a shared volume. It is a guess, which the two nodes need not agree on.

use std::time::Duration;

/// A till may pause for this long between two sales.
const MAY_WRITE_AGAIN_WITHIN: Duration = Duration::from_secs(60);
/// Half of the least time for which a node's clients must have been quiet.
const LATELY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Writers {
    ours_wrote_at: Option<Duration>,
    /// The peer's clients count as writing until then.
    theirs_write_until: Option<Duration>,
}

impl Writers {
    pub(crate) fn note(&mut self, now: Duration, [ours, theirs]: [bool; 2], quiet: Duration) {
        self.ours_wrote_at = ours.then_some(now).or(self.ours_wrote_at);
        self.theirs_write_until = theirs.then_some(now + quiet).or(self.theirs_write_until);
    }

    /// The history shows that this node's wrote last, perhaps before it started.
    pub(crate) fn recall_ours(&mut self) {
        self.ours_wrote_at.get_or_insert_default();
    }

    pub(crate) fn may_include_theirs(&self, now: Duration) -> bool {
        self.theirs_write_until.is_some_and(|until| now < until + MAY_WRITE_AGAIN_WITHIN)
    }

    /// If not, the peer's very next write may make it the only writer.
    pub(crate) fn ours_wrote_lately(&self, at: Duration) -> bool {
        self.ours_wrote_at.is_some_and(|wrote_at| at < wrote_at + LATELY)
    }

    /// This node's wrote last, after the peer's had been quiet. That does not lapse.
    pub(crate) fn are_only_ours(&self) -> bool {
        self.ours_wrote_at > self.theirs_write_until
    }
}
