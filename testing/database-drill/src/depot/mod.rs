//! One pair with its offices, through several rounds. The methods of [`Depot`] are grouped by who
//! acts: here those that look and keep score, then `faults`, the `service`, and the `operator`.

mod faults;
mod operator;
pub(crate) mod recovery;
mod service;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use fastrand::Rng;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use serde_json::Value;
use tempfile::TempDir;
use twinvol_drill::disk::Disk;
use twinvol_rig::nbd::Uri;
use twinvol_rig::{Node, Output, PATIENCE, Pair, Side};

pub(crate) use self::faults::Condition;
pub(crate) use self::service::OPENING;
use crate::campaign::Plan;
use crate::ledger::{Sales, SharedLedger};
use crate::mount::Client;
use crate::office::Office;
use crate::scenario::Scenario;
use crate::score::{Promise, Score};
use crate::shell::{command, require, run_within, succeed};

const VOLUME_BYTES: u64 = 256 << 20;

pub(crate) struct Depot {
    // Dropped in this order: the offices, the nodes, their disks, the mount points.
    offices: [Option<Office>; 2],
    pair: Pair,
    /// Each is mounted at its node's `data/`, as the guide has it.
    disks: [Disk; 2],
    scratch: Scratch,
    pub(crate) ledger: SharedLedger,
    conditions: [Condition; 2],
    link_whole: bool,
    aims_at_sweep: bool,
    copied_back: Option<CopiedBack>,
    pub(crate) rng: Rng,
    score: Score,
    began: Instant,
    story: Vec<String>,
}

pub(crate) const CRITICAL: Option<i32> = Some(2);

/// A node's files have been copied back in this round, which is a possible loss.
struct CopiedBack {
    side: Side,
    /// The other node may then not have seen it go, and report a loss of unknown size instead (G35).
    peer_was_down: bool,
    /// An `accept` has come after the report, or was of that old disk itself.
    was_shown: bool,
}

/// A tmpfs, so that checking an image waits for no disk.
struct Scratch(TempDir);

impl Scratch {
    fn new() -> Result<Scratch> {
        let dir = TempDir::with_prefix("twinvol-database-drill-")?;
        mount(Some("tmpfs"), dir.path(), Some("tmpfs"), MsFlags::empty(), None::<&str>)?;
        // PostgreSQL's user must get through.
        fs::set_permissions(dir.path(), fs::Permissions::from_mode(0o755))?;
        Ok(Scratch(dir))
    }

    fn join(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        let _ = umount2(self.0.path(), MntFlags::MNT_DETACH);
    }
}

impl Depot {
    /// A default `init` and `mkfs`, and no further step.
    pub(crate) fn new(plan: &Plan, seed: u64) -> Result<Depot> {
        let scratch = Scratch::new()?;
        let mut builder = Pair::builder(&plan.twinvol).cuttable().size_bytes(VOLUME_BYTES);
        for side in Side::BOTH {
            builder = builder.dir(side, scratch.join(side.name()));
        }
        let access = plan.access.iter().map(|access| format!("access = '{access}'"));
        for toml in plan.config.iter().cloned().chain(access) {
            builder = builder.config(&toml);
        }
        let disk = |side| faults::new_disk(plan.file_system, &scratch, side);
        let disks = [disk(Side::A)?, disk(Side::B)?];
        let mut depot = Depot {
            offices: [None, None],
            pair: builder.start(),
            disks,
            scratch,
            ledger: SharedLedger::default(),
            conditions: [Condition::Up; 2],
            link_whole: true,
            aims_at_sweep: plan.aim_at_sweep,
            copied_back: None,
            rng: Rng::with_seed(!seed),
            score: Score::default(),
            began: Instant::now(),
            story: Vec::new(),
        };
        fs::create_dir(depot.scratch.join("round"))?;
        let side = depot.any_side();
        let mut office = depot.attach(side, Client::Qemu, PATIENCE)?;
        office.install(if depot.one_in(2) { "WAL" } else { "DELETE" })?;
        office.close(PATIENCE)?;
        depot.pair.wait_for("connected");
        Ok(depot)
    }

