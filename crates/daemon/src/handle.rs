//! How other threads reach the node.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use mio::Waker;
use socket2::Socket;
use twinvol_admin::control::Lineage;
use twinvol_admin::control::admin::Roster;
use twinvol_admin::report::backup::BackupReport;
use twinvol_admin::report::{Report, health};
use twinvol_admin::tls::Credentials;
use twinvol_host::directory::Directory;
use twinvol_host::directory::keys::PublicKey;
use twinvol_host::directory::settings::Settings;
use twinvol_host::system::apart::Apart;
use twinvol_host::system::queue::{self, Consumer, Producer};
use twinvol_mirror::{
    Act, Answer, Asker, Command, Export, Refusal, Reply, Request, RequestError, State, Tip, Witness,
};

use super::clients::tls::Certificates;
use super::gauge::Meter;
use super::link::Routes;
use super::machine::Machine;
use super::notices;
use super::observers::{MAX_UNREAD, News};
use super::opener::{NewDisk, Opener};
use super::ports::Ports;
use crate::control::warrant::Warrant;
use crate::service::ServiceCall;

/// How often a waiting decision looks whether its caller is still there.
const CALLER_INTERVAL: Duration = Duration::from_millis(20);
/// How often a waiting decision looks whether the disk is out. It gives up if that is so twice running.
const DISK_INTERVAL: Duration = Duration::from_secs(3);
/// How long a decision that is made waits for its records. The peer gives up on its log sooner.
const RECORDS_PATIENCE: Duration = Duration::from_secs(12);
const UNAWAITED: &str = "the caller has gone";
const UNRECORDED: &str = "this node's disk is full or hangs, and has yet to record this decision; it \
    may still take effect once that disk is back, so see to the disk, and then check `twinvol status`";

pub(super) type StartAdmin = fn(Socket, Roster, Handle) -> std::io::Result<()>;

pub(super) enum Call {
    Report(Sender<Report>),
    Subscribe(Producer<News>),
    Witness(Sender<Witness>),
    Lineage(Tip, Sender<Lineage>),
    /// The answer waits until the audit log has every decision so far, or is reported to be behind.
    AwaitLog(Sender<()>),
    Command(Command, Option<Asker>, Sender<Result<Answer, Refusal>>),
    Request(Request, Sender<Result<Reply, RequestError>>),
    SetCredentials(Credentials, Sender<()>),
    Retune(Box<Settings>),
    SetRoutes(Routes),
    SetMachine(Option<Box<Machine>>),
    SetCertificates(Option<Certificates>),
    CanRecordSettings(Vec<Act>, Sender<bool>),
    AuditSetting(Box<Act>),
    /// The link's port at this place in `listen` has been opened.
    Listen(usize, Socket),
    ListenForClients(Socket, Sender<std::io::Result<()>>),
    /// The answer waits until the disk has shown whether it works.
    MayAttach(Sender<bool>),
    Stranded(Sender<twinvol_mirror::Stranded>),
    Attach(Box<NewDisk>, Sender<Result<()>>),
    Service(ServiceCall),
    /// An order, or a request to the service, that counts only while the warrant holds.
    Warranted(Warrant, Box<Call>),
}

/// Each caller waits for its answers, and callers are few, so the queue needs no bound.
#[derive(Clone)]
pub struct Handle {
    pub(super) calls: Sender<Call>,
    pub(super) waker: Arc<Waker>,
    pub(crate) apart: Apart,
    pub(super) directory: Directory,
    pub(super) opener: Arc<Opener>,
    pub(super) ports: Ports,
    /// Starts the admin API, which can itself change the settings that call for it.
    pub(super) start_admin: StartAdmin,
    /// With this node's key.
    pub(super) in_effect: Arc<Mutex<(Settings, PublicKey)>>,
    pub(super) nbd_tls: Arc<Mutex<Option<Certificates>>>,
    /// That of the disk which is in service.
    pub(super) meter: Arc<Mutex<Meter>>,
    /// In memory, so that no report waits for the directory's disk.
    pub(super) backups: Arc<Mutex<Option<BackupReport>>>,
    /// That of the remote operator in whose name this handle gives orders.
    pub(crate) warrant: Option<Warrant>,
}

/// An answer that is on its way.
#[must_use]
pub struct Pending<T>(Receiver<T>);

