//! Power losses, in each state that a pair can be in.

use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::link::{both_write, cut};
use super::{Cast, await_meeting, into_resync, one_or_both, recover, rewrite, separate};
use crate::area::bytes;
use crate::disk::Health;
use crate::promise::Promise;
use crate::record::{Freshness, NODES, Node, State, peer};
use crate::stage::{Condition, Stage};

pub(super) fn power_one(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    for _ in 0..=stage.below(3) {
        stage.power_loss(&[cast.victim])?;
        recover(stage, &[cast.victim])?;
        await_meeting(stage, cast.victim)?;
        stage.linger(0..300);
    }
    Ok(())
}

pub(super) fn power_both(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.power_loss(&NODES)?;
    if stage.one_in(2) {
        // With no new writes, only the marks of the writes in flight can make the nodes equal.
        NODES.into_iter().for_each(|node| stage.load.write_on(node, false));
    }
    recover(stage, &NODES)
}

/// The node comes back without its peer, so whatever it serves was on its own disk.
pub(super) fn power_then_alone(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.power_loss(&[cast.victim])?;
    stage.load.write_on(cast.victim, false);
    stage.cut();
    recover(stage, &[cast.victim])?;
    stage.read_back(cast.victim)
}

/// The memo has a write that the data disk lacks, and then the reverse. Neither is a rollback, so the
/// node must sell without its peer.
pub(super) fn power_between_syncs(stage: &Stage, cast: &Cast) -> Result<()> {
    let victim = cast.victim;
    stage.move_data(victim, true)?;
    for in_memos_sync in [false, true] {
        if stage.one_in(2) {
            separate(stage)?;
        }
        stage.load.write_on(victim, stage.one_in(3));
        stage.power_loss_between_syncs(victim, in_memos_sync)?;
        stage.load.write_on(victim, false);
        stage.cut();
        let log_bytes = stage.depot.node(victim).log().len();
        recover(stage, &[victim])?;
        stage.read_back(victim)?;
        stage.probe(victim)?;
        if stage.depot.node(victim).log()[log_bytes..].contains("from the memo") {
            stage.reach("commits that were put back from the memo");
        }
        stage.end_faults()?;
        let level = stage.settle()?[0].state == State::Connected;
        stage.recorder.inspect(Promise::Unattended, level, || {
            format!("diverged, though only node {victim} wrote")
        });
    }
    Ok(())
}

/// Either node or both lose power, in any order and with or without a cut, and only one of them ever
/// writes alone. Whatever was in flight, nobody may have to come.
pub(super) fn power_unattended(stage: &Stage, cast: &Cast) -> Result<()> {
    let (writer, other) = (cast.writer, peer(cast.writer));
    let linked = stage.recorder.now();
    Cast { both_write: false, ..*cast }.begin(stage);
    stage.probe(writer)?;
    let orders: [&[&[Node]]; 5] =
        [&[&[writer]], &[&NODES], &[&[writer], &[other]], &[&[other]], &[&[other], &[writer]]];
    let order = orders[stage.below(orders.len())];
    for nodes in order {
        stage.power_loss(nodes)?;
        stage.linger(0..200);
    }
    let wrote_alone = order[0] == [other] || stage.last_parting(writer, linked).is_some();
    let next = if wrote_alone || stage.one_in(4) { writer } else { other };
    NODES.into_iter().for_each(|node| stage.load.write_on(node, node == next));
    if stage.one_in(2) {
        stage.cut();
    }
    let mut down = order.concat();
    stage.rng.borrow_mut().shuffle(&mut down);
    for node in down {
        recover(stage, &[node])?;
        if stage.condition(next) == Condition::Up {
            stage.probe(next)?;
        }
    }
    stage.end_faults()?;
    let level = stage.settle()?[0].state == State::Connected;
    stage.recorder.inspect(Promise::Unattended, level, || {
        format!("diverged, though only node {next} wrote alone")
    });
    Ok(())
}

pub(super) fn power_separated(stage: &Stage, cast: &Cast) -> Result<()> {
    cut(stage, cast)?;
    let nodes = if cast.both_write { one_or_both(stage) } else { &[cast.writer] };
    stage.power_loss(nodes)?;
    nodes.iter().for_each(|&node| stage.load.write_on(node, stage.one_in(2) && cast.both_write));
    recover(stage, nodes)?;
    nodes.iter().try_for_each(|&node| stage.read_back(node))
}

