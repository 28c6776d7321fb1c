//! One node: its phase, its link, and the order in which its parts are driven.

use std::time::Duration;

use twinvol_store::disk::Disk;
use twinvol_store::{OpenError, Store, Ticket, Tuning, View};

use crate::copies::Releases;
use crate::ledger::Ledger;
use crate::local::Local;
use crate::meeting::Meeting;
use crate::peek::Peeks;
use crate::reader::{Finished, Job, Reader};
use crate::requests::{Body, Gate, Read, Reads, Route, Span, Writes};
use crate::resync::{Tail, UsualRoundTrip};
use crate::scrub::Scrub;
use crate::session::Session;
use crate::share::Share;
use crate::wire::{CopiesMessage, Message};
use crate::{
    Act, Answer, Command, CommandId, Config, Counters, Effect, Event, Export, Identity, Lane,
    LinkLoss, Notice, Refusal, Request, RequestError, RequestId, Whose,
};

const HEARTBEATS_PER_TIMEOUT: u32 = 7;
/// A peer that closed the link may be back at once. It gets this many heartbeats' time before our
/// first lone write, which might otherwise make a divergence out of a hiccup.
const GRACE_HEARTBEATS: u32 = 2;

pub(crate) enum Phase {
    Alone,
    Meeting(Box<Meeting>),
    Mirroring(Box<Session>),
}

pub struct Node {
    pub(crate) local: Local,
    pub(crate) phase: Phase,
    writes: Writes,
    reads: Reads,
    reader: Reader,
    releases: Releases,
    peeks: Peeks,
    scrub: Scrub,
    last_run: Option<Duration>,
    last_heard: Duration,
    next_heartbeat: Duration,
    /// This node may be stale, and serves nothing until it has met its peer or this time has come.
    searching_until: Option<Duration>,
    grace_until: Duration,
    pub(crate) disk_hung: bool,
    failed: bool,
    stopping: Option<Vec<CommandId>>,
}

impl Phase {
    fn session(&mut self) -> Option<&mut Session> {
        if let Phase::Mirroring(session) = self { Some(session) } else { None }
    }

    /// The link leads to the other half of this pair.
    fn has_peer(&self) -> bool {
        match self {
            Phase::Alone => false,
            Phase::Meeting(meeting) => meeting.is_related(),
            Phase::Mirroring(_) => true,
        }
    }

    /// The link will, by itself, bring this node what it lacks.
    fn is_converging(&self) -> bool {
        match self {
            Phase::Alone => false,
            Phase::Meeting(meeting) => !meeting.is_at_standstill(),
            Phase::Mirroring(_) => true,
        }
    }
}

impl Node {
    /// Formats three empty files as a new node.
    pub fn create(
        disk: &mut dyn Disk,
        identity: &Identity,
        tuning: &Tuning,
        seed: u64,
    ) -> Result<(), OpenError> {
        let mut rng = fastrand::Rng::with_seed(seed);
        let ledger = Ledger::new(identity.clone(), rng.u64(..));
        twinvol_store::create(disk, identity.size_bytes, ledger.to_bytes(), tuning, rng.u64(..))
    }

    /// Recovers the store. Whatever the node was doing, it starts as separated.
    pub fn open(disk: &mut dyn Disk, config: Config, seed: u64) -> Result<Node, OpenError> {
        let recovered = twinvol_store::recover(disk)?;
        let (ledger, volume_blocks) =
            (Ledger::read(&recovered.contents)?, recovered.volume_blocks());
        let notice =
            Notice::Recovered { commits: recovered.commits, torn_commits: recovered.torn_commits };
        let mut local = Local {
            store: recovered.start(disk, config.store.clone())?,
            config,
            ledger,
            ledger_saved: Ticket::default(),
            volume_blocks,
            now: Duration::ZERO,
            rng: fastrand::Rng::with_seed(seed),
            link: None,
            effects: vec![Effect::Notice(notice)],
            deferred: Vec::new(),
            askers: Vec::new(),
            counters: Counters::default(),
            clients: 0,
            last_rule: None,
            mirrored_in: None,
            unconfirmed: None,
            resync_limit: None,
            usual_round_trip: UsualRoundTrip::default(),
            tail: Tail::default(),
            share: Share::default(),
            in_lone_generation: false,
            disk_full: false,
            too_full_to_mirror: false,
            clients_must_go: false,
            frozen: Vec::new(),
        };
        local.recover();
        local.audit_start();
        Ok(Node {
            local,
            phase: Phase::Alone,
            writes: Writes::default(),
            reads: Reads::default(),
            reader: Reader::default(),
            releases: Releases::default(),
            peeks: Peeks::default(),
            scrub: Scrub::new(),
            last_run: None,
            last_heard: Duration::ZERO,
            next_heartbeat: Duration::ZERO,
            searching_until: None,
            grace_until: Duration::ZERO,
            disk_hung: false,
            failed: false,
            stopping: None,
        })
    }

