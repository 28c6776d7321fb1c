//! What befalls a depot in one round. A scenario may leave any fault in place: the operator ends
//! them all afterwards.
//!
//! This file lists the scenarios, and has the steps that several of them share.

mod backups;
mod commands;
mod damage;
mod data_disks;
mod decisions;
mod disks;
mod holders;
mod late;
mod link;
mod power;
mod processes;
mod suspend;

use std::time::Duration;

use anyhow::Result;

use crate::booth::Booth;
use crate::disk::FileSystem;
use crate::promise::Promise;
use crate::record::{NODES, Node, State, What, peer};
use crate::recorder::Kind;
use crate::stage::{Condition, Stage};

/// For `twinvol resync`: the area then takes a few seconds.
const SLOWLY: &str = "--limit=8MiB";

pub(crate) struct Scenario {
    pub(crate) name: &'static str,
    pub(crate) play: fn(&Stage, &Cast) -> Result<()>,
    pub(crate) loses_power: bool,
    /// Too slow for `make test`.
    pub(crate) long: bool,
    /// It gets a new pair, which no other scenario uses afterwards.
    pub(crate) own_pair: bool,
    /// The recorded clients use both nodes, so they stay away, and the scenario does all the checking.
    pub(crate) exclusive: bool,
    /// Whatever the plan says.
    pub(crate) file_system: Option<FileSystem>,
}

/// Who does what in this round.
#[derive(Debug)]
pub(crate) struct Cast {
    pub(crate) writer: Node,
    pub(crate) both_write: bool,
    pub(crate) victim: Node,
    pub(crate) flaps: u32,
}

const fn scenario(name: &'static str, play: fn(&Stage, &Cast) -> Result<()>) -> Scenario {
    Scenario {
        name,
        play,
        loses_power: false,
        long: false,
        own_pair: false,
        exclusive: false,
        file_system: None,
    }
}

impl Scenario {
    const fn power(self) -> Scenario {
        Scenario { loses_power: true, ..self }
    }

    const fn long(self) -> Scenario {
        Scenario { long: true, ..self }
    }

    const fn own_pair(self) -> Scenario {
        Scenario { own_pair: true, ..self }
    }

    const fn on(self, file_system: FileSystem) -> Scenario {
        Scenario { file_system: Some(file_system), ..self.own_pair() }
    }

    const fn exclusive(self) -> Scenario {
        Scenario { exclusive: true, ..self.own_pair() }
    }
}

pub(crate) const FILL: Scenario = scenario("fill", fill);
pub(crate) const CALM: Scenario = scenario("calm", calm);

pub(crate) const ALL: &[Scenario] = &[
    scenario("cut", link::cut),
    scenario("lossy", link::lossy),
    scenario("flaps", link::flaps),
    scenario("quiet-side", link::quiet_side),
    scenario("both-write", link::both_write),
    scenario("cut-resync", link::cut_resync),
    scenario("flap-resync", link::flap_resync).long(),
    scenario("kill", processes::kill),
    scenario("pause", processes::pause),
    scenario("late-pause", late::pause),
    scenario("late-cut", late::cut),
    scenario("late-hang", late::hang).long(),
    scenario("cut-resolve", decisions::cut_resolve),
    scenario("old-disk", disks::old_disk),
    scenario("empty-disk", disks::empty_disk),
    scenario("bad-disk", disks::bad_disk),
    scenario("attach", disks::attach),
    scenario("emptied", disks::emptied).long().own_pair(),
    scenario("full-disk", disks::full_disk),
    scenario("flipped-bits", disks::flipped_bits),
    scenario("anything", processes::anything).power(),
    scenario("power-one", power::power_one).power(),
    scenario("power-both", power::power_both).power(),
    scenario("power-then-alone", power::power_then_alone).power(),
    scenario("power-separated", power::power_separated).power(),
    scenario("power-resync", power::power_resync).power(),
    scenario("power-switch", power::power_switch).power(),
    scenario("power-checkpoint", power::power_checkpoint).power(),
    scenario("power-resolve", decisions::power_resolve).power(),
    scenario("power-diverged", power::power_diverged).power(),
    scenario("power-release", decisions::power_release).power().long(),
    scenario("promote", decisions::promote).power(),
    scenario("split-backup", backups::split_backup).long(),
    scenario("copied-backup", backups::copied_backup).long(),
    scenario("rollback", backups::rollback).long(),
    scenario("original-disk", backups::original_disk).long(),
    scenario("accept", backups::accept).long(),
    scenario("both-sell", backups::both_sell).long(),
    scenario("power-unattended", power::power_unattended).power(),
    scenario("outdated", data_disks::outdated),
    scenario("lost-writes", data_disks::lost_writes).long(),
    scenario("lone-copy", decisions::lone_copy).long(),
    scenario("fetch-fills", disks::fetch_fills).long(),
    scenario("only-disk", disks::only_disk),
    scenario("power-between-syncs", power::power_between_syncs).power().own_pair(),
    scenario("power-sweep", power::power_sweep).power(),
    scenario("power-sweep-xfs", power::power_sweep).power().on(FileSystem::Xfs),
    scenario("read-errors", damage::read_errors).long().own_pair(),
    scenario("cut-short", damage::cut_short).long().own_pair(),
    scenario("copied-over", damage::copied_over).long().own_pair(),
    scenario("damaged-metadata", damage::damaged_metadata).long().own_pair(),
    scenario("short-rollback", data_disks::short_rollback).long().own_pair(),
    scenario("both-restored", data_disks::both_restored).long().own_pair(),
    scenario("accept-blank", data_disks::accept_blank).long().own_pair(),
    scenario("both-full", disks::both_full).long().own_pair(),
    scenario("large-trim", disks::large_trim).long().own_pair(),
    scenario("trickle", link::trickle).long().own_pair(),
    scenario("trickle-queue", link::trickle_queue).long().own_pair(),
    scenario("diverged-flaps", link::diverged_flaps).long().own_pair(),
    scenario("suspend", suspend::suspend).long().own_pair(),
    scenario("restored-loser", data_disks::restored_loser).long().own_pair(),
    scenario("export-stopped", commands::export_stopped).long().own_pair(),
    scenario("late-resolve", commands::late_resolve).long().own_pair(),
    scenario("late-accept", commands::late_accept).long().own_pair(),
    scenario("empty-under-holder", holders::empty).long().exclusive(),
    scenario("accept-under-holder", holders::accept).long().exclusive(),
];

