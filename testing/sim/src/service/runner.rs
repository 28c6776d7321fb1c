//! A model of the runner, with the mount and the database that it starts.

use std::time::Duration;

use fastrand::Rng;
use twinvol_mirror::{RequestError, RequestId};
use twinvol_service::runner::{DAEMON_PATIENCE, FailedCheck, Report, Stage, Task, guests_patience};

use crate::{Side, World};

/// Units that hang in their stop are killed after this long.
const STILL_STOP: Duration = Duration::from_secs(60);
/// A till that has waited this long for an answer has gone.
const TILLS_PATIENCE: Duration = Duration::from_secs(10);

/// What is wrong with a machine. It outlasts a boot.
#[derive(Clone, Copy, Default)]
pub struct Ailments {
    pub unit_fails: bool,
    /// It starts well, and systemd restarts it after each crash.
    pub unit_crashes: bool,
    /// One unit sells, and another does not finish starting.
    pub start_hangs: bool,
    /// It writes all the time while it starts, as a database does that recovers. No unit sells meanwhile.
    pub start_recovers: bool,
    /// No till is in its reach, so none of its writes is a sale.
    pub has_no_till: bool,
    /// Its tills talk to a guest with a network of its own, so the daemon sees no answer.
    pub tills_are_unseen: bool,
    /// It writes all the time, beside its sales.
    pub keeps_house: bool,
    /// It has no use for its disk. Like QEMU, it connects again only at its next request.
    pub is_idle: bool,
    /// It sells before systemd calls any unit started.
    pub sells_early: bool,
    pub optional_unit_fails: bool,
    pub check_fails: bool,
    /// The runner cannot ask it about the units.
    pub systemd_is_mute: bool,
    /// It runs, and neither works nor stops until it is killed.
    pub unit_hangs: bool,
    /// While it hangs, it computes.
    pub unit_spins: bool,
    pub mount_is_busy: bool,
    /// Its card on the tills' network has no link.
    pub has_no_network: bool,
    pub fence_fails: bool,
    pub fence_is_slow: bool,
    /// It has yet to notice what becomes of its device.
    pub runner_lags: bool,
    /// It has no connection to its daemon, and its units run on.
    pub runner_is_silent: bool,
    /// Its report has waited 10 s for the daemon.
    pub report_is_old: bool,
}

#[derive(Default)]
pub(super) struct Runner {
    pub(super) report: Report,
    pub(super) has_address: bool,
    pub(super) started_at: Duration,
    /// When the present stage is over.
    done_at: Duration,
    may_refuse: bool,
    is_mounted: bool,
    is_detaching: bool,
    sale: Option<RequestId>,
    next_sale: Duration,
    pub(super) attached_at: Duration,
    pub(super) heard_at: Duration,
    /// As of the last brief.
    pub(super) is_daemon_stopping: bool,
    pub(super) listened_at: Duration,
    /// Every write that was answered.
    pub(super) sales: u64,
    /// Those of them that a till was told of.
    pub(super) told: u64,
    /// When it was, as far as the daemon has yet to see that.
    pub(super) answers: Vec<Duration>,
    /// When a till asked for the write that is under way.
    asked_at: Option<Duration>,
    next_chore: Duration,
    watched_at: Duration,
    pub(super) wrote_at: Duration,
    /// When the check last passed in this run.
    pub(super) passed_at: Option<Duration>,
    /// When the units last did anything that their runner can see.
    worked_at: Duration,
}

impl Runner {
    pub(super) fn has_mount(&self) -> bool {
        !matches!(self.report.stage, Stage::Idle | Stage::Fencing)
    }

    pub(super) fn begin(&mut self, now: Duration, rng: &mut Rng, task: Task) {
        self.report.stage = match task {
            Task::Fence => Stage::Fencing,
            Task::Start => Stage::Starting,
            Task::Yield | Task::Halt | Task::Abort | Task::Detach => Stage::Stopping,
        };
        if task == Task::Start {
            (self.started_at, self.attached_at, self.next_sale) = (now, now, now);
            (self.report.never_mounted, self.passed_at) = (true, None);
        }
        self.is_detaching = task == Task::Detach;
        let longest = if rng.bool() { 200 } else { 3000 };
        self.done_at = now + Duration::from_millis(rng.u64(..longest));
        (self.may_refuse, self.report.trouble) = (task == Task::Yield, None);
    }

