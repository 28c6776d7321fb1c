//! Whether the link is narrow: the writes wait because it can carry little more than they send.
//!
//! A write's wait alone cannot tell that. Thirty milliseconds may as well be a distant link, a slow
//! disk or a busy machine. Nor can the time of any one message, since a link may hold up that one, the
//! next, or one in a hundred. But no narrow link carries more than its rate in the long run.
//!
//! So a node whose writes are held up while it sends little makes a *trial* of one direction. It keeps
//! two probes with ballast under way, which the peer answers without its disk, and counts the bytes
//! that get through. It asks no more than those can carry at that distance, so the distance does not count.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;

use crate::api::{Lane, LinkLoss};
use crate::out::Out;
use crate::wire::{ProbeMessage, require};

/// The writes are watched for this long, and a trial counts for up to so many of those.
const SPAN: Duration = Duration::from_secs(1);
const MOST_SPANS: f64 = 2.0;
/// A link that carries this much in a span is not narrow. It takes 10 ms for a block.
pub(super) const WIDE_BYTES: u64 = 400_000;
/// The writes are held up if they wait for this part of a span more than they should.
const HELD_UP_PART: u32 = 3;
/// A probe stands for this part of what went its way in the span.
const BALLAST_PART: u32 = 4;
/// It has only so much of that. A link that pauses after a message, and not before, may owe the time
/// of three at once, and that must stay under its timeout.
const SENT_PERCENT: u64 = 80;
/// One crosses while the last is being answered. More could keep a narrow link silent for its timeout.
const PROBES_AT_ONCE: usize = 2;
/// A link with room for this many in a span has room for three times its load, and is not the cause.
const MOST_PROBES: f64 = 12.0;
/// After fewer rounds of writes than this, a trial would ask no more of the link than they did.
const FEWEST_ROUNDS: f64 = BALLAST_PART as f64;
/// So many trials must fail in a row, since a stall can make one fail.
const NARROW_TRIALS: u32 = 2;
const MOST_TRIALS: u32 = NARROW_TRIALS + 2;
/// A link that has passed a trial is left alone for so long.
const RESPITE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Width {
    /// It outlives a link, so that a new try need not find the same out again. Each span in which
    /// all is well takes one off.
    failed_trials: u32,
    respite_until: Duration,
    /// The way out has passed its trial, but more was coming in. A follower's small write comes back as
    /// whole blocks.
    doubts_way_in: bool,
    /// None while there is ballast on the link, and before a session.
    span: Option<Span>,
    trial: Option<Trial>,
    /// For each probe that is under way, all that had been sent up to its end.
    probes: VecDeque<u64>,
    /// In a span, by the trial that has sent them.
    asked_bytes: f64,
}

#[derive(Default)]
struct Span {
    began: Duration,
    sent_before: u64,
    received_before: u64,
    resync_before: u64,
    /// How long writes have waited for the peer, and how long they should have at most.
    waited: Duration,
    allowed: Duration,
    /// Writes that are under way together make one round.
    rounds: f64,
}

struct Trial {
    began: Duration,
    is_inward: bool,
    way_in_is_next: bool,
    ballast_bytes: u64,
    /// The link must have room for one probe for each round trip that it makes in a span.
    rounds: f64,
    /// A bare probe goes first, to find the distance.
    knows_distance: bool,
    /// When the first ballast was answered, and what had arrived by then.
    counts_from: Option<(Duration, u64)>,
}

fn ballast(bytes: u64) -> Bytes {
    vec![0; usize::try_from(bytes).expect("ballast is small")].into()
}

impl Trial {
    /// The bytes that the link must carry in a span.
    fn enough(&self) -> f64 {
        (self.ballast_bytes as f64 * self.rounds).min(WIDE_BYTES as f64)
    }

    /// An answer shows that so much has been `delivered`. Returns whether the link has passed, once known.
    fn verdict(&mut self, out: &Out, delivered: u64) -> Option<bool> {
        if !std::mem::replace(&mut self.knows_distance, true) {
            let round_trip = out.now.saturating_sub(self.began);
            self.rounds = self.rounds.min(SPAN.div_duration_f64(round_trip));
            return None;
        }
        let arrived = if self.is_inward { out.received_bytes } else { delivered };
        let (since, before) = *self.counts_from.get_or_insert((out.now, arrived));
        let spans = out.now.saturating_sub(since).div_duration_f64(SPAN);
        let surplus = (arrived - before) as f64 - self.enough() * spans.max(1.0);
        // Answers may come in bunches, so a close result takes longer.
        let doubt = (self.ballast_bytes * PROBES_AT_ONCE as u64) as f64;
        let is_clear = surplus >= doubt || (surplus < -doubt && spans >= 1.0);
        (is_clear || spans >= MOST_SPANS).then_some(surplus >= 0.0)
    }
}

