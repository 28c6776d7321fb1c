//! One node: its directory, its daemon and its commands.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use serde_json::Value;

use crate::nbd::{self, Address, Client, Stream, Uri};
use crate::process::wait_until_stopped;
use crate::usage::{Usage, usage_of};
use crate::{Namespace, Output, PATIENCE, Process, run, tied_command, within};

/// What a node is made from. Clone and change them to make an impostor or a replacement.
#[derive(Clone, Debug)]
pub struct Settings {
    pub binary: PathBuf,
    pub dir: PathBuf,
    /// The daemon's output, over all its runs.
    pub log: PathBuf,
    pub volume: String,
    pub name: String,
    pub size_bytes: u64,
    pub listen: String,
    pub peer: String,
    pub nbd: Address,
    pub http: Option<String>,
    /// Pieces of TOML, merged into the configuration that `init` writes.
    pub config: Vec<String>,
    pub namespace: Option<Namespace>,
}

/// Every method takes `&self`, so that one thread can inject faults while others make load.
#[derive(Debug)]
pub struct Node {
    pub settings: Settings,
    /// For each run of its daemon.
    pub environment: Vec<(&'static str, PathBuf)>,
    daemon: Mutex<Option<Process>>,
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Setting up, and commands.
impl Node {
    pub fn new(settings: Settings) -> Node {
        Node { settings, environment: Vec::new(), daemon: Mutex::new(None) }
    }

    /// Runs `twinvol init`, applies the configuration, and returns the public key.
    #[track_caller]
    pub fn init(&self) -> String {
        let key = self.try_init().ok().trim().to_owned();
        self.settings.config.iter().for_each(|toml| self.configure(toml));
        key
    }

    pub fn try_init(&self) -> Output {
        let Settings { volume, name, size_bytes, listen, peer, nbd, http, .. } = &self.settings;
        let mut command = self.twinvol("init");
        command.args(["--volume", volume, "--node", name, "--size", &size_bytes.to_string()]);
        command.args(["--listen", listen, "--peer", peer, "--nbd", &nbd.to_string()]);
        command.args(http.iter().flat_map(|http| ["--http", http]));
        run(&mut command)
    }

    #[track_caller]
    pub fn trust(&self, key: &str) {
        self.run("trust", &[key]).ok();
    }

    /// Restarts it with its memo behind a link, as the runbook says.
    #[track_caller]
    pub fn move_memo_to(&self, place: &std::path::Path) {
        self.stop();
        let memo = self.settings.dir.join("memo");
        run(self.command("mv").arg(&memo).arg(place)).ok();
        std::os::unix::fs::symlink(place, memo).expect("the directory is writable");
        self.start();
    }

    /// Merges TOML into the configuration file. The daemon reads it when it next starts.
    pub fn configure(&self, toml: &str) {
        let path = self.config_file();
        let text = fs::read_to_string(&path).expect("the configuration is readable");
        let mut config = text.parse().expect("the configuration is TOML");
        merge(&mut config, toml.parse().expect("the addition is TOML"));
        crate::twins::overrule(&mut config);
        fs::write(&path, config.to_string()).expect("the configuration is writable");
    }

    pub fn config_file(&self) -> PathBuf {
        self.settings.dir.join("twinvol.toml")
    }

    /// Everything directly in the node's directory.
    pub fn files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.settings.dir).expect("the node has a directory");
        entries.flatten().map(|entry| entry.path()).collect()
    }

    /// The space that the node's files really take.
    pub fn disk_bytes(&self) -> u64 {
        let report = run(tied_command("du").args(["-s", "-B1"]).arg(&self.settings.dir)).ok();
        report.split('\t').next().and_then(|bytes| bytes.parse().ok()).expect("du gives a size")
    }

