//! How long a write may take beside a resync, before it counts as *late*.

use std::time::Duration;

/// From the start of its mirroring until both disks have it. The memo and the sockets come on top, and a
/// client should see no more than 5 ms.
const GOAL: Duration = Duration::from_millis(3);
/// The usual is estimated by nudging it up by this part, and down by a 19th of that.
const NUDGE: u32 = 8;
const ONE_IN: u32 = 20;
/// The median is nudged by this part either way.
const MEDIANS_NUDGE: u32 = 16;

/// It outlives a link. Where the disks or the link miss the goal by themselves, a resync may add a quarter.
#[derive(Default)]
pub(crate) struct Bound {
    /// What the slowest write exceeds in one epoch of [`ONE_IN`], with next to no resync.
    usual: Option<Duration>,
    /// What it exceeds in every other epoch, whatever the resync does.
    median: Option<Duration>,
}

impl Bound {
    /// Takes an epoch's slowest write. `is_undisturbed`: there was next to no resync.
    pub(super) fn learn(&mut self, slowest: Duration, is_undisturbed: bool) {
        if is_undisturbed {
            let usual = self.usual.get_or_insert(slowest);
            match slowest > *usual {
                true => *usual += (*usual / NUDGE).max((slowest - *usual).min(GOAL) / NUDGE),
                false => *usual -= *usual / (NUDGE * (ONE_IN - 1)),
            }
        }
        let median = self.median.get_or_insert(slowest);
        match slowest > *median {
            true => *median += (*median).max(GOAL) / MEDIANS_NUDGE,
            false => *median -= *median / MEDIANS_NUDGE,
        }
        // A stall raises the usual. The resync would then keep the writes that slow, and never learn better.
        self.usual = self.usual.min(Some(*median * 4 / 3));
    }

    pub(super) fn get(&self) -> Duration {
        GOAL.max(self.usual.unwrap_or_default() * 5 / 4)
    }
}
