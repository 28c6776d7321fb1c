//! Whether the writes keep waiting for the peer for longer than is fair.
//!
//! This is only reported. Leaving a peer by mistake can diverge the pair, so `patience` wants much
//! proof and accepts many excuses. A warning costs nothing, and so it comes within seconds.

use std::time::Duration;

use crate::writes::Progress;

/// The writes are watched for this long, and then until one is answered. So one stall is one span.
const SPAN: Duration = Duration::from_secs(1);
/// A span is bad if they wait for this part of it more than is fair.
const BAD_PART: u32 = 3;
/// The peer lags once so many bad spans have ended within this time, until none has for as long.
const BAD_SPANS: usize = 3;
const WITHIN: Duration = Duration::from_secs(7);
/// Not every lost packet is seen as a stall, so one is held against the link for this much longer.
const STALL_COUNTS_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Lag {
    span: Span,
    /// Until when each of the latest bad spans counts, the oldest first. They outlive a link.
    count_until: [Duration; BAD_SPANS],
    lasts_until: Duration,
    stalls_until: Duration,
}

#[derive(Default)]
struct Span {
    length: Duration,
    waited: Duration,
    allowed: Duration,
    waited_since_answer: Duration,
}

/// What has happened since the last look.
pub(super) struct Look {
    pub(super) elapsed: Duration,
    /// For how much of that a write waited for the peer.
    pub(super) waited: Duration,
    /// What a fair link needs for this node's bytes, and the waits for clients.
    pub(super) excused: Duration,
    /// What a fair peer may add to the writes that were answered.
    pub(super) earned: Duration,
    pub(super) link_stalls: bool,
    /// TCP may repair each loss within the fair delay, but a failing fibre is worth a warning all the same.
    pub(super) link_is_lossy: bool,
}

impl Lag {
    pub(super) fn lasts(&self, now: Duration) -> bool {
        now < self.lasts_until
    }

    /// The span so far says nothing about the peer.
    pub(super) fn start_afresh(&mut self) {
        self.span = Span::default();
    }

    pub(super) fn note(&mut self, now: Duration, look: &Look, writes: Progress) {
        if look.link_stalls {
            self.stalls_until = now + STALL_COUNTS_FOR;
        }
        let span = &mut self.span;
        span.length += look.elapsed;
        span.waited += look.waited;
        span.waited_since_answer += look.waited;
        span.allowed += look.excused;
        if writes.answered > 0 {
            let needed = std::mem::take(&mut span.waited_since_answer);
            // The quick writes must not pay for the lost packets.
            span.allowed +=
                if now < self.stalls_until { look.earned.min(needed) } else { look.earned };
        }
        if span.length >= SPAN && (writes.answered > 0 || writes.waiting.is_none()) {
            let Span { length, waited, allowed, .. } = std::mem::take(span);
            if waited >= allowed + length / BAD_PART || look.link_is_lossy {
                self.count_until[0] = now + WITHIN;
                self.count_until.rotate_left(1);
                if now < self.count_until[0] || self.lasts(now) {
                    self.lasts_until = now + WITHIN;
                }
            }
        }
    }
}
