//! Faults in the middle of `resolve`, `release` and `promote`.
//!
//! For the last two, the node is audited while it is still stopped, and then started without its
//! peer, to see what really took effect on it.

use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::Result;

use super::link::both_write;
use super::{Cast, recover};
use crate::booth::Booth;
use crate::disk::Health;
use crate::promise::Promise;
use crate::record::{NEVER, NODES, Node, Sample, State, What, peer};
use crate::stage::{Stage, Stuck};

/// Applies `fault` while the victim's disk is held in one of the flushes of a resolution.
fn interrupt_resolve(stage: &Stage, cast: &Cast, fault: impl FnOnce() -> Result<()>) -> Result<()> {
    both_write(stage, cast)?;
    // With the clients quiet, the next flushes are the decision's own.
    let quiet = !stage.one_in(3);
    NODES.into_iter().for_each(|node| stage.load.write_on(node, !quiet));
    stage.heal();
    // Otherwise the fault mostly strikes while `resolve` still waits for the replicas.
    if !stage.one_in(4) {
        NODES.into_iter().try_for_each(|node| stage.await_mirrored(node).map(drop))?;
        stage.linger(150..250);
    }
    stage.resolve_during(|| {
        let flushes = stage.rng.borrow_mut().u32(..4);
        stage.depot.disks[cast.victim].hang_in_flush(flushes, Duration::from_millis(100));
        NODES.into_iter().for_each(|node| stage.load.write_on(node, stage.one_in(2)));
        fault()
    })
}

pub(super) fn cut_resolve(stage: &Stage, cast: &Cast) -> Result<()> {
    interrupt_resolve(stage, cast, || {
        stage.cut();
        stage.depot.disks[cast.victim].set_health(Health::Working);
        stage.linger(900..1300);
        Ok(())
    })
}

pub(super) fn power_resolve(stage: &Stage, cast: &Cast) -> Result<()> {
    interrupt_resolve(stage, cast, || {
        let nodes = if stage.one_in(3) { &NODES[..] } else { &[cast.victim] };
        stage.cut_power(nodes)?;
        // Each node must have one whole version, whatever it knows of the decision.
        let apart = stage.one_in(2);
        if apart {
            stage.cut();
        }
        recover(stage, nodes)?;
        NODES.into_iter().filter(|_| apart).try_for_each(|node| stage.read_back(node))
    })
}

/// Takes the power in one of the first node's next few flushes. Says whether the command succeeded.
fn interrupt(stage: &Stage, mut command: Command, nodes: &[Node]) -> Result<bool> {
    thread::scope(|scope| {
        let command = scope.spawn(move || twinvol_rig::run(&mut command));
        let flushes = stage.rng.borrow_mut().u32(..4);
        stage.depot.disks[nodes[0]].hang_in_flush(flushes, Duration::from_millis(200));
        stage.cut_power(nodes)?;
        Ok(command.join().expect("the rig works").succeeded())
    })
}

fn require_effect(stage: &Stage, verb: &str, succeeded: bool, took_effect: bool) {
    stage.recorder.inspect(Promise::DecisionsLogged, took_effect || !succeeded, || {
        format!("`{verb}` succeeded, but the power loss took it back")
    });
}

