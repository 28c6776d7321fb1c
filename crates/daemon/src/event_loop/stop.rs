//! The way from a signal to the end of the process.
//!
//! ```text
//! Running ── a signal, the service's leave, a last look at the files ──► Stopping ── the node's answer ──► Stopped
//! ```

use std::io;
use std::sync::mpsc::{Receiver, TryRecvError};
use std::time::Duration;

use anyhow::{Result, bail};
use mio::{Interest, Registry};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook_mio::v1_0::Signals;
use twinvol_host::directory::Space;

use crate::gauge::Gauge;
use crate::token;

/// A stop waits about this long at most for its last look at the store's files.
const LAST_LOOK: Duration = Duration::from_secs(1);
/// Once the node has stopped, clients have this long to take their last replies.
const FAREWELL: Duration = Duration::from_millis(500);

enum Phase {
    Running,
    /// The service may have to move first.
    Signalled,
    /// The files may have been touched since the gauge last looked, and only a running node can record that.
    Looking {
        until: Duration,
        answer: Receiver<Space>,
    },
    /// The node is finishing its writes and its last commit.
    Stopping {
        until: Duration,
    },
    /// It has. Clients take their last replies, and the audit log and the memo their last news.
    Stopped {
        until: Duration,
    },
    /// The memo's save that ends a clean stop has been asked for.
    Sealing {
        until: Duration,
    },
}

/// What follows a turn.
pub(super) enum Next {
    /// Another, by then at the latest.
    Turn(Duration),
    /// The memo's last save, and then the same.
    Seal(Duration),
    Exit,
}

pub(super) struct Stop {
    signals: Signals,
    phase: Phase,
    /// Long enough to find that the disk is hung or the link is cut, and to act on it.
    pub(super) limit: Duration,
}

impl Stop {
    pub(super) fn new(registry: &Registry, limit: Duration) -> io::Result<Stop> {
        let mut signals = Signals::new([SIGTERM, SIGINT])?;
        registry.register(&mut signals, token::SIGNALS, Interest::READABLE)?;
        Ok(Stop { signals, phase: Phase::Running, limit })
    }

    pub(super) fn take_signals(&mut self) {
        if self.signals.pending().count() > 0 && !self.is_signalled() {
            self.phase = Phase::Signalled;
        }
    }

    pub(super) fn is_signalled(&self) -> bool {
        !matches!(self.phase, Phase::Running)
    }

    /// The node has not been told to stop.
    pub(super) fn is_running(&self) -> bool {
        matches!(self.phase, Phase::Running | Phase::Signalled | Phase::Looking { .. })
    }

    pub(super) fn is_stopped(&self) -> bool {
        matches!(self.phase, Phase::Stopped { .. } | Phase::Sealing { .. })
    }

    /// Once the service has taken its leave. Returns whether the node must now be told to stop.
    pub(super) fn look_at_files(&mut self, now: Duration, gauge: &Gauge) -> bool {
        if let Phase::Signalled = self.phase {
            self.phase = Phase::Looking { until: now + LAST_LOOK, answer: gauge.ask_for_look() };
        }
        let Phase::Looking { until, answer } = &self.phase else { return false };
        now >= *until || !matches!(answer.try_recv(), Err(TryRecvError::Empty))
    }

    pub(super) fn node_is_told(&mut self, now: Duration) {
        self.phase = Phase::Stopping { until: now + self.limit };
    }

    pub(super) fn node_has_stopped(&mut self, now: Duration) {
        self.phase = Phase::Stopped { until: now + FAREWELL };
    }

    /// `is_done`: no client, save or entry of the audit log is left.
    pub(super) fn next(&mut self, now: Duration, is_done: bool) -> Result<Next> {
        Ok(match self.phase {
            Phase::Looking { until, .. } if until > now => Next::Turn(until),
            Phase::Running | Phase::Signalled | Phase::Looking { .. } => Next::Turn(Duration::MAX),
            Phase::Stopping { until } if now >= until => {
                bail!("gave up on a clean stop; the next start recovers every acknowledged write")
            }
            Phase::Stopped { until } if is_done => {
                self.phase = Phase::Sealing { until };
                Next::Seal(until)
            }
            Phase::Stopped { until } | Phase::Sealing { until } if now >= until || is_done => {
                Next::Exit
            }
            Phase::Stopping { until } | Phase::Stopped { until } | Phase::Sealing { until } => {
                Next::Turn(until)
            }
        })
    }
}
