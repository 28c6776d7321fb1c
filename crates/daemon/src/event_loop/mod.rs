//! The one thread that owns the node and all that it talks to.
//!
//! A turn waits for events, gives the node all that has arrived, polls it once, and carries out
//! what it decided. A busier node has longer turns, and so larger batches, with no timer involved.
//! Only the disk is looked at between a turn's steps too, since every write waits for its sync.
//! Under load every other turn is a [brief one](crate::turn).

mod calls;
mod data_disk;
mod report;
mod rest;
mod stop;

use std::io;
use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use mio::Poll;
use socket2::Socket;
use twinvol_admin::audit::writer::Log;
use twinvol_admin::report::{Progress, summary};
use twinvol_admin::tls::Credentials;
use twinvol_host::directory::Directory;
use twinvol_host::directory::backup::BackupFile;
use twinvol_host::directory::settings::Settings;
use twinvol_host::disk::Engine;
use twinvol_host::system::apart::Apart;
use twinvol_host::system::clock::Moment;
use twinvol_host::system::lifeline::Lifeline;
use twinvol_host::system::memory;
use twinvol_host::system::service::Supervisor;
use twinvol_host::units;
use twinvol_mirror::{
    Command, CommandId, Config, Effect, Event, Node, Notice, ScrubProgress, State,
};

use self::calls::{Calls, FIRST_CALL};
use self::data_disk::DataDisk;
use self::report::Asker;
use self::rest::{Memory, Rest};
use self::stop::{Next, Stop};
use super::clients::Clients;
use super::filling::Filling;
use super::gauge::Gauge;
use super::handle::{Handle, StartAdmin};
use super::link::{Link, Wish};
use super::machine::Machine;
use super::memo::MemoWriter;
use super::observers::Observers;
use super::opener::Opener;
use super::ports::Ports;
use super::resync_rate::ResyncRate;
use super::scrub::ScrubSaver;
use super::turn::{Turn, Turns};
use super::waiter::Waiter;
use super::{notices, token, trace};
use crate::link::key_check::Written;
use crate::service::ServiceDriver;

/// The most that a turn reads of the link, and of a large write. Short turns keep both nodes and both
/// disks at work together; long ones send the clients' whole queues round in one convoy.
const SCRATCH_BYTES: usize = 256 << 10;
/// A turn looks for events again if its last look is older than this.
const STALE_LOOK: Duration = Duration::from_millis(1);
const TIDY_INTERVAL: Duration = Duration::from_secs(1);
/// So that it shares a turn with a heartbeat.
const TIDY_SLACK: Duration = Duration::from_millis(120);

const CANNOT_WAIT: &str = "cannot wait for events";

/// The command that a signal gives.
const STOP: CommandId = 0;

/// What `serve` has opened before the loop can start.
pub(super) struct Parts {
    pub(super) node: Node,
    pub(super) directory: Directory,
    pub(super) opener: Opener,
    pub(super) poll: Poll,
    pub(super) apart: Apart,
    pub(super) engine: Engine,
    pub(super) gauge: Gauge,
    pub(super) memo: MemoWriter,
    pub(super) memo_shares_disk: bool,
    /// See [`Log::ended_at`].
    pub(super) logs_end: Option<u64>,
    pub(super) credentials: Credentials,
    pub(super) start_admin: StartAdmin,
    pub(super) nbd_listener: Socket,
    pub(super) nbd_tls: Option<super::clients::tls::Certificates>,
    /// The moment that the node's `now` counts from.
    pub(super) origin: Moment,
}

pub(super) struct EventLoop {
    node: Node,
    link: Link,
    clients: Clients,
    /// The size that a client is told as it opens the volume.
    told_size_bytes: u64,
    disk: DataDisk,
    memo: MemoWriter,
    machine: Option<Machine>,
    supervisor: Supervisor,
    lifeline: Option<Lifeline>,
    observers: Observers,
    service: ServiceDriver,
    scrub: ScrubSaver,
    settings: Settings,

