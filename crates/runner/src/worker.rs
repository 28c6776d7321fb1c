//! Carries out orders, one at a time, and watches a service that runs. Any step may wait for the mount.
//!
//! The parts start in this order: device, mount, address, units. Whatever goes wrong with one, all are
//! stopped, and the daemon decides where to start them again.

use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use twinvol_service::runner::{Stage, Task};

use crate::attachment::Attachment;
use crate::kernel::{self, Kernel};
use crate::settings::{Settings, remove_file};
use crate::{mount, tool, units};

const LOOK_INTERVAL: Duration = Duration::from_secs(2);
const FENCE_LIMIT: &str = "60s";

pub(crate) enum Job {
    Do(Task),
    /// Stop, since the runner is ending or its settings have changed.
    Retire,
}

/// What the two threads share.
pub(crate) struct Board {
    /// For the next start.
    pub(crate) settings: Settings,
    pub(crate) stage: Stage,
    /// Those that the worker has yet to finish. Until it has, the stage is that of the last.
    pub(crate) jobs: u32,
    pub(crate) trouble: Option<String>,
    pub(crate) is_leaving: bool,
    pub(crate) running: Option<Arc<Running>>,
}

pub(crate) struct Running {
    pub(crate) settings: Settings,
    pub(crate) attachment: Attachment,
    pub(crate) since: Instant,
}

#[derive(Clone)]
pub(crate) struct Worker(pub(crate) Arc<Mutex<Board>>);