impl Width {
    pub(crate) fn is_narrow(&self) -> bool {
        self.failed_trials >= NARROW_TRIALS
    }

    /// The writes wait behind ballast, on a link that may well be sound.
    pub(crate) fn is_to_blame(&self) -> bool {
        !self.probes.is_empty() && !self.is_narrow()
    }

    /// If so, the bytes a second that the trial asks of the link.
    pub(crate) fn rate_on_trial(&self) -> Option<f64> {
        self.is_to_blame().then(|| self.asked_bytes / SPAN.as_secs_f64())
    }

    pub(super) fn link_up(&mut self) {
        let Width { failed_trials, doubts_way_in, .. } = *self;
        *self = Width { failed_trials, doubts_way_in, ..Width::default() };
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

    pub(crate) fn receive(&mut self, out: &mut Out, message: ProbeMessage) -> Result<(), LinkLoss> {
        if let ProbeMessage::Ask { bytes_back, .. } = message {
            require(bytes_back <= WIDE_BYTES / u64::from(BALLAST_PART))?;
            // Like a confirmation, it does not wait behind this node's own writes.
            out.send(Lane::Control, ProbeMessage::Answer { ballast: ballast(bytes_back) });
            return Ok(());
        }
        let delivered = self.probes.pop_front().ok_or(LinkLoss::BadMessage)?;
        let Some(trial) = &mut self.trial else { return Ok(()) };
        match trial.verdict(out, delivered) {
            Some(true) => {
                (self.failed_trials, self.doubts_way_in) = (0, trial.way_in_is_next);
                if !self.doubts_way_in {
                    self.respite_until = out.now + RESPITE;
                }
            }
            Some(false) => self.failed_trials = MOST_TRIALS.min(self.failed_trials + 1),
            None => return Ok(()),
        }
        self.trial = None;
        Ok(())
    }

    /// In a session, once the turn's writes have been sent.
    pub(crate) fn end_turn(&mut self, out: &mut Out) {
        if let Some(span) = self.span.take_if(|span| out.now >= span.began + SPAN) {
            self.judge(out, &span);
        }
        if let Some(trial) = &self.trial {
            self.asked_bytes = trial.enough();
            let (at_once, bytes) = if trial.knows_distance {
                (PROBES_AT_ONCE, trial.ballast_bytes * SENT_PERCENT / 100)
            } else {
                (1, 0)
            };
            let (bytes_out, bytes_back) = if trial.is_inward { (0, bytes) } else { (bytes, 0) };
            while self.probes.len() < at_once {
                out.send(
                    Lane::Writes,
                    ProbeMessage::Ask { ballast: ballast(bytes_out), bytes_back },
                );
                self.probes.push_back(out.sent_bytes);
            }
        } else if self.probes.is_empty() {
            self.span.get_or_insert(Span {
                began: out.now,
                sent_before: out.sent_bytes,
                received_before: out.received_bytes,
                resync_before: out.counters.resync_bytes_sent_total,
                ..Span::default()
            });
        }
    }

    /// Begins a trial, if a narrow link would explain the span.
    fn judge(&mut self, out: &Out, span: &Span) {
        let sent = out.sent_bytes - span.sent_before;
        let received = out.received_bytes - span.received_before;
        // The resync takes what the writes leave of any link, so ballast of its size would only hold them up.
        let is_resyncs = out.counters.resync_bytes_sent_total - span.resync_before > sent / 2;
        // What comes in does not prove the way out wide.
        if sent >= WIDE_BYTES || span.waited < span.allowed + SPAN / HELD_UP_PART {
            self.failed_trials = self.failed_trials.saturating_sub(1);
        } else if span.rounds >= FEWEST_ROUNDS && out.now >= self.respite_until && !is_resyncs {
            let may_be_way_in = sent < received && received < WIDE_BYTES;
            let is_inward = may_be_way_in && self.doubts_way_in;
            self.trial = Some(Trial {
                began: out.now,
                is_inward,
                way_in_is_next: may_be_way_in && !is_inward,
                ballast_bytes: if is_inward { received } else { sent } / u64::from(BALLAST_PART),
                rounds: span.rounds.min(MOST_PROBES),
                knows_distance: false,
                counts_from: None,
            });
        }
    }
}