    /// Empties the directory, as a new disk would be.
    pub fn wipe(&self) {
        assert!(!self.is_running(), "stop {} before wiping it", self.settings.name);
        for path in self.files() {
            let removed =
                if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) };
            removed.expect("the node's files can be removed");
        }
    }

    /// Runs `twinvol SUBCOMMAND DIR ARGUMENTS...` to its end.
    pub fn run(&self, subcommand: &str, arguments: &[&str]) -> Output {
        run(self.twinvol(subcommand).args(arguments))
    }

    /// `twinvol SUBCOMMAND DIR`, not yet started.
    pub fn twinvol(&self, subcommand: &str) -> Command {
        let mut command = self.command(&self.settings.binary);
        command.arg(subcommand).arg(&self.settings.dir);
        command
    }

    /// Any program, placed where it can reach this node's TCP ports.
    pub fn command(&self, program: impl AsRef<OsStr>) -> Command {
        match &self.settings.namespace {
            Some(namespace) => namespace.command(program),
            None => tied_command(program),
        }
    }
}

/// The daemon.
impl Node {
    /// Starts the daemon, and waits until it answers `status`.
    #[track_caller]
    pub fn start(&self) {
        if let Err(status) = self.try_start() {
            panic!("{} did not start: {status}\n{}", self.settings.name, self.log_tail(10));
        }
    }

    /// As [`start`](Self::start), for a daemon that may refuse to run.
    #[track_caller]
    pub fn try_start(&self) -> Result<(), ExitStatus> {
        self.spawn();
        crate::wait_until("the daemon answers or exits", || {
            self.try_status().is_some() || self.exit_status().is_some()
        });
        self.exit_status().map_or(Ok(()), Err)
    }

    /// Starts the daemon without waiting for it.
    #[track_caller]
    pub fn spawn(&self) {
        self.spawn_with(&[]);
    }

    /// As [`spawn`](Self::spawn), with these variables in its environment.
    #[track_caller]
    pub fn spawn_with(&self, environment: &[(&str, PathBuf)]) {
        assert!(!self.is_running(), "{} is already running", self.settings.name);
        let log = || {
            let file = File::options().create(true).append(true).open(&self.settings.log);
            file.expect("the log can be opened")
        };
        let mut command = self.twinvol("serve");
        command
            .envs(self.environment.iter().chain(environment).cloned())
            .stdout(log())
            .stderr(log());
        *self.daemon() = Some(Process::spawn(command));
    }

    /// SIGKILL, if it is running. Returns once the process is gone.
    pub fn kill(&self) {
        self.note_stamp();
        let daemon = self.daemon().take();
        drop(daemon);
    }

    /// SIGKILL without waiting, for a daemon that cannot die until its disk lets go of it.
    /// Follow with [`kill`](Self::kill).
    pub fn begin_kill(&self) {
        self.note_stamp();
        self.daemon().iter_mut().for_each(Process::kill);
    }

    /// SIGTERM. The daemon must exit cleanly.
    #[track_caller]
    pub fn stop(&self) {
        let mut daemon = self.daemon().take().expect("the daemon was started");
        daemon.terminate();
        let status = daemon.wait(PATIENCE);
        assert!(status.is_some_and(|s| s.success()), "{} ended: {status:?}", self.settings.name);
    }

    /// As [`Process::pause`]. Other threads can use the node while this waits.
    #[must_use]
    pub fn pause(&self) -> bool {
        self.begin_pause().is_some_and(wait_until_stopped)
    }

    pub(crate) fn begin_pause(&self) -> Option<u32> {
        self.daemon().as_mut()?.begin_pause()
    }

    pub fn resume(&self) {
        self.daemon().iter_mut().for_each(Process::resume);
    }

    pub fn is_running(&self) -> bool {
        self.pid().is_some()
    }

    pub fn pid(&self) -> Option<u32> {
        let mut daemon = self.daemon();
        let daemon = daemon.as_mut()?;
        daemon.exit_status().is_none().then(|| daemon.id())
    }

    /// How the daemon ended, if it did so by itself.
    pub fn exit_status(&self) -> Option<ExitStatus> {
        self.daemon().as_mut()?.exit_status()
    }