    poll: Poll,
    waiter: Waiter,
    stop: Stop,
    origin: Moment,
    next_tidy: Duration,
    next_link_look: Duration,
    rest: Rest,
    resync_rate: ResyncRate,
    filling: Filling,
    calls: Calls,
    /// Those who wait for a report, and since when.
    askers: Vec<(Duration, Asker)>,

    // Kept from turn to turn only to spare allocations.
    scratch: Vec<u8>,
    effects: Vec<Effect>,
}

impl EventLoop {
    pub(super) fn new(
        parts: Parts,
        supervisor: Supervisor,
        settings: &Settings,
        config: &Config,
    ) -> io::Result<(EventLoop, Handle)> {
        let (poll, waker) = (parts.poll, parts.opener.waker.clone());
        let registry = poll.registry();
        let stop = Stop::new(registry, config.periods().stop())?;
        let (sender, calls) = mpsc::channel();
        let (identity, anchor) = (parts.node.identity().clone(), parts.node.witness().anchor);
        let mut audit_log = Log::new(parts.directory.audit_log(), identity, anchor);
        (audit_log.site, audit_log.ended_at) = (settings.site.clone(), parts.logs_end);
        let event_loop = EventLoop {
            observers: Observers::new(&parts.node, audit_log, &parts.apart, waker.clone())?,
            service: ServiceDriver::new(
                parts.origin.elapsed(),
                &parts.node,
                &parts.directory,
                &parts.apart,
            ),
            scrub: ScrubSaver::new(parts.directory.clone(), &parts.apart),
            told_size_bytes: parts.node.size_bytes(),
            node: parts.node,
            link: Link::new(&settings.peer, parts.credentials, config.periods(), waker.clone())?,
            clients: Clients::new(
                parts.nbd_listener,
                parts.nbd_tls.clone(),
                settings.nbd_insecure,
                registry,
                &parts.apart,
                waker.clone(),
            )?,
            disk: DataDisk::new(parts.engine, parts.gauge, config.home, parts.memo_shares_disk),
            memo: parts.memo,
            supervisor,
            lifeline: None,
            machine: Machine::join(&parts.directory, settings, config.scrub_bytes_per_second)
                .inspect_err(crate::machine::warn_outside)
                .unwrap_or(None),
            settings: settings.clone(),
            poll,
            waiter: Waiter::new(parts.origin, settings.busy_poll),
            stop,
            origin: parts.origin,
            next_tidy: Duration::ZERO,
            next_link_look: Duration::ZERO,
            rest: Rest::default(),
            resync_rate: ResyncRate::default(),
            filling: Filling::default(),
            calls: Calls::new(calls),
            askers: Vec::new(),
            scratch: vec![0; SCRATCH_BYTES],
            effects: Vec::new(),
        };
        let meter = Arc::new(Mutex::new(event_loop.disk.gauge.meter.clone()));
        let in_effect = Arc::new((settings.clone(), event_loop.link.own_key()).into());
        let (directory, opener) = (parts.directory, Arc::new(parts.opener));
        Ok((
            event_loop,
            Handle {
                start_admin: parts.start_admin,
                backups: Arc::new(directory.backup_file(BackupFile::State).ok().flatten().into()),
                in_effect,
                calls: sender,
                waker,
                apart: parts.apart,
                directory,
                opener,
                ports: Ports::default(),
                nbd_tls: Arc::new(parts.nbd_tls.into()),
                meter,
                warrant: None,
            },
        ))
    }

