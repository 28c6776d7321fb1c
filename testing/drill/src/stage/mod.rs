//! All that a scenario can do to a depot in one round. The methods of [`Stage`] are grouped by who
//! is acting: here those that look and wait, then `faults` and `power` losses, the `operator`'s
//! commands, the `alarms` that a round may leave, and the `auditor`, who reads the audit logs.

mod alarms;
mod auditor;
mod faults;
mod operator;
mod power;

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use twinvol_load::SECTORS_PER_BLOCK;
use twinvol_rig::PATIENCE;
use twinvol_rig::nbd::{self, Client};

pub(crate) use self::alarms::Alarms;
pub(crate) use self::auditor::ExpectedLogs;
pub(crate) use self::operator::KnownCopies;
use crate::depot::Depot;
use crate::load::Load;
use crate::promise::{Promise, Tally};
use crate::record::{NODES, Node, Outcome, Sample, State};
use crate::recorder::{Kind, Order, Recorder, Session};

/// A broken promise that leaves nothing more to try in this round.
#[derive(Debug)]
pub(crate) struct Stuck(pub(crate) Promise, pub(crate) String);

impl std::fmt::Display for Stuck {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.1)
    }
}

impl std::error::Error for Stuck {}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Condition {
    #[default]
    Up,
    Paused,
    DiskFaulty,
    Down,
}

pub(crate) struct Stage<'a> {
    pub(crate) depot: &'a Depot,
    pub(crate) recorder: &'a Recorder,
    pub(crate) load: &'a Load,
    pub(crate) rng: RefCell<Rng>,
    pub(crate) reached: RefCell<Tally>,
    conditions: [Cell<Condition>; 2],
    link_whole: Cell<bool>,
    /// A whole server has been put back from a backup in this round.
    pub(crate) has_restored: Cell<bool>,
    /// A resync has been slowed or paused.
    paced: Cell<bool>,
}

pub(crate) fn connect(depot: &Depot, node: Node) -> nbd::Result<Client> {
    Client::connect(&depot.node(node).uri(), PATIENCE)
}

pub(crate) fn sample(depot: &Depot, recorder: &Recorder, node: Node) -> Option<Sample> {
    // Not through the rig, whose wrappers would triple the cost of polling.
    let settings = &depot.node(node).settings;
    let mut status = Command::new(&settings.binary);
    status.arg("status").arg(&settings.dir).arg("--json");
    recorder.sample(node, || {
        let output = status.output().ok().filter(|output| output.status.success())?;
        serde_json::from_slice(&output.stdout).ok()
    })
}

impl<'a> Stage<'a> {
    pub(crate) fn new(depot: &'a Depot, recorder: &'a Recorder, load: &'a Load, rng: Rng) -> Self {
        let (rng, link_whole) = (RefCell::new(rng), Cell::new(true));
        let (reached, conditions, paced) = Default::default();
        let has_restored = Cell::new(false);
        Stage { depot, recorder, load, rng, reached, conditions, link_whole, has_restored, paced }
    }

    pub(crate) fn below(&self, bound: usize) -> usize {
        self.rng.borrow_mut().usize(..bound)
    }

    pub(crate) fn one_in(&self, chances: usize) -> bool {
        self.below(chances) == 0
    }

    pub(crate) fn linger(&self, milliseconds: Range<u64>) {
        sleep(Duration::from_millis(self.rng.borrow_mut().u64(milliseconds)));
    }

    pub(crate) fn reach(&self, situation: impl Into<String>) {
        self.reached.borrow_mut().reach(situation, 1);
    }

    pub(crate) fn condition(&self, node: Node) -> Condition {
        self.conditions[node].get()
    }

    pub(crate) fn sample(&self, node: Node) -> Option<Sample> {
        sample(self.depot, self.recorder, node)
    }

    /// Repeats `attempt` until it gives a result, which `promise` says that it soon must.
    pub(crate) fn insist<T>(
        &self,
        promise: Promise,
        what: &str,
        mut attempt: impl FnMut() -> Option<T>,
    ) -> Result<T> {
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            if let Some(result) = attempt() {
                self.recorder.inspect(promise, true, String::new);
                return Ok(result);
            }
            NODES.into_iter().try_for_each(|node| self.ensure_alive(node))?;
            sleep(Duration::from_millis(5));
        }
        Err(Stuck(promise, format!("waited {PATIENCE:?} for {what}")).into())
    }

    pub(crate) fn await_state(&self, node: Node, states: &[State]) -> Result<Sample> {
        self.insist(Promise::Settles, &format!("node {node} to be one of {states:?}"), || {
            self.sample(node).filter(|sample| states.contains(&sample.state))
        })
    }

    pub(crate) fn await_status(
        &self,
        node: Node,
        what: &str,
        wanted: impl Fn(&Sample) -> bool,
    ) -> Result<Sample> {
        let what = format!("node {node} to say that {what}");
        self.insist(Promise::Settles, &what, || self.sample(node).filter(&wanted))
    }

    /// Writes one whole block, which a working node must accept whatever has become of its peer.
    pub(crate) fn probe(&self, node: Node) -> Result<()> {
        let order = self.any_write();
        self.insist(Promise::StaysWritable, &format!("node {node} to acknowledge a write"), || {
            let mut session = self.recorder.open(node, || connect(self.depot, node)).ok()?;
            self.recorder.burst(&mut session, &[order])[0].acknowledged().then_some(())
        })
    }

    /// A node that can record nothing must refuse a write. Silence is no answer.
    pub(crate) fn probe_refusal(&self, node: Node) -> Result<()> {
        let outcome = self.recorder.burst(&mut self.session(node)?, &[self.any_write()])[0].outcome;
        let is_refused = matches!(outcome, Outcome::Refused(_));
        self.recorder.inspect(Promise::ReadsOwnWrites, is_refused, || {
            format!("node {node}, which has no disk for its memo, answers a write with {outcome:?}")
        });
        Ok(())
    }

    pub(super) fn any_write(&self) -> Order {
        let blocks = self.depot.area.sectors() / SECTORS_PER_BLOCK;
        let sector = self.rng.borrow_mut().u32(..blocks) * SECTORS_PER_BLOCK;
        Order { kind: Kind::Write, sector, sectors: SECTORS_PER_BLOCK }
    }

    /// A client whose requests are not recorded.
    pub(crate) fn client(&self, node: Node) -> Result<Client> {
        let what = format!("node {node} to accept a client");
        self.insist(Promise::Settles, &what, || connect(self.depot, node).ok())
    }

    pub(crate) fn session(&self, node: Node) -> Result<Session> {
        let what = format!("node {node} to accept a client");
        let open = || self.recorder.open(node, || connect(self.depot, node)).ok();
        self.insist(Promise::Settles, &what, open)
    }

    /// Reads everything: a volume never has holes.
    pub(crate) fn read_back(&self, node: Node) -> Result<()> {
        // The checker judges a failed read, like any other.
        self.recorder.read_image(&mut self.session(node)?).ok();
        Ok(())
    }

    fn ensure_alive(&self, node: Node) -> Result<()> {
        let process = self.depot.node(node);
        process.exit_status().map_or(Ok(()), |status| {
            let text = format!("node {node} ended, {status}:\n{}", process.log_tail(8));
            Err(Stuck(Promise::NeverCrashes, text).into())
        })
    }
}
