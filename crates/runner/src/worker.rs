//! Carries out orders, one at a time, and watches a service that runs. Any step may wait for the mount.
//!
//! The parts start in this order: device, mount, address, units. Whatever goes wrong with one, all are
//! stopped, and the daemon decides where to start them again. The device goes only once its file system
//! is unmounted everywhere, or has failed. Until then it is *kept*, and the next start mounts it again.
//! Units that open the volume themselves have neither device nor mount.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use twinvol_service::runner::{FailedCheck, LAST_USER_LIMIT, Stage, Task, UNWATCHED_LIMIT};

use crate::address::Address;
use crate::attachment::Attachment;
use crate::check::Check;
use crate::files::remove_file;
use crate::kernel::{self, Kernel};
use crate::settings::Settings;
use crate::tool::go_on;
use crate::watch::{self, Watch};
use crate::{members, mount, recovery, systemd, tool, units};

const LOOK_INTERVAL: Duration = Duration::from_secs(2);
const RECOVERY_INTERVAL: Duration = Duration::from_millis(250);
/// The service counts as serving for this long after its units were last seen to run.
const LOOK_HOLDS: Duration = Duration::from_secs(30);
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
    pub(crate) warning: Option<String>,
    pub(crate) failed_check: Option<FailedCheck>,
    /// When systemd last showed the units, or they last had to wait for the daemon.
    pub(crate) seen_at: Instant,
    /// How long each question to systemd has failed.
    pub(crate) unwatched: Duration,
    /// When the runner last went on after standing still itself, which is no fault of the daemon's.
    pub(crate) woke_at: Instant,
    /// When the daemon last answered.
    pub(crate) heard_at: Instant,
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

#[derive(Clone)]
pub(crate) struct Running {
    pub(crate) settings: Settings,
    pub(crate) attachment: Option<Arc<Attachment>>,
    pub(crate) since: Instant,
    /// As of the last look during its start.
    pub(crate) may_sell: Arc<AtomicBool>,
    /// Why units without a device have been killed.
    killed: Arc<OnceLock<&'static str>>,
}

/// What looks at a service that runs.
#[derive(Default)]
struct Watches {
    units: Watch,
    optional: Watch,
    check: Option<Check>,
}

impl Board {
    pub(crate) fn new(settings: Settings) -> Board {
        Board {
            settings,
            hazard: None,
            stage: Stage::Idle,
            jobs: 0,
            trouble: None,
            lapse: None,
            warning: None,
            failed_check: None,
            seen_at: Instant::now(),
            unwatched: Duration::ZERO,
            woke_at: Instant::now(),
            heard_at: Instant::now(),
            is_leaving: false,
            is_halting: false,
            running: None,
            has_mounted: true,
            kept: None,
        }
    }

    /// Why a service that runs does not count as serving.
    pub(crate) fn lapse(&self, now: Instant) -> Option<String> {
        let is_stale = self.stage == Stage::Running && now >= self.seen_at + LOOK_HOLDS;
        let stale = "the runner cannot look at the units, since systemd or a disk does not answer; \
                     see `journalctl -u 'twinvol-service@*'`";
        is_stale.then(|| stale.into()).or_else(|| self.lapse.clone())
    }
}

impl Running {
    pub(crate) fn new(
        settings: Settings,
        attachment: Option<Arc<Attachment>>,
        since: Instant,
    ) -> Running {
        Running { settings, attachment, since, may_sell: Arc::default(), killed: Arc::default() }
    }

    pub(crate) fn detached_for(&self) -> Option<Duration> {
        self.attachment.as_ref()?.detached_for()
    }

    /// Why it will never work again.
    pub(crate) fn end(&self) -> Option<String> {
        self.killed.get().map(|&it| it.into()).or_else(|| self.attachment.as_ref()?.end())
    }

    /// Units fail with their device. Those without one would wait for the daemon, and answer from their memory.
    pub(crate) fn cut_off(&self) {
        match &self.attachment {
            Some(attachment) => attachment.detach(),
            None => {
                units::end(&self.settings);
                self.killed.get_or_init(|| "its units were killed, since the daemon stayed away");
            }
        }
    }

    /// The device, the mount point and the kind of file system.
    fn mount(&self) -> Option<(&str, &str, &str)> {
        let Settings { plan, file_system, .. } = &self.settings;
        Some((&self.attachment.as_ref()?.device, &plan.mount, file_system))
    }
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

    /// How long the units' requests have been waiting for the daemon.
    pub(crate) fn waited(&self, running: &Running) -> Option<Duration> {
        match running.attachment {
            Some(_) => running.detached_for(),
            None => {
                let board = self.board();
                Some(board.heard_at.max(board.woke_at).elapsed()).filter(|it| *it >= LOOK_INTERVAL)
            }
        }
    }

