//! The data disk, as the event loop has it: its operations, where its files lie, and its replacement.
//!
//! Files that may hold the only instance of a write are never closed while they could still be read.

use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Result, ensure};
use twinvol_admin::report::Damage;
use twinvol_admin::report::latency::Syncs;
use twinvol_host::disk::Engine;
use twinvol_mirror::{Event, Leave, Node, Problem};
use twinvol_store::Ticket;
use twinvol_store::disk::{Op, OpId};

use crate::attach::NOT_NEEDED;
use crate::drive::Drive;
use crate::gauge::Gauge;
use crate::opener::NewDisk;
use crate::place::DISPLACED;

const RESUBMIT_DELAY: Duration = Duration::from_millis(1);

/// Where the store's files were last seen.
#[derive(Clone, Copy)]
enum Whereabouts {
    InPlace,
    /// They are no longer in `data/`.
    Displaced {
        /// The disk worked at the time, so that was not done to replace it.
        was_in_service: bool,
        /// The peer has yet to say whether this node may let go of them.
        awaits_leave: bool,
    },
}

pub(super) struct DataDisk {
    pub(super) drive: Drive,
    pub(super) gauge: Gauge,
    pub(super) syncs: Syncs,
    pub(super) memo_shares_disk: bool,
    /// Which files the store is in.
    home: Option<u64>,
    whereabouts: Whereabouts,
    /// What had been seen before the store was in these files.
    pub(super) earlier_damage: Damage,
    /// What had been seen when this disk first gave an error.
    damage_before_errors: Option<Damage>,
    /// Whether a disk may be attached, once this commit has shown if the present one works.
    probes: Vec<(Ticket, Sender<bool>)>,
    /// Those that the node has asked for since the last [`Self::submit`].
    ops: Vec<(OpId, Op)>,
}

/// A pair is level although the peer has given such a snapshot up.
fn has_lone_snapshot(node: &Node) -> bool {
    node.snapshots().iter().any(|it| it.complete && it.on_one_disk)
}

fn has_problem(node: &Node, problem: Problem) -> bool {
    node.problems().iter().any(|(kind, _)| *kind == problem)
}

impl DataDisk {
    pub(super) fn new(
        engine: Engine,
        gauge: Gauge,
        home: Option<u64>,
        memo_shares_disk: bool,
    ) -> DataDisk {
        DataDisk {
            drive: Drive::new(engine),
            gauge,
            syncs: Syncs::default(),
            memo_shares_disk,
            home,
            whereabouts: Whereabouts::InPlace,
            earlier_damage: Damage::default(),
            damage_before_errors: None,
            probes: Vec::new(),
            ops: Vec::new(),
        }
    }

    pub(super) fn queue(&mut self, now: Duration, id: OpId, op: Op) {
        self.syncs.began(now, id, &op);
        self.ops.push((id, op));
    }

    /// Returns when it must be called again, because a disk that was given up has refused something.
    pub(super) fn submit(&mut self, now: Duration) -> Duration {
        self.ops.drain(..).for_each(|(id, op)| self.drive.queue(id, op));
        if self.drive.submit() { now + RESUBMIT_DELAY } else { Duration::MAX }
    }

    /// Tells the node what the disk has finished, and returns whether there was any. The node keeps the
    /// turn's time, which must not run ahead of the link. Syncs are too short to be measured by that.
    pub(super) fn reap(&mut self, now: Duration, exact: Duration, node: &mut Node) -> bool {
        let mut has_news = false;
        self.drive.reap(|id, outcome| {
            self.syncs.ended(exact, id);
            if outcome.is_err() && self.damage_before_errors.is_none() {
                self.damage_before_errors = Some(Damage::seen_by(&node.status()));
            }
            let event = Event::Disk { id, outcome };
            crate::trace::event(&event);
            node.handle(now, event);
            has_news = true;
        });
        has_news
    }

    /// The notice may be about a disk that has been replaced in this very turn.
    pub(super) fn is_said_to_have_failed(&mut self, node: &Node) {
        if has_problem(node, Problem::DiskFailed) {
            self.give_up("the disk has failed");
        }
    }

    fn give_up(&mut self, why: &'static str) {
        self.drive.give_up(why);
        self.gauge.leave_files_alone();
    }

    /// The node still uses files that no start would find.
    pub(super) fn uses_displaced_files(&self) -> bool {
        matches!(self.whereabouts, Whereabouts::Displaced { .. }) && !self.drive.is_given_up()
    }

