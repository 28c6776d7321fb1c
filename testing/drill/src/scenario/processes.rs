//! A node is killed or paused, and then faults of every kind in any order.

use anyhow::Result;

use super::Cast;
use crate::record::peer;
use crate::stage::{Condition, Stage};

pub(super) fn kill(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    for _ in 0..=stage.below(3) {
        stage.kill(cast.victim)?;
        cast.probe_writers(stage)?;
        stage.linger(0..200);
        stage.start_and_await(cast.victim)?;
        stage.linger(0..200);
    }
    Ok(())
}

pub(super) fn pause(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    stage.pause(cast.victim);
    if stage.one_in(3) {
        stage.linger(0..1000);
        return Ok(());
    }
    stage.probe(peer(cast.victim))
}

/// Faults in no order at all.
pub(super) fn anything(stage: &Stage, cast: &Cast) -> Result<()> {
    cast.begin(stage);
    for _ in 0..12 {
        let node = stage.below(2);
        match (stage.condition(node), stage.below(8)) {
            (Condition::Down, 0) => stage.power_loss_in_recovery(node)?,
            (Condition::Down, _) => stage.start(node),
            (Condition::Paused, 1..) => stage.resume(node),
            (_, 0 | 1) => stage.power_loss(&[node])?,
            (_, 2) => stage.kill(node)?,
            (_, 3) => stage.pause(node),
            (_, 4) => stage.cut(),
            (_, 5) => stage.lose_packets(),
            _ => stage.heal(),
        }
        stage.linger(if stage.one_in(6) { 500..2000 } else { 0..150 });
    }
    Ok(())
}
