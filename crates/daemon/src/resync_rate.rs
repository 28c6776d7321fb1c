//! How fast the remainder of a resync shrinks, smoothed over a few seconds, for `twinvol status`.

use std::time::Duration;

use twinvol_host::units;

#[derive(Default)]
pub(super) struct ResyncRate {
    /// The previous sample: when, and how many blocks remained.
    last: Option<(Duration, u64)>,
    pub(super) bytes_per_second: Option<u64>,
}

impl ResyncRate {
    /// `remaining_blocks` is `None` while there is no resync.
    pub(super) fn sample(&mut self, now: Duration, remaining_blocks: Option<u64>) {
        let rate = self.last.zip(remaining_blocks).map(|((then, before), remaining)| {
            let millis = u64::try_from((now - then).as_millis()).unwrap_or(u64::MAX);
            let rate = units::block_bytes(before.saturating_sub(remaining)) * 1000 / millis.max(1);
            rate.midpoint(self.bytes_per_second.unwrap_or(rate))
        });
        self.bytes_per_second = rate;
        self.last = remaining_blocks.map(|remaining| (now, remaining));
    }
}
