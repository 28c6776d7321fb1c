//! Carries out orders, one at a time, and watches a service that runs. Any step may wait for the mount.
//!
//! The parts start in this order: device, mount, address, units. Whatever goes wrong with one, all are
//! stopped, and the daemon decides where to start them again. The device goes only once its file system
//! is unmounted everywhere, or has failed. Until then it is *kept*, and the next start mounts it again.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use twinvol_service::runner::{LAST_USER_LIMIT, Stage, Task};

use crate::address::Silence;
use crate::attachment::Attachment;
use crate::kernel::{self, Kernel};
use crate::settings::{Settings, remove_file};
use crate::watch::Watch;
use crate::{members, mount, recovery, systemd, tool, units};

const LOOK_INTERVAL: Duration = Duration::from_secs(2);
const RECOVERY_INTERVAL: Duration = Duration::from_millis(250);
const FENCE_LIMIT: &str = "60s";

pub(crate) enum Job {
    Do(Task),
    /// Stop, since the runner is ending or its settings have changed.
    Retire,
    /// Stop what a runner that died has left.
    ClearUp(Box<Settings>),
}

/// What the threads share.
pub(crate) struct Board {
    /// For the next start.
    pub(crate) settings: Settings,
    pub(crate) stage: Stage,
    /// Those that the worker has yet to finish. Until it has, the stage is that of the last.
    pub(crate) jobs: u32,
    pub(crate) trouble: Option<String>,
    pub(crate) lapse: Option<String>,
    /// What the last review of the settings has found.
    pub(crate) hazard: Option<String>,
    pub(crate) is_leaving: bool,
    /// The last job is a stop that calls off any earlier job.
    pub(crate) is_halting: bool,
    pub(crate) running: Option<Arc<Running>>,
    /// The last start has come as far as the mount.
    pub(crate) has_mounted: bool,
    /// Only the device is left of `running`, for this reason.
    pub(crate) kept: Option<String>,
}

pub(crate) struct Running {
    pub(crate) settings: Settings,
    pub(crate) attachment: Arc<Attachment>,
    pub(crate) since: Instant,
    /// As of the last look during its start.
    pub(crate) may_sell: Arc<AtomicBool>,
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
        let mut watch = Watch::default();
        loop {
            let (outcome, finished) = match jobs.recv_timeout(LOOK_INTERVAL) {
                Ok(Job::Do(Task::Start)) => (self.start().inspect_err(|_| self.halt()), 1),
                Ok(Job::Do(Task::Yield)) => (self.give_way(), 1),
                Ok(Job::Do(Task::Fence)) => (self.fence(), 1),
                Ok(Job::Do(Task::Halt) | Job::Retire) => {
                    self.halt();
                    if self.board().is_leaving {
                        self.end_kept(LAST_USER_LIMIT);
                    }
                    (Ok(()), 1)
                }
                Ok(Job::Do(Task::Detach)) => {
                    self.halt();
                    self.end_kept(Duration::ZERO);
                    (Ok(()), 1)
                }
                Ok(Job::ClearUp(settings)) => (clear_up(&settings), 1),
                Err(RecvTimeoutError::Timeout) => match self.look(&mut watch) {
                    Ok(()) => continue,
                    Err(fault) => (self.give_up(fault), 0),
                },
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let mut board = self.board();
            watch.resume(&board.settings);
            board.lapse = watch.lapse();
            board.jobs -= finished;
            let trouble = outcome.err().map(|error| format!("{error:#}"));
            trouble.iter().for_each(|trouble| eprintln!("{trouble}"));
            if board.jobs == 0 {
                let runs = board.running.is_some() && board.kept.is_none();
                board.stage = if runs { Stage::Running } else { Stage::Idle };
                (board.trouble, board.is_halting) = (trouble, false);
            }
            wake_contact();
        }
    }

    fn is_kept(&self) -> bool {
        self.board().kept.is_some()
    }

