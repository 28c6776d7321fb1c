//! A backup is taken under load, and put back after the node has been lost.
//!
//! The record's rules do not hold on a disk that goes back in time and then serves alone, so most
//! clients here make sales beside the area instead. The rule is that every sale can be found.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::Result;

use super::link::flaps;
use super::{Cast, SLOWLY, await_meeting, check_answers_nothing, recover};
use crate::booth::{Booth, Sale};
use crate::disk::Platter;
use crate::promise::Promise;
use crate::record::{NEVER, NODES, Node, State, Time, What, peer};
use crate::stage::Stage;

/// How long before a power loss a node may still take an acknowledged write for one in flight.
const LAST_MOMENT: Time = 250_000;
/// A node has the digests of at least so many of the last lone writes.
const DIGESTS_KEPT: u64 = 4096;

/// A backup from the middle of a one-sided split comes back many flaps later, with the link up. It
/// has nothing that the peer lacks, and is never alone, so all the record's rules hold.
pub(super) fn split_backup(stage: &Stage, cast: &Cast) -> Result<()> {
    let cast = Cast { both_write: false, flaps: cast.flaps.min(28), ..*cast };
    cast.begin(stage);
    let ((backup, has_doubt), lone_writes) = counting_lone_writes(stage, cast.writer, || {
        stage.cut();
        stage.probe(cast.writer)?;
        stage.linger(0..200);
        let backup = stage.depot.disks[cast.victim].backup();
        // Only then does it count the writes that the cut caught.
        let what = format!("node {} to notice the cut", cast.victim);
        let status = stage.insist(Promise::StaysWritable, &what, || {
            stage.sample(cast.victim).filter(|it| !it.linked)?;
            Some(stage.depot.node(cast.victim).status())
        })?;
        flaps(stage, &cast)
            .map(|()| (backup, status["doubt_blocks"].as_u64().expect("a count") > 0))
    })?;
    // Or the last writes would go with the disk, or be made alone by both nodes.
    stage.load.write_on(cast.writer, false);
    stage.settle_under_load(true)?;
    stage.linger(100..200);
    stage.kill(cast.victim)?;
    // Without the digests, the writer cannot tell whether it has used its write numbers twice. The other
    // node's writes in flight never reached the writer, and in a backup they count as written.
    let may_diverge =
        if cast.victim == cast.writer { lone_writes > DIGESTS_KEPT } else { has_doubt };
    if may_diverge {
        return_with_an_operator(stage, cast.victim, backup)?;
        cast.begin(stage);
    } else {
        put_back(stage, cast.victim, backup, stage.one_in(2))?;
        cast.begin(stage);
        stage.start_and_await(cast.victim)?;
    }
    stage.read_back(cast.victim)
}

/// The pair may diverge. The old disk must then answer nothing, until it has lost the `resolve`.
fn return_with_an_operator(stage: &Stage, node: Node, backup: Platter) -> Result<()> {
    stage.reach("backups that may need an operator");
    stage.load.read_on(node, false);
    stage.recorder.event(What::SetBack(node), || put_back(stage, node, backup, stage.one_in(2)))?;
    stage.start_and_await(node)?;
    if stage.settle()?[0].state == State::Diverged {
        stage.reach("backups that needed an operator");
        check_answers_nothing(stage, node, "a backup that has diverged");
        stage.choose(peer(node))?;
    }
    Ok(())
}

/// `status` shows only the latest generations, so it is asked all along.
fn counting_lone_writes<T>(
    stage: &Stage,
    node: Node,
    play: impl FnOnce() -> Result<T>,
) -> Result<(T, u64)> {
    let lone = || {
        let history = stage.depot.node(node).status()["history"].take();
        let lone = history.as_array().into_iter().flatten().filter(|it| !it["node"].is_null());
        Vec::from_iter(lone.map(|it| (it["id"].to_string(), it["writes"].as_u64().unwrap_or(0))))
    };
    let (before, (running, ended)) = (lone(), mpsc::channel::<()>());
    std::thread::scope(|scope| {
        let counter = scope.spawn(move || {
            let mut writes = BTreeMap::new();
            while ended.recv_timeout(Duration::from_secs(1)) == Err(RecvTimeoutError::Timeout) {
                writes.extend(lone());
            }
            writes.extend(lone());
            before.iter().for_each(|(id, _)| _ = writes.remove(id));
            writes.into_values().sum()
        });
        let result = play();
        drop(running);
        Ok((result?, counter.join().expect("the node is running")))
    })
}