    /// Files that have left `data/` count as a failed disk, since no start would find what is written
    /// to them. That waits until the pair is level, as they may hold the only copy of something, and
    /// may have been deleted. It also takes leave, as the peer's may have gone at the same moment.
    /// But a disk that is taken away while it hangs is never taken back.
    pub(super) fn leave_displaced_files(&mut self, node: &mut Node, is_running: bool) {
        let (was_in_service, is_news) =
            match (self.whereabouts, self.gauge.meter.place.is_displaced()) {
                (Whereabouts::InPlace, false) => return,
                (Whereabouts::Displaced { .. }, false) => {
                    self.whereabouts = Whereabouts::InPlace;
                    return node.stop_asking_to_give_up_disk();
                }
                (Whereabouts::InPlace, true) => (!node.may_attach(), true),
                (Whereabouts::Displaced { was_in_service, awaits_leave }, true) => {
                    (was_in_service, awaits_leave)
                }
            };
        let awaits_leave =
            is_running && !self.drive.is_given_up() && self.ask_for_leave(node, is_news);
        self.whereabouts = Whereabouts::Displaced { was_in_service, awaits_leave };
    }

    /// Returns whether the answer is still to come.
    fn ask_for_leave(&mut self, node: &mut Node, is_news: bool) -> bool {
        let leave =
            if has_lone_snapshot(node) { Leave::Refused } else { node.ask_to_give_up_disk() };
        if leave == Leave::Granted || (is_news && has_problem(node, Problem::DiskHung)) {
            log!("the store's files are no longer in the data directory; letting go of them");
            self.give_up("its files are no longer in the data directory");
            // An `attach` that has waited for this must not be answered by an earlier commit.
            let ticket = node.probe_disk();
            self.probes.iter_mut().for_each(|(awaited, _)| *awaited = ticket);
            return false;
        }
        if is_news && leave != Leave::Pending {
            log!("ERROR: {DISPLACED}");
        }
        leave == Leave::Pending
    }

    /// Or a `chown` of a running node's files would make them pass for a backup at the next start.
    pub(super) fn keep_touched_files(&mut self, node: &mut Node) {
        if let Some(home) = self.gauge.meter.place.home().filter(|&it| Some(it) != self.home)
            && node.keep_files(home)
        {
            self.home = Some(home);
        }
    }

    /// An idle node would not find out that its disk has hung or gone.
    pub(super) fn probe(node: &mut Node, is_running: bool) -> Option<Ticket> {
        (is_running && !node.may_attach()).then(|| node.probe_disk())
    }

    pub(super) fn ask_to_attach(
        &mut self,
        node: &mut Node,
        is_running: bool,
        answer: Sender<bool>,
    ) {
        self.leave_displaced_files(node, is_running);
        match DataDisk::probe(node, is_running) {
            Some(ticket) => self.probes.push((ticket, answer)),
            None => _ = answer.send(is_running && !self.must_keep_files(node)),
        }
    }

    pub(super) fn answer_probes(&mut self, node: &mut Node, is_running: bool) {
        let may_attach = is_running && node.may_attach();
        let awaits_leave =
            matches!(self.whereabouts, Whereabouts::Displaced { awaits_leave: true, .. });
        let is_known = |(ticket, _): &mut (Ticket, _)| {
            may_attach || !is_running || (node.has_committed(*ticket) && !awaits_leave)
        };
        for (_, answer) in Vec::from_iter(self.probes.extract_if(.., is_known)) {
            _ = answer.send(may_attach && !self.must_keep_files(node));
        }
    }

    /// Files that may have been deleted end when they are closed. A disk that has hung or filled since
    /// may yet recover, and give the peer what only they have.
    fn must_keep_files(&self, node: &Node) -> bool {
        let left_in_service =
            matches!(self.whereabouts, Whereabouts::Displaced { was_in_service: true, .. });
        if !left_in_service || self.drive.is_given_up() {
            return false;
        }
        let status = node.status();
        let has_lone_writes = status.changed_blocks + status.unmirrored_blocks > 0;
        (has_lone_writes && !status.serving_through_peer)
            || node.copies().iter().any(|it| it.on_one_disk)
            || node.doubt_copies().iter().any(|it| it.on_one_disk)
            || has_lone_snapshot(node)
    }

    pub(super) fn attach(
        &mut self,
        now: Duration,
        node: &mut Node,
        is_running: bool,
        disk: NewDisk,
    ) -> Result<()> {
        let NewDisk { store, engine, gauge, home, memo_shares_disk } = disk;
        // A disk that hung may have come back while the other was being opened.
        ensure!(is_running && node.may_attach(), NOT_NEEDED);
        ensure!(!self.must_keep_files(node), DISPLACED);
        let damage = Damage::seen_by(&node.status());
        node.attach(now, store)?;
        (self.gauge, self.memo_shares_disk) = (gauge, memo_shares_disk);
        self.whereabouts = Whereabouts::InPlace;
        // A disk that is failing fails reads of sound blocks too, so those do not count once it is mended.
        let before_errors = self.damage_before_errors.take().unwrap_or(damage);
        let is_same_disk = std::mem::replace(&mut self.home, home) == home && home.is_some();
        let lasting =
            if is_same_disk { before_errors.since(self.earlier_damage) } else { Damage::default() };
        self.earlier_damage = damage.since(lasting);
        self.drive = Drive::new(engine);
        self.syncs.forget_running();
        Ok(())
    }
}
