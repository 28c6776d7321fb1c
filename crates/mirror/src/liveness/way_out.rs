//! How long this node's bytes take to reach the peer, apart from the time that the peer's word of them
//! takes to come back.
//!
//! A round trip cannot tell which way its queue is, and nor can TCP. But a queue on the way in is the
//! peer's writes on a sound link, and one on the way out is a fault. So each pulse has the time by the
//! peer's clock. It was sent after all the bytes that it counts, and that relates the two clocks. Each
//! error in this makes the way out look better than it is.

use std::collections::VecDeque;
use std::time::Duration;

use super::periods::Periods;
use super::width::WIDE_BYTES;
use crate::out::Out;

const NOTE_EVERY: Duration = Duration::from_millis(10);
const MOST_NOTES: usize = 1000;
/// The peer's clock counts as this much of itself, in case it runs fast.
const SURE_PART: f64 = 0.999;
/// A writer's pauses empty the queue, so one that crawled is held against the link for this long.
const CRAWL_COUNTS_FOR: Duration = Duration::from_secs(1);

/// From the peer's latest pulse.
#[derive(Clone, Copy)]
pub(crate) struct Word {
    pub(crate) received_bytes: u64,
    /// By the peer's clock, unless its release does not say.
    pub(crate) sent_at: Option<Duration>,
}

/// Of one link.
#[derive(Default)]
pub(super) struct WayOut {
    /// All that had been sent at each of these moments. The peer has no more than at the first.
    notes: VecDeque<(Duration, u64)>,
    last: Option<Dated>,
    /// For how long the oldest byte had been on its way, when the peer last spoke.
    delay: Duration,
    crawls_until: Duration,
}

struct Dated {
    word: Word,
    /// By this node's clock, at the earliest.
    sent_at: Duration,
    heard_at: Duration,
    acknowledged_bytes: u64,
}

impl WayOut {
    /// The kernel's `acknowledged_bytes` show the progress of a long message, which the peer does not count.
    pub(super) fn look(
        &mut self,
        out: &Out,
        word: Option<Word>,
        acknowledged_bytes: u64,
        periods: Periods,
    ) {
        if self.notes.len() < MOST_NOTES
            && self.notes.back().is_none_or(|&(at, _)| out.now >= at + NOTE_EVERY)
        {
            self.notes.push_back((out.now, out.sent_bytes));
        }
        // Two pulses in quick succession show no rate.
        let is_new = |word: &Word| {
            self.last.as_ref().is_none_or(|last| word.since(last.word) >= periods.heartbeat() / 2)
        };
        let Some(word) = word.filter(is_new).filter(|it| it.sent_at.is_some()) else { return };
        let sent_at = self.date(word).min(out.now);
        let lacking = self.notes.iter().find(|&&(_, bytes)| bytes > word.received_bytes);
        self.delay = lacking.map_or(Duration::ZERO, |&(at, _)| sent_at.saturating_sub(at));

        let dated = Dated { word, sent_at, heard_at: out.now, acknowledged_bytes };
        let Some(last) = self.last.replace(dated) else { return };
        let bytes = (word.received_bytes.saturating_sub(last.word.received_bytes))
            .max(acknowledged_bytes.saturating_sub(last.acknowledged_bytes));
        let enough = WIDE_BYTES as f64 * word.since(last.word).as_secs_f64();
        if !self.is_clear(periods) && (bytes as f64) < enough {
            self.crawls_until = out.now + CRAWL_COUNTS_FOR;
        }
    }

    fn date(&mut self, word: Word) -> Duration {
        let by_last = |last: &Dated| last.sent_at + word.since(last.word).mul_f64(SURE_PART);
        let mut sent_at = self.last.as_ref().map(by_last).unwrap_or_default();
        while let Some((at, _)) = self.notes.pop_front_if(|(_, bytes)| *bytes < word.received_bytes)
        {
            sent_at = sent_at.max(at);
        }
        sent_at
    }

    /// Nothing was seen to queue on it.
    pub(super) fn is_clear(&self, periods: Periods) -> bool {
        self.last.is_some() && self.delay <= periods.heartbeat()
    }

    /// Bytes have just queued on it, while it carried no more than a narrow link.
    pub(super) fn crawls(&self, now: Duration) -> bool {
        now < self.crawls_until
    }

    /// How long the latest word may have taken to come in.
    pub(super) fn time_inwards(&self) -> Duration {
        self.last.as_ref().map_or(Duration::ZERO, |it| it.heard_at - it.sent_at)
    }
}

impl Word {
    fn since(self, earlier: Word) -> Duration {
        self.sent_at.unwrap_or_default().saturating_sub(earlier.sent_at.unwrap_or_default())
    }
}
