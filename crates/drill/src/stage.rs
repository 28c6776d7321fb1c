//! The faults that a scenario can apply to a depot. Each goes into the record.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use fastrand::Rng;
use twinvol_rig::nbd::{self, Client};
use twinvol_rig::{PATIENCE, Side};

use crate::content::{SECTORS_PER_BLOCK, Value};
use crate::depot::Depot;
use crate::disk::{Health, Unflushed};
use crate::load::{Load, RaiseOnDrop};
use crate::promise::{Promise, Tally};
use crate::record::{NODES, Node, Sample, State, What, peer};
use crate::recorder::{Kind, Order, Recorder};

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

/// Looking and waiting.
impl<'a> Stage<'a> {
    pub(crate) fn new(depot: &'a Depot, recorder: &'a Recorder, load: &'a Load, rng: Rng) -> Self {
        let (rng, link_whole) = (RefCell::new(rng), Cell::new(true));
        let (reached, conditions) = Default::default();
        Stage { depot, recorder, load, rng, reached, conditions, link_whole }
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

    /// Writes one whole block, which a working node must accept whatever has become of its peer.
    pub(crate) fn probe(&self, node: Node) -> Result<()> {
        let blocks = self.depot.area.sectors() / SECTORS_PER_BLOCK;
        let sector = self.rng.borrow_mut().u32(..blocks) * SECTORS_PER_BLOCK;
        let order = Order { kind: Kind::Write, sector, sectors: SECTORS_PER_BLOCK };
        self.insist(Promise::StaysWritable, &format!("node {node} to acknowledge a write"), || {
            let mut client = connect(self.depot, node).ok()?;
            self.recorder.burst(node, &mut client, &[order])[0].acknowledged().then_some(())
        })
    }

    pub(crate) fn client(&self, node: Node) -> Result<Client> {
        let what = format!("node {node} to accept a client");
        self.insist(Promise::Settles, &what, || connect(self.depot, node).ok())
    }

    /// Reads everything, unless the node is entitled to keep a reader waiting for the link.
    pub(crate) fn read_back(&self, node: Node) -> Result<()> {
        let sample = self.insist(Promise::Settles, "a status", || self.sample(node))?;
        if sample.missing_blocks == 0 && sample.state != State::Joining {
            // The checker judges a failed read, like any other.
            self.recorder.read_image(node, &mut self.client(node)?).ok();
        }
        Ok(())
    }

    fn ensure_alive(&self, node: Node) -> Result<()> {
        let process = self.depot.node(node);
        match process.exit_status() {
            Some(status) if self.condition(node) != Condition::DiskFaulty => {
                let text = format!("node {node} ended, {status}:\n{}", process.log_tail(8));
                Err(Stuck(Promise::NeverCrashes, text).into())
            }
            _ => Ok(()),
        }
    }
}

/// The link.
impl Stage<'_> {
    pub(crate) fn cut(&self) {
        let link = self.depot.pair.link();
        let sender = self.one_in(3).then(|| Side::BOTH[self.below(2)]);
        self.reach(if sender.is_some() { "cuts, one way" } else { "cuts, both ways" });
        self.recorder.event(What::Cut, || sender.map_or_else(|| link.cut(), |s| link.cut_from(s)));
        self.link_whole.set(false);
    }

    pub(crate) fn lose_packets(&self) {
        let percent = self.rng.borrow_mut().u8(1..40);
        self.reach("lossy links");
        self.recorder.event(What::Lossy, || self.depot.pair.link().lose(percent));
        self.link_whole.set(false);
    }

    pub(crate) fn heal(&self) {
        if !self.link_whole.replace(true) {
            self.recorder.event(What::Heal, || self.depot.pair.link().heal());
        }
    }
}

