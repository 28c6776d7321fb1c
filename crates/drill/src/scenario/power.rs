//! Power losses, in each state that a pair can be in.

use anyhow::Result;

use super::link::{both_write, cut};
use super::{Cast, await_meeting, into_resync, one_or_both, recover};
use crate::record::{NODES, peer};
use crate::stage::Stage;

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

pub(super) fn power_separated(stage: &Stage, cast: &Cast) -> Result<()> {
    cut(stage, cast)?;
    let nodes = if cast.both_write { one_or_both(stage) } else { &[cast.writer] };
    stage.power_loss(nodes)?;
    nodes.iter().for_each(|&node| stage.load.write_on(node, stage.one_in(2) && cast.both_write));
    recover(stage, nodes)?;
    nodes.iter().try_for_each(|&node| stage.read_back(node))
}

pub(super) fn power_resync(stage: &Stage, cast: &Cast) -> Result<()> {
    into_resync(stage, cast.writer)?;
    stage.load.write_on(peer(cast.writer), cast.both_write);
    for _ in 0..=stage.below(3) {
        stage.linger(0..30);
        let nodes = one_or_both(stage);
        stage.power_loss(nodes)?;
        recover(stage, nodes)?;
        await_meeting(stage, peer(cast.writer))?;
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

pub(super) fn power_diverged(stage: &Stage, cast: &Cast) -> Result<()> {
    both_write(stage, cast)?;
    stage.heal();
    await_meeting(stage, cast.victim)?;
    let nodes = one_or_both(stage);
    stage.power_loss(nodes)?;
    recover(stage, nodes)
}