pub(super) fn power_release(stage: &Stage, cast: &Cast) -> Result<()> {
    // The checker needs each new copy as evidence, so only one of an earlier round can go.
    let Some(id) = stage.depot.memory().copies.oldest() else {
        both_write(stage, cast)?;
        stage.heal();
        return stage.settle_under_load(true).map(drop);
    };
    // Without writes, the next flushes are the decision's own.
    if stage.one_in(3) {
        cast.begin(stage);
    }
    let both = [cast.victim, peer(cast.victim)];
    let nodes = &both[..=stage.below(2)];
    let (release, command) = stage.ask(stage.below(2), "release", &[&id, "--yes"]);
    stage.reach("releases with a power loss in the middle");
    let succeeded = interrupt(stage, command, nodes)?;
    stage.cut();
    let mut released = [false; 2];
    for node in both {
        let lost_power = nodes.contains(&node);
        if !lost_power {
            stage.await_state(node, &[State::Separated])?;
        }
        let log = stage.audit(node)?;
        if lost_power {
            recover(stage, &[node])?;
        }
        released[node] = !stage.lists_copy(node, &id)?;
        stage.check_logged(node, &log, &release, released[node]);
        require_effect(stage, "release", succeeded, released[node]);
    }
    stage.heal();
    stage.settle_under_load(true)?;
    let gone =
        stage.insist(Promise::CopiesUntilReleased, "both to list a copy or neither", || {
            let [a, b] = NODES.map(|node| stage.lists_copy(node, &id).ok());
            a.filter(|_| a == b).map(|listed| !listed)
        })?;
    require_effect(stage, "release", released == [true; 2], gone);
    for node in NODES {
        stage.expect_logged(node, &release, released[node] || gone);
        if released[node] && !gone {
            stage.reach("releases on one node only, after which the copy came back");
            let told = stage.audit(node)?.last_about(&id) == Some("copy");
            stage.recorder.inspect(Promise::DecisionsLogged, told, || {
                format!("copy {id} is back on node {node}, whose log does not say so")
            });
        }
    }
    if gone {
        stage.depot.memory().copies.oldest_was_released();
    }
    Ok(())
}

/// A diverged pair loses a node, and the operator makes that node's version the survivor's volume.
pub(super) fn promote(stage: &Stage, cast: &Cast) -> Result<()> {
    let (victim, survivor) = (cast.victim, peer(cast.victim));
    let booth = &Booth::new(stage);
    stage.recorder.event(What::Unrecorded, || ());
    let copies = stage.copy_ids(survivor)?;
    let whole = !stage.one_in(3);
    let both = [victim, survivor];
    let nodes = &both[..=stage.below(2)];
    let linked = booth.during(|| {
        NODES.into_iter().for_each(|node| booth.sell_on(node, true));
        stage.cut();
        NODES
            .into_iter()
            .try_for_each(|node| stage.await_state(node, &[State::Separated]).map(drop))?;
        NODES.into_iter().try_for_each(|node| booth.await_sale(node))?;
        stage.linger(0..300);
        if !whole {
            stage.pace_resync(victim, "--pause")?;
        }
        stage.heal();
        let mut status = stage.await_state(victim, &[State::Diverged])?;
        if whole {
            status = stage.await_mirrored(victim)?;
        }
        booth.await_sale(victim)?;
        stage.linger(0..200);
        stage.power_loss(nodes)?;
        anyhow::Ok(status.end)
    })?;
    recover(stage, &nodes[1..])?;
    stage.await_state(survivor, &[State::Separated])?;
    let returns = stage.one_in(3);
    let mut unmirrored = booth.take(victim, stage.maybe_alone_from(victim, linked)..NEVER);
    if !whole {
        unmirrored.extend(booth.take(victim, 0..linked));
    }
    booth.find_all(survivor, Promise::ReplicaHasWrites)?;

    let absent = || Stuck(Promise::ReplicaHasWrites, format!("node {survivor} lists no replica"));
    let id = stage.replica_id(survivor, &copies)?.ok_or_else(absent)?;
    promote_copy(stage, booth, survivor, &id, whole)?;
    booth.find_all(survivor, Promise::Promotes)?;

    if returns {
        stage.reach("promotions, after which the lost node came back");
        booth.put_back(unmirrored);
    } else {
        stage.depot.replace_with_empty_disk(victim);
    }
    stage.end_faults()?;
    stage.settle_under_load(true)?;
    NODES.into_iter().try_for_each(|node| booth.find_all(node, Promise::Promotes))
}