    /// Returns how far the scrub has come.
    /// Returns how far the scrub has come, and where the audit log ends, if that is known.
    pub(super) fn run(mut self) -> Result<(ScrubProgress, Option<u64>)> {
        trace::start(&self.node.identity().node)?;
        let (mut deadline, mut turns) = (Duration::ZERO, Turns::default());
        loop {
            let timeout = deadline.saturating_sub(self.now());
            self.waiter.note_load(self.node.writes_in_flight(), self.node.is_reading());
            self.waiter.wait(&mut self.poll, timeout).context(CANNOT_WAIT)?;
            let began = self.now();
            let turn = turns.begin(began, self.waiter.is_crowded());
            let now = self.gather(began, turn).context(CANNOT_WAIT)?;
            if self.node.is_turn_stale() || self.calls.has_one_held() {
                trace::end_turn();
                deadline = now;
                continue;
            }
            let disk_due = self.carry_out(now, turn);
            deadline = self.do_chores(now).min(disk_due).min(self.supervisor.beat(now));
            trace::end_turn();
            deadline = deadline.min(turns.end(turn, began, self.now()));
            let is_done = self.stop.is_stopped() && self.has_said_farewell();
            match self.stop.next(now, is_done)? {
                Next::Turn(until) => deadline = deadline.min(until),
                // Blocks that are younger than the last save would pass for a restore's after a `chown`.
                Next::Seal(until) => {
                    self.memo.save_for_stop();
                    deadline = if self.memo.is_idle() { now } else { deadline.min(until) }
                }
                Next::Exit => {
                    log!("stopped");
                    return Ok((self.node.scrub_progress(), self.observers.logs_end(&self.node)));
                }
            }
        }
    }

    fn has_said_farewell(&self) -> bool {
        let is_saved = self.node.is_at_rest() || self.node.state() == State::Failed;
        self.clients.is_empty() && self.observers.log_is_idle() && self.memo.is_idle() && is_saved
    }

    fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    fn note_readiness(&mut self) {
        let (events, quiet) = self.waiter.events();
        for event in events {
            match event.token() {
                // Calls and completions are looked for in every turn.
                token::WAKER => {}
                token::SIGNALS => self.stop.take_signals(),
                token if token >= token::LINK_LISTENER => self.link.note_readiness(event),
                _ => self.clients.note_readiness(event, quiet),
            }
        }
    }

    /// Gives the node all that has arrived. Returns the turn's time, which is from before the link
    /// was read, so that the node's timers never run ahead of what has been heard.
    fn gather(&mut self, start: Duration, turn: Turn) -> io::Result<Duration> {
        trace::begin_turn();
        self.note_readiness();
        self.clients.receive(start, turn, &self.node, self.poll.registry(), &mut self.scratch);
        // The process may have been stopped since it looked, and what it has just read may be from
        // a client that gave up meanwhile. The node must not learn the time without learning that.
        let now = self.now();
        while !self.waiter.has_looked_since(now.saturating_sub(STALE_LOOK)) {
            self.waiter.look(&mut self.poll, Duration::ZERO)?;
            self.note_readiness();
        }
        // Clients come first. Anything else may make the node disconnect them, and no request may
        // slip in between that decision and its effect.
        self.clients.submit(now, &mut self.node, self.poll.registry(), &mut self.scratch);
        if self.stop.is_signalled()
            && self.service.take_leave(now, &mut self.node)
            && self.stop.look_at_files(now, &self.disk.gauge)
        {
            self.tell_node_to_stop(now);
        }
        self.tend_disk(now);
        self.observers.hear_from_log(now, &mut self.node, self.stop.is_stopped());
        self.take_calls(now);
        while let Some(event) = self.memo.next_event() {
            trace::event(&event);
            self.node.handle(now, event);
        }
        if let Some(space) = self.disk.gauge.reading() {
            self.node.handle(now, space);
        }
        self.disk.leave_displaced_files(&mut self.node, self.stop.is_running());
        if self.stop.is_running() {
            self.disk.keep_touched_files(&mut self.node);
        }
        self.link.receive(now, turn, &mut self.scratch, |event| {
            self.node.handle_from_link(now, self.origin.elapsed(), event)
        });
        self.node.handle(now, Event::LinkRead { by: self.now() });
        self.look_at_link(now);
        self.tend_disk(now);
        Ok(now)
    }

    fn look_at_link(&mut self, now: Duration) {
        if now >= self.next_link_look
            && self.node.watches_link(now)
            && let Some(delivery) = self.link.delivery()
        {
            self.next_link_look = now + STALE_LOOK;
            self.node.handle(now, Event::Delivery(delivery));
        }
    }

