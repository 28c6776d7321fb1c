//! Whether the link is narrow: it takes long over a block, and much less over a few bytes.
//!
//! A write's wait alone cannot tell that. Thirty milliseconds may as well be a distant link, a slow
//! disk or a busy machine. So a node sends a probe right behind its blocks, and then a bare one. No
//! disk has a part in either, and distance and load delay both alike.
//!
//! Their times are added up, since a link that drops what is too much is quick for most blocks, and
//! then stands still.

use std::time::Duration;

use crate::BLOCK_BYTES;
use crate::api::{Lane, LinkLoss};
use crate::out::Out;
use crate::wire::ProbeMessage;

/// A link that takes 10 ms for a block. One that carries more than this is not probed at all.
const NARROW_BYTES_PER_SECOND: f64 = 400e3;
/// Each span of this length is judged by itself, if it has enough probes.
const SPAN: Duration = Duration::from_secs(1);
const FEWEST_PROBES: u32 = 4;
/// Each narrow span counts one up and each other one down, so chance does not get this far.
const NARROW_SPANS: u32 = 3;
const MOST_SPANS: u32 = NARROW_SPANS + 1;

#[derive(Default)]
pub(super) struct Width {
    /// It outlives a link, so that a new try need not find the same out again.
    narrow_spans: u32,
    /// Until then the peer's word holds that the way here is narrow.
    told_until: Duration,
    span: Span,
    is_probing: bool,
    probe: Option<Probe>,
    /// What had been sent among the writes at the last look.
    write_bytes: u64,
}

#[derive(Default)]
struct Span {
    began: Duration,
    /// What the link had carried by then, both ways.
    carried_before: u64,
    turns_with_blocks: u32,
    /// Of the pairs of probes that have come back.
    pairs: u32,
    bytes: u64,
    loaded: Duration,
    bare: Duration,
}

struct Probe {
    sent: Duration,
    /// What went just ahead of the first of the pair, and how long that took, once it is back.
    bytes: u64,
    loaded: Option<Duration>,
}

fn narrow_time(bytes: u64) -> Duration {
    Duration::from_secs_f64(bytes as f64 / NARROW_BYTES_PER_SECOND)
}

impl Span {
    /// Blocks were on their way for much of the time, and for longer than distance or load explain.
    fn is_narrow(&self, length: Duration) -> bool {
        self.pairs >= FEWEST_PROBES
            && self.loaded * 3 >= length
            && self.loaded * 2 >= self.bare * 3
            && self.loaded >= self.bare + narrow_time(self.bytes)
    }
}

impl Width {
    pub(super) fn is_narrow(&self, now: Duration) -> bool {
        self.narrow_spans >= NARROW_SPANS || now < self.told_until
    }

    pub(super) fn link_up(&mut self, now: Duration) {
        let span = Span { began: now, ..Span::default() };
        *self = Width {
            narrow_spans: self.narrow_spans,
            is_probing: self.is_narrow(now),
            span,
            ..Width::default()
        };
    }

    pub(super) fn receive(&mut self, out: &mut Out, message: ProbeMessage) -> Result<(), LinkLoss> {
        if let ProbeMessage::Ask { is_narrow } = message {
            self.told_until = if is_narrow { out.now + SPAN } else { Duration::ZERO };
            out.send(Lane::Control, ProbeMessage::Answer);
            return Ok(());
        }
        let probe = self.probe.take().ok_or(LinkLoss::BadMessage)?;
        let took = out.now.saturating_sub(probe.sent);
        match probe.loaded {
            None => self.send(out, probe.bytes, Some(took)),
            Some(loaded) => {
                self.span.pairs += 1;
                self.span.bytes += probe.bytes;
                self.span.loaded += loaded;
                self.span.bare += took;
            }
        }
        Ok(())
    }

    fn send(&mut self, out: &mut Out, bytes: u64, loaded: Option<Duration>) {
        self.probe = Some(Probe { sent: out.now, bytes, loaded });
        out.send(Lane::Writes, ProbeMessage::Ask { is_narrow: self.narrow_spans >= NARROW_SPANS });
    }

    /// In a session, once the turn's writes have been sent.
    pub(super) fn end_turn(&mut self, out: &mut Out) {
        let length = out.now.saturating_sub(self.span.began);
        if length >= SPAN {
            let carried_before = out.sent_bytes + out.received_bytes;
            let next = Span { began: out.now, carried_before, ..Span::default() };
            let span = std::mem::replace(&mut self.span, next);
            let carries_little = narrow_time(carried_before - span.carried_before) < length;
            self.is_probing = carries_little && span.turns_with_blocks >= FEWEST_PROBES;
            self.narrow_spans = match carries_little && span.is_narrow(length) {
                true => MOST_SPANS.min(self.narrow_spans + 1),
                false => self.narrow_spans.saturating_sub(1),
            };
        }
        let bytes = out.write_bytes - std::mem::replace(&mut self.write_bytes, out.write_bytes);
        if bytes >= BLOCK_BYTES as u64 {
            self.span.turns_with_blocks += 1;
            if self.is_probing && self.probe.is_none() {
                self.send(out, bytes, None);
            }
        }
    }
}