fn put_back(stage: &Stage, node: Node, backup: Platter, by_copying: bool) -> Result<()> {
    stage.depot.disks[node].restore(backup)?;
    stage.has_restored.set(true);
    stage.depot.expected_logs().rolled_back(node);
    if by_copying {
        stage.reach("backups restored by copying");
        return stage.depot.copy_data_in(node);
    }
    stage.reach("backups restored in place");
    Ok(())
}

pub(super) fn find_on_both(booth: &Booth, promise: Promise) -> Result<()> {
    NODES.into_iter().try_for_each(|node| booth.find_all(node, promise))
}

pub(super) fn copied_backup(stage: &Stage, cast: &Cast) -> Result<()> {
    let booth = &Booth::new(stage);
    restore(stage, cast, booth, true)?;
    find_on_both(booth, Promise::CopiedBackup)
}

pub(super) fn rollback(stage: &Stage, cast: &Cast) -> Result<()> {
    let booth = &Booth::new(stage);
    restore(stage, cast, booth, false)?;
    find_on_both(booth, Promise::RolledBack)
}

/// After a restore, the lost disk turns up and is put back, with the sales that only it has.
pub(super) fn original_disk(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, booth) = (cast.victim, &Booth::new(stage));
    let (original, unmirrored) = restore(stage, cast, booth, stage.one_in(2))?;
    stage.power_loss(&[victim])?;
    stage.recorder.event(What::SetBack(victim), || stage.depot.disks[victim].restore(original))?;
    stage.depot.expected_logs().disk_replaced(victim);
    if !unmirrored.is_empty() {
        stage.reach("original disks put back, with sales that were nowhere else");
    }
    booth.put_back(unmirrored);
    return_to_peer(stage, victim, booth, false)?;
    find_on_both(booth, Promise::RolledBack)
}

/// Leaves the pair level. Returns the lost disk, and the sales that may have gone with it.
fn restore(
    stage: &Stage,
    cast: &Cast,
    booth: &Booth,
    by_copying: bool,
) -> Result<(Platter, Vec<Sale>)> {
    let victim = cast.victim;
    let (backup, unmirrored_from) = booth.during(|| back_up_and_lose(stage, cast, booth))?;
    if !by_copying {
        let round = stage.recorder.round();
        let loss = round.events.iter().rfind(|event| event.what == What::PowerLoss(victim));
        let struck = loss.map_or(NEVER, |event| event.start);
        drop(round);
        booth.rollback_hides(struck.saturating_sub(LAST_MOMENT)..stage.recorder.now());
    }
    let lost = (stage.depot.disks[victim].backup(), booth.take(victim, unmirrored_from..NEVER));
    stage.recorder.event(What::SetBack(victim), || put_back(stage, victim, backup, by_copying))?;
    return_to_peer(stage, victim, booth, by_copying)?;
    Ok(lost)
}

fn return_to_peer(stage: &Stage, victim: Node, booth: &Booth, copied: bool) -> Result<()> {
    booth.during(|| {
        if !stage.one_in(4) {
            stage.cut();
            recover(stage, &[victim])?;
            if copied {
                accept_copied_files(stage, victim)?;
            }
            // A backup from the middle of a refill knows that it is old, and rightly sells nothing.
            if stage.depot.node(victim).status()["outdated"] != true {
                stage.reach("old disks that were written to before they met the peer");
                booth.sell_on(victim, true);
                booth.await_sale(victim)?;
            }
        }
        stage.end_faults()?;
        await_meeting(stage, peer(victim))?;
        booth.sell_on(peer(victim), stage.one_in(2));
        stage.settle_under_load(true)
    })?;
    stage.settle_under_load(true).map(drop)
}

/// Files that were copied back serve nothing alone, until an operator accepts them.
fn accept_copied_files(stage: &Stage, node: Node) -> Result<()> {
    check_answers_nothing(stage, node, "files that were copied back");
    stage.reach("copied backups that were accepted before they met the peer");
    stage.order(node, "accept", &["--yes"], Promise::StaysWritable)
}