    pub fn identity(&self) -> &Identity {
        &self.local.ledger.identity
    }

    /// For tests, which compare the marks with what really differs.
    pub fn inspect(&self) -> &Store {
        &self.local.store
    }

    /// The wall clock may be set while a node runs, and the audit log should follow it.
    pub fn set_wall_clock(&mut self, now: Duration, unix_time: Duration) {
        self.local.config.unix_time_at_zero = unix_time.saturating_sub(now);
    }

    pub fn share(&mut self) -> &mut Share {
        &mut self.local.share
    }

    pub fn wants_link(&self) -> bool {
        self.local.link.is_none() && !self.failed && !self.disk_hung && self.stopping.is_none()
    }

    /// Cheap. Its effects come from the next [`Self::poll`].
    pub fn handle(&mut self, now: Duration, event: Event) {
        self.set_clock(now);
        match event {
            Event::Request { id, request } => self.request(id, request),
            Event::Command { id, command } => {
                if let Err(refusal) = self.command(id, command) {
                    self.local.answer(id, Err(refusal));
                }
            }
            Event::Order { id, command, mut asker } => {
                asker.node = self.local.ledger.identity.node.clone();
                self.local.askers.push((id, *asker));
                self.handle(now, Event::Command { id, command });
            }
            Event::Clients(clients) => self.local.clients = clients,
            Event::Disk { id, outcome } => self.local.store.complete(now, id, outcome),
            Event::LinkUp(link) if self.wants_link() => {
                self.local.link = Some(link);
                self.phase = Phase::Meeting(Box::new(Meeting::new(&self.local)));
                (self.last_heard, self.next_heartbeat) = (now, now + self.heartbeat());
            }
            Event::LinkUp(link) => self.local.effects.push(Effect::DropLink(link)),
            Event::LinkDown(link) | Event::Heard(link) | Event::Message { link, .. }
                if Some(link) != self.local.link => {}
            Event::LinkDown(_) => self.lose_link(LinkLoss::Closed),
            Event::Heard(_) => self.last_heard = now,
            Event::Message { bytes, .. } => {
                self.last_heard = now;
                let result = Message::decode(&bytes).and_then(|message| self.receive(message));
                result.unwrap_or_else(|cause| self.lose_link(cause));
            }
        }
    }

    /// Does all that can be done now, and appends what the driver must do to `effects`.
    pub fn poll(&mut self, now: Duration, effects: &mut Vec<Effect>) {
        self.set_clock(now);
        self.check_health();
        if !self.failed {
            self.deliver_reads();
            self.serve_peer().unwrap_or_else(|cause| self.lose_link(cause));
            self.serve_clients();
            self.background();
        }
        self.finish_commands();
        effects.append(&mut self.local.effects);
        effects.extend(self.local.store.poll(now).map(|(id, op)| Effect::Disk { id, op }));
    }

    /// When [`Self::poll`] must next be called, if no event comes first.
    pub fn next_deadline(&self) -> Duration {
        let (local, now) = (&self.local, self.local.now);
        let has_news = self.reader.has_finished() || local.store.failure().is_some();
        if self.last_run.is_none() || (has_news && !self.failed) {
            return now;
        }
        let phase = match &self.phase {
            Phase::Alone => {
                [self.searching_until, Some(self.grace_until)].map(|at| at.filter(|&at| at > now))
            }
            Phase::Meeting(meeting) => [meeting.deadline(local), None],
            Phase::Mirroring(session) => {
                [session.deadline(local), self.scrub.deadline(local).filter(|_| session.is_level())]
            }
        };
        let link = local
            .link
            .map(|_| self.next_heartbeat.min(self.last_heard + local.config.link_timeout));
        phase
            .into_iter()
            .chain([link, local.store.deadline()])
            .flatten()
            .fold(now + self.heartbeat(), Duration::min)
    }

    fn heartbeat(&self) -> Duration {
        self.local.config.link_timeout / HEARTBEATS_PER_TIMEOUT
    }

    fn set_clock(&mut self, now: Duration) {
        self.local.now = now;
        match self.last_run.replace(now) {
            None => self.search(),
            Some(last) if now > last + self.local.config.link_timeout => {
                self.local.store.excuse_stall();
                self.lose_link(LinkLoss::Paused);
                // Time in which this process did not run is not time spent looking.
                if self.searching_until.is_some() || self.grace_until > last {
                    self.search();
                }
            }
            Some(_) => {}
        }
    }

