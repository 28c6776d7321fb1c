//! `data/` is on a disk of its own, as in the guide. What a node knows must outlast that disk.

use anyhow::{Context, Result};

use super::backups::find_on_both;
use super::{Cast, await_two_disks, check_answers_nothing, diverge, recover, separate};
use crate::booth::{Booth, Sale};
use crate::disk::{Disk, Health, Platter};
use crate::promise::Promise;
use crate::record::{NEVER, NODES, Node, State, What, peer};
use crate::stage::{Stage, Stuck, connect};

const CRITICAL: Option<i32> = Some(2);

/// A node acknowledges writes through its peer, and restarts alone with its disk working again.
pub(super) fn outdated(stage: &Stage, cast: &Cast) -> Result<()> {
    let victim = cast.victim;
    stage.move_data(victim, true)?;
    Cast { writer: victim, ..*cast }.begin(stage);
    stage.load.read_on(victim, true);
    let hangs = !stage.depot.brief && stage.one_in(3);
    stage.break_data_disk(victim, if hangs { Health::Hung } else { Health::Failing });
    stage.probe(victim)?;
    stage.await_state(victim, &[State::Failed])?;
    stage.probe(victim)?;
    stage.linger(100..600);
    stage.cut();
    stage.load.write_on(victim, stage.one_in(2));
    if hangs || stage.one_in(2) {
        stage.power_loss(&[victim])?;
    } else {
        stage.kill(victim)?;
        stage.depot.data_disk(victim).iter().try_for_each(Disk::power_on)?;
    }
    stage.reach("nodes that had written through the peer, started without it");
    stage.start_and_await(victim)?;
    stage.linger(2500..3000);
    stage.end_faults()?;
    stage.settle_under_load(true)?;
    stage.read_back(victim)?;
    stage.move_data(victim, false)
}

/// A node sells alone, and then its data disk is replaced or restored. Nobody can help that those
/// sales are gone, but both nodes must say so until someone accepts it.
pub(super) fn lost_writes(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, survivor) = (cast.victim, peer(cast.victim));
    let booth = &Booth::new(stage);
    stage.move_data(victim, true)?;
    let logged = [losses_logged(stage, 0)?, losses_logged(stage, 1)?];
    let linked = stage.recorder.now();
    let (backup, partial) = booth.during(|| sell_alone_and_stop(stage, victim, booth))?;
    let alone = stage.recorder.round().events.iter().find(|e| e.start > linked).map(|e| e.start);
    let at_risk = booth.take(victim, alone.context("no fault is on record")?..NEVER);
    exchange_disk(stage, victim, backup)?;
    if stage.one_in(2) {
        stage.cut();
        stage.start_and_await(victim)?;
        check_answers_nothing(stage, victim, "a disk that lacks its own sales");
    }
    stage.end_faults()?;
    // A disk that has some of the lone sales may wait for the operator before it becomes the source.
    if !partial {
        stage.settle_under_load(true)?;
    }
    let counted = check_reported(stage, victim, logged)?;
    if !partial {
        let missing = booth.missing(survivor, &at_risk)?;
        stage.recorder.inspect(Promise::ReportsLoss, counted >= missing, || {
            format!("{missing} sales are gone, but the loss is given as {counted} blocks")
        });
        if stage.one_in(2) {
            stage.reach("losses that had to outlast another disk");
            stage.kill(victim)?;
            exchange_disk(stage, victim, None)?;
        } else {
            stage.power_loss(&NODES)?;
            recover(stage, &[survivor])?;
        }
        stage.end_faults()?;
        stage.settle_under_load(true)?;
        check_reported(stage, victim, logged)?;
    }
    stage.accept_losses(if partial { victim } else { stage.below(2) })?;
    stage.settle_under_load(true)?;
    find_on_both(booth, Promise::NothingLost)?;
    stage.move_data(victim, false)
}

/// Returns the backup to restore, if any, and whether that has some of the lone sales.
fn sell_alone_and_stop(
    stage: &Stage,
    node: Node,
    booth: &Booth,
) -> Result<(Option<Platter>, bool)> {
    let back_up = || stage.depot.data_disk(node).as_ref().map(Disk::backup);
    booth.sell_on(node, true);
    booth.await_sale(node)?;
    let mut backup = back_up().filter(|_| stage.one_in(2));
    stage.linger(50..200);
    if stage.one_in(3) {
        stage.break_disk(peer(node), Health::Failing);
    } else {
        stage.cut();
    }
    stage.await_state(node, &[State::Separated])?;
    booth.await_sale(node)?;
    let partial = backup.is_some() && stage.one_in(2);
    if partial {
        backup = back_up();
        booth.await_sale(node)?;
    }
    // The memo names each sale before its reply, so the end may come at once.
    stage.linger(if stage.one_in(2) { 0..1 } else { 0..2200 });
    if stage.one_in(2) {
        stage.power_loss(&[node])?;
    } else {
        stage.kill(node)?;
    }
    Ok((backup, partial))
}