impl<T> Pending<T> {
    pub fn wait(self) -> Result<T> {
        self.0.recv().map_err(|_| anyhow!("the daemon has stopped; start it and try again"))
    }
}

/// A version that the node holds still until this is dropped.
pub(crate) struct Frozen<'a> {
    handle: &'a Handle,
    pub(crate) number: u64,
}

impl Drop for Frozen<'_> {
    fn drop(&mut self) {
        let _a_restart_thaws_everything = self.handle.command(Command::Thaw(self.number));
    }
}

/// It belongs in both nodes' logs.
fn is_joint(command: &Command) -> bool {
    matches!(
        command,
        Command::Resolve(_)
            | Command::ResolveExactly(..)
            | Command::Release(_)
            | Command::Snapshot(_)
            | Command::Settle(..)
    )
}

impl Handle {
    pub fn report(&self) -> Result<Report> {
        self.call(Call::Report).wait().map(|report| self.complete(report))
    }

    /// Adds to a report of the event loop's what would be too slow to find there.
    pub(crate) fn complete(&self, mut report: Report) -> Report {
        let meter = self.meter.lock().expect("nothing panics with it").clone();
        report.space = meter.space(report.spare_bytes);
        report.findings.extend(self.ports.findings());
        let nbd_tls = self.nbd_tls.lock().expect("nothing panics with it").clone();
        report.findings.extend(nbd_tls.as_ref().and_then(Certificates::finding));
        report.findings.extend(meter.no_reserve.finding());
        let backups = self.backups.lock().expect("nothing panics with it").clone();
        report.backup = backups.map(|it| it.as_of(twinvol_host::units::unix_time().as_secs()));
        health::assess(&mut report);
        report
    }

    /// It ends when the daemon does, or when the caller has fallen too far behind.
    pub(crate) fn subscribe(&self) -> Consumer<News> {
        let (reader, news) = queue::bounded(MAX_UNREAD);
        self.tell(Call::Subscribe(reader));
        news
    }

    pub(crate) fn lineage(&self, tip: Tip) -> Result<Lineage> {
        ensure!(tip.is_sound(), "a backup's history is damaged; see `twinvol backup check`");
        self.call(|answer| Call::Lineage(tip, answer)).wait()
    }

    pub fn witness(&self) -> Result<Witness> {
        self.call(Call::Witness).wait()
    }

    /// Logs what an operator has asked for, and has the node do it in that name.
    pub fn order(&self, command: Command, asker: &Asker) -> Result<Answer> {
        let (is_decision, is_joint) = (command.is_decision(), is_joint(&command));
        let answer = self.place(command, asker).wait()??;
        Ok(if is_decision { self.once_logged(answer, is_joint) } else { answer })
    }

    /// For a decision that is answered only once the disk has it. It cannot be taken back, and a disk
    /// that is full or hangs may never take it, so the caller is told that much.
    pub fn order_for_disk(&self, command: Command, asker: &Asker) -> Result<Answer> {
        self.order_while_awaited(command, asker, || None)
    }

    /// The same. Once the caller has gone, `withdrawal` gives the command that takes the decision back,
    /// unless it has been made.
    pub(crate) fn order_while_awaited(
        &self,
        command: Command,
        asker: &Asker,
        withdrawal: impl Fn() -> Option<Command>,
    ) -> Result<Answer> {
        ensure!(withdrawal().is_none(), UNAWAITED);
        let (is_joint, mut looked_at_disk) = (is_joint(&command), Instant::now());
        let (pending, mut was_out) = (self.place(command, asker), false);
        loop {
            if let Some(withdrawal) = withdrawal() {
                log!("{asker} no longer waits for an answer");
                self.command(withdrawal)?;
                bail!(UNAWAITED);
            }
            match pending.0.recv_timeout(CALLER_INTERVAL) {
                Ok(outcome) => return Ok(self.once_logged(outcome?, is_joint)),
                Err(RecvTimeoutError::Disconnected) => return Ok(pending.wait()??),
                Err(RecvTimeoutError::Timeout) if looked_at_disk.elapsed() < DISK_INTERVAL => {}
                Err(RecvTimeoutError::Timeout) => {
                    looked_at_disk = Instant::now();
                    let is_out = self.call(Call::Report).wait()?.status.state == State::Failed;
                    ensure!(!(was_out && is_out), UNRECORDED);
                    was_out = is_out;
                }
            }
        }
    }