    fn search(&mut self) {
        self.searching_until = Some(self.local.now + self.local.config.peer_search);
    }

    fn check_health(&mut self) {
        let now = self.local.now;
        if let Some(error) = self.local.store.failure().filter(|_| !self.failed) {
            self.local.notice(Notice::DiskFailed { error: error.to_string() });
            self.failed = true;
            self.lose_link(LinkLoss::DiskFailed);
            self.writes.fail_applied(&mut self.local, RequestError::DiskFailed);
            self.writes.fail_unapplied(&mut self.local, RequestError::DiskFailed);
            self.reads.fail(&mut self.local, RequestError::DiskFailed, |_| true);
            self.peeks.give_up(&mut self.local, Whose::Own);
        }
        self.disk_hung =
            !self.failed && self.local.store.stalled_for(now) > self.local.config.disk_timeout;
        if self.disk_hung {
            self.lose_link(LinkLoss::DiskHung);
            self.search();
        }
        if self.local.disk_full && !self.local.store.is_short_of_space() {
            (self.local.disk_full, self.local.too_full_to_mirror) = (false, false);
            self.local.notice(Notice::DiskHasRoom);
        }
        if now >= self.last_heard + self.local.config.link_timeout {
            self.lose_link(LinkLoss::Silent);
        }
    }

    fn lose_link(&mut self, cause: LinkLoss) {
        let Some(link) = self.local.link.take() else { return };
        self.local.effects.push(Effect::DropLink(link));
        let (mut was_mirroring, mut writes_in_flight) = (false, 0);
        let had_peer = self.phase.has_peer();
        match std::mem::replace(&mut self.phase, Phase::Alone) {
            Phase::Alone => {}
            Phase::Meeting(meeting) => meeting.end(&mut self.local),
            Phase::Mirroring(mut session) => {
                // What both disks are known to have needs no second try.
                self.writes.complete(&mut self.local, Some(&mut session));
                session.end(&mut self.local);
                (was_mirroring, writes_in_flight) = (true, self.writes.interrupt());
                self.reads.restart();
                self.local.counters.separations_total += 1;
            }
        }
        self.reader.link_lost(&mut self.local);
        self.releases.link_lost(&mut self.local);
        self.peeks.give_up(&mut self.local, Whose::Peers);
        self.local.notice(Notice::LinkLost { cause, was_mirroring, writes_in_flight });
        if had_peer {
            self.local.audit_cut(cause, was_mirroring);
        }

        let now = self.local.now;
        self.local.too_full_to_mirror |= cause == LinkLoss::DiskFull;
        match cause {
            LinkLoss::Paused if !self.local.has_written_alone() => self.search(),
            // A peer that keeps connecting and failing must not hold a write for ever.
            LinkLoss::Closed | LinkLoss::DiskFull | LinkLoss::BadMessage
                if self.writes.oldest_queued().is_none_or(|since| {
                    was_mirroring || now < since + self.local.config.peer_search
                }) =>
            {
                self.grace_until = now + GRACE_HEARTBEATS * self.heartbeat();
            }
            _ => {}
        }
        self.searching_until.take_if(|until| now >= *until);
    }

    fn receive(&mut self, message: Message) -> Result<(), LinkLoss> {
        let (local, has_peer) = (&mut self.local, self.phase.has_peer());
        match (message, &mut self.phase) {
            (Message::Repair(message), _) if has_peer => self.reader.receive(local, message)?,
            (Message::Peek(message), _) if has_peer => {
                self.peeks.receive(local, &mut self.reader, message)?
            }
            (Message::LimitResync(limit), _) => local.resync_limit = limit,
            (Message::Copies(CopiesMessage::Release(id, asker)), _) if has_peer => {
                self.releases.asked_by_peer(local, id, asker)
            }
            (Message::Copies(CopiesMessage::Released(id)), _) if has_peer => {
                self.releases.confirmed(local, id)
            }
            (Message::Copies(CopiesMessage::Listings(listings)), Phase::Meeting(_)) if has_peer => {
                local.learn_copies(listings)?;
            }
            (Message::Working(work), Phase::Meeting(meeting)) => meeting.peer_worked(work),
            (Message::Meeting(message), Phase::Meeting(meeting)) => {
                meeting.receive(local, message)?;
                // The very next message may belong to the session.
                self.start_mirroring();
            }
            (message, Phase::Mirroring(session)) => {
                session.receive(local, &mut self.reader, &mut self.writes, message)?
            }
            (_, Phase::Alone | Phase::Meeting(_)) => return Err(LinkLoss::BadMessage),
        }
        Ok(())
    }