pub(super) fn exchange_disk(stage: &Stage, node: Node, backup: Option<Platter>) -> Result<()> {
    stage.recorder.event(What::SetBack(node), || {
        let Some(backup) = backup else {
            stage.reach("data disks replaced, in a directory that survived");
            return stage.depot.change_data_disk(node, true);
        };
        stage.reach("data disks restored, in a directory that survived");
        stage.depot.data_disk(node).as_ref().context("no data disk")?.restore(backup)
    })
}

fn losses_logged(stage: &Stage, node: Node) -> Result<usize> {
    Ok(stage.audit(node)?.events("loss").count())
}

/// Returns the fewest blocks that either node gives as the most that were lost.
fn check_reported(stage: &Stage, writer: Node, logged_before: [usize; 2]) -> Result<u64> {
    let (name, mut counted) = (&stage.depot.node(writer).settings.name, u64::MAX);
    for node in NODES {
        let what = format!("node {node} to report that writes of node {writer} are lost");
        let losses = stage.insist(Promise::ReportsLoss, &what, || {
            let mut losses = stage.losses(node)?;
            losses.retain(|loss| loss["node"] == **name);
            (!losses.is_empty()).then_some(losses)
        })?;
        let health = stage.depot.node(node).run("health", &[]).code;
        stage.recorder.inspect(Promise::ReportsLoss, health == CRITICAL, || {
            format!("node {node} reports {losses:?}, but its health is {health:?}")
        });
        let logged = losses_logged(stage, node)? > logged_before[node];
        stage.recorder.inspect(Promise::ReportsLoss, logged, || {
            format!("node {node} reports {losses:?}, but has logged no loss")
        });
        // No number means that the node cannot know.
        let blocks: Option<u64> = losses.iter().map(|loss| loss["blocks"].as_u64()).sum();
        counted = counted.min(blocks.unwrap_or(u64::MAX));
    }
    Ok(counted)
}

/// A node sells alone, and its data disk goes back by only the last few sales.
pub(super) fn short_rollback(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, booth) = (cast.victim, &Booth::new(stage));
    stage.move_data(victim, true)?;
    let logged = [losses_logged(stage, 0)?, losses_logged(stage, 1)?];
    separate(stage)?;
    booth.sell(victim, 200)?;
    let mut client = stage.client(victim)?;
    let mut sell = |count| (0..count).try_for_each(|_| booth.sell_one(victim, &mut client));
    sell(5)?;
    let backup = stage.depot.data_disk(victim).as_ref().map(Disk::backup);
    let taken = stage.recorder.now();
    let sales = 1 + stage.below(8);
    sell(sales)?;
    if stage.one_in(2) {
        stage.cut_power(&[victim])?;
    } else {
        stage.kill(victim)?;
    }
    exchange_disk(stage, victim, backup)?;
    let log_bytes = stage.depot.node(victim).log().len();
    stage.start_and_await(victim)?;
    if sales == 1 && stage.depot.node(victim).log()[log_bytes..].contains("from the memo") {
        stage.reach("rollbacks that were mended from the memo");
        stage.heal();
        await_two_disks(stage)?;
        let is_quiet = [losses_logged(stage, 0)?, losses_logged(stage, 1)?] == logged;
        stage.recorder.inspect(Promise::NothingLost, is_quiet, || "a mended disk is a loss".into());
        return find_on_both(booth, Promise::NothingLost);
    }
    let gone = booth.take(victim, taken + 1..NEVER);
    check_answers_nothing(stage, victim, "a disk that lacks its last sales");
    stage.heal();
    let counted = check_reported(stage, victim, logged)?;
    stage.recorder.inspect(Promise::ReportsLoss, counted >= gone.len() as u64, || {
        format!("{} sales are gone, but the loss is given as {counted} blocks", gone.len())
    });
    stage.accept_losses(victim)?;
    await_two_disks(stage)?;
    find_on_both(booth, Promise::NothingLost)
}