pub(super) fn power_resync(stage: &Stage, cast: &Cast) -> Result<()> {
    let (source, target) = (cast.writer, peer(cast.writer));
    let slow = stage.one_in(2);
    into_resync(stage, source, slow)?;
    stage.load.write_on(target, cast.both_write);
    if slow {
        lose_source(stage, source)?;
    }
    for _ in 0..=stage.below(3) {
        stage.linger(0..30);
        let nodes = one_or_both(stage);
        stage.power_loss(nodes)?;
        recover(stage, nodes)?;
        await_meeting(stage, target)?;
    }
    Ok(())
}

pub(super) fn power_checkpoint(stage: &Stage, cast: &Cast) -> Result<()> {
    // A separated node has more to put in its checkpoint.
    let victim = if stage.one_in(2) {
        cut(stage, cast)?;
        cast.writer
    } else {
        cast.begin(stage);
        cast.victim
    };
    stage.power_loss_in_checkpoint(cast.writer, victim, stage.one_in(2))?;
    recover(stage, &[victim])
}

/// The sweep writes over data in place. Alone afterwards, the node has no peer to mend it from.
pub(super) fn power_sweep(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, disk) = (cast.victim, &stage.depot.disks[cast.victim]);
    // The log then stays short, and is swept all the time. No write may fail for that.
    disk.fill_leaving(6 * u64::from(bytes(stage.depot.area.sectors())))?;
    Cast { writer: victim, both_write: false, ..*cast }.begin(stage);
    for _ in 0..if stage.depot.brief { 2 } else { 4 } {
        if stage.one_in(2) {
            rewrite(stage, victim)?;
        }
        stage.power_loss_in_sweep(victim, victim)?;
        stage.load.write_on(victim, false);
        stage.cut();
        recover(stage, &[victim])?;
        stage.read_back(victim)?;
        stage.load.write_on(victim, true);
        if stage.one_in(2) {
            stage.heal();
            await_meeting(stage, victim)?;
        }
    }
    disk.make_room()
}

pub(super) fn power_diverged(stage: &Stage, cast: &Cast) -> Result<()> {
    both_write(stage, cast)?;
    stage.heal();
    await_meeting(stage, cast.victim)?;
    if stage.one_in(2) {
        stage.await_mirrored(cast.victim)?;
    }
    if !stage.one_in(3) {
        return lose_source(stage, cast.victim);
    }
    let nodes = one_or_both(stage);
    stage.power_loss(nodes)?;
    recover(stage, nodes)
}

/// A linked node loses power, mostly together with its peer. Before it returns, the peer must show
/// every write that it acknowledged with the link up.
fn lose_source(stage: &Stage, source: Node) -> Result<()> {
    let survivor = peer(source);
    let linked = [State::Resyncing, State::Diverged, State::Connected];
    stage.await_state(survivor, &linked)?;
    let status = stage.await_state(source, &linked)?;
    let copies = stage.copy_ids(survivor)?;
    stage.linger(50..300);
    let both = [source, survivor];
    let nodes = &both[..=usize::from(!stage.one_in(3))];
    stage.power_loss(nodes)?;
    let lost = stage.recorder.round().events.last().map_or(status.end, |event| event.start);
    recover(stage, &nodes[1..])?;
    stage.await_state(survivor, &[State::Separated])?;
    stage.read_replica(survivor, &copies, status.end..lost, status.unmirrored_blocks == Some(0))?;
    recover(stage, &[source])
}

/// Power is lost in one of the last flushes of a short resync. Alone afterwards, the target must
/// have its old volume or the new one.
pub(super) fn power_switch(stage: &Stage, cast: &Cast) -> Result<()> {
    let (source, target) = (cast.writer, peer(cast.writer));
    stage.cut();
    for _ in 0..2 + stage.below(20) {
        stage.probe(source)?;
    }
    stage.pace_resync(source, "--pause")?;
    stage.heal();
    await_meeting(stage, target)?;
    // Without clients, the next flushes are the resync's own.
    if stage.one_in(3) {
        cast.begin(stage);
    }
    stage.linger(150..250);
    let disk = &stage.depot.disks[cast.victim];
    disk.set_health(Health::HangsAfterFlushes(stage.rng.borrow_mut().u32(..4)));
    let mut resume = stage.depot.node(source).twinvol("resync");
    let both = [cast.victim, peer(cast.victim)];
    let nodes = &both[..=stage.below(2)];
    thread::scope(|scope| {
        scope.spawn(|| twinvol_rig::run(resume.arg("--resume")));
        disk.wait_until_hung(Duration::from_millis(300));
        stage.cut_power(nodes)
    })?;
    stage.load.write_on(target, false);
    stage.cut();
    recover(stage, nodes)?;
    stage.reach(match stage.await_state(target, &[State::Separated])?.freshness {
        Freshness::Behind => "power losses just before a switch",
        _ => "power losses just after a switch",
    });
    stage.read_back(target)
}
