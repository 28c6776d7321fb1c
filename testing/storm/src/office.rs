//! Head office, which watches the storm with `twinvol fleet status`.
//!
//! On many machines it has one of its own. Each room calls it before the start, gets the operator's
//! key, and leaves its line for the inventory.

use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{ExitCode, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use tempfile::TempDir;
use twinvol_rig::{Side, join, run as run_command, tied_command};

use crate::clock::Clock;
use crate::plan::{Plan, Timeline};
use crate::room::Room;
use crate::side_channel::SideChannel;

pub(crate) const DEFAULT_PORT: u16 = 7787;
pub(crate) const EXTENSION: &str = "surveys";
const SURVEY_EVERY_SECONDS: f64 = 5.0;
const CALLERS_AWAITED: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub(crate) struct Args {
    /// When the storm begins, in Unix seconds. A node that has not called by then is not asked
    #[arg(long)]
    start: u32,
    #[arg(long, default_value_t = DEFAULT_PORT)]
    port: u16,
    /// Where the result goes
    #[arg(long)]
    out: PathBuf,
    #[arg(long, default_value = "target/release/twinvol")]
    twinvol: PathBuf,
}

/// A node's line in the inventory.
#[derive(Serialize, Deserialize)]
pub(crate) struct Listing {
    pub pair: u16,
    pub side: usize,
    pub line: String,
}

/// One `fleet status`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Survey {
    pub at: f64,
    pub seconds: f64,
    pub asked: usize,
    /// The pair, the side and the reason of each node that gave no status.
    pub silent: Vec<(u16, usize, String)>,
}

pub(crate) struct Office {
    binary: PathBuf,
    desk: TempDir,
    /// The public half.
    pub key: String,
}

impl Office {
    pub(crate) fn new(binary: PathBuf) -> Result<Office> {
        let desk = TempDir::with_prefix("twinvol-office-")?;
        let mut keygen = tied_command(&binary);
        let made =
            run_command(keygen.args(["fleet", "keygen", "--key"]).arg(desk.path().join("key")));
        ensure!(made.succeeded(), "keygen failed: {}", made.stderr.trim());
        Ok(Office { binary, desk, key: made.stdout.trim().to_owned() })
    }

    /// Surveys the nodes for as long as their load lasts, and saves that in `results`.
    pub(crate) fn watch(
        &self,
        nodes: &[Listing],
        clock: Clock,
        timeline: &Timeline,
        results: &Path,
    ) -> Result<Vec<Survey>> {
        let lines = String::from_iter(nodes.iter().map(|it| format!("{}\n", it.line)));
        fs::write(self.desk.path().join("inventory"), lines)?;
        let times = (0..).map(|n| timeline.load.start + f64::from(n) * SURVEY_EVERY_SECONDS);
        let survey = |time| {
            clock.sleep_until(time);
            self.survey(nodes, clock)
        };
        let surveys = times.take_while(|_| clock.now() + SURVEY_EVERY_SECONDS < timeline.load.end);
        let surveys = surveys.map(survey).collect::<Result<Vec<_>>>()?;
        fs::write(
            results.join("office").with_extension(EXTENSION),
            postcard::to_stdvec(&surveys)?,
        )?;
        Ok(surveys)
    }

    fn survey(&self, nodes: &[Listing], clock: Clock) -> Result<Survey> {
        let answer = self.desk.path().join("answer");
        // On one machine, it must not take the cores that a real office would have of its own.
        let mut status = tied_command("nice");
        status.arg("-19").arg(&self.binary).current_dir(self.desk.path());
        status.args(["fleet", "status", "--json", "--key", "key", "--inventory", "inventory"]);
        let at = clock.now();
        status.stdout(File::create(&answer)?).stderr(Stdio::null()).status()?;
        let seconds = clock.now() - at;
        let answer: Json = serde_json::from_slice(&fs::read(answer)?).unwrap_or_default();
        let mut errors = vec![Some("`fleet status` did not list it"); nodes.len()];
        let pairs = answer["pairs"].as_array().into_iter().flatten();
        for member in pairs.filter_map(|pair| pair["nodes"].as_array()).flatten() {
            let line = usize::try_from(member["line"].as_u64().context("a node has no line")?)?;
            errors[line - 1] = member["error"].as_str();
        }
        let silent = nodes.iter().zip(errors);
        let silent =
            silent.filter_map(|(node, error)| Some((node.pair, node.side, error?.to_owned())));
        Ok(Survey { at, seconds, asked: nodes.len(), silent: silent.collect() })
    }

    fn admit(&self, caller: TcpStream) -> Result<(Plan, Listing)> {
        let channel = SideChannel::over(caller, Side::B)?;
        channel.send(&self.key)?;
        channel.receive()
    }
}

/// Lists a room that is at `host` with the office on another machine.
pub(crate) fn call(
    office: (&str, u16),
    plan: &Plan,
    room: &Room,
    host: &str,
    by: Clock,
) -> Result<()> {
    let channel = SideChannel::open(Side::A, office.0, office.1, by)?;
    channel.send(&(plan, room.enrol(&channel.receive::<String>()?, host)?))
}

pub(crate) fn run(args: &Args) -> Result<ExitCode> {
    let office =
        Office::new(args.twinvol.canonicalize().context("no twinvol there; see --twinvol")?)?;
    let clock = Clock::starting_at(args.start.into());
    fs::create_dir_all(&args.out)?;
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, args.port))
        .with_context(|| format!("cannot listen on {}", args.port))?;
    // All rooms call at once. One that a short queue has dropped waits for ever, since the office speaks first.
    socket2::SockRef::from(&listener).listen(i32::MAX)?;
    listener.set_nonblocking(true)?;
    let (plans, nodes): (Vec<_>, Vec<_>) = thread::scope(|scope| {
        let mut calls = Vec::new();
        while clock.now() < 0.0 {
            match listener.accept() {
                Ok((caller, _)) => calls.push(scope.spawn(|| office.admit(caller))),
                Err(_) => thread::sleep(CALLERS_AWAITED),
            }
        }
        calls.into_iter().flat_map(join).unzip()
    });
    let timeline = plans.first().context("no node called before the start")?.timeline();
    let surveys = office.watch(&nodes, clock, &timeline, &args.out)?;
    println!("asked {} nodes {} times", nodes.len(), surveys.len());
    Ok(ExitCode::SUCCESS)
}