    fn start(&self) -> Result<()> {
        self.mind_kept();
        let kept = self.running();
        if kept.is_some() && !self.is_kept() {
            return Ok(());
        }
        eprintln!("starting");
        let (settings, since) = (self.board().settings.clone(), Instant::now());
        let probe = settings.address().map(|address| address.probe_ahead());
        let point = &settings.plan.mount;
        ensure!(!mount::is_mounted(point), "something else is mounted on {point}; unmount that");
        settings.write(&Settings::path_in_use(&settings.name))?;
        let attachment = match kept {
            Some(kept) => kept.attachment.clone(),
            None => Attachment::new(&settings.source, &label(&settings.name))?.into(),
        };
        // A mount writes, and beside another seller that would make the pair diverge.
        let silence = probe.map_or(Ok(None), |it| it.join().expect("a probe does not panic"))?;
        let running = Arc::new(Running { settings, attachment, since, may_sell: Arc::default() });
        let mut board = self.board();
        (board.running, board.kept, board.has_mounted) = (Some(running.clone()), None, true);
        drop(board);
        let Running { settings, attachment, .. } = &*running;
        mount::mount(&attachment.device, &settings.plan.mount, &settings.file_system)?;
        let _until_the_start_ends = watch_recovery(settings.clone(), running.may_sell.clone());
        let (device, units) = (&attachment.device, self.open_to_clients(settings, silence)?);
        eprintln!("serving from {device}; the units took {:.2} s to start", units.as_secs_f64());
        Ok(())
    }

    /// Takes the address and starts the units, unless a halt comes. Returns how long the units took.
    fn open_to_clients(&self, settings: &Settings, silence: Option<Silence>) -> Result<Duration> {
        ensure!(!self.board().is_halting, "the start was called off");
        settings.address().map_or(Ok(()), |address| address.hold(silence))?;
        let began = Instant::now();
        units::start(settings, &|| self.board().is_halting)?;
        Ok(began.elapsed())
    }

    /// If it fails, the service runs on, unless it could not be started again.
    fn give_way(&self) -> Result<()> {
        let Some(running) = self.running().filter(|_| !self.is_kept()) else { return Ok(()) };
        let settings @ Settings { name, plan, file_system, .. } = &running.settings;
        mount::check_unused(&plan.mount, &plan.units).or_else(|_| {
            mount::check_unused(&plan.mount, &members::with_dependents(&plan.units)?)
        })?;
        let began = Instant::now();
        let stopped = units::stop(name, &plan.units);
        eprintln!("the units took {:.2} s to stop", began.elapsed().as_secs_f64());
        let released = stopped
            .and_then(|()| settings.address().map_or(Ok(()), |address| address.let_go()))
            .and_then(|()| mount::release(&running.attachment.device, &plan.mount, file_system));
        if let Err(obstacle) = released {
            let resumed =
                mount::check(&plan.mount).and_then(|()| self.open_to_clients(settings, None));
            resumed.inspect_err(|_| self.halt())?;
            return Err(obstacle);
        }
        self.finish();
        Ok(())
    }

    fn halt(&self) {
        let Some(running) = self.running() else { return self.finish() };
        if !self.is_kept() {
            let Running { settings, attachment, .. } = &*running;
            close_to_clients(settings);
            match mount::withdraw(&attachment.device, &settings.plan.mount, &settings.file_system) {
                None => return self.finish(),
                obstacle => self.board().kept = obstacle,
            }
        }
        self.mind_kept();
    }

    fn mind_kept(&self) {
        let is_needed = |it: Arc<Running>| {
            it.attachment.end().is_none() && mount::has_file_system(&it.attachment.device)
        };
        if self.is_kept() && !self.running().is_some_and(is_needed) {
            self.finish();
        }
    }