    pub(crate) fn work(&self, jobs: &Receiver<Job>, wake_contact: impl Fn()) {
        let mut watches = Watches::default();
        loop {
            let job = jobs.recv_timeout(LOOK_INTERVAL);
            watches
                .check
                .take_if(|_| job.as_ref().is_ok_and(|it| !matches!(it, Job::Do(Task::Yield))));
            let mut is_untouched = false;
            let (outcome, finished) = match job {
                Ok(Job::Do(Task::Start)) => (self.start().inspect_err(|_| self.halt()), 1),
                Ok(Job::Do(Task::Yield)) => {
                    watches.check.iter_mut().for_each(Check::pause);
                    let unused = self.check_unused();
                    is_untouched = unused.is_err();
                    watches.check.take_if(|_| !is_untouched);
                    (unused.and_then(|()| self.give_way()), 1)
                }
                Ok(Job::Do(Task::Fence)) => (self.fence(), 1),
                Ok(Job::Do(Task::Halt) | Job::Retire) => {
                    self.halt();
                    if self.board().is_leaving {
                        self.end_kept(LAST_USER_LIMIT);
                    }
                    (Ok(()), 1)
                }
                Ok(Job::Do(Task::Abort)) => {
                    self.running().inspect(|it| close_to_clients(&it.settings, true));
                    self.halt();
                    (Ok(()), 1)
                }
                Ok(Job::Do(Task::Detach)) => {
                    self.halt();
                    self.end_kept(Duration::ZERO);
                    (Ok(()), 1)
                }
                Ok(Job::ClearUp(settings)) => (clear_up(&settings), 1),
                Err(RecvTimeoutError::Timeout) => match self.look(&mut watches) {
                    Ok(()) => continue,
                    Err(fault) => {
                        watches.check = None;
                        (self.give_up(fault), 0)
                    }
                },
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let mut board = self.board();
            // A move that was refused at once has left the units as they were.
            if !is_untouched {
                watches.units.resume(&board.settings);
                watches.optional = Watch::default();
                (board.lapse, board.warning, board.failed_check) =
                    (watches.units.lapse(), None, None);
                (board.seen_at, board.unwatched) = (Instant::now(), Duration::ZERO);
            }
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
        match settings.plan.mount_point() {
            Some(point) => {
                ensure!(
                    !mount::is_mounted(point),
                    "something else is mounted on {point}; unmount that"
                )
            }
            None => ensure!(kept.is_none(), "the volume's earlier mount is still in use; end that"),
        }
        settings.write(&Settings::path_in_use(&settings.name))?;
        let attachment = match kept {
            Some(kept) => kept.attachment.clone(),
            None if settings.plan.no_mount => None,
            None => Some(Attachment::new(&settings.source, &label(&settings.name))?.into()),
        };
        // A mount writes, and beside another seller that would make the pair diverge.
        let silence = probe.map_or(Ok(None), |it| it.join().expect("a probe does not panic"))?;
        let running = Arc::new(Running::new(settings, attachment, since));
        let mut board = self.board();
        (board.running, board.kept, board.has_mounted) = (Some(running.clone()), None, true);
        drop(board);
        let (settings, mut source) = (&running.settings, "the socket");
        if let Some((device, point, file_system)) = running.mount() {
            mount::mount(device, point, file_system)?;
            source = device;
        }
        let _until_the_start_ends = watch_recovery(settings.clone(), running.may_sell.clone());
        ensure!(!self.board().is_halting, "the start was called off");
        settings.address().map_or(Ok(()), |address| address.hold(silence))?;
        let units = self.start_units(&running)?;
        eprintln!("serving from {source}; the units took {:.2} s to start", units.as_secs_f64());
        Ok(())
    }

    /// Unless a halt comes. Some may sell long before the last has started. Returns how long they took.
    fn start_units(&self, running: &Running) -> Result<Duration> {
        let (settings, began) = (&running.settings, Instant::now());
        let kept_at = Cell::new(began);
        units::start(settings, &|| {
            let is_halting = self.board().is_halting;
            if !is_halting && kept_at.get().elapsed() >= LOOK_INTERVAL {
                kept_at.set(Instant::now());
                go_on(self.keep_address(running));
            }
            is_halting
        })?;
        watch::start_optional(&settings.plan.optional);
        Ok(began.elapsed())
    }

    fn keep_address(&self, running: &Running) -> Result<()> {
        let works = self.waited(running).is_none() && running.end().is_none();
        // Without its cable an interface may have no address at all, and stopping would not mend that.
        let address = running.settings.address().filter(|it| works && it.interface().is_ok());
        address.map_or(Ok(()), Address::keep)
    }

    fn check_unused(&self) -> Result<()> {
        let Some(running) = self.running().filter(|_| !self.is_kept()) else { return Ok(()) };
        let plan = &running.settings.plan;
        let Some(point) = plan.mount_point() else { return Ok(()) };
        mount::check_unused(point, &plan.all_units())
            .or_else(|_| mount::check_unused(point, &members::with_dependents(&plan.all_units())?))
    }

    /// If it fails, the service runs on, unless it could not be started again.
    fn give_way(&self) -> Result<()> {
        let Some(running) = self.running().filter(|_| !self.is_kept()) else { return Ok(()) };
        let settings @ Settings { plan, .. } = &running.settings;
        // The till sells meanwhile.
        go_on(units::stop_or_kill(&plan.optional));
        let began = Instant::now();
        let is_unwatched = self.board().unwatched >= UNWATCHED_LIMIT;
        let stopped = units::stop(settings, is_unwatched);
        eprintln!("the units took {:.2} s to stop", began.elapsed().as_secs_f64());
        let released = stopped
            .and_then(|()| settings.address().map_or(Ok(()), |address| address.let_go()))
            .and_then(|()| {
                running
                    .mount()
                    .map_or(Ok(()), |(device, point, kind)| mount::release(device, point, kind))
            });
        if let Err(obstacle) = released {
            let resumed = plan.mount_point().map_or(Ok(()), mount::check).and_then(|()| {
                ensure!(!self.board().is_halting, "the start was called off");
                self.keep_address(&running)?;
                self.start_units(&running)
            });
            resumed.inspect_err(|_| self.halt())?;
            return Err(obstacle);
        }
        self.finish();
        Ok(())
    }

    fn halt(&self) {
        let Some(running) = self.running() else { return self.finish() };
        if !self.is_kept() {
            close_to_clients(&running.settings, false);
            match running
                .mount()
                .and_then(|(device, point, kind)| mount::withdraw(device, point, kind))
            {
                None => return self.finish(),
                obstacle => self.board().kept = obstacle,
            }
        }
        self.mind_kept();
    }

    fn mind_kept(&self) {
        let is_needed = |it: Arc<Running>| {
            it.end().is_none()
                && it.mount().is_some_and(|(device, ..)| mount::has_file_system(device))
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
        let kept = self.running();
        let Some((device, point, file_system)) = kept.as_deref().and_then(Running::mount) else {
            return;
        };
        eprintln!("shutting the file system down, since it is still in use");
        go_on(mount::mount(device, point, file_system).and_then(|()| {
            go_on(mount::shut_down(device, point));
            mount::abandon(point)
        }));
        self.finish();
    }

    fn finish(&self) {
        let name = self.board().settings.name.clone();
        self.running().and_then(|it| it.attachment.clone()).inspect(|it| it.detach());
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
        tool::shell(&command, FENCE_LIMIT, &|| self.board().is_halting)
            .context("the fence command failed")
    }

    fn look(&self, watches: &mut Watches) -> Result<()> {
        self.mind_kept();
        let Some(running) = self.running().filter(|_| !self.is_kept()) else {
            watches.units.forget_old();
            return Ok(());
        };
        if self.waited(&running).is_some() && running.end().is_none() {
            self.board().seen_at = Instant::now();
            return Ok(());
        }
        let mounted = running.settings.plan.mount_point().map_or(Ok(()), mount::check);
        if let Some(reason) = running.end() {
            bail!(reason);
        }
        mounted?;
        let settings = &self.take_up_settings(&running, watches);
        watches.units.look(settings)?;
        if watches.units.unanswered().is_none() {
            go_on(watches.optional.look_at_optional(&settings.plan.optional));
        }
        let failed_check = settings.check.as_ref().and_then(|command| {
            watches.check.get_or_insert_with(|| Check::start(command.clone())).look(settings)
        });
        let mut board = self.board();
        (board.lapse, board.warning) = (watches.units.lapse(), watches.optional.warning());
        board.failed_check = failed_check;
        board.unwatched = watches.units.unanswered().unwrap_or_default();
        if watches.units.unanswered().is_none() {
            board.seen_at = Instant::now();
        }
        drop(board);
        self.keep_address(&running)
    }

    /// The optional units and the check change under a service that runs on. Returns what it runs by.
    fn take_up_settings(&self, running: &Running, watches: &mut Watches) -> Settings {
        let (old, new) = (&running.settings, self.board().settings.clone());
        if new == *old || !new.runs_like(old) {
            return old.clone();
        }
        let only_in = |these: &Settings, others: &Settings| {
            let units = these.plan.optional.iter().filter(|it| !others.plan.optional.contains(it));
            Vec::from_iter(units.cloned())
        };
        go_on(units::stop_or_kill(&only_in(old, &new)));
        go_on(new.write(&Settings::path_in_use(&new.name)));
        self.board().running = Some(Running { settings: new.clone(), ..running.clone() }.into());
        watch::start_optional(&only_in(&new, old));
        watches.units.forget_family();
        watches.check.take_if(|_| new.check != old.check);
        new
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
    close_to_clients(settings, false);
    if let Some(point) = settings.plan.mount_point() {
        go_on(mount::unmount(point).or_else(|_| mount::abandon(point)));
    }
    go_on(remove_file(&Settings::path_in_use(&settings.name)));
    bail!("its runner had died")
}

pub(crate) fn detach_orphans(name: &str) -> Result<()> {
    kernel::devices_of(&label(name)).into_iter().try_for_each(|it| Kernel::open()?.disconnect(it))
}

/// The address goes first, since another node may have it too.
fn close_to_clients(settings: &Settings, have_units_hung: bool) {
    settings.address().iter().for_each(|address| go_on(address.let_go()));
    go_on(units::stop(settings, have_units_hung));
}