/// Leaves the victim stopped. Returns its backup, and from when its sales may be on no other disk.
fn back_up_and_lose(stage: &Stage, cast: &Cast, booth: &Booth) -> Result<(Platter, Time)> {
    let victim = cast.victim;
    let sell = |node: Node| booth.sell_on(node, node == cast.writer || cast.both_write);
    NODES.into_iter().for_each(sell);
    stage.linger(50..200);

    let moments = ["idle", "connected", "separated", "separated", "resyncing", "diverged"];
    let moment = moments[stage.below(moments.len())];
    stage.reach(format!("backups taken while {moment}"));
    let mut last_client = None;
    match moment {
        "idle" => {
            NODES.into_iter().for_each(|node| booth.sell_on(node, false));
            last_client = Some(stage.client(cast.writer)?);
            stage.linger(100..200);
        }
        "connected" => {}
        "separated" => split(stage, booth, victim, cast.both_write)?,
        _ => {
            split(stage, booth, cast.writer, moment == "diverged")?;
            stage.pace_resync(cast.writer, SLOWLY)?;
            stage.heal();
            await_meeting(stage, victim)?;
            stage.linger(0..100);
        }
    }
    let taken = stage.recorder.now();
    let backup = stage.depot.disks[victim].backup();

    // The less that the backup lacks, the more it looks like a node that only crashed.
    match &mut last_client {
        Some(client) => booth.sell_one(cast.writer, client)?,
        None => stage.linger(if stage.one_in(4) { 30..300 } else { 0..30 }),
    }
    if moment != "idle" && stage.one_in(2) {
        if stage.one_in(2) {
            NODES.into_iter().for_each(|node| booth.sell_on(node, false));
            stage.linger(0..20);
        }
        stage.cut_power(&[victim])?;
    } else {
        stage.cut_power(&NODES)?;
    }
    // Only what the node acknowledged alone after the backup goes with its disk.
    Ok((backup, if moment == "separated" { taken } else { stage.maybe_alone_from(victim, taken) }))
}

fn split(stage: &Stage, booth: &Booth, seller: Node, both_sell: bool) -> Result<()> {
    booth.sell_on(seller, true);
    booth.sell_on(peer(seller), both_sell);
    stage.linger(50..100);
    stage.cut();
    NODES
        .into_iter()
        .try_for_each(|node| stage.await_state(node, &[State::Separated]).map(drop))?;
    stage.linger(200..400);
    Ok(())
}

/// A disk that is known to be old loses its peer, and the operator has it serve all the same.
pub(super) fn accept(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, survivor) = (cast.victim, peer(cast.victim));
    let booth = &Booth::new(stage);
    let backup = stage.depot.disks[victim].backup();
    booth.during(|| {
        booth.sell_on(cast.writer, true);
        booth.await_sale(cast.writer)?;
        stage.linger(200..400);
        anyhow::Ok(())
    })?;
    stage.linger(300..400);
    stage.kill(victim)?;
    stage
        .recorder
        .event(What::SetBack(victim), || put_back(stage, victim, backup, stage.one_in(2)))?;
    stage.pace_resync(survivor, "--pause")?;
    stage.start(victim);
    await_meeting(stage, victim)?;
    stage.cut();
    stage.await_status(victim, "the link is down", |sample| !sample.linked)?;
    stage.order(victim, "accept", &["--yes"], Promise::StaysWritable)?;
    stage.reach("old disks that were accepted");
    booth.during(|| {
        booth.sell_on(victim, true);
        booth.await_sale(victim)
    })?;
    stage.end_faults()?;
    stage.settle_under_load(true)?;
    find_on_both(booth, Promise::RolledBack)
}

/// Both nodes sell, through faults. On a volume that merges by itself, no operator is needed.
pub(super) fn both_sell(stage: &Stage, _: &Cast) -> Result<()> {
    let booth = &Booth::new(stage);
    stage.recorder.event(What::Unrecorded, || ());
    booth.during(|| {
        NODES.into_iter().for_each(|node| booth.sell_on(node, true));
        for _ in 0..=stage.below(3) {
            stage.cut();
            NODES.into_iter().try_for_each(|node| booth.await_sale(node))?;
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
    find_on_both(booth, promise)
}