    /// Orders a resolve, which may wait for hours, and withdraws it if its caller goes meanwhile.
    pub fn resolve(
        &self,
        command: Command,
        asker: &Asker,
        has_gone: impl Fn() -> bool,
    ) -> Result<Answer> {
        let pending = self.place(command, asker);
        loop {
            match pending.0.recv_timeout(CALLER_INTERVAL) {
                Ok(outcome) => return Ok(self.once_logged(outcome?, true)),
                Err(RecvTimeoutError::Disconnected) => break,
                Err(RecvTimeoutError::Timeout) if has_gone() => {
                    log!("{asker} no longer waits for the resolve");
                    let _it_may_be_too_late = self.order(Command::Withdraw, asker);
                    break;
                }
                Err(RecvTimeoutError::Timeout) => {}
            }
        }
        Ok(self.once_logged(pending.wait()??, true))
    }

    /// Until the log has a decision, its entry is only on the data disk, and would be lost with that.
    /// One that `is_joint` is told to a new disk again, so both memos must have it too, and both logs.
    fn once_logged(&self, answer: Answer, is_joint: bool) -> Answer {
        let deadline = Instant::now() + RECORDS_PATIENCE;
        let waits =
            [Command::AwaitMemo, Command::AwaitPeersRecords].into_iter().filter(|_| is_joint);
        let waits =
            Vec::from_iter(waits.map(|it| self.call(|answer| Call::Command(it, None, answer))));
        let _it_is_made_even_if_the_daemon_has_stopped = self.call(Call::AwaitLog).wait();
        for Pending(wait) in waits {
            let _or_the_link_has_failed =
                wait.recv_timeout(deadline.saturating_duration_since(Instant::now()));
        }
        answer
    }

    fn place(&self, command: Command, asker: &Asker) -> Pending<Result<Answer, Refusal>> {
        log!("{asker} asks to {}", notices::wish(&command));
        self.call(|answer| self.warranted(Call::Command(command, Some(asker.clone()), answer)))
    }

    pub(crate) fn warranted(&self, order: Call) -> Call {
        match &self.warrant {
            Some(warrant) => Call::Warranted(warrant.clone(), order.into()),
            None => order,
        }
    }

    /// For commands that only look. A decision needs an asker for the audit log: see [`Self::order`].
    pub fn command(&self, command: Command) -> Result<Answer> {
        Ok(self.begin(command)?.wait()??)
    }

    /// The same, without waiting.
    pub(crate) fn begin(&self, command: Command) -> Result<Pending<Result<Answer, Refusal>>> {
        ensure!(!command.is_decision(), "a decision came without its asker; report this bug");
        Ok(self.call(|answer| Call::Command(command, None, answer)))
    }

    /// For a command that is answered with [`Answer::Frozen`].
    pub(crate) fn freeze(&self, command: Command) -> Result<Frozen<'_>> {
        match self.command(command)? {
            Answer::Frozen(Export::Frozen(number), _) => Ok(Frozen { handle: self, number }),
            other => unreachable!("{other:?} is no frozen image"),
        }
    }

    pub fn request(&self, request: Request) -> Pending<Result<Reply, RequestError>> {
        self.call(|answer| Call::Request(request, answer))
    }

    pub fn set_credentials(&self, credentials: Credentials) -> Result<()> {
        self.call(|answer| Call::SetCredentials(credentials, answer)).wait()
    }

    pub(super) fn call<T>(&self, call: impl FnOnce(Sender<T>) -> Call) -> Pending<T> {
        let (answer, pending) = mpsc::channel();
        // If the loop has ended the call is dropped, and `wait` says so.
        self.tell(call(answer));
        Pending(pending)
    }

    pub(super) fn tell(&self, call: Call) {
        let _ = self.calls.send(call);
        let _ = self.waker.wake();
    }
}

impl twinvol_admin::report::diff::RunningNode for Handle {
    fn report(&self) -> Result<Report> {
        Handle::report(self)
    }

    fn command(&self, command: Command) -> Result<Answer> {
        Handle::command(self, command)
    }
}