impl Worker {
    pub(crate) fn board(&self) -> MutexGuard<'_, Board> {
        self.0.lock().expect("nothing panics with it")
    }

    pub(crate) fn running(&self) -> Option<Arc<Running>> {
        self.board().running.clone()
    }

    pub(crate) fn work(&self, jobs: &Receiver<Job>, wake_contact: impl Fn()) {
        loop {
            let (outcome, finished) = match jobs.recv_timeout(LOOK_INTERVAL) {
                Ok(Job::Do(Task::Start)) => (self.start().inspect_err(|_| self.halt()), 1),
                Ok(Job::Do(Task::Yield)) => (self.give_way(), 1),
                Ok(Job::Do(Task::Fence)) => (self.fence(), 1),
                Ok(Job::Do(Task::Halt) | Job::Retire) => {
                    self.halt();
                    (Ok(()), 1)
                }
                Err(RecvTimeoutError::Timeout) => match self.look() {
                    Ok(()) => continue,
                    Err(fault) => (self.give_up(fault), 0),
                },
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let mut board = self.board();
            board.jobs -= finished;
            let trouble = outcome.err().map(|error| format!("{error:#}"));
            trouble.iter().for_each(|trouble| eprintln!("{trouble}"));
            if board.jobs == 0 {
                board.stage = if board.running.is_some() { Stage::Running } else { Stage::Idle };
                board.trouble = trouble;
            }
            wake_contact();
        }
    }

    fn start(&self) -> Result<()> {
        if self.running().is_some() {
            return Ok(());
        }
        eprintln!("starting");
        let (settings, since) = (self.board().settings.clone(), Instant::now());
        let probe = settings.address().map(|address| address.probe_ahead());
        settings.write(&Settings::path_in_use(&settings.name))?;
        let attachment = Attachment::new(&settings.source, &label(&settings.name))?;
        let running = Arc::new(Running { settings, attachment, since });
        self.board().running = Some(running.clone());
        let Running { settings, attachment, .. } = &*running;
        if let Err(error) =
            mount::mount(&attachment.device, &settings.plan.mount, &settings.file_system)
        {
            // What is mounted there is not this runner's to unmount.
            self.board().running = None;
            return Err(error);
        }
        let silence = probe.and_then(|it| it.join().expect("a probe does not panic"));
        settings.address().map_or(Ok(()), |address| address.hold(silence))?;
        let own = since.elapsed();
        units::start(&settings.name, &settings.plan.units)?;
        let (device, units) = (&attachment.device, since.elapsed() - own);
        eprintln!("serving from {device}; the units took {:.2} s to start", units.as_secs_f64());
        Ok(())
    }

    /// If it fails, the service runs on, unless it could not be started again.
    fn give_way(&self) -> Result<()> {
        let Some(running) = self.running() else { return Ok(()) };
        let Settings { name, plan, .. } = &running.settings;
        mount::check_unused(&plan.mount, &plan.units)
            .or_else(|_| mount::check_unused(&plan.mount, &units::with_dependents(&plan.units)?))?;
        let began = Instant::now();
        let stopped = units::stop(name, &plan.units);
        eprintln!("the units took {:.2} s to stop", began.elapsed().as_secs_f64());
        if let Err(obstacle) = stopped.and_then(|()| mount::unmount(&plan.mount)) {
            units::start(name, &plan.units).inspect_err(|_| self.halt())?;
            return Err(obstacle);
        }
        running.settings.address().iter().for_each(|address| go_on(address.let_go()));
        self.finish();
        Ok(())
    }

    fn halt(&self) {
        self.running().iter().for_each(|running| take_down(&running.settings));
        self.finish();
    }

    fn finish(&self) {
        let name = self.board().settings.name.clone();
        self.running().iter().for_each(|running| running.attachment.detach());
        go_on(detach_orphans(&name));
        go_on(remove_file(&Settings::path_in_use(&name)));
        if self.board().running.take().is_some() {
            eprintln!("stopped");
        }
    }

    fn fence(&self) -> Result<()> {
        let command = self.board().settings.fence.clone().context("no fence command is set")?;
        eprintln!("fencing the other node");
        let arguments = ["--verbose", "--kill-after=5s", FENCE_LIMIT, "sh", "-c", &command];
        tool::run("timeout", arguments).map(drop).context("the fence command failed")
    }

    fn look(&self) -> Result<()> {
        let Some(running) = self.running() else { return Ok(()) };
        let Running { settings, attachment, .. } = &*running;
        if attachment.detached_for().is_some() {
            return Ok(());
        }
        let mounted = mount::check(&settings.plan.mount);
        if let Some(reason) = attachment.end() {
            bail!(reason);
        }
        mounted?;
        units::check(&settings.plan.units)?;
        // Without its cable an interface may have no address at all, and stopping would not mend that.
        let address = settings.address().filter(|it| it.interface().is_ok());
        address.map_or(Ok(()), |address| address.hold(None))
    }

    /// At a shutdown systemd stops the units before the runner, and that is no fault of theirs.
    fn give_up(&self, fault: anyhow::Error) -> Result<()> {
        let is_shutdown = units::machine_is_shutting_down();
        let mut board = self.board();
        (board.stage, board.is_leaving) = (Stage::Stopping, board.is_leaving || is_shutdown);
        drop(board);
        self.halt();
        if is_shutdown { Ok(()) } else { Err(fault) }
    }
}

pub(crate) fn label(name: &str) -> String {
    format!("twinvol-service@{name}")
}

/// Ends what a runner that died has left. Nothing would reconnect its device, so that goes first.
/// Returns whether there was anything.
pub(crate) fn clear_leftovers(name: &str) -> Result<bool> {
    detach_orphans(name)?;
    let path = Settings::path_in_use(name);
    let Some(settings) = Settings::read(&path)? else { return Ok(false) };
    eprintln!("stopping what the last runner has left");
    take_down(&settings);
    remove_file(&path).map(|()| true)
}

pub(crate) fn detach_orphans(name: &str) -> Result<()> {
    kernel::devices_of(&label(name)).into_iter().try_for_each(|it| Kernel::open()?.disconnect(it))
}

/// All but the device. The address goes first, since another node may have it too.
fn take_down(settings: &Settings) {
    let Settings { name, plan, .. } = settings;
    settings.address().iter().for_each(|address| go_on(address.let_go()));
    go_on(units::stop(name, &plan.units));
    if let Err(obstacle) = mount::unmount(&plan.mount) {
        eprintln!("detaching the mount, although {obstacle:#}");
        go_on(mount::abandon(&plan.mount));
    }
}

pub(crate) fn go_on(outcome: Result<()>) {
    outcome.unwrap_or_else(|error| eprintln!("{error:#}"));
}
