//! Whether the link is narrow: the writes wait because it can carry little more than they send.
//!
//! A write's wait alone cannot tell that. Thirty milliseconds may as well be a distant link, a slow
//! disk or a busy machine. Nor can the time of any one message, since a link may hold up that one, the
//! next, or one in a hundred. But no narrow link carries more than its rate in the long run.
//!
//! So a node whose writes are held up on a link that carries little makes a *trial*. It sends probes
//! with ballast, one after another, which the peer answers without its disk. Distance and load do not
//! mind ballast: the probes come back at least as often as the writes did.

use std::time::Duration;

use bytes::Bytes;

use crate::api::{Lane, LinkLoss};
use crate::out::Out;
use crate::wire::{ProbeMessage, require};

/// The writes are watched for this long, and a trial takes this long at most.
const SPAN: Duration = Duration::from_secs(1);
/// A link that carries this much in a span, either way, is not narrow. It takes 10 ms for a block.
const WIDE_BYTES: u64 = 400_000;
/// The writes are held up if they wait for this part of a span more than they should.
const HELD_UP_PART: u32 = 3;
/// A probe has this part of what the link carried in the span, so it holds nothing up for long.
const BALLAST_PART: u64 = 4;
/// A link that returns this many has carried three times what it did for the writes.
const MOST_PROBES: u64 = 12;
/// After fewer rounds of writes than this, a trial would ask no more of the link than they did.
const FEWEST_ROUNDS: u64 = BALLAST_PART;
/// So many trials must fail in a row, since a stall can make one fail.
const NARROW_TRIALS: u32 = 2;
const MOST_TRIALS: u32 = NARROW_TRIALS + 2;
/// A link that has passed a trial is left alone for so long.
const RESPITE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Width {
    /// It outlives a link, so that a new try need not find the same out again. Each span in which
    /// all is well takes one off.
    failed_trials: u32,
    respite_until: Duration,
    /// None while there is ballast on the link, and before a session.
    span: Option<Span>,
    trial: Option<Trial>,
    awaits_answer: bool,
}

#[derive(Default)]
struct Span {
    began: Duration,
    sent_before: u64,
    received_before: u64,
    /// How long writes have waited for the peer, and how long they should have at most.
    waited: Duration,
    allowed: Duration,
    /// Writes that are under way together make one round.
    rounds: f64,
}

struct Trial {
    ends: Duration,
    probes_left: u64,
    /// Each direction is loaded as the writes load it.
    bytes_out: u64,
    bytes_back: u64,
}

fn ballast(bytes: u64) -> Bytes {
    vec![0; usize::try_from(bytes).expect("ballast is small")].into()
}

impl Width {
    pub(super) fn is_narrow(&self) -> bool {
        self.failed_trials >= NARROW_TRIALS
    }

    pub(super) fn link_up(&mut self) {
        *self = Width { failed_trials: self.failed_trials, ..Width::default() };
    }

    /// The time that has passed says nothing about the link.
    pub(super) fn start_afresh(&mut self) {
        (self.span, self.trial) = (None, None);
    }

    /// Since the last call, writes have `waited` for the peer, and have made so many `rounds`.
    pub(super) fn note_writes(&mut self, waited: Duration, allowed: Duration, rounds: f64) {
        if let Some(span) = &mut self.span {
            span.waited += waited;
            span.allowed += allowed.mul_f64(rounds);
            span.rounds += rounds;
        }
    }

    pub(super) fn receive(&mut self, out: &mut Out, message: ProbeMessage) -> Result<(), LinkLoss> {
        if let ProbeMessage::Ask { bytes_back, .. } = message {
            require(bytes_back <= WIDE_BYTES / BALLAST_PART)?;
            out.send(Lane::Writes, ProbeMessage::Answer { ballast: ballast(bytes_back) });
            return Ok(());
        }
        require(std::mem::take(&mut self.awaits_answer))?;
        if let Some(trial) = &mut self.trial {
            trial.probes_left -= 1;
        }
        if self.trial.take_if(|trial| trial.probes_left == 0).is_some() {
            (self.failed_trials, self.respite_until) = (0, out.now + RESPITE);
        }
        Ok(())
    }

    /// In a session, once the turn's writes have been sent.
    pub(super) fn end_turn(&mut self, out: &mut Out) {
        if let Some(span) = self.span.take_if(|span| out.now >= span.began + SPAN) {
            self.judge(out, &span);
        }
        if self.trial.take_if(|trial| out.now >= trial.ends).is_some() {
            self.failed_trials = MOST_TRIALS.min(self.failed_trials + 1);
        }
        if self.awaits_answer {
            return;
        }
        if let Some(&Trial { bytes_out, bytes_back, .. }) = self.trial.as_ref() {
            out.send(Lane::Writes, ProbeMessage::Ask { ballast: ballast(bytes_out), bytes_back });
            self.awaits_answer = true;
        } else {
            self.span.get_or_insert(Span {
                began: out.now,
                sent_before: out.sent_bytes,
                received_before: out.received_bytes,
                ..Span::default()
            });
        }
    }

    /// Begins a trial, if a narrow link would explain the span.
    fn judge(&mut self, out: &Out, span: &Span) {
        let sent = out.sent_bytes - span.sent_before;
        let received = out.received_bytes - span.received_before;
        let carried = sent.max(received);
        if carried >= WIDE_BYTES || span.waited < span.allowed + SPAN / HELD_UP_PART {
            self.failed_trials = self.failed_trials.saturating_sub(1);
            return;
        }
        let rounds = (1..=MOST_PROBES).rfind(|&it| it as f64 <= span.rounds).unwrap_or(0);
        if rounds >= FEWEST_ROUNDS && out.now >= self.respite_until {
            // One more, since a link may pass the last at once and pay for it afterwards.
            let for_wide = (WIDE_BYTES * BALLAST_PART).div_ceil(carried.max(1)) + 1;
            self.trial = Some(Trial {
                ends: out.now + SPAN,
                probes_left: rounds.min(for_wide),
                bytes_out: sent / BALLAST_PART,
                bytes_back: received / BALLAST_PART,
            });
        }
    }
}