/// A `promote` in a second cut sets aside sales that the peer has never seen, and the pair stays
/// diverged. Once the node says that nothing is on its disk alone, the peer must have them.
pub(super) fn lone_copy(stage: &Stage, cast: &Cast) -> Result<()> {
    /// Longer than a diverged pair takes to mirror these few sales.
    const A_WHILE: Duration = Duration::from_secs(3);
    let (node, other) = (cast.victim, peer(cast.victim));
    let booth = &Booth::new(stage);
    stage.recorder.event(What::Unrecorded, || ());
    let copies = stage.copy_ids(node)?;
    let sell_apart = || {
        booth.during(|| {
            stage.cut();
            for node in NODES {
                stage.await_state(node, &[State::Separated])?;
                booth.sell_on(node, true);
            }
            NODES.into_iter().try_for_each(|node| booth.await_sale(node))?;
            stage.linger(50..200);
            anyhow::Ok(())
        })
    };
    sell_apart()?;
    stage.heal();
    stage.settle()?;
    NODES.into_iter().try_for_each(|node| stage.await_mirrored(node).map(drop))?;
    sell_apart()?;
    let absent = || Stuck(Promise::ReplicaHasWrites, format!("node {node} lists no replica"));
    let id = stage.replica_id(node, &copies)?.ok_or_else(absent)?;
    stage.recorder.event(What::SetBack(node), || ());
    stage.order(node, "promote", &[&id, "--yes"], Promise::Promotes)?;
    sell_apart()?;
    stage.heal();
    stage.settle()?;

    let all_mirrored = |sample: &Sample| sample.linked && sample.unmirrored_blocks == Some(0);
    if twinvol_rig::within(A_WHILE, || stage.sample(node).as_ref().is_some_and(all_mirrored)) {
        stage.reach("copies made while diverged, and said to be on both disks then");
    } else {
        stage.reach("copies made while diverged, and counted until the pair was level");
        stage.settle_under_load(true)?;
        stage.await_status(node, "nothing is on its disk alone", all_mirrored)?;
    }
    stage.power_loss(&[node])?;
    stage.await_state(other, &[State::Separated])?;
    booth.find_all(other, Promise::CountsCopies)?;
    stage.end_faults()?;
    stage.settle_under_load(true).map(drop)
}

/// Half of the time, with a power loss in the middle. The volume must be the old one or the copy.
fn promote_copy(stage: &Stage, booth: &Booth, node: Node, id: &str, whole: bool) -> Result<()> {
    let (old, copy) = (booth.in_volume(node)?, booth.in_copy(node, id)?);
    // A volume has no holes, so where a partial copy has one, the old volume's block may stay.
    let is_the_copy = |volume: &[bool]| {
        (0..volume.len()).all(|n| volume[n] == copy[n] || (!whole && volume[n] && old[n]))
    };
    let arguments = &[id, "--yes", "--force"][..if whole { 2 } else { 3 }];
    stage.reach(if whole {
        "promotions of a whole replica"
    } else {
        "promotions of a partial one"
    });
    stage.recorder.event(What::SetBack(node), || ());
    if stage.one_in(2) {
        stage.reach("promotions with a power loss in the middle");
        let (promotion, command) = stage.ask(node, "promote", arguments);
        let succeeded = interrupt(stage, command, &[node])?;
        let log = stage.audit(node)?;
        recover(stage, &[node])?;
        let volume = booth.in_volume(node)?;
        let promoted = is_the_copy(&volume);
        stage.recorder.inspect(Promise::Promotes, promoted || volume == old, || {
            "after a power loss, the volume is neither the old one nor the copy".into()
        });
        stage.check_logged(node, &log, &promotion, promoted);
        stage.expect_logged(node, &promotion, promoted);
        require_effect(stage, "promote", succeeded, promoted);
        if promoted {
            return Ok(());
        }
    }
    stage.order(node, "promote", arguments, Promise::Promotes)?;
    let promoted = is_the_copy(&booth.in_volume(node)?);
    stage.recorder.inspect(Promise::Promotes, promoted, || format!("the volume is not copy {id}"));
    Ok(())
}
