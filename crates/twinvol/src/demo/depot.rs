//! Two child daemons in a temporary directory, driven through the command line.

use std::cell::RefCell;
use std::fs::{self, OpenOptions};
use std::net::{SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tempfile::TempDir;
use twinvol_nbd_client::{Address, Client, Uri};

use super::Interrupt;
use super::fibre::Fibre;

pub(super) const PATIENCE: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(40);

pub(super) struct Depot {
    pub(super) fibre: Fibre,
    servers: [Server; 2],
    interrupt: Interrupt,
    // Declared last, so removed once the daemons are gone.
    _files: TempDir,
}

pub(super) struct Server {
    pub(super) name: &'static str,
    pub(super) dir: PathBuf,
    pub(super) uri: Uri,
    pub(super) http: SocketAddr,
    program: PathBuf,
    daemon: RefCell<Option<Child>>,
}

impl Depot {
    pub(super) fn open(interrupt: Interrupt) -> Result<Depot> {
        let files = TempDir::with_prefix("twinvol-demo-").context("cannot make a directory")?;
        let program = std::env::current_exe()?;
        // The ports are held until the daemons start, so that the fibre cannot be given one.
        let ports =
            (0..4).map(|_| TcpListener::bind("127.0.0.1:0")).collect::<Result<Vec<_>, _>>()?;
        let addresses = ports.iter().map(TcpListener::local_addr).collect::<Result<Vec<_>, _>>()?;
        let (listen, http) = addresses.split_at(2);

        let servers = [("north", http[0]), ("south", http[1])].map(|(name, http)| Server {
            name,
            dir: files.path().join(name),
            uri: Address::Unix(files.path().join(format!("{name}.sock"))).export(""),
            http,
            program: program.clone(),
            daemon: RefCell::default(),
        });
        let fibre = Fibre::default();
        let north_key = servers[0].init(listen[0], fibre.lead_to(listen[1])?)?;
        let south_key = servers[1].init(listen[1], fibre.lead_to(listen[0])?)?;
        servers[0].run("trust", &[south_key.trim()])?;
        servers[1].run("trust", &[north_key.trim()])?;
        drop(ports);
        servers.iter().try_for_each(Server::start)?;
        Ok(Depot { fibre, servers, interrupt, _files: files })
    }

    pub(super) fn servers(&self) -> &[Server; 2] {
        &self.servers
    }

    pub(super) fn program(&self) -> &Path {
        &self.servers[0].program
    }

    pub(super) fn wait_for(&self, state: &str) -> Result<()> {
        let reached =
            |server: &Server| server.status().is_ok_and(|status| status["state"] == state);
        self.wait_until(&format!("both nodes are {state}"), || Ok(self.servers.iter().all(reached)))
    }

    pub(super) fn wait_until(
        &self,
        what: &str,
        mut reached: impl FnMut() -> Result<bool>,
    ) -> Result<()> {
        let start = Instant::now();
        while !reached()? {
            ensure!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
            self.interrupt.sleep(POLL)?;
        }
        Ok(())
    }

    pub(super) fn logs(&self) -> String {
        let log = |server: &Server| {
            let text = fs::read_to_string(server.log()).unwrap_or_default();
            format!("The log of {}:\n{text}", server.name)
        };
        self.servers.each_ref().map(log).join("\n")
    }
}

impl Server {
    fn init(&self, listen: SocketAddr, peer: SocketAddr) -> Result<String> {
        self.run(
            "init",
            &[
                "--volume=depot",
                "--size=4TiB",
                &format!("--node={}", self.name),
                &format!("--listen={listen}"),
                &format!("--peer={peer}"),
                &format!("--nbd={}", self.uri.address),
                &format!("--http={}", self.http),
            ],
        )
    }

    pub(super) fn start(&self) -> Result<()> {
        let log = OpenOptions::new().append(true).create(true).open(self.log())?;
        let daemon = self.command("serve").stdout(log.try_clone()?).stderr(log).spawn()?;
        self.daemon.replace(Some(daemon));
        Ok(())
    }

    /// Kills the daemon, and destroys its data.
    pub(super) fn lose_disk(&self) -> Result<()> {
        self.kill();
        Ok(fs::remove_dir_all(self.dir.join("data"))?)
    }

    fn kill(&self) {
        if let Some(mut daemon) = self.daemon.take() {
            let _ = daemon.kill().and_then(|()| daemon.wait());
        }
    }

    /// Runs `twinvol SUBCOMMAND DIR ARGUMENTS...`, and returns its result.
    pub(super) fn run(&self, subcommand: &str, arguments: &[&str]) -> Result<String> {
        let output = self.command(subcommand).args(arguments).output()?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "twinvol {subcommand} {}: {complaint}", self.name);
        Ok(String::from_utf8(output.stdout)?)
    }

    pub(super) fn json(&self, subcommand: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.run(subcommand, &["--json"])?)?)
    }

    pub(super) fn status(&self) -> Result<Value> {
        self.json("status")
    }

    pub(super) fn count(&self, field: &str) -> Result<u64> {
        self.status()?[field].as_u64().with_context(|| format!("the status lacks {field}"))
    }

    pub(super) fn client(&self) -> Result<Client> {
        Ok(Client::connect(&self.uri, PATIENCE)?)
    }

    fn command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.arg(subcommand).arg(&self.dir).stdin(Stdio::null());
        command
    }

    fn log(&self) -> PathBuf {
        self.dir.with_extension("log")
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // Its files are about to be removed, so there is nothing to stop gently for.
        self.kill();
    }
}
