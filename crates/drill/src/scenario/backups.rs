//! A backup is taken under load, and put back after the node has been lost.
//!
//! The record's rules do not hold on a disk that goes back in time, so the clients here sell
//! tickets beside the area instead, and the rule is that every ticket can still be found.

use std::time::Duration;

use anyhow::Result;

use super::{Cast, await_meeting, recover};
use crate::disk::Platter;
use crate::promise::Promise;
use crate::record::{NEVER, NODES, Node, State, Time, What, peer};
use crate::stage::Stage;
use crate::tickets::Tickets;

pub(super) fn copied_backup(stage: &Stage, cast: &Cast) -> Result<()> {
    restore(stage, cast, true)
}

pub(super) fn rollback(stage: &Stage, cast: &Cast) -> Result<()> {
    restore(stage, cast, false)
}

fn restore(stage: &Stage, cast: &Cast, by_copying: bool) -> Result<()> {
    let (victim, survivor) = (cast.victim, peer(cast.victim));
    let tickets = &Tickets::new(stage);
    let (backup, unmirrored_from) = tickets.during(|| back_up_and_lose(stage, cast, tickets))?;
    // What the node acknowledged alone after the backup goes with its disk.
    tickets.write_off(victim, unmirrored_from);

    stage.recorder.event(What::SetBack(victim), || stage.depot.disks[victim].restore(backup))?;
    if by_copying {
        stage.depot.copy_data_in(victim)?;
    }
    stage.reach(if by_copying {
        "backups restored by copying"
    } else {
        "backups restored in place"
    });
    tickets.during(|| {
        if !stage.one_in(4) {
            stage.reach("backups that were written to before they met the peer");
            stage.cut();
            recover(stage, &[victim])?;
            tickets.sell_on(victim, true);
            tickets.await_sale(victim, Duration::from_secs(4));
        }
        stage.end_faults()?;
        meet_again(stage, survivor)?;
        tickets.sell_on(survivor, stage.one_in(2));
        stage.settle_under_load(true)
    })?;
    stage.settle_under_load(true)?;

    // Only a backup that cannot be recognised may leave sales in a doubt copy alone.
    let promise = if by_copying { Promise::CopiedBackup } else { Promise::RolledBack };
    NODES
        .into_iter()
        .try_for_each(|n| tickets.find_all(n, (!by_copying).then_some(survivor), promise))
}

/// If the lost node was the source of an unfinished resync, neither is whole now, and they refuse to
/// mirror. The operator does as the message says.
fn meet_again(stage: &Stage, survivor: Node) -> Result<()> {
    let refused = stage.insist(Promise::Settles, "a verdict", || {
        let status = stage.depot.node(survivor).try_status()?;
        let refused = status["findings"].as_array()?.iter().any(|f| f["id"] == "MIRRORING_REFUSED");
        let incomplete = status["missing_blocks"].as_u64()? > 0;
        (status["state"] != "separated" || (refused && incomplete)).then_some(refused)
    })?;
    if refused {
        stage.reach("backups that were refused until the peer was reverted");
        let (revert, mut command) = stage.ask(survivor, "revert", &["--yes"]);
        let output = twinvol_rig::run(&mut command);
        stage.recorder.inspect(Promise::Reverts, output.succeeded(), || format!("{output:?}"));
        stage.expect_logged(survivor, &revert, output.succeeded());
    }
    await_meeting(stage, survivor)
}

/// Leaves the victim stopped. Returns its backup, and from when its sales may be on no other disk.
fn back_up_and_lose(stage: &Stage, cast: &Cast, tickets: &Tickets) -> Result<(Platter, Time)> {
    let (victim, survivor) = (cast.victim, peer(cast.victim));
    let lone_generations = || anyhow::Ok(stage.audit(victim)?.events("lone_generation").count());
    let alone_before = lone_generations()?;
    let sell = |node: Node| tickets.sell_on(node, node == cast.writer || cast.both_write);
    NODES.into_iter().for_each(sell);
    stage.linger(50..200);

    let moment = ["idle", "connected", "separated", "resyncing"][stage.below(4)];
    stage.reach(format!("backups taken while {moment}"));
    let level = matches!(moment, "idle" | "connected");
    let mut last_client = None;
    if moment == "idle" {
        NODES.into_iter().for_each(|node| tickets.sell_on(node, false));
        last_client = Some(stage.client(cast.writer)?);
        stage.linger(100..200);
    }
    if !level {
        tickets.sell_on(peer(cast.writer), cast.both_write && moment == "separated");
        stage.linger(50..100);
        stage.cut();
        stage.await_state(cast.writer, &[State::Separated])?;
        stage.linger(200..400);
    }
    if moment == "resyncing" {
        stage.pace_resync(cast.writer, "--limit=4MiB")?;
        stage.heal();
        await_meeting(stage, cast.writer)?;
        stage.linger(0..100);
    }
    let taken = stage.recorder.now();
    let backup = stage.depot.disks[victim].backup();

    // The less that the backup lacks, the more it looks like a node that only crashed.
    match &mut last_client {
        Some(client) => tickets.sell_one(cast.writer, client)?,
        None => stage.linger(if stage.one_in(4) { 30..300 } else { 0..30 }),
    }
    if moment != "idle" && stage.one_in(2) {
        if stage.one_in(2) {
            NODES.into_iter().for_each(|node| tickets.sell_on(node, false));
            stage.linger(0..20);
        }
        stage.cut_power(&[victim])?;
        stage.pace_resync(survivor, "--resume")?;
    } else {
        stage.cut_power(&NODES)?;
    }
    let mirrored = lone_generations()? == alone_before && level;
    Ok((backup, if mirrored { NEVER } else { taken }))
}

/// Both nodes sell, through faults. On a volume that merges by itself, no operator is needed.
pub(super) fn both_sell(stage: &Stage, _: &Cast) -> Result<()> {
    let tickets = &Tickets::new(stage);
    stage.recorder.event(What::Unrecorded, || ());
    tickets.during(|| {
        NODES.into_iter().for_each(|node| tickets.sell_on(node, true));
        for _ in 0..=stage.below(3) {
            stage.cut();
            NODES.into_iter().for_each(|node| tickets.await_sale(node, Duration::from_secs(4)));
            stage.linger(0..900);
            stage.heal();
            await_meeting(stage, 0)?;
            stage.linger(0..50);
            let nodes = super::one_or_both(stage);
            stage.power_loss(nodes)?;
            recover(stage, nodes)?;
        }
        anyhow::Ok(())
    })?;
    if stage.depot.merges_by_itself {
        let level = |node| stage.sample(node).filter(|sample| sample.state == State::Connected);
        stage.insist(Promise::MergesByItself, "a merge", || level(0).and(level(1)))?;
    }
    stage.settle_under_load(true)?;
    let promise = if stage.depot.merges_by_itself {
        Promise::MergesByItself
    } else {
        Promise::CopyKeepsLoser
    };
    NODES.into_iter().try_for_each(|node| tickets.find_all(node, None, promise))
}
