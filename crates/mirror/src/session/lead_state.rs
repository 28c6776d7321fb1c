//! How far [a change of the lead](super::lead) has come.

use std::time::Duration;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Stage {
    #[default]
    Steady,
    /// On the follower: new writes wait until those that are under way have ended.
    Draining,
    Asking,
    /// On the leader, until its turn has finished with the writes.
    Asked,
    /// On the former leader.
    Yielded,
}

#[derive(Default)]
pub(super) struct Lead {
    pub(super) stage: Stage,
    /// On a level follower: when its clients began to write with none of the leader's between, and how often.
    pub(super) streak: Option<(Duration, u64)>,
    pub(super) has_changed: bool,
}

impl Lead {
    /// A level feed has brought a write.
    pub(super) fn followed(&mut self, now: Duration, is_ours: bool) {
        let (since, writes) = self.streak.unwrap_or((now, 0));
        self.streak = is_ours.then_some((since, writes + 1));
    }

    pub(super) fn holds_writes(&self) -> bool {
        self.stage == Stage::Draining || self.is_changing()
    }

    pub(super) fn is_changing(&self) -> bool {
        matches!(self.stage, Stage::Asking | Stage::Yielded)
    }
}