impl Cast {
    fn writers(&self) -> impl Iterator<Item = Node> {
        NODES.into_iter().filter(|&node| self.both_write || node == self.writer)
    }

    fn begin(&self, stage: &Stage) {
        for node in NODES {
            stage.load.write_on(node, self.writers().any(|writer| writer == node));
            // A read can fetch or repair what would otherwise be missed, so sometimes there is none.
            stage.load.read_on(node, !stage.one_in(3));
        }
        std::thread::sleep(stage.load.shape.warm_up);
        stage.linger(0..200);
    }

    fn probe_writers(&self, stage: &Stage) -> Result<()> {
        let mut running = self.writers().filter(|&node| stage.condition(node) == Condition::Up);
        running.try_for_each(|node| stage.probe(node))
    }
}

/// Writes the whole area through one node, so that a resync has plenty to do.
fn rewrite(stage: &Stage, node: Node) -> Result<()> {
    let mut session = stage.session(node)?;
    for order in stage.recorder.whole_area(Kind::Write) {
        stage.recorder.burst(&mut session, &[order]);
    }
    Ok(())
}

fn one_or_both(stage: &Stage) -> &'static [Node] {
    [&[0][..], &[1], &[0, 1]][stage.below(3)]
}

/// Starts nodes after a power loss, which sometimes strikes again while they recover.
fn recover(stage: &Stage, nodes: &[Node]) -> Result<()> {
    for &node in nodes {
        while stage.one_in(3) {
            stage.power_loss_in_recovery(node)?;
        }
    }
    let mut order = nodes.to_vec();
    stage.rng.borrow_mut().shuffle(&mut order);
    order.into_iter().try_for_each(|node| stage.start_and_await(node))
}

fn await_meeting(stage: &Stage, node: Node) -> Result<()> {
    stage.await_state(node, &[State::Resyncing, State::Connected, State::Diverged]).map(drop)
}

/// Cuts the link, and waits until both nodes have noticed.
fn separate(stage: &Stage) -> Result<()> {
    stage.cut();
    let notices = |node| stage.await_status(node, "the link is down", |sample| !sample.linked);
    NODES.into_iter().try_for_each(|node| notices(node).map(drop))
}

/// Waits until both nodes say that either disk may die.
fn await_two_disks(stage: &Stage) -> Result<()> {
    stage.settle()?;
    NODES.into_iter().try_for_each(|node| stage.await_mirrored(node).map(drop))
}

/// Both nodes sell in a cut, and then fetch each other's version.
fn diverge(stage: &Stage, booth: &Booth) -> Result<()> {
    stage.recorder.event(What::Unrecorded, || ());
    separate(stage)?;
    NODES.into_iter().try_for_each(|node| booth.sell(node, 40))?;
    stage.heal();
    await_two_disks(stage)
}

/// The node has just started without its peer, on `what`, which it can know to be old.
fn check_answers_nothing(stage: &Stage, node: Node, what: &str) {
    const BEYOND_THE_SEARCH: Duration = Duration::from_secs(3);
    let process = stage.depot.node(node);
    let read = process.connect(&process.uri(), BEYOND_THE_SEARCH).and_then(|mut c| c.read(0, 512));
    stage.recorder.inspect(Promise::CatchesUpFirst, read.is_err(), || {
        format!("node {node} answered alone, from {what}")
    });
}

/// Leaves the target at the start of a resync of the whole area. Unless that is `slow`, it may be
/// over by the time that polling sees it.
fn into_resync(stage: &Stage, source: Node, slow: bool) -> Result<()> {
    let target = peer(source);
    stage.load.write_on(source, true);
    stage.load.read_on(source, true);
    stage.linger(0..100);
    stage.kill(target)?;
    rewrite(stage, source)?;
    if slow {
        stage.pace_resync(source, SLOWLY)?;
    }
    stage.load.read_on(target, stage.one_in(2));
    stage.start(target);
    await_meeting(stage, target)
}

fn fill(stage: &Stage, cast: &Cast) -> Result<()> {
    rewrite(stage, cast.writer)
}

fn calm(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    Ok(())
}