    /// A round begins and ends with a level pair that nobody has mounted.
    pub(crate) fn play(&mut self, scenario: &Scenario, seed: u64) -> Result<Score> {
        fs::remove_dir_all(self.scratch.join("round"))?;
        fs::create_dir(self.scratch.join("round"))?;
        (self.rng, self.began) = (Rng::with_seed(seed), Instant::now());
        self.story.clear();
        let side = self.any_side();
        let played = (scenario.play)(self, side);
        self.record_failure(played, Promise::Serves);
        // Even if the scenario got stuck: the sales must still be somewhere.
        let closed = self.close_round();
        self.record_failure(closed, Promise::Settles);
        Ok(std::mem::take(&mut self.score))
    }

    /// An error names the promise that it breaks as its context, or else it counts against `default`.
    fn record_failure(&mut self, outcome: Result<()>, default: Promise) {
        if let Err(error) = outcome {
            let promise = error.downcast_ref().copied().unwrap_or(default);
            self.check(promise, false, || error.root_cause().to_string());
        }
    }

    pub(crate) fn check(&mut self, promise: Promise, held: bool, why: impl FnOnce() -> String) {
        self.score.observe(promise, 1, usize::from(!held));
        if !held {
            self.testify(promise, &why());
        }
    }

    fn check_sales(&mut self, promise: Promise, wanted: &Sales, found: &Sales, place: &str) {
        let missing: Vec<_> = wanted.difference(found).collect();
        self.score.observe(promise, wanted.len(), missing.len());
        if let (Some(first), Some(last)) = (missing.first(), missing.last()) {
            let count = missing.len();
            self.testify(promise, &format!("{count} sales, {first} to {last}, are not {place}"));
        }
    }

    fn testify(&mut self, promise: Promise, evidence: &str) {
        let line = format!("BROKEN {promise}: {}", evidence.trim_end());
        self.note(&line);
        self.score.evidence.push(line);
    }

    pub(crate) fn note(&mut self, text: &str) {
        self.story.push(format!("{:7.3} {text}", self.began.elapsed().as_secs_f32()));
    }

    pub(crate) fn story(&self) -> String {
        self.story.join("\n") + "\n"
    }

    /// Counts a situation for the report.
    pub(crate) fn reach(&mut self, situation: &str) {
        self.note(&format!("({situation})"));
        self.score.reach(situation, 1);
    }

    pub(crate) fn one_in(&mut self, chances: u32) -> bool {
        self.rng.u32(..chances) == 0
    }

    pub(crate) fn any_side(&mut self) -> Side {
        Side::BOTH[self.rng.usize(..2)]
    }

    pub(crate) fn linger(&mut self, milliseconds: std::ops::Range<u64>) {
        sleep(Duration::from_millis(self.rng.u64(milliseconds)));
    }

    /// A path that is new in this round, and kept if the round fails.
    fn fresh_path(&mut self, name: &str) -> PathBuf {
        let name = format!("round/{}-{name}", self.story.len());
        self.note(&name);
        self.scratch.join(&name)
    }

    pub(crate) fn node(&self, side: Side) -> &Node {
        self.pair.node(side)
    }

    /// For probes, which must not take the hold.
    pub(crate) fn read_only_uri(&self, side: Side) -> Uri {
        let settings = &self.node(side).settings;
        settings.nbd.export(&format!("{}.ro", settings.volume))
    }

    fn ask(&self, side: Side, words: &[&str], limit: Duration) -> Result<Output> {
        let settings = &self.node(side).settings;
        let mut command = command!(&settings.binary, words[0], &settings.dir);
        command.args(&words[1..]);
        run_within(limit, command)
    }

