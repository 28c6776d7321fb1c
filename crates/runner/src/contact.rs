//! The runner's main thread. It reports to the daemon, and never waits for the mount.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use twinvol_service::runner::{Brief, DAEMON_PATIENCE, Probe, Report, Stage, Task};

use crate::growth;
use crate::settings::Settings;
use crate::worker::{self, Board, Job, Worker, go_on};

const REPORT_INTERVAL: Duration = Duration::from_millis(100);
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// How long a runner that leaves keeps its daemon up for the peer to start.
const HANDOVER_LIMIT: Duration = Duration::from_secs(5);

struct Contact {
    worker: Worker,
    jobs: Sender<Job>,
    taken: u64,
    /// The last job was a stop that must not wait for the daemon.
    is_halting: bool,
    probed: Option<(Probe, Instant)>,
    heard_at: Instant,
    /// What the device has been given, since it was last attached.
    size_bytes: u64,
}

/// Runs until it is told to end, and has stopped the service. `exchange` gives the daemon a report.
pub fn run(settings: Settings, mut exchange: impl FnMut(&Report) -> Result<Brief>) -> Result<()> {
    let [must_end, must_reload] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    for (signal, flag) in [(SIGTERM, &must_end), (SIGINT, &must_end), (SIGHUP, &must_reload)] {
        signal_hook::flag::register(signal, flag.clone())?;
    }
    let has_died = worker::clear_leftovers(&settings.name)?;
    let mut contact = Contact::start(settings, has_died.then(|| "its runner had died".into()));
    let (mut was_heard, mut left_at) = (true, None);
    loop {
        if must_end.swap(false, Ordering::Relaxed) {
            contact.worker.board().is_leaving = true;
            contact.give(Job::Retire);
        }
        if must_reload.swap(false, Ordering::Relaxed) {
            go_on(contact.reload());
        }
        contact.mind_device();
        let report = contact.report();
        let brief = exchange(&report);
        if let (true, Err(error)) = (std::mem::replace(&mut was_heard, brief.is_ok()), &brief) {
            eprintln!("waiting for the daemon: {error:#}");
        }
        if was_heard {
            contact.heard_at = Instant::now();
        }
        let brief = brief.unwrap_or_default();
        if report.is_leaving && report.stage == Stage::Idle {
            let waited = left_at.get_or_insert_with(Instant::now).elapsed();
            if !brief.is_handing_over || waited >= HANDOVER_LIMIT {
                return Ok(());
            }
        }
        contact.follow(brief);
        thread::park_timeout(REPORT_INTERVAL);
    }
}

impl Contact {
    fn start(settings: Settings, trouble: Option<String>) -> Contact {
        let board = Board {
            settings,
            stage: Stage::Idle,
            jobs: 0,
            trouble,
            is_leaving: false,
            running: None,
        };
        let (worker, (jobs, given)) = (Worker(Arc::new(Mutex::new(board))), mpsc::channel());
        let (theirs, contact) = (worker.clone(), thread::current());
        thread::spawn(move || theirs.work(&given, || contact.unpark()));
        Contact {
            worker,
            jobs,
            taken: 0,
            is_halting: false,
            probed: None,
            heard_at: Instant::now(),
            size_bytes: 0,
        }
    }

    fn report(&self) -> Report {
        let board = self.worker.board();
        let running = board.running.as_deref();
        Report {
            plan: board.settings.plan.clone(),
            stage: board.stage,
            is_detached: running.is_some_and(|it| {
                it.attachment.detached_for().is_some() || it.attachment.end().is_some()
            }),
            is_leaving: board.is_leaving,
            served: running.map_or(Duration::ZERO, |it| it.since.elapsed()),
            unheard: self.heard_at.elapsed(),
            probe: self.probed.map_or(Probe::Unasked, |(probe, _)| probe),
            taken: self.taken,
            trouble: board.trouble.clone(),
        }
    }

    fn follow(&mut self, brief: Brief) {
        let (is_leaving, address) = {
            let board = self.worker.board();
            (board.is_leaving, board.settings.address())
        };
        if let Some(order) = brief.order.filter(|it| it.number != self.taken && !is_leaving) {
            self.taken = order.number;
            self.give(Job::Do(order.task));
        }
        let running = self.worker.running().filter(|it| it.attachment.detached_for().is_none());
        let size_bytes = if running.is_some() { brief.size_bytes } else { 0 };
        if std::mem::replace(&mut self.size_bytes, size_bytes) < size_bytes {
            running.inspect(|it| growth::follow(&it.settings.name, size_bytes));
        }
        match address.filter(|_| brief.watches) {
            None => self.probed = None,
            Some(_) if self.probed.is_some_and(|(_, at)| at.elapsed() < PROBE_INTERVAL) => {}
            Some(address) => self.probed = Some((address.probe(), Instant::now())),
        }
    }

    fn give(&mut self, job: Job) {
        let mut board = self.worker.board();
        board.stage = match job {
            Job::Retire if matches!(board.stage, Stage::Idle | Stage::Fencing) => return,
            Job::Do(Task::Fence) => Stage::Fencing,
            Job::Do(Task::Start) => Stage::Starting,
            Job::Do(Task::Yield | Task::Halt) | Job::Retire => Stage::Stopping,
        };
        (board.jobs, board.trouble) = (board.jobs + 1, None);
        self.is_halting = matches!(job, Job::Do(Task::Halt) | Job::Retire);
        self.jobs.send(job).expect("the worker outlasts this");
    }

    fn reload(&mut self) -> Result<()> {
        let name = self.worker.board().settings.name.clone();
        let new = Settings::load(&name)?;
        let old = std::mem::replace(&mut self.worker.board().settings, new.clone());
        if !new.runs_like(&old) {
            self.give(Job::Retire);
        }
        Ok(())
    }

    /// A device without its daemon keeps the worker waiting, and its address keeps the standby waiting.
    fn mind_device(&self) {
        let Some(running) = self.worker.running() else { return };
        if running.attachment.end().is_some() {
            return go_on(worker::detach_orphans(&running.settings.name));
        }
        let Some(waited) = running.attachment.detached_for() else { return };
        let address = running.settings.address().filter(|_| waited >= DAEMON_PATIENCE);
        address.iter().for_each(|address| go_on(address.let_go()));
        if self.is_halting || address.is_some_and(|it| it.probe() == Probe::Answers) {
            running.attachment.detach();
        }
    }
}