    /// Returns whether it has just switched its peer off.
    pub(super) fn step(
        &mut self,
        world: &mut World,
        side: Side,
        ailments: Ailments,
        address_answers: bool,
    ) -> bool {
        if self.report.stage == Stage::Starting && self.report.never_mounted {
            if address_answers {
                self.report.stage = Stage::Idle;
                self.report.trouble = Some("the address is taken".into());
            } else {
                (self.report.never_mounted, self.report.kept) = (false, None);
            }
        }
        if ailments.start_recovers && self.report.stage == Stage::Starting {
            self.next_sale = world.now();
        }
        // Whoever keeps the file system writes to it.
        let is_kept = self.report.kept.is_some();
        let writes = is_kept || matches!(self.report.stage, Stage::Starting | Stage::Running);
        if writes
            && !ailments.runner_lags
            && !(ailments.unit_hangs && self.report.stage == Stage::Running)
            && let Err(trouble) = self.sell(world, side, ailments)
        {
            self.is_mounted = false;
            // Nothing tells the runner what has become of a unit's own connection.
            let is_unseen = self.report.plan.no_mount && self.report.stage == Stage::Running;
            if !is_kept && !is_unseen {
                self.fail(trouble);
            }
        }
        let must_go = self.report.is_leaving || self.is_detaching;
        let is_needed = self.is_mounted && ailments.mount_is_busy && !must_go;
        if is_kept && !is_needed {
            self.detach(world, side);
        }
        let now = world.now();
        self.report.served = if self.has_mount() { now - self.started_at } else { Duration::ZERO };
        if ailments.report_is_old {
            self.report.served = self.report.served.saturating_sub(Duration::from_secs(10));
        }
        self.report.may_sell = self.starts_and_sells(ailments) && !ailments.sells_early;
        self.report.lapse = ailments.unit_crashes.then(|| "the unit has crashed".into());
        self.report.warning = ailments.optional_unit_fails.then(|| "camera has crashed".into());
        if !ailments.systemd_is_mute || self.report.stage != Stage::Running {
            self.watched_at = now;
        }
        self.report.unwatched = now - self.watched_at;
        if self.report.unwatched >= Duration::from_secs(30) {
            self.report.lapse = Some("systemd does not answer".into());
        }
        let patience = guests_patience(&self.report.plan, !self.is_daemon_stopping);
        if patience.is_some_and(|it| now >= self.heard_at + it)
            && self.report.stage == Stage::Running
        {
            self.fail("the daemon stayed away");
        }
        self.check(now, ailments);
        self.has_address &= now < self.attached_at + DAEMON_PATIENCE;
        match self.report.stage {
            _ if now < self.done_at => {}
            Stage::Fencing if ailments.fence_is_slow => {}
            Stage::Fencing => {
                self.report.stage = Stage::Idle;
                self.report.trouble = ailments.fence_fails.then(|| "the fence failed".into());
                return !ailments.fence_fails;
            }
            Stage::Starting if !self.is_mounted => {}
            Stage::Starting if address_answers && !self.has_address => {
                self.fail("the address is taken")
            }
            Stage::Starting | Stage::Running if self.report.is_detached => {}
            Stage::Starting | Stage::Running if ailments.unit_fails => self.fail("the unit failed"),
            Stage::Starting if ailments.start_hangs => self.has_address = true,
            Stage::Starting | Stage::Running => {
                (self.report.stage, self.has_address) = (Stage::Running, true)
            }
            Stage::Stopping if self.may_refuse && ailments.mount_is_busy => {
                self.report.stage = Stage::Running;
                self.report.trouble = Some("the mount is busy".into());
            }
            Stage::Stopping if ailments.unit_hangs && now < self.done_at + STILL_STOP => {}
            Stage::Stopping => {
                (self.report.stage, self.has_address) = (Stage::Idle, false);
                match is_needed {
                    true => self.report.kept = Some("the mount is busy".into()),
                    false => self.detach(world, side),
                }
            }
            Stage::Idle => {}
        }
        false
    }