/// Both data disks go, and the day's sales with them. The loss may not be given as a smaller one.
pub(super) fn both_restored(stage: &Stage, cast: &Cast) -> Result<()> {
    let booth = &Booth::new(stage);
    let gone = lose_both(stage, cast, booth, stage.one_in(2))?;
    accept_as_advised(stage, cast.victim)?;
    let missing = booth.missing(cast.victim, &gone)?;
    for node in NODES {
        let log = stage.audit(node)?;
        // No number means that the node cannot know.
        let counted: Option<u64> = log.events("loss").map(|loss| loss["blocks"].as_u64()).sum();
        stage.recorder.inspect(Promise::ReportsLoss, counted.is_none_or(|n| n >= missing), || {
            format!("{missing} sales are gone, but node {node} has logged {counted:?} blocks")
        });
    }
    find_on_both(booth, Promise::NothingLost)
}

/// One data disk is blank and the other restored, and `accept` is first run on the blank one.
pub(super) fn accept_blank(stage: &Stage, cast: &Cast) -> Result<()> {
    let (blank, booth) = (peer(cast.victim), &Booth::new(stage));
    lose_both(stage, cast, booth, false)?;
    let output = stage.depot.node(blank).run("accept", &["--yes"]);
    if output.code != Some(1) {
        return Err(Stuck(Promise::NoBlankBesideData, format!("{output:?}")).into());
    }
    stage.recorder.inspect(Promise::NoBlankBesideData, true, String::new);
    accept_as_advised(stage, cast.victim)?;
    find_on_both(booth, Promise::NothingLost)
}

/// Leaves the nodes linked: the victim on last night's backup, and the other on a blank disk or an
/// `older` backup. Returns the sales since that night.
fn lose_both(stage: &Stage, cast: &Cast, booth: &Booth, older: bool) -> Result<Vec<Sale>> {
    let (victim, other) = (cast.victim, peer(cast.victim));
    NODES.into_iter().try_for_each(|node| stage.move_data(node, true))?;
    await_two_disks(stage)?;
    let back_up = |node| stage.depot.data_disk(node).as_ref().map(Disk::backup);
    let older = back_up(other).filter(|_| older);
    booth.sell(cast.writer, 200)?;
    stage.linger(300..400);
    let (backup, taken) = (back_up(victim), stage.recorder.now());
    booth.sell(cast.writer, 2000)?;
    stage.linger(1200..1500);
    separate(stage)?;
    booth.sell_one(cast.writer, &mut stage.client(cast.writer)?)?;
    stage.linger(1200..1500);
    NODES.into_iter().try_for_each(|node| stage.kill(node))?;
    exchange_disk(stage, victim, backup)?;
    exchange_disk(stage, other, older)?;
    stage.reach("pairs that lost both data disks");
    stage.end_faults()?;
    for node in NODES {
        stage.await_status(node, "it is linked", |sample| sample.linked)?;
    }
    // Until a node has given up looking for a better peer, it refuses whatever it is asked.
    stage.linger(2500..3000);
    Ok(booth.take(cast.writer, taken..NEVER))
}

/// Does as the runbook says: `accept` on the node with the later backup, and then for the loss.
fn accept_as_advised(stage: &Stage, restored: Node) -> Result<()> {
    stage.order(restored, "accept", &["--yes"], Promise::Settles)?;
    await_two_disks(stage)?;
    for node in NODES {
        if stage.losses(node).is_some_and(|losses| !losses.is_empty()) {
            stage.accept_losses(node)?;
        }
    }
    Ok(())
}

/// The loser of a `resolve` is restored from before it. The operator knows only what `status` says.
pub(super) fn restored_loser(stage: &Stage, cast: &Cast) -> Result<()> {
    let (loser, booth) = (cast.victim, &Booth::new(stage));
    stage.move_data(loser, true)?;
    await_two_disks(stage)?;
    diverge(stage, booth)?;
    let backup = stage.depot.data_disk(loser).as_ref().map(Disk::backup);
    stage.choose(peer(loser))?;
    booth.sell(loser, 200)?;
    await_two_disks(stage)?;
    stage.linger(1200..1500);
    stage.kill(loser)?;
    exchange_disk(stage, loser, backup)?;
    stage.start_and_await(loser)?;
    if stage.settle()?[0].state == State::Diverged {
        stage.reach("restored losers that diverged again");
        let is_old = |node: &Node| stage.findings(*node).is_some_and(|f| f.contains("OLD_DISK"));
        let old: Vec<Node> = NODES.into_iter().filter(is_old).collect();
        let read = connect(stage.depot, loser).and_then(|mut client| client.read(0, 512));
        if old != [loser] {
            let text = format!("OLD_DISK is said by {old:?}; a read gives {:?}", read.map(drop));
            return Err(Stuck(Promise::AdviceLeadsOut, text).into());
        }
        stage.choose(peer(loser))?;
    }
    stage.recorder.inspect(Promise::AdviceLeadsOut, true, String::new);
    await_two_disks(stage)?;
    booth.sell(loser, 4)?;
    find_on_both(booth, Promise::RolledBack)
}
