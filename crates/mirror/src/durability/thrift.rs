//! Whether carrying a commit is worth what it writes to the memo's disk.

use std::time::Duration;

use twinvol_store::{BLOCK_BYTES, Ticket};

/// Eight blocks, and their records. In a larger commit, many writes share the second sync.
const MOST_BYTES: usize = 9 * BLOCK_BYTES;
const DAY: Duration = Duration::from_secs(24 * 3600);
/// If the memo's disk takes so many times as long as the data's, the first sync hardly counts.
const MUCH_SLOWER: u32 = 5;

/// Three quarters of a day's budget come evenly, and up to a quarter can be saved up for a rush.
#[derive(Default)]
pub(super) struct Thrift {
    /// In bytes times the microseconds of a day. `None` before the first look.
    saved_up: Option<u128>,
    looked_at: Duration,
    /// A commit that is being timed, and when it went to the disk.
    timed: Option<(Ticket, Duration)>,
    commits_take: Median,
}

/// Follows the median of its samples, so that one stall does not move it.
#[derive(Clone, Copy, Default)]
pub(super) struct Median(Duration);

impl Median {
    pub(super) fn add(&mut self, sample: Duration) {
        let step = self.0 / 16 + Duration::from_micros(1);
        self.0 = match self.0 {
            Duration::ZERO => sample,
            median => sample.clamp(median.saturating_sub(step), median + step),
        };
    }
}

impl Thrift {
    /// After each poll of the store.
    pub(super) fn time_commits(&mut self, now: Duration, durable: Ticket, new: Option<Ticket>) {
        if let Some((_, since)) = self.timed.take_if(|(commit, _)| *commit <= durable) {
            self.commits_take.add(now.saturating_sub(since));
        }
        self.timed = self.timed.or(new.map(|commit| (commit, now)));
    }

    pub(super) fn for_next_disk(self) -> Thrift {
        Thrift { timed: None, commits_take: Median::default(), ..self }
    }

    /// The largest commit that may be carried now.
    pub(super) fn allowance(&mut self, now: Duration, budget: u64, saves_take: Median) -> usize {
        let time = now.saturating_sub(std::mem::replace(&mut self.looked_at, now));
        let whole = u128::from(budget) * DAY.as_micros();
        // So little at first that restarts add next to nothing.
        let saved_up = self.saved_up.unwrap_or(whole / 100);
        let saved_up = (saved_up + u128::from(budget) * time.as_micros() * 3 / 4).min(whole / 4);
        self.saved_up = Some(saved_up);
        if !self.commits_take.0.is_zero() && saves_take.0 > self.commits_take.0 * MUCH_SLOWER {
            return 0;
        }
        usize::try_from(saved_up / DAY.as_micros()).map_or(MOST_BYTES, |it| it.min(MOST_BYTES))
    }

    /// A save has so many more for what it carries.
    pub(super) fn spend(&mut self, bytes: usize) {
        self.saved_up = self.saved_up.map(|it| it.saturating_sub(bytes as u128 * DAY.as_micros()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_day_spends_more_than_the_budget_however_much_was_saved_up() {
        let (mut thrift, budget, mut spent) = (Thrift::default(), 100_000_000, 0);
        for second in 0..DAY.as_secs() {
            let now = 30 * DAY + Duration::from_secs(second);
            while thrift.allowance(now, budget, Median::default()) >= BLOCK_BYTES {
                thrift.spend(BLOCK_BYTES);
                spent += BLOCK_BYTES as u64;
            }
        }
        assert!((budget * 99 / 100..=budget).contains(&spent), "{spent}");
    }
}