    /// Runs `twinvol SUBCOMMAND DIR ARGUMENTS...`, on the record.
    pub(crate) fn run(&mut self, side: Side, words: &[&str]) -> Result<Output> {
        let output = self.ask(side, words, PATIENCE)?;
        let Output { code, stdout, stderr, .. } = &output;
        let (name, words) = (side.name(), words.join(" "));
        self.note(
            format!("{name}$ twinvol {words}: {code:?} {stdout:.400}{stderr:.400}").trim_end(),
        );
        Ok(output)
    }

    fn json(&mut self, side: Side, subcommand: &str) -> Result<Value> {
        Ok(serde_json::from_str(&require(self.ask(side, &[subcommand, "--json"], PATIENCE)?)?)?)
    }

    /// Null if the node does not answer.
    pub(crate) fn status(&mut self, side: Side) -> Value {
        let limit = match self.conditions[side.index()] {
            Condition::Up => PATIENCE,
            Condition::DiskHung => Duration::from_secs(1),
            Condition::Paused | Condition::Down => return Value::Null,
        };
        let output = self.ask(side, &["status", "--json"], limit).and_then(require);
        let status: Value =
            output.ok().and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default();
        let said = format!("{} says {}", side.name(), summary(&status));
        if !self.story.iter().rev().take(2).any(|line| line.ends_with(&said)) {
            self.note(&said);
        }
        status
    }

    pub(crate) fn await_status(
        &mut self,
        side: Side,
        what: &str,
        wanted: impl Fn(&Value) -> bool,
    ) -> Result<Value> {
        let began = Instant::now();
        while began.elapsed() < PATIENCE && self.node(side).exit_status().is_none() {
            let status = self.status(side);
            if !status.is_null() && wanted(&status) {
                return Ok(status);
            }
            sleep(Duration::from_millis(20));
        }
        let exit = self.node(side).exit_status();
        Err(anyhow!("{} never said {what}; exit: {exit:?}", side.name())).context(Promise::Settles)
    }

    pub(crate) fn await_state(&mut self, side: Side, state: &str) -> Result<Value> {
        self.await_status(side, state, |status| status["state"] == state)
    }

    /// If the node says `connected`, whatever was committed there before is in the other volume too.
    pub(crate) fn note_if_mirrored(&mut self, side: Side) -> bool {
        let sales = self.ledger.lock().volume(side).clone();
        let connected = self.status(side)["state"] == "connected";
        if connected {
            self.ledger.lock().volume(side.other()).extend(sales);
        }
        connected
    }

    pub(crate) fn await_level(&mut self) -> Result<()> {
        for side in Side::BOTH {
            while !self.note_if_mirrored(side) {
                self.await_state(side, "connected")?;
            }
        }
        Ok(())
    }

    /// The story, the logs of the nodes and the offices, and the images that were inspected.
    pub(crate) fn keep_evidence(mut self, dir: &Path) -> Result<()> {
        self.offices = [None, None];
        fs::create_dir_all(dir)?;
        fs::write(dir.join("story.txt"), self.story())?;
        for side in Side::BOTH {
            self.node(side).kill();
            fs::write(dir.join(format!("{}.log", side.name())), self.node(side).log())?;
        }
        let mut copy = command!("cp", "-a", "--sparse=always", "--target-directory", dir);
        copy.args(["round", "a", "b"].map(|name| self.scratch.join(name)));
        succeed(copy).map(drop)
    }
}

pub(crate) fn holds(status: &Value, side: Side) -> bool {
    list(&status["holders"]).iter().any(|holder| holder == side.name())
}

/// A list that is missing counts as empty.
pub(crate) fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn summary(status: &Value) -> String {
    let findings: Vec<_> =
        list(&status["findings"]).iter().flat_map(|f| f["id"].as_str()).collect();
    let [state, freshness, holders] = ["state", "freshness", "holders"].map(|name| &status[name]);
    format!("{state}, {freshness}, held by {holders}, {findings:?}").replace('"', "")
}