    fn start_mirroring(&mut self) {
        if let Phase::Meeting(meeting) = &mut self.phase
            && let Some(session) = meeting.finish(&mut self.local)
        {
            self.phase = Phase::Mirroring(Box::new(session));
        }
    }

    fn request(&mut self, id: RequestId, request: Request) {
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
                self.reads.push(local, Read::new(id, export, offset, length, false))
            }
            Request::Extents { export, offset, length } => {
                self.reads.push(local, Read::new(id, export, offset, length, true))
            }
        }
    }

    fn deliver_reads(&mut self) {
        let local = &mut self.local;
        for Finished { job, blocks, repaired } in
            self.reader.take_finished(local, self.phase.has_peer())
        {
            match (job, self.phase.session()) {
                (Job::Client(token), _) => self.reads.data_read(token, blocks),
                (Job::Edges(token), _) => self.writes.edges_read(token, blocks),
                (Job::Peek(asker), _) => self.peeks.read(local, asker, blocks),
                (Job::Scrub, _) => self.scrub.read(local.now),
                (Job::Session(link, job), Some(session)) if link == local.link => {
                    session.read_finished(local, job, blocks, repaired);
                }
                (Job::Session(..) | Job::Lend(..) | Job::Mend, _) => {}
            }
        }
    }

    fn serve_peer(&mut self) -> Result<(), LinkLoss> {
        self.releases.poll(&mut self.local);
        if let Phase::Meeting(meeting) = &mut self.phase {
            self.writes.complete(&mut self.local, None);
            meeting.poll(&mut self.local)?;
            self.start_mirroring();
        }
        match self.phase.session() {
            Some(session) => session.take_in(&mut self.local, &mut self.reader, &mut self.writes),
            None => Ok(()),
        }
    }

    fn serve_clients(&mut self) {
        if std::mem::take(&mut self.local.clients_must_go) {
            self.writes.fail_unapplied(&mut self.local, RequestError::Replaced);
            self.reads
                .fail(&mut self.local, RequestError::Replaced, |export| export == Export::Volume);
            self.local.effects.push(Effect::DisconnectClients);
        }
        let search_is_over = match &self.phase {
            Phase::Alone => self.searching_until.is_some_and(|until| self.local.now >= until),
            Phase::Meeting(meeting) => meeting.may_serve(&self.local),
            Phase::Mirroring(_) => true,
        };
        self.searching_until.take_if(|_| search_is_over);

        let asked = || self.writes.has_own_queued() || !self.reads.is_idle();
        let held = self.phase.session().is_some_and(|s| s.holds_clients(&mut self.local, asked));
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

    fn hold(&self) -> Gate {
        if self.stopping.is_some() { Gate::Fail(RequestError::Unavailable) } else { Gate::Hold }
    }

    fn read_gate(&self) -> Gate {
        let ledger = &self.local.ledger;
        if ledger.is_joining() || self.searching_until.is_some() {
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

    fn background(&mut self) {
        let (heartbeat, local) = (self.heartbeat(), &mut self.local);
        if let Phase::Mirroring(session) = &mut self.phase {
            session.background(local, &mut self.reader);
            if session.is_level() {
                self.scrub.poll(local, &mut self.reader, session.is_busy(local.now));
            }
        }
        if local.now >= self.next_heartbeat {
            self.next_heartbeat = local.now + heartbeat;
            match &self.phase {
                Phase::Alone => {}
                Phase::Meeting(meeting) => {
                    local.send(Lane::Control, Message::Working(meeting.work_done()))
                }
                Phase::Mirroring(session) => {
                    local.send(Lane::Control, Message::Lacking(session.lacks(local)))
                }
            }
        }
    }

    fn command(&mut self, id: CommandId, command: Command) -> Result<(), Refusal> {
        let (has_peer, is_converging) = (self.phase.has_peer(), self.phase.is_converging());
        let is_serving = self.read_gate() == Gate::Open;
        let local = &mut self.local;
        match (command, &mut self.phase) {
            (Command::Stop, _) => self.stopping.get_or_insert_default().push(id),
            _ if self.failed || self.stopping.is_some() => return Err(Refusal::NotServing),
            (command, _) if command.is_decision() && !local.ledger.outbox.takes_decisions() => {
                return Err(Refusal::AuditBacklog);
            }
            (Command::Compare, Phase::Meeting(meeting)) => meeting.compare(id),
            (Command::Resolve(resolution), Phase::Meeting(meeting)) => {
                meeting.resolve(id, resolution, None)
            }
            (Command::ResolveExactly(resolution, shown), Phase::Meeting(meeting)) => {
                meeting.resolve(id, resolution, Some(shown))
            }
            (Command::ResolveExactly(..), Phase::Mirroring(_)) => return Err(Refusal::NotDiverged),
            (Command::ResolveExactly(..), Phase::Alone) => return Err(Refusal::NoLink),
            (Command::Compare | Command::OwnSide | Command::Resolve(_), Phase::Mirroring(_)) => {
                return Err(Refusal::NotDiverged);
            }
            (Command::Compare | Command::Resolve(_) | Command::Verify, Phase::Alone) => {
                return Err(Refusal::NoLink);
            }
            (Command::OwnSide, _) => local.answer(id, Ok(Answer::OwnSide(local.own_side().into()))),
            (Command::Peek { whose: Whose::Peers, .. }, _) if !has_peer => {
                return Err(Refusal::NoLink);
            }
            (Command::Peek { whose, block }, _) => {
                self.peeks.start(local, &mut self.reader, id, whose, block)
            }
            (Command::Verify, Phase::Mirroring(session)) if session.is_level() => {
                session.verifier.start(local, session.seat, id);
            }
            (Command::Verify, _) => return Err(Refusal::NotLevel),
            (Command::Release(copy), _) if local.ledger.copy(copy).is_none() => {
                return Err(Refusal::NoSuchCopy);
            }
            (Command::Release(copy), _) if has_peer => self.releases.start(local, id, copy),
            (Command::Release(_), _) => return Err(Refusal::NoLink),
            (Command::Revert, _) if local.ledger.whole.is_none() && !local.ledger.outdated => {
                return Err(Refusal::NoWholeImage);
            }
            (Command::Revert, _) if is_converging => return Err(Refusal::PeerReachable),
            (Command::Revert, _) => self.revert(id),
            (Command::Freeze, _) if !is_serving => return Err(Refusal::NotServing),
            (Command::Freeze, phase) => {
                let image = match (phase, local.ledger.view_alone()) {
                    (Phase::Alone | Phase::Meeting(_), View::Image(whole)) => whole,
                    _ => local.store.freeze(),
                };
                local.frozen.push(image);
                local.answer_when_durable(id, Answer::Frozen(Export::Frozen(image.0)));
            }
            (Command::Thaw(number), _) => {
                if let Some(at) = local.frozen.iter().position(|image| image.0 == number) {
                    let image = local.frozen.remove(at);
                    local.drop_image_if_unheld(image);
                }
                local.answer(id, Ok(Answer::Done));
            }
            (Command::LimitResync { bytes_per_second }, _) => {
                local.resync_limit = bytes_per_second;
                local.send(Lane::Control, Message::LimitResync(bytes_per_second));
                local.answer(id, Ok(Answer::Done));
            }
        }
        Ok(())
    }

    /// The operator accepts what this disk has, for want of anything better.
    fn revert(&mut self, id: CommandId) {
        self.lose_link(LinkLoss::Forked);
        let local = &mut self.local;
        // These leave the volume before they are durable, so they must not be acknowledged.
        self.writes.fail_applied(local, RequestError::Replaced);
        let missing_blocks = local.missing().len();
        let copy = local.ledger.whole.is_some().then(|| local.fork(true)).flatten();
        let (asker, (name, copy_blocks)) = (local.asker(id), local.describe_copy(copy));
        local.audit(Act::Revert { asker, missing_blocks, copy: name, copy_blocks });
        local.set_outdated(false);
        local.clients_must_go = true;
        local.answer_when_durable(id, Answer::Reverted { copy });
    }

    fn finish_commands(&mut self) {
        let (durable, failed) = (self.local.store.durable(), self.failed);
        let due: Vec<_> = self
            .local
            .deferred
            .extract_if(.., |(ticket, ..)| failed || *ticket <= durable)
            .collect();
        for (ticket, id, answer) in due {
            self.local
                .answer(id, if ticket <= durable { Ok(answer) } else { Err(Refusal::NotServing) });
        }
        if self.stopping.is_some() && self.writes.is_idle() && self.reads.is_idle() {
            self.lose_link(LinkLoss::Stopping);
            if let Some(commands) =
                self.stopping.as_mut().filter(|_| failed || self.local.store.is_at_rest())
            {
                if !commands.is_empty() {
                    self.local.audit(Act::Stop {});
                }
                commands.drain(..).for_each(|id| self.local.answer(id, Ok(Answer::Done)));
            }
        }
    }
}