/// Processes and disks.
impl Stage<'_> {
    pub(crate) fn kill(&self, node: Node) -> Result<()> {
        self.ensure_alive(node)?;
        self.reach("kills");
        self.recorder.event(What::Kill(node), || self.depot.node(node).kill());
        self.conditions[node].set(Condition::Down);
        Ok(())
    }

    pub(crate) fn start(&self, node: Node) {
        self.recorder.event(What::Start(node), || self.depot.node(node).spawn());
        self.conditions[node].set(Condition::Up);
    }

    pub(crate) fn start_and_await(&self, node: Node) -> Result<()> {
        self.start(node);
        let what = format!("node {node} to start");
        self.insist(Promise::NeverCrashes, &what, || self.sample(node)).map(drop)
    }

    pub(crate) fn pause(&self, node: Node) {
        self.reach("pauses");
        self.recorder.event(What::Pause(node), || {
            // A daemon that has ended, or is stuck on a hung disk, does not stop.
            let _ = self.depot.node(node).pause();
        });
        self.conditions[node].set(Condition::Paused);
    }

    pub(crate) fn resume(&self, node: Node) {
        self.recorder.event(What::Resume(node), || self.depot.node(node).resume());
        self.conditions[node].set(Condition::Up);
    }

    /// Only a power loss ends this.
    pub(crate) fn break_disk(&self, node: Node, health: Health) {
        self.reach(format!("disks {health:?}").to_lowercase());
        self.conditions[node].set(Condition::DiskFaulty);
        self.recorder.event(What::DiskFault(node), || self.depot.disks[node].set_health(health));
    }

    /// The nodes lose power together, mostly in the middle of a flush. They are left stopped.
    pub(crate) fn power_loss(&self, nodes: &[Node]) -> Result<()> {
        for &node in nodes {
            self.ensure_alive(node)?;
            let state = (self.condition(node) == Condition::Up).then(|| self.sample(node));
            let state = state.flatten().map_or("unresponsive".into(), |s| format!("{:?}", s.state));
            self.reach(format!("power losses while {}", state.to_lowercase()));
        }
        let first = nodes[self.below(nodes.len())];
        if self.condition(first) == Condition::Up && !self.one_in(4) {
            let flushes = self.rng.borrow_mut().u32(..4);
            self.depot.disks[first].hang_in_flush(flushes, Duration::from_millis(20));
        }
        self.cut_power(nodes)
    }

    /// Starts a node and takes its power within its first few flushes, or even before them.
    pub(crate) fn power_loss_in_recovery(&self, node: Node) -> Result<()> {
        let disk = &self.depot.disks[node];
        let log_bytes = self.depot.node(node).log().len();
        disk.set_health(Health::HangsAfterFlushes(self.rng.borrow_mut().u32(..4)));
        self.start(node);
        disk.wait_until_hung(Duration::from_millis(self.rng.borrow_mut().u64(5..150)));
        let served = self.depot.node(node).log()[log_bytes..].contains("opened the store");
        self.reach(format!(
            "power losses {} recovery",
            if served { "just after" } else { "during" }
        ));
        self.ensure_alive(node)?;
        self.cut_power(&[node])
    }

    /// Makes `writer` write as fast as it can, and takes `victim`'s power as it writes a checkpoint
    /// file: at the start for a `snapshot`, else anywhere, which is mostly the journal.
    pub(crate) fn power_loss_in_checkpoint(
        &self,
        writer: Node,
        victim: Node,
        snapshot: bool,
    ) -> Result<()> {
        let (disk, data) =
            (&self.depot.disks[victim], self.depot.node(victim).settings.dir.join("data"));
        let files = ["checkpoint-a", "checkpoint-b"].map(|name| data.join(name));
        let (mut client, offset) = (self.client(writer)?, self.depot.area.spare().start);
        let flushes = self.rng.borrow_mut().u32(..3);
        disk.hang_after_write_to(&files, if snapshot { 1 } else { u64::MAX }, flushes)?;
        let done = &AtomicBool::new(false);
        thread::scope(|scope| {
            let _stop = RaiseOnDrop(done);
            scope.spawn(move || {
                while !done.load(Relaxed) && client.write(offset, &vec![1; 1 << 20]).is_ok() {}
            });
            let hit = disk.wait_until_hung(PATIENCE / 3);
            done.store(true, Relaxed);
            self.reach(match (hit, snapshot) {
                (true, true) => "power losses in a checkpoint's snapshot",
                (true, false) => "power losses in a checkpoint's journal",
                (false, _) => "power losses that waited in vain for a checkpoint",
            });
            self.ensure_alive(victim)?;
            self.cut_power(&[victim])
        })
    }

    /// Damages blocks that the node holds at the opening, and reads them.
    pub(crate) fn flip_bits(&self, node: Node) -> Result<()> {
        let image = self.recorder.round().opening.image.clone();
        let blocks: Vec<Vec<u8>> = (0..40)
            .map(|_| self.rng.borrow_mut().u32(..self.depot.area.sectors()) & !7)
            .filter(|&first| image[first as usize] != Value::ZERO)
            .map(|first| {
                let make = |sector| self.depot.area.content.make(image[sector as usize], sector, 1);
                (first..first + SECTORS_PER_BLOCK).flat_map(make).collect()
            })
            .collect();
        let flipped = self.depot.disks[node].flip_bits(&blocks, &mut self.rng.borrow_mut());
        self.reached.borrow_mut().reach("blocks with a flipped bit", flipped as u64);
        let found = self.recorder.read_image(node, &mut self.client(node)?);
        if flipped > 0 {
            let repaired = found.as_ref().is_ok_and(|found| *found == image);
            self.recorder
                .inspect(Promise::RepairsDamage, repaired, || format!("{:?}", found.err()));
        }
        Ok(())
    }

    pub(crate) fn cut_power(&self, nodes: &[Node]) -> Result<()> {
        let Depot { disks, pair, .. } = self.depot;
        let start = self.recorder.now();
        for &node in nodes.iter().filter(|&&node| self.condition(node) != Condition::DiskFaulty) {
            disks[node].set_health(Health::Hung);
        }
        // A server without power does not close its connections. Hiding that takes a while, so it
        // is not always done.
        let silent = self.link_whole.get() && self.one_in(3);
        if silent {
            pair.link().cut();
        }
        // If the survivor still says `connected`, all it has acknowledged must be on the dead disk.
        if let &[node] = nodes
            && self.condition(peer(node)) == Condition::Up
        {
            self.sample(peer(node));
        }
        nodes.iter().for_each(|&node| self.depot.node(node).begin_kill());
        for &node in nodes {
            self.recorder.event_since(start, What::PowerLoss(node), || {
                let rng = &mut self.rng.borrow_mut();
                let unflushed = match rng.u8(..4) {
                    0 | 1 => Unflushed::AllLost,
                    2 => Unflushed::PagesKept(rng.f64().sqrt()),
                    _ => Unflushed::SectorsKept(1.0 - rng.f64().powi(4)),
                };
                if disks[node].lose_power(unflushed, rng) > 0 {
                    self.reach("power losses with unflushed writes at stake");
                }
                self.depot.node(node).kill();
            });
            self.conditions[node].set(Condition::Down);
            self.reach("power losses");
            if nodes.len() == 2 {
                self.reach("power losses together with the peer");
            }
        }
        nodes.iter().try_for_each(|&node| disks[node].power_on())?;
        if silent {
            pair.link().heal();
        }
        if self.depot.brief {
            return Ok(());
        }
        nodes.iter().try_for_each(|&node| self.audit_after_power_loss(node))
    }

    /// Ends every fault.
    pub(crate) fn restore_all(&self) -> Result<()> {
        self.heal();
        for node in NODES {
            match self.condition(node) {
                Condition::Up | Condition::Down => {}
                Condition::Paused => self.resume(node),
                Condition::DiskFaulty => self.power_loss(&[node])?,
            }
        }
        NODES
            .into_iter()
            .filter(|&n| self.condition(n) == Condition::Down)
            .for_each(|n| self.start(n));
        Ok(())
    }

    /// Frees every client that waits for a node, after noting what the nodes had to say.
    pub(crate) fn abandon(&self) {
        for node in NODES {
            self.depot.disks[node].set_health(Health::Working);
            if self.condition(node) == Condition::Up {
                self.sample(node);
            }
        }
        for node in NODES {
            self.recorder.event(What::Kill(node), || self.depot.node(node).kill());
        }
    }
}