    /// A file system that would outlast its device is written out, and takes no more.
    fn end_kept(&self, patience: Duration) {
        let began = Instant::now();
        while self.is_kept() && began.elapsed() < patience {
            std::thread::sleep(Duration::from_millis(100));
            self.mind_kept();
        }
        let Some(kept) = self.running() else { return };
        let (device, point) = (&kept.attachment.device, &kept.settings.plan.mount);
        eprintln!("shutting the file system down, since it is still in use");
        go_on(mount::mount(device, point, &kept.settings.file_system).and_then(|()| {
            go_on(mount::shut_down(device, point));
            mount::abandon(point)
        }));
        self.finish();
    }

    fn finish(&self) {
        let name = self.board().settings.name.clone();
        self.running().iter().for_each(|running| running.attachment.detach());
        go_on(detach_orphans(&name));
        go_on(remove_file(&Settings::path_in_use(&name)));
        let mut board = self.board();
        board.kept = None;
        if board.running.take().is_some() {
            eprintln!("stopped");
        }
    }

    fn fence(&self) -> Result<()> {
        let command = self.board().settings.fence.clone().context("no fence command is set")?;
        eprintln!("fencing the other node");
        let arguments = ["--verbose", "--kill-after=5s", FENCE_LIMIT, "sh", "-c", &command];
        let is_called_off = || self.board().is_halting;
        tool::finish(Command::new("timeout").args(arguments), &is_called_off)
            .map(drop)
            .context("the fence command failed")
    }

    fn look(&self, watch: &mut Watch) -> Result<()> {
        self.mind_kept();
        let Some(running) = self.running().filter(|_| !self.is_kept()) else {
            watch.forget_old();
            return Ok(());
        };
        let Running { settings, attachment, .. } = &*running;
        if attachment.detached_for().is_some() {
            return Ok(());
        }
        let mounted = mount::check(&settings.plan.mount);
        if let Some(reason) = attachment.end() {
            bail!(reason);
        }
        mounted?;
        watch.look(settings)?;
        self.board().lapse = watch.lapse();
        // Without its cable an interface may have no address at all, and stopping would not mend that.
        let address = settings.address().filter(|it| it.interface().is_ok());
        address.map_or(Ok(()), |address| address.hold(None))
    }

    /// At a shutdown systemd stops the units before the runner, and that is no fault of theirs.
    fn give_up(&self, fault: anyhow::Error) -> Result<()> {
        let is_shutdown = systemd::machine_is_shutting_down();
        let mut board = self.board();
        (board.stage, board.is_leaving) = (Stage::Stopping, board.is_leaving || is_shutdown);
        drop(board);
        self.halt();
        if is_shutdown { Ok(()) } else { Err(fault) }
    }
}

/// Ends once the sender is dropped. It has a thread, so that no start waits for systemd's answers to it.
fn watch_recovery(settings: Settings, may_sell: Arc<AtomicBool>) -> Sender<()> {
    let (goes_on, ends) = mpsc::channel();
    std::thread::spawn(move || {
        while ends.recv_timeout(RECOVERY_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            go_on(recovery::may_sell(&settings).map(|it| may_sell.store(it, Ordering::Relaxed)));
        }
    });
    goes_on
}

pub(crate) fn label(name: &str) -> String {
    format!("twinvol-service@{name}")
}

/// Returns why that run has ended.
fn clear_up(settings: &Settings) -> Result<()> {
    eprintln!("stopping what the last runner has left");
    close_to_clients(settings);
    go_on(mount::unmount(&settings.plan.mount).or_else(|_| mount::abandon(&settings.plan.mount)));
    go_on(remove_file(&Settings::path_in_use(&settings.name)));
    bail!("its runner had died")
}

pub(crate) fn detach_orphans(name: &str) -> Result<()> {
    kernel::devices_of(&label(name)).into_iter().try_for_each(|it| Kernel::open()?.disconnect(it))
}

/// The address goes first, since another node may have it too.
fn close_to_clients(settings: &Settings) {
    settings.address().iter().for_each(|address| go_on(address.let_go()));
    go_on(units::stop(&settings.name, &settings.plan.units));
}

pub(crate) fn go_on(outcome: Result<()>) {
    outcome.unwrap_or_else(|error| eprintln!("{error:#}"));
}
