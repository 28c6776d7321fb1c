//! The rate of a link so narrow that a write would wait long behind one batch of the resync.
//!
//! It is measured while a backlog drains in many small steps. A peer that stalls takes a burst and then nothing.

use std::time::Duration;

use twinvol_store::BLOCK_BYTES;

use super::patience::FAIR_BYTES_PER_SECOND;
use crate::out::Out;

/// A backlog shows the rate once it has drained for this long, beyond so many round trips and in so many steps.
const LEAST_RUN: (Duration, u32) = (Duration::from_millis(40), 4);
/// After a longer pause it is not the link's width that holds the bytes back.
const LONGEST_STEP: Duration = Duration::from_millis(60);
/// The link may have widened, so the rate is raised by what the resync has moved since, spread over this time.
/// If it has not, the next backlog shows that. Time alone shows nothing, since a rest sends no batches.
const PROBE_TIME: Duration = Duration::from_secs(3);
/// A batch may take so long on the link.
const BATCH_TIME: Duration = Duration::from_millis(10);
/// Beyond those that the distance needs. More would only queue ahead of the next write.
const MOST_BATCHES: u128 = 4;

#[derive(Clone, Copy, Default)]
pub(crate) struct Narrow {
    run: Option<Run>,
    /// In bytes a second, and how many had been [`moved`] by then.
    measured: Option<(f64, u64)>,
    round_trip: Duration,
}

#[derive(Clone, Copy)]
struct Run {
    began: Duration,
    last_step: Duration,
    bytes: u64,
    steps: u32,
}

fn moved(out: &Out) -> u64 {
    let it = &out.counters;
    it.resync_bytes_sent_total + it.resync_bytes_received_total + it.copy_bytes_sent_total
}

impl Narrow {
    /// All has arrived, or nobody has looked for a while.
    pub(super) fn end_run(&mut self) {
        self.run = None;
    }

    /// So many more bytes of a backlog have arrived.
    pub(super) fn note(&mut self, out: &Out, bytes: u64, round_trip: Duration) {
        let now = out.now;
        if bytes == 0 {
            return;
        }
        let Some(run) = self.run.as_mut().filter(|it| now <= it.last_step + LONGEST_STEP) else {
            return self.run = Some(Run { began: now, last_step: now, bytes: 0, steps: 0 });
        };
        (run.last_step, run.bytes, run.steps) = (now, run.bytes + bytes, run.steps + 1);
        let length = now - run.began;
        if run.steps >= LEAST_RUN.1 && length >= LEAST_RUN.0 + round_trip * LEAST_RUN.1 {
            self.measured = Some((run.bytes as f64 / length.as_secs_f64(), moved(out)));
            self.round_trip = round_trip;
        }
    }

    /// In bytes a second. `None` if the link is fair, as far as is known.
    fn rate(&self, out: &Out) -> Option<f64> {
        let (rate, before) = self.measured?;
        let rate = rate + moved(out).saturating_sub(before) as f64 / PROBE_TIME.as_secs_f64();
        (rate < FAIR_BYTES_PER_SECOND).then_some(rate)
    }

    pub(crate) fn is_filled_by(&self, batches: usize, out: &Out) -> bool {
        let on_the_way = self.round_trip.as_micros() / BATCH_TIME.as_micros();
        batches as u128 >= MOST_BATCHES + on_the_way && self.rate(out).is_some()
    }

    pub(crate) fn most_blocks_in_batch(&self, out: &Out) -> Option<usize> {
        let block_time = Duration::from_secs_f64(BLOCK_BYTES as f64 / self.rate(out)?);
        usize::try_from((BATCH_TIME.as_micros() / block_time.as_micros()).max(1)).ok()
    }
}
