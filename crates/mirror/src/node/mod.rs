//! One node: its phase, and the order in which its parts are driven.
//!
//! [`Node::handle`] only takes note of an event. [`Node::poll`] then does all the work that has
//! become possible: for the peer (`link`), for `clients`, and for the operator's `commands`. So
//! events that arrive together share one commit.

mod clients;
mod commands;
mod link;
mod status;

use std::time::Duration;

use twinvol_store::disk::Disk;
use twinvol_store::{OpenError, Store, Tuning};

use crate::copies::Releases;
use crate::driver::Share;
use crate::integrity::reader::{Finished, Job, Reader};
use crate::integrity::scrub::Scrub;
use crate::ledger::Ledger;
use crate::local::Local;
use crate::meeting::Meeting;
use crate::operator::peek::Peeks;
use crate::requests::{Reads, Writes};
use crate::session::Session;
use crate::wire::Message;
use crate::{CommandId, Config, Effect, Event, Identity, LinkLoss, Notice, RequestError, Whose};

/// A link starts a meeting, and a meeting that both nodes conclude starts a session. Losing the
/// link ends either.
enum Phase {
    Alone,
    Meeting(Box<Meeting>),
    Mirroring(Box<Session>),
}

/// One half of a pair.
pub struct Node {
    pub(crate) local: Local,
    phase: Phase,
    writes: Writes,
    reads: Reads,
    reader: Reader,
    releases: Releases,
    peeks: Peeks,
    scrub: Scrub,
    /// When the driver last called. A long gap means that the process was paused.
    last_run: Option<Duration>,
    last_heard: Duration,
    next_heartbeat: Duration,
    /// The peer may have gone on without this node. So it holds its clients' requests until it has
    /// met the peer, or this time has come.
    looking_until: Option<Duration>,
    /// A first lone write waits until then, in case the peer is back at once.
    grace_until: Duration,
    disk_hung: bool,
    /// A commit waits for room on the disk. Until it is made, the node serves nothing.
    blocked: bool,
    failed: bool,
    /// The `Stop` commands that have no answer yet.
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
        let store = recovered.start(disk, config.store.clone())?;
        let mut local = Local::new(config, store, ledger, volume_blocks, seed);
        local.notice(notice);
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
            looking_until: None,
            grace_until: Duration::ZERO,
            disk_hung: false,
            blocked: false,
            failed: false,
            stopping: None,
        })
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
            Event::LinkUp(link) if self.wants_link() => self.link_up(link),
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

    /// Cheap, and never needed: the next [`Self::poll`] would do the same. A driver that calls it
    /// after each [`Event::Disk`] does not leave a written commit waiting for the rest of its turn.
    pub fn start_sync(&mut self, effects: &mut Vec<Effect>) {
        effects.extend(self.local.store.start_sync().map(|(id, op)| Effect::Disk { id, op }));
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
                [self.looking_until, Some(self.grace_until)].map(|at| at.filter(|&at| at > now))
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

    /// Fixed when the store was created.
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

    /// See [`Share`].
    pub fn share(&mut self) -> &mut Share {
        &mut self.local.share
    }

    /// Whether the driver should try to reach the peer.
    pub fn wants_link(&self) -> bool {
        let disk_works = !self.failed && !self.disk_hung && !self.blocked;
        self.local.link.is_none() && disk_works && self.stopping.is_none()
    }

    /// A node that has just started, or has not run for so long that its peer has given up on it,
    /// cannot know whether it is up to date.
    fn set_clock(&mut self, now: Duration) {
        self.local.now = now;
        match self.last_run.replace(now) {
            None => self.look_for_peer(),
            Some(last) if now > last + self.local.config.link_timeout => {
                self.local.store.excuse_stall();
                self.lose_link(LinkLoss::Paused);
                // Time in which this process did not run is not time spent looking.
                if self.looking_until.is_some() || self.grace_until > last {
                    self.look_for_peer();
                }
            }
            Some(_) => {}
        }
    }

    fn look_for_peer(&mut self) {
        self.looking_until = Some(self.local.now + self.local.config.peer_search);
    }

    /// Notices a disk that has failed, hangs or has room again, and a link that has gone silent.
    fn check_health(&mut self) {
        let now = self.local.now;
        if let Some(error) = self.local.store.failure().filter(|_| !self.failed) {
            self.local.notice(Notice::DiskFailed { error: error.to_string() });
            self.failed = true;
            self.lose_link(LinkLoss::DiskFailed);
            self.fail_requests(RequestError::DiskFailed);
            self.peeks.give_up(&mut self.local, Whose::Own);
        }
        self.check_blocked();
        let is_stalled = self.local.store.stalled_for(now) > self.local.config.disk_timeout;
        self.disk_hung = is_stalled && !self.failed && !self.blocked;
        if self.disk_hung {
            self.lose_link(LinkLoss::DiskHung);
            self.look_for_peer();
        }
        // An operator who is about to decide should not have to wait for a write to fail.
        if matches!(&self.phase, Phase::Meeting(meeting) if meeting.is_diverged())
            && self.local.store.lacks_room_for(self.local.config.resync_batch_blocks)
        {
            self.local.note_disk_full();
        }
        if self.local.disk_full && !self.blocked && !self.local.store.is_short_of_space() {
            (self.local.disk_full, self.local.too_full_to_mirror) = (false, false);
            self.local.notice(Notice::DiskHasRoom);
        }
        if now >= self.last_heard + self.local.config.link_timeout {
            self.lose_link(LinkLoss::Silent);
        }
    }

    /// Room may be a long time coming, so neither the peer nor the clients are kept waiting for it.
    fn check_blocked(&mut self) {
        let store = &self.local.store;
        let operation = store.blocked_by();
        // The writes that were failed are in the store all the same, and none may be read until
        // it is durable.
        let is_catching_up = self.blocked && store.durable() < store.ticket();
        if let Some(operation) = operation.filter(|_| !self.blocked && !self.failed) {
            self.local.notice(Notice::DiskBlocked { operation });
        }
        self.blocked = !self.failed && (operation.is_some() || is_catching_up);
        if self.blocked {
            self.local.disk_full = true;
            self.lose_link(LinkLoss::DiskFull);
            self.fail_requests(RequestError::NoSpace);
            self.look_for_peer();
        }
    }

    fn fail_requests(&mut self, error: RequestError) {
        self.writes.fail_applied(&mut self.local, error);
        self.writes.fail_unapplied(&mut self.local, error);
        self.reads.fail(&mut self.local, error, |_| true);
    }

    /// Hands the blocks that the disk has read to whoever asked for them.
    fn deliver_reads(&mut self) {
        let local = &mut self.local;
        for Finished { job, blocks, repaired } in
            self.reader.take_finished(local, self.phase.has_peer())
        {
            match (job, self.phase.session()) {
                (Job::Client(token), _) => self.reads.data_read(token, blocks),
                (Job::Edges(token), _) => self.writes.edges_read(token, blocks),
                (Job::Peek(peeker), _) => self.peeks.read(local, peeker, blocks),
                (Job::Scrub, _) => self.scrub.read(local.now),
                (Job::Session(link, job), Some(session)) if link == local.link => {
                    session.read_finished(local, job, blocks, repaired);
                }
                (Job::Session(..) | Job::Lend(..) | Job::Mend, _) => {}
            }
        }
    }

    /// The work that no client is waiting for.
    fn background(&mut self) {
        let local = &mut self.local;
        if let Phase::Mirroring(session) = &mut self.phase {
            session.background(local, &mut self.reader);
            if session.is_level() {
                self.scrub.poll(local, &mut self.reader, session.is_busy(local.now));
            }
        }
        self.send_heartbeat_if_due();
    }
}
