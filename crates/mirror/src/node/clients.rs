//! The clients' side of a node: when their requests may be served, and where writes go.
//!
//! What then happens to a request is in `requests`.

use super::{Node, Phase};
use crate::requests::{Body, Gate, Read, Route, Span, Wants};
use crate::{Effect, Export, LinkLoss, Request, RequestError, RequestId};

impl Node {
    /// Only queues it, for [`Self::serve_clients`].
    pub(super) fn request(&mut self, id: RequestId, request: Request) {
        let local = &mut self.local;
        match request {
            _ if self.failed || self.stopping.is_some() => {
                let error =
                    if self.failed { RequestError::DiskFailed } else { RequestError::Unavailable };
                local.effects.push(Effect::Reply { id, result: Err(error) });
            }
            Request::Write { offset, data } => {
                self.writes.push(local, id, Span { offset, body: Body::Data(data) })
            }
            Request::Zero { offset, length } => {
                self.writes.push(local, id, Span { offset, body: Body::Zeros(length) })
            }
            Request::Read { export, offset, length } => {
                self.reads.push(local, Read::new(id, export, offset, length, Wants::Data))
            }
            Request::Extents { export, offset, length } => {
                self.reads.push(local, Read::new(id, export, offset, length, Wants::Extents))
            }
        }
    }

    /// Starts the requests that may start, and replies to those that are complete.
    pub(super) fn serve_clients(&mut self) {
        if std::mem::take(&mut self.local.clients_must_go) {
            self.writes.fail_unapplied(&mut self.local, RequestError::Replaced);
            self.reads
                .fail(&mut self.local, RequestError::Replaced, |export| export == Export::Volume);
            self.local.effects.push(Effect::DisconnectClients);
        }
        let has_looked_enough = match &self.phase {
            Phase::Alone => self.looking_until.is_some_and(|until| self.local.now >= until),
            Phase::Meeting(meeting) => meeting.may_serve(&self.local),
            Phase::Mirroring(_) => true,
        };
        self.looking_until.take_if(|_| has_looked_enough);

        let asked = || self.writes.has_own_queued() || !self.reads.is_idle();
        let held = self.phase.session().is_some_and(|s| s.holds_clients(&mut self.local, asked));
        // If that costs the link, the writes that are left take the other route.
        while !held && let Err(cause) = self.run_writes() {
            self.lose_link(cause);
        }
        self.writes.complete(&mut self.local, self.phase.session());
        let gate = if held { Gate::Hold } else { self.read_gate() };
        self.reads.run(
            &mut self.local,
            &mut self.reader,
            &self.writes,
            self.phase.session().as_deref(),
            gate,
        );
        self.reads.complete(&mut self.local, &self.writes);
    }

    fn run_writes(&mut self) -> Result<(), LinkLoss> {
        let route = match (self.write_gate(), &mut self.phase) {
            (Gate::Hold, _) => return Ok(()),
            (Gate::Fail(error), _) => {
                self.writes.fail_unapplied(&mut self.local, error);
                return Ok(());
            }
            (Gate::Open, Phase::Alone) => Route::Alone(None),
            (Gate::Open, Phase::Meeting(meeting)) => Route::Alone(Some(meeting)),
            (Gate::Open, Phase::Mirroring(session)) => Route::Mirrored(session),
        };
        self.writes.run(&mut self.local, &mut self.reader, route)
    }

    /// A node that may be behind its peer serves nothing.
    pub(super) fn read_gate(&self) -> Gate {
        let ledger = &self.local.ledger;
        if ledger.is_joining() || self.looking_until.is_some() {
            self.hold()
        } else if ledger.outdated {
            if self.phase.is_converging() {
                self.hold()
            } else {
                Gate::Fail(RequestError::Unavailable)
            }
        } else {
            Gate::Open
        }
    }

    /// Writes wait whenever reads do, and while a meeting needs the marks to stand still.
    fn write_gate(&self) -> Gate {
        // A first lone write can make a divergence, so it waits while the peer might yet mirror it.
        let is_first = !self.local.has_written_alone();
        match (self.read_gate(), &self.phase) {
            (gate @ (Gate::Hold | Gate::Fail(_)), _) => gate,
            (Gate::Open, Phase::Alone) if is_first && self.local.now < self.grace_until => {
                self.hold()
            }
            (Gate::Open, Phase::Meeting(meeting)) if meeting.holds_writes() => self.hold(),
            (Gate::Open, Phase::Meeting(meeting)) if is_first && !meeting.is_at_standstill() => {
                self.hold()
            }
            (Gate::Open, Phase::Meeting(meeting))
                if is_first && self.local.too_full_to_mirror && meeting.is_related() =>
            {
                Gate::Fail(RequestError::NoSpace)
            }
            (Gate::Open, _) => Gate::Open,
        }
    }

    /// A node that is stopping has no time to wait.
    fn hold(&self) -> Gate {
        if self.stopping.is_some() { Gate::Fail(RequestError::Unavailable) } else { Gate::Hold }
    }
}