    /// Tells the node what the disk has finished, and starts the operations that follow from it.
    /// Returns when the node must be polled on that account, or the disk looked at again.
    fn tend_disk(&mut self, now: Duration) -> Duration {
        let exact = self.now();
        let due = if self.disk.reap(now, exact, &mut self.node) { now } else { Duration::MAX };
        self.node.follow_completions(&mut self.effects);
        self.route_effects(exact);
        due.min(self.disk.submit(now))
    }

    /// Polls the node, and starts all that it decides: messages, disk operations, a save and replies.
    /// Returns when the disk calls for another turn.
    fn carry_out(&mut self, now: Duration, turn: Turn) -> Duration {
        self.node.poll_messages(now, &mut self.effects);
        self.route_effects(now);
        // The peer has further to go with a write than our own disk has, so it gets it first.
        self.link.send();
        // A brief turn has the replies, and its poll of the disk may have a slice of the sweep.
        if turn == Turn::Brief {
            self.clients.send(now, self.poll.registry());
        }
        self.node.poll_disk(&mut self.effects);
        self.route_effects(now);
        self.disk.submit(now);
        self.node.poll_memo(&mut self.effects);
        self.route_effects(now);
        if turn == Turn::Full {
            self.clients.send(now, self.poll.registry());
        }
        let due = self.tend_disk(now);
        self.link.send_bulk();
        due.min(self.tend_disk(now))
    }

    /// What no client is waiting for: observers, tidying, the machine's budget and finding a link.
    /// Returns when the next turn is due.
    fn do_chores(&mut self, now: Duration) -> Duration {
        let service_due = self.service.follow(now, &mut self.node, || self.link.hears_peer(now));
        let is_news = self.observers.follow(now, &mut self.node);
        if is_news || (now >= self.next_tidy && self.observers.has_readers()) {
            self.askers.push((now, Asker::Readers));
        }
        self.give_reports(now);
        if now >= self.next_tidy {
            self.tidy(now);
        }
        self.disk.answer_probes(&mut self.node, self.stop.is_running());
        let (pair, share) = (self.link.pair_id(), self.node.share());
        if std::mem::take(&mut share.times_link) {
            share.tcp_round_trip = self.link.round_trip_with_queues();
        }
        let budget = self.machine.as_mut().and_then(|machine| machine.pay(pair, share));
        let wish = self.wish_for_link();
        let written =
            Written { has_lone_writes: self.node.has_lone_writes(), tip: self.node.tip() };
        if let Some(up) =
            self.link.connect(now, wish, written, self.poll.registry(), &mut self.scratch)
        {
            // The meeting decides whether a fetch fits, and something else may just have taken the room.
            self.disk.gauge.refresh();
            self.node.handle(now, up);
            return now;
        }
        if self.link.is_called() {
            self.node.handle(now, Event::PeerCalls);
            if self.wish_for_link() != wish {
                return now;
            }
        }
        [
            self.node.next_deadline(),
            self.node.next_glance(),
            service_due,
            self.link.deadline(wish),
            self.clients.deadline(now, &self.node),
        ]
        .into_iter()
        .chain(budget.map(|wait| now + wait))
        .chain(self.askers.iter().any(|(asked, _)| *asked > now).then_some(now))
        .fold(self.next_tidy + TIDY_SLACK, Duration::min)
    }

    fn wish_for_link(&self) -> Wish {
        match &self.node {
            node if node.calls_peer() => Wish::Calling,
            node if node.wants_link() => Wish::Wanted,
            node if node.is_resting() => Wish::IfCalled,
            _ => Wish::None,
        }
    }

    fn route_effects(&mut self, now: Duration) {
        trace::look(&self.node, &self.effects);
        let mut effects = std::mem::take(&mut self.effects);
        effects.drain(..).for_each(|effect| self.route(now, effect));
        self.effects = effects;
    }