    #[track_caller]
    pub fn usage(&self) -> Usage {
        let pid = self.pid().expect("the daemon is running");
        usage_of(pid).expect("/proc describes a running process")
    }

    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.settings.log).unwrap_or_default()).into()
    }

    pub fn log_tail(&self, count: usize) -> String {
        let log = self.log();
        let lines: Vec<&str> = log.lines().collect();
        lines[lines.len().saturating_sub(count)..].join("\n")
    }

    fn daemon(&self) -> MutexGuard<'_, Option<Process>> {
        self.daemon.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// What the node reports.
impl Node {
    /// `status --json`, or `None` if no daemon answers.
    pub fn try_status(&self) -> Option<Value> {
        let output = self.run("status", &["--json"]);
        output.succeeded().then(|| output.json())
    }

    #[track_caller]
    pub fn status(&self) -> Value {
        self.run("status", &["--json"]).json()
    }

    #[track_caller]
    pub fn state(&self) -> String {
        self.status()["state"].as_str().expect("the status has a state").to_owned()
    }

    /// One number from the status, such as `changed_blocks`.
    #[track_caller]
    pub fn count(&self, field: &str) -> u64 {
        let status = self.status();
        status[field].as_u64().unwrap_or_else(|| panic!("no number {field} in {status}"))
    }

    #[track_caller]
    pub fn copies(&self) -> Vec<Value> {
        serde_json::from_value(self.run("copies", &["--json"]).json()).expect("copies are a list")
    }

    #[track_caller]
    pub fn wait_for(&self, state: &str) -> Value {
        self.wait_until(state, PATIENCE, |status| status["state"] == state)
    }

    /// Waits for a status that satisfies `condition`, and returns it.
    #[track_caller]
    pub fn wait_until(
        &self,
        what: &str,
        limit: Duration,
        condition: impl Fn(&Value) -> bool,
    ) -> Value {
        let mut last = Value::Null;
        let mut met = false;
        within(limit, || {
            last = self.try_status().unwrap_or_default();
            met = !last.is_null() && condition(&last);
            met || self.exit_status().is_some()
        });
        let (name, exit) = (&self.settings.name, self.exit_status());
        assert!(met, "gave up waiting for {name}: {what}\nexit: {exit:?}\nstatus: {last}");
        last
    }
}

/// NBD.
impl Node {
    /// The volume. Other programs reach it when started by [`command`](Self::command).
    pub fn uri(&self) -> Uri {
        self.settings.nbd.export("")
    }

    /// A client of the volume, which waits up to [`PATIENCE`] for each reply.
    #[track_caller]
    pub fn client(&self) -> Client {
        self.connect(&self.uri(), PATIENCE).expect("the node accepts an NBD client")
    }

    /// The volume's read-only export, which always opens and never takes the hold.
    pub fn read_only_uri(&self) -> Uri {
        self.settings.nbd.export(&format!("{}.ro", self.settings.volume))
    }

    #[track_caller]
    pub fn reader(&self) -> Client {
        self.connect(&self.read_only_uri(), PATIENCE).expect("the read-only export opens")
    }

    pub fn connect(&self, uri: &Uri, timeout: Duration) -> nbd::Result<Client> {
        Client::over(self.dial(&uri.address, timeout)?, &uri.export)
    }

    /// A bare connection to any of the node's sockets.
    pub fn dial(&self, address: &Address, timeout: Duration) -> std::io::Result<Stream> {
        match &self.settings.namespace {
            Some(namespace) => namespace.enter(|| Stream::connect(address, timeout)),
            None => Stream::connect(address, timeout),
        }
    }
}

fn merge(into: &mut toml::Table, from: toml::Table) {
    for (key, value) in from {
        match (into.get_mut(&key), value) {
            (Some(toml::Value::Table(old)), toml::Value::Table(new)) => merge(old, new),
            (_, value) => drop(into.insert(key, value)),
        }
    }
}
