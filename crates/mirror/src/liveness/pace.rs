//! The *fair rate*: the speed at which a queue of writes must move to be no fault.
//!
//! It is a little under what the clients have just been writing, but no more than the pair has been
//! seen to mirror. So a link that was always modest is fair however long its queue, and one that has
//! become too narrow for the load is not.

use std::time::Duration;

const SPAN: Duration = Duration::from_millis(500);
/// A sound link that is full carries a little more than this part of its usual rate.
const FAIR_PART: f64 = 7.0 / 8.0;
/// This carries a depot's peak. So a gigabit is fair, even in place of ten.
const AMPLE_BYTES_PER_SECOND: f64 = (64 << 20) as f64;

/// All rates are in bytes a second.
#[derive(Default)]
pub(super) struct Pace {
    span: Span,
    /// Of the last two spans, since a fault spoils the one in which it begins.
    recent: [f64; 2],
    best_mirrored: f64,
}

#[derive(Default)]
struct Span {
    began: Duration,
    bytes: u64,
    /// The most that was answered at once. It may have been on its way since before the span.
    largest: u64,
    was_alone: bool,
}

impl Pace {
    /// Writes of so many bytes have just been answered.
    pub(super) fn note(&mut self, now: Duration, bytes: u64, is_mirroring: bool) {
        if now >= self.span.began + SPAN {
            let span = std::mem::replace(&mut self.span, Span { began: now, ..Span::default() });
            let rate = (span.bytes - span.largest) as f64 / (now - span.began).as_secs_f64();
            self.recent = [self.recent[1], rate];
            if !span.was_alone {
                self.best_mirrored = self.best_mirrored.max(rate);
            }
        }
        self.span.bytes += bytes;
        self.span.largest = self.span.largest.max(bytes);
        self.span.was_alone |= !is_mirroring;
    }

    pub(super) fn fair_rate(&self) -> f64 {
        let load = self.recent[0].max(self.recent[1]);
        (load.min(self.best_mirrored) * FAIR_PART).min(AMPLE_BYTES_PER_SECOND)
    }
}