    fn route(&mut self, now: Duration, effect: Effect) {
        match effect {
            Effect::Reply { id, result } if id < FIRST_CALL => {
                self.clients.reply(now, &self.node, id, result)
            }
            Effect::Reply { id, result } => self.calls.reply(id, result),
            Effect::Answer { id: STOP, .. } => self.stop.node_has_stopped(now),
            Effect::Answer { id, result } => self.calls.answer(id, result),
            Effect::Disk { id, op } => self.disk.queue(now, id, op),
            Effect::Send { link, lane, parts } => self.link.queue(link, lane, parts),
            Effect::DropLink(link) => self.link.reset(now, link),
            Effect::SaveMemo { id, bytes } => self.memo.save(id, bytes),
            Effect::Opened { client, result } => self.clients.answer_opening(now, client, result),
            Effect::DisconnectClients => self.clients.disconnect_from_volume(now),
            Effect::Disconnect(client) => self.clients.disconnect(now, client),
            Effect::Notice(notice) => {
                log!("{}", notices::describe(&notice));
                if let Notice::Grown { size_bytes } = notice {
                    // One that has been told the old size would take a part of the volume for all of it.
                    if size_bytes > self.told_size_bytes && self.node.may_have_missed_growth() {
                        self.clients.disconnect_from_volume(now);
                    }
                    self.told_size_bytes = self.told_size_bytes.max(size_bytes);
                    self.clients.grow(size_bytes);
                }
                if let Notice::DiskAttached = notice {
                    self.clients.disconnect_beyond(now, self.node.size_bytes());
                    self.told_size_bytes = self.told_size_bytes.min(self.node.size_bytes());
                }
                if let Notice::DiskFailed { .. } = notice {
                    self.disk.is_said_to_have_failed(&self.node);
                }
            }
        }
    }

    fn tell_node_to_stop(&mut self, now: Duration) {
        self.disk.keep_touched_files(&mut self.node);
        log!("stopping");
        self.stop.node_is_told(now);
        self.clients.stop();
        self.supervisor.stopping();
        self.node.handle(now, Event::Command { id: STOP, command: Command::Stop });
    }

    /// Once a second: closes stalled clients, updates what is shown, and gives memory back.
    fn tidy(&mut self, now: Duration) {
        self.next_tidy = now + TIDY_INTERVAL;
        self.node.set_wall_clock(self.now(), units::unix_time());
        self.clients.tidy(now);
        trace::flush();
        self.disk.drive.shrink();
        if self.disk.gauge.meter.is_stuck() {
            DataDisk::probe(&mut self.node, self.stop.is_running());
        }
        let (state, used_bytes) = (self.node.settled_state(), self.node.used_bytes());
        self.supervisor.show(summary::state_name(state));
        let resyncing = self.sample_resync(now, state);
        self.filling.sample(now, used_bytes);
        self.tend_lifeline(used_bytes);
        self.scrub.note(now, || self.node.status_without_history().scrub);
        match self.rest.review(self.node.work_asked(), resyncing) {
            Memory::GoesBack => {
                self.disk.drive.give_back();
                memory::give_back();
            }
            Memory::IsNeeded => memory::suit_store_of(used_bytes),
            Memory::HasGoneBack => {}
        }
    }

    /// Returns whether there is one.
    fn sample_resync(&mut self, now: Duration, state: State) -> bool {
        let status = (state != State::Connected).then(|| self.node.settled_status());
        let remaining = status.as_ref().filter(|it| Progress::applies_to(it));
        self.resync_rate.sample(now, remaining.map(|it| it.resync_remaining_blocks));
        let is_apart = matches!(state, State::Separated | State::Joining);
        let is_paused =
            status.as_ref().is_some_and(|it| it.resync_limit_bytes_per_second == Some(0));
        if !(remaining.is_some() || is_apart) || is_paused {
            self.resync_rate.excuse();
        }
        remaining.is_some()
    }

    /// Only for a service, whose unit says what it may do. Nodes that are run by hand or by the
    /// hundred stay small, and take no priority.
    fn tend_lifeline(&mut self, used_bytes: u64) {
        let is_needed = self.supervisor.is_there() && self.clients.has_local_writer();
        self.disk.drive.keep_all_threads(is_needed);
        if is_needed {
            self.link.hire_courier(self.poll.registry());
        }
        match &mut self.lifeline {
            _ if !is_needed => self.lifeline = None,
            Some(lifeline) => lifeline.suit_store_of(used_bytes),
            None => self.lifeline = Some(Lifeline::new(used_bytes)),
        }
    }
}
