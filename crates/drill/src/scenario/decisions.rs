//! Faults in the middle of `resolve`, `release` and `revert`.
//!
//! For the last two, the node is audited while it is still stopped, and then started without its
//! peer, to see what really took effect on it.

use std::process::Command;
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::link::both_write;
use super::{Cast, recover, rewrite};
use crate::disk::Health;
use crate::promise::Promise;
use crate::record::{NODES, Node, State, What, peer};
use crate::stage::Stage;

/// Applies `fault` while the victim's disk is held in one of the flushes of a resolution.
fn interrupt_resolve(stage: &Stage, cast: &Cast, fault: impl FnOnce() -> Result<()>) -> Result<()> {
    both_write(stage, cast)?;
    // With the clients quiet, the next flushes are the decision's own.
    let quiet = !stage.one_in(3);
    NODES.into_iter().for_each(|node| stage.load.write_on(node, !quiet));
    stage.heal();
    stage.resolve_during(|| {
        let flushes = stage.rng.borrow_mut().u32(..3);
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
        recover(stage, nodes)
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

pub(super) fn power_revert(stage: &Stage, cast: &Cast) -> Result<()> {
    let (source, target) = (cast.writer, peer(cast.writer));
    let area = &stage.depot.area;
    stage.kill(target)?;
    stage.load.write_on(source, true);
    stage.load.read_on(source, true);
    rewrite(stage, source)?;
    stage.pace_resync(source, "--pause")?;
    stage.start(target);
    stage.await_state(target, &[State::Resyncing])?;
    // Having served new data, the target no longer goes back by itself. Its reads are not
    // recorded, since going back is just what the checker forbids.
    stage.client(target)?.read(area.offset(0), 1 << 20)?;
    stage.cut();
    let missing = stage.await_state(target, &[State::Separated])?.missing_blocks;
    ensure!(missing > 0, "a paused resync has run to its end");
    stage.pace_resync(source, "--resume")?;

    stage.recorder.event(What::SetBack(target), || ());
    let (revert, command) = stage.ask(target, "revert", &["--yes"]);
    stage.reach("reverts with a power loss in the middle");
    let succeeded = interrupt(stage, command, &[target])?;
    let log = stage.audit(target)?;
    recover(stage, &[target])?;
    let reverted = stage.await_state(target, &[State::Separated])?.missing_blocks == 0;
    stage.check_logged(target, &log, &revert, reverted);
    stage.expect_logged(target, &revert, reverted);
    require_effect(stage, "revert", succeeded, reverted);
    if reverted {
        let found = area.read_copy(&mut stage.client(target)?)?;
        let difference =
            stage.recorder.round().opening.image.iter().zip(found).position(|(a, b)| *a != b);
        stage.recorder.inspect(Promise::Reverts, difference.is_none(), || {
            format!("sector {difference:?} is not as it was before the resync")
        });
    }
    stage.heal();
    stage.settle_under_load(true).map(drop)
}