    /// The check of a virtual machine fails while its volume is away, and its writes are not seen here.
    fn check(&mut self, now: Duration, ailments: Ailments) {
        let is_stalled = self.sale.is_some() || !self.is_mounted;
        let is_refusing =
            self.report.stage == Stage::Stopping && self.may_refuse && ailments.mount_is_busy;
        let is_checked =
            self.report.plan.has_check && (self.report.stage == Stage::Running || is_refusing);
        let fails = ailments.check_fails || ailments.unit_hangs || is_stalled;
        if is_checked && !fails {
            self.passed_at = Some(now);
        }
        if !is_checked || !fails || !(ailments.unit_hangs || self.report.plan.no_mount) {
            self.worked_at = now;
        }
        self.report.failed_check = (is_checked && fails).then(|| FailedCheck {
            has_passed: self.passed_at.is_some(),
            lasted: now - self.passed_at.unwrap_or(self.started_at),
            idle: if ailments.unit_spins { Duration::ZERO } else { now - self.worked_at },
            fruitless: now - self.worked_at,
            complaint: "no answer".into(),
        });
    }

    fn detach(&mut self, world: &mut World, side: Side) {
        if world.node(side).is_some() {
            world.leave(side);
        }
        world.end_process(side);
        (self.report.is_detached, self.report.kept) = (false, None);
        (self.is_mounted, self.sale) = (false, None);
    }

    fn fail(&mut self, trouble: &str) {
        (self.report.stage, self.may_refuse) = (Stage::Stopping, false);
        self.report.trouble = Some(trouble.into());
    }

    fn starts_and_sells(&self, ailments: Ailments) -> bool {
        self.has_address && ailments.start_hangs && !ailments.start_recovers
    }

    /// A write connects again by itself, as the same process.
    fn sell(
        &mut self,
        world: &mut World,
        side: Side,
        ailments: Ailments,
    ) -> Result<(), &'static str> {
        let (now, is_connected) = (world.now(), world.connection(side).is_some());
        let outcome = self.sale.and_then(|sale| world.take_outcome(sale));
        if outcome.is_some() || !is_connected {
            self.sale = None;
        }
        let has_till = !ailments.has_no_till
            && !ailments.has_no_network
            && match self.report.stage {
                Stage::Starting => self.starts_and_sells(ailments),
                stage => stage == Stage::Running,
            };
        match outcome {
            Some(Ok(_)) => {
                if has_till && self.asked_at.is_some_and(|at| now < at + TILLS_PATIENCE) {
                    self.told += 1;
                    self.answers.extend((!ailments.tills_are_unseen).then_some(now));
                }
                (self.is_mounted, self.sales, self.wrote_at) = (true, self.sales + 1, now)
            }
            Some(Err(RequestError::Fenced)) => return Err("the device was fenced"),
            Some(Err(_)) if is_connected && !world.is_stopping(side) => {
                return Err("the file system has failed");
            }
            Some(Err(_)) if !self.is_mounted => return Err("cannot open the volume"),
            Some(Err(_)) | None => {}
        }
        self.report.is_detached = self.is_mounted
            && !self.report.plan.no_mount
            && (!is_connected || (self.report.is_detached && outcome.is_none()));
        if !self.report.is_detached {
            self.attached_at = now;
        }
        let is_due = !ailments.is_idle && (now >= self.next_sale || !is_connected);
        if self.sale.is_none() && (is_due || (ailments.keeps_house && now >= self.next_chore)) {
            let block =
                world.layout().block(1 + u32::try_from(self.sales % 20).expect("it is small"));
            self.sale = Some(world.start_write(side, block));
            self.asked_at = (is_due && has_till).then_some(now);
            self.next_chore = now + Duration::from_millis(200);
            if is_due {
                self.next_sale = now + Duration::from_secs(1 + self.sales % 4);
            }
        }
        Ok(())
    }
}
